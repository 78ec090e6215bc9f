//! Exports to files: a recorded run has a file, and no job is paid twice or withheld silently.

use crate::{batches::*, funds::get_machine_version, mock::*, withdrawals::create_partial_batch};
use gerdt_client::{
    BatchError, BatchRequest, Client, ClientConfig, EventDeclaration, PaymentState,
    SubmissionState, files::write_key, verify_evidence,
};
use gerdt_payments::{ExportError, ExportRequest, ExportSummary, PaymentFormat, export_payments};
use gerdt_types::{tables::*, *};
use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

const DAY_MS: u64 = 86_400_000;

/// The owner's machine, and an executor that claims on request.
pub struct Exchange {
    pub network: Network,
    pub client: Client,
    directory: tempfile::TempDir,
}

impl Exchange {
    pub async fn start(genesis: Genesis) -> Self {
        let network = Network::start_with_genesis(genesis).await;
        let (client, directory) = (network.create_client(), tempfile::tempdir().unwrap());
        write_key(&directory.path().join("owner.key"), &create_signer(0).key).unwrap();
        let accounts = "beneficiary,name,iban\nus,Exchange,DE89370400440532013000\n\
                        payee,Polder BV,NL91ABNA0417164300\n";
        fs::write(directory.path().join("bank.csv"), accounts).unwrap();
        let (role, machine_version) = (Role::Executor, get_machine_version(&client));
        let action = Action::RegisterWorker(Registration::new(role, 16, 16, machine_version));
        client.submit_action(&create_signer(1), action).await.unwrap();
        Self { network, client, directory }
    }

    /// Makes the jobs of `batch` at `indexes` payable.
    async fn settle_jobs(&self, batch: BatchNumber, request: &BatchRequest, indexes: &[u32]) {
        self.finalize_jobs(batch, request, indexes).await;
        self.release_jobs(batch, indexes).await;
    }

    async fn finalize_jobs(&self, batch: BatchNumber, request: &BatchRequest, indexes: &[u32]) {
        let client = &self.client;
        for &index in indexes {
            let jobs = vec![request.jobs[index as usize].clone()];
            let trace = compute_trace(&BatchRequest { jobs, ..request.clone() });
            let (job, trace) = (JobId { batch, index }, TraceReference::Full(trace.into()));
            let mut tasks = client.watch_rows::<Jobs>(&job);
            while tasks.wait_for_update().await.unwrap().value[0].1.lease.is_none() {}
            let claim = Action::Claim { job, trace, shards: None };
            client.submit_action(&create_signer(1), claim).await.unwrap();
        }
        let mut rows = client.watch_rows::<Batches>(&batch);
        while rows.wait_for_update().await.unwrap().value[0].1.settled_count < indexes.len() as u32
        {
        }
    }

    async fn release_jobs(&self, batch: BatchNumber, indexes: &[u32]) {
        let (owner, decision) = (create_signer(0), PaymentDecision::ReleaseUnverified);
        self.client.control_payments(&owner, batch, indexes, decision, Height::MAX).await.unwrap();
    }

    pub async fn settle_batch(&self, request: &BatchRequest) -> Result<BatchNumber, BatchError> {
        let number = self.client.submit_batch(&create_signer(0), request, drop).await?.number;
        run_with_timeout(self.settle_jobs(number, request, &[0, 1])).await;
        Ok(number)
    }

    pub fn create_export(&self, batch_id: &str, run_id: &str) -> ExportRequest {
        ExportRequest {
            batch_id: batch_id.into(),
            run_id: run_id.into(),
            format: PaymentFormat::Csv,
            output_path: self.directory.path().join(format!("{batch_id}-{run_id}")),
            bank_details_path: None,
            debtor: None,
            execution_date: None,
            payout_unit: None,
            replaces_payout_unit: false,
            is_dry_run: false,
        }
    }

    fn create_bank_export(&self) -> ExportRequest {
        ExportRequest {
            format: PaymentFormat::Pain001,
            bank_details_path: Some(self.directory.path().join("bank.csv")),
            debtor: Some("us".into()),
            ..self.create_export("night", "run")
        }
    }

