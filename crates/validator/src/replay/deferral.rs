//! Bounded delays of replays that cheaper evidence will probably make unnecessary (D7).
//!
//! They apply only in a backlog. An overloaded ledger slows all games at once, so that thousands
//! outlast G although both players move. Replaying those would add f+1 executions, start states
//! and attestations each to the load that caused the delay.

use super::{ReplayService, assignment::Assignment};
use anyhow::Result;
use gerdt_consensus::runtime::{Runtime, run_blocking};
use gerdt_types::tables::{DisputeEvents, Jobs};
use gerdt_types::*;
use std::sync::atomic::Ordering;

/// With at most this many pending replays, none waits for its game.
const MAX_UNDEFERRED_REPLAY_COUNT: usize = 16;
/// A replay waits for its game for at most this multiple of G.
const MAX_DEFERRED_GAME_COUNT: u64 = 2;
/// Covers one game at arity 2. A flood has more events, and its one replay decides all its games.
const MAX_EVENT_COUNT: usize = 64;
/// Bounds the wait for a spare core, which a steady stream of urgent work would never end (P2).
const SPARE_CORE_TIMEOUT_BLOCKS: u64 = 4096;

/// Above this many turns per block, games are waiting for block space. It is a third of what the
/// throttled `dispute` lane carries, and costs an attacker about 12 bonds per block.
const MIN_STORM_TURN_COUNT: usize = 192;
/// Bounds the wait for a storm's games (P2).
const STORM_TIMEOUT_BLOCKS: u64 = 4096;

/// Holds back every new replay while the ledger is busy with moves. A game that waits for block
/// space shows no progress, although its players have moved.
#[derive(Default)]
pub struct StormDeferral {
    start_height: Option<Height>,
    /// The replays that were held back count as requested at this height.
    pub end_height: Height,
}

impl StormDeferral {
    pub fn is_active(&self) -> bool {
        self.start_height.is_some()
    }

    /// Starts the deferral if there is a backlog and blocks assign `turn_count` turns on average.
    pub fn start_if_due(&mut self, height: Height, turn_count: usize, pending_count: usize) {
        if pending_count > MAX_UNDEFERRED_REPLAY_COUNT
            && turn_count >= MIN_STORM_TURN_COUNT
            && height > self.end_height
        {
            self.start_height.get_or_insert(height);
        }
    }

    /// Returns whether the deferral ends at `height`. The lower threshold keeps it from oscillating.
    pub fn end_if_due(&mut self, height: Height, turn_count: usize) -> bool {
        let is_due = |start_height: &mut Height| {
            turn_count < MIN_STORM_TURN_COUNT / 2 || height >= *start_height + STORM_TIMEOUT_BLOCKS
        };
        self.start_height.take_if(is_due).inspect(|_| self.end_height = height).is_some()
    }
}

impl<E: Runtime> ReplayService<E> {
    /// Waits until urgent work leaves a core idle. Work that is probably redundant calls this
    /// first, because it would get its share of the cores at once.
    pub(super) async fn wait_for_spare_core(&self) {
        tokio::select! {
            biased;
            () = self.slots.wait_for_free_urgent_slot() => {}
            () = self.sleep_blocks(SPARE_CORE_TIMEOUT_BLOCKS) => {}
        }
    }

    /// In a backlog, waits while the job of `assignment` is on its way to settle without a replay.
    pub(super) async fn wait_for_game(&self, assignment: Assignment) -> Result<()> {
        let mut is_deferred = false;
        while self.pending_count.load(Ordering::Relaxed) > MAX_UNDEFERRED_REPLAY_COUNT {
            let node = self.node.clone();
            let read_height = move || read_deferral_height(&node.get_executed_state(), assignment);
            let Some(end_height) = run_blocking(&self.context, read_height).await? else { break };
            if !std::mem::replace(&mut is_deferred, true) {
                self.add_to_counter("deferred_replays", 1);
            }
            self.sleep_until_height(end_height).await;
        }
        if is_deferred {
            // The wait ends at one height on all validators, so a backup must let the committee go first.
            self.sleep_blocks(assignment.start_height - assignment.requested_height).await;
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
    let events = state.scan_rows::<DisputeEvents>(&job, MAX_EVENT_COUNT)?;
    let events = Vec::from_iter(events.into_iter().map(|(_, event)| event));
    let progress = JobProgress { height: state.get_height(), status: record.status, events };
    Ok(progress.compute_deferral_height(requested_height, terms.game_blocks))
}

/// What the state at `height` shows of a challenged job.
struct JobProgress {
    height: Height,
    status: JobStatus,
    events: Vec<DisputeEvent>,
}

impl JobProgress {
    /// A game counts as stopped after G / 2 blocks without a selection.
    fn compute_deferral_height(
        &self,
        requested_height: Height,
        game_blocks: u64,
    ) -> Option<Height> {
        let is_selection =
            |event: &&DisputeEvent| matches!(event.kind, DisputeEventKind::Selected { .. });
        let progress_height = match self.status {
            JobStatus::Disputed => self.events.iter().rfind(is_selection)?.height,
            // At most one trace stands, so the job needs only its window to close (C7).
            _ => self.height,
        };
        let max_height = requested_height + MAX_DEFERRED_GAME_COUNT * game_blocks;
        Some(max_height.min(progress_height + game_blocks / 2))
            .filter(|&height| height > self.height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_defer_a_replay_by_at_most_twice_the_game_duration() {
        use JobStatus::{Claimed, Disputed};
        for (height, status, selection_heights, expected) in [
            (1000, Disputed, vec![], None),
            (1000, Disputed, vec![910, 990], Some(1040)),
            (1040, Disputed, vec![910, 990], None),
            (1199, Disputed, vec![1199], Some(1200)),
            (1200, Disputed, vec![1200], None),
            (1100, Claimed, vec![], Some(1150)),
            (1200, Claimed, vec![], None),
        ] {
            let interval = Interval { start: 0, end: 1 };
            let mut events = Vec::from_iter(selection_heights.into_iter().map(|height| {
                DisputeEvent { height, kind: DisputeEventKind::Selected { claim: 1, interval } }
            }));
            let kind = DisputeEventKind::ReplayRequested { target: ReplayTarget::Job };
            events.push(DisputeEvent { height, kind });
            let progress = JobProgress { height, status, events };
            assert_eq!(progress.compute_deferral_height(1000, 100), expected);
        }
    }

    #[test]
    fn a_storm_defers_a_backlog_until_the_moves_end_or_time_out() {
        let mut deferral = StormDeferral::default();
        for (height, turn_count, pending_count, expected) in [
            (1, 2000, 16, (false, 0)),
            (2, 100, 5000, (false, 0)),
            (3, 2000, 17, (true, 0)),
            (4, 100, 0, (true, 0)),
            (3 + STORM_TIMEOUT_BLOCKS, 2000, 5000, (false, 4099)),
            (4100, 2000, 5000, (true, 4099)),
            (4200, 50, 5000, (false, 4200)),
        ] {
            deferral.end_if_due(height, turn_count);
            deferral.start_if_due(height, turn_count, pending_count);
            assert_eq!((deferral.is_active(), deferral.end_height), expected, "at {height}");
        }
    }
}
