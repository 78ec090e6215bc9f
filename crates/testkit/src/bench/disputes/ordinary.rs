//! The unchallenged jobs that flow beside the disputes (P4).
//!
//! They arrive open-loop: each is sent at a time that was drawn in advance, however many earlier
//! ones are still waiting, and its latency counts from that time.

use super::options::RESULT_BYTES;
use crate::bench::{
    BenchNetwork, Distribution, HeightClock, JobOptions, Violations, phases::measure_phases,
};
use anyhow::Result;
use futures::future::try_join_all;
use gerdt_client::{Client, ReportRow, Signer, WriteError};
use gerdt_engine::Engine;
use gerdt_jobs_file::JobList;
use gerdt_reference::execute_jobs;
use gerdt_types::limits::MAX_BATCH_JOB_COUNT;
use gerdt_types::{Action, Amount, BatchNumber, BatchSpec, Job, JobSpec};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::ops::{Range, RangeBounds};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

/// The jobs repeat this many specifications under different names.
const TEMPLATE_COUNT: u32 = 8;
/// So short that the ledger, not execution, determines their latency.
const JOB_STEPS: u64 = 1_000_000;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The latency of ordinary jobs.
#[derive(Debug, serde::Serialize)]
pub struct OrdinaryFigures {
    pub job_count: usize,
    /// From a job's arrival to the certified state that holds it.
    pub admission_s: Option<Distribution>,
    /// From the certified state in which the verifier may claim to the one that holds its claim.
    pub inclusion_s: Option<Distribution>,
    /// From a job's arrival to the certified state in which it is settled.
    pub final_s: Option<Distribution>,
    /// The parts of that after the admission.
    pub phases_s: BTreeMap<&'static str, Distribution>,
}

/// An open batch of the submitter, to which each arrival adds one job.
pub struct OrdinaryJobs<'a> {
    network: &'a BenchNetwork,
    clock: &'a HeightClock,
    /// Its choice of validators is independent of the attack's.
    client: Client,
    batch: BatchNumber,
    templates: Vec<(JobSpec, ReportRow)>,
    jobs_per_second: f64,
    rng: ChaCha8Rng,
    /// On `clock`, by job index.
    arrival_times_s: Vec<f64>,
}

