//! One page of a batch's jobs.

use crate::{
    error::ApiError,
    search::SearchText,
    snapshot::{BatchSnapshot, DisplayStatus, JobView, create_pending_error},
};
use axum::http::StatusCode;
use gerdt_client::PaymentState;
use gerdt_payments::BankStatus;
use gerdt_types::{Amount, Height, Job, JobSpec, JobStatus, validate_range};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashSet},
};

const DEFAULT_PAGE_SIZE: u64 = 100;
const MAX_PAGE_SIZE: u64 = 10_000;

#[derive(Clone, Copy, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum JobFilter {
    All,
    #[serde(alias = "unsettled")]
    Blocking,
    Fraud,
    #[serde(untagged)]
    Status(DisplayStatus),
}

#[derive(Clone, Copy, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum JobOrder {
    /// Disputed jobs, then the other unsettled ones, each by descending limit.
    Urgency,
    /// By descending payout. Unsettled jobs are last.
    Payout,
    /// By ascending payout. Unsettled jobs are last.
    PayoutAscending,
    /// In order of submission, which is the only order that never changes.
    Index,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct JobQuery {
    filter: Option<JobFilter>,
    payment: Option<PaymentState>,
    /// Only the jobs that have a payment in the run with this id.
    run: Option<String>,
    /// Only the jobs that have a payment with this answer, in `run` if that is given.
    bank: Option<BankStatus>,
    /// A part of the job id or beneficiary, in any letter case. Exact matches are first.
    search: Option<String>,
    /// The default is `urgency`.
    sort: Option<JobOrder>,
    /// From 0. A page beyond the end is the last one.
    #[schemars(range(max = u32::MAX))]
    page: Option<u32>,
    /// The default is 100.
    #[schemars(range(min = 1, max = MAX_PAGE_SIZE))]
    page_size: Option<u64>,
}

#[derive(Serialize, JsonSchema)]
pub struct JobSummary {
    index: u32,
    job_id: String,
    beneficiary: String,
    status: DisplayStatus,
    limit: Amount,
    /// Absent until the job has settled.
    payout: Option<Amount>,
}

#[derive(Serialize, JsonSchema)]
pub struct JobRow {
    #[serde(flatten)]
    summary: JobSummary,
    /// What the job waits for, or how it settled.
    description: String,
    payment: PaymentState,
    /// The run of an exported job, or the other batch that is the reason for `payment`.
    payment_source: Option<String>,
    /// The parts of the payout by state: those that `payment list` has as instructed, due, over the
    /// limit or recoverable, or else the payout.
    payment_amounts: BTreeMap<PaymentState, Amount>,
    /// The bank's answer to the job's latest payment.
    bank_status: Option<BankStatus>,
}

/// One page of the jobs that match.
#[derive(Serialize, JsonSchema)]
pub struct JobPage {
    height: Height,
    match_count: usize,
    /// The jobs that match a non-empty search, but not the filter.
    hidden_count: usize,
    page_index: usize,
    page_count: usize,
    rows: Vec<JobRow>,
}

impl JobSummary {
    pub fn new(index: u32, spec: &JobSpec, job: &Job) -> Self {
        Self {
            index,
            job_id: spec.name.clone(),
            beneficiary: spec.beneficiary.clone(),
            status: DisplayStatus::classify_job(job),
            limit: spec.limit,
            payout: job.settlement.as_ref().map(|settlement| settlement.payout),
        }
    }
}

impl JobRow {
    pub fn new(view: &JobView, snapshot: &BatchSnapshot) -> Self {
        Self {
            summary: JobSummary::new(view.index, view.spec, view.job),
            description: describe_job(view.job, snapshot),
            payment: view.payment,
            payment_source: view.get_payment_source().cloned(),
            payment_amounts: view.list_payment_amounts().collect(),
            bank_status: view.payment_row.and_then(|row| row.bank_status),
        }
    }
}

impl JobOrder {
    fn compute_key(self, view: &JobView) -> (bool, bool, Reverse<u64>) {
        let (job, is_unsettled) = (view.job, view.job.settlement.is_none());
        match self {
            Self::Urgency => {
                (job.has_ended(), job.status != JobStatus::Disputed, Reverse(view.spec.limit.0))
            }
            Self::Payout => (is_unsettled, false, Reverse(view.get_payout().0)),
            Self::PayoutAscending => (is_unsettled, false, Reverse(!view.get_payout().0)),
            Self::Index => Default::default(),
        }
    }
}

