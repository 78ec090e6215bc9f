//! No alteration of an evidence bundle verifies.

use crate::{batches::*, exchange::*, mock::*};
use gerdt_client::Client;
use gerdt_evidence::{EvidenceError, export_evidence, verify_evidence};
use gerdt_settlement::{ExportRequest, export_with_signer};
use gerdt_types::{api::QueryReply, certificate::FinalityProof, tables::*, *};
use gerdt_vm::assembler::{A1, ZERO, addi, build_elf, exit_program, store_payout};
use std::sync::Arc;

/// The layout that `docs/guides/audit.md` specifies: prefix, set changes, replies, data files and pages.
pub type Bundle = (
    ([u8; 15], u32, ChainId, AccountId, String),
    Vec<FinalityProof>,
    Vec<QueryReply>,
    Vec<Vec<u8>>,
    Vec<Vec<u8>>,
);

/// The reply with the owner's sequence number.
const LOG_REPLY_INDEX: usize = 9;

pub async fn export_bundle(client: &Client) -> Result<Vec<u8>, EvidenceError> {
    export_evidence(client, create_signer(0).get_account(), "night").await
}

pub async fn settle_batch(client: &Client) -> gerdt_client::BatchRequest {
    let (executor, mut request) = (create_signer(1), create_request(2));
    let code = [vec![addi(A1, ZERO, 42)], store_payout(A1), exit_program(0)].concat();
    request.programs = vec![build_elf(&code, &[])];
    request.jobs.iter_mut().for_each(|job| job.program = hash_program(&request.programs[0]));
    register_worker(client, &executor, Role::Executor).await;
    client.submit_batch(&create_signer(0), &request, |_| {}).await.unwrap();
    let result = export_bundle(client).await;
    assert!(matches!(result, Err(EvidenceError::Unsettled { settled_count: 0, job_count: 2 })));
    let claims = [0, 1].map(|index| {
        let trace = TraceReference::Full(compute_trace(&request).into());
        client.sign_action(
            &executor,
            Action::Claim { job: JobId { batch: 0, index }, trace, shards: None },
        )
    });
    client.submit_transactions(&claims).await;
    run_with_timeout(client.wait_for_batch(0, |_| {})).await.unwrap();
    request
}

#[tokio::test]
async fn altered_missing_repeated_and_stale_records_are_rejected() {
    let network = Network::start().await;
    let (client, owner) = (network.create_client(), create_signer(0));
    settle_batch(&client).await;
    let old_bundle: Bundle = decode(&export_bundle(&client).await.unwrap()).unwrap();
    network.chain.lock().change_validators(&network.urls, 3);
    client
        .decide_payments(&owner, 0, &select_jobs(&[1]), PaymentDecision::ReleaseUnverified)
        .await
        .unwrap();
    let directory = tempfile::tempdir().unwrap();
    let request = ExportRequest::new("night", "morning", directory.path().join("payments.csv"));
    export_with_signer(&client, owner.get_account(), &|| Ok(owner.clone()), &request)
        .await
        .unwrap();
    let (bytes, genesis) = (export_bundle(&client).await.unwrap(), client.get_genesis());
    let evidence = verify_evidence(&bytes, genesis).unwrap();
    assert_eq!(evidence.payments, client.fetch_payments(0).await.unwrap());
    assert_eq!(
        (evidence.summary.runs[0].total, evidence.summary.unverified_count),
        (Amount(42), 2)
    );

    let bundle: Bundle = decode(&bytes).unwrap();
    let assert_rejected = |alter: &dyn Fn(&mut Bundle), expected: &str| {
        let mut altered = bundle.clone();
        alter(&mut altered);
        let error = verify_evidence(&encode(&altered), genesis).err().expect(expected);
        assert!(error.to_string().contains(expected), "{error}");
    };
    assert_rejected(&|bundle| bundle.1.clear(), "names validator set 1");
    let old_log = &old_bundle.2[LOG_REPLY_INDEX];
    assert_rejected(&|bundle| bundle.2[LOG_REPLY_INDEX] = old_log.clone(), "follows one");
    for (index, reply) in bundle.2.iter().enumerate() {
        assert_rejected(&|bundle| drop(bundle.2.remove(index)), "invalid evidence");
        assert_rejected(&|bundle| bundle.2.insert(index, reply.clone()), "invalid evidence");
        assert_rejected(&|bundle| bundle.2[index].proofs.clear(), "number of proofs");
        for (node_index, node) in reply.proofs[0].nodes.iter().enumerate() {
            // Replacing a row by its hash keeps the root.
            let proof::ProofNode::Row { key, value } = node else { continue };
            let hash = proof::compute_leaf_hash(key, &proof::compute_value_hash(value));
            assert_rejected(
                &|bundle| {
                    bundle.2[index].proofs[0].nodes[node_index] = proof::ProofNode::Pruned(hash)
                },
                "invalid evidence",
            );
        }
    }
    // The stride is below the size of a hash, so every hash, key and signature is altered.
    for offset in (0..bytes.len()).step_by(29) {
        let mut altered = bytes.clone();
        altered[offset] ^= 1 << (offset % 8);
        assert!(verify_evidence(&altered, genesis).is_err(), "offset {offset}");
        assert!(verify_evidence(&bytes[..offset], genesis).is_err(), "length {offset}");
    }
}

