//! The keys that act for an account, and their votes on payment runs. `journal/account-keys.md` has
//! the reasons.

use crate::{
    AccountId, Action, Amount, BatchNumber, Hash, Height, LogChange, Parameters, PaymentDecision,
    PaymentEntry, PaymentSequence, PublicKey, Refusal, hash_value, validate_range,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

pub const MAX_ACCOUNT_KEY_COUNT: usize = 32;
const DAY_MS: u64 = 86_400_000;

pub(crate) mod tables {
    use super::{
        AccountId, BatchNumber, DailyFees, KeyPolicy, KeyProposal, PaymentSequence, PublicKey,
        RunTally,
    };

    crate::define_tables! {
        /// Absent while an account has [`KeyPolicy::create_initial`].
        KeyPolicies = 110: AccountId => KeyPolicy;
        /// By account and approver, the one proposal that it approves.
        KeyProposals = 111: (AccountId, PublicKey) => KeyProposal;
        /// The votes on the run at this sequence number.
        RunTallies = 112: (BatchNumber, PaymentSequence) => RunTally;
        /// By account and key, the latest day of each key with a fee limit.
        KeyFees = 113: (AccountId, PublicKey) => DailyFees;
        /// By account and worker, the enroller that has authorized it. An admin's workers have no row.
        Enrolments = 114: (AccountId, PublicKey) => PublicKey;
    }
}

wire_types! {
    #[derive(Copy, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    pub enum KeyRole {
        /// Moves funds, authorizes workers and changes keys. It includes the next two roles.
        Admin,
        /// Submits batches, holds payments and records runs.
        Submitter,
        /// Makes the decisions after which a job can be paid, or paid again.
        Reviewer,
        /// Votes on runs and on key policies.
        Approver,
        /// Authorizes executors, which may act only while it has this role.
        Enroller,
    }

    /// Everything that may sign for an account, apart from its workers.
    pub struct KeyPolicy {
        /// A key without a role signs only credentials.
        pub keys: BTreeMap<PublicKey, BTreeSet<KeyRole>>,
        /// The approvers that a run, its cancellation, or a change of the approvers needs. With 0,
        /// runs need no approval and one admin decides the rest.
        pub approval_count: u8,
        /// The fees that each submitter, reviewer or enroller may cause in a day, unless it is an admin. Execution fees go to
        /// executors, so without it a submitter could transfer the balance to an accomplice.
        pub daily_fee_limit: Amount,
    }

    pub struct KeyProposal {
        /// The policy that it changes, so that it cannot undo a later revocation. Without one it
        /// replaces any policy, so that a stolen admin key cannot keep it stale.
        pub previous_digest: Option<Hash>,
        pub policy: KeyPolicy,
    }

    /// The fees of one key in the day that starts at a multiple of a day's blocks.
    #[derive(Copy, Default)]
    pub struct DailyFees {
        pub start_height: Height,
        pub amount: Amount,
    }

    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum RunVerdict { Approve, Cancel }

    /// Replaces the signer's earlier vote on the run.
    #[derive(Copy)]
    pub struct RunVote {
        pub batch: BatchNumber,
        pub run_sequence: PaymentSequence,
        /// [`crate::PaymentRun::compute_digest`]
        pub digest: Hash,
        pub verdict: RunVerdict,
    }

    #[derive(Default)]
    pub struct RunTally {
        /// The latest one that has had enough votes.
        pub verdict: Option<RunVerdict>,
        /// Those since that verdict.
        pub votes: BTreeMap<PublicKey, RunVerdict>,
    }

    #[derive(thiserror::Error)]
    #[serde(rename_all = "snake_case")]
    pub enum KeyRefusal {
        #[error("key {signer} does not have the role {role} in this account")]
        MissingRole { signer: PublicKey, role: KeyRole },
        #[error("the account's keys have changed since this change was derived from them")]
        StalePolicy,
        #[error("a change of the approvers or of approval_count needs {0} approvers")]
        ApprovalsRequired(u8),
        #[error("an account needs a key with the role admin")]
        NoAdmin,
        #[error("approval_count is {approval_count}, but only {approver_count} key(s) have the role approver")]
        TooFewApprovers { approval_count: u8, approver_count: u8 },
        #[error("the key's fees of this day would be {total}, above the account's daily_fee_limit of {limit}")]
        FeeLimit { total: Amount, limit: Amount },
        #[error("an account that submits or verifies batches cannot enrol workers; use a separate bond account")]
        NotBondAccount,
        #[error("an enrolled key can only be an executor, and cannot claim for a verifier")]
        EnrolledWatcher,
    }
}

