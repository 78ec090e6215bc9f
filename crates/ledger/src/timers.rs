//! Deadlines. Each queue has its own budget per block, so a burst in one delays no other (T5).

use crate::ledger::{Ledger, Result, get_key_range};
use crate::schema::Timers;
use crate::stage::StageEvent;

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::tables::{Handovers, Table};
use gerdt_types::{
    BatchNumber, ClaimIndex, Height, InclusionHeights, JobId, Lane, StateRead, TableRead,
};

/// The timers, reviewed claims or pruned rows after which a queue waits for the next block.
const QUEUE_BUDGET: usize = 4096;
/// That of unchallenged windows, which limits the jobs that a block settles.
const WINDOW_BUDGET: usize = 8192;
/// The claims or rows that one job may take from that budget before the next job's turn.
const JOB_BUDGET: usize = 1024;
/// A lease is late this multiple of `base_lease_blocks` after its deadline even if a lane is held,
/// so that a hoarder gains little by holding one. Lateness has no penalty (T4).
const MAX_LATENESS_WAIT_FACTOR: u64 = 4;

/// A class of timers that wait for the same lanes.
#[derive(Clone, Copy, PartialEq)]
pub enum TimerQueue {
    Escalation,
    Review,
    Window,
    ChallengedWindow,
    Lease,
    ChallengedLease,
    Pruning,
    /// The deadlines of leases.
    Lateness,
}

/// What happens when a timer fires.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum TimerEvent {
    /// W has expired (C6).
    Window,
    /// The verification deadline has expired (C6).
    Verification,
    /// A lease is late or has expired.
    Lease,
    /// A challenge has reached its next stage (D4, D6, D7).
    Challenge(ClaimIndex),
    /// The job is not final G + R blocks after its window's nominal close (D6).
    JobReplay,
    Review,
    /// Ends the runs of a settled job (R8) or, if it has none, deletes its rows (T7).
    Pruning,
}

/// The timers that share a bitmap: the index of their queue, and their height, batch and event.
pub type TimerGroup = (u8, Height, BatchNumber, TimerEvent);

/// A deadline of a job.
pub struct Timer {
    pub queue: TimerQueue,
    pub height: Height,
    pub job: JobId,
    pub event: TimerEvent,
}

impl TimerQueue {
    /// In firing order: evidence is applied before any window closes.
    pub const ALL: [Self; 8] = [
        Self::Escalation,
        Self::Review,
        Self::Window,
        Self::ChallengedWindow,
        Self::Lease,
        Self::ChallengedLease,
        Self::Pruning,
        Self::Lateness,
    ];

    /// Returns the first deadline that has not expired, unless the queue goes by plain height.
    fn find_end_height(self, inclusion_heights: &InclusionHeights) -> Option<Height> {
        self.get_lanes().iter().map(|&lane| inclusion_heights[lane as usize]).min()
    }

    /// Returns the lanes whose inclusion height must exceed a deadline (T4).
    pub fn get_lanes(self) -> &'static [Lane] {
        match self {
            Self::Escalation | Self::Review | Self::Pruning => &[],
            Self::Window => &[Lane::Challenge],
            Self::ChallengedWindow => &[Lane::Challenge, Lane::Dispute],
            Self::Lease | Self::Lateness => &[Lane::Challenge, Lane::Claim],
            Self::ChallengedLease => &[Lane::Challenge, Lane::Claim, Lane::Dispute],
        }
    }
}

impl Timer {
    fn get_group(&self) -> TimerGroup {
        (self.queue as u8, self.height, self.job.batch, self.event)
    }
}

