//! One owner's night, through the code of `gerdt settle`.

use super::{BenchNetwork, HeightClock, network::PROGRESS_INTERVAL};
use anyhow::Result;
use gerdt_client::{BatchRequest, Client, Signer};
use gerdt_settlement::{
    Cutoff, ExportRequest, SettleError, SettleEvent, SettleRequest, Submission, SubmissionEvent,
    settle_batch,
};
use gerdt_types::BatchNumber;
use std::{path::PathBuf, time::Instant};
use tokio::{runtime::Handle, sync::oneshot};
use tracing::info;

/// A night that has ended. Its times are those of a [`HeightClock`].
pub(super) struct PaidBatch {
    pub number: BatchNumber,
    /// Of the CSV file. Absent if no job was payable.
    pub payment_path: Option<PathBuf>,
    /// What its plan has projected for the last final payout.
    pub planned_s: Option<f64>,
    pub submitted_s: f64,
    pub settled_s: f64,
    pub paid_s: f64,
}

/// What the events of a night show.
#[derive(Default)]
struct NightRecord {
    planned_s: Option<f64>,
    submission_end: Option<Instant>,
    export_start: Option<Instant>,
    has_file: bool,
}

impl BenchNetwork {
    /// Submits, awaits and exports `request`. Like a process, it has a client and a thread of its own.
    /// After the timeout it exports what is final, and the check counts the other jobs as stuck.
    pub(super) async fn settle_request(
        &self,
        signer: &Signer,
        request: BatchRequest,
        clock: &HeightClock,
    ) -> Result<PaidBatch> {
        let (owner, name) = (signer.get_account(), request.name.clone());
        let path = self.get_temporary_path(&format!("payments-{owner}-{name}.csv"));
        let options = SettleRequest {
            export: ExportRequest::new(&name, "bench", path.clone()),
            cutoff: Some(Cutoff::Instant(jiff::Timestamp::now() + self.timeout)),
            evidence_path: None,
        };
        let submission = Submission {
            signer: signer.clone(),
            request,
            data: None,
            dataset: None,
            has_stated_rate: false,
            allows_late_close: true,
        };
        let (client, runtime) = (self.devnet.create_client()?, Handle::current());
        let (mut sender, receiver) = oneshot::channel();
        std::thread::spawn(move || {
            let result = runtime.block_on(async {
                tokio::select! {
                    result = record_night(&client, &submission, &options) => Some(result),
                    () = sender.closed() => None,
                }
            });
            if let Some(result) = result {
                _ = sender.send(result);
            }
        });
        let record = receiver.await??;
        let paid_s = clock.get_elapsed_s();
        let get_time_s =
            |time: Option<Instant>| paid_s - time.map_or(0.0, |time| time.elapsed().as_secs_f64());
        Ok(PaidBatch {
            payment_path: record.has_file.then_some(path),
            planned_s: record.planned_s,
            submitted_s: get_time_s(record.submission_end),
            settled_s: get_time_s(record.export_start),
            paid_s,
            number: self.client.find_batch(owner, &name).await?,
        })
    }
}

async fn record_night(
    client: &Client,
    submission: &Submission,
    options: &SettleRequest,
) -> Result<NightRecord, SettleError> {
    let (mut record, mut last_log_time) = (NightRecord::default(), Instant::now());
    let result = settle_batch(client, submission, options, |event| match event {
        SettleEvent::Submission(SubmissionEvent::Planned(plan)) => {
            record.planned_s = Some(plan.duration_s)
        }
        SettleEvent::Cutoff(_) => _ = record.submission_end.get_or_insert_with(Instant::now),
        SettleEvent::Exporting => _ = record.export_start.get_or_insert_with(Instant::now),
        SettleEvent::Progress(update) if last_log_time.elapsed() >= PROGRESS_INTERVAL => {
            last_log_time = Instant::now();
            let height = client.get_height();
            match update {
                Ok(batch) => info!(
                    height,
                    "{} of {} jobs are settled", batch.settled_count, batch.spec.job_count
                ),
                Err(reason) => info!(height, "waiting: {reason}"),
            }
        }
        _ => {}
    });
    record.has_file = match result.await {
        Err(SettleError::NotReady(_) | SettleError::NeedsDecision(_)) => false,
        summary => !summary?.export.files.is_empty(),
    };
    Ok(record)
}
