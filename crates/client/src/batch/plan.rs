//! What a batch will cost and how long it will take, before anything is spent.

use super::{
    BatchError, BatchRequest, FundsEstimate, PlannedRequest, pricing::Pricing, validate_complete,
};
use crate::Client;
use gerdt_types::Backlog;
use gerdt_types::late_close::MAX_UNCONFIRMED_CLOSE_S;
use gerdt_types::tables::{OutstandingWork, UrgentWork};
use gerdt_types::{AccountId, Amount, BatchSpec, Hash, Height, JobSpec};
use serde::Serialize;
use std::fmt;

/// The blocks from submission to the first lease, and from a window's close to its proof.
const LATENCY_BLOCKS: u64 = 10;
/// The projection of the jobs that a submission would add.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct BatchPlan {
    pub height: Height,
    pub job_count: usize,
    /// The other jobs, if the batch exists. Its limits are then in escrow, so `funds` omits them.
    pub added_count: Option<u32>,
    pub machine_version: u32,
    pub rates: Vec<PlannedRate>,
    /// The declared time of all jobs on one core.
    pub work_s: f64,
    #[serde(flatten)]
    pub funds: FundsEstimate,
    pub executor_core_count: u64,
    /// Whether the executors that list no owners serve this one (S6).
    pub is_default_owner: bool,
    /// The time from submission to the last final payout, without disputes or later submissions.
    pub duration_s: f64,
    pub limited_by: Bottleneck,
    /// Present if no number of workers can make the batch final within a day.
    #[serde(skip)]
    pub late_close: Option<LateClose>,
}

/// An earliest close (C6) that is more than a day after the submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LateClose {
    pub close_s: u64,
    /// The parameter's value, unless the window of one job exceeds a day by itself.
    pub watch_cores: Option<u64>,
    /// The lowest cap that is below its program's declared rate.
    pub cap: Option<u64>,
}

impl fmt::Display for LateClose {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let day_count = self.close_s as f64 / 86_400.0;
        write!(formatter, "the batch cannot be final for {day_count:.1} days, because ")?;
        match self.watch_cores {
            Some(count) => write!(
                formatter,
                "its windows assume that the account's unsettled jobs are checked on watch_cores = \
                 {count} cores (validators change that with `gerdt rules propose --parameter \
                 watch_cores=N`)"
            )?,
            None => write!(
                formatter,
                "the steps and rate of its longest job give that job a window of over a day"
            )?,
        }
        self.cap.map_or(Ok(()), |cap| {
            write!(
                formatter,
                ", and the windows assume a cap of {:.2e} steps/s instead of the declared rate \
                 (validators change that with `gerdt rules propose --cap`)",
                cap as f64
            )
        })
    }
}

impl BatchPlan {
    /// Refuses a batch that cannot be final within a day. No later rule change shortens its windows.
    pub fn validate_close(&self) -> Result<(), BatchError> {
        self.late_close.map_or(Ok(()), |close| Err(BatchError::LateClose(close)))
    }
}

/// The speed of a program in steps per second (C9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct PlannedRate {
    pub program: Hash,
    /// Leases and fees assume it.
    pub rate: u64,
    /// Windows and bonds assume no higher rate.
    pub cap: u64,
}

/// What decides a batch's duration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    /// The chain parameter, over which the ledger spreads an owner's work (C6).
    WatchCores,
    VerifierCores,
    ExecutorCores,
    /// The window of the longest job.
    Window,
}

/// The windows of jobs that are admitted now (C6).
struct WindowProjection {
    /// The longest window of one job.
    window_blocks: u64,
    /// The latest of the jobs' earliest closes.
    close_blocks: u64,
    late_close: Option<LateClose>,
}

impl WindowProjection {
    fn new<'a>(
        pricing: &Pricing,
        jobs: impl Iterator<Item = &'a JobSpec> + Clone,
        mut backlog: Backlog,
    ) -> Self {
        let (parameters, mut window_blocks, mut close_blocks) = (&pricing.parameters, 0, 0);
        for job in jobs.clone() {
            let terms = pricing.compute_terms(job);

            let check_ms = parameters.compute_check_ms(job, pricing.get_rates(&job.program));
            let blocks = parameters.compute_close_blocks(
                &terms,
                check_ms,
                backlog.get_wait_ms(job.priority),
            );
            close_blocks = close_blocks.max(blocks);
            backlog.add_job(job.priority, check_ms as i64);
            window_blocks = window_blocks.max(terms.window_blocks);
        }
        let rates = list_planned_rates(pricing, jobs);
        let convert_to_s = |blocks: u64| blocks.saturating_mul(parameters.block_interval_ms) / 1000;
        let close_s = convert_to_s(window_blocks.max(close_blocks));
        let late_close = (close_s > MAX_UNCONFIRMED_CLOSE_S).then(|| LateClose {
            close_s,
            watch_cores: (convert_to_s(window_blocks) <= MAX_UNCONFIRMED_CLOSE_S)
                .then_some(parameters.watch_cores),
            cap: rates.iter().filter(|rate| rate.cap < rate.rate).map(|rate| rate.cap).min(),
        });
        Self { window_blocks, close_blocks, late_close }
    }
}

