//! Activation of a protocol version (U1-U4), and the keys and names that the ledger refuses.
//!
//! To change a rule:
//!
//! - Raise `PROTOCOL_VERSION` once per release, and gate the rule on `Ledger::protocol_version`.
//! - Move what only the previous version needs into a module named after it (`v3`), and migrate
//!   its rows in `crate::upgrade`.
//! - Append enum variants and add tables. Never change a stored struct, or the golden digests and
//!   recordings of a released version.
//!
//! Other checks of an upgrade:
//!
//! - `crates/cli/tests/cli/upgrade.rs` opens a devnet that each release wrote, killed during a
//!   dispute. `generate.sh` and `activate.sh` in `crates/cli/tests/fixtures` write them.
//! - `rolling_upgrade.sh OLD_BINARY NEW_BINARY` there upgrades under load, with workers and clients
//!   of both releases.
//! - `gerdt bench chaos --upgrade-from OLD_BINARY` upgrades under faults.

use super::formats::record_versioned_scenario;
use super::support::*;
use crate::{BlockExecutor, apply_block, validate_genesis};

const SMALL_ORDER_KEY: PublicKey = PublicKey([0; 32]);

impl TestChain {
    fn create_activation(&mut self, version: u32) -> Transaction {
        let proposer = get_validator(0);
        self.create_transaction(proposer, proposer, Action::ActivateProtocol { version })
    }

    /// Ends the open block as an activation block for `version`.
    pub fn activate_protocol(&mut self, version: u32) {
        let transactions = vec![self.create_activation(version)];
        self.end_block(self.get_proposer(), [false; 4], transactions);
    }

    pub fn get_protocol_version(&self) -> u32 {
        self.genesis.load_protocol_version(&self.state).unwrap()
    }
}

fn create_version_3_chain() -> TestChain {
    TestChain::new(Genesis { protocol_version: 3, ..create_genesis(0) })
}

#[test]
fn only_a_block_activates_a_version_and_none_lowers_it() {
    let mut chain = create_version_3_chain();
    let transaction = chain.create_activation(4);
    assert_eq!(chain.submit_transaction(&transaction), Err(Refusal::ProposerOnly));
    for (version, expected) in [(0, 3), (2, 3), (3, 3), (4, 4), (4, 4), (3, 4), (5, 5), (4, 5)] {
        chain.activate_protocol(version);
        assert_eq!(chain.get_protocol_version(), expected);
    }
}

#[test]
fn each_version_migrates_once() {
    let get_heights = |chain: &TestChain| {
        (chain.find_row::<Version4Heights>(&()), chain.find_row::<Version5Heights>(&()))
    };
    let mut chain = create_version_3_chain();
    chain.activate_protocol(5);
    assert_eq!(get_heights(&chain), (Some(2), Some(2)));

    let mut chain = create_version_3_chain();
    chain.activate_protocol(4);
    assert_eq!(get_heights(&chain), (Some(2), None));
    for _ in 0..2 {
        chain.activate_protocol(5);
        assert_eq!(get_heights(&chain), (Some(2), Some(3)));
    }

    let mut chain = TestChain::new(Genesis { protocol_version: 4, ..create_genesis(0) });
    chain.activate_protocol(5);
    assert_eq!(get_heights(&chain), (None, Some(2)));
    assert_eq!(chain.find_row::<ActiveParameters>(&()), None);
}

#[test]
fn a_version_before_3_stops_execution() {
    let mut chain = TestChain::new(Genesis { protocol_version: 1, ..create_genesis(0) });
    let transactions = vec![chain.create_activation(PROTOCOL_VERSION)];
    let block = chain.create_block(0, ALL_DRAINED, transactions);
    for version in [1u32, 2] {
        chain.state.insert(ActiveProtocolVersion::encode_key(&()), encode(&version));
        let error = apply_block(&chain.genesis, &chain.state, &block).unwrap_err();
        assert!(error.0.contains("run release 0.3.0"), "{error}");
    }
}

#[test]
fn a_later_version_stops_execution() {
    let (mut chain, version) = (create_version_3_chain(), PROTOCOL_VERSION + 1);
    let expected = Some(StorageError::from(UnsupportedVersion(version)));
    let transactions = vec![chain.create_activation(4), chain.create_activation(version)];
    let block = chain.create_block(0, ALL_DRAINED, transactions);
    assert_eq!(apply_block(&chain.genesis, &chain.state, &block).err(), expected);

    chain.state.insert(ActiveProtocolVersion::encode_key(&()), encode(&version));
    assert_eq!(BlockExecutor::new(&chain.genesis, &chain.state, 1).err(), expected);
}

