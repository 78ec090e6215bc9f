//! The limits and signal handling of this process.

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::sync::{Arc, atomic::AtomicBool};

/// Raises the soft limit on open files to the hard one. The default of 1,024 exists only for
/// programs that call `select`.
pub fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // After a failure, connections are bounded in proportion to the old limit.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Makes SIGTERM and SIGINT end the process with `exit_code`. Without a handler, the kernel
/// discards them if this is the first process of a container.
pub fn exit_on_signal(exit_code: i32) -> Result<()> {
    for signal in [SIGTERM, SIGINT] {
        let is_enabled = Arc::new(AtomicBool::new(true));
        signal_hook::flag::register_conditional_shutdown(signal, exit_code, is_enabled)
            .context("cannot install a signal handler")?;
    }
    Ok(())
}
