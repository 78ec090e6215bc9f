//! The open connections, and which of them to close at a limit.
//!
//! The source with the most, and within it the largest group of a [`GroupKey`], loses the one whose request or idle
//! period is the oldest. A claim that awaits admission is exempt, because in a first-in, first-out queue the oldest
//! request is the next to be served.

use super::credentials::{GroupKey, list_group_keys};
use super::{fairness::SourceQuota, polling::PollExemption};
use gerdt_types::{AccountId, PublicKey, api::Credential};
use parking_lot::Mutex;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{cmp::Reverse, net::IpAddr, num::NonZeroUsize};
use tokio::sync::{Notify, Semaphore};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

/// A request head, or a body in either direction, above this size needs a [`BufferSlot`].
pub(super) const MAX_UNCOUNTED_BYTES: usize = 4 << 10;
/// The connections that hold a [`BufferSlot`]: one for each of 2,048 workers, and 512 more. With it,
/// the unmetered parts of 8,192 bodies total 122 MiB.
pub(super) const MAX_BUFFERING_CONNECTION_COUNT: usize = 2560;
/// How long a body waits for a free [`BufferSlot`] before it closes another connection.
const BUFFER_SLOT_TIMEOUT: Duration = Duration::from_secs(2);
/// Limits the bodies that wait for a [`BufferSlot`], because each keeps its read buffers.
const MAX_WAITING_BODY_COUNT: usize = 1536;
/// A body does not wait if a source holds over this many [`BufferSlot`]s more than its own.
const MAX_SLOT_COUNT_DIFFERENCE: usize = 4;

tokio::task_local! {
    static CURRENT_CONNECTION: Connection;
}

/// How far the admission of a request with claims has come. Later stages are evicted first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ClaimStage {
    /// It costs at most one signature, whatever the request's size.
    FirstTask,
    AfterValidTransaction,
    AfterOtherTransaction,
}

/// Advances the current request to `stage`, unless it has passed that.
pub(super) fn advance_claim_stage(stage: ClaimStage) {
    let _ = CURRENT_CONNECTION.try_with(|connection| {
        connection.update_entry(|entry| entry.claim_stage = entry.claim_stage.max(Some(stage)));
    });
}

/// Moves the current request to the end of its source's eviction order, unless it has a [`ClaimStage`].
pub(super) fn reset_request_age() {
    let _ = CURRENT_CONNECTION.try_with(Connection::reset_age);
}

struct Entry {
    source: IpAddr,
    /// That of the last request, while it is eligible. It selects the groups below `source`.
    credential: Option<Box<Credential>>,
    disconnection: CancellationToken,
    /// The start of the current request, task or idle period.
    start_time: Instant,
    claim_stage: Option<ClaimStage>,
    buffer_count: usize,
}

impl Entry {
    fn list_group_keys(&self) -> impl Iterator<Item = GroupKey> + use<> {
        std::iter::once(GroupKey::Address(self.source))
            .chain(self.credential.as_deref().map(list_group_keys).into_iter().flatten())
    }

    fn get_signer(&self) -> Option<(AccountId, PublicKey)> {
        self.credential.as_ref().map(|credential| (credential.account, credential.signer))
    }
}

/// The sequence numbers of a group's connections that are in none of its subgroups.
#[derive(Default)]
struct SourceConnections {
    with_claim: BTreeSet<(ClaimStage, Instant, u64)>,
    without_claim: BTreeSet<(Instant, u64)>,
}

/// A group's connection count, whether its next connection to close lacks a claim, and that one's
/// start time and number. The greatest is closed.
type EvictionCandidate = (usize, bool, Reverse<Instant>, u64);

impl SourceConnections {
    fn count_connections(&self) -> usize {
        self.with_claim.len() + self.without_claim.len()
    }

