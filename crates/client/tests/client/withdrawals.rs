//! A cancelled or aborted batch is never reported as saved.

use crate::{
    batches::create_request,
    exchange::{Exchange, create_retry},
    funds::create_empty_batch,
    mock::*,
};
use gerdt_client::{BatchError, BatchRequest, BatchState, Client};
use gerdt_types::tables::{Batches, Jobs, Table};
use gerdt_types::*;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};

fn create_addition(request: &BatchRequest, first_index: u32) -> Action {
    Action::AddJobs {
        batch: 0,
        first_index,
        jobs: vec![request.jobs[first_index as usize].clone()],
    }
}

/// Creates batch 0 with only the jobs at `indexes`, as an interrupted submission leaves it.
pub async fn create_partial_batch(client: &Client, request: &BatchRequest, indexes: &[u32]) {
    let owner = create_signer(0);
    create_empty_batch(client, &owner, request).await;
    for &index in indexes {
        client.submit_action(&owner, create_addition(request, index)).await.unwrap();
    }
}

async fn assert_withdrawn(client: &Client, request: &BatchRequest, cause: &'static str) {
    let (owner, expected) =
        (create_signer(0), BatchError::Withdrawn { name: "night".into(), cause });
    assert_eq!(client.submit_batch(&owner, request, drop).await, Err(expected.clone()));
    assert_eq!(client.validate_submission(owner.get_account(), request, None).await, Err(expected));
}

#[tokio::test]
async fn a_cancelled_batch_cannot_be_submitted_again() {
    for indexes in [&[0, 4][..], &[0, 2], &[0, 1], &[]] {
        let (network, request) = (Network::start().await, create_request(5));
        let client = network.create_client();
        create_partial_batch(&client, &request, indexes).await;
        client.cancel_batch(&create_signer(0), 0).await.unwrap();
        assert_withdrawn(&client, &request, "cancelled").await;
    }
}

/// Settles a night whose first job the ledger has aborted during its submission.
async fn start_voided_night() -> (Exchange, BatchRequest) {
    let exchange = Exchange::start(create_genesis()).await;
    let night = crate::exchange::create_night("night", 1, &[10, 20], None);
    create_partial_batch(&exchange.client, &night, &[0]).await;
    {
        let (mut chain, id) = (exchange.network.chain.lock(), JobId { batch: 0, index: 0 });
        let job = chain.get_state().get_row::<Jobs>(&id).unwrap().unwrap();
        let batch = chain.get_state().get_row::<Batches>(&0).unwrap().unwrap();
        let job = Job { status: JobStatus::Aborted, claim_count: 2, ..job };
        chain.commit_state(&Changes::from([
            (Jobs::encode_key(&id), Some(encode(&job))),
            (Batches::encode_key(&0), Some(encode(&Batch { settled_count: 1, ..batch }))),
        ]));
    }
    exchange.client.submit_barrier(&create_signer(0)).await.unwrap();
    exchange.submit_batch(&night).await.unwrap();
    exchange.settle_jobs(0, [1], true);
    (exchange, night)
}

#[tokio::test]
#[should_panic(expected = "known issue batch-list-hides-ledger-aborts")]
async fn a_batch_with_a_job_that_the_ledger_has_aborted_is_not_listed_as_settled() {
    let (Exchange { client, .. }, _) = &start_voided_night().await;
    client.submit_barrier(&create_signer(0)).await.unwrap();
    let rows = client.list_batches(create_signer(0).get_account()).await.unwrap().value;
    assert_eq!(rows[0].state, BatchState::Aborted, "known issue batch-list-hides-ledger-aborts");
}

#[tokio::test]
async fn a_job_that_a_void_challenge_has_aborted_stops_neither_a_submission_nor_a_night() {
    let (exchange, night) = start_voided_night().await;
    let request = crate::settle::create_settle_request(&exchange, "night", None);
    let request = gerdt_settlement::SettleRequest { evidence_path: None, ..request };
    let export = crate::settle::settle_night(&exchange, &night, &request).await.unwrap().export;
    assert_eq!((&*export.total, export.aborted_count, export.is_complete), ("0.20", 1, false));
}

