//! The payment log of an owner. `journal/payment-log.md` has the reasons for this schema.
//!
//! The ledger only orders and stores the entries. The crate `gerdt-payments` gives them their meaning.

use crate::{
    AccountId, Amount, BatchNumber, ChainId, Hash, Height, Refusal, hash_value, validate_csv_name,
    validate_name, validate_range,
};

/// Orders the entries of one owner. It is 0 before the first.
pub type PaymentSequence = u64;
/// A short hash of a job's id, of its content, or of its policy and period.
pub type PaidKey = (KeyGroup, KeyMember);
/// The keys of one group share the rows of an index, and a lookup reads the whole group.
pub type KeyGroup = [u8; 2];
pub type KeyMember = [u8; 8];

/// A short hash of what identifies a debit in a bank's files. It is compared only within one payment.
pub type BookingId = [u8; 4];

/// The end of the year 9999, the latest time that a payment file can state.
pub const MAX_RUN_TIMESTAMP_S: u64 = 253_402_207_200;
pub const MAX_CHUNK_PAYMENT_COUNT: usize = 512;
/// Each payment adds at most the key of its id and that of its content.
pub const MAX_CHUNK_KEY_COUNT: usize = 2 * MAX_CHUNK_PAYMENT_COUNT;
pub const MAX_RUN_CHUNK_COUNT: u32 =
    crate::limits::MAX_BATCH_JOB_COUNT.div_ceil(MAX_CHUNK_PAYMENT_COUNT as u32);
pub const MAX_RUN_FILE_COUNT: usize = 500;
/// What a row of an index pays for beyond the bytes of its key (B3).
pub const PAID_KEY_WORK_BYTES: u64 = 20;
/// Ranges of consecutive jobs in one hold or release.
pub const MAX_DECISION_RANGE_COUNT: usize = 8192;
/// The replies in one entry. Together they have at most [`MAX_DECISION_RANGE_COUNT`] ranges, and as many debit ids.
pub const MAX_BANK_REPLY_COUNT: usize = 256;
/// That of a proprietary reason code in ISO 20022.
pub const MAX_REASON_BYTES: usize = 35;

pub(crate) mod tables {
    use super::{
        AccountId, Amount, BatchNumber, Hash, Height, KeyMember, PaidKey, PaymentEntry, PaymentLog,
        PaymentSequence, RunPayment,
    };

    crate::define_tables! {
        /// The end of each owner's log.
        PaymentLogs = 180: AccountId => PaymentLog;
        /// The entries about each batch, with their heights. A row never changes.
        PaymentEntries = 181: (BatchNumber, PaymentSequence) => (Height, PaymentEntry);
        /// The payments of a run by chunk index. They count only if that entry is a run.
        RunPayments = 182: (BatchNumber, PaymentSequence, u32) => Vec<RunPayment>;
        /// By owner and [`BatchEvent::compute_target`], the batches that have ever declared it.
        DeclaredBatches = 183: (AccountId, Hash, BatchNumber) => ();
        /// By their first one, keys of one group that a run was the first to pay, with its batch. They count
        /// only if that entry is a run. The key has the run's sequence number, so no run replaces another's row.
        PaidKeys = 184: (AccountId, PaidKey, PaymentSequence) => (BatchNumber, Vec<KeyMember>);
        /// By their first one, a run's payments to the policies of one group, each with its position in the run.
        /// They count only if that entry is a run.
        PolicyPayments = 105: (AccountId, PaidKey, (BatchNumber, PaymentSequence, u32)) => Vec<(KeyMember, u32, Amount)>;
        /// By owner and [`crate::hash_name`], the event names that every batch had left before the migration.
        FormerEventNames = 39: (AccountId, Hash) => ();
        /// The runs that an earlier release has recorded, each with whether that was 0.3.0 or older.
        MigratedRuns = 236: (BatchNumber, PaymentSequence) => bool;
    }
}

