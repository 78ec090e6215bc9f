//! The archive of final blocks and certificates, which also fetches the missing ones from peers.

pub(crate) mod delivery_queue;
mod request_timeouts;
mod stores;

use crate::block_relay::create_block_relay;
use crate::network::{Channel, MAILBOX_SIZE, Oracle};
use crate::peer_set::PeerSet;
use crate::wire::{Digest, WireBlock};
use crate::{ConsensusError, Runtime};
use crate::{handle::SchemeProvider, handle::SharedState, scheme::Scheme};
use commonware_broadcast::buffered;
use commonware_codec::CodecShared;
use commonware_consensus::marshal::{self, standard::Standard};
use commonware_consensus::types::{Epoch, Height, Round, View, ViewDelta};
use commonware_cryptography::{Digested, certificate::Verifier};
use commonware_parallel::Sequential;
use commonware_runtime::Handle;
use commonware_runtime::buffer::paged::{CacheRef, page_size};
use commonware_storage::archive::prunable;
use commonware_storage::translator::EightCap;
use commonware_utils::{NZDuration, NZU64, NZUsize};
use delivery_queue::DeliveryQueue;
use gerdt_types::Block;
use request_timeouts::{MAX_FETCH_DURATION, add_request_timeouts};
use std::num::{NonZeroU16, NonZeroUsize};
use std::{sync::Arc, time::Duration};
use stores::{CheckedBlocks, DurableCertificates};

pub(crate) type Marshal = marshal::core::Mailbox<Scheme, Standard<WireBlock>>;
type Archive<E, V> = prunable::Archive<EightCap, E, Digest, V>;

/// The payload of a 4 KiB page. It is part of the storage format.
pub(crate) const PAGE_BYTES: NonZeroU16 = page_size(4096);
/// The size of each open file's write buffer, and of the buffer for reading it at start-up.
pub(crate) const IO_BUFFER_BYTES: NonZeroUsize = NZUsize!(16 << 10);
/// Views below the last finalized one whose votes and proposals are kept for slower peers.
pub(crate) const VIEW_RETENTION: ViewDelta = ViewDelta::new(16);
pub(crate) const MAX_UNACKNOWLEDGED_BLOCK_COUNT: u64 = 8;
pub(crate) const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const FETCH_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) fn create_page_cache() -> CacheRef {
    CacheRef::new(PAGE_BYTES, NZUsize!(128))
}

pub(crate) struct ArchiveConfig<E: Runtime> {
    pub shared: Arc<SharedState>,
    pub oracle: Oracle,
    pub peers: PeerSet,
    pub block_channel: Channel<E>,
    pub request_channel: Channel<E>,
    pub delivery_queue: DeliveryQueue,
}

/// Opens the archive and starts its tasks.
pub(crate) async fn start_archive<E: Runtime>(
    context: &E,
    config: ArchiveConfig<E>,
) -> Result<(Marshal, Handle<()>), ConsensusError> {
    let codec_config = Scheme::certificate_codec_config_unbounded();
    let certificates = open_archive(context, "certificates", codec_config).await?;
    let blocks = CheckedBlocks(open_archive(context, "blocks", ()).await?);
    let local_key = config.shared.local_key.clone();
    let marshal_config = marshal::Config {
        epocher: config.shared.create_epocher(),
        provider: SchemeProvider(config.shared.clone()),
        start: marshal::Start::Genesis(create_genesis_block(&config.shared)),
        partition_prefix: "marshal".into(),
        mailbox_size: MAILBOX_SIZE,
        view_retention: VIEW_RETENTION,
        prunable_items_per_section: NZU64!(64),
        page_cache: create_page_cache(),
        replay_buffer: IO_BUFFER_BYTES,
        key_write_buffer: IO_BUFFER_BYTES,
        value_write_buffer: IO_BUFFER_BYTES,
        block_codec_config: (),
        max_repair: NZUsize!(32),
        max_pending_acks: NZUsize!(MAX_UNACKNOWLEDGED_BLOCK_COUNT as usize),
        strategy: Sequential,
    };
    let certificates = DurableCertificates(certificates);
    let (actor, marshal, _) =
        marshal::core::Actor::init(context.child("marshal"), certificates, blocks, marshal_config)
            .await;

    let broadcast_config = buffered::Config {
        public_key: local_key.clone(),
        mailbox_size: MAILBOX_SIZE,
        // Per sender. A leader's next block follows only after the votes on this one.
        deque_size: 1,
        priority: true,
        codec_config: (),
        peer_provider: config.peers.clone(),
        strategy: Sequential,
    };
    let (broadcast, buffer) = buffered::Engine::new(context.child("broadcast"), broadcast_config);
    broadcast.start(create_block_relay(config.shared.clone(), config.block_channel));

    let resolver_config = marshal::resolver::p2p::Config {
        public_key: local_key,
        peer_provider: config.peers,
        blocker: config.oracle,
        mailbox_size: MAILBOX_SIZE,
        // The wrapper of the channel ends each request earlier.
        fetch_timeout: NZDuration!(MAX_FETCH_DURATION + FETCH_TIMEOUT),
        fetch_retry_delay: FETCH_RETRY_DELAY,
        priority_requests: true,
        priority_responses: false,
    };
    let resolver = marshal::resolver::p2p::init(
        context.child("backfill"),
        resolver_config,
        add_request_timeouts(
            context.child("request_timeouts"),
            config.shared,
            config.request_channel,
        ),
    );
    Ok((marshal, actor.start(config.delivery_queue, buffer, resolver)))
}

fn create_genesis_block(shared: &SharedState) -> Digested<WireBlock> {
    WireBlock::seal(Block::create_genesis(&shared.chain_id)).expect("the genesis block is valid")
}

/// Creates the files for the proposals of `epoch`, by storing a block in the unused view 0. The
/// library would create them for the first proposal, and on a slow disk each leader in turn would
/// miss its view for that.
pub(crate) async fn prepare_proposal_cache(marshal: &Marshal, shared: &SharedState, epoch: u64) {
    let round = Round::new(Epoch::new(epoch), View::zero());
    // This fails only if the archive has stopped, which ends the node.
    let _ = marshal.verified(round, create_genesis_block(shared)).await;
}

async fn open_archive<E: Runtime, V: CodecShared>(
    context: &E,
    name: &'static str,
    codec_config: V::Cfg,
) -> Result<Archive<E, V>, ConsensusError> {
    let config = prunable::Config {
        translator: EightCap,
        metadata_partition: format!("{name}-metadata"),
        key_partition: format!("{name}-keys"),
        key_page_cache: create_page_cache(),
        value_partition: format!("{name}-values"),
        compression: None,
        codec_config,
        items_per_section: NZU64!(256),
        key_write_buffer: IO_BUFFER_BYTES,
        value_write_buffer: IO_BUFFER_BYTES,
        replay_buffer: IO_BUFFER_BYTES,
    };
    Archive::init(context.child(name), config)
        .await
        .map_err(|error| ConsensusError::Storage(format!("cannot open {name}-*: {error}")))
}

/// Fetches the block at `height` with its certificate, if it has one. Any single peer may be lying
/// about its height or unwilling to serve, so many are asked. A peer that knows a later validator
/// set is not: its certificate would fail the check, and the library would disconnect it.
pub(crate) fn request_finalization(marshal: &Marshal, shared: &SharedState, height: u64) {
    let peers = Vec::from_iter(shared.backfill_peers.lock().iter().cloned());
    if let Ok(peers) = peers.try_into() {
        marshal.hint_finalized(Height::new(height), peers);
    }
}
