//! The funds from which an account's executors and watchers post bonds (S2, S8).

use crate::job::JobEntry;
use crate::ledger::{Ledger, PlanError, Result};
use crate::schema::{AccountDeposits, VerifierReserves};
use gerdt_types::tables::{AccountWorkers, Accounts};
use gerdt_types::{AccountId, Amount, Height, JobId, Role};

/// The transactions of a watcher for which its account's bonds leave the minimum fee. Otherwise a
/// suspended one could not register, and make the claims that those bonds wait for.
const WATCHER_FEE_MARGIN_BYTES: u64 = 1 << 20;
/// The jobs that one reserve lists. A first claim of its verifier reads each of them.
const MAX_RESERVED_CHALLENGE_COUNT: usize = 4;

impl Ledger<'_> {
    /// Changes the deposit of one worker from `old` to `new` in the sum of `account`.
    pub fn change_deposits(&mut self, account: &AccountId, old: Amount, new: Amount) -> Result<()> {
        if old != new {
            let sum = self.get_row::<AccountDeposits>(account)?.unwrap_or_default() - old + new;
            self.set_row::<AccountDeposits>(account, (sum > Amount::ZERO).then_some(&sum));
        }
        Ok(())
    }

    /// Returns the balance of `account` once all its bonds have returned. Deposits do not return.
    fn get_bond_funds(&self, account: &AccountId) -> Result<Amount> {
        let record = self.get_row::<Accounts>(account)?.unwrap_or_default();
        let deposits = self.get_row::<AccountDeposits>(account)?.unwrap_or_default();
        Ok(record.balance + record.bonded - deposits)
    }

    /// Returns what the leases and confirmations of `account` may lock.
    pub fn get_unreserved_balance(&self, account: &AccountId) -> Result<Amount> {
        let balance = self.get_row::<Accounts>(account)?.unwrap_or_default().balance;
        let reserve = self.get_reserve(account)?.0 + self.get_fee_margin(account)?;
        Ok(balance.checked_sub(reserve).unwrap_or_default())
    }

    /// Returns what the leases of `account` may lock once its bonds have returned.
    pub fn get_lease_funds(&self, account: &AccountId) -> Result<Amount> {
        Ok(self
            .get_bond_funds(account)?
            .checked_sub(self.get_fee_margin(account)?)
            .unwrap_or_default())
    }

    fn get_fee_margin(&self, account: &AccountId) -> Result<Amount> {
        let watcher = self.get_first_row::<AccountWorkers>(&(*account, Role::Watcher))?;
        Ok(watcher.map_or(Amount::ZERO, |_| self.rules.compute_work_fee(WATCHER_FEE_MARGIN_BYTES)))
    }

    pub fn get_reserve(&self, verifier: &AccountId) -> Result<(Amount, Height, Vec<JobId>)> {
        let reserve = self.get_row::<VerifierReserves>(verifier)?;
        Ok(reserve.filter(|(_, end_height, _)| self.height <= *end_height).unwrap_or_default())
    }

    /// Returns whether `verifier` lacks the bond for a challenge or first claim of `job`. If so, it
    /// keeps returning funds for that bond until `end_height`.
    pub fn reserve_missing_bond(
        &mut self,
        verifier: &AccountId,
        job: &JobEntry,
        end_height: Height,
    ) -> Result<bool> {
        let (bond, account) = (job.state.terms.bond, self.get_row::<Accounts>(verifier)?);
        let is_missing = !job.record.has_ended() && account.unwrap_or_default().balance < bond;
        if is_missing && self.get_bond_funds(verifier)? >= bond {
            let challenges = self.list_reserved_challenges(verifier)?;
            let mut ids = Vec::from_iter(challenges.into_iter().map(|(id, _)| id));
            if job.state.leader.is_some()
                && ids.len() < MAX_RESERVED_CHALLENGE_COUNT
                && !ids.contains(&job.id)
            {
                ids.push(job.id);
            }
            let old = self.get_reserve(verifier)?;
            let reserve = (old.0.max(bond), old.1.max(end_height), ids);
            self.put_row::<VerifierReserves>(verifier, &reserve);
        }
        Ok(is_missing)
    }

    /// Returns the jobs in the reserve of `verifier` that it can still challenge, with their bonds.
    pub fn list_reserved_challenges(&self, verifier: &AccountId) -> Result<Vec<(JobId, Amount)>> {
        let mut challenges = Vec::new();
        for id in self.get_reserve(verifier)?.2 {
            let state = match self.load_unsettled_job(id) {
                Ok(job) => job.state,
                Err(PlanError::Refused(_)) => continue,
                Err(PlanError::Storage(error)) => return Err(error),
            };
            if state.leader.is_some()
                && !state.is_window_closed()
                && state.runs[state.get_run_index(super::Pool::Watchers(*verifier))].claim.is_none()
                && self.get_bond_funds(verifier)? >= state.terms.bond
            {
                challenges.push((id, state.terms.bond));
            }
        }
        Ok(challenges)
    }

    /// Returns whether a watcher would probably hold the run at `run_index` until it expires again,
    /// because its account cannot fund a challenge.
    pub fn defer_unfunded_run(&mut self, job: &JobEntry, run_index: usize) -> Result<bool> {
        let run = &job.state.runs[run_index];
        match run.pool {
            super::Pool::Watchers(verifier) if run.expiry_count > 0 => {
                let end_height =
                    self.height + self.rules.base_lease_blocks + job.state.terms.window_blocks;
                self.reserve_missing_bond(&verifier, job, end_height)
            }
            _ => Ok(false),
        }
    }
}
