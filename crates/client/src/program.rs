//! Programs on the ledger.

use crate::{BatchError, Client, Signer, WriteError};
use futures::{StreamExt, stream};
use gerdt_types::{
    Action, Hash, Refusal, hash_program,
    tables::{ProgramChunks, Programs},
};

/// The payload of one transaction of an upload.
pub(crate) const CHUNK_BYTES: usize = 64 << 10;
/// One block of chunks. More fill every block with jobs, and views then time out on their
/// execution (`journal/client.md`).
const MAX_PENDING_CHUNK_COUNT: usize = 16;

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
        let actions = ((0..).zip(elf.chunks(CHUNK_BYTES)))
            .filter(|(chunk_index, _)| stored.iter().all(|(key, _)| key.2 != *chunk_index))
            .map(|(chunk_index, bytes)| Action::UploadProgram {
                program,
                chunk_index,
                chunk_count,
                bytes: bytes.to_vec(),
            });
        let result = self.submit_chunks(signer, actions.collect(), |_| {}).await;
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
        let chunks = self.scan_rows::<ProgramChunks>(&(*program, record.uploader)).await?.value;
        let elf: Vec<u8> = chunks.into_iter().flat_map(|(_, bytes)| bytes).collect();
        match hash_program(&elf) {
            actual if actual == *program => Ok(elf),
            actual => Err(BatchError::ProgramHashMismatch { expected: *program, actual }),
        }
    }

    /// Pipelines actions that the ledger applies at most once, and stops at the first failure.
    /// A duplicate is no failure: an interrupted earlier call has sent it. `on_saved` receives the
    /// index of each finished action.
    pub(crate) async fn submit_chunks(
        &self,
        signer: &Signer,
        actions: Vec<Action>,
        mut on_saved: impl FnMut(usize),
    ) -> Result<(), WriteError> {
        let mut outcomes = stream::iter(actions)
            .enumerate()
            .map(|(index, action)| async move {
                let transactions = [self.sign_action(signer, action)];
                (index, self.submit_transactions(&transactions).await.remove(0))
            })
            .buffer_unordered(MAX_PENDING_CHUNK_COUNT);
        while let Some((index, outcome)) = outcomes.next().await {
            if outcome.as_ref().is_err_and(|error| error.get_refusal() != Some(&Refusal::Duplicate))
            {
                outcome?;
            }
            on_saved(index);
        }
        Ok(())
    }
}