/// Returns whether a deadline in `state` expires at the inclusion heights `new`, but not at `old`.
/// Validators sign a watermark at once only if it does, so this must cover everything that waits
/// for an inclusion height.
pub fn has_deadline_between(
    state: &dyn StateRead,
    old: &InclusionHeights,
    new: &InclusionHeights,
) -> Result<bool> {
    for queue in TimerQueue::ALL {
        if let [Some(start), Some(end)] = [old, new].map(|heights| queue.find_end_height(heights))
            && start < end
            && !(state.scan_bytes(
                &get_key_range::<Timers>(&(queue as u8, start), &(queue as u8, end)),
                1,
            )?)
            .is_empty()
        {
            return Ok(true);
        }
    }
    let awaited_lane = state.get_row::<Handovers>(&())?.and_then(|handover| handover.awaited_lane);
    Ok(awaited_lane
        .is_some_and(|(lane, height)| (old[lane as usize]..new[lane as usize]).contains(&height)))
}

impl Ledger<'_> {
    pub fn fire_timers(&mut self, inclusion_heights: [Height; Lane::ALL.len()]) -> Result<()> {
        self.shorten_last_games()?;
        for queue in TimerQueue::ALL {
            let mut end_height =
                queue.find_end_height(&inclusion_heights).unwrap_or(self.height + 1);
            if queue == TimerQueue::Lateness {
                let max_wait_blocks = MAX_LATENESS_WAIT_FACTOR * self.rules.base_lease_blocks;
                end_height = end_height.max(self.height.saturating_sub(max_wait_blocks));
            }
            let budget = if queue == TimerQueue::Window { WINDOW_BUDGET } else { QUEUE_BUDGET };
            let mut work_count = 0;
            for timer in self.list_timers(queue, end_height, budget)? {
                // An earlier timer of this block may have cancelled this one.
                if work_count < budget && self.has_timer(&timer)? {
                    work_count += self.fire_timer(timer)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the first `max_count` timers of `queue` below `end_height`, in firing order.
    pub fn list_timers(
        &self,
        queue: TimerQueue,
        end_height: Height,
        max_count: usize,
    ) -> Result<Vec<Timer>> {
        let range = get_key_range::<Timers>(&(queue as u8), &(queue as u8, end_height));
        let mut timers = Vec::new();
        for row in self.state.scan_bytes(&range, max_count)? {
            let (((_, height, batch, event), page_index), bitmap) = Timers::decode_row(&row)?;
            let indexes = bitmap.list_indexes(page_index).take(max_count - timers.len());
            let jobs = indexes.map(|index| JobId { batch, index });
            timers.extend(jobs.map(|job| Timer { queue, height, job, event }));
        }
        Ok(timers)
    }

    fn has_timer(&self, timer: &Timer) -> Result<bool> {
        self.is_set_member::<Timers, _>(timer.get_group(), timer.job.index)
    }

    /// Starts or cancels `timer`.
    pub fn set_timer(&mut self, timer: &Timer, is_started: bool) -> Result<()> {
        self.set_membership::<Timers, _>(timer.get_group(), timer.job.index, is_started)
    }

    /// Returns what the timer took from its queue's budget.
    fn fire_timer(&mut self, timer: Timer) -> Result<usize> {
        let mut job = self.load_job(timer.job)?;
        // A removal can move or cancel the timer. If not, it fires in the next block.
        if self.remove_void_claims(&mut job)? {
            return self.save_job(job).map(|()| 1);
        }
        let mut work_count = 1;
        match timer.event {
            TimerEvent::Window => job.state.apply_event(StageEvent::WindowExpired),
            TimerEvent::Verification => self.apply_verification_deadline(&mut job)?,
            TimerEvent::Lease => work_count = self.apply_lease_deadlines(&mut job, timer.height)?,
            TimerEvent::Challenge(index) => self.fire_challenge_timer(&mut job, index)?,
            TimerEvent::JobReplay => self.request_job_replay(&mut job),
            TimerEvent::Review => {
                work_count = self.continue_review(&mut job, JOB_BUDGET)?;
                // An unfinished review goes behind those of other jobs.
                if let Some(review) = &mut job.state.review {
                    review.height = self.height + 1;
                }
            }
            TimerEvent::Pruning if job.state.schedule.has_open_run() => {
                job.state.schedule.end_runs(&[])
            }
            TimerEvent::Pruning => return self.prune_job(&job, &timer, JOB_BUDGET),
        }
        self.save_job(job)?;
        Ok(work_count)
    }
}
