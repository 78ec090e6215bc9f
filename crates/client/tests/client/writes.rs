//! Only proofs decide the outcome of a write.

use crate::mock::*;
use gerdt_client::{Client, ClientError, ClientOptions, UnknownCause, WriteError};
use gerdt_types::api::{Admission, Submission, TRANSACTIONS_PATH};
use gerdt_types::tables::{Claims, Table};
use gerdt_types::*;
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

#[tokio::test]
async fn a_faulty_primary_validator_cannot_block_or_misreport_a_write() {
    let network = Network::start().await;
    let client = network.create_client();
    let faults = [
        Fault::Silent,
        Fault::Unavailable,
        Fault::Censor(Admission::Pending),
        Fault::Censor(Admission::Refused(Refusal::InvalidSignature)),
        Fault::Censor(Admission::Refused(Refusal::Duplicate)),
        Fault::FalseRefusal,
    ];
    for (transfer_count, fault) in (1..).zip(faults) {
        network.set_primary_fault(&client, fault);
        let transactions = [client.sign_action(&create_signer(0), TRANSFER)];
        client.submit_transactions(&transactions).await.remove(0).unwrap();
        assert_eq!(network.get_balance(RECIPIENT), Amount(500 * transfer_count));
    }
}

#[tokio::test]
async fn without_a_quorum_the_outcome_is_unknown_and_a_retry_applies_once() {
    let network = Network::start().await;
    network.chain.lock().is_stopped = true;
    let client = network.create_client_with(ClientOptions {
        timeout: Duration::from_secs(5),
        ..ClientOptions::from_genesis()
    });
    let transactions = [client.sign_action(&create_signer(0), TRANSFER)];
    let error = client.submit_transactions(&transactions).await.remove(0).unwrap_err();
    assert!(
        matches!(error, WriteError::Unknown(UnknownCause::Read(ClientError::NoQuorum { .. }))),
        "{error}"
    );
    assert!(!client.fetch_status().await.unwrap().has_quorum);

    network.chain.lock().is_stopped = false;
    for _ in 0..2 {
        assert_eq!(network.create_client().submit_transactions(&transactions).await, [Ok(1)]);
    }
    assert_eq!(network.get_balance(RECIPIENT), Amount(500));
    assert!(client.fetch_status().await.unwrap().has_quorum);
}

#[tokio::test]
async fn a_mempool_refusal_is_not_reported_as_proven() {
    let network = Network::start().await;
    let (client, unfunded) = (network.create_client(), create_signer(50));
    let transactions = [client.sign_action(&unfunded, TRANSFER)];
    let error = client.submit_transactions(&transactions).await.remove(0).unwrap_err();
    assert!(matches!(
        error,
        WriteError::Unknown(UnknownCause::NotAdmitted(Refusal::InsufficientFunds { .. }))
    ));

    let funding = Action::Transfer { recipient: unfunded.get_account(), amount: Amount(900) };
    client.submit_action(&create_signer(0), funding).await.unwrap();
    assert!(client.submit_transactions(&transactions).await[0].is_ok());
}

#[tokio::test]
async fn only_identical_refusals_from_f_plus_1_validators_are_confirmed() {
    let network = Network::start().await;
    let create_refusal = |expected| Refusal::WrongMachineVersion { expected, actual: 1 };
    for (versions, expected) in [(&[7][..], None), (&[7, 8], None), (&[8, 8], Some(8))] {
        for (index, &version) in versions.iter().enumerate() {
            network.chain.lock().faults[index] =
                Fault::Censor(Admission::Refused(create_refusal(version)));
        }
        let validator_urls = network.urls[..versions.len()].to_vec();
        let client = network
            .create_client_with(ClientOptions { validator_urls, ..ClientOptions::from_genesis() });
        let error = client.submit_action(&create_signer(0), TRANSFER).await.unwrap_err();
        assert!(error.get_refusal().is_some(), "{error}");
        let is_confirmed = matches!(error, WriteError::Unknown(UnknownCause::NotAdmitted(_)));
        assert_eq!(
            error.get_refusal().filter(|_| is_confirmed),
            expected.map(create_refusal).as_ref()
        );
    }
}

#[tokio::test]
async fn a_receipt_proves_a_refusal() {
    let network = Network::start().await;
    let action = Action::Transfer { recipient: RECIPIENT, amount: BALANCE - Amount(100) };
    let outcomes = network.create_client().submit_actions(&create_signer(0), vec![action; 2]).await;
    assert!(matches!(
        outcomes[..],
        [Ok(_), Err(WriteError::Refused(Refusal::InsufficientFunds { .. }))]
    ));
}

#[tokio::test]
async fn absence_proves_expiry_only_while_receipts_are_retained() {
    let network = Network::start().await;
    let client = network.create_client();
    let [saved, censored] = [0, 1].map(|salt| {
        let expiry = Some(Expiry { height: 10, salt });
        Transaction::sign(&client.get_chain_id(), &create_signer(0).key, None, expiry, TRANSFER)
    });
    network.chain.lock().mempool.push(saved.clone());
    network.set_all_faults(Fault::Censor(Admission::Pending));
    let transactions = [saved, censored];
    assert_eq!(
        client.submit_transactions(&transactions).await,
        [Ok(1), Err(WriteError::Expired(10))]
    );

    (0..=limits::RECEIPT_RETENTION_BLOCKS).for_each(|_| network.chain.lock().produce_block());
    let expected = vec![Err(WriteError::Unknown(UnknownCause::NoRecord)); 2];
    assert_eq!(client.submit_transactions(&transactions).await, expected);
}

