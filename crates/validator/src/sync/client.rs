//! Detects that this validator is behind, downloads a state and installs it.

use super::download::{BYTES_PER_MEGABYTE, Download};
use super::import::Importer;
use super::message::{Offer, SyncReply, SyncRequest};
use super::offers::OfferTable;
use super::{MIN_LAG_BLOCKS, PartId, SyncTransport};
use crate::Node;
use gerdt_consensus::runtime::run_blocking;
use gerdt_consensus::{PeerMessage, Runtime};
use gerdt_types::{Height, PublicKey, decode, encode};
use std::time::{Duration, SystemTime};
use std::{convert::Infallible, pin::pin};

const STATUS_COMPONENT: &str = "state_sync";
/// The lag that justifies another round after a sync. Under full blocks, execution is barely faster
/// than the chain, so only short further rounds make up for the time that a long one took.
const MIN_FOLLOW_UP_LAG_BLOCKS: u64 = 16;
/// How often the received offers are compared.
const SELECTION_INTERVAL: Duration = Duration::from_millis(100);
/// How often offers are requested.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A validator that considers itself caught up asks this often, in case it is mistaken.
const CAUGHT_UP_POLL_INTERVAL: Duration = Duration::from_secs(10);

/// After this time behind its peers without an executed block, a validator accepts any later state.
/// Peers that have synced hold no earlier blocks, however small the lag is.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

struct ReceivedPart {
    peer: PublicKey,
    height: Height,
    id: PartId,
    bytes: Vec<u8>,
}

pub(super) struct SyncClient<T> {
    node: Node,
    transport: T,
    offers: OfferTable,
    /// The status while there is nothing to sync.
    idle_status: Option<String>,
    /// The bytes that the last two rounds fetched, latest first. Cleared on catching up.
    round_bytes: [Option<u64>; 2],
    total_fetched_bytes: u64,
    /// Whether a download was left for an offer with more peers. Cleared on catching up.
    has_switched_offer: bool,
}

impl<T: SyncTransport> SyncClient<T> {
    pub fn new(node: Node, transport: T) -> Self {
        Self {
            node,
            transport,
            offers: OfferTable::default(),
            idle_status: None,
            round_bytes: [None; 2],
            total_fetched_bytes: 0,
            has_switched_offer: false,
        }
    }

    /// Runs until a storage fault.
    pub async fn run(&mut self, context: &impl Runtime) -> anyhow::Result<Infallible> {
        loop {
            let mut download = Download::new(self.wait_for_offer(context).await?);
            let Offer { state, size_bytes, .. } = download.offer;
            tracing::info!(state.height, size_bytes, "started a state sync");
            self.fetch_parts(context, &mut download).await?;
            self.transport.cancel_parts();
            self.total_fetched_bytes += download.fetched_bytes;
            if download.is_complete() {
                self.install_state(context, &download).await?;
            } else {
                // A round that execution overtook only slowed execution, so none follows it.
                self.round_bytes = [None; 2];
            }
        }
    }

    async fn wait_for_offer(&mut self, context: &impl Runtime) -> anyhow::Result<Offer> {
        let mut time_since_poll = POLL_INTERVAL;
        let (mut previous_height, mut stall_deadline) = (None, context.current());
        loop {
            let required_count = self.refresh_offers(context.current());
            let (consensus, height) = (self.node.get_consensus(), self.get_executed_height());
            let is_behind =
                !consensus.is_caught_up() || consensus.get_status().finalized_height > height;
            if previous_height.replace(height) != Some(height) || !is_behind {
                stall_deadline = context.current() + STALL_TIMEOUT;
            }
            let is_stalled = context.current() >= stall_deadline;
            let is_caught_up = consensus.is_caught_up() && !is_stalled;
            if is_caught_up {
                (self.round_bytes, self.has_switched_offer) = ([None; 2], false);
            }
            let min_height = height + if is_stalled { 1 } else { self.get_min_lag_blocks() };
            if let Some(offer) = self.offers.select_offer(min_height, required_count) {
                return Ok(offer.clone());
            }
            let interval = if is_caught_up { CAUGHT_UP_POLL_INTERVAL } else { POLL_INTERVAL };
            if time_since_poll >= interval {
                time_since_poll = Duration::ZERO;
                self.request_offers(min_height);
                if is_caught_up {
                    let store = self.node.get_writer().store.clone();
                    run_blocking(context, move || store.discard_staged_state()).await?;
                }
            }
            let status = match &self.idle_status {
                Some(status) => status.clone(),
                None if is_caught_up => "not needed".to_owned(),
                None => format!(
                    "not syncing: fewer than {required_count} validators offer the same state at height {min_height} or above"
                ),
            };
            self.node.set_component_status(STATUS_COMPONENT, status);
            self.collect_offers(context).await;
            time_since_poll += SELECTION_INTERVAL;
        }
    }

