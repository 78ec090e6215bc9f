//! The check of payment runs for jobs that another batch has paid.

use super::support::*;
use crate::run_checks::{BLOCK_TURN_COUNT, TURN_JOB_COUNT, VERSION_4_EXCLUSION_INDEX};
use gerdt_store::{MemoryDisk, Store, StoreConfig};
use gerdt_vm::{Outcome, Status};
use std::ops::Range;

const BLOCK_JOB_COUNT: usize = BLOCK_TURN_COUNT * TURN_JOB_COUNT;

fn create_chain() -> TestChain {
    let mut chain = TestChain::new(create_genesis(0));
    // The batches are written as rows, without their escrow.
    chain.is_audited = false;
    chain
}

fn create_specs(indexes: Range<usize>) -> Vec<JobSpec> {
    indexes.map(|index| create_job_spec(index, Hash([1; 32]), 1000)).collect()
}

impl TestChain {
    fn insert_row<T: Table>(&mut self, key: &T::Key, value: &T::Value) {
        self.state.insert(T::encode_key(key), encode(value));
    }

    /// Writes a batch whose jobs settled verified at height 0 with the uncapped `payout`.
    fn insert_batch(&mut self, owner: AccountId, specs: &[JobSpec], payout: u64) -> BatchNumber {
        let (batch, job_count) = (self.list_rows::<Batches>(&()).len() as u32, specs.len() as u32);
        let record = Batch {
            owner,
            spec: create_batch_spec(&format!("batch-{batch}"), specs, &[]),
            created_height: 0,
            added_count: job_count,
            settled_count: job_count,
            escrow: Amount::ZERO,
            total_payout: Amount::ZERO,
            end_index: 0,
            termination: None,
        };
        self.insert_row::<Batches>(&batch, &record);
        let (status, result_root) = (Status::Halted, Hash([1; 32]));
        let settlement = Settlement {
            height: 0,
            trace_digest: Hash([2; 32]),
            outcome: Outcome { status, step_count: 1, payout, result_root, result_bytes: 0 },
            payout: Amount(payout).min(specs[0].limit),
            is_verified: true,
        };
        let empty_job: Job = borsh::BorshDeserialize::deserialize(&mut &[0; 256][..]).unwrap();
        let job = Job { status: JobStatus::Final, settlement: Some(settlement), ..empty_job };
        for (index, spec) in (0..).zip(specs) {
            self.insert_row::<JobSpecs>(&JobId { batch, index }, spec);
            self.insert_row::<Jobs>(&JobId { batch, index }, &job);
        }
        batch
    }

    fn record_run(&mut self, batch: BatchNumber, name: &str) -> Result<(), Refusal> {
        let action = Action::RecordPaymentRun { batch, name: name.into(), timestamp_s: 0 };
        self.submit_action(self.get_row::<Batches>(&batch).owner, action).map(drop)
    }

    fn is_run_published(&self, batch: BatchNumber, name: &str) -> bool {
        self.find_row::<PaymentRuns>(&(batch, hash_name(name))).is_some()
    }

    /// Records a run and ends blocks until it is published.
    fn complete_run(&mut self, batch: BatchNumber, name: &str) {
        self.record_run(batch, name).unwrap();
        while self.find_row::<PendingPaymentRuns>(&(batch, hash_name(name))).is_some() {
            assert!(self.height < 100, "the check of run {name} does not end");
            self.advance_blocks(1);
        }
        assert!(self.is_run_published(batch, name));
    }

    /// Records a run of protocol version 5, and returns the indexes of the jobs that it withholds.
    fn complete_observed_run(&mut self, batch: BatchNumber) -> Vec<u32> {
        let (name, observed_height) = (format!("run-{}", self.height), self.height);
        let action = Action::RecordObservedRun { batch, name, timestamp_s: 0, observed_height };
        self.submit_action(SUBMITTER, action).unwrap();
        self.advance_blocks(2);
        assert_eq!(self.list_rows::<PendingPaymentRuns>(&batch), []);
        self.list_duplicate_indexes(batch)
    }

    fn declare_event(&mut self, batch: BatchNumber, event: BatchEvent) -> Result<(), Refusal> {
        let action = Action::DeclareEvent { batch, event, observed_height: 0 };
        self.submit_action(SUBMITTER, action).map(drop)
    }

    fn list_duplicate_indexes(&self, batch: BatchNumber) -> Vec<u32> {
        self.list_rows::<DuplicatePayments>(&batch).iter().map(|((id, _), _)| id.index).collect()
    }

    fn decide_payment(&mut self, id: JobId, decision: PaymentDecision) -> Result<(), Refusal> {
        let (batch, job_indexes, observed_height) = (id.batch, vec![id.index], self.height);
        let action = Action::ControlPayments { batch, job_indexes, decision, observed_height };
        self.submit_action(SUBMITTER, action).map(drop)
    }
}

