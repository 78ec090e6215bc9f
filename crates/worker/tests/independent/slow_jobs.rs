//! [`JOB`] exceeds its checking time on a watcher's only core, and [`NEXT_JOB`] is queued behind it.

use std::sync::atomic::AtomicBool;

use super::slow_disk::read_run_queue_time;
use super::*;

const NEXT_JOB: JobId = JobId { index: 1, ..JOB };

pub const ENDLESS_STEP_COUNT: u64 = 1 << 42;

/// Starts a chain with `N` jobs, each with a checking time of one block. A job with a step count
/// loops for that many steps in a program of its own.
pub async fn submit_jobs<const N: usize>(step_counts: [Option<u64>; N]) -> Fixture {
    let mut genesis = create_genesis();
    genesis.parameters.steps_per_block = 1 << 40;
    let fixture = Fixture::start_with_genesis(genesis).await;
    let mut specs: [_; N] =
        std::array::from_fn(|index| fixture.create_spec(index as u32, SELECTED_BENEFICIARY));
    for (index, spec) in specs.iter_mut().enumerate() {
        let Some(step_count) = step_counts[index] else { continue };
        let (program, upload) = create_upload(build_elf(&vec![jal(ZERO, 0); index + 1], &[]));
        fixture.apply_actions(OWNER, [upload]);
        (spec.program, spec.step_limit) = (program, step_count);
    }
    fixture.apply_actions(OWNER, create_batch_actions(0, &specs));
    fixture
}

/// Advances to the last block of the window of [`NEXT_JOB`], and returns whether it is extended.
/// An extension of [`JOB`] counts too, unless that job is claimed.
async fn is_next_job_extended(fixture: &Fixture, watcher: &mut RunningWatcher) -> bool {
    let chain = &fixture.network.chain;
    let deadline_height = fixture.get_job(NEXT_JOB).window_deadline_height.unwrap();
    while chain.lock().get_height() + 1 < deadline_height {
        chain.lock().produce_block();
    }
    // Those blocks have included any extension that was sent earlier.
    if fixture.get_job(NEXT_JOB).window_deadline_height != Some(deadline_height) {
        return true;
    }
    let check = async {
        watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
        // Five more polls pass.
        tokio::time::sleep(Duration::from_secs(1)).await;
    };
    let is_slow_job_claimed = fixture.get_job(JOB).claim_count > 0;
    let is_extension = |action: &Action| match action {
        Action::ExtendWindow { job, .. } => *job != JOB || !is_slow_job_claimed,
        _ => false,
    };
    tokio::select! {
        () = check => false,
        () = fixture.include_next(is_extension) => true,
    }
}

#[tokio::test]
async fn an_unclaimed_slow_job_costs_no_extension_of_a_fast_one() {
    let fixture = submit_jobs([Some(ENDLESS_STEP_COUNT), None]).await;
    let mut watcher = fixture.start_watcher(&[]).await;
    fixture.claim_payout(NEXT_JOB, 42);
    // No extension is due at this height, at which the window assumes the fast job to start.
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
    assert!(!is_next_job_extended(&fixture, &mut watcher).await);
}

#[tokio::test]
async fn a_claimed_slow_job_costs_no_extension_of_a_fast_one() {
    let fixture = submit_jobs([Some(ENDLESS_STEP_COUNT), None]).await;
    [JOB, NEXT_JOB].into_iter().for_each(|job| fixture.claim_payout(job, 42));
    let has_started = create_start_flag(&fixture, NEXT_JOB);
    let mut watcher = fixture.start_watcher(&[]).await;
    // Only this thread decides when the job starts. The limit is ten polls.
    let (start_time, start_run_queue_time) = (std::time::Instant::now(), read_run_queue_time());
    wait_until(|| has_started.load(Ordering::Relaxed)).await;
    let delay = start_time.elapsed().saturating_sub(read_run_queue_time() - start_run_queue_time);
    assert!(delay <= Duration::from_secs(2), "NEXT_JOB started after {delay:?}");
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
    assert!(!is_next_job_extended(&fixture, &mut watcher).await);
}

#[tokio::test]
async fn a_slow_job_continues_beside_the_next_one() {
    let fixture = submit_jobs([Some(1 << 32), Some(ENDLESS_STEP_COUNT)]).await;
    let has_next_job_started = create_start_flag(&fixture, NEXT_JOB);
    fixture.claim_payout(NEXT_JOB, 42);
    let mut watcher = fixture.start_watcher(&[]).await;
    wait_until(|| has_next_job_started.load(Ordering::Relaxed)).await;
    fixture.claim_payout(JOB, 7);
    watcher.wait_for_coverage(|coverage| coverage.challenged_count == 1).await;
}

