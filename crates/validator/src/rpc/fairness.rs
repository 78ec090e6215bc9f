//! Shares the API's threads equally among source addresses.
//!
//! A fixed request rate cannot suit both one worker and 2,000 behind one address. Instead an
//! address may use all idle capacity, but holds only a few positions in each queue, so the others
//! wait for a few of its tasks however many it sends. The groups of a [`GroupKey`] share their address's
//! positions in the same way.

use super::ApiError;
use super::connections::{ClaimStage, advance_claim_stage, reset_request_age};
use super::credentials::GroupKey;
use super::polling::PollExemption;
use axum::http::StatusCode;
use gerdt_types::AccountId;
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::{num::NonZeroUsize, time::Duration};
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

/// The concurrent requests of one [`SourceQuota`]: a long poll and a submission for each of 2,048 workers.
const MAX_SOURCE_REQUEST_COUNT: usize = 4096;
/// The refusal of an evicted request waits this long. Its connection's next request would otherwise
/// evict another at once, until no request lasts long enough to be answered.
const EVICTION_DELAY: Duration = Duration::from_secs(1);
/// The connections of one [`SourceQuota`] that are scheduled for a poll, per runtime thread.
const POLL_PERMITS_PER_THREAD: usize = 4;
/// The downloads that read from disk at once, and those of one [`SourceQuota`] that may queue for it.
pub(crate) const CONCURRENT_READ_COUNT: usize = 2;

tokio::task_local! {
    /// The current request's key in [`SourceQuota::requests`].
    static REQUEST_NUMBER: u64;
}

/// The kinds of work that have their own queues.
#[derive(Clone, Copy)]
pub enum WorkKind {
    /// The admission of claims, which race a deadline that a backlog here would not pause.
    ClaimAdmission,
    Admission,
    SmallProof,
    LargeProof,
    Relay,
    /// A small proof of many ranges. It shares the threads of [`Self::SmallProof`] but has its own queue
    /// positions, so that a backlog of either kind delays the other by only a few tasks.
    WideProof,
}

/// Returns the number of threads of each [`WorkKind`] that has its own.
pub fn count_work_threads(thread_count: NonZeroUsize) -> [usize; 5] {
    let count = thread_count.get();
    [count, count, count, count.div_ceil(2), count]
}

/// One semaphore per [`WorkKind`], with a permit for each of its threads.
fn create_thread_permits(thread_count: NonZeroUsize) -> [Semaphore; 5] {
    count_work_threads(thread_count).map(Semaphore::new)
}

/// What the connections of one address, or of a group within it, share. It is an extension of each of their requests.
pub struct SourceQuota {
    /// The requests that have not reached a work queue, oldest first. A message evicts its request.
    requests: Mutex<BTreeMap<u64, oneshot::Sender<()>>>,
    next_request_number: AtomicU64,
    queue_positions: [Semaphore; 5],
    wide_proof_positions: Semaphore,
    download_positions: Semaphore,
    poll_permits: Semaphore,
    thread_count: NonZeroUsize,
    /// The quota of the enclosing group, and this one's key in its `children`.
    parent: Option<(Arc<SourceQuota>, GroupKey)>,
    children: Mutex<HashMap<GroupKey, Weak<SourceQuota>>>,
}

impl Drop for SourceQuota {
    fn drop(&mut self) {
        let Some((parent, key)) = &self.parent else { return };
        let mut siblings = parent.children.lock();
        // Another thread may have created a successor.
        if siblings.get(key).is_some_and(|quota| quota.strong_count() == 0) {
            siblings.remove(key);
            let sibling_count = siblings.len();
            siblings.shrink_to(4 * sibling_count);
        }
    }
}

/// An entry of [`SourceQuota::requests`], which dropping it removes.
struct RequestEntry<'a>(&'a SourceQuota, u64);

impl Drop for RequestEntry<'_> {
    fn drop(&mut self) {
        self.0.requests.lock().remove(&self.1);
    }
}

impl SourceQuota {
    pub fn new(thread_count: NonZeroUsize) -> Self {
        Self {
            requests: Mutex::default(),
            next_request_number: AtomicU64::new(0),
            queue_positions: create_thread_permits(thread_count),
            wide_proof_positions: Semaphore::new(thread_count.get()),
            download_positions: Semaphore::new(CONCURRENT_READ_COUNT),
            poll_permits: Semaphore::new(POLL_PERMITS_PER_THREAD * thread_count.get()),
            thread_count,
            parent: None,
            children: Mutex::default(),
        }
    }