#[test]
fn only_name_beneficiary_input_data_and_owner_distinguish_jobs() {
    let (mut chain, mut specs) = (create_chain(), create_specs(0..10));
    let first = chain.insert_batch(SUBMITTER, &specs, 5);
    let other_owner = chain.insert_batch(WATCHER, &specs, 5);
    specs[1].step_limit += 1;
    specs[2].expected_steps += 1;
    specs[3].memory_bytes += 4096;
    specs[4].limit += Amount(1);
    specs[5].program = Hash([9; 32]);
    specs[6].name.push('x');
    specs[7].beneficiary.push('x');
    specs[8].input.push(0);
    specs[9].data = Some(gerdt_vm::SharedData::new(vec![1]).unwrap().get_commitment());
    specs.reverse();
    let second = chain.insert_batch(SUBMITTER, &specs, 6);
    for batch in [first, other_owner, second] {
        chain.complete_run(batch, "run");
    }
    assert_eq!(chain.list_duplicate_indexes(second), [4, 5, 6, 7, 8, 9]);
    assert_eq!(chain.list_rows::<DuplicatePayments>(&()).len(), 6);
}

#[test]
fn overlapping_runs_of_one_block_are_checked_in_order_and_owners_take_turns() {
    let mut chain = create_chain();
    let mut specs = create_specs(0..BLOCK_JOB_COUNT + 1);
    let later = chain.insert_batch(SUBMITTER, &specs[BLOCK_JOB_COUNT - 1..], 5);
    specs.remove(BLOCK_JOB_COUNT - 1);
    let earlier = chain.insert_batch(SUBMITTER, &specs, 5);
    let other_owner = chain.insert_batch(WATCHER, &specs[..1], 5);
    for batch in [earlier, later, other_owner] {
        chain.record_run(batch, "run").unwrap();
    }
    chain.advance_blocks(1);
    let list_published = |chain: &TestChain| {
        [earlier, later, other_owner].map(|batch| chain.is_run_published(batch, "run"))
    };
    assert_eq!(list_published(&chain), [false, false, true]);
    assert_eq!(chain.record_run(earlier, "run"), Err(Refusal::Duplicate));
    let id = JobId { batch: later, index: 1 };
    assert_eq!(chain.decide_payment(id, PaymentDecision::Hold), Err(Refusal::PaymentExported(id)));

    chain.advance_blocks(1);
    assert_eq!(list_published(&chain), [true; 3]);
    assert_eq!(chain.list_rows::<DuplicatePayments>(&()), [((id, 0), "batch-1".into())]);
    assert_eq!(chain.list_rows::<PaidJobs>(&SUBMITTER).len(), 5 * (BLOCK_JOB_COUNT + 1));
    let min_fee = chain.genesis.parameters.min_fee_per_kib.0;
    assert!(chain.get_account(SUBMITTER).fees_paid.0 >= min_fee * BLOCK_JOB_COUNT as u64 / 32);
    // A batch of one job pays for a whole turn.
    assert!(chain.get_account(WATCHER).fees_paid.0 >= min_fee * TURN_JOB_COUNT as u64 / 32);
}

/// The memory test keeps this fraction of the fingerprints, and of the store's memory limit.
const SAMPLE_DIVISOR: u32 = 128;

/// Returns a store with the sampled `PaidJobs` rows of 365 full nights, half of them for each of `owners`.
fn create_paid_job_store(owners: [AccountId; 2]) -> Store {
    const OWNER_ROW_COUNT: u32 = 365 * 40_000 * 5 / 2 / SAMPLE_DIVISOR;
    let mut config = StoreConfig::default();
    config.dirty_bytes /= u64::from(SAMPLE_DIVISOR);
    let store = Store::open_on_disk(MemoryDisk::default(), config).unwrap();
    for owner in owners {
        let prefix = PaidJobs::get_prefix_range(&owner).start;
        let rows = (0..OWNER_ROW_COUNT).map(|index| {
            let mut key = [
                &prefix[..],
                &(index * (u32::MAX / SAMPLE_DIVISOR / OWNER_ROW_COUNT)).to_be_bytes(),
            ]
            .concat();
            key.resize(prefix.len() + size_of::<JobFingerprint>(), 0);
            (key, Some(encode(&JobId { batch: 0, index })))
        });
        store.commit(0, &rows.collect(), &Changes::new()).unwrap();
        store.write_checkpoint().unwrap();
    }
    store
}