/// The migration keeps the placeholders that are unsettled.
#[tokio::test]
async fn a_batch_with_placeholders_accepts_its_own_jobs_as_a_retry() {
    let (network, request) = (Network::start().await, create_request(2));
    let (client, owner) = (network.create_client(), create_signer(0));
    create_partial_batch(&client, &request, &[1]).await;
    let placeholder = JobSpec {
        name: "cancelled-0123456789abcdef-0".into(),
        beneficiary: "none".into(),
        limit: Amount::ZERO,
        expected_steps: 1,
        step_limit: 1,
        ..request.jobs[0].clone()
    };
    let addition = Action::AddJobs { batch: 0, first_index: 0, jobs: vec![placeholder] };
    client.submit_action(&owner, addition).await.unwrap();
    let retry = BatchRequest { name: "retry".into(), event: create_retry("night"), ..request };
    client.submit_batch(&owner, &retry, drop).await.unwrap();
}

#[tokio::test]
async fn an_aborted_batch_cannot_be_submitted_again() {
    let (network, request) = (Network::start().await, create_request(5));
    let (client, owner) = (network.create_client(), create_signer(0));
    client.submit_batch(&owner, &request, drop).await.unwrap();
    client.abort_batch(&owner, 0).await.unwrap();
    assert_withdrawn(&client, &request, "aborted").await;
}

#[tokio::test]
async fn an_abort_outlasts_a_running_submission() {
    const JOB_COUNT: u32 = 50;
    let (network, request) = (Network::start().await, create_request(JOB_COUNT));
    let (client, owner) = (network.create_client(), create_signer(0));
    create_partial_batch(&client, &request, &[JOB_COUNT - 1]).await;
    network.chain.lock().is_stopped = true;
    // Every block adds another job before the abort's actions, for as long as the ledger admits any.
    let submission = async {
        for index in (0..JOB_COUNT).cycle() {
            tokio::time::sleep(Duration::from_millis(20)).await;
            let mut chain = network.chain.lock();
            chain.mempool.insert(0, client.sign_action(&owner, create_addition(&request, index)));
            chain.produce_block();
        }
    };
    let aborted = tokio::select! {
        result = run_with_timeout(client.abort_batch(&owner, 0)) => result.unwrap(),
        () = submission => unreachable!(),
    };
    let batch = client.fetch_batch(0).await.unwrap();
    assert!(batch.is_aborted() && batch.added_count > 1, "{batch:?}");
    assert_eq!([aborted.aborted_count as u32, batch.spec.job_count], [batch.added_count; 2]);
}

/// Returns whether a wait for a settled or aborted batch receives a reply with a job's input.
async fn detect_input_download(is_aborted: bool) -> bool {
    const INPUT_BYTES: usize = 20_000;
    let exchange = Exchange::start(create_genesis()).await;
    let mut request = create_request(2);
    request.jobs.iter_mut().for_each(|job| job.input = vec![1; INPUT_BYTES]);
    if is_aborted {
        exchange.client.submit_batch(&create_signer(0), &request, drop).await.unwrap();
        exchange.client.abort_batch(&create_signer(0), 0).await.unwrap();
    } else {
        exchange.settle_batch(&request).await.unwrap();
    }
    let max_reply_bytes = Arc::new(AtomicUsize::new(0));
    let gauge = max_reply_bytes.clone();
    exchange.network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        let reply = encode(&chain.create_reply(chain.get_height(), query));
        gauge.fetch_max(reply.len(), Relaxed);
        reply
    })));
    let (client, owner) = (exchange.network.create_client(), create_signer(0).get_account());
    client.wait_for_named_batch(owner, "night", |_| {}).await.unwrap();
    client.wait_for_outcome_counts(owner, "night").await.unwrap();
    max_reply_bytes.load(Relaxed) >= INPUT_BYTES
}

#[tokio::test]
async fn a_wait_downloads_no_large_input() {
    for is_aborted in [false, true] {
        let has_download = detect_input_download(is_aborted).await;
        assert!(!has_download, " is_aborted {is_aborted}");
    }
}

#[tokio::test]

async fn a_wait_reports_a_cancellation() {
    let genesis = create_genesis();
    let client = Network::start_with_genesis(genesis).await.create_client();
    create_partial_batch(&client, &create_request(2), &[0]).await;
    client.cancel_batch(&create_signer(0), 0).await.unwrap();
    let counts = client.wait_for_outcome_counts(create_signer(0).get_account(), "night").await;
    assert!(counts.unwrap().is_cancelled);
}
