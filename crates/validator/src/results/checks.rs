//! Decodes the encodings that the ledger wants checked, and attests the verdicts (R12).
//!
//! A check is a repair: it downloads f+1 shards, decodes them, encodes the result again and compares
//! both roots. It has a rate limit of its own, so neither backlog delays the other.

use super::{HolderPosition, Service, rebuild::rebuild_shards};
use crate::Node;
use futures::TryStreamExt;
use gerdt_client::DownloadError;
use gerdt_store::Snapshot;
use gerdt_types::storage::{EncodingNumber, ShardCommitment, get_group_bit, list_group_members};
use gerdt_types::tables::{EncodingChecks, Encodings};
use gerdt_types::{Action, StorageError, TableRead, data::FIRST_DATA_NUMBER};
use parking_lot::Mutex;
use std::{collections::BTreeMap, convert::Infallible, pin::pin, sync::Arc};
use tokio::time::sleep;

/// The blocks after which a further f+1 validators join a check, in case some are faulty.
const TIER_DELAY_BLOCKS: u64 = 32;
/// The blocks after which a failed download is repeated.
const RETRY_BLOCKS: u64 = 32;
/// The checks of results in one pass, and likewise of data. The next pass sends their verdicts.
const MAX_PASS_COUNT: usize = 256;
/// The seconds that those checks may take at `repair_mib_per_s`. An upload waits for a few passes.
const MAX_PASS_S: u64 = 4;

#[derive(Clone, Copy)]
enum Attempt {
    Verdict { is_valid: bool },
    Failure { retry_height: u64 },
}

/// This validator's attempts at the checks that the ledger awaits from it.
#[derive(Default)]
pub struct CheckPlanner {
    attempts: BTreeMap<EncodingNumber, Attempt>,
    /// Bounds the results of one pass, and likewise its data.
    max_pass_bytes: Option<u64>,
}

/// Returns 0 for the f+1 holders that check the group first, 1 for the next f+1, and so on.
fn compute_tier(position: HolderPosition, group_index: u64) -> u64 {
    let tier_size = ShardCommitment::compute_required_count(position.holder_count as u16) as u64;
    (position.index as u64 + group_index * tier_size) % position.holder_count as u64 / tier_size
}

/// Returns, in ascending order, the first results and the first data of `due_numbers` that fit one pass.
/// Data have their own share, because they follow every result and a submission waits for them.
fn select_checks(
    due_numbers: impl Iterator<Item = EncodingNumber> + Clone,
    max_bytes: u64,
    get_size: impl Fn(EncodingNumber) -> Result<u64, StorageError>,
) -> Result<Vec<EncodingNumber>, StorageError> {
    let mut numbers = Vec::new();
    for is_data in [false, true] {
        let share = due_numbers.clone().filter(|&number| (number >= FIRST_DATA_NUMBER) == is_data);
        let mut size_bytes = 0;
        for number in share.take(MAX_PASS_COUNT) {
            numbers.push(number);
            size_bytes += get_size(number)?;
            if size_bytes >= max_bytes {
                break;
            }
        }
    }
    numbers.sort_unstable();
    Ok(numbers)
}