    /// Claims exempt only half of the connections. Forged ones would otherwise get each new
    /// connection closed before its request has arrived.
    fn select_candidate(&self) -> Option<EvictionCandidate> {
        let Self { with_claim, without_claim } = self;
        let has_claim = with_claim.len() > without_claim.len();
        let (start_time, number) = match has_claim {
            true => with_claim.last().map(|&(_, start_time, number)| (start_time, number))?,
            false => *without_claim.first()?,
        };
        Some((self.count_connections(), !has_claim, Reverse(start_time), number))
    }
}

/// A group of connections. The subgroups of the root are the sources.
#[derive(Default)]
struct EvictionOrder {
    own_connections: SourceConnections,
    subgroups: HashMap<GroupKey, EvictionOrder>,
    /// The candidate of each of `subgroups`, so that an eviction does not scan them.
    candidates: BTreeSet<EvictionCandidate>,
    /// Includes those of `subgroups`.
    connection_count: usize,
}

impl EvictionOrder {
    fn insert_entry(&mut self, number: u64, entry: &Entry) {
        self.update_group(entry.list_group_keys(), |connections| match entry.claim_stage {
            Some(stage) => _ = connections.with_claim.insert((stage, entry.start_time, number)),
            None => _ = connections.without_claim.insert((entry.start_time, number)),
        });
    }

    fn remove_entry(&mut self, number: u64, entry: &Entry) {
        self.update_group(entry.list_group_keys(), |connections| match entry.claim_stage {
            Some(stage) => _ = connections.with_claim.remove(&(stage, entry.start_time, number)),
            None => _ = connections.without_claim.remove(&(entry.start_time, number)),
        });
    }

    /// Applies `update` to the group at `path`, and removes the groups that it leaves empty.
    fn update_group(
        &mut self,
        mut path: impl Iterator<Item = GroupKey>,
        update: impl FnOnce(&mut SourceConnections),
    ) {
        let Some(key) = path.next() else {
            self.connection_count -= self.own_connections.count_connections();
            update(&mut self.own_connections);
            self.connection_count += self.own_connections.count_connections();
            return;
        };
        let subgroup = self.subgroups.entry(key).or_default();
        self.connection_count -= subgroup.connection_count;
        if let Some(candidate) = subgroup.select_candidate() {
            self.candidates.remove(&candidate);
        }
        subgroup.update_group(path, update);
        self.candidates.extend(subgroup.select_candidate());
        self.connection_count += subgroup.connection_count;
        if subgroup.connection_count == 0 {
            self.subgroups.remove(&key);
            // Each source could otherwise keep the table of thousands of former subgroups.
            self.subgroups.shrink_to(4 * self.subgroups.len());
        }
    }

    /// Returns whether a group on `path` has a sibling that exceeds it by over [`MAX_SLOT_COUNT_DIFFERENCE`].
    fn has_larger_source(&self, mut path: impl Iterator<Item = GroupKey>) -> bool {
        let direct_count = self.own_connections.count_connections();
        let subgroup = path.next().map(|key| self.subgroups.get(&key));
        let own_count =
            subgroup.map_or(direct_count, |group| group.map_or(0, |group| group.connection_count));
        let counts = self.candidates.last().map(|&(count, ..)| count).into_iter();
        counts.chain([direct_count]).any(|count| count > own_count + MAX_SLOT_COUNT_DIFFERENCE)
            || subgroup.flatten().is_some_and(|group| group.has_larger_source(path))
    }

    fn select_candidate(&self) -> Option<EvictionCandidate> {
        let candidates = self.candidates.last().copied().into_iter();
        let (_, lacks_claim, start_time, number) =
            candidates.chain(self.own_connections.select_candidate()).max()?;
        Some((self.connection_count, lacks_claim, start_time, number))
    }

    fn select_connection(&self) -> Option<u64> {
        self.select_candidate().map(|(.., number)| number)
    }
}

/// The bodies that wait for a [`BufferSlot`], in order of arrival.
struct SlotQueue {
    positions: Semaphore,
    head_lock: tokio::sync::Mutex<()>,
    slot_release: Notify,
}

