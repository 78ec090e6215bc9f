//! The bond of a confirmation that its verifier could not fund (S8): a lien on the account while
//! the claim stands, and a debt once it is eliminated.

use crate::accounts::add_to_total;
use crate::job::JobEntry;
use crate::ledger::{Ledger, Result};
use crate::schema::Liens;
use gerdt_types::tables::{Accounts, Debts};
use gerdt_types::{AccountId, Amount, Claim};

impl Ledger<'_> {
    /// Returns what a transfer must leave in the balance of `account`.
    pub fn get_lien(&self, account: &AccountId) -> Result<Amount> {
        if self.protocol_version < 5 {
            return Ok(Amount::ZERO);
        }
        let lien = self.get_row::<Liens>(account)?.unwrap_or(0);
        Ok(Amount(lien.try_into().unwrap_or(u64::MAX)))
    }

    /// Adds the bond of `job` to the lien on the account of `claim`, or removes it, unless `claim`
    /// has posted that bond.
    pub fn update_lien(&mut self, job: &JobEntry, claim: &Claim, is_standing: bool) -> Result<()> {
        let missing = u128::from((job.state.terms.bond - claim.bond).0);
        if missing > 0 {
            let old = self.get_row::<Liens>(&claim.account)?.unwrap_or(0);
            let new = if is_standing { old + missing } else { old - missing };
            self.set_row::<Liens>(&claim.account, (new > 0).then_some(&new));
        }
        Ok(())
    }

    /// Posts what the balance covers of the missing bond of the eliminated `claim`, and slashes the
    /// rest as a debt.
    pub fn enforce_lien(&mut self, job: &JobEntry, claim: &mut Claim) -> Result<()> {
        let (id, bond) = (claim.account, job.state.terms.bond);
        if claim.bond == bond {
            return Ok(());
        }
        self.update_lien(job, claim, false)?;
        claim.bond = bond.min(self.get_row::<Accounts>(&id)?.unwrap_or_default().balance);
        self.change_bond(&id, Amount::ZERO, claim.bond)?;
        let shortfall = bond - claim.bond;
        if shortfall > Amount::ZERO {
            let mut debt = self.get_row::<Debts>(&id)?.unwrap_or_default();
            add_to_total(&mut debt, shortfall);
            self.put_row::<Debts>(&id, &debt);
            self.record_penalty(id, job.id, |penalty| penalty.slashed_bond += shortfall)?;
            self.update_account(&id, |account| add_to_total(&mut account.slashed, shortfall))?;
        }
        Ok(())
    }

    /// Burns the debts of `slashed_accounts` from their balances. It runs between effects, because
    /// an effect may spend a refund that its plan has counted on.
    pub fn collect_debts(&mut self) -> Result<()> {
        for id in std::mem::take(&mut self.slashed_accounts) {
            let Some(debt) = self.get_row::<Debts>(&id)? else { continue };
            let mut account = self.get_existing_row::<Accounts>(&id)?;
            let payment = debt.min(account.balance);
            account.balance -= payment;
            self.chain.burned += payment;
            self.put_row::<Accounts>(&id, &account);
            self.set_row::<Debts>(&id, (payment < debt).then_some(&(debt - payment)));
        }
        Ok(())
    }
}
