//! The event loop: it feeds the [`View`] and carries out the planner's effects.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{AbortHandle, BoxFuture, abortable};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use gerdt_client::{Challenge, ChallengeQueue, QueuedChallenge};
use gerdt_client::{ClientError, RangeWatch, Signer, Verified, decode_rows};
use gerdt_types::tables::{GameTasks, Table, Tasks, Workers};
use gerdt_types::{Action, Height, JobId, JobSpec, KeyRange, Refusal, Role, Row, Task, TaskKey};
use tokio::time::timeout_at;

use crate::cpu_time::Corrections;
use crate::lending::LoanMeter;
use crate::plan::{Effect, WorkerPlan, is_holding_claims, plan_actions};
use crate::requests::{
    RETRY_DELAY, fetch_specs, log_exclusion, register_worker, send_actions, sign_idempotent_action,
    skip_outage,
};
use crate::task::get_lease_rank;
use crate::view::{
    CHALLENGE_ATTEMPT, IDLE_TICK_INTERVAL, Progress, SendRecord, TICK_INTERVAL, TaskId, View,
};
use crate::{Capacity, TaskContext, TaskOutput, WorkerError, WorkerHooks, WorkerRuntime};

/// The time in which a barred key returns its leases.
const BARRED_DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

/// Each this many tasks delay planning by a millisecond, which is about 30 times what they add to it.
const TASKS_PER_PLANNING_MS: u64 = 256;

/// The completion of one of the daemon's futures.
enum Event {
    Polled(RangeWatch, Result<Verified<Vec<Vec<Row>>>, ClientError>),
    Refreshed(Result<Verified<Vec<Vec<Row>>>, ClientError>),
    Registered(Result<Option<Height>, WorkerError>, Corrections),
    FetchedSpecs(Result<Vec<(JobId, Arc<JobSpec>)>, ClientError>),
    FinishedTask(TaskId, TaskOutput),
    Sent,
    DrainRequested(Option<Duration>),
}

struct Daemon<'a, H> {
    runtime: &'a Arc<WorkerRuntime>,
    signer: &'a Arc<Signer>,
    hooks: &'a H,
    /// The worker's registration and its tasks.
    ranges: Vec<KeyRange>,
    view: View,
    loan_meter: LoanMeter,
    futures: FuturesUnordered<BoxFuture<'a, Option<Event>>>,
    running_tasks: BTreeMap<TaskId, AbortHandle>,
    challenge_queue: ChallengeQueue,
    challenges: BTreeMap<TaskId, QueuedChallenge>,
    /// What the daemon returns after its drain.
    exit_error: Option<WorkerError>,
}

/// Answers the tasks of `signer`'s key until `drain_request` has completed and none is left, or the
/// timeout that it yields has passed.
///
/// Without a `capacity` the key takes no leases, and only plays the games of its claims.
pub async fn run_daemon(
    runtime: Arc<WorkerRuntime>,
    signer: Signer,
    capacity: Option<Capacity>,
    hooks: impl WorkerHooks,
    drain_request: impl Future<Output = Option<Duration>> + Send,
) -> Result<(), WorkerError> {
    let (worker, signer) = (signer.key.get_public_key(), Arc::new(signer));
    let mut daemon = Daemon {
        runtime: &runtime,
        signer: &signer,
        hooks: &hooks,
        ranges: vec![
            Workers::get_prefix_range(&worker),
            Tasks::get_prefix_range(&worker),
            GameTasks::get_prefix_range(&worker),
        ],
        view: View::new(capacity, &runtime.client.get_genesis().parameters),
        loan_meter: LoanMeter::default(),
        futures: FuturesUnordered::new(),
        running_tasks: BTreeMap::new(),
        challenge_queue: ChallengeQueue::start(runtime.client.clone()),
        challenges: BTreeMap::new(),
        exit_error: None,
    };
    daemon.start_poll(runtime.client.watch_ranges(daemon.ranges.clone()));
    daemon.push_future(drain_request.map(Event::DrainRequested));
    daemon.run_loop().await
}

