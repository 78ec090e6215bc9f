//! The oracle for commands: what a run may pay, what it must pay, and what may be refused.

use crate::{books::*, owed::get_statement, scenario::*};
use gerdt_types::Amount;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Property {
    Overpayment,
    Acceptance,
    Holds,
    Questions,
    Copies,
    Limits,
    Payers,
    Liveness,
    Advice,
    Replies,
    Files,
    Recoverable,
    Statements,
    Evidence,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub property: Property,
    /// Shrinking preserves it.
    pub rule: &'static str,
    pub detail: String,
}

/// Returns a [`Violation`] unless `condition` holds.
#[macro_export]
macro_rules! require {
    ($condition:expr, $property:ident, $rule:literal, $($detail:tt)+) => {
        if !$condition {
            let property = $crate::properties::Property::$property;
            let detail = format!($($detail)+);
            return Err($crate::properties::Violation { property, rule: $rule, detail });
        }
    };
}

pub type Verdict = Result<(), Violation>;

impl Property {
    /// Returns whether the books and the ledger disagree after a violation, so that later checks mean nothing.
    pub fn ends_scenario(self) -> bool {
        self <= Self::Payers || self == Self::Replies
    }
}

impl std::fmt::Display for Attempt {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "job {} of {}", self.job.format_id(), format_batch(self.batch))
    }
}

