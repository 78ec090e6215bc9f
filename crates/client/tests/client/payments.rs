//! Every payment is in exactly one run, whatever shares a block with that run.

use crate::{batches::*, mock::*};
use gerdt_client::{BatchError, Client, ClientOptions, PaymentState, WriteError};
use gerdt_types::{PaymentDecision::*, *};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::collections::BTreeSet;

const JOB_COUNT: u32 = 16;

/// Submits batch 0, which has no verifier, and returns the executor's claims unsent.
async fn create_batch(client: &Client) -> Vec<Transaction> {
    let (executor, request) = (create_signer(1), create_request(JOB_COUNT));
    register_worker(client, &executor, Role::Executor).await;
    client.submit_batch(&create_signer(0), &request, |_| {}).await.unwrap();
    let trace = TraceReference::Full(compute_trace(&request).into());
    (0..JOB_COUNT)
        .map(|index| Action::Claim {
            job: JobId { batch: 0, index },
            trace: trace.clone(),
            shards: None,
        })
        .map(|action| client.sign_action(&executor, action))
        .collect()
}

async fn check_random_history(seed: u64) {
    let network = Network::start().await;
    let (client, owner) = (network.create_client(), create_signer(0));
    let (mut claims, mut rng) = (create_batch(&client).await, StdRng::seed_from_u64(seed));
    network.chain.lock().is_stopped = true;
    let mut exports = Vec::new();
    for block_index in 0..40 {
        let mut transactions = Vec::from_iter(claims.pop());
        let names = [0, 1].map(|index| format!("run-{block_index}-{index}"));
        for _ in 0..6 {
            let job_indexes = vec![rng.random_range(0..JOB_COUNT)];
            let decision = [Hold, Release, ReleaseUnverified][rng.random_range(0..3)];
            let action = match names.get(rng.random_range(0..16)) {
                Some(name) => {
                    Action::RecordPaymentRun { batch: 0, name: name.clone(), timestamp_s: 0 }
                }
                None => Action::ControlPayments {
                    batch: 0,
                    job_indexes,
                    decision,
                    observed_height: u64::MAX,
                },
            };
            transactions.push(client.sign_action(&owner, action));
        }
        // Jobs that settle after this read must still appear in the exports.
        let earlier_jobs = client.fetch_jobs(0).await.unwrap().value;
        network.chain.lock().mempool = transactions;
        network.chain.lock().produce_block();
        for name in names {
            if let Some(run) = client.fetch_payment_run(0, &name).await.unwrap() {
                exports.push(
                    client.fetch_payment_export(0, run, &mut earlier_jobs.clone()).await.unwrap(),
                );
            }
        }
    }
    assert!(exports.iter().filter(|export| !export.payments.is_empty()).count() > 1, "seed {seed}");

    network.chain.lock().is_stopped = false;
    client.wait_for_batch(0, |_| {}).await.unwrap();
    let remaining: Vec<u32> = ((0..).zip(client.fetch_payments(0).await.unwrap()))
        .filter_map(|(index, payment)| payment.run_id.is_none().then_some(index))
        .collect();
    client.control_payments(&owner, 0, &remaining, ReleaseUnverified, u64::MAX).await.unwrap();
    let run = client.record_payment_run(&owner, 0, "last").await.unwrap().run;
    exports.push(client.fetch_payment_export(0, run, &mut Vec::new()).await.unwrap());
    let mut payment_ids = BTreeSet::new();
    for export in exports {
        let repeated = client.fetch_payment_export(0, export.run, &mut Vec::new()).await.unwrap();
        assert_eq!(repeated.payments, export.payments, "seed {seed}");
        for payment in export.payments {
            assert!(payment_ids.insert(payment.payment_id), "seed {seed}");
        }
    }
    assert_eq!(payment_ids.len(), JOB_COUNT as usize, "seed {seed}");
}

#[tokio::test]
async fn runs_partition_the_payments_and_never_change() {
    run_with_timeout(futures::future::join_all((0..8).map(check_random_history))).await;
}

#[tokio::test]
async fn only_a_current_explicit_release_by_the_owner_pays_an_unverified_job() {
    let network = Network::start().await;
    let (client, owner, other_account) =
        (network.create_client(), create_signer(0), create_signer(2));
    client.submit_transactions(&create_batch(&client).await).await;
    run_with_timeout(client.wait_for_batch(0, |_| {})).await.unwrap();
    let old_height = client.get_height();
    let fetch_state = async || client.fetch_payments(0).await.unwrap()[0].state;

    client.control_payments(&owner, 0, &[0], Hold, old_height).await.unwrap();
    let results = [
        (
            client.control_payments(&owner, 0, &[0], Release, old_height).await.map(drop),
            "held after",
        ),
        (
            client.control_payments(&other_account, 0, &[0], Release, u64::MAX).await.map(drop),
            "belongs to",
        ),
        (client.record_payment_run(&other_account, 0, "run").await.map(drop), "belongs to"),
    ];
    for (result, expected) in results {
        assert!(result.unwrap_err().to_string().contains(expected));
    }
    assert_eq!(fetch_state().await, PaymentState::Held);
    for (decision, expected) in
        [(Release, PaymentState::Unverified), (ReleaseUnverified, PaymentState::Payable)]
    {
        client.control_payments(&owner, 0, &[0], decision, client.get_height()).await.unwrap();
        assert_eq!(fetch_state().await, expected);
    }
    let refusal = Refusal::PaymentExported(JobId { batch: 0, index: 0 });
    network.chain.lock().faults[0] = Fault::Censor(api::Admission::Refused(refusal));
    let validator_urls = network.urls[..1].to_vec();
    let deceived =
        network.create_client_with(ClientOptions { validator_urls, ..Default::default() });
    let result = deceived.control_payments(&owner, 0, &[0], Hold, client.get_height()).await;
    assert!(matches!(result, Err(BatchError::Write(WriteError::Unknown(_)))), "{result:?}");
    network.set_all_faults(Fault::None);

    client.record_payment_run(&owner, 0, "run").await.unwrap();
    let result = client.control_payments(&owner, 0, &[0], Hold, client.get_height()).await;
    assert_eq!(result, Err(BatchError::PaymentExported("job-0".into())));
}

#[tokio::test]
async fn a_stale_state_does_not_skip_a_release() {
    let network = Network::start().await;
    let client = network.create_client();
    let (claims, stale_height) = (create_batch(&client).await, client.get_height());
    client.submit_transactions(&claims).await;
    run_with_timeout(client.wait_for_batch(0, |_| {})).await.unwrap();

    network.set_all_faults(create_lag_until_receipt(stale_height));
    let summary = network.create_client().release_all_unverified(&create_signer(0), 0).await;
    assert_eq!(summary.unwrap().payment_count, JOB_COUNT as usize);
    let payments = client.fetch_payments(0).await.unwrap();
    assert!(payments.iter().all(|payment| payment.state == PaymentState::Payable));
}
