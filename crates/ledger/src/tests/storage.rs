//! Encodings, acknowledgements and the execution fee (R1-R6, B4, C8).

use super::data::{DATA_GROUP, create_data_acknowledgement, create_pack};
use super::support::*;
use crate::schema::{ResultDeadlines, RetentionTimers, RivalExecutions, UnpaidFees, UploadCounts};
use gerdt_types::{data::FIRST_DATA_NUMBER, storage::*};

/// Returns a claim of the default job with a result of 100 bytes, whose shards have `root_byte`.
pub fn create_storing_claim(chain: &TestChain, truth: &History, root_byte: u8) -> Action {
    let mut trace = chain.create_trace(truth);
    trace.terminal_state.result_bytes = 100;
    create_shard_claim(JOB, &trace, 4, root_byte)
}

/// Starts a job whose executor commits to root 1, and whose verifier to `verifier_root_byte`.
pub fn start_claimed_job(verifier_root_byte: u8) -> TestChain {
    let mut genesis = create_genesis(4);
    genesis.parameters.result_retention_blocks = 250;
    let (mut chain, truth) = TestChain::with_job(genesis, &create_program(300), &[WATCHER]);
    chain.apply_action(EXECUTOR, create_storing_claim(&chain, &truth, 1));
    chain.apply_action(WATCHER, create_storing_claim(&chain, &truth, verifier_root_byte));
    chain
}

fn create_acknowledgement(bits: u64) -> Action {
    Action::AcknowledgeShards { generation: 0, groups: vec![(0, bits)] }
}

impl TestChain {
    /// Checks that no result has left a row. Those of packs remain.
    pub fn assert_no_storage_rows(&self) {
        let table_ids = [
            Encodings::ID,
            JobEncodings::ID,
            AcknowledgementGroups::ID,
            EncodingChecks::ID,
            UploadCounts::ID,
            UnpaidFees::ID,
            ResultRuns::ID,
            ResultDeadlines::ID,
            RetentionTimers::ID,
            RivalExecutions::ID,
            Tasks::ID,
        ];
        let is_data_key = |key: &[u8]| {
            let number = key.last_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes));
            match key[0] {
                Encodings::ID | RetentionTimers::ID => number >= FIRST_DATA_NUMBER,
                AcknowledgementGroups::ID | EncodingChecks::ID => number >= DATA_GROUP,
                _ => false,
            }
        };
        let mut keys = self.state.keys().filter(|key| table_ids.contains(&key[0]));
        assert_eq!(keys.find(|key| !is_data_key(key)), None);
    }

    pub fn acknowledge_shards(&mut self, validator_indexes: &[usize], bits: u64) {
        for &index in validator_indexes {
            self.apply_action(get_validator(index), create_acknowledgement(bits));
        }
    }

    pub fn is_dispersed(&self, number: EncodingNumber) -> bool {
        self.get_row::<Encodings>(&number).dispersed_height.is_some()
    }

    pub fn list_earnings(&self) -> [Amount; 2] {
        [EXECUTOR, WATCHER].map(|account| self.get_account(account).earnings)
    }
}

#[test]
fn fee_waits_for_a_quorum_of_distinct_validators_but_finality_does_not() {
    let mut chain = start_claimed_job(1);
    assert_eq!(chain.list_tasks(EXECUTOR), [Task::Store { number: 0 }]);
    assert_eq!(chain.list_tasks(WATCHER), []);
    chain.acknowledge_shards(&[0, 3], u64::MAX);
    chain.assert_refused(get_validator(0), create_acknowledgement(1), Refusal::Duplicate);
    chain.assert_refused(get_validator(1), create_acknowledgement(2), Refusal::Duplicate);
    chain.assert_refused(EXECUTOR, create_acknowledgement(1), Refusal::NotValidator(EXECUTOR));
    chain.wait_for_settlement();
    assert!(!chain.is_dispersed(0));
    assert_eq!(chain.list_earnings(), [Amount::ZERO; 2]);

    chain.acknowledge_shards(&[1], 1);
    assert!(chain.is_dispersed(0));
    assert_eq!(chain.list_earnings(), [chain.get_terms().execution_fee, Amount::ZERO]);
    assert_eq!(chain.list_tasks(EXECUTOR), []);
    assert_eq!(chain.list_rows::<AcknowledgementGroups>(&()), []);
}