impl<'a, H: WorkerHooks> Daemon<'a, H> {
    async fn run_loop(&mut self) -> Result<(), WorkerError> {
        let mut last_reason = None;
        loop {
            self.view.now = Instant::now();
            self.view.correction_ms = self.runtime.cpu_meter.get_total_ms();
            match plan_actions(&self.view) {
                WorkerPlan::Act(effects) => self.apply_effects(effects),
                WorkerPlan::Finished => return self.exit_error.take().map_or(Ok(()), Err),
                WorkerPlan::Wait(reason) => {
                    if last_reason.replace(reason) != Some(reason) {
                        tracing::debug!(?reason, task_count = self.view.tasks.len(), "waiting");
                    }
                    let has_sent = self.view.tasks.values().any(|state| state.last_send.is_some());
                    let is_urgent = has_sent || self.view.drain_deadline.is_some();
                    let interval = match is_urgent {
                        _ if is_holding_claims(&self.view) => self.view.block_interval / 4,
                        true => TICK_INTERVAL,
                        false => IDLE_TICK_INTERVAL,
                    };
                    let has_tick = is_urgent || self.view.has_unfinished_execution();
                    let mut next_event = tokio::select! {
                        event = self.futures.next() => event,
                        () = tokio::time::sleep(interval), if has_tick => None,
                    };
                    // Planning is linear in the tasks, so it runs once for all events of a proportional time.
                    let delay =
                        Duration::from_millis(self.view.tasks.len() as u64 / TASKS_PER_PLANNING_MS);
                    let deadline = tokio::time::Instant::now() + delay;
                    while let Some(event) = next_event {
                        event.map(|event| self.handle_event(event)).transpose()?;
                        next_event = match tokio::time::Instant::now() < deadline {
                            true => timeout_at(deadline, self.futures.next()).await.ok().flatten(),
                            false => self.futures.next().now_or_never().flatten(),
                        };
                    }
                    if !self.view.may_have_queued_uploads() {
                        let cache = &self.runtime.results.cache;
                        cache.retain_results(|job| self.view.needs_result(job));
                    }
                    self.runtime.pool.set_background_preference(self.view.has_overdue_execution());
                    self.lend_late_cores();
                }
            }
        }
    }

    fn lend_late_cores(&mut self) {
        let Self { view, runtime, loan_meter, .. } = self;
        view.now = Instant::now();
        view.owners.clear();
        if view.tasks.values().any(|state| view.lends_core(state)) {
            let batches = BTreeSet::from_iter(view.tasks.keys().map(|id| id.0.batch));
            let find_entry = |batch| Some((batch, runtime.find_owner(batch)?));
            view.owners.extend(batches.into_iter().filter_map(find_entry));
        }
        runtime.apply_lending_order(loan_meter.compute_order(view));
    }

    fn push_future(&self, future: impl Future<Output = Event> + Send + 'a) {
        self.futures.push(future.map(Some).boxed());
    }

    fn start_poll(&self, mut watch: RangeWatch) {
        self.push_future(async move {
            let result = watch.wait_for_update().await;
            Event::Polled(watch, result)
        });
    }

    fn handle_event(&mut self, event: Event) -> Result<(), WorkerError> {
        match event {
            Event::Polled(watch, result) => {
                self.start_poll(watch);
                skip_outage(result)?.map(|update| self.apply_update(update)).transpose()?;
            }
            Event::Refreshed(result) => {
                self.view.is_refreshing = false;
                skip_outage(result)?.map(|update| self.apply_update(update)).transpose()?;
            }
            Event::Registered(result, corrections) => {
                (self.view.is_registering, self.view.is_version_checked) = (false, true);
                match result {
                    Ok(Some(height)) => self.view.registration_height = Some(height),
                    Ok(None) => self.runtime.cpu_meter.add_corrections(corrections),
                    Err(error @ WorkerError::RegistrationRefused(Refusal::KeyBarred(_))) => {
                        (self.view.is_barred, self.exit_error) = (true, Some(error));
                        self.challenges.clear();
                        self.start_drain(Some(BARRED_DRAIN_TIMEOUT));
                    }
                    Err(error) => return Err(error),
                }
            }
            Event::FetchedSpecs(result) => {
                self.view.is_fetching_specs = false;
                self.view.specs.extend(result?);
            }
            Event::FinishedTask(id, output) => {
                self.running_tasks.remove(&id);
                self.view.tasks.entry(id).and_modify(|state| {
                    (state.progress, state.finish_time) =
                        (Progress::Done(output), Some(Instant::now()))
                });
            }
            Event::Sent => self.view.active_send_count -= 1,
            Event::DrainRequested(timeout) => self.start_drain(timeout),
        }
        Ok(())
    }

