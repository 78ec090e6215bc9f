//! Settles and pays every owner's batch, and measures the waits against the floor.

use super::faults::FaultSchedule;
use super::floor::{Arrival, compute_floor_s};
use super::owners::{OwnerBatch, prepare_accounts, split_jobs};
use crate::bench::phases::{measure_phases, write_timeline};
use crate::bench::results::{StorageFigures, measure_storage};
use crate::bench::{BenchNetwork, BenchReport, Distribution, HeightClock, RoleUsage, Violations};
use anyhow::{Result, ensure};
use futures::future::try_join_all;
use gerdt_client::{Signer, files::load_config};
use gerdt_devnet::{LOCAL_HOST, NodeRole};
use gerdt_jobs_file::JobList;
use gerdt_reference::ReferenceRun;
use gerdt_types::{BatchNumber, Hash};
use gerdt_worker::WorkerConfig;
use std::{
    collections::BTreeMap,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    time::Duration,
};
use tracing::info;

/// The last owner arrives after this fraction of a calm night's floor.
const ARRIVAL_SPAN_FRACTION: f64 = 0.5;
const POOLS: [NodeRole; 2] = [NodeRole::Executor, NodeRole::Watcher];

pub struct Night<'a> {
    pub network: &'a BenchNetwork,
    /// The name of each owner's batch.
    pub name: String,
    pub seed: u64,
    pub owner_count: usize,
    pub list: &'a JobList,
    pub reference: &'a ReferenceRun,
    pub schedule: &'a FaultSchedule,
    pub timeline: Option<&'a Path>,
}

/// The measurements of one night.
#[derive(Debug, serde::Serialize)]
pub struct NightFigures {
    /// The time that the slower pool needs for all the work on its live honest cores, from each
    /// owner's arrival on, and at least for the longest job.
    pub floor_s: f64,
    /// `elapsed_s` over `floor_s`.
    pub floor_ratio: f64,
    /// The time from the arrival of a job's owner until the job is final.
    pub job_wait_s: Option<Distribution>,
    pub job_count: usize,
    pub disputed_job_count: usize,
    /// The CPU time of one execution of every job.
    pub work_cpu_s: f64,
    /// By pool, its honest cores before any fault.
    pub honest_core_counts: BTreeMap<NodeRole, usize>,
    pub block_interval_s: f64,
    pub max_block_gap_s: f64,
    /// The time that jobs spent in each phase.
    pub phases_s: BTreeMap<&'static str, Distribution>,
    pub storage: StorageFigures,
    /// It omits the workers that were preempted.
    pub usage: BTreeMap<NodeRole, RoleUsage>,
    /// Largest first. The last arrives behind the backlog.
    pub owners: Vec<OwnerFigures>,
}

/// One owner's night.
#[derive(Debug, serde::Serialize)]
pub struct OwnerFigures {
    pub job_count: usize,
    pub arrival_s: f64,
    /// The time from its arrival to its payment file.
    pub wait_s: f64,
    /// What its plan has projected for the last final payout.
    pub planned_s: Option<f64>,
    /// The parts of `wait_s` that its submission and its export took.
    pub submission_s: f64,
    pub export_s: f64,
    pub longest_job_s: f64,
}

struct PaidBatch {
    number: BatchNumber,
    payment_path: Option<PathBuf>,
    figures: OwnerFigures,
}

