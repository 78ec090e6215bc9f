//! One page of a batch's jobs.

use crate::snapshot::{BatchSnapshot, DisplayStatus, JobView};
use gerdt_client::PaymentState;
use gerdt_types::{Amount, Job, JobStatus};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

const PAGE_SIZE: usize = 12;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum JobFilter {
    All,
    #[serde(alias = "unsettled")]
    Blocking,
    Fraud,
    #[serde(untagged)]
    Status(DisplayStatus),
}

/// The fields of the page's route.
#[derive(Deserialize)]
pub struct JobQuery {
    filter: JobFilter,
    payment: Option<PaymentState>,
    run: Option<String>,
    /// A part of the job id or beneficiary, in any letter case.
    search: String,
    #[serde(rename = "page")]
    page_index: usize,
}

#[derive(Serialize)]
pub struct JobRow {
    index: u32,
    job_id: String,
    beneficiary: String,
    status: DisplayStatus,
    limit: Amount,
    payout: Option<Amount>,
    description: String,
    payment: PaymentState,
    payment_source: Option<String>,
}

#[derive(Serialize)]
pub struct JobPage {
    match_count: usize,
    /// The jobs that match a non-empty search, but not the filter.
    hidden_count: usize,
    page_index: usize,
    page_count: usize,
    rows: Vec<JobRow>,
}

/// How well a name matches a search, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum MatchRank {
    Exact,
    OtherCase,
    Partial,
}

impl JobRow {
    pub fn new(view: &JobView, snapshot: &BatchSnapshot) -> Self {
        Self {
            index: view.index,
            job_id: view.spec.name.clone(),
            beneficiary: view.spec.beneficiary.clone(),
            status: view.get_status(),
            limit: view.spec.limit,
            payout: view.job.settlement.as_ref().map(|settlement| settlement.payout),
            description: describe_job(view.job, snapshot),
            payment: view.payment,
            payment_source: view.payment_source.cloned(),
        }
    }
}

impl JobQuery {
    /// Lists exact matches first. Then come disputed jobs and the other unsettled ones, each by
    /// descending limit.
    pub fn select_page(&self, snapshot: &BatchSnapshot) -> JobPage {
        let (search, lowercase_search) = (self.search.trim(), self.search.trim().to_lowercase());
        let rank_name = |name: &str| match name.to_lowercase() {
            _ if name == search => Some(MatchRank::Exact),
            name if name == lowercase_search => Some(MatchRank::OtherCase),
            name => name.contains(&lowercase_search).then_some(MatchRank::Partial),
        };
        let matches = snapshot.iter_jobs().filter_map(|view| {
            let JobView { spec, job, .. } = view;
            let name_rank = rank_name(&spec.name);
            let rank = name_rank.into_iter().chain(rank_name(&spec.beneficiary)).min()?;
            let is_beneficiary_match = rank != MatchRank::Partial && name_rank != Some(rank);
            let urgency = (job.has_ended(), job.status != JobStatus::Disputed);
            Some(((rank, is_beneficiary_match, urgency, Reverse(spec.limit)), view))
        });
        let mut jobs = Vec::from_iter(matches);
        let filtered_count = jobs.extract_if(.., |(_, view)| !self.matches_job(view)).count();
        let hidden_count = if search.is_empty() { 0 } else { filtered_count };
        jobs.sort_by_key(|(order, _)| *order);
        let page_count = jobs.len().div_ceil(PAGE_SIZE).max(1);
        let page_index = self.page_index.min(page_count - 1);
        let page = jobs.iter().skip(page_index * PAGE_SIZE).take(PAGE_SIZE);
        let rows = page.map(|(_, view)| JobRow::new(view, snapshot)).collect();
        JobPage { match_count: jobs.len(), hidden_count, page_index, page_count, rows }
    }

    fn matches_job(&self, view: &JobView) -> bool {
        let run_id = view.payment_source.filter(|_| view.payment == PaymentState::Exported);
        self.payment.is_none_or(|state| state == view.payment)
            && (self.run.is_none() || self.run.as_ref() == run_id)
            && match self.filter {
                JobFilter::All => true,
                JobFilter::Blocking => view.is_blocking(),
                JobFilter::Fraud => view.job.eliminated_claim_count > 0,
                JobFilter::Status(status) => view.get_status() == status,
            }
    }
}

/// Says what `job` waits for, or how it settled.
fn describe_job(job: &Job, snapshot: &BatchSnapshot) -> String {
    let (height, has_verifier) = (snapshot.height, !snapshot.batch.spec.verifiers.is_empty());
    if let Some(settlement) = &job.settlement {
        let verification =
            if settlement.is_verified { "verified" } else { "no verifier confirmed it" };
        return match (settlement.describe_failure(), job.eliminated_claim_count) {
            (Some(failure), _) => format!("{verification}; {failure}"),
            (_, 0) => verification.to_owned(),
            (_, count) => format!("{verification}; {count} claim(s) eliminated"),
        };
    }
    match (job.status, job.lease, job.window_deadline_height) {
        (JobStatus::Aborted, ..) => "aborted by its owner".to_owned(),
        (JobStatus::Queued, ..) => "awaits an executor".to_owned(),
        (JobStatus::Leased, Some(lease), _) => {
            format!("lease ends in {} blocks", lease.deadline_height.saturating_sub(height))
        }
        (JobStatus::Disputed, ..) => {
            format!(
                "{} of {} claims stand",
                job.claim_count - job.eliminated_claim_count - job.void_claim_count,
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
