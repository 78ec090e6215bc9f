//! The facts that the owner knows: its files, its successful commands, and what its bank has done.

use crate::scenario::*;
use std::collections::{BTreeMap, BTreeSet};

/// The position of a command in the history.
pub type Time = usize;

#[derive(Default)]
pub struct Books {
    pub time: Time,
    pub batches: BTreeMap<BatchLabel, Batch>,
    /// In order of submission.
    pub attempts: Vec<Attempt>,
    pub runs: Vec<Run>,
    pub transfers: Vec<Transfer>,
}

pub struct Batch {
    pub declaration: Declaration,
    pub distinct_batches: BTreeSet<BatchLabel>,
    pub abort_time: Option<Time>,
    /// Whether the owner has replaced its declaration without advice.
    pub is_redeclared: bool,
    pub first_declaration: Declaration,
}

/// One job of one batch.
pub struct Attempt {
    /// Its position in [`Books::attempts`].
    pub index: usize,
    pub batch: BatchLabel,
    pub job: Job,
    pub progress: Progress,
    /// That of its own hold, until a release ends it.
    pub hold_time: Option<Time>,
    /// That of its latest release that ends other batches' holds.
    pub release_time: Option<Time>,
    /// That of its latest release by id.
    pub choice_time: Option<Time>,
    pub is_accepted_unverified: Truth,
    pub is_released_after_abort: Truth,
    pub is_released_as_duplicate: Truth,
    /// Whether the owner has answered that its changed beneficiary is to be paid.
    pub has_beneficiary_answer: bool,
    /// Whether its release has made it payable beside a paid beneficiary, and no command has taken that back.
    pub is_released_beside_other: bool,
    /// Whether its event had a limit for its id at its submission, so that an empty cell was refused.
    pub is_limit_checked: bool,
    /// Whether the owner has confirmed a shared limit while that may have been its question.
    pub may_confirm_limit: bool,
    /// Each such confirmation: whether that was its question, and the length of [`Books::attempts`] then.
    pub confirmations: Vec<(Truth, usize)>,
    pub observations: Vec<Observation>,
}

/// A run of a job's batch has found the job settled.
pub struct Observation {
    pub run: usize,
    /// Whether the job may then have been verified or released, and was not held.
    pub is_accepted: bool,
    pub is_in_force: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Progress {
    Unsettled,
    Settled,
    Aborted,
}

/// `Maybe` is for the cases that the guides leave open, in which either answer is right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Truth {
    No,
    Maybe,
    Yes,
}

pub struct Run {
    pub batch: BatchLabel,
    pub id: String,
    pub state: RunState,
    pub time: Time,
}

#[derive(Clone, Copy, PartialEq)]
pub enum RunState {
    Unapproved,
    Written,
    Cancelled,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Transfer {
    pub attempt: usize,
    pub run: usize,
    pub payment_id: String,
    pub message_id: String,
    pub payer: Option<String>,
    pub amount: u64,
    /// The part of `amount` that is not rejected, returned, recovered or cancelled.
    pub instructed: u64,
    pub bank_state: BankState,
    /// The day of March 2026 of its latest booking or declaration.
    pub last_day: u8,
    /// The policy whose limit it certainly uses.
    pub policy: Option<PolicyKey>,
    /// The first run after the bank has booked it in spite of its rejection.
    pub rebooking_run: Option<usize>,
    /// Whether only other beneficiaries had a standing payment of its version when it was recorded.
    pub is_beside_other: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BankState {
    Unanswered,
    Paid,
    Rejected,
    Returned,
    Conflict,
    /// The owner has declared what the beneficiary has.
    Declared,
}

/// The jobs of one event that have the same id.
pub struct Key<'a> {
    pub books: &'a Books,
    pub attempts: Vec<&'a Attempt>,
}

impl From<bool> for Truth {
    fn from(value: bool) -> Self {
        if value { Self::Yes } else { Self::No }
    }
}

impl Books {
    pub fn add_batch(&mut self, batch: BatchLabel, declaration: Declaration, jobs: &[Job]) {
        let row = Batch {
            declaration,
            distinct_batches: BTreeSet::new(),
            abort_time: None,
            is_redeclared: false,
            first_declaration: declaration,
        };
        self.batches.insert(batch, row);
        for &job in jobs {
            // A retry may repeat the file of its original, whatever today's rules say about that.
            let original = match declaration {
                Declaration::RetryOf(label) => self.find_attempt(label, job.id),
                _ => None,
            };
            self.attempts.push(Attempt {
                index: self.attempts.len(),
                batch,
                job,
                progress: Progress::Unsettled,
                hold_time: None,
                release_time: None,
                choice_time: None,
                is_accepted_unverified: Truth::No,
                is_released_after_abort: Truth::No,
                is_released_as_duplicate: Truth::No,
                has_beneficiary_answer: false,
                is_released_beside_other: false,
                is_limit_checked: self.has_event_limit(declaration, job.id)
                    && original.is_none_or(|row| row.job.policy.is_some() || row.is_limit_checked),
                may_confirm_limit: false,
                confirmations: Vec::new(),
                observations: Vec::new(),
            });
        }
    }

