//! Copying a state between stores in chunks.

use gerdt_store::{ChunkDescriptor, MemoryDisk, Snapshot, Store, StoreError};
use gerdt_types::{Changes, StateCommitment};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::fixtures::*;

const CHUNK_BYTES: u64 = 2500;
const TARGET_HEIGHT: u64 = 100;

fn evolve_model(rng: &mut ChaCha8Rng, mut model: Model, block_count: u64) -> Model {
    for _ in 0..block_count {
        let changes = generate_changes(rng, &model);
        apply_to_model(&mut model, &changes);
    }
    model
}

fn list_missing_chunks(
    source: &Snapshot,
    store: &Store,
) -> Result<Vec<ChunkDescriptor>, StoreError> {
    let staged = store.open_staged_state()?;
    let mut chunks = source.list_chunks(CHUNK_BYTES)?;
    chunks.retain(|chunk| staged.describe_chunk(chunk.range.clone()).unwrap() != *chunk);
    Ok(chunks)
}

/// Stages the missing chunks of `source` in a pseudorandom order, and installs them.
fn copy_state(source: &Snapshot, store: &Store) -> Result<Snapshot, StoreError> {
    let mut chunks = list_missing_chunks(source, store)?;
    chunks.sort_by_key(|chunk| chunk.root);
    for chunk in chunks {
        store.stage_chunk(chunk.verify_chunk(&source.export_chunk(&chunk.range)?).unwrap())?;
    }
    store.install_staged_state(StateCommitment { height: TARGET_HEIGHT, root: source.get_root() })
}

/// Each chunk adds a binary node above the others, so this is the deepest recursion. It must leave a
/// quarter of the 2 MiB of Tokio's threads.
#[test]
fn deepest_possible_tree_is_copied_and_changed_on_a_small_stack() {
    let copy_and_change = || {
        let mut model = create_deepest_model();
        // Such rows are not merged into one page.
        model.values_mut().for_each(|value| value.resize(1100, 0));
        let source = create_snapshot(&model);
        let store = Store::open_on_disk(MemoryDisk::default(), Default::default()).unwrap();
        for chunk in source.list_chunks(1).unwrap() {
            let bytes = source.export_chunk(&chunk.range).unwrap();
            store.stage_chunk(chunk.verify_chunk(&bytes).unwrap()).unwrap();
        }
        let target = StateCommitment { height: TARGET_HEIGHT, root: source.get_root() };
        let state = store.install_staged_state(target).unwrap();
        assert_eq!(read_all_rows(&state), model);
        state.prove_range(&FULL_RANGE, usize::MAX, usize::MAX).unwrap();
        model.values_mut().for_each(|value| value.push(4));
        let state = store.commit(TARGET_HEIGHT, &create_inserts(&model), &Changes::new()).unwrap();
        assert_eq!(state.get_root(), compute_reference_root(&model));
        // The second checkpoint moves the pages to the cache.
        (0..2).for_each(|_| store.write_checkpoint().unwrap());
        assert_eq!(read_all_rows(&store.get_snapshot()), model);
    };
    std::thread::Builder::new().stack_size(3 << 19).spawn(copy_and_change).unwrap().join().unwrap();
}

#[test]
fn any_state_is_replaced_by_any_other() {
    for seed in 0..64 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let older = evolve_model(rng, Model::new(), seed % 8 * 5);
        let newer = evolve_model(rng, older.clone(), seed / 8 * 2);
        for (initial, expected) in [(&older, &newer), (&newer, &older)] {
            let disk = MemoryDisk::default();
            let store = open_store(&disk);
            store
                .commit(1, &create_inserts(initial), &Changes::from([(vec![1], Some(vec![2]))]))
                .unwrap();
            copy_state(&create_snapshot(expected), &store).unwrap();

            let store = open_store(&disk.simulate_power_loss(seed));
            assert_eq!(store.get_snapshot().get_height(), TARGET_HEIGHT);
            assert_eq!(read_all_rows(&store.get_snapshot()), *expected);
            assert_eq!(store.get_local(&[1]), Ok(Some(vec![2])));

            let (changes, mut expected) = (generate_changes(rng, expected), expected.clone());
            apply_to_model(&mut expected, &changes);
            let next = store.commit(TARGET_HEIGHT + 1, &changes, &Changes::new()).unwrap();
            assert_eq!(next.get_root(), compute_reference_root(&expected));
        }
    }
}

