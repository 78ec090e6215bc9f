//! Admission control. An uploader reserves capacity with a small offer, so that it transfers no
//! bytes that would then be refused.

use super::shard_window::WindowPermit;
use gerdt_types::storage::EncodingNumber;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// How long reserved capacity waits for its upload.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(3);

/// The capacity of the accepted offers, by the first encoding of the upload that each expects.
#[derive(Default)]
pub struct Reservations(Arc<Mutex<BTreeMap<EncodingNumber, WindowPermit>>>);

impl Reservations {
    /// Keeps `permit` for the upload of encoding `number`, for [`RESERVATION_TIMEOUT`].
    pub fn reserve_capacity(&self, number: EncodingNumber, permit: WindowPermit) {
        // Repeated offers share the first one's timer, which bounds the tasks.
        if self.0.lock().insert(number, permit).is_none() {
            let reservations = self.0.clone();
            tokio::spawn(async move {
                tokio::time::sleep(RESERVATION_TIMEOUT).await;
                reservations.lock().remove(&number);
            });
        }
    }

    pub fn take_reservation(&self, number: EncodingNumber) -> Option<WindowPermit> {
        self.0.lock().remove(&number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{results::ShardWindow, rpc::Holder};
    use tokio::time::Instant;

    #[tokio::test(start_paused = true)]
    async fn unused_reservations_expire() {
        let (reservations, start) = (Reservations::default(), Instant::now());
        let (window, holder) = (ShardWindow::new(2), Holder::Address([127, 0, 0, 1].into()));
        for number in 0..2 {
            reservations.reserve_capacity(number, window.acquire_permit(holder, 1).await);
        }
        let _used_permit = reservations.take_reservation(0).unwrap();
        assert!(reservations.take_reservation(0).is_none());

        let _permit = window.acquire_permit(holder, 1).await;
        assert_eq!(start.elapsed(), RESERVATION_TIMEOUT);
    }
}
