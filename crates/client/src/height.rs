//! The highest verified height and validator set, below which the client accepts no reply.

use crate::Client;
use crate::change_log::{ChangeLog, open_for_update};
use crate::files::{FileError, get_parent_directory};
use gerdt_types::{
    ChainId, Height,
    certificate::{FinalityProof, FinalityVerifier},
};
use parking_lot::Mutex;
use std::{
    fs::{File, TryLockError},
    io::{self, Read, Seek},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, mpsc},
    time::{Duration, Instant},
};

/// Versions the height file, whose one line is `FORMAT_TAG chain_id height set_index`.
const FORMAT_TAG: &str = "gerdt-height-v2";
const MAX_FILE_BYTES: u64 = 512;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(2);
/// How long [`Client::new`] blocks for the lock before it leaves the file to the first request.
const INITIAL_LOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a client skips an optional height file after an I/O error.
const IO_RETRY_DELAY: Duration = Duration::from_secs(60);

/// How far a reply shows the chain to have advanced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ChainPosition {
    pub height: Height,
    /// The index of the certifying validator set, which the [`ChangeLog`] identifies.
    pub set_index: u32,
}

impl ChainPosition {
    fn merge_with(self, other: Self) -> Self {
        Self {
            height: self.height.max(other.height),
            set_index: self.set_index.max(other.set_index),
        }
    }
}

pub(crate) struct HeightFloor {
    /// With the time at which it last advanced.
    position: Mutex<(ChainPosition, Instant)>,
    file: Option<Mutex<HeightFile>>,
    /// Wakes the thread that does all I/O on an optional `file` after it has been loaded.
    merge_requests: OnceLock<mpsc::SyncSender<()>>,
    /// The result of that thread's last merge. It fails for a foreign file or a diverging change.
    merge_result: Mutex<Result<(), FileError>>,
}

#[derive(Debug)]
enum MergeError {
    /// Another process holds the lock of the file at this path.
    Locked(PathBuf),
    /// A system call has failed.
    Io(FileError),
    File(FileError),
}

impl MergeError {
    fn new(path: &Path, error: io::Error) -> Self {
        let variant = if error.raw_os_error().is_some() { Self::Io } else { Self::File };
        variant(FileError::new(path, error))
    }
}

impl From<FileError> for MergeError {
    fn from(error: FileError) -> Self {
        Self::File(error)
    }
}

impl HeightFloor {
    pub fn new(file: Option<HeightFile>) -> Self {
        let position = Mutex::new((ChainPosition::default(), Instant::now()));
        Self {
            position,
            file: file.map(Mutex::new),
            merge_requests: OnceLock::new(),
            merge_result: Mutex::new(Ok(())),
        }
    }

    pub fn get_position(&self) -> ChainPosition {
        self.position.lock().0
    }

    /// Returns the time since the position last advanced, by the monotonic clock.
    pub fn get_age(&self) -> Duration {
        self.position.lock().1.elapsed()
    }

    fn raise_to(&self, position: ChainPosition) {
        let mut current = self.position.lock();
        let position = current.0.merge_with(position);
        if position != current.0 {
            *current = (position, Instant::now());
        }
    }
}

impl Client {
    /// Adopts the stored position of a new client.
    pub(crate) fn load_floor(&self) -> Result<(), FileError> {
        let start = Instant::now();
        loop {
            match self.try_raise_floor(ChainPosition::default()) {
                Err(MergeError::Io(error) | MergeError::File(error)) => return Err(error),
                Err(MergeError::Locked(_)) if start.elapsed() < INITIAL_LOCK_TIMEOUT => {
                    std::thread::sleep(LOCK_RETRY_DELAY);
                }
                _ => return Ok(()),
            }
        }
    }

    /// Adopts what other processes have stored in the height file.
    pub(crate) async fn refresh_floor(&self) -> Result<(), FileError> {
        self.raise_floor(ChainPosition::default()).await
    }

    /// Stores `position`. A required height file has it before the caller sees it.
    pub(crate) async fn raise_floor(&self, position: ChainPosition) -> Result<(), FileError> {
        let (start, timeout) = (Instant::now(), self.shared.timeout);
        loop {
            match self.try_raise_floor(position) {
                Ok(()) => return Ok(()),
                Err(MergeError::Io(error) | MergeError::File(error)) => return Err(error),
                Err(MergeError::Locked(path)) if start.elapsed() >= timeout => {
                    let reason = format!(
                        "another process has held the file's lock for {timeout:?}; resume or end it"
                    );
                    return Err(FileError::new(&path, reason));
                }
                Err(MergeError::Locked(_)) => tokio::time::sleep(LOCK_RETRY_DELAY).await,
            }
        }
    }

