//! States that need many blocks per step, in the store.

// The measurement reads the clock.
#![allow(clippy::disallowed_types)]

use crate::chain::{TestChain, create_transaction};
use crate::old_chain::create_spec;
use gerdt_store::{MemoryDisk, Store, StoreConfig};
use gerdt_types::{Action, Block, ChainPhase, Changes, PROTOCOL_VERSION, StateRead};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// Returns a chain with paid nights of `job_count` jobs, the last run's check pending, and one more
/// night that is half claimed.
fn create_nights(version: u32, night_count: u32, job_count: usize) -> TestChain {
    let mut chain = TestChain::start_old_chain(version);
    let create_specs = |night| {
        Vec::from_iter(
            (0..job_count).map(|index| create_spec(&format!("claim-{night}-{index}"), 10)),
        )
    };
    for night in 0..night_count {
        let batch = chain.settle_batch(&create_specs(night));
        if night + 1 == night_count {
            let specs = create_specs(night_count);
            let pending_batch = chain.create_batch(&specs, 0);
            chain.claim_jobs(pending_batch, &specs[..job_count / 2]);
        } else {
            // The night's claims and states are pruned.
            chain.height += chain.genesis.parameters.retention_blocks;
            (0..job_count / 512).for_each(|_| chain.apply_old_transactions(Vec::new()));
        }
        chain.record_run(batch, "morning");
    }
    chain
}

fn copy_state(chain: &TestChain, store: &Store) {
    let rows = Vec::from_iter(chain.state.iter().map(|(key, value)| (&key[..], Some(&value[..]))));
    store.commit(chain.height, &Changes::from_sorted(&rows), &Changes::new()).unwrap();
    store.write_checkpoint().unwrap();
}

/// Returns the next block of the upgrade on `store`, unless that has ended.
fn create_next_block(chain: &TestChain, store: &Store) -> Option<Block> {
    let (state, mut block) = (store.get_snapshot(), chain.create_block(Vec::new()));
    block.header.height = state.get_height() + 1;
    match chain.genesis.load_phase(&state).unwrap() {
        ChainPhase::Frozen(_) => {
            let action = Action::ActivateProtocol { version: PROTOCOL_VERSION };
            block.transactions.push(create_transaction(chain.list_operator_keys()[0], action));
        }
        ChainPhase::Migrating(_) => {}
        ChainPhase::Live => return None,
    }
    Some(block)
}

#[test]
fn a_migration_of_many_pages_gives_one_state_whatever_writes_a_power_loss_tears() {
    let chain = create_nights(5, 1, 9000);
    let mut expected = chain.clone();
    expected.migrate_chain();
    assert_eq!(expected.list_payments().len(), 9000);

    let open_store =
        |disk: &MemoryDisk| Store::open_on_disk(disk.clone(), StoreConfig::default()).unwrap();
    let mut disk = MemoryDisk::default();
    let mut store = open_store(&disk);
    copy_state(&chain, &store);
    let mut failed_count = 0;
    while let Some(block) = create_next_block(&chain, &store) {
        let height = block.header.height;
        let changes =
            gerdt_migration::apply_block(&chain.genesis, &store.get_snapshot(), &block).unwrap();
        disk.set_write_limit(Some(height % 2));
        failed_count += u64::from(store.commit(height, &changes, &Changes::new()).is_err());
        disk = disk.simulate_power_loss(height);
        store = open_store(&disk);
        if store.get_snapshot().get_height() < height {
            let changes =
                gerdt_migration::apply_block(&chain.genesis, &store.get_snapshot(), &block)
                    .unwrap();
            store.commit(height, &changes, &Changes::new()).unwrap();
            store.write_checkpoint().unwrap();
        }
    }
    assert!(
        failed_count > (expected.height - chain.height) / 3,
        "only {failed_count} commits were torn"
    );
    let all_keys = gerdt_types::KeyRange { start: Vec::new(), end: None };
    let rows = store.get_snapshot().scan_bytes(&all_keys, usize::MAX).unwrap();
    assert!(rows.into_iter().eq(expected.state.clone()), "the states differ");
    expected.assert_claimed_jobs_settle();
}

/// `GERDT_NIGHTS=25 GERDT_VERSION=5 cargo test --release -p gerdt-migration -- --ignored --nocapture`
#[test]
#[ignore = "a measurement"]
fn measure_the_migration_of_many_nights() {
    let read_variable =
        |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let chain =
        create_nights(read_variable("GERDT_VERSION", 5), read_variable("GERDT_NIGHTS", 5), 40_000);
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path()).unwrap();
    copy_state(&chain, &store);
    let mut times = BTreeMap::<_, Vec<Duration>>::new();
    while let Some(block) = create_next_block(&chain, &store) {
        let (state, start) = (store.get_snapshot(), Instant::now());
        let changes = gerdt_migration::apply_block(&chain.genesis, &state, &block).unwrap();
        store.commit(block.header.height, &changes, &Changes::new()).unwrap();
        let step = match chain.genesis.load_phase(&state).unwrap() {
            ChainPhase::Migrating(row) => {
                (Some(row.step_number), gerdt_migration::describe_progress(&row))
            }
            _ => (None, "activation".into()),
        };
        times.entry(step).or_default().push(start.elapsed());
        if store.is_checkpoint_due() {
            store.write_checkpoint().unwrap();
        }
    }
    println!("{} rows", chain.state.len());
    for ((_, name), times) in times {
        let (total, max): (Duration, _) = (times.iter().sum(), times.iter().max().unwrap());
        println!("{name}: {} blocks, {total:.1?} in all, at most {max:.1?}", times.len());
    }
}
