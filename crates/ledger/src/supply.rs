//! The rules that keep a chain funded: payouts stay with their owner (B5), and validators issue
//! money (B6). `docs/guides/accounts.md` relates the ledger's money to the bank's.

use crate::accounts::add_to_total;
use crate::executor::split_error;
use crate::ledger::{Ledger, Plan, PlanError, PlanResult, Result, require_condition};
use crate::schema::IssuanceProposals;
use gerdt_types::tables::{ExecutionFeeTotals, IssuanceApprovals, Issuances, IssuedTotals};
use gerdt_types::{
    AccountId, Amount, Issuance, PublicKey, Refusal, hash_name, hash_value, validate_name,
    validate_range,
};

impl Ledger<'_> {
    /// Records that `fee` has left an escrow of `owner`.
    pub fn record_execution_fee(&mut self, owner: AccountId, fee: Amount) -> Result<()> {
        self.update_execution_fees(owner, |total| add_to_total(total, fee))
    }

    /// Returns the execution fee of a final job that nobody has earned (B4).
    pub fn refund_execution_fee(&mut self, owner: AccountId, fee: Amount) -> Result<()> {
        // A migrated total may lack the fee of an old job.
        self.update_execution_fees(owner, |total| total.0 = total.0.saturating_sub(fee.0))?;
        self.update_account(&owner, |account| account.balance += fee)
    }

    fn update_execution_fees(
        &mut self,
        owner: AccountId,
        update: impl FnOnce(&mut Amount),
    ) -> Result<()> {
        let mut total = self.get_row::<ExecutionFeeTotals>(&owner)?.unwrap_or_default();
        update(&mut total);
        self.put_row::<ExecutionFeeTotals>(&owner, &total);
        Ok(())
    }

    /// B6. A validator has one approval, which a later one replaces.
    pub fn plan_issuance<'t>(&self, signer: PublicKey, issuance: &'t Issuance) -> PlanResult<'t> {
        self.validators.find_index(&signer).ok_or(Refusal::NotValidator(signer))?;
        self.validate_issuance(issuance)?;
        let plan = Plan::new(move |ledger| {
            let digest = issuance.compute_digest();
            let approval = Some((&digest, issuance));
            ledger.set_approval::<IssuanceApprovals, IssuanceProposals>(&signer, approval);
            match ledger.has_approval_quorum::<IssuanceApprovals>(digest)? {
                true => ledger.adopt_valid_issuance(issuance),
                false => Ok(()),
            }
        });
        Ok(Plan { conflict_key: Some(hash_value("issuance slot", &signer)), ..plan })
    }

    fn validate_issuance(&self, issuance: &Issuance) -> Result<(), PlanError> {
        let Issuance { name, recipient, amount } = issuance;
        validate_name("issuance id", name)?;
        if let Some((_, old)) = self.get_row::<Issuances>(&(*recipient, hash_name(name)))? {
            require_condition(old == *issuance, Refusal::TransferConflict(old.name))?;
            Err(Refusal::Duplicate)?;
        }
        let issued = self.get_row::<IssuedTotals>(&())?.unwrap_or_default();
        let supply = self.genesis.balances.values().copied().sum::<Amount>() + issued;
        Ok(validate_range("the amount in minor units", amount.0, 1..=u64::MAX - supply.0)?)
    }

    /// Approvals outlast their issuance, so this skips one that is credited already.
    pub fn adopt_valid_issuance(&mut self, issuance: &Issuance) -> Result<()> {
        if split_error(self.validate_issuance(issuance))?.is_err() {
            return Ok(());
        }
        let Issuance { name, recipient, amount } = issuance;
        let issued = self.get_row::<IssuedTotals>(&())?.unwrap_or_default();
        self.put_row::<Issuances>(&(*recipient, hash_name(name)), &(self.height, issuance.clone()));
        self.put_row::<IssuedTotals>(&(), &(issued + *amount));
        self.update_account(recipient, |account| account.balance += *amount)
    }
}