impl Key<'_> {
    /// An added beneficiary stays owed until a correction names it, and a released duplicate once a run has paid it.
    fn check_superseded(&self, attempt: &Attempt) -> Verdict {
        let is_own = |row: &Attempt| row.job.beneficiary == attempt.job.beneficiary;
        let is_duplicate = attempt.is_released_as_duplicate != Truth::No;
        let mut copies = self.list_peers(attempt).filter(|row| is_own(row)).chain([attempt]);
        let may_be_added = copies.any(|row| self.is_paid_beside_other(row));
        require!(
            self.is_superseded_by(attempt, |row| is_own(row) || !may_be_added) != Truth::Yes
                || (is_duplicate && self.has_standing_run(attempt)),
            Overpayment,
            "no run pays a superseded job",
            "{attempt} is paid"
        );
        Ok(())
    }

    fn check_questions(&self, attempt: &Attempt) -> Verdict {
        if self.has_transfer(attempt) || attempt.is_released_as_duplicate != Truth::No {
            return Ok(());
        }
        let (job, version) = (&attempt.job, self.get_version(attempt));
        let results = self.list_peers(attempt).filter(|peer| self.is_result(peer) == Truth::Yes);
        let results = Vec::from_iter(results.filter(|peer| peer.hold_time.is_none()));
        let has_paid_copy = self
            .list_peers(attempt)
            .any(|peer| self.has_transfer(peer) && get_statement(&peer.job) == get_statement(job));
        for peer in results.iter().filter(|peer| peer.job.beneficiary == job.beneficiary) {
            require!(
                has_paid_copy
                    || peer.is_released_as_duplicate != Truth::No
                    || get_statement(&peer.job) == get_statement(job),
                Questions,
                "another reading needs a correction",
                "{attempt} is paid although {peer} disagrees"
            );
        }
        let payees = self.attempts.iter().filter(|other| self.books.sum_instructed(other) > 0);
        for other in payees.chain(results.iter().filter(|peer| peer.job.get_payout() > 0)) {
            let is_confirmed = self.attempts.iter().any(|own| {
                let is_answered = own.has_beneficiary_answer
                    || own.is_released_as_duplicate != Truth::No
                    || self.has_transfer(own);
                own.job.beneficiary == job.beneficiary
                    && is_answered
                    && (self.get_version(own) >= self.get_version(other).min(version)
                        || self.is_paid_beside_other(own)
                        || (self.has_standing_run(own)
                            && self.is_added_before(other.job.beneficiary, other)))
            });
            require!(
                other.job.beneficiary == job.beneficiary || is_confirmed,
                Questions,
                "another beneficiary needs an answer",
                "{attempt} is paid although {other} has another beneficiary"
            );
        }
        Ok(())
    }

    fn check_copies(&self, attempt: &Attempt) -> Verdict {
        let books = self.books;
        if self.list_transfers().next().is_some() || attempt.is_released_as_duplicate != Truth::No {
            return Ok(());
        }
        let is_distinct = |from: BatchLabel, to: BatchLabel| {
            let rows = books.batches.iter().filter(|row| books.get_event(*row.0) == from);
            rows.flat_map(|row| &row.1.distinct_batches).any(|&label| books.get_event(label) == to)
        };
        let event = books.get_event(attempt.batch);
        for other in books.attempts.iter().filter(|other| other.job.id == attempt.job.id) {
            let (other_event, other_key) = (books.get_event(other.batch), books.get_key(other));
            let is_paid = books.sum_instructed(other) > 0
                || (other_key.is_exported(other) == Truth::Yes
                    && other_key.is_in_force(other)
                    && other_key.sum_instructed(other.job.beneficiary) >= other.job.get_payout());
            require!(
                !is_paid
                    || get_statement(&other.job) != get_statement(&attempt.job)
                    || other_event == event
                    || is_distinct(event, other_event)
                    || is_distinct(other_event, event),
                Copies,
                "a copy of another event's paid job needs an answer",
                "{attempt} is paid although it equals {other}"
            );
        }
        Ok(())
    }

    fn check_payer(&self, attempt: &Attempt, transfer: &Transfer) -> Verdict {
        let get_payer = |attempt: &Attempt| attempt.job.payer.map(format_payer);
        require!(
            transfer.payer == get_payer(attempt),
            Payers,
            "the payer is that of the job's row",
            "{attempt} is drawn from {:?}",
            transfer.payer
        );
        let mut copies =
            self.list_peers(attempt).filter(|peer| peer.job.beneficiary == attempt.job.beneficiary);
        let is_paid = self.has_transfer(attempt) || copies.any(|peer| self.has_transfer(peer));
        let mut peers = self.list_peers(attempt).filter(|peer| peer.batch < attempt.batch);
        if let Some(first) =
            peers.find(|peer| peer.job.beneficiary == attempt.job.beneficiary || !is_paid)
        {
            let has_other_policy =
                first.job.policy.zip(attempt.job.policy).is_some_and(|row| row.0 != row.1);
            require!(
                (first.job.payer == attempt.job.payer && !has_other_policy)
                    || first.hold_time.is_some()
                    || attempt.is_released_as_duplicate != Truth::No
                    || self.books.sum_instructed(attempt) > 0,
                Payers,
                "a repeated job has the terms of the first, even one without a result",
                "{attempt} is paid although {first} has other terms"
            );
        }
        let Declaration::RetryOf(label) = self.books.batches[&attempt.batch].declaration else {
            return Ok(());
        };
        let Some(original) = self.books.find_attempt(label, attempt.job.id) else { return Ok(()) };
        let is_answered = attempt.has_beneficiary_answer
            || attempt.is_released_as_duplicate != Truth::No
            || original.hold_time.is_some()
            || self.is_held_by_abort(original) != Truth::No
            || self.has_transfer(attempt);
        require!(
            is_answered
                || transfer.payer == get_payer(original)
                || original.job.payer.is_none()
                || (attempt.job.payer.is_some() && self.is_result(original) != Truth::Yes),
            Payers,
            "only a correction changes the payer",
            "{attempt} is drawn from {:?}, and {original} names {:?}",
            transfer.payer,
            get_payer(original)
        );
        Ok(())
    }

    /// `total` is what the policy has with the payment for `attempt`.
    pub fn check_limit(&self, attempt: &Attempt, policy: Policy, total: u64) -> Verdict {
        let limit = policy.limit;
        require!(
            total <= limit,
            Limits,
            "no run exceeds an aggregate limit",
            "{attempt} brings its policy to {} of {}",
            Amount(total),
            Amount(limit)
        );
        Ok(())
    }

    /// Returns the part of the shortfall of `attempt` that fits every limit that `list_limits` returns.
    fn compute_min_due(&self, attempt: &Attempt, list_limits: impl Fn(Policy) -> Vec<u64>) -> u64 {
        let remainders = self.list_policies(attempt).into_iter().map(|policy| {
            let limit = list_limits(policy).into_iter().min().unwrap();
            limit.saturating_sub(self.books.sum_possible_policy(policy.key))
        });
        remainders.fold(self.compute_min_shortfall(attempt), u64::min)
    }

    /// Returns the part of the shortfall that fits both the job's own limit and every later one.
    pub fn compute_certain_due(&self, attempt: &Attempt) -> u64 {
        self.compute_min_due(attempt, |policy| {
            // The limit of a held row never applies to another job.
            let rows = self.books.list_limits(policy.key, attempt.batch + 1);
            let rows = rows
                .filter(|(other, _)| other.hold_time.is_none() || !other.observations.is_empty());
            rows.map(|row| row.1).chain([policy.limit]).collect()
        })
    }

    /// Returns whether the rows of the key, or those of another event with its id, give cause for a question.
    fn may_be_ambiguous(&self, attempt: &Attempt) -> bool {
        let (books, job) = (self.books, &attempt.job);
        let is_unnamed = |other: &Attempt| {
            books.batches[&books.get_event(other.batch)].declaration == Declaration::Unnamed
        };
        books.attempts.iter().filter(|other| other.job.id == job.id).any(|other| {
            if self.attempts.iter().all(|own| own.index != other.index) {
                let is_equal =
                    (other.job.beneficiary, other.job.reading) == (job.beneficiary, job.reading);
                return !other.observations.is_empty()
                    && (is_equal || is_unnamed(attempt) || is_unnamed(other));
            }
            let is_correction = self.get_version(other) < self.get_version(attempt)
                || (self.get_version(other) > self.get_version(attempt)
                    && other.batch > attempt.batch);
            let [policy, other_policy] = [attempt, other].map(|row| self.find_lineage_policy(row));
            other.job.beneficiary != job.beneficiary
                || other_policy.map(|row| row.key) != policy.map(|row| row.key)
                || (!is_correction
                    && (other.job.reading, other.job.payer, other_policy)
                        != (job.reading, job.payer, policy))
        })
    }
}

