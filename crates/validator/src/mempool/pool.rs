//! The pending transactions and their indexes. Nothing here reads the state.

use super::queue::{Group, LaneQueue, QueueItem};
use super::read_set::ReadSet;
use super::resync::LaneSync;
use super::{LANE_PRIORITY, Tick};
use gerdt_types::api::{Admission, LaneStatus};
use gerdt_types::limits::MAX_BLOCK_BYTES;
use gerdt_types::{AccountId, Amount, Hash, Height, JobId, Lane, Transaction, get_encoded_length};
use std::collections::{BTreeMap, HashMap, HashSet};

/// A transaction that expires sooner may leave a full `claim` lane before any block charges its fee.
const SHORT_LIFETIME_BLOCKS: u64 = 32;
/// Such transactions are admitted only while the lane uses at most its capacity divided by this.
const SHORT_LIFETIME_CAPACITY_DIVISOR: usize = 8;

/// What a state says about a valid transaction.
#[derive(Clone, Debug)]
pub struct Verdict {
    pub lane: Lane,
    /// The job whose share of the lane it uses. For a group of claims, that of its first valid member.
    pub job: Option<JobId>,
    /// Of the transactions that share a turn, at most one can take effect. A group has that of each valid member.
    pub turns: Vec<Hash>,
    /// The funds that the transaction takes from its account.
    pub funds: Amount,
    /// The account's balance, if `funds` is not zero.
    pub balance: Amount,
    pub reads: ReadSet,
    /// The estimated time to execute and commit the transaction.
    pub cost_us: u64,
}

/// A pending transaction.
pub struct Entry {
    pub transaction: Transaction,
    pub verdict: Verdict,
    pub item: QueueItem,
    pub admission_tick: Tick,
    /// The first height that this validator's watermarks did not cover yet at the admission (T3).
    pub admission_height: Height,
    /// From this tick on the transaction is overdue, and is offered to the upcoming leaders again.
    pub overdue_tick: Tick,
    /// The first block that overwrote a row of `verdict.reads`.
    pub stale_height: Option<Height>,
}

impl Entry {
    /// A single claim's lane must be current, and only its own job's rows make it stale.
    pub fn is_deferrable(&self) -> bool {
        self.transaction.body.action.get_job().is_none()
    }
}

/// A transaction normally reaches a proposal within this many ticks.
const INCLUSION_TICKS: Tick = 2;
/// A proposal is normally executed within this many ticks.
const EXECUTION_TICKS: Tick = 3;

/// Pending transactions: bounded per lane, one per turn, with their funds reserved (B3).
pub struct TransactionPool {
    pub tick: Tick,
    pub lane_syncs: [LaneSync; 4],
    /// The transactions that peers have fetched. It halves at each tick.
    pub fetched_count: usize,
    lane_capacity_bytes: [usize; 4],
    lanes: [LaneQueue; 4],
    entries: HashMap<Hash, Box<Entry>>,
    /// Every entry by job and sequence number.
    ids_by_job: BTreeMap<(Option<JobId>, u64), Hash>,
    turns: HashSet<Hash>,
    reserved_funds: HashMap<AccountId, Amount>,
    next_sequence: u64,
}

impl TransactionPool {
    /// Creates an empty pool, which has lost whatever it held before a restart.
    pub fn new(lane_capacity_bytes: [usize; 4]) -> Self {
        Self {
            tick: 0,
            lane_syncs: Lane::ALL.map(|_| LaneSync::Lost { tick: 0 }),
            fetched_count: 0,

            lane_capacity_bytes,
            lanes: Default::default(),
            entries: HashMap::new(),
            ids_by_job: BTreeMap::new(),
            turns: HashSet::new(),
            reserved_funds: HashMap::new(),
            next_sequence: 0,
        }
    }

