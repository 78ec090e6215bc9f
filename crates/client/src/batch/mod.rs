//! Batches: submission, progress, reports and job details.

mod abort;
mod cached_ranges;
mod cancel;
mod capacity;
mod funds;
mod job;
mod list;
mod order;
mod outcomes;
mod plan;
mod pricing;
mod report;
mod rows;
mod state;
mod submit;
mod timeline;
mod waiting;

pub use abort::AbortedBatch;
pub use cancel::CancelledBatch;
pub use funds::FundsEstimate;
pub use job::JobDetails;
pub use list::{BatchRow, BatchState};
pub use outcomes::OutcomeCounts;
pub use plan::{BatchPlan, Bottleneck, LateClose, PlannedRate};
pub use report::{ReportRow, create_report};
pub use state::SubmissionState;
pub use submit::{BatchRequest, PlannedRequest, SubmittedBatch};
pub use timeline::TimelineEntry;
pub use waiting::WaitReason;

use crate::{Client, ClientError, MaybeOutage, WriteError, decode_rows, poller::BlockPoller};
use gerdt_types::{
    AccountId, Amount, Batch, BatchNumber, Hash, hash_name,
    tables::{BatchNames, Batches, Table},
};
use outcomes::retry_through_outages;
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_secs(2);

/// An operation on a batch or program failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error(transparent)]
    Read(#[from] ClientError),
    #[error(transparent)]
    Write(#[from] WriteError),
    #[error(transparent)]
    Payment(#[from] gerdt_payments::PaymentError),
    #[error(transparent)]
    InvalidProgram(#[from] gerdt_vm::ElfError),
    #[error("program {0} is not on the ledger")]
    UnknownProgram(Hash),
    #[error("the chunks of program {expected} hash to {actual}")]
    ProgramHashMismatch { expected: Hash, actual: Hash },
    #[error("invalid batch: {0}")]
    InvalidBatch(String),
    #[error("account {owner} has no batch {name:?}")]
    UnknownBatch { owner: AccountId, name: String },
    #[error("the batch has no job {0:?}")]
    UnknownJob(String),
    #[error("batch {name:?} already exists with different {field}; choose another batch id")]
    Conflict { name: String, field: &'static str },
    #[error("the declaration is saved, but: {0}")]
    DeclarationSaved(Box<BatchError>),
    #[error("{saved_write} is saved, but a later read failed (a retry is safe): {cause}")]
    ReadAfterWrite { saved_write: &'static str, cause: ClientError },
    #[error(
        "batch {name:?} already exists with {option} {saved}, not {requested}; omit the option to \
         keep that. Its saved jobs run in any case, so do not submit them under another batch id; \
         `batch cancel` returns the escrow of any missing jobs"
    )]
    OptionConflict { name: String, option: &'static str, saved: u64, requested: u64 },
    #[error(
        "batch {name:?} was {cause}, so some of its jobs will never run; choose another batch id"
    )]
    Withdrawn { name: String, cause: &'static str },
    #[error(
        "{0}. Nothing was spent. To submit it anyway, pass --allow-late-close (Python: \
         allow_late_close)"
    )]
    LateClose(LateClose),
    #[error(
        "{close}. Batch {name:?} exists with {added_count} of {job_count} jobs. Its limits, \
         {total_limit} in total, stay in escrow until their jobs end. To add the missing jobs \
         anyway, pass --allow-late-close (Python: allow_late_close). To refund their limits, run \
         `batch cancel` (Python: cancel_batch); the saved jobs still run"
    )]
    ResumedLateClose {
        close: Box<LateClose>,
        name: String,
        added_count: u32,
        job_count: u32,
        total_limit: Amount,
    },
    #[error(
        "verifier {0} has no registered watcher, so nobody would check the results; start `gerdt watcher run` or pass --no-verifier"
    )]
    NoWatcher(AccountId),
    #[error(
        "the watchers of verifier {verifier} run machine version {actual}, but the batch needs \
         version {required}; upgrade them"
    )]
    OutdatedWatchers { verifier: AccountId, actual: u32, required: u32 },
    #[error(
        "every watcher of verifier {0} that could check the batch is suspended, and has not \
         registered again; restart them"
    )]
    SuspendedWatchers(AccountId),
    #[error(
        "verifier {verifier} has not authorized this submitter; it must run `gerdt account \
         authorize-submitter {submitter}`"
    )]
    UnauthorizedSubmitter { verifier: AccountId, submitter: AccountId },
    #[error(
        "job {name:?} has a replay share of {replay_share}, but a batch with verifiers admits at most \
         half of verifier_bond = {verifier_bond}. Lower its step_limit or memory_bytes, or have \
         validators raise the bond with `gerdt rules propose --parameter verifier_bond=AMOUNT`"
    )]
    ReplayShareTooHigh { name: String, replay_share: Amount, verifier_bond: Amount },
    #[error("the batch's limits and fees need {required}, but the balance is {available}")]
    InsufficientFunds { required: Amount, available: Amount },
    #[error(
        "only {added_count} of {job_count} jobs are submitted: the others need at least {required} \
         in fees, but the balance is {available}; add funds, then submit the batch again or cancel it"
    )]
    FundsExhausted { added_count: u32, job_count: u32, required: Amount, available: Amount },
    #[error(
        "batch {name} is settled and its payouts are final, but only {} results are stored: {} \
         uploads are overdue, and {} results were never uploaded, have expired or cannot be decoded; \
         `gerdt result get` recomputes them",
        counts.stored_count, counts.pending_count, counts.missing_count
    )]
    MissingResults { name: String, counts: crate::ResultCounts },
    #[error(
        "only {added_count} of {job_count} jobs are submitted; submit the batch again or cancel it"
    )]
    Incomplete { added_count: u32, job_count: u32 },
}

