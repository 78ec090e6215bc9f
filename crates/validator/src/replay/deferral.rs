//! Bounded delays of replays that cheaper evidence will probably make unnecessary (D7).
//!
//! They apply only in a backlog. When thousands of games start at once, their players may need
//! longer than G to execute the jobs again. Replaying those games would add f+1 executions, start
//! states and attestations each.

use super::{ReplayService, assignment::ReplayAssignment};
use anyhow::Result;
use gerdt_consensus::runtime::{Runtime, run_blocking};
use gerdt_types::tables::Jobs;
use gerdt_types::{Height, JobStatus, JobTerms, Parameters, TableRead};
use std::sync::atomic::Ordering;

/// With at most this many pending replays, none waits for its game.
const MAX_UNDEFERRED_REPLAY_COUNT: usize = 16;
/// Bounds the wait for a spare core, which a steady stream of urgent work would never end (P2).
const SPARE_CORE_TIMEOUT_BLOCKS: u64 = 4096;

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
    pub(super) async fn wait_for_game(&self, assignment: ReplayAssignment) -> Result<()> {
        let ReplayAssignment { key: (job, _), terms, requested_height, start_height, .. } =
            assignment;
        let mut is_deferred = false;
        while self.pending_count.load(Ordering::Relaxed) > MAX_UNDEFERRED_REPLAY_COUNT {
            let state = self.node.get_executed_state();
            let height = state.get_height();
            let record = run_blocking(&self.context, move || state.get_row::<Jobs>(&job)).await?;
            let progress_height = match record.map(|record| record.status) {
                None | Some(JobStatus::Disputed) => self.node.get_game_notices().get_height(job),
                // At most one trace stands, so the job needs only its window to close (C7).
                Some(_) => Some(height),
            };
            let rules = &self.node.get_genesis().parameters;
            let end_height =
                compute_deferral_height(rules, &terms, requested_height, progress_height);
            if end_height <= height {
                break;
            }
            if !std::mem::replace(&mut is_deferred, true) {
                self.add_to_counter("deferred_replays", 1);
            }
            self.sleep_until_height(end_height).await;
        }
        if is_deferred {
            // The wait ends at one height on all validators, so a backup must let the committee go first.
            self.sleep_blocks(start_height - requested_height).await;
        }
        Ok(())
    }
}

/// Returns the height until which a replay waits. The limit covers one execution by each player, and
/// 2G for the queue at a player that has many games.
fn compute_deferral_height(
    rules: &Parameters,
    terms: &JobTerms,
    requested_height: Height,
    progress_height: Option<Height>,
) -> Height {
    let run_blocks = terms.replay_blocks.saturating_sub(rules.base_replay_blocks);
    let max_height = requested_height + 2 * (terms.game_blocks + run_blocks);
    progress_height
        .map_or(0, |height| max_height.min(height + 2 * rules.get_notice_interval_blocks()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::Amount;

    #[test]
    fn notices_defer_a_replay_by_at_most_two_games_and_two_executions() {
        let rules =
            Parameters { base_game_blocks: 100, base_replay_blocks: 30, ..Default::default() };
        let terms = JobTerms {
            stride: 1,
            run_steps: 1,
            window_blocks: 0,
            game_blocks: 110,
            replay_blocks: 5030,
            bond: Amount::ZERO,
            replay_share: Amount::ZERO,
            execution_fee: Amount::ZERO,
        };
        for (progress_height, expected) in [(None, 0), (Some(990), 1040), (Some(11_219), 11_220)] {
            assert_eq!(compute_deferral_height(&rules, &terms, 1000, progress_height), expected);
        }
    }
}
