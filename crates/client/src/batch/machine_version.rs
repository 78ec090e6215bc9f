//! The choice between machine versions 2 and 3 for a batch of RV64GC programs.

use crate::{Client, ClientError};
use gerdt_types::tables::{Machine3Programs, Version5Heights, Workers};
use gerdt_types::{AccountId, Role, Worker, WorkerStates, hash_program};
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
        let mut workers = self.scan_rows::<Workers>(&()).await?.value;
        workers.retain(|(_, worker)| worker.slot_count > 0 && !worker.is_suspended);
        let ids = Vec::from_iter(workers.iter().map(|(id, _)| *id));
        let states = self.get_rows::<WorkerStates>(&ids).await?.value.into_iter();
        let versions = states.map(|state| state.map_or(1, |state| state.machine_version));
        let workers = Vec::from_iter(workers.iter().map(|(_, worker)| worker).zip(versions));
        let has_capacity = |is_member: &dyn Fn(&Worker) -> bool| {
            let count_cores = |min_version: MachineVersion| -> u64 {
                let members =
                    workers.iter().filter(|row| is_member(row.0) && row.1 >= min_version as u32);
                members.map(|(worker, _)| u64::from(worker.core_count)).sum()
            };
            2 * count_cores(MachineVersion::V3) >= count_cores(MachineVersion::V2)
        };
        let is_served = has_capacity(&|worker| {
            worker.role == Role::Executor && !verifiers.contains(&worker.account)
        }) && verifiers.iter().all(|&verifier| {
            has_capacity(&|worker| worker.role == Role::Watcher && worker.account == verifier)
        });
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
