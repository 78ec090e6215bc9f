//! Writes the files of a dataset to a directory.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, io, io::Write};

use gerdt_vm::dataset::{CHUNK_BYTES, Dataset, FileEntry, ManifestError};
use rayon::prelude::{IntoParallelRefIterator, ParallelIterator};
use tempfile::TempDir;

use crate::DiskCache;

/// A download mostly waits for round trips.
const THREAD_COUNT: usize = 16;
/// Holds a pack while its other files are written.
const PACK_CACHE_BYTES: u64 = 256 << 20;

/// Why no directory was created.
#[derive(Debug, thiserror::Error)]
pub enum ExtractionError {
    #[error("cannot create {path:?}: {reason}")]
    Write { path: PathBuf, reason: io::Error },
    #[error("the dataset has no file or directory {0:?}")]
    UnknownPath(PathBuf),
    #[error(transparent)]
    Read(#[from] ManifestError),
}

/// A new directory, which appears complete or not at all.
pub struct Extraction {
    path: PathBuf,
    staging: TempDir,
}

fn create_write_error(path: &Path) -> impl Fn(io::Error) -> ExtractionError {
    move |reason| ExtractionError::Write { path: path.into(), reason }
}

impl Extraction {
    /// Fails if `path` exists, or its parent is not writable.
    pub fn start(path: &Path) -> Result<Self, ExtractionError> {
        let create_staging = || match path.try_exists()? {
            true => Err(io::ErrorKind::AlreadyExists.into()),
            false => tempfile::tempdir_in(std::path::absolute(path)?.with_file_name("")),
        };
        Ok(Self { path: path.into(), staging: create_staging().map_err(create_write_error(path))? })
    }

    /// Returns a cache that lasts as long as the extraction.
    pub fn create_cache(&self) -> DiskCache {
        DiskCache::new(self.staging.path().join("packs"), PACK_CACHE_BYTES)
    }

    /// Writes the entries at or below `paths`, or without any all of them, and returns their number.
    /// `on_progress` receives the entries written so far, and that number. Blocking.
    pub fn write_files(
        self,
        dataset: &Dataset,
        paths: &[PathBuf],
        on_progress: impl Fn(usize, usize) + Sync,
    ) -> Result<usize, ExtractionError> {
        let manifest = dataset.read_manifest()?;
        let is_below = |entry: &FileEntry, path: &PathBuf| {
            Path::new(&entry.path).starts_with(path.strip_prefix(".").unwrap_or(path))
        };
        let is_selected =
            |entry: &&_| paths.is_empty() || paths.iter().any(|path| is_below(entry, path));
        let entries = Vec::from_iter(manifest.get_entries().iter().filter(is_selected));
        if let Some(path) =
            paths.iter().find(|path| !entries.iter().any(|entry| is_below(entry, path)))
        {
            return Err(ExtractionError::UnknownPath(path.clone()));
        }
        let (directory, written_count) = (self.staging.path().join("files"), AtomicUsize::new(0));
        let pool = rayon::ThreadPoolBuilder::new().num_threads(THREAD_COUNT).build();
        let pool = pool.map_err(io::Error::other).map_err(create_write_error(&self.path))?;
        pool.install(|| {
            entries.par_iter().try_for_each(|entry| {
                write_entry(dataset, entry, &directory)?;
                on_progress(written_count.fetch_add(1, Ordering::Relaxed) + 1, entries.len());
                Ok::<_, ExtractionError>(())
            })
        })?;
        let publish = || {
            fs::create_dir_all(&directory)?;
            rustix::fs::syncfs(fs::File::open(&directory)?)?;
            fs::rename(&directory, &self.path)
        };
        publish().map_err(create_write_error(&self.path))?;
        Ok(entries.len())
    }
}

/// A manifest's paths are relative and have no `..`, so they stay in `directory`.
fn write_entry(
    dataset: &Dataset,
    entry: &FileEntry,
    directory: &Path,
) -> Result<(), ExtractionError> {
    let FileEntry { path, offset, properties } = entry;
    let create_error = create_write_error(Path::new(path));
    let parent = path.rsplit_once('/').map_or("", |parts| parts.0);
    fs::create_dir_all(directory.join(parent)).map_err(&create_error)?;
    if path.ends_with('/') {
        return Ok(());
    }
    let mut file = fs::File::create_new(directory.join(path)).map_err(&create_error)?;
    for start in (0..properties.size_bytes).step_by(CHUNK_BYTES as usize) {
        let byte_count = (properties.size_bytes - start).min(CHUNK_BYTES) as usize;
        let bytes = dataset.read_bytes(offset + start, byte_count).map_err(ManifestError::Chunk)?;
        file.write_all(&bytes).map_err(&create_error)?;
    }
    Ok(())
}
