//! A verifier's bonds on jobs whose second verifier is offline, and its challenges of other jobs (S8).

use super::*;

const VERIFIER: AccountId = ACCOUNTS[0];

/// Submits jobs of another owner, whose second verifier, [`WATCHER`], has no worker.
fn submit_coverified_jobs(fleet: &mut Fleet, bonds: &[u64]) -> Vec<JobId> {
    let batch = fleet.submit_batch(EXECUTOR, bonds, &[VERIFIER, WATCHER], 1);
    fleet.run_blocks(1);
    (0..bonds.len() as u32).map(|index| JobId { batch, index }).collect()
}

/// [`EXECUTOR`] claims `payout` for such jobs, and [`VERIFIER`] confirms it.
fn confirm_coverified_jobs(fleet: &mut Fleet, bonds: &[u64], payout: u64) -> Vec<JobId> {
    let slot_count = bonds.len() as u32;
    fleet.chain.apply_action(EXECUTOR, create_registration(Role::Executor, slot_count, slot_count));
    let jobs = submit_coverified_jobs(fleet, bonds);
    for &job in &jobs {
        for account in [EXECUTOR, VERIFIER] {
            fleet.chain.apply_action(account, create_job_claim(job, payout));
        }
    }
    fleet.chain.apply_action(EXECUTOR, create_registration(Role::Executor, 0, 0));
    jobs
}

/// Runs a watcher of [`VERIFIER`], and returns the final payout of [`JOB`].
fn run_verifier(fleet: &mut Fleet) -> Option<u64> {
    fleet.start_worker(VERIFIER, Role::Watcher, 1, 3);
    fleet.run_blocks(TIMEOUT_BLOCKS);
    fleet.chain.get_job().settlement.map(|settlement| settlement.payout.0)
}

#[test]
#[should_panic(expected = "known issue offline-coverifier-locks-challenge-bond")]
fn confirmations_that_wait_for_another_verifier_prevent_no_challenge() {
    for bonds in [vec![LARGE_BOND; 8], vec![SMALL_BOND; 50], vec![5 * LARGE_BOND]] {
        let mut fleet = create_false_claim(&[5 * LARGE_BOND], &[VERIFIER]);
        confirm_coverified_jobs(&mut fleet, &bonds, RIGHT_PAYOUT);
        assert_eq!(
            run_verifier(&mut fleet),
            Some(RIGHT_PAYOUT),
            "known issue offline-coverifier-locks-challenge-bond"
        );
    }
}
