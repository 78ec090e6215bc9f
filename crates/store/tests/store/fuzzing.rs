//! Mutated logs, and chunks whose descriptor a peer has forged to fit.

use gerdt_fuzz::fuzz_decoder;
use gerdt_store::{ChunkDescriptor, Disk, MemoryDisk, Store, StoreConfig};

use crate::fixtures::*;

#[test]
fn fuzzed_logs_are_refused_or_hold_a_committed_state() {
    let open_store = |disk| Store::open_on_disk(disk, StoreConfig::default());
    let (history, disk) = (generate_history(4), MemoryDisk::default());
    let store = open_store(disk.clone()).unwrap();
    for (height, (changes, _)) in (0..).zip(&history).skip(1) {
        store.commit(height, changes, changes).unwrap();
    }
    let log = disk.open_file("log").unwrap();
    let mut sample = vec![0; log.get_length().unwrap() as usize];
    log.read_exact_at(&mut sample, 0).unwrap();
    fuzz_decoder(2000, &[sample], |bytes| {
        let disk = MemoryDisk::default();
        disk.open_file("log").unwrap().append(bytes).unwrap();
        open_store(disk).map(|store| verify_rows(&store, &history).unwrap()).is_ok()
    });
}

#[test]
fn fuzzed_chunks_of_any_declared_size_are_rejected() {
    let snapshot = create_snapshot(&generate_history(3)[3].1);
    let descriptor = snapshot.describe_chunk(FULL_RANGE).unwrap();
    let original = snapshot.export_chunk(&FULL_RANGE).unwrap();
    assert!(descriptor.verify_chunk(&original).is_some());
    fuzz_decoder(5000, &[&original], |bytes| {
        let forged = ChunkDescriptor { size_bytes: bytes.len() as u64, ..descriptor.clone() };
        assert!(forged.verify_chunk(bytes).is_none());
        bytes.len() == original.len()
    });
}
