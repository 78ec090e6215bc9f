//! Mutations of what a client reads: replies, state rows, and its own files.

use crate::mock::*;
use gerdt_client::{Client, ClientConfig, ClientOptions, files};
use gerdt_fuzz::{fuzz_decoder, mutate_bytes, run_seeds};
use gerdt_types::{tables::*, *};
use std::{fs, sync::Arc};

#[tokio::test]
async fn fuzzed_replies_are_rejected_or_have_the_right_rows() {
    let network = Network::start().await;
    network.chain.lock().is_stopped = true;
    let keys = [create_signer(0).get_account(), RECIPIENT];
    let validator_urls = network.urls[..1].to_vec();
    let client = network
        .create_client_with(ClientOptions { validator_urls, ..ClientOptions::from_genesis() });
    let expected = client.get_rows::<Accounts>(&keys).await.unwrap();
    let mut generators = Vec::new();
    run_seeds(1000, |rng| generators.push(rng.clone()));
    let mut rejection_count = 0;
    for (seed, rng) in generators.into_iter().enumerate() {
        network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
            mutate_bytes(&mut rng.clone(), &encode(&chain.create_reply(chain.get_height(), query)))
        })));
        match client.get_rows::<Accounts>(&keys).await {
            Ok(rows) => assert_eq!(rows, expected, "seed {seed}"),
            Err(_) => rejection_count += 1,
        }
    }
    assert_ne!(rejection_count, 0);
}

fn fuzz_table_keys<T: Table>(keys: &[T::Key], value: &T::Value) {
    let samples = Vec::from_iter(keys.iter().map(T::encode_key));
    fuzz_decoder(5000, &samples, |bytes| {
        let Ok((key, _)) = T::decode_row(&(bytes.into(), encode(value))) else { return false };
        assert_eq!(T::encode_key(&key), bytes);
        true
    });
}

/// These tables have every kind of key part.
#[test]
fn fuzzed_row_keys_are_refused_or_canonical() {
    define_tables! {
        ReplayKeys = 1: (JobId, ReplayTarget) => ();
    }
    let job = JobId { batch: 1, index: 2 };
    let supply = TaskKey::SupplyState { segment_index: 6 };
    let tasks = [TaskKey::Execute, TaskKey::Play { claim: 3, opponent: 4 }, supply, TaskKey::Store];
    fuzz_table_keys::<Tasks>(&tasks.map(|task| (RECIPIENT, job, task)), &Task::Store { number: 5 });
    fuzz_table_keys::<AccountWorkers>(&[(RECIPIENT, Role::Watcher, RECIPIENT)], &());
    let segment = ReplayTarget::Segment { segment_index: 7, start_hash: Hash([8; 32]) };
    fuzz_table_keys::<ReplayKeys>(&[(job, segment), (job, ReplayTarget::Job)], &());
}

/// A genesis holds the text forms of amounts, hashes, keys and addresses.
#[tokio::test]
async fn fuzzed_genesis_files_are_refused_or_usable() {
    let (network, file) = (Network::start().await, tempfile::NamedTempFile::new().unwrap());
    let sample = serde_json::to_vec(&network.chain.lock().genesis).unwrap();
    fuzz_decoder(3000, &[sample], |bytes| {
        fs::write(&file, bytes).unwrap();
        let Ok(genesis) = files::load_genesis(file.path()) else { return false };
        let text = serde_json::to_vec(&genesis).unwrap();
        assert_eq!(serde_json::from_slice::<Genesis>(&text).unwrap(), genesis);
        if gerdt_ledger::validate_genesis(&genesis).is_ok() {
            certificate::FinalityVerifier::new(&genesis).unwrap();
            assert!(!gerdt_ledger::create_genesis_changes(&genesis).is_empty());
        }
        true
    });
}

#[test]
fn fuzzed_configurations_are_refused_with_their_path() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let sample = format!(
        "genesis = \"genesis.json\"\nbatch_owner = \"{RECIPIENT}\"\nverifiers = [\"{RECIPIENT}\"]\n"
    );
    fuzz_decoder(3000, &[sample], |bytes| {
        fs::write(&file, bytes).unwrap();
        let Err(error) = ClientConfig::load(file.path()) else { return true };
        assert!(error.to_string().contains(file.path().to_str().unwrap()), "{error}");
        false
    });
}

#[tokio::test]
async fn fuzzed_height_files_are_never_overwritten_at_start() {
    let (network, file) = (Network::start().await, tempfile::NamedTempFile::new().unwrap());
    network.chain.lock().produce_block();
    let create_options = || ClientOptions {
        validator_urls: network.urls.clone(),
        height_file: Some(file.path().into()),
        ..ClientOptions::from_genesis()
    };
    let client = network.create_client_with(create_options());
    client.fetch_height().await.unwrap();
    fuzz_decoder(200, &[fs::read(&file).unwrap()], |bytes| {
        fs::write(&file, bytes).unwrap();
        let result = Client::new(client.get_genesis().clone(), create_options());
        assert_eq!(fs::read(&file).unwrap(), bytes);
        result.is_ok()
    });
}
