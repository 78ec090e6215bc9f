//! Amnesia: a validator returns with its key and an old or empty disk, in the middle of a view.

use crate::cluster::{Cluster, Node, create_genesis, run_cluster};
use gerdt_consensus::simulation::{DiskImage, VoteRecorder};
use gerdt_consensus::{PublishedVote, VoteKind, VotingState};
use std::sync::Arc;

/// Repeatedly rolls validator 0 back just after a vote of `kind` that nobody receives. Validator 3
/// is down, so the others stay in that view until validator 0 votes in it again.
fn run_amnesia(
    seed: u64,
    recorder: VoteRecorder,
    kind: VoteKind,
    is_disk_empty: bool,
) -> Option<[PublishedVote; 2]> {
    let recorder = Arc::new(recorder);
    run_cluster(seed, create_genesis(4, 7), async |cluster| {
        cluster.nodes[0].restart_with_hooks(recorder.clone());
        cluster.nodes[3].host.kill_process();
        for _ in 0..10 {
            let node = &cluster.nodes[0];
            let (disk, state) = match is_disk_empty {
                true => (DiskImage::default(), Default::default()),
                false => (node.host.copy_disk(), node.application.0.lock().clone()),
            };
            cluster.wait_for_blocks(cluster.simulation.sample_range(1..4)).await;
            wait_for_vote(cluster, &recorder, kind).await;
            cluster.set_partition_masks(&[1, 2, 4]);
            cluster.nodes[0].host.restore_disk(disk);
            *cluster.nodes[0].application.0.lock() = state;
            cluster.sleep_ms(100).await;
            cluster.set_partition_masks(&[1, 1, 1]);
            cluster.nodes[0].restart();
        }
        cluster.wait_for_blocks(2).await;
    });
    recorder.find_conflict()
}

async fn wait_for_vote(cluster: &Cluster, recorder: &VoteRecorder, kind: VoteKind) {
    let count_votes = || recorder.get_votes().iter().filter(|vote| vote.kind == kind).count();
    let initial_count = count_votes();
    cluster.wait_until(|| count_votes() > initial_count).await;
}

#[test]
fn an_empty_disk_never_causes_a_conflicting_vote() {
    for (seed, kind) in [(1, VoteKind::Notarize), (2, VoteKind::Finalize)] {
        assert_eq!(run_amnesia(seed, VoteRecorder::default(), kind, true), None);
    }
}

#[test]
fn an_old_disk_never_causes_a_conflicting_vote() {
    for (seed, kind) in [(1, VoteKind::Notarize), (2, VoteKind::Finalize)] {
        assert_eq!(run_amnesia(seed, VoteRecorder::default(), kind, false), None);
    }
}

#[test]
fn without_the_guard_a_lost_disk_votes_twice() {
    for is_disk_empty in [true, false] {
        let recorder = VoteRecorder::without_voting_guard();
        assert!(run_amnesia(1, recorder, VoteKind::Notarize, is_disk_empty).is_some());
    }
}

#[test]
fn a_validator_without_a_quorum_signs_nothing_and_says_why() {
    run_cluster(3, create_genesis(4, 1000), async |cluster| {
        cluster.wait_for_blocks(3).await;
        cluster.set_partition_masks(&[1, 3, 2, 2]);
        let recorder = Arc::<VoteRecorder>::default();
        cluster.nodes[0].restart_with_hooks(recorder.clone());
        cluster.sleep_ms(10_000).await;

        let handle = cluster.nodes[0].get_handle();
        let expected = VotingState::AwaitingQuorum { reply_count: 2, quorum_count: 3 };
        assert_eq!(handle.get_status().voting, expected);
        assert!(!handle.is_caught_up());
        assert_eq!(recorder.get_votes(), []);
    });
}

#[test]
fn an_empty_validator_catches_up_before_it_votes_or_answers() {
    for epoch_length_blocks in [9, 1000] {
        run_cluster(4, create_genesis(4, epoch_length_blocks), async |cluster| {
            cluster.wait_for_blocks(30).await;
            let (height, recorder) = (cluster.get_max_height(), Arc::<VoteRecorder>::default());
            cluster.nodes[0].erase_data();
            cluster.nodes[0].restart_with_hooks(recorder.clone());
            cluster.sleep_ms(10).await;

            let handle = cluster.nodes[0].get_handle();
            cluster.wait_until(|| handle.is_caught_up() || !recorder.get_votes().is_empty()).await;
            assert!(cluster.nodes[0].get_height() >= height);
        });
    }
}

#[test]
fn the_network_starts_and_restarts_with_f_validators_down() {
    run_cluster(5, create_genesis(7, 4), async |cluster| {
        cluster.nodes.iter_mut().for_each(|node| node.host.kill_process());
        for round in 0..10 {
            (0..5).for_each(|offset| cluster.nodes[(2 * round + offset) % 7].restart());
            cluster.wait_for_blocks(2).await;
            cluster.sleep_ms(cluster.simulation.sample_range(0..500)).await;
            cluster.nodes.iter_mut().for_each(|node| node.host.cut_power());
        }
    });
}

/// Erases nodes 2 and 3 while node 0 is down, so only node 1 holds what follows the last final block.
/// Node 1 then fails as soon as one of them reports that it votes.
async fn check_recovery_from_only_holder(cluster: &mut Cluster) {
    for node in &mut cluster.nodes[2..] {
        node.erase_data();
        node.restart();
    }
    cluster.sleep_ms(10).await;
    let is_voting = |node: &Node| node.get_handle().get_status().voting == VotingState::Voting;
    cluster.wait_until(|| cluster.nodes[2..].iter().any(is_voting)).await;
    cluster.nodes[1].host.kill_process();
    cluster.nodes[0].restart();
    cluster.wait_for_blocks(3).await;
}

async fn wait_for_views(cluster: &Cluster, view_count: u64) {
    let handle = cluster.nodes[1].get_handle();
    let view = handle.get_status().view + view_count;
    cluster.wait_until(|| handle.get_status().view >= view).await;
}

/// Over one rotation of leaders, the highest certificate is a notarization or a nullification.
#[test]
fn an_erased_validator_reports_voting_only_with_the_last_notarized_block() {
    for view_count in 4..8 {
        run_cluster(6, create_genesis(4, 1000), async |cluster| {
            cluster.nodes[0].host.kill_process();
            cluster.wait_for_blocks(2).await;
            wait_for_views(cluster, view_count).await;
            check_recovery_from_only_holder(cluster).await;
        });
    }
}

/// The restart leaves one block notarized but not final, and its child follows two nullified views.
#[test]
fn an_erased_validator_reports_voting_only_with_the_ancestors_of_that_block() {
    for view_count in 4..8 {
        run_cluster(6, create_genesis(4, 1000), async |cluster| {
            cluster.nodes[0].host.kill_process();
            cluster.wait_for_blocks(2).await;
            wait_for_views(cluster, view_count).await;
            cluster.nodes[2].restart();
            wait_for_views(cluster, 3).await;
            check_recovery_from_only_holder(cluster).await;
        });
    }
}
