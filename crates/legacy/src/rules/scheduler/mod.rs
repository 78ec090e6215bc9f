//! Which worker runs which job (S1-S9).
//!
//! A job is run once by each *pool*: the executors, and each verifier's watchers. The jobs of one
//! owner in one pool form a *share*, which has its own queue. This module holds the records;
//! [`leases`] follows a lease from its start to its end, [`matching`] assigns new ones in a
//! [`visit`] of each share, and [`index`] keeps the rows that make an assignment cost a constant
//! number of row operations.

mod candidates;
pub mod cursors;
pub mod funds;
pub mod index;
mod leases;
pub mod matching;
pub mod overruns;
mod pending;
pub mod visit;

use crate::rules::job::JobEntry;
use crate::rules::stored_state::RecordProgress;
use crate::types::{AccountId, Amount, ClaimIndex, Height, Lease, WorkerId};
use borsh::{BorshDeserialize, BorshSerialize};

/// The workers that run a job once between them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Pool {
    Executors,
    Watchers(AccountId),
}

/// One pool's execution of one job.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub pool: Pool,
    pub stage: RunStage,
    /// The expired leases of live workers. Each doubles the time until the next one expires.
    pub expiry_count: u8,
    /// The claim of the verifier, or the first claim of a lease holder.
    pub claim: Option<ClaimIndex>,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum RunStage {
    Idle,
    Queued,
    Assigned(Assignment),
}

/// The lease of an executor or watcher that is on time.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Assignment {
    pub worker: WorkerId,
    pub height: Height,
    /// The height at which it becomes late (S3). Under version 3 it expires then.
    pub deadline_height: Height,
    pub occupies_slot: bool,
}

/// A lease that continues until it expires, while its job is also leased to another worker (S4).
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LateLease {
    pub run_index: u8,
    pub lease: Lease,
    pub reserved_bond: Amount,
}

/// What the scheduler keeps for each job beside its runs.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Schedule {
    pub owner: AccountId,
    pub machine_version: u32,
    /// A copy that spares the settlement a read of the job's specification.
    pub limit: Amount,
    /// The declared time (C9).
    pub run_ms: u64,
    /// Whether any pool has leased the job (C6).
    pub was_leased: bool,
    /// What the account of the executor whose lease is on time has locked for its claim.
    pub reserved_bond: Amount,
    pub late_leases: Vec<LateLease>,
    /// The executors' leases that became late or were declined.
    pub failed_lease_count: u8,
    /// Whether the job waits at the back of its queue, because no executor can take it (S5).
    pub is_unserved: bool,
    /// Whether version 3 counted one executor's claim as a verifier's too.
    pub is_self_verified: bool,
    pub progress: RecordProgress,
}

/// A last field that version 3 did not store. Without a value it encodes as no bytes.
#[derive(Clone, PartialEq)]
pub struct Appended<T>(pub Option<T>);

impl<T: BorshSerialize> BorshSerialize for Appended<T> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.0.as_ref().map_or(Ok(()), |_| self.0.serialize(writer))
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Appended<T> {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let has_value = reader.read(&mut [0])? == 1;
        has_value.then(|| T::deserialize_reader(reader)).transpose().map(Self)
    }
}

impl Run {
    pub fn new(pool: Pool) -> Self {
        Self { pool, stage: RunStage::Queued, expiry_count: 0, claim: None }
    }
}

impl RunStage {
    pub fn get_worker(self) -> Option<WorkerId> {
        match self {
            Self::Assigned(assignment) => Some(assignment.worker),
            _ => None,
        }
    }

    pub fn get_slot_owner(self) -> Option<WorkerId> {
        match self {
            Self::Assigned(Assignment { worker, occupies_slot: true, .. }) => Some(worker),
            _ => None,
        }
    }
}

impl Schedule {
    pub fn new(owner: AccountId, machine_version: u32, limit: Amount, run_ms: u64) -> Self {
        Self {
            owner,
            machine_version,
            limit,
            run_ms,
            was_leased: false,
            reserved_bond: Amount::ZERO,
            late_leases: Vec::new(),
            failed_lease_count: 0,
            is_unserved: false,
            is_self_verified: false,
            progress: RecordProgress::default(),
        }
    }
}

impl JobEntry {
    /// Queues the runs that the job needs and ends those that can no longer claim. A job with no
    /// standing trace is leased again (C7). The runs of a settled job follow R8 instead.
    pub fn update_runs(&mut self) {
        if self.record.has_ended() {
            return;
        }
        let is_open = !self.state.is_window_closed();
        let has_leader = self.state.leader.is_some();
        let keeps_superseded_lease = self.state.schedule.0.is_none();
        for run in &mut self.state.runs {
            let is_needed = match run.pool {
                Pool::Executors => !has_leader,
                Pool::Watchers(_) => run.claim.is_none(),
            };
            let keeps_lease =
                is_open && run.claim.is_none() && (is_needed || keeps_superseded_lease);
            run.stage = match run.stage {
                RunStage::Assigned(_) if keeps_lease => run.stage,
                _ if is_open && is_needed => RunStage::Queued,
                _ => RunStage::Idle,
            };
        }
    }
}
