//! The rules that keep a chain funded: payouts stay with their owner (B5), and validators issue
//! money (B6). `docs/accounts.md` relates the ledger's money to the bank's.

use crate::rules::accounts::add_to_total;
use crate::rules::executor::split_error;
use crate::rules::ledger::{Ledger, Plan, PlanError, PlanResult, Result, require_condition};
use crate::rules::schema::IssuanceProposals;
use crate::types::tables::{
    Batches, BeneficiaryPayouts, ExecutionFeeTotals, IssuanceApprovals, Issuances, IssuedTotals,
    JobSpecs,
};
use crate::types::{
    AccountId, Amount, EntryKind, Issuance, JobId, PublicKey, Refusal, Statement, TableRead,
    hash_name, hash_value, validate_name, validate_range,
};
use std::collections::BTreeMap;

impl Ledger<'_> {
    /// Returns a final job's limit to `owner`, whose bank pays the payout, and records the
    /// `execution_fee` as spent (B5). Up to version 3 the payout went to a row without a key.
    pub fn return_limit(
        &mut self,
        owner: AccountId,
        job: JobId,
        limit: Amount,
        payout: Amount,
        execution_fee: Amount,
    ) -> Result<()> {
        if self.protocol_version >= 4 {
            self.record_execution_fee(owner, execution_fee)?;
            return self.update_account(&owner, |account| account.balance += limit);
        }
        let spec = self.get_existing_row::<JobSpecs>(&job)?;
        let key = (owner, hash_name(&spec.beneficiary));
        let total = self.get_row::<BeneficiaryPayouts>(&key)?.unwrap_or_default() + payout;
        self.put_row::<BeneficiaryPayouts>(&key, &total);
        self.update_account(&owner, |account| account.balance += limit - payout)
    }

    /// Records that `fee` has left an escrow of `owner`.
    pub fn record_execution_fee(&mut self, owner: AccountId, fee: Amount) -> Result<()> {
        self.update_execution_fees(owner, |total| add_to_total(total, fee))
    }

    /// Returns the execution fee of a final job that nobody has earned (B4).
    pub fn refund_execution_fee(&mut self, owner: AccountId, fee: Amount) -> Result<()> {
        if self.protocol_version >= 4 {
            // The total of an upgraded chain may lack an old fee: see `migrate_payouts`.
            self.update_execution_fees(owner, |total| total.0 = total.0.saturating_sub(fee.0))?;
        }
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

    /// Returns every payout of the earlier versions to its owner, once version 4 is active. Those
    /// versions recorded no execution fees, so all of an owner's unrecorded debits count as such.
    pub fn migrate_payouts(&mut self) -> Result<()> {
        let mut payouts = BTreeMap::<AccountId, Amount>::new();
        for (_, batch) in self.state.scan_rows::<Batches>(&(), usize::MAX)? {
            *payouts.entry(batch.owner).or_default() += batch.total_payout;
        }
        for (owner, payout) in payouts {
            self.update_account(&owner, |account| account.balance += payout)?;
            let statement = Statement::load(self.genesis, &self.state, self.height, owner)?;
            self.put_row::<ExecutionFeeTotals>(
                &owner,
                &statement.get_total(EntryKind::UnrecordedOut),
            );
        }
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
