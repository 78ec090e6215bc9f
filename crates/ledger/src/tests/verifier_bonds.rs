//! A verifier's bond (W1-W4), and that no lack of funds keeps its watcher from disagreeing (P10).

mod void_challenges;

use super::support::*;
use crate::schema::BarredKeys;

const KEY: WorkerId = get_worker(0);
const SECOND_KEY: WorkerId = get_worker(1);
const VERIFIER_BOND: Amount = Amount::from_units(10_000);

/// A chain on which [`WATCHER`] has no balance, and [`KEY`] and [`SECOND_KEY`] have posted its bonds.
struct Scenario {
    chain: TestChain,
    program: Hash,
    truth: History,
    lie: History,
}

impl Scenario {
    fn new() -> Self {
        let (mut chain, elf) = (TestChain::new(create_genesis(4)), create_result_program(300));
        chain.apply_action(SUBMITTER, create_upload(&elf));
        for owner in [SUBMITTER, get_sybil(0)] {
            let action = Action::AuthorizeSubmitter { submitter: owner, is_authorized: true };
            chain.apply_action(WATCHER, action);
        }
        chain.add_watcher(WATCHER, KEY);
        chain.add_watcher(WATCHER, SECOND_KEY);
        chain.empty_account(WATCHER);
        let program = hash_program(&elf);
        let truth = History::execute_job(&elf, &create_job_spec(0, program, 1000));
        Self { chain, program, lie: truth.forge_run(100, 300, 0), truth }
    }

    /// Submits jobs that any account may claim at once.
    fn submit_jobs(
        &mut self,
        owner: AccountId,
        job_count: usize,
        verifiers: &[AccountId],
        rate: Option<u64>,
    ) -> Vec<JobId> {
        let specs = (0..job_count).map(|index| create_job_spec(index, self.program, 1000));
        let batch = self.chain.list_rows::<Batches>(&()).len() as BatchNumber;
        self.chain.submit_rated_batch(owner, &Vec::from_iter(specs), verifiers, rate);
        let ids = Vec::from_iter((0..job_count as u32).map(|index| JobId { batch, index }));
        ids.iter().for_each(|&id| self.chain.open_claims(id));
        ids
    }

    fn create_claim(&self, id: JobId, is_right: bool) -> Action {
        create_claim(id, &self.chain.create_trace(if is_right { &self.truth } else { &self.lie }))
    }

    fn claim_as(&mut self, account: AccountId, id: JobId, is_right: bool) {
        self.chain.apply_action(account, self.create_claim(id, is_right));
    }

    #[track_caller]
    fn check_job(&mut self, key: WorkerId, id: JobId, is_right: bool) {
        let result = self.chain.submit_worker_action(WATCHER, key, self.create_claim(id, is_right));
        let classification = result.unwrap();
        assert_eq!(
            (classification.lane, classification.reserved_funds),
            (Lane::Claim, Amount::ZERO)
        );
    }

    /// Has `winner`, a key of `account` with the right trace, refute its opponent on the job `id`.
    fn win_game(&mut self, account: AccountId, winner: WorkerId, id: JobId) {
        let (_, task) = self.chain.list_rows::<GameTasks>(&(winner, id)).remove(0);
        let refutation = self.truth.play_game(id, &task, &self.lie, 4).unwrap();
        self.chain.submit_worker_action(account, winner, refutation).unwrap();
    }

    /// Convicts [`KEY`] of a false challenge on a new job, which it returns.
    fn convict_key(&mut self) -> JobId {
        let id = self.submit_jobs(SUBMITTER, 1, &[WATCHER], None)[0];
        self.claim_as(EXECUTOR, id, true);
        self.check_job(KEY, id, false);
        self.win_game(EXECUTOR, EXECUTOR, id);
        id
    }

    /// Waits until the job `id` has settled. Returns whether it is right, and whether it is verified.
    fn wait_for_outcome(&mut self, id: JobId) -> (bool, bool) {
        for _ in 0..1000 {
            if let Some(settlement) = self.chain.get_row::<Jobs>(&id).settlement {
                return (settlement.payout == PAYOUT, settlement.is_verified);
            }
            self.chain.advance_blocks(1);
        }
        panic!("job {id} is not settled at height {}", self.chain.height);
    }

