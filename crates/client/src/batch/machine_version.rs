//! The choice between machine versions 2 and 3 for a batch of RV64GC programs.

use super::{BatchError, BatchRequest};
use crate::{Client, ClientError};
use gerdt_types::tables::{Machine3Programs, Version5Heights};
use gerdt_types::{AccountId, hash_program};
use gerdt_vm::{MachineVersion, Program};

const VERSION_2: u32 = MachineVersion::V2 as u32;
pub(super) const VERSION_3: u32 = MachineVersion::V3 as u32;

impl Client {
    async fn has_machine_version_3(&self) -> Result<bool, ClientError> {
        Ok(self.get_genesis().protocol_version >= 5
            || self.get_row::<Version5Heights>(&()).await?.value.is_some())
    }

    /// Returns the version of a new batch. No registration affects it, because any account can
    /// register a worker, and version 2 can pay another amount than the model's native build.
    pub(super) async fn choose_machine_version(
        &self,
        request: &BatchRequest,
    ) -> Result<u32, BatchError> {
        let (min_version, has_version_3) = tokio::try_join!(
            self.fetch_min_machine_version(request),
            self.has_machine_version_3()
        )?;
        let max_version = if has_version_3 { VERSION_3 } else { VERSION_2 };
        let version = request.machine_version.unwrap_or(max_version);
        if !(VERSION_2..=max_version).contains(&version) {
            return Err(BatchError::InvalidBatch(format!(
                "its machine version is {version}, expected 2, or 3 once the chain has activated \
                 protocol version 5"
            )));
        }
        Ok(if min_version < VERSION_2 { min_version } else { version })
    }

    /// Refuses a batch of version 3 if the executors that serve `owner`, or the watchers of one of
    /// `verifiers`, could run it only on version 2.
    pub(super) async fn validate_upgraded_workers(
        &self,
        owner: AccountId,
        verifiers: &[AccountId],
    ) -> Result<(), BatchError> {
        let (executors, capacities) = tokio::try_join!(
            self.fetch_executor_capacity(owner, verifiers, VERSION_3),
            self.fetch_verifier_capacities(verifiers, VERSION_3)
        )?;
        let mut pools = (verifiers.iter().zip(capacities))
            .map(|(id, pool)| (format!("watchers of verifier {id}"), pool.max_machine_version))
            .chain([("executors that serve this account".into(), executors.max_machine_version)]);
        pools.find(|(_, version)| *version == Some(VERSION_2)).map_or(Ok(()), |(workers, _)| {
            Err(BatchError::InvalidBatch(format!(
                "it needs machine version 3, but the {workers} run version 2; upgrade them, or pass \
                 --machine-version 2 (Python: machine_version), on which a model can pay another \
                 amount than with `batch run-local`"
            )))
        })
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
