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
    /// The active runs that wait for a [`PriorityInheritanceMutex`] of this run.
    waiter_count: usize,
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
        self.0.changed.wait_while(&mut flags, |flags| {
            flags.is_paused && flags.waiter_count == 0 && !flags.is_cancelled
        });
        if flags.is_cancelled { Err(EngineError::Cancelled) } else { Ok(()) }
    }
}

/// A mutex that a run may hold for minutes. While an active run waits for it, its owner ignores a
/// pause, because the waiting run may have taken the owner's core.
#[derive(Default)]
pub(crate) struct PriorityInheritanceMutex<T> {
    value: Mutex<T>,
    /// The latest run that has locked `value`.
    owner: Mutex<Cancellation>,
}

impl<T> PriorityInheritanceMutex<T> {
    /// Waits for the value, unless `cancellation` is cancelled.
    pub fn lock_value(
        &self,
        cancellation: &Cancellation,
    ) -> Result<MutexGuard<'_, T>, EngineError> {
        const POLL_INTERVAL: Duration = Duration::from_millis(10);
        loop {
            cancellation.ensure_active()?;
            let owner = self.owner.lock().clone();
            owner.update_flags(|flags| flags.waiter_count += 1);
            let guard = self.value.try_lock_for(POLL_INTERVAL);
            owner.update_flags(|flags| flags.waiter_count -= 1);
            if let Some(guard) = guard {
                *self.owner.lock() = cancellation.clone();
                return Ok(guard);
            }
        }
    }
}
