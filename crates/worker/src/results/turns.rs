//! A concurrency limit that admits uploads oldest first instead of in order of arrival.

use gerdt_types::storage::EncodingNumber;
use std::collections::BTreeSet;
use tokio::sync::watch;

/// The numbers of the uploads that have a turn or wait for one.
#[derive(Default)]
pub struct TurnQueue(watch::Sender<BTreeSet<EncodingNumber>>);

/// Leaves the queue when it is dropped.
pub struct Turn<'a>(&'a TurnQueue, EncodingNumber);

impl TurnQueue {
    /// Waits until fewer than `turn_count` uploads are older than `number`. Newer ones never delay
    /// it, even if they have a turn.
    pub async fn wait_for_turn(&self, number: EncodingNumber, turn_count: usize) -> Turn<'_> {
        // An insertion gives nobody a turn, so it notifies nobody.
        self.0.send_if_modified(|numbers| {
            numbers.insert(number);
            false
        });
        let turn = Turn(self, number);
        let has_turn = |numbers: &BTreeSet<EncodingNumber>| {
            numbers.range(..number).nth(turn_count - 1).is_none()
        };
        self.0.subscribe().wait_for(has_turn).await.expect("`self` holds the sender");
        turn
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.0.send_if_modified(|numbers| numbers.remove(&self.1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::pin::pin;

    #[test]
    fn only_an_older_upload_delays_another() {
        let queue = TurnQueue::default();
        let _newest_turn = queue.wait_for_turn(9, 1).now_or_never().unwrap();
        let first_turn = queue.wait_for_turn(1, 1).now_or_never().unwrap();
        let mut third = pin!(queue.wait_for_turn(3, 1));
        let mut second = pin!(queue.wait_for_turn(2, 1));
        assert!(third.as_mut().now_or_never().is_none());
        assert!(second.as_mut().now_or_never().is_none());
        drop(first_turn);
        assert!(third.as_mut().now_or_never().is_none());
        assert!(second.now_or_never().is_some());
        assert!(third.now_or_never().is_some());
    }
}
