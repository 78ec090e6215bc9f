//! Encodings, acknowledgements, the execution fee and data files (R1-R7, B4, C1, C8).

use super::support::*;
use crate::schema::{
    EncodingTimers, ReassignmentTimers, ResultDeadlines, RetentionTimers, RivalExecutions,
    UnpaidFees,
};
use gerdt_types::storage::*;
use gerdt_vm::SharedData;

/// Returns a claim of the default job with a result of 100 bytes, whose shards have `root_byte`.
fn create_storing_claim(chain: &TestChain, truth: &History, root_byte: u8) -> Action {
    let mut trace = chain.create_trace(truth);
    trace.terminal_state.result_bytes = 100;
    create_shard_claim(JOB, &trace, 4, root_byte)
}

/// Starts a job under version 3, whose executor commits to root 1, and whose verifier to `verifier_root_byte`.
fn start_claimed_job(verifier_root_byte: u8) -> TestChain {
    start_versioned_job(3, verifier_root_byte)
}

fn start_versioned_job(protocol_version: u32, verifier_root_byte: u8) -> TestChain {
    let mut genesis = Genesis { protocol_version, ..create_genesis(4) };
    genesis.parameters.result_retention_blocks = 250;
    let (mut chain, truth) = TestChain::with_job(genesis, &create_program(300), &[WATCHER]);
    chain.apply_action(EXECUTOR, create_storing_claim(&chain, &truth, 1));
    chain.apply_action(WATCHER, create_storing_claim(&chain, &truth, verifier_root_byte));
    chain
}

fn create_acknowledgement(bits: u64) -> Action {
    Action::AcknowledgeShards { groups: vec![(0, bits)] }
}

fn create_report(bits: u64) -> Action {
    Action::ReportMissingShards { groups: vec![(0, bits)] }
}

impl TestChain {
    /// Moves the timer of each encoding to the height that version 1 gave it.
    fn restore_version_1_timers(&mut self) {
        for ((height, number), ()) in self.list_rows::<EncodingTimers>(&()) {
            let created_height = self.get_row::<Encodings>(&number).created_height;
            let old_height = created_height + self.genesis.parameters.base_lease_blocks;
            self.state.remove(&EncodingTimers::encode_key(&(height, number)));
            self.state.insert(EncodingTimers::encode_key(&(old_height, number)), encode(&()));
        }
    }

    pub fn report_missing_shards(&mut self, validator_indexes: &[usize], bits: u64) {
        for &index in validator_indexes {
            self.apply_action(get_validator(index), create_report(bits));
        }
    }

