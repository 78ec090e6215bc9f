//! Each way in which a job becomes final while its verifier owes no upload.

use super::support::*;
use crate::schema::JobStates;

pub const RESULT_RETENTION_BLOCKS: u64 = 4000;
/// Twice the fallback deadline of the default job.
const REASSIGNMENT_BLOCKS: u64 = 2 * (30 * 20 + 1);
pub const GOOD_ROOT: u8 = 1;
pub const BAD_ROOT: u8 = 2;

/// One job with a result, and [`WATCHER`] as its verifier.
#[derive(Clone)]
pub struct Scenario {
    pub chain: TestChain,
    pub truth: History,
}

impl Scenario {
    pub fn new() -> Self {
        let mut genesis = create_genesis(2);
        genesis.parameters.result_retention_blocks = RESULT_RETENTION_BLOCKS;
        let (chain, truth) = TestChain::with_job(genesis, &create_result_program(300), &[WATCHER]);
        Self { chain, truth }
    }

    fn create_claim(&self, root_byte: u8) -> Action {
        create_shard_claim(JOB, &self.chain.create_trace(&self.truth), 4, root_byte)
    }

    pub fn claim_as_executor(&mut self, root_byte: u8) {
        self.chain.apply_action(EXECUTOR, self.create_claim(root_byte));
    }

    pub fn claim_as_watcher(&mut self, index: usize) -> Result<crate::Classification, Refusal> {
        self.chain.submit_worker_action(WATCHER, get_worker(index), self.create_claim(GOOD_ROOT))
    }

    pub fn start_watcher(&mut self, index: usize) {
        self.chain.add_worker(WATCHER, get_worker(index), create_registration(Role::Watcher, 1, 1));
        self.chain.advance_blocks(1);
    }

    /// Has a sybil challenge the job, and validators replay all of it (D6).
    pub fn settle_by_replay(&mut self) {
        self.chain.claim_history(get_sybil(0), &self.truth.forge_run(10, 300, 0));
        self.chain.advance_blocks(70);
        let statement = self.chain.create_statement(&self.truth, ReplayTarget::Job).unwrap();
        self.chain.certify_statement(&statement);
        self.chain.advance_blocks(1);
    }

    /// Version 3 queues the verifier's run at finality, and version 4 one upload period later.
    fn wait_for_result_deadline(&mut self) {
        self.chain.advance_blocks(self.chain.genesis.parameters.compute_upload_blocks() + 2);
    }

    /// Asserts that watcher `index` is told to run the job, and then to upload encoding `number`.
    #[track_caller]
    pub fn assert_watcher_stores(&mut self, index: usize, number: u64) {
        let (record, worker) = (self.chain.get_job(), get_worker(index));
        let final_digest = record.settlement.as_ref().unwrap().trace_digest;
        let task = self.chain.get_row::<Tasks>(&(worker, JOB, TaskKey::Execute));
        let Task::Execute { is_claimable: true, leading_trace, .. } = task else {
            panic!("{task:?}")
        };
        assert_eq!(leading_trace, Some(final_digest));
        assert_eq!(self.claim_as_watcher(index).unwrap().lane, Lane::Claim);
        assert_eq!(self.claim_as_watcher(index), Err(Refusal::JobSettled(JOB)));
        self.chain.advance_blocks(2);
        assert_eq!(self.chain.list_tasks(worker), [Task::Store { number }]);
        self.chain.acknowledge_shards(&[0, 1, 2], 1 << number);
        assert!(self.chain.is_dispersed(number));
        self.chain.pass_checks();
        self.assert_rows_expire();
        assert_eq!(self.chain.get_job(), record);
    }

    pub fn assert_rows_expire(&mut self) {
        self.chain.advance_blocks(RESULT_RETENTION_BLOCKS + 2);
        self.chain.assert_no_storage_rows();
        assert!(self.chain.find_row::<JobStates>(&JOB).is_none());
    }
}

#[test]
fn a_replay_before_the_claim_of_the_verifier_leaves_it_the_withheld_upload() {
    let mut scenario = Scenario::new();
    let fee = scenario.chain.get_terms().execution_fee;
    scenario.claim_as_executor(GOOD_ROOT);
    scenario.settle_by_replay();
    let [executor_reward, _] = scenario.chain.list_earnings();
    scenario.wait_for_result_deadline();
    scenario.start_watcher(0);
    scenario.assert_watcher_stores(0, 0);
    assert_eq!(scenario.chain.list_earnings(), [executor_reward + fee, Amount::ZERO]);
}