/// `journal/bugs/export-memory-grows-with-history.md` has the memory for each row count.
#[test]
#[should_panic(expected = "known issue export-memory-grows-with-history: one block added")]
fn the_paid_job_rows_of_one_block_fit_a_validators_memory() {
    const MAX_ROW_COUNT: usize = 10_240;
    check_export_blocks(|_, added_count| {
        assert!(
            added_count <= MAX_ROW_COUNT,
            "known issue export-memory-grows-with-history: one block added {added_count} rows"
        );
    });
}

/// States share no memory across a checkpoint, so the tree nodes of one block must not make one due.
#[test]
#[should_panic(expected = "known issue export-memory-grows-with-history: one block's nodes")]
fn the_tree_nodes_of_one_export_block_need_no_checkpoint() {
    check_export_blocks(|store, _| {
        assert!(
            !store.is_checkpoint_due(),
            "known issue export-memory-grows-with-history: one block's nodes need a checkpoint"
        );
    });
}

/// Calls `check_block` after each block of two runs, with the sampled store and the block's number of new `PaidJobs` rows.
fn check_export_blocks(check_block: impl Fn(&Store, usize)) {
    let (mut chain, specs) = (create_chain(), create_specs(0..4096));
    for owner in [SUBMITTER, WATCHER] {
        let batch = chain.insert_batch(owner, &specs, 5);
        chain.record_run(batch, "run").unwrap();
    }
    let (store, mut row_count) = (create_paid_job_store([SUBMITTER, WATCHER]), 0);
    assert!(!store.is_checkpoint_due());
    while !chain.list_rows::<PendingPaymentRuns>(&()).is_empty() {
        chain.advance_blocks(1);
        let (state, mut rows) = (store.get_snapshot(), chain.list_rows::<PaidJobs>(&()));
        rows.retain(|((_, fingerprint), _)| u32::from(fingerprint[0]) < 256 / SAMPLE_DIVISOR);
        rows.retain(|(key, _)| state.get_row::<PaidJobs>(key).unwrap().is_none());
        let changes = rows.iter().map(|(key, job)| (PaidJobs::encode_key(key), Some(encode(job))));
        store.commit(0, &changes.collect(), &Changes::new()).unwrap();
        let added_count = chain.list_rows::<PaidJobs>(&()).len() - row_count;
        check_block(&store, added_count);
        store.write_checkpoint().unwrap();
        row_count += added_count;
    }
    assert_eq!(row_count, 2 * 5 * specs.len());
}

#[test]
fn only_a_duplicate_release_pays_a_job_again() {
    let (mut chain, specs) = (create_chain(), create_specs(0..1));
    let [first, batch] = [5, 5].map(|payout| chain.insert_batch(SUBMITTER, &specs, payout));
    let id = JobId { batch, index: 0 };
    chain.complete_run(first, "run");
    chain.complete_run(batch, "run");
    for (decision, expected_count) in [
        (PaymentDecision::Release, 2),
        (PaymentDecision::ReleaseUnverified, 3),
        (PaymentDecision::ReleaseDuplicate, 3),
    ] {
        chain.decide_payment(id, decision).unwrap();
        chain.advance_blocks(1);
        chain.complete_run(batch, &format!("{decision:?}"));
        assert_eq!(chain.list_duplicate_indexes(batch).len(), expected_count);
    }
    let result = chain.decide_payment(id, PaymentDecision::ReleaseDuplicate);
    assert_eq!(result, Err(Refusal::PaymentExported(id)));
}

#[test]
fn a_run_of_release_0_4_0_leaves_a_tagged_payout_to_the_next_run() {
    let mut chain = create_chain();
    let batch = chain.insert_batch(SUBMITTER, &create_specs(0..1), 0x4744_5433_7fff_ffff);
    let id = JobId { batch, index: 0 };
    chain.advance_blocks(1);
    chain.complete_run(batch, "run");
    let control = chain.find_row::<PaymentControls>(&id);
    let height = chain.get_row::<Jobs>(&id).get_payable_height(control).unwrap();
    assert!(!chain.get_row::<PaymentRuns>(&(batch, hash_name("run"))).covers_height(height));
    assert_eq!(chain.list_rows::<PaidJobs>(&SUBMITTER), []);

    chain.advance_blocks(1);
    assert_eq!(chain.complete_observed_run(batch), Vec::<u32>::new());
    assert_ne!(chain.list_rows::<PaidJobs>(&SUBMITTER), []);
}

