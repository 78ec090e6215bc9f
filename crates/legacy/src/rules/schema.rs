//! The tables that only the ledger reads. Their records are defined beside their rules.

use crate::rules::job_sets::{JobBitmap, PageIndex};
use crate::rules::programs::Upload;
use crate::rules::replays::SegmentRequest;
use crate::rules::review::Challenge;
use crate::rules::scheduler::funds::ReservedJobs;
use crate::rules::scheduler::index::{QueueId, Share, ShareId, WaitStart, WorkerGroup, WorkerRank};
use crate::rules::scheduler::{cursors::QueuePosition, visit::BatchStall};
use crate::rules::stored_state::StoredState;
use crate::rules::timers::TimerGroup;
use crate::rules::traces::RivalTrace;
use crate::rules::v3::games::GameState;
use crate::types::{
    AccountId, Amount, BatchNumber, ClaimIndex, Game, Hash, Height, JobId, Lane, ReplayTarget,
    WorkerId, define_tables, storage,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// The values of which a chain has only one.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct ChainState {
    pub batch_count: BatchNumber,
    /// Fees, penalties and the burned part of slashed bonds.
    pub burned: Amount,
    /// Where the next replay committee starts (D7).
    pub rotation_offset: u64,
    /// What each lane charges per KiB above the minimum fee (B3).
    pub fee_surcharges: [Amount; Lane::ALL.len()],
}

define_tables! {
    ChainStates = 128: () => ChainState;
    /// Incomplete programs by hash and uploader.
    Uploads = 131: (Hash, AccountId) => Upload;
    /// The escrow of an incomplete batch that no job's limit has taken yet.
    UnallocatedLimits = 132: BatchNumber => Amount;
    JobStates = 133: JobId => StoredState;
    /// The standing claims of each trace, oldest first. Version 4 omits the first few of a job.
    TraceClaims = 138: (JobId, Hash, ClaimIndex) => ();
    /// The standing traces other than the leading one, by digest.
    RivalTraces = 139: (JobId, Hash) => RivalTrace;
    /// Their digests, in the order in which they would lead (C4).
    RivalOrder = 140: (JobId, ClaimIndex) => Hash;
    /// The standing claims that were admitted as challenges.
    Challenges = 141: (JobId, ClaimIndex) => Challenge;
    /// Only up to protocol version 3.
    Games = 142: (JobId, Game) => GameState;
    SegmentRequests = 143: (JobId, ReplayTarget) => SegmentRequest;
    /// The workers that are neither suspended nor draining, in the order in which they get leases.
    RankedWorkers = 145: (WorkerGroup, WorkerRank, WorkerId) => ();
    /// The jobs that await a worker, by share and rank.
    JobQueues = 146: (QueueId, PageIndex) => JobBitmap;
    Shares = 147: ShareId => Share;
    /// The default owners that may have queued jobs for a group that serves several.
    WaitingOwners = 148: (WorkerGroup, AccountId) => ();
    /// The groups that are scheduled at a height even if nothing changes.
    PendingGroups = 149: (Height, WorkerGroup) => ();
    /// The jobs that have each deadline.
    Timers = 150: (TimerGroup, PageIndex) => JobBitmap;
    /// The shares that may have queued jobs, of owners other than the default ones.
    PolledShares = 158: ShareId => ();
    /// The last share that the previous block has polled, unless it reached the end.
    PollCursor = 159: () => ShareId;
    /// The height at which each incomplete program is deleted.
    UploadTimers = 160: (Height, Hash, AccountId) => ();
    RunCheckQueues = 162: () => crate::rules::run_checks::RunCheckQueue;
    /// Since version 5, the paid jobs that a newer batch has displaced from their `unnamed` row of
    /// `PaidJobs`. The last part of the key is the complement of the batch, so the newest is first.
    DisplacedPaidJobs = 163: ((AccountId, crate::types::JobFingerprint), u32) => JobId;
    /// By original, the batches whose latest declaration is `RetryOf`.
    BatchRetries = 164: (BatchNumber, BatchNumber) => ();
    /// The event that the batch of a row of `RunChecks` had when the check was queued.
    RunCheckEvents = 165: (AccountId, u64) => crate::rules::run_checks::CheckedEvent;
    /// The height at which a declaration of each batch, or of its original, last changed its event.
    EventChangeHeights = 166: BatchNumber => Height;
    /// Since version 5, the height of the latest release that kept its job's payable height.
    RedundantReleaseHeights = 167: JobId => Height;
    /// By owner and hash of an event, the height and batch of the latest declaration that joined it.
    EventJoins = 169: (AccountId, Hash) => (Height, BatchNumber);
    /// The first height under the rules of protocol version 3, if a block activated them. Only
    /// release 0.3.0 writes it.
    Version3Heights = 200: () => Height;
}