#[test]
fn a_withdrawn_acknowledgement_neither_counts_nor_can_be_repeated() {
    let mut chain = start_claimed_job(1);
    chain.apply_action(SUBMITTER, Action::RegisterData(vec![create_pack(0, 4)]));
    let old_actions = [create_acknowledgement(1), create_data_acknowledgement(0, 1)];
    let withdrawal = Withdrawal { generation: 0, groups: vec![(0, 1), (DATA_GROUP, 1)] };
    let withdrawal = Action::WithdrawAcknowledgements(withdrawal);
    chain.assert_refused(EXECUTOR, withdrawal.clone(), Refusal::NotValidator(EXECUTOR));
    let apply_actions = |chain: &mut TestChain, index, actions: &[Action]| {
        for action in actions {
            chain.apply_action(get_validator(index), action.clone());
        }
        [0, FIRST_DATA_NUMBER].map(|number| chain.is_dispersed(number))
    };
    apply_actions(&mut chain, 0, &old_actions);
    apply_actions(&mut chain, 1, &old_actions);
    chain.apply_action(get_validator(0), withdrawal.clone());
    for action in old_actions.iter().chain([&withdrawal]) {
        chain.assert_refused(get_validator(0), action.clone(), Refusal::Duplicate);
    }
    assert_eq!(apply_actions(&mut chain, 2, &old_actions), [false; 2]);
    let new_actions = [
        Action::AcknowledgeShards { generation: 1, groups: vec![(0, 1)] },
        create_data_acknowledgement(1, 1),
    ];
    assert_eq!(apply_actions(&mut chain, 0, &new_actions), [true; 2]);
}

#[test]
fn a_worker_gets_a_backlog_of_uploads_in_order_and_a_bounded_part_at_a_time() {
    let chain = TestChain::new(create_genesis(4));
    let mut ledger = crate::ledger::Ledger::new(&chain.genesis, &chain.state, 1).unwrap();
    let max_count = u64::from(MAX_UPLOAD_TASK_COUNT);
    let get_job = |number| JobId { batch: 0, index: number as u32 };
    let list_tasks = |ledger: &crate::ledger::Ledger| {
        let rows = ledger.state.scan_rows::<Tasks>(&EXECUTOR, usize::MAX).unwrap();
        Vec::from_iter(rows.into_iter().map(|row| row.1))
    };
    for number in 0..max_count + 3 {
        ledger.start_upload(EXECUTOR, get_job(number), number).unwrap();
    }
    assert_eq!(list_tasks(&ledger).len() as u64, max_count);
    for number in [max_count, 0] {
        ledger.end_upload(EXECUTOR, get_job(number), number).unwrap();
    }
    let expected = (1..max_count).chain([max_count + 1]).map(|number| Task::Store { number });
    assert!(list_tasks(&ledger).into_iter().eq(expected));
    for number in 0..max_count + 3 {
        ledger.end_upload(EXECUTOR, get_job(number), number).unwrap();
    }
    assert_eq!(list_tasks(&ledger), []);
    assert_eq!(ledger.get_row::<UploadCounts>(&EXECUTOR).unwrap(), None);
}

#[test]
fn an_early_acknowledgement_does_not_count_for_a_later_encoding() {
    let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
    chain.apply_action(EXECUTOR, create_storing_claim(&chain, &truth, 1));
    chain.acknowledge_shards(&[0, 1], u64::MAX);
    chain.apply_action(WATCHER, create_storing_claim(&chain, &truth, 2));
    chain.acknowledge_shards(&[2], 0b11);
    assert_eq!([0, 1].map(|number| chain.is_dispersed(number)), [true, false]);
}