    pub async fn export_run(&self, request: &ExportRequest) -> Result<ExportSummary, ExportError> {
        let key_file = Some(self.directory.path().join("owner.key"));
        let config = ClientConfig { key_file, ..Default::default() };
        run_with_timeout(export_payments(&self.network.create_client(), &config, request)).await
    }

    /// Returns the numbers of payments and duplicates.
    pub async fn export_counts(&self, batch_id: &str, run_id: &str) -> (usize, usize) {
        let summary = self.export_run(&self.create_export(batch_id, run_id)).await.unwrap();
        (summary.payment_count, summary.duplicate_count)
    }

    pub async fn declare_event(
        &self,
        batch: BatchNumber,
        declaration: &EventDeclaration,
        distinct_ids: &[&str],
    ) -> Result<Height, BatchError> {
        let ids = Vec::from_iter(distinct_ids.iter().map(|&id| id.to_owned()));
        self.client.declare_distinct_event(&create_signer(0), batch, declaration, &ids).await
    }

    /// Checks that the declaration needs exactly `distinct_ids`, and makes it.
    pub async fn confirm_event(
        &self,
        batch: BatchNumber,
        declaration: &EventDeclaration,
        distinct_ids: &[&str],
    ) {
        assert_eq!(self.list_separated_ids(batch, declaration).await, distinct_ids);
        self.declare_event(batch, declaration, distinct_ids).await.unwrap();
    }

    /// Returns the batches because of which the declaration is refused.
    pub async fn list_separated_ids(
        &self,
        batch: BatchNumber,
        declaration: &EventDeclaration,
    ) -> Vec<String> {
        match self.declare_event(batch, declaration, &[]).await {
            Err(BatchError::UnconfirmedSeparation { other_ids, .. }) => other_ids,
            result => panic!("expected UnconfirmedSeparation, got {result:?}"),
        }
    }

    /// Returns the states of `payment list`, which the evidence must confirm.
    pub async fn fetch_states(&self, batch: BatchNumber) -> Vec<PaymentState> {
        let client = self.network.create_client();
        let Batch { owner, spec, .. } = client.fetch_batch(batch).await.unwrap();
        let bundle = client.export_evidence(owner, &spec.name).await.unwrap();
        let payments = client.fetch_payments(batch).await.unwrap();
        let mut expected = payments.clone();
        if !client.is_version_4_active().await.unwrap() {
            // The bundle proves nothing about the owner's other batches.
            for row in &mut expected {
                row.paid_in_batch = None;
                if row.state == PaymentState::Payable {
                    row.state = PaymentState::Unexported;
                }
            }
        }
        assert_eq!(verify_evidence(&bundle, client.get_genesis()).unwrap().payments, expected);
        payments.iter().map(|payment| payment.state).collect()
    }
}

/// Returns two jobs, of which the first has `input`.
pub fn create_night(name: &str, input: u8, event: Option<EventDeclaration>) -> BatchRequest {
    let mut request = BatchRequest { name: name.into(), event, ..create_request(2) };
    request.jobs[0].input = vec![input];
    request
}

fn create_ambiguity(job_count: usize) -> BatchError {
    BatchError::AmbiguousJobs { job_count, job_id: "job-0".into(), paid_in_batch: "night".into() }
}

#[tokio::test]
async fn a_submission_that_changes_a_paid_job_needs_its_event() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_night("night", 0, None)).await.unwrap();
    assert_eq!(exchange.export_counts("night", "run").await, (2, 0));
    let result = exchange.settle_batch(&create_night("changed", 1, None)).await;
    assert_eq!(result, Err(create_ambiguity(1)));
    let mut rebuilt = create_night("rebuilt", 0, None);
    rebuilt.programs[0].push(0);
    let program = hash_program(&rebuilt.programs[0]);
    rebuilt.jobs.iter_mut().for_each(|job| job.program = program);
    assert_eq!(exchange.settle_batch(&rebuilt).await, Err(create_ambiguity(2)));
    rebuilt.event = Some(EventDeclaration::Event("march".into()));

    let create_retry = |batch_id: &str| Some(EventDeclaration::RetryOf(batch_id.into()));
    for (request, expected) in [
        (create_night("copy", 0, None), (0, 2)),
        (create_night("retry", 1, create_retry("night")), (0, 2)),
        (rebuilt, (2, 0)),
        (create_night("second-retry", 2, create_retry("rebuilt")), (0, 2)),
    ] {
        exchange.settle_batch(&request).await.unwrap();
        assert_eq!(
            exchange.export_counts(&request.name, "run").await,
            expected,
            "{}",
            request.name
        );
    }
}