#[test]
fn a_late_verifier_takes_no_fee_from_an_executor_that_uploads() {
    let mut scenario = Scenario::new();
    scenario.claim_as_executor(GOOD_ROOT);
    scenario.chain.wait_for_settlement();
    scenario.wait_for_result_deadline();
    scenario.start_watcher(0);
    scenario.claim_as_watcher(0).unwrap();
    let chain = &mut scenario.chain;
    // The deadline has passed, so both upload.
    let task = [Task::Store { number: 0 }];
    assert_eq!(chain.list_tasks(get_worker(0)), task);
    chain.acknowledge_shards(&[0, 1, 2], 1);
    assert_eq!(chain.list_earnings(), [chain.get_terms().execution_fee, Amount::ZERO]);
    assert!(!chain.wait_for_settlement().is_verified);
}

#[test]
fn a_verifier_without_funds_for_a_bond_replaces_a_bad_encoding_after_its_deadline() {
    let mut scenario = Scenario::new();
    scenario.claim_as_executor(BAD_ROOT);
    scenario.chain.acknowledge_shards(&[0, 1, 2], 1);
    scenario.start_watcher(0);
    scenario.chain.empty_account(WATCHER);
    // The confirmation needs no funds (W1), so it replaces the bad encoding at once.
    let mut confirmed = scenario.clone();
    confirmed.claim_as_watcher(0).unwrap();
    assert!(confirmed.chain.wait_for_settlement().is_verified);
    assert_eq!(confirmed.chain.list_tasks(get_worker(0)), [Task::Store { number: 1 }]);
    confirmed.chain.acknowledge_shards(&[0, 1, 2], 1 << 1);
    assert!(confirmed.chain.is_dispersed(1));

    scenario.chain.wait_for_settlement();
    scenario.wait_for_result_deadline();
    let registration = create_registration(Role::Watcher, 1, 1);
    scenario.chain.submit_worker_action(WATCHER, get_worker(0), registration).unwrap();
    scenario.chain.advance_blocks(1);
    scenario.assert_watcher_stores(0, 1);
}

#[test]
fn another_watcher_stores_the_result_when_a_replay_eliminates_every_claim() {
    let mut scenario = Scenario::new();
    let lie = scenario.chain.create_trace(&scenario.truth.forge_run(100, 300, 1));
    let false_claim = create_shard_claim(JOB, &lie, 4, GOOD_ROOT);
    scenario.start_watcher(0);
    scenario.chain.apply_action(EXECUTOR, false_claim.clone());
    scenario.chain.submit_worker_action(WATCHER, get_worker(0), false_claim).unwrap();
    scenario.settle_by_replay();
    scenario.wait_for_result_deadline();
    assert_eq!(scenario.chain.list_eliminations(), [Some(Evidence::JobReplay); 3]);
    scenario.start_watcher(1);
    // The lie has the right result, so its encoding stays.
    scenario.assert_watcher_stores(1, 0);
}

#[test]
fn a_verifier_whose_claim_had_no_usable_commitment_runs_the_job_again() {
    for shard_count in [None, Some(100)] {
        let mut scenario = Scenario::new();
        let trace = scenario.chain.create_trace(&scenario.truth);
        let claim = shard_count.map(|count| create_shard_claim(JOB, &trace, count, GOOD_ROOT));
        scenario.claim_as_executor(BAD_ROOT);
        scenario.chain.apply_action(WATCHER, claim.unwrap_or(create_claim(JOB, &trace)));
        assert!(scenario.chain.wait_for_settlement().is_verified);
        scenario.wait_for_result_deadline();
        scenario.start_watcher(0);
        scenario.assert_watcher_stores(0, 1);
    }
}

#[test]
fn repeated_commitments_leave_a_verifier_one_encoding() {
    let mut scenario = Scenario::new();
    scenario.claim_as_executor(GOOD_ROOT);
    for root_byte in 1..=3 {
        scenario.start_watcher(0);
        let claim = scenario.create_claim(root_byte);
        scenario.chain.submit_worker_action(WATCHER, get_worker(0), claim).unwrap();
        scenario.chain.advance_blocks(REASSIGNMENT_BLOCKS + 3);
    }
    let encodings = scenario.chain.list_rows::<Encodings>(&());
    let counts = encodings.iter().map(|(number, encoding)| (*number, encoding.uploaders.len()));
    assert_eq!(Vec::from_iter(counts), [(0, 1), (2, 1)]);
    scenario.assert_rows_expire();
}