#[test]
fn release_0_4_0_cannot_decode_the_payments_of_a_batch_that_has_paid_a_tagged_payout() {
    const VERSION_4_DECISION_COUNT: u8 = 5;
    let is_decodable = |chain: &TestChain, batch| {
        let controls = chain.list_rows::<PaymentControls>(&batch);
        controls.iter().all(|row| encode(&row.1)[0] < VERSION_4_DECISION_COUNT)
    };
    for (payout, expected) in
        [(0x7fff_fffe, true), (0x4744_5433_7fff_ffff, false), (0x4744_5433_ffff_ffff, false)]
    {
        let mut chain = create_chain();
        let [batch, copy] =
            [0, 1].map(|_| chain.insert_batch(SUBMITTER, &create_specs(0..1), payout));
        chain.advance_blocks(1);
        let id = JobId { batch, index: 0 };
        chain.decide_payment(id, PaymentDecision::Hold).unwrap();
        chain.complete_observed_run(batch);
        assert!(is_decodable(&chain, batch), "held payout {payout:#x}");
        chain.decide_payment(id, PaymentDecision::Release).unwrap();
        chain.advance_blocks(1);
        // The second run is empty, and must keep the row of the first.
        for _ in 0..2 {
            chain.complete_observed_run(batch);
            assert_eq!(is_decodable(&chain, batch), expected, "payout {payout:#x}");
        }
        assert_eq!(chain.complete_observed_run(copy), [0]);
        assert!(is_decodable(&chain, copy), "duplicate payout {payout:#x}");
    }
}

#[test]
fn release_0_4_0_cannot_record_a_run_of_a_batch_that_excludes_it() {
    let field = "the client's protocol version".into();
    let refusal = Refusal::OutOfRange { field, value: 4, min: 5, max: 5 };
    for (payout, expected) in [(0x7fff_fffe, None), (0x4744_5433_7fff_ffff, Some(refusal))] {
        let mut chain = create_chain();
        let batch = chain.insert_batch(SUBMITTER, &create_specs(0..1), payout);
        chain.advance_blocks(1);
        chain.complete_observed_run(batch);
        assert_eq!(chain.record_run(batch, "old").err(), expected, "payout {payout:#x}");
    }
}

#[test]
#[should_panic(expected = "known issue old-client-run-precedes-exclusion")]
fn release_0_4_0_cannot_record_a_run_while_the_check_that_excludes_it_is_pending() {
    let mut chain = create_chain();
    let batch = chain.insert_batch(SUBMITTER, &create_specs(0..1), 0x4744_5433_7fff_ffff);
    chain.advance_blocks(1);
    let (name, observed_height) = ("new".into(), chain.height);
    let action = Action::RecordObservedRun { batch, name, timestamp_s: 0, observed_height };
    chain.submit_action(SUBMITTER, action).unwrap();
    _ = chain.record_run(batch, "old");
    chain.advance_blocks(2);
    assert!(chain.is_run_published(batch, "new"));
    let control =
        chain.get_row::<PaymentControls>(&JobId { batch, index: VERSION_4_EXCLUSION_INDEX });
    assert_eq!(control.decision, PaymentDecision::ExcludeVersion4Readers);
    assert!(!chain.is_run_published(batch, "old"), "known issue old-client-run-precedes-exclusion");
}

/// Returns an exact copy of job 0, jobs 1 to 3 with another input, data file and program, and a
/// job with a new id. `variant` distinguishes the results of two calls.
fn create_changed_specs(variant: u8) -> Vec<JobSpec> {
    let mut specs = create_specs(0..5);
    specs[1].input.push(variant);
    specs[2].data = Some(gerdt_vm::SharedData::new(vec![variant]).unwrap().get_commitment());
    specs[3].program = Hash([100 + variant; 32]);
    specs[4].name += &variant.to_string();
    specs
}

#[test]
fn a_changed_job_is_paid_again_only_under_a_new_event() {
    let mut chain = create_chain();
    let first = chain.insert_batch(SUBMITTER, &create_specs(0..5), 5);
    assert_eq!(chain.complete_observed_run(first), [0; 0]);
    let create_event = |name: &str| Some(BatchEvent::Named(name.into()));
    for (variant, payout, event, expected) in [
        (1, 5, None, &[0, 1, 2, 3][..]),
        (2, 6, None, &[0, 1, 2, 3]),
        (3, 5, Some(BatchEvent::RetryOf(first)), &[0, 1, 2, 3]),
        (4, 5, create_event("march"), &[0]),
        (5, 5, create_event("march"), &[0, 1, 2, 3]),
        (4, 5, create_event("april"), &[0, 1, 2, 3, 4]),
        (6, 6, create_event("april"), &[]),
    ] {
        let batch = chain.insert_batch(SUBMITTER, &create_changed_specs(variant), payout);
        event.into_iter().for_each(|event| chain.declare_event(batch, event).unwrap());
        assert_eq!(chain.complete_observed_run(batch), expected, "batch {batch}");
    }
}

