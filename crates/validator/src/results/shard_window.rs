//! Divides the capacity for shards among the accounts. All anonymous senders together have one share.
//!
//! An offer costs nothing, so a sender could otherwise keep the whole capacity reserved and unused.

use crate::rpc::Holder;
use parking_lot::Mutex;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use tokio::sync::oneshot;

/// Absent for anonymous senders.
type Sender = Option<Holder>;

#[derive(Default)]
struct Share {
    held_bytes: usize,
    /// The size of each waiting offer, oldest first.
    offers: VecDeque<(usize, oneshot::Sender<WindowPermit>)>,
    /// When it was created, or last freed bytes. Of equal shares, the earliest is served.
    turn_number: u64,
}

struct State {
    capacity_bytes: usize,
    shares: HashMap<Sender, Share>,
    turn_count: u64,
}

#[derive(Clone)]
pub struct ShardWindow(Arc<Mutex<State>>);

/// Dropping it frees its bytes.
pub struct WindowPermit {
    window: ShardWindow,
    sender: Sender,
    size_bytes: usize,
}

impl ShardWindow {
    pub fn new(capacity_bytes: usize) -> Self {
        Self(Mutex::new(State { capacity_bytes, shares: HashMap::new(), turn_count: 0 }).into())
    }

    pub fn has_waiting_offer(&self) -> bool {
        let state = self.0.lock();
        state.shares.values().flat_map(|share| &share.offers).any(|offer| !offer.1.is_closed())
    }

    pub async fn acquire_permit(&self, holder: Holder, size_bytes: usize) -> WindowPermit {
        let (permit_sender, permit) = oneshot::channel();
        {
            let State { capacity_bytes, shares, turn_count } = &mut *self.0.lock();
            *turn_count += 1;
            let share = (shares.entry(Some(holder).filter(|holder| !holder.is_anonymous())))
                .or_insert_with(|| Share { turn_number: *turn_count, ..Share::default() });
            if share.offers.len() == share.offers.capacity() {
                share.offers.retain(|offer| !offer.1.is_closed());
            }
            share.offers.push_back((size_bytes.min(*capacity_bytes), permit_sender));
        }
        self.serve_offers();
        permit.await.expect("a waiting offer stays queued")
    }

    fn serve_offers(&self) {
        // The lock is free when a cancelled offer drops its permit.
        while let Some((sender, size_bytes, permit_sender)) = { self.0.lock().take_next_offer() } {
            _ = permit_sender.send(WindowPermit { window: self.clone(), sender, size_bytes });
        }
    }
}

impl State {
    /// Admits the oldest offer of the account that holds least, if it fits. Each other sender counts for
    /// no more than that account then holds, so one that holds the whole capacity delays no small offer.
    fn take_next_offer(&mut self) -> Option<(Sender, usize, oneshot::Sender<WindowPermit>)> {
        self.shares.retain(|_, share| {
            while share.offers.pop_front_if(|offer| offer.1.is_closed()).is_some() {}
            share.held_bytes > 0 || !share.offers.is_empty()
        });
        let waiting = self.shares.iter().filter(|(_, share)| !share.offers.is_empty());
        let (&sender, share) = waiting.min_by_key(|(sender, share)| {
            (sender.is_none(), share.held_bytes, share.turn_number)
        })?;
        let (size_bytes, own_bytes) = (share.offers[0].0, share.held_bytes + share.offers[0].0);
        let counted_bytes = self.shares.values().map(|share| share.held_bytes.min(own_bytes));
        if size_bytes + counted_bytes.sum::<usize>() > self.capacity_bytes {
            return None;
        }
        let share = self.shares.get_mut(&sender)?;
        share.held_bytes = own_bytes;
        Some((sender, size_bytes, share.offers.pop_front()?.1))
    }
}

impl Drop for WindowPermit {
    fn drop(&mut self) {
        {
            let State { shares, turn_count, .. } = &mut *self.window.0.lock();
            if let Some(share) = shares.get_mut(&self.sender) {
                *turn_count += 1;
                share.held_bytes -= self.size_bytes;
                share.turn_number = *turn_count;
            }
        }
        self.window.serve_offers();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use gerdt_types::PublicKey;
    use std::{cell::Cell, time::Duration};
    use tokio::time::{Instant, sleep, timeout};

    const CAPACITY_BYTES: usize = 24 << 20;
    const BATCH_BYTES: usize = 200 << 10;
    const UPLOAD_TIME: Duration = Duration::from_millis(100);

    fn create_account(number: u8) -> Holder {
        Holder::Account(PublicKey([number; 32]))
    }

    /// Returns the seconds that an account needs for `count` concurrent uploads of `size_bytes`, while
    /// each of `flooders` repeats an offer for the whole capacity, and leaves it unused.
    async fn measure_uploads(flooders: &[Holder], count: usize, size_bytes: usize) -> f64 {
        let window = ShardWindow::new(CAPACITY_BYTES);
        let floods = join_all(flooders.iter().map(async |&holder| {
            loop {
                let offer = window.acquire_permit(holder, CAPACITY_BYTES);
                if let Ok(_permit) = timeout(Duration::from_secs(12), offer).await {
                    sleep(Duration::from_secs(3)).await;
                }
            }
        }));
        let uploads = async {
            sleep(Duration::from_secs(1)).await;
            let start = Instant::now();
            join_all((0..count).map(async |_| {
                let _permit = window.acquire_permit(create_account(0), size_bytes).await;
                sleep(UPLOAD_TIME).await;
            }))
            .await;
            start.elapsed().as_secs_f64()
        };
        tokio::select! {
            duration_s = uploads => duration_s,
            _ = floods, if !flooders.is_empty() => unreachable!(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn unused_reservations_leave_another_account_half_of_the_capacity() {
        let addresses =
            Vec::from_iter((0..100).map(|host| Holder::Address([10, 0, 0, host].into())));
        let idle_s = measure_uploads(&[], 6000, BATCH_BYTES).await;
        assert!((4.9..5.1).contains(&idle_s), "{idle_s} s");
        for flooders in [addresses, vec![create_account(1); 100]] {
            let single_s = measure_uploads(&flooders, 1, BATCH_BYTES).await;
            let night_s = measure_uploads(&flooders, 6000, BATCH_BYTES).await;
            let largest_s = measure_uploads(&flooders, 1, 16 << 20).await;
            assert!(
                single_s < 0.2 && night_s < 2.1 * idle_s && largest_s < 3.2,
                "{:?}: {single_s} s, {night_s} s, {largest_s} s",
                flooders[0]
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn many_accounts_stay_within_the_capacity_and_cancelled_offers_leave_no_entry() {
        let (window, held_bytes) = (ShardWindow::new(CAPACITY_BYTES), Cell::new(0));
        let uploads = (0..2000).map(async |index: u32| {
            let offer = window.acquire_permit(create_account(index as u8), BATCH_BYTES);
            let Ok(_permit) = timeout(UPLOAD_TIME * (index % 20), offer).await else { return 0 };
            held_bytes.set(held_bytes.get() + BATCH_BYTES);
            sleep(UPLOAD_TIME).await;
            held_bytes.replace(held_bytes.get() - BATCH_BYTES)
        });
        let peak_bytes = join_all(uploads).await.into_iter().max();
        assert_eq!(peak_bytes, Some(CAPACITY_BYTES / BATCH_BYTES * BATCH_BYTES));
        assert!(window.0.lock().shares.is_empty());
    }
}
