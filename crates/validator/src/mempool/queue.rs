//! The fair queue of one lane (T2).

use super::pool::Verdict;
use gerdt_types::{AccountId, Action, Authority, Hash, JobId, Lane, PublicKey, TransactionBody};
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// The memory of a decoded transaction and its index entries, beyond its encoded size.
pub const ENTRY_OVERHEAD_BYTES: usize = 768;

/// The same for each further member of a group of claims: its decoded form, turn and read set.
const MEMBER_OVERHEAD_BYTES: usize = 256;

/// A lane's limits on bytes and on execution time are about in this ratio.
const BYTES_PER_US: usize = 7;

/// The unit of fairness: groups get equal shares of a lane's block space and memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Group {
    /// One validator's attestations. They precede all other groups.
    Attester(PublicKey),
    Job(JobId),
    Account(AccountId),
}

impl Group {
    pub fn from_transaction(body: &TransactionBody, verdict: &Verdict) -> Self {
        match (&body.action, verdict.job) {
            (Action::Attest(_), _) => Self::Attester(body.signer),
            (_, Some(job)) if verdict.lane != Lane::General => Self::Job(job),
            // A stolen key must not fill the queue in which its revocation waits.
            _ if body.action.get_authority() != Authority::Worker => Self::Account(body.signer),
            _ => Self::Account(body.get_account()),
        }
    }
}

/// A transaction's position in a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueueItem {
    pub id: Hash,
    pub group: Group,
    /// The order of arrival.
    pub sequence: u64,
    /// The encoded size of the transaction.
    pub size_bytes: usize,
    /// Its estimated execution time.
    pub cost_us: u64,
    /// The valid members of a group of claims, and otherwise 1.
    pub turn_count: usize,
}

impl QueueItem {
    pub fn get_memory_bytes(&self) -> usize {
        self.size_bytes + ENTRY_OVERHEAD_BYTES + (self.turn_count - 1) * MEMBER_OVERHEAD_BYTES
    }

    /// Returns the memory per job, so that no claim is evicted sooner for being in a group (P10).
    fn get_share_bytes(&self) -> usize {
        self.get_memory_bytes() / self.turn_count
    }

    /// Returns the item's share of a block: its bytes, or their equivalent in execution time.
    fn get_weight_bytes(&self) -> usize {
        self.size_bytes.max(self.cost_us as usize * BYTES_PER_US)
    }
}

/// The transactions of one lane, in order of arrival within each group.
#[derive(Default)]
pub struct LaneQueue {
    items: BTreeMap<(Group, u64), QueueItem>,
    ids_by_sequence: BTreeMap<u64, Hash>,
    group_bytes: HashMap<Group, usize>,
    groups_by_bytes: BTreeSet<(usize, Group)>,
    memory_bytes: usize,
}