#[test]
fn a_late_declaration_covers_earlier_runs_and_replaces_no_newer_one() {
    let (mut chain, event) = (create_chain(), BatchEvent::Named("march".into()));
    let [first, retry] =
        [1, 2].map(|variant| chain.insert_batch(SUBMITTER, &create_changed_specs(variant), 5));
    chain.complete_observed_run(first);
    [first, retry].into_iter().for_each(|batch| chain.declare_event(batch, event.clone()).unwrap());
    let result = chain.declare_event(retry, BatchEvent::Named("april".into()));
    assert_eq!(result, Err(Refusal::NewerDeclaration(retry)));
    assert_eq!(chain.complete_observed_run(retry), [0, 1, 2, 3]);
}

#[test]
fn a_late_release_overrides_no_later_decision() {
    use PaymentDecision::*;
    for (late_decision, expected) in
        [(ReleaseDuplicate, Release), (ReleaseUnverified, Release), (Hold, Hold)]
    {
        let mut chain = create_chain();
        let batch = chain.insert_batch(SUBMITTER, &create_specs(0..1), 5);
        let (id, observed_height) = (JobId { batch, index: 0 }, chain.height);
        for decision in [Hold, Release] {
            chain.advance_blocks(1);
            chain.decide_payment(id, decision).unwrap();
        }
        let (job_indexes, decision) = (vec![0], late_decision);
        let action = Action::ControlPayments { batch, job_indexes, decision, observed_height };
        assert_eq!(chain.submit_action(SUBMITTER, action).is_ok(), expected == late_decision);
        assert_eq!(chain.get_row::<PaymentControls>(&id).decision, expected);
    }
}

#[test]
fn a_second_release_in_the_block_of_a_run_leaves_the_job_in_that_run() {
    let mut chain = create_chain();
    let id = JobId { batch: chain.insert_batch(SUBMITTER, &create_specs(0..1), 5), index: 0 };
    for decision in [PaymentDecision::Hold, PaymentDecision::Hold, PaymentDecision::Release] {
        chain.decide_payment(id, decision).unwrap();
        chain.advance_blocks(1);
    }
    let release_height = chain.height;
    chain.decide_payment(id, PaymentDecision::Release).unwrap();
    chain.complete_run(id.batch, "run");
    let run = chain.get_row::<PaymentRuns>(&(id.batch, hash_name("run")));
    assert_eq!(run.end_height, release_height);
    let payable_height =
        chain.get_row::<Jobs>(&id).get_payable_height(chain.find_row::<PaymentControls>(&id));
    assert!((run.start_height..run.end_height).contains(&payable_height.unwrap()));
    let refusal = chain.decide_payment(id, PaymentDecision::Release);
    assert_eq!(refusal, Err(Refusal::PaymentExported(id)));
}

#[test]
fn a_run_omits_what_became_payable_after_its_observed_height() {
    let mut chain = create_chain();
    let batch = chain.insert_batch(SUBMITTER, &create_specs(0..2), 5);
    let id = JobId { batch, index: 1 };
    chain.decide_payment(id, PaymentDecision::Hold).unwrap();
    let observed_height = chain.height;
    chain.advance_blocks(1);
    chain.decide_payment(id, PaymentDecision::Release).unwrap();
    for (name, observed_height) in [("first", observed_height), ("stale", 0)] {
        chain.advance_blocks(1);
        let name = name.into();
        let action = Action::RecordObservedRun { batch, name, timestamp_s: 0, observed_height };
        chain.submit_action(SUBMITTER, action).unwrap();
        assert_eq!(
            chain.get_row::<PaymentCutoffs>(&batch),
            chain.get_row::<PaymentControls>(&id).height
        );
    }
    chain.advance_blocks(1);
    let paid_jobs = chain.list_rows::<PaidJobs>(&SUBMITTER);
    assert!(!paid_jobs.is_empty() && paid_jobs.iter().all(|(_, job)| job.index == 0));
    chain.decide_payment(id, PaymentDecision::Hold).unwrap();
}

#[test]
fn a_declaration_changes_no_run_that_is_already_queued() {
    let mut chain = create_chain();
    let [night, retry] =
        [1, 2].map(|variant| chain.insert_batch(SUBMITTER, &create_changed_specs(variant), 5));
    chain.declare_event(retry, BatchEvent::RetryOf(night)).unwrap();
    chain.complete_observed_run(night);
    let (name, observed_height) = ("run".into(), chain.height);
    let action = Action::RecordObservedRun { batch: retry, name, timestamp_s: 0, observed_height };
    chain.submit_action(SUBMITTER, action).unwrap();
    chain.declare_event(night, BatchEvent::Named("march".into())).unwrap();
    chain.advance_blocks(2);
    assert_eq!(chain.list_duplicate_indexes(retry), [0, 1, 2, 3]);
}

