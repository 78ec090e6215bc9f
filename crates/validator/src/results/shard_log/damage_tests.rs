//! Files that are damaged while the log is open.

use super::*;
use gerdt_store::MemoryDisk;
use std::sync::atomic::{AtomicBool, Ordering};

const PAYLOAD: [u8; 100] = [7; 100];
const DAMAGES: [fn(&MemoryDisk); 2] = [
    |disk| disk.remove_file(&get_payload_name(0)).unwrap(),
    |disk| disk.open_file(&get_payload_name(0)).unwrap().truncate(50).unwrap(),
];

fn store_shard(log: &ShardLog, number: EncodingNumber) -> io::Result<()> {
    log.append_shard((number, 0), &PAYLOAD).and_then(|()| log.sync_shards())
}

/// Returns a log with the durable encodings 0 and 1 in its open segment.
fn create_log() -> (MemoryDisk, ShardLog) {
    let disk = MemoryDisk::default();
    let log = ShardLog::open(Arc::new(disk.clone())).unwrap();
    (0..2).for_each(|number| store_shard(&log, number).unwrap());
    (disk, log)
}

fn assert_readable(log: &ShardLog) {
    for number in log.list_numbers() {
        let expected = [((number, 0), PAYLOAD.to_vec())];
        assert_eq!(log.read_shards(number).unwrap(), expected, "encoding {number}");
    }
}

#[test]
fn a_shard_that_is_appended_to_a_damaged_segment_is_not_durable() {
    for damage_segment in DAMAGES {
        let (disk, log) = create_log();
        damage_segment(&disk);
        store_shard(&log, 2).unwrap();
        assert_readable(&log);
        (0..3).for_each(|number| store_shard(&log, number).unwrap());
        for log in [log, ShardLog::open(Arc::new(disk.simulate_power_loss(0))).unwrap()] {
            assert_eq!(log.count_shards(), 3);
            assert_readable(&log);
        }
    }
}

#[test]
fn one_read_of_a_damaged_segment_reveals_all_its_lost_shards() {
    for damage_segment in DAMAGES {
        let (disk, log) = create_log();
        damage_segment(&disk);
        log.read_shards(0).unwrap();
        assert_eq!(log.count_shards(), 0);
        (0..2).for_each(|number| store_shard(&log, number).unwrap());
        assert_eq!(log.count_shards(), 2);
        assert_readable(&log);
    }
}

#[test]
fn entries_that_follow_a_truncation_of_the_index_are_found_after_a_restart() {
    let (disk, log) = create_log();
    disk.open_file(&get_index_name(0)).unwrap().truncate(40).unwrap();
    store_shard(&log, 2).unwrap();
    assert_eq!(ShardLog::open(Arc::new(disk)).unwrap().list_numbers(), [0, 2]);
}

#[test]
fn a_deleted_or_truncated_index_is_restored_before_a_restart() {
    let damages: [fn(&MemoryDisk); 2] = [
        |disk| disk.remove_file(&get_index_name(0)).unwrap(),
        |disk| disk.open_file(&get_index_name(0)).unwrap().truncate(40).unwrap(),
    ];
    for damage_index in damages {
        let (disk, log) = create_log();
        damage_index(&disk);
        store_shard(&log, 2).unwrap();
        log.check_indexes().unwrap();
        let log = ShardLog::open(Arc::new(disk.simulate_power_loss(0))).unwrap();
        assert_eq!(log.list_numbers(), [0, 1, 2]);
        assert_readable(&log);
    }
}

#[test]
fn the_scrub_restores_an_overwritten_index_entry_once() {
    let (disk, log) = create_log();
    let index_file = disk.open_file(&get_index_name(0)).unwrap();
    index_file.truncate(ENTRY_BYTES as u64).unwrap();
    index_file.append(&[0; ENTRY_BYTES]).unwrap();
    (0..2).for_each(|_| log.scrub_indexes().unwrap());
    assert_eq!(index_file.get_length().unwrap(), 3 * ENTRY_BYTES as u64);
    assert_eq!(ShardLog::open(Arc::new(disk)).unwrap().list_numbers(), [0, 1]);
}

/// Replaces the contents of the file `name` with as many zeros.
fn overwrite_file(disk: &MemoryDisk, name: &str) {
    let file = disk.open_file(name).unwrap();
    let length_bytes = file.get_length().unwrap();
    file.truncate(0).unwrap();
    file.append(&vec![0; length_bytes as usize]).unwrap();
}

