//! `gerdt monitor`: Prometheus metrics from verified replies, so that no validator can fake them.

use crate::{context::Context, metrics_server::MetricsServer};
use anyhow::Result;
use gerdt_client::{Client, ClientError, NetworkStatus};
use gerdt_types::tables::{BatchNames, Batches};
use gerdt_types::{AccountId, Batch, BatchNumber, BatchSpec, Height, Job, JobStatus};
use gerdt_validator::Metrics;
use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

/// The name and description of a gauge, and the jobs that it counts.
type JobGauge = (&'static str, &'static str, fn(&BatchSpec, &Job) -> bool);

const JOB_GAUGES: [JobGauge; 7] = [
    ("queued_jobs", "Jobs that await a lease", |_, job| job.status == JobStatus::Queued),
    ("disputed_jobs", "Jobs with rival traces", |_, job| job.status == JobStatus::Disputed),
    ("failed_jobs", "Jobs that trapped or hit their step limit", |_, job| {
        job.status == JobStatus::Failed
    }),
    ("fraud_jobs", "Jobs with an eliminated claim", |_, job| job.eliminated_claim_count > 0),
    ("voided_jobs", "Jobs that lost a verifier's claim because its key was barred", |_, job| {
        job.void_claim_count > 0
    }),
    ("unchecked_jobs", "Claimed jobs that await a verifier", |spec, job| {
        !spec.verifiers.is_empty()
            && job.status == JobStatus::Claimed
            && job.checked_height.is_none()
    }),
    ("unverified_jobs", "Jobs that settled without verification", |_, job| {
        job.settlement.as_ref().is_some_and(|settlement| !settlement.is_verified)
    }),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to serve /metrics
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7610")]
    listen: SocketAddr,
    /// The delay between reads of the ledger
    #[arg(long, value_name = "SECONDS", default_value_t = 15, value_parser = clap::value_parser!(u64).range(1..=3600))]
    interval: u64,
}

struct BatchGauges {
    batch_id: String,
    /// The name, description and value of each gauge, in the same order for every batch.
    gauges: Vec<(&'static str, &'static str, u32)>,
    /// The height of the last settlement, once no gauge can change any more.
    finished_height: Option<Height>,
}

struct Monitor {
    client: Client,
    owner: AccountId,
    batches: BTreeMap<BatchNumber, BatchGauges>,
    /// The batches whose last settlement is too old for gauges.
    expired_batches: BTreeSet<BatchNumber>,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let config = context.load_client_config()?;
        let (client, owner) = (config.create_client()?, config.resolve_batch_owner()?);
        let mut monitor =
            Monitor { client, owner, batches: BTreeMap::new(), expired_batches: BTreeSet::new() };
        let server = MetricsServer::start(self.listen).await?;
        monitor.publish_metrics(&server).await;
        context.print_server_url(server.url.clone());
        loop {
            tokio::time::sleep(Duration::from_secs(self.interval)).await;
            monitor.publish_metrics(&server).await;
        }
    }
}

