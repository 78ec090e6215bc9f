//! The check that a change of the validator set keeps results and data files available (R6, R7).

use super::TransferError;
use crate::{Client, ClientError, decode_rows, query::WaitCondition};
use futures::future::join_all;
use gerdt_types::data::FIRST_DATA_NUMBER;
use gerdt_types::storage::{ShardCommitment, can_survive_faults};
use gerdt_types::tables::{Encodings, ShardHolders, Table, ValidatorChanges};
use gerdt_types::{Height, KeyRange, ValidatorIndex, ValidatorInfo, ValidatorSet};
use std::collections::{BTreeMap, BTreeSet};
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
        let faulty_count = next.get_max_faulty_count();
        let required_count =
            ShardCommitment::compute_required_count(current.0.len() as u16) + faulty_count;
        let holders = self.get_row::<ShardHolders>(&()).await?.value.unwrap_or_default();
        let kept_members = BTreeMap::from_iter((0..).zip(holders).filter_map(|(index, holder)| {
            let member = &current.0[usize::from(current.find_index(&holder.operator_key)?)];
            next.has_node(member).then_some((index, member))
        }));
        let kept_count = kept_members.len();
        if kept_count < required_count {
            return Err(TransferError::TooFewHolders { kept_count, required_count });
        }
        let shard_counts = self.fetch_shard_counts().await?;
        let find_unsafe_count = |indexes: &BTreeSet<ValidatorIndex>| {
            shard_counts.iter().copied().find(|&shard_count| {
                !can_survive_faults(
                    indexes.iter().copied(),
                    current.0.len(),
                    shard_count,
                    faulty_count,
                )
            })
        };
        if let Some(shard_count) = find_unsafe_count(&kept_members.keys().copied().collect()) {
            return Err(TransferError::TooFewDistinctShards { kept_count, shard_count });
        }

        let min_height = self.fetch_reported_height(current).await.max(self.get_height());
        let (mut incomplete, mut complete_indexes) = (kept_members, BTreeSet::new());
        let deadline = Instant::now() + REPAIR_TIMEOUT;
        loop {
            let probes =
                incomplete.values().map(|member| self.is_repair_complete(member, min_height));
            let mut verdicts = join_all(probes).await.into_iter();
            let completed = incomplete.extract_if(.., |_, _| verdicts.next() == Some(true));
            complete_indexes.extend(completed.map(|row| row.0));
            if find_unsafe_count(&complete_indexes).is_none() {
                return Ok(());
            } else if Instant::now() >= deadline {
                let names = incomplete.values().map(|member| member.name.clone()).collect();
                return Err(TransferError::RepairIncomplete { kept_count, required_count, names });
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the size of the current set, and of each earlier one whose encodings may remain.
    async fn fetch_shard_counts(&self) -> Result<BTreeSet<u16>, ClientError> {
        let changes = self.scan_rows::<ValidatorChanges>(&()).await?.value;
        let mut start_height = Height::MAX;
        for first_number in [0, FIRST_DATA_NUMBER] {
            let start = Encodings::encode_key(&first_number);
            let range = KeyRange { start, ..Encodings::get_prefix_range(&()) };
            let page = self.query_page(&[range], WaitCondition::None).await?;
            let encodings = decode_rows::<Encodings>(&page.ranges[0].rows)?;
            start_height =
                encodings.iter().map(|row| row.1.created_height).fold(start_height, Height::min);
        }
        Ok(self.get_genesis().list_shard_counts(&changes, start_height))
    }

    /// Returns the highest height that f+1 of `validators` report. This client's own height may
    /// come from one that is cut off.
    async fn fetch_reported_height(&self, validators: &ValidatorSet) -> Height {
        let probes = validators.0.iter().map(|member| self.fetch_node_status_from(&member.rpc_url));
        let statuses = join_all(probes).await.into_iter().flatten();
        let mut heights = Vec::from_iter(statuses.map(|status| status.executed_height));
        heights.sort_unstable();
        heights.into_iter().nth_back(validators.get_max_faulty_count()).unwrap_or(0)
    }

    async fn is_repair_complete(&self, validator: &ValidatorInfo, min_height: Height) -> bool {
        let status = self.fetch_node_status_from(&validator.rpc_url).await;
        status.is_ok_and(|status| status.is_repair_complete(min_height))
    }
}
