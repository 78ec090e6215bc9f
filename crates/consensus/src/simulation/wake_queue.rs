//! Makes the schedule independent of the order in which tasks are woken.
//!
//! The library shuffles its ready queue with the seed, but fills it in the order of the wake-ups.
//! That order is random for a Tokio `watch` channel and for channels dropped with a hash map. So
//! wake-ups are collected here, and the root task passes them on in the order of task creation.

use parking_lot::Mutex;
use std::task::{Wake, Waker};
use std::{collections::BTreeMap, mem::take, sync::Arc};

#[derive(Default)]
pub(super) struct WakeQueue(Mutex<QueueState>);

#[derive(Default)]
struct QueueState {
    task_count: u64,
    woken_tasks: BTreeMap<u64, Waker>,
    root_waker: Option<Waker>,
}

impl WakeQueue {
    pub fn allocate_task_id(&self) -> u64 {
        let mut state = self.0.lock();
        state.task_count += 1;
        state.task_count
    }

    /// Returns a waker that queues `waker` until the next [`Self::wake_tasks`].
    pub fn defer_waker(self: &Arc<Self>, task_id: u64, waker: &Waker) -> Waker {
        Arc::new(DeferredWaker { queue: self.clone(), task_id, waker: waker.clone() }).into()
    }

    /// Wakes the queued tasks. `root_waker` is woken when the next one is queued.
    pub fn wake_tasks(&self, root_waker: &Waker) {
        self.0.lock().root_waker = Some(root_waker.clone());
        let woken_tasks = take(&mut self.0.lock().woken_tasks);
        woken_tasks.into_values().for_each(Waker::wake);
    }
}

struct DeferredWaker {
    queue: Arc<WakeQueue>,
    task_id: u64,
    waker: Waker,
}

impl Wake for DeferredWaker {
    fn wake(self: Arc<Self>) {
        let mut state = self.queue.0.lock();
        state.woken_tasks.insert(self.task_id, self.waker.clone());
        if let Some(root_waker) = state.root_waker.take() {
            root_waker.wake();
        }
    }
}
