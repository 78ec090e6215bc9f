use super::*;
use std::path::Path;

const JOB: JobId = JobId { batch: 3, index: 7 };
const OTHER_JOB: JobId = JobId { batch: 3, index: 8 };

fn open_directory(path: &Path) -> ProgressDirectory {
    ProgressDirectory::open(path.into(), Duration::ZERO).unwrap()
}

fn save_bytes(file: &mut ProgressFile, bytes: &[u8]) {
    file.save_time = Instant::now();
    file.offer_progress(&mut |output| output.write_all(bytes));
}

fn load_bytes(file: &mut ProgressFile) -> Option<Vec<u8>> {
    let mut loaded_bytes = None;
    file.load_progress(&mut |bytes| loaded_bytes = Some(bytes.to_vec()));
    loaded_bytes
}

fn list_names(directory: &ProgressDirectory) -> Vec<String> {
    let path = directory.path.clone();
    let entries = directory.file_thread.run_operation(READ_TIMEOUT, || fs::read_dir(path)).unwrap();
    entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

#[test]
fn next_process_loads_the_last_whole_save_and_removes_it_at_the_end() {
    let path = tempfile::tempdir().unwrap();
    let (directory, bytes) = (open_directory(path.path()), vec![7; 2 * BUFFER_BYTES + 1]);
    let mut file = directory.open_file(JOB);
    assert_eq!(load_bytes(&mut file), None);
    save_bytes(&mut file, &bytes);
    file.save_time = Instant::now();
    file.offer_progress(&mut |output| {
        output.write_all(b"partial").and(Err(io::ErrorKind::StorageFull.into()))
    });
    drop(file);
    assert_eq!(list_names(&directory), ["3-7"]);

    let directory = open_directory(path.path());
    let mut file = directory.open_file(JOB);
    assert!(load_bytes(&mut file) == Some(bytes));
    file.remove();
    assert_eq!(list_names(&directory), [""; 0]);
}

#[test]
fn save_deletes_the_files_of_jobs_that_no_longer_run() {
    let path = tempfile::tempdir().unwrap();
    fs::write(path.path().join("1-1.tmp"), "of a killed process").unwrap();
    let directory = open_directory(path.path());
    save_bytes(&mut directory.open_file(OTHER_JOB), b"cancelled");
    save_bytes(&mut directory.open_file(JOB), b"running");
    assert_eq!(list_names(&directory), ["3-7"]);
}

#[test]
fn slow_save_delays_the_next_by_a_hundred_times_its_duration() {
    let path = tempfile::tempdir().unwrap();
    let directory = open_directory(path.path());
    let (mut file, start_time) = (directory.open_file(JOB), Instant::now());
    file.offer_progress(&mut |_| {
        std::thread::sleep(Duration::from_millis(300));
        Ok(())
    });
    assert!(file.save_time >= start_time + Duration::from_secs(30));
}

#[test]
fn job_continues_beside_a_stalled_disk() {
    let path = tempfile::tempdir().unwrap();
    let (directory, (sender, receiver)) =
        (open_directory(path.path()), std::sync::mpsc::channel::<()>());
    directory.file_thread.push_operation(move || _ = receiver.recv());
    save_bytes(&mut directory.open_file(JOB), b"lost");
    drop(sender);
    assert_eq!(list_names(&directory), [""; 0]);
}
