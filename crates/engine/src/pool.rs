//! Runs CPU-bound work on a bounded number of cores, urgent work first.
//!
//! A job can run for twenty minutes, and a dispute move must not wait for it. When every core is
//! busy, urgent work therefore pauses a background run, which resumes where it stopped.
//! Background work still gets a quarter of the time, in short slices, so that neither a flood of
//! challenges nor one long move makes a defender's leases expire. Slices that it has not used are saved, so
//! a short job that arrives during a burst of moves starts at once. Background work also pauses for
//! that of a lower rank, and the caller can give it all of the time. An idle pool has no threads.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::channel::oneshot;
use parking_lot::{Condvar, Mutex};

use crate::Cancellation;

/// After urgent work has run for this long in total, background work has a slice.
const URGENT_SLICE: Duration = Duration::from_millis(300);
const BACKGROUND_SLICE: Duration = Duration::from_millis(100);
/// Bounds the saved slices, and so the time for which a move waits for background work.
const MAX_SAVED_TIME: Duration = Duration::from_millis(500);
/// A thread waits this long for further work. Creating one waits for the lock on the address space,
/// so beside many short jobs it would block the submitter for longer than each job runs.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const FIRST_URGENT_KEY: WorkKey = (Priority::Urgent([0, 0, 0]), 0);
const FIRST_BACKGROUND_KEY: WorkKey = (Priority::Background([0, 0, 0]), 0);

/// The scheduling class of some work, with its rank in the class. Ranks start in lexicographic
/// order, and equal ranks in order of submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Urgent work that also preempts other urgent work.
    Immediate([u64; 3]),
    /// Preempts background work.
    Urgent([u64; 3]),
    /// Preempts background work of a higher rank. It is cancelled if too much work is paused.
    Background([u64; 3]),
}

/// A priority and a submission number.
type WorkKey = (Priority, u64);

/// Keeps at most `thread_count` threads busy, and at most twice as many paused. Clones share the limit.
#[derive(Clone)]
pub struct ComputePool {
    thread_count: usize,
    queues: Arc<Mutex<Queues>>,
    /// Signals that background work has been submitted, or that any has finished.
    work_changed: Arc<Condvar>,
    idle_threads: Arc<(Mutex<IdleThreads>, Condvar)>,
}

#[derive(Default)]
struct IdleThreads {
    count: usize,
    /// At most one for each of them.
    starts: Vec<StartedWork>,
}

#[derive(Default)]
struct Queues {
    submission_count: u64,
    /// Whether the thread that times the slices is running.
    has_timer: bool,
    /// The part of [`URGENT_SLICE`] that is used up.
    urgent_time: Duration,
    /// The time that background work has earned and not used.
    saved_time: Duration,
    is_background_slice: bool,
    prefers_background: bool,
    waiting: BTreeMap<WorkKey, Work>,
    started: BTreeMap<WorkKey, Cancellation>,
    /// By submission number, the key of work whose rank has changed.
    changed_keys: BTreeMap<u64, WorkKey>,
}

impl Queues {
    fn get_current_key(&self, key: WorkKey) -> WorkKey {
        self.changed_keys.get(&key.1).copied().unwrap_or(key)
    }

    fn count_urgent_work(&self) -> usize {
        self.started.range(..FIRST_BACKGROUND_KEY).count()
    }

    fn has_background_work(&self) -> bool {
        self.started.len() > self.count_urgent_work()
            || self.waiting.range(FIRST_BACKGROUND_KEY..).next().is_some()
    }

    fn is_slice_due(&self) -> bool {
        !self.saved_time.is_zero() && self.has_background_work()
    }

    /// Cancels the last background work beyond one running and one paused run per thread, because
    /// each keeps its memory. Urgent work alone cancels none.
    fn cancel_excess_work(&self, thread_count: usize) {
        let max_count = 2 * thread_count - self.count_urgent_work().min(thread_count);
        let runs = self.started.range(FIRST_BACKGROUND_KEY..).map(|(_, run)| run);
        runs.filter(|run| !run.is_cancelled()).skip(max_count).for_each(Cancellation::cancel);
    }
}

type Work = Box<dyn FnOnce(&Cancellation) + Send>;

/// Work that has a core and needs a thread.
type StartedWork = (WorkKey, Work, Cancellation);

/// Cancels submitted work when dropped.
struct WorkGuard<'a> {
    pool: &'a ComputePool,
    key: WorkKey,
}

