//! The credential header for each validator's URL.

use crate::{Client, ReplyError, Signer};
use futures::future::join_all;
use gerdt_types::api::{Credential, QUERY_PATH, Query, UNAUTHORIZED_KEY_TEXT};
use gerdt_types::{ChainId, encode, limits::MAX_QUERY_BYTES};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use tokio::time::timeout;

pub(crate) struct CredentialCache {
    chain_id: ChainId,
    signer: Signer,
    headers: Mutex<BTreeMap<String, String>>,
}

impl CredentialCache {
    pub fn new(chain_id: ChainId, signer: Signer) -> Self {
        Self { chain_id, signer, headers: Mutex::default() }
    }

    pub fn get_header(&self, rpc_url: &str) -> String {
        let Self { chain_id, signer, headers } = self;
        let sign_header = || {
            Credential::new(chain_id, &signer.key, signer.get_account(), rpc_url).format_header()
        };
        headers.lock().entry(rpc_url.to_owned()).or_insert_with(sign_header).clone()
    }
}

impl Client {
    /// Returns whether a quorum of validators, or every URL, refuses reads because the credential's
    /// account has not authorized its key. Without public reads, such a key can get no proof of that.
    pub async fn is_credential_revoked(&self) -> bool {
        let query = Query {
            ranges: Vec::new(),
            max_rows: 1,
            min_height: 0,
            changed_after: None,
            wait_ms: 0,
        };
        let urls = self.shared.transport.get_urls();
        let is_refused = async |index: usize| {
            let request =
                self.post_bytes(&urls[index], QUERY_PATH, encode(&query).into(), MAX_QUERY_BYTES);
            matches!(
                timeout(self.shared.timeout, request).await,
                Ok(Err(ReplyError::Status { status: 403, message })) if message.contains(UNAUTHORIZED_KEY_TEXT)
            )
        };
        let refusals = join_all((0..urls.len()).map(is_refused)).await;
        let min_count = self.get_validators().get_quorum_count().min(urls.len());
        refusals.into_iter().filter(|is_refused| *is_refused).count() >= min_count
    }
}
