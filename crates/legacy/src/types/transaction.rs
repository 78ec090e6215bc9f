//! Signed transactions.
//!
//! There are no nonces, because a nonce would make a move wait for its sender's transactions in
//! other lanes. An action that the state admits only once needs no other replay protection. Any
//! other action carries an expiry height, and its receipt rejects a second copy until then.

use crate::types::storage::{DataManifest, ShardCommitment};
use crate::types::{
    AccountId, Amount, BatchEvent, BatchNumber, BatchSpec, ChainId, Game, Hash, Height, JobId,
    JobSpec, PaymentDecision, PublicKey, Refusal, ReplayStatement, Role, RuleChange, SecretKey,
    Signature, Trace, ValidatorSet, Watermark, WorkerId, compute_signing_digest, game,
};
use crate::vm::{MachineVersion, Witness};
use std::collections::{BTreeMap, BTreeSet};

wire_types! {
    /// A trace in full, or the digest of one that is on the ledger (C4).
    #[serde(rename_all = "snake_case")]
    pub enum TraceReference {
        Full(Box<Trace>),
        Digest(Hash),
    }

    /// What a transaction asks the ledger to do.
    #[serde(rename_all = "snake_case")]
    pub enum Action {
        Transfer { recipient: AccountId, amount: Amount },
        /// Grants or revokes the right of `worker` to register, claim and move for the account.
        AuthorizeWorker { worker: WorkerId, is_authorized: bool },
        /// Registers the signer or changes its slot count. With zero slots it gets no new leases.
        /// It executes `core_count` jobs at a time; the other slots hold prefetched leases.
        RegisterWorker { role: Role, slot_count: u32, core_count: u32, machine_version: u32 },
        /// Stores one chunk of an ELF file. The last missing chunk completes the program.
        UploadProgram {
            program: Hash,
            chunk_index: u32,
            chunk_count: u32,
            #[serde(with = "hex")]
            bytes: Vec<u8>,
        },
        /// Creates a batch and escrows its total limit.
        CreateBatch(BatchSpec),
        /// Adds consecutive rows to the account's batch. Row ranges may arrive in any order.
        AddJobs { batch: BatchNumber, first_index: u32, jobs: Vec<JobSpec> },
        /// Frees the slots of jobs that a watcher has executed but may not claim yet (C5), or
        /// declines an executor's leases (S4).
        ReleaseSlots { jobs: Vec<JobId> },
        /// `shards` entitles a lease holder or verifier to store the result (R1). On a settled
        /// job, only the watcher that leases it may claim, and only `shards` takes effect (R8).
        Claim { job: JobId, trace: TraceReference, shards: Option<ShardCommitment> },
        /// This and the next two are the moves of protocol version 3.
        Dissect { job: JobId, game: Game, interior_hashes: Vec<Hash> },
        Select { job: JobId, game: Game, dissection_hash: Hash, part_index: u32 },
        Prove { job: JobId, game: Game, witness: Box<Witness> },
        /// A validator's signature on the result of a replay (D5, D6).
        Attest(ReplayStatement),
        /// A validator has synced its shards of these encodings, by group index and bitmap (R2).
        AcknowledgeShards { groups: Vec<(u64, u64)> },
        /// Pays for a data file, whose chunks validators then accept (R7).
        RegisterData(DataManifest),
        /// A validator has synced the whole data file and checked its commitment (R7).
        AcknowledgeData { manifest_id: Hash },
        /// Grants or revokes the right of `submitter` to name the account as a verifier.
        AuthorizeSubmitter { submitter: AccountId, is_authorized: bool },
        /// Records a run over the payable jobs of the account's batch that no run covers.
        RecordPaymentRun { batch: BatchNumber, name: String, timestamp_s: u64 },
        /// Holds or releases payments that no run covers. A release that arrives late cannot lift
        /// a hold from above `observed_height`.
        ControlPayments {
            batch: BatchNumber,
            job_indexes: Vec<u32>,
            decision: PaymentDecision,
            observed_height: Height,
        },
        /// A validator's approval of the successor of the set at `set_index`. It replaces the
        /// signer's earlier approval; naming the current set withdraws that (V1).
        ApproveValidators { set_index: u32, validators: ValidatorSet },
        /// A transfer that the ledger applies once per sender and `name`.
        NamedTransfer { name: String, recipient: AccountId, amount: Amount },
        /// Truncates an incomplete batch to the jobs that it has, and returns the rest of its
        /// escrow (B5).
        CancelBatch { batch: BatchNumber },
        /// Makes the blocks after this one follow `version`. Only a block's proposer can add it,
        /// and the quorum that votes for the block authorizes it (U2).
        ActivateProtocol { version: u32 },
        /// A validator had capacity for these encodings for a whole upload period, but lacks its
        /// shards (R3). Only under protocol version 3.
        ReportMissingShards { groups: Vec<(u64, u64)> },
        /// Like `CreateBatch`, and declares the rates of its programs in steps per second (C9). A
        /// retry is a duplicate whatever its rates.
        CreateRatedBatch { spec: BatchSpec, rates: BTreeMap<Hash, u64> },
        /// Like `RegisterWorker` for an executor that serves only `owners` (S6).
        RegisterExecutor {
            slot_count: u32,
            core_count: u32,
            machine_version: u32,
            owners: BTreeSet<AccountId>,
        },
        /// Aborts those of these jobs of the account's batch that have no claim (S7).
        AbortJobs { batch: BatchNumber, first_index: u32, job_count: u32 },
        /// A validator's approval of a change. It replaces the signer's earlier approval (V5).
        ApproveRules(Box<RuleChange>),
        /// A validator approves new money, in place of its earlier approval (B6).
        ApproveIssuance(crate::types::Issuance),
        /// Lets deadlines expire (T4). Since protocol version 4.
        Watermark(Watermark),
        /// Ends a game: the claim that signed the assertion is eliminated (D3).
        Refute(Box<game::Refutation>),
        /// Pays to move the deadline of a claimed job's window, while that is still
        /// `deadline_height` (C10). Since protocol version 5.
        ExtendWindow { job: JobId, deadline_height: Height },
        /// `RecordPaymentRun` over the jobs that were payable at `observed_height`. It also
        /// excludes a job whose id and beneficiary the account has paid for the same event.
        RecordObservedRun {
            batch: BatchNumber,
            name: String,
            timestamp_s: u64,
            observed_height: Height,
        },
        /// Sets the event of the account's batch, unless it has a declaration after `observed_height`.
        DeclareEvent { batch: BatchNumber, event: BatchEvent, observed_height: Height },
        /// A validator holds its part of everything that was stored up to `height` (R11).
        ConfirmHandover { height: Height },
        /// A validator's standing approval of the set with `digest` needs no handover (R11).
        WaiveHandover { digest: Hash },
        /// Like `DeclareEvent`, after the submission. The batch may leave its event, and a new name
        /// does not imply that older batches are other events.
        DeclareLateEvent {
            batch: BatchNumber,
            event: BatchEvent,
            observed_height: Height,
            separation: crate::types::EventSeparation,
        },
        /// `RegisterWorker` for a watcher that has executed `pending_jobs` and is repeating their
        /// claims. Until its leases of them end, those add nothing to their owners' loads (S8).
        RegisterWatcher {
            slot_count: u32,
            core_count: u32,
            machine_version: u32,
            pending_jobs: Vec<JobId>,
        },
    }

    /// The signed part of a transaction.
    pub struct TransactionBody {
        pub signer: PublicKey,
        /// The account that a worker key acts for. Absent when the signer acts for itself.
        pub principal: Option<AccountId>,
        /// Required unless [`Action::is_idempotent`].
        pub expiry: Option<Expiry>,
        pub action: Action,
    }

    /// Bounds the lifetime of a transaction and requests a receipt for it.
    #[derive(Copy)]
    pub struct Expiry {
        /// The last height at which the transaction is valid.
        pub height: Height,
        /// Distinguishes intentional repetitions of one action.
        pub salt: u32,
    }

    /// An action with its sender's signature.
    pub struct Transaction {
        pub body: TransactionBody,
        pub signature: Signature,
    }

    /// The record that a transaction with an [`Expiry`] was in a final block.
    pub struct Receipt {
        pub height: Height,
        /// Present when the action had no effect.
        pub refusal: Option<Refusal>,
    }
}

