//! `gerdt result get`

use super::batch::BatchArgument;
use crate::{context::Context, output::print_message, output_files::OutputDirectory};
use anyhow::{Context as _, Result, ensure};
use gerdt_client::{Client, TransferError, Verified, files::AtomicFile};
use gerdt_reference::execute_saved_jobs;
use gerdt_types::{Hash, Height, JobId};
use gerdt_vm::{Status, compute_result_root};
use serde::Serialize;
use std::{path::PathBuf, time::Duration};
use tokio::time::sleep;

const RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a final job's result to a file, checked against its result_root
    Get {
        #[command(flatten)]
        batch: BatchArgument,
        /// The job_id of its row in the jobs file
        job_id: String,
        /// The file to write; it is replaced only by a complete, verified result
        #[arg(long, value_name = "FILE", required_unless_present = "output_dir")]
        output: Option<PathBuf>,
        /// Instead, unpack the files that --output-file chose into this new directory
        #[arg(long, value_name = "DIRECTORY", conflicts_with = "output")]
        output_dir: Option<PathBuf>,
        /// Fail if the validators cannot serve the result, instead of executing the job here
        #[arg(long)]
        no_recompute: bool,
    },
}

#[derive(Serialize)]
struct ResultView {
    output: PathBuf,
    result_bytes: u64,
    result_root: Hash,
    /// `shards` or `recomputation`.
    source: &'static str,
    height: Height,
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self::Get { batch, job_id, output, output_dir, no_recompute } = self;
        let file = output.as_deref().map(AtomicFile::create).transpose()?;
        let directory = output_dir.as_deref().map(OutputDirectory::create).transpose()?;
        let (client, number) = batch.open_batch(context).await?;
        let id = client.find_job(number, &job_id).await?;
        let Verified { height, value: (spec, job) } = client.fetch_job(id).await?;
        let status = job.status;
        let settlement = job
            .settlement
            .with_context(|| format!("job {job_id:?} is {status}, so it has no final result"))?;
        let (result, source) = match client.fetch_result(id).await {
            Err(error @ (TransferError::NoEncoding | TransferError::Download(_)))
                if !no_recompute =>
            {
                print_message(format_args!("{error}; executing the job on this machine"));
                // An upload may still be under way, and finish long before a 20-minute job does.
                tokio::select! {
                    result = retry_download(&client, id) => (result, "shards"),
                    results = execute_saved_jobs(&client, id.batch, vec![spec], |output| Ok(output.result)) => {
                        (results?.remove(0), "recomputation")
                    }
                }
            }
            result => (result?, "shards"),
        };
        let (result_root, expected_root) =
            (compute_result_root(&result), settlement.outcome.result_root);
        ensure!(
            result_root == expected_root,
            "executing the job gives result_root {result_root}, but the final one is {expected_root}"
        );
        if let Some(file) = file {
            file.commit(|file| file.write_all(&result))?;
        }
        if let Some(directory) = directory {
            let status = settlement.outcome.status;
            ensure!(status == Status::Halted, "job {job_id:?} has no output files: {status}");
            directory.unpack_result(&result)?;
        }
        let output = output.or(output_dir).expect("the parser requires one");
        let view =
            ResultView { output, result_bytes: result.len() as u64, result_root, source, height };
        context.print_data(&view, |stdout| {
            write!(stdout, "wrote {} bytes to {} ", view.result_bytes, view.output.display())?;
            writeln!(stdout, "from {source}; they match result_root {result_root}")?;
            writeln!(stdout, "height {height}")
        })
    }
}

async fn retry_download(client: &Client, job: JobId) -> Vec<u8> {
    loop {
        sleep(RETRY_DELAY).await;
        if let Ok(result) = client.fetch_result(job).await {
            return result;
        }
    }
}
