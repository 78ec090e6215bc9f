//! The funds from which an account's executors and watchers post bonds (S2, S8).

use super::Pool;
use super::index::ShareId;
use crate::rules::job::JobEntry;
use crate::rules::ledger::{Ledger, PlanError, Result};
use crate::rules::schema::{AccountDeposits, UnfundedRetries, VerifierReserves};
use crate::types::tables::{AccountWorkers, Accounts, Debts};
use crate::types::{AccountId, Amount, Height, JobId, Role};

/// The transactions of a watcher for which its account's bonds leave the minimum fee. Otherwise a
/// suspended one could not register, and make the claims that those bonds wait for.
const WATCHER_FEE_MARGIN_BYTES: u64 = 1 << 20;
/// The jobs that one reserve lists. A claim of its verifier reads each of them.
const MAX_RESERVED_CHALLENGE_COUNT: usize = 4;
/// A watcher of at least this machine version registers an extra core for each pending challenge.
const MIN_EXTRA_CORE_MACHINE_VERSION: u32 = 3;

/// The claimed jobs whose bonds a verifier has lacked, each with the height until which it is listed.
pub type ReservedJobs = Vec<(JobId, Height)>;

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

    /// Returns what the leases of `account` may lock.
    pub fn get_unreserved_balance(&self, account: &AccountId) -> Result<Amount> {
        let balance = self.get_row::<Accounts>(account)?.unwrap_or_default().balance;
        let reserve = self.get_reserve(account)?.0 + self.get_fee_margin(account)?;
        Ok(balance.checked_sub(reserve).unwrap_or_default())
    }

    /// Returns what a confirmation of `verifier` may lock. It leaves a challenge's bond even if the
    /// funds for that have arrived after its lease became late.
    pub fn get_confirmation_balance(&self, verifier: &AccountId) -> Result<Amount> {
        let unreserved = self.get_unreserved_balance(verifier)?;
        let bonds = self.list_reserved_challenges(verifier)?.into_iter().map(|(_, bond)| bond);
        let Some(bond) = bonds.max() else { return Ok(unreserved) };
        let excess = bond.checked_sub(self.get_reserve(verifier)?.0).unwrap_or_default();
        Ok(unreserved.checked_sub(excess).unwrap_or_default())
    }

    /// Returns what the leases of `account` may lock once its bonds have returned.
    pub fn get_lease_funds(&self, account: &AccountId) -> Result<Amount> {
        Ok(self
            .get_bond_funds(account)?
            .checked_sub(self.get_fee_margin(account)?)
            .unwrap_or_default())
    }

    pub fn get_fee_margin(&self, account: &AccountId) -> Result<Amount> {
        let watcher = self.get_first_row::<AccountWorkers>(&(*account, Role::Watcher))?;
        Ok(watcher.map_or(Amount::ZERO, |_| self.rules.compute_work_fee(WATCHER_FEE_MARGIN_BYTES)))
    }

    pub fn get_reserve(&self, verifier: &AccountId) -> Result<(Amount, Height, ReservedJobs)> {
        let (amount, end_height, mut jobs) =
            self.get_row::<VerifierReserves>(verifier)?.unwrap_or_default();
        jobs.retain(|(_, end_height)| self.height <= *end_height);
        Ok((if self.height <= end_height { amount } else { Amount::ZERO }, end_height, jobs))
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
        if job.record.has_ended() || account.unwrap_or_default().balance >= bond {
            return Ok(false);
        }
        let (funds, old) = (self.get_bond_funds(verifier)?, self.get_reserve(verifier)?);
        let mut challenges = Vec::new();
        for &(id, height) in &old.2 {
            let height = if id == job.id { height.max(end_height) } else { height };
            challenges
                .extend(self.find_challenge_bond(verifier, id)?.map(|bond| (id, height, bond)));
        }
        if job.state.leader.is_some() && challenges.iter().all(|(id, ..)| *id != job.id) {
            challenges.push((job.id, end_height, bond));
        }
        // A bond above `funds` displaces none within them.
        challenges.sort_by_key(|&(.., bond)| bond.max(funds));
        challenges.truncate(MAX_RESERVED_CHALLENGE_COUNT);
        let jobs = Vec::from_iter(challenges.into_iter().map(|(id, height, _)| (id, height)));
        let reserve = match funds >= bond {
            true => (old.0.max(bond), old.1.max(end_height), jobs),
            false => (old.0, old.1, jobs),
        };
        if reserve != old {
            self.put_row::<VerifierReserves>(verifier, &reserve);
        }
        Ok(true)
    }

    /// Returns the bond of the job `id`, if `verifier` may still challenge it.
    fn find_challenge_bond(&self, verifier: &AccountId, id: JobId) -> Result<Option<Amount>> {
        let state = match self.load_unsettled_job(id) {
            Ok(job) => job.state,
            Err(PlanError::Refused(_)) => return Ok(None),
            Err(PlanError::Storage(error)) => return Err(error),
        };
        let is_open = state.leader.is_some()
            && !state.is_window_closed()
            && state.runs[state.get_run_index(Pool::Watchers(*verifier))].claim.is_none();
        Ok(is_open.then_some(state.terms.bond))
    }

    /// Returns the jobs in the reserve of `verifier` that it can still challenge, with their bonds.
    pub fn list_reserved_challenges(&self, verifier: &AccountId) -> Result<Vec<(JobId, Amount)>> {
        let mut challenges = Vec::new();
        for (id, _) in self.get_reserve(verifier)?.2 {
            if let Some(bond) = self.find_challenge_bond(verifier, id)?
                && self.get_bond_funds(verifier)? >= bond
            {
                challenges.push((id, bond));
            }
        }
        Ok(challenges)
    }

    /// Returns whether a lease of the run at `run_index` has expired, and its verifier lacks the bond.
    pub fn defer_unfunded_run(&mut self, job: &JobEntry, run_index: usize) -> Result<bool> {
        let run = &job.state.runs[run_index];
        match run.pool {
            Pool::Watchers(verifier) if run.expiry_count > 0 => {
                let end_height =
                    self.height + self.rules.base_lease_blocks + job.state.terms.window_blocks;
                self.reserve_missing_bond(&verifier, job, end_height)
            }
            _ => Ok(false),
        }
    }

    /// Returns whether such a run of `job` keeps its order in the share `id`. A watcher of
    /// `machine_version` must confirm it against a lien or register an extra core for its challenge.
    /// Such leases can expire faster than the share gets new ones, so they alternate with others.
    pub fn can_retry_unfunded_run(
        &self,
        id: ShareId,
        job: &JobEntry,
        machine_version: u32,
    ) -> Result<bool> {
        let Pool::Watchers(verifier) = id.0 else { return Ok(false) };
        Ok(machine_version >= MIN_EXTRA_CORE_MACHINE_VERSION
            && job.state.leader.is_some()
            && job.state.rival_count == 0
            && !self.has_row::<Debts>(&verifier)?
            && !self.has_row::<UnfundedRetries>(&id)?)
    }
}