fn list_planned_rates<'a>(
    pricing: &Pricing,
    jobs: impl Iterator<Item = &'a JobSpec>,
) -> Vec<PlannedRate> {
    let default_rate = pricing.parameters.compute_default_rate();
    let mut programs = std::collections::BTreeSet::new();
    programs.extend(jobs.map(|job| job.program));
    Vec::from_iter(programs.into_iter().map(|program| {
        let rates = pricing.get_rates(&program);
        let [rate, cap] = [rates.declared, rates.cap].map(|rate| rate.unwrap_or(default_rate));
        PlannedRate { program, rate, cap }
    }))
}

impl Client {
    async fn fetch_backlog(
        &self,
        owner: AccountId,
    ) -> Result<crate::Verified<Backlog>, crate::ClientError> {
        let (total, urgent) = tokio::try_join!(
            self.get_row::<OutstandingWork>(&owner),
            self.get_row::<UrgentWork>(&owner)
        )?;
        let urgent_ms = urgent.value.unwrap_or(0);
        let value = Backlog { total_ms: total.value.unwrap_or(0), urgent_ms };
        Ok(crate::Verified { height: total.height, value })
    }

    /// Like [`BatchPlan::validate_close`], for the jobs that the existing batch of `request` lacks.
    /// They get the terms of their own admission, whatever the rules were at the first attempt.
    pub async fn validate_resumed_close(
        &self,
        account: AccountId,
        request: &BatchRequest,
    ) -> Result<(), BatchError> {
        let number = self.find_batch(account, &request.name).await?;
        let batch = self.fetch_batch(number).await?;
        if validate_complete(&batch).is_ok() {
            return Ok(());
        }
        // In this order, a job that a concurrent submission adds does not count twice.
        let backlog = self.fetch_backlog(account).await?.value;
        let is_added = self.fetch_added_flags(number, &request.jobs).await?;
        let pricing = self.fetch_batch_pricing(number).await?;

        let jobs = request.jobs.iter().zip(&is_added).filter(|row| !row.1).map(|row| row.0);
        let late_close = WindowProjection::new(&pricing, jobs, backlog).late_close;
        let Some(close) = late_close else { return Ok(()) };
        Err(BatchError::ResumedLateClose {
            close: Box::new(close),
            name: batch.spec.name,
            added_count: batch.added_count,
            job_count: batch.spec.job_count,
            total_limit: batch.spec.total_limit,
        })
    }

    /// Makes the checks of [`Client::validate_submission`] and projects the batch. It spends
    /// nothing, and returns `None` if the batch exists already.
    pub async fn plan_batch(
        &self,
        account: AccountId,
        request: &BatchRequest,
        upload: Option<&crate::UploadPlan>,
    ) -> Result<Option<BatchPlan>, BatchError> {
        Ok(self.plan_request(account, request, upload).await?.plan)
    }

