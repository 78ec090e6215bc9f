//! The choice between machine versions 2 and 3 for a batch of RV64GC programs.

use super::capacity::count_cores;
use crate::{Client, ClientError};
use gerdt_types::tables::{Machine3Programs, Version5Heights, Workers};
use gerdt_types::{AccountId, Role, hash_program};
use gerdt_vm::{MachineVersion, Program};

impl Client {
    async fn has_machine_version_3(&self) -> Result<bool, ClientError> {
        Ok(self.get_genesis().protocol_version >= 5
            || self.get_row::<Version5Heights>(&()).await?.value.is_some())
    }

    /// Chooses version 3 unless it would leave the executors, or one of `verifiers`, with less than
    /// half of the cores that version 2 has.
    pub(super) async fn choose_machine_version(
        &self,
        verifiers: &[AccountId],
    ) -> Result<MachineVersion, ClientError> {
        if !self.has_machine_version_3().await? {
            return Ok(MachineVersion::V2);
        }
        let workers = self.scan_rows::<Workers>(&()).await?.value;
        let workers = self.fetch_worker_versions(workers.into_iter()).await?;
        let has_capacity = |role, is_member: &dyn Fn(&AccountId) -> bool| {
            let members = workers.iter().filter(|(worker, _)| is_member(&worker.account));
            let [old_count, new_count] = [MachineVersion::V2, MachineVersion::V3]
                .map(|version| count_cores(members.clone(), role, version as u32));
            2 * new_count >= old_count
        };
        let is_served = has_capacity(Role::Executor, &|account| !verifiers.contains(account))
            && verifiers.iter().all(|id| has_capacity(Role::Watcher, &|account| account == id));
        Ok(if is_served { MachineVersion::V3 } else { MachineVersion::V2 })
    }

    /// Whether a submission may have to pay for [`Client::prepare_program`] of `elf`.
    pub(super) async fn needs_preparation(&self, elf: &[u8]) -> Result<bool, ClientError> {
        let is_extended = Program::compute_commitment(elf, MachineVersion::V2)
            .is_ok_and(|commitment| commitment.get_machine_version() == MachineVersion::V2);
        Ok(is_extended
            && self.has_machine_version_3().await?
            && self.get_row::<Machine3Programs>(&hash_program(elf)).await?.value.is_none())
    }
}
