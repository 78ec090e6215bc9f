//! A void challenge keeps a lie from finality, and buys neither many replays nor a stall (W5).

use super::*;
use crate::schema::{FundedReplays, JobStates, ReplayCharges};
use crate::tests::{Fault, PLANTED_FAULT};
use gerdt_types::limits::UNINDEXED_CLAIM_COUNT;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Half of [`VERIFIER_BOND`] over the replay share of 300.00 of a job at [`SLOW_RATE`].
const FUNDED_REPLAY_COUNT: usize = 16;
const SLOW_RATE: u64 = 25;

/// How the two claims of a job compare with the truth. The verifier's becomes void.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Conflict {
    RightChallenge,
    /// The verifier claims first, and a liar challenges it.
    RightDefense,
    /// The verifier claims first, and a liar claims after the removal.
    RightFirstClaim,
    FalseChallenge,
}

#[derive(Debug, PartialEq)]
enum Violation {
    WrongPayout,
    /// More replays than the key's bond covers have confirmed an honest claim.
    FreeReplays,
    Stall,
    /// A job was aborted although the key's bond was not spent.
    NeedlessAbort,
}

impl Scenario {
    /// Leaves the verifier only [`KEY`].
    fn with_one_key() -> Self {
        let mut scenario = Self::new();
        scenario.register_key(SECOND_KEY, 0).unwrap();
        scenario
    }

    /// Creates one job for each of `conflicts`, and has [`KEY`] convicted on another.
    fn void_claims(&mut self, conflicts: &[Conflict]) -> Vec<JobId> {
        let ids = self.submit_jobs(SUBMITTER, conflicts.len(), &[WATCHER], Some(SLOW_RATE));
        for (&id, &conflict) in ids.iter().zip(conflicts) {
            match conflict {
                Conflict::RightChallenge => self.claim_as(get_sybil(1), id, false),
                Conflict::FalseChallenge => self.claim_as(EXECUTOR, id, true),
                _ => {}
            }
            self.check_job(KEY, id, conflict != Conflict::FalseChallenge);
            if conflict == Conflict::RightDefense {
                self.claim_as(get_sybil(1), id, false);
            }
        }
        self.convict_key();
        self.chain.advance_blocks(1);
        for (&id, _) in ids.iter().zip(conflicts).filter(|row| *row.1 == Conflict::RightFirstClaim)
        {
            self.claim_as(get_sybil(1), id, false);
        }
        ids
    }

    /// Ends a block in which validators attest every replay. Returns the jobs of those.
    fn serve_replays(&mut self) -> Vec<JobId> {
        let replays = self.chain.list_rows::<Replays>(&());
        for &((id, target), _) in &replays {
            let stride = self.chain.genesis.parameters.min_stride_steps;
            self.chain.certify_statement(&self.truth.replay_target(id, target, stride).unwrap());
        }
        self.chain.advance_blocks(1);
        replays.into_iter().map(|((id, _), _)| id).collect()
    }

    /// Lets the jobs of `conflicts` end without any worker.
    fn find_violation(&mut self, conflicts: &[Conflict]) -> Option<Violation> {
        self.chain.is_audited = false;
        let ids = self.void_claims(conflicts);
        let is_false = |id: &JobId| conflicts[id.index as usize] == Conflict::FalseChallenge;
        let lie_count = ids.iter().filter(|id| !is_false(id)).count() as u64;
        let start_height = (ids.iter().map(|id| self.chain.get_row::<Jobs>(id)))
            .filter_map(|job| job.verification_deadline_height.max(job.window_deadline_height))
            .max();
        // Each round of replays but the last convicts a liar.
        let round_blocks = self.chain.get_job_state(ids[0]).terms.replay_blocks + 3;
        let end_height = start_height.unwrap() + (lie_count + 2) * round_blocks;
        let mut confirmation_count = 0;
        while self.chain.get_row::<Batches>(&0).settled_count < ids.len() as u32 {
            if self.chain.height > end_height {
                return Some(Violation::Stall);
            }
            confirmation_count += self.serve_replays().iter().filter(|id| is_false(id)).count();
        }
        self.chain.assert_invariants();
        let jobs = self.chain.list_rows::<Jobs>(&0u32);
        let mut settlements = jobs.iter().filter_map(|(_, job)| job.settlement.as_ref());
        if settlements.any(|settlement| settlement.payout != PAYOUT) {
            Some(Violation::WrongPayout)
        } else if confirmation_count > FUNDED_REPLAY_COUNT {
            Some(Violation::FreeReplays)
        } else {
            let has_abort = jobs.iter().any(|(_, job)| job.status == JobStatus::Aborted);
            (has_abort && confirmation_count < FUNDED_REPLAY_COUNT)
                .then_some(Violation::NeedlessAbort)
        }
    }
}

