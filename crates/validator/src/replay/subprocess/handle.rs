//! The validator's end of one replay process.

use super::child::CHUNK_REQUEST_TAG;
use crate::replay::state_storage::StartState;
use anyhow::{Context, Result, bail, ensure};
use gerdt_vm::dataset::{Chunk, Dataset};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{process::Stdio, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep};

const MAX_REPLY_BYTES: u32 = 64 << 10;
const STATE_CHUNK_BYTES: usize = 1 << 20;
const CHUNK_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The period at which limits are checked. A process gains at most about 100 MB in this time.
const SAMPLING_INTERVAL: Duration = Duration::from_millis(25);

/// What a process may use during one exchange.
#[derive(Clone, Copy)]
pub struct Limits {
    pub cpu_time_ms: u64,
    /// Resident memory. `RLIMIT_AS` and `RLIMIT_DATA` would count the gigabytes that a machine reserves.
    pub memory_bytes: u64,
}

/// Dropping it kills the process.
pub struct ChildProcess {
    child: Child,
    monitor: UsageMonitor,
    dataset: Option<Arc<Dataset>>,
}

struct UsageMonitor {
    process: procfs::process::Process,
    /// The CPU time of the process at the latest sample.
    cpu_time_ms: u64,
}

impl ChildProcess {
    /// Starts `command` with an empty environment. The thread that calls this must outlive the process.
    pub fn spawn(mut command: Command) -> Result<Self> {
        command.env_clear().stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let child = command.spawn().context("cannot start a replay process")?;
        let pid = child.id().expect("the process has not been awaited");
        let process = procfs::process::Process::new(pid as i32)?;
        Ok(Self { child, monitor: UsageMonitor { process, cpu_time_ms: 0 }, dataset: None })
    }

    /// Chooses the dataset whose chunks the process may request.
    pub fn set_dataset(&mut self, dataset: Option<Arc<Dataset>>) {
        self.dataset = dataset;
    }

    pub fn is_running(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }

    /// Sends `frames`, then `state` as one frame, and returns the reply, adding the CPU time to
    /// `total_cpu_time_ms` as it is used. After an error the process must be dropped.
    pub async fn exchange_frames(
        &mut self,
        frames: &[&[u8]],
        state: Option<&StartState>,
        limits: Limits,
        total_cpu_time_ms: &AtomicU64,
    ) -> Result<Vec<u8>> {
        let start_ms = self.monitor.cpu_time_ms;
        let load_chunk = |index| wait_for_chunk(self.dataset.clone(), index, total_cpu_time_ms);
        let mut exchange =
            std::pin::pin!(transfer_frames(&mut self.child, frames, state, load_chunk));
        loop {
            let reply =
                tokio::time::timeout(SAMPLING_INTERVAL, &mut exchange).await.ok().transpose()?;
            let memory_bytes = self.monitor.sample_usage(total_cpu_time_ms)?;
            if let Some(reply) = reply {
                return Ok(reply);
            }
            ensure!(
                memory_bytes <= limits.memory_bytes,
                "the replay process uses {memory_bytes} bytes of memory, above its limit of {}",
                limits.memory_bytes
            );
            ensure!(
                self.monitor.cpu_time_ms - start_ms <= limits.cpu_time_ms,
                "the replay process exceeded its CPU time limit of {} ms",
                limits.cpu_time_ms
            );
        }
    }
}

impl UsageMonitor {
    /// Adds the CPU time since the previous sample to `total_cpu_time_ms`. Returns the resident bytes.
    fn sample_usage(&mut self, total_cpu_time_ms: &AtomicU64) -> Result<u64> {
        let stat = self.process.stat()?;
        let cpu_time_ms = (stat.utime + stat.stime) * 1000 / procfs::ticks_per_second();
        total_cpu_time_ms.fetch_add(cpu_time_ms - self.cpu_time_ms, Ordering::Relaxed);
        self.cpu_time_ms = cpu_time_ms;
        Ok(stat.rss * procfs::page_size())
    }
}

/// Downloads a chunk, however long that takes: a failure would only start the replay again. The wait
/// counts as CPU time, because it occupies a slot likewise.
async fn wait_for_chunk(
    dataset: Option<Arc<Dataset>>,
    index: u32,
    total_cpu_time_ms: &AtomicU64,
) -> std::io::Result<Arc<Chunk>> {
    let dataset = dataset.ok_or_else(|| std::io::Error::other("the job has no dataset"))?;
    loop {
        let (dataset, start) = (dataset.clone(), Instant::now());
        let outcome = tokio::task::spawn_blocking(move || dataset.load_chunk(index)).await?;
        if let Err(error) = &outcome {
            tracing::warn!(%error, "a replay waits for its dataset");
            sleep(CHUNK_RETRY_DELAY).await;
        }
        total_cpu_time_ms.fetch_add(start.elapsed().as_millis() as u64, Ordering::Relaxed);
        if let Ok(chunk) = outcome {
            return Ok(chunk);
        }
    }
}

