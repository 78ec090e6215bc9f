//! The durations and prices that a chain derives for a job. `docs/guides/sizing.md` explains them.

use crate::limits::{MAX_ELF_BYTES, MAX_EXTENSION_COUNT, MAX_STEP_LIMIT, MAX_TRANSACTION_BYTES};
use crate::{Amount, Genesis, JobSpec, Parameters};

/// A job is sized for at least its step limit over this factor, so that an understated
/// `expected_steps` cannot buy a short window, a short lease or a low fee.
const MAX_OVERRUN_FACTOR: u64 = 4;
/// Each full multiple of this memory size adds the price of a job's time once more.
const MEMORY_PRICE_UNIT_BYTES: u64 = 256 << 20;
/// No sum of declared times overflows with this limit, which is about 35 years.
const MAX_RUN_MS: u64 = 1 << 40;
/// An upper bound on the size of a claim without its checkpoints.
const CLAIM_BASE_BYTES: u64 = 512;
/// `prefetch_steps` refers to a core that is this many times faster than `steps_per_block`.
const PREFETCH_SPEED_FACTOR: u64 = 4;
/// Urgent jobs overtake windows that are already fixed, so theirs assume only this part of `watch_cores`.
const URGENT_CORE_DIVISOR: u64 = 8;
/// A lease keeps its core for `verification_blocks` over this, which is an hour by default.
const LENDING_DIVISOR: u64 = 24;
/// What loading one page of a program counts as (B3).
const PROGRAM_PAGE_WORK_BYTES: u64 = 64;

wire_types! {
    /// What the chain's rules fix for one job (C1).
    #[derive(Copy)]
    pub struct JobTerms {
        pub stride: u64,
        /// The step count that sizes durations and the execution fee, and orders the queue.
        pub run_steps: u64,
        /// W (C6).
        pub window_blocks: u64,
        /// G (D4).
        pub game_blocks: u64,
        /// R (D6).
        pub replay_blocks: u64,
        pub bond: Amount,
        /// The price of 2f+1 replays to the step limit; less than half of `bond` (B2).
        pub replay_share: Amount,
        /// Escrowed when the job is added (B4).
        pub execution_fee: Amount,
    }
}

/// The speeds of a job's program in steps per second (C9). `None` means `steps_per_block`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProgramRates {
    /// What the job's batch declares. Leases and the execution fee follow it.
    pub declared: Option<u64>,
    /// What validators have approved. Windows and bonds assume no higher rate.
    pub cap: Option<u64>,
}

/// The checking time of one owner's jobs that are not settled (C6).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    pub total_ms: u64,
    /// That of its urgent jobs.
    pub urgent_ms: u64,
}

impl Backlog {
    /// Returns the time that a new job with `priority` waits for, times `watch_cores`.
    pub fn get_wait_ms(&self, priority: u8) -> u64 {
        match priority {
            0 => self.total_ms,
            _ => self.total_ms.min(self.urgent_ms.saturating_mul(URGENT_CORE_DIVISOR)),
        }
    }

    /// Adds a job's checking time, or removes it if `change_ms` is negative.
    pub fn add_job(&mut self, priority: u8, change_ms: i64) {
        self.total_ms = self.total_ms.saturating_add_signed(change_ms);
        if priority > 0 {
            self.urgent_ms = self.urgent_ms.saturating_add_signed(change_ms);
        }
    }
}

/// Returns the size of the largest program that a chunk of `chunk_bytes` can complete. Only the last can.
pub fn compute_max_program_bytes(
    chunk_index: u32,
    chunk_count: u32,
    chunk_bytes: usize,
) -> Option<u64> {
    let other_bytes = u64::from(chunk_index) * MAX_TRANSACTION_BYTES as u64;
    (chunk_count.checked_sub(1) == Some(chunk_index))
        .then(|| MAX_ELF_BYTES.min(chunk_bytes as u64 + other_bytes))
}

/// Returns what a chunk pays for loading the largest program that it can complete (B3).
pub fn compute_upload_work_bytes(chunk_index: u32, chunk_count: u32, chunk_bytes: usize) -> u64 {
    let elf_bytes = compute_max_program_bytes(chunk_index, chunk_count, chunk_bytes);
    PROGRAM_PAGE_WORK_BYTES * elf_bytes.map_or(0, gerdt_vm::Program::get_max_page_count)
}

