//! What an independent watcher keeps across a restart: the traces of unsettled jobs, one file each,
//! and the verdicts on settled ones and the changes of coverage, one file per batch.
//!
//! A missing or damaged trace costs only its execution, so traces are not synced. A lost verdict would
//! count as missed, so it is synced before its trace is deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io::Write};

use gerdt_client::files::{FileError, get_parent_directory};
use gerdt_engine::Engine;
use gerdt_types::{BatchNumber, ChainId, Hash, JobId, JobSpec, Trace, decode, encode, hash_value};

use super::Verdict;

/// Versions the files. Each holds a checksum and a trace.
const FORMAT_TAG: &str = "saved trace v2";
pub(super) const DIRECTORY_NAME: &str = "traces";
/// Each line of its files holds a job's index and one of [`VERDICT_NAMES`] or [`MARK_NAMES`].
pub(super) const VERDICT_DIRECTORY_NAME: &str = "verdicts";
const VERDICT_NAMES: [(Verdict, &str); 2] =
    [(Verdict::Confirmed, "confirmed"), (Verdict::Contradicted, "contradicted")];
/// By whether the job is uncovered. A job's last mark counts.
const MARK_NAMES: [&str; 2] = ["covered", "uncovered"];

#[derive(Clone)]
pub(super) struct TraceStore {
    directory: PathBuf,
    verdict_directory: PathBuf,
    chain_id: ChainId,
    engine: Engine,
}

impl TraceStore {
    pub fn open(data_dir: &Path, chain_id: ChainId, engine: Engine) -> Result<Self, FileError> {
        let [directory, verdict_directory] =
            [DIRECTORY_NAME, VERDICT_DIRECTORY_NAME].map(|name| data_dir.join(name));
        for path in [&directory, &verdict_directory] {
            fs::create_dir_all(path).map_err(|error| FileError::new(path, error))?;
        }
        Ok(Self { directory, verdict_directory, chain_id, engine })
    }

    pub fn save_trace(&self, job: JobId, spec: &JobSpec, trace: &Trace) {
        let bytes = encode(&(self.compute_checksum(spec, trace), trace));
        if let Err(error) = fs::write(self.get_path(job), bytes) {
            tracing::warn!(%job, %error, "cannot save a trace in data_dir");
        }
    }

    /// Returns the trace if it is undamaged and was saved for `spec`.
    pub fn load_trace(&self, job: JobId, spec: &JobSpec) -> Option<Trace> {
        let (checksum, trace): (Hash, Trace) = decode(&fs::read(self.get_path(job)).ok()?).ok()?;
        (checksum == self.compute_checksum(spec, &trace)).then_some(trace)
    }

    /// After an error, the next start finds the file again.
    pub fn delete_trace(&self, job: JobId) {
        let _ = fs::remove_file(self.get_path(job));
    }

    /// Writes the `verdict` on a settled job. [`Self::sync_verdicts`] must follow.
    pub fn append_verdict(&self, job: JobId, verdict: Verdict) -> std::io::Result<()> {
        self.append_line(job, VERDICT_NAMES[verdict as usize].1)
    }

    /// Syncs the verdicts on `jobs`, and only then deletes their traces. After an error a restart
    /// derives the verdicts from those again.
    pub fn sync_verdicts(&self, mut jobs: Vec<JobId>) {
        jobs.sort_unstable();
        for jobs in jobs.chunk_by(|left, right| left.batch == right.batch) {
            let (path, directory) = (self.get_verdict_path(jobs[0].batch), &self.verdict_directory);
            let paths = [path.as_path(), directory, get_parent_directory(directory)];
            match paths.into_iter().try_for_each(|path| fs::File::open(path)?.sync_all()) {
                Ok(()) => jobs.iter().for_each(|&job| self.delete_trace(job)),
                Err(error) => tracing::warn!(?path, %error, "cannot sync the verdicts"),
            }
        }
    }

    pub fn save_mark(&self, job: JobId, is_uncovered: bool) {
        if let Err(error) = self.append_line(job, MARK_NAMES[usize::from(is_uncovered)]) {
            tracing::warn!(%job, %error, "cannot save a job's coverage in data_dir");
        }
    }

    fn append_line(&self, job: JobId, name: &str) -> std::io::Result<()> {
        // The leading line break ends a line that a full disk has truncated.
        let (line, path) = (format!("\n{} {name}", job.index), self.get_verdict_path(job.batch));
        fs::File::options().append(true).create(true).open(path)?.write_all(line.as_bytes())
    }

    /// Returns the verdicts on the jobs of `batch`, by index.
    pub fn load_verdicts(&self, batch: BatchNumber) -> BTreeMap<u32, Verdict> {
        self.load_lines(batch, |name| Some(VERDICT_NAMES.iter().find(|row| row.1 == name)?.0))
    }

