//! An owner's machine, on a chain whose jobs the test settles itself.

use crate::{batches::create_request, mock::*};
use gerdt_client::{
    BatchError, BatchRequest, Client, ClientConfig, DecisionSummary, EventDeclaration,
    JobSelection, Payment, PaymentState, files::write_key,
};
use gerdt_evidence::{export_evidence, verify_evidence};
use gerdt_payments::PaymentFormat;
use gerdt_settlement::{
    ExportError, ExportRequest, ExportSummary, ReconcileRequest, ReconcileSummary, RunReview,
    VoteRequest, export_payments, reconcile_payments, vote_on_run,
};
use gerdt_types::{tables::*, *};
use gerdt_vm::{Outcome, Status};
use std::{fs, path::PathBuf};

pub const BANK_DETAILS: &str = "beneficiary,name,iban\nus,Exchange,DE89370400440532013000\npayee,Polder BV,NL91ABNA0417164300\n";

pub struct Exchange {
    pub network: Network,
    pub client: Client,
    directory: tempfile::TempDir,
}

/// Returns a batch whose jobs pay `payouts`, and have `reading` as their input.
pub fn create_night(
    name: &str,
    reading: u8,
    payouts: &[u64],
    event: Option<EventDeclaration>,
) -> BatchRequest {
    let mut request =
        BatchRequest { name: name.into(), event, ..create_request(payouts.len() as u32) };
    for (job, &payout) in request.jobs.iter_mut().zip(payouts) {
        (job.input, job.limit) = (vec![reading], Amount(payout));
    }
    request
}

pub fn create_event(name: &str) -> Option<EventDeclaration> {
    Some(EventDeclaration::Event(name.into()))
}

pub fn create_retry(batch_id: &str) -> Option<EventDeclaration> {
    Some(EventDeclaration::RetryOf(batch_id.into()))
}

pub fn create_correction(batch_id: &str) -> Option<EventDeclaration> {
    Some(EventDeclaration::Corrects(batch_id.into()))
}

pub fn select_jobs(indexes: &[u32]) -> JobSelection {
    JobSelection::Ids(indexes.iter().map(|index| format!("job-{index}")).collect())
}