#[test]
fn an_event_does_not_answer_for_a_newer_batch_without_one() {
    let create_event = |name: &str| BatchEvent::Named(name.into());
    for (answer, expected) in [
        (None, &[0, 1, 2, 3][..]),
        (Some(BatchEvent::RetryOf(0)), &[0, 1, 2, 3]),
        (Some(create_event("april")), &[0]),
    ] {
        let mut chain = create_chain();
        let [night, undeclared, retry, next_night] = [1, 2, 3, 4]
            .map(|variant| chain.insert_batch(SUBMITTER, &create_changed_specs(variant), 5));
        chain.declare_event(night, create_event("march")).unwrap();
        chain.declare_event(retry, create_event("march")).unwrap();
        chain.declare_event(next_night, create_event("may")).unwrap();
        assert_eq!(chain.complete_observed_run(undeclared), [0; 0]);
        assert_eq!(chain.complete_observed_run(next_night), [0]);
        answer
            .clone()
            .into_iter()
            .for_each(|event| chain.declare_event(undeclared, event).unwrap());
        assert_eq!(chain.complete_observed_run(retry), expected, "{answer:?}");
        assert_eq!(chain.complete_observed_run(night), [0, 1, 2, 3], "{answer:?}");
    }
}

#[test]
fn a_job_is_ambiguous_until_every_newer_payer_has_an_event() {
    let create_event = |name: &str| BatchEvent::Named(name.into());
    for (declared_batches, expected) in [
        (&[3][..], &[0, 1, 2, 3][..]),
        (&[3, 2], &[0, 1, 2, 3]),
        (&[1, 3], &[0, 1, 2, 3]),
        (&[2, 3, 1], &[0]),
    ] {
        let mut chain = create_chain();
        let [night, ..] = [1, 2, 3, 4]
            .map(|variant| chain.insert_batch(SUBMITTER, &create_changed_specs(variant), 5));
        for batch in [2, 1, 3] {
            for index in 0..4 {
                let decision = PaymentDecision::ReleaseDuplicate;
                chain.decide_payment(JobId { batch, index }, decision).unwrap();
            }
            chain.advance_blocks(1);
            assert_eq!(chain.complete_observed_run(batch), [0; 0]);
        }
        chain.declare_event(night, create_event("march")).unwrap();
        for &batch in declared_batches {
            chain.declare_event(batch, create_event(&format!("event-{batch}"))).unwrap();
        }
        assert_eq!(chain.complete_observed_run(night), expected, "{declared_batches:?}");
    }
}

#[test]
fn a_run_is_refused_if_its_event_has_changed_since_its_observed_height() {
    let create_event = |name: &str| BatchEvent::Named(name.into());
    for (batch, name, is_refused) in [(1, "april", true), (0, "april", true), (0, "march", false)] {
        let mut chain = create_chain();
        let [night, retry] =
            [1, 2].map(|variant| chain.insert_batch(SUBMITTER, &create_changed_specs(variant), 5));
        chain.declare_event(night, create_event("march")).unwrap();
        chain.declare_event(retry, BatchEvent::RetryOf(night)).unwrap();
        let observed_height = chain.height;
        chain.advance_blocks(1);
        let action = Action::DeclareEvent { batch, event: create_event(name), observed_height };
        chain.submit_action(SUBMITTER, action).unwrap();
        let (batch, name) = (retry, "run".into());
        let action = Action::RecordObservedRun { batch, name, timestamp_s: 0, observed_height };
        let expected = is_refused.then_some(Refusal::NewerDeclaration(retry));
        assert_eq!(chain.submit_action(SUBMITTER, action).err(), expected);
        assert_eq!(chain.complete_observed_run(retry), [0; 0]);
    }
}

#[test]
fn a_batch_cannot_lose_its_named_event() {
    let mut chain = create_chain();
    let [night, undeclared, retry] =
        [1, 2, 3].map(|variant| chain.insert_batch(SUBMITTER, &create_changed_specs(variant), 5));
    for batch in [night, retry] {
        chain.declare_event(batch, BatchEvent::Named("march".into())).unwrap();
    }
    let (event, observed_height) = (BatchEvent::RetryOf(undeclared), chain.height);
    let action = Action::DeclareEvent { batch: night, event, observed_height };
    assert_eq!(chain.submit_action(SUBMITTER, action).err(), Some(Refusal::SplitEvent(night)));
    assert_eq!(chain.complete_observed_run(night), [0; 0]);
    assert_eq!(chain.complete_observed_run(retry), [0, 1, 2, 3]);
}

