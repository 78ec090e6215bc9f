//! Times the erasure coding of one result on one core.

use gerdt_client::{compute_shard_commitment, decode_result, encode_result, verify_shard};
use gerdt_types::{JobId, storage::ResultEncoding};
use std::{hint::black_box, time::Instant};

/// The allocator of `gerdt`. glibc's can return the shards to the kernel after every call.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn print_median_time<T>(name: &str, mut operation: impl FnMut() -> T) {
    let mut times = [(); 51].map(|()| {
        let start = Instant::now();
        black_box(operation());
        start.elapsed()
    });
    times.sort();
    println!("  {name:<28} {:>9.1?}", times[times.len() / 2]);
}

fn main() {
    for (result_bytes, shard_count) in [(2_000_000, 100), (2_000_000, 4), (4096, 100)] {
        println!("{result_bytes} bytes, {shard_count} shards");
        let result = Vec::from_iter(rand::random_iter::<u8>().take(result_bytes));
        let encoding = ResultEncoding {
            subject: gerdt_types::storage::EncodingSubject::Result(JobId { batch: 0, index: 0 }),
            result_root: gerdt_vm::compute_result_root(&result),
            result_bytes: result_bytes as u64,
            shards: compute_shard_commitment(&result, shard_count),
            created_height: 0,
            uploaders: Vec::new(),
            is_overdue: false,
            dispersed_height: None,
            validated_height: None,
        };
        let shards = encode_result(&result, encoding.shards).expect("the commitment matches");
        print_median_time("commit (worker)", || compute_shard_commitment(&result, shard_count));
        print_median_time("encode (disperser)", || encode_result(&result, encoding.shards));
        print_median_time("verify one shard (holder)", || verify_shard(&encoding, &shards[0]));
        print_median_time("decode and verify (reader)", || {
            let recovery_shards = shards.iter().rev().take(encoding.shards.get_required_count());
            decode_result(
                &encoding,
                recovery_shards.map(|shard| (shard.index.into(), shard.bytes.clone())).collect(),
            )
        });
    }
}