    fn register_key(&mut self, key: WorkerId, slot_count: u32) -> Result<(), Refusal> {
        let registration = create_registration(Role::Watcher, slot_count, slot_count);
        self.chain.submit_worker_action(WATCHER, key, registration).map(drop)
    }

    fn fund_verifier(&mut self, amount: Amount) {
        self.chain.apply_action(SUBMITTER, Action::Transfer { recipient: WATCHER, amount });
    }
}

/// The other owner's claims would each lock a bond: first claims in long windows, claims that wait
/// for an absent verifier, and over 1,024 disputes with a silent liar.
#[test]
fn no_claim_on_another_owners_jobs_keeps_a_verifier_from_defeating_a_lie() {
    for (job_count, verifiers, rate, has_liar) in [
        (3, &[WATCHER][..], Some(10), false),
        (3, &[WATCHER], Some(10), true),
        (3, &[WATCHER, get_sybil(1)], None, false),
        (1100, &[WATCHER], Some(10), true),
    ] {
        let mut scenario = Scenario::new();
        scenario.chain.is_audited = job_count < 100;
        for id in scenario.submit_jobs(get_sybil(0), job_count, verifiers, rate) {
            if has_liar {
                scenario.claim_as(get_sybil(2), id, false);
            }
            scenario.check_job(KEY, id, true);
        }
        let id = scenario.submit_jobs(SUBMITTER, 1, &[WATCHER], None)[0];
        scenario.claim_as(EXECUTOR, id, false);
        scenario.check_job(KEY, id, true);
        assert_eq!(scenario.chain.get_account(WATCHER).balance, Amount::ZERO);
        scenario.win_game(WATCHER, KEY, id);
        assert_eq!(scenario.wait_for_outcome(id), (true, true));
        scenario.chain.assert_invariants();
    }
}

#[test]
fn a_watcher_without_a_balance_releases_its_slot_resumes_and_stores_a_result() {
    let mut scenario = Scenario::new();
    scenario.register_key(SECOND_KEY, 0).unwrap();
    let chain = &mut scenario.chain;
    chain.empty_account(WATCHER);
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
    chain.submit_batch(&[create_job_spec(0, scenario.program, 1000)], &[WATCHER]);
    chain.advance_blocks(1);
    chain.submit_worker_action(WATCHER, KEY, Action::ReleaseSlots { jobs: vec![JOB] }).unwrap();
    scenario.claim_as(EXECUTOR, JOB, true);
    while !scenario.chain.get_row::<Workers>(&KEY).is_suspended {
        scenario.chain.advance_blocks(1);
    }
    scenario.register_key(KEY, 1).unwrap();
    // This claim commits to no shards, so the ledger leases the settled job again (R8).
    scenario.check_job(KEY, JOB, true);
    assert_eq!(scenario.wait_for_outcome(JOB), (true, true));
    let chain = &mut scenario.chain;
    for _ in 0..1000 {
        if chain.list_tasks(KEY).is_empty() {
            chain.advance_blocks(1);
        }
    }
    let claim = create_shard_claim(JOB, &chain.create_trace(&scenario.truth), 4, 1);
    assert_eq!(chain.get_account(WATCHER).balance, Amount::ZERO);
    chain.submit_worker_action(WATCHER, KEY, claim).unwrap();
    assert_eq!(chain.list_rows::<JobEncodings>(&JOB).len(), 1);
}

#[test]
fn a_drain_after_the_activation_keeps_the_bond_for_a_lease_of_version_6() {
    let mut scenario = Scenario::new();
    std::sync::Arc::make_mut(&mut scenario.chain.genesis).protocol_version = 6;
    scenario.register_key(SECOND_KEY, 0).unwrap();
    let chain = &mut scenario.chain;
    chain.empty_account(WATCHER);
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
    chain.submit_batch(&[create_job_spec(0, scenario.program, 1000)], &[WATCHER]);
    chain.advance_blocks(1);
    chain.submit_worker_action(WATCHER, KEY, Action::ReleaseSlots { jobs: vec![JOB] }).unwrap();
    chain.activate_protocol(7);
    chain.advance_blocks(1);
    scenario.register_key(KEY, 0).unwrap();
    assert_eq!(scenario.chain.get_account(WATCHER).balance, Amount::ZERO);
    scenario.chain.assert_invariants();
}

