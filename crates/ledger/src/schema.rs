//! The tables that only the ledger reads. Their records are defined beside their rules.

use crate::job::JobState;
use crate::job_sets::{JobBitmap, PageIndex};
use crate::packed::Packed;
use crate::programs::Upload;
use crate::replays::SegmentRequest;
use crate::review::Challenge;
use crate::scheduler::exclusions::Exclusion;
use crate::scheduler::queues::{QueueId, Share};
use crate::scheduler::ranks::{ShareLoad, WorkerGroup, WorkerRank};
use crate::scheduler::reputation::{Reputation, ReputationId};
use crate::scheduler::{ShareId, matching::Tier};
use crate::timers::TimerGroup;
use crate::traces::RivalTrace;
use crate::verifier_bonds::VerifierKey;

pub use gerdt_types::tables::{ChainState, ChainStates};
use gerdt_types::{
    AccountId, Amount, BatchNumber, ClaimIndex, Hash, Height, JobId, ReplayTarget, WorkerId,
    define_tables, storage,
};

define_tables! {
    /// Incomplete programs by hash and uploader.
    Uploads = 131: (Hash, AccountId) => Upload;
    /// The escrow of an incomplete batch that no job's limit has taken yet.
    UnallocatedLimits = 132: BatchNumber => Amount;
    JobStates = 133: JobId => Packed<JobState>;
    /// The traces that have stopped standing, each with the segment in which a certificate refuted it.
    FallenTraces = 24: (JobId, Hash) => Option<u32>;
    /// The jobs with an open claim that the bond of a verifier's key backs (W1).
    VerifierClaims = 25: ((AccountId, WorkerId, BatchNumber), PageIndex) => JobBitmap;
    /// The jobs that a verifier's key has executed and may not claim yet. Its bond stays for them (W4).
    ExecutedLeases = 239: ((AccountId, WorkerId, BatchNumber), PageIndex) => JobBitmap;
    /// The barred keys whose void claims may not all be removed yet (W3).
    BarredKeys = 26: VerifierKey => ();
    /// The standing claims of each trace, oldest first. It omits the first few of a job.
    TraceClaims = 138: (JobId, Hash, ClaimIndex) => ();
    /// The standing traces other than the leading one, by digest.
    RivalTraces = 139: (JobId, Hash) => RivalTrace;
    /// Their digests, in the order in which they would lead (C4).
    RivalOrder = 140: (JobId, ClaimIndex) => Hash;
    /// The standing claims that were admitted as challenges.
    Challenges = 141: (JobId, ClaimIndex) => Challenge;
    SegmentRequests = 143: (JobId, ReplayTarget) => SegmentRequest;
    /// The workers that are not suspended, excluded or draining, in the order in which they get leases.
    RankedWorkers = 145: (WorkerGroup, WorkerRank, WorkerId) => ();
    /// The jobs that await a worker, by share and rank.
    JobQueues = 146: (QueueId, PageIndex) => JobBitmap;
    /// The shares that may have queued jobs.
    Shares = 93: (Tier, ShareId) => Share;
    /// The last share of each tier that the previous block has visited, unless it reached the end.
    ShareCursors = 94: Tier => ShareId;
    ShareLoads = 96: ShareId => ShareLoad;
    Reputations = 95: ReputationId => Reputation;
    Exclusions = 97: WorkerId => Exclusion;
    /// When each excluded key is visited next, and the first job whose lease that visit returns (L5).
    ExclusionTimers = 98: (Height, WorkerId) => JobId;
    /// The jobs that have each deadline.
    Timers = 150: (TimerGroup, PageIndex) => JobBitmap;
    /// The height at which each incomplete program is deleted.
    UploadTimers = 160: (Height, Hash, AccountId) => ();
}

define_tables! {
    /// The removed void claims of each job (W5). It omits the first few claims of a job.
    VoidClaims = 100: (JobId, ClaimIndex) => ();
    /// The void claim whose key's bond pays for the running replay of each job.
    FundedReplays = 101: JobId => ClaimIndex;
    ReplayCharges = 102: VerifierKey => crate::void_challenges::ReplayCharge;
    /// By share of the executors, and by the rank of a class and priority (S5).
    RankWaits = 103: (ShareId, u8) => crate::scheduler::unserved::RankWait;
    /// By worker and owner, the newest leases that lend their cores (L6).
    LendingLeases = 104: (WorkerId, AccountId) => crate::scheduler::loans::LendingHeights;
    /// By share of the executors, while more of them hold leases than one search reads (S5).
    ExecutorScans = 106: ShareId => crate::scheduler::unserved::ExecutorScan;
    /// The bond that has returned to each key's account, until that key registers again (W1).
    ReleasedBonds = 107: VerifierKey => Amount;
    /// The latest height at which each account has registered a watcher with slots (C12).
    WatcherHeights = 108: AccountId => Height;
    /// The batches that have just reached their last jobs, whose games are not shortened yet (D8).
    EndingBatches = 115: BatchNumber => ();
    /// By untrusted account, the jobs that it has executed and that wait for a verifier's lease (S8).
    UncheckedClaims = 116: ((AccountId, BatchNumber), PageIndex) => JobBitmap;
    /// The convicted or challenged accounts whose rows of that table are not all moved yet (S8).
    ConvictedAccounts = 118: AccountId => ();
    /// The excluded executors that are not suspended or draining (L5).
    ExcludedWorkers = 99: (WorkerGroup, WorkerId) => ();
}

define_tables! {
    /// The execution fees that wait for a result to be stored (B4).
    UnpaidFees = 171: JobId => crate::results::UnpaidFee;
    /// The next deadline of each final job whose result may not be stored yet (R8).
    ResultDeadlines = 175: ((Height, BatchNumber), PageIndex) => JobBitmap;
    /// The first encoding whose retention has not been reviewed (R5).
    RetentionCursor = 176: () => storage::EncodingNumber;
    /// The height of the next review of each earlier encoding, and the deadline of each pending pack or index.
    RetentionTimers = 177: (Height, storage::EncodingNumber) => ();
    /// Present if a handover has kept something pending in this epoch (R11).
    DeferredTallies = 178: () => ();
    /// By trace of an unsettled job, the executor's challenge that has introduced it (C5).
    RivalExecutions = 179: (JobId, Hash) => ClaimIndex;
}

define_tables! {
    /// The key at which the current pass over the archived tables continues (A2).
    SealingCursor = 187: () => Vec<u8>;
    /// The first job whose deadlines the grace period has not postponed yet (U6).
    GraceCursor = 238: () => JobId;
    /// The first program from before an upgrade that may lack the commitment of the latest machine.
    ProgramCursor = 240: () => Hash;
}

define_tables! {
    /// By operator key, what each rule or issuance approval approves (V6).
    RuleProposals = 230: gerdt_types::PublicKey => gerdt_types::RuleChange;
    IssuanceProposals = 231: gerdt_types::PublicKey => gerdt_types::Issuance;
}

define_tables! {
    /// The number of each worker's upload tasks.
    UploadCounts = 64: WorkerId => u32;
    /// The uploads that wait because their worker has the most upload tasks (R3).
    QueuedUploads = 65: (WorkerId, gerdt_types::storage::EncodingNumber) => JobId;
}
