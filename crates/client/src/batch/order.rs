//! Cuts a batch into `AddJobs` transactions, and orders them.
//!
//! The ledger leases the longest job that it has (S1), and idle workers take each job as it
//! arrives. A long job in the last rows would then start last, and its run and window would end the
//! batch. So the longest jobs go first, each in its own transaction. Jobs keep their indexes.
//!
//! Windows follow the order of admission (C6), so the most urgent jobs go before even those.

use crate::{program::CHUNK_BYTES, split_by_size};
use gerdt_types::{JobSpec, Parameters, get_encoded_length};
use std::{cmp::Reverse, ops::Range};

/// At most one job in this many goes first. Each adds two transactions.
const LONG_JOB_DIVISOR: usize = 32;
/// A job goes first only if it is more than this many times as long as the median.
const LONG_JOB_FACTOR: u64 = 2;
/// With an external signer, only this many go first for their length. Signing more would take longer
/// than signing the rest of the largest batches.
const MAX_EXTERNAL_LONG_JOB_COUNT: usize = 128;

/// Returns the job indexes of each transaction, in order of submission. They depend only on
/// the arguments, so concurrent submissions send equal transactions.
pub(super) fn plan_index_ranges(
    jobs: &[JobSpec],
    genesis_parameters: &Parameters,
    has_external_signer: bool,
) -> Vec<Range<usize>> {
    let max_long_count = if has_external_signer { MAX_EXTERNAL_LONG_JOB_COUNT } else { usize::MAX };
    let mut long_indexes = list_long_jobs(jobs, genesis_parameters.steps_per_block, max_long_count);
    let mut ranges = Vec::from_iter(long_indexes.iter().map(|&index| index..index + 1));
    long_indexes.sort_unstable();
    let mut start = 0;
    for end in long_indexes.into_iter().chain([jobs.len()]) {
        for chunk in split_by_size(&jobs[start..end], usize::MAX, CHUNK_BYTES) {
            ranges.push(start..start + chunk.len());
            start += chunk.len();
        }
        start = end + 1;
    }
    ranges.sort_by_cached_key(|range| {
        Reverse(jobs[range.clone()].iter().map(|job| job.priority).max())
    });
    ranges
}

/// Returns the indexes of the jobs that go first: the most urgent, then up to `max_long_count` of
/// the longest. A job of at most `steps_per_block` cannot delay the end of its batch by much.
fn list_long_jobs(jobs: &[JobSpec], steps_per_block: u64, max_long_count: usize) -> Vec<usize> {
    if get_encoded_length(&jobs) <= CHUNK_BYTES {
        return Vec::new();
    }
    let mut indexes = Vec::from_iter(0..jobs.len());
    indexes.sort_by_key(|&index| Reverse(jobs[index].expected_steps));
    let median_steps = jobs[indexes[jobs.len() / 2]].expected_steps;
    let min_steps = median_steps.saturating_mul(LONG_JOB_FACTOR).max(steps_per_block);
    indexes.sort_by_key(|&index| Reverse(jobs[index].priority));
    let min_priority = jobs[indexes[jobs.len() - 1]].priority;
    indexes.truncate(jobs.len() / LONG_JOB_DIVISOR);
    indexes.retain(|&index| {
        jobs[index].priority > min_priority || jobs[index].expected_steps > min_steps
    });
    let urgent_count = indexes.partition_point(|&index| jobs[index].priority > min_priority);
    indexes.truncate(urgent_count.saturating_add(max_long_count));
    indexes
}

/// Returns the parts of `range` whose jobs are not added. Version 0.1.0 cut batches differently, so
/// a submission that it began may have added part of a range.
pub(super) fn list_missing_ranges(
    range: Range<usize>,
    is_added: &[bool],
) -> impl Iterator<Item = Range<usize>> {
    let mut end = range.start;
    is_added[range].chunk_by(bool::eq).filter_map(move |run| {
        end += run.len();
        (!run[0]).then(|| end - run.len()..end)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::Amount;

    #[test]
    fn scattered_urgent_jobs_go_first_and_every_job_is_sent_once() {
        let create_job = |index: usize| JobSpec {
            name: index.to_string(),
            beneficiary: "payee".into(),
            limit: Amount(1),
            payer: None,
            policy: None,
            program: gerdt_types::Hash([0; 32]),
            expected_steps: if index == 7 { 1000 } else { 10 },
            step_limit: 1000,
            memory_bytes: 0,
            input: Vec::new(),
            data: None,
            priority: [(3000, 1), (4000, 9)]
                .iter()
                .find(|row| row.0 == index)
                .map_or(0, |row| row.1),
            arguments: Vec::new(),
            dataset: None,
        };
        let jobs = Vec::from_iter((0..5000).map(create_job));
        let parameters = Parameters { steps_per_block: 1000, ..Parameters::default() };
        let ranges = plan_index_ranges(&jobs, &parameters, false);
        assert!(ranges[..2] == [4000..4001, 3000..3001] && !ranges.contains(&(7..8)));
        let parameters = Parameters { steps_per_block: 1, ..parameters };
        let ranges = plan_index_ranges(&jobs, &parameters, false);
        assert_eq!(ranges[..3], [4000..4001, 3000..3001, 7..8]);
        let mut indexes = Vec::from_iter(ranges.into_iter().flatten());
        indexes.sort_unstable();
        assert!(indexes.into_iter().eq(0..5000));

        let mut jobs = Vec::from_iter((0..400_000).map(create_job));
        jobs.iter_mut().step_by(25).for_each(|job| job.expected_steps = 100);
        let ranges = plan_index_ranges(&jobs, &parameters, true);
        assert_eq!(ranges[..3], [4000..4001, 3000..3001, 7..8]);
        assert!(ranges.len() < 1200, "{} signatures", ranges.len());
        assert_eq!(ranges.iter().map(Range::len).sum::<usize>(), jobs.len());
    }
}