#[test]
fn a_faulty_key_costs_its_bond_and_the_checks_that_another_key_repeats() {
    let mut scenario = Scenario::new();
    let ids = scenario.submit_jobs(SUBMITTER, 4, &[WATCHER], None);
    // A confirmation, a right challenge, a false challenge and a first claim.
    for (&id, (executor_claim, is_right)) in
        ids.iter().zip([(Some(true), true), (Some(false), true), (Some(true), false), (None, true)])
    {
        executor_claim
            .into_iter()
            .for_each(|is_right| scenario.claim_as(get_sybil(1), id, is_right));
        scenario.check_job(KEY, id, is_right);
    }
    let convicting_id = scenario.convict_key();
    let claim = scenario.create_claim(ids[0], true);
    let result = scenario.chain.submit_worker_action(WATCHER, SECOND_KEY, claim);
    assert_eq!(result, Err(Refusal::VoidClaimPending));
    scenario.chain.advance_blocks(30);

    for &id in &ids {
        let job = scenario.chain.get_row::<Jobs>(&id);
        assert_eq!((job.void_claim_count, job.eliminated_claim_count), (1, 0));
        assert_eq!((job.settlement, job.checked_height), (None, None));
    }
    assert_eq!(scenario.chain.list_rows::<GameTasks>(&()), []);
    assert_eq!(scenario.chain.list_rows::<Replays>(&()), []);
    let conviction = scenario.chain.get_row::<VerifierBonds>(&(WATCHER, KEY)).conviction.unwrap();
    assert_eq!((conviction.job, conviction.void_claim_count), (convicting_id, 4));

    let ids = [&ids[..], &[convicting_id]].concat();
    ids.iter().for_each(|&id| scenario.check_job(SECOND_KEY, id, true));
    scenario.win_game(WATCHER, SECOND_KEY, ids[1]);
    for id in ids {
        assert_eq!(scenario.wait_for_outcome(id), (true, true));
    }
    let account = scenario.chain.get_account(WATCHER);
    assert_eq!((account.slashed, account.bonded), (VERIFIER_BOND, VERIFIER_BOND));
    // So a verifier cannot move its bond to a second account by losing to it.
    assert_eq!(scenario.chain.get_account(EXECUTOR).earnings, Amount::ZERO);
}

#[test]
fn a_barred_key_neither_registers_nor_claims_whatever_its_account_has() {
    let mut scenario = Scenario::new();
    let id = scenario.convict_key();
    scenario.fund_verifier(Amount::from_units(1_000_000));
    assert_eq!(scenario.register_key(KEY, 1), Err(Refusal::KeyBarred(id)));
    let claim = scenario.create_claim(id, true);
    assert_eq!(
        scenario.chain.submit_worker_action(WATCHER, KEY, claim),
        Err(Refusal::KeyBarred(id))
    );
    scenario.chain.advance_blocks(1);
    assert_eq!(scenario.chain.list_tasks(KEY), []);
}

#[test]
fn a_lie_whose_only_challenge_is_void_waits_a_whole_deadline_and_is_replayed() {
    let mut scenario = Scenario::new();
    let id = scenario.submit_jobs(SUBMITTER, 1, &[WATCHER], None)[0];
    scenario.claim_as(EXECUTOR, id, false);
    scenario.check_job(KEY, id, true);
    scenario.chain.advance_blocks(250);
    assert!(scenario.chain.list_replay_targets().contains(&ReplayTarget::Job));
    scenario.convict_key();
    let removal_height = scenario.chain.height;
    scenario.chain.advance_blocks(1);
    assert_eq!(scenario.chain.list_replay_targets(), []);
    while scenario.chain.list_replay_targets().is_empty() {
        assert_eq!(scenario.chain.get_job().settlement, None);
        scenario.chain.advance_blocks(1);
    }
    assert!(scenario.chain.height > removal_height + 200);
    scenario.chain.serve_replays(&scenario.truth);
    assert_eq!(scenario.wait_for_outcome(id), (true, true));
    assert_eq!(scenario.chain.get_account(EXECUTOR).slashed, scenario.chain.get_terms().bond);
}