define_tables! {
    /// Before version 4, the height at which each encoding becomes every claimant's task, is abandoned or expires.
    EncodingTimers = 170: (Height, storage::EncodingNumber) => ();
    /// The execution fees that wait for a result to be stored (B4).
    UnpaidFees = 171: JobId => crate::rules::results::UnpaidFee;
    /// The height at which each pending data file is abandoned.
    DataUploadTimers = 172: (Height, Hash) => ();
    /// Under version 3, the height at which the verifiers' delayed uploads are reassigned.
    ReassignmentTimers = 173: (Height, storage::EncodingNumber) => ();
    /// The next job of the sweep that follows the activation of version 3 or 4.
    ResultSweepCursor = 174: () => JobId;
    /// The next deadline of each final job whose result may not be stored yet (R8).
    ResultDeadlines = 175: ((Height, BatchNumber), PageIndex) => JobBitmap;
    /// Since version 5, the first encoding whose retention has not been reviewed (R5).
    RetentionCursor = 176: () => storage::EncodingNumber;
    /// The height of the next review of each earlier encoding.
    RetentionTimers = 177: (Height, storage::EncodingNumber) => ();
    /// Present if a handover has kept something pending in this epoch (R11).
    DeferredTallies = 178: () => ();
    /// Since version 5, by trace of an unsettled job, the claim of the first lease holder on it, if
    /// another lease holder had claimed before (C5).
    RivalExecutions = 179: (JobId, Hash) => ClaimIndex;
}

define_tables! {
    /// The sum of the deposits of each account's workers. These tables exist from version 5 on.
    AccountDeposits = 210: AccountId => Amount;
    /// The bond that a verifier's leases and confirmations leave in its balance, until when, and the
    /// jobs whose bonds its first claims leave too (S8).
    VerifierReserves = 211: AccountId => (Amount, Height, ReservedJobs);
    /// The last job that a share's unfinished walk has passed over (S5).
    ResumePositions = 212: ShareId => QueuePosition;
    BatchStalls = 213: BatchNumber => BatchStall;
    /// The sum of the bonds that a verifier's standing confirmations have not posted (S8).
    Liens = 214: AccountId => u128;
    /// The shares that may have queued jobs. Among equal loads, the earliest start is next (S6).
    ShareWaitStarts = 215: ShareId => WaitStart;
    /// The leases that their watchers' registrations have listed as pending (S8).
    UnfundedLeases = 216: (JobId, WorkerId) => ();
    /// Their part of each share's load.
    UnfundedLoads = 217: ShareId => u64;
    /// The shares whose latest lease was of a job that had expired, and whose bond was missing.
    UnfundedRetries = 218: ShareId => ();
    /// The leases of each watcher that have become late since its latest registration (B3).
    LateLeaseCounts = 219: WorkerId => u32;
    /// The shares with a newly pending challenge, whose next job is one that the verifier can bond.
    FundedPriorities = 220: ShareId => ();
}

define_tables! {
    /// By operator key, what each rule or issuance approval since version 5 approves (V6).
    RuleProposals = 230: crate::types::PublicKey => crate::types::RuleChange;
    IssuanceProposals = 231: crate::types::PublicKey => crate::types::Issuance;
    /// The height of the latest release that allowed a duplicate and kept the job's payable height.
    DuplicateReleaseHeights = 232: JobId => Height;
}
