//! Decodes the encodings that the ledger wants checked, and attests the verdicts (R12).
//!
//! A check is a repair: it downloads f+1 shards, decodes them, encodes the result again and compares
//! both roots. It has a rate limit of its own, so neither backlog delays the other.

use super::{HolderPosition, Holders, Service, rebuild::rebuild_shards};
use crate::Node;
use futures::TryStreamExt;
use gerdt_client::DownloadError;
use gerdt_store::Snapshot;
use gerdt_types::storage::{
    EncodingNumber, EncodingSubject, GROUP_SIZE, ResultEncoding, ShardCommitment, get_group_bit,
    list_group_members,
};
use gerdt_types::tables::{EncodingChecks, Encodings};
use gerdt_types::{Action, Height, StorageError, TableRead, data::FIRST_DATA_NUMBER};
use parking_lot::Mutex;
use std::{collections::BTreeMap, convert::Infallible, pin::pin, sync::Arc};
use tokio::time::sleep;

/// The blocks after which a further f+1 validators join a check, in case some are faulty.
const TIER_DELAY_BLOCKS: u64 = 32;
/// The same for packs, from the start of the latest check of any. A submission waits for its last
/// pack, and a first tier needs about 8 blocks.
const LAST_DATA_TIER_DELAY_BLOCKS: u64 = 12;
const FIRST_DATA_GROUP_INDEX: u64 = FIRST_DATA_NUMBER / GROUP_SIZE;
/// The blocks after which a failed download is repeated.
const RETRY_BLOCKS: u64 = 32;
/// The checks of results in one pass, and likewise of data.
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

/// Returns the height from which `tier` checks a group. `last_data_height` is the latest `opened_height` of data.
fn compute_due_height(
    group_index: u64,
    opened_height: Height,
    tier: u64,
    last_data_height: Height,
) -> Height {
    let due_height = opened_height + tier * TIER_DELAY_BLOCKS;
    match group_index >= FIRST_DATA_GROUP_INDEX {
        true => due_height.min(last_data_height + tier * LAST_DATA_TIER_DELAY_BLOCKS),
        false => due_height,
    }
}

/// Returns whether `pending_bits` select one index and nothing else. Every tier checks it at once,
/// because an upload has only one and ends with it.
fn is_lone_index(
    state: &Snapshot,
    group_index: u64,
    pending_bits: u64,
) -> Result<bool, StorageError> {
    if group_index < FIRST_DATA_GROUP_INDEX || pending_bits.count_ones() != 1 {
        return Ok(false);
    }
    let number = group_index * GROUP_SIZE + u64::from(pending_bits.trailing_zeros());
    let row = state.get_row::<Encodings>(&number)?;
    Ok(row.is_some_and(|row| matches!(row.subject, EncodingSubject::Index { .. })))
}

