//! Memory for large bodies, and its division among source addresses.

use super::ApiError;
use super::connections::{BufferSlot, Connection, MAX_UNCOUNTED_BYTES};
use super::polling::{PollExemption, register_eviction};
use futures::future::join;
use gerdt_types::api::UNMETERED_BYTES;
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{net::IpAddr, sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

/// How long a body waits for the bodies that it has evicted to free their buffers.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(2);

/// The origin of a request, and an extension of it.
#[derive(Clone, Default)]
pub struct Requester {
    pub source: Option<IpAddr>,
    /// Cancelling it closes the connection.
    pub disconnection: CancellationToken,
    pub connection: Connection,
}

/// Memory that all connections share for large bodies.
#[derive(Clone)]
pub struct MemoryBudget {
    free_bytes: Arc<Semaphore>,
    /// The metered bodies whose clients decide how long they stay, oldest first: those that are
    /// still arriving, wait for a height or a thread, or are replies.
    evictable_bodies: Arc<Mutex<BTreeMap<u64, BodyEntry>>>,
}

struct BodyEntry {
    source: Option<IpAddr>,
    held_bytes: usize,
    eviction: CancellationToken,
}

/// Whose bodies a reservation may evict.
#[derive(Clone, Copy, PartialEq)]
pub enum EvictionScope {
    /// Those of the addresses that hold more than its own then would.
    LargerSources,
    /// Those, and the bodies of its own address.
    LargerSourcesAndOwn,
}

/// A share of a [`MemoryBudget`]. Dropping it returns the share.
pub struct Reservation {
    pub(super) permit: OwnedSemaphorePermit,
    pub(super) requester: Requester,
    budget: MemoryBudget,
    number: u64,
    buffer_slot: Option<BufferSlot>,
}

impl MemoryBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { free_bytes: Semaphore::new(capacity_bytes).into(), evictable_bodies: Arc::default() }
    }

    /// Returns a reservation that covers [`UNMETERED_BYTES`]. Decoding a request sets its requester.
    pub fn create_reservation(&self) -> Reservation {
        self.create_reservation_for(Requester::default())
    }

    pub(super) fn create_reservation_for(&self, requester: Requester) -> Reservation {
        static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);
        let permit = self.free_bytes.clone().try_acquire_many_owned(0);
        Reservation {
            permit: permit.expect("the semaphore stays open"),
            requester,
            budget: self.clone(),
            number: NEXT_NUMBER.fetch_add(1, Ordering::Relaxed),
            buffer_slot: None,
        }
    }

    /// Returns the tokens that free `additional_bytes` for `source`: those of the oldest bodies of
    /// the largest addresses in `scope`. Returns `None`, and takes nothing, if those do not suffice.
    fn take_eviction_tokens(
        &self,
        source: Option<IpAddr>,
        additional_bytes: usize,
        scope: EvictionScope,
    ) -> Option<Vec<CancellationToken>> {
        let mut bodies = self.evictable_bodies.lock();
        let mut sources = HashMap::<_, (usize, Vec<u64>)>::new();
        for (&number, body) in bodies.iter().rev() {
            let (total_bytes, numbers) = sources.entry(body.source).or_default();
            *total_bytes += body.held_bytes;
            numbers.push(number);
        }
        let share_bytes = sources.get(&source).map_or(0, |entry| entry.0) + additional_bytes;
        let get_retained_bytes = |other| match scope {
            EvictionScope::LargerSourcesAndOwn if other == source => 0,
            _ => share_bytes,
        };
        let (mut free_bytes, mut evicted_numbers) = (self.free_bytes.available_permits(), vec![]);
        while free_bytes < additional_bytes {
            let candidates =
                sources.iter_mut().filter(|(other, entry)| entry.0 > get_retained_bytes(**other));
            let (_, (total_bytes, numbers)) = candidates.max_by_key(|(_, entry)| entry.0)?;
            let number = numbers.pop().expect("total_bytes is positive");
            *total_bytes -= bodies[&number].held_bytes;
            free_bytes += bodies[&number].held_bytes;
            evicted_numbers.push(number);
        }
        evicted_numbers.iter().map(|number| Some(bodies.remove(number)?.eviction)).collect()
    }
}

impl Reservation {
    /// Waits until the connection may buffer a body of `size_bytes`.
    pub(super) async fn wait_for_buffer_slot(&self, size_bytes: usize) -> Option<BufferSlot> {
        match size_bytes > MAX_UNCOUNTED_BYTES {
            true => Some(self.requester.connection.wait_for_buffer_slot().await),
            false => None,
        }
    }

    /// Makes the reservation cover `size_bytes`, and returns false if the budget is exhausted.
    pub fn try_resize(&mut self, size_bytes: usize) -> bool {
        if size_bytes <= MAX_UNCOUNTED_BYTES {
            self.buffer_slot = None;
        } else if self.buffer_slot.is_none() {
            self.buffer_slot = Some(self.requester.connection.acquire_buffer_slot());
        }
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
        let Some(tokens) =
            self.budget.take_eviction_tokens(self.requester.source, additional_bytes, scope)
        else {
            return false;
        };
        let _exemption = PollExemption::new();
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
            register_eviction(eviction);
            let (source, eviction) = (self.requester.source, eviction.clone());
            let entry = BodyEntry { source, held_bytes, eviction };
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