/// Who may sign an action for an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Authority {
    /// The account's own key, whatever its [`KeyPolicy`]: the validator set decides about that key.
    Validator,
    /// An authorized worker key, or the account's own key while that is an admin.
    Worker,
    /// An admin, or a key with one of these roles.
    Roles(&'static [KeyRole]),
    /// A key with [`KeyPolicy::get_voter_role`].
    Voter,
}

impl Action {
    pub fn get_authority(&self) -> Authority {
        use KeyRole::{Admin, Approver, Enroller, Reviewer, Submitter};
        match self {
            // A worker's false claim loses the account's bond to its challenger.
            Self::Transfer { .. }
            | Self::NamedTransfer { .. }
            | Self::AuthorizeWorker { .. }
            | Self::AuthorizeSubmitter { .. }
            | Self::SetKeys { .. } => Authority::Roles(&[Admin]),
            Self::EnrolWorker { .. } => Authority::Roles(&[Enroller]),
            Self::UploadProgram { .. }
            | Self::RegisterData(_)
            | Self::CreateBatch(_)
            | Self::CreateRatedBatch { .. }
            | Self::AddJobs { .. }
            | Self::AllowLateClose { .. } => Authority::Roles(&[Submitter]),
            // Withdrawing a correction makes its original payable.
            Self::CancelBatch { .. } | Self::AbortJobs { .. } => Authority::Roles(&[Reviewer]),
            Self::Payment(action) => Authority::Roles(match &action.change {
                LogChange::StartRun { .. }
                | LogChange::AddChunk { .. }
                | LogChange::Append(PaymentEntry::RunAccounts { .. }) => &[Submitter],
                // The ledger admits a submitter's declaration only as the first entry of its batch.
                LogChange::Append(
                    PaymentEntry::Decision { decision: PaymentDecision::Hold, .. }
                    | PaymentEntry::Declaration { .. },
                ) => &[Submitter, Reviewer],
                _ => &[Reviewer],
            }),
            Self::Barrier => Authority::Roles(&[Submitter, Reviewer, Approver]),
            Self::ApproveKeys(_) | Self::VoteOnRun(_) => Authority::Voter,
            Self::RegisterWorker(_)
            | Self::ReturnLeases { .. }
            | Self::ReleaseSlots { .. }
            | Self::Claim { .. }
            | Self::ClaimJobs { .. }
            | Self::ExtendWindow { .. }
            | Self::Refute(_) => Authority::Worker,
            Self::Attest(_)
            | Self::ApproveValidators { .. }
            | Self::ActivateProtocol { .. }
            | Self::ApproveRules(_)
            | Self::ApproveIssuance(_)
            | Self::Watermark(_)
            | Self::AcknowledgeShards { .. }
            | Self::WithdrawAcknowledgements(_)
            | Self::AttestEncodings { .. }
            | Self::ConfirmHandover { .. }
            | Self::WaiveHandover { .. } => Authority::Validator,
        }
    }
}

impl KeyPolicy {
    /// Returns the policy of an account that has never changed its keys.
    pub fn create_initial(account: AccountId) -> Self {
        Self {
            keys: [(account, [KeyRole::Admin].into())].into(),
            approval_count: 0,
            daily_fee_limit: Amount::ZERO,
        }
    }

    pub fn compute_digest(&self) -> Hash {
        hash_value("key policy", self)
    }

    pub fn has_role(&self, key: &PublicKey, role: KeyRole) -> bool {
        self.keys.get(key).is_some_and(|roles| roles.contains(&role))
    }

