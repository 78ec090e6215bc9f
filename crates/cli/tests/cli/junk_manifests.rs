//! Manifests of data files whose bytes do not exist (R7).

use crate::support::TestNetwork;
use gerdt_testkit::devnet::{DevnetOptions, Signal};
use gerdt_types::storage::{
    CHUNK_UPLOAD_PATH, ChunkId, ChunkUpload, DATA_CHUNK_BYTES, DataManifest, hash_stored_bytes,
};
use gerdt_types::{Action, encode, hash_value};
use gerdt_vm::{DataCommitment, SharedData};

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
