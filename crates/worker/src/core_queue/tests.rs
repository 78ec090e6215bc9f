use tempfile::TempDir;

use super::*;

const NOW_MS: u64 = 1_000_000;

fn open_queue(directory: &TempDir, core_count: usize) -> CoreQueue {
    CoreQueue::open_file(&directory.path().join("queue"), core_count).unwrap()
}

/// Opens the file anew, like the process of job `id`.
fn poll_position(directory: &TempDir, id: u64, rank: u64, now_ms: u64) -> u32 {
    open_queue(directory, 2).update_record(id, rank, || now_ms).unwrap()
}

#[test]
fn a_free_core_goes_to_the_lowest_rank() {
    let directory = TempDir::new().unwrap();
    let poll_jobs = |ids: &[u64]| {
        Vec::from_iter(ids.iter().map(|&id| poll_position(&directory, id, 100 - id, NOW_MS)))
    };
    assert_eq!(poll_jobs(&[1, 2, 3, 4, 3]), [0, 0, 1, 1, 2]);
    let queue = open_queue(&directory, 2);
    drop(CoreGuard { queue: &queue, id: 1 });
    assert_eq!(poll_jobs(&[3, 4, 3, 5]), [1, 0, 1, 1]);
    assert_eq!(queue.read_records().unwrap().len(), 4);
}

#[test]
fn records_of_stopped_processes_expire() {
    let directory = TempDir::new().unwrap();
    assert_eq!([1, 2, 3].map(|id| poll_position(&directory, id, id, NOW_MS)), [0, 0, 1]);
    let delays_ms = [0, WAITING_LIFETIME_MS + 1, RUNNING_LIFETIME_MS + 1];
    assert_eq!(delays_ms.map(|delay| poll_position(&directory, 4, 4, NOW_MS + delay)), [2, 1, 0]);
}

#[test]
fn records_expire_when_the_clock_is_set_back() {
    let directory = TempDir::new().unwrap();
    assert_eq!([1, 2, 3].map(|id| poll_position(&directory, id, id, NOW_MS)), [0, 0, 1]);
    assert_eq!(poll_position(&directory, 3, 3, NOW_MS / 2), 0);
}

#[test]
fn waiting_ends_at_the_limit_or_on_cancellation() {
    let (directory, cancellation) = (TempDir::new().unwrap(), Cancellation::default());
    // Without cores no job is admitted, as if a neighbour renewed its records for ever.
    let queue = CoreQueue { max_wait: Duration::ZERO, ..open_queue(&directory, 0) };
    assert!(queue.wait_for_core(1, &cancellation).is_ok());

    let queue = open_queue(&directory, 1);
    let _guard = queue.wait_for_core(1, &cancellation).unwrap();
    cancellation.cancel();
    assert!(matches!(queue.wait_for_core(1, &cancellation), Err(EngineError::Cancelled)));
}

#[test]
fn a_damaged_or_unwritable_file_delays_no_job() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("queue");
    std::fs::write(&path, vec![0xff; 2 * MAX_RECORD_COUNT * RECORD_BYTES + 1]).unwrap();
    assert_eq!(poll_position(&directory, 1, 1, NOW_MS), 0);
    let file = File::open(path).unwrap();
    let queue = CoreQueue { file, core_count: 1, max_wait: Duration::MAX };
    assert!(queue.wait_for_core(1, &Cancellation::default()).is_ok());
}

#[test]
fn links_to_other_files_are_refused() {
    let directory = TempDir::new().unwrap();
    let [target, symbolic_link, hard_link] =
        ["a", "b", "c"].map(|name| directory.path().join(name));
    std::fs::write(&target, "secret key").unwrap();
    std::os::unix::fs::symlink(&target, &symbolic_link).unwrap();
    assert!(CoreQueue::open_file(&symbolic_link, 1).is_err());
    std::fs::hard_link(&target, &hard_link).unwrap();
    assert!(CoreQueue::open_file(&hard_link, 1).is_err());
}
