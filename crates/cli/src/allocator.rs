//! The memory allocator, and its options for a validator (journal/validator-memory.md).

mod split;

use anyhow::{Context, Result};
use std::{env, os::unix::process::CommandExt, process::Command};

/// State tree nodes are allocated and freed on many threads. With glibc's per-thread arenas a loaded
/// validator took up to 2.5 GB instead of 0.7 GB, and half as much CPU again.
#[global_allocator]
static ALLOCATOR: split::SplitAllocator = split::SplitAllocator;

/// Huge pages save a loaded validator many of its page faults. Other roles have small heaps, which
/// they would only inflate.
const VALIDATOR_OPTIONS: [(&str, &str); 4] = [
    // Transparent huge pages, which a purge may split.
    ("MIMALLOC_ALLOW_THP", "1"),
    // KiB. Whole huge pages are rarely free, so memory otherwise grows from night to night.
    ("MIMALLOC_ARENA_PURGE_MIN_SIZE", "64"),
    // A quarter of the milliseconds after which free memory returns to the operating system.
    ("MIMALLOC_PURGE_DELAY", "250"),
    // A thread that frees a block leaves its page to all threads.
    ("MIMALLOC_PAGE_RECLAIM_ON_FREE", "-1"),
];

/// Executes this command again, in the same process, with those of [`VALIDATOR_OPTIONS`] that the
/// environment lacks. The allocator reads them before `main`.
pub fn apply_validator_options() -> Result<()> {
    let options = VALIDATOR_OPTIONS.into_iter().filter(|(name, _)| env::var_os(name).is_none());
    let (options, mut arguments) = (Vec::from_iter(options), env::args_os());
    if options.is_empty() {
        return Ok(());
    }
    let path = env::current_exe().context("cannot find the path of this executable")?;
    let name = arguments.next().unwrap_or_default();
    let error = Command::new(&path).arg0(name).args(arguments).envs(options).exec();
    Err(error).with_context(|| format!("cannot execute {} with allocator options", path.display()))
}
