//! Following validator set changes from the genesis.

use crate::mock::*;

#[tokio::test]
async fn only_certified_changes_are_adopted() {
    let network = Network::start().await;
    let client = network.create_client();
    (0..3).for_each(|_| network.chain.lock().change_validators(&network.urls, 3));
    futures::future::try_join_all((0..8).map(|_| client.fetch_height())).await.unwrap();
    assert_eq!(client.get_validators().0[0].rpc_url, network.urls[0]);

    let reversed_urls = Vec::from_iter(network.urls.iter().rev().cloned());
    network.chain.lock().change_validators(&reversed_urls, 2);
    let error = client.fetch_height().await.unwrap_err().to_string();
    assert!(error.contains("the certificate has 2 signers"), "{error}");
    assert_eq!(client.get_validators().0[0].rpc_url, network.urls[0]);
}

#[tokio::test]
async fn a_withheld_change_is_an_error() {
    let network = Network::start().await;
    {
        let mut chain = network.chain.lock();
        chain.change_validators(&network.urls, 3);
        chain.changes.clear();
        chain.is_stopped = true;
    }
    let error = network.create_client().fetch_height().await.unwrap_err().to_string();
    assert!(error.contains("the header names validator set 1"), "{error}");
}
