//! The limits and signal handling of this process.

use crate::output::print_fatal_error;
use anyhow::{Context, Result};
use rustix::process::{
    DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit,
};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::sync::{Arc, atomic::AtomicBool};

/// Raises the soft limit on open files to the hard one. The default of 1,024 exists only for
/// programs that call `select`.
pub fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // After a failure, connections are bounded in proportion to the old limit.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Keeps the secret keys in this process's memory out of core files.
pub fn disable_core_dumps() -> Result<()> {
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    // The kernel ignores the limit if `core_pattern` names a program.
    Ok(set_dumpable_behavior(DumpableBehavior::NotDumpable)?)
}

/// Makes a panic on any thread end the process as a fatal error does.
pub fn exit_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        print_fatal_error(gerdt_validator::describe_panic(panic));
        std::process::exit(1)
    }));
    exit_on_damaged_input();
}

/// Reports a library's panic on a damaged file as that file's error. A release build cannot catch it.
pub fn exit_on_damaged_input() {
    let other_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let Some(error) = gerdt_jobs_file::find_panic_cause() else { return other_hook(panic) };
        print_fatal_error(error);
        std::process::exit(1)
    }));
}

/// Makes SIGTERM and SIGINT end the process with `exit_code`. Without a handler, the kernel
/// discards them if this is the first process of a container.
pub fn exit_on_signal(exit_code: i32) -> Result<()> {
    exit_on_signal_while(&Arc::new(AtomicBool::new(true)), exit_code)
}

/// Like [`exit_on_signal`], but the handlers do nothing once `is_enabled` is false.
pub fn exit_on_signal_while(is_enabled: &Arc<AtomicBool>, exit_code: i32) -> Result<()> {
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register_conditional_shutdown(signal, exit_code, is_enabled.clone())
            .context("cannot install a signal handler")?;
    }
    Ok(())
}