/// Every block is audited, which checks the supply and the indexes.
#[test]
fn fuzzed_acknowledgements_leave_no_row_and_no_held_fee() {
    use rand::RngExt;
    let chains = [1, 2].map(start_claimed_job);
    gerdt_fuzz::run_seeds(100, |rng| {
        let mut chain = chains[rng.random_range(0..chains.len())].clone();
        for _ in 0..40 {
            let (bits, generation) = (rng.random_range(1..4), rng.random_range(0..2));
            let (groups, valid_bits) = (vec![(0, bits)], rng.random_range(0..4));
            let mut action = match rng.random_range(0..8) {
                0..4 => Action::AcknowledgeShards { generation, groups },
                4..7 => Action::AttestEncodings { group_index: 0, valid_bits, invalid_bits: bits },
                _ => Action::WithdrawAcknowledgements(Withdrawal { generation, groups }),
            };
            if rng.random() {
                action = decode(&gerdt_fuzz::mutate_bytes(rng, &encode(&action))).unwrap_or(action);
            }
            let signer = get_validator(rng.random_range(0..4));
            let transactions = vec![chain.create_transaction(signer, signer, action)];
            chain.end_block(chain.get_proposer(), ALL_DRAINED, transactions);
            chain.advance_blocks(rng.random_range(0..8));
        }
        // The retention counts from finality.
        chain.wait_for_settlement();
        chain.advance_blocks(260);
        chain.assert_no_storage_rows();
    });
}

#[test]
fn a_verifier_with_another_root_uploads_at_once_but_cannot_take_the_fee() {
    let mut chain = start_claimed_job(2);
    assert_eq!(chain.list_tasks(WATCHER), [Task::Store { number: 1 }]);
    chain.acknowledge_shards(&[0, 1, 2], 0b10);
    chain.wait_for_settlement();
    chain.pass_checks();
    chain.acknowledge_shards(&[0, 1, 2], 0b01);
    chain.pass_checks();
    assert_eq!(chain.list_earnings(), [chain.get_terms().execution_fee, Amount::ZERO]);
}

#[test]
fn only_a_lease_holder_or_verifier_with_a_usable_shard_count_gets_storage() {
    let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
    for (account, shard_count) in [(EXECUTOR, 1), (WATCHER, u16::MAX), (get_sybil(0), 4)] {
        let mut claim = create_storing_claim(&chain, &truth, 1);
        let Action::Claim { shards: Some(shards), .. } = &mut claim else { unreachable!() };
        shards.shard_count = shard_count;
        chain.apply_action(account, claim);
    }
    assert_eq!(chain.list_rows::<Encodings>(&()), []);
    assert!(chain.wait_for_settlement().is_verified);
    assert_eq!(chain.list_earnings(), [Amount::ZERO; 2]);
}

#[test]
fn finality_deletes_the_encoding_of_a_false_result() {
    let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
    chain.apply_action(EXECUTOR, create_storing_claim(&chain, &truth, 1));
    chain.apply_action(WATCHER, create_claim(JOB, &chain.create_trace(&truth)));
    chain.advance_blocks(100);
    assert_eq!(chain.list_rows::<Encodings>(&()).len(), 1);
    let statement = chain.create_statement(&truth, ReplayTarget::Job).unwrap();
    for key in [0, 1].map(get_validator) {
        chain.apply_action(key, Action::Attest(statement.clone()));
    }
    assert_eq!(chain.list_rows::<Encodings>(&()), []);
    assert_eq!(chain.list_tasks(EXECUTOR), []);
}

#[test]
fn a_removed_validator_loses_its_acknowledgement_and_the_others_keep_theirs() {
    let mut chain = start_claimed_job(1);
    chain.acknowledge_shards(&[0, 1], 1);
    std::sync::Arc::make_mut(&mut chain.genesis).validators.0 = create_validators(5).0.split_off(1);
    chain.advance_blocks(1);
    chain.acknowledge_shards(&[2], 1);
    assert!(!chain.is_dispersed(0));
    chain.acknowledge_shards(&[4], 1);
    assert!(chain.is_dispersed(0));
}

#[test]
fn pending_and_dispersed_encodings_expire_with_no_row_and_no_held_fee() {
    for (validator_indexes, bits) in [(&[0][..], 0b01), (&[0, 1, 2], 0b01), (&[0, 1, 2], 0b10)] {
        let mut chain = start_claimed_job(2);
        chain.acknowledge_shards(validator_indexes, bits);
        let end_height = chain.wait_for_settlement().height + 250;
        chain.advance_to_height(end_height);
        assert_eq!(chain.list_rows::<Encodings>(&()).len(), 2);
        chain.advance_blocks(3);
        chain.assert_no_storage_rows();
        assert_eq!(chain.list_earnings(), [Amount::ZERO; 2]);
    }
}
