use gerdt_engine::workloads::Workload;
use gerdt_types::*;
use gerdt_vm::{Status, TerminalState};

use super::*;
use crate::view::{SendRecord, TICK_INTERVAL};

const CAPACITY: Capacity = Capacity {
    role: Role::Watcher,
    slot_count: 16,
    core_count: 1,
    owners: std::collections::BTreeSet::new(),
};
pub(crate) const PAIRING: game::Pairing = game::Pairing {
    claim: 1,
    opponent: 0,
    opponent_worker: PublicKey([1; 32]),
    interval: Interval { start: 0, end: 100 },
};

fn create_task_id(index: u32) -> TaskId {
    (JobId { batch: 0, index }, TaskKey::Execute)
}

fn create_lease(assigned_height: Height, is_claimable: bool, leading_trace: Option<Hash>) -> Task {
    let (late_height, declared_ms) = (assigned_height + 1000, 40_000);
    Task::Execute {
        assigned_height,
        late_height,
        declared_ms,
        is_claimable,
        occupies_slot: true,
        leading_trace,
    }
}

fn create_trace() -> Box<Trace> {
    let terminal_state = TerminalState {
        status: Status::Halted,
        step_count: 100,
        payout: 5,
        result_root: Hash([1; 32]),
        result_bytes: 0,
        machine_hash: Hash([2; 32]),
    };
    Box::new(Trace { checkpoints: Vec::new(), terminal_state })
}

/// Returns the view of a registered worker whose job `index` has `tasks[index]`.
pub(crate) fn create_view(tasks: impl IntoIterator<Item = Task>) -> View {
    let mut view = View::new(Some(CAPACITY), &Parameters::default());
    view.registration_height = Some(0);
    (view.is_version_checked, view.has_read_rows) = (true, true);
    view.worker = Some(Worker {
        account: PublicKey([3; 32]),
        role: CAPACITY.role,
        slot_count: CAPACITY.slot_count,
        used_slot_count: 0,
        core_count: CAPACITY.core_count,
        backlog_steps: 0,
        last_lease_height: 0,
        is_suspended: false,
        registration_height: 0,
        is_shared: false,
    });
    view.replace_tasks((0..).map(create_task_id).zip(tasks));
    for &(job, _) in view.tasks.keys() {
        let workload = Workload { steps: 1_000_000 << job.index, ..Workload::default() };
        let spec = workload.create_job_spec("job".into(), "payee".into(), Amount(9));
        view.specs.insert(job, JobSpec { expected_steps: workload.steps, ..spec }.into());
    }
    view
}

fn get_task_mut(view: &mut View, index: u32) -> &mut TaskState {
    view.tasks.get_mut(&create_task_id(index)).unwrap()
}

fn finish_execution(view: &mut View, index: u32) {
    get_task_mut(view, index).progress = Progress::Done(TaskOutput::Trace(create_trace(), None));
}

fn create_claim_plan(trace: TraceReference, attempt: u32) -> WorkerPlan {
    let id = create_task_id(0);
    let action = Action::Claim { job: id.0, trace, shards: None };
    WorkerPlan::Act(vec![Effect::Send { tasks: vec![id], action, attempt }])
}

#[test]
fn restarted_worker_claims_nothing_before_its_registration_is_accepted() {
    let mut view = create_view([create_lease(1, true, None)]);
    finish_execution(&mut view, 0);
    (view.registration_height, view.is_version_checked) = (None, false);
    assert_eq!(plan_actions(&view), WorkerPlan::Act(vec![Effect::Register(CAPACITY)]));
    view.is_registering = true;
    assert_eq!(plan_actions(&view), WorkerPlan::Wait(WaitReason::Registration));
}

/// Returns the view of a worker that runs the first of `lease_count` leases. All are overdue at 963.
fn create_busy_view(lease_count: u32) -> View {
    let mut view = create_view((0..lease_count).map(|_| create_lease(1, true, None)));
    view.tasks.values_mut().for_each(|state| state.progress = Progress::Running);
    view.worker.as_mut().unwrap().used_slot_count = lease_count;
    view.now = view.read_time;
    view
}

fn create_return(indexes: std::ops::Range<u32>, observed_height: Height) -> Vec<Effect> {
    let tasks = Vec::from_iter(indexes.map(create_task_id));
    let action =
        Action::ReturnLeases { jobs: tasks.iter().map(|id| id.0).collect(), observed_height };
    vec![Effect::Send { tasks, action, attempt: 0 }]
}

