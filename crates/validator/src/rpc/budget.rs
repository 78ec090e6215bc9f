//! Memory for large bodies, and its division among source addresses.

use gerdt_types::api::UNMETERED_BYTES;
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{net::IpAddr, sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

/// How long a body waits for the bodies that it has evicted to free their buffers.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(2);

/// Memory that all connections share for large bodies.
#[derive(Clone)]
pub struct MemoryBudget {
    free_bytes: Arc<Semaphore>,
    /// The metered bodies that are still arriving, oldest first.
    unfinished_bodies: Arc<Mutex<BTreeMap<u64, BodyEntry>>>,
}

struct BodyEntry {
    source: Option<IpAddr>,
    held_bytes: usize,
    eviction: CancellationToken,
}

/// A share of a [`MemoryBudget`]. Dropping it returns the share.
pub struct Reservation(pub(super) OwnedSemaphorePermit, MemoryBudget);

/// A request body whose reservation the body of another address may claim.
pub(super) struct UnfinishedBody<'a> {
    reservation: &'a mut Reservation,
    number: u64,
    source: Option<IpAddr>,
    /// Once it is cancelled, the reader must free its buffer and reservation.
    pub eviction: CancellationToken,
}

impl MemoryBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            free_bytes: Semaphore::new(capacity_bytes).into(),
            unfinished_bodies: Arc::default(),
        }
    }

    /// Returns a reservation that covers [`UNMETERED_BYTES`].
    pub fn create_reservation(&self) -> Reservation {
        let permit = self.free_bytes.clone().try_acquire_many_owned(0);
        Reservation(permit.expect("the semaphore stays open"), self.clone())
    }

    /// Frees `additional_bytes` for `source` by evicting the oldest bodies of the addresses that
    /// hold more than it then would. Returns false, and evicts nothing, if those do not suffice.
    fn evict_bodies(&self, source: Option<IpAddr>, additional_bytes: usize) -> bool {
        let mut bodies = self.unfinished_bodies.lock();
        let mut sources = HashMap::<_, (usize, Vec<u64>)>::new();
        for (&number, body) in bodies.iter().rev() {
            let (total_bytes, numbers) = sources.entry(body.source).or_default();
            *total_bytes += body.held_bytes;
            numbers.push(number);
        }
        let share_bytes = sources.remove(&source).unwrap_or_default().0 + additional_bytes;
        let (mut free_bytes, mut evicted_numbers) = (self.free_bytes.available_permits(), vec![]);
        while free_bytes < additional_bytes {
            let candidates = sources.values_mut().filter(|entry| entry.0 > share_bytes);
            let Some((total_bytes, numbers)) = candidates.max_by_key(|entry| entry.0) else {
                return false;
            };
            let number = numbers.pop().expect("total_bytes is positive");
            *total_bytes -= bodies[&number].held_bytes;
            free_bytes += bodies[&number].held_bytes;
            evicted_numbers.push(number);
        }
        for body in evicted_numbers.iter().filter_map(|number| bodies.remove(number)) {
            body.eviction.cancel();
        }
        true
    }
}

impl Reservation {
    /// Makes the reservation cover `size_bytes`, and returns false if the budget is exhausted.
    pub fn try_resize(&mut self, size_bytes: usize) -> bool {
        let (required, held) = (size_bytes.saturating_sub(UNMETERED_BYTES), self.0.num_permits());
        if required <= held {
            drop(self.0.split(held - required));
            return true;
        }
        let additional =
            self.0.semaphore().clone().try_acquire_many_owned((required - held) as u32);
        additional.map(|permit| self.0.merge(permit)).is_ok()
    }
}

impl<'a> UnfinishedBody<'a> {
    pub fn new(reservation: &'a mut Reservation, source: Option<IpAddr>) -> Self {
        static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);
        let number = NEXT_NUMBER.fetch_add(1, Ordering::Relaxed);
        Self { reservation, number, source, eviction: CancellationToken::new() }
    }

    /// Like [`Reservation::try_resize`], but takes memory from addresses that hold more.
    pub async fn reserve_bytes(&mut self, size_bytes: usize) -> bool {
        if !self.reservation.try_resize(size_bytes) {
            let Reservation(permit, budget) = &mut *self.reservation;
            let additional_bytes = size_bytes - UNMETERED_BYTES - permit.num_permits();
            let acquisition = budget.free_bytes.clone().acquire_many_owned(additional_bytes as u32);
            if !budget.evict_bodies(self.source, additional_bytes) {
                return false;
            }
            let acquisition = tokio::time::timeout(EVICTION_TIMEOUT, acquisition);
            let Some(Ok(Ok(additional))) = self.eviction.run_until_cancelled(acquisition).await
            else {
                return false;
            };
            permit.merge(additional);
        }
        let Reservation(permit, budget) = &*self.reservation;
        if let held_bytes @ 1.. = permit.num_permits() {
            let entry =
                BodyEntry { source: self.source, held_bytes, eviction: self.eviction.clone() };
            budget.unfinished_bodies.lock().insert(self.number, entry);
        }
        true
    }
}

impl Drop for UnfinishedBody<'_> {
    fn drop(&mut self) {
        self.reservation.1.unfinished_bodies.lock().remove(&self.number);
    }
}