/// A verifier's second key may claim a job again once the first one's claim is void or eliminated (W1).
#[tokio::test]
async fn an_ended_claim_of_another_key_neither_saves_nor_refuses_a_claim() {
    let network = Network::start().await;
    let (client, signer) = (network.create_client(), create_signer(0));
    let (account, chain_id) = (signer.get_account(), client.get_chain_id());
    let barred_key = create_signer(1).get_account();
    for (index, worker, trace_digest) in [
        (0, barred_key, Hash([1; 32])),
        (1, barred_key, Hash([2; 32])),
        (2, account, Hash([1; 32])),
    ] {
        let (job, eliminated_by) = (JobId { batch: 0, index }, Some(Evidence::KeyBarred));
        let bond = Amount::ZERO;
        let row =
            Claim { account, worker, trace_digest, bond, height: 1, game: None, eliminated_by };
        let changes = Changes::from([(Claims::encode_key(&(job, 0)), Some(encode(&row)))]);
        network.chain.lock().commit_state(&changes);
        let action =
            Action::Claim { job, trace: TraceReference::Digest(Hash([1; 32])), shards: None };
        let claim = Transaction::sign(&chain_id, &signer.key, None, None, action);
        // The job does not exist, so every mempool refuses the claim.
        match client.submit_transactions(&[claim]).await.remove(0) {
            outcome if worker == account => assert_eq!(outcome, Ok(1)),
            outcome => assert!(matches!(outcome, Err(WriteError::Unknown(_))), "{outcome:?}"),
        }
    }
}

#[tokio::test]
async fn a_slow_validator_still_gets_its_copy_after_the_send_returns() {
    const CALL_COUNT: usize = 50;
    let network = Network::start().await;
    // Each open request to the silent server holds one strong reference.
    let counter = Arc::new(());
    let weak_counter = Arc::downgrade(&counter);
    let router = axum::Router::new().fallback(async move |_: axum::body::Bytes| {
        let _reference = weak_counter.upgrade();
        std::future::pending::<()>().await;
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let silent_url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    let options = ClientOptions {
        validator_urls: vec![silent_url, network.urls[0].clone()],
        timeout: Duration::from_secs(600),
        ..ClientOptions::from_genesis()
    };
    let client = Client::new(network.chain.lock().genesis.clone(), options).unwrap();
    let transactions = [client.sign_action(&create_signer(0), TRANSFER)];
    let calls = (0..CALL_COUNT).map(|_| client.send_transactions(&transactions, 1));
    futures::future::join_all(calls).await;
    let wait_for_count = async {
        while Arc::strong_count(&counter) - 1 != CALL_COUNT {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(60), wait_for_count).await.unwrap();
}

#[tokio::test]
async fn a_validator_without_memory_for_large_bodies_receives_small_ones() {
    let admit_small_body = async |body: axum::body::Bytes| {
        let count = decode::<Submission>(&body).unwrap().transactions.len();
        match body.len() <= 40 << 10 {
            true => Ok(encode(&vec![Admission::Pending; count])),
            false => Err(axum::http::StatusCode::SERVICE_UNAVAILABLE),
        }
    };
    let router =
        axum::Router::new().route(TRANSACTIONS_PATH, axum::routing::post(admit_small_body));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let validator_urls = vec![format!("http://{}", listener.local_addr().unwrap())];
    tokio::spawn(axum::serve(listener, router).into_future());
    let options = ClientOptions { validator_urls, ..ClientOptions::from_genesis() };
    let client = Client::new(create_genesis(), options).unwrap();

    let transaction =
        Transaction::sign(&client.get_chain_id(), &create_signer(0).key, None, None, TRANSFER);
    let deliveries = client.send_transactions(&vec![transaction; 1000], 0).await;
    assert!(deliveries.iter().all(|delivery| delivery.pending_count == 1));
}

#[tokio::test]
async fn a_refused_shard_count_is_reported_only_once_the_validator_change_can_be_read() {
    let refusal = Refusal::OutOfRange { field: "shard_count".into(), value: 4, min: 5, max: 5 };
    assert_refusal_awaits_certification(refusal).await;
}

#[tokio::test]
async fn a_cancellation_is_refused_only_once_the_complete_batch_can_be_read() {
    assert_refusal_awaits_certification(Refusal::BatchComplete(0)).await;
}

async fn assert_refusal_awaits_certification(refusal: Refusal) {
    let network = Network::start().await;
    network.set_all_faults(Fault::Censor(Admission::Refused(refusal.clone())));
    network.chain.lock().is_stopped = true;
    let (client, signer) = (network.create_client(), create_signer(0));
    let mut write = std::pin::pin!(client.submit_action(&signer, TRANSFER));
    assert!(timeout(Duration::from_secs(2), &mut write).await.is_err());

    network.chain.lock().is_stopped = false;
    assert_eq!(run_with_timeout(write).await.unwrap_err().get_refusal(), Some(&refusal));
}
