//! Where jobs spent their time, from the heights in their ledger records.

use super::{Distribution, HeightClock};
use anyhow::{Context, Result};
use gerdt_types::{Height, Job};
use std::{collections::BTreeMap, path::Path};

const TIMELINE_HEADER: &str = "time_s,added,claimed,checked,challenged,resolved,final\n";

/// Returns the distribution of each phase over the jobs that went through it.
pub fn measure_phases(jobs: &[Job], clock: &HeightClock) -> BTreeMap<&'static str, Distribution> {
    let mut samples = BTreeMap::<_, Vec<_>>::new();
    for (phase, heights) in jobs.iter().flat_map(list_phases) {
        samples
            .entry(phase)
            .or_default()
            .extend(heights.map(|(start, end)| clock.get_duration_s(start, end)));
    }
    samples
        .into_iter()
        .filter_map(|(phase, samples)| Some((phase, Distribution::from_samples(samples)?)))
        .collect()
}

/// Returns the start and end height of each phase. `window` is the part of W that nothing overlaps.
fn list_phases(job: &Job) -> [(&'static str, Option<(Height, Height)>); 6] {
    let added_height = Some(job.added_height);
    let lease_height = job.lease.map(|lease| lease.start_height);
    let final_height = job.settlement.as_ref().map(|settlement| settlement.height);
    [
        ("queue", added_height.zip(lease_height)),
        ("execution", lease_height.zip(job.first_claim_height)),
        ("check", job.first_claim_height.zip(job.checked_height)),
        ("dispute", job.first_challenge_height.zip(job.last_elimination_height)),
        ("window", job.checked_height.max(job.last_elimination_height).zip(final_height)),
        ("total", added_height.zip(final_height)),
    ]
}

/// Writes a CSV with the number of jobs that had reached each stage by each second.
pub fn write_timeline(path: &Path, jobs: &[Job], clock: &HeightClock) -> Result<()> {
    let mut counts_by_second = BTreeMap::<u64, [usize; 6]>::from([(0, [0; 6])]);
    for job in jobs {
        let heights = [
            Some(job.added_height),
            job.first_claim_height,
            job.checked_height,
            job.first_challenge_height,
            job.last_elimination_height,
            job.settlement.as_ref().map(|settlement| settlement.height),
        ];
        for (stage, height) in heights.into_iter().enumerate() {
            if let Some(time_s) = height.map(|height| clock.get_time_s(height).ceil() as u64) {
                counts_by_second.entry(time_s).or_default()[stage] += 1;
            }
        }
    }
    let mut totals = [0; 6];
    let rows = counts_by_second.into_iter().map(|(time_s, counts)| {
        totals = std::array::from_fn(|stage| totals[stage] + counts[stage]);
        format!("{time_s},{}\n", totals.map(|total| total.to_string()).join(","))
    });
    let text: String = std::iter::once(TIMELINE_HEADER.to_owned()).chain(rows).collect();
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
