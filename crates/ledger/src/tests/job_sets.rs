//! Bitmaps hold exactly the timers that were started and not cancelled.

use super::support::{State, commit_changes, create_genesis};
use crate::ledger::Ledger;
use crate::timers::{Timer, TimerEvent, TimerQueue};
use gerdt_types::limits::MAX_BATCH_JOB_COUNT;
use gerdt_types::tables::Table;
use gerdt_types::{JobId, StateRead};
use proptest::collection::vec;
use proptest::prelude::{any, prop_assert_eq, prop_oneof, proptest};
use std::collections::BTreeSet;

proptest! {
    #[test]
    fn timers_equal_a_set(
        blocks in vec(vec((
            (0..3u64, 0..2u32, prop_oneof![0..10u32, 1020..1028u32, MAX_BATCH_JOB_COUNT - 2..MAX_BATCH_JOB_COUNT]),
            any::<bool>(),
        ), 0..40), 3),
        (end_height, max_count) in (0..4u64, 0..40usize),
    ) {
        let (genesis, mut state, mut expected) = (create_genesis(0), State::new(), BTreeSet::new());
        let (queue, event) = (TimerQueue::Window, TimerEvent::Window);
        for changes in blocks {
            let mut ledger = Ledger::new(&genesis, &state, 1).unwrap();
            for (key @ (height, batch, index), is_started) in changes {
                ledger.set_timer(&Timer { queue, height, job: JobId { batch, index }, event }, is_started).unwrap();
                if is_started { expected.insert(key) } else { expected.remove(&key) };
            }
            let timers = ledger.list_timers(queue, end_height, max_count).unwrap();
            prop_assert_eq!(
                Vec::from_iter(timers.iter().map(|timer| (timer.height, timer.job.batch, timer.job.index))),
                Vec::from_iter(expected.range(..(end_height, 0, 0)).take(max_count).copied())
            );
            let changes = ledger.into_changes();
            commit_changes(&mut state, changes);
        }
        let pages = BTreeSet::from_iter(expected.iter().map(|key| (key.0, key.1, key.2 / 1024)));
        let rows = state.scan_bytes(&crate::schema::Timers::get_prefix_range(&()), usize::MAX);
        prop_assert_eq!(rows.unwrap().len(), pages.len());
    }
}
