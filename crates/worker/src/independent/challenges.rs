//! Gets an independent watcher's claims and extensions onto the ledger (T3, T4).

use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};

use gerdt_client::{Challenge, ChallengeQueue, Client, QueuedChallenge, Signer};
use gerdt_types::{Action, Height, JobId};
use tokio::sync::{Mutex, watch};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::job::WatchedJob;
use crate::requests::sign_idempotent_action;

/// The least time between two requests for receipts to one validator.
const RECEIPT_INTERVAL: Duration = Duration::from_millis(50);
const RECEIPT_RETRY_DELAY: Duration = Duration::from_millis(2500);

pub(super) struct Challenger {
    client: Client,
    signer: Arc<Signer>,
    queue: ChallengeQueue,
    /// Held while the receipts of one claim are read.
    receipt_lock: Arc<Mutex<()>>,
}

/// The transactions on one job that the queue repeats.
#[derive(Default)]
pub(super) struct JobChallenges {
    /// With the task that logs its receipts.
    pub claim: Option<(Arc<QueuedChallenge>, AbortOnDropHandle<()>)>,
    /// With the deadline that it extends.
    pub extension: Option<(Height, QueuedChallenge)>,
}

impl JobChallenges {
    /// Whether a quorum of validators has admitted one, so that the window waits for it (T4).
    pub fn has_quorum(&self) -> bool {
        self.claim.as_ref().is_some_and(|(claim, _)| claim.has_quorum())
            || self.extension.as_ref().is_some_and(|(_, extension)| extension.has_quorum())
    }
}

impl Challenger {
    pub fn start(client: Client, signer: Arc<Signer>) -> Self {
        let queue = ChallengeQueue::start(client.clone());
        Self { client, signer, queue, receipt_lock: Arc::default() }
    }

    /// Queues `actions`, each of which claims or extends one of `jobs`.
    pub fn queue_actions(
        &self,
        jobs: &mut BTreeMap<JobId, WatchedJob>,
        actions: Vec<(JobId, Action)>,
    ) {
        let create_challenge = |(id, action)| {
            let transaction = sign_idempotent_action(&self.client, &self.signer, action);
            (id, Challenge { transaction, limit: jobs[&id].spec.fields.limit, is_durable: true })
        };
        let (ids, challenges): (Vec<_>, _) = actions.into_iter().map(create_challenge).unzip();
        for (id, handle) in ids.into_iter().zip(self.queue.push_challenges(challenges)) {
            let progress = &mut jobs.get_mut(&id).expect("it has been indexed above").progress;
            if let Action::ExtendWindow { deadline_height, .. } =
                handle.get_transaction().body.action
            {
                progress.challenges.extension = Some((deadline_height, handle));
                continue;
            }
            let (claim, deadline_height) = (Arc::new(handle), progress.deadline_height.subscribe());
            let (client, lock) = (self.client.clone(), self.receipt_lock.clone());
            let task = tokio::spawn(log_receipts(client, lock, id, claim.clone(), deadline_height));
            progress.challenges.claim = Some((claim, AbortOnDropHandle::new(task)));
        }
    }
}

/// Logs whether the signed receipts of `claim` are in time. `deadline_height` follows the job's window.
async fn log_receipts(
    client: Client,
    lock: Arc<Mutex<()>>,
    job: JobId,
    claim: Arc<QueuedChallenge>,
    deadline_height: watch::Receiver<Option<Height>>,
) {
    let mut was_late = false;
    loop {
        let guard = lock.lock().await;
        sleep(RECEIPT_INTERVAL).await;
        if !claim.has_quorum() {
            continue;
        }
        let height = client.fetch_receipt_height(claim.get_transaction()).await;
        drop(guard);
        let deadline_height = *deadline_height.borrow();
        match height {
            Some(height) if Some(height) <= deadline_height => {
                return tracing::info!(%job, height, "a quorum of validators has saved the challenge");
            }
            Some(height) if !std::mem::replace(&mut was_late, true) => tracing::warn!(
                %job, height, deadline_height,
                "the challenge is past the window's deadline, and may be dropped"
            ),
            _ => {}
        }
        sleep(RECEIPT_RETRY_DELAY).await;
    }
}
