//! The unchallenged jobs that flow beside the disputes (P4).

use super::options::RESULT_BYTES;
use crate::bench::{
    BenchNetwork, Distribution, HeightClock, JobOptions, Violations, phases::measure_phases,
};
use anyhow::Result;
use gerdt_client::ReportRow;
use gerdt_engine::Engine;
use gerdt_formats::JobList;
use gerdt_reference::execute_jobs;
use gerdt_types::BatchNumber;

const JOBS_PER_BATCH: u32 = 8;
/// So short that the ledger, not execution, determines their latency.
const JOB_STEPS: u64 = 1_000_000;

/// The latency of ordinary jobs.
#[derive(Debug, serde::Serialize)]
pub struct OrdinaryFigures {
    pub job_count: usize,
    /// From the certified state in which the verifier may claim to the one that holds its claim.
    pub inclusion_s: Option<Distribution>,
    /// From a job's addition to its settlement.
    pub final_s: Option<Distribution>,
}

/// A small batch that is submitted again and again.
pub struct OrdinaryJobs<'a> {
    network: &'a BenchNetwork,
    list: JobList,
    expected_rows: Vec<ReportRow>,
}

impl<'a> OrdinaryJobs<'a> {
    pub fn generate(network: &'a BenchNetwork, seed: u64) -> Result<Self> {
        let options = JobOptions {
            jobs: None,
            job_count: JOBS_PER_BATCH,
            min_steps: JOB_STEPS,
            max_steps: JOB_STEPS,
            result_bytes: RESULT_BYTES,
        };
        let list = options.load_jobs(seed)?;
        let expected_rows = execute_jobs(&list, Engine::default(), || ())?.rows;
        Ok(Self { network, list, expected_rows })
    }

    /// Submits one batch after another until `is_done` holds for their number.
    pub async fn submit_batches(
        &self,
        is_done: impl Fn(usize) -> bool,
    ) -> Result<Vec<BatchNumber>> {
        let mut batches = Vec::new();
        while !is_done(batches.len()) {
            batches.push(self.network.submit_jobs(self.list.clone()).await?);
        }
        Ok(batches)
    }

    /// Waits for `batches`, adds their violations, and measures their latency.
    pub async fn check_batches(
        &self,
        batches: &[BatchNumber],
        clock: &HeightClock,
        violations: &mut Violations,
    ) -> Result<OrdinaryFigures> {
        let mut jobs = Vec::new();
        for &batch in batches {
            // One expired timeout is enough to fail the run.
            if violations.stuck_jobs == 0 {
                self.network.wait_for_batch(batch).await?;
            }
            violations.check_batch(self.network, batch, &self.expected_rows).await?;
            jobs.extend(
                self.network.client.fetch_jobs(batch).await?.value.into_iter().map(|row| row.1),
            );
        }
        let mut phases = measure_phases(&jobs, clock);
        Ok(OrdinaryFigures {
            job_count: jobs.len(),
            inclusion_s: phases.remove("check"),
            final_s: phases.remove("total"),
        })
    }
}
