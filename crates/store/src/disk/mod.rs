//! The file operations that the store needs, on a real directory or in memory.

mod memory;
mod system;

use rustix::io::Errno;
use std::{io, sync::Arc, time::SystemTime};

pub use memory::MemoryDisk;
pub use system::SystemDisk;

/// Returns whether the process or the machine lacked file descriptors or memory.
pub fn is_resource_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

/// A flat directory. Creating, renaming and removing files is durable only after [`Disk::sync`].
pub trait Disk: Send + Sync {
    /// Returns the name of every file.
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Opens the file `name`, and creates it if it does not exist.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Atomically replaces the file `to` with the file `from`.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;
    /// Unlinks the file `name`. Open handles remain readable.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes the directory's entries durable.
    fn sync(&self) -> io::Result<()>;

    /// Returns the version of the existing file `name`, without creating it.
    fn get_file_version(&self, name: &str) -> io::Result<FileVersion> {
        match self.list_files()?.iter().any(|listed| listed == name) {
            true => self.open_file(name)?.get_version(),
            false => Err(io::ErrorKind::NotFound.into()),
        }
    }

    /// Returns the contents of the existing file `name`, which need not be writable.
    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        let file = self.open_file(name)?;
        let mut bytes = vec![0; file.get_length()? as usize];
        file.read_exact_at(&mut bytes, 0).map(|()| bytes)
    }

    /// Like [`Self::read_file`], with a version that is no newer than the contents.
    fn read_versioned_file(&self, name: &str) -> io::Result<(FileVersion, Vec<u8>)> {
        Ok((self.get_file_version(name)?, self.read_file(name)?))
    }
}

/// Differs after a write to a file, unless that keeps the length and falls within the resolution of
/// the file system's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileVersion {
    length_bytes: u64,
    modification_time: SystemTime,
}

/// An append-only file. Its contents are durable only after [`DiskFile::sync`].
pub trait DiskFile: Send + Sync {
    /// Returns the file's length in bytes.
    fn get_length(&self) -> io::Result<u64>;
    /// Returns the version of the contents, which also reflects writes by other processes.
    fn get_version(&self) -> io::Result<FileVersion>;
    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Appends `bytes`. After an error, a prefix of them may have been written.
    fn append(&self, bytes: &[u8]) -> io::Result<()>;
    /// Shortens the file to `length_bytes`.
    fn truncate(&self, length_bytes: u64) -> io::Result<()>;
    /// Makes the file's contents and length durable. After an error, the unsynced bytes may stay
    /// readable although no later sync writes them, so the caller must stop using the file.
    fn sync(&self) -> io::Result<()>;
    /// Frees the memory in which the operating system caches the file's synced contents.
    fn evict_cache(&self) -> io::Result<()>;

    /// Makes later reads return only durable bytes. Call it before reading a file that an earlier
    /// process may have been writing.
    ///
    /// The sync covers a process that was killed before its own sync. The eviction covers one
    /// whose sync failed: Linux then marks the unwritten pages clean and keeps them cached.
    fn sync_and_evict(&self) -> io::Result<()> {
        self.sync()?;
        self.evict_cache()
    }
}
