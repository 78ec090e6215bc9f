//! The state of the network as a whole.

use crate::{Client, ClientError, query::WaitCondition};
use gerdt_types::{ChainId, Height};
use serde::Serialize;

/// The result of [`Client::fetch_status`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct NetworkStatus {
    pub chain_name: String,
    pub chain_id: ChainId,
    /// The height of the latest certified state.
    pub height: Height,
    /// The age of the latest final block by the local clock.
    pub block_age_s: f64,
    /// Whether blocks are becoming final.
    pub has_quorum: bool,
    pub validator_count: usize,
    pub quorum_count: usize,
    /// The validator that replied.
    pub validator_url: String,
}

impl Client {
    /// Returns the certified height and whether it is advancing.
    pub async fn fetch_status(&self) -> Result<NetworkStatus, ClientError> {
        let mut page = self.query_page(&[], WaitCondition::None).await?;
        let mut has_quorum = !self.is_stale(&page);
        if !has_quorum {
            // The local clock may be wrong, so only the absence of a new block is conclusive.
            let old_height = page.height;
            page = self.query_page(&[], WaitCondition::BlockAfter(old_height)).await?;
            has_quorum = page.height > old_height;
        }
        let validators = self.get_validators();
        Ok(NetworkStatus {
            chain_name: self.get_genesis().chain_name.clone(),
            chain_id: self.get_chain_id(),
            height: page.height,
            block_age_s: page.age.as_secs_f64(),
            has_quorum,
            validator_count: validators.0.len(),
            quorum_count: validators.get_quorum_count(),
            validator_url: self.get_home_url(),
        })
    }
}
