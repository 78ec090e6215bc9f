//! A thread for operations on temporary files, so that a stalled `TMPDIR` blocks no other one.

use std::sync::{LazyLock, mpsc};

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
}
