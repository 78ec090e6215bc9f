//! Assigns queued jobs to workers at the end of a block (S1, S2, S5, S6).
//!
//! The share with the least load gets the next lease, for the first of its jobs that a worker can
//! take. Among equal loads, the share that has waited longest is next.
//! A default owner's share is visited when it gains a job or its workers gain a slot.
//! Anyone can create other shares, so each block polls a fixed number of those, in rotation.

use super::Pool;
use super::cursors::skip_first_key;
use super::index::{ShareId, WaitStart, WorkerGroup};
use crate::rules::job::JobEntry;
use crate::rules::ledger::{Ledger, Result, get_key_range, is_planted};
use crate::rules::schema::{
    PendingGroups, PollCursor, PolledShares, ShareWaitStarts, Shares, UnfundedLoads, WaitingOwners,
};
use crate::types::tables::{DefaultOwners, Table};
use crate::types::{AccountId, StateRead, TableRead, WorkerId};
use std::collections::{BTreeMap, BTreeSet};

/// The jobs that are leased or marked as unserved in one block. Passing over a job or a worker is
/// not counted here, because an account can repeat it for free.
pub const JOB_BUDGET: usize = 8192;
/// The workers that are passed over in one block, after which they are suspended. Default owners and
/// the others each have this budget, so that no outsider can use up the former's.
pub const SKIP_BUDGET: usize = 16_384;
/// The workers that are then suspended, after which each job tries only its first. So keeping a fit
/// worker from a job costs this many registrations per block.
pub const SUSPENSION_BUDGET: usize = 256;
/// The shares of owners other than the default ones that one block visits.
pub const POLL_BUDGET: usize = 512;
/// More than the transactions of one block can change, so that they cannot build a backlog.
const GROUP_BUDGET: usize = 1 << 16;
/// Workers that are tried for a job before it goes to an account that has already failed it.
pub const MAX_CANDIDATE_COUNT: usize = 8;
/// How often a share is visited while one of its jobs is passed over.
pub const RETRY_BLOCKS: u64 = 4;

/// One block's walk through the queue of a share.
pub trait ShareVisit {
    fn new(id: ShareId) -> Self;

    /// Leases or passes the next job. Returns whether the share continues.
    fn visit_next_job(&mut self, matching: &mut Matching) -> Result<bool>;

    /// Returns the sum of what [`Matching::lease_job`] has returned.
    fn get_extra_load_ms(&self) -> u64;
}

/// The scheduling of one block.
pub struct Matching<'l, 'a> {
    pub ledger: &'l mut Ledger<'a>,
    pub changed_job_count: usize,
    /// Indexed by whether the share's owner is a default owner.
    skips: [Skips; 2],
}

/// The workers that a block has passed over.
#[derive(Default)]
struct Skips {
    count: usize,
    /// The first ones, up to [`SUSPENSION_BUDGET`]. A later one would always be the same honest one
    /// behind sybils that stay within [`SKIP_BUDGET`].
    workers: BTreeSet<WorkerId>,
    /// Those of `workers` that are not suspended yet.
    active_workers: Vec<WorkerId>,
}