/// All batches hold a version of one job of one real event, so every declaration is true. The
/// model knows only which batches and names the accepted declarations have connected.
#[test]
fn no_sequence_of_true_declarations_and_runs_pays_a_job_twice() {
    const BATCH_COUNT: usize = 4;
    for seed in 0..1500u32 {
        let mut chain = create_chain();
        for variant in 0..BATCH_COUNT as u8 {
            chain.insert_batch(SUBMITTER, &create_changed_specs(variant)[1..2], 5);
        }
        // The connected component of each batch, and then of each of the event's two names.
        let mut components: [usize; BATCH_COUNT + 2] = std::array::from_fn(|index| index);
        let (mut payers, mut history) = (Vec::<usize>::new(), Vec::new());
        for step in 0..12u8 {
            let [kind, index, other, ..] = hash_value("step", &(seed, step)).0.map(usize::from);
            let (index, other) = (index % BATCH_COUNT, other % BATCH_COUNT);
            let (batch, component) = (index as BatchNumber, components[index]);
            let find_name = |index: usize| {
                (BATCH_COUNT..components.len()).find(|&name| components[name] == components[index])
            };
            let (event, node) = match kind % 4 {
                0 if payers.contains(&index) => continue,
                0 => {
                    history.push(format!("run {batch}"));
                    let id = JobId { batch, index: 0 };
                    chain.decide_payment(id, PaymentDecision::Release).unwrap();
                    chain.advance_blocks(1);
                    if chain.list_duplicate_indexes(batch) != chain.complete_observed_run(batch) {
                        assert!(!payers.is_empty(), "an unpaid job is withheld: {history:?}");
                        continue;
                    }
                    // A name states that other names, and older batches without one, are other events.
                    let is_distinct = |&payer: &usize| {
                        components[payer] != component
                            && find_name(index).is_some()
                            && (find_name(payer).is_some()
                                || !components[..payer].contains(&component))
                    };
                    assert!(payers.iter().all(is_distinct), "paid twice: {history:?}");
                    payers.push(index);
                    continue;
                }
                1 => {
                    // Another name for a named batch would state that its first one was false.
                    let name = find_name(index).unwrap_or(BATCH_COUNT + other % 2);
                    (BatchEvent::Named(format!("event-{name}")), name)
                }
                _ => (BatchEvent::RetryOf(other as BatchNumber), other),
            };
            let description = format!("declare {batch} {event:?}");
            let action = Action::DeclareEvent { batch, event, observed_height: chain.height };
            if chain.submit_action(SUBMITTER, action).is_ok() {
                history.push(description);
                components =
                    components.map(|old| if old == component { components[node] } else { old });
            } else {
                let is_declared = chain.find_row::<BatchEvents>(&batch).is_some();
                assert!(
                    is_declared,
                    "a first declaration is refused: {description} after {history:?}"
                );
            }
        }
    }
}

#[test]
fn a_duplicate_release_during_an_export_defers_only_duplicates() {
    let (mut chain, specs) = (create_chain(), create_specs(0..3));
    let original = chain.insert_batch(SUBMITTER, &specs[..2], 5);
    let batch = chain.insert_batch(SUBMITTER, &specs, 5);
    chain.complete_observed_run(original);
    let ids @ [early_duplicate, ..] = [0, 1, 2].map(|index| JobId { batch, index });
    chain.decide_payment(early_duplicate, PaymentDecision::ReleaseDuplicate).unwrap();
    let observed_height = chain.height;
    chain.advance_blocks(1);
    let release_height = chain.height;
    for id in ids {
        chain.decide_payment(id, PaymentDecision::ReleaseDuplicate).unwrap();
    }
    chain.advance_blocks(1);
    let action =
        Action::RecordObservedRun { batch, name: "run".into(), timestamp_s: 0, observed_height };
    chain.submit_action(SUBMITTER, action).unwrap();
    chain.advance_blocks(2);
    let list_heights =
        |chain: &TestChain| ids.map(|id| chain.get_row::<PaymentControls>(&id).height);
    assert_eq!(chain.get_row::<PaymentRuns>(&(batch, hash_name("run"))).end_height, release_height);
    assert_eq!(list_heights(&chain), [0, release_height, 0]);
    assert!(chain.complete_observed_run(batch).is_empty());
    assert_eq!(list_heights(&chain), [0, release_height, 0]);
}

fn create_rename(chain: &TestChain, batch: BatchNumber, name: &str, remaining: &[u32]) -> Action {
    let (event, observed_height) = (BatchEvent::Named(name.into()), chain.height);
    let separation = EventSeparation { remaining_batches: remaining.into(), unnamed_end_batch: 0 };
    Action::DeclareLateEvent { batch, event, observed_height, separation }
}