    pub fn get_entry(&self, id: &Hash) -> Option<&Entry> {
        self.entries.get(id).map(Box::as_ref)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns all entries, in an order that differs between processes.
    pub fn list_entries_mut(&mut self) -> impl Iterator<Item = &mut Entry> {
        self.entries.values_mut().map(Box::as_mut)
    }

    /// Returns the entries of `lane` in order of service.
    pub fn list_lane(&self, lane: Lane) -> impl Iterator<Item = &Entry> {
        let queue = &self.lanes[lane as usize];
        let items: Box<dyn Iterator<Item = &QueueItem>> = match lane {
            Lane::Dispute => Box::new(queue.list_in_job_order()),
            _ => Box::new(queue.list_in_fair_order()),
        };
        items.filter_map(|item| self.get_entry(&item.id))
    }

    /// Returns the entries of `lane`, oldest first.
    pub fn list_lane_by_age(&self, lane: Lane) -> impl Iterator<Item = &Entry> {
        self.lanes[lane as usize].list_by_age().filter_map(|id| self.get_entry(id))
    }

    /// Returns the entries of `group` in `lane`, oldest first.
    pub fn list_group(&self, lane: Lane, group: Group) -> impl Iterator<Item = &Entry> {
        self.lanes[lane as usize].list_group(group).filter_map(|item| self.get_entry(&item.id))
    }

    /// Returns the claims, moves and attestations on `job`, oldest first.
    pub fn list_job(&self, job: JobId) -> impl Iterator<Item = &Entry> {
        let ids = self.ids_by_job.range((Some(job), 0)..=(Some(job), u64::MAX));
        ids.filter_map(|(_, id)| self.get_entry(id))
    }

    /// Returns the overdue entries to offer in this tick, and restarts their timers. Each lane yields
    /// up to `base_count` plus [`Self::fetched_count`], and at most a block's worth.
    pub fn take_overdue(&mut self, base_count: usize) -> Vec<Hash> {
        let mut ids = Vec::new();
        for lane in LANE_PRIORITY {
            let mut total_bytes = 0;
            let entries = (self.list_lane(lane).filter(|entry| entry.overdue_tick <= self.tick))
                .take(base_count + self.fetched_count)
                .take_while(|entry| {
                    total_bytes += entry.item.size_bytes;
                    total_bytes <= MAX_BLOCK_BYTES
                });
            ids.extend(entries.map(|entry| entry.item.id));
        }
        for id in &ids {
            self.entries
                .entry(*id)
                .and_modify(|entry| entry.overdue_tick = self.tick + INCLUSION_TICKS);
        }
        self.fetched_count /= 2;
        ids
    }

    pub fn get_lane_status(&self, lane: Lane) -> LaneStatus {
        let queue = &self.lanes[lane as usize];
        LaneStatus {
            lane,
            transaction_count: queue.get_item_count() as u64,
            memory_bytes: queue.get_memory_bytes() as u64,
            is_synced: self.lane_syncs[lane as usize] == LaneSync::Synced,
        }
    }

    /// Returns whether `lane` has no capacity for `transaction`, and if so records the overflow
    /// (T3). The signature may be unchecked: a full lane holds its watermark anyway.
    pub fn refuse_if_full(
        &mut self,
        id: Hash,
        transaction: &Transaction,
        verdict: &Verdict,
    ) -> bool {
        let lane = verdict.lane;
        let (item, capacity_bytes) =
            (self.create_item(id, transaction, verdict), self.lane_capacity_bytes[lane as usize]);
        let is_full = self.lanes[lane as usize].would_refuse(&item, capacity_bytes);
        if is_full {
            self.record_overflow(lane);
        }
        is_full
    }

    /// Returns whether `transaction` expires too soon after `height` for the backlog of `lane`. That
    /// is no loss (T3): its sender chose the expiry, and could otherwise hold the watermark for free.
    pub fn is_expiry_too_soon(
        &self,
        transaction: &Transaction,
        lane: Lane,
        height: Height,
    ) -> bool {
        let max_bytes = self.lane_capacity_bytes[lane as usize] / SHORT_LIFETIME_CAPACITY_DIVISOR;
        lane == Lane::Claim
            && transaction
                .body
                .expiry
                .is_some_and(|expiry| expiry.height < height + SHORT_LIFETIME_BLOCKS)
            && self.lanes[lane as usize].get_memory_bytes() > max_bytes
    }

    /// Returns whether a client's challenge that does not fit in `lane` waits on disk instead.
    pub fn has_disk_backlog(&self, lane: Lane) -> bool {
        matches!(lane, Lane::Challenge | Lane::Dispute)
    }

    /// Notes that `lane` had no memory for a valid transaction. A saved challenge holds the
    /// watermark by itself, and only for as long as it is valid.
    pub fn record_overflow(&mut self, lane: Lane) {
        if !self.has_disk_backlog(lane) {
            self.record_loss(lane);
        }
    }

    /// Holds the watermark of `lane` until the lane is synced again (T3).
    pub fn record_loss(&mut self, lane: Lane) {
        self.lane_syncs[lane as usize] = LaneSync::Lost { tick: self.tick };
    }

    fn create_item(&self, id: Hash, transaction: &Transaction, verdict: &Verdict) -> QueueItem {
        QueueItem {
            id,
            group: Group::from_transaction(&transaction.body, verdict),
            sequence: self.next_sequence,
            size_bytes: get_encoded_length(transaction),
            cost_us: verdict.cost_us,
            turn_count: verdict.turns.len(),
        }
    }

    /// Adds a transaction whose signature is valid.
    pub fn admit_transaction(
        &mut self,
        id: Hash,
        transaction: Transaction,
        verdict: Verdict,
        admission_height: Height,
    ) -> Admission {
        if self.entries.contains_key(&id) {
            return Admission::Pending;
        }
        let item = self.create_item(id, &transaction, &verdict);
        self.next_sequence += 1;
        let (admission_tick, overdue_tick) = (self.tick, self.tick + INCLUSION_TICKS);
        self.insert_entry(Box::new(Entry {
            transaction,
            verdict,
            item,
            admission_tick,
            admission_height,
            overdue_tick,
            stale_height: None,
        }))
    }

    /// Applies the verdict of a newer state to the entry `id`. `None` removes it.
    pub fn update_verdict(&mut self, id: &Hash, verdict: Option<Verdict>) {
        if let (Some(mut entry), Some(verdict)) = (self.remove_entry(id), verdict) {
            let item = self.create_item(*id, &entry.transaction, &verdict);
            entry.item = QueueItem { sequence: entry.item.sequence, ..item };
            (entry.verdict, entry.stale_height) = (verdict, None);
            self.insert_entry(entry);
        }
    }

    /// Notes that a proposal holds `transaction`, and returns whether the pool has verified its
    /// signature. The identifier does not cover the signature, so that is compared too.
    pub fn mark_proposed(&mut self, id: &Hash, transaction: &Transaction) -> bool {
        self.entries.get_mut(id).is_some_and(|entry| {
            entry.overdue_tick = self.tick + EXECUTION_TICKS;
            entry.transaction.signature == transaction.signature
        })
    }

    pub fn remove_entry(&mut self, id: &Hash) -> Option<Box<Entry>> {
        let entry = self.entries.remove(id)?;
        let body = &entry.transaction.body;
        self.lanes[entry.verdict.lane as usize].remove_item(&entry.item);
        self.ids_by_job.remove(&(body.action.get_job(), entry.item.sequence));
        entry.verdict.turns.iter().for_each(|turn| _ = self.turns.remove(turn));
        let account = body.get_account();
        self.set_reserved_funds(account, self.get_reserved_funds(&account) - entry.verdict.funds);
        Some(entry)
    }

    /// A conflict over a turn or over funds is not a loss: the sender can create such conflicts
    /// for free, and the transaction that won stands in for the one refused.
    fn insert_entry(&mut self, entry: Box<Entry>) -> Admission {
        let (&Verdict { lane, ref turns, funds, balance, .. }, item) = (&entry.verdict, entry.item);
        let account = entry.transaction.body.get_account();
        if turns.iter().any(|turn| self.turns.contains(turn)) {
            return Admission::Conflicting;
        }
        let reserved = self.get_reserved_funds(&account);
        if funds > balance.checked_sub(reserved).unwrap_or_default() {
            return Admission::Conflicting;
        }
        self.set_reserved_funds(account, reserved + funds);
        self.turns.extend(turns);
        self.ids_by_job.insert((entry.transaction.body.action.get_job(), item.sequence), item.id);
        self.lanes[lane as usize].insert_item(item);
        self.entries.insert(item.id, entry);

        while self.lanes[lane as usize].get_memory_bytes() > self.lane_capacity_bytes[lane as usize]
        {
            self.record_overflow(lane);
            let evicted_id = self.lanes[lane as usize].select_eviction(&item);
            self.remove_entry(&evicted_id);
            if evicted_id == item.id {
                return Admission::Overloaded(lane);
            }
        }
        Admission::Pending
    }

    pub fn get_reserved_funds(&self, account: &AccountId) -> Amount {
        self.reserved_funds.get(account).copied().unwrap_or_default()
    }

    fn set_reserved_funds(&mut self, account: AccountId, amount: Amount) {
        match amount {
            Amount::ZERO => self.reserved_funds.remove(&account),
            _ => self.reserved_funds.insert(account, amount),
        };
    }
}
