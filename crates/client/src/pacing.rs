//! Paces bulk transactions, so that they do not raise the fee of the `general` lane (B3).
//!
//! The fee rises with each block that leaves transactions of the lane waiting. From protocol version 7
//! on that takes a second bulk sender. See `journal/fee-pacing.md`.

use crate::{Client, ClientError, decode_rows, poller::BlockPoller};
use gerdt_types::limits::{LANE_RESERVED_BYTES, MAX_BLOCK_BYTES, MAX_TRANSACTION_BYTES};
use gerdt_types::tables::{ActiveProtocolVersion, ChainStates, Table};
use gerdt_types::{Height, Lane, exempts_largest_sender};
use tokio::sync::{Mutex, watch};
use tokio::time::{Duration, Instant, sleep_until};

/// The bytes for each block if a lone sender can raise the fee. The rest absorbs jitter and the other lanes.
const MAX_RATE_BYTES: usize = MAX_BLOCK_BYTES / 4 * 3;
/// A block with no more than this never raises the fee.
const MIN_RATE_BYTES: usize = LANE_RESERVED_BYTES - MAX_TRANSACTION_BYTES;
/// What each block without a surcharge adds to the rate.
const RATE_STEP_BYTES: usize = MAX_BLOCK_BYTES / 256;
/// A poll can pass over a block, so the credit of this many accumulates.
const MAX_CREDIT_BLOCKS: usize = 2;
/// A fee falls from its cap to the minimum within this many blocks that have capacity (B3).
pub(crate) const FEE_DECAY_BLOCKS: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mode {
    Sending,
    /// Until the surcharge is zero. `idle_surcharge` is the last one, if the sender had nothing pending.
    Paused {
        idle_surcharge: Option<u64>,
    },
    /// Others raise the fee, so the sender pays it until `end_height`.
    Contended {
        end_height: Height,
    },
}

#[derive(Debug)]
struct PacerState {
    mode: Mode,
    rate_bytes: usize,
    max_rate_bytes: usize,
    /// A send needs a positive credit, and may exceed it.
    credit_bytes: isize,
    pending_count: usize,
    height: Option<Height>,
}

impl PacerState {
    fn new() -> Self {
        Self {
            mode: Mode::Sending,
            rate_bytes: MAX_RATE_BYTES,
            max_rate_bytes: MAX_RATE_BYTES,
            credit_bytes: MAX_RATE_BYTES as isize,
            pending_count: 0,
            height: None,
        }
    }

    fn record_version(&mut self, protocol_version: u32) {
        if exempts_largest_sender(protocol_version) {
            self.rate_bytes += MAX_BLOCK_BYTES - self.max_rate_bytes;
            self.max_rate_bytes = MAX_BLOCK_BYTES;
        }
    }

    fn allows_send(&self) -> bool {
        self.credit_bytes > 0 && !matches!(self.mode, Mode::Paused { .. })
    }

    /// A slow link leaves the credit at its maximum, and is then spared the polls.
    fn needs_poll(&self) -> bool {
        !self.allows_send() || self.credit_bytes < (MAX_CREDIT_BLOCKS * self.rate_bytes) as isize
    }

    fn record_send(&mut self, size_bytes: usize) {
        self.credit_bytes -= size_bytes as isize;
        self.pending_count += 1;
    }

    fn record_block(&mut self, height: Height, surcharge: u64) {
        let previous_height = self.height.replace(height);
        let block_count = (height - previous_height.unwrap_or(height)) as usize;
        let paused =
            Mode::Paused { idle_surcharge: (self.pending_count == 0).then_some(surcharge) };
        let is_contended = match self.mode {
            // So near the minimum rate, the sender cannot have caused it.
            Mode::Sending => surcharge > 0 && self.rate_bytes < MIN_RATE_BYTES / 4 * 5,
            Mode::Paused { idle_surcharge } => idle_surcharge.is_some_and(|last| surcharge >= last),
            Mode::Contended { .. } => false,
        };
        (self.mode, self.rate_bytes) = match self.mode {
            _ if is_contended => {
                (Mode::Contended { end_height: height + FEE_DECAY_BLOCKS }, self.max_rate_bytes)
            }
            Mode::Contended { end_height } if height < end_height => (self.mode, self.rate_bytes),
            _ if surcharge == 0 => {
                (Mode::Sending, self.max_rate_bytes.min(self.rate_bytes + RATE_STEP_BYTES))
            }
            // A surcharge at the first poll precedes the sender's transactions.
            Mode::Sending if previous_height.is_some() => {
                (paused, MIN_RATE_BYTES.max(self.rate_bytes / 2))
            }
            _ => (paused, self.rate_bytes),
        };
        let max_blocks = if self.mode == paused { 1 } else { MAX_CREDIT_BLOCKS };
        let credit_bytes = self.credit_bytes + (block_count * self.rate_bytes) as isize;
        self.credit_bytes = credit_bytes.min((max_blocks * self.rate_bytes) as isize);
    }
}

