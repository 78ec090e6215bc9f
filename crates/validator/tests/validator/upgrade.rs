//! Activation of a protocol version (U2, U3).

use crate::cluster::Cluster;
use crate::fixture::*;
use gerdt_types::api::Admission;
use gerdt_types::*;
use gerdt_validator::{Payload, ValidatorHooks};
use std::sync::atomic::{AtomicU32, Ordering};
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