impl Action {
    /// Returns the first protocol version, from 3 on, in which a block can apply this action.
    pub fn get_min_protocol_version(&self) -> u32 {
        match self {
            Self::ControlPayments { decision: PaymentDecision::ExcludeVersion4Readers, .. } => {
                return 5;
            }
            Self::ControlPayments { decision, .. } if decision.allows_duplicate() => return 4,
            _ => {}
        }
        // Borsh starts an enum with the index of its variant, and versions only append variants.
        const VERSION_3_VARIANT_COUNT: u8 = 23;
        const VERSION_4_VARIANT_COUNT: u8 = 30;
        let mut variant_index = [0];
        // The buffer is full after the first byte, which ends the serialization.
        _ = borsh::to_writer(&mut variant_index[..], self);
        match (variant_index[0], self.get_min_machine_version()) {
            (..VERSION_3_VARIANT_COUNT, MachineVersion::V1) => 3,
            (..VERSION_4_VARIANT_COUNT, MachineVersion::V1 | MachineVersion::V2) => 4,
            _ => 5,
        }
    }

    /// Returns the first machine version that has the encodings of the machine states in this action.
    fn get_min_machine_version(&self) -> MachineVersion {
        match self {
            Self::Claim { trace: TraceReference::Full(trace), .. } => {
                trace.terminal_state.status.get_min_version()
            }
            Self::Attest(ReplayStatement::Job { terminal_state, .. }) => {
                terminal_state.status.get_min_version()
            }
            Self::Prove { witness, .. } => witness.get_min_version(),
            Self::Refute(refutation) => refutation.witness.get_min_version(),
            _ => MachineVersion::V1,
        }
    }

