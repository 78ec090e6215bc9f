//! The traffic that continues while the validator returns.

use super::{RejoinOptions, compute_expected_rows};
use crate::bench::{BenchNetwork, JobOptions, Violations, network::submit_until_decided};
use anyhow::Result;
use futures::{StreamExt, stream::FuturesUnordered};
use gerdt_client::{BatchRequest, Client, Signer};
use gerdt_devnet::Devnet;
use gerdt_engine::workloads::{Kernel, Workload};
use gerdt_jobs_file::JobList;
use gerdt_types::BatchNumber;
use std::{convert::Infallible, time::Duration};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

/// The flood is submitted in batches of one night each.
const JOBS_PER_FLOOD_BATCH: u32 = 40_000;
/// Two submissions keep blocks full while one of them creates its batch.
const CONCURRENT_FLOOD_BATCH_COUNT: usize = 2;
/// The seconds of the steady load that may be unsettled.
const MAX_UNSETTLED_BATCH_COUNT: usize = 60;

#[derive(Default)]
struct Progress {
    added_batches: Vec<BatchNumber>,
    settled_job_count: usize,
}

/// Either a steady load of one batch a second, all of which settle, or a flood that fills every
/// block with jobs that only queue.
pub(super) struct Load {
    client: Client,
    signer: Signer,
    /// The jobs of every batch.
    list: JobList,
    /// For a flood, the jobs to add before the validator returns.
    flood_job_count: Option<u64>,
    progress: watch::Sender<Progress>,
}

impl Load {
    pub fn new(devnet: &Devnet, options: &RejoinOptions) -> Result<Self> {
        let flood_options = JobOptions { job_count: JOBS_PER_FLOOD_BATCH, ..JobOptions::default() };
        Ok(Self {
            client: devnet.create_client()?,
            signer: devnet.load_submitter()?,
            list: match options.missed_jobs {
                Some(_) => flood_options.load_jobs(options.network.seed)?,
                None => create_short_jobs(options)?,
            },
            flood_job_count: options.missed_jobs,
            progress: watch::Sender::default(),
        })
    }

    pub fn get_settled_job_count(&self) -> usize {
        self.progress.borrow().settled_job_count
    }

    /// Waits until the flood has reached its size, or the steady load settles jobs.
    pub async fn wait_for_warm_up(&self) -> Result<()> {
        let is_ready = |progress: &Progress| match self.flood_job_count {
            Some(count) => (progress.added_batches.len() * self.list.jobs.len()) as u64 >= count,
            None => progress.settled_job_count > 0,
        };
        self.progress.subscribe().wait_for(is_ready).await?;
        Ok(())
    }

    pub async fn submit_batches(&self) -> Result<Infallible> {
        let max_batch_count = match self.flood_job_count {
            Some(_) => CONCURRENT_FLOOD_BATCH_COUNT,
            None => MAX_UNSETTLED_BATCH_COUNT,
        };
        let (mut batches, mut timer) = (FuturesUnordered::new(), interval(Duration::from_secs(1)));
        timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            tokio::select! {
                _ = timer.tick(), if batches.len() < max_batch_count => batches.push(self.run_batch()),
                Some(result) = batches.next() => result?,
            }
        }
    }

    /// Checks every batch of the steady load against local execution.
    pub async fn check_batches(
        &self,
        network: &BenchNetwork,
        violations: &mut Violations,
    ) -> Result<()> {
        if self.flood_job_count.is_some() {
            return Ok(());
        }
        let expected_rows = compute_expected_rows(self.list.clone()).await?;
        let numbers = self.progress.borrow().added_batches.clone();
        for number in numbers {
            network.wait_for_batch(number).await?;
            violations.check_batch(network, number, &expected_rows).await?;
        }
        Ok(())
    }

    async fn run_batch(&self) -> Result<()> {
        let name = format!("load-{:016x}", rand::random::<u64>());
        let request = BatchRequest {
            rates: Default::default(),
            event: Some(gerdt_client::EventDeclaration::Event(name.clone())),
            name,
            jobs: self.list.jobs.clone(),
            programs: self.list.programs.clone(),
            verifiers: vec![self.signer.get_account()],
        };
        // The benchmark's own timeout ends the load.
        let number =
            submit_until_decided(&self.client, &self.signer, &request, Duration::MAX).await?;
        self.progress.send_modify(|progress| progress.added_batches.push(number));
        if self.flood_job_count.is_none() {
            self.client.wait_for_batch(number, |_| ()).await?;
            self.progress.send_modify(|progress| progress.settled_job_count += request.jobs.len());
        }
        Ok(())
    }
}

/// Returns jobs that cost a validator the rows and transactions of real ones, and a worker little.
fn create_short_jobs(options: &RejoinOptions) -> Result<JobList> {
    let (kernel, result_bytes) = (Kernel::Montecarlo, options.load_result_bytes);
    let job_options = JobOptions {
        job_count: options.jobs_per_second,
        min_steps: 100_000,
        max_steps: 10_000_000,
        result_bytes,
        ..JobOptions::default()
    };
    let jobs = (0..).zip(job_options.load_jobs(options.network.seed)?.jobs).map(|(seed, job)| {
        let workload = Workload { kernel, steps: job.expected_steps, seed, result_bytes };
        workload.create_job_spec(job.name, job.beneficiary, job.limit)
    });
    Ok(JobList { jobs: jobs.collect(), programs: vec![kernel.get_elf().to_vec()] })
}
