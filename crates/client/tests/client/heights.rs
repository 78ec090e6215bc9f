//! Monotonic heights, failover and staleness.

use crate::mock::*;
use gerdt_client::{ClientError, ClientOptions, ReplyError};
use gerdt_types::{Action, decode, encode, tables::*};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

#[tokio::test]
async fn height_survives_a_restart_of_the_client() {
    let (network, directory) = (Network::start().await, tempfile::tempdir().unwrap());
    let height_file = Some(directory.path().join("height"));
    let options = ClientOptions { height_file, ..ClientOptions::from_genesis() };
    let client = network.create_client_with(options.clone());
    let saved_height = client.submit_action(&create_signer(0), TRANSFER).await.unwrap();

    network.set_all_faults(create_lag_fault(|_| 0));
    let restarted = network.create_client_with(options);
    assert!(restarted.get_height() >= saved_height);
    let error = restarted.fetch_height().await.unwrap_err();
    assert!(matches!(
        error,
        ClientError::Unavailable { reason: ReplyError::Behind { height: 0, .. }, .. }
    ));
}

#[tokio::test]
async fn concurrent_reads_never_go_below_an_earlier_reply() {
    let network = Network::start().await;
    network.set_all_faults(create_lag_fault(|height| rand::random_range(height / 2..=height)));
    let (client, highest) = (network.create_client(), AtomicU64::new(0));
    let read_heights = async |_| {
        while highest.load(SeqCst) < 20 {
            let floor = highest.load(SeqCst);
            if let Ok(height) = client.fetch_height().await {
                assert!(height >= floor, "{height} after {floor}");
                highest.fetch_max(height, SeqCst);
            }
        }
    };
    run_with_timeout(futures::future::join_all((0..8).map(read_heights))).await;
}

#[tokio::test]
async fn a_faulty_primary_validator_cannot_withhold_a_change() {
    let cases = [
        (Fault::Silent, 0),
        (Fault::Unavailable, 0),
        (create_lag_fault(|_| 1), 0),
        (create_lag_fault(|height| 1 + height / 1000), 0),
        // The client's clock is a day behind, so the frozen state never looks old.
        (create_lag_fault(|_| 1), 86_400_000),
    ];
    let check_case = async |(fault, clock_offset_ms)| {
        let network = Network::start().await;
        network.chain.lock().clock_offset_ms = clock_offset_ms;
        network.chain.lock().produce_block();
        network.set_all_faults(create_lag_fault(|_| 1));
        let client = network.create_client();
        let mut watch = client.watch_rows::<Accounts>(&RECIPIENT);
        // The second poll outlasts the client's initial cross-check.
        for _ in 0..2 {
            assert_eq!(watch.wait_for_update().await.unwrap().value, []);
        }
        network.set_primary_fault(&client, fault);
        network.create_client().submit_action(&create_signer(0), TRANSFER).await.unwrap();
        while watch.wait_for_update().await.unwrap().value.is_empty() {}
    };
    run_with_timeout(futures::future::join_all(cases.map(check_case))).await;
}

#[tokio::test]
async fn first_read_bypasses_a_frozen_primary_validator() {
    let network = Network::start().await;
    network.chain.lock().states[0].0.timestamp_ms -= 60_000;
    network.create_client().submit_action(&create_signer(0), TRANSFER).await.unwrap();
    let client = network.create_client();
    network.set_primary_fault(&client, create_lag_fault(|_| 0));
    assert!(client.get_row::<Accounts>(&RECIPIENT).await.unwrap().value.is_some());
}

#[tokio::test]
async fn a_validation_that_fails_on_a_lagging_primary_validator_is_repeated_on_a_later_state() {
    // A long interval keeps the client from leaving its primary validator merely because the state
    // is old.
    let mut genesis = create_genesis();
    genesis.parameters.block_interval_ms = 60_000;
    let network = Network::start_with_genesis(genesis).await;
    network.create_client().submit_action(&create_signer(0), TRANSFER).await.unwrap();
    let client = network.create_client();
    network.set_primary_fault(&client, create_lag_fault(|_| 0));
    let call_count = AtomicU64::new(0);
    let require_account = async |account| {
        call_count.fetch_add(1, SeqCst);
        let row = client.get_rows::<Accounts>(&[account]).await?.value.remove(0);
        row.map(drop).ok_or(ClientError::InvalidConfig("no account".into()))
    };
    assert_eq!(client.validate_with_refresh(|| require_account(RECIPIENT)).await, Ok(()));
    assert_eq!(call_count.load(SeqCst), 2);

    let absent_account = create_signer(50).get_account();
    assert_eq!(
        client.validate_with_refresh(|| require_account(absent_account)).await,
        Err(ClientError::InvalidConfig("no account".into()))
    );
}

