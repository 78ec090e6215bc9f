//! Reports the shards that did not arrive although this validator had capacity for them. Only a
//! chain on protocol version 2 or 3 takes such reports.
//!
//! A report can cost an executor its fee, so every doubt about this validator's own availability
//! restarts the count.

use super::{Holders, Service, rebuild::rebuild_shards};
use futures::TryStreamExt;
use gerdt_store::Snapshot;
use gerdt_types::storage::{
    EncodingNumber, GROUP_SIZE, MAX_ACKNOWLEDGED_GROUP_COUNT, get_group_bit, list_group_members,
};
use gerdt_types::tables::{AcknowledgementGroups, Encodings, JobSpecs, MissingShardReports};
use gerdt_types::{Action, Genesis, StorageError, TableRead, WorkerId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::{convert::Infallible, pin::pin, sync::Arc};
use tokio::time::{Duration, Instant, sleep};

/// The upload period, in `base_lease_blocks`. An uploader that was just refused needs at most half
/// of it to ask this validator again, whatever the others do. The rest is for transfers.
const PERIOD_LEASE_COUNT: u64 = 3;
/// How often per period the missing shards are listed.
const PASSES_PER_PERIOD: u64 = 15;
/// After this long without a block, the validator may have been paused or partitioned.
const STALL_TIMEOUT: Duration = Duration::from_secs(4);

/// The pending encodings of one first uploader, as this validator sees them.
#[derive(Default)]
struct Backlog {
    /// Those that it could report, ascending.
    missing_numbers: Vec<EncodingNumber>,
    /// The oldest of which it has its shards.
    first_held_number: Option<EncodingNumber>,
}

type Backlogs = BTreeMap<WorkerId, Backlog>;

/// The period of one worker. Only its oldest pending encoding is timed, because the others may be
/// queued behind that one.
struct UploadPeriod {
    oldest_number: EncodingNumber,
    /// Later encodings are younger than the period.
    newest_number: EncodingNumber,
    pass_count: u64,
}

/// The running periods by worker.
#[derive(Default)]
struct UploadPeriods(BTreeMap<WorkerId, UploadPeriod>);

impl UploadPeriods {
    /// Counts one pass, and returns the encodings that have been missing for a whole period plus
    /// `count_run_passes` of the worker's oldest, in which a restarted worker recomputes that one.
    fn count_pass(
        &mut self,
        backlogs: Backlogs,
        count_run_passes: impl Fn(EncodingNumber) -> Result<u64, StorageError>,
    ) -> Result<BTreeSet<EncodingNumber>, StorageError> {
        let (mut old_periods, mut expired_numbers) = (std::mem::take(&mut self.0), BTreeSet::new());
        for (worker, Backlog { missing_numbers: numbers, first_held_number }) in backlogs {
            let Some((&oldest_number, &newest_number)) = numbers.first().zip(numbers.last()) else {
                continue;
            };
            if first_held_number.is_some_and(|number| number < oldest_number) {
                continue;
            }
            let period = match old_periods.remove(&worker) {
                Some(period) if period.oldest_number == oldest_number => {
                    UploadPeriod { pass_count: period.pass_count + 1, ..period }
                }
                _ => UploadPeriod { oldest_number, newest_number, pass_count: 0 },
            };
            if let Some(extra_count) = period.pass_count.checked_sub(PASSES_PER_PERIOD)
                && extra_count >= count_run_passes(oldest_number)?
            {
                expired_numbers
                    .extend(numbers.into_iter().filter(|&number| number <= period.newest_number));
            }
            self.0.insert(worker, period);
        }
        Ok(expired_numbers)
    }
}

/// Returns the run time, in blocks, of the job of encoding `number`.
fn load_run_blocks(
    genesis: &Genesis,
    state: &Snapshot,
    number: EncodingNumber,
) -> Result<u64, StorageError> {
    let Some(encoding) = state.get_row::<Encodings>(&number)? else { return Ok(0) };
    let spec = state.get_row::<JobSpecs>(&encoding.job)?;
    Ok(spec.map_or(0, |spec| genesis.compute_job_run_blocks(&spec)))
}

pub(super) async fn run_deadlines(service: &Arc<Service>) -> anyhow::Result<Infallible> {
    let genesis = service.node.get_genesis();
    let period_blocks = PERIOD_LEASE_COUNT * genesis.parameters.base_lease_blocks;
    let pass_blocks = period_blocks.div_ceil(PASSES_PER_PERIOD);
    let mut periods = UploadPeriods::default();
    loop {
        let had_capacity = observe_blocks(service, pass_blocks).await?;
        let state = service.node.get_executed_state();
        let version = genesis.load_protocol_version(&state)?;
        if version >= 4 {
            drop(state);
            return std::future::pending().await;
        }
        let is_counted = had_capacity && version >= 2;
        let Some(holders) = service.load_holders(&state)?.filter(|_| is_counted) else {
            periods = UploadPeriods::default();
            continue;
        };
        let (backlogs, rebuildable_numbers) = list_backlogs(service, &holders, &state).await?;
        let mut expired_numbers = periods.count_pass(backlogs, |number| {
            Ok(load_run_blocks(genesis, &state, number)?.div_ceil(pass_blocks))
        })?;
        drop(state);
        // Otherwise an encoding that too few validators lack could be neither stored nor overdue.
        let numbers = expired_numbers.intersection(&rebuildable_numbers).copied().collect();
        let mut batches = pin!(rebuild_shards(service, &holders, numbers));
        while let Some(outcomes) = batches.try_next().await? {
            for (number, _) in outcomes.iter().filter(|(_, outcome)| outcome.is_ok()) {
                expired_numbers.remove(number);
            }
        }
        report_missing_shards(service, expired_numbers).await;
    }
}

/// Waits for `block_count` block intervals with a new block in each, so blocks that arrive in a
/// burst count once. Returns false as soon as this validator lacks capacity for uploads.
async fn observe_blocks(service: &Service, block_count: u64) -> std::io::Result<bool> {
    let (node, block_interval) = (&service.node, service.get_block_interval());
    for _ in 0..block_count {
        let (start, height) = (Instant::now(), node.get_executed_state().get_height());
        tokio::join!(sleep(block_interval), node.wait_for_execution(height + 1));
        // A halted ledger only pauses the count. Blocks that others finalized meanwhile restart it.
        let was_isolated = start.elapsed() > block_interval + STALL_TIMEOUT
            && node.get_consensus().get_status().finalized_height > height + 4;
        if service.was_congested.swap(false, Ordering::Relaxed)
            || was_isolated
            || !node.get_consensus().is_caught_up()
            || service.find_disk_shortage()?.is_some()
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns every worker's backlog, and the missing encodings that f+1 other validators hold.
async fn list_backlogs(
    service: &Service,
    holders: &Holders,
    state: &Snapshot,
) -> Result<(Backlogs, BTreeSet<EncodingNumber>), StorageError> {
    let (mut backlogs, mut rebuildable_numbers) = (Backlogs::new(), BTreeSet::new());
    for (group_index, group) in state.scan_rows::<AcknowledgementGroups>(&(), usize::MAX)? {
        let reports = state.get_row::<MissingShardReports>(&group_index)?.unwrap_or_default();
        let reportable_bits = group.get_reportable_bits(&reports, holders.position.index);
        for number in list_group_members(group_index, group.pending_bits) {
            tokio::task::consume_budget().await;
            let Some(encoding) = state.get_row::<Encodings>(&number)? else { continue };
            let backlog = backlogs.entry(encoding.uploaders[0].worker).or_default();
            if service.shards.has_own_shards(holders.position, (number, &encoding)) {
                backlog.first_held_number.get_or_insert(number);
            } else if !encoding.is_overdue && reportable_bits & get_group_bit(number) != 0 {
                backlog.missing_numbers.push(number);
                if group.count_acknowledgements(number) >= encoding.shards.get_required_count() {
                    rebuildable_numbers.insert(number);
                }
            }
        }
    }
    Ok((backlogs, rebuildable_numbers))
}

/// A report that is lost is sent again by the next pass.
async fn report_missing_shards(service: &Arc<Service>, numbers: BTreeSet<EncodingNumber>) {
    let mut groups = BTreeMap::<u64, u64>::new();
    for number in numbers {
        *groups.entry(number / GROUP_SIZE).or_default() |= get_group_bit(number);
    }
    for groups in Vec::from_iter(groups).chunks(MAX_ACKNOWLEDGED_GROUP_COUNT) {
        let action = Action::ReportMissingShards { groups: groups.to_vec() };
        let admission = service.run_blocking(|service| service.node.submit_action(action)).await;
        tracing::debug!(?admission, "reported missing shards");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::PublicKey;

    const SLOW_WORKER: WorkerId = PublicKey([1; 32]);
    const WITHHOLDER: WorkerId = PublicKey([2; 32]);

    fn create_backlog(numbers: std::ops::Range<u64>, first_held_number: Option<u64>) -> Backlog {
        Backlog { missing_numbers: numbers.collect(), first_held_number }
    }

    #[test]
    fn a_draining_backlog_never_expires_and_protects_no_other_worker() {
        let mut periods = UploadPeriods::default();
        for pass_index in 0..5 * PASSES_PER_PERIOD {
            let backlogs = [
                (SLOW_WORKER, create_backlog(pass_index / PASSES_PER_PERIOD..10, None)),
                (WITHHOLDER, create_backlog(100..102 + pass_index, Some(200))),
            ];
            let expected = if pass_index < PASSES_PER_PERIOD { vec![] } else { vec![100, 101] };
            let expired_numbers = periods.count_pass(backlogs.into(), |_| Ok(0)).unwrap();
            assert_eq!(Vec::from_iter(expired_numbers), expected);
        }
    }

    #[test]
    fn the_deadline_includes_the_run_time_of_the_oldest_result() {
        const RUN_PASS_COUNT: u64 = 100;
        let mut periods = UploadPeriods::default();
        let expiry_index = (0..1000).find(|_| {
            let backlogs = [(SLOW_WORKER, create_backlog(0..2, None))];
            let count_run_passes = |number| Ok(if number == 0 { RUN_PASS_COUNT } else { 0 });
            !periods.count_pass(backlogs.into(), count_run_passes).unwrap().is_empty()
        });
        assert_eq!(expiry_index, Some(PASSES_PER_PERIOD + RUN_PASS_COUNT));
    }

    #[test]
    fn results_behind_one_that_other_validators_refuse_never_expire() {
        let mut periods = UploadPeriods::default();
        for _ in 0..5 * PASSES_PER_PERIOD {
            let backlogs = [(SLOW_WORKER, create_backlog(1..10, Some(0)))];
            assert_eq!(periods.count_pass(backlogs.into(), |_| Ok(0)).unwrap(), BTreeSet::new());
        }
    }
}
