//! Receipts and watermarks between real validators (T3, T4).

use crate::cluster::{Cluster, Hooks, wait_until};
use crate::fixture::{LEASE_HOLDER, get_job, sign_lease_setup, sign_trace};
use gerdt_types::tables::Jobs;
use gerdt_types::{Action, Height, JobStatus, Watermark, api::Admission};
use gerdt_validator::{Payload, ValidatorHooks};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// Stands for a network in which no leader gets a claim into a block.
struct Congestion {
    is_active: Arc<AtomicBool>,
    is_byzantine: bool,
}

impl ValidatorHooks for Congestion {
    fn alter_payload(&self, payload: &mut Payload, _: Height) {
        if self.is_active.load(Ordering::Relaxed) {
            payload
                .transactions
                .retain(|transaction| matches!(transaction.body.action, Action::Watermark(_)));
        }
    }

    fn alter_watermark(&self, watermark: &mut Watermark) {
        if self.is_byzantine {
            watermark.end_heights.fill(watermark.final_height + 1);
        }
    }
}

#[tokio::test]
async fn receipts_hold_a_window_open_through_false_watermarks_and_a_restart_of_all() {
    let (mut cluster, is_active) = (Cluster::create(4), Arc::new(AtomicBool::new(false)));
    cluster.genesis.parameters.base_window_blocks = 30;
    std::fs::remove_file(&cluster.configs[0].genesis).unwrap();
    gerdt_client::files::write_genesis(&cluster.configs[0].genesis, &cluster.genesis).unwrap();
    let create_hooks = |index| -> Hooks {
        Some(Arc::new(Congestion { is_active: is_active.clone(), is_byzantine: index == 0 }))
    };
    let start_validators = async |cluster: &mut Cluster| {
        (0..4).for_each(|index| cluster.start_validator(index, create_hooks(index)));
        for index in 0..4 {
            cluster
                .wait_for_status(index, |status| status.lanes.iter().all(|lane| lane.is_synced))
                .await;
        }
    };
    start_validators(&mut cluster).await;
    let (genesis, job) = (cluster.genesis.clone(), get_job(0));
    let client =
        gerdt_client::Client::new(genesis.clone(), gerdt_client::ClientOptions::from_genesis())
            .unwrap();
    for transaction in
        sign_lease_setup(&genesis).into_iter().chain([sign_trace(&genesis, LEASE_HOLDER, 0, 1)])
    {
        client.submit_transactions(&[transaction]).await.remove(0).unwrap();
    }
    let fetch_job = async || client.get_row::<Jobs>(&job).await.unwrap().value.unwrap();
    let deadline = fetch_job().await.window_deadline_height.unwrap();

    is_active.store(true, Ordering::Relaxed);
    let challenge = sign_trace(&genesis, 2, 0, 2);
    for index in 0..3 {
        assert_eq!(client.fetch_receipt_height(&challenge).await, None);
        cluster
            .wait_for_status(index, |status| status.executed_height >= client.get_height())
            .await;
        assert_eq!(
            cluster.post_transactions(index, vec![challenge.clone()]).await,
            [Admission::Pending]
        );
    }
    assert!(client.fetch_receipt_height(&challenge).await.unwrap() <= deadline);

    // The sender is dead from here on.
    (0..4).for_each(|index| cluster.stop_validator(index));
    start_validators(&mut cluster).await;
    cluster.wait_for_status(1, |status| status.executed_height > deadline).await;
    cluster.wait_for_blocks(1, 20).await;
    assert_eq!(fetch_job().await.status, JobStatus::Claimed);
    is_active.store(false, Ordering::Relaxed);
    wait_until("the job is disputed", async || fetch_job().await.status == JobStatus::Disputed)
        .await;
}