#[test]
fn worker_renews_its_registration_once_before_a_lease_is_late() {
    let mut view = create_busy_view(1);
    view.now += view.block_interval * 962;
    assert_eq!(plan_actions(&view), WorkerPlan::Wait(WaitReason::Computation));
    view.now += view.block_interval;
    assert_eq!(plan_actions(&view), WorkerPlan::Act(vec![Effect::Refresh]));
    (view.height, view.read_time) = (963, view.now);
    assert_eq!(plan_actions(&view), WorkerPlan::Act(vec![Effect::Register(CAPACITY)]));
    (view.height, view.worker.as_mut().unwrap().registration_height) = (2000, 965);
    assert_eq!(plan_actions(&view), WorkerPlan::Wait(WaitReason::Computation));
}

/// The renewal interval is 38 blocks, or 15.2 s.
#[test]
fn worker_reports_its_measured_time_only_if_that_is_large_and_free() {
    for (correction_ms, height, lease_count, expected) in [
        (15_200, 38, 1, true),
        (15_199, 38, 1, false),
        (15_200, 37, 1, false),
        (15_200, 38, 0, false),
    ] {
        let mut view = create_busy_view(lease_count);
        (view.correction_ms, view.height) = (correction_ms, height);
        assert_eq!(plan_registration(&view).is_some(), expected);
    }
}

#[test]
fn shared_worker_returns_the_overdue_leases_that_it_has_not_started() {
    for (is_shared, height, expected) in
        [(true, 963, create_return(1..3, 963)), (true, 962, vec![]), (false, 963, vec![])]
    {
        let mut view = create_busy_view(3);
        (view.worker.as_mut().unwrap().is_shared, view.height) = (is_shared, height);
        assert_eq!(plan_return(&view), expected);
    }
}

#[test]
fn barred_key_claims_nothing_and_returns_every_lease() {
    let mut view = create_busy_view(2);
    finish_execution(&mut view, 1);
    view.worker.as_mut().unwrap().slot_count = 0;
    (view.is_barred, view.is_draining) = (true, true);
    view.drain_deadline = Some(view.now + view.block_interval * 1000);
    assert_eq!(plan_actions(&view), WorkerPlan::Act(create_return(0..2, 0)));
}

/// Each lease is declared as 100 blocks.
#[test]
fn drain_with_a_timeout_returns_the_leases_that_would_outlast_it() {
    let mut view = create_busy_view(2);
    view.drain_deadline = Some(view.now + view.block_interval * 109);
    assert_eq!(plan_return(&view), create_return(0..2, 0));
    view.drain_deadline = Some(view.now + view.block_interval * 110);
    assert_eq!(plan_return(&view), []);
    finish_execution(&mut view, 0);
    view.now += view.block_interval * 102;
    assert_eq!(plan_return(&view), create_return(1..2, 0));
    view.now += view.block_interval * 8;
    assert_eq!(plan_actions(&view), WorkerPlan::Finished);
}

#[test]
fn suspended_worker_registers_once() {
    let mut view = create_view([]);
    assert_eq!(plan_actions(&view), WorkerPlan::Wait(WaitReason::NoTasks));
    view.worker.as_mut().unwrap().is_suspended = true;
    assert_eq!(plan_actions(&view), WorkerPlan::Act(vec![Effect::Register(CAPACITY)]));
    view.registration_height = Some(view.height + 1);
    assert_eq!(plan_actions(&view), WorkerPlan::Wait(WaitReason::Registration));
}

#[test]
fn moves_start_first_then_leases_by_height_and_length() {
    let [early, late] = [1, 2].map(|height| create_lease(height, true, None));
    let view = create_view([early.clone(), early, late, Task::Play(PAIRING)]);
    let expected = [3, 1, 0, 2].map(|index| Effect::StartTask(create_task_id(index)));
    assert_eq!(plan_actions(&view), WorkerPlan::Act(expected.into()));
}

#[test]
fn task_waits_for_its_spec() {
    let mut view = create_view([create_lease(1, true, None)]);
    view.specs.clear();
    assert_eq!(
        plan_actions(&view),
        WorkerPlan::Act(vec![Effect::FetchSpecs(vec![create_task_id(0).0])])
    );
    view.is_fetching_specs = true;
    assert_eq!(plan_actions(&view), WorkerPlan::Wait(WaitReason::JobSpecs));
}