    pub fn assert_no_storage_rows(&self) {
        let table_ids = [
            Encodings::ID,
            JobEncodings::ID,
            AcknowledgementGroups::ID,
            MissingShardReports::ID,
            EncodingTimers::ID,
            UnpaidFees::ID,
            ResultRuns::ID,
            ReassignmentTimers::ID,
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
    let mut chain = start_versioned_job(PROTOCOL_VERSION, 1);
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
    let mut chain = start_versioned_job(PROTOCOL_VERSION, 2);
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

#[test]
fn a_late_upload_keeps_its_fee_unless_an_honest_validator_had_capacity() {
    let mut chain = start_claimed_job(1);
    // Validator 0 is Byzantine. The others are congested, so they report nothing.
    chain.report_missing_shards(&[0], u64::MAX);
    chain.assert_refused(get_validator(0), create_report(1), Refusal::Duplicate);
    chain.assert_refused(get_validator(1), create_report(2), Refusal::Duplicate);
    chain.assert_refused(WATCHER, create_report(1), Refusal::NotValidator(WATCHER));
    chain.advance_blocks(10 * chain.genesis.parameters.base_lease_blocks);
    chain.acknowledge_shards(&[1, 2, 3], 1);
    assert_eq!(chain.list_earnings(), [chain.get_terms().execution_fee, Amount::ZERO]);
    assert_eq!(chain.list_rows::<MissingShardReports>(&()), []);
}

#[test]
fn a_withheld_result_becomes_the_task_and_the_fee_of_the_verifier() {
    let mut chain = start_claimed_job(1);
    chain.wait_for_settlement();
    // Sending shards to all but f+1 validators does not help.
    chain.acknowledge_shards(&[0, 1], 1);
    chain.report_missing_shards(&[2, 3], 1);
    assert_eq!(chain.list_tasks(WATCHER), [Task::Store { number: 0 }]);
    chain.acknowledge_shards(&[2], 1);
    assert_eq!(chain.list_earnings(), [Amount::ZERO, chain.get_terms().execution_fee]);
}

/// Mimicked congestion, or an older encoding that stays pending, suppresses all honest reports.
#[test]
fn the_fallback_deadline_gives_the_verifier_the_task_without_reports_and_moves_no_fee() {
    // The longer retention outlasts the pruning of the job's traces.
    for (protocol_version, retention_blocks) in [(1, 2000), (3, 2000), (1, 250), (3, 250)] {
        let mut genesis = Genesis { protocol_version, ..create_genesis(4) };
        genesis.parameters.result_retention_blocks = retention_blocks;
        genesis.parameters.steps_per_block = 100;
        let (mut chain, truth) = TestChain::with_job(genesis, &create_program(300), &[WATCHER]);
        for account in [EXECUTOR, WATCHER] {
            chain.apply_action(account, create_storing_claim(&chain, &truth, 1));
        }
        chain.advance_blocks(1);
        if protocol_version == 1 {
            chain.restore_version_1_timers();
        }
        let fee = chain.get_terms().execution_fee;
        let run_blocks = chain.genesis.compute_job_run_blocks(&chain.get_row::<JobSpecs>(&JOB));
        assert!(run_blocks > 1);
        let fallback_blocks = (30 * 20 + run_blocks).min(retention_blocks / 2);
        let fallback_height = chain.get_row::<Encodings>(&0).created_height + fallback_blocks;
        chain.advance_to_height(fallback_height);
        assert_eq!(chain.list_tasks(WATCHER), []);
        chain.advance_blocks(2);
        for account in [EXECUTOR, WATCHER] {
            assert_eq!(chain.list_tasks(account), [Task::Store { number: 0 }]);
        }
        chain.acknowledge_shards(&[1, 2, 3], 1);
        assert_eq!(chain.list_earnings(), [fee, Amount::ZERO]);
        chain.advance_blocks(retention_blocks);
        chain.assert_no_storage_rows();
    }
}

#[test]
fn a_verifier_that_claims_after_the_fallback_deadline_gets_the_task() {
    let mut genesis = Genesis { protocol_version: 3, ..create_genesis(4) };
    genesis.parameters.result_retention_blocks = 250;
    let (mut chain, truth) = TestChain::with_job(genesis, &create_program(300), &[WATCHER]);
    chain.apply_action(EXECUTOR, create_storing_claim(&chain, &truth, 1));
    chain.advance_blocks(130);
    chain.apply_action(WATCHER, create_storing_claim(&chain, &truth, 1));
    chain.advance_blocks(2);
    assert_eq!(chain.list_tasks(WATCHER), [Task::Store { number: 0 }]);
}

#[test]
fn reports_after_the_abandonment_height_do_not_delete_the_task_of_the_verifier() {
    let mut chain = start_claimed_job(1);
    chain.advance_blocks(230);
    chain.report_missing_shards(&[2, 3], 1);
    chain.advance_blocks(10);
    assert_eq!(chain.list_tasks(WATCHER), [Task::Store { number: 0 }]);
    chain.acknowledge_shards(&[1, 2, 3], 1);
    assert_eq!(chain.list_earnings(), [Amount::ZERO, chain.get_terms().execution_fee]);
}

#[test]
fn an_acknowledgement_withdraws_and_excludes_a_report() {
    let mut chain = start_claimed_job(1);
    chain.report_missing_shards(&[0], 1);
    chain.acknowledge_shards(&[0, 1], 1);
    chain.assert_refused(get_validator(1), create_report(1), Refusal::Duplicate);
    chain.report_missing_shards(&[2], 1);
    assert!(!chain.get_row::<Encodings>(&0).is_overdue);
}

/// Every block is audited, which checks the supply and the indexes.
#[test]
fn fuzzed_reports_and_acknowledgements_leave_no_row_and_no_held_fee() {
    use rand::RngExt;
    let mut chains = [(1, 1), (1, 2), (3, 1), (3, 2)]
        .map(|(protocol_version, root_byte)| start_versioned_job(protocol_version, root_byte));
    chains[..2].iter_mut().for_each(TestChain::restore_version_1_timers);
    gerdt_fuzz::run_seeds(100, |rng| {
        let mut chain = chains[rng.random_range(0..chains.len())].clone();
        for _ in 0..40 {
            let create_action = [create_report, create_acknowledgement][rng.random_range(0..2)];
            let mut action = create_action(rng.random_range(1..4));
            if rng.random() {
                action = decode(&gerdt_fuzz::mutate_bytes(rng, &encode(&action))).unwrap_or(action);
            }
            let signer = get_validator(rng.random_range(0..4));
            let transactions = vec![chain.create_transaction(signer, signer, action)];
            chain.end_block(chain.get_proposer(), ALL_DRAINED, transactions);
            chain.advance_blocks(rng.random_range(0..8));
        }
        chain.advance_blocks(260);
        chain.assert_no_storage_rows();
    });
}

#[test]
fn the_report_of_a_removed_validator_does_not_count() {
    let mut chain = start_claimed_job(1);
    chain.report_missing_shards(&[0], 1);
    std::sync::Arc::make_mut(&mut chain.genesis).validators.0 = create_validators(5).0.split_off(1);
    chain.advance_blocks(1);
    chain.report_missing_shards(&[1], 1);
    assert!(!chain.get_row::<Encodings>(&0).is_overdue);
}

#[test]
fn an_upload_that_is_pending_at_the_upgrade_loses_its_height_deadline() {
    for block_count in [0, 100] {
        let mut chain = start_versioned_job(1, 1);
        let fee = chain.get_terms().execution_fee;
        let key = get_validator(chain.get_proposer().into());
        let activation =
            chain.create_transaction(key, key, Action::ActivateProtocol { version: 2 });
        chain.end_block(chain.get_proposer(), ALL_DRAINED, vec![activation]);
        chain.advance_blocks(block_count);
        chain.acknowledge_shards(&[0, 1, 2], 1);
        chain.advance_to_height(253);
        assert!(chain.is_stored(0));
        assert_eq!(chain.list_earnings(), [fee, Amount::ZERO]);
        chain.advance_blocks(1);
        chain.assert_no_storage_rows();
    }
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
fn finality_waits_for_no_upload_of_a_liar_whose_result_is_right() {
    for (verifier_root_byte, number) in [(1, 0), (2, 1)] {
        let genesis = Genesis { protocol_version: 3, ..create_genesis(4) };
        let (mut chain, truth) = TestChain::with_job(genesis, &create_program(300), &[WATCHER]);
        let mut false_claim = create_storing_claim(&chain, &truth, 1);
        let Action::Claim { trace: TraceReference::Full(trace), .. } = &mut false_claim else {
            unreachable!()
        };
        let (trace_digest, terminal_state) = (trace.compute_digest(), trace.terminal_state.clone());
        trace.checkpoints[0] = Hash([9; 32]);
        chain.apply_action(EXECUTOR, false_claim);
        chain.apply_action(WATCHER, create_storing_claim(&chain, &truth, verifier_root_byte));
        chain.report_missing_shards(&[2, 3], 1);
        chain.advance_blocks(100);
        let statement =
            ReplayStatement::Job { job: JOB, trace_digest, terminal_state: terminal_state.into() };
        for key in [0, 1].map(get_validator) {
            chain.apply_action(key, Action::Attest(statement.clone()));
        }
        assert_eq!(chain.list_tasks(EXECUTOR), []);
        assert_eq!(chain.list_tasks(WATCHER), [Task::Store { number }]);
        chain.report_missing_shards(&[3], 1 << number);
        let encodings = chain.list_rows::<Encodings>(&());
        assert!(encodings.len() == 1 && encodings[0].1.awaits_first_uploader());
    }
}

#[test]
fn abandoned_and_expired_encodings_leave_no_row_and_no_held_fee() {
    for (validator_indexes, reporter_indexes, expected_count) in
        [(&[0][..], &[2, 3][..], 0), (&[0, 1, 2], &[2, 3], 1), (&[0], &[3], 2)]
    {
        let mut chain = start_claimed_job(2);
        chain.acknowledge_shards(validator_indexes, 1);
        chain.report_missing_shards(reporter_indexes, 0b11);
        chain.advance_blocks(251);
        assert_eq!(chain.list_rows::<Encodings>(&()).len(), expected_count);
        chain.advance_blocks(1);
        chain.assert_no_storage_rows();
    }
}

#[test]
fn a_pending_encoding_expires_with_a_retention_below_the_verification_deadline() {
    for reporter_indexes in [&[][..], &[2, 3]] {
        let mut genesis = Genesis { protocol_version: 3, ..create_genesis(0) };
        genesis.parameters.result_retention_blocks = 100;
        let (mut chain, truth) = TestChain::with_job(genesis, &create_program(300), &[WATCHER]);
        chain.apply_action(EXECUTOR, create_storing_claim(&chain, &truth, 1));
        chain.apply_action(WATCHER, create_storing_claim(&chain, &truth, 2));
        chain.acknowledge_shards(&[0, 1, 2], 0b10);
        chain.report_missing_shards(reporter_indexes, 1);
        chain.advance_blocks(101);
        assert_eq!(chain.list_rows::<Encodings>(&()).len(), 2);
        chain.advance_blocks(1);
        chain.assert_no_storage_rows();
    }
}

#[test]
fn a_removed_validator_loses_its_acknowledgement_and_the_others_keep_theirs() {
    let mut chain = start_versioned_job(PROTOCOL_VERSION, 1);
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
