//! `gerdt batch run-local`

use super::{JobsFileArguments, report::print_report};
use crate::{context::Context, progress::Progress};
use anyhow::{Context as _, Result};
use gerdt_client::ReportRow;
use gerdt_engine::{Cancellation, Engine, Execution, JobDefinition, LoadedProgram, SnapshotCache};
use gerdt_formats::JobList;
use gerdt_types::{Amount, JobSpec, JobStatus, hash_program};
use gerdt_vm::Status;
use rayon::prelude::*;
use std::{cmp::Reverse, collections::HashMap, sync::Arc};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    input: JobsFileArguments,
    /// The execution engine, such as `interpreter`; the default is the fastest available
    #[arg(long)]
    engine: Option<Engine>,
}

impl Arguments {
    pub fn run(self, context: &Context) -> Result<()> {
        let JobList { jobs, programs } = self.input.load_jobs()?;
        let engine = self.engine.unwrap_or_default();
        let programs = (programs.iter())
            .map(|elf| Ok((hash_program(elf), LoadedProgram::load(elf, engine)?)))
            .collect::<Result<HashMap<_, _>>>()?;
        // Longest first, so that no core starts a long job while the others finish.
        let mut queue: Vec<_> = jobs.iter().enumerate().collect();
        queue.sort_by_key(|(_, job)| Reverse(job.expected_steps));
        let progress = Progress::new("jobs executed", jobs.len() as u64);
        let mut rows = (queue.into_iter().par_bridge())
            .map(move |(index, job)| {
                let row = execute_job(job, programs[&job.program].clone());
                progress.increment_count();
                Ok((index, row.with_context(|| format!("job {:?}", job.name))?))
            })
            .collect::<Result<Vec<_>>>()?;
        rows.sort_by_key(|(index, _)| *index);
        print_report(context, &rows.into_iter().map(|(_, row)| row).collect::<Vec<_>>())
    }
}

fn execute_job(job: &JobSpec, program: Arc<LoadedProgram>) -> Result<ReportRow> {
    // The outcome does not depend on the stride, and one segment needs no intermediate hashes.
    let definition = JobDefinition {
        program,
        config: job.to_machine_config(),
        data: None,
        stride: job.step_limit,
    };
    let execution = Execution::new(definition, SnapshotCache::new(0).into())?;
    let trace = execution.compute_trace(&Cancellation::default())?.trace;
    let outcome = trace.terminal_state.get_outcome()?;
    Ok(ReportRow {
        job_id: job.name.clone(),
        beneficiary: job.beneficiary.clone(),
        status: if outcome.status == Status::Halted { JobStatus::Final } else { JobStatus::Failed },
        payout: Some(Amount(outcome.payout).min(job.limit)),
        step_count: Some(outcome.step_count),
        result_root: Some(outcome.result_root),
        final_height: None,
        verified: false,
        eliminated_claims: 0,
    })
}
