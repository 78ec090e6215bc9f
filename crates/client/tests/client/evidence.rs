//! No alteration of an evidence bundle verifies.

use crate::{batches::*, mock::*};
use gerdt_client::{BatchRequest, Client, EvidenceError, verify_evidence};
use gerdt_types::{api::QueryReply, certificate::FinalityProof, *};
use gerdt_vm::assembler::{A1, ZERO, addi, build_elf, exit_program, store_payout};
use std::sync::Arc;

/// The layout that `docs/guides/audit.md` specifies: prefix, set changes, replies and data files.
type Bundle = (
    ([u8; 15], u32, ChainId, AccountId, String),
    Vec<FinalityProof>,
    Vec<QueryReply>,
    Vec<Vec<u8>>,
);

const CONTROLS_REPLY_INDEX: usize = 6;

async fn export_bundle(client: &Client) -> Result<Vec<u8>, EvidenceError> {
    client.export_evidence(create_signer(0).get_account(), "night").await
}

async fn settle_batch(client: &Client) {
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
}

#[tokio::test]
async fn altered_missing_repeated_and_stale_records_are_rejected() {
    let network = Network::start().await;
    let (client, owner) = (network.create_client(), create_signer(0));
    settle_batch(&client).await;
    let old_bundle: Bundle = decode(&export_bundle(&client).await.unwrap()).unwrap();
    network.chain.lock().change_validators(&network.urls, 3);
    client
        .control_payments(&owner, 0, &[1], PaymentDecision::ReleaseUnverified, u64::MAX)
        .await
        .unwrap();
    client.record_payment_run(&owner, 0, "morning").await.unwrap();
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
    let old_controls = &old_bundle.2[CONTROLS_REPLY_INDEX];
    assert_rejected(&|bundle| bundle.2[CONTROLS_REPLY_INDEX] = old_controls.clone(), "follows one");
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

/// Format 1 reads no run of protocol version 4, so it would show exported payments as payable.
#[tokio::test]
async fn a_bundle_cannot_hide_a_run_by_naming_format_1() {
    const LATER_FORMAT_REPLY_INDEXES: [usize; 7] = [14, 13, 10, 9, 5, 4, 2];
    let network = Network::start().await;
    let (client, owner) = (network.create_client(), create_signer(0));
    settle_batch(&client).await;
    let release = PaymentDecision::ReleaseUnverified;
    client.control_payments(&owner, 0, &[1], release, u64::MAX).await.unwrap();
    client.record_payment_run(&owner, 0, "morning").await.unwrap();
    let mut bundle: Bundle = decode(&export_bundle(&client).await.unwrap()).unwrap();
    bundle.0.1 = 1;
    LATER_FORMAT_REPLY_INDEXES.into_iter().for_each(|index| drop(bundle.2.remove(index)));
    let payments = verify_evidence(&encode(&bundle), client.get_genesis()).map(|row| row.payments);
    assert!(payments.unwrap_err().to_string().contains("format version 1 cannot hold"));
}

/// Format 2 lacks the owner's paid jobs, so it cannot tell a payable job from a duplicate.
#[tokio::test]
async fn a_bundle_that_names_format_2_proves_no_job_payable() {
    const FORMAT_3_REPLY_INDEXES: std::ops::Range<usize> = 13..17;
    let genesis = create_genesis();
    let network = Network::start_with_genesis(genesis.clone()).await;
    let (client, release) = (network.create_client(), PaymentDecision::ReleaseUnverified);
    settle_batch(&client).await;
    client.control_payments(&create_signer(0), 0, &[1], release, u64::MAX).await.unwrap();
    let mut bundle: Bundle = decode(&export_bundle(&client).await.unwrap()).unwrap();
    let get_state = |bundle: &Bundle| {
        verify_evidence(&encode(bundle), &genesis)
            .map(|row| serde_json::json!(row.payments[1].state))
    };
    assert_eq!(get_state(&bundle).unwrap(), "payable");
    bundle.0.1 = 2;
    bundle.2.drain(FORMAT_3_REPLY_INDEXES);
    let error = get_state(&bundle).unwrap_err().to_string();
    assert!(error.contains("format version 2 cannot hold"), "{error}");
}

/// The ledger publishes 8 runs a block, and a run covers payments from the block that records it.
#[tokio::test]
async fn a_bundle_has_every_run_that_was_recorded_by_its_height() {
    let network = Network::start().await;
    let client = network.create_client();
    settle_batch(&client).await;
    let runs = Vec::from_iter((0..600).map(|index| {
        let action =
            Action::RecordPaymentRun { batch: 0, name: format!("run-{index}"), timestamp_s: 0 };
        client.sign_action(&create_signer(0), action)
    }));
    client.submit_transactions(&runs).await;
    let bytes = export_bundle(&client).await.unwrap();
    assert_eq!(verify_evidence(&bytes, client.get_genesis()).unwrap().runs.len(), runs.len());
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
    let mut genesis = create_genesis();
    genesis.parameters.base_lease_blocks = 100_000;
    let network = Network::start_with_genesis(genesis).await;
    let (client, owner, executor) = (network.create_client(), create_signer(0), create_signer(1));
    let (role, machine_version) = (Role::Executor, gerdt_vm::MACHINE_VERSION);
    let (slot_count, core_count) = (job_count, job_count);
    let action =
        Action::RegisterWorker(Registration::new(role, slot_count, core_count, machine_version));
    client.submit_action(&executor, action).await.unwrap();
    for (batch, name) in [(0, "paid"), (1, "night")] {
        let mut request = BatchRequest { name: name.into(), ..create_request(job_count) };
        request.jobs.iter_mut().for_each(|job| job.name.push_str(name));
        client.submit_batch(&owner, &request, drop).await.unwrap();
        let trace = TraceReference::Full(compute_trace(&request).into());
        let mut rows = client.watch_rows::<tables::Jobs>(&batch);
        while rows.wait_for_update().await.unwrap().value.iter().any(|row| row.1.lease.is_none()) {}
        let claims = (0..job_count).map(|index| Action::Claim {
            job: JobId { batch, index },
            trace: trace.clone(),
            shards: None,
        });
        client.submit_actions(&executor, claims.collect()).await;
        run_with_timeout(client.wait_for_batch(batch, |_| {})).await.unwrap();
        client.release_all_unverified(&owner, batch).await.unwrap();
    }
    client.record_payment_run(&owner, 0, "run").await.unwrap();
    let bundle = export_bundle(&client).await.unwrap();
    (bundle.len() - create_request(1).programs[0].len()) as u64 / u64::from(job_count)
}

#[tokio::test]
async fn the_bundle_of_the_largest_payable_batch_is_within_the_limit() {
    let (small_bytes, large_bytes) =
        (measure_job_bytes(1 << 7).await, measure_job_bytes(1 << 9).await);
    // Each doubling of the jobs adds one level to every proof.
    let doubling_count = u64::from(limits::MAX_BATCH_JOB_COUNT.next_power_of_two().ilog2() - 9);
    let job_bytes = large_bytes + doubling_count * (large_bytes - small_bytes) / 2;
    // Release 0.4.0 had room for inputs of this length.
    let input_bytes = 3000;
    let bundle_bytes = (job_bytes + input_bytes) * u64::from(limits::MAX_BATCH_JOB_COUNT);
    assert!(bundle_bytes <= limits::MAX_BUNDLE_BYTES, "bundle_bytes is {bundle_bytes}");
}
