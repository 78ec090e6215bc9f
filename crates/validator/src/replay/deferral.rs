//! Bounded delays of replays that cheaper evidence will probably make unnecessary (D7).
//!
//! They apply only in a backlog. An overloaded ledger slows all games at once, so that thousands
//! outlast G although both players move. Replaying those would add f+1 executions, start states
//! and attestations each to the load that caused the delay.

use super::{ReplayService, assignment::Assignment};
use anyhow::Result;
use gerdt_types::tables::{DisputeEvents, Jobs};
use gerdt_types::*;
use std::sync::atomic::Ordering;
use tokio::{sync::watch, task::spawn_blocking};

/// With at most this many pending replays, none waits for its game.
const MAX_UNDEFERRED_REPLAY_COUNT: usize = 16;
/// A replay waits for its game for at most this multiple of G.
const MAX_DEFERRED_GAME_COUNT: u64 = 2;
/// Covers one game at arity 2. A flood has more events, and its one replay decides all its games.
const MAX_EVENT_COUNT: usize = 64;
/// Bounds the wait for a spare core, which a steady stream of urgent work would never end (P2).
const SPARE_CORE_TIMEOUT_BLOCKS: u64 = 4096;

/// Counts the urgent work that runs or waits for a core.
pub struct UrgentBacklog {
    thread_count: usize,
    work_count: watch::Sender<usize>,
}

/// One unit of an [`UrgentBacklog`], until it is dropped.
pub struct BacklogEntry<'a>(&'a UrgentBacklog);

impl UrgentBacklog {
    pub fn new(thread_count: usize) -> Self {
        Self { thread_count, work_count: watch::Sender::new(0) }
    }

    pub fn add_entry(&self) -> BacklogEntry<'_> {
        self.update_count(|count| count + 1);
        BacklogEntry(self)
    }

    fn update_count(&self, update: fn(usize) -> usize) {
        self.work_count.send_if_modified(|count| {
            *count = update(*count);
            *count < self.thread_count
        });
    }

    async fn wait_until_short(&self) {
        drop(self.work_count.subscribe().wait_for(|&count| count < self.thread_count).await);
    }
}

impl Drop for BacklogEntry<'_> {
    fn drop(&mut self) {
        self.0.update_count(|count| count - 1);
    }
}

impl ReplayService {
    /// Waits until urgent work leaves a core idle. Work that is probably redundant calls this
    /// first, because the pool would give it a quarter of each core at once.
    pub(super) async fn wait_for_spare_core(&self) {
        tokio::select! {
            () = self.urgent_backlog.wait_until_short() => {}
            () = self.sleep_blocks(SPARE_CORE_TIMEOUT_BLOCKS) => {}
        }
    }

    /// In a backlog, waits while the job of `assignment` is on its way to settle without a replay.
    pub(super) async fn wait_for_game(&self, assignment: Assignment) -> Result<()> {
        let mut is_counted = false;
        while self.pending_count.load(Ordering::Relaxed) > MAX_UNDEFERRED_REPLAY_COUNT {
            let node = self.node.clone();
            let read_height = move || read_deferral_height(&node.get_executed_state(), assignment);
            let Some(end_height) = spawn_blocking(read_height).await?? else { break };
            if !std::mem::replace(&mut is_counted, true) {
                self.add_to_counter("deferred_replays", 1);
            }
            self.sleep_until_height(end_height).await;
        }
        Ok(())
    }
}

/// Returns the height above that of `state` until which the replay waits, if there is one.
fn read_deferral_height(
    state: &gerdt_store::Snapshot,
    Assignment { key: (job, _), terms, requested_height, .. }: Assignment,
) -> Result<Option<Height>, StorageError> {
    let Some(record) = state.get_row::<Jobs>(&job)? else { return Ok(None) };
    let progress_height = match record.status {
        JobStatus::Disputed => {
            let events = state.scan_rows::<DisputeEvents>(&job, MAX_EVENT_COUNT)?;
            let mut events = events.into_iter().map(|(_, event)| event);
            let event =
                events.rfind(|event| matches!(event.kind, DisputeEventKind::Selected { .. }));
            event.map(|event| event.height)
        }
        // One trace stands, so the job settles when its window closes (C7).
        _ => record.last_elimination_height,
    };
    let end_height = progress_height
        .map(|height| compute_deferral_height(requested_height, height, terms.game_blocks));
    Ok(end_height.filter(|&height| height > state.get_height()))
}

/// A game counts as stopped after G / 2 blocks without a selection.
fn compute_deferral_height(
    requested_height: Height,
    progress_height: Height,
    game_blocks: u64,
) -> Height {
    (progress_height + game_blocks / 2)
        .min(requested_height + MAX_DEFERRED_GAME_COUNT * game_blocks)
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn moves_defer_a_replay_by_at_most_twice_the_game_duration() {
        for (progress_height, expected) in [(990, 1040), (1100, 1150), (1199, 1200), (5000, 1200)] {
            assert_eq!(compute_deferral_height(1000, progress_height, 100), expected);
        }
    }

    #[test]
    fn backlog_is_short_only_while_a_thread_is_idle() {
        let backlog = UrgentBacklog::new(2);
        let mut entries = Vec::from_iter((0..3).map(|_| backlog.add_entry()));
        let mut wait = Box::pin(backlog.wait_until_short());
        for expected in [None, None, Some(())] {
            assert_eq!((&mut wait).now_or_never(), expected);
            entries.pop();
        }
    }
}
