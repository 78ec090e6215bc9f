//! Times whole jobs, commitments included, against native builds of the same sources.

use super::programs::{ProgramPair, build_bundled_programs, list_programs};
use super::{Violations, VmBench, compute_median};
use anyhow::{Context as _, Result, ensure};
use cpu_time::ThreadTime;
use gerdt_engine::{JobOutput, LoadedProgram, workloads::DEFAULT_RESULT_BYTES};
use gerdt_vm::{DEFAULT_STRIDE, MAX_SEGMENT_COUNT, MachineConfig, Status};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use std::{
    io::{Seek, Write},
    path::Path,
    process::Command,
    sync::Arc,
};

/// One program's medians over the repeats.
#[derive(Debug, serde::Serialize)]
pub struct ProgramFigures {
    pub name: String,
    pub step_count: u64,
    /// Validation and decoding.
    pub load_ms: f64,
    /// Loading and one job in a process that has never run the program. Its excess over `engine_s` is the warm-up.
    pub first_job_s: f64,
    pub engine_s: f64,
    pub native_s: f64,
    /// The engine's speed as a fraction of native speed.
    pub native_ratio: f64,
    pub worst_native_ratio: f64,
    /// The share of `engine_s` spent on hashes and snapshots.
    pub commitment_percent: f64,
}

struct GuestRun {
    output: JobOutput,
    cpu_s: f64,
    commitment_s: f64,
}

#[derive(serde::Deserialize)]
struct NativeReport {
    payout: u64,
    cpu_s: f64,
}

impl VmBench {
    pub(super) fn compare_programs(
        &self,
        violations: &mut Violations,
    ) -> Result<Vec<ProgramFigures>> {
        // Native processes inherit the affinity, so both sides meet the same contention.
        let mut cpu_set = CpuSet::new();
        cpu_set.set(sched_getcpu());
        sched_setaffinity(None, &cpu_set)?;
        let directory = tempfile::tempdir()?;
        let mut pairs = build_bundled_programs(directory.path())?;
        if let Some(directory) = &self.options.programs {
            pairs.extend(list_programs(directory)?);
        }
        let compare_pair = |(index, pair): (usize, &ProgramPair)| {
            tracing::info!("measuring {} ({} of {})", pair.name, index + 1, pairs.len());
            self.compare_program(pair, violations).with_context(|| format!("program {}", pair.name))
        };
        pairs.iter().enumerate().map(compare_pair).collect()
    }

    fn compare_program(
        &self,
        pair: &ProgramPair,
        violations: &mut Violations,
    ) -> Result<ProgramFigures> {
        let start_time = ThreadTime::now();
        let program = LoadedProgram::load(&pair.elf, self.options.engine)?;
        let load_ms = start_time.elapsed().as_secs_f64() * 1e3;
        let input = self.create_input(self.calibrate_iterations(&program)?);
        let mut runs = Vec::new();
        for _ in 0..self.options.repeats.get() {
            let (guest, (native, result)) =
                (self.run_guest(&program, &input)?, run_native(&pair.native_path, &input)?);
            let is_equal = guest.output.trace.terminal_state.payout == native.payout
                && guest.output.result == result;
            violations.wrong_payouts += usize::from(!is_equal);
            runs.push((guest, native.cpu_s));
        }
        let start_time = ThreadTime::now();
        self.run_guest(&LoadedProgram::load(&pair.elf, self.options.engine)?, &input)?;
        let first_job_s = start_time.elapsed().as_secs_f64();
        let ratios = runs.iter().map(|(guest, native_s)| native_s / guest.cpu_s);
        Ok(ProgramFigures {
            name: pair.name.clone(),
            step_count: runs[0].0.output.cpu.step_count,
            load_ms,
            first_job_s,
            engine_s: compute_median(runs.iter().map(|(guest, _)| guest.cpu_s))?,
            native_s: compute_median(runs.iter().map(|(_, native_s)| *native_s))?,
            native_ratio: compute_median(ratios.clone())?,
            worst_native_ratio: ratios.fold(f64::INFINITY, f64::min),
            commitment_percent: compute_median(
                runs.iter().map(|(guest, _)| 100.0 * guest.commitment_s / guest.cpu_s),
            )?,
        })
    }

    fn create_input(&self, iteration_count: u64) -> Vec<u8> {
        [iteration_count, self.options.seed, DEFAULT_RESULT_BYTES].map(u64::to_le_bytes).concat()
    }

    /// Returns the iteration count at which `program` runs about the requested steps.
    fn calibrate_iterations(&self, program: &Arc<LoadedProgram>) -> Result<u64> {
        let count_steps = |iteration_count| {
            anyhow::Ok(
                self.run_guest(program, &self.create_input(iteration_count))?.output.cpu.step_count,
            )
        };
        let added_steps = count_steps(9)?.saturating_sub(count_steps(1)?);
        let iteration_count = self.options.steps.checked_div(added_steps / 8);
        Ok(iteration_count.context("the step count does not grow with iteration_count")?.max(1))
    }

    fn run_guest(&self, program: &Arc<LoadedProgram>, input: &[u8]) -> Result<GuestRun> {
        let config = MachineConfig {
            step_limit: self
                .options
                .steps
                .saturating_mul(2)
                .max(MAX_SEGMENT_COUNT * DEFAULT_STRIDE),
            memory_bytes: program.get_default_memory_bytes(),
            input: input.to_vec(),
            data: None,
            arguments: Vec::new(),
            dataset: None,
        };
        let start_time = ThreadTime::now();
        let execution = self.create_execution(program, config)?;
        let output = execution.compute_trace(&self.cancellation)?;
        ensure!(output.cpu.status == Status::Halted, "the guest's status is {}", output.cpu.status);
        let [cpu_s, commitment_s] =
            [start_time.elapsed(), execution.get_commitment_time()].map(|time| time.as_secs_f64());
        Ok(GuestRun { output, cpu_s, commitment_s })
    }
}

fn run_native(path: &Path, input: &[u8]) -> Result<(NativeReport, Vec<u8>)> {
    let mut input_file = tempfile::tempfile()?;
    input_file.write_all(input)?;
    input_file.rewind()?;
    let output = Command::new(path).stdin(input_file).output()?;
    ensure!(output.status.success(), "{} failed: {}", path.display(), output.status);
    Ok((serde_json::from_slice(&output.stderr)?, output.stdout))
}
