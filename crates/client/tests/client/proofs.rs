//! No altered, substituted or incomplete reply is accepted.

use crate::mock::*;
use gerdt_client::{Client, ClientError, ClientOptions, ReplyError};
use gerdt_types::{api::*, certificate::FinalityProof, proof::*, tables::*, *};
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

type Mutation = fn(&Chain, &Query, &mut QueryReply);

/// Starts a stopped chain in which the accounts differ between heights 0 and 1.
async fn start_network() -> Network {
    let network = Network::start().await;
    let transaction = network.create_client().sign_action(&create_signer(0), TRANSFER);
    let mut chain = network.chain.lock();
    chain.is_stopped = true;
    chain.mempool.push(transaction);
    chain.produce_block();
    drop(chain);
    network
}

fn create_single_client(network: &Network) -> Client {
    let validator_urls = network.urls[..1].to_vec();
    network.create_client_with(ClientOptions { validator_urls, ..ClientOptions::from_genesis() })
}

/// Replaces the fourth row with `create_node(key, value hash)`, which keeps the root.
fn hide_row(reply: &mut QueryReply, create_node: fn(Vec<u8>, Hash) -> ProofNode) {
    let nodes = reply.proofs[0].nodes.iter_mut();
    let node = nodes.filter(|node| matches!(node, ProofNode::Row { .. })).nth(3).unwrap();
    let ProofNode::Row { key, value } = node.clone() else { unreachable!() };
    *node = create_node(key, compute_value_hash(&value));
}

/// Presents the genesis state as that of height 2.
fn certify_wrong_state(
    chain: &Chain,
    query: &Query,
    genesis: &Genesis,
    signer_count: usize,
) -> QueryReply {
    let QueryReply { mut finality, proofs } = chain.create_reply(0, query);
    finality.headers[0].state.height = 2;
    let keys = create_consensus_keys(signer_count);
    QueryReply { finality: FinalityProof::sign(genesis, finality.headers, &keys), proofs }
}

const MUTATIONS: [(&str, Mutation); 12] = [
    ("proof of another height", |chain, query, reply| {
        reply.proofs = chain.create_reply(0, query).proofs
    }),
    ("old state under a new height", |chain, query, reply| {
        *reply = chain.create_reply(0, query);
        reply.finality.headers[0].state.height = 1;
    }),
    ("uncertified header after a certified one", |chain, query, reply| {
        let mut header = chain.states[0].0.clone();
        (header.parent, header.state.height) = (reply.finality.headers[0].compute_hash(), 2);
        reply.finality.headers.push(header);
        reply.proofs = chain.create_reply(0, query).proofs;
    }),
    ("absence proof of another range", |chain, _, reply| {
        reply.proofs[0] =
            chain.get_state().prove_range(&Jobs::get_prefix_range(&()), 9, 999).unwrap();
    }),
    ("certificate of another chain", |chain, query, reply| {
        let genesis = Genesis { chain_name: "other".into(), ..chain.genesis.clone() };
        *reply = certify_wrong_state(chain, query, &genesis, 4);
    }),
    ("certificate of 2f validators", |chain, query, reply| {
        *reply = certify_wrong_state(chain, query, &chain.genesis, 2);
    }),
    ("no header", |_, _, reply| reply.finality.headers.clear()),
    ("no proof", |_, _, reply| reply.proofs.clear()),
    ("surplus proof", |_, _, reply| reply.proofs.push(reply.proofs[0].clone())),
    ("only the root", |chain, _, reply| {
        reply.proofs[0].nodes = vec![ProofNode::Pruned(chain.get_state().get_root())]
    }),
    ("row pruned", |_, _, reply| {
        hide_row(reply, |key, hash| ProofNode::Pruned(compute_leaf_hash(&key, &hash)))
    }),
    ("row shown as a neighbor", |_, _, reply| {
        hide_row(reply, |key, value_hash| ProofNode::Neighbor { key, value_hash })
    }),
];

#[tokio::test]
async fn forged_replies_are_rejected_and_cause_failover() {
    let network = start_network().await;
    let expected = network.chain.lock().get_state().scan_rows::<Accounts>(&(), 99).unwrap();
    for (name, mutate_reply) in MUTATIONS {
        let fault = Fault::Forge(Arc::new(move |chain, query| {
            let mut reply = chain.create_reply(1, query);
            if !query.ranges.is_empty() {
                mutate_reply(chain, query, &mut reply);
            }
            encode(&reply)
        }));
        let client = network.create_client();
        // The second round runs with the honest header in the certificate cache.
        for _ in 0..2 {
            network.set_all_faults(fault.clone());
            let result = client.scan_rows::<Accounts>(&()).await;
            let Err(ClientError::Unavailable { reason, attempt_count: 4, .. }) = result else {
                panic!("{name}: {result:?}");
            };
            assert!(!matches!(reason, ReplyError::Transport(_) | ReplyError::Timeout), "{name}");
            network.set_primary_fault(&client, fault.clone());
            assert_eq!(client.scan_rows::<Accounts>(&()).await.unwrap().value, expected, "{name}");
            assert_eq!(client.get_height(), 1, "{name}");
        }
    }
}