#[tokio::test]
async fn an_export_stops_at_a_changed_job_until_its_event_is_declared() {
    let (exchange, owner) = (Exchange::start(create_genesis()).await, create_signer(0));
    let (client, mut capped) = (&exchange.client, create_night("capped", 0, None));
    capped.jobs[0].limit = Amount(7);
    for request in [create_night("night", 0, None), capped, create_night("racing", 2, None)] {
        exchange.settle_batch(&request).await.unwrap();
    }
    assert_eq!(exchange.export_counts("night", "run").await, (2, 0));
    let error = exchange.export_run(&exchange.create_export("capped", "run")).await.unwrap_err();
    assert_eq!(error.to_string(), create_ambiguity(1).to_string());
    assert_eq!(client.fetch_payment_run(1, "run").await, Ok(None));
    client.declare_event(&owner, 1, &EventDeclaration::RetryOf("night".into())).await.unwrap();
    assert_eq!(exchange.export_counts("capped", "run").await, (0, 2));

    // This export has made its checks before the first one recorded its run.
    client.record_payment_run(&owner, 2, "run").await.unwrap();
    let summary = exchange.export_run(&exchange.create_export("racing", "run")).await.unwrap();
    assert_eq!((summary.payment_count, summary.ambiguous_count), (0, 1));
    assert_eq!(exchange.fetch_states(2).await, [PaymentState::Ambiguous, PaymentState::Duplicate]);
    exchange.confirm_event(2, &EventDeclaration::Event("march".into()), &["night"]).await;
    assert_eq!(exchange.export_counts("racing", "later").await, (1, 1));
    assert_eq!(exchange.export_counts("racing", "run").await, (0, 1));
}

#[tokio::test]
async fn the_evidence_shows_a_duplicate_that_no_run_has_examined() {
    let exchange = Exchange::start(create_genesis()).await;
    for name in ["night", "copy"] {
        exchange.settle_batch(&create_night(name, 0, None)).await.unwrap();
    }
    assert_eq!(exchange.fetch_states(1).await, [PaymentState::Payable; 2]);
    exchange.export_counts("night", "run").await;
    assert_eq!(exchange.fetch_states(1).await, [PaymentState::Duplicate; 2]);
}

#[tokio::test]
async fn a_partial_batch_takes_no_new_run_and_its_recorded_run_has_a_file() {
    let (exchange, request) = (Exchange::start(create_genesis()).await, create_request(4));
    let client = &exchange.client;
    create_partial_batch(client, &request, &[0, 2]).await;
    run_with_timeout(exchange.settle_jobs(0, &request, &[0, 2])).await;
    let export = exchange.create_export("night", "run");
    let error = exchange.export_run(&export).await.unwrap_err();
    assert!(matches!(error, ExportError::Batch(BatchError::Incomplete { .. })), "{error}");
    assert_eq!(client.fetch_payment_run(0, "run").await, Ok(None));

    // As release 0.4.0 does.
    let action = Action::RecordPaymentRun { batch: 0, name: "run".into(), timestamp_s: 0 };
    client.submit_action(&create_signer(0), action).await.unwrap();
    let summary = exchange.export_run(&export).await.unwrap();
    assert_eq!((summary.payment_count, summary.submission_state), (2, SubmissionState::Partial));
    // The repeat fails unless it has the same bytes, payment ids included.
    client.cancel_batch(&create_signer(0), 0).await.unwrap();
    let summary = exchange.export_run(&export).await.unwrap();
    assert_eq!(summary.submission_state, SubmissionState::Cancelled);
}

