//! What a policy was sent beyond its aggregate limit. Each payment had room when its run was planned, and two
//! things take that away: a correction lowers its job's limit, or it counts again after a rejection, return
//! or cancellation. It is then measured again, and what does not fit is recoverable.

use crate::{
    EventHistory, PolicyParties, SharingPayers,
    balance::subtract_amount,
    keys::{Attempt, Instruction, Key, collect_keys, sum_amounts},
    shared_policies::SharingHeights,
};
use gerdt_types::{Amount, BatchNumber, JobId, PaidKey, PaymentSequence};
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// A job, and the sequence number of a run that pays it.
pub type PaymentLocator = (JobId, PaymentSequence);

/// A payment's share of the aggregate limit of its policy.
#[derive(Clone, Debug)]
pub struct LimitUse {
    policy_key: PaidKey,
    pub payment: PaymentLocator,
    /// What it has sent, less what exceeds the results of its key.
    amount: Amount,
    /// The part of `amount` that was free when a later run paid the policy.
    late_amount: Amount,
    /// That of the result in force.
    limit: Amount,
    /// The correction that has lowered the limit to that.
    lowering_batch: Option<BatchNumber>,
    parties: PolicyParties,
    heights: SharingHeights,
}

impl Instruction<'_> {
    fn may_be_late(&self) -> bool {
        self.state.may_be_repeated && self.compute_instructed() > Amount::ZERO
    }
}

impl Key<'_> {
    /// Returns the limit that a correction in force gives the payments of `attempt`, and the first batch with it.
    pub fn find_corrected_limit(&self, attempt: &Attempt) -> Option<(Amount, BatchNumber)> {
        let result = self.compute_balance(attempt.payee).result?;
        let ((key, _), (corrected_key, limit)) = attempt.policy.zip(result.policy)?;
        let mut sources =
            self.attempts.iter().filter(|row| row.version > attempt.version && !row.is_withdrawn());
        let source = sources.find(|row| row.job.policy == result.policy).unwrap_or(result);
        (result.version > attempt.version && key == corrected_key).then_some((limit, source.batch))
    }
}

impl EventHistory {
    /// Returns, by policy, the lowest limit of a payment under the batch's keys that has to be measured again.
    pub fn list_remeasured_policies(&self) -> BTreeMap<PaidKey, Amount> {
        let mut limits = BTreeMap::new();
        let has_reply = self.get_batch().runs.iter().any(|run| !run.replies.is_empty());
        if !(has_reply || self.batches.len() > 1) || !self.has_policy() {
            return limits;
        }
        for key in &collect_keys(self).rows {
            for attempt in key.attempts.iter().filter(|row| row.is_paid()) {
                let Some((id, own_limit)) = attempt.policy else { continue };
                let limit = key.find_corrected_limit(attempt).map_or(own_limit, |row| row.0);
                if limit < own_limit || attempt.instructions.iter().any(Instruction::may_be_late) {
                    let lowest = limits.entry(id).or_insert(limit);
                    *lowest = limit.min(*lowest);
                }
            }
        }
        limits
    }

    /// Returns the uses of the batch's payments among `policy_keys`. `policy_runs` has the runs of each policy.
    pub fn list_limit_uses(
        &self,
        policy_keys: &HashMap<PaymentLocator, PaidKey>,
        policy_runs: &HashMap<PaidKey, BTreeSet<PaymentSequence>>,
    ) -> Vec<LimitUse> {
        let (mut uses, mut past_amounts) = (Vec::new(), HashMap::new());
        for key in &collect_keys(self).rows {
            for attempt in key.attempts.iter().filter(|row| row.batch == self.number) {
                let overpayments = key.list_overpaid_instructions(attempt.payee);
                for row in attempt.instructions.iter().filter(|row| !row.lacks_approval()) {
                    let payment = attempt.locate_payment(row);
                    let (Some(&policy_key), Some((run, position))) =
                        (policy_keys.get(&payment), row.run)
                    else {
                        continue;
                    };
                    let overpaid = overpayments.iter().find(|other| std::ptr::eq(other.1, row));
                    let amount =
                        row.compute_instructed() - overpaid.map_or(Amount::ZERO, |row| row.2);
                    // After a declaration, the job may have lost the policy that it had inherited.
                    let policy = attempt.policy.filter(|policy| policy.0 == policy_key);
                    let later_runs = policy_runs[&policy_key].range(run.sequence + 1..);
                    let later_runs = later_runs.filter(|_| policy.is_some() && row.may_be_late());
                    let earlier_amounts = later_runs.map(|&later| {
                        let change = run.find_last_change(later);
                        let amounts = past_amounts.entry((run.sequence, change));
                        amounts.or_insert_with(|| run.list_past_amounts(change))[position]
                    });
                    let late_amount =
                        subtract_amount(amount, earlier_amounts.min().unwrap_or(amount));
                    let own_limit = policy.map_or(Amount::ZERO, |policy| policy.1);
                    let correction = policy.and_then(|_| key.find_corrected_limit(attempt));
                    let mut parties = PolicyParties::default();
                    parties.add_job(attempt.job);
                    uses.push(LimitUse {
                        policy_key,
                        payment,
                        amount,
                        late_amount,
                        limit: correction.map_or(own_limit, |row| row.0),
                        lowering_batch: correction.filter(|row| row.0 < own_limit).map(|row| row.1),
                        parties,
                        heights: self.get_batch().get_job_heights(attempt.job),
                    });
                }
            }
        }
        uses.retain(|row| row.amount > Amount::ZERO);
        uses
    }
}

/// The payments of one policy that share it with the same payers.
struct PayerGroup<'a> {
    first: &'a LimitUse,
    /// What they keep of the limit so far.
    total: Amount,
    limits: BTreeSet<(PaymentSequence, BatchNumber, Amount)>,
}