#[tokio::test]
async fn every_byte_of_a_reply_is_authenticated() {
    let network = start_network().await;
    for key in [RECIPIENT, PublicKey([10; 32])] {
        let ranges = vec![KeyRange::from_key(Accounts::encode_key(&key))];
        let query = Query { ranges, max_rows: 9, min_height: 0, changed_after: None, wait_ms: 0 };
        let honest_reply = encode(&network.chain.lock().create_reply(1, &query));
        for index in 0..=honest_reply.len() {
            let mut reply = honest_reply.clone();
            reply.iter_mut().skip(index).take(1).for_each(|byte| *byte ^= 1 << (index % 8));
            network.set_all_faults(Fault::Forge(Arc::new(move |_, _| reply.clone())));
            let result = create_single_client(&network).get_row::<Accounts>(&key).await;
            let expected = (index == honest_reply.len()).then_some(key == RECIPIENT);
            assert_eq!(result.ok().map(|row| row.value.is_some()), expected, "byte {index}");
        }
    }
}

#[tokio::test]
async fn oversized_reply_is_rejected() {
    let network = start_network().await;
    network.set_all_faults(Fault::Forge(Arc::new(|_, _| vec![0; 17 << 20])));
    let error = create_single_client(&network).fetch_height().await.unwrap_err();
    assert!(matches!(error, ClientError::Unavailable { reason: ReplyError::TooLarge { .. }, .. }));
}

#[tokio::test]
async fn truncated_replies_are_completed_and_their_sender_is_replaced() {
    let network = start_network().await;
    let client = network.create_client();
    let ranges = vec![Accounts::get_prefix_range(&()); 3];
    let expected = client.read_ranges(ranges.clone()).await.unwrap();
    assert_eq!(expected.value.iter().map(Vec::len).collect::<Vec<_>>(), [9; 3]);
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    let fault = Fault::Forge(Arc::new(move |chain, query| {
        counter.fetch_add(query.ranges.len().min(1), Ordering::Relaxed);
        let mut reply = chain.create_reply(1, &Query { max_rows: 1, ..query.clone() });
        reply.proofs.truncate(2);
        encode(&reply)
    }));
    network.set_all_faults(fault.clone());
    assert_eq!(client.read_ranges(ranges.clone()).await.unwrap(), expected);

    request_count.store(0, Ordering::Relaxed);
    network.set_primary_fault(&client, fault);
    assert_eq!(client.read_ranges(ranges).await.unwrap(), expected);
    assert!(request_count.load(Ordering::Relaxed) < 5);
}

/// Proves only the first range, and then ends a block in which account 0 escrows a batch.
fn create_truncation_fault(network: &Network) -> Fault {
    let mut chain = network.chain.lock();
    chain.is_stopped = true;
    let old_height = chain.get_height();
    let spec = BatchSpec {
        name: "night".into(),
        machine_version: 1,
        job_count: 1,
        total_limit: Amount(700),
        jobs_digest: Hash([1; 32]),
        verifiers: Vec::new(),
    };
    let (chain_id, expiry) = (chain.genesis.compute_chain_id(), Expiry { height: 500, salt: 0 });
    let (key, action) = (create_signer(0).key, Action::CreateBatch(spec));
    chain.mempool.push(Transaction::sign(&chain_id, &key, None, Some(expiry), action));
    chain.produce_block();
    let balance_range = Accounts::get_prefix_range(&create_signer(0).get_account());
    let has_truncated = std::sync::atomic::AtomicBool::new(false);
    Fault::Forge(Arc::new(move |chain, query| {
        if has_truncated.load(Ordering::Relaxed) {
            return encode(&chain.create_reply(chain.get_height(), query));
        }
        let mut reply = chain.create_reply(old_height, query);
        if query.ranges.first() == Some(&balance_range) {
            reply.proofs.truncate(1);
            has_truncated.store(true, Ordering::Relaxed);
        }
        encode(&reply)
    }))
}

#[tokio::test]
async fn a_truncated_reply_adds_no_entry_to_a_statement() {
    let network = Network::start().await;
    network.set_all_faults(create_truncation_fault(&network));
    let account = create_signer(0).get_account();
    let statement = network.create_client().fetch_statement(account).await.unwrap().value;
    let kinds = [EntryKind::UnrecordedIn, EntryKind::UnrecordedOut, EntryKind::Escrow];
    assert_eq!(kinds.map(|kind| statement.get_total(kind).0), [0, 0, 700]);
}

#[tokio::test]
async fn a_reply_with_more_nodes_than_any_valid_one_is_not_decoded() {
    let query =
        Query { ranges: vec![], max_rows: 1, min_height: 0, changed_after: None, wait_ms: 0 };
    let mut reply = start_network().await.chain.lock().create_reply(1, &query);
    for (proof_count, node_count) in [(1, 1 << 20), (256, 1 << 12), (1 << 20, 0)] {
        reply.proofs = vec![RangeProof { nodes: vec![ProofNode::Branch; node_count] }; proof_count];
        assert!(decode::<QueryReply>(&encode(&reply)).is_err(), "{proof_count} proofs");
    }
}