/// Admits the sends of one bulk write, in the order of their calls.
pub(crate) struct Pacer<'a> {
    client: &'a Client,
    state: watch::Sender<PacerState>,
    next_send_time: Mutex<Instant>,
}

/// A send that awaits its receipts.
pub(crate) struct PendingSend<'a>(&'a watch::Sender<PacerState>);

impl Drop for PendingSend<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|state| state.pending_count -= 1);
    }
}

impl<'a> Pacer<'a> {
    pub fn new(client: &'a Client) -> Self {
        let state = watch::Sender::new(PacerState::new());
        Self { client, state, next_send_time: Mutex::new(Instant::now()) }
    }

    /// Waits until `size_bytes` may be sent. The next send follows after at least `min_duration`.
    pub async fn start_send(&self, size_bytes: usize, min_duration: Duration) -> PendingSend<'_> {
        let mut next_send_time = self.next_send_time.lock().await;
        drop(self.state.subscribe().wait_for(PacerState::allows_send).await);
        let send_time = Instant::now().max(*next_send_time);
        sleep_until(send_time).await;
        let block_share = size_bytes as f64 / self.state.borrow().rate_bytes as f64;
        *next_send_time =
            send_time + min_duration.max(self.client.get_block_interval().mul_f64(block_share));
        self.state.send_modify(|state| state.record_send(size_bytes));
        PendingSend(&self.state)
    }

    /// Reads the heights and fees that sends of `total_bytes` need. It returns only with an error.
    pub async fn poll_blocks(&self, total_bytes: usize) -> ClientError {
        if total_bytes < MAX_RATE_BYTES {
            return std::future::pending().await;
        }
        let mut poller = BlockPoller::new(self.client);
        let ranges =
            [ChainStates::get_prefix_range(&()), ActiveProtocolVersion::get_prefix_range(&())];
        loop {
            drop(self.state.subscribe().wait_for(PacerState::needs_poll).await);
            let reply = poller.read_next_block(&ranges).await.and_then(|reply| {
                let version = decode_rows::<ActiveProtocolVersion>(&reply.value[1])?.pop();
                Ok((reply.height, decode_rows::<ChainStates>(&reply.value[0])?.pop(), version))
            });
            let (height, row, version) = match reply {
                Ok(reply) => reply,
                Err(error) => return error,
            };
            let surcharge = row.map_or(0, |row| row.1.fee_surcharges[Lane::General as usize].0);
            let version = version.map_or(self.client.get_genesis().protocol_version, |row| row.1);
            self.state.send_modify(|state| {
                state.record_version(version);
                state.record_block(height, surcharge);
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::program::{
        CHUNK_BYTES, MAX_PENDING_CHUNK_COUNT, MIN_PENDING_CHUNK_COUNT, TARGET_RECEIPT_BLOCKS,
    };
    use crate::transfer_window::TransferWindow;
    use futures::FutureExt;
    use gerdt_types::limits::MAX_FEE_MULTIPLIER;
    use std::collections::VecDeque;

    const CHUNK_COUNT: u64 = 1280;

    /// Sends [`CHUNK_COUNT`] chunks to a lane that takes `capacity` of them a block, and whose state is
    /// seen `lag_blocks` later. Returns the mean multiple of `min_fee` that they pay, the blocks, and the
    /// most blocks that a receipt takes.
    fn simulate_lane(
        protocol_version: u32,
        min_fee: u64,
        capacity: usize,
        lag_blocks: usize,
        has_rival: impl Fn(Height) -> bool,
    ) -> (f64, Height, u32) {
        let (mut state, mut unseen_blocks) = (PacerState::new(), VecDeque::new());
        let (mut sent_count, mut waiting_count, mut surcharge, mut total_fee) = (0, 0, 0, 0);
        let (sizes, interval) =
            (MIN_PENDING_CHUNK_COUNT..=MAX_PENDING_CHUNK_COUNT, Duration::from_secs(1));
        let window = TransferWindow::new(sizes, interval * TARGET_RECEIPT_BLOCKS);
        let (mut sends, mut max_receipt_blocks) = (VecDeque::new(), 0);
        for height in 1..100_000 {
            let max_count = sent_count + state.rate_bytes.div_ceil(CHUNK_BYTES) as u64;
            while sent_count < CHUNK_COUNT.min(max_count)
                && state.allows_send()
                && let Some(permit) = window.acquire_permit().now_or_never()
            {
                state.record_send(CHUNK_BYTES);
                sends.push_back((height, permit));
                (sent_count, waiting_count) = (sent_count + 1, waiting_count + 1);
            }
            let applied_count = capacity.min(waiting_count);
            waiting_count -= applied_count;
            total_fee += (min_fee + surcharge) * applied_count as u64;
            let change = (min_fee + surcharge).div_ceil(8);
            surcharge = match (waiting_count > 0 && !exempts_largest_sender(protocol_version))
                || has_rival(height)
            {
                true => (surcharge + change).min(min_fee * (MAX_FEE_MULTIPLIER - 1)),
                false => surcharge.saturating_sub(change),
            };
            unseen_blocks.push_back((height, surcharge, applied_count));
            if unseen_blocks.len() > lag_blocks {
                let (seen_height, surcharge, applied_count) = unseen_blocks.pop_front().unwrap();
                for (send_height, permit) in sends.drain(..applied_count) {
                    let receipt_blocks = (height + 1 - send_height) as u32;
                    max_receipt_blocks = max_receipt_blocks.max(receipt_blocks);
                    permit.record_latency(interval * receipt_blocks);
                }
                state.pending_count -= applied_count;
                state.record_version(protocol_version);
                state.record_block(seen_height, surcharge);
            }
            if (sent_count, waiting_count) == (CHUNK_COUNT, 0) {
                return (
                    total_fee as f64 / (min_fee * CHUNK_COUNT) as f64,
                    height,
                    max_receipt_blocks,
                );
            }
        }
        panic!("the sender has stopped: {state:?}");
    }

    #[test]
    fn a_lone_sender_pays_at_most_twice_the_minimum() {
        for min_fee in [1, 1000] {
            for (capacity, lag_blocks) in
                (6..=15).flat_map(|count| [2, 4, 8].map(|lag| (count, lag)))
            {
                let (multiple, block_count, _) =
                    simulate_lane(6, min_fee, capacity, lag_blocks, |_| false);
                let case =
                    format!("min_fee {min_fee}, capacity {capacity}, lag_blocks {lag_blocks}");
                assert!(multiple <= if capacity < 12 { 2.0 } else { 1.0 }, "{case}: {multiple}");
                assert!(block_count <= 2 * CHUNK_COUNT / capacity as u64, "{case}: {block_count}");
            }
        }
    }

    #[test]
    fn a_lone_sender_uses_all_capacity_under_protocol_version_7() {
        for (capacity, lag_blocks) in (4..=15).flat_map(|count| [2, 4, 6].map(|lag| (count, lag))) {
            let (_, block_count, receipt_blocks) =
                simulate_lane(7, 1, capacity, lag_blocks, |_| false);
            let min_count = CHUNK_COUNT.div_ceil(capacity as u64);
            assert!(block_count <= min_count * 5 / 4, "{capacity}, {lag_blocks}: {block_count}");
            assert!(
                receipt_blocks <= TARGET_RECEIPT_BLOCKS + 3,
                "{capacity}, {lag_blocks}: {receipt_blocks}"
            );
        }
    }

    #[test]
    fn a_rival_that_fills_some_or_all_blocks_cannot_stop_the_sender() {
        let lone_count = simulate_lane(6, 1, 15, 4, |_| false).1;
        for (version, min_fee) in [(6, 1), (6, 1000), (7, 1), (7, 1000)] {
            for period in 1..40 {
                for full_count in 1..=period {
                    let has_rival = |height| height % period < full_count;
                    let (_, block_count, _) = simulate_lane(version, min_fee, 15, 4, has_rival);
                    assert!(
                        block_count <= lone_count * (MAX_RATE_BYTES / MIN_RATE_BYTES) as u64,
                        "version {version}, min_fee {min_fee}, {full_count} of {period} blocks: {block_count}"
                    );
                }
            }
        }
    }
}