    /// Returns whether a job `id` has a limit in the event that a batch with `declaration` joins.
    pub fn has_event_limit(&self, declaration: Declaration, id: u8) -> bool {
        let mut named = self.batches.iter().filter(|row| row.1.declaration == declaration);
        let member = match declaration {
            Declaration::Event(_) => named.next().map(|row| *row.0),
            _ => declaration.get_original(),
        };
        let mut rows =
            self.attempts.iter().filter(|row| row.job.id == id && row.job.policy.is_some());
        member.is_some_and(|member| {
            rows.any(|row| self.get_event(row.batch) == self.get_event(member))
        })
    }

    /// Applies a command that may take back the release of an added beneficiary with the job id `id`, or with any.
    pub fn forget_additions(&mut self, id: Option<u8>) {
        let rows = self.attempts.iter_mut().filter(|row| id.is_none_or(|id| row.job.id == id));
        rows.for_each(|row| row.is_released_beside_other = false);
    }

    pub fn list_attempts(&self, batch: BatchLabel) -> impl Iterator<Item = &Attempt> + Clone {
        self.attempts.iter().filter(move |attempt| attempt.batch == batch)
    }

    pub fn find_attempt(&self, batch: BatchLabel, id: u8) -> Option<&Attempt> {
        self.list_attempts(batch).find(|attempt| attempt.job.id == id)
    }

    /// Returns `batch`, its original, that one's original, and so on.
    pub fn list_lineage(&self, batch: BatchLabel) -> impl Iterator<Item = BatchLabel> {
        std::iter::successors(Some(batch), |label| self.batches[label].declaration.get_original())
    }

    /// Returns the oldest first attempt of the event of `batch`.
    pub fn get_event(&self, batch: BatchLabel) -> BatchLabel {
        let root = self.list_lineage(batch).last().unwrap();
        match self.batches[&root].declaration {
            Declaration::Unnamed => root,
            name => *self.batches.iter().find(|row| row.1.declaration == name).unwrap().0,
        }
    }

    pub fn get_key(&self, attempt: &Attempt) -> Key<'_> {
        let event = self.get_event(attempt.batch);
        let attempts = self.attempts.iter().filter(|other| other.job.id == attempt.job.id);
        let attempts = attempts.filter(|other| self.get_event(other.batch) == event).collect();
        Key { books: self, attempts }
    }

