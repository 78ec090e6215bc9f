//! Forwarding, block verification, restarts and start-up checks.

use crate::cluster::{Cluster, Hooks};
use crate::fixture::*;
use gerdt_client::files::write_genesis;
use gerdt_types::api::Admission;
use gerdt_types::*;
use gerdt_validator::{InlineRunner, Payload, ValidatorHooks, run_validator_until};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

#[tokio::test]
async fn receipts_survive_a_restart_of_every_validator() {
    let mut cluster = Cluster::start(&[None, None, None, None]).await;
    let transfers = [1, 2].map(|salt| sign_transfer(&cluster.genesis, 0, salt, Amount(5)));
    let outcomes = cluster.create_client(0).submit_transactions(&transfers[..1]).await;
    assert!(outcomes[0].is_ok(), "{outcomes:?}");

    (0..4).for_each(|index| cluster.stop_validator(index));
    (1..4).for_each(|index| cluster.start_validator(index, None));
    cluster.wait_for_balance(3, Amount(5)).await;
    let repeated = cluster.create_client(3).submit_transactions(&transfers).await;
    assert_eq!(repeated[0], outcomes[0]);
    // A quorum suffices to resync the lanes (T3).
    cluster.wait_for_status(3, |status| status.lanes.iter().all(|lane| lane.is_synced)).await;

    cluster.start_validator(0, None);
    cluster.wait_for_balance(0, Amount(10)).await;
}

struct EmptyProposer;

impl ValidatorHooks for EmptyProposer {
    fn alter_payload(&self, payload: &mut Payload, _height: Height) {
        payload.transactions.clear();
    }
}

#[tokio::test]
async fn transactions_sent_once_reach_the_only_leader_that_includes_them() {
    let mut hooks: Vec<Hooks> = vec![Some(Arc::new(EmptyProposer)); 6];
    hooks.push(None);
    let cluster = Cluster::start(&hooks).await;
    // More than a block, and more than a validator may push, so some are announced and fetched.
    for account_index in 0..8 {
        let transfers =
            (0..1000).map(|salt| sign_transfer(&cluster.genesis, account_index, salt, Amount(1)));
        assert_eq!(
            cluster.post_transactions(0, transfers.collect()).await,
            vec![Admission::Pending; 1000]
        );
    }
    cluster.wait_for_balance(0, Amount(8000)).await;
    cluster
        .wait_for_status(0, |status| status.lanes.iter().all(|lane| lane.memory_bytes == 0))
        .await;
}

/// Alternates between a transaction with a forged signature and a wrong state root.
#[derive(Default)]
struct InvalidProposer {
    forged_transaction: OnceLock<Transaction>,
    proposal_count: AtomicU32,
}

impl ValidatorHooks for InvalidProposer {
    fn alter_payload(&self, payload: &mut Payload, _height: Height) {
        let Some(transaction) = self.forged_transaction.get() else { return };
        match self.proposal_count.fetch_add(1, Ordering::Relaxed) % 2 {
            0 => payload.transactions.push(transaction.clone()),
            _ => payload.state.root = Hash([7; 32]),
        }
    }
}

#[tokio::test]
async fn blocks_with_a_forged_signature_or_state_root_never_become_final() {
    let proposer = Arc::new(InvalidProposer::default());
    let cluster = Cluster::start(&[None, None, None, Some(proposer.clone())]).await;
    let mut forged = sign_transfer(&cluster.genesis, 0, 0, Amount(100));
    forged.body.signer = get_account_key(1).get_public_key();
    proposer.forged_transaction.set(forged).unwrap();
    cluster.wait_for_status(0, |_| proposer.proposal_count.load(Ordering::Relaxed) > 2).await;

    // A final block with a wrong root would have stopped every validator.
    cluster.post_transactions(0, vec![sign_transfer(&cluster.genesis, 0, 0, Amount(1))]).await;
    cluster.wait_for_balance(0, Amount(1)).await;
}

#[test]
fn a_foreign_data_directory_and_hooks_on_a_production_chain_are_refused() {
    let mut cluster = Cluster::create(1);
    let config = cluster.configs[0].clone();
    run_validator_until(config.clone(), None, Arc::new(InlineRunner), async {}).unwrap();

    cluster.genesis.is_test_network = false;
    write_genesis(&config.genesis, &cluster.genesis).unwrap();
    let cases: [(Hooks, _); 2] =
        [(None, "data_dir belongs to chain"), (Some(Arc::new(EmptyProposer)), "is_test_network")];
    for (hooks, expected) in cases {
        let error = run_validator_until(config.clone(), hooks, Arc::new(InlineRunner), async {})
            .unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}