impl Default for SlotQueue {
    fn default() -> Self {
        let positions = Semaphore::new(MAX_WAITING_BODY_COUNT);
        Self { positions, head_lock: Default::default(), slot_release: Notify::new() }
    }
}

#[derive(Default)]
struct TableState {
    entries: HashMap<u64, Entry>,
    quotas: HashMap<IpAddr, Arc<SourceQuota>>,
    open: EvictionOrder,
    buffering: EvictionOrder,
    slot_queue: Arc<SlotQueue>,
}

impl TableState {
    fn insert_entry(&mut self, number: u64, entry: Entry) {
        self.open.insert_entry(number, &entry);
        if entry.buffer_count > 0 {
            if self.buffering.connection_count >= MAX_BUFFERING_CONNECTION_COUNT
                && let Some(evicted_number) = self.buffering.select_connection()
            {
                self.close_connection(evicted_number);
            }
            self.buffering.insert_entry(number, &entry);
        }
        self.entries.insert(number, entry);
    }

    fn take_entry(&mut self, number: u64) -> Option<Entry> {
        let entry = self.entries.remove(&number)?;
        self.open.remove_entry(number, &entry);
        self.buffering.remove_entry(number, &entry);
        Some(entry)
    }

    fn close_connection(&mut self, number: u64) {
        let Some(entry) = self.take_entry(number) else { return };
        entry.disconnection.cancel();
        if !self.open.subgroups.contains_key(&GroupKey::Address(entry.source)) {
            self.quotas.remove(&entry.source);
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct ConnectionTable(Arc<Mutex<TableState>>);

impl ConnectionTable {
    /// Adds the connection `number`, whose eviction cancels `disconnection`.
    pub fn add_connection(
        &self,
        source: IpAddr,
        number: u64,
        disconnection: CancellationToken,
        thread_count: NonZeroUsize,
    ) -> (Connection, Arc<SourceQuota>) {
        let mut state = self.0.lock();
        let entry = Entry {
            source,
            credential: None,
            disconnection,
            start_time: Instant::now(),
            claim_stage: None,
            buffer_count: 0,
        };
        state.insert_entry(number, entry);
        let create_quota = || SourceQuota::new(thread_count).into();
        let quota = state.quotas.entry(source).or_insert_with(create_quota).clone();
        (Connection { table: Arc::downgrade(&self.0), number }, quota)
    }

    pub fn count_connections(&self) -> usize {
        self.0.lock().entries.len()
    }

    /// Returns the account and the signer of each connection's credential.
    pub fn list_signers(&self) -> HashSet<(AccountId, PublicKey)> {
        self.0.lock().entries.values().filter_map(Entry::get_signer).collect()
    }

    /// Moves the connections of `signers` to their sources' groups without a credential.
    pub fn remove_credentials(&self, signers: &HashSet<(AccountId, PublicKey)>) {
        let is_affected =
            |entry: &Entry| entry.get_signer().is_some_and(|key| signers.contains(&key));
        let numbers = Vec::from_iter(
            (self.0.lock().entries.iter())
                .filter_map(|(&number, entry)| is_affected(entry).then_some(number)),
        );
        for number in numbers {
            Connection { table: Arc::downgrade(&self.0), number }.set_credential(None);
        }
    }

    pub fn remove_connection(&self, number: u64) {
        self.0.lock().close_connection(number);
    }

    pub fn evict_connection(&self) {
        let mut state = self.0.lock();
        if let Some(number) = state.open.select_connection() {
            state.close_connection(number);
        }
    }
}

/// A handle of an entry of a [`ConnectionTable`]. The default one has no entry.
#[derive(Clone, Default)]
pub struct Connection {
    table: Weak<Mutex<TableState>>,
    number: u64,
}

impl Connection {
    pub(super) fn set_credential(&self, credential: Option<Credential>) {
        self.update_entry(|entry| entry.credential = credential.map(Box::new));
    }

    pub(super) fn reset_age(&self) {
        self.update_entry(|entry| {
            if entry.claim_stage.is_none() {
                entry.start_time = Instant::now();
            }
        });
    }

    /// Runs `request` as the one to which [`advance_claim_stage`] applies.
    pub(super) async fn run_request<T>(&self, request: impl Future<Output = T>) -> T {
        let restart_entry = |entry: &mut Entry| {
            (entry.start_time, entry.claim_stage) = (Instant::now(), None);
        };
        self.update_entry(restart_entry);
        let output = CURRENT_CONNECTION.scope(self.clone(), request).await;
        self.update_entry(restart_entry);
        output
    }

    /// Beyond [`MAX_BUFFERING_CONNECTION_COUNT`], this closes another connection.
    pub(super) fn acquire_buffer_slot(&self) -> BufferSlot {
        self.update_entry(|entry| entry.buffer_count += 1);
        BufferSlot(self.clone())
    }

    /// Like [`Self::acquire_buffer_slot`], but first waits for a free slot. Otherwise the retry of each
    /// closed upload would close another that is about to complete.
    pub(super) async fn wait_for_buffer_slot(&self) -> BufferSlot {
        let acquire_free_slot = async {
            let table = self.table.upgrade()?;
            let is_full =
                || table.lock().buffering.connection_count >= MAX_BUFFERING_CONNECTION_COUNT;
            let queue = table.lock().slot_queue.clone();
            if is_full() || queue.head_lock.try_lock().is_err() {
                let state = table.lock();
                let entry = state.entries.get(&self.number)?;
                if entry.buffer_count > 0
                    || state.buffering.has_larger_source(entry.list_group_keys())
                {
                    return None;
                }
            }
            let _position = queue.positions.try_acquire().ok()?;
            let _exemption = PollExemption::new();
            let _head_guard = queue.head_lock.lock().await;
            while is_full() {
                queue.slot_release.notified().await;
            }
            Some(self.acquire_buffer_slot())
        };
        let free_slot = timeout(BUFFER_SLOT_TIMEOUT, acquire_free_slot).await.ok().flatten();
        free_slot.unwrap_or_else(|| self.acquire_buffer_slot())
    }

    fn update_entry(&self, update: impl FnOnce(&mut Entry)) {
        let Some(table) = self.table.upgrade() else { return };
        let mut state = table.lock();
        if let Some(mut entry) = state.take_entry(self.number) {
            update(&mut entry);
            state.insert_entry(self.number, entry);
        }
    }
}

/// Counts its connection toward [`MAX_BUFFERING_CONNECTION_COUNT`] until it is dropped.
pub(super) struct BufferSlot(Connection);

impl Drop for BufferSlot {
    fn drop(&mut self) {
        self.0.update_entry(|entry| entry.buffer_count -= 1);
        if let Some(table) = self.0.table.upgrade() {
            table.lock().slot_queue.slot_release.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::ClaimStage::*;
    use super::*;

    #[test]
    fn a_flood_of_forged_claims_evicts_neither_valid_claims_nor_a_new_connection() {
        let (table, mut disconnections) = (ConnectionTable::default(), Vec::new());
        let forged_stages = [Some(AfterOtherTransaction); 20];
        let valid_stages = [Some(FirstTask), Some(AfterValidTransaction), None];
        for (number, stage) in
            (0..).zip([&forged_stages[..], &valid_stages, &forged_stages].concat())
        {
            if number >= 8 {
                table.evict_connection();
            }
            let (source, disconnection) = ([127, 0, 0, 1].into(), CancellationToken::new());
            disconnections.push(disconnection.clone());
            let (connection, _) =
                table.add_connection(source, number, disconnection, NonZeroUsize::MIN);
            connection.update_entry(|entry| entry.claim_stage = stage);
        }
        assert!(!disconnections[20..23].iter().any(CancellationToken::is_cancelled));
        assert_eq!(disconnections.iter().filter(|token| !token.is_cancelled()).count(), 8);
        (0..disconnections.len() as u64).for_each(|number| table.remove_connection(number));
        let state = table.0.lock();
        assert!(state.quotas.is_empty() && state.open.subgroups.is_empty());
    }
}
