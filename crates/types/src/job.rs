//! Batches and jobs.

use crate::{AccountId, Amount, ClaimIndex, Hash, Height, WorkerId};
use crate::{Refusal, validate_name, validate_range};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_vm::{DataCommitment, MachineConfig, Outcome, ProgramCommitment};
use std::io;

wire_types! {
    /// A program whose ELF file is completely on the ledger. It is named by [`hash_program`].
    pub struct ProgramRecord {
        /// The account under which [`crate::tables::ProgramChunks`] holds the file.
        pub uploader: AccountId,
        pub length_bytes: u32,
        pub commitment: ProgramCommitment,
    }

    /// What a submitter fixes for a whole batch.
    pub struct BatchSpec {
        /// Unique among the submitter's batches.
        pub name: String,
        pub machine_version: u32,
        pub job_count: u32,
        /// The sum of the jobs' payout limits.
        pub total_limit: Amount,
        /// The submitter's fingerprint of all jobs, by which a retry recognizes its own batch.
        /// The ledger does not check it, and a cancellation changes it.
        pub jobs_digest: Hash,
        /// The accounts whose watchers check every job (C6).
        pub verifiers: Vec<AccountId>,
    }

    /// How an owner has withdrawn a batch, or a part of it.
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum Termination {
        /// The jobs that had not been added will never be (B5).
        Cancelled,
        /// The owner has sent an abort, even if every job had a claim by then (S7). It overrides a cancellation.
        Aborted,
    }

    /// Bounds the sum of an owner's payments for one policy and period, across all events.
    pub struct PolicyLimit {
        pub policy_id: String,
        /// A label, such as the policy year.
        pub period: String,
        pub aggregate_limit: Amount,
    }

    /// What a submitter fixes for one job (C1).
    pub struct JobSpec {
        /// The submitter's identifier, unique in the batch.
        pub name: String,
        /// An opaque reference to the payee.
        pub beneficiary: String,
        pub limit: Amount,
        /// An opaque reference to the party whose account pays the beneficiary.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub payer: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub policy: Option<Box<PolicyLimit>>,
        pub program: Hash,
        /// Sizes leases and windows, and orders the queue.
        pub expected_steps: u64,
        pub step_limit: u64,
        pub memory_bytes: u64,
        #[serde(with = "hex")]
        #[schemars(with = "gerdt_vm::HexSchema")]
        pub input: Vec<u8>,
        pub data: Option<DataCommitment>,
        /// The root of the directory tree that the job sees instead of a data file.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub dataset: Option<Hash>,
        /// Those that follow the program's name.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub arguments: Vec<String>,
        /// An owner's jobs run in descending order of it. A job is *urgent* if it is above 0.
        #[serde(default, skip_serializing_if = "is_default_priority")]
        pub priority: u8,
    }

    /// The stage of a job.
    #[derive(Copy, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    pub enum JobStatus { Queued, Leased, Claimed, Disputed, Final, Failed, Aborted }

    /// An executor's right to the first claim (C5).
    #[derive(Copy)]
    pub struct Lease {
        pub account: AccountId,
        pub worker: WorkerId,
        pub start_height: Height,
        pub deadline_height: Height,
    }

    /// The irreversible outcome of a job (C7).
    pub struct Settlement {
        pub height: Height,
        pub trace_digest: Hash,
        pub outcome: Outcome,
        /// Capped at the limit; zero for a negative payout or a failed job (C2).
        pub payout: Amount,
        pub is_verified: bool,
    }

    /// The progress of a job.
    pub struct Job {
        pub status: JobStatus,
        pub added_height: Height,
        /// The latest lease.
        pub lease: Option<Lease>,
        pub first_claim_height: Option<Height>,
        /// The height at which the last of the batch's verifiers claimed.
        pub checked_height: Option<Height>,
        pub first_challenge_height: Option<Height>,
        /// The height of the latest elimination.
        pub last_elimination_height: Option<Height>,
        /// The leading trace's oldest standing claim (D1).
        pub defender: Option<ClaimIndex>,
        /// The earliest close of the window (C6). From version 4 on it never falls.
        pub window_deadline_height: Option<Height>,
        pub claim_count: u32,
        /// The claims that evidence has proven wrong.
        pub eliminated_claim_count: u32,
        /// An aborted job never has one.
        pub settlement: Option<Settlement>,
        /// The window waits for the verifiers until then, and at least until its own deadline (C6).
        pub verification_deadline_height: Option<Height>,
        /// The claims that were removed because their keys were barred on other jobs (W3).
        pub void_claim_count: u32,
        /// What a claim locks, unless a verifier's bond backs it (B2).
        pub bond: Amount,
        /// What all extensions of the window burn together (C10).
        pub full_extension_price: Amount,
        /// The extensions that all accounts have bought.
        pub extension_count: u8,
    }
}

/// A batch and its progress.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    std::hash::Hash,
    serde::Serialize,
    serde::Deserialize,
    schemars::JsonSchema,
)]
pub struct Batch {
    pub owner: AccountId,
    pub spec: BatchSpec,
    pub created_height: Height,
    /// Jobs added so far. The batch is completely submitted at `spec.job_count`.
    pub added_count: u32,
    /// Jobs that are final, failed or aborted.
    pub settled_count: u32,
    /// Funds held for the limits and fees of unsettled jobs.
    pub escrow: Amount,
    pub total_payout: Amount,
    /// Every job's index is below it. A cancellation lowers `spec.job_count` to `added_count`, but not this.
    pub end_index: u32,
    pub termination: Option<Termination>,
    /// Whether the owner accepts windows that a rule change has made longer than a day (C6).
    pub allows_late_close: bool,
}

