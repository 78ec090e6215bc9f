//! One page of a batch's jobs.

use super::snapshot::BatchSnapshot;
use gerdt_types::{Amount, Job, JobStatus};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

const PAGE_SIZE: usize = 12;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum JobFilter {
    All,
    Unsettled,
    Fraud,
    Unverified,
    #[serde(untagged)]
    Status(JobStatus),
}

#[derive(Deserialize)]
pub struct JobQuery {
    filter: JobFilter,
    /// A part of the job id or beneficiary, in any letter case.
    search: String,
    page_index: usize,
}

#[derive(Serialize)]
struct JobRow {
    index: u32,
    job_id: String,
    beneficiary: String,
    status: JobStatus,
    limit: Amount,
    payout: Option<Amount>,
    description: String,
}

#[derive(Serialize)]
pub struct JobPage {
    match_count: usize,
    page_index: usize,
    page_count: usize,
    rows: Vec<JobRow>,
}

impl JobFilter {
    fn matches_job(self, job: &Job) -> bool {
        match self {
            Self::All => true,
            Self::Unsettled => job.settlement.is_none(),
            Self::Fraud => job.eliminated_claim_count > 0,
            Self::Unverified => job.settlement.as_ref().is_some_and(|row| !row.is_verified),
            Self::Status(status) => job.status == status,
        }
    }
}

impl JobQuery {
    /// Lists disputed jobs first, then the other unsettled ones, each by descending limit.
    pub fn select_page(&self, snapshot: &BatchSnapshot) -> JobPage {
        let search = self.search.trim().to_lowercase();
        let matches_text = |text: &str| search.is_empty() || text.to_lowercase().contains(&search);
        let mut jobs = Vec::from_iter(snapshot.iter_jobs().filter(|(_, spec, job)| {
            self.filter.matches_job(job)
                && (matches_text(&spec.name) || matches_text(&spec.beneficiary))
        }));
        jobs.sort_by_cached_key(|(_, spec, job)| {
            (job.settlement.is_some(), job.status != JobStatus::Disputed, Reverse(spec.limit))
        });
        let page_count = jobs.len().div_ceil(PAGE_SIZE).max(1);
        let page_index = self.page_index.min(page_count - 1);
        let page = jobs.iter().skip(page_index * PAGE_SIZE).take(PAGE_SIZE);
        let rows = page.map(|&(index, spec, job)| JobRow {
            index,
            job_id: spec.name.clone(),
            beneficiary: spec.beneficiary.clone(),
            status: job.status,
            limit: spec.limit,
            payout: job.settlement.as_ref().map(|settlement| settlement.payout),
            description: describe_job(job, snapshot),
        });
        JobPage { match_count: jobs.len(), page_index, page_count, rows: rows.collect() }
    }
}

/// Says what `job` waits for, or how it settled.
fn describe_job(job: &Job, snapshot: &BatchSnapshot) -> String {
    let (height, has_verifier) = (snapshot.height, !snapshot.batch.spec.verifiers.is_empty());
    if let Some(settlement) = &job.settlement {
        let verification = if settlement.is_verified { "verified" } else { "unverified" };
        return match (settlement.describe_failure(), job.eliminated_claim_count) {
            (Some(failure), _) => format!("{verification}; {failure}"),
            (_, 0) => verification.to_owned(),
            (_, count) => format!("{verification}; {count} claim(s) eliminated"),
        };
    }
    match (job.status, job.lease, job.window_deadline_height) {
        (JobStatus::Queued, ..) => "awaits an executor".to_owned(),
        (JobStatus::Leased, Some(lease), _) => {
            format!("lease ends in {} blocks", lease.deadline_height.saturating_sub(height))
        }
        (JobStatus::Disputed, ..) => {
            format!(
                "{} of {} claims stand",
                job.claim_count - job.eliminated_claim_count,
                job.claim_count
            )
        }
        _ if has_verifier && job.checked_height.is_none() => "awaits a verifier".to_owned(),
        (.., Some(deadline)) if deadline > height => {
            format!("window open for {}+ blocks", deadline - height)
        }
        _ => "awaits the close of its window".to_owned(),
    }
}
