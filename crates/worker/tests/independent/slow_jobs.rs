//! [`JOB`] exceeds its checking time on a watcher's only core, and [`NEXT_JOB`] is queued behind it.

use std::sync::atomic::AtomicBool;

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
    tokio::select! {
        () = check => false,
        () = fixture.include_next(|action| matches!(action, Action::ExtendWindow { job: NEXT_JOB, .. })) => true,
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
    let mut watcher = fixture.start_watcher(&[]).await;
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
    assert!(!is_next_job_extended(&fixture, &mut watcher).await);
}

#[tokio::test]
#[should_panic(expected = "known issue slow-jobs-drain-watcher")]
async fn a_claimed_slow_job_costs_the_watcher_only_transaction_fees() {
    let fixture = submit_jobs([Some(ENDLESS_STEP_COUNT)]).await;
    fixture.claim_payout(JOB, 42);
    let _watcher = fixture.start_watcher(&[]).await;
    for _ in 0..limits::MAX_EXTENSION_COUNT {
        fixture.include_extension().await;
    }
    let cost = BALANCE - fixture.network.get_balance(create_signer(WATCHER).get_account());
    assert!(
        cost < Amount::from_units(1),
        "known issue slow-jobs-drain-watcher: it has paid {cost}"
    );
}

#[tokio::test]
async fn a_paused_job_resumes_when_it_is_claimed_or_the_other_job_ends() {
    for is_claimed in [true, false] {
        let fixture = submit_jobs([Some(1 << 32), Some(ENDLESS_STEP_COUNT)]).await;
        let has_next_job_started = create_start_flag(&fixture, NEXT_JOB);
        fixture.claim_payout(NEXT_JOB, 42);
        let mut watcher = fixture.start_watcher(&[]).await;
        wait_until(|| has_next_job_started.load(Ordering::Relaxed)).await;
        match is_claimed {
            true => fixture.claim_payout(JOB, 7),
            false => fixture.settle_job(NEXT_JOB),
        }
        watcher
            .wait_for_coverage(|coverage| coverage.checked_count + coverage.challenged_count == 1)
            .await;
    }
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
async fn a_paused_late_job_resumes_on_the_next_free_core() {
    let late_job = JobId { index: 2, ..JOB };
    let fixture = submit_jobs([ENDLESS_STEP_COUNT, ENDLESS_STEP_COUNT, 1 << 32].map(Some)).await;
    let has_started = create_start_flag(&fixture, late_job);
    [NEXT_JOB, late_job].into_iter().for_each(|job| fixture.claim_payout(job, 42));
    let mut watcher = fixture.start_watcher_with_threads(&[], 2).await;
    wait_until(|| has_started.load(Ordering::Relaxed)).await;
    fixture.claim_payout(JOB, 42);
    fixture.settle_job(NEXT_JOB);
    assert!([JOB, late_job].iter().all(|&job| fixture.get_job(job).settlement.is_none()));
    watcher.wait_for_coverage(|coverage| coverage.challenged_count == 1).await;
}
