//! Divides an independent watcher's balance between bonds and extensions (C10).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use gerdt_types::limits::MAX_EXTENSION_COUNT;
use gerdt_types::{Action, Amount, Height, JobId, JobTerms};

/// A challenge counts as funded with its bond and this fraction of it for transaction fees.
const FEE_MARGIN_DIVISOR: u64 = 64;

/// What the selected jobs that are not settled need from this watcher's funds.
#[derive(Clone, Debug, Default)]
pub(super) struct Backlog {
    /// The largest replay share among the jobs that are neither due nor found to be lies.
    /// While some jobs are unread, the due jobs count too.
    pub max_replay_share: Option<Amount>,
    /// The replay shares of all jobs that are not found to be lies.
    pub replay_shares: BTreeSet<Amount>,
    /// One of those jobs for each height of admission, which determines their `min_bond` (V5).
    pub admissions: BTreeMap<Height, JobId>,
    /// The lies whose challenge is not on the ledger yet.
    pub lies: Vec<BacklogJob>,
    /// The unexecuted jobs that are due.
    pub unexecuted_jobs: Vec<BacklogJob>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct BacklogJob {
    pub id: JobId,
    /// The deadline, if the job is *due*: claimed, and with at most `base_window_blocks` left.
    pub due_height: Option<Height>,
    pub limit: Amount,
    pub terms: JobTerms,
    /// The value that prices this job's extensions. `None` means [`Budget::min_bond`].
    pub min_bond: Option<Amount>,
    /// The earlier extensions: the ledger's count if it was read, or those that this process has seen.
    pub earlier_count: u8,
    /// An upper bound on the size of this watcher's claim, if the job is executed.
    pub claim_size_kib: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Budget {
    pub balance: u64,
    /// The fees that the account has paid since this process first read it, extensions included.
    pub new_fees: u64,
    /// The value that prices the reserve for a later lie.
    pub min_bond: Amount,
    /// An upper bound on the current transaction fee of one extension: that of 1 KiB.
    pub extension_fee: u64,
    /// An upper bound on that fee at the highest surcharge (B3).
    pub max_extension_fee: u64,
    pub core_count: u64,
    pub watch_cores: u64,
}

#[derive(Debug, Default)]
pub(super) struct SpendingPlan {
    /// The lies whose claims must not be sent, because another lie needs the funds.
    pub deferred_claims: BTreeSet<JobId>,
    pub extensions: Vec<Action>,
}

impl Backlog {
    /// Puts the highest limits first.
    fn sort_by_limit(&mut self) {
        for jobs in [&mut self.lies, &mut self.unexecuted_jobs] {
            jobs.sort_by_key(|job| (Reverse(job.limit), job.id));
        }
    }
}

impl BacklogJob {
    fn create_extension(&self) -> Option<Action> {
        Some(Action::ExtendWindow { job: self.id, deadline_height: self.due_height? })
    }
}

pub(super) fn compute_claim_cost(terms: &JobTerms) -> u64 {
    terms.bond.0.saturating_add(terms.bond.0 / FEE_MARGIN_DIVISOR)
}

fn try_allocate(funds: &mut u64, cost: u64) -> bool {
    funds.checked_sub(cost).map(|rest| *funds = rest).is_some()
}

impl Budget {
    fn compute_extension_cost(&self, job: &BacklogJob, earlier_count: u8) -> u64 {
        let earlier_count = earlier_count.min(MAX_EXTENSION_COUNT - 1);
        let min_bond = job.min_bond.unwrap_or(self.min_bond);
        job.terms.compute_extension_price(min_bond, earlier_count).0 + self.extension_fee
    }

    /// Returns the cost of the remaining extensions of `job`, of which the last requests a replay.
    fn compute_replay_cost(&self, job: &BacklogJob) -> u64 {
        let counts = job.earlier_count..MAX_EXTENSION_COUNT;
        counts.map(|count| self.compute_extension_cost(job, count)).fold(0, u64::saturating_add)
    }

    /// Returns the cost of the claim on `lie` at the current surcharge.
    fn compute_current_claim_cost(&self, lie: &BacklogJob) -> u64 {
        let fee = lie.claim_size_kib * self.extension_fee;
        compute_claim_cost(&lie.terms).max(lie.terms.bond.0.saturating_add(fee))
    }

    /// Returns the most by which the fees of `extension_count` extensions can rise.
    fn compute_fee_increase(&self, extension_count: u8) -> u64 {
        u64::from(extension_count) * self.max_extension_fee.saturating_sub(self.extension_fee)
    }

    /// Returns the cost of all extensions of a job with `replay_share` at the current surcharge.
    fn compute_full_cost(&self, replay_share: Amount) -> u64 {
        let fees = u64::from(MAX_EXTENSION_COUNT) * self.extension_fee;
        JobTerms::compute_full_extension_price(self.min_bond, replay_share).0.saturating_add(fees)
    }

    /// Like [`Self::compute_full_cost`], at the highest surcharge.
    fn compute_reserve(&self, replay_share: Amount) -> u64 {
        let increase = self.compute_fee_increase(MAX_EXTENSION_COUNT);
        self.compute_full_cost(replay_share).saturating_add(increase)
    }

    /// Allocates the balance in this order, and within each step to the highest limits first.
    /// Every cost includes its transaction fees.
    ///
    /// 1. For each lie, due or not, the cheaper of its bond and all of its remaining extensions.
    /// 2. For each of those lies, the rest of its bond, which replaces its extensions. It must leave
    ///    the extensions of a later lie, whose job may not be admitted yet, unless no plan could.
    /// 3. All that is left for the lies that step 1 could not fund, to extend them until a deposit.
    /// 4. A reserve for all extensions of one later lie, and for the highest surcharge on every lie.
    /// 5. The next extension of each unexecuted job.
    pub fn plan_spending(&self, mut backlog: Backlog) -> SpendingPlan {
        backlog.sort_by_limit();
        let (mut funds, mut plan) = (self.balance, SpendingPlan::default());
        let compute_min_cost = |lie: &BacklogJob| {
            self.compute_current_claim_cost(lie).min(self.compute_replay_cost(lie))
        };
        let (funded_lies, unfunded_lies): (Vec<BacklogJob>, Vec<_>) =
            backlog.lies.iter().partition(|lie| try_allocate(&mut funds, compute_min_cost(lie)));

        let remaining_counts =
            funded_lies.iter().map(|lie| MAX_EXTENSION_COUNT - lie.earlier_count);
        let fee_reserve: u64 = remaining_counts.map(|count| self.compute_fee_increase(count)).sum();
        let lie_share = funded_lies.iter().map(|lie| lie.terms.replay_share).max();
        let max_share = lie_share.max(backlog.max_replay_share).unwrap_or_default();
        // An unaffordable job must not hide the affordable ones.
        let shares = (funded_lies.iter().map(|lie| lie.terms.replay_share))
            .chain(backlog.replay_shares.iter().copied())
            .chain([max_share]);
        let reserves = (shares.map(|share| self.compute_full_cost(share)))
            .chain([self.compute_reserve(max_share).saturating_add(fee_reserve)]);
        let bond_reserve = reserves.filter(|&reserve| reserve <= funds).max().unwrap_or(0);

        // The fee margin is an estimate, so a claim that can harm no other lie is always sent.
        let can_harm = funded_lies.len() > 1 || bond_reserve > 0;
        funds -= bond_reserve;
        for lie in &funded_lies {
            let cost = self.compute_current_claim_cost(lie) - compute_min_cost(lie);
            if !try_allocate(&mut funds, cost) {
                plan.deferred_claims.extend(can_harm.then_some(lie.id));
                plan.extensions.extend(lie.create_extension());
            }
        }
        funds += bond_reserve;

        for lie in &unfunded_lies {
            plan.deferred_claims.extend((!funded_lies.is_empty()).then_some(lie.id));
            let cost = self.compute_extension_cost(lie, lie.earlier_count);
            // The actual fee can be below `extension_fee`.
            if lie.due_height.is_some() && funds >= cost - self.extension_fee {
                funds = funds.saturating_sub(cost);
                plan.extensions.extend(lie.create_extension());
            }
        }
        if !unfunded_lies.is_empty() {
            return plan;
        }

        // The reserve has a limit, or one long job would stop the extensions of all others. That
        // limit falls with a withdrawal or a bond, but not with fees.
        let replay_cost = backlog.max_replay_share.map_or(0, |share| self.compute_reserve(share));
        funds = funds.saturating_sub(fee_reserve);
        funds = funds.saturating_sub(replay_cost.min(funds.saturating_add(self.new_fees) / 2));

        // With too few cores for its selection, a watcher would pay for every job and never catch up.
        if self.core_count < self.watch_cores {
            backlog.unexecuted_jobs.truncate(self.core_count as usize);
        }
        for job in &backlog.unexecuted_jobs {
            if try_allocate(&mut funds, self.compute_extension_cost(job, job.earlier_count)) {
                plan.extensions.extend(job.create_extension());
            }
        }
        plan
    }
}

#[cfg(test)]
mod tests;
