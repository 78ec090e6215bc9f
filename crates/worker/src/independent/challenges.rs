//! Gets an independent watcher's claims and extensions onto the ledger (T3, T4).

use std::{sync::Arc, time::Duration};

use gerdt_client::{Client, Signer};
use gerdt_types::api::MAX_RESEND_INTERVAL_MS;
use gerdt_types::{Action, Height, JobId, Trace, TraceReference, Transaction};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{requests::send_actions, view::CHALLENGE_ATTEMPT};

const RESEND_INTERVAL: Duration = Duration::from_millis(MAX_RESEND_INTERVAL_MS * 5 / 6);

/// Sends the claim to every validator at the pace that T3 requires, until the task is aborted.
/// `deadline_height` follows the job's window.
pub(super) async fn repeat_claim(
    client: Client,
    signer: Arc<Signer>,
    job: JobId,
    trace: Trace,
    deadline_height: watch::Receiver<Option<Height>>,
) {
    let action = Action::Claim { job, trace: TraceReference::Full(trace.into()), shards: None };
    let chain_id = client.get_chain_id();
    let claim = Transaction::sign(&chain_id, &signer.key, signer.principal, None, action.clone());
    let mut was_in_time = None;
    loop {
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

/// Sends the latest `extensions` to every validator at the pace that T3 requires.
pub(super) async fn repeat_extensions(
    client: Client,
    signer: Arc<Signer>,
    mut extensions: watch::Receiver<Vec<Action>>,
) {
    loop {
        let (actions, end_time) =
            (extensions.borrow_and_update().clone(), Instant::now() + RESEND_INTERVAL);
        if !actions.is_empty() {
            _ = timeout_at(end_time, send_actions(&client, &signer, actions, CHALLENGE_ATTEMPT))
                .await;
        }
        if let Ok(Err(_)) = timeout_at(end_time, extensions.changed()).await {
            return;
        }
    }
}