    /// Returns the quota of the subgroup `key`, which lasts while a connection holds it.
    pub(super) fn open_child(self: Arc<Self>, key: GroupKey) -> Arc<Self> {
        let mut children = self.children.lock();
        children.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let mut child = Self::new(self.thread_count);
            child.parent = Some((self.clone(), key));
            let child = Arc::new(child);
            children.insert(key, Arc::downgrade(&child));
            child
        })
    }

    /// Acquires a permit of this group, then one of each enclosing group.
    async fn acquire_permits(
        &self,
        select_semaphore: impl Fn(&Self) -> &Semaphore,
    ) -> Vec<SemaphorePermit<'_>> {
        let (mut permits, mut next_quota) = (Vec::new(), Some(self));
        while let Some(quota) = next_quota {
            permits.extend(select_semaphore(quota).acquire().await);
            next_quota = quota.parent.as_ref().map(|(parent, _)| &**parent);
        }
        permits
    }

    pub(super) async fn acquire_poll_permits(&self) -> Vec<SemaphorePermit<'_>> {
        self.acquire_permits(|quota| &quota.poll_permits).await
    }

    /// Returns the account of this group's credential.
    pub fn get_account(&self) -> Option<AccountId> {
        match self.parent.as_ref()? {
            (_, GroupKey::Account(account)) => *account,
            (parent, _) => parent.get_account(),
        }
    }

    /// Runs `download` with a position of each of its groups, and one of `account_positions`. Those
    /// are shared by all addresses, because addresses cost nothing.
    pub async fn run_download<T>(
        &self,
        account_positions: &Semaphore,
        download: impl Future<Output = T>,
    ) -> T {
        let _exemption = PollExemption::new();
        let _group_position = self.download_positions.acquire().await;
        let _account_position = account_positions.acquire().await;
        // These come last, so that a wait for the account blocks no other group of the address.
        let _enclosing_positions = match &self.parent {
            Some((parent, _)) => parent.acquire_permits(|quota| &quota.download_positions).await,
            None => Vec::new(),
        };
        download.await
    }

    /// Runs `request`. At the limit it evicts the address's oldest one: if it were refused instead,
    /// idle requests could keep a watcher on the same address from reading and challenging.
    pub async fn run_request<T>(&self, request: impl Future<Output = T>) -> Result<T, ApiError> {
        let (entry, eviction) = self.add_request();
        tokio::select! {
            biased;
            output = REQUEST_NUMBER.scope(entry.1, request) => return Ok(output),
            Ok(()) = eviction => {}
        }
        tokio::time::sleep(EVICTION_DELAY).await;
        let reason = format!(
            "this address is at its limit of {MAX_SOURCE_REQUEST_COUNT} concurrent requests, and this was its oldest"
        );
        Err(ApiError(StatusCode::TOO_MANY_REQUESTS, reason))
    }

    fn add_request(&self) -> (RequestEntry<'_>, oneshot::Receiver<()>) {
        let number = self.next_request_number.fetch_add(1, Ordering::Relaxed);
        let ((sender, eviction), mut requests) = (oneshot::channel(), self.requests.lock());
        if requests.len() >= MAX_SOURCE_REQUEST_COUNT
            && let Some((_, eviction)) = requests.pop_first()
        {
            let _ = eviction.send(());
        }
        requests.insert(number, sender);
        (RequestEntry(self, number), eviction)
    }
}

/// A first-in, first-out queue for the threads of each [`WorkKind`].
pub struct WorkQueues([Arc<Semaphore>; 5]);

impl WorkQueues {
    pub fn new(thread_count: NonZeroUsize) -> Self {
        Self(create_thread_permits(thread_count).map(Arc::new))
    }

    pub async fn run_task<T: Send + 'static>(
        &self,
        kind: WorkKind,
        quota: &SourceQuota,
        task: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        // The queue is first-in, first-out, so evicting the oldest request would let a flood from a
        // watcher's address evict its challenge just before its turn.
        let _ = REQUEST_NUMBER.try_with(|number| quota.requests.lock().remove(number));
        if matches!(kind, WorkKind::ClaimAdmission) {
            advance_claim_stage(ClaimStage::FirstTask);
        }
        let _exemption = PollExemption::new();
        let positions = quota.acquire_permits(|quota| match kind {
            WorkKind::WideProof => &quota.wide_proof_positions,
            _ => &quota.queue_positions[kind as usize],
        });
        let _held_positions = positions.await;
        let thread_kind =
            if matches!(kind, WorkKind::WideProof) { WorkKind::SmallProof } else { kind };
        // As its address's oldest request, it would lose its connection while its task runs.
        reset_request_age();
        // The task owns the permit, because it outlives a request that is cancelled.
        let permit = self.0[thread_kind as usize].clone().acquire_owned().await;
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

    #[tokio::test]
    async fn a_request_beyond_the_limit_evicts_the_oldest_one_in_progress() {
        let quota = SourceQuota::new(NonZeroUsize::MIN);
        let start_request = || {
            let mut request = Box::pin(quota.run_request(std::future::pending::<()>()));
            assert!((&mut request).now_or_never().is_none());
            request
        };
        let mut requests = Vec::from_iter((0..MAX_SOURCE_REQUEST_COUNT).map(|_| start_request()));
        // Only the first of these finds the address at its limit.
        for _ in 0..3 {
            quota.run_request(async {}).await.unwrap();
        }
        assert_eq!(requests.remove(0).await.unwrap_err().0, StatusCode::TOO_MANY_REQUESTS);
        assert_eq!(quota.requests.lock().len(), requests.len());
        requests.clear();
        assert!(quota.requests.lock().is_empty());
    }

