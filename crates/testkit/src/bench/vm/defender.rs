//! The engine's share of a flood: every hash and witness that a defender computes, without a ledger.

use super::{Violations, VmBench};
use anyhow::Result;
use cpu_time::ThreadTime;
use gerdt_engine::{LoadedProgram, workloads::Workload};
use gerdt_types::Interval;
use gerdt_vm::{compute_initial_hash, verify_step};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};

const DISSECTION_ARITY: u32 = 16;

/// The cost of defending one job against sybils that all answer before the next round.
#[derive(Debug, serde::Serialize)]
pub struct DefenderFigures {
    pub step_count: u64,
    pub sybil_count: u32,
    /// The job's first run.
    pub trace_cpu_s: f64,
    pub dissection_count: usize,
    /// All dissections and witnesses.
    pub dispute_cpu_s: f64,
}

impl VmBench {
    pub(super) fn measure_defender(&self, violations: &mut Violations) -> Result<DefenderFigures> {
        let Self { options, cancellation } = self;
        tracing::info!(
            "defending a job of {} steps against {} sybils",
            options.dispute_steps,
            options.sybils
        );
        let workload = Workload {
            kernel: options.dispute_kernel,
            steps: options.dispute_steps,
            seed: options.seed,
            ..Workload::default()
        };
        let program = LoadedProgram::load(workload.get_elf(), options.engine)?;
        let execution = self.create_execution(&program, workload.create_machine_config())?;
        let (job, start_time) = (execution.get_job(), ThreadTime::now());
        let trace = execution.compute_trace(cancellation)?.trace;
        let (step_count, trace_cpu_s) =
            (trace.terminal_state.step_count, start_time.elapsed().as_secs_f64());

        let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
        let disputed_steps: BTreeSet<u64> =
            (0..options.sybils).map(|_| rng.random_range(0..step_count)).collect();
        let is_disputed = |interval: &Interval| {
            disputed_steps.range(interval.start..interval.end).next().is_some()
        };
        let segment_count = trace.get_segment_count() as u32;
        let mut intervals = Interval { start: 0, end: u64::from(segment_count) * job.stride }
            .split_parts(segment_count);
        let mut hashes =
            BTreeMap::from([(0, compute_initial_hash(&program.get_commitment(), &job.config)?)]);
        hashes.extend(
            intervals
                .iter()
                .enumerate()
                .map(|(index, segment)| (segment.end, trace.get_end_hash(index))),
        );
        let mut dissection_count = 0;
        while !intervals.is_empty() {
            intervals.retain(|interval| interval.get_step_count() > 1 && is_disputed(interval));
            for &interval in &intervals {
                let dissection =
                    execution.compute_dissection(interval, DISSECTION_ARITY, cancellation)?;
                hashes.extend(
                    interval.get_interior_steps(DISSECTION_ARITY).into_iter().zip(dissection),
                );
            }
            tracing::debug!(cpu_time = ?start_time.elapsed(), "dissected {} intervals", intervals.len());
            dissection_count += intervals.len();
            intervals = intervals
                .iter()
                .flat_map(|interval| interval.split_parts(DISSECTION_ARITY))
                .collect();
        }
        for &step in &disputed_steps {
            let post_state =
                verify_step(&hashes[&step], &execution.create_witness(step, cancellation)?);
            violations.honest_bonds_slashed += usize::from(post_state != Ok(hashes[&(step + 1)]));
        }
        let dispute_cpu_s = start_time.elapsed().as_secs_f64() - trace_cpu_s;
        Ok(DefenderFigures {
            step_count,
            sybil_count: options.sybils,
            trace_cpu_s,
            dissection_count,
            dispute_cpu_s,
        })
    }
}
