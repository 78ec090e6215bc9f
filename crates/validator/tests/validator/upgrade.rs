//! Activation of a protocol version (U2-U4).

use crate::cluster::{Cluster, wait_until};
use crate::fixture::*;
use gerdt_types::api::Admission;
use gerdt_types::tables::{ActiveProtocolVersion, Table};
use gerdt_types::*;
use gerdt_validator::{InlineRunner, Payload, READINESS_PATH, ValidatorHooks, run_validator_until};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

/// Proposes the activation of a version that no validator supports.
#[derive(Default)]
struct EarlyUpgrader {
    activation: OnceLock<Transaction>,
    proposal_count: AtomicU32,
}

impl ValidatorHooks for EarlyUpgrader {
    fn alter_payload(&self, payload: &mut Payload, _height: Height) {
        if let Some(transaction) = self.activation.get() {
            payload.transactions = vec![transaction.clone()];
            self.proposal_count.fetch_add(1, Ordering::Relaxed);
        }
    }
}

#[tokio::test]
async fn neither_a_client_nor_a_minority_activates_a_later_version() {
    let upgrader = Arc::new(EarlyUpgrader::default());
    let cluster = Cluster::start(&[None, None, None, Some(upgrader.clone())]).await;
    let action = Action::ActivateProtocol { version: PROTOCOL_VERSION + 1 };
    let activation = sign_action(&cluster.genesis, 0, 0, action);
    assert_eq!(
        cluster.post_transactions(0, vec![activation.clone()]).await,
        [Admission::Refused(Refusal::ProposerOnly)]
    );
    upgrader.activation.set(activation).unwrap();
    cluster.wait_for_status(0, |_| upgrader.proposal_count.load(Ordering::Relaxed) > 2).await;

    // A final activation block would have stopped every validator.
    cluster.post_transactions(0, vec![sign_transfer(&cluster.genesis, 0, 1, Amount(1))]).await;
    cluster.wait_for_balance(0, Amount(1)).await;
}

#[test]
fn a_data_directory_of_a_later_version_is_refused() {
    let (cluster, version) = (Cluster::create(1), PROTOCOL_VERSION + 1);
    let config = cluster.configs[0].clone();
    run_validator_until(config.clone(), None, Arc::new(InlineRunner), async {}).unwrap();
    let store = gerdt_store::Store::open(config.data_dir.join("state")).unwrap();
    let changes = Changes::from([(ActiveProtocolVersion::encode_key(&()), Some(encode(&version)))]);
    store.commit(store.get_snapshot().get_height() + 1, &changes, &Changes::new()).unwrap();
    drop(store);

    let error = run_validator_until(config, None, Arc::new(InlineRunner), async {}).unwrap_err();
    assert!(error.to_string().contains(&UnsupportedVersion(version).to_string()), "{error}");
}

fn create_old_cluster(protocol_version: u32) -> Cluster {
    let mut cluster = Cluster::create(4);
    cluster.genesis.protocol_version = protocol_version;
    gerdt_client::files::write_genesis(&cluster.configs[0].genesis, &cluster.genesis).unwrap();
    cluster
}

/// Proposes no activation until it is upgraded, like an earlier release.
#[derive(Default)]
struct OldProposer {
    is_upgraded: AtomicBool,
}

impl ValidatorHooks for OldProposer {
    fn alter_payload(&self, payload: &mut Payload, _height: Height) {
        if !self.is_upgraded.load(Ordering::Relaxed) {
            payload.transactions.retain(|transaction| {
                !matches!(transaction.body.action, Action::ActivateProtocol { .. })
            });
        }
    }
}

async fn wait_for_version(cluster: &Cluster, version: u32) {
    for index in 0..4 {
        let client = cluster.create_client(index);
        wait_until("the version is active", async || {
            let status = client.fetch_status().await;
            status.is_ok_and(|status| status.protocol_version == version && !status.is_migrating)
        })
        .await;
    }
}

#[tokio::test]
async fn a_chain_of_version_6_takes_transactions_before_and_after_the_activation() {
    let (mut cluster, proposer) = (create_old_cluster(6), Arc::new(OldProposer::default()));
    (0..4).for_each(|index| cluster.start_validator(index, Some(proposer.clone())));
    for (salt, version) in [(1, 6), (2, PROTOCOL_VERSION)] {
        wait_for_version(&cluster, version).await;
        let transfer = sign_transfer(&cluster.genesis, 0, salt, Amount(1));
        cluster.post_transactions(0, vec![transfer]).await;
        cluster.wait_for_balance(0, Amount(salt.into())).await;
        proposer.is_upgraded.store(true, Ordering::Relaxed);
    }
}

#[tokio::test]
async fn a_validator_that_votes_is_ready_before_the_migration() {
    let (mut cluster, proposer) = (create_old_cluster(5), Arc::new(OldProposer::default()));
    (0..4).for_each(|index| cluster.start_validator(index, Some(proposer.clone())));
    wait_for_version(&cluster, 5).await;
    wait_until("the validator is ready", async || {
        let response = cluster.http.get(cluster.get_url(0, READINESS_PATH)).send().await;
        response.is_ok_and(|response| response.status().is_success())
    })
    .await;
}