    #[tokio::test]
    async fn a_request_that_waits_for_a_thread_survives_a_flood_from_its_address() {
        let (quota, queues) =
            (SourceQuota::new(NonZeroUsize::MIN), WorkQueues::new(NonZeroUsize::MIN));
        let busy_thread = queues.0[WorkKind::ClaimAdmission as usize].acquire().await;
        let admission = queues.run_task(WorkKind::ClaimAdmission, &quota, || Ok(()));
        let mut challenge = Box::pin(quota.run_request(admission));
        let mut flood = Vec::new();
        for _ in 0..2 * MAX_SOURCE_REQUEST_COUNT {
            assert!((&mut challenge).now_or_never().is_none());
            flood.push(Box::pin(quota.run_request(std::future::pending::<()>())));
            assert!(flood.last_mut().unwrap().now_or_never().is_none());
        }
        drop(busy_thread);
        challenge.await.unwrap().unwrap();
    }

    #[tokio::test]
    async fn a_backlog_of_wide_proofs_delays_a_small_one_of_its_address_by_one_task() {
        let (quota, queues) =
            (SourceQuota::new(NonZeroUsize::MIN), WorkQueues::new(NonZeroUsize::MIN));
        let (sender, receiver) = std::sync::mpsc::channel();
        let mut tasks = join_all([0, 0, 0, 0, 1].map(|kind_index| {
            let (sender, kind) =
                (sender.clone(), [WorkKind::WideProof, WorkKind::SmallProof][kind_index]);
            queues.run_task(kind, &quota, move || Ok(sender.send(kind_index)))
        }));
        let busy_thread = queues.0[WorkKind::SmallProof as usize].acquire().await;
        assert!((&mut tasks).now_or_never().is_none());
        drop(busy_thread);
        tasks.await;
        assert_eq!(Vec::from_iter(receiver.try_iter()), [0, 1, 0, 0, 0]);
    }

    /// Returns the quotas of one address's requests without and with a credential.
    fn create_sibling_quotas() -> [Arc<SourceQuota>; 2] {
        let address_quota = Arc::new(SourceQuota::new(NonZeroUsize::MIN));
        [None, Some(gerdt_types::PublicKey([1; 32]))]
            .map(|account| address_quota.clone().open_child(GroupKey::Account(account)))
    }

    /// With one blocking thread, which runs no task during a poll, completions are observed in order.
    #[test]
    fn accounts_take_turns_within_the_turns_of_their_address() {
        let queues = WorkQueues::new(NonZeroUsize::MIN);
        let [anonymous, account] = create_sibling_quotas();
        let address_quota = account.parent.clone().unwrap().0;
        let quotas = [anonymous, account, SourceQuota::new(NonZeroUsize::MIN).into()];
        let (sender, receiver) = std::sync::mpsc::channel();
        let poll_lock = Arc::new(Mutex::new(()));
        let mut tasks = join_all([0, 0, 0, 0, 1, 2, 2].map(|index| {
            let (sender, poll_lock) = (sender.clone(), poll_lock.clone());
            let record_index = move || {
                let _guard = poll_lock.lock();
                Ok(sender.send(index))
            };
            queues.run_task(WorkKind::SmallProof, &quotas[index], record_index)
        }));
        let busy_thread = queues.0[WorkKind::SmallProof as usize].try_acquire().unwrap();
        assert!((&mut tasks).now_or_never().is_none());
        drop(busy_thread);
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build();
        runtime.unwrap().block_on(std::future::poll_fn(move |context| {
            let _guard = poll_lock.lock();
            tasks.poll_unpin(context)
        }));
        assert_eq!(Vec::from_iter(receiver.try_iter())[..3], [0, 2, 1]);
        drop(quotas);
        assert!(address_quota.children.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_poll_of_an_account_survives_the_request_limit_of_its_address() {
        let [anonymous, account] = create_sibling_quotas();
        let wait = || tokio::time::sleep(Duration::from_secs(4));
        let flood = join_all((0..=MAX_SOURCE_REQUEST_COUNT).map(|_| anonymous.run_request(wait())));
        let (poll, flood) = tokio::join!(account.run_request(wait()), flood);
        assert!(poll.is_ok() && flood[0].is_err());
    }

    #[tokio::test]
    async fn a_backlog_of_one_address_delays_another_by_one_task() {
        let queues = WorkQueues::new(NonZeroUsize::MIN);
        let quotas = [(); 2].map(|()| SourceQuota::new(NonZeroUsize::MIN));
        let (sender, receiver) = std::sync::mpsc::channel();
        let mut tasks = join_all([0, 0, 0, 0, 1].map(|source_index| {
            let sender = sender.clone();
            let record_source = move || Ok(sender.send(source_index));
            queues.run_task(WorkKind::Admission, &quotas[source_index], record_source)
        }));
        let busy_thread = queues.0[WorkKind::Admission as usize].acquire().await;
        assert!((&mut tasks).now_or_never().is_none());
        drop(busy_thread);
        tasks.await;
        assert_eq!(Vec::from_iter(receiver.try_iter()), [0, 1, 0, 0, 0]);
    }
}