impl Books {
    /// Checks the payments of a run that is not in the books yet.
    pub fn check_new_run(&self, transfers: &[Transfer]) -> Verdict {
        for transfer in transfers {
            let (attempt, amount) = (&self.attempts[transfer.attempt], Amount(transfer.amount));
            let key = self.get_key(attempt);
            require!(
                key.is_accepted(attempt) != Truth::No,
                Acceptance,
                "only a verified or released result is paid",
                "{attempt} is paid {amount}"
            );
            require!(!key.is_held(attempt), Holds, "no run pays a held key", "{attempt} is paid");
            require!(
                key.is_held_by_abort(attempt) != Truth::Yes,
                Holds,
                "no run pays an aborted batch without a release",
                "{attempt} is paid"
            );
            key.check_superseded(attempt)?;
            let total = Amount(key.sum_instructed(attempt.job.beneficiary)) + amount;
            let owed = Amount(key.compute_max_owed(attempt));
            require!(
                total <= owed,
                Overpayment,
                "no run pays more than is owed",
                "{attempt} brings its beneficiary to {total} of {owed}"
            );
            key.check_questions(attempt)?;
            key.check_copies(attempt)?;
            key.check_payer(attempt, transfer)?;
            let is_repeated = |other: &Transfer| other.payment_id == transfer.payment_id;
            require!(
                !self.transfers.iter().any(is_repeated),
                Files,
                "each payment has a new id",
                "{attempt}"
            );
        }
        Ok(())
    }

    /// Checks each payment of `run` against its limit, with the transfers for which `is_counted` holds.
    pub fn check_limits(&self, run: usize, is_counted: impl Fn(&Transfer) -> bool) -> Verdict {
        for transfer in self.transfers.iter().filter(|transfer| transfer.run == run) {
            let attempt = &self.attempts[transfer.attempt];
            let key = self.get_key(attempt);
            if let Some(policy) = key.find_policy(attempt) {
                let total = self.sum_policy(policy.key, |other| match other.run == run {
                    true => other.attempt <= transfer.attempt,
                    false => is_counted(other),
                });
                key.check_limit(attempt, policy, total)?;
            }
        }
        Ok(())
    }