    /// Refuses a `signer` that is no admin and has none of `roles`.
    pub fn validate_roles(&self, signer: PublicKey, roles: &[KeyRole]) -> Result<(), Refusal> {
        if roles.iter().chain(&[KeyRole::Admin]).any(|&role| self.has_role(&signer, role)) {
            return Ok(());
        }
        Err(KeyRefusal::MissingRole { signer, role: roles[0] }.into())
    }

    /// Returns whether `daily_fee_limit` applies to `key`.
    pub fn limits_fees(&self, key: &PublicKey) -> bool {
        let roles = [KeyRole::Submitter, KeyRole::Reviewer, KeyRole::Enroller];
        roles.into_iter().any(|role| self.has_role(key, role))
            && !self.has_role(key, KeyRole::Admin)
    }

    pub fn list_keys(&self, role: KeyRole) -> impl Iterator<Item = PublicKey> {
        self.keys.keys().copied().filter(move |key| self.has_role(key, role))
    }

    pub fn get_voter_role(&self) -> KeyRole {
        if self.approval_count == 0 { KeyRole::Admin } else { KeyRole::Approver }
    }

    pub fn validate_voter(&self, signer: PublicKey) -> Result<(), Refusal> {
        let role = self.get_voter_role();
        if self.has_role(&signer, role) {
            return Ok(());
        }
        Err(KeyRefusal::MissingRole { signer, role }.into())
    }

    /// Returns the number of keys with [`Self::get_voter_role`] that decide a vote.
    pub fn get_quorum_count(&self) -> usize {
        self.approval_count.max(1).into()
    }

    /// Returns whether one admin may replace this policy with `successor`.
    pub fn allows_admin_change(&self, successor: &Self) -> bool {
        self.approval_count == 0
            || (self.approval_count == successor.approval_count
                && self.list_keys(KeyRole::Approver).eq(successor.list_keys(KeyRole::Approver)))
    }

    /// Refuses a policy under which funds or runs would be stuck.
    pub fn validate(&self) -> Result<(), Refusal> {
        let max_count = MAX_ACCOUNT_KEY_COUNT as u64;
        validate_range("the number of keys", self.keys.len() as u64, 0..=max_count)?;
        self.keys.keys().try_for_each(PublicKey::validate_order)?;
        self.list_keys(KeyRole::Admin).next().ok_or(KeyRefusal::NoAdmin)?;
        let (approval_count, approver_count) =
            (self.approval_count, self.list_keys(KeyRole::Approver).count() as u8);
        if approver_count < approval_count {
            return Err(KeyRefusal::TooFewApprovers { approval_count, approver_count }.into());
        }
        Ok(())
    }
}

impl KeyProposal {
    pub fn compute_digest(&self) -> Hash {
        hash_value("key proposal", self)
    }

    pub fn is_stale(&self, current: &KeyPolicy) -> bool {
        self.previous_digest.is_some_and(|digest| digest != current.compute_digest())
    }
}

impl DailyFees {
    /// Returns these fees with `amount` more at `height`, which may be in a later day.
    pub fn add_amount(self, parameters: &Parameters, height: Height, amount: Amount) -> Self {
        let day_blocks = (DAY_MS / parameters.block_interval_ms.max(1)).max(1);
        let start_height = height - height % day_blocks;
        let earlier = if start_height == self.start_height { self.amount.0 } else { 0 };
        Self { start_height, amount: Amount(earlier.saturating_add(amount.0)) }
    }

    pub fn validate_limit(self, policy: &KeyPolicy) -> Result<(), Refusal> {
        let (total, limit) = (self.amount, policy.daily_fee_limit);
        if total > limit { Err(KeyRefusal::FeeLimit { total, limit }.into()) } else { Ok(()) }
    }
}

impl fmt::Display for KeyRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        serde::Serialize::serialize(self, formatter)
    }
}

impl From<KeyRefusal> for Refusal {
    fn from(refusal: KeyRefusal) -> Self {
        Self::Key(refusal)
    }
}