    fn try_raise_floor(&self, position: ChainPosition) -> Result<(), MergeError> {
        let floor = &self.shared.floor;
        if let Some(merge_requests) = floor.merge_requests.get() {
            floor.raise_to(position);
            // If the channel is full, the pending merge stores `position`.
            merge_requests.try_send(()).ok();
            return Ok(floor.merge_result.lock().clone()?);
        }
        let mut file = floor.file.as_ref().map(Mutex::lock);
        let mut position = floor.get_position().merge_with(position);
        if let Some(file) = &mut file
            && file.needs_merge(position)
        {
            position = self.update_verifier(|verifier| file.merge_or_warn(position, verifier))?;
        }
        floor.raise_to(position);
        if file.is_some_and(|file| !file.is_required) {
            floor.merge_requests.get_or_init(|| self.spawn_merge_thread());
        }
        Ok(())
    }

    /// The thread ends after the last clone of the client is dropped.
    fn spawn_merge_thread(&self) -> mpsc::SyncSender<()> {
        let ((sender, receiver), shared) = (mpsc::sync_channel(1), Arc::downgrade(&self.shared));
        std::thread::spawn(move || {
            for shared in receiver.iter().map_while(|()| shared.upgrade()) {
                let client = Client::from_shared(shared);
                let result = match client.merge_optional_file() {
                    Ok(()) => Ok(()),
                    Err(MergeError::Io(error) | MergeError::File(error)) => Err(error),
                    // The next read repeats the request.
                    Err(MergeError::Locked(_)) => continue,
                };
                *client.shared.floor.merge_result.lock() = result;
            }
        });
        sender
    }

    /// Merges with a copy of the verifier, so that blocked I/O holds no mutex that a read needs.
    fn merge_optional_file(&self) -> Result<(), MergeError> {
        let floor = &self.shared.floor;
        let (file, position) = (floor.file.as_ref().map(Mutex::lock), floor.get_position());
        let Some(mut file) = file.filter(|file| file.needs_merge(position)) else { return Ok(()) };
        let mut copy = self.update_verifier(|verifier| verifier.clone());
        let position = file.merge_or_warn(position, &mut copy)?;
        let is_prefix = self.update_verifier(|verifier| {
            let is_prefix = copy.get_changes().starts_with(verifier.get_changes());
            if is_prefix {
                *verifier = copy;
            }
            is_prefix
        });
        if is_prefix {
            floor.raise_to(position);
        } else {
            // A concurrent read has adopted changes. The next merge compares them with the log.
            file.logged_change_count = 0;
        }
        Ok(())
    }
}

/// A stored [`ChainPosition`]. Processes may share the file.
pub(crate) struct HeightFile {
    path: PathBuf,
    chain_id: ChainId,
    syncs_writes: bool,
    is_required: bool,
    /// When the client last ignored an I/O error.
    error_time: Option<Instant>,
    /// It stays open, so that a later lack of descriptors cannot stop the client.
    handle: File,
    change_log: ChangeLog,
    /// The result of the last merge.
    merged_position: Option<ChainPosition>,
    /// The changes that this process has found in, or added to, `change_log`.
    logged_change_count: u32,
}

impl HeightFile {
    pub fn open(
        path: PathBuf,
        chain_id: ChainId,
        syncs_writes: bool,
        is_required: bool,
    ) -> Result<Self, FileError> {
        Ok(Self {
            handle: open_for_update(&path).map_err(|error| FileError::new(&path, error))?,
            change_log: ChangeLog::new(&path, chain_id),
            path,
            chain_id,
            syncs_writes,
            is_required,
            error_time: None,
            merged_position: None,
            logged_change_count: 0,
        })
    }

    fn needs_merge(&self, position: ChainPosition) -> bool {
        self.error_time.is_none_or(|time| time.elapsed() >= IO_RETRY_DELAY)
            && !self.is_current(position)
    }

    /// Calls [`Self::merge_position`], but returns `position` if an optional file has an I/O error.
    fn merge_or_warn(
        &mut self,
        position: ChainPosition,
        verifier: &mut FinalityVerifier,
    ) -> Result<ChainPosition, MergeError> {
        match self.merge_position(position, verifier) {
            Err(MergeError::Io(error)) if !self.is_required => {
                tracing::warn!(%error, "cannot store the verified height");
                self.error_time = Some(Instant::now());
                Ok(position)
            }
            result => result,
        }
    }