fn create_random_conflicts(seed: u64) -> Vec<Conflict> {
    use Conflict::*;
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let false_percent = [0, 20, 50, 90, 100][random.random_range(0..5)];
    let create_conflict = |random: &mut ChaCha8Rng| match random.random_ratio(false_percent, 100) {
        true => FalseChallenge,
        false => [RightChallenge, RightDefense, RightFirstClaim][random.random_range(0..3)],
    };
    (0..random.random_range(1..80)).map(|_| create_conflict(&mut random)).collect()
}

#[test]
fn no_lie_is_final_beside_a_void_claim_and_every_job_ends() {
    let first_seed = read_setting("GERDT_SEED", 0);
    for seed in first_seed..first_seed + read_setting("GERDT_SEED_COUNT", 40) {
        let violation = Scenario::with_one_key().find_violation(&create_random_conflicts(seed));
        assert_eq!(violation, None, "GERDT_SEED={seed}");
    }
}

#[test]
fn random_conflicts_find_each_planted_fault() {
    for (fault, expected) in [
        (Fault::VoidChallengesAreIgnored, Violation::WrongPayout),
        (Fault::VoidChallengesReplayForFree, Violation::FreeReplays),
        (Fault::VoidChallengesNeverEnd, Violation::Stall),
    ] {
        PLANTED_FAULT.set(Some(fault));
        let mut violations = (0..40).filter_map(|seed| {
            Scenario::with_one_key().find_violation(&create_random_conflicts(seed))
        });
        assert_eq!(violations.next(), Some(expected), "{fault:?}");
    }
}

#[test]
fn a_verifier_that_challenges_every_honest_claim_and_never_returns_buys_only_its_bonds_replays() {
    let mut scenario = Scenario::with_one_key();
    assert_eq!(scenario.find_violation(&[Conflict::FalseChallenge; 200]), None);
    let chain = &mut scenario.chain;
    let (share, jobs) = (chain.get_terms().replay_share, chain.list_rows::<Jobs>(&0u32));
    let final_count = jobs.iter().filter(|(_, job)| job.status == JobStatus::Final).count();
    assert_eq!(final_count, FUNDED_REPLAY_COUNT);
    let (batch, executor) = (chain.get_row::<Batches>(&0), chain.get_account(EXECUTOR));
    assert_eq!((batch.escrow, batch.termination), (Amount::ZERO, None));
    assert_eq!(executor.slashed, Amount::ZERO);

    let earnings = (0..4).map(|index| chain.get_account(get_validator(index)).earnings);
    assert_eq!(earnings.sum::<Amount>(), Amount(share.0 * FUNDED_REPLAY_COUNT as u64));
    assert_eq!(chain.get_row::<ReplayCharges>(&(WATCHER, KEY)).reserved, Amount::ZERO);
    chain.advance_blocks(chain.genesis.parameters.retention_blocks + 1);
    // The final jobs still await their results (R8).
    assert_eq!(chain.list_rows::<JobStates>(&0u32).len(), final_count);
    assert!(chain.list_rows::<FundedReplays>(&()).is_empty());
    assert_eq!(chain.list_rows::<Traces>(&0u32).len(), 2 * final_count);
    assert_eq!(chain.get_account(EXECUTOR).bonded, Amount::ZERO);
    chain.assert_invariants();
}

#[test]
fn another_key_or_the_owners_extensions_finalize_a_job_beyond_the_bond() {
    let mut scenario = Scenario::with_one_key();
    let ids = scenario.void_claims(&[Conflict::FalseChallenge; FUNDED_REPLAY_COUNT + 3]);
    let &[.., extended_id, checked_id, aborted_id] = &ids[..] else { unreachable!() };
    for _ in 0..limits::MAX_EXTENSION_COUNT {
        let job = scenario.chain.get_row::<Jobs>(&extended_id);
        let deadline_height = job.window_deadline_height.unwrap();
        let extension = Action::ExtendWindow { job: extended_id, deadline_height };
        scenario.chain.apply_action(SUBMITTER, extension);
    }
    scenario.register_key(SECOND_KEY, 1).unwrap();
    scenario.check_job(SECOND_KEY, checked_id, true);
    scenario.register_key(SECOND_KEY, 0).unwrap();
    (0..400).for_each(|_| _ = scenario.serve_replays());
    for id in [extended_id, checked_id] {
        assert_eq!(scenario.wait_for_outcome(id), (true, true));
    }
    assert_eq!(scenario.chain.get_row::<Jobs>(&aborted_id).status, JobStatus::Aborted);
}

