//! Local execution of a job list: the reference with which settled outcomes are compared.

mod saved_jobs;

pub use saved_jobs::execute_saved_jobs;

use anyhow::{Context as _, Result};
use gerdt_client::ReportRow;
use gerdt_engine::{
    Cancellation, Engine, Execution, JobDefinition, JobOutput, LoadedProgram, SnapshotCache,
};
use gerdt_jobs_file::JobList;
use gerdt_types::{JobSpec, hash_program, settle_outcome};
use gerdt_vm::{JobFiles, MachineVersion};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use std::{cmp::Reverse, collections::HashMap, sync::Arc, time::Duration};

/// The outcomes of a job list and what they cost.
pub struct ReferenceRun {
    /// One row per job, in the order of the list.
    pub rows: Vec<ReportRow>,
    /// The CPU time of one execution of every job, without intermediate commitments.
    pub cpu_time: Duration,
}

/// Executes every job on all cores, calling `on_job_done` after each.
pub fn execute_jobs(
    list: &JobList,
    engine: Engine,
    on_job_done: impl Fn() + Sync,
) -> Result<ReferenceRun> {
    execute_jobs_with_data(list, None, MachineVersion::LATEST, engine, on_job_done)
}

/// Like [`execute_jobs`], for jobs that may name `files`. RV64GC programs run on `version`.
pub fn execute_jobs_with_data(
    list: &JobList,
    files: impl Into<JobFiles>,
    version: MachineVersion,
    engine: Engine,
    on_job_done: impl Fn() + Sync,
) -> Result<ReferenceRun> {
    let programs = (list.programs.iter())
        .map(|elf| Ok((hash_program(elf), LoadedProgram::load_for_version(elf, version, engine)?)))
        .collect::<Result<HashMap<_, _>>>()?;
    let files = files.into();
    // Longest first, so that no core starts a long job while the others finish.
    let mut queue: Vec<_> = list.jobs.iter().enumerate().collect();
    queue.sort_by_key(|(_, job)| Reverse(job.expected_steps));
    let mut runs = (queue.into_iter().par_bridge())
        .map(|(index, job)| {
            let start_time = read_thread_cpu_time();
            let row = execute_job(job, programs[&job.program].clone(), files.clone());
            let cpu_time = read_thread_cpu_time() - start_time;
            on_job_done();
            Ok((index, row.with_context(|| format!("job {:?}", job.name))?, cpu_time))
        })
        .collect::<Result<Vec<_>>>()?;
    runs.sort_by_key(|(index, ..)| *index);
    let cpu_time = runs.iter().map(|(.., cpu_time)| cpu_time).sum();
    Ok(ReferenceRun { rows: runs.into_iter().map(|(_, row, _)| row).collect(), cpu_time })
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// Runs `job` to its end, without intermediate commitments.
pub fn compute_output(
    job: &JobSpec,
    program: Arc<LoadedProgram>,
    files: impl Into<JobFiles>,
    cancellation: &Cancellation,
) -> Result<JobOutput> {
    let JobFiles { data, dataset } = files.into();
    // The outcome does not depend on the stride, and one segment needs no intermediate hashes.
    let definition = JobDefinition {
        program,
        config: job.to_machine_config(),
        data,
        stride: job.step_limit,
        dataset,
    };
    let execution = Execution::new(definition, SnapshotCache::new(0).into())?;
    Ok(execution.compute_trace(cancellation)?)
}

fn execute_job(job: &JobSpec, program: Arc<LoadedProgram>, files: JobFiles) -> Result<ReportRow> {
    let trace = compute_output(job, program, files, &Cancellation::default())?.trace;
    let outcome = trace.terminal_state.get_outcome()?;
    let (status, payout) = settle_outcome(&outcome, job.limit);
    let uncapped_payout = outcome.get_payout();
    Ok(ReportRow {
        job_id: job.name.clone(),
        beneficiary: job.beneficiary.clone(),
        status,
        payout: Some(payout),
        step_count: Some(outcome.step_count),
        result_root: Some(outcome.result_root),
        final_height: None,
        verified: false,
        eliminated_claims: 0,
        executions: None,
        capped: uncapped_payout.is_ok_and(|minor_units| minor_units > payout.0),
        failure: uncapped_payout.err().map(|failure| failure.to_string()),
    })
}
