//! Atomic commits, checkpoints and recovery.
//!
//! A checkpoint writes the pages of one version while commits continue in the old log. It then
//! repeats those commits on its own trees and in its own log, and replaces the old ones.

use std::path::Path;

use gerdt_types::{Changes, KeyRange, Row, StateCommitment, StateRead, StorageError};
use parking_lot::{Mutex, MutexGuard, RwLock};

use crate::{
    Disk, PreparedCommit, Snapshot, StoreError, SystemDisk, VerifiedChunk,
    checkpoint::write_trees,
    log::{LOG_FILE_NAME, Log},
    node::{Node, Tree, get_root},
    pages::{PageReader, SEGMENT_FILE_PREFIX},
    segments::{open_segments, remove_unlisted_segments},
    splice::replace_range,
    version::{CheckpointRecord, CommitRecord, Version},
};

/// [`Store::is_checkpoint_due`] holds above this share of a limit. The rest is for the commits
/// during the checkpoint.
const DUE_PERCENT: u64 = 60;
/// How often a checkpoint catches up with the commits before it blocks them for the remainder.
const CATCH_UP_COUNT: usize = 2;

/// The store's memory and file size limits. None of them affects the state root.
#[derive(Clone, Copy, Debug)]
pub struct StoreConfig {
    /// Memory for pages that were loaded from disk.
    pub cache_bytes: u64,
    /// Memory for changed subtrees, above which a commit waits for a checkpoint. Those of the
    /// last checkpoint take at most as much again.
    pub dirty_bytes: u64,
    /// Log length above which a commit waits for a checkpoint. It bounds the restart time.
    pub log_bytes: u64,
    /// Length at which a segment file is closed. It is the unit of compaction.
    pub segment_bytes: u32,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            cache_bytes: 96 << 20,
            dirty_bytes: 128 << 20,
            log_bytes: 128 << 20,
            segment_bytes: 32 << 20,
        }
    }
}

type Commit = CommitRecord<Changes>;

struct Writer {
    log: Log,
    /// During a checkpoint, the commits that it has yet to repeat.
    recent_commits: Option<Vec<Commit>>,
}

/// A log that is not active yet, and the version that it restores.
struct Checkpoint {
    log: Log,
    version: Version,
}

impl Checkpoint {
    fn repeat_commits(&mut self, commits: Vec<Commit>) -> Result<(), StoreError> {
        if let Some(commit) = CommitRecord::merge_commits(commits) {
            self.version.apply_commit(commit.height, &commit.state, &commit.local)?;
            self.log.append_record(&commit)?;
        }
        Ok(())
    }
}

/// Returns the commits since the previous call, and records the following ones.
fn take_recent_commits(writer: &mut Option<Writer>) -> Result<Vec<Commit>, StoreError> {
    let writer = writer.as_mut().ok_or(StoreError::Poisoned)?;
    Ok(writer.recent_commits.replace(Vec::new()).unwrap_or_default())
}

/// The authenticated state, and node-local rows that are committed atomically with it.
///
/// All methods block. Writers are serialized, and readers never wait for a writer's I/O.
pub struct Store {
    disk: Box<dyn Disk>,
    config: StoreConfig,
    /// Held by whatever changes the segments or the staged state. It is taken before `writer`.
    checkpoint_lock: Mutex<()>,
    /// It is `None` after a failed write, when the files' contents are unknown.
    writer: Mutex<Option<Writer>>,
    current: RwLock<Version>,
}