    /// Returns whether a second copy of this action can do no harm, so that it needs no expiry.
    pub fn is_idempotent(&self) -> bool {
        self.get_job().is_some()
            || self.is_acknowledgement()
            || matches!(self, Self::ReleaseSlots { .. } | Self::Watermark(_))
    }

    /// Returns whether this is a validator's statement about stored or missing bytes.
    pub fn is_acknowledgement(&self) -> bool {
        matches!(
            self,
            Self::AcknowledgeShards { .. }
                | Self::AcknowledgeData { .. }
                | Self::ReportMissingShards { .. }
                | Self::ConfirmHandover { .. }
        )
    }

    /// Returns whether this is a refutation (D3), or a move of version 3. Its lane is always `dispute`.
    pub fn is_move(&self) -> bool {
        matches!(
            self,
            Self::Dissect { .. } | Self::Select { .. } | Self::Prove { .. } | Self::Refute(_)
        )
    }

    /// Returns whether this is a claim or an extension, which only an open window admits.
    pub fn needs_open_window(&self) -> bool {
        matches!(self, Self::Claim { .. } | Self::ExtendWindow { .. })
    }

    /// Returns the job of a claim, extension, move or attestation.
    pub fn get_job(&self) -> Option<JobId> {
        match self {
            Self::Claim { job, .. }
            | Self::ExtendWindow { job, .. }
            | Self::Dissect { job, .. }
            | Self::Select { job, .. }
            | Self::Prove { job, .. }
            | Self::Attest(
                ReplayStatement::Segment { job, .. } | ReplayStatement::Job { job, .. },
            ) => Some(*job),
            Self::Refute(refutation) => Some(refutation.key.job),
            _ => None,
        }
    }
}

impl TransactionBody {
    /// Returns the account that the transaction acts for.
    pub fn get_account(&self) -> AccountId {
        self.principal.unwrap_or(self.signer)
    }

    /// Returns the transaction's identifier, which is also the digest that is signed. It excludes
    /// the signature, so a second signature does not make a second transaction.
    pub fn compute_id(&self, chain_id: &ChainId) -> Hash {
        compute_signing_digest("transaction", chain_id, self)
    }
}

impl Transaction {
    /// Signs `action` with `key`.
    pub fn sign(
        chain_id: &ChainId,
        key: &SecretKey,
        principal: Option<AccountId>,
        expiry: Option<Expiry>,
        action: Action,
    ) -> Self {
        let body = TransactionBody { signer: key.get_public_key(), principal, expiry, action };
        Self { signature: key.sign_digest(&body.compute_id(chain_id)), body }
    }

    /// Returns whether the signer signed this body for `chain_id`.
    pub fn verify_signature(&self, chain_id: &ChainId) -> bool {
        self.body.signer.verify_digest(&self.body.compute_id(chain_id), &self.signature)
    }
}
