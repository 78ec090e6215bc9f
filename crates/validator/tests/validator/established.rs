//! The established connections of workers.

use crate::api::create_query;
use crate::cluster::{Cluster, wait_until};
use crate::fixture::*;
use gerdt_client::{Client, ClientOptions};
use gerdt_types::{Amount, api::QUERY_PATH, encode};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use tokio::net::{TcpListener, TcpStream};

/// A TCP relay that counts its connections, and can refuse new ones as a flood of handshakes would.
#[derive(Default)]
struct Relay {
    open_count: AtomicUsize,
    refuses_connections: AtomicBool,
}

impl Relay {
    async fn forward_connections(
        self: Arc<Self>,
        listener: TcpListener,
        target: std::net::SocketAddr,
    ) {
        while let Ok((mut stream, _)) = listener.accept().await {
            let relay = self.clone();
            if !relay.refuses_connections.load(SeqCst)
                && let Ok(mut upstream) = TcpStream::connect(target).await
            {
                relay.open_count.fetch_add(1, SeqCst);
                tokio::spawn(async move {
                    let _ = tokio::io::copy_bidirectional(&mut stream, &mut upstream).await;
                    relay.open_count.fetch_sub(1, SeqCst);
                });
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_needs_one_connection_and_establishes_it_again_after_a_restart() {
    let (mut cluster, relay) = (Cluster::create(1), Arc::<Relay>::default());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(relay.clone().forward_connections(listener, cluster.configs[0].rpc_address));
    cluster.configs[0].api.other_urls = vec![url.clone()];
    cluster.configs[0].api.public_reads = false;
    let options = ClientOptions {
        validator_urls: vec![url.clone()],
        credential_signer: Some(get_account_key(0).into()),
        holds_connections: true,
        ..ClientOptions::from_genesis()
    };
    let client = Client::new(cluster.genesis.clone(), options).unwrap();
    for salt in 0..2 {
        relay.refuses_connections.store(false, SeqCst);
        cluster.start_validator(0, None);
        cluster.wait_for_status(0, |status| status.certified_height.is_some()).await;
        wait_until("only the established connection is open", async || {
            client.fetch_height().await.is_ok() && relay.open_count.load(SeqCst) == 1 && {
                // An HTTP/1.1 connection cannot carry both.
                relay.refuses_connections.store(true, SeqCst);
                let body = encode(&gerdt_types::api::Query { wait_ms: 0, ..create_query(None) });
                let post_query =
                    || client.post_bytes(&url, QUERY_PATH, body.clone().into(), 1 << 20);
                let is_multiplexed = tokio::try_join!(post_query(), post_query()).is_ok();
                relay.refuses_connections.store(is_multiplexed, SeqCst);
                is_multiplexed
            }
        })
        .await;

        let body = encode(&create_query(Some(client.fetch_height().await.unwrap())));
        let polls =
            (0..100).map(|_| client.post_bytes(&url, QUERY_PATH, body.clone().into(), 1 << 20));
        let pay_recipient = async {
            cluster.wait_for_status(0, |status| status.subscriber_count == 100).await;
            let transfer = sign_transfer(&cluster.genesis, 1, salt, Amount(1));
            client.submit_transactions(&[transfer]).await.remove(0).unwrap();
        };
        tokio::join!(futures::future::try_join_all(polls), pay_recipient).0.unwrap();
        assert_eq!(relay.open_count.load(SeqCst), 1);
        tokio::task::block_in_place(|| cluster.stop_validator(0));
    }
}
