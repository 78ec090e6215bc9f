//! Measures commits, write amplification, reads, proofs, memory and restart on a real disk (Linux).
//!
//! `cargo run --release -p gerdt-store --example store_benchmark -- ROW_COUNT ledger|skewed|uniform`

use std::{
    collections::BTreeMap,
    error::Error,
    fs,
    time::{Duration, Instant},
};

use gerdt_store::Store;
use gerdt_types::{Changes, KeyRange, StateRead};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const BLOCK_COUNT: u64 = 200;
const ROWS_PER_BLOCK: u64 = 10_000;
const READ_DURATION: Duration = Duration::from_secs(1);
const WORKER_COUNT: u64 = 2000;

const JOB_TABLE: u8 = 1;
const WORKER_TABLE: u8 = 2;
const RECEIPT_TABLE: u8 = 3;
const QUEUE_TABLE: u8 = 4;

fn create_key(table: u8, parts: &[u64]) -> Vec<u8> {
    [table].into_iter().chain(parts.iter().flat_map(|part| part.to_be_bytes())).collect()
}

fn generate_value(rng: &mut ChaCha8Rng, mean_bytes: usize) -> Option<Vec<u8>> {
    let mut value = vec![0; rng.random_range(mean_bytes / 2..=mean_bytes * 3 / 2)];
    rng.fill(&mut value[..]);
    Some(value)
}

/// A fifth each of: updates in a moving window of jobs, worker updates, new receipts, queue pushes and pops.
fn generate_ledger_block(rng: &mut ChaCha8Rng, height: u64, row_count: u64) -> Changes {
    let mut changes = BTreeMap::new();
    for sequence in height * ROWS_PER_BLOCK / 5..(height + 1) * ROWS_PER_BLOCK / 5 {
        let job_index = (sequence + rng.random_range(0..40_000)) % row_count;
        let worker_id = [(sequence % WORKER_COUNT).reverse_bits(); 4];
        let receipt_id = [height, rng.random(), rng.random(), rng.random(), rng.random()];
        changes.insert(create_key(JOB_TABLE, &[job_index]), generate_value(rng, 200));
        changes.insert(create_key(WORKER_TABLE, &worker_id), generate_value(rng, 60));
        changes.insert(create_key(RECEIPT_TABLE, &receipt_id), generate_value(rng, 30));
        changes.insert(create_key(QUEUE_TABLE, &[sequence + 40_000]), Some(Vec::new()));
        changes.insert(create_key(QUEUE_TABLE, &[sequence]), None);
    }
    Changes::from_iter(changes)
}

/// Updates rows scattered over the whole table, with Zipf (s = 1) or uniform popularity.
fn generate_scattered_block(rng: &mut ChaCha8Rng, row_count: u64, is_skewed: bool) -> Changes {
    let mut changes = BTreeMap::new();
    while (changes.len() as u64) < ROWS_PER_BLOCK.min(row_count / 2) {
        let rank = if is_skewed {
            (row_count as f64).powf(rng.random()) as u64
        } else {
            rng.random_range(0..row_count)
        };
        changes.insert(
            create_key(JOB_TABLE, &[rank * 2_654_435_761 % row_count]),
            generate_value(rng, 200),
        );
    }
    Changes::from_iter(changes)
}

fn read_process_counter(file_name: &str, label: &str) -> f64 {
    let text = fs::read_to_string(format!("/proc/self/{file_name}")).expect("procfs is mounted");
    let mut words = text.split_whitespace().skip_while(|word| *word != label);
    words.nth(1).and_then(|word| word.parse().ok()).expect("procfs has the counter")
}

fn print_read_time<T, E: Error + 'static>(
    name: &str,
    mut read: impl FnMut() -> Result<T, E>,
) -> Result<(), E> {
    let start = Instant::now();
    let mut read_count = 0;
    while start.elapsed() < READ_DURATION {
        read()?;
        read_count += 1;
    }
    println!("{name}: {:.1?}", start.elapsed() / read_count);
    Ok(())
}

fn measure_load(store: &Store, rng: &mut ChaCha8Rng, row_count: u64) -> Result<(), Box<dyn Error>> {
    let start = Instant::now();
    for first_index in (0..row_count).step_by(ROWS_PER_BLOCK as usize) {
        let indexes = first_index..row_count.min(first_index + ROWS_PER_BLOCK);
        let changes =
            indexes.map(|index| (create_key(JOB_TABLE, &[index]), generate_value(rng, 200)));
        store.commit(0, &changes.collect(), &Changes::new())?;
    }
    println!("load of {row_count} rows: {:.1?}", start.elapsed());
    Ok(())
}

fn measure_commits(
    store: &Store,
    rng: &mut ChaCha8Rng,
    row_count: u64,
    workload: &str,
) -> Result<(), Box<dyn Error>> {
    let initial_written_bytes = read_process_counter("io", "wchar:");
    let (mut durations, mut changed_bytes) = (Vec::new(), 0);
    for height in 1..=BLOCK_COUNT {
        let changes = match workload {
            "ledger" => generate_ledger_block(rng, height, row_count),
            "skewed" | "uniform" => generate_scattered_block(rng, row_count, workload == "skewed"),
            _ => {
                return Err(
                    format!("workload {workload:?} is not ledger, skewed or uniform").into()
                );
            }
        };
        changed_bytes += borsh::object_length(&changes)?;
        let start = Instant::now();
        store.commit(height, &changes, &Changes::new())?;
        durations.push(start.elapsed());
    }
    durations.sort();
    let mean = durations.iter().sum::<Duration>() / BLOCK_COUNT as u32;
    let (median, maximum) = (durations[durations.len() / 2], durations[durations.len() - 1]);
    println!("commit: mean {mean:.1?}, median {median:.1?}, maximum {maximum:.1?}");
    let written_bytes = read_process_counter("io", "wchar:") - initial_written_bytes;
    println!("write amplification: {:.1}", written_bytes / changed_bytes as f64);
    Ok(())
}

fn measure_reads(
    store: &Store,
    rng: &mut ChaCha8Rng,
    row_count: u64,
) -> Result<(), Box<dyn Error>> {
    let snapshot = store.get_snapshot();
    let mut generate_key = || create_key(JOB_TABLE, &[rng.random_range(0..row_count)]);
    let queue = KeyRange::from_prefix(vec![QUEUE_TABLE]);
    print_read_time("uniform read", || snapshot.get_bytes(&generate_key()))?;
    print_read_time("queue head scan", || snapshot.scan_bytes(&queue, 8))?;
    print_read_time("uniform proof", || {
        snapshot.prove_range(&KeyRange::from_key(generate_key()), 1, 1)
    })?;
    print_read_time("queue head proof", || snapshot.prove_range(&queue, 8, usize::MAX))?;
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, row_count, workload] = &arguments[..] else {
        return Err("usage: store_benchmark ROW_COUNT ledger|skewed|uniform".into());
    };
    let row_count = row_count.parse::<std::num::NonZeroU64>()?.get();
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let directory = tempfile::tempdir_in(".")?;
    let store = Store::open(&directory)?;
    measure_load(&store, rng, row_count)?;
    measure_commits(&store, rng, row_count, workload)?;
    measure_reads(&store, rng, row_count)?;
    println!("peak memory: {:.0} MiB", read_process_counter("status", "VmHWM:") / 1024.0);
    drop(store);
    let start = Instant::now();
    let _store = Store::open(&directory)?;
    println!("restart: {:.1?}", start.elapsed());
    Ok(())
}
