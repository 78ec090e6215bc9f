//! The proven rows from which the payments of one batch follow.

use crate::{
    BankState, JobFacts, JobOutcome, PaidPolicy, PaymentError, PaymentLocator, PolicyPayer,
};
use gerdt_types::{
    AccountDigests, Amount, BankReply, BatchEvent, BatchNumber, ChainId, Height, PaidKey,
    PaymentDecision, PaymentEntry, PaymentRun, PaymentSequence, PublicKey, RunPayment,
    hash_run_payments,
};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
};

/// A release that has this range, which no job is in, only confirms that the payers of its jobs' policies share
/// them. Release 0.6.0 must decode the log, so that answer cannot be a kind of entry.
pub const SHARED_LIMIT_MARKER: (u32, u32) = (u32::MAX, u32::MAX);

/// One batch's part of its owner's log.
#[derive(Clone, Debug, Default)]
pub struct BatchHistory {
    pub name: String,
    pub is_aborted: bool,
    pub created_height: Height,
    /// A release up to 0.5.0 could have submitted it.
    pub has_old_machine: bool,
    pub declaration: Option<BatchEvent>,
    /// That of its submission, unless the submission had none.
    pub first_declaration: Option<BatchEvent>,
    /// A submission logs its declaration before it adds a job.
    pub first_declaration_height: Height,
    /// The batches that the owner has stated to be other events than this one.
    pub distinct_batches: BTreeSet<BatchNumber>,
    /// Oldest first.
    pub runs: Vec<RecordedRun>,
    /// In order of index.
    pub jobs: Vec<JobFacts>,
    /// By index, the parties that have executed a settled job, unless they are the usual ones.
    pub execution_counts: HashMap<u32, u8>,
    /// An executor and each verifier.
    pub usual_execution_count: u8,
    /// Each declaration that differs from the previous one, oldest first.
    pub declaration_log: Vec<(PaymentSequence, BatchEvent)>,
    /// Some batch has declared the name of its event or a batch of that, and has replaced that declaration.
    pub has_former_declarer: bool,
    /// By index, the policy of each [`crate::InheritingJob`] that can have inherited several.
    pub paid_policies: HashMap<u32, PaidPolicy>,
    /// The latest of `decision_log`, for the jobs from each index up to the next one.
    decisions: BTreeMap<u32, JobDecision>,
    /// Oldest first, each with its ascending, disjoint ranges of indexes.
    decision_log: Vec<(JobDecision, Vec<Range<u32>>)>,
    /// Oldest first.
    confirmations: Vec<Confirmation>,
    /// One more than the highest index of a job.
    end_index: u32,
}

