//! The recent states that a validator keeps for peers that are behind.
//!
//! Each state holds up to one checkpoint's changes in memory, so none is kept until a peer asks.

use super::SNAPSHOT_INTERVAL_BLOCKS;
use super::message::{Offer, PartId, hash_manifest_page};
use gerdt_store::{ChunkDescriptor, Snapshot, StoreError};
use gerdt_types::{Height, StateCommitment, encode};
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

/// Small enough that a vote behind a chunk waits only milliseconds. Offers depend on this and on
/// the page length, so both are part of the wire protocol.
const MAX_CHUNK_BYTES: u64 = 512 << 10;
const CHUNKS_PER_MANIFEST_PAGE: usize = 1024;
/// The newest states are retained, and of the older ones the last that a peer fetched from.
const RECENT_STATE_COUNT: usize = 4;
/// States are retained for this long after a request from a peer that is behind.
const DEMAND_TIMEOUT_BLOCKS: u64 = 256;

struct Manifest {
    offer: Offer,
    chunks: Vec<(u32, ChunkDescriptor)>,
}

pub(super) struct RetainedState {
    snapshot: Snapshot,
    /// Computed at the first request.
    manifest: OnceLock<Manifest>,
}

impl RetainedState {
    fn load_manifest(&self) -> Result<&Manifest, StoreError> {
        if let Some(manifest) = self.manifest.get() {
            return Ok(manifest);
        }
        let chunks: Vec<_> = (0..).zip(self.snapshot.list_chunks(MAX_CHUNK_BYTES)?).collect();
        let pages = chunks.chunks(CHUNKS_PER_MANIFEST_PAGE);
        let offer = Offer {
            state: StateCommitment {
                height: self.snapshot.get_height(),
                root: self.snapshot.get_root(),
            },
            size_bytes: self.snapshot.get_size_bytes(),
            manifest_hashes: pages.map(|page| hash_manifest_page(&encode(&page))).collect(),
        };
        Ok(self.manifest.get_or_init(|| Manifest { offer, chunks }))
    }

    /// Blocking.
    pub fn load_offer(&self) -> Result<Offer, StoreError> {
        Ok(self.load_manifest()?.offer.clone())
    }

    /// Blocking.
    pub fn read_part(&self, id: PartId) -> Result<Option<Vec<u8>>, StoreError> {
        let chunks = &self.load_manifest()?.chunks;
        match id {
            PartId::ManifestPage(index) => {
                Ok(chunks.chunks(CHUNKS_PER_MANIFEST_PAGE).nth(index as usize).as_ref().map(encode))
            }
            PartId::Chunk(index) => {
                let chunk = chunks.get(index as usize);
                chunk.map(|(_, chunk)| self.snapshot.export_chunk(&chunk.range)).transpose()
            }
        }
    }
}

/// The retained states by height.
#[derive(Default)]
pub(crate) struct RetainedStates {
    /// Each state with the `use_count` at its last use, or 0.
    states: BTreeMap<Height, (Arc<RetainedState>, u64)>,
    use_count: u64,
    demand_end_height: Height,
}

impl RetainedStates {
    /// Takes note of a newly executed state.
    pub fn record_execution(&mut self, snapshot: &Snapshot) {
        if snapshot.get_height() > self.demand_end_height {
            self.states.clear();
        } else if snapshot.get_height().is_multiple_of(SNAPSHOT_INTERVAL_BLOCKS) {
            self.retain_state(snapshot.clone());
        }
    }

    pub(super) fn record_demand(&mut self, executed_height: Height) {
        self.demand_end_height = executed_height + DEMAND_TIMEOUT_BLOCKS;
    }

    pub(super) fn retain_state(&mut self, snapshot: Snapshot) {
        let entry = self.states.entry(snapshot.get_height());
        entry.or_insert_with(|| {
            (Arc::new(RetainedState { snapshot, manifest: OnceLock::new() }), 0)
        });
        let Some(&recent_height) = self.states.keys().nth_back(RECENT_STATE_COUNT - 1) else {
            return;
        };
        let older_uses = self.states.range(..recent_height).map(|(_, (_, last_use))| *last_use);
        let latest_use = older_uses.max().filter(|&last_use| last_use > 0);
        self.states.retain(|height, (_, last_use)| {
            *height >= recent_height || Some(*last_use) == latest_use
        });
    }

    pub(super) fn list_states(&self, min_height: Height) -> Vec<Arc<RetainedState>> {
        self.states.range(min_height..).map(|(_, (state, _))| state.clone()).collect()
    }

    pub(super) fn use_state(&mut self, height: Height) -> Option<Arc<RetainedState>> {
        let (state, last_use) = self.states.get_mut(&height)?;
        self.use_count += 1;
        *last_use = self.use_count;
        Some(state.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_store::{MemoryDisk, Store, StoreConfig};
    use gerdt_types::Changes;

    #[test]
    fn states_are_retained_on_demand_and_an_old_one_only_after_use() {
        let store = Store::open_on_disk(MemoryDisk::default(), StoreConfig::default()).unwrap();
        let execute_until = |states: &mut RetainedStates, last_height| {
            for height in store.get_snapshot().get_height() + 1..=last_height {
                states.record_execution(
                    &store.commit(height, &Changes::new(), &Changes::new()).unwrap(),
                );
            }
            Vec::from_iter(states.list_states(0).iter().map(|state| state.snapshot.get_height()))
        };
        let mut states = RetainedStates::default();
        assert!(execute_until(&mut states, 20).is_empty());
        states.record_demand(20);
        assert_eq!(execute_until(&mut states, 60), [32, 40, 48, 56]);

        assert!(states.use_state(24).is_none());
        let state = states.use_state(40).unwrap();
        for create_id in [PartId::Chunk, PartId::ManifestPage] {
            assert!(state.read_part(create_id(0)).unwrap().is_some());
            assert!(state.read_part(create_id(u32::MAX)).unwrap().is_none());
        }
        assert_eq!(execute_until(&mut states, 100), [40, 72, 80, 88, 96]);
        assert!(execute_until(&mut states, 21 + DEMAND_TIMEOUT_BLOCKS).is_empty());
    }
}