#[test]
fn claim_names_the_leading_trace_only_if_it_is_equal() {
    let digest = create_trace().compute_digest();
    for (leading_trace, expected, attempt) in [
        (Some(digest), TraceReference::Digest(digest), 0),
        (Some(Hash([9; 32])), TraceReference::Full(create_trace()), 1),
        (None, TraceReference::Full(create_trace()), 0),
    ] {
        let mut view = create_view([create_lease(1, true, leading_trace)]);
        finish_execution(&mut view, 0);
        assert_eq!(plan_actions(&view), create_claim_plan(expected, attempt));
    }
}

#[test]
fn only_a_challenge_goes_to_all_validators() {
    let other_trace = Some(Hash([9; 32]));
    for (role, leading_trace, expected_attempts) in [
        (Role::Executor, None, [0, 1, 1]),
        (Role::Executor, other_trace, [CHALLENGE_ATTEMPT; 3]),
        (Role::Watcher, other_trace, [1, CHALLENGE_ATTEMPT, CHALLENGE_ATTEMPT]),
    ] {
        let mut view = create_view([create_lease(1, true, leading_trace)]);
        view.capacity = Some(Capacity { role, ..CAPACITY });
        finish_execution(&mut view, 0);
        for attempt in expected_attempts {
            let expected = create_claim_plan(TraceReference::Full(create_trace()), attempt);
            assert_eq!(plan_actions(&view), expected);
            get_task_mut(&mut view, 0).last_send = Some(view.create_send_record(attempt));
            view.now += view.block_interval * 8;
            (view.height, view.read_time) = (view.height + 8, view.now);
        }
    }
}

#[test]
fn busy_watcher_first_sends_a_challenge_like_any_claim() {
    let mut view = create_view(vec![create_lease(1, true, Some(Hash([9; 32]))); 2]);
    finish_execution(&mut view, 0);
    get_task_mut(&mut view, 1).progress = Progress::Running;
    assert_eq!(plan_actions(&view), create_claim_plan(TraceReference::Full(create_trace()), 0));
}

#[test]
fn slow_ledger_is_read_again_only_when_a_resend_can_be_due() {
    let mut view = create_view([create_lease(1, true, None)]);
    finish_execution(&mut view, 0);
    view.now = view.read_time + view.block_interval * 3;
    get_task_mut(&mut view, 0).last_send = Some(view.create_send_record(0));
    view.now += view.block_interval * 20;
    (view.height, view.read_time) = (5, view.now);
    view.now += view.block_interval * 5;
    assert_eq!(plan_actions(&view), WorkerPlan::Wait(WaitReason::Inclusion));
    view.now += view.block_interval;
    assert_eq!(plan_actions(&view), WorkerPlan::Act(vec![Effect::Refresh]));
}

#[test]
fn result_is_kept_until_another_claim_has_its_trace() {
    let job = create_task_id(0).0;
    let digest = create_trace().compute_digest();
    for (leading_trace, expected) in
        [(None, true), (Some(Hash([9; 32])), true), (Some(digest), false)]
    {
        let mut view = create_view([create_lease(1, true, leading_trace)]);
        finish_execution(&mut view, 0);
        assert_eq!(view.needs_result(job), expected);
        view.replace_tasks([((job, TaskKey::Store), Task::Store { number: 0 })]);
        assert!(view.needs_result(job));
        view.replace_tasks([]);
        assert!(!view.needs_result(job));
    }
}

#[test]
fn only_a_challenge_exceeds_the_limit_on_active_sends() {
    let challenge = create_claim_plan(TraceReference::Full(create_trace()), CHALLENGE_ATTEMPT);
    for (leading_trace, expected) in
        [(None, WorkerPlan::Wait(WaitReason::Inclusion)), (Some(Hash([9; 32])), challenge)]
    {
        let mut view = create_view([create_lease(1, true, leading_trace)]);
        finish_execution(&mut view, 0);
        view.active_send_count = MAX_ACTIVE_SEND_COUNT;
        assert_eq!(plan_actions(&view), expected);
    }
}

#[test]
fn resend_needs_both_blocks_and_time() {
    let resend = || create_claim_plan(TraceReference::Full(create_trace()), 1);
    for (block_count, interval_count, expected) in [
        (7, 100, WorkerPlan::Wait(WaitReason::Inclusion)),
        (100, 7, WorkerPlan::Wait(WaitReason::Inclusion)),
        (8, 8, resend()),
    ] {
        let mut view = create_view([create_lease(1, true, None)]);
        finish_execution(&mut view, 0);
        let record =
            SendRecord { send_count: 1, attempt: 0, height: view.height, time: view.read_time };
        get_task_mut(&mut view, 0).last_send = Some(record);
        view.height += block_count;
        view.read_time += view.block_interval * interval_count;
        assert_eq!(plan_actions(&view), expected);
    }
}

