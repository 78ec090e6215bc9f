//! The right outcomes of a benchmark's jobs, and the CPU time that sets its floor.

use super::BenchNetwork;
use anyhow::{Context, Result, ensure};
use gerdt_client::ReportRow;
use gerdt_engine::Engine;
use gerdt_jobs_file::JobList;
use gerdt_reference::{ReferenceRun, execute_jobs};
use std::{
    num::NonZeroU64,
    path::{Path, PathBuf},
    time::Duration,
};
use tracing::{info, warn};

const FLOOR_SAMPLE_COUNT: usize = 500;

/// Replaces the local execution of every job.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ReferenceOptions {
    /// Take the right outcomes from this output of `batch run-local --json`. Without --work-cpu,
    /// the floor is then estimated from a sample of the jobs
    #[arg(long, value_name = "FILE")]
    pub expected: Option<PathBuf>,
    /// The CPU time of `batch run-local` on the workers' machines, for the floor [default: the
    /// time on this machine]
    #[arg(long, value_name = "SECONDS", requires_all = ["network", "expected"])]
    pub work_cpu: Option<NonZeroU64>,
}

impl ReferenceOptions {
    /// Runs at most `thread_count` jobs at a time. Cores share caches and execution units, so more
    /// threads than the workers have would raise the CPU time, and the floor with it.
    pub async fn create_run(&self, list: &JobList, thread_count: usize) -> Result<ReferenceRun> {
        if let Some((path, cpu_s)) = self.expected.as_ref().zip(self.work_cpu) {
            let rows = read_expected_rows(path, list)?;
            return Ok(ReferenceRun { rows, cpu_time: Duration::from_secs(cpu_s.get()) });
        }
        let (list, expected_path) = (list.clone(), self.expected.clone());
        let thread_count = thread_count.clamp(1, std::thread::available_parallelism()?.get());
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
        tokio::task::spawn_blocking(move || pool.install(|| create_reference(list, expected_path)))
            .await?
    }

    pub fn warn_of_remote_workers(&self, network: &BenchNetwork) {
        if self.work_cpu.is_none() && !network.has_local_workers() {
            warn!("the floor is measured on this machine, not on the workers'; pass --work-cpu");
        }
    }
}

/// Executes every job, or with `expected_path` only a sample that is stratified by length.
pub(super) fn create_reference(
    mut list: JobList,
    expected_path: Option<PathBuf>,
) -> Result<ReferenceRun> {
    let Some(path) = expected_path else {
        info!("executing {} jobs locally", list.jobs.len());
        return execute_jobs(&list, Engine::default(), || ());
    };
    let rows = read_expected_rows(&path, &list)?;
    let sum_steps =
        |list: &JobList| list.jobs.iter().map(|job| job.expected_steps as f64).sum::<f64>();
    let (total_steps, stride) = (sum_steps(&list), list.jobs.len().div_ceil(FLOOR_SAMPLE_COUNT));
    list.jobs.sort_by_key(|job| (job.program, job.expected_steps));
    list.jobs = list.jobs.into_iter().skip(stride / 2).step_by(stride).collect();
    let sample_time = execute_jobs(&list, Engine::default(), || ())?.cpu_time;
    Ok(ReferenceRun { rows, cpu_time: sample_time.mul_f64(total_steps / sum_steps(&list)) })
}

fn read_expected_rows(path: &Path, list: &JobList) -> Result<Vec<ReportRow>> {
    let read_rows = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
    let rows: Vec<_> = read_rows().with_context(|| path.display().to_string())?;
    ensure!(
        rows.len() == list.jobs.len(),
        "{} has {} outcomes, but there are {} jobs",
        path.display(),
        rows.len(),
        list.jobs.len()
    );
    Ok(rows)
}
