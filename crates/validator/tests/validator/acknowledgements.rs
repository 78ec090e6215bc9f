//! A validator has one pending acknowledgement of shards at a time (R2).

use crate::cluster::{Cluster, TEST_TIMEOUT, wait_until};
use crate::fixture::*;
use gerdt_types::storage::Withdrawal;
use gerdt_types::{Action, Height, SecretKey, Transaction, api::Admission};
use gerdt_validator::{Payload, ValidatorHooks};
use gerdt_vm::SharedData;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// Counts the acknowledgements that the validator signs, and keeps those of generation 0 out of blocks.
#[derive(Default)]
struct AcknowledgementFilter {
    signed_count: AtomicUsize,
    is_disabled: AtomicBool,
}

impl ValidatorHooks for AcknowledgementFilter {
    fn alter_action(&self, action: &mut Action) {
        self.signed_count
            .fetch_add(matches!(action, Action::AcknowledgeShards { .. }).into(), Relaxed);
    }

    fn alter_payload(&self, payload: &mut Payload, _: Height) {
        payload.transactions.retain(|transaction| {
            self.is_disabled.load(Relaxed)
                || !matches!(
                    transaction.body.action,
                    Action::AcknowledgeShards { generation: 0, .. }
                )
        });
    }
}

/// Starts two uploads, calls `unblock` while their first acknowledgement is pending, and awaits both.
async fn upload_behind_pending_acknowledgement(
    unblock: impl AsyncFnOnce(&Cluster, &AcknowledgementFilter),
) {
    let filter = Arc::new(AcknowledgementFilter::default());
    let cluster = Cluster::start(&[Some(filter.clone())]).await;
    // A process that starts beside pending uploads would withdraw (R13).
    cluster
        .wait_for_status(0, |status| {
            status.states.as_ref().is_some_and(|states| states.has_all_shards)
        })
        .await;
    let start_upload = |byte| {
        let (client, data) = (cluster.create_client(0), SharedData::new(vec![byte]).unwrap());
        tokio::spawn(async move { client.upload_data(&get_account_key(byte).into(), &data).await })
    };
    let first_upload = start_upload(1);
    wait_until("a shard is acknowledged", async || filter.signed_count.load(Relaxed) > 0).await;
    let second_upload = start_upload(2);
    cluster.wait_for_blocks(0, 20).await;
    assert_eq!(filter.signed_count.load(Relaxed), 1);

    unblock(&cluster, &filter).await;
    for upload in [first_upload, second_upload] {
        tokio::time::timeout(TEST_TIMEOUT, upload).await.unwrap().unwrap().unwrap();
    }
}

#[tokio::test]
async fn acknowledgements_resume_once_the_pending_one_is_included() {
    upload_behind_pending_acknowledgement(async |_, filter| {
        filter.is_disabled.store(true, Relaxed)
    })
    .await;
}

#[tokio::test]
async fn acknowledgements_resume_once_a_withdrawal_has_invalidated_the_pending_one() {
    upload_behind_pending_acknowledgement(async |cluster, _| {
        let (chain_id, key) =
            (cluster.genesis.compute_chain_id(), SecretKey::from_seed(get_validator_seed(0)));
        let action = Action::WithdrawAcknowledgements(Withdrawal { generation: 0, groups: vec![] });
        let withdrawal = Transaction::sign(&chain_id, &key, None, None, action);
        assert_eq!(cluster.post_transactions(0, vec![withdrawal]).await, [Admission::Pending]);
    })
    .await;
}
