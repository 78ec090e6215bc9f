//! The questions that the other attempts at a key raise about a result, and what answers each.

use crate::{
    EventHistory, Question,
    event::list_corrections,
    keys::{Attempt, Key, Role, sum_amounts},
};
use gerdt_types::{Amount, BatchEvent, BatchNumber, Hash};

impl Attempt<'_> {
    /// The results of one version and beneficiary agree if this is equal. Any two zeros do.
    fn get_statement(&self) -> Option<(Hash, Amount)> {
        let payout = self.job.get_payout();
        (payout > Amount::ZERO).then_some((self.job.reading, payout))
    }

    /// Whether it is a result that another one has to agree with.
    fn is_peer(&self) -> bool {
        self.is_result() && !self.is_declined() && self.role != Role::Extra
    }
}

impl Key<'_> {
    /// Returns the first question about the unpaid result `attempt`, and the batch that raises it.
    pub fn find_question(&self, attempt: &Attempt) -> Option<(Question, BatchNumber)> {
        let questions = [
            (Question::ChangedReading, Self::find_changed_reading as fn(_, _) -> _),
            (Question::RevertedCorrection, |_, attempt: &Attempt| attempt.reverted_batch),
            (Question::ChangedTerms, Self::find_changed_terms),
            (Question::ChangedPolicy, Self::find_changed_policy),
            (Question::MixedPolicies, Self::find_mixed_policies),
            (Question::ChangedBeneficiary, Self::find_changed_beneficiary),
        ];
        // Its release has answered for it: it is paid as it is, whatever its copies have.
        let questions = questions.into_iter().filter(|_| attempt.role != Role::Extra);
        questions.filter_map(|(question, find)| Some((question, find(self, attempt)?))).next()
    }

    /// Sets `reverted_batch` and `lacks_answer` of each correction that no run has applied.
    pub fn mark_unanswered(&mut self, history: &EventHistory) {
        for position in 0..self.attempts.len() {
            let attempt = &self.attempts[position];
            if attempt.version.is_some() && !attempt.is_applied && attempt.role != Role::Extra {
                let reverted_batch = self.find_reverted_correction(history, attempt);
                let lacks_answer =
                    reverted_batch.or(self.find_changed_beneficiary(attempt)).is_some();
                let attempt = &mut self.attempts[position];
                (attempt.reverted_batch, attempt.lacks_answer) = (reverted_batch, lacks_answer);
            }
        }
    }

    /// A declaration covers a whole batch, so it also makes corrections of the jobs that no question was about.
    fn find_reverted_correction(
        &self,
        history: &EventHistory,
        attempt: &Attempt,
    ) -> Option<BatchNumber> {
        let batch = &history.batches[&attempt.version?];
        let declared = self.attempts.iter().find(|row| Some(row.batch) == attempt.version)?;
        let is_late = batch.precedes_declaration(declared.job);
        let submitted = batch.first_declaration.as_ref()?;
        let older = self
            .attempts
            .iter()
            .filter(|row| row.payee == attempt.payee && row.version < attempt.version);
        let corrections = older.clone().filter(|row| !row.is_withdrawn() && !row.is_declined());
        let correction = corrections.max_by_key(|row| row.version)?;
        let is_equal = |Attempt { job, .. }: &Attempt| {
            let own = attempt.job;
            (job.reading, job.limit, &job.payer) == (own.reading, own.limit, &own.payer)
                && own.policy.is_none_or(|policy| job.policy.is_none_or(|other| other == policy))
        };
        let was_superseded = |version: &BatchNumber| match *submitted {
            BatchEvent::Corrects(_) => is_late,
            BatchEvent::RetryOf(original) => {
                !list_corrections(&history.batches, original).contains(version)
            }
            BatchEvent::Named(_) => true,
        };
        let is_repeat = older.clone().any(|row| row.version < correction.version && is_equal(row));
        correction
            .version
            .filter(|version| is_repeat && !is_equal(correction) && was_superseded(version))
    }

    fn find_changed_reading(&self, attempt: &Attempt) -> Option<BatchNumber> {
        let mut peers = self.attempts.iter().filter(|row| row.is_copy_of(attempt) && row.is_peer());
        let statement = attempt.get_statement();
        if peers.clone().any(|row| row.is_paid() && row.get_statement() == statement) {
            return None;
        }
        Some(peers.find(|row| row.get_statement() != statement)?.batch)
    }

    /// The terms of an earlier job count even if it has no result, which is the usual reason for a retry.
    fn find_changed_terms(&self, attempt: &Attempt) -> Option<BatchNumber> {
        let earlier = self.attempts.iter().filter(|row| row.batch < attempt.batch);
        let mut earlier =
            earlier.filter(|row| row.version == attempt.version && !row.is_declined());
        // A beneficiary that a run has paid keeps its terms.
        let mut copies = self.attempts.iter().filter(|row| row.payee == attempt.payee);
        let is_paid = copies.any(|row| row.version == attempt.version && row.has_instruction());
        let first = earlier.find(|row| row.payee == attempt.payee || !is_paid)?;
        let has_changed = (&first.job.payer, first.policy) != (&attempt.job.payer, attempt.policy);
        let is_owed = || self.compute_shortfall(attempt) > Amount::ZERO;
        (has_changed && is_owed()).then_some(first.batch)
    }

    /// Returns what its beneficiary has been paid under the policy of `attempt`, and an attempt that has paid
    /// a part of its payout under another. The index row of a payment never moves.
    fn find_other_policy(&self, attempt: &Attempt) -> Option<(Amount, &Attempt<'_>)> {
        let (policy_key, _) = attempt.policy?;
        let payers = self
            .attempts
            .iter()
            .filter(|row| row.payee == attempt.payee && row.role != Role::Extra && row.is_paid());
        let payers = payers.filter_map(|row| Some((row, row.policy?.0 == policy_key)));
        let own_payers = payers.clone().filter(|(_, is_own)| *is_own);
        let own_total = sum_amounts(own_payers.map(|(row, _)| row.sum_instructed()));
        let (other, _) = payers.filter(|(_, is_own)| !is_own).find(|(row, _)| {
            row.version < attempt.version || self.compute_shortfall(attempt) > Amount::ZERO
        })?;
        (own_total < attempt.job.get_payout()).then_some((own_total, other))
    }

    /// Returns a batch whose own row has the policy of the payment, which the payer may have inherited.
    fn find_changed_policy(&self, attempt: &Attempt) -> Option<BatchNumber> {
        let (_, payer) = self.find_other_policy(attempt).filter(|row| row.0 == Amount::ZERO)?;
        let mut sources = std::iter::once(payer).chain(&self.attempts);
        let source = sources.find(|row| row.job.policy == payer.policy).map(|row| row.batch);
        Some(source.or(payer.paid_policy.map(|row| row.source_batch)).unwrap_or(payer.batch))
    }

    /// Two paid events have joined, so no correction can have the policy of every payment.
    fn find_mixed_policies(&self, attempt: &Attempt) -> Option<BatchNumber> {
        self.find_other_policy(attempt).filter(|row| row.0 > Amount::ZERO).map(|row| row.1.batch)
    }

    /// Finds a result for another beneficiary, in whose version or a later one the owner has neither
    /// released nor paid that of `attempt`.
    fn find_changed_beneficiary(&self, attempt: &Attempt) -> Option<BatchNumber> {
        let has_payout = attempt.get_statement().is_some();
        let is_confirmed = |peer: &Attempt| {
            let rows = self.attempts.iter().filter(|row| row.payee == attempt.payee);
            rows.filter(|row| (peer.version..=attempt.version).contains(&row.version)).any(|row| {
                (row.decision.allows_duplicate && !row.is_withdrawn())
                    || row.is_paid()
                    || (row.has_instruction()
                        && (row.version > peer.version || self.is_further_payee(peer.payee)))
            })
        };
        let peer = self.attempts.iter().rfind(|row| {
            let is_contradiction = match row.version.cmp(&attempt.version) {
                std::cmp::Ordering::Less => has_payout,
                std::cmp::Ordering::Equal => has_payout || row.get_statement().is_some(),
                std::cmp::Ordering::Greater => false,
            };
            row.payee != attempt.payee && is_contradiction && row.is_peer() && !is_confirmed(row)
        });
        peer.filter(|_| !self.is_further_payee(attempt.payee)).map(|row| row.batch)
    }

    pub fn has_other_payee(&self, attempt: &Attempt) -> bool {
        self.attempts.iter().any(|row| row.payee != attempt.payee)
    }

    /// Returns whether a job of an earlier batch has the beneficiary, reading and limit of `attempt`.
    pub fn has_earlier_copy(&self, attempt: &Attempt) -> bool {
        let get_fields = |row: &Attempt| (row.payee, row.job.reading, row.job.limit);
        let mut earlier = self.attempts.iter().filter(|row| row.batch < attempt.batch);
        earlier.any(|row| get_fields(row) == get_fields(attempt))
    }
}