wire_types! {
    /// A change of the payment log of the account that owns `batch`.
    pub struct PaymentAction {
        pub batch: BatchNumber,
        /// The `sequence` of the log from which the sender has derived the change. It must be the latest,
        /// unless the change is [`PaymentEntry::BankReplies`].
        pub previous_sequence: PaymentSequence,
        pub change: LogChange,
    }

    #[serde(rename_all = "snake_case")]
    pub enum LogChange {
        /// Appends an entry other than a run, and discards the pending run.
        Append(PaymentEntry),
        /// Takes a sequence number, and replaces the pending run.
        StartRun { run: PaymentRun, first_chunk: RunChunk },
        /// The last missing chunk of the pending run appends its entry.
        AddChunk { chunk_index: u32, chunk: RunChunk },
    }

    #[derive(Default)]
    pub struct PaymentLog {
        pub sequence: PaymentSequence,
        pub pending_run: Option<PendingRun>,
    }

    /// A run that pays nothing until its chunks have arrived.
    pub struct PendingRun {
        pub batch: BatchNumber,
        pub run: PaymentRun,
        pub missing_chunk_count: u32,
    }

    #[serde(rename_all = "snake_case")]
    pub enum PaymentEntry {
        /// Replaces the batch's `event`. Its `distinct_batches` are other events than its own.
        Declaration { event: BatchEvent, distinct_batches: Vec<BatchNumber> },
        /// Replaces the decisions about the jobs in `index_ranges`, each a start and an exclusive
        /// end. A release applies to an aborted batch only if it was made after the abort.
        Decision { decision: PaymentDecision, is_batch_aborted: bool, index_ranges: Vec<(u32, u32)> },
        Run(PaymentRun),
        /// Adds, for each file, the digests that the run at `run_sequence` lacks.
        RunAccounts { run_sequence: PaymentSequence, accounts: Vec<AccountDigests> },
        /// Only the ledger appends it, once enough `keys` have voted for `verdict`.
        RunVerdict { run_sequence: PaymentSequence, verdict: crate::RunVerdict, keys: Vec<crate::PublicKey> },
        /// What the bank's file with `file_digest` adds to the earlier replies.
        BankReplies { file_digest: Hash, replies: Vec<BankReply> },
    }

    /// One answer about some payments of a run.
    pub struct BankReply {
        pub run_sequence: PaymentSequence,
        pub answer: BankAnswer,
        /// The bank's reason code.
        pub reason: Option<String>,
        /// The date of a booking or a declaration, as the number YYYYMMDD.
        pub booking_date: Option<u32>,
        /// Positions in the run's list of payments, each a start and an exclusive end.
        pub position_ranges: Vec<(u32, u32)>,
        /// Those of a booked or pending debit: one for all positions, or one for each.
        pub booking_ids: Vec<BookingId>,
    }

    #[derive(Copy, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    pub enum BankAnswer {
        /// The bank has the payment. So it does if it refuses a second copy.
        Accepted,
        Rejected,
        Paid,
        Returned,
        /// One booking has this sum of those payments that the bank has not rejected, or of all.
        BookedTotal(Amount),
        /// The bank has paid the file, apart from what it has rejected singly.
        FilePaid,
        /// The owner declares that the payment is paid at the end of `booking_date`.
        Reinstated,
        /// The owner declares that nothing of the payment is paid at the end of `booking_date`.
        Unpaid,
        /// A debit that reverses a return, or has no amount in the ledger's currency.
        UnclearDebit,
        /// A booked credit that is no full return.
        UnclearCredit,
        /// A rejection in a report about the first copy of a file, without a specific reason.
        UnclearRejection,
        /// The owner declares that only this part of the payment is paid at the end of `booking_date`.
        PartlyPaid(Amount),
    }

    /// The owner's statement of what a batch is.
    #[serde(rename_all = "snake_case")]
    pub enum BatchEvent {
        /// Each job id is paid once among the batches of this event.
        Named(String),
        /// Another attempt at the jobs of this batch.
        RetryOf(BatchNumber),
        /// Its payouts replace those of this batch's event.
        Corrects(BatchNumber),
    }

    /// An operator's decision about a job's payment. It does not affect the job's finality.
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum PaymentDecision {
        Hold,
        /// Pay if the job is verified.
        Release,
        /// Pay even if the job is not verified.
        ReleaseUnverified,
        /// Pay if the job is verified, even if another batch has paid it.
        ReleaseDuplicate,
        /// Pay even if the job is not verified and another batch has paid it.
        ReleaseUnverifiedDuplicate,
    }

    /// The header of a list of payments, which never changes.
    pub struct PaymentRun {
        pub name: String,
        /// The Unix time of the exporter's latest header, stored so that a repeated export writes the same bytes.
        pub timestamp_s: u64,
        /// The exporter has seen every job that had settled by this height.
        pub observed_height: Height,
        pub is_batch_aborted: bool,
        pub unit: Option<PayoutUnit>,
        pub chunk_count: u32,
        /// [`hash_run_payments`] of all chunks in order.
        pub payments_digest: Hash,
        /// At least one. Each has the payments that follow those of the previous one.
        pub files: Vec<RunFile>,
        /// Whether its files wait for [`crate::RunVerdict::Approve`].
        pub needs_approval: bool,
    }

    #[derive(Copy)]
    pub struct RunFile {
        pub payment_count: u32,
        pub accounts: AccountDigests,
    }

    /// What the payouts count on a chain that does not store the minor unit of its currency.
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum PayoutUnit {
        /// Hundredths of the currency, as the chain prints them.
        Hundredths,
        /// The ISO 4217 minor unit, such as 1 JPY or 0.001 KWD.
        Minor,
    }

    /// The bank details with which a file was first written. Each is absent until a format has them.
    #[derive(Copy, Default)]
    pub struct AccountDigests {
        /// The name, IBAN and BIC of each payment's creditor.
        pub creditors: Option<Hash>,
        /// The debtor and the creditors with their addresses, as a pain.001 file has them.
        pub parties: Option<Hash>,
    }

    #[derive(Default)]
    pub struct RunChunk {
        pub payments: Vec<RunPayment>,
        /// Some of the run's keys that no earlier run has.
        pub new_keys: Vec<PaidKey>,
        /// Some of the run's payments that have an aggregate limit: the policy's key, the position
        /// in the run and the amount.
        pub policy_payments: Vec<(PaidKey, u32, Amount)>,
    }

    #[derive(Copy)]
    pub struct RunPayment {
        pub job_index: u32,
        pub amount: Amount,
        /// The owner has released a duplicate, so the amount is on top of what the key is owed.
        pub is_additional: bool,
    }

    #[derive(thiserror::Error)]
    #[serde(rename_all = "snake_case")]
    pub enum PaymentRefusal {
        #[error("the action follows payment sequence number {expected}, but the log is at {actual}")]
        WrongSequence { expected: PaymentSequence, actual: PaymentSequence },
        #[error("no run of batch {0} awaits chunks")]
        NoPendingRun(BatchNumber),
        #[error("batch {0} was aborted after its run was planned")]
        BatchAborted(BatchNumber),
        #[error("a run must be sent with its chunks")]
        RunWithoutChunks,
        #[error("the account's runs need approval, and must name their bank details from the start")]
        ApprovalRequired,
        #[error("a verdict on a run needs votes")]
        VerdictWithoutVotes,
        #[error("the batch has no such run at payment sequence number {0}")]
        UnknownRun(PaymentSequence),
        #[error("the run is cancelled")]
        RunCancelled,
    }
}