impl ComputePool {
    pub fn new(thread_count: NonZeroUsize) -> Self {
        Self {
            thread_count: thread_count.get(),
            queues: Arc::default(),
            work_changed: Arc::default(),
            idle_threads: Arc::default(),
        }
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

    /// While `prefers_background` is set, urgent work gets only the cores that are left over.
    pub fn set_background_preference(&self, prefers_background: bool) {
        let mut queues = self.queues.lock();
        if std::mem::replace(&mut queues.prefers_background, prefers_background)
            != prefers_background
        {
            self.assign_threads(self.schedule_work(&mut queues));
        }
    }

    /// Replaces the rank of each background work by `map_rank` of it, in order of submission.
    pub fn change_background_ranks(&self, mut map_rank: impl FnMut([u64; 3]) -> [u64; 3]) {
        let queues = &mut *self.queues.lock();
        let mut keys = Vec::from_iter(queues.started.keys().chain(queues.waiting.keys()).copied());
        keys.sort_unstable_by_key(|(_, number)| *number);
        for old_key @ (priority, number) in keys {
            let Priority::Background(rank) = priority else { continue };
            let key = (Priority::Background(map_rank(rank)), number);
            if key != old_key {
                queues.changed_keys.insert(number, key);
                queues.started.remove(&old_key).map(|run| queues.started.insert(key, run));
                queues.waiting.remove(&old_key).map(|work| queues.waiting.insert(key, work));
            }
        }
        self.assign_threads(self.schedule_work(queues));
    }

    fn submit_work(&self, priority: Priority, work: Work) -> WorkGuard<'_> {
        let mut queues = self.queues.lock();
        queues.submission_count += 1;
        let key = (priority, queues.submission_count);
        queues.waiting.insert(key, work);
        if key >= FIRST_BACKGROUND_KEY {
            self.work_changed.notify_all();
        }
        self.assign_threads(self.schedule_work(&mut queues));
        WorkGuard { pool: self, key }
    }

    /// Returns the waiting work that has a core, and pauses the work that has none.
    fn schedule_work(&self, queues: &mut Queues) -> Vec<StartedWork> {
        let immediate_count = queues.started.range(..FIRST_URGENT_KEY).count();
        let mut starts = self.start_work(queues, ..FIRST_URGENT_KEY, immediate_count);
        let urgent_keys = FIRST_URGENT_KEY..FIRST_BACKGROUND_KEY;
        starts.extend(self.start_work(queues, urgent_keys, queues.count_urgent_work()));
        let urgent_count = queues.count_urgent_work();
        let is_background_first = queues.is_background_slice || queues.prefers_background;
        let skipped_count = if is_background_first { urgent_count } else { 0 };
        while let Some((&key, _)) = queues.waiting.range(FIRST_BACKGROUND_KEY..).next()
            && queues.started.range(..key).count() - skipped_count < self.thread_count
        {
            starts.extend(self.start_work(queues, key..=key, 0));
        }
        queues.cancel_excess_work(self.thread_count);
        let order = queues.started.values().cycle().skip(skipped_count).take(queues.started.len());
        for (index, cancellation) in order.enumerate() {
            if index < self.thread_count { cancellation.resume() } else { cancellation.pause() }
        }
        if urgent_count > 0 && !std::mem::replace(&mut queues.has_timer, true) {
            let pool = self.clone();
            spawn_thread(move || pool.alternate_slices());
        }
        starts
    }

    /// Gives background work its slices for as long as there is urgent work.
    fn alternate_slices(&self) {
        let mut queues = self.queues.lock();
        while queues.count_urgent_work() > 0 {
            let (start_time, timeout) = (Instant::now(), URGENT_SLICE - queues.urgent_time);
            let is_urgent_slice =
                |queues: &mut Queues| queues.count_urgent_work() > 0 && !queues.is_slice_due();
            self.work_changed.wait_while_for(&mut queues, is_urgent_slice, timeout);
            queues.urgent_time += start_time.elapsed();
            if queues.urgent_time >= URGENT_SLICE {
                queues.urgent_time = Duration::ZERO;
                queues.saved_time = MAX_SAVED_TIME.min(queues.saved_time + BACKGROUND_SLICE);
            }
            if queues.is_slice_due() {
                queues.is_background_slice = true;
                self.assign_threads(self.schedule_work(&mut queues));
                let (start_time, timeout) = (Instant::now(), queues.saved_time);
                let has_background_work = |queues: &mut Queues| queues.has_background_work();
                self.work_changed.wait_while_for(&mut queues, has_background_work, timeout);
                queues.saved_time = timeout.saturating_sub(start_time.elapsed());
                queues.is_background_slice = false;
                self.assign_threads(self.schedule_work(&mut queues));
            }
        }
        queues.has_timer = false;
    }

