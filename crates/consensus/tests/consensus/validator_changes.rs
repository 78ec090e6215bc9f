//! Validators join and leave at epoch boundaries, and clients follow from the genesis.

use crate::cluster::{Cluster, create_genesis, create_validator_set, run_cluster};
use gerdt_consensus::simulation::{SimulatedIdentity, VoteRecorder};
use gerdt_consensus::{PublishedVote, VoteKind, VotingState};
use gerdt_types::certificate::{ConsensusKey, FinalityError, FinalityProof, FinalityVerifier};
use gerdt_types::{Header, StateCommitment, ValidatorSet};
use std::sync::Arc;

fn approve_validators(cluster: &Cluster, validators: &ValidatorSet) {
    for node in &cluster.nodes {
        node.application.0.lock().approved_validators = Some(validators.clone());
    }
}

async fn change_validators(cluster: &Cluster, identities: &[u8]) {
    let validators = create_validator_set(identities.iter().copied());
    approve_validators(cluster, &validators);
    let is_voting = |index: &u8| {
        let handle = cluster.nodes[usize::from(*index)].get_handle();
        *handle.get_validators() == validators && handle.is_caught_up()
    };
    cluster.wait_until(|| identities.iter().all(is_voting)).await;
}

fn get_latest_proof(cluster: &Cluster, index: usize) -> FinalityProof {
    let state = cluster.nodes[index].application.0.lock();
    state.executed.values().rev().find_map(|(_, proof)| proof.clone()).unwrap()
}

#[test]
fn new_validators_replace_old_ones_and_survive_restarts() {
    run_cluster(1, create_genesis(4, 8), async |cluster| {
        (4..6).for_each(|index| cluster.add_node(SimulatedIdentity(index)));
        cluster.sleep_ms(1000).await;
        change_validators(cluster, &[4, 1, 2, 3]).await;
        change_validators(cluster, &[4, 5, 2, 3]).await;
        for index in [0, 1] {
            let handle = cluster.nodes[index].get_handle();
            cluster.wait_until(|| handle.get_status().voting == VotingState::NotMember).await;
            cluster.nodes[index].host.kill_process();
        }

        cluster.nodes[4].erase_data();
        cluster.nodes[4].restart();
        cluster.wait_for_blocks(2).await;
        cluster.nodes.iter_mut().for_each(|node| node.host.cut_power());
        cluster.nodes[3..].iter_mut().for_each(|node| node.restart());
        cluster.wait_for_blocks(10).await;

        cluster.nodes[5].erase_data();
        cluster.sync_state(5, 3);
        cluster.nodes[5].restart();
        cluster.wait_for_blocks(3).await;
    });
}

/// Every header repeats the genesis state, except a proposal of one validator for the epoch's last block.
#[test]
fn a_last_header_that_misses_a_final_approval_does_not_delay_the_change() {
    const LAST_HEIGHT: u64 = 19;
    for current_index in 0..4 {
        run_cluster(1, create_genesis(4, LAST_HEIGHT + 1), async |cluster| {
            let validators = create_validator_set([0, 1, 2]);
            approve_validators(cluster, &validators);
            for (index, node) in cluster.nodes.iter().enumerate() {
                let mut state = node.application.0.lock();
                state.approval_height = 10;
                state.commits_to_parent_from = (index == current_index).then_some(LAST_HEIGHT - 1);
            }
            cluster.wait_until(|| cluster.get_max_height() >= LAST_HEIGHT).await;
            let header =
                cluster.get_chain().into_iter().find(|header| header.height == LAST_HEIGHT);
            assert_eq!(header.unwrap().next_validators, Some(validators));
        });
    }
}

#[test]
fn a_client_follows_changes_in_order_and_rejects_former_validators() {
    run_cluster(2, create_genesis(5, 6), async |cluster| {
        cluster.wait_for_blocks(1).await;
        let early_proof = get_latest_proof(cluster, 2);
        change_validators(cluster, &[1, 2, 3, 4]).await;
        change_validators(cluster, &[4, 3, 2]).await;
        cluster.sleep_ms(3000).await;
        let proof = get_latest_proof(cluster, 2);
        let changes = cluster.nodes[2].get_handle().get_finality_verifier().get_changes().to_vec();

        let mut verifier = FinalityVerifier::new(&cluster.genesis).unwrap();
        let unknown_set = |index| FinalityError::UnknownValidatorSet { index, latest_index: 0 };
        assert_eq!(verifier.verify(&proof), Err(unknown_set(2)));
        assert_eq!(verifier.add_change(changes[1].clone()), Err(unknown_set(1)));
        let mut padded_change = changes[0].clone();
        let parent_hash = padded_change.headers[0].parent;
        let parent = cluster.get_chain().into_iter().find(|row| row.compute_hash() == parent_hash);
        padded_change.headers.insert(0, parent.unwrap());
        verifier.add_change(padded_change).unwrap();
        verifier.add_change(changes[1].clone()).unwrap();
        assert_eq!(verifier.get_changes(), changes, "the verifier keeps the padding of a proof");
        assert!(verifier.verify(&proof).is_ok() && verifier.verify(&early_proof).is_ok());
        for stale_change in [changes[0].clone(), early_proof] {
            let result = verifier.add_change(stale_change);
            assert!(matches!(result, Err(FinalityError::NotNextChange { .. })));
        }

        let header = Header { validator_set_index: 0, ..proof.headers[0].clone() };
        let keys =
            Vec::from_iter((0..5).map(|index| SimulatedIdentity(index).create_consensus_key()));
        let forgery = FinalityProof::sign(&cluster.genesis, vec![header], &keys);
        assert!(matches!(verifier.verify(&forgery), Err(FinalityError::WrongValidatorSet { .. })));
        let (old, Header { height, state, .. }) = (&cluster.get_chain()[0], &proof.headers[0]);
        for header in [
            Header { height: *height, ..old.clone() },
            Header { state: StateCommitment { height: *height, ..*state }, ..old.clone() },
        ] {
            let forgery = FinalityProof::sign(&cluster.genesis, vec![header], &keys);
            let result = verifier.verify(&forgery);
            assert!(matches!(result, Err(FinalityError::RetiredValidatorSet { .. })));
        }
    });
}

