use super::*;
use gerdt_types::{Hash, PublicKey};
use gerdt_vm::{DEFAULT_STRIDE, compute_stride};

fn create_entry(class: Class, owner: u8, rank: u64) -> Entry {
    Entry {
        class,
        owner: PublicKey([owner; 32]),
        rank,
        is_large: false,
        id: rank,
        restart_count: 0,
    }
}

fn start_entries(queue: &mut ReplayQueue) -> Vec<u64> {
    std::iter::from_fn(|| queue.start_next_entry()).map(|entry| entry.rank).collect()
}

#[test]
fn class_follows_step_limit_and_memory() {
    let start_hash = Hash([0; 32]);
    let recompute = |segment_index| Operation::RecomputeSegment { segment_index, start_hash };
    for (operation, step_limit, memory_mib, expected) in [
        (Operation::ReplayJob, 4 * DEFAULT_STRIDE, 64, Class::Urgent),
        (Operation::ReplayJob, 4 * DEFAULT_STRIDE, 1024, Class::Job),
        (Operation::ReplayJob, 16 * DEFAULT_STRIDE, 64, Class::Job),
        (Operation::ReplayJob, 1 << 41, 64, Class::LongJob),
        (Operation::ReplaySegment { start_hash }, 1 << 41, 1024, Class::Urgent),
        (Operation::ReplaySegment { start_hash }, 1 << 46, 64, Class::Segment),
        (recompute(0), 1 << 41, 64, Class::Urgent),
        (recompute(1), 1 << 30, 64, Class::Segment),
    ] {
        let stride = compute_stride(step_limit, DEFAULT_STRIDE);
        assert_eq!(Class::derive(operation, step_limit, stride, memory_mib << 20), expected);
    }
}

#[test]
fn full_class_delays_no_other_class() {
    let mut queue = ReplayQueue::new(2);
    (0..3).for_each(|rank| queue.add_entry(create_entry(Class::LongJob, 1, rank)));
    assert_eq!(start_entries(&mut queue), [0, 1]);
    queue.add_entry(create_entry(Class::Job, 1, 3));
    queue.add_entry(create_entry(Class::Urgent, 1, 4));
    assert_eq!(start_entries(&mut queue), [4, 3]);
}

#[test]
fn owners_share_cpu_time_whatever_their_backlog_and_ranks() {
    let (mut queue, mut total_ms) = (ReplayQueue::new(1), [0, 0]);
    for rank in 0..2000 {
        queue.add_entry(create_entry(Class::Urgent, u8::from(rank >= 1000), rank));
    }
    for _ in 0..505 {
        let entry = queue.start_next_entry().unwrap();
        let owner_index = usize::from(entry.owner.0[0]);
        let cpu_time_ms = [10_000, 100][owner_index];
        total_ms[owner_index] += cpu_time_ms;
        queue.remove_entry(entry, cpu_time_ms);
    }
    assert!(total_ms[0].abs_diff(total_ms[1]) <= 10_000, "{total_ms:?}");
}

#[test]
fn new_owner_waits_for_one_replay_of_a_backlog() {
    let mut queue = ReplayQueue::new(2);
    (0..100).for_each(|rank| queue.add_entry(create_entry(Class::Urgent, 1, rank)));
    assert_eq!(start_entries(&mut queue), [0, 1]);
    queue.add_entry(create_entry(Class::Urgent, 2, 500));
    queue.remove_entry(create_entry(Class::Urgent, 1, 0), 0);
    assert_eq!(start_entries(&mut queue), [500]);
}

#[test]
fn two_large_replays_run_at_a_time_and_delay_no_small_one() {
    let mut queue = ReplayQueue::new(2);
    let classes = [Class::Urgent, Class::Urgent, Class::Job, Class::LongJob];
    let entries = Vec::from_iter(
        (0..)
            .zip(classes)
            .map(|(rank, class)| Entry { is_large: true, ..create_entry(class, 1, rank) }),
    );
    entries.iter().for_each(|entry| queue.add_entry(*entry));
    queue.add_entry(create_entry(Class::Urgent, 1, 9));
    assert_eq!(start_entries(&mut queue), [0, 9, 2]);
    queue.remove_entry(entries[1], 0);
    queue.remove_entry(entries[2], 5);
    assert_eq!(start_entries(&mut queue), [3]);
}

