//! Applies the changes to a [`TraceStore`] in order on a thread of its own, so that a slow disk
//! delays no execution, poll or challenge.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use gerdt_types::{JobId, JobSpec, Trace};
use tokio::sync::oneshot;

use super::{Verdict, resume::ResumeState, traces::TraceStore};

const VERDICT_RETRY_INTERVAL: Duration = Duration::from_secs(1);

enum Operation {
    RunOnce(Box<dyn FnOnce(&TraceStore) + Send>),
    /// Is repeated until it succeeds, because a restart does not execute a settled job again.
    SaveVerdict(JobId, Verdict),
}

fn run_operations(store: &TraceStore, operations: &mpsc::Receiver<Operation>) {
    let mut unsaved_verdicts = VecDeque::new();
    loop {
        match operations.recv_timeout(VERDICT_RETRY_INTERVAL) {
            Ok(Operation::RunOnce(operation)) => operation(store),
            Ok(Operation::SaveVerdict(job, verdict)) => {
                if let Err(error) = store.replace_trace(job, verdict) {
                    tracing::warn!(%job, %error, "cannot save a verdict in data_dir; retrying");
                    unsaved_verdicts.push_back((job, verdict));
                }
            }
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
        }
        while let Some((job, verdict)) = unsaved_verdicts.pop_front() {
            if store.replace_trace(job, verdict).is_err() {
                unsaved_verdicts.push_back((job, verdict));
                break;
            }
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

    pub fn save_resume_state(&self, path: PathBuf, state: ResumeState) {
        self.push_operation(move |_| state.save_file(&path));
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