/// From this `machine_version` on, the encoding of a [`Batch`] ends with that version again. Release 0.6.0
/// would run such a batch on machine 4 and challenge its honest claims, so it must fail to decode the row.
const FIRST_TAGGED_MACHINE_VERSION: u32 = 5;

impl BorshSerialize for Batch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            owner,
            spec,
            created_height,
            added_count,
            settled_count,
            escrow,
            total_payout,
            end_index,
            termination,
            allows_late_close,
        } = self;
        (owner, spec, created_height, added_count, settled_count).serialize(writer)?;
        (escrow, total_payout, end_index, termination, allows_late_close).serialize(writer)?;
        if spec.machine_version >= FIRST_TAGGED_MACHINE_VERSION {
            spec.machine_version.serialize(writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (owner, spec, created_height, added_count, settled_count) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (escrow, total_payout, end_index, termination, allows_late_close) =
            BorshDeserialize::deserialize_reader(reader)?;
        let batch = Self {
            owner,
            spec,
            created_height,
            added_count,
            settled_count,
            escrow,
            total_payout,
            end_index,
            termination,
            allows_late_close,
        };
        let version = batch.spec.machine_version;
        if version >= FIRST_TAGGED_MACHINE_VERSION && u32::deserialize_reader(reader)? != version {
            return Err(io::Error::other("the batch does not end with its machine_version"));
        }
        Ok(batch)
    }
}

fn is_default_priority(priority: &u8) -> bool {
    *priority == 0
}

/// Returns the hash that names the ELF file `elf`.
pub fn hash_program(elf: &[u8]) -> Hash {
    crate::hash_value("program", &elf)
}

/// Returns the fixed-size key under which a batch name or beneficiary is indexed.
pub fn hash_name(name: &str) -> Hash {
    crate::hash_value("name", &name)
}

/// Returns the key of a job's name. Names that differ only in their last 3 bytes, such as consecutive
/// numbers, share its first 4, so that a block writes few pages of [`crate::tables::JobNames`].
pub fn hash_job_name(name: &str) -> Hash {
    let (group, mut key) = (&name.as_bytes()[..name.len().saturating_sub(3)], hash_name(name));
    key.0[..4].copy_from_slice(&crate::hash_value("name group", &group).0[..4]);
    key
}

impl Batch {
    pub fn is_cancelled(&self) -> bool {
        self.termination == Some(Termination::Cancelled)
    }

    pub fn is_aborted(&self) -> bool {
        self.termination == Some(Termination::Aborted)
    }
}

/// Returns the `jobs_digest` of a batch. Jobs that have only the fields of protocol version 5 keep
/// their digest, so that a batch of an earlier release is still recognized.
pub fn hash_jobs<'a>(jobs: impl IntoIterator<Item = &'a JobSpec>) -> Hash {
    let jobs = Vec::from_iter(jobs);
    let released_fields = jobs.iter().map(|job| match job {
        JobSpec {
            name,
            beneficiary,
            limit,
            payer: None,
            policy: None,
            priority: 0,
            program,
            expected_steps,
            step_limit,
            memory_bytes,
            input,
            data,
            dataset: None,
            arguments,
        } if arguments.is_empty() => Some((
            name,
            beneficiary,
            limit,
            program,
            expected_steps,
            step_limit,
            memory_bytes,
            input,
            data,
        )),
        _ => None,
    });
    match released_fields.collect::<Option<Vec<_>>>() {
        Some(fields) => crate::hash_value("jobs", &fields),
        None => crate::hash_value("extended jobs", &jobs),
    }
}

impl JobSpec {
    /// Checks everything that needs no state. The ledger also requires a unique name, a known
    /// program, and [`MachineConfig::validate_limits`] for that program.
    pub fn validate(&self) -> Result<(), Refusal> {
        validate_name("job name", &self.name)?;
        validate_name("beneficiary", &self.beneficiary)?;
        self.list_optional_names().try_for_each(|(field, name)| validate_name(field, name))?;
        validate_range("priority", self.priority.into(), 0..=crate::limits::MAX_PRIORITY.into())?;
        validate_range("step_limit", self.step_limit, 1..=crate::limits::MAX_STEP_LIMIT)
    }

    /// Returns the payer, policy id and period that the job has, each after the name of its field.
    pub(crate) fn list_optional_names(&self) -> impl Iterator<Item = (&'static str, &String)> {
        let policy = self.policy.iter();
        let names = policy.flat_map(|row| [("policy_id", &row.policy_id), ("period", &row.period)]);
        self.payer.iter().map(|payer| ("payer", payer)).chain(names)
    }

    /// Returns the part of the job that, with the program, fixes its initial state.
    pub fn to_machine_config(&self) -> MachineConfig {
        MachineConfig {
            step_limit: self.step_limit,
            memory_bytes: self.memory_bytes,
            input: self.input.clone(),
            data: self.data,
            dataset: self.dataset,
            arguments: self.arguments.clone(),
        }
    }

    /// Returns the size of the input and the arguments.
    pub fn count_input_bytes(&self) -> usize {
        self.input.len() + gerdt_vm::count_argument_bytes(&self.arguments) as usize
    }
}

impl Job {
    /// Returns the status, with the cause of an abort.
    pub fn describe_status(&self) -> String {
        match (self.status, self.claim_count) {
            (JobStatus::Aborted, 0) => "aborted by its owner".into(),
            (JobStatus::Aborted, _) => {
                "aborted, because nobody decided the void challenge of a barred key".into()
            }
            (status, _) => status.to_string(),
        }
    }

    /// Returns whether the job is final, failed or aborted.
    pub fn has_ended(&self) -> bool {
        self.settlement.is_some() || self.status == JobStatus::Aborted
    }
}

impl std::fmt::Display for JobStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        serde::Serialize::serialize(self, formatter)
    }
}
