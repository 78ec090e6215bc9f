//! Mutated requests and offers of state sync.

use super::message::{PartId, SyncReply, SyncRequest};
use super::{offers::OfferTable, retention::RetainedStates};
use gerdt_fuzz::fuzz_decoder;
use gerdt_store::{MemoryDisk, Store, StoreConfig};
use gerdt_types::{Changes, PublicKey, decode, encode};
use std::time::UNIX_EPOCH;

/// Retains a state at height 1, which has one manifest page and one chunk.
fn create_states() -> RetainedStates {
    let store = Store::open_on_disk(MemoryDisk::default(), StoreConfig::default()).unwrap();
    let (rows, mut states) = ([(vec![1], Some(vec![2]))], RetainedStates::default());
    states.retain_state(store.commit(1, &Changes::from_iter(rows), &Changes::new()).unwrap());
    states
}

#[test]
fn fuzzed_requests_obtain_only_existing_parts() {
    let mut states = create_states();
    let ids = [PartId::ManifestPage(0), PartId::Chunk(0)];
    fuzz_decoder(3000, &ids.map(|id| encode(&SyncRequest::Part { height: 1, id })), |bytes| {
        let Ok(SyncRequest::Part { height, id }) = decode(bytes) else { return false };
        let part = states.use_state(height).and_then(|state| state.read_part(id).unwrap());
        assert_eq!(part.is_some(), height == 1 && ids.contains(&id));
        true
    });
}

#[test]
fn fuzzed_offers_of_one_peer_change_no_selection() {
    let offer = create_states().use_state(1).unwrap().load_offer().unwrap();
    let mut table = OfferTable::default();
    for index in 1..=2 {
        table.record_offers(PublicKey([index; 32]), vec![offer.clone()], UNIX_EPOCH);
    }
    fuzz_decoder(3000, &[encode(&SyncReply::Offers(vec![offer.clone()]))], |bytes| {
        let Ok(SyncReply::Offers(offers)) = decode(bytes) else { return false };
        table.record_offers(PublicKey([0; 32]), [offers.clone(), offers].concat(), UNIX_EPOCH);
        assert_eq!(table.select_offer(0, 2), Some(&offer));
        assert!(!table.has_better_offer(&offer));
        true
    });
}
