//! The tables that clients read. The other identifiers from 128 up belong to the ledger's indexes.

mod key;

pub use crate::account_keys::tables::*;
pub use crate::archive::tables::*;
pub use crate::payment::tables::*;
pub use key::KeyPart;

use crate::{
    Account, AccountId, Amount, ApprovedValidators, Batch, BatchNumber, Claim, ClaimIndex,
    DecodeError, DisputeEvent, Hash, Height, HeightsByLane, Issuance, Job, JobId, JobSpec,
    KeyRange, Parameters, Penalty, ProgramRecord, PublicKey, Receipt, Replay, ReplayTarget, Role,
    Row, TableRow, Task, TaskKey, Trace, TransferRecord, ValidatorSet, Worker, WorkerId,
    WorkerState, decode, storage,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// A typed view of the state keys that start with the byte `ID`.
pub trait Table {
    const ID: u8;
    type Key: KeyPart;
    type Value: BorshSerialize + BorshDeserialize;

    fn encode_key(key: &Self::Key) -> Vec<u8> {
        encode_prefix(Self::ID, key)
    }

    /// Returns the range of the rows whose key starts with `prefix`: `&()` for the whole table,
    /// leading components of the key, or a whole key.
    fn get_prefix_range(prefix: &impl KeyPart) -> KeyRange {
        KeyRange::from_prefix(encode_prefix(Self::ID, prefix))
    }

    fn decode_row((key, value): &Row) -> Result<TableRow<Self>, DecodeError> {
        let mut input = key.as_slice();
        match <(u8, Self::Key)>::read_key(&mut input) {
            Some((id, key)) if id == Self::ID && input.is_empty() => Ok((key, decode(value)?)),
            _ => {
                Err(DecodeError(format!("{} is not a key of table {}", hex::encode(key), Self::ID)))
            }
        }
    }
}

fn encode_prefix(table_id: u8, prefix: &impl KeyPart) -> Vec<u8> {
    let mut output = Vec::with_capacity(1 + size_of_val(prefix));
    output.push(table_id);
    prefix.write_key(&mut output);
    output
}

/// Declares tables as `Name = id: Key => Value;`.
#[macro_export]
macro_rules! define_tables {
    ($($(#[$attribute:meta])* $name:ident = $id:literal: $key:ty => $value:ty;)*) => {$(
        $(#[$attribute])*
        pub struct $name;

        impl $crate::tables::Table for $name {
            const ID: u8 = $id;
            type Key = $key;
            type Value = $value;
        }
    )*};
}

define_tables! {
    /// Funds by account.
    Accounts = 1: AccountId => Account;
    /// Receipts by expiry height and transaction identifier.
    Receipts = 2: (Height, Hash) => Receipt;
    /// The worker keys that may act for an account.
    Authorizations = 3: (AccountId, WorkerId) => ();
    /// Registered workers.
    Workers = 4: WorkerId => Worker;
    /// The registered workers of each account.
    AccountWorkers = 5: (AccountId, Role, WorkerId) => ();
    /// Everything that the ledger awaits from each worker.
    Tasks = 6: (WorkerId, JobId, TaskKey) => Task;
    /// Complete programs by [`hash_program`].
    Programs = 7: Hash => ProgramRecord;
    /// ELF bytes by program, uploader and chunk index.
    ProgramChunks = 8: (Hash, AccountId, u32) => Vec<u8>;
    /// Batch numbers by owner and [`hash_name`].
    BatchNames = 9: (AccountId, Hash) => BatchNumber;
    /// Batches.
    Batches = 10: BatchNumber => Batch;
    /// Job indexes by batch and [`crate::hash_job_name`].
    JobNames = 11: (BatchNumber, Hash) => u32;
    /// The immutable part of each job.
    JobSpecs = 12: JobId => JobSpec;
    /// The progress and settlement of each job.
    Jobs = 13: JobId => Job;
    /// Claims in order of admission.
    Claims = 14: (JobId, ClaimIndex) => Claim;
    /// The one claim of an account on a job (C4), from [`limits::UNINDEXED_CLAIM_COUNT`] on.
    AccountClaims = 15: (JobId, AccountId) => ClaimIndex;
    /// Traces by digest. That of an unchallenged job is deleted at its settlement.
    Traces = 16: (JobId, Hash) => Trace;
    /// The timelines of challenged jobs.
    DisputeEvents = 17: (JobId, u32) => DisputeEvent;
    /// The replays that validators still owe.
    Replays = 18: (JobId, ReplayTarget) => Replay;
    /// The submitters (second) that may name an account (first) as a verifier.
    SubmitterAuthorizations = 19: (AccountId, AccountId) => ();
    /// Both players' tasks in each game. Workers of release 0.3.0 could not decode them in [`Tasks`].
    GameTasks = 21: (WorkerId, JobId, TaskKey) => Task;
    /// The bonds of each verifier's watcher keys, and its barred keys (W1, W2).
    VerifierBonds = 22: (AccountId, WorkerId) => crate::VerifierBond;
    /// Absent before the first rule change. See [`crate::Genesis::load_protocol_parameters`].
    ActiveProtocolParameters = 23: () => crate::ProtocolParameters;
    /// The `timestamp_ms` of each block that changed an account, a job or a dispute. Versions 4 and 5
    /// recorded only those that created a batch or settled a job.
    BlockTimes = 47: Height => u64;
    /// The nights in which an account's totals have changed, since version 6.
    NightOpenings = 117: (AccountId, crate::NightNumber) => crate::NightOpening;
}

define_tables! {
    /// The encodings of results, packs and indexes that validators store or await.
    Encodings = 50: storage::EncodingNumber => storage::ResultEncoding;
    /// The encodings of each job.
    JobEncodings = 51: (JobId, storage::EncodingNumber) => ();
    /// The number of the next encoding of a result.
    EncodingCounts = 52: () => storage::EncodingNumber;
    /// The acknowledgements of pending encodings, by group index.
    AcknowledgementGroups = 53: u64 => storage::AcknowledgementGroup;
    /// The validators, in the order that assigns shard indexes.
    ShardHolders = 54: () => Vec<storage::ShardHolder>;
    /// By [`crate::data::DataName::compute_key`], the data files that validators hold whole. Only
    /// the migration writes these rows.
    DataFiles = 56: Hash => storage::DataManifest;
    /// The settled jobs that a verifier still has to run, in order to store their result (R8).
    ResultRuns = 58: JobId => ();
    /// The handover to the set in [`HandoverValidators`] (R11).
    Handovers = 59: () => storage::Handover;
    /// The successor that has a quorum of standing approvals, until it takes effect.
    HandoverValidators = 60: () => ApprovedValidators;
    /// By operator key, the digest of the successor that it approves without a handover.
    HandoverWaivers = 61: PublicKey => Hash;
    /// By operator key, the number of its withdrawals of acknowledgements (R13).
    HolderGenerations = 62: PublicKey => u64;
    /// The verdicts on dispersed encodings of final results, by group index (R12).
    EncodingChecks = 63: u64 => storage::EncodingCheckGroup;
    /// The number of the next pack or index.
    NextDataNumbers = 195: () => storage::EncodingNumber;
    /// Packs and indexes by [`crate::data::DataEncoding::compute_id`].
    DataEncodings = 196: Hash => storage::EncodingNumber;
    /// By [`crate::data::DataName::compute_key`], the index of each stored dataset and data file.
    DataIndexes = 197: Hash => storage::EncodingNumber;
    /// The indexes of each owner's latest datasets, newest first.
    RecentDatasets = 198: AccountId => Vec<storage::EncodingNumber>;
}

define_tables! {
    /// The number of validator set changes and the current set. Absent while that is the genesis's.
    ActiveValidators = 70: () => (u32, ValidatorSet);
    /// By operator key, the digest of the successor that it approves for the current set.
    ValidatorApprovals = 71: PublicKey => Hash;
    /// The approved successor of each set, by that set's index.
    ValidatorChanges = 72: u32 => ApprovedValidators;
    /// Named transfers by party (sender or recipient), sender and [`hash_name`].
    Transfers = 73: (AccountId, AccountId, Hash) => TransferRecord;
    /// Slashed bonds and lease penalties.
    Penalties = 74: (AccountId, Height, JobId) => Penalty;
    /// The protocol version of the next block. Absent while that is the genesis's.
    ActiveProtocolVersion = 75: () => u32;
    /// Present from the activation of the live rules until every row has their layout.
    Migrations = 233: () => crate::MigrationProgress;
    /// The height at which the grace period after the activation of version 7 ends (U6).
    GraceEndHeights = 237: () => Height;
    /// The execution fees of each batch owner's final jobs, less refunds (B4).
    ExecutionFeeTotals = 76: AccountId => Amount;
    /// Applied issuances with their heights, by recipient and [`hash_name`] (B6).
    Issuances = 77: (AccountId, Hash) => (Height, Issuance);
    /// By operator key, the digest of the last issuance that it approved.
    IssuanceApprovals = 78: PublicKey => Hash;
    /// The sum of all issuances.
    IssuedTotals = 79: () => Amount;
}

/// The values of which a chain has only one.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct ChainState {
    pub batch_count: BatchNumber,
    /// Fees, penalties and the burned part of slashed bonds.
    pub burned: Amount,
    /// Where the next replay committee starts (D7).
    pub rotation_offset: u64,
    /// What each lane charges per KiB above the minimum fee (B3).
    pub fee_surcharges: [Amount; crate::Lane::ALL.len()],
}

define_tables! {
    /// Clients read the fees. Its identifier dates from when none did.
    ChainStates = 128: () => ChainState;
    /// The end heights of each validator's watermarks (T4). Its identifier dates from when no client read it.
    LaneHeights = 129: () => HeightsByLane;
    /// It has rows from protocol version 4 on. Its identifier also dates from when no client read it.
    WorkerStates = 144: WorkerId => WorkerState;
}

define_tables! {
    /// The number of rule changes and the current parameters. Absent while they are the genesis's.
    ActiveParameters = 80: () => (u32, Parameters);
    /// By operator key, the digest of the [`RuleChange`] that it approves.
    RuleApprovals = 81: PublicKey => Hash;
    /// Approved rates in steps per second, by program (C9).
    ProgramCaps = 82: Hash => u64;
    /// The exceptions to [`Genesis::is_default_owner`].
    DefaultOwners = 83: AccountId => bool;
    /// Declared rates in steps per second, by batch and program (C9).
    DeclaredRates = 84: (BatchNumber, Hash) => u64;
    /// By owner, the declared time in milliseconds of its jobs that are not settled (C6).
    OutstandingWork = 85: AccountId => u64;
    /// The part of [`OutstandingWork`] whose jobs have a priority above 0.
    UrgentWork = 201: AccountId => u64;
    /// The parties that executed a settled job, unless they are an executor and all verifiers.
    ExecutionCounts = 86: JobId => u8;
    /// How often each registered worker has been suspended (S4).
    SuspensionCounts = 88: WorkerId => u64;
    /// [`JobSpecs`] without `input` and `arguments`, for each job in which those are larger than
    /// [`limits::MAX_SMALL_INPUT_BYTES`] (C1).
    JobHeaders = 90: JobId => JobSpec;
    /// The height of the latest rule change that can delay the windows of a program's
    /// jobs, or of [`crate::late_close::ALL_PROGRAMS`] (C6).
    RuleChangeHeights = 92: Hash => Height;
    /// By program and `machine_version`, the commitment with which a batch of any version but 4 runs it.
    /// [`Programs`] has that of version 4. Only the migration writes those of versions 2 and 3.
    RetiredCommitments = 121: (Hash, u32) => gerdt_vm::ProgramCommitment;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn task_keys_round_trip_in_order() {
        let mut keys = Vec::new();
        for index in [0, 255, 256, u32::MAX] {
            for task in [TaskKey::Execute, TaskKey::SupplyState { segment_index: 0 }] {
                keys.push((PublicKey([7; 32]), JobId { batch: 1, index }, task));
            }
        }
        assert!(keys.iter().map(Tasks::encode_key).is_sorted());
        let task = Task::Store { number: 1 };
        for key in keys {
            let row = (Tasks::encode_key(&key), encode(&task));
            assert!(Tasks::get_prefix_range(&key.0).contains(&row.0));
            assert_eq!(Tasks::decode_row(&row), Ok((key, task.clone())));
            assert!(Workers::decode_row(&row).is_err());
        }
    }
}
