//! Balances, transfers and fees.

use crate::ledger::*;
use gerdt_types::tables::Accounts;
use gerdt_types::*;

/// Adds to a lifetime total. The same money can be counted repeatedly, so the supply is no bound.
pub fn add_to_total(total: &mut Amount, amount: Amount) {
    total.0 = total.0.saturating_add(amount.0);
}

impl Ledger<'_> {
    pub fn plan_transfer(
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