/// An entry with [`SHARED_LIMIT_MARKER`].
#[derive(Clone, Debug)]
pub(crate) struct Confirmation {
    pub sequence: PaymentSequence,
    pub height: Height,
    /// Ascending, each a start and an exclusive end.
    index_ranges: Vec<(u32, u32)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordedRun {
    pub sequence: PaymentSequence,
    pub height: Height,
    pub header: PaymentRun,
    /// A release up to 0.5.0 has recorded it. Those paid each pair of id and beneficiary once.
    pub is_migrated: bool,
    /// By file, those of `header` and those that later entries have added.
    pub accounts: Vec<AccountDigests>,
    /// The keys whose votes have approved the run.
    pub approvers: Option<Vec<PublicKey>>,
    pub cancellers: Option<Vec<PublicKey>>,
    pub cancellation_sequence: Option<PaymentSequence>,
    pub replies: Vec<BankReply>,
    /// The sequence number of each of `replies` that the log has.
    pub reply_sequences: Vec<PaymentSequence>,
    pub payments: Vec<RunPayment>,
}

/// A hold or release of a job.
#[derive(Clone, Copy, Debug, Default)]
pub struct JobDecision {
    /// 0 if the job has none.
    pub sequence: PaymentSequence,
    pub is_held: bool,
    pub allows_unverified: bool,
    pub allows_duplicate: bool,
    pub allows_abort: bool,
}

/// A batch with the other batches of its event, as of one sequence number of their owner's log.
#[derive(Clone, Debug)]
pub struct EventHistory {
    pub chain_id: ChainId,
    pub sequence: PaymentSequence,
    /// The batch whose payments are in question.
    pub number: BatchNumber,
    pub batches: BTreeMap<BatchNumber, BatchHistory>,
    /// By the id keys of that batch's unpaid jobs, the batch that has paid one first, of any event.
    pub first_payers: HashMap<PaidKey, BatchNumber>,
    /// By their content keys, the batches that have paid one, and have not declared this event distinct.
    pub content_payers: HashMap<PaidKey, Vec<BatchNumber>>,
    /// The ids of those batches, of the ones in `policy_payers`, and of each [`PaidPolicy::source_batch`].
    pub payer_names: HashMap<BatchNumber, String>,
    /// The first payers whose event has no name, and that are newer than this event's first batch.
    pub unnamed_payers: BTreeSet<BatchNumber>,
    /// By [`Self::list_policy_keys`], what the owner's runs of any event have instructed.
    pub policy_totals: HashMap<PaidKey, Amount>,
    /// By [`Self::list_exhausted_policies`], the current limit. Only [`crate::OpenReason::RaisedLimit`] needs it.
    pub newer_limits: HashMap<PaidKey, Amount>,
    /// The result of [`crate::compute_limit_excesses`] for [`Self::list_remeasured_policies`].
    pub limit_excesses: HashMap<PaymentLocator, Amount>,
    /// By exhausted policy and by payer, what [`Self::add_policy_payments`] has added.
    pub policy_payers: HashMap<PaidKey, BTreeMap<Option<String>, PolicyPayer>>,
}

impl BatchHistory {
    /// `entries` are in order, and the batch's job indexes are below `end_index`. The caller adds
    /// `jobs` and the runs' `payments`.
    pub fn new(
        name: String,
        is_aborted: bool,
        end_index: u32,
        entries: impl IntoIterator<Item = (PaymentSequence, Height, PaymentEntry)>,
    ) -> Self {
        let mut history = Self { name, is_aborted, end_index, ..Self::default() };
        for (sequence, height, entry) in entries {
            match entry {
                PaymentEntry::Declaration { event, distinct_batches } => {
                    if history.first_declaration.is_none() {
                        history.first_declaration = Some(event.clone());
                        history.first_declaration_height = height;
                    }
                    if history.declaration.as_ref() != Some(&event) {
                        history.declaration_log.push((sequence, event.clone()));
                    }
                    history.declaration = Some(event);
                    history.distinct_batches.extend(distinct_batches);
                }
                PaymentEntry::Decision {
                    decision: PaymentDecision::Release, index_ranges, ..
                } if index_ranges.last() == Some(&SHARED_LIMIT_MARKER) => {
                    history.confirmations.push(Confirmation { sequence, height, index_ranges });
                }
                PaymentEntry::Decision { decision, is_batch_aborted, index_ranges } => {
                    let decision = JobDecision::new(sequence, decision, is_batch_aborted);
                    let ranges =
                        index_ranges.into_iter().map(|(start, end)| start..end.min(end_index));
                    history.add_decision(decision, ranges.collect());
                }
                PaymentEntry::Run(header) => {
                    history.runs.push(RecordedRun::new(sequence, height, header));
                }
                PaymentEntry::RunAccounts { run_sequence, accounts } => {
                    for run in history.runs.iter_mut().filter(|run| run.sequence == run_sequence) {
                        run.add_accounts(&accounts);
                    }
                }
                PaymentEntry::BankReplies { replies, .. } => {
                    for reply in replies {
                        let mut runs = history.runs.iter_mut();
                        if let Some(run) = runs.find(|run| run.sequence == reply.run_sequence) {
                            run.replies.push(reply);
                            run.reply_sequences.push(sequence);
                        }
                    }
                }
                PaymentEntry::RunVerdict { run_sequence, verdict, keys } => {
                    for run in history.runs.iter_mut().filter(|run| run.sequence == run_sequence) {
                        run.add_verdict(sequence, verdict, keys.clone());
                    }
                }
            }
        }
        history
    }