    /// Returns whether merging `position` would change nothing. It needs no lock, because a torn
    /// read only causes a merge.
    fn is_current(&self, position: ChainPosition) -> bool {
        self.merged_position == Some(position)
            && self.logged_change_count == position.set_index
            && self.read_position().is_ok_and(|(stored, _)| stored == position)
    }

    /// Stores and returns the maximum of `position` and the stored position. `verifier` and the
    /// change log each receive the changes that only the other has.
    fn merge_position(
        &mut self,
        position: ChainPosition,
        verifier: &mut FinalityVerifier,
    ) -> Result<ChainPosition, MergeError> {
        self.handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => MergeError::Locked(self.path.clone()),
            TryLockError::Error(error) => self.create_error(error),
        })?;
        let result = self.update_files(position, verifier.get_changes());
        // The slow steps follow the unlock, so that a paused process rarely holds the lock.
        self.handle.unlock().map_err(|error| self.create_error(error))?;
        let (merged, new_changes, write_result) = result?;
        for change in new_changes {
            let result = verifier.add_change(change);
            result.map_err(|error| FileError::new(&self.change_log.path, error))?;
        }
        // A client that ignores this error still needs the stored changes.
        write_result.map_err(|error| self.create_error(error))?;
        if self.syncs_writes && self.merged_position != Some(merged) {
            self.sync_file(merged).map_err(|error| self.create_error(error))?;
        }
        if self.change_log.is_open() {
            self.logged_change_count = merged.set_index.min(verifier.get_changes().len() as u32);
        }
        self.merged_position = Some(merged);
        Ok(merged)
    }

    /// Requires the lock. Returns the merged position, the stored changes after `changes`, and the
    /// result of writing the position.
    fn update_files(
        &mut self,
        position: ChainPosition,
        changes: &[FinalityProof],
    ) -> Result<(ChainPosition, Vec<FinalityProof>, io::Result<()>), MergeError> {
        let (stored, mut text) = self.read_position().map_err(|error| self.create_error(error))?;
        let merged @ ChainPosition { height, set_index } = stored.merge_with(position);
        let mut new_changes = Vec::new();
        if self.logged_change_count.min(stored.set_index) < set_index {
            let result = self.change_log.merge_changes(stored.set_index as usize, changes);
            new_changes = result.map_err(|error| MergeError::new(&self.change_log.path, error))?;
        }
        if merged != stored {
            // The line has a fixed length below one sector, so it is overwritten atomically.
            text = format!("{FORMAT_TAG} {} {height:020} {set_index:010}\n", self.chain_id);
        }
        // Unchanged text is written too. If its last sync failed, it is only in the page cache, and
        // a sync alone would succeed without writing it.
        Ok((merged, new_changes, self.handle.write_all_at(text.as_bytes(), 0)))
    }

    fn read_position(&self) -> io::Result<(ChainPosition, String)> {
        let mut handle = &self.handle;
        handle.rewind()?;
        let text = io::read_to_string(handle.take(MAX_FILE_BYTES))?;
        let position = parse_position(&text, &self.chain_id).ok_or_else(|| {
            io::Error::other(format!("not a {FORMAT_TAG} file; delete it or set height_file"))
        })?;
        Ok((position, text))
    }

    fn sync_file(&self, position: ChainPosition) -> io::Result<()> {
        self.handle.sync_data()?;
        if position == ChainPosition::default() {
            File::open(get_parent_directory(&self.path))?.sync_all()?;
        }
        Ok(())
    }

    fn create_error(&self, error: io::Error) -> MergeError {
        MergeError::new(&self.path, error)
    }
}

fn parse_position(text: &str, chain_id: &ChainId) -> Option<ChainPosition> {
    // A power loss during the first write can keep the file's new length without its bytes.
    match text.trim_end_matches('\0').split_whitespace().collect::<Vec<_>>()[..] {
        [FORMAT_TAG, stored_id, height, set_index] if stored_id == chain_id.to_string() => {
            Some(ChainPosition { height: height.parse().ok()?, set_index: set_index.parse().ok()? })
        }
        [] | [FORMAT_TAG, _, _, _] => Some(ChainPosition::default()),
        _ => None,
    }
}
