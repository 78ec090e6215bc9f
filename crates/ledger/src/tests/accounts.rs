//! Genesis, transfers, receipts, worker keys and fees.

use super::support::*;
use crate::{AuditError, GenesisError, audit_supply, validate_genesis};
use gerdt_types::limits::*;

const FEE: Amount = Amount(1);

fn create_transfer(amount: Amount) -> Action {
    Action::Transfer { recipient: WATCHER, amount }
}

fn find_receipt(chain: &TestChain, transaction: &Transaction) -> Option<Receipt> {
    let body = &transaction.body;
    chain.find_row::<Receipts>(&(body.expiry.unwrap().height, body.compute_id(&chain.chain_id)))
}

#[test]
fn invalid_genesis_names_the_field() {
    let validate = |change: fn(&mut Genesis)| {
        let mut genesis = create_genesis(0);
        change(&mut genesis);
        validate_genesis(&genesis).unwrap_err()
    };
    assert_eq!(
        validate(|genesis| genesis.protocol_version = 0),
        GenesisError::WrongProtocolVersion(UnsupportedVersion(0))
    );
    assert_eq!(
        validate(|genesis| genesis.currency = "eur".into()),
        GenesisError::InvalidCurrency(CurrencyError::Unknown("eur".into()))
    );
    assert_eq!(
        validate(|genesis| genesis.balances.extend([(WATCHER, Amount(u64::MAX))])),
        GenesisError::SupplyOverflow
    );
    assert_eq!(
        validate(|genesis| genesis.parameters.dissection_arity = 1).to_string(),
        "dissection_arity is 1, expected 2 to 1024"
    );
    // Both presets pass, so validation reaches the test validators, which have no real keys.
    let errors = [
        validate(|genesis| genesis.parameters = Parameters::default()),
        validate(|genesis| genesis.parameters = Parameters::for_devnet()),
    ];
    assert!(errors.iter().all(|error| matches!(error, GenesisError::InvalidValidators(_))));
}

#[test]
fn audit_detects_one_created_minor_unit() {
    let mut chain = TestChain::new(create_genesis(0));
    let account = Account { balance: Amount(1), ..Account::default() };
    chain.state.insert(Accounts::encode_key(&get_sybil(0)), encode(&account));
    let expected = 3 * u128::from(INITIAL_BALANCE.0);
    let error = AuditError::WrongSupply { expected, actual: expected + 1 };
    assert_eq!(audit_supply(&chain.genesis, &chain.state), Err(error));
}

#[test]
fn transfer_applies_once_even_after_its_receipt_is_pruned() {
    let mut chain = TestChain::new(create_genesis(0));
    let transfer = chain.create_transaction(SUBMITTER, SUBMITTER, create_transfer(Amount(500)));
    chain.end_block(0, ALL_DRAINED, vec![transfer.clone(), transfer.clone()]);
    assert_eq!(chain.check_transaction(&transfer), Err(Refusal::Duplicate));

    chain.advance_to_height(101 + RECEIPT_RETENTION_BLOCKS + 1);
    assert_eq!(find_receipt(&chain, &transfer), Some(Receipt { height: 1, refusal: None }));
    chain.advance_blocks(1);
    assert_eq!(chain.check_transaction(&transfer), Err(Refusal::Expired { expiry_height: 101 }));
    chain.end_block(0, ALL_DRAINED, vec![transfer.clone()]);
    assert_eq!(find_receipt(&chain, &transfer), None);
    assert_eq!(chain.get_account(WATCHER).balance, INITIAL_BALANCE + Amount(500));
    assert_eq!(chain.get_account(SUBMITTER).balance, INITIAL_BALANCE - Amount(500) - FEE);
}

