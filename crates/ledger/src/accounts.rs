//! Balances, transfers and fees.

use crate::ledger::{Ledger, Plan, PlanError, PlanResult, Result, require_condition};
use gerdt_types::tables::{Accounts, Penalties, Transfers};
use gerdt_types::{
    Account, AccountId, Amount, JobId, Penalty, Refusal, TransferRecord, hash_name, hash_value,
    validate_name, validate_range,
};

/// Adds to a lifetime total. The same money can be counted repeatedly, so the supply is no bound.
pub fn add_to_total(total: &mut Amount, amount: Amount) {
    total.0 = total.0.saturating_add(amount.0);
}

impl Ledger<'_> {
    pub fn plan_transfer(
        &self,
        sender: AccountId,
        recipient: AccountId,
        amount: Amount,
    ) -> PlanResult<'static> {
        validate_range("amount", amount.0, 1..=u64::MAX)?;
        let plan = Plan::new(move |ledger| {
            ledger.update_account(&sender, |account| account.balance -= amount)?;
            ledger.update_account(&recipient, |account| account.balance += amount)
        });
        Ok(Plan { debit: amount, ..plan })
    }

    pub fn plan_named_transfer(
        &self,
        sender: AccountId,
        name: &str,
        recipient: AccountId,
        amount: Amount,
    ) -> PlanResult<'static> {
        validate_name("transfer id", name)?;
        let (name_hash, name) = (hash_name(name), name.to_owned());
        if let Some(old) = self.get_row::<Transfers>(&(sender, sender, name_hash))? {
            let is_retry = (old.recipient, old.amount) == (recipient, amount);
            Err(if is_retry { Refusal::Duplicate } else { Refusal::TransferConflict(old.name) })?;
        }
        let transfer = self.plan_transfer(sender, recipient, amount)?;
        let record = TransferRecord { name, sender, recipient, amount, height: self.height };
        let plan = Plan::new(move |ledger| {
            for party in [sender, recipient] {
                ledger.put_row::<Transfers>(&(party, sender, name_hash), &record);
            }
            (transfer.effect)(ledger)
        });
        let conflict_key = Some(hash_value("transfer slot", &(sender, name_hash)));
        Ok(Plan { debit: amount, conflict_key, ..plan })
    }

    /// Itemizes a loss for the statement of `account`.
    pub fn record_penalty(
        &mut self,
        account: AccountId,
        job: JobId,
        update: impl FnOnce(&mut Penalty),
    ) -> Result<()> {
        let key = (account, self.height, job);
        let mut penalty = self.get_row::<Penalties>(&key)?.unwrap_or_default();
        update(&mut penalty);
        if penalty != Penalty::default() {
            self.put_row::<Penalties>(&key, &penalty);
        }
        Ok(())
    }

    /// Returns `debit + fee` if the balance of `id` covers it.
    pub fn validate_funds(
        &self,
        id: &AccountId,
        debit: Amount,
        fee: Amount,
    ) -> Result<Amount, PlanError> {
        let total = debit.checked_add(fee);
        if total == Some(Amount::ZERO) {
            return Ok(Amount::ZERO);
        }
        let available = self.get_row::<Accounts>(id)?.unwrap_or_default().balance;
        let required = total.unwrap_or(Amount(u64::MAX));
        let is_covered = total.is_some() && required <= available;
        require_condition(is_covered, Refusal::InsufficientFunds { required, available })?;
        Ok(required)
    }

    pub fn update_account(
        &mut self,
        id: &AccountId,
        update: impl FnOnce(&mut Account),
    ) -> Result<()> {
        let mut account = self.get_row::<Accounts>(id)?.unwrap_or_default();
        update(&mut account);
        self.put_row::<Accounts>(id, &account);
        Ok(())
    }

    /// Burns `fee`. A proposer that received fees could fill its own blocks for free.
    pub fn charge_fee(&mut self, id: &AccountId, fee: Amount) -> Result<()> {
        if fee == Amount::ZERO {
            return Ok(());
        }
        self.chain.burned += fee;
        self.update_account(id, |account| {
            account.balance -= fee;
            account.fees_paid += fee;
        })
    }

    /// Changes a bond or deposit of `id` from `old` to `new`, against its balance.
    pub fn change_bond(&mut self, id: &AccountId, old: Amount, new: Amount) -> Result<()> {
        if old == new {
            return Ok(());
        }
        self.update_account(id, |account| {
            account.balance = account.balance + old - new;
            account.bonded = account.bonded - old + new;
        })
    }

    pub fn pay_earnings(&mut self, id: &AccountId, amount: Amount) -> Result<()> {
        if amount == Amount::ZERO {
            return Ok(());
        }
        self.update_account(id, |account| {
            account.balance += amount;
            add_to_total(&mut account.earnings, amount);
        })
    }
}