    fn start_drain(&mut self, timeout: Option<Duration>) {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        (self.view.is_draining, self.view.drain_deadline) =
            (true, self.view.drain_deadline.or(deadline));
    }

    fn apply_update(&mut self, update: Verified<Vec<Vec<Row>>>) -> Result<(), ClientError> {
        // A refresh and the long poll can overtake one another.
        if update.height < self.view.height {
            return Ok(());
        }
        (self.view.height, self.view.read_time) = (update.height, Instant::now());
        self.view.has_read_rows = true;
        self.view.worker = decode_rows::<Workers>(&update.value[0])?.pop().map(|row| row.1);
        if !self.view.worker.as_ref().is_some_and(|worker| worker.is_shared) {
            self.runtime.cpu_meter.discard_corrections();
        }
        let mut rows = decode_rows::<Tasks>(&update.value[1])?;
        rows.extend(decode_rows::<GameTasks>(&update.value[2])?);
        let tasks = rows.into_iter().map(|((_, job, key), task)| ((job, key), task));
        let disputed_jobs = self.list_disputed_jobs();
        for (id, task) in self.view.replace_tasks(tasks) {
            if let Task::Execute { declared_ms, .. } = task {
                self.runtime.cpu_meter.refund_lease(id.0.batch, declared_ms);
            }
            self.running_tasks.remove(&id).inspect(|handle| handle.abort());
        }
        // A task that has changed has no send, and may need another claim.
        let tasks = &self.view.tasks;
        self.challenges
            .retain(|id, _| tasks.get(id).is_some_and(|state| state.last_send.is_some()));
        let remaining_jobs = self.list_disputed_jobs();
        for (&job, spec) in
            disputed_jobs.iter().filter(|(job, _)| !remaining_jobs.contains_key(job))
        {
            self.runtime.release_snapshots(job, spec);
        }
        Ok(())
    }

    fn list_disputed_jobs(&self) -> BTreeMap<JobId, Arc<JobSpec>> {
        let is_dispute = |id: &&TaskId| !matches!(id.1, TaskKey::Execute | TaskKey::Store);
        let jobs = self.view.tasks.keys().filter(is_dispute).map(|id| id.0);
        jobs.filter_map(|job| Some((job, self.view.specs.get(&job)?.clone()))).collect()
    }

