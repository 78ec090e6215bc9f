//! The reasons for which the ledger refuses a transaction.

use crate::{AccountId, Amount, BatchNumber, Hash, Height, JobId, PublicKey};
use std::ops::RangeInclusive;

wire_types! {
    /// Why a transaction had no effect.
    #[derive(thiserror::Error)]
    #[serde(rename_all = "snake_case")]
    pub enum Refusal {
        #[error("the signature is invalid for this chain")]
        InvalidSignature,
        #[error("the action has already been applied")]
        Duplicate,
        #[error("the action needs {required}, but the balance is {available}")]
        InsufficientFunds { required: Amount, available: Amount },
        #[error("{} is {value}, expected {min} to {max}", describe_field(field))]
        OutOfRange { field: String, value: u64, min: u64, max: u64 },
        #[error("{} {name:?} has a control character, outer whitespace or a leading = + - @", describe_field(field))]
        InvalidName { field: String, name: String },
        #[error("the action is not idempotent, so it needs an expiry")]
        MissingExpiry,
        #[error("the transaction expired at height {expiry_height}")]
        Expired { expiry_height: Height },
        #[error("expiry height is {expiry_height}, above the current limit of {max_height}")]
        ExpiryTooHigh { expiry_height: Height, max_height: Height },
        #[error("account {account} has not authorized worker key {signer}")]
        UnauthorizedWorker { account: AccountId, signer: PublicKey },
        #[error("the action must be signed by the account's own key, without a principal")]
        AccountKeyRequired,
        #[error("the worker key is registered with another account or role")]
        WorkerConflict,
        #[error("machine_version is {actual}, but the chain runs version {expected}")]
        WrongMachineVersion { expected: u32, actual: u32 },
        #[error("the uploaded program was discarded{}", describe_reason(reason))]
        InvalidProgram { reason: String },
        #[error("program {0} is not on the ledger")]
        UnknownProgram(Hash),
        #[error("dataset or data file {0} is not stored")]
        UnknownData(Hash),
        #[error("batch name {0:?} is taken by a batch with different jobs or verifiers")]
        BatchConflict(String),
        #[error("verifier {0} is listed twice")]
        RepeatedVerifier(AccountId),
        #[error("verifier {0} has not authorized this submitter")]
        UnauthorizedSubmitter(AccountId),
        #[error("batch {0} does not exist")]
        UnknownBatch(BatchNumber),
        #[error("the batch or claim belongs to account {owner}")]
        NotOwner { owner: AccountId },
        #[error("job {name:?} is invalid{}", describe_reason(reason))]
        InvalidJob { name: String, reason: String },
        #[error("job {0} does not exist")]
        UnknownJob(JobId),
        #[error("job {0} is already settled")]
        JobSettled(JobId),
        #[error("the first claim is reserved for the lease holder (C5)")]
        NotLeaseHolder,
        #[error("the job's window is closed (C6)")]
        WindowClosed,
        #[error("trace {0} is not on the ledger")]
        UnknownTrace(Hash),
        #[error("the trace is malformed (C3){}", describe_reason(reason))]
        InvalidTrace { reason: String },
        #[error("a replay certificate refutes segment {segment_index} of the trace (D5)")]
        RefutedTrace { segment_index: u32 },
        #[error("no game awaits this move")]
        UnknownTurn,
        #[error("the game has ended")]
        GameEnded,
        #[error("the witness is invalid{}", describe_reason(reason))]
        InvalidWitness { reason: String },
        #[error("{0} is not a validator's operator key")]
        NotValidator(PublicKey),
        #[error("no pending replay matches the attestation")]
        UnknownReplay,
        #[error("the transaction was refused at height {height}; see its receipt")]
        AlreadyRefused { height: Height },
        #[error("job {0} exists, but the transaction's jobs differ from those on the ledger")]
        JobConflict(JobId),
        #[error("validator set {set_index} is not current, or already has an approved successor")]
        ApprovalsClosed { set_index: u32 },
        #[error("the validator set was discarded{}", describe_reason(reason))]
        InvalidValidators { reason: String },
        #[error("transfer id {0:?} is taken by a transfer with another recipient or amount")]
        TransferConflict(String),
        #[error("batch {0} is completely submitted or cancelled")]
        BatchComplete(BatchNumber),
        #[error("only the proposer of a block can add this action")]
        ProposerOnly,
        #[error("{0} is a small-order Ed25519 key, for which anyone can sign")]
        SmallOrderKey(PublicKey),
        #[error("{0:?} has one of = + - @ after a semicolon, where a spreadsheet may start a formula")]
        EmbeddedFormula(String),
        #[error("job {0} was aborted")]
        JobAborted(JobId),
        #[error("an executor cannot claim for an account that verifies the job (S1)")]
        VerifierExecutor,
        #[error(transparent)]
        Payment(crate::PaymentRefusal),
        #[error(transparent)]
        Key(crate::KeyRefusal),
        #[error("the key is barred, because its claim on job {0} was proven wrong; check its machine, then use a new key")]
        KeyBarred(JobId),
        #[error("a barred key's claim on the job has not been removed yet")]
        VoidClaimPending,
        #[error("the rules have changed since batch {0} was created, and its windows could not close within a day; repeat the submission with --allow-late-close")]
        LateClose(BatchNumber),
        #[error("the replay share of job {job} is {replay_share}, but verifier_bond covers at most {max}")]
        ReplayShareTooHigh { job: JobId, replay_share: Amount, max: Amount },
        #[error("the claim on job {0} needs funds or another lane, so it needs its own transaction (C11)")]
        UngroupableClaim(JobId),
    }
}

