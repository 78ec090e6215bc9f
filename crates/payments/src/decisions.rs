//! The jobs that a hold or release covers, and what it changes.

use crate::{
    EventHistory, Payment, PaymentError, PaymentState, Question,
    copies::CopyFinder,
    keys::{Attempt, Key, Role, collect_keys, sum_amounts},
};
use gerdt_types::{Amount, PaymentDecision};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, HashMap};

/// The jobs of a hold or release.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobSelection {
    /// If one of these ids is unknown or refused, the decision applies to none.
    Ids(Vec<String>),
    /// A release of ambiguous jobs selects only those that it answers: those with a changed beneficiary.
    State(PaymentState),
    /// The jobs that only the abort of their batch holds.
    Finished,
    /// The jobs that have no hold of their own, but one in another batch.
    InheritedHolds,
    /// The jobs that a limit cuts from which another payer has paid, and the later payable jobs of their policies.
    /// Their release confirms that the payers share it, and changes nothing else.
    SharedLimits,
    /// The jobs with these indexes, whose outcome a second opinion disputes, even if their keys are paid.
    #[serde(skip)]
    Disputed(BTreeSet<u32>),
}

impl JobSelection {
    /// Returns whether `decision` about these jobs is recorded with [`crate::SHARED_LIMIT_MARKER`].
    pub fn is_confirmation(&self, decision: PaymentDecision) -> bool {
        matches!(self, Self::SharedLimits) && decision != PaymentDecision::Hold
    }
}

/// What a hold or release has changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct DecisionEffects {
    /// Released jobs that no run will cover, because they settled unverified.
    pub unverified_count: usize,
    /// Released jobs that no run will pay, because another batch has paid them.
    pub duplicate_count: usize,
    /// Released jobs that a correction supersedes.
    pub superseded_count: usize,
    /// The jobs of the batch that are ambiguous after a release, whether or not it has selected them.
    pub ambiguous_count: usize,
    /// Held jobs whose keys a recorded run pays in part, or to another beneficiary.
    pub instructed_count: usize,
    /// What the next run pays for the released jobs.
    pub due_payments: Vec<DuePayment>,
    pub due_total: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DuePayment {
    pub job_id: String,
    pub beneficiary: String,
    pub due: Amount,
    /// A beneficiary that another batch has paid for this job, and that keeps its payment.
    pub in_addition_to: Option<String>,
}

impl EventHistory {
    /// Returns the decisions to record, each with its ascending job indexes. It ignores unknown ids.
    pub fn plan_decision(
        &self,
        selection: &JobSelection,
        decision: PaymentDecision,
    ) -> Result<Vec<(PaymentDecision, Vec<u32>)>, PaymentError> {
        use PaymentDecision::*;
        let (batch, keys) = (self.get_batch(), collect_keys(self));
        let copies = CopyFinder::new(self);
        let job_ids = match selection {
            JobSelection::Ids(job_ids) => BTreeSet::from_iter(job_ids),
            _ => BTreeSet::new(),
        };
        let mut groups = Vec::<(PaymentDecision, Vec<u32>)>::new();
        let mut shared_policies = BTreeSet::new();
        for (job, row) in batch.jobs.iter().zip(self.list_payments()) {
            let (key, state) = (&keys[job], row.state);
            let attempt = key.get_attempt(self.number, job.index);
            let is_selected = match selection {
                JobSelection::Ids(_) => job_ids.contains(&job.job_id),
                JobSelection::State(PaymentState::Ambiguous) if decision != Hold => {
                    row.question == Some(Question::ChangedBeneficiary)
                }
                JobSelection::State(selected) => state == *selected,
                JobSelection::Finished => {
                    batch.is_held_by_abort(job)
                        && key.find_hold(attempt).is_none()
                        && state != PaymentState::Exported
                }
                JobSelection::InheritedHolds => {
                    state == PaymentState::Held && row.paid_in_batch.is_some()
                }
                JobSelection::SharedLimits if row.question == Some(Question::SharedPolicy) => {
                    shared_policies.extend(attempt.policy.map(|policy| policy.0));
                    true
                }
                // An ambiguous job uses none of its limit. Once confirmed it does, and the limit cuts the later jobs.
                JobSelection::SharedLimits => {
                    state == PaymentState::Payable
                        && attempt.policy.is_some_and(|policy| shared_policies.contains(&policy.0))
                }
                JobSelection::Disputed(indexes) => indexes.contains(&job.index),
            };
            if !is_selected {
                continue;
            }
            let is_named = matches!(selection, JobSelection::Ids(_));
            if is_named {
                self.validate_decision(key, attempt, &row, decision)?;
            }
            // Only a release that is about a job's verification changes whether it needs one.
            let allows_unverified = match selection {
                JobSelection::State(PaymentState::Ambiguous | PaymentState::Duplicate) => false,
                _ => matches!(decision, ReleaseUnverified | ReleaseUnverifiedDuplicate),
            } || (!is_named && attempt.decision.allows_unverified);
            let allows_duplicate =
                matches!(decision, ReleaseDuplicate | ReleaseUnverifiedDuplicate)
                    && Self::has_duplicate_question(key, attempt, &copies);
            let recorded = match (allows_unverified, allows_duplicate) {
                _ if decision == Hold => Hold,
                _ if selection.is_confirmation(decision) => Release,
                (false, false) => Release,
                (true, false) => ReleaseUnverified,
                (false, true) => ReleaseDuplicate,
                (true, true) => ReleaseUnverifiedDuplicate,
            };
            match groups.iter_mut().find(|group| group.0 == recorded) {
                Some((_, indexes)) => indexes.push(job.index),
                None => groups.push((recorded, vec![job.index])),
            }
        }
        Ok(groups)
    }

