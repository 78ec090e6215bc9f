//! `gerdt dataset`

use crate::{context::Context, progress::Progress};
use anyhow::{Context as _, Result, ensure};
use gerdt_client::UploadProgress;
use gerdt_dataset::{Directory, DiskCache};
use gerdt_types::Hash;
use gerdt_vm::dataset::{CHUNK_BYTES, Dataset, FileEntry};
use rayon::prelude::{IntoParallelRefIterator, ParallelIterator};
use std::path::{Path, PathBuf};
use std::{fs, io::Write, sync::Arc};

/// A download mostly waits for round trips.
const DOWNLOAD_THREAD_COUNT: usize = 16;
/// Holds a pack while its other files are written.
const PACK_CACHE_BYTES: u64 = 256 << 20;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Store a directory on the validators, as `batch submit --data` does; repeat it to resume
    Upload {
        directory: PathBuf,
        /// Upload to a production chain although no SHA256SUMS in the directory lists some files
        #[arg(long)]
        no_data_digest: bool,
    },
    /// Download and verify the files of a stored dataset
    Get {
        /// The dataset's root, which `dataset upload` and `evidence verify` print
        root: Hash,
        /// The directory to create. It appears complete, or not at all
        #[arg(long, value_name = "DIR")]
        output_dir: PathBuf,
        /// Download only this file or directory of the dataset; repeatable
        #[arg(long = "path", value_name = "PATH")]
        paths: Vec<PathBuf>,
    },
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        let config = context.load_client_config()?;
        let client = config.create_client()?;
        match self {
            Self::Upload { directory, no_data_digest } => {
                let (signer, directory) = (config.load_signer()?, scan_directory(&directory)?);
                directory.validate_coverage(no_data_digest, Some(client.get_genesis()))?;
                let dataset = Arc::new(directory.into_dataset());
                let mut sent_bytes = 0;
                if let Some(plan) =
                    client.plan_dataset_upload(signer.get_account(), &dataset).await?
                {
                    client.validate_upload_funds(signer.get_account(), &plan).await?;
                    let upload =
                        client.upload_planned_data(&signer, &plan, create_upload_printer());
                    sent_bytes = upload.await?.sent_bytes;
                }
                let root = dataset.get_root();
                let view = serde_json::json!({ "root": root, "sent_bytes": sent_bytes });
                context.print_data(&view, |stdout| {
                    writeln!(stdout, "dataset {root} is stored; {sent_bytes} bytes were new")
                })
            }
            Self::Get { root, output_dir, paths } => {
                ensure!(!output_dir.exists(), "{} exists already", output_dir.display());
                let parent = std::path::absolute(&output_dir)?.with_file_name("");
                let staging = tempfile::Builder::new().prefix(".gerdt-").tempdir_in(&parent);
                let staging =
                    staging.with_context(|| format!("cannot write to {}", parent.display()))?;
                let cache = DiskCache::new(staging.path().join("packs"), PACK_CACHE_BYTES);
                let dataset = client.open_dataset(root, Some(cache)).await?;
                let download = move || {
                    let file_count = write_files(&dataset, &paths, &staging.path().join("files"))?;
                    fs::rename(staging.path().join("files"), &output_dir)?;
                    anyhow::Ok(file_count)
                };
                let file_count = tokio::task::spawn_blocking(download).await??;
                let view = serde_json::json!({ "root": root, "file_count": file_count });
                context.print_data(&view, |stdout| writeln!(stdout, "wrote {file_count} file(s)"))
            }
        }
    }
}

/// Hashes the directory at `path` and checks its `SHA256SUMS` files, showing the progress.
pub fn scan_directory(path: &Path) -> Result<Directory> {
    let progress = Progress::new("MiB of data hashed", 0);
    Ok(Directory::scan_with_progress(path, |read_bytes, total_bytes| {
        progress.set_total_count(total_bytes >> 20);
        progress.set_count(read_bytes >> 20);
    })?)
}

/// Returns a function that shows an upload's progress on stderr: first its transfer, then its checks.
pub fn create_upload_printer() -> impl FnMut(UploadProgress) + Send {
    let mut current = None::<(&str, Progress)>;
    move |UploadProgress { total_bytes, dispersed_bytes, stored_bytes, .. }| {
        let (label, done_bytes) = match stored_bytes {
            0 => ("MiB of data sent", dispersed_bytes),
            _ => ("MiB of data checked by validators", stored_bytes),
        };
        current.take_if(|current| current.0 != label);
        let (_, progress) = current.get_or_insert_with(|| (label, Progress::new(label, 0)));
        progress.set_total_count(total_bytes.div_ceil(1 << 20));
        progress.set_count(done_bytes.div_ceil(1 << 20));
    }
}

/// Writes the entries at or below `paths`, or all of them, and returns their number. Blocking.
fn write_files(dataset: &Dataset, paths: &[PathBuf], directory: &Path) -> Result<usize> {
    let manifest = dataset.read_manifest()?;
    let is_below = |entry: &FileEntry, path: &PathBuf| {
        Path::new(&entry.path).starts_with(path.strip_prefix(".").unwrap_or(path))
    };
    for path in paths {
        let is_present = manifest.get_entries().iter().any(|entry| is_below(entry, path));
        ensure!(is_present, "the dataset has no file or directory {path:?}");
    }
    let is_selected =
        |entry: &&_| paths.is_empty() || paths.iter().any(|path| is_below(entry, path));
    let entries = Vec::from_iter(manifest.get_entries().iter().filter(is_selected));
    let progress = Progress::new("files written", entries.len() as u64);
    let write_file = |FileEntry { path, offset, properties }: &FileEntry| {
        fs::create_dir_all(directory.join(path.rsplit_once('/').map_or("", |parts| parts.0)))?;
        if !path.ends_with('/') {
            let mut file = fs::File::create_new(directory.join(path))?;
            for start in (0..properties.size_bytes).step_by(CHUNK_BYTES as usize) {
                let byte_count = (properties.size_bytes - start).min(CHUNK_BYTES) as usize;
                file.write_all(&dataset.read_bytes(offset + start, byte_count)?)?;
            }
        }
        progress.increment_count();
        anyhow::Ok(())
    };
    fs::create_dir(directory)?;
    rayon::ThreadPoolBuilder::new().num_threads(DOWNLOAD_THREAD_COUNT).build()?.install(|| {
        entries.par_iter().try_for_each(|entry| {
            write_file(entry).with_context(|| format!("cannot download {:?}", entry.path))
        })
    })?;
    rustix::fs::syncfs(fs::File::open(directory)?)?;
    Ok(entries.len())
}
