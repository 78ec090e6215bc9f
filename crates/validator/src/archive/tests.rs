use super::*;
use crate::execution::StateWriter;
use crate::fixture::{create_genesis, sign_action, sign_lease_setup};
use crate::hooks::HonestHooks;
use gerdt_store::{MemoryDisk, Store, StoreConfig};
use gerdt_types::tables::{JobNames, Table};
use gerdt_types::{Action, Block, Genesis, StateCommitment};

/// Executes blocks until a batch is archived or a write fails.
fn archive_batch(
    genesis: &Arc<Genesis>,
    [store_disk, archive_disk]: [MemoryDisk; 2],
) -> anyhow::Result<()> {
    let store = Store::open_on_disk(store_disk, StoreConfig::default())?.into();
    let writer =
        StateWriter::new(genesis.clone(), store, Arc::new(archive_disk), Arc::new(HonestHooks))?;
    let abort =
        sign_action(genesis, 0, 0, Action::AbortJobs { batch: 0, first_index: 0, job_count: 4 });
    loop {
        let state = writer.executed_state.borrow().clone();
        if state.get_row::<ArchiveRoots>(&JobNames::ID)?.is_some() {
            return Ok(());
        }
        let mut block = Block::create_genesis(&genesis.compute_chain_id());
        block.header.height = state.get_height() + 1;
        block.header.state = StateCommitment { height: state.get_height(), root: state.get_root() };
        if block.header.height == 1 {
            block.transactions =
                [&sign_lease_setup(genesis)[..3], std::slice::from_ref(&abort)].concat();
        }
        writer.execute_block(&block, None)?;
    }
}

/// Returns the number of pages that the state references, all of which must survive a power loss.
fn count_durable_pages(disks: &[MemoryDisk; 2], seed: u64) -> usize {
    let [store_disk, archive_disk] = disks.each_ref().map(|disk| disk.simulate_power_loss(seed));
    let state = Store::open_on_disk(store_disk, StoreConfig::default()).unwrap().get_snapshot();
    let (pages, roots) =
        (PageStore::open(Arc::new(archive_disk)).unwrap(), list_roots(&state).unwrap());
    assert!(roots.iter().all(|root| pages.read_page(root.hash).unwrap().is_some()), "seed {seed}");
    roots.len()
}

#[test]
fn no_durable_state_references_a_page_that_a_kill_or_a_power_loss_can_take() {
    let mut genesis = create_genesis(&[[1, 2]]);
    genesis.parameters.result_retention_blocks = 2;
    let genesis = Arc::new(genesis);
    for disk_index in 0..2 {
        for write_count in 0.. {
            let disks = [MemoryDisk::default(), MemoryDisk::default()];
            disks[disk_index].set_kill_point(Some(write_count));
            let is_killed = archive_batch(&genesis, disks.clone()).is_err();
            (0..4).for_each(|seed| _ = count_durable_pages(&disks, seed));
            disks[disk_index].set_kill_point(None);
            archive_batch(&genesis, disks.clone()).unwrap();
            (0..4).for_each(|seed| assert_eq!(count_durable_pages(&disks, seed), 3));
            if !is_killed {
                assert!(write_count > 10, "disk {disk_index} has only {write_count} writes");
                break;
            }
        }
    }
}

#[test]
fn an_unusable_page_voids_completeness_and_keeps_its_file() {
    let (disk, bytes) = (MemoryDisk::default(), vec![7; 100]);
    let (pages, hash) = (PageStore::open(Arc::new(disk.clone())).unwrap(), hash_page(&bytes));
    let roots = vec![PageReference {
        hash,
        length_bytes: 100,
        level: 0,
        height: 1,
        first_key: vec![],
        last_key: vec![],
        row_root: None,
    }];
    pages.write_pages(&[bytes]).unwrap();
    assert!(pages.mark_complete(&roots, 0) && pages.select_incomplete(roots.clone()).is_empty());
    assert!(!PageStore::open(Arc::new(disk.clone())).unwrap().is_verified(hash));

    disk.open_file(&hash.to_string()).unwrap().truncate(99).unwrap();
    assert_eq!(pages.read_page(hash).unwrap(), None);
    assert!(!pages.mark_complete(&roots, 0));
    assert_eq!(pages.select_incomplete(roots.clone()), roots);

    disk.open_file(&hash.to_string()).unwrap().append(&[7]).unwrap();
    assert_eq!(pages.read_page(hash).unwrap(), Some(vec![7; 100]));
    assert!(pages.is_verified(hash));

    assert!(pages.mark_complete(&roots, 1));
    disk.remove_file(&hash.to_string()).unwrap();
    assert!(!pages.mark_complete(&roots, 1) && !pages.is_verified(hash));
    assert_eq!(pages.select_incomplete(roots.clone()), roots);
}
