//! The check that a change of the validator set keeps results and data files available (R6, R7).

use super::TransferError;
use crate::Client;
use futures::future::join_all;
use gerdt_types::{ValidatorInfo, ValidatorSet, storage::ShardCommitment};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Under load, a validator reports `repairing` whenever a shard is still on its way to it.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Client {
    /// Refuses `next` unless the validators that it keeps from `current` could rebuild every result
    /// and data file although f of them fail. It relies on their own, unverified status reports.
    pub async fn validate_storage_after_change(
        &self,
        current: &ValidatorSet,
        next: &ValidatorSet,
    ) -> Result<(), TransferError> {
        let required_count = ShardCommitment::compute_required_count(current.0.len() as u16)
            + next.get_max_faulty_count();
        let is_kept = |member: &&ValidatorInfo| next.find_index(&member.operator_key).is_some();
        let mut incomplete = Vec::from_iter(current.0.iter().filter(is_kept));
        let (kept_count, deadline) = (incomplete.len(), Instant::now() + REPAIR_TIMEOUT);
        if kept_count < required_count {
            return Err(TransferError::TooFewHolders { kept_count, required_count });
        }
        loop {
            let probes = incomplete.iter().map(|member| self.is_repair_complete(member));
            let verdicts = join_all(probes).await;
            let pairs = incomplete.into_iter().zip(verdicts);
            incomplete = pairs.filter(|pair| !pair.1).map(|pair| pair.0).collect();
            if kept_count - incomplete.len() >= required_count {
                return Ok(());
            } else if Instant::now() >= deadline {
                let names = incomplete.iter().map(|member| member.name.clone()).collect();
                return Err(TransferError::RepairIncomplete { kept_count, required_count, names });
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn is_repair_complete(&self, validator: &ValidatorInfo) -> bool {
        let status = self.fetch_node_status_from(&validator.rpc_url).await;
        status.is_ok_and(|status| status.get_states().is_repair_complete())
    }
}