    fn start_work(
        &self,
        queues: &mut Queues,
        class: impl RangeBounds<WorkKey>,
        busy_count: usize,
    ) -> Vec<StartedWork> {
        let free_count = self.thread_count.saturating_sub(busy_count);
        let starts = queues.waiting.extract_if(class, |_, _| true).take(free_count);
        starts
            .map(|(key, work)| (key, work, queues.started.entry(key).or_default().clone()))
            .collect()
    }

    fn assign_threads(&self, starts: Vec<StartedWork>) {
        for start in starts {
            let (idle, work_started) = (&mut *self.idle_threads.0.lock(), &self.idle_threads.1);
            if idle.starts.len() < idle.count {
                idle.starts.push(start);
                work_started.notify_one();
                continue;
            }
            let (pool, mut next_start) = (self.clone(), Some(start));
            spawn_thread(move || {
                while let Some(start) = next_start {
                    next_start = pool.finish_work(start).or_else(|| pool.wait_for_start());
                }
            });
        }
    }

    fn wait_for_start(&self) -> Option<StartedWork> {
        let mut idle = self.idle_threads.0.lock();
        idle.count += 1;
        self.idle_threads.1.wait_while_for(&mut idle, |idle| idle.starts.is_empty(), IDLE_TIMEOUT);
        idle.count -= 1;
        idle.starts.pop()
    }

    /// Runs `work`, and returns the next work of this thread. The kernel would queue a new thread
    /// behind another job, and leave this core idle until it balances the load.
    fn finish_work(&self, (key, work, cancellation): StartedWork) -> Option<StartedWork> {
        work(&cancellation);
        let mut queues = self.queues.lock();
        let key = queues.changed_keys.remove(&key.1).unwrap_or(key);
        queues.started.remove(&key);
        self.work_changed.notify_all();
        let mut starts = self.schedule_work(&mut queues);
        let next_start = starts.pop();
        self.assign_threads(starts);
        next_start
    }
}

fn spawn_thread(run: impl FnOnce() + Send + 'static) {
    let result = std::thread::Builder::new().name("compute".into()).spawn(run);
    result.expect("the operating system refused a pool thread");
}