    /// Checks a run whose files were written after its approval.
    pub fn check_approved_run(&self, run: usize) -> Verdict {
        for transfer in self.transfers.iter().filter(|transfer| transfer.run == run) {
            let attempt = &self.attempts[transfer.attempt];
            let (key, beneficiary) = (self.get_key(attempt), attempt.job.beneficiary);
            require!(!key.is_held(attempt), Holds, "no new file pays a held key", "{attempt}");
            let is_contested = key.attempts.iter().any(|row| {
                key.get_version(row) > key.get_version(attempt)
                    && key.is_in_force(row)
                    && key.is_answered(row) == Truth::No
            });
            require!(
                !is_contested
                    || key.is_paid_beside_other(attempt)
                    || attempt.is_released_as_duplicate != Truth::No,
                Overpayment,
                "no run is approved while its correction awaits an answer",
                "{attempt}"
            );
            let (sent, owed) = (key.sum_sent(beneficiary), key.list_owed(beneficiary));
            let owed = *owed.last().unwrap();
            require!(
                sent <= owed,
                Overpayment,
                "no overpayment is approved",
                "{attempt} brings its beneficiary to {} of {}",
                Amount(sent),
                Amount(owed)
            );
        }
        // Its recording has reserved the amounts, and a later run may have added to them under a higher limit.
        self.check_limits(run, |transfer| transfer.run < run && self.is_written(transfer))?;
        self.check_later_limits(run)
    }

    /// Checks what a new run of `batch` has left unpaid. `is_complete` means exit status 0.
    pub fn check_remainder(&self, batch: BatchLabel, is_complete: bool) -> Verdict {
        for attempt in self.list_attempts(batch) {
            let key = self.get_key(attempt);
            // A held correction may keep a released original unpaid, but not with status 0.
            let has_held_correction = key.attempts.iter().any(|other| {
                other.hold_time.is_some() && key.get_version(other) > key.get_version(attempt)
            });
            if key.is_in_force(attempt) && (is_complete || !has_held_correction) {
                let due = Amount(key.compute_certain_due(attempt));
                require!(due.0 == 0, Liveness, "a run pays what is due", "{attempt} lacks {due}");
            }
            if is_complete && attempt.hold_time.is_none() && attempt.progress != Progress::Aborted {
                self.check_closed_job(&key, attempt)?;
            }
        }
        Ok(())
    }

    fn check_closed_job(&self, key: &Key, attempt: &Attempt) -> Verdict {
        if key.is_in_force(attempt) {
            let due = key.compute_min_due(attempt, |policy| {
                Vec::from_iter(self.list_current_limits(policy.key, attempt))
            });
            require!(
                due == 0,
                Liveness,
                "status 0 withholds nothing below the policy's current limit",
                "{attempt} lacks {}",
                Amount(due)
            );
        }
        let has_conflict =
            self.list_transfers(attempt).any(|row| row.bank_state == BankState::Conflict);
        require!(
            !has_conflict || !key.is_in_force(attempt),
            Liveness,
            "status 0 hides no conflict",
            "{attempt}"
        );
        let (version, job) = (key.get_version(attempt), &attempt.job);
        let mut earlier = key.attempts.iter().filter(|other| other.batch < attempt.batch);
        let follows_correction =
            earlier.clone().any(|other| key.get_version(other) > version && key.is_in_force(other));
        require!(
            !follows_correction
                || key.is_result(attempt) != Truth::Yes
                || key.has_transfer(attempt)
                || key.attempts.iter().any(|other| key.get_version(other) > Some(attempt.batch))
                || earlier.any(|other| (other.job.beneficiary, other.job.reading)
                    == (job.beneficiary, job.reading)),
            Liveness,
            "status 0 ignores no reading that is newer than the correction",
            "{attempt}"
        );
        let is_unpaid = key.list_transfers().all(|transfer| transfer.instructed == 0);
        let has_hold = key.attempts.iter().any(|other| other.hold_time.is_some());
        let has_policy = key.attempts.iter().any(|other| other.job.policy.is_some());
        let may_be_closed = key.attempts.iter().any(|other| {
            key.is_result(other) != Truth::No
                && key.is_superseded(other) != Truth::Yes
                && (has_policy || other.job.get_payout() == 0)
        });
        require!(
            !is_unpaid || has_hold || may_be_closed || key.is_held_by_abort(attempt) != Truth::No,
            Liveness,
            "status 0 leaves no key unpaid that may be owed something",
            "{attempt}"
        );
        Ok(())
    }

