//! Generated data, and a reference implementation of the state root.

use std::collections::BTreeMap;

use gerdt_store::{MemoryDisk, Snapshot, Store, StoreConfig};
use gerdt_types::{
    Changes, Hash, KeyRange, StateRead, StorageError, limits::MAX_KEY_BYTES, proof::*,
};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;

pub type Model = BTreeMap<Vec<u8>, Vec<u8>>;

pub const FULL_RANGE: KeyRange = KeyRange { start: Vec::new(), end: None };

/// Limits so small that a few commits cause checkpoints, compaction and cache evictions.
pub const SMALL_CONFIG: StoreConfig = StoreConfig {
    cache_bytes: 64 << 10,
    dirty_bytes: 96 << 10,
    log_bytes: 12 << 10,
    segment_bytes: 16 << 10,
};

pub fn open_store(disk: &MemoryDisk) -> Store {
    Store::open_on_disk(disk.clone(), SMALL_CONFIG).unwrap()
}

/// Returns a short key over a small alphabet, so that keys are often prefixes of each other.
pub fn generate_key(rng: &mut ChaCha8Rng) -> Vec<u8> {
    (0..rng.random_range(0..6)).map(|_| *[0, 1, 0x7f, 0x80, 0xff].choose(rng).unwrap()).collect()
}

/// Returns a point, prefix, unbounded or arbitrary (possibly inverted) range.
pub fn generate_range(rng: &mut ChaCha8Rng) -> KeyRange {
    let start = generate_key(rng);
    match rng.random_range(0..4) {
        0 => KeyRange::from_key(start),
        1 => KeyRange::from_prefix(start),
        2 => KeyRange { start, end: None },
        _ => KeyRange { start, end: Some(generate_key(rng)) },
    }
}

/// Returns inserts, updates, deletions of absent keys and deletions of runs of `model`'s rows.
pub fn generate_changes(rng: &mut ChaCha8Rng, model: &Model) -> Changes {
    let mut changes = BTreeMap::new();
    for _ in 0..rng.random_range(0..30) {
        let length = *[0, 1, 8, 30, 30, 100, 100, 600, 3000].choose(rng).unwrap();
        changes
            .insert(generate_key(rng), rng.random_ratio(4, 5).then(|| vec![rng.random(); length]));
    }
    if let Some(start) = model.keys().choose(rng) {
        let deleted_rows = model.range(start.clone()..).take(rng.random_range(0..8));
        changes.extend(deleted_rows.map(|(key, _)| (key.clone(), None)));
    }
    Changes::from_iter(changes)
}

/// Returns rows that branch at every bit of the longest key of zeros.
pub fn create_deepest_model() -> Model {
    let deepest_key = vec![0; MAX_KEY_BYTES];
    let mut model = Model::from([(deepest_key.clone(), vec![1])]);
    for index in 0..MAX_KEY_BYTES {
        model.insert(deepest_key[..index].to_vec(), vec![2]);
        model.extend((0..8).map(|bit| ([&deepest_key[..index], &[1 << bit]].concat(), vec![3])));
    }
    model
}

pub fn apply_to_model(model: &mut Model, changes: &Changes) {
    for (key, value) in changes.iter() {
        match value {
            Some(value) => model.insert(key.to_vec(), value.to_vec()),
            None => model.remove(key),
        };
    }
}

pub fn create_inserts(model: &Model) -> Changes {
    model.iter().map(|(key, value)| (key.clone(), Some(value.clone()))).collect()
}

pub fn create_snapshot(model: &Model) -> Snapshot {
    open_store(&MemoryDisk::default()).commit(1, &create_inserts(model), &Changes::new()).unwrap()
}

pub fn read_all_rows(snapshot: &Snapshot) -> Model {
    snapshot.scan_bytes(&FULL_RANGE, usize::MAX).unwrap().into_iter().collect()
}

/// Computes the root from its definition in docs/design/storage.md, bit by bit.
pub fn compute_reference_root(model: &Model) -> Hash {
    fn hash_subtree(leaves: &[(String, Hash)], bit_index: usize) -> Option<Hash> {
        if leaves.len() <= 1 {
            return leaves.first().map(|(_, hash)| *hash);
        }
        let (left, right) =
            leaves.split_at(leaves.partition_point(|(bits, _)| bits.as_bytes()[bit_index] == b'0'));
        match (hash_subtree(left, bit_index + 1), hash_subtree(right, bit_index + 1)) {
            (Some(left), Some(right)) => Some(compute_branch_hash(&left, &right)),
            (left, right) => left.or(right),
        }
    }
    let encode_bits =
        |key: &[u8]| key.iter().map(|byte| format!("1{byte:08b}")).collect::<String>() + "0";
    let leaves = model
        .iter()
        .map(|(key, value)| (encode_bits(key), compute_leaf_hash(key, &compute_value_hash(value))));
    hash_subtree(&leaves.collect::<Vec<_>>(), 0).unwrap_or_else(compute_empty_root)
}

/// The changes at each height, and the rows after them. Height 0 is empty.
pub fn generate_history(last_height: usize) -> Vec<(Changes, Model)> {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let mut history = vec![Default::default()];
    let mut model = Model::new();
    for _ in 0..last_height {
        let changes = generate_changes(rng, &model);
        apply_to_model(&mut model, &changes);
        history.push((changes, model.clone()));
    }
    history
}

/// Asserts that both trees hold the rows of the store's height, and returns that height.
pub fn verify_rows(store: &Store, history: &[(Changes, Model)]) -> Result<u64, StorageError> {
    let snapshot = store.get_snapshot();
    let expected = history[snapshot.get_height() as usize].1.scan_bytes(&FULL_RANGE, usize::MAX)?;
    assert_eq!(snapshot.scan_bytes(&FULL_RANGE, usize::MAX)?, expected);
    assert_eq!(store.scan_local(&FULL_RANGE, usize::MAX)?, expected);
    Ok(snapshot.get_height())
}
