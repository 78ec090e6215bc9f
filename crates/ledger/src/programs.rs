//! Program upload. A program cannot be recomputed, so the ledger holds all of it (C1).

use crate::ledger::{Ledger, Plan, PlanResult, Result, get_key_range, require_condition};
use crate::schema::{ProgramCursor, UploadTimers, Uploads};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::limits::{MAX_ELF_BYTES, MAX_PROGRAM_CHUNK_COUNT};
use gerdt_types::tables::{Batches, ProgramChunks, Programs, RetiredCommitments, Table};
use gerdt_types::{
    AccountId, Hash, Height, JobId, KeyRange, ProgramRecord, Refusal, StateRead, TableRead,
    TransactionBody, compute_upload_work_bytes, hash_program, hash_value, validate_range,
};
use gerdt_vm::{MachineVersion, Program, ProgramCommitment};
use std::collections::BTreeMap;

/// Abandoned uploads, of up to 4 MiB each, that are deleted in one block.
const EXPIRY_BUDGET: usize = 16;

/// The programs, of the same size, that one block commits to again after an upgrade.
const COMMITMENT_BUDGET: usize = 4;

/// An incomplete program.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Upload {
    /// The byte length of each chunk received so far, by chunk index.
    chunk_lengths: BTreeMap<u32, u64>,
    /// One retention after the latest chunk (T7).
    deadline_height: Height,
}

