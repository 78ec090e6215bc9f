//! Downloads the large inputs of queued jobs in groups, ahead of their executions. A window allows
//! an earlier job only its execution time (C6), which can be far less than a round trip.

use std::{sync::Arc, time::Duration};

use gerdt_client::{Client, ClientError};
use gerdt_types::{JobId, JobSpec, tables::JobSpecs};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use tokio_util::task::AbortOnDropHandle;

/// The size of a group whose inputs are as large as the largest of the previous group.
const TARGET_GROUP_BYTES: usize = 1 << 20;
const FIRST_GROUP_JOB_COUNT: usize = 16;
const MAX_GROUP_JOB_COUNT: usize = 512;
/// The groups in memory that have a job which has not started.
const MAX_GROUP_COUNT: usize = 2;
/// After this time, a started job stops waiting for the other inputs of its group.
const GROUP_TIMEOUT: Duration = Duration::from_secs(1);

struct InputGroup {
    specs: Vec<Option<JobSpec>>,
    _permit: OwnedSemaphorePermit,
}

/// A job's index in a group that has been requested.
type GroupEntry = (usize, watch::Receiver<Option<InputGroup>>);
type InputRequest = (JobId, oneshot::Sender<GroupEntry>);

pub(super) struct InputQueue {
    requests: mpsc::UnboundedSender<InputRequest>,
    _task: AbortOnDropHandle<()>,
}

/// One job's entry in an [`InputQueue`].
pub(super) struct QueuedInput {
    id: JobId,
    entry: Mutex<oneshot::Receiver<GroupEntry>>,
}

impl InputQueue {
    pub fn start(client: Client) -> Self {
        let (requests, receiver) = mpsc::unbounded_channel();
        let task = tokio::spawn(prefetch_inputs(client, receiver));
        Self { requests, _task: AbortOnDropHandle::new(task) }
    }

    /// Jobs must be pushed in the order of their executions.
    pub fn push_job(&self, id: JobId) -> QueuedInput {
        let (sender, entry) = oneshot::channel();
        self.requests.send((id, sender)).expect("the prefetch task panicked");
        QueuedInput { id, entry: entry.into() }
    }
}

impl QueuedInput {
    /// Returns the job's specification with its input. It sends a request of its own if the job's
    /// group has not been requested, has failed, or exceeds [`GROUP_TIMEOUT`].
    pub async fn fetch_spec(&self, client: &Client) -> Result<JobSpec, ClientError> {
        self.entry.lock().close();
        let entry = self.entry.lock().try_recv().ok();
        let mut prefetch = std::pin::pin!(async {
            let (index, mut group) = entry?;
            group.wait_for(Option::is_some).await.ok()?.as_ref()?.specs[index].clone()
        });
        let is_pending = match tokio::time::timeout(GROUP_TIMEOUT, &mut prefetch).await {
            Ok(Some(spec)) => return Ok(spec),
            result => result.is_err(),
        };
        tokio::select! {
            Some(spec) = prefetch, if is_pending => Ok(spec),
            row = client.get_row::<JobSpecs>(&self.id) => {
                Ok(row?.value.expect("the ledger keeps the specification of every job"))
            }
        }
    }
}

async fn prefetch_inputs(client: Client, mut receiver: mpsc::UnboundedReceiver<InputRequest>) {
    let permits = Arc::new(Semaphore::new(MAX_GROUP_COUNT));
    let (mut requests, mut job_count) = (Vec::new(), FIRST_GROUP_JOB_COUNT);
    while let Ok(permit) = permits.clone().acquire_owned().await
        && receiver.recv_many(&mut requests, job_count).await > 0
    {
        let (group, mut ids) = (watch::Sender::new(None), Vec::new());
        for (id, entry) in requests.drain(..) {
            if entry.send((ids.len(), group.subscribe())).is_ok() {
                ids.push(id);
            }
        }
        if !ids.is_empty()
            && let Ok(rows) = client.get_rows::<JobSpecs>(&ids).await
        {
            let input_sizes = rows.value.iter().flatten().map(|spec| spec.count_input_bytes());
            job_count = MAX_GROUP_JOB_COUNT.min(TARGET_GROUP_BYTES / input_sizes.fold(1, Ord::max));
            group.send_replace(Some(InputGroup { specs: rows.value, _permit: permit }));
        }
    }
}
