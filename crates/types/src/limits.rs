//! The limits that every node and client enforces. Tunable rules are in [`crate::Parameters`].

pub use gerdt_vm::{
    MAX_DATA_BYTES, MAX_ELF_BYTES, MAX_INPUT_BYTES, MAX_RESULT_BYTES, MAX_SEGMENT_COUNT,
};

/// Encoded size of one transaction.
pub const MAX_TRANSACTION_BYTES: usize = 128 << 10;
/// Encoded size of all transactions of one block.
pub const MAX_BLOCK_BYTES: usize = 1 << 20;
/// The block space reserved for each lane (T2).
pub const LANE_RESERVED_BYTES: usize = MAX_BLOCK_BYTES / crate::Lane::ALL.len();
/// The cap of a lane's fee over `min_fee_per_kib` (B3). Without it, a flood could price an honest
/// challenge out of its window.
pub const MAX_FEE_MULTIPLIER: u64 = 1024;
/// How far above the current height a transaction's `expiry_height` may be.
pub const MAX_TRANSACTION_LIFETIME_BLOCKS: u64 = 4096;
/// How long after its `expiry_height` a transaction's receipt, or its absence, stays provable.
pub const RECEIPT_RETENTION_BLOCKS: u64 = 4096;
/// UTF-8 size of a batch name, job name or beneficiary reference.
pub const MAX_NAME_BYTES: usize = 128;
/// A job with a larger input also has a row in [`crate::tables::JobHeaders`].
pub const MAX_SMALL_INPUT_BYTES: usize = 512;
/// Jobs in one batch.
pub const MAX_BATCH_JOB_COUNT: u32 = 1_000_000;
/// An evidence bundle is verified in memory. A million payable jobs with short inputs take under 4 GiB.
pub const MAX_BUNDLE_BYTES: u64 = 8 << 30;
/// Steps of one job: about a day of one core.
pub const MAX_STEP_LIMIT: u64 = 1 << 46;
/// The priority of the most urgent job.
pub const MAX_PRIORITY: u8 = 9;
/// Extensions of one job's window, of which the last requests a whole replay (C10).
pub const MAX_EXTENSION_COUNT: u8 = 16;
/// A handover also waits for receipts up to this far above its start (V1). The certified state, in
/// which a client would see that start, lags the executed one, also when the chain has halted.
pub const RECEIPT_MARGIN_BLOCKS: u64 = 4;
/// An extension adds this multiple of `base_window_blocks`.
pub const EXTENSION_WINDOW_FACTOR: u64 = 2;
/// Chunks in which one program is uploaded.
pub const MAX_PROGRAM_CHUNK_COUNT: u32 = 512;
/// Verifier accounts of one batch.
pub const MAX_VERIFIER_COUNT: usize = 8;
/// The first claims of a job, which have no row in [`crate::tables::AccountClaims`] .
pub const UNINDEXED_CLAIM_COUNT: u32 = 4;
/// Owners that one executor lists.
pub const MAX_SERVED_OWNER_COUNT: usize = 16;
/// Programs whose rate one batch declares, and caps or owners in one rule change.
pub const MAX_RULE_ENTRY_COUNT: usize = 64;
/// Jobs that one transaction aborts.
pub const MAX_ABORTED_JOB_COUNT: u32 = 512;
/// Leases that one worker holds at a time.
pub const MAX_SLOT_COUNT: u32 = 4096;
/// Jobs whose leases one transaction releases or returns.
pub const MAX_LEASE_UPDATE_COUNT: usize = 64;
/// Claims in one group (C11).
pub const MAX_CLAIM_MEMBER_COUNT: usize = 256;
/// Batches whose measured time one registration reports.
pub const MAX_CORRECTED_BATCH_COUNT: usize = 32;
/// Size of a state key.
pub const MAX_KEY_BYTES: usize = 128;
/// Key ranges in one state query.
pub const MAX_QUERY_RANGE_COUNT: usize = 256;
/// Rows in the reply to one state query.
pub const MAX_QUERY_ROW_COUNT: usize = 16_384;
/// Row bytes after which the reply to a state query is truncated.
pub const MAX_QUERY_BYTES: usize = 4 << 20;
/// How long a validator holds a state query open.
pub const MAX_QUERY_WAIT_MS: u32 = 30_000;
/// Transactions in one submission request.
pub const MAX_SUBMISSION_TRANSACTION_COUNT: usize = 1024;
