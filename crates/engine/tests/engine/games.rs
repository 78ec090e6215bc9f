//! What a dissection prepares for the later rounds of its game.

use gerdt_engine::workloads::{Kernel, Workload};
use gerdt_engine::{Cancellation, Execution, SnapshotCache};
use gerdt_types::Interval;

use crate::support::{create_execution, create_job, create_reference};

#[test]
fn two_rounds_of_a_short_game_need_a_machine() {
    let cancellation = Cancellation::default();
    for (kernel, arity) in Kernel::ALL.into_iter().flat_map(|kernel| [(kernel, 2), (kernel, 16)]) {
        let workload = Workload { kernel, steps: 3_000_000, seed: 3, result_bytes: 9 };
        let job = create_job(workload, 1 << 22);
        let execution = create_execution(&job);
        let mut reference = create_reference(kernel.get_elf(), &job);
        let mut interval = Interval { start: 500_001, end: 500_001 + (1 << 21) };
        let mut uncached_count = 0;
        while interval.get_step_count() > 1 {
            uncached_count += u32::from(!execution.has_cached_move(interval, arity));
            let hashes = execution.compute_dissection(interval, arity, &cancellation).unwrap();
            let (steps, mut machine) = (interval.get_interior_steps(arity), reference.clone());
            let expected = Vec::from_iter(steps.iter().map(|&step| {
                machine.run_until(step);
                machine.compute_hash()
            }));
            assert_eq!(hashes, expected, "{kernel}, arity {arity}, {interval:?}");
            interval = interval.split_parts(arity)[steps.len().div_ceil(2)];
            reference.run_until(interval.start);
        }
        assert_eq!(uncached_count, 2, "{kernel}, arity {arity}");
        assert!(execution.has_cached_move(interval, arity));
        let witness = execution.create_witness(interval.start, &cancellation).unwrap();
        assert_eq!(witness, reference.create_witness());
    }
}

#[test]
fn latest_game_keeps_its_snapshot_in_a_full_cache() {
    const STRIDE: u64 = 1 << 22;
    let workload =
        Workload { kernel: Kernel::Montecarlo, steps: 64 * STRIDE, seed: 3, result_bytes: 9 };
    let cache = SnapshotCache::new(1500 << 10);
    let execution = Execution::new(create_job(workload, STRIDE), cache.into()).unwrap();
    execution.compute_trace(&Cancellation::default()).unwrap();
    // The trace's snapshots are many segments apart, so each saves more steps than a game's.
    for start in (20..30).map(|index| index * STRIDE) {
        let segment = Interval { start, end: start + STRIDE };
        execution.compute_dissection(segment, 16, &Cancellation::default()).unwrap();
        assert!(execution.protect_snapshot(start), "{segment:?}");
    }
    assert!(!execution.protect_snapshot(STRIDE));
}
