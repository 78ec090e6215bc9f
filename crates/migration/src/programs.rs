//! Programs, which have one commitment per machine version.

use crate::steps::{Migrator, decode_rows};
use crate::{Result, old_tables as old, recode_value};
use gerdt_types::tables::{Programs, RetiredCommitments};
use gerdt_types::{AccountId, ProgramRecord, Row, TableRead};
use gerdt_vm::{MachineVersion, Program, ProgramCommitment};

/// Stored jobs keep their commitments, and the record gets that of machine 4.
pub fn convert_programs(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    let Migrator { parent, ledger, .. } = migrator;
    for (hash, record) in decode_rows::<old::Programs>(rows)? {
        let uploader: AccountId = recode_value(&record.uploader)?;
        let mut commitment: ProgramCommitment = recode_value(&record.commitment)?;
        if commitment.get_machine_version() != MachineVersion::V1 {
            ledger.put_row::<RetiredCommitments>(&(hash, 2), &commitment);
            if let Some(row) = parent.get_row::<old::Machine3Programs>(&hash)? {
                ledger.put_row::<RetiredCommitments>(&(hash, 3), &recode_value(&row)?);
            }
            let chunks = parent.scan_rows::<old::ProgramChunks>(&(hash, uploader), usize::MAX)?;
            let elf = Vec::from_iter(chunks.into_iter().flat_map(|(_, bytes)| bytes));
            // Anyone could upload a file, so one that its loader refuses must not stop the chain.
            commitment =
                Program::compute_commitment(&elf, MachineVersion::V4).unwrap_or(commitment);
        }
        let record = ProgramRecord { uploader, length_bytes: record.length_bytes, commitment };
        ledger.ensure_row::<Programs>(&hash, &record)?;
    }
    Ok(())
}
