//! A kill or a power loss at every write while blocks, certificates and votes are pruned.

use crate::cluster::{Node, create_genesis, run_cluster};
use gerdt_consensus::DEFAULT_RETAINED_BLOCK_COUNT;

/// Returns whether the node still stores the first 256 blocks.
fn has_first_section(node: &Node) -> bool {
    node.host.copy_disk().0.contains_key(&("blocks-values".into(), vec![0; 8]))
}

/// A single validator has no peer from which to repair anything.
#[test]
fn crash_at_every_write_of_pruning_loses_no_retained_block() {
    // At height 320 the first section expires, and so do the votes of an epoch.
    run_cluster(1, create_genesis(1, 80), async |cluster| {
        cluster.wait_until(|| cluster.get_max_height() >= 318).await;
        let (node, mut crashes) = (&cluster.nodes[0], Vec::new());
        assert!(has_first_section(node));
        while node.get_height() < 321 {
            let executed = node.application.0.lock().executed.clone();
            let images = node.host.record_crash_images(cluster.sleep_ms(2)).await;
            crashes.extend(images.into_iter().map(|image| (image, executed.clone())));
        }
        assert!(!has_first_section(node) && crashes.len() > 50, "{} crashes", crashes.len());

        for (image, mut executed) in crashes {
            // The state loses these blocks, so the node must read them from its archive.
            let expected = executed.split_off(&260);
            let node = &mut cluster.nodes[0];
            node.host.restore_disk(image);
            node.application.0.lock().executed = executed;
            node.restart();
            cluster.wait_for_blocks(323 - 259).await;
            let state = cluster.nodes[0].application.0.lock();
            assert!(expected.iter().all(|(height, entry)| state.executed[height] == *entry));
        }
    });
}

#[test]
fn crash_at_every_write_of_resuming_from_a_synced_state_is_recoverable() {
    run_cluster(2, create_genesis(4, 10_000), async |cluster| {
        cluster.wait_for_blocks(2).await;
        cluster.nodes[0].host.kill_process();
        cluster.wait_for_blocks(330).await;
        for node in &mut cluster.nodes {
            node.retained_block_count = DEFAULT_RETAINED_BLOCK_COUNT;
            node.restart();
        }
        cluster.sleep_ms(3000).await;

        cluster.sync_state(0, 1);
        let node = &cluster.nodes[0];
        let synced_state = node.application.0.lock().clone();
        let synced_height = node.get_height();
        assert!(has_first_section(node));
        let is_resumed = || node.get_height() > synced_height && !has_first_section(node);
        let images = node.host.record_crash_images(cluster.wait_until(is_resumed)).await;
        assert!(images.len() > 10, "{} crashes", images.len());

        for image in images {
            let node = &mut cluster.nodes[0];
            node.host.restore_disk(image);
            *node.application.0.lock() = synced_state.clone();
            node.restart();
            cluster.wait_until(|| cluster.nodes[0].get_height() > synced_height + 2).await;
        }
        cluster.nodes[1].host.kill_process();
        cluster.wait_for_blocks(2).await;
    });
}