    pub fn list_keys(&self) -> impl Iterator<Item = Key<'_>> {
        let keys = self.attempts.iter().map(|attempt| (attempt.index, self.get_key(attempt)));
        keys.filter(|(index, key)| key.attempts[0].index == *index).map(|row| row.1)
    }

    /// Returns the nearest correction that has the job's id, among its batch and that one's originals.
    pub fn get_version(&self, attempt: &Attempt) -> Option<BatchLabel> {
        self.list_lineage(attempt.batch).find(|&label| {
            matches!(self.batches[&label].declaration, Declaration::Corrects(_))
                && self.find_attempt(label, attempt.job.id).is_some()
        })
    }

    pub fn list_transfers(&self, attempt: &Attempt) -> impl Iterator<Item = &Transfer> {
        self.transfers.iter().filter(|transfer| transfer.attempt == attempt.index)
    }

    pub fn sum_instructed(&self, attempt: &Attempt) -> u64 {
        self.list_transfers(attempt).map(|transfer| transfer.instructed).sum()
    }

    pub fn is_written(&self, transfer: &Transfer) -> bool {
        self.runs[transfer.run].state == RunState::Written
    }

    /// Applies a release that has succeeded for the job at `index`.
    pub fn record_release(&mut self, index: usize, release: Release) {
        if release == Release::AllShared {
            let may_confirm = self.may_share_policy(&self.attempts[index]);
            self.attempts[index].may_confirm_limit |= may_confirm;
            return;
        }
        // It counts against the earlier holds of an event that the batch joins later.
        if !self.get_key(&self.attempts[index]).is_held(&self.attempts[index]) {
            self.attempts[index].release_time = Some(self.time);
        }
        let attempt = &mut self.attempts[index];
        let is_aborted = self.batches[&attempt.batch].abort_time.is_some();
        attempt.is_released_beside_other = false;
        // A job's latest decision replaces the earlier one. A selection may also keep it.
        attempt.is_accepted_unverified = attempt.is_accepted_unverified.min(Truth::Maybe);
        attempt.is_released_as_duplicate = attempt.is_released_as_duplicate.min(Truth::Maybe);
        let ends_abort = match release {
            Release::Id { .. } | Release::AllFinished => Truth::Yes,
            _ => Truth::Maybe,
        };
        attempt.is_released_after_abort =
            attempt.is_released_after_abort.max(ends_abort.min(is_aborted.into()));
        match release {
            Release::Id { is_unverified, is_duplicate, .. } => {
                attempt.hold_time = None;
                (attempt.release_time, attempt.choice_time) = (Some(self.time), Some(self.time));
                attempt.is_accepted_unverified = is_unverified.into();
                if is_duplicate {
                    attempt.is_released_as_duplicate = Truth::Maybe;
                }
            }
            Release::AllUnverified => attempt.is_accepted_unverified = Truth::Yes,
            Release::AllDuplicates => attempt.is_released_as_duplicate = Truth::Yes,
            Release::AllAmbiguous => attempt.has_beneficiary_answer = true,
            Release::AllInherited => attempt.release_time = Some(self.time),
            Release::AllFinished | Release::AllShared => {}
        }
    }

    pub fn record_hold(&mut self, index: usize) {
        self.forget_additions(Some(self.attempts[index].job.id));
        let attempt = &mut self.attempts[index];
        attempt.hold_time = Some(self.time);
        attempt.is_accepted_unverified = attempt.is_accepted_unverified.min(Truth::Maybe);
        attempt.is_released_as_duplicate = attempt.is_released_as_duplicate.min(Truth::Maybe);
        attempt.is_released_after_abort = attempt.is_released_after_abort.min(Truth::Maybe);
    }

    pub fn record_abort(&mut self, batch: BatchLabel) {
        self.batches.get_mut(&batch).unwrap().abort_time = Some(self.time);
        self.forget_additions(None);
        for attempt in self.attempts.iter_mut().filter(|attempt| attempt.batch == batch) {
            if attempt.progress == Progress::Unsettled {
                attempt.progress = Progress::Aborted;
            }
        }
    }

    /// Adds a run with `transfers`. It has seen each settled job of its batch.
    pub fn record_run(&mut self, run: Run, mut transfers: Vec<Transfer>) {
        for transfer in &mut transfers {
            let attempt = &self.attempts[transfer.attempt];
            transfer.policy = self.get_key(attempt).find_policy(attempt).map(|policy| policy.key);
            let key = self.get_key(attempt);
            let payers = key.list_peers(attempt).filter(|peer| self.sum_instructed(peer) > 0);
            let payees = BTreeSet::from_iter(payers.map(|peer| peer.job.beneficiary));
            transfer.is_beside_other =
                !payees.is_empty() && !payees.contains(&attempt.job.beneficiary);
        }
        for index in Vec::from_iter(self.list_attempts(run.batch).map(|attempt| attempt.index)) {
            let attempt = &self.attempts[index];
            let key = self.get_key(attempt);
            if attempt.progress != Progress::Settled || key.is_held_by_abort(attempt) == Truth::Yes
            {
                continue;
            }
            let is_in_force = key.is_in_force(attempt);
            let is_accepted = key.is_accepted(attempt) != Truth::No && !key.is_held(attempt);
            // A correction that no export has questioned moves its beneficiary's payments to its policy.
            if let Some(policy) = attempt.job.policy
                && is_in_force
                && !attempt.observations.iter().any(|row| row.is_in_force)
                && attempt.job.get_payout()
                    > key.sum_transfers(attempt.job.beneficiary, |row| {
                        row.policy == Some(policy.key)
                    })
                && self.get_version(attempt) == Some(attempt.batch)
            {
                let attempts = key
                    .attempts
                    .iter()
                    .filter(|other| other.job.beneficiary == attempt.job.beneficiary);
                let indexes = Vec::from_iter(attempts.map(|attempt| attempt.index));
                for transfer in &mut self.transfers {
                    if indexes.contains(&transfer.attempt)
                        && transfer.policy.is_some()
                        && transfer.instructed > 0
                    {
                        transfer.policy = Some(policy.key);
                    }
                }
            }
            let run = self.runs.len();
            self.attempts[index].observations.push(Observation { run, is_accepted, is_in_force });
        }
        self.runs.push(run);
        self.transfers.extend(transfers);
    }

    pub fn record_cancellation(&mut self, run: usize) {
        self.runs[run].state = RunState::Cancelled;
        self.forget_additions(None);
        let transfers = self.transfers.iter_mut().filter(|transfer| transfer.run == run);
        transfers.for_each(|transfer| transfer.instructed = 0);
    }
}
