use tempfile::TempDir;

use super::*;

const NOW_MS: u64 = 1_000_000;

fn open_queue(directory: &TempDir, core_count: usize) -> CoreQueue {
    CoreQueue::open_file(&directory.path().join("queue"), Role::Executor, core_count).unwrap()
}

/// Opens the file anew, like the process of job `id`, and returns whether the job runs.
fn poll_job(directory: &TempDir, id: u64, rank: u64, now_ms: u64) -> bool {
    open_queue(directory, 2).update_record(id, rank, || now_ms).unwrap()
}

#[test]
fn a_free_core_goes_to_the_lowest_rank() {
    let directory = TempDir::new().unwrap();
    let poll_jobs = |ids: &[u64]| {
        Vec::from_iter(ids.iter().map(|&id| poll_job(&directory, id, 100 - id, NOW_MS)))
    };
    assert_eq!(poll_jobs(&[1, 2, 3, 4, 3]), [true, true, false, false, false]);
    let queue = open_queue(&directory, 2);
    drop(CoreGuard { queue: &queue, id: 1 });
    assert_eq!(poll_jobs(&[3, 4, 3, 5]), [false, true, false, false]);
    assert_eq!(queue.read_records().unwrap().len(), 4);
}

#[test]
fn each_role_has_its_share_and_no_core_stays_idle() {
    // Each group is a number of jobs, whether they are watchers', and their rank.
    let count_watcher_jobs = |core_count, groups: &[(usize, bool, u64)]| {
        let records = groups.iter().flat_map(|&(job_count, is_watcher, rank)| {
            vec![Record { rank, id: 0, expiry_ms: NOW_MS, is_watcher }; job_count]
        });
        let jobs = select_jobs(&Vec::from_iter(records), core_count, NOW_MS);
        assert_eq!(jobs.len(), core_count);
        jobs.iter().filter(|job| job.is_watcher).count()
    };
    assert_eq!(count_watcher_jobs(8, &[(40, false, 1), (8, true, 2)]), 3);
    assert_eq!(count_watcher_jobs(8, &[(40, false, 2), (8, true, 1)]), 3);
    assert_eq!(count_watcher_jobs(8, &[(1, false, 2), (8, true, 1)]), 7);
    assert_eq!(count_watcher_jobs(8, &[(40, false, 1), (5, true, RUNNING_RANK)]), 5);
    // One core has no shares, so neither role starves.
    assert_eq!(count_watcher_jobs(1, &[(40, false, 2), (1, true, 1)]), 1);
    assert_eq!(count_watcher_jobs(1, &[(1, false, 1), (40, true, 2)]), 0);
}

#[test]
fn a_job_that_ends_wakes_its_successor() {
    let (directory, cancellation) = (TempDir::new().unwrap(), Cancellation::default());
    let queue = open_queue(&directory, 1);
    let guard = queue.wait_for_core(1, &cancellation).unwrap();
    let id = rand::random();
    let expiry_ms = read_clock_ms() + RUNNING_LIFETIME_MS;
    queue.write_record(1, Record { rank: 2, id, expiry_ms, is_watcher: true }).unwrap();
    let receiver = UnixDatagram::bind_addr(&create_address(id).unwrap()).unwrap();
    receiver.set_nonblocking(true).unwrap();
    drop(guard);
    assert_eq!(receiver.recv(&mut []).unwrap(), 0);
}

#[test]
fn records_of_stopped_processes_expire() {
    for (delay_ms, is_running) in [(0, false), (RUNNING_LIFETIME_MS + 1, true)] {
        let directory = TempDir::new().unwrap();
        assert_eq!([1, 2].map(|id| poll_job(&directory, id, id, NOW_MS)), [true, true]);
        assert_eq!(poll_job(&directory, 3, 3, NOW_MS + delay_ms), is_running);
    }
    for (delay_ms, is_running) in [(0, false), (WAITING_LIFETIME_MS + 1, true)] {
        let directory = TempDir::new().unwrap();
        assert_eq!([1, 2, 3].map(|id| poll_job(&directory, id, id, NOW_MS)), [true, true, false]);
        drop(CoreGuard { queue: &open_queue(&directory, 2), id: 1 });
        assert_eq!(poll_job(&directory, 4, 4, NOW_MS + delay_ms), is_running);
    }
}

#[test]
fn records_expire_when_the_clock_is_set_back() {
    let directory = TempDir::new().unwrap();
    assert_eq!([1, 2, 3].map(|id| poll_job(&directory, id, id, NOW_MS)), [true, true, false]);
    assert!(poll_job(&directory, 3, 3, NOW_MS / 2));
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
    assert!(poll_job(&directory, 1, 1, NOW_MS));
    let file = File::open(path).unwrap();
    let queue = CoreQueue { file, max_wait: Duration::MAX, ..open_queue(&directory, 1) };
    assert!(queue.wait_for_core(1, &Cancellation::default()).is_ok());
}

#[test]
fn links_to_other_files_are_refused() {
    let directory = TempDir::new().unwrap();
    let [target, symbolic_link, hard_link] =
        ["a", "b", "c"].map(|name| directory.path().join(name));
    std::fs::write(&target, "secret key").unwrap();
    std::os::unix::fs::symlink(&target, &symbolic_link).unwrap();
    assert!(CoreQueue::open_file(&symbolic_link, Role::Executor, 1).is_err());
    std::fs::hard_link(&target, &hard_link).unwrap();
    assert!(CoreQueue::open_file(&hard_link, Role::Executor, 1).is_err());
}
