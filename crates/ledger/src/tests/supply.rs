//! A chain never runs out of money (B5, B6), and statements explain every minor unit.

use super::support::{
    EXECUTOR, INITIAL_BALANCE, PAYOUT, SUBMITTER, TestChain, WATCHER, create_claim, create_genesis,
    create_job_spec, create_program, create_range_refusal, get_validator,
};
use gerdt_types::tables::{Batches, BlockTimes, NightOpenings};
use gerdt_types::{
    AccountId, Action, Amount, EntryKind, Issuance, JobId, LifetimeTotals, NightOpening, Refusal,
    Statement, hash_program,
};

impl TestChain {
    pub fn load_statement(&self, account: AccountId) -> Statement {
        Statement::load(&self.genesis, &self.state, self.height, account).unwrap()
    }

    #[track_caller]
    pub fn assert_reconciles(&self, account: AccountId) {
        let statement = self.load_statement(account);
        for kind in [EntryKind::UnrecordedIn, EntryKind::UnrecordedOut] {
            assert_eq!(statement.get_total(kind), Amount::ZERO, "{statement:#?}");
        }
    }
}

#[test]
fn funds_for_one_night_settle_payouts_of_many_times_that() {
    let (elf, mut genesis) = (create_program(300), create_genesis(0));
    let mut spec = create_job_spec(0, hash_program(&elf), 1000);
    spec.limit = PAYOUT;
    // Six nights' fees fit beside one limit, but two payouts do not.
    genesis.balances.insert(SUBMITTER, PAYOUT + PAYOUT - Amount(1));
    let (mut chain, truth) = TestChain::with_spec(genesis, &elf, spec.clone(), &[]);
    for batch in 0..6 {
        if batch > 0 {
            chain.submit_batch(std::slice::from_ref(&spec), &[]);
            chain.advance_blocks(1);
        }
        let trace = chain.create_trace(&truth);
        chain.apply_action(EXECUTOR, create_claim(JobId { batch, index: 0 }, &trace));
        while chain.get_row::<Batches>(&batch).settled_count == 0 {
            chain.assert_reconciles(SUBMITTER);
            chain.advance_blocks(1);
        }
        assert_eq!(chain.get_row::<Batches>(&batch).total_payout, PAYOUT);
    }
    let execution_fees = chain.load_statement(SUBMITTER).get_total(EntryKind::TotalExecutionFees);
    assert_eq!(execution_fees, chain.get_account(EXECUTOR).earnings);
    [SUBMITTER, EXECUTOR].into_iter().for_each(|account| chain.assert_reconciles(account));
}

#[test]
fn transfer_without_an_id_is_the_only_unrecorded_amount() {
    let mut chain = TestChain::new(create_genesis(0));
    let amount = Amount(7);
    chain.apply_action(
        WATCHER,
        Action::NamedTransfer { name: "a".into(), recipient: WATCHER, amount },
    );
    chain.assert_reconciles(WATCHER);
    chain.apply_action(WATCHER, Action::Transfer { recipient: EXECUTOR, amount });
    assert_eq!(chain.load_statement(WATCHER).get_total(EntryKind::UnrecordedOut), amount);
    assert_eq!(chain.load_statement(EXECUTOR).get_total(EntryKind::UnrecordedIn), amount);
}

#[test]
fn a_quorum_issues_money_once() {
    let mut genesis = create_genesis(0);
    genesis.balances.extend((0..4).map(|index| (get_validator(index), Amount(100))));
    let max_amount = u64::MAX - genesis.balances.values().copied().sum::<Amount>().0;
    let mut chain = TestChain::new(genesis);
    let create_approval = |name: &str, amount| {
        Action::ApproveIssuance(Issuance {
            name: name.into(),
            recipient: WATCHER,
            amount: Amount(amount),
        })
    };
    chain.assert_refused(WATCHER, create_approval("a", 5), Refusal::NotValidator(WATCHER));
    // Neither a repeated approval, nor a replaced one, nor one of another amount counts.
    for (index, amount) in [(0, 5), (0, 5), (1, 5), (1, 6), (2, 5), (3, 7)] {
        chain.apply_action(get_validator(index), create_approval("a", amount));
        assert_eq!(chain.get_account(WATCHER).balance, INITIAL_BALANCE);
    }
    chain.apply_action(get_validator(3), create_approval("a", 5));
    assert_eq!(chain.get_account(WATCHER).balance, INITIAL_BALANCE + Amount(5));
    let overflow = create_range_refusal("the amount in minor units", max_amount, 1, max_amount - 5);
    for (action, expected) in [
        (create_approval("a", 5), Refusal::Duplicate),
        (create_approval("a", 6), Refusal::TransferConflict("a".into())),
        (create_approval("b", max_amount), overflow),
    ] {
        chain.assert_refused(get_validator(1), action, expected);
    }
    chain.advance_blocks(1);
    chain.assert_reconciles(WATCHER);
}

#[test]
fn only_the_first_change_of_a_night_records_the_totals_before_it() {
    let (mut chain, mut expected) = (TestChain::new(create_genesis(0)), Vec::new());
    for (time_h, night) in [(12, Some(0)), (35, None), (36, Some(1)), (100, Some(3))] {
        let totals = LifetimeTotals::load(&chain.state, &SUBMITTER).unwrap();
        let opening = NightOpening { height: chain.height, totals };
        expected.extend(night.map(|night| ((SUBMITTER, night), opening)));
        let action = Action::Transfer { recipient: WATCHER, amount: Amount(time_h) };
        let transaction = chain.create_transaction(SUBMITTER, SUBMITTER, action);
        let mut block = chain.create_block(0, [true; 4], vec![transaction]);
        block.header.timestamp_ms = time_h * 3_600_000;
        chain.commit_block(crate::apply_block(&chain.genesis, &chain.state, &block).unwrap());
        assert_eq!(chain.get_row::<BlockTimes>(&opening.height), time_h * 3_600_000);
    }
    assert_eq!(chain.list_rows::<NightOpenings>(&()), expected);
    assert!(expected[2].1.totals.transaction_fees > expected[1].1.totals.transaction_fees);
}
