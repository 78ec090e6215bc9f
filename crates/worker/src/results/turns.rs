//! A concurrency limit that admits uploads oldest first instead of in order of arrival.

use gerdt_types::storage::EncodingNumber;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::Notify;

/// The uploads that have a turn or wait for one.
#[derive(Default)]
pub struct TurnQueue(Mutex<QueueState>);

#[derive(Default)]
struct QueueState {
    signals: BTreeMap<EncodingNumber, Arc<Notify>>,
    /// No upload with this many older ones can have a turn.
    max_turn_count: usize,
}

/// Leaves the queue when it is dropped.
pub struct Turn<'a>(&'a TurnQueue, EncodingNumber);

impl TurnQueue {
    /// Waits until fewer than `turn_count` uploads are older than `number`. Newer ones never delay
    /// it, even if they have a turn.
    pub async fn wait_for_turn(&self, number: EncodingNumber, turn_count: usize) -> Turn<'_> {
        let turn = Turn(self, number);
        loop {
            let signal = {
                let mut state = self.0.lock();
                state.max_turn_count = state.max_turn_count.max(turn_count);
                let signal = state.signals.entry(number).or_default().clone();
                if state.signals.range(..number).nth(turn_count - 1).is_none() {
                    break;
                }
                signal
            };
            signal.notified().await;
        }
        turn
    }
}

impl Drop for Turn<'_> {
    /// Waking every upload would make a backlog cost quadratic time.
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.signals.remove(&self.1);
        state.signals.values().take(state.max_turn_count).for_each(|signal| signal.notify_one());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
    use std::{cell::Cell, future::poll_fn, pin::pin};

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

    #[tokio::test]
    async fn a_backlog_drains_with_a_linear_number_of_polls() {
        let (queue, poll_count) = (&TurnQueue::default(), &Cell::new(0));
        let mut uploads = FuturesUnordered::from_iter((0..2000).map(|number| {
            let mut upload = Box::pin(async move {
                let _turn = queue.wait_for_turn(number, 4).await;
                tokio::task::yield_now().await;
            });
            poll_fn(move |context| {
                poll_count.update(|count| count + 1);
                upload.poll_unpin(context)
            })
        }));
        while uploads.next().await.is_some() {}
        assert!(poll_count.get() < 20 * 2000, "{} polls", poll_count.get());
    }
}