#[test]
fn no_batch_joins_a_name_that_its_last_batch_has_left() {
    let (mut chain, flood) = (create_chain(), BatchEvent::Named("flood".into()));
    let [night, retry, second, third, late] =
        [(); 5].map(|()| chain.insert_batch(SUBMITTER, &create_specs(0..1), 5));
    chain.declare_event(retry, BatchEvent::RetryOf(night)).unwrap();
    chain.declare_event(night, flood.clone()).unwrap();
    chain.declare_event(second, flood.clone()).unwrap();
    for (batch, name) in [(second, "flood"), (night, "storm"), (third, "flood"), (second, "rain")] {
        chain.apply_action(SUBMITTER, create_rename(&chain, batch, name, &[]));
    }
    chain.apply_action(SUBMITTER, create_rename(&chain, third, "storm", &[]));
    let result = chain.declare_event(late, flood.clone());
    assert!(result.as_ref().is_err_and(|error| error.to_string().contains("former name")));
    let advice = "declare its original, or that batch's current name";
    assert!(result.as_ref().is_err_and(|error| error.to_string().contains(advice)));
    let action = create_rename(&chain, late, "flood", &[]);
    assert_eq!(chain.submit_action(SUBMITTER, action).map(drop), result);
    let batch = chain.insert_batch(WATCHER, &create_specs(0..1), 5);
    chain.apply_action(WATCHER, Action::DeclareEvent { batch, event: flood, observed_height: 0 });
}

#[test]
fn a_run_is_refused_if_a_payer_has_left_its_event_since_its_observed_height() {
    let (mut chain, event) = (create_chain(), BatchEvent::Named("flood".into()));
    let [payer, batch] =
        [1, 2].map(|variant| chain.insert_batch(SUBMITTER, &create_changed_specs(variant), 5));
    [payer, batch].into_iter().for_each(|batch| chain.declare_event(batch, event.clone()).unwrap());
    chain.complete_observed_run(payer);
    let observed_height = chain.height;
    chain.advance_blocks(1);
    chain.apply_action(SUBMITTER, create_rename(&chain, payer, "storm", &[batch]));
    let action =
        Action::RecordObservedRun { batch, name: "run".into(), timestamp_s: 0, observed_height };
    assert_eq!(
        chain.submit_action(SUBMITTER, action).err(),
        Some(Refusal::NewerDeclaration(batch))
    );
    assert_eq!(chain.complete_observed_run(batch), [0]);
}

/// The estimates precede the retries and their runs, because one block can hold them all.
#[test]
fn the_estimate_of_a_declaration_covers_the_most_batches_that_it_can_update() {
    let (mut chain, specs) = (create_chain(), create_specs(0..1));
    let batches = Vec::from_iter((0..513).map(|_| chain.insert_batch(SUBMITTER, &specs, 5)));
    let (moved, remaining) = batches.split_at(257);
    let [first_name, second_name] = ["a", "b"].map(|text| text.repeat(limits::MAX_NAME_BYTES));
    let event = BatchEvent::Named(first_name);
    let transactions = [
        Action::DeclareEvent { batch: 0, event: event.clone(), observed_height: 0 },
        create_rename(&chain, 0, &second_name, remaining),
        create_rename(&chain, 0, &"c".repeat(limits::MAX_NAME_BYTES), &[]),
    ]
    .map(|action| chain.create_transaction(SUBMITTER, SUBMITTER, action));
    let estimate_costs = |chain: &TestChain| {
        transactions.each_ref().map(|item| chain.estimate_cost_us(item, Lane::General))
    };
    let expected = estimate_costs(&chain);
    for &batch in &moved[1..] {
        chain.declare_event(batch, BatchEvent::RetryOf(batch - 1)).unwrap();
    }
    remaining.iter().for_each(|&batch| chain.declare_event(batch, event.clone()).unwrap());
    // An audited chain compares each transaction's metered time with its estimate.
    chain.is_audited = true;
    batches.iter().for_each(|&batch| chain.record_run(batch, &second_name).unwrap());
    assert_eq!(estimate_costs(&chain), expected);
    for transaction in &transactions {
        chain.submit_transaction(transaction).unwrap();
    }
}

#[test]
fn the_estimate_of_a_release_covers_the_rows_of_a_redundant_duplicate_release() {
    let (mut chain, job_count) = (create_chain(), limits::MAX_PAYMENT_CONTROL_COUNT);
    let batch = chain.insert_batch(SUBMITTER, &create_specs(0..job_count), 5);
    let (job_indexes, decision) =
        (Vec::from_iter(0..job_count as u32), PaymentDecision::ReleaseDuplicate);
    let action = Action::ControlPayments { batch, job_indexes, decision, observed_height: 0 };
    chain.is_audited = true;
    chain.apply_action(SUBMITTER, action);
}
