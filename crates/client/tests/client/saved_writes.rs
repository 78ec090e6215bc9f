//! A read that fails after a write does not hide the write.

use crate::{batches::create_request, mock::*, withdrawals::create_partial_batch};
use gerdt_client::BatchError;
use gerdt_store::Snapshot;
use gerdt_types::{JobId, JobStatus, PaymentDecision, TableRead, api::Query, encode, tables::*};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// Makes queries of any table other than `Receipts` fail once the state `is_written`.
pub fn fail_reads_after(network: &Network, is_written: fn(&Snapshot) -> bool) {
    network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        let prefix = Receipts::get_prefix_range(&()).start;
        let reads_table = query.ranges.iter().any(|range| !range.start.starts_with(&prefix));
        if reads_table && is_written(chain.get_state()) {
            return Vec::new();
        }
        encode(&chain.create_reply(chain.get_height(), query))
    })));
}

fn is_query_of<T: Table>(query: &Query) -> bool {
    query.ranges.iter().any(|range| range.start.starts_with(&T::get_prefix_range(&()).start))
}

fn assert_saved(error: BatchError, expected: &str) {
    assert!(error.to_string().starts_with(&format!("{expected} is saved, but")), "{error}");
}

fn is_first_job_aborted(state: &Snapshot) -> bool {
    let job = state.get_row::<Jobs>(&JobId { batch: 0, index: 0 }).unwrap();
    job.unwrap().status == JobStatus::Aborted
}

#[tokio::test]
async fn a_release_needs_no_read_after_it_is_saved() {
    let network = Network::start().await;
    let (client, owner) = (network.create_client(), create_signer(0));
    client.submit_batch(&owner, &create_request(2), drop).await.unwrap();
    fail_reads_after(&network, |state| state.get_row::<PaymentEntries>(&(0, 1)).unwrap().is_some());
    let selection = crate::exchange::select_jobs(&[0]);
    client
        .decide_payments(&owner, 0, &selection, PaymentDecision::ReleaseUnverified)
        .await
        .unwrap();
}

#[tokio::test]
async fn an_error_after_an_abort_says_that_it_is_saved() {
    for (indexes, expected) in [(&[0, 1][..], "the abort"), (&[0], "a part of the abort")] {
        let network = Network::start().await;
        let client = network.create_client();
        create_partial_batch(&client, &create_request(2), indexes).await;
        fail_reads_after(&network, is_first_job_aborted);
        assert_saved(client.abort_batch(&create_signer(0), 0).await.unwrap_err(), expected);
    }
}

#[tokio::test]
async fn an_error_after_a_cancellation_says_that_it_is_saved() {
    let network = Network::start().await;
    let client = network.create_client();
    create_partial_batch(&client, &create_request(2), &[0]).await;
    fail_reads_after(&network, |state| {
        state.get_row::<Batches>(&0).unwrap().unwrap().spec.job_count == 1
    });
    assert_saved(client.cancel_batch(&create_signer(0), 0).await.unwrap_err(), "the cancellation");
}

#[tokio::test]
async fn an_error_of_an_abort_that_has_sent_nothing_is_that_of_a_read() {
    let network = Network::start().await;
    let client = network.create_client();
    create_partial_batch(&client, &create_request(2), &[]).await;
    let has_scanned_jobs = AtomicBool::new(false);
    network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        if has_scanned_jobs.fetch_or(is_query_of::<Jobs>(query), Relaxed) {
            return Vec::new();
        }
        encode(&chain.create_reply(chain.get_height(), query))
    })));
    let error = client.abort_batch(&create_signer(0), 0).await.unwrap_err();
    assert!(matches!(error, BatchError::Read(_)), "{error}");
}

#[tokio::test]
async fn an_error_of_a_cancellation_that_a_submission_has_preceded_calls_nothing_saved() {
    let (network, request) = (Network::start().await, create_request(2));
    let client = network.create_client();
    create_partial_batch(&client, &request, &[]).await;
    let partial_height = network.chain.lock().get_height();
    client.submit_batch(&create_signer(0), &request, drop).await.unwrap();
    // The batch is partial in phase 0. Phases 1 and 3 are the two scans of `JobSpecs`.
    let phase = AtomicUsize::new(0);
    network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        if is_query_of::<JobSpecs>(query) == phase.load(Relaxed).is_multiple_of(2) {
            phase.fetch_add(1, Relaxed);
        }
        match phase.load(Relaxed) {
            0 => encode(&chain.create_reply(partial_height, query)),
            1 | 2 => encode(&chain.create_reply(chain.get_height(), query)),
            _ => Vec::new(),
        }
    })));
    let error = network.create_client().cancel_batch(&create_signer(0), 0).await.unwrap_err();
    assert!(!error.to_string().contains("is saved"), "{error}");
}

#[tokio::test]
async fn an_error_after_a_submission_says_that_the_batch_is_saved() {
    let conditions: [fn(&Snapshot) -> bool; 2] = [
        |state| state.get_row::<Batches>(&0).unwrap().is_some(),
        |state| state.get_row::<Batches>(&0).unwrap().is_some_and(|batch| batch.added_count == 2),
    ];
    for is_written in conditions {
        let network = Network::start().await;
        let (client, request) = (network.create_client(), create_request(2));
        fail_reads_after(&network, is_written);
        let error = client.submit_batch(&create_signer(0), &request, drop).await.unwrap_err();
        assert_saved(error, "a batch with this id, perhaps without all of its jobs,");
    }
}