    /// Follow-up rounds continue only while each halves the download, so they always end.
    fn get_min_lag_blocks(&self) -> u64 {
        match self.round_bytes {
            [Some(latest), previous] if previous.is_none_or(|previous| latest < previous / 2) => {
                MIN_FOLLOW_UP_LAG_BLOCKS
            }
            _ => MIN_LAG_BLOCKS,
        }
    }

    /// Receives replies for one selection interval.
    async fn collect_offers(&mut self, context: &impl Runtime) {
        let mut poll_timer = pin!(context.sleep(SELECTION_INTERVAL));
        loop {
            let message = tokio::select! {
                biased;
                () = &mut poll_timer => return,
                message = self.transport.receive_reply() => message,
            };
            self.receive_reply(message, context.current());
        }
    }

    /// Returns when `download` is complete or obsolete, and none of its imports is running.
    async fn fetch_parts(
        &mut self,
        context: &impl Runtime,
        download: &mut Download,
    ) -> anyhow::Result<()> {
        let height = download.offer.state.height;
        let mut importer = Importer::new(context, self.node.get_writer().store.clone());
        let mut poll_timer = pin!(context.sleep(Duration::ZERO));
        while !download.is_complete() {
            let peers = self.offers.list_peers(&download.offer);
            self.transport.request_parts(download, &peers, context.current());
            tokio::select! {
                biased;
                result = importer.wait_for_outcome() => {
                    let (peer, id, outcome) = result?;
                    download.finish_import(peer, id, outcome);
                }
                () = &mut poll_timer => {
                    if self.is_obsolete(&download.offer, context.current()) {
                        break;
                    }
                    // Peers that connected late retain only later states. Switching only once keeps
                    // faulty peers from restarting the download at every new state.
                    if !self.has_switched_offer && self.offers.has_better_offer(&download.offer) {
                        self.has_switched_offer = true;
                        break;
                    }
                    self.request_offers(height);
                    self.report_progress(download);
                    poll_timer.set(context.sleep(POLL_INTERVAL));
                }
                message = self.transport.receive_reply(), if importer.has_capacity() => {
                    if let Some(part) = self.receive_reply(message, context.current())
                        && part.height == height
                        && let Some(commitment) = download.start_import(part.peer, part.id, context.current())
                    {
                        importer.push_part(part.peer, part.id, commitment, part.bytes);
                    }
                }
            }
        }
        // A late import could overwrite rows that the next download has already counted as held.
        importer.finish_imports().await
    }

    fn request_offers(&mut self, min_height: Height) {
        self.transport.broadcast_request(encode(&SyncRequest::Offers { min_height }));
    }

    async fn install_state(
        &mut self,
        context: &impl Runtime,
        download: &Download,
    ) -> anyhow::Result<()> {
        let (node, state) = (self.node.clone(), download.offer.state);
        let install = move |store: &gerdt_store::Store| {
            // Block execution continues during a download and may have overtaken it.
            if store.get_snapshot().get_height() < state.height {
                store.install_staged_state(state)?;
            }
            Ok(())
        };
        run_blocking(context, move || node.replace_state(install)).await?;
        let Download { fetched_bytes, reused_bytes, .. } = download;
        tracing::info!(state.height, fetched_bytes, reused_bytes, "finished a state sync");
        self.round_bytes = [Some(*fetched_bytes), self.round_bytes[0]];
        self.idle_status = Some(format!(
            "synced to height {} with {} MB in all; last round: {}",
            state.height,
            self.total_fetched_bytes / BYTES_PER_MEGABYTE,
            download.describe_progress()
        ));
        Ok(())
    }

    /// Records the offers in `message`, or returns the part that it holds.
    fn receive_reply(&mut self, message: PeerMessage, now: SystemTime) -> Option<ReceivedPart> {
        let peer = message.sender;
        match decode(&message.bytes).ok()? {
            SyncReply::Offers(offers) => {
                self.offers.record_offers(peer, offers, now);
                None
            }
            SyncReply::Part { height, id, bytes } => Some(ReceivedPart { peer, height, id, bytes }),
        }
    }

    /// Removes stale offers, and returns f+1 for the latest known validator set.
    fn refresh_offers(&mut self, now: SystemTime) -> usize {
        let verifier = self.node.get_consensus().get_finality_verifier();
        let validators = verifier.get_validators();
        self.offers.remove_stale_offers(now, |peer| validators.find_index(peer).is_some());
        validators.get_max_faulty_count() + 1
    }

    /// Returns whether execution has reached `offer`, or the peers have replaced it.
    fn is_obsolete(&mut self, offer: &Offer, now: SystemTime) -> bool {
        let required_count = self.refresh_offers(now);
        self.get_executed_height() >= offer.state.height
            || self.offers.is_replaced(offer, required_count)
    }

    fn report_progress(&self, download: &Download) {
        let (height, peer_count) =
            (download.offer.state.height, self.offers.list_peers(&download.offer).len());
        let status = format!(
            "syncing to height {height} from {peer_count} peers: {}",
            download.describe_progress()
        );
        self.node.set_component_status(STATUS_COMPONENT, status);
    }

    fn get_executed_height(&self) -> Height {
        self.node.get_executed_state().get_height()
    }
}