/// Returns the first data and then the first results of `due_numbers` that fit one pass.
/// Data have their own share, because they follow every result and a submission waits for them.
fn select_checks(
    due_numbers: impl Iterator<Item = EncodingNumber> + Clone,
    max_bytes: u64,
    get_size: impl Fn(EncodingNumber) -> Result<u64, StorageError>,
) -> Result<Vec<EncodingNumber>, StorageError> {
    let mut numbers = Vec::new();
    for is_data in [true, false] {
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
    Ok(numbers)
}

impl CheckPlanner {
    /// Has `node` send the verdicts that `state` lacks, and returns the encodings to check next,
    /// the most urgent first. Blocking.
    pub fn plan_pass(
        &mut self,
        node: &Node,
        position: HolderPosition,
        state: &Snapshot,
    ) -> Result<Vec<EncodingNumber>, StorageError> {
        let (old_attempts, mut due_checks) = (std::mem::take(&mut self.attempts), Vec::new());
        let groups = state.scan_rows::<EncodingChecks>(&(), usize::MAX)?;
        let data_groups = groups.iter().filter(|row| row.0 >= FIRST_DATA_GROUP_INDEX);
        let last_data_height = data_groups.map(|row| row.1.opened_height).max().unwrap_or(0);
        for (group_index, group) in groups {
            let tier = compute_tier(position, group_index);
            let is_due = state.get_height()
                >= compute_due_height(group_index, group.opened_height, tier, last_data_height)
                || is_lone_index(state, group_index, group.pending_bits)?;
            for number in list_group_members(group_index, group.get_awaited_bits(position.index)) {
                let attempt = old_attempts.get(&number).copied();
                self.attempts.extend(attempt.map(|attempt| (number, attempt)));
                match attempt {
                    Some(Attempt::Verdict { .. }) => {}
                    Some(Attempt::Failure { retry_height })
                        if state.get_height() < retry_height => {}
                    _ => due_checks.extend(is_due.then_some((attempt.is_some(), tier, number))),
                }
            }
            self.attest_group(node, group_index);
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

    /// Has `node` send the recorded verdicts on the group at `group_index`. Blocking.
    fn attest_group(&self, node: &Node, group_index: u64) {
        let (first_number, mut valid_bits, mut invalid_bits) = (group_index * GROUP_SIZE, 0, 0);
        for (&number, attempt) in self.attempts.range(first_number..first_number + GROUP_SIZE) {
            match attempt {
                Attempt::Verdict { is_valid: true } => valid_bits |= get_group_bit(number),
                Attempt::Verdict { is_valid: false } => invalid_bits |= get_group_bit(number),
                Attempt::Failure { .. } => {}
            }
        }
        if valid_bits | invalid_bits != 0 {
            let action = Action::AttestEncodings { group_index, valid_bits, invalid_bits };
            let admission = node.submit_action(action);
            tracing::trace!(?admission, group_index, "attested encodings");
        }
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
            run_pass(service, &holders, &planner, numbers).await?;
        } else {
            drop(state);
        }
        if is_idle {
            sleep(service.get_block_interval()).await;
        }
    }
}

/// Checks those of `numbers` that are still undecided at their turn, and attests each group after its
/// last. The next pass attests a group of which this one skips any.
async fn run_pass(
    service: &Arc<Service>,
    holders: &Holders,
    planner: &Arc<Mutex<CheckPlanner>>,
    mut numbers: Vec<EncodingNumber>,
) -> anyhow::Result<()> {
    let mut remaining_counts = BTreeMap::<u64, usize>::new();
    numbers
        .iter()
        .for_each(|number| *remaining_counts.entry(number / GROUP_SIZE).or_default() += 1);
    numbers.reverse();
    let mut batches = pin!(rebuild_shards(service, holders, numbers, ResultEncoding::is_unchecked));
    while let Some(outcomes) = batches.try_next().await? {
        for (number, outcome) in outcomes {
            if !matches!(outcome, Err(DownloadError::TooFewShards { .. })) {
                planner.lock().record_verdict(number, outcome.is_ok());
            }
            remaining_counts.entry(number / GROUP_SIZE).and_modify(|count| *count -= 1);
        }
        let complete_groups =
            Vec::from_iter(remaining_counts.extract_if(.., |_, count| *count == 0));
        for (group_index, _) in complete_groups {
            let planner = planner.clone();
            let attest_group =
                move |service: &Service| planner.lock().attest_group(&service.node, group_index);
            service.run_blocking(attest_group).await;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_store::{MemoryDisk, Store, StoreConfig};
    use gerdt_types::data::{DataEncoding, DataName};
    use gerdt_types::{Changes, Hash, PublicKey, encode, tables::Table};

    #[test]
    fn a_backlog_of_results_neither_excludes_data_from_a_pass_nor_lengthens_it() {
        for (size_bytes, expected_count) in [(1, 256), (100, 10), (5000, 1)] {
            let due_numbers = (0..10_000).chain([FIRST_DATA_NUMBER]);
            let actual = select_checks(due_numbers, 1000, |_| Ok(size_bytes)).unwrap();
            assert_eq!(
                actual,
                Vec::from_iter([FIRST_DATA_NUMBER].into_iter().chain(0..expected_count))
            );
        }
    }

    #[test]
    fn further_tiers_join_early_only_at_the_end_of_a_data_upload() {
        for (group_index, tier, last_data_height, expected) in [
            (FIRST_DATA_GROUP_INDEX, 0, 130, 100),
            (FIRST_DATA_GROUP_INDEX, 1, 130, 132),
            (FIRST_DATA_GROUP_INDEX, 1, 100, 112),
            (FIRST_DATA_GROUP_INDEX, 2, 110, 134),
            (0, 1, 100, 132),
        ] {
            assert_eq!(compute_due_height(group_index, 100, tier, last_data_height), expected);
        }
    }

    #[test]
    fn every_tier_checks_an_index_at_once_but_no_pack() {
        let store = Store::open_on_disk(MemoryDisk::default(), StoreConfig::default()).unwrap();
        let create_row = |(number, indexed_name)| {
            let shards = ShardCommitment { shard_count: 4, root: Hash([1; 32]) };
            let data =
                DataEncoding { indexed_name, content_root: shards.root, size_bytes: 1, shards };
            (Encodings::encode_key(&number), Some(encode(&data.create_row(PublicKey([0; 32]), 0))))
        };
        let names = [None, Some(DataName::Dataset(Hash([2; 32])))];
        let rows = Changes::from_iter((FIRST_DATA_NUMBER..).zip(names).map(create_row));
        store.commit(0, &rows, &Changes::new()).unwrap();
        for (pending_bits, expected) in [(0b01, false), (0b10, true), (0b11, false)] {
            let actual = is_lone_index(&store.get_snapshot(), FIRST_DATA_GROUP_INDEX, pending_bits);
            assert_eq!(actual.unwrap(), expected, "pending_bits {pending_bits:b}");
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
