//! Measures how fast a batch's programs run (C9). See `journal/declared-rates.md`.

use cpu_time::ThreadTime;
use gerdt_engine::{
    Cancellation, Engine, EngineError, Execution, JobDefinition, JobOutput, LoadedProgram,
    SnapshotCache,
};
use gerdt_jobs_file::JobList;
use gerdt_types::{Hash, JobSpec, Parameters, hash_program};
use gerdt_vm::{
    DEFAULT_STRIDE, FETCH_STEPS, JobFiles, MachineConfig, Status, TerminalState, compute_stride,
};
use rayon::prelude::*;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// The jobs that are measured, shared among the programs. Each program's longest job is added.
const MEASURED_JOB_COUNT: usize = 3;
/// The runs of a measured job. The first ones warm up the translator.
const MIN_RUN_COUNT: u32 = 3;
/// The share of the measured rate that a batch declares.
const DECLARED_RATE_SHARE: f64 = 0.9;
/// The CPU time of the last run of a job. Within this range, it is a share of the job's own time.
const MIN_RUN_TIME: Duration = Duration::from_millis(150);
pub(crate) const MAX_RUN_TIME: Duration = Duration::from_secs(2);
const RUN_TIME_SHARE: f64 = 0.005;
/// A job that has ended is declared for at most this multiple of its time, or at the default rate.
/// Its fixed costs would otherwise be multiplied by a generous `step_limit`.
const MAX_OVERSTATEMENT_FACTOR: f64 = 16.0;

/// The speed of one program on this machine, in steps per second.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ProgramSpeed {
    /// What a batch declares. It includes a safety margin.
    pub declared_rate: u64,
    /// That of the slowest sampled job, without a margin.
    pub min_rate: u64,
}

/// The start of a job, or all of it.
pub(crate) struct TimedRun {
    pub state: TerminalState,
    pub has_ended: bool,
    pub standard_error: Vec<u8>,
    cpu_time: Duration,
    /// The steps that have waited for the dataset, which took no time here.
    fetch_steps: u64,
}

/// Executes a sample of each program's jobs for up to a few seconds.
pub fn measure_programs(
    list: &JobList,
    files: &JobFiles,
    parameters: &Parameters,
) -> Result<BTreeMap<Hash, ProgramSpeed>, EngineError> {
    let default_rate = parameters.compute_default_rate() as f64;
    let measure_program = |elf: &Vec<u8>| {
        let (hash, program) = (hash_program(elf), LoadedProgram::load(elf, Engine::default())?);
        let jobs = Vec::from_iter(list.jobs.iter().filter(|job| job.program == hash));
        let longest = jobs.iter().copied().max_by_key(|job| job.get_run_steps());
        let sample = select_sample(&jobs, MEASURED_JOB_COUNT / list.programs.len(), longest);
        let runs = sample.into_par_iter().map(|job| {
            let run_steps = job.get_run_steps() as f64;
            let run_time_s = (RUN_TIME_SHARE * run_steps / default_rate)
                .clamp(MIN_RUN_TIME.as_secs_f64(), MAX_RUN_TIME.as_secs_f64());
            Ok((
                run_steps,
                execute_prefix(
                    &program,
                    job,
                    files,
                    Duration::from_secs_f64(run_time_s),
                    MIN_RUN_COUNT,
                )?,
            ))
        });
        let runs = runs.collect::<Result<Vec<_>, EngineError>>()?;
        Ok((hash, summarize_runs(&runs, default_rate)))
    };
    list.programs.par_iter().map(measure_program).collect()
}

/// Returns the rates that a batch of `list` declares: `rate` if it is given, or else measured ones.
/// It declares none from a host that can only interpret, which says nothing about the workers.
pub fn choose_rates(
    list: &JobList,
    files: &JobFiles,
    parameters: &Parameters,
    rate: Option<u64>,
) -> Result<BTreeMap<Hash, u64>, EngineError> {
    Ok(match rate {
        Some(rate) => list.programs.iter().map(|elf| (hash_program(elf), rate)).collect(),
        None if Engine::default() == Engine::Interpreter => BTreeMap::new(),
        None => (measure_programs(list, files, parameters)?.into_iter())
            .map(|(program, speed)| (program, speed.declared_rate))
            .collect(),
    })
}

/// `runs` holds each job's `run_steps`, by which its rate is weighted.
fn summarize_runs(runs: &[(f64, TimedRun)], default_rate: f64) -> ProgramSpeed {
    let (mut total_steps, mut total_s, mut min_rate) = (0.0, 0.0, f64::MAX);
    for (run_steps, run) in runs {
        // A worker has to fetch the dataset, for which the protocol allows the default rate.
        let cpu_s = run.cpu_time.as_secs_f64().max(1e-6) + run.fetch_steps as f64 / default_rate;
        let rate = run.state.step_count as f64 / cpu_s;
        let floor = match run.has_ended {
            true => default_rate.min(run_steps / (MAX_OVERSTATEMENT_FACTOR * cpu_s)),
            false => 0.0,
        };
        total_steps += run_steps;
        total_s += run_steps / (DECLARED_RATE_SHARE * rate).max(floor);
        min_rate = min_rate.min(rate);
    }
    let declared_rate = ((total_steps / total_s).round() as u64).max(1);
    ProgramSpeed { declared_rate, min_rate: (min_rate as u64).max(1) }
}