#[test]
fn an_unapproved_or_invalid_set_never_takes_effect() {
    run_cluster(3, create_genesis(4, 2), async |cluster| {
        cluster.nodes[0].application.0.lock().approved_validators = Some(create_validator_set([0]));
        cluster.wait_for_blocks(20).await;
        let mut validators = create_validator_set(0..3);
        validators.0[0].proof_of_possession.clear();
        approve_validators(cluster, &validators);
        cluster.wait_for_blocks(6).await;
        assert!(cluster.get_chain().iter().all(|header| header.next_validators.is_none()));
    });
}

/// Kills validator 3 of 4, approves a new consensus key for validator 0, and returns that key.
fn approve_rotation_with_f_down(cluster: &mut Cluster) -> ConsensusKey {
    let (key, mut validators) = (ConsensusKey::from_seed([9; 32]), create_validator_set(0..4));
    let member = &mut validators.0[0];
    member.consensus_key = key.get_public_key();
    member.proof_of_possession = key.create_proof_of_possession(&member.operator_key);
    approve_validators(cluster, &validators);
    cluster.nodes[3].host.kill_process();
    key
}

#[test]
fn a_rotation_with_f_down_halts_only_until_the_next_key_is_added() {
    run_cluster(4, create_genesis(4, 6), async |cluster| {
        let key = approve_rotation_with_f_down(cluster);
        cluster.sleep_ms(20_000).await;
        assert_eq!(cluster.get_max_height(), 5);
        cluster.nodes[0].get_handle().add_consensus_key(key);
        cluster.wait_for_blocks(8).await;
    });
}

#[test]
fn a_rotation_with_f_down_survives_a_power_loss_on_either_side_of_the_boundary() {
    for seed in 0..24 {
        run_cluster(seed, create_genesis(4, 6), async |cluster| {
            cluster.nodes[0].next_key = Some(approve_rotation_with_f_down(cluster));
            let recorder = Arc::new(VoteRecorder::default());
            cluster.nodes[0].restart_with_hooks(recorder.clone());
            cluster.wait_until(|| cluster.get_max_height() >= 4 + seed % 3).await;
            cluster.sleep_ms(cluster.simulation.sample_range(0..400)).await;
            for node in &mut cluster.nodes[..if seed % 2 == 0 { 1 } else { 3 }] {
                node.host.cut_power();
                node.restart();
            }
            if seed % 4 == 0 {
                cluster.nodes[0].erase_data();
                cluster.nodes[0].restart();
            }
            cluster.wait_for_blocks(8).await;
            assert_eq!(cluster.get_chain().last().unwrap().validator_set_index, 1);
            assert_eq!(recorder.find_conflict(), None);
        });
    }
}

#[test]
fn a_certificate_that_only_a_removed_validator_holds_ends_the_epoch() {
    let mut trigger_count = 0;
    for seed in 0..24 {
        run_cluster(seed, create_genesis(4, 6), async |cluster| {
            cluster.add_node(SimulatedIdentity(4));
            approve_validators(cluster, &create_validator_set([4, 1, 2, 3]));
            cluster.nodes[3].host.kill_process();
            let recorder = Arc::new(VoteRecorder::default());
            cluster.nodes[0].restart_with_hooks(recorder.clone());
            cluster.wait_until(|| cluster.nodes[0].get_height() == 4).await;
            let parent_view = cluster.get_chain()[3].view;
            let is_last_vote =
                |vote: &PublishedVote| vote.kind == VoteKind::Finalize && vote.view > parent_view;
            // At this rate, its certificate precedes its finalize vote by more than a round trip.
            let handle = cluster.nodes[0].get_handle();
            let is_last_proposal =
                |vote: &PublishedVote| vote.kind == VoteKind::Notarize && vote.view > parent_view;
            cluster.wait_until(|| recorder.get_votes().iter().any(is_last_proposal)).await;
            cluster.sleep_ms(4).await;
            cluster.nodes[0].host.set_upload_rate(10_000);
            cluster.wait_until(|| recorder.get_votes().iter().any(is_last_vote)).await;
            cluster.wait_until(|| handle.get_status().finalized_height == 5).await;
            cluster.set_partition_masks(&[1, 2, 2, 2, 1]);
            cluster.nodes[0].host.set_upload_rate(u64::MAX);
            cluster.sleep_ms(3000).await;
            trigger_count +=
                u32::from(cluster.nodes[1..3].iter().all(|node| node.get_height() < 5));
            cluster.set_partition_masks(&[1; 5]);
            cluster.wait_until(|| cluster.nodes[1].get_height() > 8).await;
        });
    }
    assert!(trigger_count > 0, "no seed left the certificate with the removed validator alone");
}