impl JobTerms {
    /// Returns the price of all extensions of the job (C10). It omits the job's limit, which costs
    /// an owner nothing.
    pub fn compute_full_extension_price(&self, min_bond: Amount) -> Amount {
        self.bond.min(Amount(min_bond.0.saturating_add(self.replay_share.0.saturating_mul(2))))
    }
}

/// Returns the price of the extensions `indexes` of a job, counted from zero (C10). The total grows
/// with the square of their number, so only a short delay is cheap.
pub fn compute_extension_price(full_price: Amount, indexes: std::ops::Range<u8>) -> Amount {
    let compute_total = |count: u8| {
        let dividend = u128::from(full_price.0) * u128::from(count).pow(2);
        dividend.div_ceil(u128::from(MAX_EXTENSION_COUNT).pow(2)) as u64
    };
    Amount(compute_total(indexes.end).saturating_sub(compute_total(indexes.start)))
}

impl JobSpec {
    /// Returns the step count that sizes the job's durations and its execution fee.
    pub fn get_run_steps(&self) -> u64 {
        self.expected_steps.clamp(self.step_limit.div_ceil(MAX_OVERRUN_FACTOR), self.step_limit)
    }
}

impl Parameters {
    /// Returns `steps_per_block` in steps per second.
    pub fn compute_default_rate(&self) -> u64 {
        (self.steps_per_block.saturating_mul(1000) / self.block_interval_ms).max(1)
    }

    /// Returns the blocks that `step_count` steps take at `steps_per_block`.
    pub fn compute_run_blocks(&self, step_count: u64) -> u64 {
        step_count.div_ceil(self.steps_per_block)
    }

    /// Returns the steps at `steps_per_block` that take as long as `step_count` steps at `rate`.
    fn normalize_steps(&self, step_count: u64, rate: Option<u64>) -> u64 {
        let Some(rate) = rate else { return step_count };
        let dividend =
            u128::from(step_count.min(MAX_STEP_LIMIT)) * u128::from(self.steps_per_block);
        let divisor = u128::from(rate.max(1)) * u128::from(self.block_interval_ms);
        (dividend * 1000).div_ceil(divisor).min(MAX_STEP_LIMIT.into()) as u64
    }

    fn convert_steps_to_ms(&self, normalized_steps: u64) -> u64 {
        let dividend = u128::from(normalized_steps) * u128::from(self.block_interval_ms);
        dividend.div_ceil(self.steps_per_block.into()).min(MAX_RUN_MS.into()) as u64
    }

    /// Returns the declared time of `spec` (C9).
    pub fn compute_run_ms(&self, spec: &JobSpec, rates: ProgramRates) -> u64 {
        self.convert_steps_to_ms(self.normalize_steps(spec.get_run_steps(), rates.declared))
    }

    /// Returns the time that the windows of an owner's jobs allow a watcher for `spec`, which is its
    /// time at the capped rate (C6).
    pub fn compute_check_ms(&self, spec: &JobSpec, rates: ProgramRates) -> u64 {
        let capped_rates = ProgramRates { declared: rates.cap, ..rates };
        self.compute_run_ms(spec, rates).max(self.compute_run_ms(spec, capped_rates))
    }

    /// Returns the declared time that a worker's further lease may be expected to wait (S2).
    pub fn compute_prefetch_ms(&self) -> u64 {
        self.convert_steps_to_ms(self.prefetch_steps / PREFETCH_SPEED_FACTOR)
    }

    /// Returns the interval at which a watcher, or an executor with leases, registers for free.
    pub fn compute_renewal_blocks(&self) -> u64 {
        self.base_lease_blocks.div_ceil(4)
    }

    /// Returns the age from which a lease lends its core although it is on time (L4).
    pub fn compute_lending_blocks(&self) -> u64 {
        (self.verification_blocks / LENDING_DIVISOR).max(self.base_lease_blocks)
    }