    /// Like [`Client::plan_batch`]. [`Client::submit_planned_batch`] takes its result.
    pub async fn plan_request<'a>(
        &self,
        account: AccountId,
        request: &'a BatchRequest,
        upload: Option<&crate::UploadPlan>,
    ) -> Result<PlannedRequest<'a>, BatchError> {
        let machine_version = self.fetch_machine_version(request).await?;
        let spec = request.create_spec().map_err(BatchError::InvalidBatch)?;
        let estimate_funds = self.validate_accounts(account, request, &spec, upload);
        let plan = self.project_jobs(account, request, machine_version, estimate_funds).await?;
        Ok(PlannedRequest { request, spec, plan })
    }

    /// Projects the jobs that the existing batch of `request` lacks, after [`Client::plan_batch`]
    /// has returned `None`. Returns `None` if the batch is complete.
    pub async fn plan_missing_jobs(
        &self,
        account: AccountId,
        request: &BatchRequest,
    ) -> Result<Option<BatchPlan>, BatchError> {
        let number = self.find_batch(account, &request.name).await?;
        let batch = self.fetch_batch(number).await?;
        if validate_complete(&batch).is_ok() {
            return Ok(None);
        }
        let is_added = self.fetch_added_flags(number, &request.jobs).await?;
        let jobs = request.jobs.iter().zip(is_added).filter(|row| !row.1).map(|row| row.0.clone());
        let remainder = BatchRequest {
            jobs: jobs.collect(),
            verifiers: request.verifiers.clone(),
            rates: self.fetch_batch_pricing(number).await?.declared_rates,
            ..Default::default()
        };
        let spec = BatchSpec { total_limit: Amount::ZERO, ..batch.spec };
        let estimate_funds = async {
            Ok(Some(self.estimate_funds(account, &remainder, &request.jobs, &spec, None).await?))
        };
        let plan = self.project_jobs(account, &remainder, spec.machine_version, estimate_funds);
        let added_count = Some((request.jobs.len() - remainder.jobs.len()) as u32);
        Ok(plan.await?.map(|plan| BatchPlan { added_count, ..plan }))
    }

    /// Returns `None` if `estimate_funds` does.
    async fn project_jobs(
        &self,
        account: AccountId,
        request: &BatchRequest,
        machine_version: u32,
        estimate_funds: impl Future<Output = Result<Option<FundsEstimate>, BatchError>>,
    ) -> Result<Option<BatchPlan>, BatchError> {
        let fetch_capacities = async {
            Ok(tokio::try_join!(
                self.fetch_pricing(request.rates.clone()),
                self.fetch_backlog(account),
                self.scan_rows::<OutstandingWork>(&()),
                self.fetch_executor_capacity(account, &request.verifiers, machine_version),
                self.fetch_verifier_capacities(&request.verifiers, machine_version),
            )?)
        };
        let (funds, (pricing, outstanding, backlogs, executors, verifiers)) =
            tokio::try_join!(estimate_funds, fetch_capacities)?;
        let Some(funds) = funds else { return Ok(None) };

        let (parameters, jobs) = (&pricing.parameters, &request.jobs);

        let backlog = outstanding.value;
        let is_urgent = jobs.iter().all(|job| job.priority > 0);
        let earlier_ms = if is_urgent { backlog.urgent_ms } else { backlog.total_ms };
        let windows = WindowProjection::new(&pricing, jobs.iter(), backlog);
        let WindowProjection { window_blocks, close_blocks, late_close } = windows;
        let run_times_ms = jobs.iter().map(|job| pricing.compute_run_ms(job));
        let (work_ms, longest_ms) =
            (run_times_ms.clone().sum::<u64>(), run_times_ms.max().unwrap_or(0));
        // Owners share each worker equally (L3), so no other one gets more time than this one needs.
        let other_backlogs = backlogs.value.iter().filter(|(owner, _)| *owner != account);
        let own_ms = earlier_ms + work_ms;
        let other_ms: u64 = other_backlogs.map(|(_, backlog_ms)| own_ms.min(*backlog_ms)).sum();
        // Behind a backlog, a lease also waits for the worker's earlier ones (S2).
        let queue_ms = other_ms.min(parameters.compute_prefetch_ms());
        let compute_blocks = |core_count: u64| {
            let run_ms = (own_ms + other_ms).div_ceil(core_count).max(longest_ms) + queue_ms;
            parameters.base_window_blocks + run_ms.div_ceil(parameters.block_interval_ms)
        };
        let mut bounds =
            vec![(window_blocks, Bottleneck::Window), (close_blocks, Bottleneck::WatchCores)];
        let mut core_counts = vec![(executors.core_count, Bottleneck::ExecutorCores)];
        for verifier in verifiers {
            core_counts.push((verifier.core_count, Bottleneck::VerifierCores));
        }
        core_counts.retain(|&(count, _)| count > 0);
        bounds.extend(core_counts.into_iter().map(|(count, name)| (compute_blocks(count), name)));
        let (blocks, limited_by) = bounds.into_iter().max().expect("the window is a bound");

        Ok(Some(BatchPlan {
            height: outstanding.height,
            job_count: jobs.len(),
            added_count: None,
            machine_version,
            rates: list_planned_rates(&pricing, jobs.iter()),
            work_s: work_ms as f64 / 1e3,
            funds,
            executor_core_count: executors.core_count,
            is_default_owner: executors.is_default_owner,
            duration_s: (blocks + LATENCY_BLOCKS) as f64 * parameters.block_interval_ms as f64
                / 1e3,
            limited_by,
            late_close,
        }))
    }
}
