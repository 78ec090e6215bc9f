//! Atomic commits and recovery.

use std::{path::Path, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::{
    Changes, KeyRange, Row, StateCommitment, StateRead, StorageError, limits::MAX_KEY_BYTES,
};
use parking_lot::{Mutex, RwLock};

use crate::{
    Disk, Snapshot, StoreError, SystemDisk, VerifiedChunk,
    checkpoint::write_trees,
    log::{LOG_FILE_NAME, Log},
    node::{Node, PageReference, Tree, get_root},
    pages::{PageReader, SEGMENT_FILE_PREFIX},
    segments::{SegmentLengths, open_segments, remove_unlisted_segments},
    splice::replace_range,
    update::apply_changes,
};

/// The store's memory and file size limits. None of them affects the state root.
#[derive(Clone, Copy, Debug)]
pub struct StoreConfig {
    /// Memory for pages that were loaded from disk.
    pub cache_bytes: u64,
    /// Memory for changed subtrees, above which a commit takes a checkpoint.
    pub dirty_bytes: u64,
    /// Log length above which a commit takes a checkpoint. It bounds the restart time.
    pub log_bytes: u64,
    /// Length at which a segment file is closed. It is the unit of compaction.
    pub segment_bytes: u32,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            cache_bytes: 96 << 20,
            dirty_bytes: 64 << 20,
            log_bytes: 32 << 20,
            segment_bytes: 32 << 20,
        }
    }
}

/// The first record of the log.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct CheckpointRecord {
    height: u64,
    /// In the order of [`Version::get_trees`].
    roots: [Option<PageReference>; 3],
    segment_lengths: SegmentLengths,
}

/// Every later record of the log. `C` is [`Changes`] or a reference to it.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct CommitRecord<C> {
    height: u64,
    state: C,
    local: C,
}

/// Everything that the store holds after one commit.
#[derive(Clone)]
struct Version {
    height: u64,
    state: Tree,
    local: Tree,
    /// The state that a sync is assembling. Only checkpoints make it durable.
    staged: Tree,
    pages: Arc<PageReader>,
}

impl Version {
    fn from_checkpoint(checkpoint: CheckpointRecord, pages: PageReader) -> Self {
        let [state, local, staged] = checkpoint.roots.map(|root| root.map(Node::create_stored));
        Self { height: checkpoint.height, state, local, staged, pages: Arc::new(pages) }
    }

    fn apply_commit(
        &mut self,
        height: u64,
        state: &Changes,
        local: &Changes,
    ) -> Result<(), StoreError> {
        self.set_height(height)?;
        self.state = apply_changes(&self.pages, &self.state, state)?;
        self.local = apply_changes(&self.pages, &self.local, local)?;
        Ok(())
    }

    fn set_height(&mut self, height: u64) -> Result<(), StoreError> {
        if height < self.height {
            return Err(StoreError::HeightRegression { height, current_height: self.height });
        }
        self.height = height;
        Ok(())
    }

    fn get_trees(&self) -> [&Tree; 3] {
        [&self.state, &self.local, &self.staged]
    }

    fn get_dirty_bytes(&self) -> u64 {
        self.get_trees().into_iter().flatten().map(|root| root.resident_bytes).sum()
    }

    fn create_snapshot(&self, tree: &Tree) -> Snapshot {
        Snapshot { height: self.height, tree: tree.clone(), pages: self.pages.clone() }
    }
}

/// How a write becomes durable unless a checkpoint is due anyway.
enum Durability<'a> {
    LogRecord(CommitRecord<&'a Changes>),
    Checkpoint,
    Deferred,
}