impl CheckPlanner {
    /// Has `node` send the verdicts that `state` lacks, and returns the encodings to check next,
    /// ascending. Blocking.
    pub fn plan_pass(
        &mut self,
        node: &Node,
        position: HolderPosition,
        state: &Snapshot,
    ) -> Result<Vec<EncodingNumber>, StorageError> {
        let (old_attempts, mut due_checks) = (std::mem::take(&mut self.attempts), Vec::new());
        for (group_index, group) in state.scan_rows::<EncodingChecks>(&(), usize::MAX)? {
            let tier = compute_tier(position, group_index);
            let is_due = state.get_height() >= group.opened_height + tier * TIER_DELAY_BLOCKS;
            let (mut valid_bits, mut invalid_bits) = (0, 0);
            for number in list_group_members(group_index, group.get_awaited_bits(position.index)) {
                let attempt = old_attempts.get(&number).copied();
                self.attempts.extend(attempt.map(|attempt| (number, attempt)));
                match attempt {
                    Some(Attempt::Verdict { is_valid: true }) => {
                        valid_bits |= get_group_bit(number)
                    }
                    Some(Attempt::Verdict { .. }) => invalid_bits |= get_group_bit(number),
                    Some(Attempt::Failure { retry_height })
                        if state.get_height() < retry_height => {}
                    _ => due_checks.extend(is_due.then_some((attempt.is_some(), tier, number))),
                }
            }
            if valid_bits | invalid_bits != 0 {
                let action = Action::AttestEncodings { group_index, valid_bits, invalid_bits };
                let admission = node.submit_action(action);
                tracing::trace!(?admission, group_index, "attested encodings");
            }
        }
        // In a backlog every tier is due. Each validator's own share comes first, and failures last.
        due_checks.sort_unstable();
        let get_size =
            |number| Ok(state.get_row::<Encodings>(&number)?.map_or(0, |row| row.result_bytes));
        let max_bytes = self.max_pass_bytes.unwrap_or(u64::MAX);
        let numbers = select_checks(due_checks.iter().map(|row| row.2), max_bytes, get_size)?;
        let failure = Attempt::Failure { retry_height: state.get_height() + RETRY_BLOCKS };
        self.attempts.extend(numbers.iter().map(|&number| (number, failure)));
        Ok(numbers)
    }

    /// A planned check without this call counts as failed.
    pub fn record_verdict(&mut self, number: EncodingNumber, is_valid: bool) {
        self.attempts.insert(number, Attempt::Verdict { is_valid });
    }
}

pub(super) async fn run_checks(service: &Arc<Service>) -> anyhow::Result<Infallible> {
    let max_pass_bytes =
        Some((MAX_PASS_S * u64::from(service.config.repair_mib_per_s.get())) << 20);
    let planner = Arc::new(Mutex::new(CheckPlanner { max_pass_bytes, ..Default::default() }));
    loop {
        let state = service.node.get_executed_state();
        let is_caught_up = service.node.get_consensus().is_caught_up();
        let mut is_idle = true;
        if let Some(holders) = service.load_holders(&state)?.filter(|_| is_caught_up) {
            let (pass_planner, position) = (planner.clone(), holders.position);
            let plan_pass = move |service: &Service| {
                pass_planner.lock().plan_pass(&service.node, position, &state)
            };
            let numbers = service.run_blocking(plan_pass).await?;
            is_idle = numbers.is_empty();
            let mut batches = pin!(rebuild_shards(service, &holders, numbers));
            while let Some(outcomes) = batches.try_next().await? {
                for (number, outcome) in outcomes {
                    if !matches!(outcome, Err(DownloadError::TooFewShards { .. })) {
                        planner.lock().record_verdict(number, outcome.is_ok());
                    }
                }
            }
        } else {
            drop(state);
        }
        if is_idle {
            sleep(service.get_block_interval()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_of_results_neither_excludes_data_from_a_pass_nor_lengthens_it() {
        for (size_bytes, expected_count) in [(1, 256), (100, 10), (5000, 1)] {
            let due_numbers = (0..10_000).chain([FIRST_DATA_NUMBER]);
            let actual = select_checks(due_numbers, 1000, |_| Ok(size_bytes)).unwrap();
            assert_eq!(actual, Vec::from_iter((0..expected_count).chain([FIRST_DATA_NUMBER])));
        }
    }

    #[test]
    fn f_plus_one_holders_check_a_group_first_and_all_share_that_work() {
        for (holder_count, expected_count) in [(1, 1), (4, 2), (7, 3), (100, 34)] {
            let is_first = |index, group_index| {
                compute_tier(HolderPosition { index, holder_count }, group_index) == 0
            };
            for other in 0..holder_count {
                let indexes = 0..holder_count;
                let checker_count =
                    indexes.clone().filter(|&index| is_first(index, other as u64)).count();
                let group_count = indexes.filter(|&index| is_first(other, index as u64)).count();
                assert_eq!((checker_count, group_count), (expected_count, expected_count));
            }
        }
    }
}