#[tokio::test]
async fn an_export_finds_a_run_that_is_recorded_during_its_checks() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_request(2)).await.unwrap();
    let timestamp_s = exchange.client.fetch_timestamp_s().await.unwrap();
    let (name, observed_height) = ("run".into(), Height::MAX);
    let action = Action::RecordObservedRun { batch: 0, name, timestamp_s, observed_height };
    let mut competing_run = Some(exchange.client.sign_action(&create_signer(0), action));
    let (has_read_receipt, has_read_batch) =
        (AtomicBool::new(false), Arc::new(AtomicBool::new(false)));
    let (batch_flag, receipt_prefix) =
        (has_read_batch.clone(), Receipts::get_prefix_range(&()).start);
    exchange.network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        for range in &query.ranges {
            has_read_receipt.fetch_or(range.start.starts_with(&receipt_prefix), Ordering::Relaxed);
            if has_read_receipt.load(Ordering::Relaxed) && range.start == Batches::encode_key(&0) {
                batch_flag.store(true, Ordering::Relaxed);
            }
        }
        encode(&chain.create_reply(chain.get_height(), query))
    })));
    let request = exchange.create_bank_export();
    let mut export = std::pin::pin!(exchange.export_run(&request));
    // The run is recorded before the export resumes from its first `Batches` read after the barrier.
    let result = std::future::poll_fn(|context| {
        if let Some(transaction) = competing_run.take_if(|_| has_read_batch.load(Ordering::Relaxed))
        {
            let mut chain = exchange.network.chain.lock();
            chain.mempool.push(transaction);
            chain.produce_block();
        }
        export.as_mut().poll(context)
    });
    let summary = result.await.unwrap();
    assert_eq!((summary.payment_count, summary.is_repeat), (2, true));
}

#[tokio::test]
async fn a_new_export_by_another_account_names_the_owner() {
    let (exchange, owner) =
        (Exchange::start(create_genesis()).await, create_signer(0).get_account());
    exchange.settle_batch(&create_request(2)).await.unwrap();
    // Only the first account has funds.
    for seed in [2, 50] {
        let path = exchange.directory.path().join(format!("{seed}.key"));
        write_key(&path, &create_signer(seed).key).unwrap();
        let config =
            ClientConfig { key_file: Some(path), batch_owner: Some(owner), ..Default::default() };
        let request = exchange.create_export("night", "run");
        let error =
            export_payments(&exchange.client, &config, &request).await.unwrap_err().to_string();
        assert!(
            error.contains(&format!("belongs to account {owner}")) && !error.contains("repeat"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn an_export_finds_a_run_that_its_first_read_lacks() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_request(2)).await.unwrap();
    let (old_height, export) = (exchange.client.get_height(), exchange.create_bank_export());
    exchange.export_run(&export).await.unwrap();
    fs::remove_file(&export.output_path).unwrap();
    exchange.network.chain.lock().states[old_height as usize].0.timestamp_ms += DAY_MS;
    let is_current = AtomicBool::new(false);
    let receipt_prefix = Receipts::get_prefix_range(&()).start;
    exchange.network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        if query.ranges.contains(&Batches::get_prefix_range(&0u32))
            || query.ranges.contains(&KeyRange::from_key(Batches::encode_key(&0)))
            || query.ranges.iter().any(|range| range.start.starts_with(&receipt_prefix))
        {
            is_current.store(true, Ordering::Relaxed);
        }
        let height =
            if is_current.load(Ordering::Relaxed) { chain.get_height() } else { old_height };
        encode(&chain.create_reply(height, query))
    })));
    let summary = exchange.export_run(&export).await.unwrap();
    assert_eq!((summary.payment_count, summary.is_repeat), (2, true));
}

#[tokio::test]
async fn pain001_of_a_recorded_run_is_a_preview_without_accounts() {
    let exchange = Exchange::start(Genesis { is_test_network: false, ..create_genesis() }).await;
    exchange.settle_batch(&create_request(2)).await.unwrap();
    exchange.client.record_payment_run(&create_signer(0), 0, "run").await.unwrap();
    let export = exchange.create_bank_export();
    let without_accounts =
        ExportRequest { bank_details_path: None, debtor: None, ..export.clone() };
    for (request, is_preview) in [(without_accounts, true), (export, false)] {
        assert_eq!(exchange.export_run(&request).await.unwrap().is_preview, is_preview);
        let text = fs::read_to_string(&request.output_path).unwrap();
        assert_eq!(text.contains("DO NOT PAY"), is_preview);
    }
}