impl Store {
    /// Opens or creates the store in `directory`, which it locks against other processes.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self, StoreError> {
        Self::open_on_disk(SystemDisk::open(directory.as_ref())?, StoreConfig::default())
    }

    /// Opens or creates the store on `disk`, and recovers its last durable commit.
    pub fn open_on_disk(
        disk: impl Disk + 'static,
        config: StoreConfig,
    ) -> Result<Self, StoreError> {
        let is_store_file =
            |name: &String| name == LOG_FILE_NAME || name.starts_with(SEGMENT_FILE_PREFIX);
        if !disk.list_files()?.iter().any(is_store_file) {
            Log::create(&disk, &CheckpointRecord::default())?.activate_file(&disk)?;
        }
        let (log, checkpoint, commits) = Log::recover::<CheckpointRecord, Commit>(&disk)?;
        let pages =
            PageReader::new(open_segments(&disk, &checkpoint.segment_lengths)?, config.cache_bytes);
        let trees = checkpoint.roots.map(|root| root.map(Node::create_stored));
        let mut version = Version::new(checkpoint.height, trees, pages);
        if let Some(commit) = CommitRecord::merge_commits(commits) {
            version.apply_commit(commit.height, &commit.state, &commit.local)?;
        }
        version.log_bytes = log.length_bytes;
        Ok(Self {
            disk: Box::new(disk),
            config,
            checkpoint_lock: Mutex::new(()),
            writer: Mutex::new(Some(Writer { log, recent_commits: None })),
            current: RwLock::new(version),
        })
    }

    /// Returns the state after the latest commit.
    pub fn get_snapshot(&self) -> Snapshot {
        let version = self.current.read();
        version.create_snapshot(&version.state)
    }

    /// Reads a node-local row.
    pub fn get_local(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        self.get_local_snapshot().get_bytes(key)
    }

    /// Returns the first `max_rows` node-local rows of `range`.
    pub fn scan_local(&self, range: &KeyRange, max_rows: usize) -> Result<Vec<Row>, StorageError> {
        self.get_local_snapshot().scan_bytes(range, max_rows)
    }

    /// Atomically applies `changes` to the state and `local` to the node-local rows, which do not
    /// affect the root. The commit is durable before it is returned or visible to any reader.
    /// `height` may equal the current height but not be below it.
    pub fn commit(
        &self,
        height: u64,
        changes: &Changes,
        local: &Changes,
    ) -> Result<Snapshot, StoreError> {
        self.write_commit(changes, local, |version| version.apply_commit(height, changes, local))
    }

    /// Durably applies `local` to the node-local rows, at whatever height is current. Like any
    /// commit, an empty one fails after a failed write.
    pub fn commit_local(&self, local: &Changes) -> Result<(), StoreError> {
        if local.is_empty() {
            return self.writer.lock().as_ref().map(drop).ok_or(StoreError::Poisoned);
        }
        let state = &Changes::new();
        self.write_commit(state, local, |version| {
            version.apply_commit(version.height, state, local)
        })
        .map(drop)
    }

    /// Commits the changes of `prepared`. It hashes nothing if that is based on the latest state.
    pub fn commit_prepared(&self, prepared: &PreparedCommit) -> Result<Snapshot, StoreError> {
        let (state, changes, local) =
            (prepared.get_state(), &**prepared.get_changes(), &Changes::new());
        self.write_commit(changes, local, |version| {
            if !prepared.is_based_on(&version.create_snapshot(&version.state)) {
                return version.apply_commit(state.height, changes, local);
            }
            version.state = state.tree.clone();
            version.set_height(state.height)
        })
    }

    /// Returns whether commits will soon wait unless [`Store::write_checkpoint`] runs. Never blocks.
    pub fn is_checkpoint_due(&self) -> bool {
        self.exceeds_limit(DUE_PERCENT)
    }

    /// Writes the changed subtrees as pages and starts a new log. Commits on other threads wait
    /// only for its last step.
    pub fn write_checkpoint(&self) -> Result<(), StoreError> {
        self.run_checkpoint(&self.checkpoint_lock.lock())
    }

    /// Returns the staged state, which a sync assembles beside the live one. It is what an earlier
    /// sync left, also before a restart, or else a copy of the live state.
    pub fn open_staged_state(&self) -> Result<Snapshot, StoreError> {
        self.update_staged_tree(|version| Ok(version.staged.clone().or(version.state.clone())))?;
        let version = self.current.read();
        Ok(version.create_snapshot(&version.staged))
    }

    /// Replaces the staged rows in `chunk`'s range. A crash loses at most the last
    /// [`StoreConfig::dirty_bytes`] of staged chunks.
    pub fn stage_chunk(&self, chunk: VerifiedChunk) -> Result<(), StoreError> {
        self.update_staged_tree(|version| {
            replace_range(&version.pages, &version.staged, &chunk.range, chunk.tree)
        })
    }

    /// Deletes the staged state, if there is one.
    pub fn discard_staged_state(&self) -> Result<(), StoreError> {
        self.update_staged_tree(|_| Ok(None))
    }

    /// Atomically and durably makes the staged state the live one, if its root is that of `target`.
    /// Node-local rows stay as they are.
    pub fn install_staged_state(&self, target: StateCommitment) -> Result<Snapshot, StoreError> {
        let (_checkpoint_guard, mut writer) = (self.checkpoint_lock.lock(), self.writer.lock());
        let mut version = self.current.read().clone();
        version.state = version.staged.take();
        let actual = get_root(&version.state);
        if actual != target.root {
            return Err(StoreError::StagedRootMismatch { expected: target.root, actual });
        }
        version.set_height(target.height)?;
        writer.take().ok_or(StoreError::Poisoned)?;
        self.activate_checkpoint(self.write_pages(&version)?, writer)
    }

    /// Applies `update` to a copy of the current version, logs the changes, and then publishes it.
    fn write_commit(
        &self,
        state: &Changes,
        local: &Changes,
        update: impl FnOnce(&mut Version) -> Result<(), StoreError>,
    ) -> Result<Snapshot, StoreError> {
        self.enforce_limits()?;
        let mut writer_slot = self.writer.lock();
        let mut version = self.current.read().clone();
        update(&mut version)?;
        let record = CommitRecord { height: version.height, state, local };
        let mut writer = writer_slot.take().ok_or(StoreError::Poisoned)?;
        writer.log.append_record(&record)?;
        if let Some(commits) = &mut writer.recent_commits {
            let CommitRecord { height, state, local } = record;
            commits.push(Commit { height, state: state.clone(), local: local.clone() });
        }
        version.log_bytes = writer_slot.insert(writer).log.length_bytes;
        Ok(self.swap_version(&mut version))
    }

    /// Publishes `version` and leaves the previous one in it, to be freed outside the readers' lock.
    fn swap_version(&self, version: &mut Version) -> Snapshot {
        let snapshot = version.create_snapshot(&version.state);
        std::mem::swap(&mut *self.current.write(), version);
        snapshot
    }

    fn update_staged_tree(
        &self,
        create_tree: impl FnOnce(&Version) -> Result<Tree, StoreError>,
    ) -> Result<(), StoreError> {
        self.enforce_limits()?;
        let (_checkpoint_guard, writer) = (self.checkpoint_lock.lock(), self.writer.lock());
        writer.as_ref().ok_or(StoreError::Poisoned)?;
        let mut version = self.current.read().clone();
        version.staged = create_tree(&version)?;
        self.swap_version(&mut version);
        Ok(())
    }

    fn get_local_snapshot(&self) -> Snapshot {
        let version = self.current.read();
        version.create_snapshot(&version.local)
    }

    fn exceeds_limit(&self, percent: u64) -> bool {
        let version = self.current.read();
        version.get_dirty_bytes() > self.config.dirty_bytes / 100 * percent
            || version.log_bytes > self.config.log_bytes / 100 * percent
    }

    /// Above a limit, waits for the running checkpoint or else writes one.
    fn enforce_limits(&self) -> Result<(), StoreError> {
        if self.exceeds_limit(100) {
            let checkpoint_guard = self.checkpoint_lock.lock();
            if self.exceeds_limit(100) {
                self.run_checkpoint(&checkpoint_guard)?;
            }
        }
        Ok(())
    }

    fn run_checkpoint(&self, _checkpoint_guard: &MutexGuard<()>) -> Result<(), StoreError> {
        let replace_log = || {
            let mut writer = self.writer.lock();
            take_recent_commits(&mut writer)?;
            let version = self.current.read().clone();
            drop(writer);
            let mut checkpoint = self.write_pages(&version)?;
            for _ in 0..CATCH_UP_COUNT {
                let commits = take_recent_commits(&mut self.writer.lock())?;
                checkpoint.repeat_commits(commits)?;
            }
            let mut writer = self.writer.lock();
            checkpoint.repeat_commits(take_recent_commits(&mut writer)?)?;
            self.activate_checkpoint(checkpoint, writer)
        };
        replace_log().map(drop).inspect_err(|_| *self.writer.lock() = None)
    }

    /// Durably writes `version` as pages, and starts the log that refers to them.
    fn write_pages(&self, version: &Version) -> Result<Checkpoint, StoreError> {
        let mut pages = PageReader::clone(&version.pages);
        let (trees, files) =
            write_trees(&*self.disk, &pages, version.get_trees(), self.config.segment_bytes)?;
        pages.files = files;
        let roots = trees.each_ref().map(|tree| tree.as_ref().and_then(Node::get_reference));
        let mut record = CheckpointRecord { height: version.height, roots, ..Default::default() };
        for (&segment_id, file) in &pages.files {
            record.segment_lengths.insert(segment_id, file.get_length()?);
        }
        let log = Log::create(&*self.disk, &record)?;
        Ok(Checkpoint { log, version: Version::new(record.height, trees, pages) })
    }

    /// Replacing the log is a checkpoint's commit point. Compacted segments are deleted after it.
    fn activate_checkpoint(
        &self,
        Checkpoint { log, mut version }: Checkpoint,
        mut writer: MutexGuard<Option<Writer>>,
    ) -> Result<Snapshot, StoreError> {
        // Closing the replaced log frees its blocks, which no commit should wait for.
        let _old_writer = writer.take();
        log.activate_file(&*self.disk)?;
        version.log_bytes = log.length_bytes;
        let snapshot = self.swap_version(&mut version);
        *writer = Some(Writer { log, recent_commits: None });
        drop(writer);
        remove_unlisted_segments(&*self.disk, &snapshot.pages.files)?;
        Ok(snapshot)
    }
}