impl Night<'_> {
    pub async fn settle_batches(&self) -> Result<BenchReport<NightFigures>> {
        let Self { network, list, reference, .. } = *self;
        let thread_counts = self.read_thread_counts()?;
        let count_cores = |pool, time_s| {
            let stopped_names = self.schedule.list_stopped_nodes(time_s);
            let workers = self.schedule.list_honest_workers().iter().zip(&thread_counts);
            workers
                .filter(|(node, _)| node.role == pool && !stopped_names.contains(&*node.name))
                .map(|(_, thread_count)| thread_count)
                .sum()
        };
        let honest_core_counts = BTreeMap::from(POOLS.map(|pool| (pool, count_cores(pool, 0))));
        let min_core_count: usize = honest_core_counts.values().copied().min().unwrap_or(0);
        ensure!(min_core_count > 0, "the network needs an honest executor and an honest watcher");
        let work_cpu_s = reference.cpu_time.as_secs_f64();
        let arrival_span_s = ARRIVAL_SPAN_FRACTION * work_cpu_s / min_core_count as f64;
        let batches =
            split_jobs(list, reference, self.owner_count, arrival_span_s, (self.seed, &self.name))?;
        let signers = prepare_accounts(network, &batches).await?;
        let rates = network.choose_rates(list)?;

        // It owns the workers that it restarts, which must still store their results after the night.
        let mut injector_devnet = network.devnet.reopen()?;
        let clock = HeightClock::start(network.devnet.create_client()?);
        let mut fault_start_s = 0.0;
        let faults = async {
            let owner = network.submitter.get_account();
            super::wait_for_creation(&network.client, owner, &self.name).await;
            fault_start_s = clock.get_elapsed_s();
            self.schedule.inject_faults(&mut injector_devnet, LOCAL_HOST).await
        };
        let owners = (signers.iter().zip(&batches))
            .map(|(signer, batch)| self.settle_batch(signer, batch, &rates, &clock));
        let paid_batches = tokio::select! {
            result = try_join_all(owners) => result?,
            Err(error) = faults => return Err(error),
        };
        let (elapsed_s, block_interval_s) = (clock.get_elapsed_s(), clock.get_block_interval_s());
        let (max_block_gap_s, usage) = (clock.get_max_gap_s(), network.read_resource_usage());
        let arrivals = Vec::from_iter(batches.iter().map(|batch| Arrival {
            time_s: batch.arrival_s,
            work_s: batch.work_s,
            longest_job_s: batch.longest_job_s,
        }));
        let compute_pool_floor_s = |pool| {
            compute_floor_s(&arrivals, |time_s| {
                count_cores(pool, time_s.saturating_sub(fault_start_s.round() as u32))
            })
        };
        let floor_s = POOLS.map(compute_pool_floor_s).into_iter().fold(0.0, f64::max);
        let owners = Vec::from_iter(paid_batches.iter().map(|paid| &paid.figures));
        info!(elapsed_s, floor_s, block_interval_s, ?owners, "checking the payments and results");

        let (mut violations, mut jobs, mut waits_s) =
            (Violations::default(), Vec::new(), Vec::new());
        for (paid, batch) in paid_batches.iter().zip(&batches) {
            violations.check_batch(network, paid.number, &batch.expected_rows).await?;
            violations.check_payment_file(paid.payment_path.as_deref(), &batch.expected_rows)?;
            for (_, job) in network.client.fetch_jobs(paid.number).await?.value {
                let final_s =
                    job.settlement.as_ref().map(|settled| clock.get_time_s(settled.height));
                waits_s.extend(final_s.map(|final_s| final_s - batch.arrival_s));
                jobs.push(job);
            }
        }
        if let Some(path) = self.timeline {
            write_timeline(path, &jobs, &clock)?;
        }
        info!(?violations, "checked the payments and bonds");
        let numbers = Vec::from_iter(paid_batches.iter().map(|paid| paid.number));
        let storage = measure_storage(network, &numbers, &clock, &violations).await?;
        violations.check_results(&storage.counts);
        let figures = NightFigures {
            floor_s,
            floor_ratio: elapsed_s / floor_s,
            job_wait_s: Distribution::from_samples(waits_s),
            job_count: jobs.len(),
            disputed_job_count: (jobs.iter())
                .filter(|job| job.first_challenge_height.is_some())
                .count(),
            work_cpu_s,
            honest_core_counts,
            block_interval_s,
            max_block_gap_s,
            phases_s: measure_phases(&jobs, &clock),
            storage,
            usage,
            owners: paid_batches.into_iter().map(|paid| paid.figures).collect(),
        };
        Ok(BenchReport { violations, elapsed_s, figures })
    }

    /// Returns the threads of each of the schedule's honest workers.
    fn read_thread_counts(&self) -> Result<Vec<usize>> {
        let workers = self.schedule.list_honest_workers().iter();
        let configs = workers.map(|node| load_config::<WorkerConfig>(&node.get_config_path()));
        configs.map(|config| Ok(config?.thread_count.map_or(1, NonZeroUsize::get))).collect()
    }

    async fn settle_batch(
        &self,
        signer: &Signer,
        batch: &OwnerBatch,
        rates: &BTreeMap<Hash, u64>,
        clock: &HeightClock,
    ) -> Result<PaidBatch> {
        let (network, arrival_s) = (self.network, batch.arrival_s);
        let request = network.create_request(self.name.clone(), batch.list.clone(), rates.clone());
        let delay_s = (arrival_s - clock.get_elapsed_s()).max(0.0);
        tokio::time::sleep(Duration::from_secs_f64(delay_s)).await;
        let paid = network.settle_request(signer, request, clock).await?;
        let figures = OwnerFigures {
            job_count: batch.list.jobs.len(),
            arrival_s,
            wait_s: paid.paid_s - arrival_s,
            planned_s: paid.planned_s,
            submission_s: paid.submitted_s - arrival_s,
            export_s: paid.paid_s - paid.settled_s,
            longest_job_s: batch.longest_job_s,
        };
        Ok(PaidBatch { number: paid.number, payment_path: paid.payment_path, figures })
    }
}
