//! Ownership of `SIGSEGV` and `SIGFPE` while translated code runs.
//!
//! The process may be a user's, which can replace the handlers or block the signals between two runs.

use std::ffi::{c_int, c_void};
use std::{mem, ptr};

use parking_lot::Mutex;

const SIGNALS: [c_int; 2] = [libc::SIGSEGV, libc::SIGFPE];

pub type Handler = unsafe extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

struct Installation {
    guard_count: usize,
    /// By index in [`SIGNALS`].
    previous_actions: [Option<libc::sigaction>; 2],
}

static INSTALLATION: Mutex<Installation> =
    Mutex::new(Installation { guard_count: 0, previous_actions: [None; 2] });

/// While it exists, this thread receives both signals. The last one restores the process's own handlers.
pub struct SignalGuard {
    previous_mask: libc::sigset_t,
}

impl SignalGuard {
    /// `handler` must be async-signal-safe, and the same in every call.
    pub fn new(handler: Handler) -> Self {
        let mut installation = INSTALLATION.lock();
        installation.guard_count += 1;
        // SAFETY: All-zero bytes are a valid action and an empty set of signals.
        unsafe {
            let [mut action, mut previous]: [libc::sigaction; 2] = mem::zeroed();
            let [mut mask, mut previous_mask]: [libc::sigset_t; 2] = mem::zeroed();
            action.sa_sigaction = handler as usize;
            action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
            for (signal, slot) in SIGNALS.into_iter().zip(&mut installation.previous_actions) {
                let result = libc::sigaction(signal, &action, &mut previous);
                assert_eq!(result, 0, "signal {signal} can be caught");
                if previous.sa_sigaction != action.sa_sigaction {
                    *slot = Some(previous);
                }
                libc::sigaddset(&mut mask, signal);
            }
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &mask, &mut previous_mask);
            Self { previous_mask }
        }
    }
}

impl Drop for SignalGuard {
    fn drop(&mut self) {
        // SAFETY: This is the mask that the thread had.
        unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &self.previous_mask, ptr::null_mut()) };
        let mut installation = INSTALLATION.lock();
        installation.guard_count -= 1;
        if installation.guard_count == 0 {
            SIGNALS.into_iter().for_each(|signal| installation.restore_action(signal));
        }
    }
}

impl Installation {
    fn restore_action(&self, signal: c_int) {
        if let Some(action) = &self.previous_actions[usize::from(signal == SIGNALS[1])] {
            // SAFETY: The process has installed this action before.
            unsafe { libc::sigaction(signal, action, ptr::null_mut()) };
        }
    }
}

/// Leaves a crash of the host to the previous action, which runs when the instruction faults again.
/// If the lock is taken, the next fault retries.
pub fn delegate_signal(signal: c_int) {
    INSTALLATION.try_lock().inspect(|installation| installation.restore_action(signal));
}
