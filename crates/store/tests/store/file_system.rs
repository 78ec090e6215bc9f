//! The fault tests run on [`MemoryDisk`], so it must behave like a real directory.

use gerdt_store::{Disk, DiskFile, MemoryDisk, SystemDisk};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeSet, io, sync::Arc};

const FILE_NAMES: [&str; 3] = ["first", "second", "third"];

/// Applies one operation and returns what it read. `handles` outlive renames and removals.
fn apply_random_operation(
    rng: &mut ChaCha8Rng,
    disk: &dyn Disk,
    handles: &mut Vec<Arc<dyn DiskFile>>,
) -> io::Result<Vec<u8>> {
    let [name, other_name] = [(); 2].map(|()| FILE_NAMES[rng.random_range(0..FILE_NAMES.len())]);
    let file = handles[rng.random_range(0..handles.len())].clone();
    let offset = rng.random_range(0..=file.get_length()?);
    let mut buffer = vec![rng.random(); rng.random_range(1..40)];
    match rng.random_range(0..10) {
        0 => handles.push(disk.open_file(name)?),
        1 => disk.rename_file(name, other_name)?,
        2 => disk.remove_file(name)?,
        3 => file.truncate(offset)?,
        4 => file.evict_cache()?,
        5 => buffer = String::from_iter(BTreeSet::from_iter(disk.list_files()?)).into(),
        6 | 7 => file.append(&buffer)?,
        _ => file.read_exact_at(&mut buffer, offset)?,
    }
    Ok(buffer)
}

#[test]
fn memory_disk_matches_a_real_directory() {
    gerdt_fuzz::run_seeds(20, |rng| {
        let directory = tempfile::tempdir().unwrap();
        let run_operations = |disk: &dyn Disk| {
            let (mut rng, mut handles) = (rng.clone(), vec![disk.open_file("first").unwrap()]);
            let results = (0..200).map(|_| apply_random_operation(&mut rng, disk, &mut handles));
            Vec::from_iter(results.map(|result| result.map_err(|error| error.kind())))
        };
        let expected = run_operations(&SystemDisk::open(directory.path()).unwrap());
        assert_eq!(run_operations(&MemoryDisk::default()), expected);
    });
}

/// A pipe cannot be synced, so the error shows that the call reaches the kernel.
#[test]
fn a_real_file_reports_a_failed_sync_or_append() {
    let (reader, writer) = io::pipe().unwrap();
    let file = std::fs::File::from(std::os::fd::OwnedFd::from(writer));
    assert_eq!(file.sync().unwrap_err().kind(), io::ErrorKind::InvalidInput);
    drop(reader);
    assert_eq!(file.append(&[1]).unwrap_err().kind(), io::ErrorKind::BrokenPipe);
}

#[test]
fn memory_disk_serves_the_bytes_of_a_failed_sync_until_they_are_evicted() {
    let (disk, written) = (MemoryDisk::default(), [1; 4096]);
    let read_file = |disk: &MemoryDisk| {
        let mut bytes = [0; 4096];
        disk.open_file("log").unwrap().read_exact_at(&mut bytes, 0).unwrap();
        bytes
    };
    let file = disk.open_file("log").unwrap();
    file.append(&written).and_then(|()| disk.sync()).unwrap();
    disk.set_write_limit(Some(0));
    file.sync().unwrap_err();
    disk.set_write_limit(None);
    file.sync().unwrap();
    assert_eq!(read_file(&disk), written);
    let durable = read_file(&disk.simulate_power_loss(0));
    assert_ne!(durable, written);
    file.evict_cache().unwrap();
    assert_eq!(read_file(&disk), durable);
}

#[test]
fn an_error_names_the_file_that_a_deleted_directory_lacks() {
    let directory = tempfile::tempdir().unwrap();
    let disk = SystemDisk::open(directory.path()).unwrap();
    let expected = directory.path().join("first").display().to_string();
    directory.close().unwrap();
    let error = disk.open_file("first").err().unwrap();
    assert_eq!(error.kind(), io::ErrorKind::NotFound);
    assert!(error.to_string().contains(&expected), "{error}");
}

#[test]
fn an_overwrite_at_the_same_length_changes_the_version_of_a_real_file() {
    let directory = tempfile::tempdir().unwrap();
    let (disk, path) =
        (SystemDisk::open(directory.path()).unwrap(), directory.path().join("first"));
    let file = disk.open_file("first").unwrap();
    file.append(b"old").unwrap();
    // The next write may fall within the same tick of the file system's clock.
    std::fs::File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    let version = file.get_version().unwrap();
    file.sync_and_evict().unwrap();
    assert_eq!(file.get_version().unwrap(), version);
    std::fs::write(&path, b"new").unwrap();
    assert_ne!(file.get_version().unwrap(), version);
}