impl LimitUse {
    fn get_run_limit(&self) -> (PaymentSequence, BatchNumber, Amount) {
        (self.payment.1, self.payment.0.batch, self.limit)
    }

    /// Returns the payers that share a policy by the jobs of `uses`, even if those inherit it.
    pub fn collect_sharing_payers(uses: &[Self]) -> SharingPayers {
        let (mut batches, mut sharing) = (BTreeMap::<_, Vec<_>>::new(), SharingPayers::default());
        for row in uses {
            let jobs = row.parties.payers.iter().map(|payer| (row.policy_key, payer, row.heights));
            batches.entry(row.payment.0.batch).or_default().extend(jobs);
        }
        batches.into_values().for_each(|jobs| sharing.add_jobs(jobs.into_iter()));
        sharing
    }

    /// Returns whether two `uses` of one policy id would count against each other only with further `sharing` payers.
    pub fn has_separate_payers(uses: &[Self], sharing: &SharingPayers) -> bool {
        // If one use differs from the first in its payer and one in its beneficiary, some two differ in both.
        let mut policies = HashMap::new();
        uses.iter().any(|Self { policy_key, parties, .. }| {
            let (first, has_other_payer, has_other_payee) =
                policies.entry(policy_key).or_insert((parties, false, false));
            *has_other_payer |= !sharing.are_sharing(*policy_key, &first.payers, &parties.payers);
            *has_other_payee |= first.beneficiaries != parties.beneficiaries;
            *has_other_payer && *has_other_payee
        })
    }

    /// Gives each of `uses` the payers that share its policy with its own.
    pub fn add_sharing_payers(uses: &mut [Self], sharing: &SharingPayers) {
        for Self { policy_key, parties, .. } in uses {
            let sets = sharing.list_sets(*policy_key, &parties.payers);
            parties.payers.extend(Vec::from_iter(sets.flatten().cloned()));
        }
    }

    /// Another payer's payment to another beneficiary may be of another policy, and then makes no debt.
    fn shares_payer(&self, other: &Self) -> bool {
        !self.parties.payers.is_disjoint(&other.parties.payers)
    }

    /// Returns the policy and the parties whose current limit can lower the excess of this payment.
    pub fn get_policy(&self) -> (PaidKey, &PolicyParties) {
        (self.policy_key, &self.parties)
    }
}

/// Returns the excess of each payment that has one. `uses` has all payments of each of its policies.
///
/// A payment keeps its position among the runs, but its late part comes last. It may fill its job's limit, the
/// policy's current one, or one under which a later run has paid, unless its correction is newer than that.
pub fn compute_limit_excesses(
    uses: &[LimitUse],
    get_current_limit: impl Fn(&LimitUse) -> Option<Amount>,
) -> HashMap<PaymentLocator, Amount> {
    let mut uses = Vec::from_iter(uses);
    uses.sort_by_key(|row| (row.policy_key, row.payment.1, row.payment.0));
    let mut excesses = HashMap::new();
    for uses in uses.chunk_by(|left, right| left.policy_key == right.policy_key) {
        // A pooled policy has thousands of payments, but few payers and runs.
        let (mut groups, mut by_payee) = (Vec::<PayerGroup>::new(), HashMap::<_, Vec<_>>::new());
        let mut group_indexes = Vec::new();
        for (index, &row) in uses.iter().enumerate() {
            let position =
                groups.iter().position(|group| group.first.parties.payers == row.parties.payers);
            let position = position.unwrap_or_else(|| {
                groups.push(PayerGroup {
                    first: row,
                    total: Amount::ZERO,
                    limits: BTreeSet::new(),
                });
                groups.len() - 1
            });
            groups[position].limits.insert(row.get_run_limit());
            group_indexes.push(position);
            by_payee.entry(row.parties.beneficiaries.iter().next()).or_default().push(index);
        }
        let mut kept_amounts = vec![Amount::ZERO; uses.len()];
        for is_late in [false, true] {
            for (index, row) in uses.iter().enumerate() {
                let amount = if is_late { row.late_amount } else { row.amount - row.late_amount };
                let mut excess = Amount::ZERO;
                if (is_late || row.lowering_batch.is_some()) && amount > Amount::ZERO {
                    let sharing = groups.iter().filter(|group| group.first.shares_payer(row));
                    let has_other_payer = sharing.clone().count() < groups.len();
                    let payee_rows = by_payee[&row.parties.beneficiaries.iter().next()].iter();
                    let others = payee_rows
                        .take_while(|_| has_other_payer)
                        .filter(|&&other| !uses[other].shares_payer(row));
                    let totals = sharing
                        .clone()
                        .map(|group| group.total)
                        .chain(others.clone().map(|&other| kept_amounts[other]));
                    let limits = sharing
                        .flat_map(|group| group.limits.iter().copied())
                        .chain(others.map(|&other| uses[other].get_run_limit()));
                    let later = limits.filter(|&(run, batch, _)| {
                        run > row.payment.1 && Some(batch) > row.lowering_batch
                    });
                    let limit = later
                        .map(|other| other.2)
                        .chain(get_current_limit(row))
                        .fold(row.limit, Amount::max);
                    excess =
                        subtract_amount(sum_amounts(totals.chain([amount])), limit).min(amount);
                }
                kept_amounts[index] += amount - excess;
                let group = &mut groups[group_indexes[index]];
                group.total = sum_amounts([group.total, amount - excess].into_iter());
                if excess > Amount::ZERO {
                    *excesses.entry(row.payment).or_default() += excess;
                }
            }
        }
    }
    excesses
}
