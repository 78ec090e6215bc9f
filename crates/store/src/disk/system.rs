//! A directory of the operating system.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use super::{Disk, DiskFile, FileVersion, is_resource_shortage};

/// A real directory, locked against other processes for as long as this value lives.
pub struct SystemDisk {
    path: PathBuf,
    directory: File,
}

impl SystemDisk {
    /// Creates the directory `path` if necessary, and locks it.
    pub fn open(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let directory = (create_directory(&path).and_then(|()| lock_directory(&path)))
            .map_err(|error| add_path(&path, error))?;
        Ok(Self { path, directory })
    }
}

fn add_path(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot open {}: {error}", path.display()))
}

/// Creates `path` and its missing ancestors, and makes each new entry durable in its parent.
fn create_directory(path: &Path) -> io::Result<()> {
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(path)?;
    path.ancestors()
        .skip(1)
        .take(missing_count)
        .try_for_each(|parent| File::open(parent)?.sync_all())
}

fn lock_directory(path: &Path) -> io::Result<File> {
    let directory = File::open(path)?;
    match directory.try_lock() {
        Ok(()) => Ok(directory),
        Err(fs::TryLockError::Error(error)) => Err(error),
        Err(fs::TryLockError::WouldBlock) => {
            Err(io::Error::new(io::ErrorKind::WouldBlock, "another process holds its lock"))
        }
    }
}

fn get_version(metadata: &fs::Metadata) -> io::Result<FileVersion> {
    Ok(FileVersion { length_bytes: metadata.len(), modification_time: metadata.modified()? })
}

impl Disk for SystemDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into()))
            .collect()
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.path.join(name);
        match File::options().read(true).append(true).create(true).open(&path) {
            Ok(file) => Ok(Arc::new(file)),
            // These keep their error code, by which callers recognize a temporary shortage.
            Err(error) if is_resource_shortage(&error) => Err(error),
            Err(error) => Err(add_path(&path, error)),
        }
    }

    fn get_file_version(&self, name: &str) -> io::Result<FileVersion> {
        get_version(&fs::metadata(self.path.join(name))?)
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        fs::read(self.path.join(name))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.directory.sync_all()
    }
}

impl DiskFile for File {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn get_version(&self) -> io::Result<FileVersion> {
        get_version(&self.metadata()?)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        FileExt::read_exact_at(self, buffer, offset)
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let mut writer = self;
        writer.write_all(bytes)
    }

    fn truncate(&self, length_bytes: u64) -> io::Result<()> {
        self.set_len(length_bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn evict_cache(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed)?)
    }
}