/// Every block is audited, so this also checks the supply and the indexes across the activation.
#[test]
fn activation_at_any_height_of_a_dispute_keeps_its_outcome() {
    for (old_version, new_version) in [(3, 4), (3, 5), (4, 5)] {
        assert_activation_keeps_outcome(old_version, new_version);
    }
}

fn assert_activation_keeps_outcome(old_version: u32, new_version: u32) {
    let (initial_chain, blocks) = record_versioned_scenario(old_version);
    let compute_outcome = |activation_index: Option<usize>| {
        let mut chain = initial_chain.clone();
        for (index, mut transactions) in blocks.iter().cloned().enumerate() {
            if Some(index) == activation_index {
                transactions.push(chain.create_activation(new_version));
            }
            chain.end_block(chain.get_proposer(), ALL_DRAINED, transactions);
        }
        assert_eq!(
            chain.get_protocol_version(),
            activation_index.map_or(old_version, |_| new_version)
        );
        // Version 4 refuses the recorded moves, so a replay decides the game that they played.
        let payout = chain.wait_for_settlement().payout;
        (payout, Vec::from_iter(chain.list_eliminations().iter().map(Option::is_some)))
    };
    let expected = compute_outcome(None);
    for index in 0..blocks.len() {
        assert_eq!(
            compute_outcome(Some(index)),
            expected,
            "version {old_version} to {new_version} in block {index}"
        );
    }
}

#[test]
fn a_small_order_key_gets_no_funds_and_has_no_rights() {
    let (key, amount) = (SMALL_ORDER_KEY, Amount(1000));
    let mut genesis = Genesis { protocol_version: 1, ..create_genesis(0) };
    genesis.balances.insert(key, INITIAL_BALANCE);
    let mut chain = TestChain::new(genesis);
    // Version 1 let an account authorize such a key.
    chain.state.insert(Authorizations::encode_key(&(EXECUTOR, key)), encode(&()));
    let refusal = Refusal::SmallOrderKey(key);
    let mut actions = vec![
        Action::Transfer { recipient: key, amount },
        Action::NamedTransfer { name: "rent".into(), recipient: key, amount },
        Action::AuthorizeWorker { worker: key, is_authorized: true },
        Action::AuthorizeSubmitter { submitter: key, is_authorized: true },
    ];
    let mut validators = chain.genesis.validators.clone();
    validators.0[3].operator_key = key;
    actions.push(Action::ApproveValidators { set_index: 0, validators });
    actions.push(Action::CreateBatch(create_batch_spec("night", &[], &[key])));
    for action in actions {
        chain.assert_refused(EXECUTOR, action, refusal.clone());
    }
    let theft = Action::Transfer { recipient: WATCHER, amount };
    chain.assert_refused(key, theft, refusal.clone());
    for (account, worker) in [(EXECUTOR, key), (key, EXECUTOR)] {
        let registration = create_registration(Role::Executor, 1, 1);
        assert_eq!(chain.submit_worker_action(account, worker, registration), Err(refusal.clone()));
    }
    chain.apply_action(EXECUTOR, Action::AuthorizeWorker { worker: key, is_authorized: false });
}

#[test]
fn only_a_version_1_genesis_may_have_small_order_keys() {
    let expected = Err(Refusal::SmallOrderKey(SMALL_ORDER_KEY).into());
    let mut candidates = [create_genesis(0), create_genesis(0)];
    candidates[0].balances.insert(SMALL_ORDER_KEY, Amount(1));
    candidates[1].validators.0[0].operator_key = SMALL_ORDER_KEY;
    for genesis in candidates {
        assert_eq!(validate_genesis(&genesis), expected);
        assert_ne!(validate_genesis(&Genesis { protocol_version: 1, ..genesis }), expected);
    }
}

#[test]
fn a_formula_after_a_semicolon_is_refused() {
    let create_transfer = |name: &str| Action::NamedTransfer {
        name: name.into(),
        recipient: WATCHER,
        amount: Amount(1),
    };
    for name in ["a;=1", "a;b; +1", "a;\"-1", ";@a"] {
        let mut chain = create_version_3_chain();
        chain.apply_action(SUBMITTER, create_transfer("a=1; b-2;"));
        let job = create_job_spec(0, Hash([1; 32]), 1);
        let create_addition = |job| Action::AddJobs { batch: 0, first_index: 0, jobs: vec![job] };
        for action in [
            create_transfer(name),
            Action::CreateBatch(create_batch_spec(name, &[], &[])),
            Action::RecordPaymentRun { batch: 0, name: name.into(), timestamp_s: 1 },
            create_addition(JobSpec { name: name.into(), ..job.clone() }),
            create_addition(JobSpec { beneficiary: name.into(), ..job }),
        ] {
            chain.assert_refused(SUBMITTER, action, Refusal::EmbeddedFormula(name.into()));
        }
    }
}