/// Returns up to `count` of `jobs` at even distances, and `special_job`.
pub(crate) fn select_sample<'a>(
    jobs: &[&'a JobSpec],
    count: usize,
    special_job: Option<&'a JobSpec>,
) -> Vec<&'a JobSpec> {
    let distance = jobs.len().div_ceil(count.max(1)).max(1);
    let mut sample = Vec::from_iter(jobs.iter().copied().step_by(distance));
    sample.extend(special_job.filter(|job| !sample.contains(job)));
    sample
}

/// Executes `job` under growing step limits, until it ends or one run nears `run_time`. The
/// earlier runs warm up the translator, as a worker's earlier jobs do.
pub(crate) fn execute_prefix(
    program: &Arc<LoadedProgram>,
    job: &JobSpec,
    files: &JobFiles,
    run_time: Duration,
    min_run_count: u32,
) -> Result<TimedRun, EngineError> {
    const FIRST_STEP_LIMIT: u64 = 1 << 20;
    const MAX_GROWTH_FACTOR: f64 = 16.0;
    let (mut step_limit, mut run_count) = (job.step_limit.min(FIRST_STEP_LIMIT), 0);
    loop {
        let config = MachineConfig { step_limit, ..job.to_machine_config() };
        let stride = compute_stride(job.step_limit, DEFAULT_STRIDE);
        let JobFiles { data, dataset } = files.clone();
        let definition = JobDefinition { program: program.clone(), config, data, dataset, stride };
        let execution = Execution::new(definition, SnapshotCache::new(0).into())?;
        let start_time = ThreadTime::now();
        let JobOutput { trace, standard_error, cpu, .. } =
            execution.compute_trace(&Cancellation::default())?;
        let (state, fetch_steps) = (trace.terminal_state, cpu.count_fetch_steps());
        let cpu_time = start_time.elapsed();
        let has_ended = state.status != Status::StepLimit || step_limit == job.step_limit;
        let growth_factor = run_time.div_duration_f64(cpu_time);
        run_count += 1;
        if run_count >= min_run_count && (has_ended || growth_factor < 2.0) {
            return Ok(TimedRun { state, has_ended, standard_error, cpu_time, fetch_steps });
        }
        let next_limit =
            (step_limit - fetch_steps) as f64 * growth_factor.clamp(1.0, MAX_GROWTH_FACTOR);
        let next_fetch_steps = 2 * fetch_steps.next_multiple_of(FETCH_STEPS);
        step_limit = job.step_limit.min(next_limit as u64 + next_fetch_steps);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_vm::Hash;

    const DEFAULT_RATE: f64 = 5e8;

    fn create_run(run_steps: f64, step_count: u64, cpu_s: f64, has_ended: bool) -> (f64, TimedRun) {
        let (result_root, machine_hash) = (Hash([0; 32]), Hash([0; 32]));
        let (status, payout, result_bytes) = (Status::Halted, 0, 0);
        let state =
            TerminalState { status, step_count, payout, result_root, result_bytes, machine_hash };
        let (cpu_time, fetch_steps) = (Duration::from_secs_f64(cpu_s), 0);
        (
            run_steps,
            TimedRun { state, has_ended, standard_error: Vec::new(), cpu_time, fetch_steps },
        )
    }

    #[test]
    fn a_fetch_counts_at_the_default_rate() {
        let mut run = create_run(1e9, 1_000_000_000, 0.001, true);
        run.1.fetch_steps = 999_500_000;
        assert_eq!(summarize_runs(&[run], DEFAULT_RATE).min_rate, 500_000_000);
    }

    #[test]
    fn a_rate_follows_the_long_jobs_and_not_the_fixed_cost_of_a_tiny_one() {
        for (runs, expected) in [
            (vec![create_run(1e12, 10_000_000, 1.0, false)], 9_000_000),
            (vec![create_run(1e12, 5_000_000_000, 1.0, false)], 4_500_000_000),
            (vec![create_run(2e6, 1_000_000, 0.1, true)], 9_000_000),
            (vec![create_run(5e8, 700, 0.0002, true)], 500_000_000),
            (
                vec![create_run(1e12, 1_000_000, 1.0, false), create_run(1.0, 1, 0.001, true)],
                900_000,
            ),
        ] {
            assert_eq!(summarize_runs(&runs, DEFAULT_RATE).declared_rate, expected);
        }
    }
}
