//! The bond of a confirmation that its verifier could not fund (S8): a lien on the account while
//! the claim stands, and a debt once it is eliminated. An unfunded held penalty (S9) uses both too.

use crate::rules::accounts::add_to_total;
use crate::rules::job::JobEntry;
use crate::rules::ledger::{Ledger, Result};
use crate::rules::schema::Liens;
use crate::types::tables::{Accounts, Debts};
use crate::types::{AccountId, Amount, Claim};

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
        let missing = job.state.terms.bond - claim.bond;
        match is_standing {
            true => self.change_lien(&claim.account, Amount::ZERO, missing),
            false => self.change_lien(&claim.account, missing, Amount::ZERO),
        }
    }

    /// Changes one part of the lien on `account` from `old` to `new`.
    pub fn change_lien(&mut self, account: &AccountId, old: Amount, new: Amount) -> Result<()> {
        if old != new {
            let lien = self.get_row::<Liens>(account)?.unwrap_or(0);
            let lien = lien - u128::from(old.0) + u128::from(new.0);
            self.set_row::<Liens>(account, (lien > 0).then_some(&lien));
        }
        Ok(())
    }

    /// The caller adds `amount` to the losses of `account`, which starts the collection.
    pub fn add_debt(&mut self, account: &AccountId, amount: Amount) -> Result<()> {
        let mut debt = self.get_row::<Debts>(account)?.unwrap_or_default();
        add_to_total(&mut debt, amount);
        self.put_row::<Debts>(account, &debt);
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
        let posted = claim.bond;
        claim.bond = bond.min(posted + self.get_row::<Accounts>(&id)?.unwrap_or_default().balance);
        self.change_bond(&id, posted, claim.bond)?;
        let shortfall = bond - claim.bond;
        if shortfall > Amount::ZERO {
            self.add_debt(&id, shortfall)?;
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