#[test]
fn an_abort_returns_any_number_of_bonds_once_and_deletes_the_result() {
    let mut scenario = Scenario::with_one_key();
    let charge =
        crate::void_challenges::ReplayCharge { spent: VERIFIER_BOND, ..Default::default() };
    scenario.chain.state.insert(ReplayCharges::encode_key(&(WATCHER, KEY)), encode(&charge));
    scenario.chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
    scenario.submit_jobs(SUBMITTER, 1, &[WATCHER], None);
    scenario.chain.advance_blocks(1);
    let trace = scenario.chain.create_trace(&scenario.truth);
    scenario.chain.apply_action(EXECUTOR, create_shard_claim(JOB, &trace, 4, 1));
    let accounts =
        Vec::from_iter((10..10 + 3 * UNINDEXED_CLAIM_COUNT as usize + 20).map(get_sybil));
    for &recipient in &accounts {
        let amount = Amount::from_units(1000);
        scenario.chain.apply_action(SUBMITTER, Action::Transfer { recipient, amount });
        scenario.claim_as(recipient, JOB, true);
    }
    scenario.check_job(KEY, JOB, false);
    scenario.claim_as(get_sybil(1), JOB, false);
    let (_, task) = scenario.chain.list_rows::<GameTasks>(&(EXECUTOR, JOB)).remove(1);
    let refutation = scenario.truth.play_game(JOB, &task, &scenario.lie, 4).unwrap();
    scenario.chain.apply_action(EXECUTOR, refutation);
    scenario.chain.apply_action(EXECUTOR, create_registration(Role::Executor, 0, 0));
    scenario.convict_key();
    let chain = &mut scenario.chain;
    let fee = chain.get_terms().execution_fee;
    chain.advance_blocks(chain.genesis.parameters.verification_blocks + 10);
    assert_eq!((chain.get_job().status, chain.get_job().settlement), (JobStatus::Aborted, None));
    assert!(accounts.iter().all(|&account| chain.get_account(account).bonded == Amount::ZERO));
    assert_eq!(chain.list_rows::<JobEncodings>(&JOB), []);
    assert_eq!(chain.get_account(EXECUTOR).earnings, fee);
    chain.advance_blocks(chain.genesis.parameters.retention_blocks);
    assert!(chain.find_job_state(JOB).is_none());
}

#[test]
fn a_challenge_that_became_void_under_version_6_is_replayed_after_the_activation() {
    let mut scenario = Scenario::with_one_key();
    std::sync::Arc::make_mut(&mut scenario.chain.genesis).protocol_version = 6;
    scenario.void_claims(&[Conflict::RightChallenge]);
    scenario.chain.activate_protocol(7);
    (0..400).for_each(|_| _ = scenario.serve_replays());
    assert_eq!(scenario.wait_for_outcome(JOB), (true, true));
}

#[test]
fn a_void_challenge_of_version_6_is_replayed_after_any_number_of_earlier_claims() {
    let mut scenario = Scenario::with_one_key();
    std::sync::Arc::make_mut(&mut scenario.chain.genesis).protocol_version = 6;
    scenario.submit_jobs(SUBMITTER, 1, &[WATCHER], Some(SLOW_RATE));
    for recipient in (10..10 + UNINDEXED_CLAIM_COUNT as usize).map(get_sybil) {
        let amount = Amount::from_units(1000);
        scenario.chain.apply_action(SUBMITTER, Action::Transfer { recipient, amount });
        scenario.claim_as(recipient, JOB, false);
    }
    scenario.check_job(KEY, JOB, true);
    scenario.convict_key();
    scenario.chain.advance_blocks(1);
    assert_eq!(scenario.chain.get_job().void_claim_count, 1);
    scenario.chain.activate_protocol(7);
    (0..400).for_each(|_| _ = scenario.serve_replays());
    assert_eq!(scenario.wait_for_outcome(JOB), (true, true));
}
