//! Jobs with more programs than a runtime keeps loaded.

use std::collections::BTreeMap;

use super::*;

const PROGRAM_COUNT: usize = 12;

/// Starts a chain whose `job_count` jobs use [`PROGRAM_COUNT`] programs in rotation.
async fn submit_jobs(job_count: usize) -> Fixture {
    let fixture = Fixture::start().await;
    let create_code = |index| [vec![addi(A1, ZERO, 1); index], exit_program(0)].concat();
    let (programs, uploads): (Vec<_>, Vec<_>) =
        (0..PROGRAM_COUNT).map(|index| create_upload(build_elf(&create_code(index), &[]))).unzip();
    fixture.apply_actions(OWNER, uploads);
    let specs = (0..job_count).map(|index| JobSpec {
        program: programs[index % PROGRAM_COUNT],
        ..fixture.create_spec(index as u32, SELECTED_BENEFICIARY)
    });
    fixture.apply_actions(OWNER, create_batch_actions(0, &Vec::from_iter(specs)));
    fixture
}

/// Returns the number of requests for each program's bytes.
fn count_downloads(fixture: &Fixture) -> Arc<Mutex<BTreeMap<Vec<u8>, usize>>> {
    let counts = Arc::new(Mutex::new(BTreeMap::new()));
    let shared_counts = counts.clone();
    fixture.block_reads(move |range| {
        if range.start[0] == tables::ProgramChunks::ID {
            *shared_counts.lock().entry(range.start.to_vec()).or_default() += 1;
        }
        false
    });
    counts
}

#[tokio::test]
async fn programs_in_rotation_are_downloaded_once() {
    const JOB_COUNT: usize = 20 * PROGRAM_COUNT;
    let fixture = submit_jobs(JOB_COUNT).await;
    let counts = count_downloads(&fixture);
    let mut watcher = fixture.start_watcher(&[]).await;
    watcher.wait_for_coverage(|coverage| coverage.checked_count == JOB_COUNT).await;
    // A slow reply makes the client repeat its request to each other validator.
    let max_count = counts.lock().values().copied().max().unwrap();
    assert!(max_count <= VALIDATOR_COUNT, "{max_count} downloads of one program");
}

#[tokio::test]
async fn the_programs_of_queued_jobs_are_downloaded_while_the_only_core_is_busy() {
    let fixture =
        slow_jobs::submit_jobs([Some(slow_jobs::ENDLESS_STEP_COUNT); PROGRAM_COUNT]).await;
    let counts = count_downloads(&fixture);
    let _watcher = fixture.start_watcher(&[]).await;
    wait_until(|| counts.lock().len() == PROGRAM_COUNT).await;
}

#[tokio::test]
async fn the_files_of_started_jobs_do_not_stop_the_prefetch() {
    // The prefetch has permits for 64 programs, and two jobs start.
    let fixture = slow_jobs::submit_jobs([Some(slow_jobs::ENDLESS_STEP_COUNT); 66]).await;
    let counts = count_downloads(&fixture);
    let _watcher = fixture.start_watcher(&[]).await;
    wait_until(|| counts.lock().len() == 66).await;
}
