//! Changes of parameters, caps and default owners (V5).

use super::support::*;

fn create_change(chain: &TestChain) -> RuleChange {
    let (index, parameters) = chain.genesis.load_parameters(&chain.state).unwrap();
    RuleChange::create_empty(index, parameters, chain.genesis.compute_protocol_parameters())
}

fn approve_change(
    chain: &mut TestChain,
    validator_index: usize,
    change: &RuleChange,
) -> Result<(), Refusal> {
    let (key, amount) = (get_validator(validator_index), Amount::from_units(1));
    chain.apply_action(SUBMITTER, Action::Transfer { recipient: key, amount });
    chain.submit_action(key, Action::ApproveRules(change.clone().into())).map(drop)
}

#[test]
fn a_quorum_changes_the_terms_of_later_jobs_once() {
    let (mut chain, _) = TestChain::with_default_job(&[]);
    let (spec, terms) = (chain.get_row::<JobSpecs>(&JOB), chain.get_terms());
    let mut change = create_change(&chain);
    change.parameters.min_bond = Amount::from_units(500);
    change.program_caps.insert(spec.program, Some(250));
    let other_change = create_change(&chain);
    for (index, change) in [(0, &change), (1, &change), (1, &other_change), (2, &change)] {
        approve_change(&mut chain, index, change).unwrap();
    }
    approve_change(&mut chain, 0, &change).unwrap();
    assert_eq!(chain.find_row::<ActiveParameters>(&()), None);
    assert_eq!(
        approve_change(&mut chain, 4, &change),
        Err(Refusal::NotValidator(get_validator(4)))
    );

    approve_change(&mut chain, 3, &change).unwrap();
    chain.advance_blocks(1);
    chain.submit_batch(&[spec], &[]);
    let new_terms = chain.get_job_state(JobId { batch: 1, index: 0 }).terms;
    assert_eq!((new_terms.window_blocks, chain.get_terms()), (10 + 10, terms));
    assert!(new_terms.bond >= Amount::from_units(510));
    let refusal = create_range_refusal("the index of the change", 0, 1, 1);
    assert_eq!(approve_change(&mut chain, 1, &change), Err(refusal));
}

#[test]
fn a_withdrawal_is_no_approval() {
    let mut chain = TestChain::new(create_genesis(0));
    let (withdrawal, mut change) = (create_change(&chain), create_change(&chain));
    change.parameters.watch_cores += 1;
    for index in 0..3 {
        approve_change(&mut chain, index, &change).unwrap();
        assert_eq!(approve_change(&mut chain, index, &change), Ok(()));
        approve_change(&mut chain, index, &withdrawal).unwrap();
    }
    assert_eq!(chain.list_rows::<RuleApprovals>(&()), []);
    assert_eq!(create_change(&chain), withdrawal);
}

#[test]
fn an_admitted_job_keeps_its_base_window() {
    let (mut chain, truth) = TestChain::with_default_job(&[]);
    let (rules, mut change) = (chain.genesis.parameters, create_change(&chain));
    change.parameters.base_window_blocks = 100_000;
    (0..3).for_each(|index| approve_change(&mut chain, index, &change).unwrap());
    chain.advance_blocks(rules.base_window_blocks + 1);
    chain.claim_history(EXECUTOR, &truth);
    let expected = chain.height + rules.base_window_blocks;
    assert_eq!(chain.get_job().window_deadline_height, Some(expected));
}

#[test]
fn an_approved_owner_is_served_by_default_executors() {
    let mut chain = TestChain::new(Genesis { is_test_network: false, ..create_genesis(0) });
    let (owner, elf) = (get_worker(0), create_program(10));
    chain.apply_action(
        SUBMITTER,
        Action::Transfer { recipient: owner, amount: Amount::from_units(5000) },
    );
    chain.apply_action(owner, create_upload(&elf));
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
    chain.submit_owned_batch(owner, &[create_job_spec(0, hash_program(&elf), 1000)], &[]);
    chain.advance_blocks(50);
    assert_eq!(chain.get_job().status, JobStatus::Queued);
    let change = RuleChange { default_owners: [(owner, true)].into(), ..create_change(&chain) };
    (0..3).for_each(|index| approve_change(&mut chain, index, &change).unwrap());
    chain.advance_blocks(1);
    assert_eq!(chain.get_job().status, JobStatus::Leased);
}

#[test]
fn parameters_that_stored_rows_depend_on_cannot_change() {
    let mut chain = TestChain::new(create_genesis(0));
    let change = create_change(&chain);
    let rules = change.parameters;
    for (parameters, expected) in [
        (
            Parameters { min_stride_steps: 65, ..rules },
            create_range_refusal("min_stride_steps", 65, 64, 64),
        ),
        (
            Parameters { base_window_blocks: 9, ..rules },
            create_range_refusal("base_window_blocks", 9, 10, u64::MAX),
        ),
        (
            Parameters { watch_cores: 0, ..rules },
            create_range_refusal("watch_cores", 0, 1, u32::MAX.into()),
        ),
    ] {
        assert_eq!(
            approve_change(&mut chain, 0, &RuleChange { parameters, ..change.clone() }),
            Err(expected)
        );
    }
}

#[test]
fn the_chain_id_covers_every_field_that_a_genesis_may_have() {
    let genesis = create_genesis(0);
    let mut variants = [genesis.clone(), genesis.clone()];
    variants[0].parameters.watch_cores += 1;
    variants[1].program_caps.insert(Hash([1; 32]), 1);
    for variant in &variants {
        assert_ne!(variant.compute_chain_id(), genesis.compute_chain_id());
    }
}

#[test]
fn an_executor_without_a_balance_drains() {
    let (mut chain, _) = TestChain::with_default_job(&[]);
    let amount = chain.get_account(EXECUTOR).balance - Amount(1);
    chain.apply_action(EXECUTOR, Action::Transfer { recipient: SUBMITTER, amount });
    assert_eq!(chain.get_account(EXECUTOR).balance, Amount::ZERO);

    let drain = create_registration(Role::Executor, 0, 1);
    chain.apply_action(EXECUTOR, drain.clone());
    assert_eq!(chain.get_row::<Workers>(&EXECUTOR).slot_count, 0);
    let repetition = chain.submit_action(EXECUTOR, drain);
    assert!(matches!(repetition, Err(Refusal::InsufficientFunds { .. })), "{repetition:?}");
}
