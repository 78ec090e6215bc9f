use super::*;
use gerdt_store::MemoryDisk;

fn create_payload(number: EncodingNumber) -> Vec<u8> {
    vec![number as u8 + 1; 700 + number as usize]
}

fn open_log(disk: &MemoryDisk) -> ShardLog {
    ShardLog::open(Arc::new(disk.clone())).unwrap()
}

/// Appends 40 shards with a sync after every seventh, and stops at the first error.
fn append_shards(log: &ShardLog) -> io::Result<()> {
    (0..40).try_for_each(|number| {
        log.append_shard((number, 3), &create_payload(number))?;
        if number % 7 == 6 { log.sync_shards() } else { Ok(()) }
    })
}

#[test]
fn power_loss_after_any_write_keeps_every_durable_shard_and_invents_none() {
    let mut durable_counts = Vec::new();
    for write_count in 0..70 {
        let disk = MemoryDisk::default();
        let log = open_log(&disk);
        disk.set_write_limit(Some(write_count));
        let _ = append_shards(&log);
        durable_counts.push(log.count_shards());
        for seed in 0..8 {
            let recovered = open_log(&disk.simulate_power_loss(seed));
            for number in 0..40 {
                let shards = recovered.read_shards(number).unwrap();
                if !shards.is_empty() || !log.list_durable_indexes(number).is_empty() {
                    assert_eq!(shards, [((number, 3), create_payload(number))]);
                }
            }
            append_shards(&recovered).and_then(|()| recovered.sync_shards()).unwrap();
            assert_eq!(recovered.count_shards(), 40);
        }
    }
    durable_counts.dedup();
    assert_eq!(durable_counts, [0, 7, 14, 21, 28, 35]);
}

#[test]
fn shards_found_after_a_process_crash_survive_a_later_power_loss() {
    check_recovered_shards_are_durable(MemoryDisk::set_kill_point);
}

#[test]
fn shards_found_after_a_failed_sync_survive_a_later_power_loss() {
    check_recovered_shards_are_durable(MemoryDisk::set_write_limit);
}

#[test]
fn repeating_a_failed_sync_reports_no_lost_shard_as_durable() {
    for write_count in 0..30 {
        let disk = MemoryDisk::default();
        let log = open_log(&disk);
        disk.set_write_limit(Some(write_count));
        append_shards(&log).unwrap_err();
        disk.set_write_limit(None);
        let _ = log.sync_shards();
        let recovered = open_log(&disk.simulate_power_loss(0));
        for number in log.list_numbers() {
            let expected = [((number, 3), create_payload(number))];
            assert_eq!(recovered.read_shards(number).unwrap(), expected, "write {write_count}");
        }
    }
}

fn check_recovered_shards_are_durable(inject_fault: fn(&MemoryDisk, Option<u64>)) {
    for write_count in 0..30 {
        let disk = MemoryDisk::default();
        let log = open_log(&disk);
        inject_fault(&disk, Some(write_count));
        append_shards(&log).unwrap_err();
        disk.set_write_limit(None);
        let expected_count = open_log(&disk).count_shards();
        for seed in 0..8 {
            assert_eq!(open_log(&disk.simulate_power_loss(seed)).count_shards(), expected_count);
        }
    }
}

#[test]
fn a_shard_is_written_once_unless_it_is_forgotten() {
    let disk = MemoryDisk::default();
    let log = open_log(&disk);
    for payload in [b"old", b"two"] {
        log.append_shard((5, 0), payload).and_then(|()| log.sync_shards()).unwrap();
    }
    assert_eq!(read_file(&disk, &get_payload_name(0)).unwrap(), b"old");
    log.forget_shard((5, 0));
    log.append_shard((5, 0), b"new").and_then(|()| log.sync_shards()).unwrap();
    assert_eq!(open_log(&disk).read_shards(5).unwrap(), [((5, 0), b"new".to_vec())]);
}

#[test]
fn pruning_deletes_a_segment_once_all_its_encodings_have_expired() {
    let disk = MemoryDisk::default();
    let log = open_log(&disk);
    append_shards(&log).and_then(|()| log.sync_shards()).unwrap();
    log.prune_shards(39).unwrap();
    assert_eq!((log.count_shards(), disk.list_files().unwrap().len()), (1, 2));
    log.prune_shards(40).unwrap();
    assert_eq!((log.count_shards(), disk.list_files().unwrap().len()), (0, 0));
    log.append_shard((40, 0), b"next").and_then(|()| log.sync_shards()).unwrap();
    assert_eq!(open_log(&disk).list_durable_indexes(40), [0]);
}

#[test]
fn fuzzed_indexes_yield_no_wrong_shard() {
    let disk = MemoryDisk::default();
    append_shards(&open_log(&disk)).unwrap();
    gerdt_fuzz::fuzz_decoder(2000, &[read_file(&disk, &get_index_name(0)).unwrap()], |bytes| {
        let file = disk.open_file(&get_index_name(0)).unwrap();
        file.truncate(0).and_then(|()| file.append(bytes)).unwrap();
        let log = open_log(&disk);
        for (key, payload) in (0..40).flat_map(|number| log.read_shards(number).unwrap()) {
            assert_eq!((key.1, payload), (3, create_payload(key.0)));
        }
        log.has_shard((0, 3))
    });
}
