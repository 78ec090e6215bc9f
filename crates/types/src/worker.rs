//! Accounts, their workers, and the tasks that the ledger assigns to workers.

use crate::{AccountId, Amount, BatchNumber, ClaimIndex, Hash, Height};
use std::collections::{BTreeMap, BTreeSet};

wire_types! {
    /// The funds of one account.
    #[derive(Default)]
    pub struct Account {
        /// Funds available for bonds, fees and escrow.
        pub balance: Amount,
        /// Funds locked in standing claims and executors' leases.
        pub bonded: Amount,
        /// Lifetime total of bonds lost with eliminated claims (B1).
        pub slashed: Amount,
        /// Lifetime total of penalties for expired leases. No current rule adds to it.
        pub penalties: Amount,
        /// Lifetime total of transaction fees (B3).
        pub fees_paid: Amount,
        /// Lifetime total of execution fees and shares of slashed bonds (B2, B4).
        pub earnings: Amount,
    }

    /// The queue from which a worker receives jobs.
    #[derive(Copy, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    pub enum Role {
        /// Receives the jobs of the owners that it serves, with the right to the first claim.
        Executor,
        /// Receives the jobs of the batches that name its account as a verifier.
        Watcher,
    }

    /// What a worker offers to the scheduler.
    pub struct Registration {
        pub role: Role,
        /// The leases that it holds at a time, besides late ones (L4). With zero it gets no new ones.
        pub slot_count: u32,
        /// The jobs that it executes at a time. The other slots hold prefetched leases.
        pub core_count: u32,
        pub machine_version: u32,
        /// The owners that an executor serves. With none it serves the default owners.
        pub owners: BTreeSet<AccountId>,
        /// By batch, the measured CPU time minus the declared time of the jobs that it has executed
        /// since it last reported them. It affects only how owners share this worker.
        pub corrections_ms: BTreeMap<BatchNumber, i64>,
    }

    /// A registered executor or watcher process.
    pub struct Worker {
        pub account: AccountId,
        pub role: Role,
        pub slot_count: u32,
        pub used_slot_count: u32,
        /// The jobs that the worker executes at a time.
        pub core_count: u32,
        /// The expected steps of the jobs in its used slots.
        pub backlog_steps: u64,
        /// The height of its latest lease or registration.
        pub last_lease_height: Height,
        pub registration_height: Height,
        /// Set when it is late and silent, returns a lease, or has a claim eliminated. It then gets
        /// no new lease until it registers again.
        pub is_suspended: bool,
        /// Whether several owners competed for its latest lease, so that its corrections matter.
        pub is_shared: bool,
    }

    /// One owner's use of one worker.
    #[derive(Copy, Default)]
    pub struct OwnerLoad {
        /// Its leases that occupy a slot.
        pub lease_count: u32,
        /// Those of them that are late.
        pub late_count: u32,
        /// How much more of the worker's time it has had than the waiting owner with the least.
        pub lead_ms: u64,
    }

    /// What the scheduler keeps for each worker beside its [`Worker`] row.
    #[derive(Default)]
    pub struct WorkerState {
        pub machine_version: u32,
        /// The owners that an executor lists (S6).
        pub owners: BTreeSet<AccountId>,
        /// The declared time of the jobs in its used slots.
        pub backlog_ms: u64,
        /// The late leases in its used slots, and their part of `backlog_ms`.
        pub late_count: u32,
        pub late_backlog_ms: u64,
        /// The height times the block interval at which the late lease on its only core has had as much
        /// time as the leases that have borrowed it (L4).
        pub loan_end_ms: u64,
        /// How far its prefetch window has grown beyond the minimum, summed over its cores (S2).
        pub extra_prefetch_ms: u64,
        /// The height of an executor's latest claim, or of any sign of life of a watcher.
        pub answer_height: Height,
        /// Whether an executor has had a late lease or an eliminated claim since its last claim on time (S4).
        pub has_failed: bool,
        /// Whether it gets no lease, because a claim of it was eliminated (L5). A registration does not clear it.
        pub is_excluded: bool,
        /// Whether a lease has ended since its latest registration.
        pub has_ended_lease: bool,
        pub owner_loads: BTreeMap<AccountId, OwnerLoad>,
    }

    /// Distinguishes the tasks that one worker has on one job.
    #[derive(Copy, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    pub enum TaskKey {
        Execute,

        SupplyState { segment_index: u32 },
        Store,
        Play { claim: ClaimIndex, opponent: ClaimIndex },
    }

    /// Something that the ledger awaits from a worker. The row is deleted once it is done or
    /// no longer needed, so a worker resumes from its rows alone.
    #[serde(rename_all = "snake_case")]
    pub enum Task {
        /// Execute the job, and claim it once `is_claimable` (C5).
        Execute {
            assigned_height: Height,
            /// After this height the job is also leased to another worker.
            late_height: Height,
            declared_ms: u64,
            is_claimable: bool,
            /// Cleared by [`crate::Action::ReleaseSlots`].
            occupies_slot: bool,
            /// A claim may name this trace by its digest (C4).
            leading_trace: Option<Hash>,
        },
        /// Send the state that starts the segment to its replay committee (D5).
        SupplyState { claim: ClaimIndex, segment_index: u32, start_hash: Hash },
        /// Upload the result as the encoding with this number (R3).
        Store { number: crate::storage::EncodingNumber },
        /// Play this game through relays (D2). It is a row of [`crate::tables::GameTasks`].
        Play(crate::game::Pairing),
    }
}

/// Returns the cores that a worker's late leases keep: half of those that they use, and at most half of
/// all (L4).
pub fn count_kept_cores(late_count: u32, core_count: u32) -> u32 {
    late_count.div_ceil(2).min(core_count / 2)
}

impl Registration {
    /// Returns a registration without listed owners or corrections.
    pub fn new(role: Role, slot_count: u32, core_count: u32, machine_version: u32) -> Self {
        let (owners, corrections_ms) = Default::default();
        Self { role, slot_count, core_count, machine_version, owners, corrections_ms }
    }
}