#[tokio::test]
async fn status_follows_the_height_whatever_the_local_clock_says() {
    let check_case = async |clock_offset_ms| {
        let network = Network::start().await;
        network.chain.lock().clock_offset_ms = clock_offset_ms;
        network.chain.lock().produce_block();
        assert!(network.create_client().fetch_status().await.unwrap().has_quorum);
        network.chain.lock().is_stopped = true;
        let status = network.create_client().fetch_status().await.unwrap();
        assert!(!status.has_quorum && status.block_age_s >= 4.0, "{clock_offset_ms}: {status:?}");
    };
    run_with_timeout(futures::future::join_all([0, 500, 300_000].map(check_case))).await;
}

/// Longer than the hedge delay.
const SLOW_REPLY: Fault = Fault::Delay(Duration::from_millis(1200));

#[tokio::test]
async fn replayed_states_hide_no_halt() {
    let check_case = async |(url_count, other_fault)| {
        let network = Network::start().await;
        {
            let mut chain = network.chain.lock();
            chain.is_stopped = true;
            chain.change_validators(&network.urls, 3);
            (0..20).for_each(|_| chain.produce_block());
            chain.states.iter_mut().for_each(|state| state.0.timestamp_ms -= 60_000);
        }
        let validator_urls = network.urls[..url_count].to_vec();
        let client = network
            .create_client_with(ClientOptions { validator_urls, ..ClientOptions::from_genesis() });
        let replay = Fault::Forge(std::sync::Arc::new(|chain, query| {
            encode(&chain.create_reply(query.min_height.clamp(1, chain.get_height()), query))
        }));
        network.set_faults(&client, replay, other_fault);
        assert!(!client.fetch_status().await.unwrap().has_quorum, "{url_count} URLs");
    };
    let cases = [(4, Fault::Silent), (4, Fault::Unavailable), (4, SLOW_REPLY), (1, Fault::None)];
    run_with_timeout(futures::future::join_all(cases.map(check_case))).await;
}

#[tokio::test]
async fn status_with_a_wrong_clock_and_one_url_finds_the_quorum() {
    let network = Network::start().await;
    network.chain.lock().clock_offset_ms = 300_000;
    network.chain.lock().change_validators(&network.urls, 3);
    let validator_urls = network.urls[..1].to_vec();
    let client = network
        .create_client_with(ClientOptions { validator_urls, ..ClientOptions::from_genesis() });
    assert!(client.fetch_status().await.unwrap().has_quorum);
}

#[tokio::test]
async fn slow_validators_do_not_confirm_the_halt_of_a_frozen_one() {
    let network = Network::start().await;
    network.chain.lock().states[0].0.timestamp_ms -= 60_000;
    let client = network.create_client();
    network.set_faults(&client, create_lag_fault(|_| 0), SLOW_REPLY);
    assert!(client.fetch_status().await.unwrap().has_quorum);
}

#[tokio::test]
async fn first_read_with_a_slow_clock_bypasses_a_frozen_primary_validator() {
    let network = Network::start().await;
    network.chain.lock().states[0].0.timestamp_ms += 240_000;
    network.chain.lock().clock_offset_ms = 300_000;
    network.create_client().submit_action(&create_signer(0), TRANSFER).await.unwrap();
    let client = network.create_client();
    network.set_primary_fault(&client, create_lag_fault(|_| 0));
    assert!(client.get_row::<Accounts>(&RECIPIENT).await.unwrap().value.is_some());
}