    /// Returns whether the release of `attempt` as a duplicate answers anything now. Otherwise it is
    /// recorded as a plain release, so that it answers no later question.
    fn has_duplicate_question(key: &Key, attempt: &Attempt, copies: &CopyFinder) -> bool {
        attempt.role == Role::Extra
            || key.has_other_payee(attempt)
            || key.attempts.iter().any(|row| row.is_copy_of(attempt) && row.is_paid())
            || copies.find_question(attempt.job).is_some()
    }

    /// Refuses a decision about one job that could not have its effect.
    fn validate_decision(
        &self,
        key: &Key,
        attempt: &Attempt,
        row: &Payment,
        decision: PaymentDecision,
    ) -> Result<(), PaymentError> {
        let correction = key.find_correction(attempt);
        let has_rest = correction.is_none() && key.compute_shortfall(attempt) > Amount::ZERO;
        let job_id = row.job_id.clone();
        if decision == PaymentDecision::Hold {
            let is_covered = key
                .attempts
                .iter()
                .any(|other| other.version >= attempt.version && other.is_paid());
            return match is_covered && !has_rest && row.question.is_none() {
                true => Err(PaymentError::Exported(job_id)),
                false => Ok(()),
            };
        }
        match correction {
            _ if attempt.decision.is_held || attempt.lacks_release => Ok(()),
            _ if row.state == PaymentState::Exported && !has_rest => {
                Err(PaymentError::Exported(job_id))
            }
            Some(number) => {
                let correction_id = self.batches[&number].name.clone();
                Err(PaymentError::Superseded { job_id, correction_id })
            }
            None => Ok(()),
        }
    }

    /// Applies the `decisions` that the owner has saved, by job index, since this history was read.
    pub fn apply_decisions(
        &mut self,
        selection: &JobSelection,
        decisions: &HashMap<u32, PaymentDecision>,
    ) -> DecisionEffects {
        use PaymentDecision::*;
        for decision in
            [Hold, Release, ReleaseUnverified, ReleaseDuplicate, ReleaseUnverifiedDuplicate]
        {
            let indexes = decisions.iter().filter(|row| *row.1 == decision).map(|row| *row.0);
            match selection.is_confirmation(decision) {
                true => self.get_batch_mut().apply_confirmation(indexes),
                false => self.get_batch_mut().apply_decision(indexes, decision),
            }
        }
        let (keys, mut effects) = (collect_keys(self), DecisionEffects::default());
        for (job, row) in self.get_batch().jobs.iter().zip(self.list_payments()) {
            effects.ambiguous_count += usize::from(row.state == PaymentState::Ambiguous);
            let Some(&decision) = decisions.get(&job.index) else { continue };
            let key = &keys[job];
            let attempt = key.get_attempt(self.number, job.index);
            let mut payers = key.attempts.iter().filter(|other| other.is_paid());
            match row.state {
                _ if decision == Hold => effects.instructed_count += payers.take(1).count(),
                PaymentState::Unverified => effects.unverified_count += 1,
                PaymentState::Duplicate => effects.duplicate_count += 1,
                PaymentState::Superseded => effects.superseded_count += 1,
                PaymentState::Payable => {
                    let other = payers.rfind(|other| {
                        (other.payee != attempt.payee || attempt.role == Role::Extra)
                            && key.compute_balance(other.payee).owed > Amount::ZERO
                    });
                    effects.due_payments.push(DuePayment {
                        job_id: row.job_id,
                        beneficiary: row.beneficiary,
                        due: row.due,
                        in_addition_to: other.map(|other| other.job.beneficiary.clone()),
                    });
                }
                _ => {}
            }
        }
        effects.due_total = sum_amounts(effects.due_payments.iter().map(|row| row.due));
        effects
    }
}