    /// Applies a decision that the owner has saved after this history was read.
    pub fn apply_decision(
        &mut self,
        indexes: impl Iterator<Item = u32>,
        decision: PaymentDecision,
    ) {
        let decision = JobDecision::new(PaymentSequence::MAX, decision, self.is_aborted);
        self.add_decision(decision, indexes.map(|index| index..index + 1).collect());
    }

    /// Like [`Self::apply_decision`], for the confirmation that the jobs at `indexes` share their limits.
    pub(crate) fn apply_confirmation(&mut self, indexes: impl Iterator<Item = u32>) {
        let mut index_ranges = Vec::from_iter(indexes.map(|index| (index, index + 1)));
        index_ranges.sort_unstable();
        let (sequence, height) = (PaymentSequence::MAX, Height::MAX);
        self.confirmations.push(Confirmation { sequence, height, index_ranges });
    }

    /// Returns the latest entry in which the owner has confirmed that the payers of the policy of `job` share it.
    pub(crate) fn find_confirmation(&self, job: &JobFacts) -> Option<&Confirmation> {
        self.confirmations.iter().rfind(|Confirmation { index_ranges: ranges, .. }| {
            let position = ranges.partition_point(|range| range.1 <= job.index);
            ranges.get(position).is_some_and(|range| range.0 <= job.index)
        })
    }

    /// Returns the indexes of the jobs that have a confirmation.
    pub fn list_confirmed_indexes(&self) -> BTreeSet<u32> {
        let ranges = self.confirmations.iter().flat_map(|row| &row.index_ranges);
        // The ledger does not compare a range with the batch's size.
        ranges.flat_map(|&(start, end)| start..end.min(self.end_index)).collect()
    }

    fn add_decision(&mut self, decision: JobDecision, mut ranges: Vec<Range<u32>>) {
        ranges.retain(|range| !range.is_empty());
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, merged| {
            let is_joined = next.start <= merged.end;
            merged.end = if is_joined { merged.end.max(next.end) } else { merged.end };
            is_joined
        });
        for range in &ranges {
            let next_decision = self.get_indexed_decision(range.end);
            self.decisions.extract_if(range.clone(), |_, _| true).for_each(drop);
            self.decisions.extend([(range.start, decision), (range.end, next_decision)]);
        }
        self.decision_log.push((decision, ranges));
    }

    pub fn find_run(&self, run_id: &str) -> Option<&RecordedRun> {
        self.runs.iter().find(|run| run.header.name == run_id)
    }

    pub fn find_job(&self, index: u32) -> Option<&JobFacts> {
        Some(&self.jobs[self.find_position(index)?])
    }

    /// Returns the position in `jobs`, which is `index` unless the batch has gaps.
    pub(crate) fn find_position(&self, index: u32) -> Option<usize> {
        match self.jobs.get(index as usize) {
            Some(job) if job.index == index => Some(index as usize),
            _ => self.jobs.binary_search_by_key(&index, |job| job.index).ok(),
        }
    }

    /// Returns whether `job` was added before the batch's first declaration, which is then not its submission's.
    pub(crate) fn precedes_declaration(&self, job: &JobFacts) -> bool {
        job.added_height.is_some_and(|height| height < self.first_declaration_height)
    }

    pub fn get_decision(&self, job: &JobFacts) -> JobDecision {
        self.get_indexed_decision(job.index)
    }

    fn get_indexed_decision(&self, index: u32) -> JobDecision {
        self.decisions.range(..=index).next_back().map(|row| *row.1).unwrap_or_default()
    }

    /// Returns the decision about `job` that was the latest before the entry `sequence`.
    pub(crate) fn get_decision_before(
        &self,
        job: &JobFacts,
        sequence: PaymentSequence,
    ) -> JobDecision {
        let latest = self.get_decision(job);
        if latest.sequence < sequence {
            return latest;
        }
        let count = self.decision_log.partition_point(|row| row.0.sequence < sequence);
        let entry = self.decision_log[..count].iter().rfind(|(_, ranges)| {
            let position = ranges.partition_point(|range| range.end <= job.index);
            ranges.get(position).is_some_and(|range| range.contains(&job.index))
        });
        entry.map(|row| row.0).unwrap_or_default()
    }

