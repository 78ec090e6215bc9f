//! Submissions to a chain that has not activated protocol version 4.

use crate::{BatchError, Client, ClientError};
use gerdt_types::{hash_program, tables::Version4Heights};
use gerdt_vm::{MachineVersion, Program};

impl Client {
    pub async fn is_version_4_active(&self) -> Result<bool, ClientError> {
        Ok(self.get_genesis().protocol_version >= 4
            || self.get_row::<Version4Heights>(&()).await?.value.is_some())
    }

    /// Refuses `programs` that the chain does not admit yet, before their upload is paid for.
    pub(super) async fn validate_machine_versions(
        &self,
        programs: &[Vec<u8>],
    ) -> Result<(), BatchError> {
        if self.is_version_4_active().await? {
            return Ok(());
        }
        let needs_version_2 = |elf: &&Vec<u8>| {
            Program::compute_commitment(elf, MachineVersion::V2)
                .is_ok_and(|commitment| commitment.get_machine_version() == MachineVersion::V2)
        };
        programs.iter().find(needs_version_2).map_or(Ok(()), |elf| {
            Err(BatchError::InvalidBatch(format!(
                "program {} needs machine version 2, but the chain has not activated protocol \
                 version 4; wait for the upgrade, or build it with `gerdt-cc --machine 1`",
                hash_program(elf)
            )))
        })
    }
}
