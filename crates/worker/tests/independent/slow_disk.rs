//! No operation on a trace or verdict file delays a challenge. A FIFO blocks until it is opened.

use std::fs::{self, File};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::{sync::mpsc, time::Instant};

use super::*;

const OTHER_JOB: JobId = JobId { index: 1, ..JOB };
/// Ends a test whose runtime is blocked, and therefore has no timers.
const MAX_BLOCK_TIME: Duration = Duration::from_secs(100);

/// A file whose `open` blocks until this is dropped, or for [`MAX_BLOCK_TIME`]. It is then deleted.
struct BlockedFile {
    path: PathBuf,
    _sender: mpsc::Sender<()>,
}

impl Drop for BlockedFile {
    fn drop(&mut self) {
        unblock_file(&self.path);
    }
}

fn unblock_file(path: &Path) {
    if let Ok(_peer) = File::options().read(true).write(true).open(path) {
        fs::remove_file(path).unwrap();
    }
}

impl Fixture {
    fn get_verdict_path(&self, batch: BatchNumber) -> PathBuf {
        let chain_id = self.network.chain.lock().genesis.compute_chain_id();
        self.directory.path().join(format!("data/verdicts/{chain_id}-{batch}"))
    }

    pub fn get_trace_path(&self, JobId { batch, index }: JobId) -> PathBuf {
        self.directory.path().join(format!("data/traces/{batch}-{index}"))
    }
}

fn block_file(path: PathBuf) -> BlockedFile {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let ((sender, receiver), fifo_path) = (mpsc::channel(), path.clone());
    std::thread::spawn(move || {
        if receiver.recv_timeout(MAX_BLOCK_TIME) == Err(mpsc::RecvTimeoutError::Timeout) {
            unblock_file(&fifo_path);
        }
    });
    BlockedFile { path, _sender: sender }
}

/// Returns the time for which this thread has waited for a core.
pub fn read_run_queue_time() -> Duration {
    let fields = fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(fields.split(' ').nth(1).unwrap().parse().unwrap())
}

async fn assert_lie_is_challenged(fixture: &Fixture, file: &BlockedFile) {
    fixture.claim_payout(JOB, 7);
    fixture.include_next(|action| matches!(action, Action::Claim { .. })).await;
    let is_blocked = file.path.metadata().is_ok_and(|metadata| metadata.file_type().is_fifo());
    assert!(is_blocked, "the challenge has waited for {}", file.path.display());
    assert_eq!(fixture.get_job(JOB).status, JobStatus::Disputed);
}

#[tokio::test]
async fn the_verdict_on_another_job_does_not_delay_a_challenge() {
    let fixture = Fixture::start().await;
    fixture.submit_batches(0..1, 2, SELECTED_BENEFICIARY);
    let mut watcher = fixture.start_watcher(&[]).await;
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 2).await;
    let file = block_file(fixture.get_verdict_path(0));
    fixture.claim_payout(OTHER_JOB, 42);
    fixture.settle_job(OTHER_JOB);
    let (start_time, start_run_queue_time) = (Instant::now(), read_run_queue_time());
    assert_lie_is_challenged(&fixture, &file).await;
    // This thread runs the watcher and the validators, so the rest is their computation, timers and blocking calls.
    let delay = start_time.elapsed().saturating_sub(read_run_queue_time() - start_run_queue_time);
    assert!(delay <= Duration::from_secs(3), "the challenge was sent after {delay:?}");

    // The verdict has been counted but is never written, as if the process were killed.
    watcher.wait_for_coverage(|coverage| coverage.confirmed_count == 1).await;
    drop(watcher);
    fs::rename(file.path.parent().unwrap(), fixture.directory.path().join("moved")).unwrap();
    let has_settlement = |coverage: &Coverage| coverage.confirmed_count + coverage.missed_count > 0;
    let coverage = fixture.start_watcher(&[]).await.wait_for_coverage(has_settlement).await;
    assert_eq!((coverage.confirmed_count, coverage.missed_count), (1, 0));
}

#[tokio::test]
async fn an_unsaved_trace_delays_its_count_but_no_challenge() {
    let fixture = Fixture::start().await;
    let mut watcher = fixture.start_watcher(&[]).await;
    let file = block_file(fixture.get_trace_path(JOB));
    fixture.submit_batches(0..1, 1, SELECTED_BENEFICIARY);
    assert_lie_is_challenged(&fixture, &file).await;

    // The challenge of the second job shows that the first has been executed.
    let [right_job, wrong_job] = [0, 1].map(|index| JobId { batch: 1, index });
    fixture.submit_batches(1..2, 2, SELECTED_BENEFICIARY);
    // Otherwise the poll of closing windows could find the second job before the first.
    watcher.wait_for_coverage(|coverage| coverage.backlog_count == 2).await;
    fixture.claim_payout(wrong_job, 7);
    let coverage = watcher.wait_for_coverage(|coverage| coverage.challenged_count == 2).await;
    assert_eq!((coverage.backlog_count, coverage.checked_count), (1, 0));
    fixture.claim_payout(right_job, 42);
    fixture.settle_job(right_job);
    // The poll that has read this job has also read the settlement.
    fixture.submit_batches(2..3, 1, SELECTED_BENEFICIARY);
    let has_all_jobs = |coverage: &Coverage| {
        coverage.backlog_count + coverage.challenged_count + coverage.confirmed_count == 4
    };
    assert_eq!(watcher.wait_for_coverage(has_all_jobs).await.confirmed_count, 0);
    drop(file);
    watcher.wait_for_coverage(|coverage| coverage.confirmed_count == 1).await;
}

#[tokio::test]
async fn loading_a_saved_trace_does_not_delay_a_challenge() {
    let fixture = Fixture::start().await;
    let file = block_file(fixture.get_trace_path(OTHER_JOB));
    let specs = [0, 1].map(|index| fixture.create_spec(index, SELECTED_BENEFICIARY));
    let actions = create_batch_actions(0, &specs);
    fixture.apply_actions(OWNER, actions[..1].to_vec());
    let _watcher = fixture.start_watcher(&[]).await;
    fixture.apply_actions(OWNER, actions[1..].to_vec());
    assert_lie_is_challenged(&fixture, &file).await;
}

#[tokio::test]
async fn a_failed_write_of_a_verdict_is_repeated() {
    let fixture = Fixture::start().await;
    fixture.submit_batches(0..1, 1, SELECTED_BENEFICIARY);
    let mut watcher = fixture.start_watcher(&[]).await;
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
    let path = fixture.get_verdict_path(0);
    fs::create_dir(&path).unwrap();
    fixture.claim_payout(JOB, 42);
    fixture.settle_job(JOB);
    watcher.wait_for_coverage(|coverage| coverage.confirmed_count == 1).await;
    // Writes are ordered, so a later saved trace shows that the verdict's write has failed.
    fixture.submit_batches(1..2, 1, SELECTED_BENEFICIARY);
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
    fs::remove_dir(&path).unwrap();
    wait_until(|| fs::read(&path).is_ok_and(|bytes| bytes == b"\n0 confirmed")).await;
}