#[test]
fn the_replay_that_convicts_a_key_is_paid_from_its_bond() {
    let mut scenario = Scenario::new();
    let id = scenario.submit_jobs(SUBMITTER, 1, &[WATCHER], None)[0];
    scenario.claim_as(EXECUTOR, id, true);
    scenario.check_job(KEY, id, false);
    let terms = scenario.chain.get_terms();
    scenario.chain.advance_blocks(terms.game_blocks + 1);
    scenario.chain.serve_replays(&scenario.truth);
    scenario.chain.advance_blocks(1);
    scenario.check_job(SECOND_KEY, id, true);
    assert_eq!(scenario.wait_for_outcome(id), (true, true));
    let earnings = (0..4).map(|index| scenario.chain.get_account(get_validator(index)).earnings);
    assert_eq!(earnings.sum::<Amount>(), terms.replay_share);
    assert_eq!(scenario.chain.get_account(WATCHER).slashed, VERIFIER_BOND);
}

#[test]
fn more_void_claims_than_one_block_removes_settle_no_job() {
    let mut scenario = Scenario::new();
    scenario.chain.is_audited = false;
    // The closed windows of these jobs wait for nothing but the last claim.
    let ids = scenario.submit_jobs(SUBMITTER, 2100, &[WATCHER, get_sybil(1)], None);
    for &id in &ids {
        scenario.check_job(KEY, id, false);
    }
    scenario.chain.advance_blocks(60);
    scenario.convict_key();
    scenario.chain.advance_blocks(1);
    assert_eq!(scenario.chain.list_rows::<BarredKeys>(&()).len(), 1);
    let last_id = ids[ids.len() - 1];
    scenario.claim_as(get_sybil(1), last_id, false);
    assert_eq!(scenario.chain.get_row::<Jobs>(&last_id).settlement, None);
    scenario.chain.advance_blocks(2);
    assert_eq!(scenario.chain.list_rows::<BarredKeys>(&()), []);
    for id in ids {
        let job = scenario.chain.get_row::<Jobs>(&id);
        assert_eq!((job.void_claim_count, job.settlement), (1, None));
    }
    scenario.chain.assert_invariants();
}

#[test]
fn the_bond_returns_after_the_deregistration_and_the_last_settlement() {
    let mut scenario = Scenario::new();
    let id = scenario.submit_jobs(SUBMITTER, 1, &[WATCHER], None)[0];
    scenario.check_job(KEY, id, true);
    scenario.register_key(KEY, 0).unwrap();
    assert_eq!(scenario.chain.get_account(WATCHER).balance, Amount::ZERO);
    scenario.register_key(SECOND_KEY, 0).unwrap();
    assert_eq!(scenario.chain.get_account(WATCHER).balance, VERIFIER_BOND);
    scenario.wait_for_outcome(id);
    assert_eq!(scenario.chain.get_account(WATCHER).bonded, Amount::ZERO);

    scenario.chain.empty_account(WATCHER);
    scenario.fund_verifier(VERIFIER_BOND - Amount(1));
    assert!(matches!(scenario.register_key(KEY, 1), Err(Refusal::InsufficientFunds { .. })));
}

#[test]
fn a_key_without_a_bond_posts_one_for_each_claim_and_is_barred_too() {
    let mut scenario = Scenario::new();
    let id = scenario.submit_jobs(SUBMITTER, 1, &[WATCHER], None)[0];
    scenario.claim_as(EXECUTOR, id, true);
    let (claim, required) = (scenario.create_claim(id, false), scenario.chain.get_terms().bond);
    let refusal = Refusal::InsufficientFunds { required, available: Amount::ZERO };
    scenario.chain.assert_refused(WATCHER, claim.clone(), refusal);
    scenario.fund_verifier(required + required);
    assert_eq!(scenario.chain.apply_action(WATCHER, claim.clone()).lane, Lane::Challenge);
    scenario.win_game(EXECUTOR, EXECUTOR, id);
    // Anyone can send the signed claim again.
    scenario.chain.assert_refused(WATCHER, claim, Refusal::KeyBarred(id));
    scenario.check_job(KEY, id, true);
    assert_eq!(scenario.wait_for_outcome(id), (true, true));
}