impl JobQuery {
    pub fn validate_page_size(&self) -> Result<(), ApiError> {
        validate_range("page_size", self.page_size.unwrap_or(1), 1..=MAX_PAGE_SIZE)
            .map_err(|error| ApiError(StatusCode::BAD_REQUEST, error.to_string()))
    }

    pub fn select_page(&self, snapshot: &BatchSnapshot) -> Result<JobPage, ApiError> {
        let selects_payments = self.run.is_some()
            || self.bank.is_some()
            || self.payment.is_some_and(|state| state != PaymentState::Unexported);
        if selects_payments && snapshot.payments.is_none() {
            return Err(create_pending_error());
        }
        let search = SearchText::new(self.search.as_deref().unwrap_or_default());
        let (order, paid_indexes) =
            (self.sort.unwrap_or(JobOrder::Urgency), self.list_paid_indexes(snapshot));
        let (mut keys, mut hidden_count) = (Vec::new(), 0);
        for (position, view) in snapshot.iter_jobs().enumerate() {
            let Some(rank) = search.rank_job(&view.spec.name, &view.spec.beneficiary) else {
                continue;
            };
            let is_paid = paid_indexes.as_ref().is_none_or(|indexes| indexes.contains(&view.index));
            match is_paid && self.matches_job(&view) {
                true => keys.push((rank, order.compute_key(&view), position)),
                false => hidden_count += usize::from(!search.is_empty()),
            }
        }
        let page_size = self.page_size.unwrap_or(DEFAULT_PAGE_SIZE) as usize;
        let page_count = keys.len().div_ceil(page_size).max(1);
        let page_index = (self.page.unwrap_or_default() as usize).min(page_count - 1);
        let match_count = keys.len();
        let page = sort_page(&mut keys, page_index * page_size, page_size).iter();
        let rows = page.map(|key| JobRow::new(&snapshot.get_job(key.2), snapshot)).collect();
        let height = snapshot.records.height;
        Ok(JobPage { height, match_count, hidden_count, page_index, page_count, rows })
    }

    /// Returns the jobs that `run` and `bank` select, unless both are absent.
    fn list_paid_indexes(&self, snapshot: &BatchSnapshot) -> Option<HashSet<u32>> {
        let runs = (snapshot.get_runs().iter())
            .filter(|run| self.run.as_ref().is_none_or(|id| *id == run.summary.run_id));
        let transfers = (runs.flat_map(|run| &run.transfers)).filter(|row| {
            self.bank.is_none_or(|status| row.list_amounts().any(|part| part.0 == status))
        });
        (self.run.is_some() || self.bank.is_some())
            .then(|| transfers.map(|row| row.job_index).collect())
    }

    fn matches_job(&self, view: &JobView) -> bool {
        self.payment.is_none_or(|state| view.list_payment_amounts().any(|row| row.0 == state))
            && match self.filter.unwrap_or(JobFilter::All) {
                JobFilter::All => true,
                JobFilter::Blocking => view.is_blocking(),
                JobFilter::Fraud => view.job.eliminated_claim_count > 0,
                JobFilter::Status(status) => view.get_status() == status,
            }
    }
}

/// Returns the up to `count` of `keys` that a sort would put at `start`, in linear time.
fn sort_page<T: Ord>(keys: &mut [T], start: usize, count: usize) -> &[T] {
    let end = keys.len().min(start + count);
    if end < keys.len() {
        keys.select_nth_unstable(end);
    }
    if start < end {
        keys[..end].select_nth_unstable(start);
    }
    keys[start..end].sort_unstable();
    &keys[start..end]
}

/// Says what `job` waits for, or how it settled.
fn describe_job(job: &Job, snapshot: &BatchSnapshot) -> String {
    let (height, has_verifier) =
        (snapshot.records.height, !snapshot.get_batch().spec.verifiers.is_empty());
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
        (JobStatus::Aborted, ..) => job.describe_status(),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_page_is_that_of_a_whole_sort() {
        for (length, count) in [(0, 3), (1, 1), (100, 7), (100, 100), (101, 10)] {
            let keys = Vec::from_iter((0..length).map(|index| index * 37 % 101));
            let mut sorted = keys.clone();
            sorted.sort_unstable();
            let starts = (0..length.max(1)).step_by(count);
            let pages =
                starts.flat_map(|start| sort_page(&mut keys.clone(), start, count).to_vec());
            assert_eq!(Vec::from_iter(pages), sorted);
        }
    }
}
