//! What a key is owed, by the rules of `docs/guides/payments.md` and `policies.md`.
//!
//! Where those leave open whether a job counts, each answer gives one [`Interpretation`]. A payment
//! needs one interpretation that owes it, and a debt must exist in all of them.

use crate::{books::*, scenario::*};
use std::collections::BTreeSet;

/// The jobs that count.
#[derive(Clone, Default)]
pub struct Interpretation<'a> {
    pub results: Vec<&'a Attempt>,
    /// Released duplicates, which are owed on top.
    pub duplicates: Vec<&'a Attempt>,
}

/// Results agree if this is equal. Any two zeros do.
pub fn get_statement(job: &Job) -> Option<(u8, u8)> {
    (job.get_payout() > 0).then_some((job.beneficiary, job.reading))
}

impl<'a> Key<'a> {
    pub fn get_version(&self, attempt: &Attempt) -> Option<BatchLabel> {
        self.books.get_version(attempt)
    }

    /// Returns the other attempts that have the version of `attempt`.
    pub fn list_peers(&self, attempt: &Attempt) -> impl Iterator<Item = &'a Attempt> {
        let version = self.get_version(attempt);
        let others = self.attempts.iter().copied().filter(|other| other.index != attempt.index);
        others.filter(move |other| self.get_version(other) == version)
    }

    pub fn list_transfers(&self) -> impl Iterator<Item = &'a Transfer> {
        self.attempts.iter().flat_map(|attempt| self.books.list_transfers(attempt))
    }

    pub fn list_beneficiaries(&self) -> BTreeSet<u8> {
        self.attempts.iter().map(|attempt| attempt.job.beneficiary).collect()
    }

    pub fn sum_transfers(&self, beneficiary: u8, is_counted: impl Fn(&Transfer) -> bool) -> u64 {
        let transfers = self.list_transfers().filter(|transfer| {
            self.books.attempts[transfer.attempt].job.beneficiary == beneficiary
                && is_counted(transfer)
        });
        transfers.map(|transfer| transfer.instructed).sum()
    }

    pub fn sum_instructed(&self, beneficiary: u8) -> u64 {
        self.sum_transfers(beneficiary, |_| true)
    }

    /// Omits the runs that await approval.
    pub fn sum_sent(&self, beneficiary: u8) -> u64 {
        self.sum_transfers(beneficiary, |transfer| self.books.is_written(transfer))
    }

    pub fn has_transfer(&self, attempt: &Attempt) -> bool {
        self.books.list_transfers(attempt).next().is_some()
    }

    pub fn has_standing_run(&self, attempt: &Attempt) -> bool {
        let mut transfers = self.books.list_transfers(attempt);
        transfers.any(|transfer| self.books.runs[transfer.run].state != RunState::Cancelled)
    }

    /// A hold covers its key, except the jobs that are released afterwards.
    pub fn is_held(&self, attempt: &Attempt) -> bool {
        self.attempts.iter().any(|other| other.hold_time > attempt.release_time)
    }

    pub fn is_held_by_abort(&self, attempt: &Attempt) -> Truth {
        match attempt.is_released_after_abort {
            _ if self.books.batches[&attempt.batch].abort_time.is_none() => Truth::No,
            Truth::No => Truth::Yes,
            Truth::Maybe => Truth::Maybe,
            Truth::Yes => Truth::No,
        }
    }

    /// Returns whether its outcome is verified, or released unverified.
    pub fn is_accepted(&self, attempt: &Attempt) -> Truth {
        match attempt.progress {
            Progress::Settled if attempt.job.is_verified => Truth::Yes,
            Progress::Settled if self.was_accepted_in_run(attempt) => {
                attempt.is_accepted_unverified.max(Truth::Maybe)
            }
            Progress::Settled => attempt.is_accepted_unverified,
            Progress::Unsettled | Progress::Aborted => Truth::No,
        }
    }

    /// Returns whether a run that the owner has not cancelled may have applied its result.
    fn was_accepted_in_run(&self, attempt: &Attempt) -> bool {
        let books = self.books;
        // A `settle` that has found no payment also has this state, and the owner never cancels it.
        let is_cancelled = |run: usize| {
            books.runs[run].state == RunState::Cancelled
                && books.transfers.iter().any(|transfer| transfer.run == run)
        };
        let observations = attempt.observations.iter().filter(|row| row.is_accepted);
        let paying_runs = books.list_transfers(attempt).map(|transfer| transfer.run);
        observations.map(|row| row.run).chain(paying_runs).any(|run| !is_cancelled(run))
    }

    /// Returns whether an export has applied it, with a payment or without.
    pub fn is_exported(&self, attempt: &Attempt) -> Truth {
        let truths =
            attempt.observations.iter().map(|&Observation { run, is_in_force, .. }| {
                let is_written = self.books.runs[run].state == RunState::Written;
                if is_in_force && is_written { Truth::Yes } else { Truth::Maybe }
            });
        truths.max().unwrap_or(Truth::No)
    }

    pub fn is_result(&self, attempt: &Attempt) -> Truth {
        let mut transfers = self.books.list_transfers(attempt);
        if transfers.any(|transfer| transfer.instructed > 0 && self.books.is_written(transfer)) {
            return Truth::Yes;
        }
        let is_exported = self.is_exported(attempt);
        // To choose between two results, the owner holds one and releases the other.
        let is_other_chosen = self.attempts.iter().any(|other| {
            other.choice_time > attempt.hold_time
                && other.hold_time.is_none()
                && other.batch < attempt.batch
                && self.is_accepted(other) == Truth::Yes
        });
        let survives_hold = match attempt.hold_time {
            None => Truth::Yes,
            Some(_) if is_other_chosen => is_exported.min(Truth::Maybe),
            Some(_) => Truth::Maybe,
        };
        let survives_abort = match self.is_held_by_abort(attempt) {
            Truth::No => Truth::Yes,
            Truth::Maybe => is_exported.max(Truth::Maybe),
            Truth::Yes => is_exported,
        };
        let has_payout = self.is_accepted(attempt).min((!attempt.job.has_failed).into());
        has_payout.min(survives_hold).min(survives_abort)
    }

    /// Returns whether a newer correction decides, or will once it has a result.
    pub fn is_superseded(&self, attempt: &Attempt) -> Truth {
        self.is_superseded_by(attempt, |_| true)
    }

    /// Like [`Self::is_superseded`], for the corrections for which `is_selected` holds.
    pub fn is_superseded_by(
        &self,
        attempt: &Attempt,
        is_selected: impl Fn(&Attempt) -> bool,
    ) -> Truth {
        let version = self.get_version(attempt);
        let newer = self.attempts.iter().filter(|other| self.get_version(other) > version);
        let truths = newer.filter(|other| is_selected(other)).map(|other| {
            self.replaces_beneficiary(other, attempt.job.beneficiary).min(
                match self.is_result(other) {
                    Truth::Yes => Truth::Yes,
                    _ if other.progress == Progress::Aborted => Truth::No,
                    result if self.is_held_by_abort(other) == Truth::Yes => {
                        result.max(self.is_exported(other).min(Truth::Maybe))
                    }
                    Truth::No
                        if other.hold_time.is_some()
                            && attempt.choice_time > other.hold_time
                            && self.is_exported(other) == Truth::No =>
                    {
                        Truth::No
                    }
                    _ if other.hold_time.is_some()
                        || self.is_held_by_abort(other) == Truth::Maybe =>
                    {
                        Truth::Maybe
                    }
                    _ if other.job.has_failed && self.is_accepted(other) != Truth::No => {
                        Truth::Maybe
                    }
                    _ => Truth::Yes,
                },
            )
        });
        truths.max().unwrap_or(Truth::No)
    }

    /// Returns whether only earlier jobs of its version have been paid, and all for another beneficiary.
    pub fn follows_paid_beneficiary(&self, attempt: &Attempt) -> bool {
        let mut payers = self.list_peers(attempt).filter(|peer| self.has_transfer(peer));
        self.list_peers(attempt).any(|peer| self.books.sum_instructed(peer) > 0)
            && payers.all(|peer| {
                peer.batch < attempt.batch && peer.job.beneficiary != attempt.job.beneficiary
            })
    }

    /// Returns whether `beneficiary` was certainly added beside another one before the version of `correction`.
    pub fn is_added_before(&self, beneficiary: u8, correction: &Attempt) -> bool {
        self.attempts.iter().any(|row| {
            row.job.beneficiary == beneficiary
                && row.is_released_beside_other
                && self.get_version(row) < self.get_version(correction)
        })
    }

    /// Returns whether `correction` decides for `beneficiary`. That of an added beneficiary decides only for it,
    /// and no other decides for an added one.
    fn replaces_beneficiary(&self, correction: &Attempt, beneficiary: u8) -> Truth {
        let parties = [beneficiary, correction.job.beneficiary];
        if parties[0] != parties[1]
            && parties.iter().any(|&row| self.is_added_before(row, correction))
        {
            return Truth::No;
        }
        let rows = self.attempts.iter().filter(|row| {
            row.job.beneficiary == correction.job.beneficiary
                && row.job.beneficiary != beneficiary
                && self.get_version(row) <= self.get_version(correction)
        });
        let truths = rows.map(|row| {
            let others =
                self.list_peers(row).filter(|peer| peer.job.beneficiary != row.job.beneficiary);
            let others = Vec::from_iter(others);
            let transfers = self.books.list_transfers(row).filter(|transfer| {
                let mut earlier = others.iter().flat_map(|peer| self.books.list_transfers(peer));
                self.books.runs[transfer.run].state != RunState::Cancelled
                    && earlier.any(|other| other.run < transfer.run)
            });
            let is_plain = row.is_released_as_duplicate == Truth::No
                && others.iter().all(|peer| !self.is_paid_beside_other(peer));
            match transfers.map(|transfer| transfer.is_beside_other).max() {
                Some(true) if is_plain => Truth::No,
                Some(_) => Truth::Maybe,
                None if self.is_paid_beside_other(row) => Truth::Maybe,
                None => Truth::Yes,
            }
        });
        truths.min().unwrap_or(Truth::Yes)
    }

    /// Returns whether it is certainly a result of the newest version, and nothing holds it.
    pub fn is_in_force(&self, attempt: &Attempt) -> bool {
        self.is_result(attempt) == Truth::Yes
            && self.is_accepted(attempt) == Truth::Yes
            && self.is_superseded(attempt) == Truth::No
            && self.is_held_by_abort(attempt) == Truth::No
            && !self.is_held(attempt)
    }

    /// Returns whether it is owed on top of another attempt's payment.
    fn is_duplicate(&self, attempt: &Attempt) -> Truth {
        let peers = Vec::from_iter(self.list_peers(attempt));
        let has_paid_copy = peers.iter().any(|peer| {
            get_statement(&peer.job) == get_statement(&attempt.job)
                && self.books.sum_instructed(peer) == peer.job.get_payout()
                && peer.is_released_as_duplicate == Truth::No
        });
        let is_possible = match peers.iter().any(|peer| self.has_transfer(peer)) {
            true if has_paid_copy && self.is_in_force(attempt) => Truth::Yes,
            true => Truth::Maybe,
            false => Truth::No,
        };
        attempt.is_released_as_duplicate.min(is_possible)
    }

    /// Returns whether a later declaration has made `attempt` undo a correction, by repeating an older row.
    pub fn is_reverting(&self, attempt: &Attempt) -> Truth {
        let Some(version) = self.get_version(attempt) else { return Truth::No };
        let older = self.attempts.iter().filter(|row| {
            row.job.beneficiary == attempt.job.beneficiary && self.get_version(row) < Some(version)
        });
        let (corrections, originals): (Vec<&Attempt>, Vec<_>) =
            older.clone().partition(|row| self.get_version(row).is_some());
        let is_original_repeated = originals.iter().any(|row| {
            (row.job.reading, row.job.payer, row.job.policy)
                == (attempt.job.reading, attempt.job.payer, attempt.job.policy)
        });
        match (self.books.batches[&version].first_declaration, &corrections[..]) {
            (Declaration::Corrects(_), _) | (_, []) => Truth::No,
            _ if older.clone().all(|row| row.job.reading != attempt.job.reading) => Truth::No,
            (first, [correction])
                if is_original_repeated
                    && correction.job.reading != attempt.job.reading
                    && self.books.sum_instructed(correction) > 0
                    && attempt.observations.is_empty()
                    && attempt.is_released_as_duplicate == Truth::No
                    && first != Declaration::Unnamed
                    && first.get_original().is_none_or(|label| label < correction.batch) =>
            {
                Truth::Yes
            }
            _ => Truth::Maybe,
        }
    }

    /// Returns whether `attempt` is no correction that awaits an answer about its beneficiary or an older row.
    pub fn is_answered(&self, attempt: &Attempt) -> Truth {
        let version = self.get_version(attempt);
        if version.is_none()
            || self.has_standing_run(attempt)
            || self.is_exported(attempt) == Truth::Yes
        {
            return Truth::Yes;
        }
        let rows = self.attempts.iter().filter(|row| self.get_version(row) <= version);
        let (own_rows, others): (Vec<&Attempt>, Vec<_>) =
            rows.partition(|row| row.job.beneficiary == attempt.job.beneficiary);
        let is_new = own_rows.iter().all(|row| {
            !row.has_beneficiary_answer
                && row.is_released_as_duplicate == Truth::No
                && row.observations.is_empty()
        });
        let has_payee = others.iter().any(|row| {
            self.books.sum_instructed(row) > 0 && row.is_released_as_duplicate == Truth::No
        });
        match self.is_reverting(attempt) {
            Truth::Yes => Truth::No,
            _ if is_new && has_payee && attempt.job.get_payout() > 0 => Truth::No,
            Truth::No if others.is_empty() => Truth::Yes,
            _ => Truth::Maybe,
        }
    }

    pub fn list_interpretations(&self) -> Vec<Interpretation<'a>> {
        let mut interpretations = vec![Interpretation::default()];
        for &attempt in &self.attempts {
            let is_result = self.is_result(attempt).min(self.is_answered(attempt));
            let is_duplicate = self.is_duplicate(attempt);
            for earlier in std::mem::take(&mut interpretations) {
                if is_result != Truth::No && is_duplicate != Truth::Yes {
                    interpretations.push(earlier.clone());
                    interpretations.last_mut().unwrap().results.push(attempt);
                }
                if is_result != Truth::No && is_duplicate != Truth::No {
                    interpretations.push(earlier.clone());
                    interpretations.last_mut().unwrap().duplicates.push(attempt);
                }
                interpretations.extend((is_result != Truth::Yes).then_some(earlier));
            }
        }
        interpretations
    }

    /// Returns whether the owner has had it paid beside another beneficiary of the same version.
    pub fn is_paid_beside_other(&self, attempt: &Attempt) -> bool {
        (attempt.has_beneficiary_answer || attempt.is_released_as_duplicate != Truth::No)
            && self.list_peers(attempt).any(|peer| peer.job.beneficiary != attempt.job.beneficiary)
    }

    /// Returns each amount that `beneficiary` may be owed. There are several while results disagree.
    fn list_amounts(&self, interpretation: &Interpretation, beneficiary: u8) -> Vec<u64> {
        let amounts = [Truth::Maybe, Truth::Yes].map(|min_truth| {
            let mut deciding = interpretation.clone();
            let own_rows = deciding.results.iter().filter(|row| row.job.beneficiary == beneficiary);
            let version = own_rows.map(|row| self.get_version(row)).max();
            deciding.results.retain(|row| {
                Some(self.get_version(row)) <= version
                    || self.replaces_beneficiary(row, beneficiary) >= min_truth
            });
            self.list_decided_amounts(&deciding, beneficiary)
        });
        amounts.concat()
    }

    fn list_decided_amounts(&self, interpretation: &Interpretation, beneficiary: u8) -> Vec<u64> {
        let Interpretation { results, duplicates } = interpretation;
        let is_own = |attempt: &&&Attempt| attempt.job.beneficiary == beneficiary;
        let get_newest = |rows: &[&Attempt]| rows.iter().map(|row| self.get_version(row)).max();
        let own_results = Vec::from_iter(results.iter().filter(is_own).copied());
        let (newest, own_newest) = (get_newest(results), get_newest(&own_results));
        let own_rows = own_results.iter().filter(|row| Some(self.get_version(row)) == own_newest);
        let mut amounts = Vec::from_iter(own_rows.clone().map(|row| row.job.get_payout()));
        let is_contested = results
            .iter()
            .any(|row| Some(self.get_version(row)) == newest && row.job.beneficiary != beneficiary);
        if own_newest != newest {
            if !own_results.iter().any(|row| self.is_paid_beside_other(row)) {
                amounts.clear();
            }
            amounts.push(0);
        } else if amounts.is_empty()
            || (is_contested
                && own_rows.clone().all(|row| {
                    self.books.sum_instructed(row) == 0 && !row.is_released_beside_other
                }))
        {
            amounts.push(0);
        }
        let extra: u64 = duplicates.iter().filter(is_own).map(|row| row.job.get_payout()).sum();
        amounts.into_iter().map(|amount| amount + extra).collect()
    }

    /// Returns what `beneficiary` is owed in each interpretation, before any aggregate limit.
    pub fn list_owed(&self, beneficiary: u8) -> BTreeSet<u64> {
        let interpretations = self.list_interpretations();
        interpretations.iter().flat_map(|row| self.list_amounts(row, beneficiary)).collect()
    }

    /// Returns the most that its beneficiary may have been instructed after a payment for `attempt`.
    pub fn compute_max_owed(&self, attempt: &Attempt) -> u64 {
        let is_own = |row: &&&Attempt| row.job.beneficiary == attempt.job.beneficiary;
        let amounts = self.list_interpretations().into_iter().map(|interpretation| {
            let Interpretation { results, duplicates } = &interpretation;
            match results.iter().any(|row| row.index == attempt.index) {
                true => {
                    let extras = duplicates.iter().filter(is_own).map(|row| row.job.get_payout());
                    attempt.job.get_payout() + extras.sum::<u64>()
                }
                false if duplicates.iter().any(|row| row.index == attempt.index) => self
                    .list_amounts(&interpretation, attempt.job.beneficiary)
                    .into_iter()
                    .max()
                    .unwrap(),
                false => 0,
            }
        });
        amounts.max().unwrap()
    }

    /// Returns what a run certainly has yet to pay for `attempt`, before any aggregate limit.
    pub fn compute_min_shortfall(&self, attempt: &Attempt) -> u64 {
        let beneficiary = attempt.job.beneficiary;
        let is_uncontested = self.list_peers(attempt).all(|peer| {
            peer.job.beneficiary != beneficiary
                || self.is_result(peer) == Truth::No
                || peer.job.get_payout() >= attempt.job.get_payout()
        });
        let min_owed = *self.list_owed(beneficiary).first().unwrap();
        let owed = if is_uncontested { min_owed.max(attempt.job.get_payout()) } else { min_owed };
        let own_shortfall =
            attempt.job.get_payout().saturating_sub(self.books.sum_instructed(attempt));
        // The copy of a released duplicate does not pay that one's amount.
        let pending_duplicates = self.list_peers(attempt).filter(|peer| {
            peer.job.beneficiary == beneficiary && peer.is_released_as_duplicate != Truth::No
        });
        let pending_amounts = pending_duplicates
            .map(|peer| peer.job.get_payout().saturating_sub(self.books.sum_instructed(peer)));
        let covered = self.sum_instructed(beneficiary) + pending_amounts.sum::<u64>();
        owed.saturating_sub(covered).min(own_shortfall)
    }

    /// Returns the policy rows that can apply to `attempt`: its own, or else those that it may inherit.
    pub fn list_policies(&self, attempt: &Attempt) -> Vec<Policy> {
        match attempt.job.policy {
            Some(policy) => vec![policy],
            None => self.attempts.iter().filter_map(|other| other.job.policy).collect(),
        }
    }

    /// Returns the policy of its own row, or else that of the newest earlier row.
    pub fn find_inherited_policy(&self, attempt: &Attempt) -> Option<Policy> {
        let earlier = self.attempts.iter().rev().filter(|other| other.batch <= attempt.batch);
        earlier.filter_map(|other| other.job.policy).next()
    }

    /// Returns the policy of its own row, or else that of its nearest original that has one.
    pub fn find_lineage_policy(&self, attempt: &Attempt) -> Option<Policy> {
        let mut lineage = self.books.list_lineage(attempt.batch);
        lineage.find_map(|label| self.books.find_attempt(label, attempt.job.id)?.job.policy)
    }

    /// Returns the policy that certainly applies to `attempt`, with the highest limit that it may inherit.
    pub fn find_policy(&self, attempt: &Attempt) -> Option<Policy> {
        let mut originals = self
            .books
            .list_lineage(attempt.batch)
            .filter_map(|label| self.books.find_attempt(label, attempt.job.id));
        // The newest correction passes its terms on, also while it is held.
        if let Some(source) = originals.find(|row| row.job.policy.is_some())
            && self.get_version(source) == Some(source.batch)
            && self.is_held_by_abort(source) == Truth::No
            && self.attempts.iter().all(|row| {
                row.index == source.index
                    || row.job.policy.is_none()
                    || self.get_version(row) < Some(source.batch)
            })
        {
            return source.job.policy;
        }
        let policies = self.list_policies(attempt);
        let policy = *policies.iter().max_by_key(|policy| policy.limit)?;
        let mut lineage = self.books.list_lineage(attempt.batch);
        let has_columns = lineage.any(|label| {
            self.attempts.iter().any(|other| other.batch == label && other.job.policy.is_some())
        });
        (has_columns && policies.iter().all(|other| other.key == policy.key)).then_some(policy)
    }
}

