//! Manifests of data files whose bytes do not exist (R7).

use crate::support::{TestNetwork, wait_until};
use gerdt_client::files;
use gerdt_devnet::{DevnetOptions, Signal};
use gerdt_types::storage::{
    CHUNK_UPLOAD_PATH, ChunkId, ChunkUpload, DATA_CHUNK_BYTES, DataManifest, hash_stored_bytes,
};
use gerdt_types::{Action, encode, hash_value, limits::MAX_DATA_BYTES};
use gerdt_vm::{DataCommitment, SharedData};
use std::fs;

#[tokio::test]
async fn junk_manifests_do_not_hold_up_a_real_upload() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let (client, signer) =
        (network.devnet.create_client().unwrap(), network.devnet.load_submitter().unwrap());
    // The first chunk of each file does not exist, and the second is one byte.
    let manifests = Vec::from_iter((0..200).map(|index| {
        let root = hash_value("junk", &index);
        let commitment = DataCommitment { root, length_bytes: DATA_CHUNK_BYTES as u64 + 1 };
        DataManifest { commitment, chunk_hashes: vec![root, hash_stored_bytes(&[0])] }
    }));
    let actions = manifests.iter().cloned().map(Action::RegisterData).collect();
    assert!(client.submit_actions(&signer, actions).await.iter().all(Result::is_ok));
    let storage = client.create_storage_client();
    for (manifest, validator_index) in
        manifests[..40].iter().flat_map(|manifest| (0..4).map(move |index| (manifest, index)))
    {
        let id = ChunkId { manifest_id: manifest.compute_id(), index: 1 };
        let upload = ChunkUpload { min_height: client.get_height(), id, bytes: vec![0] };
        storage
            .post_upload(validator_index, CHUNK_UPLOAD_PATH, encode(&upload).into())
            .await
            .unwrap();
    }
    // Each search for a chunk that does not exist now lasts until this validator's timeout.
    network.devnet.get_node("validator-0").unwrap().send_signal(Signal::STOP);

    let bytes = Vec::from_iter((0..5 * DATA_CHUNK_BYTES).map(|index| (index % 251) as u8));
    let data = SharedData::new(bytes.clone()).unwrap();
    client.upload_data(&signer, &data).await.unwrap();
    assert!(client.fetch_data(&data.get_commitment()).await.unwrap() == bytes);
}

#[tokio::test]
async fn false_acknowledgements_do_not_hold_up_the_copy_of_a_real_file() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let (client, signer) = (
        network.devnet.create_validator_client("validator-1").unwrap(),
        network.devnet.load_submitter().unwrap(),
    );
    // Each search now lasts 15 s, so two at a time would outlast the test's timeout.
    network.devnet.get_node("validator-0").unwrap().send_signal(Signal::STOP);
    let manifests = Vec::from_iter((0..200).map(|index| {
        let root = hash_value("junk", &index);
        DataManifest {
            commitment: DataCommitment { root, length_bytes: 1 },
            chunk_hashes: vec![root],
        }
    }));
    let actions = manifests.iter().cloned().map(Action::RegisterData).collect();
    assert!(client.submit_actions(&signer, actions).await.iter().all(Result::is_ok));
    let operator = files::read_key(&network.get_file_path("nodes/validator-0/node.key")).unwrap();
    let uploads = client.scan_rows::<gerdt_types::tables::DataUploads>(&()).await.unwrap().value;
    let actions = uploads.into_iter().map(|(manifest_id, upload)| Action::AcknowledgeData {
        generation: 0,
        manifest_id,
        deadline_height: upload.deadline_height,
    });
    assert!(
        client.submit_actions(&operator.into(), actions.collect()).await.iter().all(Result::is_ok)
    );
    for name in ["validator-2", "validator-3"] {
        network.wait_for_component(name, "data files", "complete; 200 files").await;
    }

    // In a large set, most validators get a file only by copying it.
    let data = SharedData::new(vec![7; 1000]).unwrap();
    let manifest = DataManifest::new(&data);
    client.submit_action(&signer, Action::RegisterData(manifest.clone())).await.unwrap();
    let (min_height, id) = (client.get_height(), manifest.list_chunks()[0].0);
    let upload = encode(&ChunkUpload { min_height, id, bytes: data.get_bytes().to_vec() });
    client.create_storage_client().post_upload(0, CHUNK_UPLOAD_PATH, upload.into()).await.unwrap();
    wait_until("the file is stored", async || {
        client.fetch_data(&data.get_commitment()).await.is_ok()
    })
    .await;
}

/// Release 0.4.0 copied such chunks from a faulty validator.
#[tokio::test]
async fn a_validator_starts_with_chunks_that_exceed_the_limit_of_a_data_file() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let mut network = TestNetwork::start(options).await;
    let (client, signer) =
        (network.devnet.create_client().unwrap(), network.devnet.load_submitter().unwrap());
    let mut chunk_sizes = vec![DATA_CHUNK_BYTES; MAX_DATA_BYTES as usize / DATA_CHUNK_BYTES];
    chunk_sizes[0] += 1;
    let manifest = DataManifest {
        commitment: DataCommitment { root: hash_value("junk", &0), length_bytes: MAX_DATA_BYTES },
        chunk_hashes: chunk_sizes.iter().map(|&size| hash_stored_bytes(&vec![0; size])).collect(),
    };
    client.submit_action(&signer, Action::RegisterData(manifest.clone())).await.unwrap();
    let (name, height) = ("validator-0", client.get_height());
    let own_client = network.devnet.create_validator_client(name).unwrap();
    wait_until("the validator has the manifest", async || {
        own_client.fetch_node_status().await.is_ok_and(|status| status.executed_height >= height)
    })
    .await;
    network.devnet.kill_nodes(|node| node.name == name).unwrap();
    let directory = network.devnet.get_node(name).unwrap().data_dir.join("data_files");
    for ((id, hash), size) in manifest.list_chunks().into_iter().zip(chunk_sizes) {
        let path = directory.join(format!("v1-{}-{}-{hash}", id.manifest_id, id.index));
        fs::File::create(path).unwrap().set_len(size as u64).unwrap();
    }
    network.devnet.start_nodes(|node| node.name == name).unwrap();

    let node = network.devnet.get_node(name).unwrap();
    wait_until("the validator has checked the file", async || {
        assert!(node.is_running(), "the validator stopped: {}", node.read_log_tail());
        fs::read_to_string(node.get_log_path()).unwrap().contains("does not match its commitment")
    })
    .await;
    network.wait_for_component(name, "data files", "complete").await;
}
