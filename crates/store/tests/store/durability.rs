//! Power loss, a full disk and damaged files.

use gerdt_store::{Disk, MemoryDisk, Store, StoreError};
use gerdt_types::{Changes, StorageError};

use crate::fixtures::*;

/// Commits the rest of `history`, to both trees, until an error. Returns the last confirmed height.
fn commit_history(store: &Store, history: &[(Changes, Model)]) -> u64 {
    for (height, (changes, _)) in
        (0..).zip(history).skip(store.get_snapshot().get_height() as usize + 1)
    {
        if store.commit(height, changes, changes).is_err() {
            assert_eq!(store.get_snapshot().get_height(), height - 1, "a failed commit is visible");
            assert!(matches!(store.commit(height, changes, changes), Err(StoreError::Poisoned)));
            break;
        }
    }
    store.get_snapshot().get_height()
}

fn read_file(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    let file = disk.open_file(name).unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_exact_at(&mut bytes, 0).unwrap();
    bytes
}

/// Opens a copy of `disk` in which the file `name` holds `bytes`, or is missing.
fn open_damaged_copy(
    disk: &MemoryDisk,
    name: &str,
    bytes: Option<&[u8]>,
) -> Result<Store, StoreError> {
    disk.sync()?;
    let copy = disk.simulate_power_loss(0);
    copy.remove_file(name)?;
    if let Some(bytes) = bytes {
        copy.open_file(name)?.append(bytes)?;
    }
    Store::open_on_disk(copy, SMALL_CONFIG)
}

#[test]
fn failure_at_every_write_loses_no_confirmed_commit() {
    check_fault_at_every_write(MemoryDisk::set_write_limit);
}

#[test]
fn kill_at_every_write_loses_no_confirmed_commit() {
    check_fault_at_every_write(MemoryDisk::set_kill_point);
}

fn check_fault_at_every_write(inject_fault: fn(&MemoryDisk, Option<u64>)) {
    let history = generate_history(24);
    for write_count in 0.. {
        let disk = MemoryDisk::default();
        inject_fault(&disk, Some(write_count));
        let store = Store::open_on_disk(disk.clone(), SMALL_CONFIG);
        let confirmed_height = store.map_or(0, |store| commit_history(&store, &history));

        // Several power losses, then a plain restart once the disk has space again.
        let lost_disks: Vec<_> =
            (0..6).map(|seed| disk.simulate_power_loss(write_count * 6 + seed)).collect();
        disk.set_write_limit(None);
        for disk in lost_disks.iter().chain([&disk]) {
            let store = open_store(disk);
            let recovered_height = verify_rows(&store, &history).unwrap();
            assert!(
                (confirmed_height..=confirmed_height + 1).contains(&recovered_height),
                "write {write_count}"
            );
            let reopened = open_store(&disk.simulate_power_loss(write_count));
            assert_eq!(
                verify_rows(&reopened, &history),
                Ok(recovered_height),
                "recovery is not durable"
            );

            commit_history(&store, &history);
            assert_eq!(verify_rows(&open_store(&disk.simulate_power_loss(0)), &history), Ok(24));
        }
        if confirmed_height == 24 {
            assert!(
                !disk.list_files().unwrap().contains(&"pages-0000000000".into()),
                "compaction never ran"
            );
            break;
        }
    }
}

#[test]
fn damaged_byte_is_an_error_or_harmless() {
    let mut history = generate_history(9);
    let disk = MemoryDisk::default();
    commit_history(&open_store(&disk), &history);
    let last_record_offset = read_file(&disk, "log").len();
    history.push((Changes::new(), history[9].1.clone()));
    commit_history(&open_store(&disk), &history);
    assert!(read_file(&disk, "log").len() > last_record_offset);

    let mut page_error_count = 0;
    for name in disk.list_files().unwrap() {
        let original = read_file(&disk, &name);
        for offset in (0..original.len()).step_by(if name == "log" { 3 } else { 41 }) {
            let mut bytes = original.clone();
            bytes[offset] ^= 1 << (offset % 8);
            let store = open_damaged_copy(&disk, &name, Some(&bytes));
            let result =
                store.map_err(StorageError::from).and_then(|store| verify_rows(&store, &history));
            if name != "log" {
                page_error_count += usize::from(result.is_err());
            } else if offset < last_record_offset {
                assert!(result.is_err(), "damage at log offset {offset} was not detected");
            } else {
                assert_eq!(result, Ok(9), "a damaged last record equals a torn one");
            }
        }
    }
    assert_ne!(page_error_count, 0);
}

#[test]
fn missing_or_truncated_file_is_an_error() {
    let disk = MemoryDisk::default();
    commit_history(&open_store(&disk), &generate_history(12));
    let names = disk.list_files().unwrap();
    assert!(names.len() > 2);
    for name in names {
        for bytes in [None, Some(&read_file(&disk, &name)[..20])] {
            let error = open_damaged_copy(&disk, &name, bytes).err().unwrap();
            assert!(
                matches!(&error, StoreError::Corrupt { file_name, .. } if *file_name == name),
                "{error}"
            );
        }
    }
}

#[test]
fn an_overwritten_first_sector_of_the_log_is_corruption() {
    let disk = MemoryDisk::default();
    open_store(&disk);
    for byte in [0, 0x5a, 0xff] {
        let result = open_damaged_copy(&disk, "log", Some(&[byte; 512]));
        assert!(matches!(result, Err(StoreError::Corrupt { offset: 0, .. })));
    }
}

#[test]
fn unknown_format_version_is_refused() {
    let disk = MemoryDisk::default();
    open_store(&disk);
    let result = open_damaged_copy(&disk, "log", Some(&2u32.to_le_bytes()));
    assert!(matches!(result, Err(StoreError::UnsupportedVersion { actual: 2, supported: 1 })));
}
