//! Encodings, acknowledgements, the execution fee and data files (R1-R7, B4, C1, C8).

use super::support::*;
use crate::schema::{ResultDeadlines, RetentionTimers, RivalExecutions, UnpaidFees};
use gerdt_types::storage::*;
use gerdt_vm::SharedData;

/// Returns a claim of the default job with a result of 100 bytes, whose shards have `root_byte`.
fn create_storing_claim(chain: &TestChain, truth: &History, root_byte: u8) -> Action {
    let mut trace = chain.create_trace(truth);
    trace.terminal_state.result_bytes = 100;
    create_shard_claim(JOB, &trace, 4, root_byte)
}

/// Starts a job whose executor commits to root 1, and whose verifier to `verifier_root_byte`.
fn start_claimed_job(verifier_root_byte: u8) -> TestChain {
    let mut genesis = create_genesis(4);
    genesis.parameters.result_retention_blocks = 250;
    let (mut chain, truth) = TestChain::with_job(genesis, &create_program(300), &[WATCHER]);
    chain.apply_action(EXECUTOR, create_storing_claim(&chain, &truth, 1));
    chain.apply_action(WATCHER, create_storing_claim(&chain, &truth, verifier_root_byte));
    chain
}

fn create_acknowledgement(bits: u64) -> Action {
    Action::AcknowledgeShards { groups: vec![(0, bits)] }
}

impl TestChain {
    pub fn assert_no_storage_rows(&self) {
        let table_ids = [
            Encodings::ID,
            JobEncodings::ID,
            AcknowledgementGroups::ID,
            UnpaidFees::ID,
            ResultRuns::ID,
            ResultDeadlines::ID,
            RetentionTimers::ID,
            RivalExecutions::ID,
            Tasks::ID,
        ];
        assert_eq!(self.state.keys().find(|key| table_ids.contains(&key[0])), None);
    }

    pub fn acknowledge_shards(&mut self, validator_indexes: &[usize], bits: u64) {
        for &index in validator_indexes {
            self.apply_action(get_validator(index), create_acknowledgement(bits));
        }
    }

    pub fn is_stored(&self, number: EncodingNumber) -> bool {
        self.get_row::<Encodings>(&number).stored_height.is_some()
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
    assert!(!chain.is_stored(0));
    assert_eq!(chain.list_earnings(), [Amount::ZERO; 2]);

    chain.acknowledge_shards(&[1], 1);
    assert!(chain.is_stored(0));
    assert_eq!(chain.list_earnings(), [chain.get_terms().execution_fee, Amount::ZERO]);
    assert_eq!(chain.list_tasks(EXECUTOR), []);
    assert_eq!(chain.list_rows::<AcknowledgementGroups>(&()), []);
}

/// A result has one correct encoding, and the honest verifier commits to it with root 2. Holders
/// acknowledge the executor's shards too, because each matches root 1.
#[test]
#[should_panic(expected = "known issue bad-encoding-earns-fee")]
fn a_badly_encoded_result_earns_no_fee() {
    let mut chain = start_claimed_job(2);
    chain.acknowledge_shards(&[0, 1, 2], 0b11);
    chain.wait_for_settlement();
    assert!(chain.is_stored(1));
    let expected = [Amount::ZERO, chain.get_terms().execution_fee];
    assert_eq!(chain.list_earnings(), expected, "known issue bad-encoding-earns-fee");
}

#[test]
fn an_early_acknowledgement_does_not_count_for_a_later_encoding() {
    let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
    chain.apply_action(EXECUTOR, create_storing_claim(&chain, &truth, 1));
    chain.acknowledge_shards(&[0, 1], u64::MAX);
    chain.apply_action(WATCHER, create_storing_claim(&chain, &truth, 2));
    chain.acknowledge_shards(&[2], 0b11);
    assert_eq!([0, 1].map(|number| chain.is_stored(number)), [true, false]);
}

/// Every block is audited, which checks the supply and the indexes.
#[test]
fn fuzzed_acknowledgements_leave_no_row_and_no_held_fee() {
    use rand::RngExt;
    let chains = [1, 2].map(start_claimed_job);
    gerdt_fuzz::run_seeds(100, |rng| {
        let mut chain = chains[rng.random_range(0..chains.len())].clone();
        for _ in 0..40 {
            let mut action = create_acknowledgement(rng.random_range(1..4));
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
    chain.acknowledge_shards(&[0, 1, 2], 0b01);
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
    assert!(!chain.is_stored(0));
    chain.acknowledge_shards(&[4], 1);
    assert!(chain.is_stored(0));
}

pub fn create_manifest() -> DataManifest {
    DataManifest::new(&SharedData::new(vec![7; 5000]).unwrap())
}

#[test]
fn a_job_may_name_a_data_file_only_once_a_quorum_holds_it() {
    let (mut chain, _) = TestChain::with_default_job(&[]);
    let manifest = create_manifest();
    let jobs = vec![JobSpec { data: Some(manifest.commitment), ..chain.get_row::<JobSpecs>(&JOB) }];
    chain.apply_action(SUBMITTER, Action::CreateBatch(create_batch_spec("data", &jobs, &[])));
    let false_manifest = DataManifest { chunk_hashes: vec![Hash([0; 32])], ..manifest.clone() };
    chain.apply_action(get_sybil(0), Action::RegisterData(false_manifest));
    chain.apply_action(SUBMITTER, Action::RegisterData(manifest.clone()));

    let addition = Action::AddJobs { batch: 1, first_index: 0, jobs };
    let acknowledgement = Action::AcknowledgeData { manifest_id: manifest.compute_id() };
    chain.assert_refused(SUBMITTER, acknowledgement.clone(), Refusal::NotValidator(SUBMITTER));
    for key in [0, 1, 2].map(get_validator) {
        chain.assert_refused(
            SUBMITTER,
            addition.clone(),
            Refusal::UnknownData(manifest.commitment.root),
        );
        chain.apply_action(key, acknowledgement.clone());
        assert!(chain.submit_action(key, acknowledgement.clone()).is_err());
    }
    chain.apply_action(SUBMITTER, addition);
    chain.assert_refused(SUBMITTER, Action::RegisterData(manifest), Refusal::Duplicate);

    assert_eq!(chain.list_rows::<DataUploads>(&()).len(), 1);
    chain.height += DATA_UPLOAD_BLOCKS;
    chain.advance_blocks(2);
    assert_eq!(chain.list_rows::<DataUploads>(&()), []);
    assert_eq!(chain.list_rows::<DataFiles>(&()).len(), 1);
}