#[tokio::test]
async fn dates_follow_the_ledger_and_a_new_run_has_no_past_date() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.network.chain.lock().clock_offset_ms = 30 * DAY_MS;
    exchange.settle_batch(&create_request(2)).await.unwrap();
    let export = exchange.create_bank_export();
    let execution_date = Some("2020-01-01".parse().unwrap());
    let backdated = ExportRequest { execution_date, ..export.clone() };
    let error = exchange.export_run(&backdated).await.unwrap_err().to_string();
    assert!(error.starts_with("no run was recorded: the execution date"), "{error}");
    exchange.export_run(&export).await.unwrap();
    let run = exchange.client.fetch_payment_run(0, "run").await.unwrap().unwrap();
    let local_s = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    assert!(run.timestamp_s > local_s + 29 * DAY_MS / 1000, "{run:?}");
    fs::remove_file(&export.output_path).unwrap();
    exchange.export_run(&backdated).await.unwrap();
}

#[tokio::test]
async fn retries_follow_a_later_declaration_of_their_original() {
    let create_event = |name: &str| EventDeclaration::Event(name.into());
    let create_retry = |batch_id: &str| Some(EventDeclaration::RetryOf(batch_id.into()));
    for first_event in [None, Some(create_event("misspelled"))] {
        let (exchange, owner) = (Exchange::start(create_genesis()).await, create_signer(0));
        for request in [
            create_night("night", 0, first_event.clone()),
            create_night("retry", 1, create_retry("night")),
            create_night("second-retry", 2, create_retry("retry")),
            create_night("unrelated", 3, create_retry("night")),
        ] {
            exchange.settle_batch(&request).await.unwrap();
        }
        assert_eq!(exchange.export_counts("second-retry", "run").await, (2, 0));
        exchange
            .confirm_event(3, &create_event("storm"), &["night", "retry", "second-retry"])
            .await;
        exchange.client.declare_event(&owner, 0, &create_event("flood")).await.unwrap();
        for (batch_id, expected) in [("night", (0, 2)), ("retry", (0, 2)), ("unrelated", (1, 1))] {
            assert_eq!(exchange.export_counts(batch_id, "run").await, expected, "{batch_id}");
        }
    }
}

#[tokio::test]
async fn a_declaration_of_the_inherited_event_ends_the_retry() {
    let (exchange, owner) = (Exchange::start(create_genesis()).await, create_signer(0));
    let create_event = |name: &str| EventDeclaration::Event(name.into());
    for request in [
        create_night("monday", 0, Some(create_event("storm"))),
        create_night("tuesday", 1, Some(EventDeclaration::RetryOf("monday".into()))),
    ] {
        exchange.settle_batch(&request).await.unwrap();
    }
    exchange.client.declare_event(&owner, 1, &create_event("storm")).await.unwrap();
    exchange.confirm_event(0, &create_event("flood"), &["tuesday"]).await;
    assert_eq!(exchange.export_counts("monday", "run").await, (2, 0));
    assert_eq!(exchange.export_counts("tuesday", "run").await, (1, 1));
}

