//! Memory for large bodies, and its division among holders.

use super::{ApiError, Caller, identity::Holder};
use futures::future::join;
use gerdt_types::api::UNMETERED_BYTES;
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

/// How long a body waits for the bodies that it has evicted to free their buffers.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(2);

/// Memory that all connections share for large bodies.
#[derive(Clone)]
pub struct MemoryBudget {
    free_bytes: Arc<Semaphore>,
    /// The metered bodies whose clients decide how long they stay, oldest first: those that are
    /// still arriving, wait for a height or a thread, or are replies.
    evictable_bodies: Arc<Mutex<BTreeMap<u64, BodyEntry>>>,
}

struct BodyEntry {
    holder: Option<Holder>,
    held_bytes: usize,
    eviction: CancellationToken,
}

/// Whose bodies a reservation may evict.
#[derive(Clone, Copy, PartialEq)]
pub enum EvictionScope {
    /// Those of the holders that hold more than its own then would. Anonymous bodies always yield to
    /// authenticated ones, and never evict them.
    LargerSources,
    /// Those, and the bodies of its own holder.
    LargerSourcesAndOwn,
}

/// A share of a [`MemoryBudget`]. Dropping it returns the share.
pub struct Reservation {
    pub(super) permit: OwnedSemaphorePermit,
    pub(super) holder: Option<Holder>,
    budget: MemoryBudget,
    number: u64,
}

impl MemoryBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { free_bytes: Semaphore::new(capacity_bytes).into(), evictable_bodies: Arc::default() }
    }

    /// Returns a reservation that covers [`UNMETERED_BYTES`]. Decoding a request sets its holder.
    pub fn create_reservation(&self) -> Reservation {
        static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);
        let permit = self.free_bytes.clone().try_acquire_many_owned(0);
        Reservation {
            permit: permit.expect("the semaphore stays open"),
            holder: None,
            budget: self.clone(),
            number: NEXT_NUMBER.fetch_add(1, Ordering::Relaxed),
        }
    }

    pub(super) fn create_reservation_for(&self, caller: &Caller) -> Reservation {
        let mut reservation = self.create_reservation();
        reservation.holder = Some(caller.identity.holder);
        reservation
    }

    /// Returns the tokens that free `additional_bytes` for `holder`: those of the oldest bodies of
    /// the largest holders in `scope`. Returns `None`, and takes nothing, if those do not suffice.
    fn take_eviction_tokens(
        &self,
        holder: Option<Holder>,
        additional_bytes: usize,
        scope: EvictionScope,
    ) -> Option<Vec<CancellationToken>> {
        let mut bodies = self.evictable_bodies.lock();
        let mut holders = HashMap::<_, (usize, Vec<u64>)>::new();
        for (&number, body) in bodies.iter().rev() {
            let (total_bytes, numbers) = holders.entry(body.holder).or_default();
            *total_bytes += body.held_bytes;
            numbers.push(number);
        }
        let share_bytes = holders.get(&holder).map_or(0, |entry| entry.0) + additional_bytes;
        let is_anonymous = |holder: Option<Holder>| holder.is_none_or(Holder::is_anonymous);
        let get_retained_bytes = |other| match (is_anonymous(holder), is_anonymous(other)) {
            (true, false) => usize::MAX,
            (false, true) => 0,
            _ if other == holder && scope == EvictionScope::LargerSourcesAndOwn => 0,
            _ => share_bytes,
        };
        let (mut free_bytes, mut evicted_numbers) = (self.free_bytes.available_permits(), vec![]);
        while free_bytes < additional_bytes {
            let candidates =
                holders.iter_mut().filter(|(other, entry)| entry.0 > get_retained_bytes(**other));
            let (_, (total_bytes, numbers)) =
                candidates.max_by_key(|(other, entry)| (is_anonymous(**other), entry.0))?;
            let number = numbers.pop().expect("total_bytes is positive");
            *total_bytes -= bodies[&number].held_bytes;
            free_bytes += bodies[&number].held_bytes;
            evicted_numbers.push(number);
        }
        evicted_numbers.iter().map(|number| Some(bodies.remove(number)?.eviction)).collect()
    }
}

impl Reservation {
    /// Makes the reservation cover `size_bytes`, and returns false if the budget is exhausted.
    pub fn try_resize(&mut self, size_bytes: usize) -> bool {
        let (required, held) =
            (size_bytes.saturating_sub(UNMETERED_BYTES), self.permit.num_permits());
        if required <= held {
            drop(self.permit.split(held - required));
            return true;
        }
        let additional =
            self.budget.free_bytes.clone().try_acquire_many_owned((required - held) as u32);
        additional.map(|permit| self.permit.merge(permit)).is_ok()
    }

    /// Like [`Self::try_resize`], but takes memory from the bodies in `scope`.
    pub async fn reserve_bytes(&mut self, size_bytes: usize, scope: EvictionScope) -> bool {
        if self.try_resize(size_bytes) {
            return true;
        }
        let additional_bytes = size_bytes - UNMETERED_BYTES - self.permit.num_permits();
        let Some(tokens) = self.budget.take_eviction_tokens(self.holder, additional_bytes, scope)
        else {
            return false;
        };
        // It queues first, so that no other request takes the bytes that the evictions free.
        let acquisition = join(
            self.budget.free_bytes.clone().acquire_many_owned(additional_bytes as u32),
            async { tokens.iter().for_each(CancellationToken::cancel) },
        );
        let Ok((Ok(additional), ())) = tokio::time::timeout(EVICTION_TIMEOUT, acquisition).await
        else {
            return false;
        };
        self.permit.merge(additional);
        true
    }

    /// Grows the reservation of a request whose decoded form takes `size_bytes`.
    pub async fn reserve_decoded_bytes(&mut self, size_bytes: usize) -> Result<(), ApiError> {
        let is_covered = size_bytes <= UNMETERED_BYTES + self.permit.num_permits()
            || self.reserve_bytes(size_bytes, EvictionScope::LargerSources).await;
        is_covered.then_some(()).ok_or_else(create_overload_error)
    }

    /// Lets another body claim the present size by cancelling `eviction`. The holder must then
    /// free its buffer and the reservation.
    pub(super) fn allow_eviction(&self, eviction: &CancellationToken) {
        if let held_bytes @ 1.. = self.permit.num_permits() {
            let entry = BodyEntry { holder: self.holder, held_bytes, eviction: eviction.clone() };
            self.budget.evictable_bodies.lock().insert(self.number, entry);
        }
    }

    pub(super) fn forbid_eviction(&self) {
        self.budget.evictable_bodies.lock().remove(&self.number);
    }

    /// Awaits `wait`, whose duration clients control, unless another body claims the memory.
    pub async fn run_evictable_wait<T>(
        &self,
        wait: impl Future<Output = T>,
    ) -> Result<T, ApiError> {
        let eviction = CancellationToken::new();
        self.allow_eviction(&eviction);
        let output = eviction.run_until_cancelled(wait).await;
        self.forbid_eviction();
        // The evicting body waits for this memory even if `wait` has ended meanwhile.
        output.filter(|_| !eviction.is_cancelled()).ok_or_else(create_overload_error)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.forbid_eviction();
    }
}

pub(super) fn create_overload_error() -> ApiError {
    ApiError::from_unavailable(format!(
        "the validator is overloaded and accepts only bodies of up to {UNMETERED_BYTES} bytes"
    ))
}