pub fn hash_run_payments(payments: &[RunPayment]) -> Hash {
    hash_value("run payments", &payments)
}

/// Returns the first key and the members of each row of `PaidKeys` that `keys` fill.
pub fn pack_keys(keys: &[PaidKey]) -> impl Iterator<Item = (PaidKey, Vec<KeyMember>)> {
    let rows = keys.chunk_by(|left, right| left.0 == right.0);
    let rows = rows.flat_map(|keys| keys.chunks(MAX_CHUNK_KEY_COUNT));
    rows.map(|keys| (keys[0], keys.iter().map(|key| key.1).collect()))
}

impl PaymentRefusal {
    /// Only a validator that is behind the sender can admit the action later.
    pub fn is_permanent(&self) -> bool {
        match self {
            Self::WrongSequence { expected, actual } => actual >= expected,
            Self::UnknownRun(_) => false,
            _ => true,
        }
    }
}

impl From<PaymentRefusal> for Refusal {
    fn from(refusal: PaymentRefusal) -> Self {
        Self::Payment(refusal)
    }
}

impl From<PaymentAction> for crate::Action {
    fn from(action: PaymentAction) -> Self {
        Self::Payment(Box::new(action))
    }
}

impl BatchEvent {
    /// Returns the batch that this declaration refers to.
    pub fn get_original(&self) -> Option<BatchNumber> {
        match *self {
            Self::Named(_) => None,
            Self::RetryOf(original) | Self::Corrects(original) => Some(original),
        }
    }

