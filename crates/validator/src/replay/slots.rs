//! Lets tasks wait for their turn in the [`ReplayQueue`].

use super::queue::{Class, Entry, ReplayQueue};
use crate::node::wait_for_condition;
use gerdt_types::AccountId;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::sync::{Notify, oneshot};

pub struct Slots {
    state: Mutex<State>,
    spare_slot_signal: Notify,
}

struct State {
    queue: ReplayQueue,
    next_id: u64,
    /// Dropping a sender wakes the task of that entry.
    wakers: BTreeMap<u64, oneshot::Sender<()>>,
    /// The same for the callers of [`Slots::wait_for_rank`], by their arguments and an id.
    rank_wakers: BTreeMap<(Class, AccountId, u64, u64), oneshot::Sender<()>>,
}

/// The right to execute one replay, until it is dropped.
pub struct Slot<'a> {
    slots: &'a Slots,
    entry: Entry,
    /// Charged to the entry's owner, also if the replay is cancelled.
    pub cpu_time_ms: AtomicU64,
}

impl Slots {
    pub fn new(slot_count: usize) -> Self {
        let (queue, (wakers, rank_wakers)) = (ReplayQueue::new(slot_count), Default::default());
        let state = State { queue, next_id: 0, wakers, rank_wakers };
        Self { state: state.into(), spare_slot_signal: Notify::new() }
    }

    /// Waits until `entry`, whose `id` is assigned here, may start.
    pub async fn acquire_slot(&self, mut entry: Entry) -> Slot<'_> {
        let (sender, receiver) = oneshot::channel();
        self.update_state(|state| {
            (entry.id, state.next_id) = (state.next_id, state.next_id + 1);
            state.wakers.insert(entry.id, sender);
            state.queue.add_entry(entry);
        });
        let slot = Slot { slots: self, entry, cpu_time_ms: AtomicU64::new(0) };
        let _ = receiver.await;
        slot
    }

    /// Waits until no small replay of `owner` waits in `class` at a rank between 0 and `rank`.
    pub async fn wait_for_rank(&self, class: Class, owner: AccountId, rank: u64) {
        let (sender, receiver) = oneshot::channel();
        self.update_state(|state| {
            state.rank_wakers.insert((class, owner, rank, state.next_id), sender);
            state.next_id += 1;
            state.wake_reached_ranks(class, owner);
        });
        let _ = receiver.await;
    }

    /// Waits until [`Class::Urgent`] and `class` each have a free slot.
    pub async fn wait_for_free_slots(&self, class: Class) {
        let has_free_slots = || {
            let queue = &self.state.lock().queue;
            queue.has_free_slot(Class::Urgent) && queue.has_free_slot(class)
        };
        wait_for_condition(&self.spare_slot_signal, has_free_slots).await;
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        update(&mut state);
        while let Some(entry) = state.queue.start_next_entry() {
            state.wakers.remove(&entry.id);
            state.wake_reached_ranks(entry.class, entry.owner);
        }
        if state.queue.has_free_slot(Class::Urgent) {
            self.spare_slot_signal.notify_waiters();
        }
    }
}

impl State {
    fn wake_reached_ranks(&mut self, class: Class, owner: AccountId) {
        let next_rank = self.queue.find_next_rank(class, owner).unwrap_or(u64::MAX);
        let keys = (class, owner, 0, 0)..=(class, owner, next_rank, u64::MAX);
        self.rank_wakers.extract_if(keys, |_, _| true).for_each(drop);
    }
}

impl Slot<'_> {
    /// Whether the replay must end and queue again.
    pub fn is_preempted(&self) -> bool {
        let cpu_time_ms = self.cpu_time_ms.load(Ordering::Relaxed);
        self.slots.state.lock().queue.is_preempted(self.entry, cpu_time_ms)
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.slots.update_state(|state| {
            state.wakers.remove(&self.entry.id);
            state.queue.remove_entry(self.entry, self.cpu_time_ms.load(Ordering::Relaxed));
            state.wake_reached_ranks(self.entry.class, self.entry.owner);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn cancelled_and_finished_replays_release_their_slots() {
        let (slots, owner) = (Slots::new(1), gerdt_types::PublicKey([1; 32]));
        let mut acquisitions = Vec::from_iter((0..3).map(|rank| {
            slots
                .acquire_slot(Entry {
                    class: Class::Urgent,
                    owner,
                    rank,
                    is_large: false,
                    id: 0,
                    restart_count: 0,
                })
                .boxed()
        }));
        let mut results = Vec::from_iter(acquisitions.iter_mut().map(FutureExt::now_or_never));
        assert_eq!(Vec::from_iter(results.iter().map(Option::is_some)), [true, false, false]);
        drop(acquisitions.remove(1));
        results.clear();
        let last_slot = acquisitions.remove(1).now_or_never().unwrap();
        let mut wait = slots.wait_for_free_slots(Class::Urgent).boxed();
        assert_eq!((&mut wait).now_or_never(), None);
        drop(last_slot);
        assert_eq!(wait.now_or_never(), Some(()));
    }

    #[test]
    fn a_rank_is_reached_once_its_owner_has_no_earlier_small_replay_waiting() {
        let (slots, class) = (Slots::new(1), Class::Urgent);
        let [owner, other_owner] = [1, 2].map(|byte| gerdt_types::PublicKey([byte; 32]));
        let mut acquisitions = [(5, false), (0, false), (1, true), (10, false), (20, false)].map(
            |(rank, is_large)| {
                let entry = Entry { class, owner, rank, is_large, id: 0, restart_count: 0 };
                Some(slots.acquire_slot(entry).boxed())
            },
        );
        let running_slot = acquisitions[0].take().unwrap().now_or_never().unwrap();
        assert!(acquisitions.iter_mut().flatten().all(|future| future.now_or_never().is_none()));
        let is_reached =
            |class, owner, rank| slots.wait_for_rank(class, owner, rank).now_or_never().is_some();
        assert!(is_reached(class, owner, 10) && !is_reached(class, owner, 11));
        assert!(is_reached(class, other_owner, 30) && is_reached(Class::Segment, owner, 30));

        let mut waits = [15, 25].map(|rank| slots.wait_for_rank(class, owner, rank).boxed());
        let mut poll_waits = |index: usize| (&mut waits[index]).now_or_never().is_some();
        assert!(!poll_waits(0) && !poll_waits(1));
        // The entry of rank 10 is cancelled, and then that of rank 20 starts.
        acquisitions[1..4].fill_with(|| None);
        assert!(poll_waits(0) && !poll_waits(1));
        drop(running_slot);
        assert!(poll_waits(1));
        assert!(slots.state.lock().rank_wakers.is_empty());
    }

    #[test]
    fn a_running_segment_delays_only_the_work_that_waits_for_its_class() {
        let (slots, owner) = (Slots::new(1), gerdt_types::PublicKey([1; 32]));
        let class = Class::Segment;
        let entry = Entry { class, owner, rank: 0, is_large: false, id: 0, restart_count: 0 };
        let slot = slots.acquire_slot(entry).now_or_never().unwrap();
        assert_eq!(slots.wait_for_free_slots(Class::Urgent).now_or_never(), Some(()));
        let mut wait = slots.wait_for_free_slots(class).boxed();
        assert_eq!((&mut wait).now_or_never(), None);
        drop(slot);
        assert_eq!(wait.now_or_never(), Some(()));
    }
}