#[test]
fn refused_transaction_leaves_only_its_receipt_and_never_applies_later() {
    let mut chain = TestChain::new(create_genesis(0));
    let transfer = chain.create_transaction(SUBMITTER, SUBMITTER, create_transfer(INITIAL_BALANCE));
    let mut empty_chain = chain.clone();
    empty_chain.end_block(0, ALL_DRAINED, Vec::new());
    chain.end_block(0, ALL_DRAINED, vec![transfer.clone()]);

    let refusal =
        Refusal::InsufficientFunds { required: INITIAL_BALANCE + FEE, available: INITIAL_BALANCE };
    assert!(!refusal.is_permanent());
    assert_eq!(
        find_receipt(&chain, &transfer),
        Some(Receipt { height: 1, refusal: Some(refusal) })
    );
    assert!(chain.state.iter().filter(|(key, _)| key[0] != Receipts::ID).eq(&empty_chain.state));

    chain.apply_action(EXECUTOR, Action::Transfer { recipient: SUBMITTER, amount: FEE });
    assert_eq!(chain.submit_transaction(&transfer), Err(Refusal::AlreadyRefused { height: 1 }));
}

#[test]
fn expiry_is_required_and_bounded() {
    let mut chain = TestChain::new(create_genesis(0));
    let mut transfer = chain.create_transaction(SUBMITTER, SUBMITTER, create_transfer(FEE));
    let max_height = 1 + MAX_TRANSACTION_LIFETIME_BLOCKS;
    for (height, expected) in [
        (None, Some(Refusal::MissingExpiry)),
        (Some(0), Some(Refusal::Expired { expiry_height: 0 })),
        (Some(1), None),
        (Some(max_height), None),
        (
            Some(max_height + 1),
            Some(Refusal::ExpiryTooHigh { expiry_height: max_height + 1, max_height }),
        ),
    ] {
        transfer.body.expiry = height.map(|height| Expiry { height, salt: 0 });
        assert_eq!(chain.check_transaction(&transfer).err(), expected);
    }
}

#[test]
fn worker_key_acts_only_while_authorized_and_cannot_move_funds() {
    let (mut chain, worker) = (TestChain::new(create_genesis(0)), get_worker(0));
    let registration = create_registration(Role::Executor, 3, 1);
    let unauthorized = Err(Refusal::UnauthorizedWorker { account: EXECUTOR, signer: worker });
    assert_eq!(chain.submit_worker_action(EXECUTOR, worker, registration.clone()), unauthorized);

    chain.add_worker(EXECUTOR, worker, registration.clone());
    assert_eq!(chain.get_row::<Workers>(&worker).account, EXECUTOR);
    for action in [
        create_transfer(FEE),
        create_upload(&create_program(6)),
        Action::AuthorizeWorker { worker: get_worker(1), is_authorized: true },
        Action::AuthorizeSubmitter { submitter: worker, is_authorized: true },
        Action::CreateBatch(create_batch_spec("night", &[], &[])),
        Action::AddJobs { batch: 0, first_index: 0, jobs: Vec::new() },
    ] {
        let result = chain.submit_worker_action(EXECUTOR, worker, action);
        assert!(matches!(result, Err(Refusal::Key(KeyRefusal::MissingRole { .. }))), "{result:?}");
    }

    // Another account's revocation does not touch the worker.
    chain.apply_action(WATCHER, Action::AuthorizeWorker { worker, is_authorized: false });
    assert_eq!(chain.get_row::<Workers>(&worker).slot_count, 3);
    chain.apply_action(EXECUTOR, Action::AuthorizeWorker { worker, is_authorized: false });
    chain.advance_blocks(1);
    assert_eq!(chain.submit_worker_action(EXECUTOR, worker, registration), unauthorized);
    assert_eq!(chain.get_account(EXECUTOR).bonded, Amount::ZERO);
    assert_eq!(chain.list_rows::<AccountWorkers>(&()), []);
}

