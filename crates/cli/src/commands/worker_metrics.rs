//! A worker's Prometheus metrics: its registration, tasks and funds, as the ledger proves them.

use crate::metrics_server::MetricsServer;
use anyhow::Result;
use gerdt_client::files::{load_genesis, read_key};
use gerdt_client::{Client, ClientError, ClientOptions, decode_rows};
use gerdt_types::tables::{Accounts, Table, WorkerStates, Workers};
use gerdt_types::{Account, AccountId, PublicKey, TaskKey, Worker, WorkerState};
use gerdt_validator::Metrics;
use gerdt_worker::{Shortage, WatchStatus, WorkerConfig};
use std::time::Duration;
use tokio::sync::watch;

const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// The most urgent uncovered jobs have a series each.
const MAX_NAMED_JOB_COUNT: usize = 100;

/// A client that is separate from the daemon's, and the worker's public identity.
pub struct WorkerReader {
    pub client: Client,
    pub signer: PublicKey,
    pub account: AccountId,
}

/// The ledger's rows about one worker.
struct WorkerRows {
    account: Account,
    worker: Option<Worker>,
    state: WorkerState,
    tasks: Vec<TaskKey>,
}

impl WorkerReader {
    pub fn new(config: &WorkerConfig) -> Result<Self> {
        let options = ClientOptions {
            retries_refused_reads: true,
            holds_connections: false,
            ..config.create_client_options()?
        };
        let client = Client::new(load_genesis(&config.genesis)?, options)?;
        let signer = read_key(&config.key_file)?.get_public_key();
        Ok(Self { client, signer, account: config.account.unwrap_or(signer) })
    }

    async fn fetch_rows(&self) -> Result<WorkerRows, ClientError> {
        self.client.validate_connection().await?;
        let ranges = vec![
            Accounts::get_prefix_range(&self.account),
            Workers::get_prefix_range(&self.signer),
            WorkerStates::get_prefix_range(&self.signer),
        ];
        let rows = self.client.read_ranges(ranges).await?.value;
        Ok(WorkerRows {
            account: decode_rows::<Accounts>(&rows[0])?.pop().map(|row| row.1).unwrap_or_default(),
            worker: decode_rows::<Workers>(&rows[1])?.pop().map(|row| row.1),
            state: decode_rows::<WorkerStates>(&rows[2])?
                .pop()
                .map(|row| row.1)
                .unwrap_or_default(),
            tasks: self.client.fetch_task_keys(&[self.signer]).await?.concat(),
        })
    }
}