#[test]
fn without_new_blocks_only_a_challenge_is_repeated() {
    for (leading_trace, attempt) in [(None, 0), (Some(Hash([9; 32])), CHALLENGE_ATTEMPT)] {
        let mut view = create_view([create_lease(1, true, leading_trace)]);
        finish_execution(&mut view, 0);
        let record = SendRecord { send_count: 1, attempt, height: view.height, time: view.now };
        get_task_mut(&mut view, 0).last_send = Some(record);
        assert_eq!(plan_actions(&view), WorkerPlan::Wait(WaitReason::Inclusion));
        view.now += std::time::Duration::from_millis(api::MAX_RESEND_INTERVAL_MS) - TICK_INTERVAL;
        let expected = match leading_trace {
            Some(_) => create_claim_plan(TraceReference::Full(create_trace()), attempt),
            None => WorkerPlan::Wait(WaitReason::Inclusion),
        };
        assert_eq!(plan_actions(&view), expected);
    }
}

#[test]
fn watcher_releases_slots_once_its_backlog_is_short() {
    let mut view = create_view(vec![create_lease(1, false, None); 4]);
    view.tasks.values_mut().for_each(|state| state.progress = Progress::Running);
    finish_execution(&mut view, 0);
    assert_eq!(plan_actions(&view), WorkerPlan::Wait(WaitReason::Computation));
    finish_execution(&mut view, 1);
    let tasks = vec![create_task_id(0), create_task_id(1)];
    let action = Action::ReleaseSlots { jobs: vec![tasks[0].0, tasks[1].0] };
    assert_eq!(
        plan_actions(&view),
        WorkerPlan::Act(vec![Effect::Send { tasks, action, attempt: 0 }])
    );
}

#[test]
fn watcher_far_ahead_of_the_executors_releases_only_expiring_slots() {
    let limit = MAX_RELEASED_JOBS_PER_SLOT as usize;
    for (released_count, is_expiring, expected) in
        [(limit - 1, false, true), (limit, false, false), (limit, true, true)]
    {
        let released = Task::Execute {
            assigned_height: 1,
            late_height: 1000,
            declared_ms: 1,
            is_claimable: false,
            occupies_slot: false,
            leading_trace: None,
        };
        let mut view = create_view(
            [vec![create_lease(1, false, None)], vec![released; released_count]].concat(),
        );
        view.capacity = Some(Capacity { slot_count: 1, ..CAPACITY });
        (0..=released_count).for_each(|index| finish_execution(&mut view, index as _));
        view.height = if is_expiring { 2 * view.renewal_blocks } else { 1 };
        assert_eq!(plan_slot_release(&view).len(), usize::from(expected));
    }
}

#[test]
fn busy_watcher_releases_a_slot_before_its_lease_expires() {
    let mut view = create_view(vec![create_lease(1, false, None); 8]);
    view.tasks.values_mut().for_each(|state| state.progress = Progress::Running);
    finish_execution(&mut view, 0);
    view.height = 2 * view.renewal_blocks;
    let tasks = vec![create_task_id(0)];
    let action = Action::ReleaseSlots { jobs: vec![tasks[0].0] };
    assert_eq!(
        plan_actions(&view),
        WorkerPlan::Act(vec![Effect::Send { tasks, action, attempt: 0 }])
    );
}

#[test]
fn update_keeps_a_finished_execution_and_cancels_a_deleted_one() {
    let mut view = create_view(vec![create_lease(1, false, None); 2]);
    finish_execution(&mut view, 0);
    get_task_mut(&mut view, 1).progress = Progress::Running;
    let cancelled_tasks = view.replace_tasks([(create_task_id(0), create_lease(1, true, None))]);
    assert_eq!(cancelled_tasks, [(create_task_id(1), create_lease(1, false, None))]);
    assert_eq!(view.specs.len(), 1);
    assert_eq!(plan_actions(&view), create_claim_plan(TraceReference::Full(create_trace()), 0));
}

