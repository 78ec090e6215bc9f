//! The output path of a payment export. It never replaces a file that may have to be paid.

use gerdt_client::files::{AtomicFile, FileError, get_parent_directory};
use gerdt_payments::Notice;
use gerdt_types::hash_name;
use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

const LOCK_TIMEOUT: Duration = Duration::from_secs(60);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct PaymentOutput<'a> {
    path: &'a Path,
    file: AtomicFile<'a>,
}

impl<'a> PaymentOutput<'a> {
    pub fn open(path: &'a Path) -> Result<Self, FileError> {
        Ok(Self { path, file: AtomicFile::create(path)? })
    }

    /// Checks that the file of a new run, which no existing file can equal, can be written.
    pub fn validate_vacant(&self) -> Result<(), FileError> {
        self.validate_content(b"")
    }

    /// Checks that no existing file stops [`Self::commit`] of `content`.
    pub fn validate_content(&self, content: &[u8]) -> Result<(), FileError> {
        match read_existing(self.path)? {
            Some(existing) if existing != content && !is_replaceable(&existing) => {
                Err(create_conflict_error(self.path))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether it wrote the file, which it does not if that has `content` already.
    pub fn commit(self, content: &[u8]) -> Result<bool, FileError> {
        let Self { path, file, .. } = self;
        let has_replaceable_file = || {
            read_existing(path).map(|content| content.is_some_and(|bytes| is_replaceable(&bytes)))
        };
        // A rename is unconditional, so exports take turns from the last read until after it.
        let lock = has_replaceable_file()?.then(|| OutputLock::lock_output(path)).transpose()?;
        if lock.is_some() && has_replaceable_file()? {
            return file.commit(|output| output.write_all(content)).map(|()| true);
        }
        let is_written = file.commit_new(content)?;
        // An earlier or concurrent export of the run may have written the same bytes.
        if !is_written && read_existing(path)?.as_deref() != Some(content) {
            return Err(create_conflict_error(path));
        }
        Ok(is_written)
    }
}

/// An exclusive lock on an output path. It has its own file, because another program may hold a
/// lock on the directory or on the output.
struct OutputLock {
    lock_path: PathBuf,
    _file: File,
}

impl OutputLock {
    fn lock_output(path: &Path) -> Result<Self, FileError> {
        // A hash fits the limit on a name's length. The file system may ignore letter case.
        let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
        let lock_path =
            get_parent_directory(path).join(format!(".gerdt-{}.lock", hash_name(&name)));
        Self::lock_file(lock_path).map_err(|error| {
            FileError::new(path, format!("cannot lock it ({error}); use a new path"))
        })
    }

    fn lock_file(lock_path: PathBuf) -> io::Result<Self> {
        let deadline = Instant::now() + LOCK_TIMEOUT;
        while Instant::now() < deadline {
            let file = File::options().append(true).create(true).open(&lock_path)?;
            let inode = file.metadata()?.ino();
            match file.try_lock() {
                // The previous holder may have deleted the file since it was opened.
                Ok(()) if fs::metadata(&lock_path).is_ok_and(|current| current.ino() == inode) => {
                    return Ok(Self { lock_path, _file: file });
                }
                Ok(()) | Err(TryLockError::WouldBlock) => thread::sleep(LOCK_POLL_INTERVAL),
                Err(TryLockError::Error(error)) => return Err(error),
            }
        }
        Err(io::Error::other(format!("another export has held the lock for {LOCK_TIMEOUT:?}")))
    }
}

impl Drop for OutputLock {
    fn drop(&mut self) {
        // A file that remains is unlocked, and the next export reuses it.
        let _ = fs::remove_file(&self.lock_path);
    }
}

fn read_existing(path: &Path) -> Result<Option<Vec<u8>>, FileError> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(|error| FileError::new(path, error)),
    }
}

/// Accepts an empty file and a preview, and a marked CSV file without rows, which may be one.
fn is_replaceable(content: &[u8]) -> bool {
    let text = String::from_utf8_lossy(content);
    let is_marked_header = text.lines().count() == 1 && text.ends_with(",bic,notice\n");
    text.is_empty() || is_marked_header || Notice::find_in_file(&text) == Some(Notice::Preview)
}

fn create_conflict_error(path: &Path) -> FileError {
    FileError::new(
        path,
        "a different file exists, which an export never replaces; use another path",
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Barrier;

    #[test]
    fn a_lock_on_the_directory_or_the_file_does_not_block_an_export() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("payments.csv");
        let files = [File::open(&directory).unwrap(), File::create(&path).unwrap()];
        files.iter().for_each(|file| file.lock().unwrap());
        let (sender, receiver) = std::sync::mpsc::channel();
        thread::spawn(move || sender.send(PaymentOutput::open(&path).unwrap().commit(b"a")));
        assert_eq!(receiver.recv_timeout(2 * LOCK_TIMEOUT), Ok(Ok(true)));
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    }

    #[test]
    fn only_one_of_concurrent_exports_replaces_an_empty_file() {
        let directory = tempfile::tempdir().unwrap();
        let (path, barrier) = (directory.path().join("payments.csv"), Barrier::new(4));
        for _ in 0..20 {
            fs::write(&path, "").unwrap();
            let commit_content = |content: &'static str| {
                let output = PaymentOutput::open(&path).unwrap();
                barrier.wait();
                output.commit(content.as_bytes()).ok().map(|_| content)
            };
            let committed = thread::scope(|scope| {
                let threads =
                    ["a", "b", "c", "d"].map(|text| scope.spawn(move || commit_content(text)));
                Vec::from_iter(threads.into_iter().filter_map(|thread| thread.join().unwrap()))
            });
            assert_eq!(committed, [fs::read_to_string(&path).unwrap()]);
        }
    }
}