impl Ledger<'_> {
    /// Returns the commitment with which a batch of `machine_version` runs `program`, if it can.
    pub fn find_commitment(
        &self,
        program: &Hash,
        machine_version: u32,
    ) -> Result<Option<ProgramCommitment>> {
        let commitment = self.get_row::<Programs>(program)?.map(|record| record.commitment);
        match commitment.map(|commitment| commitment.get_machine_version()) {
            // The runtime is part of the image, so each machine version has another commitment.
            Some(MachineVersion::V4) if machine_version != MachineVersion::V4 as u32 => {
                self.get_row::<RetiredCommitments>(&(*program, machine_version))
            }
            _ => Ok(commitment),
        }
    }

    /// Returns the commitment from which the c_0 of job `id` follows (C3).
    pub fn get_job_commitment(&self, id: JobId, program: &Hash) -> Result<ProgramCommitment> {
        let machine_version = self.get_existing_row::<Batches>(&id.batch)?.spec.machine_version;
        let commitment = self.find_commitment(program, machine_version)?;
        Ok(commitment.expect("the program was validated when the job was added"))
    }

    /// Checks the machine version of a witness, or the latest one that a worker runs.
    pub fn validate_machine_version(&self, actual: u32) -> Result<(), Refusal> {
        let expected = self.version.get_max_machine_version() as u32;
        let refusal = Refusal::WrongMachineVersion { expected, actual };
        require_condition((1..=expected).contains(&actual), refusal)
    }

    /// Checks the machine version of a new batch. Version 1 has no runtime, so its programs can be
    /// short enough for tests that play every dispute. No command submits one. Clients of release
    /// 0.6.0 submit version 4.
    pub fn validate_batch_version(&self, actual: u32) -> Result<(), Refusal> {
        let expected = self.version.get_max_machine_version() as u32;
        let refusal = Refusal::WrongMachineVersion { expected, actual };
        require_condition(matches!(actual, 1 | 4) || actual == expected, refusal)
    }

    pub fn plan_upload<'t>(
        &self,
        body: &'t TransactionBody,
        id: Hash,
        program: Hash,
        chunk_index: u32,
        chunk_count: u32,
        bytes: &'t Vec<u8>,
    ) -> PlanResult<'t> {
        validate_range("chunk_count", chunk_count.into(), 1..=MAX_PROGRAM_CHUNK_COUNT.into())?;
        validate_range("chunk_index", chunk_index.into(), 0..=u64::from(chunk_count) - 1)?;
        require_condition(!self.has_row::<Programs>(&program)?, Refusal::Duplicate)?;
        let uploader = body.get_account();
        let mut upload = self.get_row::<Uploads>(&(program, uploader))?.unwrap_or_default();
        upload.chunk_lengths.insert(chunk_index, bytes.len() as u64);
        validate_range(
            "the program's byte length",
            upload.chunk_lengths.values().sum(),
            1..=MAX_ELF_BYTES,
        )?;

        let chunk_key = (program, uploader, chunk_index);
        let plan = Plan::new(move |ledger| {
            ledger.put_row::<ProgramChunks>(&chunk_key, bytes);
            let is_complete = chunk_index == chunk_count - 1
                && upload.chunk_lengths.range(..chunk_count).count() == chunk_count as usize;
            ledger.delete_row::<UploadTimers>(&(upload.deadline_height, program, uploader));
            upload.deadline_height = ledger.height + ledger.rules.retention_blocks;
            let timer = (upload.deadline_height, program, uploader);
            ledger.set_row::<UploadTimers>(&timer, (!is_complete).then_some(&()));
            ledger.set_row::<Uploads>(&(program, uploader), (!is_complete).then_some(&upload));
            // Parsing belongs to the effect: as a validation, a small transaction could repeat
            // megabytes of hashing for free.
            if is_complete && let Err(reason) = ledger.complete_program(program, uploader)? {
                ledger.write_receipt(body, &id, Some(Refusal::InvalidProgram { reason }));
            }
            Ok(())
        });
        let work_bytes = compute_upload_work_bytes(chunk_index, chunk_count, bytes.len());
        Ok(Plan { work_bytes, conflict_key: Some(hash_value("chunk slot", &chunk_key)), ..plan })
    }

    /// Deletes the chunks of programs that their uploader has abandoned (T7).
    pub fn expire_program_uploads(&mut self) -> Result<()> {
        let range = get_key_range::<UploadTimers>(&(), &self.height);
        for row in self.state.scan_bytes(&range, EXPIRY_BUDGET)? {
            let (timer @ (_, program, uploader), ()) = UploadTimers::decode_row(&row)?;
            let chunks = ProgramChunks::get_prefix_range(&(program, uploader));
            self.delete_rows(self.state.scan_bytes(&chunks, usize::MAX)?);
            self.delete_row::<Uploads>(&(program, uploader));
            self.delete_row::<UploadTimers>(&timer);
        }
        Ok(())
    }

    /// Stores the commitment of the latest machine, unless `record` has it. Anyone could upload a file,
    /// so one that this machine refuses only gets none.
    fn add_latest_commitment(&mut self, program: Hash, record: &ProgramRecord, elf: &[u8]) {
        let version = self.version.get_max_machine_version();
        if version > MachineVersion::V4
            && record.commitment.get_machine_version() == MachineVersion::V4
            && let Ok(commitment) = Program::compute_commitment(elf, version)
        {
            self.put_row::<RetiredCommitments>(&(program, version as u32), &commitment);
        }
    }

    /// Gives the next few programs from before an upgrade the commitment of the latest machine.
    pub fn recommit_programs(&mut self) -> Result<()> {
        let Some(first_program) = self.get_row::<ProgramCursor>(&())? else { return Ok(()) };
        let start = Programs::encode_key(&first_program);
        let range = KeyRange { start, ..Programs::get_prefix_range(&()) };
        let rows = self.state.scan_bytes(&range, COMMITMENT_BUDGET + 1)?;
        for row in rows.iter().take(COMMITMENT_BUDGET) {
            let (program, record) = Programs::decode_row(row)?;
            let key = (program, record.uploader);
            let chunks = self.state.scan_rows::<ProgramChunks>(&key, usize::MAX)?.into_iter();
            let elf = Vec::from_iter(chunks.flat_map(|(_, bytes)| bytes));
            self.add_latest_commitment(program, &record, &elf);
        }
        let next_row = rows.get(COMMITMENT_BUDGET).map(Programs::decode_row).transpose()?;
        self.set_row::<ProgramCursor>(&(), next_row.as_ref().map(|(program, _)| program));
        Ok(())
    }

    /// Publishes the uploaded program, or deletes its chunks and returns the reason.
    fn complete_program(
        &mut self,
        program: Hash,
        uploader: AccountId,
    ) -> Result<Result<(), String>> {
        let rows = self.state.scan_rows::<ProgramChunks>(&(program, uploader), usize::MAX)?;
        let (keys, chunks): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        let elf = chunks.concat();
        let record = parse_program(program, uploader, &elf);
        match &record {
            Ok(record) => {
                self.put_row::<Programs>(&program, record);
                self.add_latest_commitment(program, record, &elf);
            }
            Err(_) => keys.iter().for_each(|key| self.delete_row::<ProgramChunks>(key)),
        }
        Ok(record.map(drop))
    }
}

fn parse_program(expected: Hash, uploader: AccountId, elf: &[u8]) -> Result<ProgramRecord, String> {
    let actual = hash_program(elf);
    if actual != expected {
        return Err(format!("its hash is {actual}, expected {expected}"));
    }
    let commitment =
        Program::compute_commitment(elf, MachineVersion::V4).map_err(|error| error.to_string())?;
    Ok(ProgramRecord { uploader, length_bytes: elf.len() as u32, commitment })
}
