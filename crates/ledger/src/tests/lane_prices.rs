//! What it costs to fill a lane, under the production rules (P6, B3). A leader fills a lane by
//! estimated time, so a small transaction with a large estimate displaces many others.

use super::support::*;
use gerdt_types::limits::{MAX_ABORTED_JOB_COUNT, MAX_LEASE_UPDATE_COUNT, MAX_PROGRAM_CHUNK_COUNT};

const HOUR_US: u64 = 3_600_000_000;
/// The least that transactions with an estimated time of one hour cost.
const MIN_HOURLY_FEE: Amount = Amount::from_units(30_000);

/// Creates a chain on which [`EXECUTOR`] and [`WATCHER`] lease [`JOB`].
fn create_chain() -> TestChain {
    let genesis = Genesis { parameters: Parameters::default(), ..create_genesis(9) };
    let (mut chain, _) = TestChain::with_job(genesis, &create_program(300), &[WATCHER]);
    chain.apply_action(WATCHER, create_registration(Role::Watcher, 1, 1));
    chain.advance_blocks(1);
    chain
}

fn create_chunk(chunk_count: u32, bytes: Vec<u8>) -> Action {
    Action::UploadProgram { program: hash_program(&bytes), chunk_index: 0, chunk_count, bytes }
}

/// Returns the fees that `accounts` pay in a block of `transactions`.
fn charge_block(
    chain: &mut TestChain,
    accounts: &[AccountId],
    transactions: Vec<Transaction>,
) -> Amount {
    let sum_fees = |chain: &TestChain| -> Amount {
        accounts.iter().map(|&account| chain.get_account(account).fees_paid).sum()
    };
    let old_fees = sum_fees(chain);
    chain.end_block(chain.get_proposer(), ALL_DRAINED, transactions);
    sum_fees(chain) - old_fees
}

/// Asserts the price of a block of `actions`, each of which is valid before that block.
#[track_caller]
fn assert_hourly_fee(actions: Vec<(AccountId, Action)>) {
    let (mut chain, mut cost_us) = (create_chain(), 0);
    let accounts = Vec::from_iter(actions.iter().map(|action| action.0));
    let transactions = Vec::from_iter(actions.into_iter().map(|(account, action)| {
        let transaction = chain.create_transaction(account, account, action);
        let lane = chain.check_transaction(&transaction).unwrap().lane;
        cost_us += chain.estimate_cost_us(&transaction, lane);
        transaction
    }));
    let fees = charge_block(&mut chain, &accounts, transactions);
    let hourly_fee = Amount(fees.0 * HOUR_US / cost_us);
    assert!(hourly_fee >= MIN_HOURLY_FEE, "{fees} buy {cost_us} µs, so an hour costs {hourly_fee}");
}

#[test]
fn an_abort_pays_for_its_whole_range() {
    let job_count = MAX_ABORTED_JOB_COUNT;
    assert_hourly_fee(vec![(SUBMITTER, Action::AbortJobs { batch: 0, first_index: 1, job_count })]);
}

#[test]
fn a_chunk_pays_for_the_largest_program_that_it_can_complete() {
    for chunk_count in [1, 2, 33, MAX_PROGRAM_CHUNK_COUNT] {
        for chunk_bytes in [1, 120, 850, 1856, 127 << 10] {
            assert_hourly_fee(vec![(SUBMITTER, create_chunk(chunk_count, vec![0; chunk_bytes]))]);
        }
    }
}

/// It is free, and needs a lease. Those of failed jobs have a budget per block.
#[test]
fn a_padded_return_reserves_little_more_of_a_block_than_its_one_lease() {
    let mut chain = create_chain();
    let [short_us, padded_us] = [1, MAX_LEASE_UPDATE_COUNT].map(|count| {
        let transaction =
            chain.create_transaction(EXECUTOR, EXECUTOR, create_return(&vec![JOB; count]));
        chain.estimate_cost_us(&transaction, Lane::Claim)
    });
    assert!(padded_us < 3 * short_us, "{short_us} µs and {padded_us} µs");
}

/// The first chunk completes the program, so the ledger refuses the other eight.
#[test]
fn transactions_that_an_earlier_one_of_their_block_invalidates_pay_their_fee() {
    let create_action = |index| {
        let chunk_count = if index == 0 { 1 } else { MAX_PROGRAM_CHUNK_COUNT };
        (get_sybil(index), create_chunk(chunk_count, create_program(10)))
    };
    assert_hourly_fee((0..9).map(create_action).collect());
}

#[test]
fn a_leader_cannot_charge_for_a_copy_or_for_a_transaction_that_was_already_invalid() {
    let mut chain = create_chain();
    let transfer = Action::Transfer { recipient: SUBMITTER, amount: Amount(1) };
    let transfer = chain.create_transaction(WATCHER, WATCHER, transfer);
    assert_eq!(charge_block(&mut chain, &[WATCHER], vec![transfer.clone(); 3]), Amount(1));
    assert_eq!(charge_block(&mut chain, &[WATCHER], vec![transfer]), Amount::ZERO);
}

#[test]
fn an_owner_prepays_half_of_the_trace_copies_that_its_verifiers_can_send() {
    let (rules, spec) = (create_genesis(0).parameters, create_job_spec(0, Hash([0; 32]), 1 << 16));
    for verifier_count in 0..=limits::MAX_VERIFIER_COUNT {
        let sent_kib = 32 * (1 + verifier_count as u64);
        let prepaid_kib =
            rules.compute_claim_fee(&spec, verifier_count).0 / rules.min_fee_per_kib.0;
        assert!(2 * prepaid_kib >= sent_kib, "{verifier_count} verifiers: {prepaid_kib} KiB");
    }
}

#[test]
fn a_run_pays_for_the_rows_of_its_keys() {
    let new_keys = Vec::from_iter((0..MAX_CHUNK_KEY_COUNT).map(super::payments::create_paid_key));
    let change = super::payments::create_run_start(
        1,
        RunChunk { policy_payments: Vec::new(), payments: Vec::new(), new_keys },
    );
    assert_hourly_fee(vec![(
        SUBMITTER,
        Action::from(PaymentAction { batch: 0, previous_sequence: 0, change }),
    )]);
}