impl Drop for WorkGuard<'_> {
    fn drop(&mut self) {
        let mut queues = self.pool.queues.lock();
        let key = queues.get_current_key(self.key);
        if queues.waiting.remove(&key).is_some() {
            queues.changed_keys.remove(&key.1);
        } else if let Some(cancellation) = queues.started.get(&key) {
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
    fn consecutive_work_reuses_an_idle_thread_which_then_exits() {
        let pool = ComputePool::new(NonZeroUsize::MIN);
        let run_work = |_| {
            block_on(pool.run_work(Priority::Background([0; 3]), |_| std::thread::current().id()))
        };
        let ids = std::collections::HashSet::<_>::from_iter((0..200).map(run_work));
        assert!(ids.len() < 20, "{} threads", ids.len());
        while Arc::strong_count(&pool.queues) > 1 {
            std::thread::sleep(BACKGROUND_SLICE);
        }
    }

    #[test]
    fn endless_urgent_work_does_not_starve_background_work() {
        let pool = ComputePool::new(NonZeroUsize::MIN);
        let (sender, receiver) = mpsc::channel();
        let mut endless_run =
            Box::pin(pool.run_work(Priority::Urgent([0, 0, 0]), |cancellation| {
                while cancellation.ensure_active().is_ok() {}
            }));
        assert_eq!((&mut endless_run).now_or_never(), None);
        let mut lease =
            Box::pin(pool.run_work(Priority::Background([0, 0, 0]), move |cancellation| {
                // It needs more than one slice.
                for _ in 0..3 {
                    std::thread::sleep(BACKGROUND_SLICE);
                    cancellation.ensure_active().unwrap();
                }
                sender.send(())
            }));
        assert_eq!((&mut lease).now_or_never(), None);
        assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(()));
    }

    #[test]
    fn background_work_gets_the_slices_that_it_has_not_used() {
        let pool = ComputePool::new(NonZeroUsize::MIN);
        let mut endless_run =
            Box::pin(pool.run_work(Priority::Urgent([0, 0, 0]), |cancellation| {
                while cancellation.ensure_active().is_ok() {}
            }));
        assert_eq!((&mut endless_run).now_or_never(), None);
        let wait_for_saved_time = |is_expected: fn(Duration) -> bool| {
            while !is_expected(pool.queues.lock().saved_time) {
                std::thread::sleep(BACKGROUND_SLICE / 10);
            }
        };
        wait_for_saved_time(|time| time == MAX_SAVED_TIME);
        let mut lease = Box::pin(pool.run_work(Priority::Background([0, 0, 0]), |cancellation| {
            while cancellation.ensure_active().is_ok() {}
        }));
        assert_eq!((&mut lease).now_or_never(), None);
        wait_for_saved_time(|time| time.is_zero());
        block_on(pool.run_work(Priority::Immediate([0, 0, 0]), |_| {}));
    }

    #[test]
    fn immediate_work_preempts_urgent_work_which_then_resumes() {
        let pool = ComputePool::new(NonZeroUsize::MIN);
        let (sender, receiver) = mpsc::channel();
        let mut urgent_run =
            Box::pin(pool.run_work(Priority::Urgent([0, 0, 0]), move |cancellation| {
                let value = receiver.recv_timeout(Duration::from_secs(60));
                cancellation.ensure_active().ok().map(|()| value)
            }));
        assert_eq!((&mut urgent_run).now_or_never(), None);
        block_on(pool.run_work(Priority::Immediate([9, 0, 0]), move |_| sender.send(9).unwrap()));
        assert_eq!(block_on(urgent_run), Some(Ok(9)));
    }

    #[test]
    fn urgent_work_preempts_and_background_work_keeps_its_order() {
        let pool = ComputePool::new(NonZeroUsize::MIN);
        let (sender, receiver) = mpsc::channel();
        let mut endless_run =
            Box::pin(pool.run_work(Priority::Background([0, 0, 0]), |cancellation| {
                while cancellation.ensure_active().is_ok() {}
            }));
        assert_eq!((&mut endless_run).now_or_never(), None);
        let mut queued_runs = join_all([2, 1].map(|rank| {
            let sender = sender.clone();
            pool.run_work(Priority::Background([rank, 0, 0]), move |_| sender.send(rank).unwrap())
        }));
        assert_eq!((&mut queued_runs).now_or_never(), None);

        block_on(pool.run_work(Priority::Urgent([9, 0, 0]), move |_| sender.send(9).unwrap()));
        drop(endless_run);
        block_on(queued_runs);
        assert_eq!(Vec::from_iter(receiver.try_iter()), [9, 1, 2]);
    }

    #[test]
    fn running_work_whose_rank_rises_pauses_and_can_still_be_cancelled() {
        let pool = ComputePool::new(NonZeroUsize::MIN);
        let mut endless_run =
            Box::pin(pool.run_work(Priority::Background([0, 0, 0]), |cancellation| {
                while cancellation.ensure_active().is_ok() {}
            }));
        let mut waiting_run = Box::pin(pool.run_work(Priority::Background([1, 0, 0]), |_| 1));
        assert_eq!((&mut endless_run).now_or_never(), None);
        assert_eq!((&mut waiting_run).now_or_never(), None);
        pool.change_background_ranks(|rank| [2 - rank[0], 0, 0]);
        assert_eq!(block_on(waiting_run), 1);
        drop(endless_run);
        block_on(pool.run_work(Priority::Background([3, 0, 0]), |_| {}));
        assert!(pool.queues.lock().changed_keys.is_empty());
    }

    #[test]
    fn a_lower_background_rank_pauses_one_run_and_cancels_further_ones() {
        let pool = ComputePool::new(NonZeroUsize::MIN);
        let (sender, receiver) = mpsc::channel();
        let barrier = Arc::new(std::sync::RwLock::new(()));
        let guard = barrier.write().unwrap();
        let mut runs = join_all([3, 2, 1].map(|rank| {
            let (sender, barrier) = (sender.clone(), barrier.clone());
            pool.run_work(Priority::Background([rank, 0, 0]), move |cancellation| {
                drop(barrier.read());
                cancellation.ensure_active().map(|()| sender.send(rank).unwrap()).is_ok()
            })
        }));
        assert_eq!((&mut runs).now_or_never(), None);
        drop(guard);
        assert_eq!(block_on(runs), [false, true, true]);
        assert_eq!(Vec::from_iter(receiver.try_iter()), [1, 2]);
    }
}
