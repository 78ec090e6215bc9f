use super::*;
use gerdt_store::MemoryDisk;

const SHARDS_PER_SEGMENT: u64 = 10;
const FIRST_RETAINED_NUMBER: EncodingNumber = 25;
const END_NUMBER: EncodingNumber = 40;

fn open_log(disk: &MemoryDisk) -> ShardLog {
    ShardLog::open(Arc::new(disk.clone())).unwrap()
}

/// Each start of a log begins a new segment.
fn write_segment(disk: &MemoryDisk, first_number: EncodingNumber) {
    let log = open_log(disk);
    for number in first_number..first_number + SHARDS_PER_SEGMENT {
        log.append_shard((number, 0), &number.to_le_bytes()).unwrap();
    }
    log.sync_shards().unwrap();
}

/// Asserts that every retained shard is intact, and that an expired one is intact or absent.
fn assert_shards(log: &ShardLog, end_number: EncodingNumber) {
    for number in 0..end_number {
        let shards = log.read_shards(number).unwrap();
        if number >= FIRST_RETAINED_NUMBER || !shards.is_empty() {
            assert_eq!(shards, [((number, 0), number.to_le_bytes().to_vec())]);
        }
    }
}

#[test]
fn crash_at_every_write_of_pruning_keeps_the_retained_shards() {
    for write_count in 0.. {
        let disk = MemoryDisk::default();
        for first_number in (0..END_NUMBER).step_by(SHARDS_PER_SEGMENT as usize) {
            write_segment(&disk, first_number);
        }
        let log = open_log(&disk);
        disk.set_write_limit(Some(write_count));
        let is_pruned = log.prune_shards(FIRST_RETAINED_NUMBER).is_ok();
        disk.set_write_limit(None);

        let lost_disks = Vec::from_iter((0..32).map(|seed| disk.simulate_power_loss(seed)));
        for disk in lost_disks.iter().chain([&disk]) {
            assert_shards(&open_log(disk), END_NUMBER);
            write_segment(disk, END_NUMBER);
            open_log(disk).prune_shards(FIRST_RETAINED_NUMBER).unwrap();
            assert_eq!(disk.list_files().unwrap().len(), 6, "expected the files of 3 segments");
            let recovered = open_log(&disk.simulate_power_loss(write_count));
            assert_shards(&recovered, END_NUMBER + SHARDS_PER_SEGMENT);
        }
        if is_pruned {
            assert!(write_count >= 4);
            break;
        }
    }
}

#[test]
fn a_segment_between_two_retained_ones_can_be_deleted() {
    let disk = MemoryDisk::default();
    [0, 10, 20].into_iter().for_each(|first_number| write_segment(&disk, first_number));
    let log = open_log(&disk);
    assert_eq!(log.list_segment_ranges(), [0..10, 10..20, 20..30]);
    log.prune_range(10..20).unwrap();
    for log in [log, open_log(&disk)] {
        assert_eq!(log.list_numbers(), Vec::from_iter((0..10).chain(20..30)));
    }
}
