//! The result and the fee of an executor that challenges the claim that has ended its lease (C5, B4).

use super::result_runs::{BAD_ROOT, GOOD_ROOT, RESULT_RETENTION_BLOCKS};
use super::support::*;

const LIAR: AccountId = get_sybil(0);

/// A job of which [`EXECUTOR`] holds a late lease, and [`LIAR`] the second one.
struct Scenario {
    chain: TestChain,
    truth: History,
    lie: History,
}

impl Scenario {
    fn new(elf: &[u8], verifiers: &[AccountId]) -> Self {
        let mut genesis = create_genesis(2);
        genesis.parameters.result_retention_blocks = RESULT_RETENTION_BLOCKS;
        let (mut chain, truth) = TestChain::with_job(genesis, elf, verifiers);
        chain.apply_action(LIAR, create_registration(Role::Executor, 1, 1));
        while chain.get_job().lease.unwrap().account != LIAR {
            chain.advance_blocks(1);
        }
        Self { chain, lie: truth.forge_run(100, 300, 1), truth }
    }

    /// Claims the right trace or the lie, with the matching commitment.
    fn submit_claim(&mut self, account: AccountId, is_right: bool) {
        let (history, root_byte) =
            if is_right { (&self.truth, GOOD_ROOT) } else { (&self.lie, BAD_ROOT) };
        let trace = self.chain.create_trace(history);
        self.chain.apply_action(account, create_shard_claim(JOB, &trace, 4, root_byte));
    }

    /// Settles the job by a replay, and then stores every pending encoding that has an upload task.
    /// Returns what that pays to each of `accounts`.
    fn settle_and_store<const N: usize>(&mut self, accounts: [AccountId; N]) -> [Amount; N] {
        self.settle_by_replay();
        let chain = &mut self.chain;
        let rewards = accounts.map(|account| chain.get_account(account).earnings);
        for task in accounts.map(|account| chain.list_tasks(account)).concat() {
            if let Task::Store { number } = task {
                chain.acknowledge_shards(&[0, 1, 2], 1 << number);
            }
        }
        chain.pass_checks();
        let fees = std::array::from_fn(|i| chain.get_account(accounts[i]).earnings - rewards[i]);
        chain.advance_blocks(RESULT_RETENTION_BLOCKS + 2);
        chain.assert_no_storage_rows();
        fees
    }

    fn settle_by_replay(&mut self) {
        let chain = &mut self.chain;
        chain.advance_blocks(100);
        chain.certify_statement(&chain.create_statement(&self.truth, ReplayTarget::Job).unwrap());
        chain.wait_for_settlement();
    }
}

#[test]
fn a_late_executor_that_refutes_a_lease_holder_stores_its_result_and_earns_the_fee() {
    for verifiers in [&[][..], &[WATCHER]] {
        let mut scenario = Scenario::new(&create_result_program(300), verifiers);
        let fee = scenario.chain.get_terms().execution_fee;
        scenario.submit_claim(LIAR, false);
        scenario.submit_claim(EXECUTOR, true);
        let has_upload = scenario.chain.list_tasks(EXECUTOR).contains(&Task::Store { number: 1 });
        assert!(has_upload);
        verifiers.iter().for_each(|&verifier| scenario.submit_claim(verifier, true));
        let expected = [fee, Amount::ZERO];
        assert_eq!(scenario.settle_and_store([EXECUTOR, WATCHER]), expected);
    }
}

#[test]
fn a_late_executor_takes_no_fee_from_an_earlier_claim_on_the_final_trace() {
    // It repeats the other lease holder's claim, challenges it with a lie, or repeats the verifier's.
    for (is_first_right, is_late_right) in [(true, true), (true, false), (false, true)] {
        let mut scenario = Scenario::new(&create_result_program(300), &[WATCHER]);
        let fee = scenario.chain.get_terms().execution_fee;
        scenario.submit_claim(LIAR, is_first_right);
        scenario.submit_claim(WATCHER, true);
        match is_late_right && is_first_right {
            true => {
                let claim = create_claim(JOB, &scenario.chain.create_trace(&scenario.truth));
                scenario.chain.assert_refused(EXECUTOR, claim, Refusal::Duplicate)
            }
            false => scenario.submit_claim(EXECUTOR, is_late_right),
        }
        if is_first_right && is_late_right {
            scenario.submit_claim(get_sybil(1), false);
        }
        let expected = match is_first_right {
            true => [fee, Amount::ZERO, Amount::ZERO],
            false => [Amount::ZERO, fee, Amount::ZERO],
        };
        assert_eq!(scenario.settle_and_store([LIAR, WATCHER, EXECUTOR]), expected);
    }
}

#[test]
fn a_late_executor_that_refutes_a_lease_holder_earns_the_fee_of_an_empty_result() {
    let mut scenario = Scenario::new(&create_program(300), &[]);
    scenario.submit_claim(LIAR, false);
    scenario.submit_claim(EXECUTOR, true);
    scenario.settle_by_replay();
    let JobTerms { bond, replay_share, execution_fee, .. } = scenario.chain.get_terms();

    let reward = Amount(bond.0 / 2 - replay_share.0);
    assert_eq!(scenario.chain.get_account(EXECUTOR).earnings, reward + execution_fee);
}

#[test]
fn a_late_executor_uploads_the_encoding_that_a_liar_has_committed_to_and_withholds() {
    let mut scenario = Scenario::new(&create_result_program(300), &[]);
    let fee = scenario.chain.get_terms().execution_fee;
    let mut lie = scenario.chain.create_trace(&scenario.truth);
    lie.checkpoints[0] = Hash([9; 32]);
    scenario.chain.apply_action(LIAR, create_shard_claim(JOB, &lie, 4, GOOD_ROOT));
    scenario.submit_claim(EXECUTOR, true);
    assert!(scenario.chain.list_tasks(EXECUTOR).contains(&Task::Store { number: 0 }));
    assert_eq!(scenario.settle_and_store([EXECUTOR]), [fee]);
}

#[test]
fn an_executor_uploads_the_encoding_that_a_lying_verifier_has_committed_to_and_withholds() {
    let mut scenario = Scenario::new(&create_result_program(300), &[WATCHER]);
    let fee = scenario.chain.get_terms().execution_fee;
    while !scenario.chain.get_job_state(JOB).schedule.is_claimable {
        scenario.chain.advance_blocks(1);
    }
    let mut lie = scenario.chain.create_trace(&scenario.truth);
    lie.checkpoints[0] = Hash([9; 32]);
    scenario.chain.apply_action(WATCHER, create_shard_claim(JOB, &lie, 4, GOOD_ROOT));
    scenario.submit_claim(EXECUTOR, true);
    let has_upload = scenario.chain.list_tasks(EXECUTOR).contains(&Task::Store { number: 0 });
    assert!(has_upload);
    assert_eq!(scenario.settle_and_store([EXECUTOR]), [fee]);
}

#[test]
fn an_on_time_executor_that_refutes_a_late_liar_stores_its_result_and_earns_the_fee() {
    let mut scenario = Scenario::new(&create_result_program(300), &[]);
    let fee = scenario.chain.get_terms().execution_fee;
    // The holder of the late lease lies, and the holder of the second one is honest.
    let (late_account, on_time_account) = (EXECUTOR, LIAR);
    scenario.submit_claim(late_account, false);
    scenario.submit_claim(on_time_account, true);
    let fees = scenario.settle_and_store([on_time_account]);
    assert_eq!(fees, [fee]);
}