impl Exchange {
    pub async fn start(mut genesis: Genesis) -> Self {
        // The scheduler rewrites a job that has waited this long for an executor, over its settlement.
        genesis.parameters.base_lease_blocks = 100_000;
        let network = Network::start_with_genesis(genesis).await;
        let (client, directory) = (network.create_client(), tempfile::tempdir().unwrap());
        write_key(&directory.path().join("owner.key"), &create_signer(0).key).unwrap();
        fs::write(directory.path().join("bank.csv"), BANK_DETAILS).unwrap();
        Self { network, client, directory }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Makes the jobs at `indexes` final at their limits. The chain has no executor that could claim them.
    pub fn settle_jobs(
        &self,
        number: BatchNumber,
        indexes: impl IntoIterator<Item = u32>,
        is_verified: bool,
    ) {
        let mut chain = self.network.chain.lock();
        let (state, height) = (chain.get_state(), chain.get_height() + 1);
        let (mut batch, mut rows) =
            (state.get_row::<Batches>(&number).unwrap().unwrap(), Vec::new());
        for id in indexes.into_iter().map(|index| JobId { batch: number, index }) {
            let (payout, hash) =
                (state.get_row::<JobSpecs>(&id).unwrap().unwrap().limit, Hash([1; 32]));
            let outcome = Outcome {
                status: Status::Halted,
                step_count: 1,
                payout: payout.0,
                result_root: hash,
                result_bytes: 0,
            };
            let settlement =
                Some(Settlement { height, trace_digest: hash, outcome, payout, is_verified });
            let job = Job {
                status: JobStatus::Final,
                settlement,
                ..state.get_row::<Jobs>(&id).unwrap().unwrap()
            };
            rows.push((Jobs::encode_key(&id), Some(encode(&job))));
            (batch.settled_count, batch.total_payout) =
                (batch.settled_count + 1, batch.total_payout + payout);
        }
        rows.push((Batches::encode_key(&number), Some(encode(&batch))));
        chain.commit_state(&rows.into_iter().collect());
    }

    /// Turns the settlement of a job into a failure.
    pub fn fail_job(&self, id: JobId) {
        let mut chain = self.network.chain.lock();
        let state = chain.get_state();
        let mut job = state.get_row::<Jobs>(&id).unwrap().unwrap();
        let mut batch = state.get_row::<Batches>(&id.batch).unwrap().unwrap();
        let settlement = job.settlement.as_mut().unwrap();
        batch.total_payout -= settlement.payout;
        (settlement.outcome.status, settlement.payout) = (Status::StepLimit, Amount::ZERO);
        job.status = JobStatus::Failed;
        chain.commit_state(&Changes::from([
            (Jobs::encode_key(&id), Some(encode(&job))),
            (Batches::encode_key(&id.batch), Some(encode(&batch))),
        ]));
    }

    /// Returns whether the export of the run would exit with status 0.
    pub async fn is_export_complete(&self, batch_id: &str, run_id: &str) -> bool {
        self.export_run(&self.create_export(batch_id, run_id)).await.unwrap().is_complete
    }

    pub async fn submit_batch(&self, request: &BatchRequest) -> Result<BatchNumber, BatchError> {
        Ok(self.client.submit_batch(&create_signer(0), request, drop).await?.number)
    }

    pub async fn settle_batch(&self, request: &BatchRequest) -> Result<BatchNumber, BatchError> {
        let number = self.submit_batch(request).await?;
        self.settle_jobs(number, 0..request.jobs.len() as u32, true);
        Ok(number)
    }

    pub fn create_export(&self, batch_id: &str, run_id: &str) -> ExportRequest {
        ExportRequest::new(batch_id, run_id, self.get_path(&format!("{batch_id}-{run_id}")))
    }

    pub fn create_bank_export(&self) -> ExportRequest {
        ExportRequest {
            format: PaymentFormat::Pain001,
            bank_details_path: Some(self.get_path("bank.csv")),
            debtor: Some("us".into()),
            ..self.create_export("night", "run")
        }
    }

    pub fn create_config(&self) -> ClientConfig {
        ClientConfig { key_file: Some(self.get_path("owner.key")), ..Default::default() }
    }

    pub async fn export_run(&self, request: &ExportRequest) -> Result<ExportSummary, ExportError> {
        run_with_timeout(export_payments(
            &self.network.create_client(),
            &self.create_config(),
            request,
        ))
        .await
    }

    /// Returns the cells of each payment in the run's CSV file.
    pub async fn export_rows(
        &self,
        batch_id: &str,
        run_id: &str,
    ) -> Result<Vec<Vec<String>>, ExportError> {
        let request = self.create_export(batch_id, run_id);
        self.export_run(&request).await?;
        let text = fs::read_to_string(&request.output_path).unwrap();
        Ok(text.lines().skip(1).map(|line| line.split(',').map(String::from).collect()).collect())
    }

    pub async fn export_payment_ids(&self, batch_id: &str, run_id: &str) -> Vec<String> {
        self.export_rows(batch_id, run_id)
            .await
            .unwrap()
            .into_iter()
            .map(|row| row[5].clone())
            .collect()
    }

    /// Saves `texts` as the bank's files, and imports them at once.
    pub async fn import_replies(&self, texts: &[&str]) -> ReconcileSummary {
        self.reconcile_texts(texts, false).await
    }

    pub async fn reconcile_texts(
        &self,
        texts: &[&str],
        confirms_rejections: bool,
    ) -> ReconcileSummary {
        let paths = Vec::from_iter(texts.iter().map(|text| {
            let path = self.get_path(&hash_value("reply", text).to_string());
            fs::write(&path, text).map(|()| path).unwrap()
        }));
        let (client, request) = (
            self.network.create_client(),
            ReconcileRequest { paths, confirms_rejections, is_dry_run: false },
        );
        run_with_timeout(reconcile_payments(&client, &self.create_config(), &request))
            .await
            .unwrap()
    }

    pub async fn cancel_run(&self, batch_id: &str, run_id: &str) -> Result<RunReview, ExportError> {
        let request = VoteRequest {
            batch_id: batch_id.into(),
            run_id: run_id.into(),
            verdict: RunVerdict::Cancel,
            bank_details_path: None,
            debtor: None,
            expected_total: None,
            is_dry_run: false,
        };
        vote_on_run(&self.client, &self.create_config(), &request).await
    }

    /// Returns the amounts in the run's file, in minor units.
    pub async fn export_amounts(&self, batch_id: &str, run_id: &str) -> Vec<u64> {
        let rows = self.export_rows(batch_id, run_id).await.unwrap();
        rows.iter().map(|row| row[2].parse::<Amount>().unwrap().0).collect()
    }

    /// Checks that a new run of the batch is refused with `expected` in its message, and saves nothing.
    pub async fn assert_stops(&self, batch_id: &str, expected: &str) {
        let owner = create_signer(0).get_account();
        let (sequence, request) = (
            self.client.fetch_payment_sequence(owner).await,
            self.create_export(batch_id, "refused"),
        );
        let error = self.export_run(&request).await.unwrap_err().to_string();
        assert!(error.contains(expected), "expected {expected:?}: {error}");
        assert_eq!(self.client.fetch_payment_sequence(owner).await, sequence);
        assert!(!request.output_path.exists());
    }

    pub async fn decide_payments(
        &self,
        batch: BatchNumber,
        selection: JobSelection,
        decision: PaymentDecision,
    ) -> Result<DecisionSummary, BatchError> {
        self.client.decide_payments(&create_signer(0), batch, &selection, decision).await
    }

    pub async fn declare_event(
        &self,
        batch: BatchNumber,
        declaration: Option<EventDeclaration>,
        distinct_ids: &[&str],
    ) -> Result<Height, BatchError> {
        let ids = Vec::from_iter(distinct_ids.iter().map(|&id| id.to_owned()));
        self.client.declare_event(&create_signer(0), batch, &declaration.unwrap(), &ids).await
    }

    /// Returns the rows of `payment list` for a settled batch, which its evidence must confirm.
    pub async fn fetch_payments(&self, batch: BatchNumber) -> Vec<Payment> {
        let Batch { owner, spec, .. } = self.client.fetch_batch(batch).await.unwrap();
        let bundle = export_evidence(&self.client, owner, &spec.name).await.unwrap();
        let payments = self.client.fetch_payments(batch).await.unwrap();
        assert_eq!(verify_evidence(&bundle, self.client.get_genesis()).unwrap().payments, payments);
        payments
    }

    pub async fn fetch_states(&self, batch: BatchNumber) -> Vec<PaymentState> {
        self.fetch_payments(batch).await.iter().map(|payment| payment.state).collect()
    }
}