    fn apply_effects(&mut self, effects: Vec<Effect>) {
        let (client, signer) = (&self.runtime.client, self.signer);
        let mut actions_by_attempt = BTreeMap::<u32, Vec<Action>>::new();
        let mut challenges = Vec::new();
        for effect in effects {
            match effect {
                Effect::Register(capacity) => {
                    if capacity.role == Role::Executor
                        && self.view.worker.as_ref().is_some_and(|worker| worker.is_suspended)
                    {
                        self.futures.push(log_exclusion(client, signer).map(|()| None).boxed());
                    }
                    self.view.is_registering = true;
                    let corrections = self.runtime.cpu_meter.take_corrections();
                    let version = self.hooks.get_machine_version();
                    let request =
                        register_worker(client, signer, capacity, version, corrections.clone());
                    self.push_future(request.map(|result| Event::Registered(result, corrections)));
                }
                Effect::Refresh => {
                    (self.view.is_refreshing, self.view.refresh_time) = (true, self.view.now);
                    self.push_future(client.read_ranges(self.ranges.clone()).map(Event::Refreshed));
                }
                Effect::FetchSpecs(jobs) => {
                    self.view.is_fetching_specs = true;
                    self.push_future(fetch_specs(client, jobs).map(Event::FetchedSpecs));
                }
                Effect::StartTask(id) => self.start_task(id),
                Effect::Send { tasks, action, attempt } => {
                    let record = self.view.create_send_record(attempt);
                    for &id in &tasks {
                        self.view.tasks.entry(id).and_modify(|state| {
                            let send_count = 1 + state.last_send.map_or(0, |old| old.send_count);
                            state.last_send = Some(SendRecord { send_count, ..record })
                        });
                    }
                    match attempt {
                        CHALLENGE_ATTEMPT => challenges.push((tasks[0], action)),
                        _ => actions_by_attempt.entry(attempt).or_default().push(action),
                    }
                }
            }
        }
        for (attempt, actions) in actions_by_attempt {
            self.view.active_send_count += 1;
            self.push_future(send_actions(client, signer, actions, attempt).map(|()| Event::Sent));
        }
        self.queue_challenges(challenges);
    }

    /// Skips those of `claims` that the queue is repeating already.
    fn queue_challenges(&mut self, mut claims: Vec<(TaskId, Action)>) {
        claims.retain(|(id, _)| !self.challenges.contains_key(id));
        let is_durable =
            self.view.capacity.as_ref().is_none_or(|capacity| capacity.role != Role::Watcher);
        let create_challenge = |(id, action): (TaskId, Action)| {
            let transaction = sign_idempotent_action(&self.runtime.client, self.signer, action);
            (id, Challenge { transaction, limit: self.view.specs[&id.0].limit, is_durable })
        };
        let (ids, challenges): (Vec<_>, _) = claims.into_iter().map(create_challenge).unzip();
        self.challenges
            .extend(ids.into_iter().zip(self.challenge_queue.push_challenges(challenges)));
    }

    fn start_task(&mut self, id: TaskId) {
        let state = self.view.tasks.get_mut(&id).expect("the planner starts only existing tasks");
        state.progress = Progress::Running;
        let (task, spec) = (state.task.clone(), self.view.specs[&id.0].clone());
        let (future, handle) =
            abortable(run_task(self.runtime, self.signer, self.hooks, id.0, spec, task));
        self.running_tasks.insert(id, handle);
        self.futures.push(async move { Some(Event::FinishedTask(id, future.await.ok()?)) }.boxed());
    }
}

/// Answers a task, in the pool's order if it is a lease.
pub(crate) async fn run_task(
    runtime: &Arc<WorkerRuntime>,
    signer: &Arc<Signer>,
    hooks: &impl WorkerHooks,
    job: JobId,
    spec: Arc<JobSpec>,
    task: Task,
) -> TaskOutput {
    let _progress = (runtime.progress.as_ref())
        .filter(|_| matches!(task, Task::Execute { .. }))
        .map(|directory| directory.retain_file(job));
    let run_attempts = || retry_task(runtime, signer, hooks, job, &spec, &task);
    match get_lease_rank(job, &task, &spec).map(|rank| runtime.map_lease_rank(rank)) {
        Some(rank) => runtime.run_in_background((job, &spec), rank, run_attempts).await,
        None => run_attempts().await,
    }
}

/// Retries a task until it succeeds, so that one failing job does not stop the others.
async fn retry_task(
    runtime: &Arc<WorkerRuntime>,
    signer: &Arc<Signer>,
    hooks: &impl WorkerHooks,
    job: JobId,
    spec: &Arc<JobSpec>,
    task: &Task,
) -> TaskOutput {
    let context = TaskContext {
        runtime: runtime.clone(),
        signer: signer.clone(),
        job,
        spec: spec.clone(),
        task: task.clone(),
        map_execution: None,
        inputs: Arc::default(),
    };
    loop {
        match hooks.perform_task(context.clone()).await {
            Ok(output) => return output,
            Err(error) => tracing::warn!(%job, %error, "task failed; retrying"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
