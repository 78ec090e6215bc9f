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
}

impl Disk for LimitedDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        match self.is_exhausted.load(Ordering::Relaxed) {
            true => Err(rustix::io::Errno::MFILE.into()),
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
