//! The order of an owner's payment log, and runs that arrive in chunks.

use super::support::*;

pub fn create_paid_key(index: usize) -> PaidKey {
    decode(&hash_value("key", &(index as u64)).0[..size_of::<PaidKey>()]).unwrap()
}

pub fn create_chunk(job_index: u32) -> RunChunk {
    let payments = vec![RunPayment { job_index, amount: Amount(5), is_additional: false }];
    let key = create_paid_key(job_index as usize);
    RunChunk { payments, new_keys: vec![key], policy_payments: vec![(key, job_index, Amount(5))] }
}

pub fn create_bank_replies(reason: &str, reply_count: usize, range_count: usize) -> LogChange {
    let reply = BankReply {
        run_sequence: 2,
        answer: BankAnswer::Rejected,
        reason: Some(reason.into()),
        booking_date: Some(20_270_301),
        position_ranges: vec![(0, 1); range_count],
        booking_ids: vec![[1; 4]; range_count],
    };
    let replies = vec![reply; reply_count];
    LogChange::Append(PaymentEntry::BankReplies { file_digest: Hash([2; 32]), replies })
}

pub fn create_run_start(chunk_count: u32, first_chunk: RunChunk) -> LogChange {
    let run = PaymentRun {
        name: "morning".into(),
        timestamp_s: 1,
        observed_height: 1,
        is_batch_aborted: false,
        unit: None,
        chunk_count,
        payments_digest: Hash([1; 32]),
        files: vec![RunFile { payment_count: 1, accounts: AccountDigests::default() }],
        needs_approval: false,
    };
    LogChange::StartRun { run, first_chunk }
}

pub fn create_decision(decision: PaymentDecision, index: u32) -> LogChange {
    let index_ranges = vec![(index, index + 1)];
    LogChange::Append(PaymentEntry::Decision { decision, is_batch_aborted: false, index_ranges })
}

pub fn create_declaration(event: BatchEvent) -> LogChange {
    LogChange::Append(PaymentEntry::Declaration { event, distinct_batches: Vec::new() })
}

fn create_addition(chunk_index: u32) -> LogChange {
    LogChange::AddChunk { chunk_index, chunk: create_chunk(chunk_index) }
}

fn create_wrong_sequence(
    expected: PaymentSequence,
    actual: PaymentSequence,
) -> Result<(), Refusal> {
    Err(PaymentRefusal::WrongSequence { expected, actual }.into())
}

fn create_chain() -> TestChain {
    let elf = create_program(10);
    let spec = create_job_spec(0, hash_program(&elf), 1000);
    TestChain::with_spec(create_genesis(0), &elf, spec, &[]).0
}

impl TestChain {
    fn change_log(
        &mut self,
        previous_sequence: PaymentSequence,
        change: LogChange,
    ) -> Result<(), Refusal> {
        let action = Action::from(PaymentAction { batch: 0, previous_sequence, change });
        self.submit_action(SUBMITTER, action).map(drop)
    }

    fn list_run_sequences(&self) -> Vec<PaymentSequence> {
        let rows = self.list_rows::<PaymentEntries>(&()).into_iter();
        rows.filter(|(_, (_, entry))| matches!(entry, PaymentEntry::Run(_)))
            .map(|row| row.0.1)
            .collect()
    }
}

#[test]
fn only_the_owner_appends_and_only_after_the_latest_entry() {
    let mut chain = create_chain();
    let hold = create_decision(PaymentDecision::Hold, 0);
    let foreign =
        Action::from(PaymentAction { batch: 0, previous_sequence: 0, change: hold.clone() });
    assert_eq!(
        chain.submit_action(WATCHER, foreign).unwrap_err(),
        Refusal::NotOwner { owner: SUBMITTER }
    );
    chain.change_log(0, hold.clone()).unwrap();
    for change in [
        create_decision(PaymentDecision::Release, 0),
        create_declaration(BatchEvent::Named("flood".into())),
        create_run_start(1, create_chunk(0)),
    ] {
        assert_eq!(chain.change_log(0, change.clone()), create_wrong_sequence(0, 1));
        assert_eq!(chain.change_log(2, change), create_wrong_sequence(2, 1));
    }
    assert_eq!(chain.list_rows::<PaymentEntries>(&()).len(), 1);
    assert!(create_wrong_sequence(0, 1).unwrap_err().is_permanent());
    assert!(!create_wrong_sequence(2, 1).unwrap_err().is_permanent());
}

