//! The operating-system process of a node.

use crate::Node;
use anyhow::{Context, Result};
use procfs::process::{Process, Stat};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    fs::{self, File},
    io::PipeReader,
    os::unix::{fs::MetadataExt, process::CommandExt},
    path::Path,
    process::{Child, Command, Stdio},
};

const LOG_TAIL_LINE_COUNT: usize = 10;

/// What a process has consumed since it started.
#[derive(Clone, Copy, Debug)]
pub struct ResourceUsage {
    pub cpu_s: f64,
    pub memory_mib: f64,
    pub peak_memory_mib: f64,
}

impl Node {
    /// Starts the node in its own process group. With `parent_pipe`, it exits when that pipe closes.
    pub(crate) fn spawn_process(
        &mut self,
        binary: &Path,
        parent_pipe: Option<&PipeReader>,
        has_low_priority: bool,
        authorizer_config: Option<&Path>,
    ) -> Result<Child> {
        let log = File::options().create(true).append(true).open(self.get_log_path())?;
        let mut command = Command::new(if has_low_priority { Path::new("nice") } else { binary });
        if has_low_priority {
            command.args(["-n", "19"]).arg(binary);
        }
        match authorizer_config {
            Some(path) => command.args(["devnet", "watcher", "--authorizer"]).arg(path),
            None => command.arg(self.role.to_string()),
        };
        command.args(["run", "--config"]).arg(self.get_config_path());
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        self.add_clock_environment(&mut command);
        if let Some(behavior) = &self.behavior {
            command.args(["--behavior", &behavior.to_string()]);
        }
        if let Some(pipe) = parent_pipe {
            command.arg("--exit-on-stdin-eof").stdin(pipe.try_clone()?);
        }
        let child =
            command.spawn().with_context(|| format!("cannot start {}", binary.display()))?;
        self.pid = Some(child.id());
        self.start_time_ticks = Some(Process::new(child.id() as i32)?.stat()?.starttime);
        Ok(child)
    }

    /// Returns whether the node's process exists. A paused process counts as running.
    pub fn is_running(&self) -> bool {
        self.find_process().is_some()
    }

    /// Sends `signal` to the node's process, if it is running.
    pub fn send_signal(&self, signal: Signal) {
        if let Some(pid) = self.find_process().and_then(|(process, _)| Pid::from_raw(process.pid)) {
            // This fails if the process has just exited.
            let _ = kill_process(pid, signal);
        }
    }

    /// Returns the consumption of the node's process, if it is running.
    pub fn read_resource_usage(&self) -> Option<ResourceUsage> {
        let (process, stat) = self.find_process()?;
        let status = process.status().ok()?;
        Some(ResourceUsage {
            cpu_s: (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
            memory_mib: status.vmrss? as f64 / 1024.0,
            peak_memory_mib: status.vmhwm? as f64 / 1024.0,
        })
    }

    /// Returns the disk space of the node's `data_dir`, less the files deleted during the call.
    pub fn measure_disk_mib(&self) -> f64 {
        let entries = walkdir::WalkDir::new(&self.data_dir).into_iter().flatten();
        let sector_count: u64 =
            entries.filter_map(|entry| Some(entry.metadata().ok()?.blocks())).sum();
        (sector_count * 512) as f64 / f64::from(1 << 20)
    }

    /// Returns the last lines of the node's log.
    pub fn read_log_tail(&self) -> String {
        let log = fs::read_to_string(self.get_log_path()).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    fn find_process(&self) -> Option<(Process, Stat)> {
        let process = Process::new(self.pid? as i32).ok()?;
        let stat = process.stat().ok()?;
        // The main thread becomes a zombie first, while the others still hold sockets and locks.
        let has_exited = stat.state == 'Z' && stat.num_threads == 1;
        (Some(stat.starttime) == self.start_time_ticks && !has_exited).then_some((process, stat))
    }
}