async fn transfer_frames<F: Future<Output = std::io::Result<Arc<Chunk>>>>(
    child: &mut Child,
    frames: &[&[u8]],
    state: Option<&StartState>,
    load_chunk: impl Fn(u32) -> F,
) -> Result<Vec<u8>> {
    let (stdin, stdout) =
        child.stdin.as_mut().zip(child.stdout.as_mut()).expect("`spawn` opens both pipes");
    let read_length = async {
        for frame in frames {
            stdin.write_u32_le(frame.len() as u32).await?;
            stdin.write_all(frame).await?;
        }
        if let Some(state) = state {
            let size_bytes = state.get_size_bytes();
            if size_bytes > STATE_CHUNK_BYTES {
                // Each filling of the pipe costs two context switches. A refusal leaves its 64 KiB.
                let _ = rustix::pipe::fcntl_setpipe_size(&*stdin, STATE_CHUNK_BYTES);
            }
            stdin.write_u32_le(size_bytes as u32).await?;
            for offset in (0..size_bytes).step_by(STATE_CHUNK_BYTES) {
                let range = offset..size_bytes.min(offset + STATE_CHUNK_BYTES);
                stdin.write_all(&state.read_range(range).await?).await?;
            }
        }
        loop {
            let length = stdout.read_u32_le().await?;
            if length != CHUNK_REQUEST_TAG {
                return std::io::Result::Ok(length);
            }
            let chunk = load_chunk(stdout.read_u32_le().await?).await?;
            stdin.write_u32_le(chunk.len() as u32).await?;
            stdin.write_all(&chunk).await?;
        }
    };
    let length = match read_length.await {
        Ok(length) => length,
        Err(error) => {
            // The pipes close only when the process exits, unless a program has taken it over.
            child.start_kill()?;
            bail!("the replay process ended with {}: {error}", child.wait().await?);
        }
    };
    ensure!(length <= MAX_REPLY_BYTES, "a reply has {length} bytes, above {MAX_REPLY_BYTES}");
    let mut reply = vec![0; length as usize];
    stdout.read_exact(&mut reply).await?;
    Ok(reply)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replay::{queue::Class, state_storage::StateFilePool};

    #[tokio::test]
    async fn state_file_of_several_chunks_is_sent_as_one_frame() {
        let size_bytes = 2 * STATE_CHUNK_BYTES as u64 + 2;
        let quota_key = (gerdt_types::PublicKey([1; 32]), Class::Urgent);
        let file = StateFilePool::new(std::env::temp_dir(), 0)
            .reserve_file(quota_key, size_bytes)
            .unwrap();
        file.write_chunk(size_bytes - 4, b"abcd").unwrap();
        let script =
            format!(r"printf '\4\0\0\0'; head -c {} | tail -c 4; read line", 4 + size_bytes);
        let mut command = Command::new("/bin/sh");
        command.args(["-c", &script]);
        let limits = Limits { cpu_time_ms: u64::MAX, memory_bytes: u64::MAX };
        let (mut process, state) = (ChildProcess::spawn(command).unwrap(), StartState::File(file));
        let reply = process.exchange_frames(&[], Some(&state), limits, &AtomicU64::new(0)).await;
        assert_eq!(reply.unwrap(), b"abcd");
    }

    #[tokio::test]
    async fn crashes_long_replies_and_exceeded_limits_are_errors() {
        const BUSY_LOOP: &str = "while :; do :; done";
        for (script, cpu_time_ms, memory_bytes, expected) in [
            (BUSY_LOOP, 50, u64::MAX, "CPU time limit of 50 ms"),
            ("s=x; while :; do s=$s$s; done", u64::MAX, 16 << 20, "above its limit of 16777216"),
            ("kill -ABRT $$", u64::MAX, u64::MAX, "SIGABRT"),
            ("printf long; read line", u64::MAX, u64::MAX, "above 65536"),
        ] {
            let mut command = Command::new("/bin/sh");
            command.args(["-c", &format!("ulimit -c 0; {script}")]);
            let (limits, total_ms) = (Limits { cpu_time_ms, memory_bytes }, AtomicU64::new(0));
            let mut process = ChildProcess::spawn(command).unwrap();
            let error =
                process.exchange_frames(&[b"request"], None, limits, &total_ms).await.unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
            assert!(script != BUSY_LOOP || total_ms.into_inner() > 50);
        }
    }
}