#[tokio::test]
async fn an_older_batch_that_joins_an_event_protects_its_other_batches() {
    let (exchange, owner) = (Exchange::start(create_genesis()).await, create_signer(0));
    let event = EventDeclaration::Event("flood".into());
    for (name, input, event) in [("night", 0, None), ("b", 1, None), ("c", 2, Some(event.clone()))]
    {
        exchange.settle_batch(&create_night(name, input, event)).await.unwrap();
    }
    exchange.client.declare_event(&owner, 0, &event).await.unwrap();
    assert_eq!(exchange.export_counts("b", "run").await, (2, 0));
    assert_eq!(exchange.fetch_states(2).await[0], PaymentState::Ambiguous);
    // The ledger withholds the job too, and the remedy of the error releases it.
    let (name, observed_height) = ("unchecked".into(), Height::MAX);
    let action = Action::RecordObservedRun { batch: 2, name, timestamp_s: 0, observed_height };
    exchange.client.submit_action(&owner, action).await.unwrap();
    let error = exchange.export_run(&exchange.create_export("c", "run")).await.unwrap_err();
    assert!(error.to_string().contains("then repeat this batch's declaration"), "{error}");
    for (batch, name) in [(1, "storm"), (2, "flood")] {
        let event = EventDeclaration::Event(name.into());
        exchange.client.declare_event(&owner, batch, &event).await.unwrap();
    }
    assert_eq!(exchange.export_counts("c", "run").await, (1, 1));
}

#[tokio::test]
async fn a_repeated_declaration_invalidates_a_delayed_one() {
    let (exchange, owner) = (Exchange::start(create_genesis()).await, create_signer(0));
    let (client, event) = (&exchange.client, EventDeclaration::Event("flood".into()));
    exchange.settle_batch(&create_night("night", 0, Some(event.clone()))).await.unwrap();
    let delayed = Action::DeclareEvent {
        batch: 0,
        event: BatchEvent::Named("misspelled".into()),
        observed_height: client.fetch_height().await.unwrap(),
    };
    client.declare_event(&owner, 0, &event).await.unwrap();
    let error = client.submit_action(&owner, delayed).await.unwrap_err();
    assert_eq!(error.get_refusal(), Some(&Refusal::NewerDeclaration(0)));
}

#[tokio::test]
async fn a_retry_is_no_duplicate_of_a_later_batch_with_another_event() {
    let storm = Some(EventDeclaration::Event("storm".into()));
    for (is_original_paid, later_event) in [(false, storm.clone()), (true, storm), (false, None)] {
        let exchange = Exchange::start(create_genesis()).await;
        for request in [
            create_night("night", 0, None),
            create_night("retry", 1, Some(EventDeclaration::RetryOf("night".into()))),
            create_night("later", 2, later_event.clone()),
        ] {
            exchange.settle_batch(&request).await.unwrap();
        }
        if is_original_paid {
            exchange.export_counts("night", "run").await;
        }
        exchange.export_counts("later", "run").await;
        let (expected_state, expected_counts) = match is_original_paid {
            true => (PaymentState::Duplicate, (0, 2)),
            false => (PaymentState::Ambiguous, (1, 1)),
        };
        assert_eq!(exchange.fetch_states(1).await[0], expected_state);
        let event = EventDeclaration::Event("flood".into());
        let distinct_ids = Vec::from_iter(later_event.as_ref().map(|_| "later"));
        let result = exchange.declare_event(0, &event, &distinct_ids).await;
        assert_eq!(result.is_ok(), later_event.is_some(), "{result:?}");
        if later_event.is_none() {
            assert_eq!(exchange.fetch_states(1).await[0], PaymentState::Ambiguous);
            let event = EventDeclaration::Event("storm".into());
            exchange.confirm_event(2, &event, &["retry"]).await;
        }
        assert_eq!(exchange.export_counts("retry", "run").await, expected_counts);
    }
}

/// Only a retry follows the later declarations of its original, so an equal event is not enough.
#[tokio::test]
async fn a_repeated_submission_succeeds_only_if_the_batch_is_the_stated_retry() {
    let event = Some(EventDeclaration::Event("flood".into()));
    for saved_event in [None, event.clone()] {
        let (exchange, owner) = (Exchange::start(create_genesis()).await, create_signer(0));
        let (client, expected) = (&exchange.client, saved_event.is_none());
        for request in [create_night("night", 0, event.clone()), create_night("b", 1, saved_event)]
        {
            client.submit_batch(&owner, &request, drop).await.unwrap();
        }
        let declaration = EventDeclaration::RetryOf("night".into());
        let retry = create_night("b", 1, Some(declaration.clone()));
        let result = client.submit_batch(&owner, &retry, drop).await;
        let row = client.get_row::<BatchEvents>(&1).await.unwrap().value.unwrap();
        assert_eq!([result.is_ok(), row.declaration == BatchEvent::RetryOf(0)], [expected; 2]);

        client.declare_event(&owner, 1, &declaration).await.unwrap();
        client.declare_event(&owner, 0, &EventDeclaration::Event("storm".into())).await.unwrap();
        client.submit_batch(&owner, &retry, drop).await.unwrap();
    }
}

