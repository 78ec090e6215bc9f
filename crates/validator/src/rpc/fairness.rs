//! Queues in which each account, and all anonymous traffic together, takes turns.
//!
//! A fixed request rate cannot suit both one worker and 1,000 of one account. Instead a holder may use
//! all idle capacity, but has only a few positions in each first-in, first-out queue. So the others wait
//! for a few of its tasks, however many it sends. An account's keys, and the anonymous addresses,
//! divide their positions in the same way.

use super::identity::{Holder, Identity};
use super::{ApiError, Caller};
use gerdt_types::PublicKey;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::{collections::HashMap, num::NonZeroUsize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

#[derive(PartialEq, Eq, Hash)]
enum Group {
    Anonymous,
    Holder(Holder),
    Signer(Holder, PublicKey),
}

pub(crate) struct FairQueue {
    position_count: usize,
    positions: Mutex<HashMap<Group, Weak<Semaphore>>>,
}

impl FairQueue {
    pub fn new(position_count: usize) -> Self {
        Self { position_count, positions: Mutex::default() }
    }

    /// Waits for one of the caller's positions.
    pub async fn acquire_position(&self, caller: &Caller) -> impl Send + use<> {
        let position = self.acquire_permits(caller.identity).await;
        // As its holder's oldest request, it would be evicted just when it is served.
        caller.renew_slot();
        position
    }

    pub(super) async fn acquire_permits(&self, identity: Identity) -> [OwnedSemaphorePermit; 2] {
        let Identity { holder, signer, .. } = identity;
        let [inner, outer] = match signer {
            Some(signer) => [Group::Signer(holder, signer), Group::Holder(holder)],
            None => [Group::Holder(holder), Group::Anonymous],
        };
        [self.acquire_permit(inner).await, self.acquire_permit(outer).await]
    }

    async fn acquire_permit(&self, group: Group) -> OwnedSemaphorePermit {
        self.open_semaphore(group).acquire_owned().await.expect("the semaphore stays open")
    }

    fn open_semaphore(&self, group: Group) -> Arc<Semaphore> {
        let mut positions = self.positions.lock();
        if positions.len() == positions.capacity() {
            positions.retain(|_, semaphore| semaphore.strong_count() > 0);
            let group_count = positions.len();
            positions.reserve(group_count);
        }
        let entry = positions.entry(group).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let semaphore = Arc::new(Semaphore::new(self.position_count));
            *entry = Arc::downgrade(&semaphore);
            semaphore
        })
    }
}

/// The blocking threads for one kind of work.
pub(crate) struct WorkQueue {
    queue: FairQueue,
    threads: Arc<Semaphore>,
}

impl WorkQueue {
    pub fn new(thread_count: NonZeroUsize) -> Self {
        let count = thread_count.get();
        Self { queue: FairQueue::new(count), threads: Semaphore::new(count).into() }
    }

    pub async fn run_task<T: Send + 'static>(
        &self,
        caller: &Caller,
        task: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let _position = self.queue.acquire_position(caller).await;
        // The task owns the permit, because it outlives a request that is cancelled.
        let permit = self.threads.clone().acquire_owned().await;
        let run_with_permit = move || {
            let _permit = permit;
            task()
        };
        tokio::task::spawn_blocking(run_with_permit).await.map_err(ApiError::from_unavailable)?
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::{FutureExt, future::join_all};
    use gerdt_types::Amount;

    fn create_address(host: u8) -> Identity {
        Identity::from_address([127, 0, 0, host].into())
    }

    fn create_signer(account: u8, signer: u8) -> Identity {
        let holder = Holder::Account(PublicKey([account; 32]));
        Identity { holder, signer: Some(PublicKey([signer; 32])), funds: Amount(1) }
    }

    /// Returns how many tasks of `backlog` run before a later one of `identity`.
    async fn count_earlier_tasks(backlog: [Identity; 20], identity: Identity) -> usize {
        let (queue, (sender, receiver)) =
            (WorkQueue::new(NonZeroUsize::MIN), std::sync::mpsc::channel());
        let mut tasks = join_all(backlog.into_iter().chain([identity]).map(async |identity| {
            let sender = sender.clone();
            queue.run_task(&Caller::from(identity), move || Ok(sender.send(identity))).await
        }));
        let busy_thread = queue.threads.acquire().await;
        assert!((&mut tasks).now_or_never().is_none());
        drop(busy_thread);
        tasks.await;
        receiver.try_iter().position(|other| other == identity).unwrap()
    }

    #[tokio::test]
    async fn a_backlog_delays_another_holder_or_key_by_one_task() {
        let many_addresses = std::array::from_fn(|index| create_address(index as u8));
        let many_keys = std::array::from_fn(|index| create_signer(2, index as u8));
        for (backlog, identity) in [
            ([create_address(1); 20], create_address(2)),
            (many_addresses, create_signer(1, 1)),
            (many_keys, create_signer(1, 1)),
            (many_keys, create_address(1)),
            ([create_signer(1, 2); 20], create_signer(1, 1)),
        ] {
            assert_eq!(count_earlier_tasks(backlog, identity).await, 1, "{identity:?}");
        }
    }

    #[tokio::test]
    async fn former_holders_leave_no_entries() {
        let queue = FairQueue::new(1);
        for host in 0..=255 {
            drop(queue.acquire_permits(create_address(host)).await);
        }
        assert!(queue.positions.lock().len() < 16);
    }
}
