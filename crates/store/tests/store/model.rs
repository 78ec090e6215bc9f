//! The store against a `BTreeMap`.

use std::{collections::VecDeque, thread};

use gerdt_store::{Disk, MemoryDisk, Snapshot, SnapshotReader, Store, StoreError};
use gerdt_types::{Changes, KeyRange, StateRead, limits::MAX_KEY_BYTES};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixtures::*;

/// Checks a scan of `range`, and a verified read of it in chunks of at most `max_rows`.
fn assert_range_matches(snapshot: &Snapshot, model: &Model, range: &KeyRange, max_rows: usize) {
    assert_eq!(snapshot.scan_bytes(range, max_rows), model.scan_bytes(range, max_rows));
    let (mut rows, mut resume_key) = (Vec::new(), Some(range.start.clone()));
    while let Some(start) = resume_key {
        let remaining = KeyRange { start, end: range.end.clone() };
        let proof = snapshot.prove_range(&remaining, max_rows, 4000).unwrap();
        let verified = proof.verify(&snapshot.get_root(), &remaining).unwrap();
        assert!(verified.rows.len() <= max_rows.max(1));
        rows.extend(verified.rows);
        resume_key = verified.resume_key;
    }
    assert_eq!(rows, model.scan_bytes(range, usize::MAX).unwrap(), "{range:?}");
}

/// Mixes stored keys, their neighbors and random ones, so that each read starts on another's path.
fn assert_reader_matches(mut rng: ChaCha8Rng, snapshot: &Snapshot, model: &Model) {
    let (reader, rng) = (SnapshotReader::new(snapshot.clone()), &mut rng);
    for key in model.keys().skip(rng.random_range(0..=model.len())).take(8) {
        for key in [key.clone(), [&key[..], &[0]].concat(), generate_key(rng), key.clone()] {
            assert_eq!(reader.get_bytes(&key), model.get_bytes(&key));
            let prefix = key[..rng.random_range(0..=key.len())].to_vec();
            for range in [KeyRange::from_prefix(prefix), generate_range(rng)] {
                assert_eq!(reader.scan_bytes(&range, 3), model.scan_bytes(&range, 3), "{range:?}");
            }
        }
    }
}

#[test]
fn random_history_matches_model() {
    for seed in 0..12 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let disk = MemoryDisk::default();
        let mut store = open_store(&disk);
        let (mut state, mut local) = (Model::new(), Model::new());
        let mut history = VecDeque::new();
        for height in 0..150 {
            let (changes, local_changes) =
                (generate_changes(rng, &state), generate_changes(rng, &local));
            apply_to_model(&mut state, &changes);
            apply_to_model(&mut local, &local_changes);
            store.commit(height, &changes, &local_changes).unwrap();
            if rng.random_ratio(1, 10) {
                store = open_store(&disk);
            }
            let snapshot = store.get_snapshot();
            assert_eq!(snapshot.get_height(), height);
            assert_eq!(snapshot.get_root(), compute_reference_root(&state), "seed {seed}");
            assert_eq!(
                store.scan_local(&FULL_RANGE, usize::MAX),
                local.scan_bytes(&FULL_RANGE, usize::MAX)
            );

            history.push_front((snapshot, state.clone()));
            history.truncate(30);
            for (snapshot, model) in [&history[0], &history[history.len() - 1]] {
                assert_reader_matches(rng.clone(), snapshot, model);
                for _ in 0..5 {
                    let key = generate_key(rng);
                    assert_eq!(snapshot.get_bytes(&key), model.get_bytes(&key));
                    assert_eq!(store.get_local(&key), local.get_bytes(&key));
                    assert_range_matches(
                        snapshot,
                        model,
                        &generate_range(rng),
                        rng.random_range(0..20),
                    );
                }
            }
        }
    }
}

#[test]
fn root_matches_golden_digest() {
    let model =
        Model::from([(vec![], vec![1]), (vec![0], vec![]), (b"key".to_vec(), b"value".to_vec())]);
    assert_eq!(
        create_snapshot(&model).get_root().to_string(),
        "0c3e7210fb5bde7a3669cc2cd56614df2fc31b4a324f4895bbf63c4dd00facc5"
    );
}

#[test]
fn deepest_possible_tree_has_bounded_proofs() {
    let deepest_key = vec![0; MAX_KEY_BYTES];
    let mut model = create_deepest_model();
    let store = open_store(&MemoryDisk::default());
    store.commit(1, &create_inserts(&model), &Changes::new()).unwrap();
    model.values_mut().for_each(|value| value.push(4));
    let snapshot = store.commit(2, &create_inserts(&model), &Changes::new()).unwrap();

    assert_eq!(snapshot.get_root(), compute_reference_root(&model));
    assert_range_matches(&snapshot, &model, &FULL_RANGE, 100);
    let proof = snapshot.prove_range(&KeyRange::from_key(deepest_key), 1, 1).unwrap();
    assert_eq!(proof.nodes.len(), 2 * 9 * MAX_KEY_BYTES + 1);
    assert!(borsh::object_length(&proof).unwrap() < 40_000);
}