#[test]
fn a_run_exists_once_each_of_its_chunks_has_arrived_in_any_order() {
    let mut chain = create_chain();
    chain.change_log(0, create_run_start(3, create_chunk(0))).unwrap();
    chain.change_log(1, create_addition(2)).unwrap();
    for chunk_index in [0, 2] {
        assert_eq!(chain.change_log(1, create_addition(chunk_index)), Err(Refusal::Duplicate));
    }
    assert!(matches!(chain.change_log(1, create_addition(3)), Err(Refusal::OutOfRange { .. })));
    assert!(chain.list_run_sequences().is_empty());
    chain.change_log(1, create_addition(1)).unwrap();
    assert_eq!(chain.list_run_sequences(), [2]);
    let key = create_paid_key(1);
    assert_eq!(chain.get_row::<PaidKeys>(&(SUBMITTER, key, 2)), (0, vec![key.1]));
    // A reader that has seen the pending run has not seen its payments.
    assert_eq!(
        chain.change_log(1, create_run_start(1, create_chunk(0))),
        create_wrong_sequence(1, 2)
    );
    assert_eq!(
        chain.change_log(2, create_addition(1)),
        Err(PaymentRefusal::NoPendingRun(0).into())
    );
}

#[test]
fn a_reply_may_follow_an_older_entry_and_stops_a_run_that_has_not_seen_it() {
    let (mut chain, reply) = (create_chain(), create_bank_replies("AC04", 1, 1));
    chain.change_log(0, create_run_start(2, create_chunk(0))).unwrap();
    assert_eq!(chain.change_log(2, reply.clone()), create_wrong_sequence(2, 1));
    chain.change_log(0, reply.clone()).unwrap();
    chain.change_log(0, reply).unwrap();
    assert_eq!(chain.change_log(1, create_addition(1)), create_wrong_sequence(1, 3));
    assert_eq!(chain.list_rows::<PaymentEntries>(&()).len(), 2);
    assert!(chain.list_run_sequences().is_empty());
}

#[test]
fn the_adjacent_keys_of_one_group_share_a_row() {
    let keys = [([0, 1], [1; 8]), ([0, 1], [2; 8]), ([0, 2], [3; 8])];
    let policy_payments =
        Vec::from_iter((0..).zip(keys).map(|(index, key)| (key, index, Amount(5))));
    let chunk = RunChunk { payments: Vec::new(), new_keys: keys.to_vec(), policy_payments };
    assert_eq!(chunk.count_index_rows(), 4);
    let mut chain = create_chain();
    chain.change_log(0, create_run_start(1, chunk)).unwrap();
    let rows = chain.list_rows::<PaidKeys>(&()).into_iter().map(|row| row.1.1);
    assert_eq!(Vec::from_iter(rows), [vec![[1; 8], [2; 8]], vec![[3; 8]]]);
    assert_eq!(
        chain.get_row::<PolicyPayments>(&(SUBMITTER, keys[0], (0, 2, 0))),
        [([1; 8], 0, Amount(5)), ([2; 8], 1, Amount(5))]
    );
}

#[test]
fn any_other_change_ends_a_half_sent_run_and_no_run_takes_its_number() {
    for (change, expected) in [
        (create_decision(PaymentDecision::Hold, 0), vec![]),
        (create_run_start(1, create_chunk(7)), vec![3]),
    ] {
        let mut chain = create_chain();
        chain.change_log(0, create_run_start(2, create_chunk(0))).unwrap();
        chain.change_log(1, change).unwrap();
        assert!(matches!(chain.change_log(1, create_addition(1)), Err(Refusal::Payment(_))));
        assert_eq!(chain.get_row::<PaidKeys>(&(SUBMITTER, create_paid_key(0), 2)).0, 0);
        assert_eq!(chain.list_run_sequences(), expected);
    }
}

#[test]
fn an_abort_ends_a_run_that_was_planned_before_it() {
    let mut chain = create_chain();
    chain.change_log(0, create_run_start(2, create_chunk(0))).unwrap();
    chain.apply_action(SUBMITTER, Action::AbortJobs { batch: 0, first_index: 0, job_count: 1 });
    let mut start = create_run_start(1, create_chunk(0));
    for change in [create_addition(1), start.clone()] {
        assert_eq!(chain.change_log(1, change), Err(PaymentRefusal::BatchAborted(0).into()));
    }
    let LogChange::StartRun { run, .. } = &mut start else { unreachable!() };
    run.is_batch_aborted = true;
    chain.change_log(1, start).unwrap();
}