#[test]
fn one_owner_in_all_slots_delays_no_other_owner() {
    let mut queue = ReplayQueue::new(2);
    (0..3).for_each(|rank| queue.add_entry(create_entry(Class::Urgent, 1, rank)));
    assert_eq!(start_entries(&mut queue), [0, 1]);
    (8..10).for_each(|rank| queue.add_entry(create_entry(Class::Urgent, 2, rank)));
    assert_eq!(start_entries(&mut queue), [8]);
    assert!(!queue.is_preempted(create_entry(Class::Urgent, 2, 8), u64::MAX));
}

#[test]
fn a_large_replay_delays_no_large_replay_of_another_owner() {
    let create_large_entry =
        |class, owner, rank| Entry { is_large: true, ..create_entry(class, owner, rank) };
    for class in [Class::Urgent, Class::Segment, Class::Job, Class::LongJob] {
        let mut queue = ReplayQueue::new(2);
        queue.add_entry(create_large_entry(Class::Urgent, 1, 0));
        queue.add_entry(create_large_entry(Class::LongJob, 1, 1));
        assert_eq!(start_entries(&mut queue), [0, 1]);
        queue.add_entry(create_large_entry(class, 2, 2));
        assert_eq!(start_entries(&mut queue), [2]);
        queue.add_entry(create_large_entry(Class::Job, 3, 3));
        assert_eq!(queue.start_next_entry(), None);
        assert!(queue.is_preempted(create_large_entry(class, 2, 2), BASE_TIME_SLICE_MS));
    }
}

#[test]
fn a_replay_ends_although_many_owners_have_endless_ones() {
    const REQUIRED_TIME_MS: u64 = 30_000;
    let mut queue = ReplayQueue::new(2);
    (0..8).for_each(|owner| queue.add_entry(create_entry(Class::Urgent, owner, owner.into())));
    for _ in 0..2 {
        let entry = queue.start_next_entry().unwrap();
        assert!(!queue.is_preempted(entry, u64::MAX));
    }
    let mut total_ms = 0;
    loop {
        let entry = queue.start_next_entry().unwrap();
        if entry.rank == 7 && !queue.is_preempted(entry, REQUIRED_TIME_MS) {
            break;
        }
        total_ms += (1000..).step_by(1000).find(|&ms| queue.is_preempted(entry, ms)).unwrap();
        assert!(total_ms < 2 * 6 * REQUIRED_TIME_MS);
        queue.remove_entry(entry, 0);
        queue.add_entry(Entry { restart_count: entry.restart_count + 1, ..entry });
    }
}

#[test]
fn a_replay_ends_between_the_short_replays_of_a_third_owner() {
    const REQUIRED_TIME_MS: u64 = 30_000;
    let mut queue = ReplayQueue::new(2);
    (0..2).for_each(|rank| queue.add_entry(create_entry(Class::Urgent, 1, rank)));
    assert_eq!(start_entries(&mut queue), [0, 1]);
    queue.add_entry(create_entry(Class::Urgent, 2, 2));
    (3..20).for_each(|rank| queue.add_entry(create_entry(Class::Urgent, 3, rank)));
    loop {
        let entry = queue.start_next_entry().unwrap();
        assert!(entry.rank < 10, "the replay of owner 2 has not ended");
        if entry.rank == 2 && !queue.is_preempted(entry, REQUIRED_TIME_MS) {
            break;
        }
        queue.remove_entry(entry, 1000);
        if entry.rank == 2 {
            queue.add_entry(Entry { restart_count: entry.restart_count + 1, ..entry });
        }
    }
}

#[test]
fn restarts_of_a_slow_replay_delay_a_new_urgent_one_by_a_bounded_time() {
    let mut queue = ReplayQueue::new(1);
    let slow_entry = Entry { restart_count: 20, ..create_entry(Class::Urgent, 2, 1) };
    queue.add_entry(create_entry(Class::Urgent, 1, 0));
    queue.add_entry(slow_entry);
    assert_eq!(start_entries(&mut queue), [0, 1]);
    queue.add_entry(create_entry(Class::Urgent, 3, 2));
    assert!(queue.is_preempted(slow_entry, 16 * BASE_TIME_SLICE_MS));
}