fn describe_field(field: &str) -> &str {
    if field.is_empty() { "a value" } else { field }
}

fn describe_reason(reason: &str) -> String {
    if reason.is_empty() { String::new() } else { format!(": {reason}") }
}

impl Refusal {
    /// Returns what a receipt stores: the variant, its numbers, and any name that the transaction has
    /// chosen. The wording of a field or reason may change, so it must not reach the state root.
    pub fn remove_wording(mut self) -> Self {
        match &mut self {
            Self::OutOfRange { field: text, .. }
            | Self::InvalidName { field: text, .. }
            | Self::InvalidProgram { reason: text }
            | Self::InvalidJob { reason: text, .. }
            | Self::InvalidTrace { reason: text }
            | Self::InvalidWitness { reason: text }
            | Self::InvalidValidators { reason: text } => text.clear(),
            _ => {}
        }
        self
    }
    /// Returns whether sending the transaction again is pointless. Otherwise a later state may
    /// admit it.
    pub fn is_permanent(&self) -> bool {
        if let Self::Payment(refusal) = self {
            return refusal.is_permanent();
        }
        !matches!(
            self,
            Self::InsufficientFunds { .. }
                | Self::ExpiryTooHigh { .. }
                | Self::UnauthorizedWorker { .. }
                | Self::Key(crate::KeyRefusal::MissingRole { .. } | crate::KeyRefusal::StalePolicy)
                | Self::WorkerConflict
                | Self::UnknownProgram(_)
                | Self::UnknownData(_)
                | Self::UnauthorizedSubmitter(_)
                | Self::UnknownBatch(_)
                | Self::UnknownJob(_)
                | Self::NotLeaseHolder
                | Self::WindowClosed
                | Self::VoidClaimPending
                | Self::UngroupableClaim(_)
                | Self::UnknownTrace(_)
                | Self::UnknownTurn
                | Self::UnknownReplay
        )
    }
}

/// Refuses a `value` of `field` that is outside `range`.
pub fn validate_range(field: &str, value: u64, range: RangeInclusive<u64>) -> Result<(), Refusal> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(Refusal::OutOfRange { field: field.into(), value, min: *range.start(), max: *range.end() })
}
