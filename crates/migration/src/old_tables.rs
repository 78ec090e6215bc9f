//! The tables of version 5 that the migration reads, with live keys, and its own temporary ones.

use gerdt_legacy::types as old;
use gerdt_types::storage::EncodingNumber;
use gerdt_types::{
    AccountId, BatchNumber, ClaimIndex, Hash, Height, JobId, PaymentSequence, TaskKey, WorkerId,
    define_tables,
};

define_tables! {
    Accounts = 1: AccountId => old::Account;
    Receipts = 2: (Height, Hash) => old::Receipt;
    Workers = 4: WorkerId => old::Worker;
    Tasks = 6: (WorkerId, JobId, TaskKey) => old::Task;
    Programs = 7: Hash => old::ProgramRecord;
    ProgramChunks = 8: (Hash, AccountId, u32) => Vec<u8>;
    Batches = 10: BatchNumber => old::Batch;
    JobSpecs = 12: JobId => old::JobSpec;
    Jobs = 13: JobId => old::Job;
    Claims = 14: (JobId, ClaimIndex) => old::Claim;
    GameTasks = 21: (WorkerId, JobId, TaskKey) => old::Task;
    EventBatchCounts = 39: (AccountId, Hash) => u32;
    Version3PaymentRuns = 40: (BatchNumber, Hash) => old::PaymentRun;
    PaymentControls = 42: JobId => old::PaymentControl;
    PaymentRuns = 43: (BatchNumber, Hash) => old::PaymentRun;
    PaidJobs = 45: (AccountId, old::JobFingerprint) => JobId;
    DuplicatePayments = 46: (JobId, Height) => String;
    BatchEvents = 48: BatchNumber => old::DeclaredEvent;
    EventFirstBatches = 49: (AccountId, Hash) => BatchNumber;
    Encodings = 50: EncodingNumber => old::storage::ResultEncoding;
    AcknowledgementGroups = 53: u64 => old::storage::AcknowledgementGroup;
    Transfers = 73: (AccountId, AccountId, Hash) => old::TransferRecord;
    Version4Heights = 87: () => Height;
    Version5Heights = 89: () => Height;
    JobHeaders = 90: JobId => old::JobSpec;
    CancelledBatches = 91: BatchNumber => ();
    Machine3Programs = 120: Hash => gerdt_legacy::vm::ProgramCommitment;
    WorkerStates = 144: WorkerId => old::WorkerState;
}

/// An old run, and whether it is of version 3, which paid every job that it covered.
pub type OldRun = (old::PaymentRun, bool);

define_tables! {
    /// The runs of all batches by `end_height` and `start_height`, which is their order in time.
    OrderedRuns = 234: ((Height, Height), BatchNumber, Hash) => OldRun;
    /// The runs whose entries lack their payments.
    IncompleteRuns = 235: (BatchNumber, PaymentSequence) => OldRun;
}