impl Books {
    /// Returns what certainly counts towards the limit of `policy`.
    pub fn sum_policy(&self, policy: PolicyKey, is_counted: impl Fn(&Transfer) -> bool) -> u64 {
        let transfers = self.transfers.iter().filter(|transfer| transfer.policy == Some(policy));
        transfers.filter(|transfer| is_counted(transfer)).map(|transfer| transfer.instructed).sum()
    }

    /// Returns all that may count towards the limit of `policy`.
    pub fn sum_possible_policy(&self, policy: PolicyKey) -> u64 {
        let transfers = self.transfers.iter().filter(|transfer| {
            let key = self.get_key(&self.attempts[transfer.attempt]);
            transfer.policy == Some(policy)
                || key
                    .attempts
                    .iter()
                    .any(|row| row.job.policy.is_some_and(|row| row.key == policy))
        });
        transfers.map(|transfer| transfer.instructed).sum()
    }

    /// Returns the limits of `policy` in the batches from `first_batch` on, each with its job.
    pub fn list_limits(
        &self,
        policy: PolicyKey,
        first_batch: BatchLabel,
    ) -> impl Iterator<Item = (&Attempt, u64)> {
        let attempts = self.attempts.iter().filter(move |attempt| attempt.batch >= first_batch);
        attempts.filter_map(move |attempt| {
            Some((attempt, attempt.job.policy.filter(|row| row.key == policy)?.limit))
        })
    }
}
