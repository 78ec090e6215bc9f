//! `gerdt bench vm`: the engine beside native code, a job's fixed cost, and the defender's CPU time.
//!
//! Everything runs on one thread and is measured in CPU time.

mod defender;
mod programs;
mod speed;

use super::{BenchReport, Distribution, Violations};
use anyhow::{Context as _, Result};
use cpu_time::ThreadTime;
use gerdt_engine::workloads::{Kernel, Workload};
use gerdt_engine::{Cancellation, Engine, Execution, JobDefinition, LoadedProgram, SnapshotCache};
use gerdt_vm::{DEFAULT_STRIDE, MachineConfig, compute_stride};
use std::{num::NonZeroU32, path::PathBuf, sync::Arc, time::Instant};

pub use defender::DefenderFigures;
pub use speed::ProgramFigures;

#[derive(Clone, Debug, clap::Args)]
pub struct VmOptions {
    /// The engine to measure: translator or interpreter [default: the fastest available]
    #[arg(long, default_value_t, hide_default_value = true)]
    pub engine: Engine,
    /// Also measure each NAME.elf or NAME.VARIANT.elf of this directory beside its native build NAME
    #[arg(long, value_name = "DIRECTORY")]
    pub programs: Option<PathBuf>,
    /// Approximate steps of each timed run; 0 skips the comparison with native code
    #[arg(long, default_value_t = 1_000_000_000)]
    pub steps: u64,
    /// Alternating runs of the engine and of native code, per program
    #[arg(long, default_value = "3")]
    pub repeats: NonZeroU32,
    /// Challengers of one job, each with a lie at its own step
    #[arg(long, default_value_t = 500)]
    pub sybils: u32,
    /// The disputed job's kernel: stencil, montecarlo, scatter or inundation
    #[arg(long, default_value_t, value_name = "KERNEL")]
    pub dispute_kernel: Kernel,
    /// The disputed job's steps
    #[arg(long, default_value_t = 10_000_000_000, value_name = "STEPS")]
    pub dispute_steps: u64,
    /// The size of the snapshot cache
    #[arg(long, default_value_t = 256, value_name = "MIB")]
    pub snapshot_cache_mib: u32,
    /// Seeds the programs' inputs and the sybils' steps
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// The figures of `bench vm`.
#[derive(Debug, serde::Serialize)]
pub struct VmFigures {
    pub engine: Engine,
    pub programs: Vec<ProgramFigures>,
    /// The geometric mean of the programs' `native_ratio`.
    pub native_ratio: Option<f64>,
    /// The median time of a job that only fills 16 MiB and a 2 MB result: set-up, roots and clean-up.
    pub minimal_job_ms: f64,
    pub defender: DefenderFigures,
}

/// Runs the benchmark. It needs a C compiler named `cc`.
pub async fn run_vm(options: VmOptions) -> Result<BenchReport<VmFigures>> {
    let cancellation = Cancellation::default();
    // An interrupt drops this future, and the runtime then waits for the thread.
    let _guard = scopeguard::guard(cancellation.clone(), |cancellation| cancellation.cancel());
    tokio::task::spawn_blocking(move || VmBench { options, cancellation }.measure_figures()).await?
}

struct VmBench {
    options: VmOptions,
    cancellation: Cancellation,
}

impl VmBench {
    fn measure_figures(&self) -> Result<BenchReport<VmFigures>> {
        let (start_time, mut violations) = (Instant::now(), Violations::default());
        let programs = if self.options.steps > 0 {
            self.compare_programs(&mut violations)?
        } else {
            Vec::new()
        };
        let log_sum: f64 = programs.iter().map(|program| program.native_ratio.ln()).sum();
        let figures = VmFigures {
            engine: self.options.engine,
            native_ratio: (!programs.is_empty()).then(|| (log_sum / programs.len() as f64).exp()),
            programs,
            minimal_job_ms: self.measure_minimal_job()? * 1e3,
            defender: self.measure_defender(&mut violations)?,
        };
        Ok(BenchReport { violations, elapsed_s: start_time.elapsed().as_secs_f64(), figures })
    }

    fn create_execution(
        &self,
        program: &Arc<LoadedProgram>,
        config: MachineConfig,
    ) -> Result<Execution> {
        let stride = compute_stride(config.step_limit, DEFAULT_STRIDE);
        let cache = SnapshotCache::new(u64::from(self.options.snapshot_cache_mib) << 20);
        Ok(Execution::new(
            JobDefinition { program: program.clone(), config, data: None, stride, dataset: None },
            cache.into(),
        )?)
    }

    fn measure_minimal_job(&self) -> Result<f64> {
        const JOB_COUNT: usize = 21;
        // Just enough steps to write to every page.
        let workload =
            Workload { kernel: Kernel::Scatter, steps: 2_000_000, ..Workload::default() };
        let program = LoadedProgram::load(workload.get_elf(), self.options.engine)?;
        let measure_job = |_| {
            let start_time = ThreadTime::now();
            self.create_execution(&program, workload.create_machine_config())?
                .compute_trace(&self.cancellation)?;
            Ok(start_time.elapsed().as_secs_f64())
        };
        compute_median((0..JOB_COUNT).map(measure_job).collect::<Result<Vec<_>>>()?)
    }
}

fn compute_median(samples: impl IntoIterator<Item = f64>) -> Result<f64> {
    Ok(Distribution::from_samples(samples).context("a median needs a sample")?.p50)
}
