//! The daemon's decisions, as a pure function of its [`View`].
//!
//! Executors and watchers share every rule. They differ in the queue that the ledger feeds them
//! from, and in that a watcher's job becomes claimable only after the lease holder's claim (C5).
//! A challenge is not a separate decision: it is a claim whose trace differs from the leading one.

mod claim_groups;

use std::collections::BTreeMap;

use gerdt_types::limits::{MAX_LEASE_UPDATE_COUNT, MAX_QUERY_ROW_COUNT};
use gerdt_types::{Action, Height, JobId, Role, Task, TraceReference, Worker};

use crate::task::get_lease_rank;
use crate::view::{CHALLENGE_ATTEMPT, Progress, RESEND_ATTEMPT, TaskId, TaskState, View};
use crate::{Capacity, TaskOutput};
pub(crate) use claim_groups::is_holding_claims;

/// Further transactions wait and then share a request, so slow validators get fewer requests
/// instead of more. A challenge goes to the challenge queue instead (T3).
const MAX_ACTIVE_SEND_COUNT: usize = 4;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum WorkerPlan {
    Act(Vec<Effect>),
    Wait(WaitReason),
    /// The worker has drained.
    Finished,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    Register(Capacity),
    /// Read the worker's rows without waiting for a change.
    Refresh,
    FetchSpecs(Vec<JobId>),
    StartTask(TaskId),
    Send {
        tasks: Vec<TaskId>,
        action: Action,
        attempt: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WaitReason {
    Registration,
    JobSpecs,
    Computation,
    /// A transaction has been sent, and no verified state shows its effect yet.
    Inclusion,
    /// A watcher has executed jobs that their lease holders have not claimed (C5).
    LeaseHolders,
    NoTasks,
}

/// Decides what the worker does next.
pub(crate) fn plan_actions(view: &View) -> WorkerPlan {
    if view.drain_deadline.is_some_and(|deadline| view.now >= deadline) {
        return WorkerPlan::Finished;
    }
    let mut effects = Vec::from_iter(plan_registration(view));
    effects.extend(plan_spec_fetch(view));
    effects.extend(plan_task_starts(view));
    let sends = view.tasks.iter().filter_map(|(&id, state)| plan_send(view, id, state));
    effects.extend(claim_groups::group_claims(view, sends));
    effects.extend(view.needs_refresh().then_some(Effect::Refresh));
    effects.extend(plan_slot_release(view));
    effects.extend(plan_return(view));
    if !effects.is_empty() {
        return WorkerPlan::Act(effects);
    }
    match get_wait_reason(view) {
        WaitReason::NoTasks if view.is_draining && view.has_read_rows => WorkerPlan::Finished,
        reason => WorkerPlan::Wait(reason),
    }
}

/// Whether a registration is under way, or is saved in a state that the view has not reached.
fn is_registration_pending(view: &View) -> bool {
    view.is_registering || view.registration_height > Some(view.height)
}

fn plan_registration(view: &View) -> Option<Effect> {
    let capacity = view.capacity.as_ref().filter(|_| !is_registration_pending(view))?;
    let active_worker = view.worker.as_ref().filter(|worker| worker.slot_count > 0);
    if view.is_draining {
        return active_worker
            .map(|_| Effect::Register(Capacity { slot_count: 0, ..capacity.clone() }));
    }
    // Every start registers, because that is where the ledger checks the machine version.
    let is_required = view.registration_height.is_none()
        || active_worker.is_none_or(|worker| worker.is_suspended || needs_renewal(view, worker));
    is_required.then(|| Effect::Register(capacity.clone()))
}

/// Whether `worker` has something to tell the ledger, and can do so for free: that it is running
/// although a lease will be late, which spares it a suspension, or its measured time.
fn needs_renewal(view: &View, worker: &Worker) -> bool {
    // A registration covers the leases that become late within two renewal intervals.
    let covered_height = worker.registration_height + view.renewal_blocks / 2;
    let is_uncovered = |state: &TaskState| {
        view.find_overdue_height(state)
            .is_some_and(|height| (covered_height..=view.height).contains(&height))
    };
    let interval_ms = view.block_interval.as_millis() as u64 * view.renewal_blocks;
    view.height >= worker.registration_height + view.renewal_blocks
        && worker.used_slot_count > 0
        && (view.correction_ms >= interval_ms * u64::from(worker.core_count)
            || view.tasks.values().any(is_uncovered))
}

fn plan_spec_fetch(view: &View) -> Option<Effect> {
    if view.is_fetching_specs {
        return None;
    }
    let jobs = view.tasks.keys().map(|id| id.0).filter(|job| !view.specs.contains_key(job));
    let mut jobs = Vec::from_iter(jobs);
    jobs.dedup();
    (!jobs.is_empty()).then_some(Effect::FetchSpecs(jobs))
}

/// Starts moves, then executions in the order from which the ledger computed their deadlines.
fn plan_task_starts(view: &View) -> impl Iterator<Item = Effect> {
    let new_tasks = view.tasks.iter().filter(|(_, state)| state.progress == Progress::New);
    let mut starts = Vec::from_iter(new_tasks.filter_map(|(&id, state)| {
        let spec = view.specs.get(&id.0)?;
        Some((get_lease_rank(id.0, &state.task, spec), id))
    }));
    starts.sort_unstable();
    starts.into_iter().map(|(_, id)| Effect::StartTask(id))
}

fn plan_send(view: &View, id: TaskId, state: &TaskState) -> Option<Effect> {
    let mut attempt = view.get_due_attempt(state)?;
    let action = create_action(view, id.0, state)?;
    let is_challenge = is_challenge(&state.task, &action);
    let is_verifier = view.capacity.as_ref().is_some_and(|capacity| capacity.role == Role::Watcher);
    // A window waits for its verifiers (C6), so a watcher first tries a cheaper delivery.
    let is_saturated = view.active_send_count >= MAX_ACTIVE_SEND_COUNT;
    if is_challenge && (attempt > 0 || !is_verifier || is_saturated) {
        attempt = CHALLENGE_ATTEMPT;
    } else if is_verifier
        && (is_challenge || matches!(action, Action::Refute(_)))
        && !view.has_unfinished_execution()
    {
        // The last disputes end a batch. One first attempt in 30 would reach only censors.
        attempt = RESEND_ATTEMPT;
    }
    if !is_challenge && is_saturated {
        return None;
    }
    Some(Effect::Send { action, tasks: vec![id], attempt })
}

fn create_action(view: &View, job: JobId, state: &TaskState) -> Option<Action> {
    let Progress::Done(output) = &state.progress else { return None };
    match (output, &state.task) {
        (TaskOutput::Action(action), _) => Some(action.clone()),
        // No bond is posted before the ledger has checked this binary's machine version.
        (
            TaskOutput::Trace(trace, shards),
            Task::Execute { is_claimable: true, leading_trace, .. },
        ) if view.is_version_checked && !view.is_barred => {
            let trace = match leading_trace.filter(|digest| *digest == trace.compute_digest()) {
                Some(digest) => TraceReference::Digest(digest),
                None => TraceReference::Full(trace.clone()),
            };
            Some(Action::Claim { job, trace, shards: *shards })
        }
        _ => None,
    }
}

/// A claim is sent in full only if its trace is not the leading one.
fn is_challenge(task: &Task, action: &Action) -> bool {
    matches!(task, Task::Execute { leading_trace: Some(_), .. })
        && matches!(action, Action::Claim { trace: TraceReference::Full(_), .. })
}

/// Limits how far a watcher runs ahead of the executors. Each poll proves all of its tasks, so
/// without a limit a batch's cost is quadratic in its size (journal/block-execution.md).
const MAX_RELEASED_JOBS_PER_SLOT: u32 = 2;
/// With its slots and uploads, all of its tasks then fit the reply to one query.
const MAX_RELEASED_JOB_COUNT: u32 = MAX_QUERY_ROW_COUNT as u32 / 2;

/// Frees the slots of executed jobs that may not be claimed yet, so that a slow lease holder does
/// not idle the watcher. A claim frees its slot without this extra transaction, so the release
/// waits until the remaining backlog is short, or a lease is on its way to expiry.
fn plan_slot_release(view: &View) -> Vec<Effect> {
    let Some(capacity) = &view.capacity else { return Vec::new() };
    let (mut tasks, mut attempt, mut backlog_count) = (Vec::new(), 0, 0);
    let (mut is_expiring, mut released_count) = (false, 0);
    for (&id, state) in &view.tasks {
        let Task::Execute { assigned_height, is_claimable, occupies_slot, .. } = state.task else {
            continue;
        };
        released_count += u32::from(!occupies_slot);
        if !matches!(state.progress, Progress::Done(_)) {
            backlog_count += 1;
        } else if occupies_slot
            && !is_claimable
            && let Some(due_attempt) = view.get_due_attempt(state)
        {
            tasks.push(id);
            attempt = attempt.max(due_attempt);
            is_expiring |= view.height >= assigned_height + view.renewal_blocks;
        }
    }
    let min_backlog_count = tasks.len().max(2 * capacity.core_count as usize);
    let needs_jobs = backlog_count <= min_backlog_count
        && released_count
            < MAX_RELEASED_JOB_COUNT.min(MAX_RELEASED_JOBS_PER_SLOT * capacity.slot_count);
    if !(needs_jobs || is_expiring) {
        return Vec::new();
    }
    create_lease_updates(&tasks, attempt, |jobs| Action::ReleaseSlots { jobs })
}

fn create_lease_updates(
    tasks: &[TaskId],
    attempt: u32,
    create_action: impl Fn(Vec<JobId>) -> Action,
) -> Vec<Effect> {
    let create_effect = |tasks: &[TaskId]| {
        let action = create_action(tasks.iter().map(|id| id.0).collect());
        Effect::Send { tasks: tasks.into(), action, attempt }
    };
    tasks.chunks(MAX_LEASE_UPDATE_COUNT).map(create_effect).collect()
}

/// The blocks before the end of a drain at which every remaining lease is returned.
const RETURN_MARGIN_BLOCKS: Height = 8;

/// Returns the leases that this worker will not finish in time, so that others get them at once: those
/// that outlast its drain, and those that are overdue while they wait on a shared worker.
pub(crate) fn plan_return(view: &View) -> Vec<Effect> {
    let Some(capacity) = &view.capacity else { return Vec::new() };
    let is_shared = view.worker.as_ref().is_some_and(|worker| worker.is_shared);
    let end_height = (view.drain_deadline)
        .map(|deadline| view.estimate_height(deadline).saturating_sub(RETURN_MARGIN_BLOCKS));
    if !is_shared && end_height.is_none() {
        return Vec::new();
    }
    let mut leases = Vec::from_iter(view.tasks.iter().filter_map(|(&id, state)| {
        let Task::Execute { assigned_height, late_height, declared_ms, is_claimable, .. } =
            state.task
        else {
            return None;
        };
        let run_blocks = declared_ms / view.block_interval.as_millis().max(1) as u64;
        let is_done = matches!(state.progress, Progress::Done(_));
        let finish_height = if is_done { 0 } else { assigned_height + run_blocks };
        (!is_done || !is_claimable || view.is_barred).then_some((
            is_done,
            assigned_height,
            late_height,
            id,
            finish_height,
        ))
    }));
    leases.sort_unstable();
    let (mut tasks, mut attempt) = (Vec::new(), 0);
    // The leases that are on time, and each owner's lending ones, have the cores in turn.
    let mut lease_counts = BTreeMap::<_, u32>::new();
    for (.., id, finish_height) in leases {
        let state = &view.tasks[&id];
        let group = view.lends_core(state).then(|| view.find_owner(id.0));
        let lease_count = lease_counts.entry(group).or_default();
        *lease_count += 1;
        let finish_height = finish_height.max(view.estimate_height(view.now));
        if (view.is_barred
            || end_height.is_some_and(|height| finish_height >= height)
            || (is_shared && *lease_count > capacity.core_count && view.is_overdue(state)))
            && let Some(due_attempt) = view.get_due_attempt(state)
        {
            tasks.push(id);
            attempt = attempt.max(due_attempt);
        }
    }
    let observed_height = view.height;
    create_lease_updates(&tasks, attempt, |jobs| Action::ReturnLeases { jobs, observed_height })
}

fn get_wait_reason(view: &View) -> WaitReason {
    let has_task = |predicate: fn(&TaskState) -> bool| view.tasks.values().any(predicate);
    if is_registration_pending(view) {
        WaitReason::Registration
    } else if view.tasks.is_empty() {
        WaitReason::NoTasks
    } else if has_task(|state| state.progress == Progress::New) {
        WaitReason::JobSpecs
    } else if has_task(|state| state.progress == Progress::Running) {
        WaitReason::Computation
    } else if view.active_send_count > 0 || has_task(|state| state.last_send.is_some()) {
        WaitReason::Inclusion
    } else {
        WaitReason::LeaseHolders
    }
}

#[cfg(test)]
pub(crate) mod tests;