#[test]
fn fee_rises_to_its_cap_while_the_lane_is_full_and_then_falls() {
    let (mut chain, truth) = TestChain::with_default_job(&[]);
    let chunk = Action::UploadProgram {
        program: Hash([1; 32]),
        chunk_index: 1,
        chunk_count: 2,
        bytes: vec![0; 100_000],
    };
    // The fee for loading the program does not rise.
    let work_fee = Amount(73);
    let get_fee = |chain: &mut TestChain| {
        let transaction = chain.create_transaction(SUBMITTER, SUBMITTER, chunk.clone());
        chain.check_transaction(&transaction).unwrap().reserved_funds - work_fee
    };
    let fill_block = |chain: &mut TestChain, [first, second]: [AccountId; 2], drained| {
        let transactions = [first, first, second, second]
            .map(|sender| chain.create_transaction(sender, sender, chunk.clone()));
        chain.end_block(0, drained, transactions.into());
    };
    assert_eq!(get_fee(&mut chain), Amount(98));
    // Neither refused bytes nor a drained lane count.
    fill_block(&mut chain, [get_worker(0), get_worker(1)], [false; 4]);
    fill_block(&mut chain, [SUBMITTER, WATCHER], ALL_DRAINED);
    assert_eq!(get_fee(&mut chain), Amount(98));

    (0..60).for_each(|_| fill_block(&mut chain, [SUBMITTER, WATCHER], [false; 4]));
    assert_eq!(get_fee(&mut chain), Amount(100_155));
    let claim = chain.apply_action(EXECUTOR, create_claim(JOB, &chain.create_trace(&truth)));
    assert_eq!(claim.reserved_funds, Amount::ZERO);
    let claim = chain.apply_action(
        WATCHER,
        create_claim(JOB, &chain.create_trace(&truth.forge_run(70, 300, 0))),
    );
    assert_eq!(claim.reserved_funds, chain.get_terms().bond + FEE);
    chain.advance_blocks(60);
    assert_eq!(get_fee(&mut chain), Amount(98));
}

#[test]
fn a_backlog_raises_the_fee_only_by_the_bytes_beside_its_largest_sender() {
    let (lone, rival, third) = (SUBMITTER, WATCHER, EXECUTOR);
    for (protocol_version, senders, is_raised) in [
        (6, &[lone; 2][..], true),
        (7, &[lone; 10], false),
        (7, &[lone, lone, lone, rival], false),
        (7, &[lone, lone, lone, rival, rival], true),
        (7, &[lone, lone, lone, rival, third], true),
        (7, &[lone, rival, third], true),
    ] {
        let mut chain = TestChain::new(Genesis { protocol_version, ..create_genesis(0) });
        let transactions = Vec::from_iter(senders.iter().map(|&sender| {
            let (program, bytes) = (Hash([1; 32]), vec![0; 100_000]);
            let chunk = Action::UploadProgram { program, chunk_index: 1, chunk_count: 2, bytes };
            chain.create_transaction(sender, sender, chunk)
        }));
        chain.end_block(0, [false; 4], transactions);
        let surcharge = chain.get_row::<ChainStates>(&()).fee_surcharges[Lane::General as usize];
        assert_eq!(surcharge > Amount::ZERO, is_raised, "{protocol_version}: {senders:?}");
    }
}

#[test]
fn named_transfer_applies_once_per_sender_and_name() {
    let (mut chain, recipient) = (TestChain::new(create_genesis(0)), get_worker(0));
    let create_transfer =
        |amount| Action::NamedTransfer { name: "rent".into(), recipient, amount: Amount(amount) };
    chain.apply_action(SUBMITTER, create_transfer(5));
    chain.assert_refused(SUBMITTER, create_transfer(5), Refusal::Duplicate);
    chain.assert_refused(SUBMITTER, create_transfer(6), Refusal::TransferConflict("rent".into()));
    chain.apply_action(WATCHER, create_transfer(6));
    chain.advance_blocks(1);
    assert_eq!(chain.get_account(recipient).balance, Amount(11));
    assert_eq!(chain.list_rows::<Transfers>(&recipient).len(), 2);
}
