//! Programs on the ledger.

use crate::pacing::Pacer;
use crate::transfer_window::TransferWindow;
use crate::{BatchError, Client, Signer, WriteError, split_by_size};
use futures::{StreamExt, stream};
use gerdt_types::{
    Action, Hash, Refusal, get_encoded_length, hash_program,
    limits::MAX_QUERY_RANGE_COUNT,
    tables::{ProgramChunks, Programs},
};
use std::{pin::pin, time::Duration};

/// The payload of one transaction of an upload.
pub(crate) const CHUNK_BYTES: usize = 64 << 10;
/// A bound on the size of a transaction of a submission without its payload.
pub(crate) const ENVELOPE_BYTES: usize = 160;
/// The chunks that await their receipts. Leaders take up to 16 per block, and a receipt takes
/// up to eight blocks on a wide-area network.
pub(crate) const MAX_PENDING_CHUNK_COUNT: usize = 128;
pub(crate) const MIN_PENDING_CHUNK_COUNT: usize = 24;
/// Fewer chunks are pending while receipts take longer. A chunk that waits for 12 blocks is sent
/// to more and more validators, each of which then checks it.
pub(crate) const TARGET_RECEIPT_BLOCKS: u32 = 11;
/// Jobs are sent at about the rate at which leaders take them. A backlog would be forwarded to
/// each new leader, raise the lane's fee (B3), and lose the order of concurrent requests.
const JOB_SEND_INTERVAL: Duration = Duration::from_micros(50);

fn compute_max_bytes(action: &Action) -> usize {
    get_encoded_length(action) + ENVELOPE_BYTES
}

impl Client {
    /// Stores the ELF file on the ledger unless it is there, and returns its hash.
    pub async fn upload_program(&self, signer: &Signer, elf: &[u8]) -> Result<Hash, BatchError> {
        gerdt_vm::Program::from_elf(elf)?;
        let program = hash_program(elf);
        if self.get_row::<Programs>(&program).await?.value.is_some() {
            return Ok(program);
        }
        let stored = self.scan_rows::<ProgramChunks>(&(program, signer.get_account())).await?.value;
        let chunk_count = elf.len().div_ceil(CHUNK_BYTES) as u32;
        let is_missing = |chunk_index| stored.iter().all(|(key, _)| key.2 != chunk_index);
        let actions = ((0..).zip(elf.chunks(CHUNK_BYTES)))
            .filter(|(chunk_index, _)| *chunk_index == chunk_count - 1 || is_missing(*chunk_index))
            .map(|(chunk_index, bytes)| Action::UploadProgram {
                program,
                chunk_index,
                chunk_count,
                bytes: bytes.to_vec(),
            });
        // The last chunk completes the program only after all others.
        let mut actions = Vec::from_iter(actions);
        let last_action = Vec::from_iter(actions.pop());
        let mut result = self.submit_chunks(signer, actions, |_| {}).await;
        if result.is_ok() {
            result = self.submit_chunks(signer, last_action, |_| {}).await;
        }
        // Another account may have completed the same program meanwhile.
        if self.get_row::<Programs>(&program).await?.value.is_none() {
            result?;
            return Err(BatchError::UnknownProgram(program));
        }
        Ok(program)
    }

    /// Returns the ELF file whose hash is `program`.
    pub async fn fetch_program(&self, program: &Hash) -> Result<Vec<u8>, BatchError> {
        let record = self.get_row::<Programs>(program).await?.value;
        let record = record.ok_or(BatchError::UnknownProgram(*program))?;
        let (prefix, size_bytes) = ((*program, record.uploader), record.length_bytes as usize);
        let read_chunks = || self.scan_rows::<ProgramChunks>(&prefix);
        let chunks = self.shared.download_budget.run_download(size_bytes, read_chunks).await?.value;
        let elf: Vec<u8> = chunks.into_iter().flat_map(|(_, bytes)| bytes).collect();
        match hash_program(&elf) {
            actual if actual == *program => Ok(elf),
            actual => Err(BatchError::ProgramHashMismatch { expected: *program, actual }),
        }
    }

    /// Pipelines actions that the ledger applies at most once, and stops at the first failure.
    /// A duplicate is no failure: an interrupted earlier call has sent it. `on_saved` receives the
    /// index of each finished action. Small actions are sent and confirmed a chunk at a time.
    pub(crate) async fn submit_chunks(
        &self,
        signer: &Signer,
        actions: Vec<Action>,
        mut on_saved: impl FnMut(usize),
    ) -> Result<(), WriteError> {
        // Chunks would take turns at an external signer, which loses the order of their actions.
        let max_count = if signer.external.is_some() { 1 } else { MAX_QUERY_RANGE_COUNT };
        let lengths = split_by_size(&actions, max_count, CHUNK_BYTES).map(<[_]>::len);
        let lengths = Vec::from_iter(lengths);
        let total_bytes: usize = actions.iter().map(compute_max_bytes).sum();
        let (mut actions, interval) = (actions.into_iter().enumerate(), self.get_block_interval());
        let sizes = MIN_PENDING_CHUNK_COUNT..=MAX_PENDING_CHUNK_COUNT;
        let window = &TransferWindow::new(sizes, interval * TARGET_RECEIPT_BLOCKS);
        let pacer = &Pacer::new(self);
        let mut chunk_outcomes = stream::iter(lengths)
            .map(|length| {
                let (indexes, chunk): (Vec<_>, Vec<_>) = actions.by_ref().take(length).unzip();
                let job_counts = chunk.iter().map(|action| match action {
                    Action::AddJobs { jobs, .. } => jobs.len() as u32,
                    _ => 0,
                });
                let min_duration = JOB_SEND_INTERVAL * job_counts.sum();
                let size_bytes = chunk.iter().map(compute_max_bytes).sum();
                async move {
                    let permit = window.acquire_permit().await;
                    let _send = pacer.start_send(size_bytes, min_duration).await;
                    let start_height = self.get_height();
                    let outcomes = self.sign_and_submit(signer, chunk).await;
                    permit.record_latency(interval * (self.get_height() - start_height) as u32);
                    indexes.into_iter().zip(outcomes)
                }
            })
            .buffer_unordered(MAX_PENDING_CHUNK_COUNT);
        let mut polls = pin!(pacer.poll_blocks(total_bytes));
        while let Some(outcomes) = tokio::select! {
            outcomes = chunk_outcomes.next() => outcomes,
            error = &mut polls => return Err(error.into()),
        } {
            for (index, outcome) in outcomes {
                match outcome {
                    Err(error) if error.get_refusal() != Some(&Refusal::Duplicate) => {
                        return Err(error);
                    }
                    _ => on_saved(index),
                }
            }
        }
        Ok(())
    }
}
