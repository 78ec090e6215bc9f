//! The saved progress of a job's first run, from which another process resumes it.
//!
//! The bytes are a header with the checkpoints so far, and then the state at the last of them.

use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::hash_value;
use gerdt_vm::Hash;

use crate::JobDefinition;
use crate::instance::Instance;

/// Keeps one job's progress. It may lose or damage the bytes, which costs only time.
pub trait ProgressStore {
    /// Passes the bytes of the latest save, if there is one, to `read_bytes`.
    fn load_progress(&mut self, read_bytes: &mut dyn FnMut(&[u8]));

    /// Is called at each checkpoint, and calls `write_bytes` if a save is due.
    fn offer_progress(&mut self, write_bytes: &mut dyn FnMut(&mut dyn Write) -> io::Result<()>);
}

/// Saves nothing.
impl ProgressStore for () {
    fn load_progress(&mut self, _: &mut dyn FnMut(&[u8])) {}

    fn offer_progress(&mut self, _: &mut dyn FnMut(&mut dyn Write) -> io::Result<()>) {}
}

#[derive(BorshSerialize, BorshDeserialize)]
struct ProgressHeader {
    /// Covers the job's initial state, its stride and `checkpoints`.
    digest: Hash,
    checkpoints: Vec<Hash>,
}

fn compute_digest(job: &JobDefinition, checkpoints: &[Hash]) -> Option<Hash> {
    let initial_hash = Instance::new(job).ok()?.compute_hash();
    Some(hash_value("progress", &(initial_hash, job.stride, checkpoints)))
}

/// Writes the progress of `instance`, which is at the last of `checkpoints`.
pub(crate) fn write_progress(
    job: &JobDefinition,
    checkpoints: &[Hash],
    instance: &mut Instance,
    mut output: &mut dyn Write,
) -> io::Result<()> {
    let digest = compute_digest(job, checkpoints).ok_or(io::ErrorKind::OutOfMemory)?;
    ProgressHeader { digest, checkpoints: checkpoints.to_vec() }.serialize(&mut output)?;
    instance.write_state(output)
}

/// Returns `None` unless `bytes` are whole, and were written for `job`.
pub(crate) fn read_progress(
    job: &JobDefinition,
    mut bytes: &[u8],
) -> Option<(Vec<Hash>, Instance)> {
    let ProgressHeader { digest, checkpoints } = ProgressHeader::deserialize(&mut bytes).ok()?;
    if compute_digest(job, &checkpoints)? != digest {
        return None;
    }
    let mut instance = Instance::from_state(job, bytes).ok()?;
    (checkpoints.last() == Some(&instance.compute_hash())).then_some((checkpoints, instance))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workloads::{Kernel, Workload};
    use crate::{Cancellation, Engine, Execution, JobOutput, LoadedProgram, SnapshotCache};
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    /// Saves at every checkpoint, and loads `initial_bytes`.
    #[derive(Default)]
    struct MemoryStore {
        initial_bytes: Option<Vec<u8>>,
        saves: Vec<Vec<u8>>,
    }

    impl ProgressStore for MemoryStore {
        fn load_progress(&mut self, read_bytes: &mut dyn FnMut(&[u8])) {
            self.initial_bytes.iter().for_each(|bytes| read_bytes(bytes));
        }

        fn offer_progress(&mut self, write: &mut dyn FnMut(&mut dyn Write) -> io::Result<()>) {
            write(self.saves.push_mut(Vec::new())).unwrap();
        }
    }

    fn create_job(kernel: Kernel, seed: u64, stride: u64) -> JobDefinition {
        let workload = Workload { kernel, steps: 2_000_000, seed, result_bytes: 64 };
        let program = LoadedProgram::load(workload.get_elf(), Engine::default()).unwrap();
        JobDefinition {
            program,
            config: workload.create_machine_config(),
            data: None,
            stride,
            dataset: None,
        }
    }

    fn run_job(job: &JobDefinition, initial_bytes: Option<Vec<u8>>) -> (JobOutput, Vec<Vec<u8>>) {
        let execution = Execution::new(job.clone(), SnapshotCache::new(0).into()).unwrap();
        let mut store = MemoryStore { initial_bytes, ..Default::default() };
        (execution.resume_trace(&mut store, &Cancellation::default()).unwrap(), store.saves)
    }

    #[test]
    fn resumed_run_skips_the_saved_segments_and_gives_the_same_output() {
        for kernel in [Kernel::Montecarlo, Kernel::Inundation] {
            let job = create_job(kernel, 1, 300_000);
            let (expected, saves) = run_job(&job, None);
            assert!(saves.len() >= 3);
            for (index, bytes) in saves.iter().enumerate() {
                let (output, later_saves) = run_job(&job, Some(bytes.clone()));
                assert_eq!(output, expected);
                assert!(later_saves == saves[index + 1..]);
            }
        }
    }

    #[test]
    fn damaged_or_foreign_progress_is_ignored() {
        let job = create_job(Kernel::Montecarlo, 1, 300_000);
        let ((expected, saves), mut rng) = (run_job(&job, None), ChaCha8Rng::seed_from_u64(1));
        let foreign_jobs = [
            create_job(Kernel::Montecarlo, 2, 300_000),
            create_job(Kernel::Montecarlo, 1, 400_000),
        ];
        let mut inputs = Vec::from(foreign_jobs.map(|job| run_job(&job, None).1.remove(1)));
        for round in 0..60 {
            let mut bytes = saves[2].clone();
            // The header has 132 bytes.
            let index = rng.random_range(0..if round % 2 == 0 { 132 } else { bytes.len() });
            match round % 3 {
                0 => bytes.truncate(index),
                _ => bytes[index] ^= 1 << rng.random_range(0..8),
            }
            inputs.push(bytes);
        }
        for bytes in inputs {
            let (output, later_saves) = run_job(&job, Some(bytes));
            assert_eq!((&output, later_saves.len()), (&expected, saves.len()));
        }
    }
}