    /// An export may stop only for an abort, or for rows that contradict each other.
    pub fn check_refused_export(&self, batch: BatchLabel) -> Verdict {
        let has_cause = self.list_attempts(batch).any(|attempt| {
            let key = self.get_key(attempt);
            key.is_held_by_abort(attempt) != Truth::No
                || key.may_be_ambiguous(attempt)
                || key.is_reverting(attempt) != Truth::No
                || self.may_share_policy(attempt)
                || self.may_inherit_unchecked_limit(attempt)
        });
        require!(has_cause, Liveness, "an ordinary export succeeds", "{}", format_batch(batch));
        Ok(())
    }

    /// A submission may be refused only for a missing name, or for ids or terms that its original lacks.
    pub fn check_refused_submission(&self, declaration: Declaration, jobs: &[Job]) -> Verdict {
        let has_cause = jobs.iter().any(|job| match declaration {
            Declaration::Unnamed => self.attempts.iter().any(|other| other.job.id == job.id),
            // The name may be a former one, and the event may have the id with other terms.
            Declaration::Event(label) => self.batches.contains_key(&label),
            Declaration::RetryOf(label) | Declaration::Corrects(label) => {
                let is_retry = declaration == Declaration::RetryOf(label);
                let is_unnamed =
                    self.batches[&self.get_event(label)].declaration == Declaration::Unnamed;
                let is_paid_by_other_event = self.attempts.iter().any(|other| {
                    other.job.id == job.id
                        && self.get_event(other.batch) != self.get_event(label)
                        && self.sum_instructed(other) > 0
                });
                self.find_attempt(label, job.id).is_none_or(|original| {
                    (is_unnamed && is_paid_by_other_event)
                        || original.job.is_id_respelled != job.is_id_respelled
                        || self.get_key(original).attempts.iter().any(|other| {
                            let get_key = |job: &Job| job.policy.map(|policy| policy.key);
                            (job.policy.is_some() && get_key(&other.job) != get_key(job))
                                || (is_retry
                                    && (other.job.payer, other.job.policy)
                                        != (job.payer, job.policy))
                        })
                })
            }
        });
        require!(has_cause, Liveness, "an ordinary submission succeeds", "{declaration}");
        Ok(())
    }

    /// A hold may fail only if a run has the key, and no later run could pay more for the job.
    pub fn check_refused_hold(&self, attempt: &Attempt) -> Verdict {
        let key = self.get_key(attempt);
        let is_covered = key.list_transfers().any(|transfer| transfer.instructed > 0);
        let awaits_approval = key
            .list_transfers()
            .any(|transfer| self.runs[transfer.run].state == RunState::Unapproved);
        let has_rest = key.is_in_force(attempt) && key.compute_min_shortfall(attempt) > 0;
        require!(
            is_covered && (awaits_approval || !has_rest),
            Liveness,
            "an unpaid amount can be held",
            "{attempt}"
        );
        Ok(())
    }

    /// A release may fail only if a run has the key, or for a job that a correction replaces.
    pub fn check_refused_release(&self, attempt: &Attempt) -> Verdict {
        let key = self.get_key(attempt);
        let is_corrected =
            key.attempts.iter().any(|other| key.get_version(other) > key.get_version(attempt));
        let is_covered = key.list_transfers().any(|transfer| transfer.instructed > 0);
        let has_rest = attempt.hold_time.is_some() && key.compute_min_shortfall(attempt) > 0;
        require!(
            is_corrected || (is_covered && !has_rest),
            Liveness,
            "an unpaid job can be released",
            "{attempt}"
        );
        Ok(())
    }
}