impl BatchError {
    /// Makes the error of a read state that `saved_write` has preceded it. Other errors are unchanged.
    pub fn with_saved_write(self, saved_write: &'static str) -> Self {
        match self {
            Self::Read(cause) => Self::ReadAfterWrite { saved_write, cause },
            error => error,
        }
    }
}

impl Client {
    /// Returns the number of the batch that `owner` submitted as `name`.
    pub async fn find_batch(
        &self,
        owner: AccountId,
        name: &str,
    ) -> Result<BatchNumber, BatchError> {
        let number = self.get_row::<BatchNames>(&(owner, hash_name(name))).await?.value;
        number.ok_or_else(|| BatchError::UnknownBatch { owner, name: name.to_owned() })
    }

    /// Returns whether a release before protocol version 6 has created the batch `name` of `owner`.
    pub async fn is_migrated_batch(
        &self,
        owner: AccountId,
        name: &str,
    ) -> Result<bool, BatchError> {
        if self.get_genesis().protocol_version >= gerdt_types::LIVE_ROW_VERSION {
            return Ok(false);
        }
        match self.find_batch(owner, name).await {
            Err(BatchError::UnknownBatch { .. }) => Ok(false),
            number => Ok(self.fetch_batch(number?).await?.spec.machine_version
                < gerdt_vm::MachineVersion::V4 as u32),
        }
    }

    /// Returns a batch whose number came from [`Client::find_batch`] or [`Client::submit_batch`].
    pub async fn fetch_batch(&self, number: BatchNumber) -> Result<Batch, ClientError> {
        self.get_required_row::<Batches>(&number).await
    }

    /// Like [`Client::wait_for_batch`], but also finds the batch through any outage.
    pub async fn wait_for_named_batch(
        &self,
        owner: AccountId,
        name: &str,
        mut on_progress: impl FnMut(Result<&Batch, &ClientError>),
    ) -> Result<Batch, BatchError> {
        let on_outage = |error: &ClientError| on_progress(Err(error));
        let number = retry_through_outages(|| self.find_batch(owner, name), on_outage).await?;
        Ok(self.wait_for_batch(number, on_progress).await?)
    }

    /// Waits, through any outage, until every job is final, failed or aborted.
    ///
    /// `on_progress` receives the batch when it changes, or the reason why there is no new block.
    pub async fn wait_for_batch(
        &self,
        number: BatchNumber,
        mut on_progress: impl FnMut(Result<&Batch, &ClientError>),
    ) -> Result<Batch, ClientError> {
        let (mut poller, ranges) = (BlockPoller::new(self), [Batches::get_prefix_range(&number)]);
        loop {
            let rows = match poller.read_next_state(&ranges, Duration::MAX).await {
                Ok(reply) => decode_rows::<Batches>(&reply.value[0])?,
                Err(error) if error.is_outage() => {
                    on_progress(Err(&error));
                    continue;
                }
                Err(error) => return Err(error),
            };
            for (_, batch) in rows {
                on_progress(Ok(&batch));
                if batch.settled_count == batch.spec.job_count {
                    return Ok(batch);
                }
            }
        }
    }
}

/// Fails if the submission of `batch` has not added all of its jobs.
pub fn validate_complete(batch: &Batch) -> Result<(), BatchError> {
    let (added_count, job_count) = (batch.added_count, batch.spec.job_count);
    if added_count < job_count {
        return Err(BatchError::Incomplete { added_count, job_count });
    }
    Ok(())
}
