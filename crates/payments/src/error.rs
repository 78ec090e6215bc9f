//! The reasons for which payments stop until their owner decides.

/// Why a job's payment needs an answer that only its owner has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Question {
    #[error(
        "has an id that the other batch has paid, and this batch's event has no name. Pass --event NAME for a \
         new event, --retry-of for another attempt, or --corrects for new amounts. Give the option to \
         `batch submit`, or to `payment declare` if this batch is submitted (Python: event, retry_of, \
         corrects). For a retry, declare the --event of its original instead"
    )]
    UndeclaredEvent,
    #[error(
        "has an id that a newer batch has paid without naming its event. Run `payment declare` on that batch, \
         with --retry-of if it repeats this one, or else with its own --event"
    )]
    UndeclaredPayer,
    #[error(
        "equals a job that the other batch has paid for another event, in its beneficiary, input and data \
         file. If these are two events, repeat this batch's declaration with `payment declare` \
         and add --distinct-from with that batch. Otherwise declare it --retry-of that batch"
    )]
    RepeatedReading,
    #[error(
        "has an id that the other batch has paid in another notation, such as 12345.000 for 12345, for the same \
         event. If these are the same jobs, run `payment hold --all-ambiguous`, and submit any correction with \
         the paid ids. To pay them in full as other jobs, run `payment release` with their ids and --duplicate"
    )]
    SimilarId,
    #[error(
        "has another input, data file or payout there, for the same event. To let the newer batch decide, run \
         `payment declare` on it with --corrects and the older one. For a new event, declare another --event. \
         To leave this batch's unpaid, run `payment hold --all-ambiguous`"
    )]
    ChangedReading,
    #[error(
        "has another payer, policy, period or aggregate limit there, and only a correction changes those. To \
         pay on this batch's terms, run `payment declare` on it with --corrects and that batch. For another \
         job that has the same id, declare another --event. To leave this batch's unpaid, run `payment hold \
         --all-ambiguous`"
    )]
    ChangedTerms,
    #[error(
        "was paid under another policy or period, which its row there states, and a payment cannot move to \
         another aggregate limit. Submit it again with --corrects and the policy_id and period of that payment, \
         or run `payment hold --all-ambiguous`"
    )]
    ChangedPolicy,
    #[error(
        "was paid under two policies or periods, and a payment cannot move to another aggregate limit. Recover \
         the payment of that batch and declare it `unpaid` with `payment reconcile`, or run `payment hold \
         --all-ambiguous`"
    )]
    MixedPolicies,
    #[error(
        "is newer than that correction, and equals no earlier version. To let it replace the correction, run \
         `payment declare` with --corrects and that batch. To leave it unpaid, run `payment hold --all-ambiguous`"
    )]
    UnknownVersion,
    #[error(
        "equals a version that this correction has replaced, and would undo it, because its own batch was \
         declared a correction after its submission. To keep that correction, run `payment hold \
         --all-ambiguous`. To undo it, submit the job again (--corrects)"
    )]
    RevertedCorrection,
    #[error(
        "has no aggregate_limit in this batch, and would be cut by the one there, which it inherits only through \
         a later declaration. Submit it again as a correction (--corrects) with that policy_id and period, and \
         with the former limit to keep it or a high one to lift it. To leave it unpaid, run `payment hold \
         --all-ambiguous`"
    )]
    InheritedLimit,
    #[error(
        "would be cut, because another payer has paid another beneficiary there under the same policy_id and \
         period. If the payers share one limit, confirm it: `payment release --all-shared` does for every such \
         job, so first correct or hold any others. If these are two policies, submit the jobs as a correction \
         (--corrects) with a policy_id that no other payer uses, and with what is left of their own \
         aggregate_limit. A job that has a payment keeps its policy_id, so add the other payer's payments to its \
         aggregate_limit. To leave them unpaid, run `payment hold --all-ambiguous`"
    )]
    SharedPolicy,
    // It comes last, because a declaration changes what its answer means.
    #[error(
        "has another beneficiary there, for the same event. `payment release --all-ambiguous` pays this \
         batch's beneficiary. If this batch corrects that one, what the former beneficiary has got is then \
         recoverable. Otherwise both parties are paid; to replace the former one, first run `payment declare` \
         on the newer batch with --corrects. To leave them unpaid, run `payment hold --all-ambiguous`"
    )]
    ChangedBeneficiary,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PaymentError {
    #[error(
        "{job_count} job(s) are ambiguous; batch {paid_in_batch:?} has {} {job_id:?}. That job {question}{}{}",
        match question {
            Question::UnknownVersion | Question::RevertedCorrection => "corrected",
            Question::ChangedBeneficiary | Question::ChangedReading => "a result for",
            Question::ChangedTerms | Question::ChangedPolicy | Question::InheritedLimit => "a row for",
            Question::SharedPolicy => "used the aggregate limit of",
            _ => "paid",
        },
        match other_batch_ids.is_empty() {
            true => String::new(),
            false => format!(". The batches {other_batch_ids:?} have paid equal jobs too, and each needs an answer"),
        },
        next.as_ref().map(|error| format!(". A further {error}")).unwrap_or_default()
    )]
    AmbiguousJobs {
        /// The jobs that have `question`.
        job_count: usize,
        job_id: String,
        paid_in_batch: String,
        /// The further batches of which the jobs may be copies.
        other_batch_ids: Vec<String>,
        question: Question,
        /// The same error for the jobs with another question.
        next: Option<Box<Self>>,
    },
    #[error(
        "{job_count} job id(s), such as {job_id:?}, are not in batch {original_id:?}, but a retry or \
         correction has only jobs of its original. Check whether a spreadsheet has changed the ids. If \
         these are further jobs of that event, give both batches the same --event. If the file also has new \
         readings, `payment declare` then accepts --corrects for it"
    )]
    ForeignJobs { job_count: usize, job_id: String, original_id: String },
    #[error(
        "nothing was declared: the batches {other_ids:?} would stay in this batch's former event, so both \
         could pay the same jobs. Pass --distinct-from ID (Python: distinct_from) for each one that is \
         another event. Declare the others --retry-of the batch that is to take them along"
    )]
    UnconfirmedSeparation { other_ids: Vec<String> },
    #[error(
        "a batch cannot repeat or correct itself, or one of its own retries or corrections. If the other batch \
         is to be the original, first declare that one with this batch's --event"
    )]
    CircularDeclaration,
    #[error(
        "{0:?} is both a beneficiary and the policy_id of another beneficiary's jobs; put `beneficiary:` or \
         `policy:` before it"
    )]
    AmbiguousReference(String),
    #[error("a batch can correct only a batch that was submitted before it")]
    CorrectionOfNewerBatch,
    #[error(
        "event {0:?} is a former name, whose batches have moved to another event. For a retry, \
         declare its original, or that batch's current name; for another event, an unused name"
    )]
    FormerEventName(String),
    #[error(
        "batch {0:?} has saved neither a job nor an event, so it cannot be an original; pass the --event \
         or --retry-of of its submission instead, if it had one"
    )]
    EmptyOriginal(String),
    #[error(
        "batch {0:?} already exists with another --event, --retry-of or --corrects (Python: event, \
         retry_of, corrects); omit the option to keep its declaration, or replace that with `payment declare`"
    )]
    EventConflict(String),
    #[error("a payment run already covers job {0:?}, so it cannot be held or released")]
    Exported(String),
    #[error(
        "batch {correction_id:?} has corrected job {job_id:?}, so no release pays it here. To restore this \
         result, submit the job again with --corrects"
    )]
    Superseded { job_id: String, correction_id: String },
    #[error(
        "batch {0:?} was aborted, so its finished jobs are held. To pay them, run `payment release` with \
         their ids or with --all-finished"
    )]
    AbortedBatch(String),
    #[error(
        "run {0:?} was first written with other bank details. Repeat the export with those: a bank could \
         execute two different files under one message id"
    )]
    ChangedAccounts(String),
    #[error(
        "run {run_id:?} of batch {batch_id:?} contradicts its digest or the payouts of its jobs, or repeats \
         a run id. Another program has recorded it: revoke that key, and run `payment cancel`"
    )]
    InvalidRun { batch_id: String, run_id: String },
    #[error(
        "the ledger's rows do not give the payments of run {0:?}, so cancel it and export a new run with \
         this release of gerdt. Unless another release has recorded it, or a retry or correction of its batch \
         has changed since, another program has: revoke that key"
    )]
    UnplannedRun(String),
    #[error(
        "run {run_id:?} would overpay job {job_id:?}, because of a later correction or reply of the bank; \
         cancel it, and export a new run"
    )]
    OutdatedRun { run_id: String, job_id: String },
    #[error(
        "run {run_id:?} could pay job {job_id:?} beyond its policy's aggregate limit, because of a later \
         correction or reply of the bank; cancel it, and export a new run"
    )]
    ExceededLimit { run_id: String, job_id: String },
    #[error(
        "run {run_id:?} would pay job {job_id:?}, which has since been held in batch {batch_id:?}; release it \
         there, or cancel the run and export a new one"
    )]
    HeldRun { run_id: String, job_id: String, batch_id: String },
    #[error(
        "other commands have changed the account's payments during each of {0} attempts; repeat this one"
    )]
    Contention(usize),
}