#[test]
fn an_index_that_is_overwritten_at_the_same_length_is_restored_without_a_scrub() {
    for end_number in [2, 3] {
        let (disk, log) = create_log();
        log.check_indexes().unwrap();
        overwrite_file(&disk, &get_index_name(0));
        // An append that follows the damage must not hide it.
        (2..end_number).for_each(|number| store_shard(&log, number).unwrap());
        log.check_indexes().unwrap();
        let log = ShardLog::open(Arc::new(disk)).unwrap();
        assert_eq!(log.list_numbers(), Vec::from_iter(0..end_number));
    }
}

#[test]
fn damage_to_a_payload_file_is_found_without_a_read() {
    let (disk, log) = create_log();
    assert_eq!(log.check_payload_files().unwrap(), [].into());
    overwrite_file(&disk, &get_payload_name(0));
    store_shard(&log, 2).unwrap();
    assert_eq!(log.check_payload_files().unwrap(), [0, 1, 2].into());
    assert_eq!(log.check_payload_files().unwrap(), [].into());
    DAMAGES[0](&disk);
    log.check_payload_files().unwrap();
    assert_eq!(log.take_damaged_numbers(), [0, 1, 2].into());
}

#[test]
fn pruning_accepts_a_deleted_segment() {
    let (disk, log) = create_log();
    DAMAGES[0](&disk);
    log.prune_shards(2).unwrap();
    assert_eq!(disk.list_files().unwrap(), [""; 0]);
}

/// The disk of a process that can run out of file descriptors.
#[derive(Default)]
struct LimitedDisk {
    inner: MemoryDisk,
    is_exhausted: AtomicBool,
    has_unreadable_index: AtomicBool,
}

struct UnreadableFile(Arc<dyn DiskFile>);

impl DiskFile for UnreadableFile {
    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn get_version(&self) -> io::Result<FileVersion> {
        self.0.get_version()
    }

    fn read_exact_at(&self, _: &mut [u8], _: u64) -> io::Result<()> {
        Err(Errno::IO.into())
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.0.append(bytes)
    }

    fn truncate(&self, length_bytes: u64) -> io::Result<()> {
        self.0.truncate(length_bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn evict_cache(&self) -> io::Result<()> {
        self.0.evict_cache()
    }
}

impl Disk for LimitedDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        match self.is_exhausted.load(Ordering::Relaxed) {
            true => Err(rustix::io::Errno::MFILE.into()),
            false
                if name == get_index_name(0)
                    && self.has_unreadable_index.load(Ordering::Relaxed) =>
            {
                Ok(Arc::new(UnreadableFile(self.inner.open_file(name)?)))
            }
            false => self.inner.open_file(name),
        }
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename_file(from, to)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }
}

#[test]
fn the_log_continues_after_a_shortage_of_file_descriptors() {
    let disk = Arc::new(LimitedDisk::default());
    let log = ShardLog::open(disk.clone()).unwrap();
    store_shard(&log, 0).unwrap();
    disk.is_exhausted.store(true, Ordering::Relaxed);
    store_shard(&log, 1).unwrap_err();
    log.read_shards(0).unwrap_err();
    disk.is_exhausted.store(false, Ordering::Relaxed);
    store_shard(&log, 1).unwrap();
    assert_eq!(log.list_numbers(), [0, 1]);
    assert_readable(&log);
}

#[test]
fn an_index_that_is_unreadable_at_a_start_keeps_its_files_and_is_read_again() {
    let (inner, _) = create_log();
    let disk = Arc::new(LimitedDisk {
        inner,
        has_unreadable_index: true.into(),
        ..LimitedDisk::default()
    });
    let log = ShardLog::open(disk.clone()).unwrap();
    store_shard(&log, 1).unwrap();
    log.check_indexes().unwrap();
    log.scrub_indexes().unwrap();
    log.prune_shards(0).unwrap();
    assert_eq!(ShardLog::open(Arc::new(disk.inner.clone())).unwrap().list_numbers(), [0, 1]);

    disk.has_unreadable_index.store(false, Ordering::Relaxed);
    (0..2).for_each(|_| log.check_indexes().unwrap());
    assert_eq!(log.list_numbers(), [0, 1]);
    assert_readable(&log);
    log.prune_shards(2).unwrap();
    assert_eq!(disk.list_files().unwrap(), [""; 0]);
}

#[test]
fn an_unreadable_index_costs_only_its_own_shards_at_a_start() {
    let (inner, _) = create_log();
    store_shard(&ShardLog::open(Arc::new(inner.clone())).unwrap(), 2).unwrap();
    let disk = LimitedDisk { inner, has_unreadable_index: true.into(), ..LimitedDisk::default() };
    let log = ShardLog::open(Arc::new(disk)).unwrap();
    assert_eq!(log.list_numbers(), [2]);
    log.scrub_indexes().unwrap();
    store_shard(&log, 0).unwrap();
    assert_eq!(log.list_numbers(), [0, 2]);
}