/// Serves metrics in the background if `metrics_address` is set. `status` is that of
/// `gerdt watch`, which takes no leases and so has no registration.
pub async fn start_worker_metrics(
    config: &WorkerConfig,
    status: Option<watch::Receiver<WatchStatus>>,
) -> Result<()> {
    let Some(address) = config.metrics_address else { return Ok(()) };
    let (mut reader, server) = (WorkerReader::new(config)?, MetricsServer::start(address).await?);
    tracing::info!(url = server.url, "serving metrics");
    let config = config.clone();
    tokio::spawn(async move {
        let mut last_rows = None;
        loop {
            // An enrolment may replace the key after the server has started.
            if config.enrolment_key_file.is_some()
                && read_key(&config.key_file).is_ok_and(|key| key.get_public_key() != reader.signer)
            {
                reader = WorkerReader::new(&config).unwrap_or(reader);
            }
            let (rows, mut metrics) = (reader.fetch_rows().await, Metrics::default());
            let is_watch_late =
                status.as_ref().is_some_and(|status| status.borrow().is_disconnected);
            let (is_connected, height) =
                (rows.is_ok() && !is_watch_late, reader.client.get_height());
            let gauges = [
                ("connected", "1 while validators prove the current state", is_connected.into()),
                ("height", "The highest verified height", height),
            ];
            add_gauges(&mut metrics, gauges);
            let readiness = match &rows {
                Err(error) => Err(error.to_string()),
                Ok(_) if status.is_some() => Ok(()),
                Ok(rows) => rows.validate_registration().map_err(str::to_owned),
            };
            last_rows = rows.ok().or(last_rows);
            if let Some(rows) = &last_rows {
                rows.add_task_gauges(&mut metrics);
                rows.add_account_gauges(&mut metrics);
                match &status {
                    Some(status) => add_watch_gauges(&mut metrics, &status.borrow().clone()),
                    None => rows.add_registration_gauges(&mut metrics),
                }
            }
            server.publish_metrics(metrics, readiness);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    });
    Ok(())
}

impl WorkerRows {
    fn validate_registration(&self) -> Result<(), &'static str> {
        match self.worker {
            None => Err("the worker is not registered"),
            Some(Worker { slot_count: 0, .. }) => Err("the worker is draining"),
            Some(_) if self.state.is_excluded => Err("the worker is suspended for a false claim"),
            Some(Worker { is_suspended: true, .. }) => Err("the worker is suspended"),
            Some(_) => Ok(()),
        }
    }

    fn add_task_gauges(&self, metrics: &mut Metrics) {
        let mut samples = ["execute", "move", "supply_state", "store"].map(|kind| (kind.into(), 0));
        for task in &self.tasks {
            let index = match task {
                TaskKey::Execute => 0,
                TaskKey::Play { .. } => 1,
                TaskKey::SupplyState { .. } => 2,
                TaskKey::Store => 3,
            };
            samples[index].1 += 1;
        }
        metrics.add_labelled_gauge("gerdt_worker_tasks", "What the ledger awaits", "kind", samples);
    }

    fn add_account_gauges(&self, metrics: &mut Metrics) {
        let Account { balance, bonded, slashed, penalties, fees_paid, earnings } = self.account;
        let gauges = [
            ("balance_cents", "The account's available funds", balance.0),
            ("bonded_cents", "The account's bonds", bonded.0),
            ("slashed_cents", "The account's lifetime slashed bonds", slashed.0),
            ("penalties_cents", "The account's lifetime lease penalties", penalties.0),
            ("fees_paid_cents", "The account's lifetime transaction fees", fees_paid.0),
            ("earnings_cents", "The account's lifetime earnings", earnings.0),
        ];
        add_gauges(metrics, gauges);
    }

    fn add_registration_gauges(&self, metrics: &mut Metrics) {
        let get_value = |get_field: fn(&Worker) -> u64| self.worker.as_ref().map_or(0, get_field);
        let gauges = [
            (
                "active",
                "1 while it is registered and not suspended",
                get_value(|row| (!row.is_suspended).into()) * u64::from(!self.state.is_excluded),
            ),
            (
                "failed",
                "1 from a late lease or lost claim until its next answer on time",
                self.state.has_failed.into(),
            ),
            ("slots", "Leases that it accepts at a time", get_value(|row| row.slot_count.into())),
            ("used_slots", "Leases that it holds", get_value(|row| row.used_slot_count.into())),
            ("backlog_steps", "Expected steps of its leases", get_value(|row| row.backlog_steps)),
        ];
        add_gauges(metrics, gauges);
    }
}

fn add_watch_gauges(metrics: &mut Metrics, status: &WatchStatus) {
    let WatchStatus { coverage, uncovered_jobs, needed_funds, .. } = status;
    let samples = [
        ("queued", coverage.queued_count),
        ("backlog", coverage.backlog_count),
        ("checked", coverage.checked_count),
        ("challenged", coverage.challenged_count),
        ("replayed", coverage.replayed_count),
        ("confirmed", coverage.confirmed_count),
        ("missed", coverage.missed_count),
        ("unknown", coverage.unknown_count),
        ("contradicted", coverage.contradicted_count),
    ];
    let samples = samples.map(|(state, count)| (state.into(), count as u64));
    metrics.add_labelled_gauge("gerdt_watch_jobs", "The selected jobs", "state", samples);
    let shortages =
        [("cores", Shortage::Cores), ("funds", Shortage::Funds), ("time", Shortage::Time)];
    let samples = shortages.map(|(name, shortage)| {
        (name.into(), uncovered_jobs.values().filter(|job| job.shortage == shortage).count() as u64)
    });
    let help = "The unsettled jobs on which a lie may not be stopped";
    metrics.add_labelled_gauge("gerdt_watch_uncovered_jobs", help, "shortage", samples);
    let mut jobs = Vec::from_iter(uncovered_jobs.iter());
    jobs.sort_by_key(|(_, job)| (!job.has_lie, job.deadline_height));
    let samples = jobs.iter().map(|(id, job)| (id.to_string(), job.deadline_height));
    let (name, help) = ("gerdt_watch_uncovered_deadline_height", "Its window's earliest close");
    metrics.add_labelled_gauge(name, help, "job", samples.take(MAX_NAMED_JOB_COUNT));
    let help = "The balance plus bonds that cover every unsettled job";
    metrics.add_gauge("gerdt_watch_needed_funds_cents", help, needed_funds.0);
}

fn add_gauges<const COUNT: usize>(metrics: &mut Metrics, gauges: [(&str, &str, u64); COUNT]) {
    for (name, help, value) in gauges {
        metrics.add_gauge(&format!("gerdt_worker_{name}"), help, value);
    }
}
