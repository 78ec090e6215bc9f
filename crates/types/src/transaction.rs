//! Signed transactions.
//!
//! There are no nonces, because a nonce would make a move wait for its sender's transactions in
//! other lanes. An action that the state admits only once needs no other replay protection. Any
//! other action carries an expiry height, and its receipt rejects a second copy until then.

use crate::storage::ShardCommitment;
use crate::{
    AccountId, Amount, BatchNumber, BatchSpec, ChainId, Hash, Height, JobId, JobSpec, PublicKey,
    Refusal, ReplayStatement, RuleChange, SecretKey, Signature, Trace, ValidatorSet, Watermark,
    WorkerId, compute_signing_digest, game,
};

use std::collections::BTreeMap;

wire_types! {
    /// A trace in full, or the digest of one that is on the ledger (C4).
    #[serde(rename_all = "snake_case")]
    pub enum TraceReference {
        Full(Box<Trace>),
        Digest(Hash),
    }

    /// One claim of [`Action::ClaimJobs`], with the fields of [`Action::Claim`].
    pub struct ClaimMember {
        pub job: JobId,
        pub trace: TraceReference,
        pub shards: Option<ShardCommitment>,
    }

    /// What a transaction asks the ledger to do. A tag is signed, so none is ever reused.
    #[serde(rename_all = "snake_case")]
    #[borsh(use_discriminant = true)]
    #[repr(u8)]
    pub enum Action {
        Transfer { recipient: AccountId, amount: Amount } = 0,
        /// Grants or revokes the right of `worker` to register, claim and move for the account.
        AuthorizeWorker { worker: WorkerId, is_authorized: bool } = 1,
        /// Stores one chunk of an ELF file. The last chunk completes the program if all others are stored.
        UploadProgram {
            program: Hash,
            chunk_index: u32,
            chunk_count: u32,
            #[serde(with = "hex")]
            #[schemars(with = "gerdt_vm::HexSchema")]
            bytes: Vec<u8>,
        } = 3,
        /// Creates a batch and escrows its total limit.
        CreateBatch(BatchSpec) = 4,
        /// Adds consecutive rows to the account's batch. Row ranges may arrive in any order.
        AddJobs {
            batch: BatchNumber,
            first_index: u32,
            #[borsh(
                serialize_with = "crate::job_list::write_jobs",
                deserialize_with = "crate::job_list::read_jobs"
            )]
            jobs: Vec<JobSpec>,
        } = 5,
        /// Frees the slots of jobs that a watcher has executed but may not claim yet (C5). It is
        /// valid if it applies to the first job.
        ReleaseSlots { jobs: Vec<JobId> } = 6,
        /// `shards` entitles a lease holder or verifier to store the result (R1). On a settled
        /// job, only the watcher that leases it may claim, and only `shards` takes effect (R8).
        Claim { job: JobId, trace: TraceReference, shards: Option<ShardCommitment> } = 7,
        /// A validator's signature on the result of a replay (D5, D6).
        Attest(ReplayStatement) = 11,
        /// Grants or revokes the right of `submitter` to name the account as a verifier.
        AuthorizeSubmitter { submitter: AccountId, is_authorized: bool } = 15,
        /// A validator's approval of the successor of the set at `set_index`. It replaces the
        /// signer's earlier approval; naming the current set withdraws that (V1).
        ApproveValidators { set_index: u32, validators: ValidatorSet } = 18,
        /// A transfer that the ledger applies once per sender and `name`.
        NamedTransfer { name: String, recipient: AccountId, amount: Amount } = 19,
        /// Truncates an incomplete batch to the jobs that it has, and returns the rest of its
        /// escrow (B5).
        CancelBatch { batch: BatchNumber } = 20,
        /// Makes the blocks after this one follow `version`. Only a block's proposer can add it,
        /// and the quorum that votes for the block authorizes it (U2).
        ActivateProtocol { version: u32 } = 21,
        /// Like `CreateBatch`, and declares the rates of its programs in steps per second (C9). A
        /// retry is a duplicate whatever its rates.
        CreateRatedBatch { spec: BatchSpec, rates: BTreeMap<Hash, u64> } = 23,
        /// Aborts those of these jobs of the account's batch that have no claim (S7).
        AbortJobs { batch: BatchNumber, first_index: u32, job_count: u32 } = 25,
        /// A validator's approval of a change. It replaces the signer's earlier approval (V5).
        ApproveRules(Box<RuleChange>) = 41,
        /// Lets the account's batch admit jobs that a rule change has made close after over a day (C6).
        AllowLateClose { batch: BatchNumber } = 40,
        /// A validator approves new money, in place of its earlier approval (B6).
        ApproveIssuance(crate::Issuance) = 27,
        /// Lets deadlines expire (T4).
        Watermark(Watermark) = 28,
        /// Ends a game: the claim that signed the assertion is eliminated (D3).
        Refute(Box<game::Refutation>) = 29,
        /// Pays to move the deadline of a claimed job's window, while that is still
        /// `deadline_height` (C10).
        ExtendWindow { job: JobId, deadline_height: Height } = 30,
        /// A validator has synced its shards of these encodings, by group index and bitmap (R2).
        /// `generation` is its number of withdrawals (R13).
        AcknowledgeShards { generation: u64, groups: Vec<(u64, u64)> } = 70,
        WithdrawAcknowledgements(crate::storage::Withdrawal) = 72,
        /// A validator has decoded these encodings and encoded them again (R12).
        AttestEncodings { group_index: u64, valid_bits: u64, invalid_bits: u64 } = 73,
        /// Pays for packs or indexes of shared data, whose shards validators then accept.
        RegisterData(Vec<crate::data::DataEncoding>) = 110,
        /// A validator holds its part of everything that was stored up to `height` (R11).
        ConfirmHandover { height: Height } = 33,
        /// A validator's standing approval of the set with `digest` needs no handover (R11).
        WaiveHandover { digest: Hash } = 34,
        /// Registers the signer as a worker, or renews its registration.
        RegisterWorker(crate::Registration) = 50,
        /// Gives up the leases of `jobs` that the signer had at `observed_height`. It is valid if it
        /// applies to the first job.
        ReturnLeases { jobs: Vec<JobId>, observed_height: Height } = 51,
        /// Makes each of these claims that is valid, free and of the claim lane (C11). They are in
        /// ascending order of their jobs.
        ClaimJobs { members: Vec<ClaimMember> } = 120,
        /// Changes the payment log of the account.
        Payment(Box<crate::PaymentAction>) = 60,
        /// Changes nothing. A state that has its receipt has every write that was final before it.
        Barrier = 85,
        /// An admin replaces the account's policy, whose digest is `previous_digest`.
        SetKeys { previous_digest: Hash, policy: crate::KeyPolicy } = 86,
        /// Approves the account's next policy, in place of the signer's earlier proposal.
        ApproveKeys(crate::KeyProposal) = 87,
        VoteOnRun(crate::RunVote) = 88,
        /// Authorizes `worker` as an executor, for as long as the signer may enrol.
        EnrolWorker { worker: WorkerId } = 89,
    }

    /// The signed part of a transaction.
    pub struct TransactionBody {
        pub signer: PublicKey,
        /// The account that the key acts for. Absent when the signer acts for itself.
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
    /// Returns whether a second copy of this action can do no harm, so that it needs no expiry.
    pub fn is_idempotent(&self) -> bool {
        self.concerns_jobs()
            || self.is_acknowledgement()
            || matches!(
                self,
                Self::ReleaseSlots { .. } | Self::ReturnLeases { .. } | Self::Watermark(_)
            )
    }

    /// Returns whether this is a validator's statement about stored or missing bytes.
    pub fn is_acknowledgement(&self) -> bool {
        matches!(
            self,
            Self::AcknowledgeShards { .. }
                | Self::WithdrawAcknowledgements(_)
                | Self::AttestEncodings { .. }
                | Self::ConfirmHandover { .. }
        )
    }

    /// Returns whether this is a claim or an extension, which only an open window admits.
    pub fn needs_open_window(&self) -> bool {
        matches!(self, Self::Claim { .. } | Self::ExtendWindow { .. })
    }

    /// Returns whether this is a claim, a group of claims, an extension, a move or an attestation.
    pub fn concerns_jobs(&self) -> bool {
        self.get_job().is_some() || matches!(self, Self::ClaimJobs { .. })
    }

    /// Returns the members of a group of claims. Any other action has none.
    pub fn get_members(&self) -> &[ClaimMember] {
        if let Self::ClaimJobs { members } = self { members } else { &[] }
    }

    /// Returns the job of a claim, extension, move or attestation.
    pub fn get_job(&self) -> Option<JobId> {
        match self {
            Self::Claim { job, .. }
            | Self::ExtendWindow { job, .. }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::verify_signatures;

    #[test]
    fn signature_binds_chain_and_body() {
        let (chain_id, key) = (Hash([1; 32]), SecretKey::from_seed([2; 32]));
        let action = Action::Transfer { recipient: PublicKey([3; 32]), amount: Amount(5) };
        let transaction = Transaction::sign(&chain_id, &key, None, None, action);
        let mut altered = transaction.clone();
        altered.body.principal = Some(PublicKey([4; 32]));
        for (candidate, chain_id, expected) in [
            (&transaction, chain_id, true),
            (&transaction, Hash([9; 32]), false),
            (&altered, chain_id, false),
        ] {
            assert_eq!(candidate.verify_signature(&chain_id), expected);
            let item =
                (candidate.body.signer, candidate.body.compute_id(&chain_id), candidate.signature);
            assert_eq!(verify_signatures([item]), expected);
        }
    }
}
