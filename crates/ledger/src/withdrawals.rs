//! A validator takes back its acknowledgements of pending bytes that it has lost (R13).
//!
//! A validator's statements never expire, so anyone could send a withdrawn one again. Each
//! therefore names its signer's generation, which a withdrawal increments.

use crate::ledger::{Ledger, Plan, PlanError, PlanResult, require_condition};
use gerdt_types::storage::{MAX_ACKNOWLEDGED_GROUP_COUNT, Withdrawal};
use gerdt_types::tables::{AcknowledgementGroups, HolderGenerations};
use gerdt_types::{PublicKey, Refusal, hash_value, validate_range};

impl Ledger<'_> {
    pub fn validate_generation(&self, signer: PublicKey, generation: u64) -> Result<(), PlanError> {
        let current_generation = self.get_row::<HolderGenerations>(&signer)?.unwrap_or(0);
        require_condition(generation == current_generation, Refusal::Duplicate)?;
        Ok(())
    }

    pub fn plan_withdrawal<'t>(
        &self,
        signer: PublicKey,
        Withdrawal { generation, groups }: &'t Withdrawal,
    ) -> PlanResult<'t> {
        let group_count = groups.len() as u64;
        validate_range(
            "the number of groups",
            group_count,
            0..=MAX_ACKNOWLEDGED_GROUP_COUNT as u64,
        )?;
        let holder_index = self.require_holder_index(signer)?;
        self.validate_generation(signer, *generation)?;
        let plan = Plan::new(move |ledger| {
            ledger.put_row::<HolderGenerations>(&signer, &(generation + 1));
            for (group_index, bits) in groups {
                if let Some(mut group) = ledger.get_row::<AcknowledgementGroups>(group_index)?
                    && let Some(holder_bits) = group.holder_bits.get_mut(holder_index)
                {
                    *holder_bits &= !bits;
                    ledger.put_row::<AcknowledgementGroups>(group_index, &group);
                }
            }
            Ok(())
        });
        Ok(Plan { conflict_key: Some(hash_value("withdrawal slot", &signer)), ..plan })
    }
}