#[test]
fn malformed_changes_are_refused() {
    let mut chain = create_chain();
    let LogChange::StartRun { run, first_chunk } = create_run_start(1, create_chunk(0)) else {
        unreachable!()
    };
    let create_start = |run| LogChange::StartRun { run, first_chunk: first_chunk.clone() };
    let new_keys = vec![PaidKey::default(); MAX_CHUNK_KEY_COUNT + 1];
    for change in [
        LogChange::Append(PaymentEntry::Run(run.clone())),
        create_start(PaymentRun { name: "a;=1".into(), ..run.clone() }),
        create_start(PaymentRun { timestamp_s: MAX_RUN_TIMESTAMP_S + 1, ..run }),
        create_run_start(0, create_chunk(0)),
        create_run_start(MAX_RUN_CHUNK_COUNT + 1, create_chunk(0)),
        create_run_start(
            1,
            RunChunk { policy_payments: Vec::new(), payments: Vec::new(), new_keys },
        ),
        create_declaration(BatchEvent::Named("flood\n".into())),
        create_declaration(BatchEvent::Corrects(1)),
    ] {
        assert!(chain.change_log(0, change.clone()).is_err(), "{change:?}");
    }
    assert_eq!(chain.find_row::<PaymentLogs>(&SUBMITTER), None);
}

/// The memory test keeps this fraction of the keys, and of the store's memory limit.
const SAMPLE_DIVISOR: u32 = 128;

/// Returns the keys that fill a block. A leader counts a microsecond as 7 bytes.
fn count_block_keys() -> usize {
    let new_keys = Vec::from_iter((0..MAX_CHUNK_KEY_COUNT).map(create_paid_key));
    let change = create_run_start(
        1,
        RunChunk { policy_payments: Vec::new(), payments: Vec::new(), new_keys },
    );
    let action = PaymentAction { batch: 0, previous_sequence: 0, change }.into();
    let transaction = create_chain().create_transaction(SUBMITTER, SUBMITTER, action);
    limits::MAX_BLOCK_BYTES / (7 * crate::estimate_base_cost_us(&transaction) as usize)
        * MAX_CHUNK_KEY_COUNT
}

/// `journal/bugs/export-memory-grows-with-history.md` has the memory for each row count.
#[test]
fn the_index_rows_of_one_block_fit_a_validators_memory() {
    assert!(count_block_keys() <= 10_240, "{}", count_block_keys());
}

/// States share no memory across a checkpoint, so the tree nodes of one block must not make one due.
/// The worst case is a year of ids and models that have no common prefix.
#[test]
fn the_tree_nodes_of_one_export_block_need_no_checkpoint() {
    let mut config = gerdt_store::StoreConfig::default();
    config.dirty_bytes /= u64::from(SAMPLE_DIVISOR);
    let store =
        gerdt_store::Store::open_on_disk(gerdt_store::MemoryDisk::default(), config).unwrap();
    let create_rows = |indexes: std::ops::Range<usize>| {
        let keys =
            indexes.map(|index| PaidKeys::encode_key(&(SUBMITTER, create_paid_key(index), 2)));
        keys.map(|key| (key, Some(encode(&(0u32, vec![KeyMember::default()]))))).collect()
    };
    let row_count = (365 * 40_000 * 2 / SAMPLE_DIVISOR) as usize;
    store.commit(0, &create_rows(0..row_count), &Changes::new()).unwrap();
    store.write_checkpoint().unwrap();
    let block_rows =
        create_rows(row_count..row_count + count_block_keys() / SAMPLE_DIVISOR as usize);
    store.commit(1, &block_rows, &Changes::new()).unwrap();
    assert!(!store.is_checkpoint_due());
}

#[test]
fn bank_replies_have_bounded_sizes_and_plain_reasons() {
    let (mut chain, reason) = (create_chain(), "x".repeat(MAX_REASON_BYTES));
    let range_count = MAX_DECISION_RANGE_COUNT / MAX_BANK_REPLY_COUNT;
    for change in [
        create_bank_replies("=1+1", 1, 1),
        create_bank_replies("a;=1", 1, 1),
        create_bank_replies(&format!("{reason}x"), 1, 1),
        create_bank_replies("AC04", MAX_BANK_REPLY_COUNT + 1, 1),
        create_bank_replies("AC04", MAX_BANK_REPLY_COUNT, range_count + 1),
    ] {
        chain.change_log(0, change).unwrap_err();
    }
    chain.change_log(0, create_bank_replies(&reason, MAX_BANK_REPLY_COUNT, range_count)).unwrap();
}