    /// Returns whether a run that is not cancelled was planned with the payout of `job` as a result.
    /// `is_held` says whether, at the given entry, a hold of its key covers a job with the given decision.
    pub(crate) fn has_observed(
        &self,
        job: &JobFacts,
        is_held: impl Fn(PaymentSequence, JobDecision) -> bool,
    ) -> bool {
        let JobOutcome::Settled { payout: Some(_), is_verified, .. } = job.outcome else {
            return false;
        };
        self.runs.iter().filter(|run| !run.is_cancelled()).any(|run| {
            let decision = self.get_decision_before(job, run.sequence);
            job.settled_height <= run.header.observed_height
                && !is_held(run.sequence, decision)
                && (is_verified || decision.allows_unverified)
                && (!run.header.is_batch_aborted || decision.allows_abort)
        })
    }

    /// Returns whether the batch's abort, and not the job's own, keeps `job` from being paid.
    pub fn is_held_by_abort(&self, job: &JobFacts) -> bool {
        let decision = self.get_decision(job);
        self.is_aborted
            && job.outcome != JobOutcome::Aborted
            && !decision.is_held
            && !decision.allows_abort
    }

    /// Checks what the ledger does not: that each run has the payments of its digest, and that
    /// together they pay no job more than its payout. A cancellation is the remedy for a run that fails this.
    pub fn validate_runs(&self) -> Result<(), PaymentError> {
        let (mut totals, mut run_ids) = (vec![0u128; self.jobs.len()], BTreeSet::new());
        for run @ RecordedRun { header, payments, .. } in
            self.runs.iter().filter(|run| !run.is_cancelled())
        {
            let is_covered = |(payment, state): (&RunPayment, BankState)| {
                let Some(position) = self.find_position(payment.job_index) else { return false };
                let standing_total = &mut totals[position];
                let total = *standing_total + u128::from(payment.amount.0);
                // A later run may have repeated it before a booking contradicted its rejection.
                if !state.may_be_repeated {
                    *standing_total = total;
                }
                payment.amount > Amount::ZERO
                    && total <= self.jobs[position].settled_payout.0.into()
            };
            if hash_run_payments(payments) != header.payments_digest
                || header.files.iter().map(|file| file.payment_count as usize).sum::<usize>()
                    != payments.len()
                || !run_ids.insert(&header.name)
                || !payments.iter().zip(run.list_bank_states()).all(is_covered)
            {
                let (batch_id, run_id) = (self.name.clone(), header.name.clone());
                return Err(PaymentError::InvalidRun { batch_id, run_id });
            }
        }
        Ok(())
    }
}

impl JobDecision {
    fn new(sequence: PaymentSequence, decision: PaymentDecision, is_batch_aborted: bool) -> Self {
        use PaymentDecision::{
            Hold, ReleaseDuplicate, ReleaseUnverified, ReleaseUnverifiedDuplicate,
        };
        Self {
            sequence,
            is_held: decision == Hold,
            allows_unverified: matches!(decision, ReleaseUnverified | ReleaseUnverifiedDuplicate),
            allows_duplicate: matches!(decision, ReleaseDuplicate | ReleaseUnverifiedDuplicate),
            allows_abort: is_batch_aborted && decision != Hold,
        }
    }
}

impl EventHistory {
    pub fn get_batch(&self) -> &BatchHistory {
        &self.batches[&self.number]
    }

    /// Returns the runs, each with its batch, whose rows the migration could have written.
    pub fn list_old_runs(&mut self) -> impl Iterator<Item = (BatchNumber, &mut RecordedRun)> {
        let batches = self.batches.iter_mut().filter(|(_, batch)| batch.has_old_machine);
        let runs = batches
            .flat_map(|(&number, batch)| batch.runs.iter_mut().map(move |run| (number, run)));
        runs.filter(|(_, run)| run.header.observed_height == run.height.saturating_sub(1))
    }

    pub fn get_batch_mut(&mut self) -> &mut BatchHistory {
        self.batches.get_mut(&self.number).expect("an event has its own batch")
    }
}