impl Ledger<'_> {
    pub fn is_default_owner(&self, owner: &AccountId) -> Result<bool> {
        Ok(self.genesis.is_default_owner(owner, self.get_row::<DefaultOwners>(owner)?))
    }

    pub fn schedule_pools(&mut self) -> Result<()> {
        match self.protocol_version {
            ..4 => self.schedule_v3_pools(),
            4 => self.visit_shares::<crate::rules::v4::matching::ShareCursor>(),
            _ => self.visit_shares::<super::visit::Visit>(),
        }
    }

    fn visit_shares<V: ShareVisit>(&mut self) -> Result<()> {
        let mut visits = BTreeMap::new();
        let mut order = BTreeSet::new();
        for id in self.take_changed_shares()? {
            visits.insert(id, V::new(id));
            order.insert((self.get_share_load(id)?, self.get_wait_start(id)?, id));
        }
        let mut matching =
            Matching { ledger: self, changed_job_count: 0, skips: Default::default() };
        while matching.changed_job_count < JOB_BUDGET {
            let Some((.., id)) = order.pop_first() else { break };
            let visit = visits.get_mut(&id).expect("every ordered share has a visit");
            if visit.visit_next_job(&mut matching)? {
                let load_ms = matching.ledger.get_share_load(id)? + visit.get_extra_load_ms();
                order.insert((load_ms, matching.ledger.get_wait_start(id)?, id));
            }
        }
        // A lease frees no slot, and a job that was moved back has been visited.
        self.changed_groups.clear();
        order.into_iter().try_for_each(|(.., id)| self.retry_share(id, 1))
    }

    fn get_share_load(&self, id: ShareId) -> Result<u64> {
        let share = self.get_row::<Shares>(&id)?.filter(|_| !is_planted!(SharesIgnoreLoad));
        let Some(share) = share else { return Ok(0) };
        Ok(share.load_ms - self.get_row::<UnfundedLoads>(&id)?.unwrap_or_default())
    }

    /// Version 4 stores no start, so it breaks every tie by `id`.
    pub fn get_wait_start(&self, id: ShareId) -> Result<WaitStart> {
        let start =
            self.get_row::<ShareWaitStarts>(&id)?.filter(|_| !is_planted!(SharesIgnoreWaitTime));
        Ok(start.unwrap_or((self.height, 0)))
    }

    pub fn retry_share(&mut self, id: ShareId, delay_blocks: u64) -> Result<()> {
        if let Some(group) = self.register_waiting_share(id)? {
            self.put_row::<PendingGroups>(&(self.height + delay_blocks, group), &());
        }
        Ok(())
    }

    fn take_changed_shares(&mut self) -> Result<BTreeSet<ShareId>> {
        let mut groups = self.take_changed_groups()?;
        let range = get_key_range::<PendingGroups>(&(), &(self.height + 1));
        let rows = self.state.scan_bytes(&range, GROUP_BUDGET)?;
        for row in &rows {
            groups.insert(PendingGroups::decode_row(row)?.0.1);
        }
        self.delete_rows(rows);
        let mut shares = self.poll_next_shares()?;
        for group in groups {
            let pool = match group {
                WorkerGroup::ListingExecutors(owner) => {
                    shares
                        .extend(self.is_default_owner(&owner)?.then_some((Pool::Executors, owner)));
                    continue;
                }
                WorkerGroup::DefaultExecutors => Pool::Executors,
                WorkerGroup::Watchers(verifier) => Pool::Watchers(verifier),
            };
            let owners = self.state.scan_rows::<WaitingOwners>(&group, GROUP_BUDGET)?;
            shares.extend(owners.into_iter().map(|((_, owner), ())| (pool, owner)));
        }
        Ok(shares)
    }

    fn poll_next_shares(&mut self) -> Result<BTreeSet<ShareId>> {
        let (mut range, old_id) =
            (PolledShares::get_prefix_range(&()), self.get_row::<PollCursor>(&())?);
        if let Some(id) = old_id {
            range.start = PolledShares::encode_key(&id);
            skip_first_key(&mut range);
        }
        let mut ids = Vec::new();
        for row in self.state.scan_bytes(&range, POLL_BUDGET)? {
            ids.push(PolledShares::decode_row(&row)?.0);
        }
        let last_id = ids.get(POLL_BUDGET - 1);
        if last_id != old_id.as_ref() {
            self.set_row::<PollCursor>(&(), last_id);
        }
        Ok(BTreeSet::from_iter(ids))
    }
}

impl Matching<'_, '_> {
    /// Leases a run of `job`. Returns what that counts in this block beyond its load, so that owners
    /// divide idle cores equally whatever time they declare (P6).
    pub fn lease_job(
        &mut self,
        job: JobEntry,
        run_index: usize,
        (worker, account): (WorkerId, AccountId),
        wait_ms: u64,
    ) -> Result<u64> {
        self.changed_job_count += 1;
        let has_idle_core = wait_ms == 0 && !is_planted!(SharesIgnoreLoad);
        let extra_load_ms = u64::from(has_idle_core) * job.state.get_schedule().get_extra_load_ms();
        self.ledger.start_lease(job, run_index, (worker, account), wait_ms)?;
        Ok(extra_load_ms)
    }

    pub fn forget_empty_share(&mut self, id @ (pool, owner): ShareId) -> Result<()> {
        let group = match pool {
            Pool::Executors => WorkerGroup::DefaultExecutors,
            Pool::Watchers(verifier) => WorkerGroup::Watchers(verifier),
        };
        if self.ledger.has_row::<WaitingOwners>(&(group, owner))? {
            self.ledger.delete_row::<WaitingOwners>(&(group, owner));
        }
        if self.ledger.has_row::<PolledShares>(&id)? {
            self.ledger.delete_row::<PolledShares>(&id);
        }
        self.ledger.update_share(id, |share| share.unserved_height = None)
    }

    /// Lets the verifier claim `job` first, and moves it behind the share's other jobs (S5).
    /// Returns false if it was there already, like all that follow.
    pub fn mark_unserved(&mut self, mut job: JobEntry) -> Result<bool> {
        if std::mem::replace(&mut job.state.get_schedule_mut().is_unserved, true) {
            return Ok(false);
        }
        self.changed_job_count += 1;
        self.ledger.open_claims(&mut job);
        self.ledger.save_job(job).map(|()| true)
    }

    /// Counts that `worker` was passed over (S5). Returns whether the search may continue.
    pub fn record_skip(&mut self, worker: WorkerId, is_default_owner: bool) -> Result<bool> {
        let skips = &mut self.skips[usize::from(is_default_owner)];
        skips.count += 1;
        if skips.workers.len() < SUSPENSION_BUDGET && skips.workers.insert(worker) {
            skips.active_workers.push(worker);
        }
        if skips.count <= SKIP_BUDGET {
            return Ok(true);
        }
        for id in skips.active_workers.drain(..) {
            self.ledger.update_worker(id, |worker| worker.is_suspended = true)?;
        }
        Ok(skips.workers.len() < SUSPENSION_BUDGET)
    }
}
