//! The traces that an independent watcher has computed for unsettled jobs, one file each.
//!
//! No window waits for this watcher, so after a restart it has no time to execute them again. A
//! file that is missing or damaged costs only that execution, so nothing is synced.

use std::path::{Path, PathBuf};
use std::{collections::BTreeSet, fs, io};

use gerdt_client::files::FileError;
use gerdt_engine::Engine;
use gerdt_types::{ChainId, Hash, JobId, JobSpec, Trace, decode, encode, hash_value};

/// Versions the files. Each holds a checksum and a trace.
const FORMAT_TAG: &str = "saved trace v1";
const DIRECTORY_NAME: &str = "traces";

pub(super) struct TraceStore {
    directory: PathBuf,
    chain_id: ChainId,
    engine: Engine,
}

impl TraceStore {
    pub fn open(data_dir: &Path, chain_id: ChainId, engine: Engine) -> Result<Self, FileError> {
        let directory = data_dir.join(DIRECTORY_NAME);
        fs::create_dir_all(&directory).map_err(|error| FileError::new(&directory, error))?;
        Ok(Self { directory, chain_id, engine })
    }

    pub fn save_trace(&self, job: JobId, spec: &JobSpec, trace: &Trace) {
        let bytes = encode(&(self.compute_checksum(spec, trace), trace));
        if let Err(error) = fs::write(self.get_path(job), bytes) {
            tracing::warn!(%job, %error, "cannot save a trace in data_dir");
        }
    }

    pub fn load_trace(&self, job: JobId, spec: &JobSpec) -> Option<Trace> {
        let (checksum, trace): (Hash, Trace) = decode(&fs::read(self.get_path(job)).ok()?).ok()?;
        (checksum == self.compute_checksum(spec, &trace)).then_some(trace)
    }

    /// After an error, the next start deletes the file.
    pub fn delete_trace(&self, job: JobId) {
        let _ = fs::remove_file(self.get_path(job));
    }

    /// Deletes every file but those of `jobs`.
    pub fn retain_traces(&self, jobs: impl Iterator<Item = JobId>) -> io::Result<()> {
        let paths = BTreeSet::from_iter(jobs.map(|job| self.get_path(job)));
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            if !paths.contains(&path) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    fn get_path(&self, job: JobId) -> PathBuf {
        self.directory.join(format!("{}-{}", job.batch, job.index))
    }

    /// A claim on a wrong trace loses its bond. An operator who changes the engine distrusts the
    /// old one's traces.
    fn compute_checksum(&self, spec: &JobSpec, trace: &Trace) -> Hash {
        hash_value(FORMAT_TAG, &(self.chain_id, self.engine.to_string(), spec, trace))
    }
}

#[cfg(test)]
mod tests {
    use gerdt_engine::workloads::Workload;
    use gerdt_engine::{Cancellation, Execution, JobDefinition, LoadedProgram, SnapshotCache};
    use gerdt_types::Amount;

    use super::*;

    #[test]
    fn a_trace_is_loaded_only_undamaged_and_for_its_chain_engine_and_job() {
        let workload = Workload { steps: 1000, result_bytes: 0, ..Workload::default() };
        let spec = workload.create_job_spec("a".into(), "b".into(), Amount::ZERO);
        let program = LoadedProgram::load(workload.get_elf(), Engine::Interpreter).unwrap();
        let definition =
            JobDefinition { program, config: spec.to_machine_config(), data: None, stride: 10_000 };
        let execution = Execution::new(definition, SnapshotCache::new(0).into()).unwrap();
        let trace = execution.compute_trace(&Cancellation::default()).unwrap().trace;

        let directory = tempfile::tempdir().unwrap();
        let open_store = |chain_byte, engine| {
            TraceStore::open(directory.path(), Hash([chain_byte; 32]), engine).unwrap()
        };
        let store = open_store(1, Engine::Translator);
        let [job, other_job] = [0, 1].map(|index| JobId { batch: 0, index });
        [job, other_job].iter().for_each(|&id| store.save_trace(id, &spec, &trace));
        store.retain_traces([job].into_iter()).unwrap();
        assert_eq!(open_store(1, Engine::Translator).load_trace(job, &spec), Some(trace));
        assert_eq!(store.load_trace(other_job, &spec), None);
        assert_eq!(open_store(2, Engine::Translator).load_trace(job, &spec), None);
        assert_eq!(open_store(1, Engine::Interpreter).load_trace(job, &spec), None);
        assert_eq!(store.load_trace(job, &JobSpec { input: Vec::new(), ..spec.clone() }), None);

        let bytes = fs::read(store.get_path(job)).unwrap();
        for index in 0..bytes.len() {
            let mut damaged_bytes = bytes.clone();
            damaged_bytes[index] ^= 1;
            for content in [&damaged_bytes, &bytes[..index]] {
                fs::write(store.get_path(job), content).unwrap();
                assert_eq!(store.load_trace(job, &spec), None);
            }
        }
    }
}
