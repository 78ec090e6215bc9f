//! Applies the changes to a [`TraceStore`] in order on a thread of its own, so that a slow disk
//! delays no execution, poll or challenge.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_client::files::AtomicFile;
use gerdt_types::{JobId, JobSpec, Trace, decode, encode};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{Verdict, traces::TraceStore};

const VERDICT_RETRY_INTERVAL: Duration = Duration::from_secs(1);

enum Operation {
    RunOnce(Box<dyn FnOnce(&TraceStore) + Send>),
    /// Is repeated until it succeeds, because a restart does not execute a settled job again.
    SaveVerdict(JobId, Verdict),
}

/// Consecutive verdicts share one sync.
fn run_operations(store: &TraceStore, operations: &mpsc::Receiver<Operation>) {
    let (mut unsaved_verdicts, mut unsynced_jobs) = (VecDeque::new(), Vec::new());
    loop {
        let timeout =
            if unsynced_jobs.is_empty() { VERDICT_RETRY_INTERVAL } else { Duration::ZERO };
        let operation = operations.recv_timeout(timeout);
        if !matches!(operation, Ok(Operation::SaveVerdict(..))) {
            store.sync_verdicts(std::mem::take(&mut unsynced_jobs));
        }
        match operation {
            Ok(Operation::RunOnce(operation)) => operation(store),
            Ok(Operation::SaveVerdict(job, verdict)) => match store.append_verdict(job, verdict) {
                Ok(()) => unsynced_jobs.push(job),
                Err(error) => {
                    tracing::warn!(%job, %error, "cannot save a verdict in data_dir; retrying");
                    unsaved_verdicts.push_back((job, verdict));
                }
            },
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
        }
        while let Some((job, verdict)) = unsaved_verdicts.pop_front() {
            if store.append_verdict(job, verdict).is_err() {
                unsaved_verdicts.push_back((job, verdict));
                break;
            }
            unsynced_jobs.push(job);
        }
    }
}

/// Clones share the queue, and the thread exits after the last one is dropped.
#[derive(Clone)]
pub(super) struct TraceWriter(mpsc::Sender<Operation>);

/// The progress of one [`TraceWriter::save_trace`].
#[derive(Clone, Default)]
pub(super) struct WriteStatus(Arc<AtomicBool>);

impl WriteStatus {
    /// Whether the write has neither succeeded nor failed yet.
    pub fn is_pending(&self) -> bool {
        !self.0.load(Ordering::Acquire)
    }
}

impl TraceWriter {
    pub fn start(store: TraceStore) -> Self {
        let (sender, operations) = mpsc::channel::<Operation>();
        std::thread::spawn(move || run_operations(&store, &operations));
        Self(sender)
    }

    pub fn save_trace(&self, job: JobId, spec: Arc<JobSpec>, trace: Trace) -> WriteStatus {
        let status = WriteStatus::default();
        let is_finished = status.0.clone();
        self.push_operation(move |store| {
            store.save_trace(job, &spec, &trace);
            is_finished.store(true, Ordering::Release);
        });
        status
    }

    pub fn delete_trace(&self, job: JobId) {
        self.push_operation(move |store| store.delete_trace(job));
    }

    pub fn replace_trace(&self, job: JobId, verdict: Verdict) {
        self.send_operation(Operation::SaveVerdict(job, verdict));
    }

    pub fn save_mark(&self, job: JobId, is_uncovered: bool) {
        self.push_operation(move |store| store.save_mark(job, is_uncovered));
    }

    /// Waits for all earlier operations.
    pub async fn flush_queue(&self) {
        let (sender, receiver) = oneshot::channel();
        self.push_operation(move |_| _ = sender.send(()));
        receiver.await.expect("the trace writer's thread panicked");
    }

    fn push_operation(&self, operation: impl FnOnce(&TraceStore) + Send + 'static) {
        self.send_operation(Operation::RunOnce(Box::new(operation)));
    }

    fn send_operation(&self, operation: Operation) {
        self.0.send(operation).expect("the trace writer's thread panicked");
    }
}

/// A file that holds the latest of a series of values.
pub(super) struct StateFile {
    path: PathBuf,
    last_bytes: Vec<u8>,
    /// A stalled disk leaves only one write queued.
    unsaved_bytes: Arc<Mutex<Option<Vec<u8>>>>,
}

impl StateFile {
    /// Also returns the saved value.
    pub fn open<T: BorshDeserialize>(path: PathBuf) -> (Self, Option<T>) {
        let last_bytes = std::fs::read(&path).unwrap_or_default();
        let value = decode(&last_bytes).ok();
        if value.is_none() && path.exists() {
            tracing::warn!(?path, "cannot load the file; starting without it");
        }
        (Self { path, last_bytes, unsaved_bytes: Arc::default() }, value)
    }

    pub fn save_value(&mut self, writer: &TraceWriter, value: &impl BorshSerialize) {
        let old_bytes = std::mem::replace(&mut self.last_bytes, encode(value));
        if old_bytes == self.last_bytes
            || self.unsaved_bytes.lock().replace(self.last_bytes.clone()).is_some()
        {
            return;
        }
        let (path, unsaved_bytes) = (self.path.clone(), self.unsaved_bytes.clone());
        writer.push_operation(move |_| {
            let bytes = unsaved_bytes.lock().take().expect("each write has its own bytes");
            let result = AtomicFile::create(&path)
                .and_then(|file| file.commit(|output| output.write_all(&bytes)));
            if let Err(error) = result {
                tracing::warn!(%error, "cannot save a file in data_dir");
            }
        });
    }
}
