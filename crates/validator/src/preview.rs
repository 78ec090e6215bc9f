//! What the latest applied proposals would change in games, before they are final.
//!
//! A turn is certified more than two blocks after its proposal, and a game is up to 57 turns in
//! series. A move names its turn, so the ledger refuses one whose turn never comes (D2). Players
//! can therefore learn their turns here, and the mempool judges their moves on the proposed state.

use gerdt_store::{PreparedCommit, Snapshot};
use gerdt_types::api::TurnHints;
use gerdt_types::tables::{Table, Tasks};
use gerdt_types::{Height, JobId, StorageError, Task, TaskKey, WorkerId, get_encoded_length};
use std::collections::BTreeMap;
use tokio::sync::watch;

/// A player that is further behind finds its turns in a certified state.
const RETAINED_BLOCK_COUNT: u64 = 3;
const SMOOTHING_BLOCK_COUNT: usize = 32;

/// The turns that one block assigns.
type BlockTurns = BTreeMap<WorkerId, Vec<(JobId, Task)>>;

#[derive(Default)]
struct RecentBlocks {
    turns: BTreeMap<Height, BlockTurns>,
    state: Option<Snapshot>,
    /// The turns of all blocks, each with a weight that decays over [`SMOOTHING_BLOCK_COUNT`] blocks.
    weighted_turn_count: usize,
}

/// The turns and the state of the most recently applied blocks.
#[derive(Default)]
pub(crate) struct Preview(watch::Sender<RecentBlocks>);

impl Preview {
    /// Records a newly applied block. It replaces any block of its height or above.
    pub fn record_block(&self, commit: &PreparedCommit) -> Result<(), StorageError> {
        let (range, mut turns) = (Tasks::get_prefix_range(&()), BlockTurns::new());
        for (key, value) in commit.get_changes().list_range(&range) {
            if let Some(value) = value
                && let ((worker, job, TaskKey::Move(_)), task) =
                    Tasks::decode_row(&(key.to_vec(), value.to_vec()))?
            {
                turns.entry(worker).or_default().push((job, task));
            }
        }
        let (height, mut state) =
            (commit.get_state().get_height(), Some(commit.get_state().clone()));
        self.0.send_modify(|recent| {
            let retained_heights = (height + 1).saturating_sub(RETAINED_BLOCK_COUNT)..height;
            recent.turns.retain(|height, _| retained_heights.contains(height));
            recent.weighted_turn_count -= recent.weighted_turn_count / SMOOTHING_BLOCK_COUNT;
            recent.weighted_turn_count += turns.values().map(Vec::len).sum::<usize>();
            recent.turns.insert(height, turns);
            // The old state is freed outside the lock.
            std::mem::swap(&mut recent.state, &mut state);
        });
        Ok(())
    }

    /// Returns the mean number of turns that a recent block assigned. Only valid moves add to it.
    pub fn get_mean_turn_count(&self) -> usize {
        self.0.borrow().weighted_turn_count / SMOOTHING_BLOCK_COUNT
    }

    /// Returns the state after the latest applied block, if that is above `height`.
    pub fn get_state_above(&self, height: Height) -> Option<Snapshot> {
        self.0.borrow().state.clone().filter(|state| state.get_height() > height)
    }

    /// Waits until a block above `after_height` gives `worker` turns, and returns up to `max_bytes`.
    pub async fn wait_for_turns(
        &self,
        worker: WorkerId,
        after_height: Height,
        max_bytes: usize,
    ) -> TurnHints {
        let (heights, mut receiver) = (after_height.saturating_add(1).., self.0.subscribe());
        let has_turns = |recent: &RecentBlocks| {
            recent.turns.range(heights.clone()).any(|(_, turns)| turns.contains_key(&worker))
        };
        let recent = receiver.wait_for(has_turns).await.expect("`self` holds the sender");
        let (blocks, mut total_bytes) = (recent.turns.range(heights), 0);
        let height = *blocks.clone().next_back().expect("a block has turns").0;
        let turns =
            blocks.filter_map(|(_, turns)| turns.get(&worker)).flatten().take_while(|turn| {
                total_bytes += get_encoded_length(turn);
                total_bytes <= max_bytes
            });
        TurnHints { height, turns: turns.cloned().collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use gerdt_store::{MemoryDisk, Store, StoreConfig};
    use gerdt_types::{Changes, Game, Interval, PublicKey, encode};

    #[test]
    fn turns_come_from_recent_blocks_that_no_sibling_has_replaced() {
        let store = Store::open_on_disk(MemoryDisk::default(), StoreConfig::default()).unwrap();
        let (preview, worker) = (Preview::default(), PublicKey([1; 32]));
        let game = Game { defender: 0, interval: Interval { start: 0, end: 2 } };
        let record_block = |height, index| {
            let job = JobId { batch: 0, index };
            let tasks = [
                (TaskKey::Move(game), Task::Dissect { game }),
                (TaskKey::Store, Task::Store { number: 0 }),
            ];
            let rows = tasks
                .map(|(key, task)| (Tasks::encode_key(&(worker, job, key)), Some(encode(&task))));
            let commit = store.get_snapshot().prepare_commit(height, Changes::from(rows).into());
            preview.record_block(&commit.unwrap()).unwrap();
        };
        let list_jobs = |after_height, max_bytes| {
            let hints = preview.wait_for_turns(worker, after_height, max_bytes).now_or_never()?;
            Some((hints.height, Vec::from_iter(hints.turns.iter().map(|(job, _)| job.index))))
        };
        (1..=5).for_each(|index| record_block(index.into(), index));
        assert_eq!(list_jobs(0, 1000), Some((5, vec![3, 4, 5])));
        assert_eq!(list_jobs(3, 40), Some((5, vec![4])));
        assert_eq!([5, u64::MAX].map(|height| list_jobs(height, 1000)), [None, None]);

        record_block(4, 9);
        assert_eq!(list_jobs(0, 1000), Some((4, vec![3, 9])));
    }
}