#[test]
fn disk_usage_stays_proportional_to_live_rows() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let disk = MemoryDisk::default();
    let store = open_store(&disk);
    let mut model: Model =
        (0..5000u32).map(|index| (index.to_be_bytes().to_vec(), vec![0; 200])).collect();
    store.commit(0, &create_inserts(&model), &Changes::new()).unwrap();
    for height in 1..1000 {
        // Only a tenth of the rows change, so compaction must move the others.
        let keys = (0..20).map(|_| rng.random_range(0..500u32).to_be_bytes().to_vec());
        let changes = keys.map(|key| (key, Some(vec![height as u8; 200]))).collect();
        apply_to_model(&mut model, &changes);
        let live_bytes = store.commit(height, &changes, &Changes::new()).unwrap().get_size_bytes();
        let names = disk.list_files().unwrap();
        let disk_bytes: u64 =
            names.iter().map(|name| disk.open_file(name).unwrap().get_length().unwrap()).sum();
        assert!(
            disk_bytes < 4 * live_bytes,
            "{disk_bytes} bytes on disk for {live_bytes} at height {height}"
        );
    }
    assert_eq!(read_all_rows(&open_store(&disk).get_snapshot()), model);
}

#[test]
fn proofs_are_valid_during_concurrent_commits() {
    const LAST_HEIGHT: u64 = 300;
    let store = open_store(&MemoryDisk::default());
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for height in 1..=LAST_HEIGHT {
                let changes =
                    (0..100).map(|key| (vec![key], Some(height.to_be_bytes().repeat(8)))).collect();
                store.commit(height, &changes, &Changes::new()).unwrap();
            }
        });
        while !writer.is_finished() {
            let snapshot = store.get_snapshot();
            let proof = snapshot.prove_range(&FULL_RANGE, usize::MAX, usize::MAX).unwrap();
            let rows = proof.verify(&snapshot.get_root(), &FULL_RANGE).unwrap().rows;
            assert!(
                rows.iter()
                    .all(|(_, value)| *value == snapshot.get_height().to_be_bytes().repeat(8))
            );
        }
    });
    assert_eq!(store.get_snapshot().get_height(), LAST_HEIGHT);
}

#[test]
fn invalid_commit_is_refused_and_changes_nothing() {
    let store = open_store(&MemoryDisk::default());
    let changes = Changes::from([(vec![1], Some(vec![2]))]);
    let root = store.commit(5, &changes, &Changes::new()).unwrap().get_root();

    let long_key = Changes::from([(vec![0; MAX_KEY_BYTES + 1], Some(vec![]))]);
    assert!(matches!(
        store.commit(6, &long_key, &changes),
        Err(StoreError::KeyTooLong { length_bytes: 129 })
    ));
    assert!(matches!(
        store.commit(4, &changes, &changes),
        Err(StoreError::HeightRegression { height: 4, current_height: 5 })
    ));
    assert_eq!(store.get_local(&[1]), Ok(None));
    assert_eq!(store.commit(6, &Changes::new(), &Changes::new()).unwrap().get_root(), root);
}

#[test]
fn directory_is_locked_and_persists_rows() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("data/state");
    let model = Model::from([(vec![1], vec![7; 128 << 10])]);
    let store = Store::open(&directory).unwrap();
    store.commit(3, &create_inserts(&model), &Changes::new()).unwrap();
    assert!(
        Store::open(&directory)
            .err()
            .unwrap()
            .to_string()
            .contains("another process holds its lock")
    );
    drop(store);
    assert_eq!(read_all_rows(&Store::open(&directory).unwrap().get_snapshot()), model);
}

#[test]
fn large_commits_match_the_model() {
    let (disk, rng) = (MemoryDisk::default(), &mut ChaCha8Rng::seed_from_u64(3));
    let (store, mut model) = (open_store(&disk), Model::new());
    // These rows fill several levels of branches, which the deletions finally empty.
    for (height, deleted_percent) in (1..).zip([0, 20, 50, 0, 90, 100]) {
        let mut keys = Vec::from_iter(model.keys().filter(|_| deleted_percent >= 90).cloned());
        keys.extend((0..5000).map(|_| rng.random_range(0..12_000u32).to_be_bytes().to_vec()));
        let changes = Changes::from_iter(keys.into_iter().map(|key| {
            let value = vec![rng.random(); rng.random_range(0..100)];
            (key, (rng.random_range(0..100) >= deleted_percent).then_some(value))
        }));
        apply_to_model(&mut model, &changes);
        let commit = store.get_snapshot().prepare_commit(height, changes.into());
        let state = store.commit_prepared(&commit.unwrap()).unwrap();
        assert_eq!(state.get_root(), compute_reference_root(&model));
        assert_eq!(read_all_rows(&state), model);
        for (key, value) in &model {
            assert_eq!(state.get_bytes(key).unwrap().as_ref(), Some(value));
        }
    }
    assert!(model.is_empty());
}