impl Monitor {
    async fn publish_metrics(&mut self, server: &MetricsServer) {
        // During a migration the status can be read, but no batch.
        let status = self.client.fetch_status().await;
        let result = match &status {
            Ok(status) => self.refresh_batches(status.height).await,
            Err(error) => Err(error.clone()),
        };
        let result = result.inspect_err(|error| tracing::warn!(%error, "cannot read the ledger"));
        let mut metrics = Metrics::default();
        metrics.add_gauge(
            "gerdt_quorum",
            "1 while blocks are proven to become final",
            status.as_ref().is_ok_and(|status| status.has_quorum).into(),
        );
        metrics.add_gauge(
            "gerdt_batches_current",
            "1 if the last read of the batches has succeeded",
            result.is_ok().into(),
        );
        if let Ok(NetworkStatus { inclusion_lag_blocks, stalled_lanes, .. }) = &status {
            let lags = inclusion_lag_blocks.iter();
            metrics.add_labelled_gauge(
                "gerdt_inclusion_lag_blocks",
                "The blocks by which deadlines expire late",
                "lane",
                lags.clone().map(|(lane, lag_blocks)| (lane.get_name().to_owned(), *lag_blocks)),
            );
            metrics.add_labelled_gauge(
                "gerdt_lane_stalled",
                "1 while the deadlines that wait for this lane do not expire",
                "lane",
                lags.map(|(lane, _)| {
                    (lane.get_name().to_owned(), stalled_lanes.contains(lane).into())
                }),
            );
        }
        metrics.add_gauge("gerdt_height", "The highest verified height", self.client.get_height());
        let template = self.batches.values().take(1).flat_map(|batch| &batch.gauges);
        for (index, (name, help, _)) in template.enumerate() {
            let samples = self
                .batches
                .values()
                .map(|batch| (batch.batch_id.clone(), batch.gauges[index].2.into()));
            metrics.add_labelled_gauge(&format!("gerdt_batch_{name}"), help, "batch", samples);
        }
        server.publish_metrics(metrics, result.map_err(|error| error.to_string()));
    }

    /// Reads the owner's unsettled and recent batches. `height` is the chain's.
    async fn refresh_batches(&mut self, height: Height) -> Result<(), ClientError> {
        let rules = &self.client.get_genesis().parameters;
        let min_height =
            height.saturating_sub(rules.retention_blocks.min(rules.result_retention_blocks));
        let names = self.client.scan_rows::<BatchNames>(&self.owner).await?.value;
        let mut numbers = Vec::from_iter(names.into_iter().map(|(_, number)| number));
        numbers.retain(|number| {
            !self.expired_batches.contains(number)
                && self.batches.get(number).is_none_or(|gauges| gauges.finished_height.is_none())
        });
        let batches = self.client.get_rows::<Batches>(&numbers).await?.value;
        for (number, batch) in numbers.into_iter().zip(batches) {
            let Some(batch) = batch else { continue };
            // Claims stay for `retention_blocks` after their job's settlement, so their absence
            // saves reading every job of every old batch.
            let may_be_recent = self.batches.contains_key(&number)
                || batch.settled_count < batch.spec.job_count
                || batch.created_height >= min_height
                || self.client.has_live_claims(number).await?;
            if may_be_recent {
                self.batches.insert(number, fetch_gauges(&self.client, number, batch).await?);
            } else {
                self.expired_batches.insert(number);
            }
        }
        let expired = self.batches.extract_if(.., |_, batch| {
            batch.finished_height.is_some_and(|height| height < min_height)
        });
        self.expired_batches.extend(expired.map(|(number, _)| number));
        Ok(())
    }
}

async fn fetch_gauges(
    client: &Client,
    number: BatchNumber,
    batch: Batch,
) -> Result<BatchGauges, ClientError> {
    let jobs = client.fetch_job_records(number, &batch).await?;
    let unsettled_count = batch.spec.job_count - batch.settled_count;
    // Before settlement, every job that is still running would count as a missing result.
    let results = match unsettled_count {
        0 => client.count_stored_results(number).await?,
        _ => Default::default(),
    };
    let mut gauges = vec![
        ("jobs", "All jobs of the batch", batch.spec.job_count),
        ("unsettled_jobs", "Jobs that are neither final nor failed", unsettled_count),
        (
            "missing_results",
            "Results of a settled batch that are not stored",
            results.pending_count + results.missing_count,
        ),
    ];
    gauges.extend(JOB_GAUGES.map(|(name, help, is_counted)| {
        (name, help, jobs.iter().filter(|(_, job)| is_counted(&batch.spec, job)).count() as u32)
    }));
    let heights = jobs.iter().filter_map(|(_, job)| Some(job.settlement.as_ref()?.height));
    let finished_height = (unsettled_count + results.pending_count == 0)
        .then(|| heights.fold(batch.created_height, Height::max));
    Ok(BatchGauges { batch_id: batch.spec.name, gauges, finished_height })
}
