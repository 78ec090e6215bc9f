//! A thread for operations on files that can be recomputed, so that a stalled disk blocks no other one.

use std::sync::{Arc, LazyLock, mpsc};
use std::{io, time::Duration};

use parking_lot::Mutex;

type FileOperation = Box<dyn FnOnce() + Send>;

/// Starts with its first operation, and runs them in order.
pub(crate) struct FileThread(LazyLock<mpsc::Sender<FileOperation>>);

impl FileThread {
    pub fn new() -> Self {
        Self(LazyLock::new(|| {
            let (sender, operations) = mpsc::channel::<FileOperation>();
            std::thread::spawn(move || operations.into_iter().for_each(|operation| operation()));
            sender
        }))
    }

    pub fn push_operation(&self, operation: impl FnOnce() + Send + 'static) {
        self.0.send(Box::new(operation)).expect("a file thread panicked");
    }

    /// Waits for `operation` up to `timeout`. If it has not started by then, it is dropped.
    pub fn run_operation<T: Send + 'static>(
        &self,
        timeout: Duration,
        operation: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (slot, (sender, receiver)) = (Arc::new(Mutex::new(Some(operation))), mpsc::channel());
        let weak_slot = Arc::downgrade(&slot);
        self.push_operation(move || {
            let operation = weak_slot.upgrade().and_then(|slot| slot.lock().take());
            operation.into_iter().for_each(|operation| _ = sender.send(operation()));
        });
        receiver.recv_timeout(timeout).map_err(|_| io::ErrorKind::TimedOut)?
    }
}