/// The migration adds the holds to the payment log in one of its last steps.
#[tokio::test]
async fn no_bundle_starts_in_a_state_that_is_still_migrating() {
    let network = Network::start().await;
    let client = network.create_client();
    settle_batch(&client).await;
    let keys = [ActiveProtocolVersion::encode_key(&()), Migrations::encode_key(&())];
    let ranges = keys.clone().map(KeyRange::from_key).into();
    let query = api::Query { ranges, max_rows: 1, min_height: 0, changed_after: None, wait_ms: 0 };
    let [migrating_reply, _] =
        [Some(encode(&MigrationProgress::default())), None].map(|progress| {
            let mut chain = network.chain.lock();
            chain.commit_state(&Changes::from([(keys[1].clone(), progress)]));
            chain.create_reply(chain.get_height(), &query)
        });
    let mut bundle: Bundle = decode(&export_bundle(&client).await.unwrap()).unwrap();
    for (reply, proof) in bundle.2.iter_mut().zip(migrating_reply.proofs) {
        *reply = QueryReply { finality: migrating_reply.finality.clone(), proofs: vec![proof] };
    }
    let error = verify_evidence(&encode(&bundle), client.get_genesis()).err().unwrap();
    assert!(error.to_string().contains("before the end of the chain's upgrade"), "{error}");
}

/// An earlier format reads other tables, so it would show exported payments as payable.
#[tokio::test]
async fn a_bundle_cannot_hide_a_run_by_naming_an_earlier_format() {
    let network = Network::start().await;
    let client = network.create_client();
    settle_batch(&client).await;
    let mut bundle: Bundle = decode(&export_bundle(&client).await.unwrap()).unwrap();
    // Those formats do not start with the chain's phase.
    bundle.2.drain(..2);
    for format_version in 1..=3 {
        bundle.0.1 = format_version;
        let bytes = encode(&(&bundle.0, &bundle.1, &bundle.2, &bundle.3));
        let error = verify_evidence(&bytes, client.get_genesis()).err().unwrap();
        assert!(error.to_string().contains("cannot hold"), "{error}");
    }
}