#[test]
fn only_the_changed_chunk_is_missing_and_install_requires_it() {
    let mut model: Model =
        (0..2000u16).map(|index| (index.to_be_bytes().to_vec(), vec![0; 100])).collect();
    let store = open_store(&MemoryDisk::default());
    store.commit(1, &create_inserts(&model), &Changes::new()).unwrap();
    model.remove(&vec![3, 7]);
    let source = create_snapshot(&model);
    assert!(
        source
            .list_chunks(CHUNK_BYTES)
            .unwrap()
            .iter()
            .all(|chunk| chunk.size_bytes <= CHUNK_BYTES)
    );
    assert_eq!(list_missing_chunks(&source, &store).unwrap().len(), 1);

    let result = store.install_staged_state(StateCommitment { height: 2, root: source.get_root() });
    assert!(matches!(result, Err(StoreError::StagedRootMismatch { .. })));
    assert_eq!(store.get_snapshot().get_height(), 1);
    assert_eq!(read_all_rows(&copy_state(&source, &store).unwrap()), model);
}

#[test]
fn altered_chunk_is_refused() {
    let source = create_snapshot(&(0..20).map(|index| (vec![index], vec![index; 10])).collect());
    let (chunk, bytes) =
        (source.describe_chunk(FULL_RANGE).unwrap(), source.export_chunk(&FULL_RANGE).unwrap());
    assert!(chunk.verify_chunk(&bytes).is_some());
    for offset in 0..bytes.len() {
        assert!(chunk.verify_chunk(&bytes[..offset]).is_none());
        for bit in 0..8 {
            let mut altered = bytes.clone();
            altered[offset] ^= 1 << bit;
            assert!(chunk.verify_chunk(&altered).is_none());
        }
    }
    // Equal keys would form a chain that overflows the stack when it is dropped.
    let repeated_row = bytes[..bytes.len() / 20].repeat(200_000);
    let chunk = ChunkDescriptor { size_bytes: repeated_row.len() as u64, ..chunk };
    assert!(chunk.verify_chunk(&repeated_row).is_none());
}

#[test]
fn power_loss_at_every_write_leaves_the_old_or_new_state_and_the_copy_resumes() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let [old, new] = [20, 80].map(|block_count| evolve_model(rng, Model::new(), block_count));
    let source = create_snapshot(&new);
    let chunk_count = source.list_chunks(CHUNK_BYTES).unwrap().len();
    let mut resumed_count = 0;
    for write_count in 0.. {
        let disk = MemoryDisk::default();
        let store = open_store(&disk);
        store.commit(1, &create_inserts(&old), &Changes::new()).unwrap();
        disk.set_write_limit(Some(write_count));
        let is_installed = copy_state(&source, &store).is_ok();
        for seed in 0..4 {
            let store = open_store(&disk.simulate_power_loss(write_count * 4 + seed));
            let is_new = store.get_snapshot().get_height() == TARGET_HEIGHT;
            assert!(is_new || !is_installed);
            assert_eq!(read_all_rows(&store.get_snapshot()), *if is_new { &new } else { &old });
            let missing_count = list_missing_chunks(&source, &store).unwrap().len();
            resumed_count += usize::from(!is_new && missing_count < chunk_count / 2);
            assert_eq!(read_all_rows(&copy_state(&source, &store).unwrap()), new);
        }
        if is_installed {
            break;
        }
    }
    assert_ne!(resumed_count, 0);
}
