//! Stopping or pausing a run from another thread.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::EngineError;

/// Controls the runs that receive it. They check it every few milliseconds. Clones share their state.
#[derive(Clone, Debug, Default)]
pub struct Cancellation(Arc<SharedFlags>);

#[derive(Debug, Default)]
struct SharedFlags {
    flags: Mutex<Flags>,
    changed: Condvar,
}

#[derive(Debug, Default)]
struct Flags {
    is_cancelled: bool,
    is_paused: bool,
}

impl Cancellation {
    /// Makes every current and future run, paused or not, return [`EngineError::Cancelled`].
    pub fn cancel(&self) {
        self.update_flags(|flags| flags.is_cancelled = true);
    }

    /// Blocks every run at its next check, until [`Self::resume`] or [`Self::cancel`].
    pub fn pause(&self) {
        self.update_flags(|flags| flags.is_paused = true);
    }

    /// Ends a pause.
    pub fn resume(&self) {
        self.update_flags(|flags| flags.is_paused = false);
    }

    /// Whether [`Self::cancel`] has been called.
    pub fn is_cancelled(&self) -> bool {
        self.0.flags.lock().is_cancelled
    }

    fn update_flags(&self, update: impl FnOnce(&mut Flags)) {
        update(&mut self.0.flags.lock());
        self.0.changed.notify_all();
    }

    /// Blocks while paused, and fails if cancelled.
    pub(crate) fn ensure_active(&self) -> Result<(), EngineError> {
        let mut flags = self.0.flags.lock();
        self.0.changed.wait_while(&mut flags, |flags| flags.is_paused && !flags.is_cancelled);
        if flags.is_cancelled { Err(EngineError::Cancelled) } else { Ok(()) }
    }

    /// Waits for `mutex`, which another run may hold for minutes, unless this run is cancelled.
    pub(crate) fn lock_mutex<'a, T>(
        &self,
        mutex: &'a Mutex<T>,
    ) -> Result<MutexGuard<'a, T>, EngineError> {
        const POLL_INTERVAL: Duration = Duration::from_millis(10);
        loop {
            self.ensure_active()?;
            if let Some(guard) = mutex.try_lock_for(POLL_INTERVAL) {
                return Ok(guard);
            }
        }
    }
}
