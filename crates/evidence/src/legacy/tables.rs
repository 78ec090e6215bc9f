//! The tables of protocol version 5 that a bundle holds, with keys that a `RowSource` takes.

use gerdt_legacy::types as old;
use gerdt_types::{AccountId, BatchNumber, Hash, Height, JobId, define_tables};

define_tables! {
    Programs = 7: Hash => old::ProgramRecord;
    ProgramChunks = 8: (Hash, [u8; 32], u32) => Vec<u8>;
    BatchNames = 9: (AccountId, Hash) => BatchNumber;
    Batches = 10: BatchNumber => old::Batch;
    JobSpecs = 12: JobId => old::JobSpec;
    Jobs = 13: JobId => old::Job;
    Claims = 14: (JobId, u32) => old::Claim;
    DisputeEvents = 17: (JobId, u32) => old::DisputeEvent;
    Version3PaymentRuns = 40: (BatchNumber, Hash) => old::PaymentRun;
    PaymentControls = 42: JobId => old::PaymentControl;
    PaymentRuns = 43: (BatchNumber, Hash) => old::PaymentRun;
    PendingPaymentRuns = 44: (BatchNumber, Hash) => ();
    PaidJobs = 45: (AccountId, old::JobFingerprint) => old::JobId;
    DuplicatePayments = 46: (JobId, Height) => String;
    BatchEvents = 48: BatchNumber => old::DeclaredEvent;
    EventFirstBatches = 49: (AccountId, Hash) => BatchNumber;
    Transfers = 73: (AccountId, AccountId, Hash) => old::TransferRecord;
    ActiveProtocolVersion = 75: () => u32;
    ExecutionCounts = 86: JobId => u8;
    Version4Heights = 87: () => Height;
    RunChecks = 161: (AccountId, u64) => old::RunCheck;
}
