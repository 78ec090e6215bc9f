//! Finds the stored encodings of which this validator lacks a shard, and deletes expired shards (R5, R6).

use super::{Service, dispersal::Holders, rebuild::rebuild_shards};
use futures::TryStreamExt;
use gerdt_client::DownloadError;
use gerdt_store::Snapshot;
use gerdt_types::storage::{EncodingNumber, GROUP_SIZE, ShardCommitment, get_group_bit};
use gerdt_types::tables::{AcknowledgementGroups, EncodingCounts, Encodings};
use gerdt_types::{StorageError, TableRead};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, atomic::Ordering};
use std::{convert::Infallible, pin::pin, time::Duration};
use tokio::time::{Instant, sleep};

const STATUS_COMPONENT: &str = "results";
const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// The interval doubles up to this while passes download and fail.
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(16);
/// How often lost encodings are tried again. A validator that is catching up serves no shards yet.
const LOST_RETRY_INTERVAL: Duration = Duration::from_secs(300);
/// A shard may still be in its disperser's queue for this long after the result is stored.
const GRACE_BLOCKS: u64 = 16;

/// The repair of the shards that one list of holders assigns to this validator.
struct Repair<'a> {
    service: &'a Arc<Service>,
    holders: Arc<Holders>,
    /// The first encoding that no pass has seen.
    next_number: EncodingNumber,
    /// The encodings that may lack a shard.
    incomplete_numbers: BTreeSet<EncodingNumber>,
    /// The encodings of which all validators together served too few shards, and when. A bad
    /// encoding ends so, because nobody can rebuild its shards.
    loss_times: BTreeMap<EncodingNumber, Instant>,
    repaired_count: u64,
    /// Encodings whose uploader committed to shards of something other than the result.
    bad_encoding_count: u64,
}

pub(super) async fn run_repair(service: &Arc<Service>) -> anyhow::Result<Infallible> {
    let (mut current, mut pass_interval) = (None::<Repair>, PASS_INTERVAL);
    loop {
        let state = service.node.get_executed_state();
        let is_caught_up = service.node.get_consensus().is_caught_up();
        let mut has_failure = false;
        if let Some(holders) = service.load_holders(&state)?.filter(|_| is_caught_up) {
            current.take_if(|repair| !Arc::ptr_eq(&repair.holders, &holders));
            let repair = current.get_or_insert_with(|| Repair::new(service, holders));
            has_failure = !repair.run_pass(state).await?;
        } else {
            let description = "waiting for a current state in which this validator holds shards";
            service.node.set_component_status(STATUS_COMPONENT, description.into());
        }
        pass_interval =
            if has_failure { MAX_PASS_INTERVAL.min(2 * pass_interval) } else { PASS_INTERVAL };
        sleep(pass_interval).await;
    }
}

impl<'a> Repair<'a> {
    fn new(service: &'a Arc<Service>, holders: Arc<Holders>) -> Self {
        let incomplete_numbers = BTreeSet::new();
        Self {
            service,
            holders,
            next_number: 0,
            incomplete_numbers,
            loss_times: BTreeMap::new(),
            repaired_count: 0,
            bad_encoding_count: 0,
        }
    }

    /// Tries once to repair everything that `state` makes due. Returns false if a download failed.
    async fn run_pass(&mut self, state: Snapshot) -> anyhow::Result<bool> {
        let end_number = state.get_row::<EncodingCounts>(&())?.unwrap_or(0);
        let first_number =
            state.scan_rows::<Encodings>(&(), 1)?.pop().map_or(end_number, |row| row.0);
        self.service.run_blocking(move |service| service.shards.prune_shards(first_number)).await?;
        self.incomplete_numbers.extend(self.next_number.max(first_number)..end_number);
        self.incomplete_numbers.append(&mut self.service.damaged_numbers.lock());
        let losses = self.loss_times.extract_if(.., |_, time| time.elapsed() > LOST_RETRY_INTERVAL);
        self.incomplete_numbers.extend(losses.map(|(number, _)| number));
        self.next_number = end_number;

        let (mut missing_count, due_numbers) = self.find_missing_shards(state).await?;
        self.publish_status(missing_count)?;
        let (service, holders) = (self.service, self.holders.clone());
        let mut batches = pin!(rebuild_shards(service, &holders, due_numbers));
        let mut is_successful = true;
        while let Some(outcomes) = batches.try_next().await? {
            for (number, outcome) in outcomes {
                match outcome {
                    Ok(()) => self.repaired_count += 1,
                    Err(DownloadError::BadEncoding) => self.bad_encoding_count += 1,
                    Err(DownloadError::TooFewShards { have_all_replied: true, .. }) => {
                        self.loss_times.insert(number, Instant::now());
                    }
                    Err(DownloadError::TooFewShards { .. }) => {
                        is_successful = false;
                        continue;
                    }
                }
                self.incomplete_numbers.remove(&number);
                missing_count -= 1;
            }
            self.publish_status(missing_count)?;
        }
        Ok(is_successful)
    }

    /// Returns the number of stored or overdue encodings that lack a shard here, and those that are due.
    async fn find_missing_shards(
        &mut self,
        state: Snapshot,
    ) -> Result<(usize, Vec<EncodingNumber>), StorageError> {
        let (mut missing_count, mut due_numbers) = (0, Vec::new());
        let groups =
            BTreeMap::from_iter(state.scan_rows::<AcknowledgementGroups>(&(), usize::MAX)?);
        // A backlog of encodings that too few validators hold must not cost a read each per pass.
        let required_count =
            ShardCommitment::compute_required_count(self.holders.members.len() as u16);
        let is_rebuildable = |number: &EncodingNumber| {
            groups.get(&(number / GROUP_SIZE)).is_none_or(|group| {
                group.pending_bits & get_group_bit(*number) == 0
                    || group.count_acknowledgements(*number) >= required_count
            })
        };
        for number in Vec::from_iter(self.incomplete_numbers.extract_if(.., is_rebuildable)) {
            tokio::task::consume_budget().await;
            let Some(encoding) = state.get_row::<Encodings>(&number)? else { continue };
            if self.service.has_own_shards(&self.holders, number, &encoding) {
                continue;
            }
            self.incomplete_numbers.insert(number);
            if let Some(stored_height) = encoding.stored_height {
                missing_count += 1;
                due_numbers
                    .extend((stored_height + GRACE_BLOCKS <= state.get_height()).then_some(number));
            } else if encoding.is_overdue {
                // Its uploader stopped part-way, and the repair completes the quorum.
                missing_count += 1;
                due_numbers.push(number);
            }
        }
        Ok((missing_count, due_numbers))
    }

    fn publish_status(&self, missing_count: usize) -> std::io::Result<()> {
        let summary = if missing_count == 0 { "complete" } else { "repairing" };
        let description = format!(
            "{}; {} shards held, {missing_count} missing, {} repaired, {} badly encoded, {} lost, {} results dispersed",
            self.service.find_disk_shortage()?.as_deref().unwrap_or(summary),
            self.service.shards.count_shards(),
            self.repaired_count,
            self.bad_encoding_count,
            self.loss_times.len(),
            self.service.dispersal_count.load(Ordering::Relaxed),
        );
        self.service.node.set_component_status(STATUS_COMPONENT, description);
        Ok(())
    }
}