/// The ledger stores any list, so the bundle's verifier must compare it with the payouts.
#[tokio::test]
async fn a_run_that_pays_more_than_a_payout_or_has_another_digest_is_invalid() {
    for (job_index, amount, hashed_amount, is_valid) in
        [(0, 42, 42, true), (0, 43, 43, false), (2, 1, 1, false), (0, 41, 42, false)]
    {
        let network = Network::start().await;
        let client = network.create_client();
        settle_batch(&client).await;
        let create_payments =
            |amount| vec![RunPayment { job_index, amount: Amount(amount), is_additional: false }];
        let run = PaymentRun {
            name: "run".into(),
            timestamp_s: 0,
            observed_height: 0,
            is_batch_aborted: false,
            unit: None,
            chunk_count: 1,
            payments_digest: hash_run_payments(&create_payments(hashed_amount)),
            files: vec![RunFile { payment_count: 1, accounts: Default::default() }],
            needs_approval: false,
        };
        let change = LogChange::StartRun {
            run,
            first_chunk: RunChunk {
                policy_payments: Vec::new(),
                payments: create_payments(amount),
                new_keys: Vec::new(),
            },
        };
        client
            .submit_action(
                &create_signer(0),
                PaymentAction { batch: 0, previous_sequence: 0, change }.into(),
            )
            .await
            .unwrap();
        assert_eq!(export_bundle(&client).await.is_ok(), is_valid, "{amount} for job {job_index}");
    }
}

#[tokio::test]
async fn fuzzed_bundles_are_rejected() {
    let network = Network::start().await;
    let client = network.create_client();
    settle_batch(&client).await;
    let original = export_bundle(&client).await.unwrap();
    gerdt_fuzz::fuzz_decoder(300, &[original], |bytes| {
        assert!(verify_evidence(bytes, client.get_genesis()).is_err());
        decode::<Bundle>(bytes).is_ok()
    });
}

#[tokio::test]
async fn invalid_certificate_of_a_cached_header_is_not_exported() {
    let network = Network::start().await;
    let client = network.create_client();
    settle_batch(&client).await;
    network.chain.lock().is_stopped = true;
    client.fetch_height().await.unwrap();
    let forgery: Forgery = Arc::new(|chain, query| {
        let mut reply = chain.create_reply(chain.get_height(), query);
        reply.finality.certificate.signature[9] ^= 1;
        encode(&reply)
    });
    network.set_primary_fault(&client, Fault::Forge(forgery));
    let bytes = export_bundle(&client).await.unwrap();
    assert_eq!(verify_evidence(&bytes, client.get_genesis()).unwrap().summary.job_count, 2);
}

/// Returns the bytes of proofs per job in the bundle of a payable batch, whose owner has paid another.
async fn measure_job_bytes(job_count: u32) -> u64 {
    let exchange = Exchange::start(create_genesis()).await;
    for (reading, name) in [(0, "paid"), (1, "night")] {
        let request = create_night(name, reading, &vec![5; job_count as usize], create_event(name));
        exchange.settle_batch(&request).await.unwrap();
    }
    exchange.export_amounts("paid", "run").await;
    let bundle = export_bundle(&exchange.client).await.unwrap();
    (bundle.len() - create_request(1).programs[0].len()) as u64 / u64::from(job_count)
}

#[tokio::test]
async fn the_bundle_of_the_largest_payable_batch_is_within_the_limit() {
    // Up to 256 keys are proven singly, which is the worst case.
    let (small_bytes, large_bytes) =
        (measure_job_bytes(1 << 6).await, measure_job_bytes(1 << 8).await);
    // Each doubling of the jobs adds one level to every proof.
    let doubling_count = u64::from(limits::MAX_BATCH_JOB_COUNT.next_power_of_two().ilog2() - 8);
    let job_bytes = large_bytes + doubling_count * large_bytes.saturating_sub(small_bytes) / 2;
    // Release 0.4.0 had room for inputs of this length.
    let input_bytes = 3000;
    let bundle_bytes = (job_bytes + input_bytes) * u64::from(limits::MAX_BATCH_JOB_COUNT);
    assert!(bundle_bytes <= limits::MAX_BUNDLE_BYTES, "bundle_bytes is {bundle_bytes}");
}
