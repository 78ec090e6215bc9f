//! The options of `bench flood` and `bench storm`, and the jobs that they attack.

use crate::adversary::Strategy;
use crate::bench::{JobOptions, NetworkOptions};
use anyhow::Result;
use gerdt_engine::workloads::{Kernel, Workload};
use gerdt_jobs_file::JobList;
use gerdt_types::{Amount, Parameters};
use std::{num::NonZeroU32, path::PathBuf};

/// A dispute does not read the result, and large ones would only fill the disk.
pub(super) const RESULT_BYTES: u64 = 1024;

/// The options that a flood and a storm share.
#[derive(Clone, Debug, clap::Args)]
pub struct AttackOptions {
    #[command(flatten)]
    pub network: NetworkOptions,
    /// How the sybils play: play, stall, silent or lose
    #[arg(long, default_value_t)]
    pub strategy: Strategy,
    /// Attack the jobs in this file, in turn, instead of generated ones
    #[arg(long, value_name = "FILE")]
    pub jobs: Option<PathBuf>,
    /// Take the right outcomes of --jobs from this output of `batch run-local --json`
    #[arg(long, value_name = "FILE", requires = "jobs")]
    pub expected: Option<PathBuf>,
    /// Ordinary jobs that arrive per second, open-loop, before and during the attack
    #[arg(long, value_name = "N", default_value = "50")]
    pub ordinary_rate: NonZeroU32,
    /// Ordinary jobs that measure the calm latency before the attack
    #[arg(long, value_name = "N", default_value = "1000")]
    pub calm_jobs: NonZeroU32,
    /// Parts in a dissection
    #[arg(long, value_name = "K", default_value_t = 16, conflicts_with = "network")]
    pub arity: u32,
    /// The part of G, the blocks until a game is escalated, that does not grow with the job
    #[arg(long, value_name = "N", default_value_t = Parameters::for_devnet().base_game_blocks, conflicts_with = "network")]
    pub game_blocks: u64,
    /// Validators, among --validators, that censor every transaction
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "network")]
    pub censors: usize,
    /// Snapshot cache of each worker
    #[arg(long, value_name = "MIB", default_value_t = 1024, conflicts_with = "network")]
    pub snapshot_cache_mib: u32,
}

/// The options of `bench flood`.
#[derive(Clone, Debug, clap::Args)]
pub struct FloodOptions {
    #[command(flatten)]
    pub attack: AttackOptions,
    /// Challengers, each with its own key and its own wrong step
    #[arg(long, value_name = "N", default_value = "500")]
    pub sybils: NonZeroU32,
    /// Steps of the attacked job
    #[arg(long, value_name = "N", default_value_t = 10_000_000_000, conflicts_with = "jobs")]
    pub steps: u64,
    /// Kernel of the attacked job: stencil, montecarlo, scatter or inundation
    #[arg(long, default_value_t, conflicts_with = "jobs")]
    pub kernel: Kernel,
    /// One-core executor processes to start, of which one defends
    #[arg(long, value_name = "N", default_value_t = 2, conflicts_with = "network")]
    pub executors: usize,
}

/// The options of `bench storm`.
#[derive(Clone, Debug, clap::Args)]
pub struct StormOptions {
    #[command(flatten)]
    pub attack: AttackOptions,
    /// Disputes
    #[arg(long, value_name = "N", default_value = "5000")]
    pub sybils: NonZeroU32,
    /// Steps of the shortest attacked job
    #[arg(long, value_name = "N", default_value_t = JobOptions::default().min_steps, conflicts_with = "jobs")]
    pub min_steps: u64,
    /// Steps of the longest attacked job; lengths follow a Pareto distribution of index 1
    #[arg(long, value_name = "N", default_value_t = JobOptions::default().max_steps, conflicts_with = "jobs")]
    pub max_steps: u64,
    /// One-core executor processes to start
    #[arg(long, value_name = "N", default_value_t = 16, conflicts_with = "network")]
    pub executors: usize,
}

impl AttackOptions {
    fn load_jobs(&self, generated: JobOptions) -> Result<JobList> {
        JobOptions { jobs: self.jobs.clone(), result_bytes: RESULT_BYTES, ..generated }
            .load_jobs(self.network.seed)
    }
}

impl FloodOptions {
    pub(super) fn load_jobs(&self) -> Result<JobList> {
        let Self { ref attack, kernel, steps, .. } = *self;
        if attack.jobs.is_some() {
            return attack.load_jobs(JobOptions::default());
        }
        let workload =
            Workload { kernel, steps, seed: attack.network.seed, result_bytes: RESULT_BYTES };
        let job = workload.create_job_spec(
            "target".into(),
            "policy".into(),
            Amount::from_units(1_000_000),
        );
        Ok(JobList { jobs: vec![job], programs: vec![kernel.get_elf().into()] })
    }
}

impl StormOptions {
    pub(super) fn load_jobs(&self) -> Result<JobList> {
        let Self { sybils, min_steps, max_steps, .. } = *self;
        self.attack.load_jobs(JobOptions {
            job_count: sybils.get(),
            min_steps,
            max_steps,
            ..JobOptions::default()
        })
    }
}
