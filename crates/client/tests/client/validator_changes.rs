//! Following validator set changes from the genesis.

use crate::mock::*;
use gerdt_client::ClientOptions;
use gerdt_types::certificate::{ConsensusKey, FinalityProof};
use gerdt_types::{Action, Amount, ValidatorInfo, api::QueryReply, encode};
use std::sync::Arc;

#[tokio::test]
async fn only_certified_changes_are_adopted() {
    let network = Network::start().await;
    let client = network.create_client();
    (0..3).for_each(|_| network.chain.lock().change_validators(&network.urls, 3));
    futures::future::try_join_all((0..8).map(|_| client.fetch_height())).await.unwrap();
    assert_eq!(client.get_validators().0[0].rpc_url, network.urls[0]);

    let reversed_urls = Vec::from_iter(network.urls.iter().rev().cloned());
    network.chain.lock().change_validators(&reversed_urls, 2);
    let error = client.fetch_height().await.unwrap_err().to_string();
    assert!(error.contains("the certificate has 2 signers"), "{error}");
    assert_eq!(client.get_validators().0[0].rpc_url, network.urls[0]);
}

#[tokio::test]
async fn a_withheld_change_is_an_error() {
    let network = Network::start().await;
    {
        let mut chain = network.chain.lock();
        chain.change_validators(&network.urls, 3);
        chain.changes.clear();
        chain.is_stopped = true;
    }
    let error = network.create_client().fetch_height().await.unwrap_err().to_string();
    assert!(error.contains("the header names validator set 1"), "{error}");
}

#[tokio::test]
async fn a_restarted_client_needs_no_url_of_the_genesis() {
    let (network, directory) = (Network::start().await, tempfile::tempdir().unwrap());
    let height_file = Some(directory.path().join("height"));
    let options = ClientOptions { height_file, ..ClientOptions::from_genesis() };
    network.chain.lock().change_validators(&network.urls, 3);
    let height = network.create_client_with(options.clone()).fetch_height().await.unwrap();

    let genesis = network.chain.lock().genesis.clone();
    assert!(genesis.validators.0.iter().all(|member| !network.urls.contains(&member.rpc_url)));
    let client = gerdt_client::Client::new(genesis, options).unwrap();
    assert!(network.urls.contains(&client.get_primary_url()));
    assert!(client.fetch_height().await.unwrap() >= height);
}

#[tokio::test]
async fn a_restarted_client_rejects_a_retired_validator_set() {
    let (network, directory) = (Network::start().await, tempfile::tempdir().unwrap());
    let height_file = Some(directory.path().join("height"));
    let options = ClientOptions { height_file, ..ClientOptions::from_genesis() };
    network.chain.lock().change_validators(&network.urls, 3);
    network.create_client_with(options.clone()).fetch_height().await.unwrap();

    network.set_all_faults(Fault::Forge(Arc::new(|chain, _| {
        let mut header = chain.states[0].0.clone();
        (header.height, header.state.height) = (1_000_001, 1_000_000);
        let finality = FinalityProof::sign(&chain.genesis, vec![header], &create_consensus_keys(3));
        encode(&QueryReply { finality, proofs: Vec::new() })
    })));
    let error = network.create_client_with(options.clone()).fetch_height().await.unwrap_err();
    assert!(error.to_string().contains("set 0 cannot certify height 1000001"), "{error}");

    // Earlier releases stored only the set's index.
    std::fs::remove_file(directory.path().join("height.validators")).unwrap();
    let error = network.create_client_with(options).fetch_height().await.unwrap_err().to_string();
    assert!(error.contains("set 0 certified the reply, but set 1 has replaced it"), "{error}");
}

#[tokio::test]
async fn receipts_need_a_quorum_of_the_approved_successor_too() {
    let network = Network::start().await;
    let client = network.create_client();
    let mut validators = client.get_validators();
    let challenge = client.sign_action(&create_signer(0), TRANSFER);
    let has_receipts_without = async |index: usize| {
        network.chain.lock().faults[index] = Fault::Unavailable;
        let height = client.fetch_receipt_height(&challenge).await;
        network.set_all_faults(Fault::None);
        height.is_some()
    };
    assert!(has_receipts_without(3).await);

    let (consensus_key, operator_key) =
        (ConsensusKey::from_seed([9; 32]), create_signer(9).get_account());
    validators.0[0] = ValidatorInfo {
        operator_key,
        consensus_key: consensus_key.get_public_key(),
        proof_of_possession: consensus_key.create_proof_of_possession(&operator_key),
        ..validators.0[0].clone()
    };
    for signer in (100..103).map(create_signer) {
        let transfer = Action::Transfer { recipient: signer.get_account(), amount: Amount(500) };
        client.submit_action(&create_signer(0), transfer).await.unwrap();
        let approval = Action::ApproveValidators { set_index: 0, validators: validators.clone() };
        client.submit_action(&signer, approval).await.unwrap();
    }
    assert!(!has_receipts_without(3).await);
    assert!(has_receipts_without(0).await);
}

/// An older state could hide an approval, whose handover does not wait for later receipts.
#[tokio::test]
async fn receipts_count_only_with_a_recent_state() {
    let network = Network::start().await;
    network.chain.lock().is_stopped = true;
    let client = network.create_client();
    let challenge = client.sign_action(&create_signer(0), TRANSFER);
    let stale_height = network.chain.lock().get_height();
    network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        encode(&chain.create_reply(stale_height, query))
    })));
    for (block_count, expected) in [(4, Some(stale_height + 5)), (1, None)] {
        (0..block_count).for_each(|_| network.chain.lock().produce_block());
        assert_eq!(client.fetch_receipt_height(&challenge).await, expected);
    }
}

#[tokio::test]
async fn retired_keys_cannot_replace_the_stored_changes() {
    for has_old_file in [false, true] {
        let (network, directory) = (Network::start().await, tempfile::tempdir().unwrap());
        let path = directory.path().join("height");
        if has_old_file {
            let chain_id = network.create_client().get_chain_id();
            std::fs::write(&path, format!("gerdt-height-v2 {chain_id} {:020} {:010}\n", 1, 1))
                .unwrap();
        }
        // The fork has the same genesis, and its first change names other URLs.
        let fork = Network::start().await;
        (0..2).for_each(|_| fork.chain.lock().change_validators(&fork.urls, 3));
        let options =
            ClientOptions { height_file: Some(path.clone()), ..ClientOptions::from_genesis() };
        let running = fork.create_client_with(options.clone());
        network.chain.lock().change_validators(&network.urls, 3);
        let height = network.create_client_with(options.clone()).fetch_height().await.unwrap();
        (0..height).for_each(|_| fork.chain.lock().produce_block());
        // The mock signs with the same keys in every set, so the URLs identify the set.
        for client in [fork.create_client_with(options.clone()), running] {
            client.fetch_height().await.ok();
            let header = client.get_validator_changes().remove(0).headers.remove(0);
            assert_eq!(header.next_validators.unwrap().0[0].rpc_url, network.urls[0]);
        }

        std::fs::remove_file(path).unwrap();
        assert_eq!(fork.create_client_with(options).get_validator_changes(), []);
    }
}
