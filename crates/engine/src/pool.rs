//! Runs CPU-bound work on a bounded number of cores, urgent work first.
//!
//! A job can run for twenty minutes, and a dispute move must not wait for it. When every core is
//! busy, urgent work therefore pauses a background run, which resumes where it stopped. A thread
//! exists only while its work runs or is paused, so an idle pool has none.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;

use futures::channel::oneshot;
use parking_lot::Mutex;

use crate::Cancellation;

/// The scheduling class of some work, with its rank in the class. Lower ranks start first, and
/// equal ranks start in order of submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Preempts background work.
    Urgent(u64),
    Background(u64),
}

/// A priority and a submission number.
type WorkKey = (Priority, u64);

/// Keeps at most `thread_count` threads busy, and at most as many paused. Clones share the limit.
#[derive(Clone)]
pub struct ComputePool {
    thread_count: usize,
    queues: Arc<Mutex<Queues>>,
}

#[derive(Default)]
struct Queues {
    submission_count: u64,
    waiting: BTreeMap<WorkKey, Work>,
    started: BTreeMap<WorkKey, Cancellation>,
}

type Work = Box<dyn FnOnce(&Cancellation) + Send>;

/// Cancels submitted work when dropped.
struct WorkGuard<'a> {
    pool: &'a ComputePool,
    key: WorkKey,
}

impl ComputePool {
    pub fn new(thread_count: NonZeroUsize) -> Self {
        Self { thread_count: thread_count.get(), queues: Arc::default() }
    }

    /// Runs `work` on a pool thread and returns its result. Dropping the future cancels it.
    pub async fn run_work<T: Send + 'static>(
        &self,
        priority: Priority,
        work: impl FnOnce(&Cancellation) -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let work = move |cancellation: &Cancellation| drop(sender.send(work(cancellation)));
        let _guard = self.submit_work(priority, Box::new(work));
        receiver.await.expect("a pool thread panicked")
    }

    fn submit_work(&self, priority: Priority, work: Work) -> WorkGuard<'_> {
        let mut queues = self.queues.lock();
        queues.submission_count += 1;
        let key = (priority, queues.submission_count);
        queues.waiting.insert(key, work);
        self.schedule_work(&mut queues);
        WorkGuard { pool: self, key }
    }

    /// Starts the waiting work that has a core, and pauses the background work that has none.
    fn schedule_work(&self, queues: &mut Queues) {
        while let Some(entry) = queues.waiting.first_entry() {
            let competitor_count = match entry.key().0 {
                Priority::Urgent(_) => queues.started.range(..(Priority::Background(0), 0)).count(),
                Priority::Background(_) => queues.started.len(),
            };
            if competitor_count >= self.thread_count {
                break;
            }
            let (key, work) = entry.remove_entry();
            queues.started.insert(key, self.spawn_thread(key, work));
        }
        for (index, cancellation) in queues.started.values().enumerate() {
            if index < self.thread_count { cancellation.resume() } else { cancellation.pause() }
        }
    }

    fn spawn_thread(&self, key: WorkKey, work: Work) -> Cancellation {
        let cancellation = Cancellation::default();
        let (pool, thread_cancellation) = (self.clone(), cancellation.clone());
        let run_thread = move || {
            work(&thread_cancellation);
            let mut queues = pool.queues.lock();
            queues.started.remove(&key);
            pool.schedule_work(&mut queues);
        };
        let builder = std::thread::Builder::new().name("compute".into());
        builder.spawn(run_thread).expect("the operating system refused a pool thread");
        cancellation
    }
}

impl Drop for WorkGuard<'_> {
    fn drop(&mut self) {
        let mut queues = self.pool.queues.lock();
        queues.waiting.remove(&self.key);
        if let Some(cancellation) = queues.started.get(&self.key) {
            cancellation.cancel();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::{FutureExt, executor::block_on, future::join_all};

    use super::*;

    #[test]
    fn urgent_work_preempts_and_background_work_keeps_its_order() {
        let pool = ComputePool::new(NonZeroUsize::MIN);
        let (sender, receiver) = mpsc::channel();
        let mut endless_run = Box::pin(pool.run_work(Priority::Background(5), |cancellation| {
            while cancellation.ensure_active().is_ok() {}
        }));
        assert_eq!((&mut endless_run).now_or_never(), None);
        let mut queued_runs = join_all([2, 1].map(|rank| {
            let sender = sender.clone();
            pool.run_work(Priority::Background(rank), move |_| sender.send(rank).unwrap())
        }));
        assert_eq!((&mut queued_runs).now_or_never(), None);

        block_on(pool.run_work(Priority::Urgent(9), move |_| sender.send(9).unwrap()));
        drop(endless_run);
        block_on(queued_runs);
        assert_eq!(Vec::from_iter(receiver.try_iter()), [9, 1, 2]);
    }
}
