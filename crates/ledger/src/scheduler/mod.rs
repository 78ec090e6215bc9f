//! Which worker runs which job.
//!
//! A job is run once by each *pool*: the executors, and each verifier's watchers. The jobs of one
//! owner in one pool form a *share*, which has its own queue. This module holds a job's records,
//! [`leases`] follows a lease from its start to its end, and [`matching`] grants new ones.

pub mod actions;
pub mod check_order;
pub mod exclusions;
mod leases;
pub mod loans;
pub mod matching;
pub mod queues;
pub mod ranks;
pub mod reputation;
mod search;
pub mod unserved;

use borsh::{BorshDeserialize, BorshSerialize};
use check_order::CheckOrder;
use gerdt_types::tables::KeyPart;
use gerdt_types::{AccountId, Height, Lease, WorkerId};

/// The index of the executors' run. The verifiers' runs follow in the batch's order.
pub const EXECUTOR_RUN: usize = 0;

/// The workers that run a job once between them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Pool {
    Executors,
    Watchers(AccountId),
}

/// The jobs of one owner in one pool.
pub type ShareId = (Pool, AccountId);

/// All that the scheduler keeps for one job.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Schedule {
    pub owner: AccountId,
    pub declared_ms: u64,
    pub priority: u8,
    pub runs: Vec<Run>,
    /// Whether any account may claim, and not only a lease holder.
    pub is_claimable: bool,
    /// Whether any pool has leased the job.
    was_leased: bool,
    /// Whether the job waits at the back of its queue, because no executor takes it.
    pub is_unserved: bool,
    /// Whether a watcher has executed the job before its lease was late.
    is_time_confirmed: bool,
    /// That of its latest claim under an executor's lease.
    pub check_order: CheckOrder,
}

/// One pool's execution of one job.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub pool: Pool,
    /// Whether the job awaits a claim from this pool. Saving a job ends the leases of other runs.
    pub is_needed: bool,
    /// Oldest first. Each of an executor has locked the job's bond.
    pub leases: Vec<RunLease>,
    /// The leases that have become late or were returned.
    pub failure_count: u8,
    /// Each expiry doubles the time until the next one.
    pub expiry_count: u8,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RunLease {
    /// It expires at its `deadline_height`.
    pub lease: Lease,
    pub late_height: Height,
    /// What it adds to [`ranks::ShareLoad`].
    pub load_ms: u64,
    pub stage: LeaseStage,
    /// Whether the executor's account was trusted when the lease started.
    pub is_trusted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum LeaseStage {
    OnTime,
    /// It continues until it expires, while the job is also leased to another worker.
    Late,
    /// A watcher has finished and freed its slot. It has no deadline until it may claim.
    Executed,
    /// It is on time, and will be [`Self::Lending`] from this height on.
    Long {
        lending_height: Height,
    },
    /// It is on time, but has had its core for so long that it lends it like a late lease (L4).
    Lending,
}

impl LeaseStage {
    /// Returns whether the lease is among the `late_count` of its worker.
    pub fn lends_core(self) -> bool {
        matches!(self, Self::Late | Self::Lending)
    }
}

macro_rules! borsh_key_parts {
    ($($type:ty),*) => {$(
        impl KeyPart for $type {
            fn write_key(&self, output: &mut Vec<u8>) {
                self.serialize(output).expect("writing to a Vec cannot fail");
            }

            fn read_key(input: &mut &[u8]) -> Option<Self> {
                Self::deserialize(input).ok()
            }
        }
    )*};
}

borsh_key_parts!(Pool, ranks::WorkerGroup, matching::Tier, crate::timers::TimerEvent);

impl Run {
    /// Returns the leases that are not late.
    pub fn list_active_leases(&self) -> impl Iterator<Item = &RunLease> {
        self.leases.iter().filter(|held| held.stage != LeaseStage::Late)
    }
}

impl Schedule {
    pub fn new(owner: AccountId, declared_ms: u64, priority: u8, verifiers: &[AccountId]) -> Self {
        let pools = verifiers.iter().copied().map(Pool::Watchers);
        let create_run =
            |pool| Run { pool, is_needed: true, leases: vec![], failure_count: 0, expiry_count: 0 };
        Self {
            owner,
            declared_ms,
            priority,
            runs: [Pool::Executors].into_iter().chain(pools).map(create_run).collect(),
            is_claimable: false,
            was_leased: false,
            is_unserved: false,
            is_time_confirmed: false,
            check_order: CheckOrder::Trusted,
        }
    }

    pub fn find_run_index(&self, pool: Pool) -> Option<usize> {
        self.runs.iter().position(|run| run.pool == pool)
    }

    /// Returns every lease with the index of its run.
    pub fn list_leases(&self) -> impl Iterator<Item = (usize, &RunLease)> {
        let runs = self.runs.iter().enumerate();
        runs.flat_map(|(index, run)| run.leases.iter().map(move |held| (index, held)))
    }

    /// A worker key holds at most one lease of a job.
    pub fn find_worker_lease(&self, worker: WorkerId) -> Option<(usize, RunLease)> {
        let found = self.list_leases().find(|(_, held)| held.lease.worker == worker);
        found.map(|(index, held)| (index, *held))
    }

    /// Returns whether `account` holds an executor's lease, and so has locked the job's bond.
    pub fn is_lease_holder(&self, account: AccountId) -> bool {
        self.runs[EXECUTOR_RUN].leases.iter().any(|held| held.lease.account == account)
    }

    /// Returns the first height at which a lease changes its stage or expires.
    pub fn find_next_deadline(&self) -> Option<Height> {
        self.list_leases().filter_map(|(_, held)| self.find_deadline(held)).min()
    }

    fn find_deadline(&self, held: &RunLease) -> Option<Height> {
        match held.stage {
            LeaseStage::OnTime | LeaseStage::Lending => Some(held.late_height),
            LeaseStage::Long { lending_height } => Some(lending_height),
            LeaseStage::Late => Some(held.lease.deadline_height),
            LeaseStage::Executed => self.is_claimable.then_some(held.late_height),
        }
    }

    pub fn has_open_run(&self) -> bool {
        self.runs.iter().any(|run| run.is_needed)
    }

    /// Ends every run but those of `kept_pools`.
    pub fn end_runs(&mut self, kept_pools: &[Pool]) {
        self.runs.iter_mut().for_each(|run| run.is_needed &= kept_pools.contains(&run.pool));
    }

    pub fn open_runs(&mut self, pools: &[Pool]) {
        self.runs.iter_mut().for_each(|run| run.is_needed |= pools.contains(&run.pool));
    }
}