    /// Returns whether each marked job of `batch` is uncovered, by index.
    pub fn load_marks(&self, batch: BatchNumber) -> BTreeMap<u32, bool> {
        self.load_lines(batch, |name| MARK_NAMES.contains(&name).then(|| name == MARK_NAMES[1]))
    }

    fn load_lines<T>(
        &self,
        batch: BatchNumber,
        parse_name: impl Fn(&str) -> Option<T>,
    ) -> BTreeMap<u32, T> {
        let bytes = fs::read(self.get_verdict_path(batch)).unwrap_or_default();
        let parse_line = |line: &str| {
            let (index, name) = line.split_once(' ')?;
            Some((index.parse().ok()?, parse_name(name)?))
        };
        String::from_utf8_lossy(&bytes).lines().filter_map(parse_line).collect()
    }

    /// Returns the jobs that have a saved trace.
    pub fn list_jobs(&self) -> BTreeSet<JobId> {
        self.list_files().map(|(job, _)| job).collect()
    }

    /// Returns the batches that have a file of verdicts.
    pub fn list_verdict_batches(&self) -> BTreeSet<BatchNumber> {
        let entries = fs::read_dir(&self.verdict_directory).into_iter().flatten().flatten();
        let parse_batch =
            |entry: fs::DirEntry| entry.file_name().to_str()?.rsplit_once('-')?.1.parse().ok();
        entries.filter_map(parse_batch).collect()
    }

    /// Deletes the traces of every batch for which `is_selected` is false.
    pub fn retain_batches(&self, is_selected: impl Fn(BatchNumber) -> bool) {
        for (_, path) in self.list_files().filter(|(job, _)| !is_selected(job.batch)) {
            let _ = fs::remove_file(path);
        }
    }

    fn list_files(&self) -> impl Iterator<Item = (JobId, PathBuf)> {
        fs::read_dir(&self.directory).into_iter().flatten().flatten().filter_map(|entry| {
            let name = entry.file_name();
            let (batch, index) = name.to_str()?.split_once('-')?;
            Some((JobId { batch: batch.parse().ok()?, index: index.parse().ok()? }, entry.path()))
        })
    }

    fn get_verdict_path(&self, batch: BatchNumber) -> PathBuf {
        self.verdict_directory.join(format!("{}-{batch}", self.chain_id))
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
        let definition = JobDefinition {
            program,
            config: spec.to_machine_config(),
            data: None,
            stride: 10_000,
            dataset: None,
        };
        let execution = Execution::new(definition, SnapshotCache::new(0).into()).unwrap();
        let trace = execution.compute_trace(&Cancellation::default()).unwrap().trace;

        let directory = tempfile::tempdir().unwrap();
        let open_store = |chain_byte, engine| {
            TraceStore::open(directory.path(), Hash([chain_byte; 32]), engine).unwrap()
        };
        let store = open_store(1, Engine::Translator);
        let [job, other_job] = [0, 1].map(|batch| JobId { batch, index: 0 });
        [job, other_job].iter().for_each(|&id| store.save_trace(id, &spec, &trace));
        store.retain_batches(|batch| batch == job.batch);
        assert_eq!(open_store(1, Engine::Translator).load_trace(job, &spec), Some(trace.clone()));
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

    /// `/dev/null` accepts every write, and cannot be synced.
    #[test]
    fn a_trace_stays_until_its_verdict_is_synced() {
        let directory = tempfile::tempdir().unwrap();
        let store = TraceStore::open(directory.path(), Hash([1; 32]), Engine::Translator).unwrap();
        std::os::unix::fs::symlink("/dev/null", store.get_verdict_path(0)).unwrap();
        let jobs = [0, 1].map(|batch| JobId { batch, index: 0 });
        for job in jobs {
            fs::write(store.get_path(job), "trace").unwrap();
            store.append_verdict(job, Verdict::Confirmed).unwrap();
        }
        assert_eq!(store.list_jobs(), jobs.into());
        store.sync_verdicts(jobs.into());
        assert_eq!(store.list_jobs(), [jobs[0]].into());
    }

    #[test]
    fn a_truncated_verdict_costs_only_itself() {
        let directory = tempfile::tempdir().unwrap();
        let store = TraceStore::open(directory.path(), Hash([1; 32]), Engine::Translator).unwrap();
        let save_verdict =
            |index, verdict| store.append_verdict(JobId { batch: 0, index }, verdict).unwrap();
        save_verdict(10, Verdict::Confirmed);
        save_verdict(11, Verdict::Confirmed);
        let bytes = fs::read(store.get_verdict_path(0)).unwrap();
        for length in bytes.len() / 2..bytes.len() {
            fs::write(store.get_verdict_path(0), &bytes[..length]).unwrap();
            save_verdict(2, Verdict::Contradicted);
            let expected = [(2, Verdict::Contradicted), (10, Verdict::Confirmed)];
            assert_eq!(store.load_verdicts(0), expected.into());
        }
    }
}