/// Returns a flag that is set when `job` reads its program. A prefetch, which reads several, fails.
fn create_start_flag(fixture: &Fixture, job: JobId) -> Arc<AtomicBool> {
    let spec = fixture.network.chain.lock().get_state().get_row::<JobSpecs>(&job);
    let key = Programs::encode_key(&spec.unwrap().unwrap().program);
    let has_started = Arc::new(AtomicBool::new(false));
    let flag = has_started.clone();
    fixture.network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        if query.ranges.iter().filter(|range| range.start[0] == Programs::ID).count() > 1 {
            return Vec::new();
        }
        flag.fetch_or(query.ranges.iter().any(|range| range.contains(&key)), Ordering::Relaxed);
        encode(&chain.create_reply(chain.get_height(), query))
    })));
    has_started
}

#[tokio::test]
async fn a_second_slow_job_lets_the_next_one_start_once_the_first_has_ended() {
    let fixture = submit_jobs([Some(ENDLESS_STEP_COUNT), Some(ENDLESS_STEP_COUNT), None]).await;
    let has_started = create_start_flag(&fixture, NEXT_JOB);
    (0..3).for_each(|index| fixture.claim_payout(JobId { index, ..JOB }, 42));
    let mut watcher = fixture.start_watcher(&[]).await;
    wait_until(|| has_started.load(Ordering::Relaxed)).await;
    fixture.settle_job(JOB);
    assert!(fixture.get_job(NEXT_JOB).settlement.is_none());
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
}

#[tokio::test]
async fn successive_short_jobs_do_not_starve_a_claimed_slow_job() {
    const JOB_COUNT: u32 = 255;
    let fixture = submit_jobs([Some(1 << 33)]).await;
    let (role, machine_version) = (Role::Executor, gerdt_vm::MACHINE_VERSION);
    let action = Action::RegisterWorker(Registration::new(role, 256, 256, machine_version));
    fixture.apply_actions(EXECUTOR, [action]);
    // Together they have four times the steps of `JOB`.
    let (program, step_limit) = (hash_program(&build_elf(&[jal(ZERO, 0)], &[])), 1 << 27);
    let specs = (0..JOB_COUNT).map(|index| JobSpec {
        program,
        step_limit,
        ..fixture.create_spec(index, SELECTED_BENEFICIARY)
    });
    fixture.apply_actions(OWNER, create_batch_actions(1, &Vec::from_iter(specs)));
    let late_jobs = Vec::from_iter((0..JOB_COUNT).map(|index| JobId { batch: 1, index }));
    let claims = late_jobs.iter().chain([&JOB]).map(|&job| fixture.create_claim(job, 42));
    fixture.apply_actions(EXECUTOR, Vec::from_iter(claims));
    // No job is late before the height at which its window assumes it to start.
    for _ in 0..4 {
        fixture.network.chain.lock().produce_block();
    }
    assert!(late_jobs.iter().chain([&JOB]).all(|&job| fixture.get_job(job).claim_count == 1));
    let _watcher = fixture.start_watcher(&[]).await;
    wait_until(|| fixture.get_trace_path(JOB).exists()).await;
    let executed_count =
        late_jobs.iter().filter(|&&job| fixture.get_trace_path(job).exists()).count();
    assert!(executed_count < late_jobs.len() / 2, "JOB has waited for {executed_count} late jobs");
}

#[tokio::test]
async fn a_later_job_starts_first_if_its_window_assumes_that() {
    let fixture = submit_jobs([Some(ENDLESS_STEP_COUNT); 2]).await;
    let abort_first_job = |batch| {
        fixture.apply_actions(OWNER, [Action::AbortJobs { batch, first_index: 0, job_count: 1 }])
    };
    // The window of the third endless job allows 64 blocks for a job that is then aborted.
    let program = hash_program(&build_elf(&[jal(ZERO, 0)], &[]));
    let step_limit = limits::MAX_STEP_LIMIT;
    let specs = [
        JobSpec { expected_steps: step_limit, step_limit, ..fixture.create_spec(0, "other") },
        JobSpec {
            program,
            step_limit: ENDLESS_STEP_COUNT,
            ..fixture.create_spec(1, SELECTED_BENEFICIARY)
        },
    ];
    fixture.apply_actions(OWNER, create_batch_actions(1, &specs));
    abort_first_job(1);
    let has_started = create_start_flag(&fixture, NEXT_JOB);
    let mut watcher = fixture.start_watcher(&[]).await;
    wait_until(|| has_started.load(Ordering::Relaxed)).await;
    fixture.submit_batches(2..3, 1, SELECTED_BENEFICIARY);
    watcher.wait_for_coverage(|coverage| coverage.backlog_count == 4).await;
    abort_first_job(0);
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
}
