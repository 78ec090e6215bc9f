//! `gerdt dataset`

use crate::{context::Context, progress::Progress};
use anyhow::Result;
use gerdt_client::UploadProgress;
use gerdt_dataset::Directory;
use gerdt_settlement::{download_dataset, upload_dataset};
use gerdt_types::Hash;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// What an owner must know before an upload.
pub const PUBLICATION_NOTICE: &str =
    "data    public for good: anyone can download it, and nobody can delete it";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Store a directory on the validators, as `batch submit --data` does; repeat it to resume
    Upload {
        /// Each SHA256SUMS in it is checked against the files below it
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
                directory.validate_publication(no_data_digest, Some(client.get_genesis()))?;
                crate::output::print_message(PUBLICATION_NOTICE);
                let dataset = Arc::new(directory.into_dataset());
                let sent_bytes =
                    upload_dataset(&client, &signer, &dataset, create_upload_printer()).await?;
                let root = dataset.get_root();
                let view = serde_json::json!({ "root": root, "sent_bytes": sent_bytes });
                context.print_data(&view, |stdout| {
                    writeln!(stdout, "dataset {root} is stored; {sent_bytes} bytes were new")
                })
            }
            Self::Get { root, output_dir, paths } => {
                let progress = Progress::new("files written", 0);
                let show_progress = move |written_count, total_count| {
                    progress.set_total_count(total_count as u64);
                    progress.set_count(written_count as u64);
                };
                let file_count =
                    download_dataset(&client, root, &output_dir, paths, show_progress).await?;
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
    let (mut current, mut is_sent) = (None::<(&str, Progress)>, false);
    move |UploadProgress { total_bytes, dispersed_bytes, stored_bytes, .. }| {
        // The index adds to `total_bytes` after that.
        is_sent |= total_bytes > 0 && dispersed_bytes == total_bytes;
        let (label, done_bytes) = match is_sent {
            false => ("MiB of data sent", dispersed_bytes),
            true => ("MiB of data checked by validators", stored_bytes),
        };
        current.take_if(|current| current.0 != label);
        let (_, progress) = current.get_or_insert_with(|| (label, Progress::new(label, 0)));
        progress.set_total_count(total_bytes.div_ceil(1 << 20));
        progress.set_count(done_bytes.div_ceil(1 << 20));
    }
}
