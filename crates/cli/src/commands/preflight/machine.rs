//! The checks that need no network.

use super::Finding::{self, Passed, Warning};
use anyhow::{Context, Result, ensure};
use gerdt_validator::MIN_DESCRIPTOR_COUNT;
use rustix::process::{Resource, getrlimit};
use std::net::{SocketAddr, TcpListener};
use std::time::{Duration, Instant};
use std::{io::Write, os::unix::fs::PermissionsExt, path::Path};

/// A validator syncs several times per block.
const MAX_SYNC_TIME: Duration = Duration::from_millis(50);
const SYNC_COUNT: usize = 5;

pub fn check_key_mode(path: &Path) -> Result<Finding> {
    let mode =
        path.metadata().with_context(|| path.display().to_string())?.permissions().mode() & 0o777;
    Ok(match mode & 0o077 {
        0 => Passed(path.display().to_string()),
        _ => Warning(format!("{} has mode {mode:o}, so other users can access it", path.display())),
    })
}

pub fn check_listener(address: SocketAddr) -> Result<Finding> {
    TcpListener::bind(address)
        .with_context(|| format!("cannot listen on {address}; does the node run already?"))?;
    Ok(Passed(format!("{address} is free")))
}

pub fn check_descriptor_limit() -> Result<Finding> {
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    ensure!(
        limit >= MIN_DESCRIPTOR_COUNT,
        "the hard limit is {limit}, expected at least {MIN_DESCRIPTOR_COUNT}; raise `ulimit -Hn` or LimitNOFILE"
    );
    Ok(Passed(format!("the hard limit is {limit}")))
}

/// Checks the disk that holds `data_dir`, or will hold it.
pub fn check_disk(data_dir: &Path, min_free_mib: u32) -> Result<Finding> {
    let path = std::path::absolute(data_dir)?;
    let directory = path.ancestors().find(|path| path.exists()).expect("the root exists");
    let mut file = tempfile::tempfile_in(directory)
        .with_context(|| format!("cannot write to {}", directory.display()))?;
    let mut sync_times = [Duration::ZERO; SYNC_COUNT];
    for sync_time in &mut sync_times {
        let start = Instant::now();
        file.write_all(&[1; 4096]).and_then(|()| file.sync_data())?;
        *sync_time = start.elapsed();
    }
    sync_times.sort();
    let (statistics, sync_time) = (rustix::fs::fstatvfs(&file)?, sync_times[SYNC_COUNT / 2]);
    let free_mib = statistics.f_bavail.saturating_mul(statistics.f_frsize) >> 20;
    ensure!(
        free_mib >= u64::from(min_free_mib),
        "{free_mib} MiB are free, expected at least {min_free_mib}"
    );
    let detail = format!("{free_mib} MiB are free, and a sync takes {sync_time:.1?}");
    Ok(if sync_time > MAX_SYNC_TIME { Warning(detail) } else { Passed(detail) })
}