#[tokio::test]
async fn an_export_reports_a_height_that_has_its_run() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_request(2)).await.unwrap();
    let (chain, export) = (&exchange.network.chain, exchange.create_export("night", "run"));
    chain.lock().is_stopped = true;
    let delay_run = async {
        loop {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            let mut chain = chain.lock();
            let transactions = Vec::from_iter(chain.mempool.extract_if(.., |transaction| {
                matches!(transaction.body.action, Action::RecordObservedRun { .. })
            }));
            chain.produce_block();
            if !transactions.is_empty() {
                (chain.mempool, chain.is_stopped) = (transactions, false);
                return chain.get_height();
            }
        }
    };
    let (summary, height_without_run) =
        run_with_timeout(async { tokio::join!(exchange.export_run(&export), delay_run) }).await;
    assert!(summary.unwrap().height > height_without_run);
}

#[tokio::test]
async fn an_invalid_event_or_run_id_is_refused_locally() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_request(2)).await.unwrap();
    let event = EventDeclaration::Event("flood\n".into());
    let results = (
        exchange.export_run(&exchange.create_export("night", "a;-1")).await,
        exchange.client.declare_event(&create_signer(0), 0, &event).await,
    );
    assert!(
        matches!(results, (Err(ExportError::InvalidRunId(_)), Err(BatchError::InvalidBatch(_)))),
        "{results:?}"
    );
}

#[tokio::test]
async fn a_run_covers_a_release_that_a_stale_state_lacks() {
    let exchange = Exchange::start(create_genesis()).await;
    let (client, owner) = (&exchange.client, create_signer(0));
    exchange.settle_batch(&create_request(2)).await.unwrap();
    client.control_payments(&owner, 0, &[0], PaymentDecision::Hold, Height::MAX).await.unwrap();
    let (stale_height, decision) = (client.get_height(), PaymentDecision::ReleaseUnverified);
    client.control_payments(&owner, 0, &[0], decision, Height::MAX).await.unwrap();
    exchange.network.set_all_faults(create_lag_until_receipt(stale_height));
    assert_eq!(exchange.export_counts("night", "run").await, (2, 0));
}

#[tokio::test]
async fn a_repeated_release_during_an_export_keeps_its_jobs_in_the_run() {
    let (exchange, owner) = (Exchange::start(create_genesis()).await, create_signer(0));
    let client = &exchange.client;
    exchange.settle_batch(&create_night("night", 0, None)).await.unwrap();
    let height = client.fetch_barrier_height(&owner).await.unwrap();
    let release_jobs = |decision| client.control_payments(&owner, 0, &[0, 1], decision, height);
    release_jobs(PaymentDecision::ReleaseUnverified).await.unwrap();
    let error = release_jobs(PaymentDecision::ReleaseUnverifiedDuplicate).await.unwrap_err();
    let expected = Refusal::NewerHold(JobId { batch: 0, index: 0 });
    assert!(error.to_string().contains(&expected.to_string()), "{error}");
    client.record_observed_run(&owner, 0, "run", height).await.unwrap();
    assert_eq!(exchange.fetch_states(0).await, [PaymentState::Exported; 2]);
}

#[tokio::test]
async fn an_output_path_that_cannot_name_a_file_records_no_run() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_night("night", 0, None)).await.unwrap();
    for name in ["missing/", "missing/.", "bank.csv/", &"x".repeat(300)] {
        let output_path = exchange.directory.path().join(name);
        let request = ExportRequest { output_path, ..exchange.create_export("night", "run") };
        exchange.export_run(&request).await.unwrap_err();
        assert_eq!(exchange.client.fetch_payment_run(0, "run").await, Ok(None), "{name}");
    }
}
