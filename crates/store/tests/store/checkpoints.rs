//! Commits that overlap a checkpoint, and commits that were prepared before one.

use std::{io, sync::Arc};

use gerdt_store::{Disk, DiskFile, MemoryDisk, Store, StoreConfig};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::fixtures::*;

type Hook = Arc<Mutex<Option<Box<dyn FnOnce() + Send>>>>;

/// Runs a hook when a checkpoint has written its pages and starts its log.
struct HookedDisk(MemoryDisk, Hook);

impl Disk for HookedDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        if let Some(hook) = self.1.lock().take_if(|_| name == "log.tmp") {
            hook();
        }
        self.0.open_file(name)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename_file(from, to)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.remove_file(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

#[test]
fn commits_during_a_checkpoint_survive_a_failure_at_every_write() {
    const ROUND_COUNT: u64 = 6;
    let history = Arc::new(generate_history(3 * ROUND_COUNT as usize));
    let config =
        StoreConfig { segment_bytes: SMALL_CONFIG.segment_bytes, ..StoreConfig::default() };
    for write_count in 0.. {
        let (disk, hook) = (MemoryDisk::default(), Hook::default());
        let store = Store::open_on_disk(HookedDisk(disk.clone(), hook.clone()), config);
        let store = Arc::new(store.unwrap());
        let commit_next = {
            let (store, history) = (store.clone(), history.clone());
            move || {
                let height = store.get_snapshot().get_height() + 1;
                let changes = &history[height as usize].0;
                store.commit(height, changes, changes).is_ok()
            }
        };
        disk.set_write_limit(Some(write_count));
        let is_complete = (0..ROUND_COUNT).all(|_| {
            let commit_overlapping = commit_next.clone();
            *hook.lock() = Some(Box::new(move || _ = commit_overlapping() && commit_overlapping()));
            commit_next() && store.write_checkpoint().is_ok()
        });
        hook.lock().take();
        let confirmed_height = verify_rows(&store, &history).unwrap();
        for seed in 0..6 {
            let recovered = open_store(&disk.simulate_power_loss(write_count * 6 + seed));
            let recovered_height = verify_rows(&recovered, &history).unwrap();
            assert!(
                (confirmed_height..=confirmed_height + 1).contains(&recovered_height),
                "write {write_count}"
            );
        }
        if is_complete {
            assert_eq!(confirmed_height, 3 * ROUND_COUNT);
            break;
        }
    }
}

#[test]
fn prepared_commits_survive_checkpoints_on_another_thread() {
    let (disk, rng) = (MemoryDisk::default(), &mut ChaCha8Rng::seed_from_u64(2));
    let (store, mut model) = (open_store(&disk), Model::new());
    // Every second commit is prepared on a chain of states that never saw a checkpoint.
    let mut detached_state = store.get_snapshot();
    std::thread::scope(|scope| {
        for height in 1..200 {
            let changes = Arc::new(generate_changes(rng, &model));
            apply_to_model(&mut model, &changes);
            let parents = [&store.get_snapshot(), &detached_state];
            let commits =
                parents.map(|parent| parent.prepare_commit(height, changes.clone()).unwrap());
            detached_state = commits[1].get_state().clone();
            assert_eq!(store.get_snapshot().get_height(), height - 1);
            if height % 3 == 0 {
                scope.spawn(|| store.write_checkpoint().unwrap());
            }
            let state = store.commit_prepared(&commits[height as usize % 2]).unwrap();
            assert_eq!(state.get_root(), detached_state.get_root());
        }
    });
    assert_eq!(detached_state.get_root(), compute_reference_root(&model));
    assert_eq!(read_all_rows(&open_store(&disk.simulate_power_loss(0)).get_snapshot()), model);
}