#[test]
fn drain_deregisters_then_waits_for_the_last_task() {
    let mut view = create_view([create_lease(1, true, None)]);
    get_task_mut(&mut view, 0).progress = Progress::Running;
    view.is_draining = true;
    let expected = Effect::Register(Capacity { slot_count: 0, ..CAPACITY });
    assert_eq!(plan_actions(&view), WorkerPlan::Act(vec![expected]));
    view.worker.as_mut().unwrap().slot_count = 0;
    assert_eq!(plan_actions(&view), WorkerPlan::Wait(WaitReason::Computation));
    view.replace_tasks([]);
    assert_eq!(plan_actions(&view), WorkerPlan::Finished);
}

#[test]
fn worker_claims_while_it_repeats_a_refused_registration() {
    let mut view = create_view([create_lease(1, true, None)]);
    finish_execution(&mut view, 0);
    (view.is_registering, view.registration_height) = (true, None);
    assert_eq!(plan_actions(&view), create_claim_plan(TraceReference::Full(create_trace()), 0));
}

#[test]
fn drain_does_not_finish_before_the_first_read() {
    let mut view = View::new(Some(CAPACITY), &Parameters::default());
    view.is_draining = true;
    assert_eq!(plan_actions(&view), WorkerPlan::Wait(WaitReason::NoTasks));
    view.has_read_rows = true;
    assert_eq!(plan_actions(&view), WorkerPlan::Finished);
}

/// Returns the member counts of the transactions that are due, with 1 for a single claim.
fn list_group_sizes(view: &View) -> Vec<usize> {
    let WorkerPlan::Act(effects) = plan_actions(view) else { return Vec::new() };
    let get_size = |effect: &Effect| match effect {
        Effect::Send { tasks, action, .. } => {
            assert_eq!(action.get_members().len().max(1), tasks.len());
            assert!(get_encoded_length(action) < limits::MAX_TRANSACTION_BYTES - 512);
            Some(tasks.len())
        }
        _ => None,
    };
    effects.iter().filter_map(get_size).collect()
}

/// Returns a view in which each of `leading_traces` has a lease that has just been executed.
fn create_executed_view(leading_traces: &[Option<Hash>]) -> View {
    let mut view = create_view([]);
    let leases = leading_traces.iter().map(|digest| create_lease(1, true, *digest));
    view.replace_tasks((0..).map(create_task_id).zip(leases));
    view.is_fetching_specs = true;
    for index in 0..leading_traces.len() as u32 {
        finish_execution(&mut view, index);
        get_task_mut(&mut view, index).finish_time = Some(view.now);
    }
    view
}

#[test]
fn claims_share_transactions_up_to_the_limits_but_a_challenge_has_its_own() {
    let digests = [None, Some(create_trace().compute_digest()), Some(Hash([9; 32])), None];
    assert_eq!(list_group_sizes(&create_executed_view(&digests)), [1, 3]);
    assert_eq!(list_group_sizes(&create_executed_view(&[None; 258])), [256, 2]);
    let mut view = create_executed_view(&[None; 5]);
    let trace = Box::new(Trace { checkpoints: vec![Hash([0; 32]); 1023], ..*create_trace() });
    for state in view.tasks.values_mut() {
        state.progress = Progress::Done(TaskOutput::Trace(trace.clone(), None));
    }
    assert_eq!(list_group_sizes(&view), [3, 2]);
}

#[test]
fn claims_wait_half_a_block_for_a_short_job_and_a_challenge_never() {
    for (run_ms, wait_ms, expected) in
        [(200, 199, &[1][..]), (200, 200, &[1, 2]), (201, 0, &[1, 2])]
    {
        let mut view = create_executed_view(&[None, None, Some(Hash([9; 32])), None]);
        let state = get_task_mut(&mut view, 3);
        let Task::Execute { declared_ms, .. } = &mut state.task else { unreachable!() };
        (*declared_ms, state.progress, state.finish_time) = (run_ms, Progress::Running, None);
        view.now += std::time::Duration::from_millis(wait_ms);
        assert_eq!(list_group_sizes(&view), expected);
    }
}

#[test]
fn a_claim_that_two_groups_have_not_delivered_is_sent_alone() {
    let mut view = create_executed_view(&[None; 6]);
    for (index, send_count) in [(0, 1), (1, 1), (2, 2), (3, 2)] {
        let record = SendRecord { send_count, ..view.create_send_record(0) };
        get_task_mut(&mut view, index).last_send = Some(record);
    }
    view.height += 100;
    view.read_time += view.block_interval * 100;
    assert_eq!(list_group_sizes(&view), [1, 1, 2, 2]);
}
