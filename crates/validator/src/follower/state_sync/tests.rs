//! A follower's state sync over one shared link, in virtual time.

use super::*;
use crate::sync::{ImportOutcome, Offer, POLL_INTERVAL};
use gerdt_client::simulation::{DOCUMENTED_BYTES_PER_S, SimulatedNetwork};
use gerdt_types::{Hash, SecretKey, StateCommitment};
use std::sync::{Arc, OnceLock};
use tokio::time::interval;

const PART_BYTES: usize = 512 << 10;
const PART_COUNT: usize = 14;
const HEIGHT: Height = 64;
/// The offers of 100 validators alone would take half of the documented link.
const LARGE_SET_BYTES_PER_S: usize = 250_000;

fn create_offer() -> Offer {
    let state = StateCommitment { height: HEIGHT, root: Hash([0; 32]) };
    Offer { state, size_bytes: 0, manifest_hashes: vec![state.root; PART_COUNT] }
}

fn start_network(validator_count: usize) -> (Arc<SimulatedNetwork>, Client) {
    let chain_id = Arc::new(OnceLock::new());
    let served_id = chain_id.clone();
    let (network, client) = SimulatedNetwork::start(validator_count, move |index, _, body| {
        let reply = match decode(&decode::<Vec<u8>>(body).unwrap()).unwrap() {
            SyncRequest::Offers { .. } => Some(SyncReply::Offers(vec![create_offer()])),
            SyncRequest::Part { height, id } => (id < PartId::ManifestPage(PART_COUNT as u32))
                .then(|| SyncReply::Part { height, id, bytes: vec![0; PART_BYTES] }),
        };
        let reply: SignedSyncReply = reply.map(|reply| {
            let bytes = encode(&reply);
            let digest = compute_reply_digest(served_id.get().unwrap(), &bytes);
            (bytes, SecretKey::from_seed([index as u8; 32]).sign_digest(&digest))
        });
        encode(&reply)
    });
    chain_id.set(client.get_chain_id()).unwrap();
    (network, client)
}

/// Makes the calls of `SyncClient::fetch_parts`. The first part of each of `lying_count` validators is invalid.
async fn download_state(client: &Client, lying_count: usize) -> bool {
    let validators = client.get_validators();
    let peers = Vec::from_iter(validators.0.iter().map(|member| member.operator_key));
    let mut transport = HttpTransport::new(client.clone(), move || validators.clone());
    let (mut download, start) = (Download::new(create_offer()), Instant::now());
    let mut poll_timer = interval(POLL_INTERVAL);
    while !download.is_complete() {
        let now = SystemTime::UNIX_EPOCH + start.elapsed();
        transport.request_parts(&mut download, &peers, now);
        tokio::select! {
            _ = poll_timer.tick() => {
                transport.broadcast_request(encode(&SyncRequest::Offers { min_height: HEIGHT }));
            }
            PeerMessage { sender, bytes } = transport.receive_reply() => {
                if let SyncReply::Part { id, .. } = decode(&bytes).unwrap()
                    && let Some(commitment) = download.start_import(sender, id, now)
                {
                    transport.request_parts(&mut download, &peers, now);
                    let outcome = match peers[..lying_count].contains(&sender) {
                        true => ImportOutcome::Invalid(commitment),
                        false => ImportOutcome::Chunk { size_bytes: 1 },
                    };
                    download.finish_import(sender, id, outcome);
                }
            }
        }
    }
    download.fetched_bytes == PART_COUNT as u64
}

#[tokio::test(start_paused = true)]
async fn a_state_sync_ends_on_a_slow_link() {
    let mut failures = Vec::new();
    for (validator_count, link_rate) in [(4, DOCUMENTED_BYTES_PER_S), (100, LARGE_SET_BYTES_PER_S)]
    {
        for (third_rate, was_fast) in SimulatedNetwork::list_cases() {
            let (network, client) = start_network(validator_count);
            assert!(!was_fast || download_state(&client, 0).await);
            network.slow_down_third(third_rate);
            let (size_bytes, task) = (PART_COUNT * PART_BYTES, download_state(&client, 0));
            let outcome =
                network.check_slow_transfer(&network.downlink, link_rate, size_bytes, task).await;
            let case = format!("{validator_count}, {third_rate}, {was_fast}: {outcome:?}");
            println!("{case}");
            failures.extend(outcome.is_err().then_some(case));
        }
    }
    assert_eq!(failures, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn faulty_validators_delay_a_state_sync_on_a_fast_link_only_by_seconds() {
    for validator_count in [4, 100] {
        let third_count = (validator_count - 1) / 3;
        for (third_rate, lying_count, max_duration_s) in
            [(None, 0, 0.5), (None, third_count, 1.0), (Some(5000), 0, 5.0), (Some(0), 0, 5.0)]
        {
            let ((network, client), start) = (start_network(validator_count), Instant::now());
            third_rate.inspect(|&rate| network.slow_down_third(rate));
            assert!(download_state(&client, lying_count).await);
            let duration_s = start.elapsed().as_secs_f64();
            let case = format!("{validator_count}, {third_rate:?}, {lying_count}: {duration_s} s");
            println!("{case}");
            assert!(duration_s < max_duration_s, "{case}");
        }
    }
}
