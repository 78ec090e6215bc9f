//! Gets an independent watcher's claim onto the ledger, and reports whether it is saved (T3, T4).

use std::{sync::Arc, time::Duration};

use gerdt_client::{Client, Signer};
use gerdt_types::api::MAX_RESEND_INTERVAL_MS;
use gerdt_types::{Action, Height, JobId, Trace, TraceReference, Transaction};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::{requests::send_actions, view::CHALLENGE_ATTEMPT};

pub(super) const RESEND_INTERVAL: Duration = Duration::from_millis(MAX_RESEND_INTERVAL_MS * 5 / 6);

/// Sends the claim to every validator at the pace that T3 requires, until the task is aborted.
/// `deadline_height` follows the job's window. Nothing is sent while `permission` is false.
pub(super) async fn repeat_claim(
    client: Client,
    signer: Arc<Signer>,
    job: JobId,
    trace: Trace,
    deadline_height: watch::Receiver<Option<Height>>,
    mut permission: watch::Receiver<bool>,
) {
    let action = Action::Claim { job, trace: TraceReference::Full(trace.into()), shards: None };
    let chain_id = client.get_chain_id();
    let claim = Transaction::sign(&chain_id, &signer.key, signer.principal, None, action.clone());
    let mut was_in_time = None;
    while permission.wait_for(|&is_permitted| is_permitted).await.is_ok() {
        let send = async {
            send_actions(&client, &signer, vec![action.clone()], CHALLENGE_ATTEMPT).await;
            if was_in_time != Some(true)
                && let Some(height) = client.fetch_receipt_height(&claim).await
            {
                let deadline_height = *deadline_height.borrow();
                let is_in_time = Some(height) <= deadline_height;
                match was_in_time.replace(is_in_time) {
                    _ if is_in_time => tracing::info!(
                        %job, height, "a quorum of validators has saved the challenge"
                    ),
                    None => tracing::warn!(
                        %job, height, deadline_height,
                        "the challenge is past the window's deadline, and may be dropped"
                    ),
                    Some(_) => {}
                }
            }
        };
        let _ = tokio::join!(timeout(RESEND_INTERVAL, send), sleep(RESEND_INTERVAL));
    }
}