/// Each barred key has committed to a bad encoding of the right result, and no executor has one.
#[test]
fn the_encodings_of_barred_keys_neither_hold_the_fee_nor_hide_the_next_keys() {
    use crate::tests::{Fault, PLANTED_FAULT};
    for (key_count, fault) in
        [1, 30].map(|count| [(count, None), (count, Some(Fault::BarredCommitmentsStay))]).concat()
    {
        PLANTED_FAULT.set(fault);
        let mut scenario = Scenario::new();
        scenario.chain.is_audited = fault.is_none();
        let id = scenario.submit_jobs(SUBMITTER, 1, &[WATCHER, get_sybil(1)], None)[0];
        let trace = scenario.chain.create_trace(&scenario.truth);
        for index in 0..=key_count {
            let key = get_worker(2 + index);
            scenario.fund_verifier(VERIFIER_BOND + Amount::from_units(1));
            scenario.chain.add_watcher(WATCHER, key);
            let claim = create_shard_claim(id, &trace, 4, index as u8);
            scenario.chain.submit_worker_action(WATCHER, key, claim).unwrap();
            if index < key_count {
                let other_id = scenario.submit_jobs(SUBMITTER, 1, &[WATCHER], None)[0];
                scenario.claim_as(EXECUTOR, other_id, true);
                scenario.check_job(key, other_id, false);
                scenario.win_game(EXECUTOR, EXECUTOR, other_id);
                scenario.chain.advance_blocks(1);
            }
        }
        let claim = create_shard_claim(id, &trace, 4, key_count as u8);
        scenario.chain.apply_action(get_sybil(1), claim);
        assert_eq!(scenario.wait_for_outcome(id), (true, true));
        scenario.chain.acknowledge_shards(&[0, 1, 2], 1 << key_count);
        let is_paid = scenario.chain.get_account(WATCHER).earnings > Amount::ZERO;
        assert_eq!(is_paid, fault.is_none(), "{key_count} barred keys, {fault:?}");
    }
}

#[test]
fn validators_raise_the_bond_for_a_job_whose_replay_share_exceeds_half_of_it() {
    let mut scenario = Scenario::new();
    let chain = &mut scenario.chain;
    let jobs = vec![create_job_spec(0, scenario.program, 2_000_000)];
    chain
        .apply_action(SUBMITTER, Action::CreateBatch(create_batch_spec("long", &jobs, &[WATCHER])));
    let (replay_share, max) = (Amount::from_units(6000), Amount::from_units(5000));
    let addition = Action::AddJobs { batch: 0, first_index: 0, jobs: jobs.clone() };
    let refusal = Refusal::ReplayShareTooHigh { job: JOB, replay_share, max };
    chain.assert_refused(SUBMITTER, addition.clone(), refusal);
    chain.submit_batch(&jobs, &[]);

    let verifier_bond = Amount::from_units(12_000);
    let change =
        RuleChange::create_empty(0, chain.genesis.parameters, ProtocolParameters { verifier_bond });
    for index in 0..3 {
        let (recipient, amount) = (get_validator(index), Amount(100));
        chain.apply_action(SUBMITTER, Action::Transfer { recipient, amount });
        chain.apply_action(get_validator(index), Action::ApproveRules(change.clone().into()));
    }
    chain.apply_action(SUBMITTER, addition);
    for (funds, expected) in [(1000, VERIFIER_BOND), (2000, verifier_bond)] {
        scenario.fund_verifier(Amount::from_units(funds));
        scenario.register_key(KEY, 1).unwrap();
        assert_eq!(scenario.chain.get_row::<VerifierBonds>(&(WATCHER, KEY)).amount, expected);
    }
}
