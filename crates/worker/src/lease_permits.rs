//! Limits the leases that hold a data file, or load a dataset or a program, in the order in which the pool runs them.

use std::collections::BTreeMap;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::watch;

/// A running lease, and a paused or the next one.
const PERMITS_PER_THREAD: usize = 2;

type Rank = [u64; 3];
/// By rank and arrival number, the sender of whether the lease has a permit.
type LeaseQueue = BTreeMap<(Rank, u64), watch::Sender<bool>>;

pub(crate) struct LeasePermits {
    thread_count: usize,
    leases: Mutex<Leases>,
}

#[derive(Default)]
struct Leases {
    arrival_count: u64,
    /// By arrival number.
    ranks: BTreeMap<u64, Rank>,
    holders: LeaseQueue,
    waiters: LeaseQueue,
}

/// Removes the lease with this arrival number when dropped.
struct LeaseGuard<'a>(&'a LeasePermits, u64);

impl LeasePermits {
    pub fn new(thread_count: usize) -> Self {
        Self { thread_count, leases: Mutex::default() }
    }

    /// Runs `run_lease` while it has a permit. After losing that, it is dropped and starts again.
    pub async fn run_with_permit<F: Future>(
        &self,
        rank: Rank,
        run_lease: impl Fn() -> F,
    ) -> F::Output {
        let (sender, mut has_permit) = watch::channel(false);
        let _guard = self.add_lease(rank, sender);
        loop {
            has_permit.wait_for(|has_permit| *has_permit).map(drop).await;
            tokio::select! {
                biased;
                output = run_lease() => return output,
                () = has_permit.wait_for(|has_permit| !has_permit).map(drop) => {}
            }
        }
    }

    /// Replaces the rank of each lease by `map_rank` of it, in order of arrival.
    pub fn change_ranks(&self, mut map_rank: impl FnMut(Rank) -> Rank) {
        let leases = &mut *self.leases.lock();
        for (&number, rank) in &mut leases.ranks {
            let old_rank = std::mem::replace(rank, map_rank(*rank));
            if old_rank != *rank {
                for queue in [&mut leases.holders, &mut leases.waiters] {
                    let sender = queue.remove(&(old_rank, number));
                    queue.extend(sender.map(|sender| ((*rank, number), sender)));
                }
            }
        }
        self.assign_permits(leases);
    }

    fn add_lease(&self, rank: Rank, sender: watch::Sender<bool>) -> LeaseGuard<'_> {
        let leases = &mut *self.leases.lock();
        leases.arrival_count += 1;
        leases.ranks.insert(leases.arrival_count, rank);
        leases.waiters.insert((rank, leases.arrival_count), sender);
        self.assign_permits(leases);
        LeaseGuard(self, leases.arrival_count)
    }

    /// Gives free permits to the first waiters. A waiter that would get a core takes the last holder's
    /// permit, because a paused lease can keep its own for a day.
    fn assign_permits(&self, Leases { holders, waiters, .. }: &mut Leases) {
        let permit_count = PERMITS_PER_THREAD * self.thread_count;
        while let Some(waiter) = waiters.first_entry()
            && (holders.len() < permit_count
                || holders.range(..waiter.key()).count() < self.thread_count)
        {
            let (key, sender) = waiter.remove_entry();
            sender.send_replace(true);
            holders.insert(key, sender);
            if holders.len() > permit_count
                && let Some((key, sender)) = holders.pop_last()
            {
                sender.send_replace(false);
                waiters.insert(key, sender);
            }
        }
    }
}

impl Drop for LeaseGuard<'_> {
    fn drop(&mut self) {
        let Self(permits, number) = *self;
        let leases = &mut *permits.leases.lock();
        let key = (leases.ranks.remove(&number).expect("a lease has one guard"), number);
        leases.holders.remove(&key);
        leases.waiters.remove(&key);
        permits.assign_permits(leases);
    }
}