impl<'a> OrdinaryJobs<'a> {
    pub async fn create_batch(
        network: &'a BenchNetwork,
        clock: &'a HeightClock,
        jobs_per_second: u32,
        seed: u64,
    ) -> Result<Self> {
        let options = JobOptions {
            jobs: None,
            job_count: TEMPLATE_COUNT,
            min_steps: JOB_STEPS,
            max_steps: JOB_STEPS,
            result_bytes: RESULT_BYTES,
        };
        let list = options.load_jobs(seed)?;
        let expected_rows = execute_jobs(&list, Engine::default(), || ())?.rows;
        let (client, submitter) = (network.devnet.create_client()?, &network.submitter);
        let JobList { jobs, programs } = list;
        try_join_all(programs.iter().map(|elf| client.upload_program(submitter, elf))).await?;
        let name = format!("ordinary-{:016x}", rand::random::<u64>());
        let max_limit = jobs.iter().map(|job| job.limit).max().unwrap_or_default();
        let spec = BatchSpec {
            name: name.clone(),
            machine_version: gerdt_vm::MACHINE_VERSION,
            job_count: MAX_BATCH_JOB_COUNT,
            total_limit: Amount(max_limit.0 * u64::from(MAX_BATCH_JOB_COUNT)),
            jobs_digest: gerdt_types::hash_jobs(&jobs),
            verifiers: vec![submitter.get_account()],
        };
        client.submit_action(submitter, Action::CreateBatch(spec)).await?;
        Ok(Self {
            network,
            clock,
            batch: client.find_batch(submitter.get_account(), &name).await?,
            client,
            templates: jobs.into_iter().zip(expected_rows).collect(),
            jobs_per_second: jobs_per_second.into(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            arrival_times_s: Vec::new(),
        })
    }

    /// Sends jobs as a Poisson process until `is_done` holds for their number, and waits until they
    /// are settled or timed out. Returns the times of their arrivals.
    pub async fn run_phase(&mut self, is_done: impl Fn(usize) -> bool) -> Result<Range<f64>> {
        let (start, start_s) = (Instant::now(), self.clock.get_elapsed_s());
        let (mut submissions, mut offset_s) = (JoinSet::new(), 0.0);
        while !is_done(submissions.len()) {
            let index = self.arrival_times_s.len();
            let job =
                JobSpec { name: format_job_name(index), ..self.get_template(index).0.clone() };
            let action =
                Action::AddJobs { batch: self.batch, first_index: index as u32, jobs: vec![job] };
            self.arrival_times_s.push(start_s + offset_s);
            let (client, signer) = (self.client.clone(), self.network.submitter.clone());
            submissions.spawn(submit_until_proven(client, signer, action));
            offset_s -= (1.0 - self.rng.random::<f64>()).ln() / self.jobs_per_second;
            sleep_until(start + Duration::from_secs_f64(offset_s)).await;
        }
        let settlement = async {
            while let Some(result) = submissions.join_next().await {
                result??;
            }
            let job_count = self.arrival_times_s.len() as u32;
            while self.client.fetch_batch(self.batch).await?.settled_count < job_count {
                sleep(POLL_INTERVAL).await;
            }
            anyhow::Ok(())
        };
        // After a timeout, the check counts the remaining jobs as stuck.
        tokio::time::timeout(self.network.timeout, settlement).await.ok().transpose()?;
        Ok(start_s..start_s + offset_s)
    }

    /// Closes the batch, adds its violations, and returns its jobs with their arrival times.
    pub async fn check_jobs(&self, violations: &mut Violations) -> Result<Vec<(f64, Job)>> {
        self.network.client.cancel_batch(&self.network.submitter, self.batch).await?;
        let expected_rows = Vec::from_iter((0..self.arrival_times_s.len()).map(|index| {
            ReportRow { job_id: format_job_name(index), ..self.get_template(index).1.clone() }
        }));
        violations.check_batch(self.network, self.batch, &expected_rows).await?;
        let rows = self.network.client.fetch_jobs(self.batch).await?.value.into_iter();
        Ok(self.arrival_times_s.iter().copied().zip(rows.map(|(_, job)| job)).collect())
    }

    fn get_template(&self, index: usize) -> &(JobSpec, ReportRow) {
        &self.templates[index % self.templates.len()]
    }
}

impl OrdinaryFigures {
    /// Measures those of `jobs` that arrived during `times_s`.
    pub fn measure(
        jobs: &[(f64, Job)],
        times_s: impl RangeBounds<f64>,
        clock: &HeightClock,
    ) -> Self {
        let jobs = jobs.iter().filter(|(arrival_s, _)| times_s.contains(arrival_s));
        let measure_latency = |get_height: fn(&Job) -> Option<u64>| {
            Distribution::from_samples(jobs.clone().filter_map(|(arrival_s, job)| {
                Some(clock.get_time_s(get_height(job)?) - arrival_s)
            }))
        };
        let records = Vec::from_iter(jobs.clone().map(|(_, job)| job.clone()));
        let phases_s = measure_phases(&records, clock);
        Self {
            job_count: records.len(),
            admission_s: measure_latency(|job| Some(job.added_height)),
            inclusion_s: phases_s.get("check").copied(),
            final_s: measure_latency(|job| Some(job.settlement.as_ref()?.height)),
            phases_s,
        }
    }

    /// Returns by how much each percentile of `final_s` exceeds the median of `calm`. An outlier in
    /// the calm phase therefore hides no delay.
    pub fn compute_delay_s(&self, calm: &Self) -> Option<Distribution> {
        let (own, calm) = self.final_s.zip(calm.final_s)?;
        Some(Distribution {
            p50: own.p50 - calm.p50,
            p99: own.p99 - calm.p50,
            max: own.max - calm.p50,
        })
    }
}

fn format_job_name(index: usize) -> String {
    format!("job-{index}")
}

/// Repeats one transaction while its outcome is unknown.
async fn submit_until_proven(client: Client, signer: Signer, action: Action) -> Result<()> {
    let transactions = [client.sign_action(&signer, action)];
    loop {
        match client.submit_transactions(&transactions).await.remove(0) {
            Err(WriteError::Unknown(cause)) => tracing::info!("submitting a job again: {cause}"),
            outcome => return Ok(outcome.map(drop)?),
        }
        sleep(POLL_INTERVAL).await;
    }
}