    /// Returns the blocks from a job's admission to the earliest close of its window (C6).
    ///
    /// `outstanding_ms` is the job's [`Backlog::get_wait_ms`]. On
    /// `watch_cores` cores the job starts within that time over their number, and then runs on one.
    pub fn compute_close_blocks(
        &self,
        terms: &JobTerms,
        check_ms: u64,
        outstanding_ms: u64,
    ) -> u64 {
        let end_ms = outstanding_ms.div_ceil(self.watch_cores).saturating_add(check_ms);
        let check_blocks = end_ms.div_ceil(self.block_interval_ms).min(MAX_STEP_LIMIT);
        terms.window_blocks.max(self.base_window_blocks + check_blocks)
    }

    /// Returns what the owner pays at admission for the claims of the lease holder and of
    /// `verifier_count` verifiers, which are then free (B3).
    pub fn compute_claim_fee(&self, spec: &JobSpec, verifier_count: usize) -> Amount {
        let stride = gerdt_vm::compute_stride(spec.step_limit, self.min_stride_steps);
        let checkpoint_bytes = (spec.step_limit / stride) * size_of::<crate::Hash>() as u64;
        // A verifier names the leading trace by its digest unless both claims were sent at once. With
        // this many copies, an owner's own verifiers get at most twice the bytes that it has paid for.
        let copy_count = verifier_count.max(1) as u64;
        let byte_count =
            copy_count * checkpoint_bytes + CLAIM_BASE_BYTES * (1 + verifier_count as u64);
        Amount((self.min_fee_per_kib.0 * byte_count).div_ceil(1024))
    }

    /// Returns the fee for work that counts as `work_bytes` (B3). It is rounded down, because every
    /// transaction's size is rounded up.
    pub fn compute_work_fee(&self, work_bytes: u64) -> Amount {
        Amount(self.min_fee_per_kib.0.saturating_mul(work_bytes) / 1024)
    }

    /// Derives the terms of `spec` on a chain whose quorum has `quorum_count` validators. They
    /// saturate for a job beyond the chain's limits.
    pub fn compute_job_terms(
        &self,
        quorum_count: usize,
        spec: &JobSpec,
        rates: ProgramRates,
    ) -> JobTerms {
        let cap_steps = |step_count| {
            let capped_steps = self.normalize_steps(step_count, rates.cap);
            self.normalize_steps(step_count, rates.declared).max(capped_steps)
        };
        let compute_price = |normalized_steps: u64| {
            let memory_factor = 1 + spec.memory_bytes / MEMORY_PRICE_UNIT_BYTES;
            normalized_steps.saturating_mul(memory_factor).div_ceil(self.steps_per_minor_unit)
        };
        let run_steps = spec.get_run_steps();
        let run_blocks = self.compute_run_blocks(cap_steps(run_steps));
        let replay_share = compute_price(cap_steps(spec.step_limit))
            .saturating_mul(self.replay_price_multiplier)
            .saturating_mul(quorum_count as u64);
        let bond = self.min_bond.0.saturating_add(spec.limit.0 / self.limit_to_bond_ratio);
        // Half of a slashed bond is burned, and the winner gets what the replay share leaves (B2).
        let min_bond = self.min_bond.0.saturating_add(replay_share.saturating_mul(2));
        let stride = gerdt_vm::compute_stride(spec.step_limit, self.min_stride_steps);
        let segment_blocks = self.compute_run_blocks(cap_steps(stride.min(run_steps)));
        JobTerms {
            stride,
            run_steps,
            window_blocks: self.base_window_blocks.saturating_add(run_blocks),
            // A player reaches the disputed segment from a snapshot, and dissects it.
            game_blocks: self.base_game_blocks.saturating_add(segment_blocks.saturating_mul(2)),
            replay_blocks: self.base_replay_blocks.saturating_add(run_blocks),
            bond: Amount(bond.max(min_bond)),
            replay_share: Amount(replay_share),
            execution_fee: Amount(compute_price(self.normalize_steps(run_steps, rates.declared))),
        }
    }
}

impl Genesis {
    /// Derives the terms of `spec` under the genesis's parameters, without a declared rate or a
    /// cap. The stride and `run_steps` are exact for every job of the chain.
    pub fn compute_job_terms(&self, spec: &JobSpec) -> JobTerms {
        let quorum_count = self.validators.get_quorum_count();
        self.parameters.compute_job_terms(quorum_count, spec, ProgramRates::default())
    }
}
