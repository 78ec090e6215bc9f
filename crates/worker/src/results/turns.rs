//! A concurrency limit that admits uploads by rank instead of by arrival.

use gerdt_types::storage::EncodingNumber;
use std::collections::BTreeSet;
use tokio::sync::watch;

/// Whether many validators hold the encoding already, and its number. The lowest goes first.
pub type Rank = (bool, EncodingNumber);

/// The ranks of the uploads that have a turn or wait for one.
#[derive(Default)]
pub struct TurnQueue(watch::Sender<BTreeSet<Rank>>);

/// Leaves the queue when it is dropped.
pub struct Turn<'a>(&'a TurnQueue, Rank);

impl TurnQueue {
    /// Waits until fewer than `turn_count` uploads rank before `rank`. Those that rank after it
    /// never delay it, even if they have a turn.
    pub async fn wait_for_turn(&self, rank: Rank, turn_count: usize) -> Turn<'_> {
        // An insertion gives nobody a turn, so it notifies nobody.
        self.0.send_if_modified(|ranks| {
            ranks.insert(rank);
            false
        });
        let turn = Turn(self, rank);
        let has_turn = |ranks: &BTreeSet<Rank>| ranks.range(..rank).nth(turn_count - 1).is_none();
        self.0.subscribe().wait_for(has_turn).await.expect("`self` holds the sender");
        turn
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.0.send_if_modified(|ranks| ranks.remove(&self.1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::pin::pin;

    #[test]
    fn only_a_lower_rank_delays_an_upload() {
        let queue = TurnQueue::default();
        let _stuck_turn = queue.wait_for_turn((true, 0), 1).now_or_never().unwrap();
        let first_turn = queue.wait_for_turn((false, 1), 1).now_or_never().unwrap();
        let mut third = pin!(queue.wait_for_turn((false, 3), 1));
        let mut second = pin!(queue.wait_for_turn((false, 2), 1));
        assert!(third.as_mut().now_or_never().is_none());
        assert!(second.as_mut().now_or_never().is_none());
        drop(first_turn);
        assert!(third.as_mut().now_or_never().is_none());
        assert!(second.now_or_never().is_some());
        assert!(third.now_or_never().is_some());
    }
}