impl LaneQueue {
    pub fn get_item_count(&self) -> usize {
        self.items.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn insert_item(&mut self, item: QueueItem) {
        self.items.insert((item.group, item.sequence), item);
        self.ids_by_sequence.insert(item.sequence, item.id);
        self.set_group_bytes(item.group, self.get_group_bytes(item.group) + item.get_share_bytes());
        self.memory_bytes += item.get_memory_bytes();
    }

    pub fn remove_item(&mut self, item: &QueueItem) {
        self.items.remove(&(item.group, item.sequence));
        self.ids_by_sequence.remove(&item.sequence);
        self.set_group_bytes(item.group, self.get_group_bytes(item.group) - item.get_share_bytes());
        self.memory_bytes -= item.get_memory_bytes();
    }

    /// Returns the item to drop after `inserted` overfilled the lane: the newest of the largest
    /// group, or `inserted` itself if no group is larger than its own.
    pub fn select_eviction(&self, inserted: &QueueItem) -> Hash {
        (self.groups_by_bytes.last())
            .filter(|(bytes, _)| *bytes > self.get_group_bytes(inserted.group))
            .and_then(|&(_, group)| self.items.range(..=(group, u64::MAX)).next_back())
            .map_or(inserted.id, |(_, item)| item.id)
    }

    /// Returns whether inserting `item` would exceed `capacity_bytes` and evict `item` itself.
    pub fn would_refuse(&self, item: &QueueItem, capacity_bytes: usize) -> bool {
        let group_bytes = self.get_group_bytes(item.group) + item.get_share_bytes();
        self.memory_bytes + item.get_memory_bytes() > capacity_bytes
            && self.groups_by_bytes.last().is_none_or(|(bytes, _)| *bytes <= group_bytes)
    }

    /// Returns all identifiers, oldest first.
    pub fn list_by_age(&self) -> impl Iterator<Item = &Hash> {
        self.ids_by_sequence.values()
    }

    pub fn list_group(&self, group: Group) -> impl Iterator<Item = &QueueItem> {
        self.items.range((group, 0)..=(group, u64::MAX)).map(|(_, item)| item)
    }

    /// Returns all items round-robin by weight over the groups, oldest first.
    pub fn list_in_fair_order(&self) -> impl Iterator<Item = &QueueItem> {
        rank_items(self.items.values()).map(|(_, item)| item)
    }

    /// Returns the attestations in fair order, then each job's first item in the order of the jobs,
    /// then the others in fair order. In a storm the oldest jobs therefore play their games to the
    /// end while their rows are in memory, and a prefix costs nothing for the remaining jobs.
    pub fn list_in_job_order(&self) -> impl Iterator<Item = &QueueItem> {
        let is_attestation = |item: &&QueueItem| matches!(item.group, Group::Attester(_));
        let attestations = rank_items(self.items.values().take_while(is_attestation));
        let (job_items, mut group) = (self.items.values().skip_while(is_attestation), None);
        let first_items =
            job_items.clone().filter(move |item| group.replace(item.group) != Some(item.group));
        let later_items = (std::iter::once(job_items).flat_map(rank_items))
            .filter_map(|(offset_bytes, item)| (offset_bytes > 0).then_some(item));
        attestations.map(|(_, item)| item).chain(first_items).chain(later_items)
    }

    fn get_group_bytes(&self, group: Group) -> usize {
        self.group_bytes.get(&group).copied().unwrap_or(0)
    }

    fn set_group_bytes(&mut self, group: Group, bytes: usize) {
        let previous_bytes = self.group_bytes.remove(&group).unwrap_or(0);
        self.groups_by_bytes.remove(&(previous_bytes, group));
        if bytes > 0 {
            self.group_bytes.insert(group, bytes);
            self.groups_by_bytes.insert((bytes, group));
        }
    }
}

/// Sorts `items`, which are ordered by group, by the weight that precedes each in its group.
fn rank_items<'a>(
    items: impl Iterator<Item = &'a QueueItem>,
) -> impl Iterator<Item = (usize, &'a QueueItem)> {
    let (mut group, mut offset_bytes, mut ranked) = (None, 0, Vec::new());
    for item in items {
        if group.replace(item.group) != Some(item.group) {
            offset_bytes = 0;
        }
        ranked.push(((offset_bytes, item.sequence), item));
        offset_bytes += item.get_weight_bytes();
    }
    ranked.sort_unstable_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|((offset_bytes, _), item)| (offset_bytes, item))
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST_JOB: Group = Group::Job(JobId { batch: 0, index: 9 });
    const SECOND_JOB: Group = Group::Job(JobId { batch: 0, index: 1 });

    fn create_queue(groups: &[Group]) -> (LaneQueue, Vec<QueueItem>) {
        let create_item = |(&group, index): (&Group, u8)| QueueItem {
            id: Hash([index; 32]),
            group,
            sequence: index.into(),
            size_bytes: 100,
            cost_us: 0,
            turn_count: 1,
        };
        let items: Vec<_> = groups.iter().zip(0..).map(create_item).collect();
        let mut queue = LaneQueue::default();
        items.iter().for_each(|item| queue.insert_item(*item));
        (queue, items)
    }

    #[test]
    fn attestations_precede_a_round_robin_over_jobs() {
        let attester = Group::Attester(PublicKey([0; 32]));
        let (queue, _) =
            create_queue(&[FIRST_JOB, FIRST_JOB, FIRST_JOB, SECOND_JOB, SECOND_JOB, attester]);
        let order: Vec<_> = queue.list_in_job_order().map(|item| item.sequence).collect();
        assert_eq!(order, [5, 3, 0, 1, 4, 2]);
    }

    #[test]
    fn fair_order_is_a_round_robin_by_age() {
        let (queue, _) = create_queue(&[FIRST_JOB, FIRST_JOB, FIRST_JOB, SECOND_JOB, SECOND_JOB]);
        let order: Vec<_> = queue.list_in_fair_order().map(|item| item.sequence).collect();
        assert_eq!(order, [0, 3, 1, 4, 2]);
    }

    #[test]
    fn eviction_takes_the_newest_item_of_a_larger_group_only() {
        let (mut queue, items) = create_queue(&[FIRST_JOB, FIRST_JOB, SECOND_JOB]);
        assert_eq!(queue.select_eviction(&items[2]), items[1].id);
        queue.remove_item(&items[1]);
        assert_eq!(queue.select_eviction(&items[2]), items[2].id);
        assert_eq!(queue.get_memory_bytes(), 2 * (100 + ENTRY_OVERHEAD_BYTES));
    }
}