#[test]
fn only_the_leasing_watcher_commits_and_only_to_the_final_trace() {
    let mut scenario = Scenario::new();
    scenario.claim_as_executor(BAD_ROOT);
    scenario.settle_by_replay();
    scenario.wait_for_result_deadline();
    scenario.start_watcher(0);
    scenario.start_watcher(1);
    let (claim, worker, sybil) = (scenario.create_claim(GOOD_ROOT), get_worker(0), get_sybil(1));
    let Scenario { chain, truth } = &mut scenario;
    chain.apply_action(sybil, Action::AuthorizeWorker { worker, is_authorized: true });
    for (account, signer) in
        [(sybil, sybil), (sybil, worker), (EXECUTOR, EXECUTOR), (WATCHER, get_worker(1))]
    {
        let outcome = chain.submit_worker_action(account, signer, claim.clone());
        assert_eq!(outcome, Err(Refusal::JobSettled(JOB)));
    }
    let outcome =
        chain.submit_worker_action(WATCHER, worker, create_claim(JOB, &chain.create_trace(truth)));
    assert_eq!(outcome, Err(create_range_refusal("shard_count", 0, 2, 8)));

    let lie = chain.create_trace(&truth.forge_run(100, 300, 1));
    chain.submit_worker_action(WATCHER, worker, create_shard_claim(JOB, &lie, 4, 3)).unwrap();
    assert_eq!(chain.list_tasks(worker), []);
    assert_eq!(chain.list_rows::<Encodings>(&()).len(), 1);
    assert_eq!(chain.get_account(WATCHER).slashed, Amount::ZERO);
    assert_eq!(
        chain.list_rows::<Claims>(&JOB).iter().filter(|row| row.1.worker == worker).count(),
        0
    );
}

#[test]
fn a_settled_job_is_leased_after_unsettled_ones_and_again_when_its_lease_expires() {
    let mut scenario = Scenario::new();
    scenario.claim_as_executor(BAD_ROOT);
    scenario.settle_by_replay();
    scenario.wait_for_result_deadline();
    let program = scenario.chain.get_row::<JobSpecs>(&JOB).program;
    let mut busy_chain = scenario.chain.clone();
    busy_chain.submit_batch(&[create_job_spec(0, program, 1)], &[WATCHER]);
    busy_chain.apply_action(WATCHER, create_registration(Role::Watcher, 1, 1));
    busy_chain.advance_blocks(1);
    assert_eq!(busy_chain.list_rows::<Tasks>(&WATCHER)[0].0.1.batch, 1);

    scenario.start_watcher(0);
    scenario.start_watcher(1);
    scenario.chain.advance_blocks(25);
    // The late lease has suspended the idle watcher too, which registers again (S4).
    scenario.start_watcher(1);
    scenario.assert_watcher_stores(1, 1);
}

#[test]
fn the_run_of_a_verifier_without_watchers_ends_with_the_retention() {
    let mut scenario = Scenario::new();
    scenario.claim_as_executor(GOOD_ROOT);
    let final_height = scenario.chain.wait_for_settlement().height;
    scenario.chain.advance_to_height(final_height + RESULT_RETENTION_BLOCKS);
    assert_eq!(scenario.chain.find_row::<ResultRuns>(&JOB), Some(()));
    scenario.chain.advance_blocks(2);
    assert_eq!(scenario.chain.find_row::<ResultRuns>(&JOB), None);
    // The last deadline counts from finality, and starts no run.
    let final_height = scenario.chain.wait_for_settlement().height;
    scenario.chain.advance_to_height(final_height + RESULT_RETENTION_BLOCKS + 2);
    scenario.chain.assert_no_storage_rows();
    assert!(scenario.chain.find_row::<JobStates>(&JOB).is_none());
}

impl TestChain {}

/// The verifier commits at each deadline and never uploads, so the job is pruned several times.
#[test]
fn a_job_that_is_pruned_again_keeps_its_eliminated_claim_and_its_timeline() {
    let mut scenario = Scenario::new();
    scenario.claim_as_executor(GOOD_ROOT);
    scenario.settle_by_replay();
    let list_history = |chain: &TestChain| {
        (chain.list_rows::<Claims>(&JOB), chain.list_rows::<DisputeEvents>(&JOB))
    };
    let expected = list_history(&scenario.chain);
    assert_eq!(scenario.chain.list_eliminations(), [None, Some(Evidence::JobReplay)]);
    for _ in 0..2 {
        while scenario.chain.find_row::<ResultRuns>(&JOB).is_none() {
            scenario.chain.advance_blocks(1);
        }
        scenario.start_watcher(0);
        scenario.claim_as_watcher(0).unwrap();
        scenario.chain.advance_blocks(1);
    }
    scenario.assert_rows_expire();
    assert_eq!(list_history(&scenario.chain), expected);
}