#[tokio::test]
async fn a_fast_reply_with_a_slightly_later_state_does_not_end_the_cross_check() {
    let network = Network::start().await;
    {
        let mut chain = network.chain.lock();
        (0..5).for_each(|_| chain.produce_block());
        chain.states[..2].iter_mut().for_each(|state| state.0.timestamp_ms -= 60_000);
    }
    // The primary validator serves height 0, the next URL height 1, and the slower others height 5.
    let primary_index = std::sync::Arc::new(AtomicU64::new(0));
    let (chain, first_index) = (network.chain.clone(), primary_index.clone());
    let handle_query = async move |uri: axum::http::Uri, body: axum::body::Bytes| {
        let index: u64 = uri.path()[1..2].parse().unwrap();
        let mut height = (index + 4 - first_index.load(SeqCst)) % 4;
        if height > 1 {
            tokio::time::sleep(Duration::from_millis(50)).await;
            height = 5;
        }
        encode(&chain.lock().create_reply(height, &decode(&body).unwrap()))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(handle_query)).into_future());
    let urls = Vec::from_iter((0..4).map(|index| format!("http://{address}/{index}")));
    let client = network.create_client_with(ClientOptions {
        validator_urls: urls.clone(),
        ..ClientOptions::from_genesis()
    });
    let index = urls.iter().position(|url| *url == client.get_primary_url()).unwrap();
    primary_index.store(index as u64, SeqCst);
    assert_eq!(client.fetch_height().await, Ok(5));
}

#[tokio::test]
async fn a_stale_state_does_not_skip_a_revocation() {
    let mut genesis = create_genesis();
    genesis.parameters.block_interval_ms = 60_000;
    let network = Network::start_with_genesis(genesis).await;
    let update_key = async |client: gerdt_client::Client, is_authorized| {
        let create_action = |worker| Action::AuthorizeWorker { worker, is_authorized };
        let (signer, keys) = (create_signer(0), [RECIPIENT]);
        client
            .update_authorizations::<Authorizations>(&signer, &keys, is_authorized, create_action)
            .await
    };
    assert_eq!(update_key(network.create_client(), true).await, Ok(1));

    network.set_all_faults(create_lag_until_receipt(0));
    assert_eq!(update_key(network.create_client(), false).await, Ok(1));
    assert_eq!(network.create_client().scan_rows::<Authorizations>(&()).await.unwrap().value, []);
    assert_eq!(update_key(network.create_client(), false).await, Ok(0));
}

#[tokio::test]
async fn a_read_outlasts_refusals_by_every_validator_until_its_timeout() {
    let network = Network::start().await;
    network.set_all_faults(Fault::Unavailable);
    let create_client = |timeout_s| {
        let timeout = Duration::from_secs(timeout_s);
        network.create_client_with(ClientOptions {
            timeout,
            retries_refused_reads: true,
            ..ClientOptions::from_genesis()
        })
    };
    let client = create_client(120);
    let (result, ()) = tokio::join!(client.fetch_height(), async {
        run_with_timeout(create_client(2).fetch_height()).await.unwrap_err();
        tokio::time::sleep(Duration::from_millis(200)).await;
        network.set_all_faults(Fault::None);
    });
    result.unwrap();
}

#[tokio::test]
async fn a_read_waits_for_validators_that_are_behind() {
    let network = Network::start().await;
    let options = ClientOptions {
        retries_refused_reads: true,
        timeout: Duration::from_secs(120),
        ..ClientOptions::from_genesis()
    };
    let client = network.create_client_with(options);
    network.chain.lock().produce_block();
    let height = client.fetch_height().await.unwrap();
    let (sender, mut reply_count) = tokio::sync::watch::channel(0);
    network.set_all_faults(Fault::Forge(std::sync::Arc::new(move |chain, query| {
        sender.send_modify(|count| *count += 1);
        gerdt_types::encode(&chain.create_reply(0, query))
    })));
    let recovery = async {
        reply_count.wait_for(|count| *count > 3 * VALIDATOR_COUNT).await.unwrap();
        network.set_all_faults(Fault::None);
        std::future::pending().await
    };
    tokio::select! {
        result = client.fetch_height() => assert!(result.unwrap() >= height),
        () = recovery => {}
    }
}