/// The authenticated state, and node-local rows that are committed atomically with it.
///
/// All methods block. Writers are serialized, and readers never wait for a writer's I/O.
pub struct Store {
    disk: Box<dyn Disk>,
    config: StoreConfig,
    /// The writer lock. It is `None` after a failed write, when the files' contents are unknown.
    log: Mutex<Option<Log>>,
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
            Log::create(&disk, &CheckpointRecord::default())?;
        }
        let (log, checkpoint, commits) =
            Log::recover::<CheckpointRecord, CommitRecord<Changes>>(&disk)?;
        let pages =
            PageReader::new(open_segments(&disk, &checkpoint.segment_lengths)?, config.cache_bytes);

        // One merged batch hashes each changed node once instead of once per commit.
        let mut merged =
            CommitRecord::<Changes> { height: checkpoint.height, ..Default::default() };
        for commit in commits {
            merged.height = commit.height;
            merged.state.extend(commit.state);
            merged.local.extend(commit.local);
        }
        let mut version = Version::from_checkpoint(checkpoint, pages);
        version.apply_commit(merged.height, &merged.state, &merged.local)?;
        Ok(Self {
            disk: Box::new(disk),
            config,
            log: Mutex::new(Some(log)),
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
        validate_keys(changes.keys().chain(local.keys()))?;
        let record = CommitRecord { height, state: changes, local };
        self.write_version(Durability::LogRecord(record), |version| {
            version.apply_commit(height, changes, local)
        })
    }

    /// Returns the staged state, which a sync assembles beside the live one. It is what an earlier
    /// sync left, also before a restart, or else a copy of the live state.
    pub fn open_staged_state(&self) -> Result<Snapshot, StoreError> {
        self.write_version(Durability::Deferred, |version| {
            version.staged = version.staged.take().or_else(|| version.state.clone());
            Ok(())
        })?;
        let version = self.current.read();
        Ok(version.create_snapshot(&version.staged))
    }

    /// Replaces the staged rows in `chunk`'s range. A crash loses at most the last
    /// [`StoreConfig::dirty_bytes`] of staged chunks.
    pub fn stage_chunk(&self, chunk: VerifiedChunk) -> Result<(), StoreError> {
        self.write_version(Durability::Deferred, |version| {
            version.staged =
                replace_range(&version.pages, &version.staged, &chunk.range, chunk.tree)?;
            Ok(())
        })?;
        Ok(())
    }

    /// Deletes the staged state, if there is one.
    pub fn discard_staged_state(&self) -> Result<(), StoreError> {
        self.write_version(Durability::Deferred, |version| {
            version.staged = None;
            Ok(())
        })?;
        Ok(())
    }

    /// Atomically and durably makes the staged state the live one, if its root is that of `target`.
    /// Node-local rows stay as they are.
    pub fn install_staged_state(&self, target: StateCommitment) -> Result<Snapshot, StoreError> {
        self.write_version(Durability::Checkpoint, |version| {
            version.state = version.staged.take();
            let actual = get_root(&version.state);
            if actual != target.root {
                return Err(StoreError::StagedRootMismatch { expected: target.root, actual });
            }
            version.set_height(target.height)
        })
    }

    /// Applies `update` to a copy of the current version, persists it, and then publishes it.
    fn write_version(
        &self,
        durability: Durability,
        update: impl FnOnce(&mut Version) -> Result<(), StoreError>,
    ) -> Result<Snapshot, StoreError> {
        let mut log_slot = self.log.lock();
        let mut version = self.current.read().clone();
        update(&mut version)?;
        let mut log = log_slot.take().ok_or(StoreError::Poisoned)?;
        let is_within_limits = version.get_dirty_bytes() <= self.config.dirty_bytes
            && log.length_bytes <= self.config.log_bytes;
        match durability {
            Durability::LogRecord(record) if is_within_limits => log.append_record(&record)?,
            Durability::Deferred if is_within_limits => {}
            _ => (log, version) = self.write_checkpoint(&version)?,
        }
        let snapshot = version.create_snapshot(&version.state);
        // The swap frees the previous version after the readers' lock is released.
        std::mem::swap(&mut *self.current.write(), &mut version);
        *log_slot = Some(log);
        Ok(snapshot)
    }

    fn get_local_snapshot(&self) -> Snapshot {
        let version = self.current.read();
        version.create_snapshot(&version.local)
    }

    /// Writes `version` as pages. Replacing the log is the commit point: the pages are durable
    /// before it, and compacted segments are deleted after it.
    fn write_checkpoint(&self, version: &Version) -> Result<(Log, Version), StoreError> {
        let mut pages = PageReader::clone(&version.pages);
        let mut checkpoint = CheckpointRecord { height: version.height, ..Default::default() };
        (checkpoint.roots, pages.files) =
            write_trees(&*self.disk, &pages, version.get_trees(), self.config.segment_bytes)?;
        for (&segment_id, file) in &pages.files {
            checkpoint.segment_lengths.insert(segment_id, file.get_length()?);
        }
        let log = Log::create(&*self.disk, &checkpoint)?;
        remove_unlisted_segments(&*self.disk, &checkpoint.segment_lengths)?;
        Ok((log, Version::from_checkpoint(checkpoint, pages)))
    }
}

fn validate_keys<'a>(mut keys: impl Iterator<Item = &'a Vec<u8>>) -> Result<(), StoreError> {
    match keys.find(|key| key.len() > MAX_KEY_BYTES) {
        Some(key) => Err(StoreError::KeyTooLong { length_bytes: key.len() }),
        None => Ok(()),
    }
}
