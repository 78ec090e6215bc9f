//! What silent connections cost, and when their credentials are checked again.

use super::*;
use crate::rpc::connection::ESTABLISHED_IDLE_TIMEOUT;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

async fn skip_time(duration: Duration) {
    tokio::time::pause();
    tokio::time::sleep(duration).await;
    tokio::time::resume();
}

/// Returns the server's address, and the count of its checks of credentials.
fn start_counting_server(max_connection_count: usize) -> (std::net::SocketAddr, Arc<AtomicUsize>) {
    let (store, genesis, check_count) =
        (create_store(), create_genesis(), Arc::new(AtomicUsize::new(0)));
    let (operator_key, counter) = (genesis.validators.0[0].operator_key, check_count.clone());
    let get_state = move || {
        counter.fetch_add(1, SeqCst);
        store.get_snapshot()
    };
    let verifier = CredentialVerifier::new(
        genesis.into(),
        operator_key,
        ApiConfig::default(),
        get_state,
        || true,
    );
    let pool = ConnectionPool::new(Some(verifier), max_connection_count, NonZeroUsize::MIN);
    (start_server(pool, Router::new()), check_count)
}

#[tokio::test]
async fn a_silent_established_connection_is_checked_once_a_minute_until_its_timeout() {
    let (address, check_count) = start_counting_server(8);
    let (mut stream, credential) =
        (TcpStream::connect(address).await.unwrap(), sign_credential(WATCHER));
    assert!(is_served_with_credential(&mut stream, credential).await);
    check_count.store(0, SeqCst);
    skip_time(IDLE_TIMEOUT * 3 / 2).await;
    assert!(check_count.load(SeqCst) <= 2, "{check_count:?} checks");
    assert!(is_served_with_credential(&mut stream, credential).await);
    skip_time(ESTABLISHED_IDLE_TIMEOUT + Duration::from_secs(1)).await;
    assert!(!is_served_with_credential(&mut stream, credential).await);
}

#[tokio::test]
async fn a_key_that_was_revoked_while_its_connection_was_silent_cannot_read() {
    let credential = create_credential(WATCHER_WORKER, WATCHER, OWN_URL);
    for is_multiplexed in [false, true] {
        let store = Arc::new(create_store());
        let verifier = create_verifier(store.clone(), false);
        let block_interval = verifier.get_block_interval();
        let pool = ConnectionPool::new(Some(verifier), 100, NonZeroUsize::MIN);
        let url = format!(
            "http://{}{QUERY_PATH}",
            start_server(pool, Router::new().fallback(async || ()))
        );
        let builder = reqwest::Client::builder().no_proxy();
        let client =
            if is_multiplexed { builder.http2_prior_knowledge() } else { builder }.build().unwrap();
        let is_read_served = async || {
            let request = client.get(&url).header(CREDENTIAL_HEADER, credential.format_header());
            request.send().await.is_ok_and(|response| response.status() == 200)
        };
        assert!(is_read_served().await);
        let key = Authorizations::encode_key(&(credential.account, credential.signer));
        store.commit(0, &[(key, None)].into_iter().collect(), &Changes::new()).unwrap();
        skip_time(block_interval).await;
        assert!(!is_read_served().await);
    }
}

#[tokio::test]
async fn a_refused_connection_competes_for_a_slot_only_once() {
    // Three quarters of one connection leave no established slot.
    let (address, check_count) = start_counting_server(1);
    let client = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
    let header = sign_credential(WATCHER).unwrap().format_header();
    let request = client.get(format!("http://{address}")).header(CREDENTIAL_HEADER, header);
    assert_eq!(request.send().await.unwrap().status(), 403);
    check_count.store(0, SeqCst);
    skip_time(2 * IDLE_TIMEOUT).await;
    assert_eq!(check_count.load(SeqCst), 0);
}