    /// Is equal for one name, and for the retries and corrections of one batch.
    pub fn compute_target(&self) -> Hash {
        match self {
            Self::Named(name) => hash_value("named event", name),
            Self::RetryOf(original) | Self::Corrects(original) => {
                hash_value("original batch", original)
            }
        }
    }
}

impl PaymentRun {
    /// Identifies the run with its payments, unit and bank details.
    pub fn compute_digest(&self, chain_id: &ChainId, batch: BatchNumber) -> Hash {
        hash_value("payment run digest", &(chain_id, batch, self))
    }
}

impl RunChunk {
    /// Returns the payments of each of its rows of `PolicyPayments`.
    pub fn list_policy_rows(&self) -> impl Iterator<Item = &[(PaidKey, u32, Amount)]> {
        self.policy_payments.chunk_by(|(left, ..), (right, ..)| left.0 == right.0)
    }

    /// Returns the number of index rows that the chunk writes.
    pub fn count_index_rows(&self) -> u64 {
        (pack_keys(&self.new_keys).count() + self.list_policy_rows().count()) as u64
    }
}

impl LogChange {
    pub fn get_chunk(&self) -> Option<&RunChunk> {
        match self {
            Self::Append(_) => None,
            Self::StartRun { first_chunk: chunk, .. } | Self::AddChunk { chunk, .. } => Some(chunk),
        }
    }

    /// Checks everything that needs no state.
    pub fn validate(&self) -> Result<(), Refusal> {
        let validate_count = |field, count: usize, max_count: usize| {
            validate_range(field, count as u64, 0..=max_count as u64)
        };
        if let Some(RunChunk { payments, new_keys, policy_payments }) = self.get_chunk() {
            validate_count("the number of payments", payments.len(), MAX_CHUNK_PAYMENT_COUNT)?;
            validate_count("the number of keys", new_keys.len(), MAX_CHUNK_KEY_COUNT)?;
            validate_count(
                "the number of policy payments",
                policy_payments.len(),
                MAX_CHUNK_PAYMENT_COUNT,
            )?;
        }
        match self {
            Self::Append(PaymentEntry::Run(_)) => Err(PaymentRefusal::RunWithoutChunks.into()),
            Self::Append(PaymentEntry::RunVerdict { .. }) => {
                Err(PaymentRefusal::VerdictWithoutVotes.into())
            }
            Self::Append(PaymentEntry::Declaration { event: BatchEvent::Named(name), .. }) => {
                validate_name("event", name)
            }
            Self::Append(PaymentEntry::Decision { index_ranges, .. }) => {
                validate_count("the number of ranges", index_ranges.len(), MAX_DECISION_RANGE_COUNT)
            }
            Self::Append(PaymentEntry::BankReplies { replies, .. }) => {
                let range_count = replies.iter().map(|reply| reply.position_ranges.len()).sum();
                let id_count = replies.iter().map(|reply| reply.booking_ids.len()).sum();
                validate_count("the number of booking ids", id_count, MAX_DECISION_RANGE_COUNT)?;
                validate_count("the number of replies", replies.len(), MAX_BANK_REPLY_COUNT)?;
                validate_count("the number of ranges", range_count, MAX_DECISION_RANGE_COUNT)?;
                replies.iter().filter_map(|reply| reply.reason.as_ref()).try_for_each(|reason| {
                    validate_count("the byte length of a reason", reason.len(), MAX_REASON_BYTES)?;
                    validate_name("reason", reason)?;
                    validate_csv_name(reason)
                })
            }
            Self::StartRun { run, .. } => {
                validate_name("run id", &run.name)?;
                validate_csv_name(&run.name)?;
                let max_count = MAX_RUN_FILE_COUNT as u64;
                validate_range("the number of files", run.files.len() as u64, 1..=max_count)?;
                validate_range("timestamp_s", run.timestamp_s, 0..=MAX_RUN_TIMESTAMP_S)?;
                validate_range(
                    "chunk_count",
                    run.chunk_count.into(),
                    1..=MAX_RUN_CHUNK_COUNT.into(),
                )
            }
            Self::Append(_) | Self::AddChunk { .. } => Ok(()),
        }
    }
}
