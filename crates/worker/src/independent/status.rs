//! What an independent watcher reports.

use std::{collections::BTreeMap, sync::Arc};

use gerdt_types::{Amount, Height, JobId};
use serde::Serialize;

/// The selected jobs by progress. Each is counted once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Coverage {
    /// Waiting for the next poll, such as after a failed download.
    pub queued_count: usize,
    /// Not yet executed here, or its trace is not yet saved.
    pub backlog_count: usize,
    /// Executed here and unsettled, with no standing trace that differs.
    pub checked_count: usize,
    /// Unsettled, and a standing trace differs or this watcher has claimed.
    pub challenged_count: usize,
    /// Settled by the whole replay after its last extension, before this watcher had executed it.
    pub replayed_count: usize,
    /// Settled on this watcher's trace.
    pub confirmed_count: usize,
    /// Settled in any other way before this watcher had executed it.
    pub missed_count: usize,
    /// Settled under a release that saved no verdict, so either confirmed or missed.
    pub unknown_count: usize,
    /// Settled on another trace than this watcher's.
    pub contradicted_count: usize,
}

/// What a watcher lacks to cover a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Shortage {
    Cores,
    Funds,
    /// The job has its reserve. But with half of `base_window_blocks` left it had none, or no quorum
    /// had admitted the transaction that it needs.
    Time,
}

/// An unsettled job on which the watcher may be unable to stop a lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct UncoveredJob {
    pub name: String,
    pub shortage: Shortage,
    /// Whether a standing trace differs from the watcher's.
    pub has_lie: bool,
    /// The earliest close of its window.
    pub deadline_height: Height,
}

/// The state of a watcher after a poll.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WatchStatus {
    /// Whether the latest poll has failed or is overdue, or its state may be that of a validator which
    /// is cut off. The watcher then protects no job, and the rest is outdated.
    pub is_disconnected: bool,
    pub coverage: Coverage,
    pub uncovered_jobs: Arc<BTreeMap<JobId, UncoveredJob>>,
    /// The jobs that were uncovered when they settled, whatever their outcome.
    pub settled_uncovered_count: usize,
    /// The selected jobs that were aborted. `coverage` omits them.
    pub aborted_count: usize,
    /// The balance plus bonds that cover every unsettled job.
    pub needed_funds: Amount,
}
