//! Batch submission. Each step starts from the ledger's state, so an interrupted submission resumes.

use super::cached_ranges::list_batch_ranges;
use super::order::{list_missing_ranges, plan_index_ranges};
use super::{BatchError, BatchPlan, FundsEstimate, validate_complete};
use crate::{Client, EventDeclaration, Signer};
use futures::future::try_join_all;
use gerdt_types::tables::RetiredCommitments;
use gerdt_types::{
    AccountId, Action, Amount, Batch, BatchNumber, BatchSpec, Hash, Height, JobSpec, hash_job_name,
    hash_jobs,
    limits::{MAX_BATCH_JOB_COUNT, MAX_STEP_LIMIT, MAX_VERIFIER_COUNT},
    tables::{JobNames, Programs, SubmitterAuthorizations},
    validate_csv_name, validate_name, validate_range,
};
use gerdt_vm::MACHINE_VERSION;
use gerdt_vm::MachineVersion;
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::OnceLock,
};

const CREATED_BATCH: &str = "a batch with this id, perhaps without all of its jobs,";
/// A running watcher that is suspended (S4), or has just been upgraded, registers again within this many polls.
const WATCHER_POLL_COUNT: usize = 8;
const WATCHER_POLL_BLOCKS: u32 = 4;

/// A batch to submit.
#[derive(Clone, Debug, Default)]
pub struct BatchRequest {
    pub name: String,
    pub jobs: Vec<JobSpec>,
    /// The models that the jobs name: ELF files, with their owner's declarations if any. Those already on the ledger may be omitted.
    pub programs: Vec<Vec<u8>>,
    /// The accounts that check every job (C6). With none, only a replay verifies a job.
    pub verifiers: Vec<AccountId>,
    /// By program, in steps per second (C9). A program without one has the chain's default rate.
    pub rates: BTreeMap<Hash, u64>,
    /// Needed if the account has paid jobs with the same ids.
    pub event: Option<EventDeclaration>,
}

/// A request that has passed the checks of [`Client::plan_request`].
pub struct PlannedRequest<'a> {
    pub(super) request: &'a BatchRequest,
    pub(super) spec: BatchSpec,
    /// Absent if the batch exists already.
    pub plan: Option<BatchPlan>,
}

/// What the checks before a submission have found.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    /// The batch does not exist, and may be created.
    New,
    /// It exists, and is that of the request.
    Checked,
    /// A batch with its name exists.
    Unchecked,
}

/// A batch whose jobs are all in final blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SubmittedBatch {
    pub batch_id: String,
    pub number: BatchNumber,
    pub job_count: u32,
    pub total_limit: Amount,
    /// A height at which the batch is complete.
    pub height: Height,
    pub machine_version: u32,
}

impl BatchRequest {
    /// Validates the request and returns what identifies it on the ledger.
    pub(super) fn create_spec(&self) -> Result<BatchSpec, String> {
        let job_count = self.jobs.len();
        if !(1..=MAX_BATCH_JOB_COUNT as usize).contains(&job_count) {
            return Err(format!("it has {job_count} jobs, expected 1 to {MAX_BATCH_JOB_COUNT}"));
        }
        let find_repeated_job = || {
            let mut names = hashbrown::HashSet::with_capacity(job_count);
            self.jobs.iter().find(|job| !names.insert(&job.name))
        };
        let (repeated_job, jobs_digest) = rayon::join(find_repeated_job, || hash_jobs(&self.jobs));
        if let Some(job) = repeated_job {
            return Err(format!("job {:?} occurs twice", job.name));
        }
        validate_name("batch id", &self.name)
            .and(validate_csv_name(&self.name))
            .map_err(|error| error.to_string())?;
        self.event.iter().try_for_each(EventDeclaration::validate_name)?;
        for job in &self.jobs {
            job.validate()
                .and(job.validate_csv_names())
                .map_err(|error| format!("job {:?}: {error}", job.name))?;
        }
        for &rate in self.rates.values() {
            validate_range("the rate", rate, 1..=MAX_STEP_LIMIT)
                .map_err(|error| error.to_string())?;
        }
        let total_limit = (self.jobs.iter())
            .try_fold(Amount::ZERO, |total, job| total.checked_add(job.limit))
            .ok_or_else(|| format!("the sum of its limits exceeds {}", Amount(u64::MAX)))?;
        let mut verifiers = self.verifiers.clone();
        verifiers.sort();
        verifiers.dedup();
        validate_range("the verifier count", verifiers.len() as u64, 0..=MAX_VERIFIER_COUNT as u64)
            .map_err(|error| error.to_string())?;
        Ok(BatchSpec {
            name: self.name.clone(),
            // `create_batch` raises it to the version of the programs.
            machine_version: MachineVersion::V1 as u32,
            job_count: job_count as u32,
            total_limit,
            jobs_digest,
            verifiers,
        })
    }

    /// Returns the distinct programs of the jobs.
    pub(super) fn list_program_hashes(&self) -> Vec<Hash> {
        let groups = self.jobs.chunk_by(|left, right| left.program == right.program);
        Vec::from_iter(BTreeSet::from_iter(groups.map(|jobs| jobs[0].program)))
    }
}

impl Client {
    /// Submits a batch and returns once all of it is in final blocks.
    ///
    /// The call may be interrupted, repeated or run concurrently: each job is added once. It
    /// reports the number of jobs on the ledger to `on_progress`.
    pub async fn submit_batch(
        &self,
        signer: &Signer,
        request: &BatchRequest,
        on_progress: impl FnMut(u32),
    ) -> Result<SubmittedBatch, BatchError> {
        self.submit_checked_batch(signer, request, true, on_progress).await
    }

    /// Like [`Client::submit_batch`]. Unless `allows_late_close`, it calls
    /// [`Client::validate_resumed_close`] before each attempt to add the missing jobs.
    pub async fn submit_checked_batch(
        &self,
        signer: &Signer,
        request: &BatchRequest,
        allows_late_close: bool,
        on_progress: impl FnMut(u32),
    ) -> Result<SubmittedBatch, BatchError> {
        let spec = request.create_spec().map_err(BatchError::InvalidBatch)?;
        let (client, account) = (self.with_submission_cache(signer, request), signer.get_account());
        let verdict = match client.find_batch(account, &spec.name).await {
            Err(BatchError::UnknownBatch { .. }) => {
                let estimate = client.validate_accounts(account, request, &spec, None).await?;
                if estimate.is_some() { Verdict::New } else { Verdict::Checked }
            }
            number => number.map(|_| Verdict::Unchecked)?,
        };
        client.save_batch(signer, request, spec, verdict, allows_late_close, on_progress).await
    }

    /// Like [`Client::submit_checked_batch`], without the checks that the signer's account has just passed.
    pub async fn submit_planned_batch(
        &self,
        signer: &Signer,
        PlannedRequest { request, spec, plan }: PlannedRequest<'_>,
        allows_late_close: bool,
        on_progress: impl FnMut(u32),
    ) -> Result<SubmittedBatch, BatchError> {
        let client = self.with_submission_cache(signer, request);
        let verdict = if plan.is_some() { Verdict::New } else { Verdict::Checked };
        client.save_batch(signer, request, spec, verdict, allows_late_close, on_progress).await
    }

    /// Creates and completes the batch. Every check precedes it, because a batch that cannot be completed
    /// would keep its escrow.
    async fn save_batch(
        &self,
        signer: &Signer,
        request: &BatchRequest,
        spec: BatchSpec,
        verdict: Verdict,
        allows_late_close: bool,
        on_progress: impl FnMut(u32),
    ) -> Result<SubmittedBatch, BatchError> {
        let number = match verdict {
            Verdict::New => self.create_batch(signer, request, &spec).await?,
            _ => self.find_batch(signer.get_account(), &spec.name).await?,
        };
        let client = self.with_read_cache(list_batch_ranges(signer.get_account(), number));
        let completion = async {
            let batch = client.fetch_batch(number).await?;
            // A concurrent command may have created or withdrawn it since the checks.
            if verdict != Verdict::Checked || batch.termination.is_some() {
                client.validate_existing_batch(number, &batch, &spec).await?;
            }
            client
                .complete_batch(signer, number, request, batch, allows_late_close, on_progress)
                .await
        };
        completion.await.map_err(|error| error.with_saved_write(CREATED_BATCH))
    }

    /// Adds the event and the jobs of `request` that its existing `batch` lacks.
    async fn complete_batch(
        &self,
        signer: &Signer,
        number: BatchNumber,
        request: &BatchRequest,
        batch: Batch,
        allows_late_close: bool,
        mut on_progress: impl FnMut(u32),
    ) -> Result<SubmittedBatch, BatchError> {
        self.declare_submitted_event(signer, number, request).await?;
        if validate_complete(&batch).is_err() {
            let result = self
                .add_jobs_as_funds_allow(
                    signer,
                    number,
                    request,
                    allows_late_close,
                    &mut on_progress,
                )
                .await;
            // A concurrent cancellation fails the above, but an abort does not.
            if result.is_ok() && self.fetch_batch(number).await?.termination.is_some() {
                self.validate_not_withdrawn(number).await?;
            } else if matches!(&result, Err(BatchError::Write(error)) if error.get_refusal().is_some())
                && let Err(error @ BatchError::Withdrawn { .. }) =
                    self.validate_not_withdrawn(number).await
            {
                return Err(error);
            }
            result?;
        }
        let BatchSpec { name: batch_id, job_count, total_limit, machine_version, .. } = batch.spec;
        on_progress(job_count);
        let height = self.get_height();
        Ok(SubmittedBatch { batch_id, number, job_count, total_limit, height, machine_version })
    }

    /// Checks `request`, its verifiers and the funds of `account`, and spends nothing. Call it before
    /// the `upload`, whose fee it includes. Returns `None` if the batch exists already.
    pub async fn validate_submission(
        &self,
        account: AccountId,
        request: &BatchRequest,
        upload: Option<&crate::UploadPlan>,
    ) -> Result<Option<FundsEstimate>, BatchError> {
        let spec = request.create_spec().map_err(BatchError::InvalidBatch)?;
        self.validate_accounts(account, request, &spec, upload).await
    }

    pub(super) async fn validate_accounts(
        &self,
        account: AccountId,
        request: &BatchRequest,
        spec: &BatchSpec,
        upload: Option<&crate::UploadPlan>,
    ) -> Result<Option<FundsEstimate>, BatchError> {
        (self.get_genesis().validate_minor_unit())
            .map_err(|error| BatchError::InvalidBatch(error.to_string()))?;
        let accepted_estimate = OnceLock::new();
        let machine_version = self.fetch_machine_version(request).await?;
        let validate_state = || async {
            let consents = Vec::from_iter(spec.verifiers.iter().map(|&id| (id, account)));
            let (capacities, consents, estimate) = tokio::try_join!(
                self.fetch_verifier_capacities(&spec.verifiers, machine_version),
                self.get_rows::<SubmitterAuthorizations>(&consents),
                self.estimate_funds(account, request, &request.jobs, spec, upload)
            )?;
            if !spec.verifiers.is_empty() {
                self.fetch_pricing(request.rates.clone())
                    .await?
                    .validate_replay_shares(&request.jobs)?;
            }
            let verifiers = spec.verifiers.iter().copied().zip(capacities.iter());
            for ((verifier, capacity), consent) in verifiers.zip(consents.value) {
                capacity.validate_watchers(verifier, machine_version)?;
                if verifier != account && consent.is_none() {
                    return Err(BatchError::UnauthorizedSubmitter { verifier, submitter: account });
                }
            }
            let FundsEstimate { min_required: required, available, .. } = estimate;
            if available < required {
                return Err(BatchError::InsufficientFunds { required, available });
            }
            accepted_estimate.get_or_init(|| estimate);
            Ok(())
        };
        let mut verdict = self.validate_with_refresh(validate_state).await;
        for _ in 0..WATCHER_POLL_COUNT {
            if matches!(
                verdict,
                Err(BatchError::SuspendedWatchers(_) | BatchError::OutdatedWatchers { .. })
            ) {
                tokio::time::sleep(self.get_block_interval() * WATCHER_POLL_BLOCKS).await;
                verdict = self.validate_with_refresh(validate_state).await;
            }
        }
        // An interrupted or concurrent submission may have escrowed the limits just now.
        match self.find_batch(account, &spec.name).await {
            Err(BatchError::UnknownBatch { .. }) => {
                verdict?;
                self.validate_submitted_event(account, request).await?;
                Ok(accepted_estimate.into_inner())
            }
            number => {
                let number = number?;
                self.validate_existing_batch(number, &self.fetch_batch(number).await?, spec)
                    .await?;
                self.plan_submitted_event(account, number, request).await?;
                Ok(None)
            }
        }
    }

    /// Checks that `batch` is that of `spec`, and that all of its jobs can still run.
    async fn validate_existing_batch(
        &self,
        number: BatchNumber,
        batch: &Batch,
        spec: &BatchSpec,
    ) -> Result<(), BatchError> {
        // A cancellation reduces `job_count` to `added_count`, which can be 0.
        if batch.added_count > 0 || batch.spec.job_count == 0 {
            self.validate_not_withdrawn(number).await?;
        }
        validate_same_spec(batch, spec)
    }

    /// Checks that the existing batch of `request` has declared no other rate. Call it only for
    /// rates that the owner has stated, because measured ones differ between attempts.
    pub async fn validate_saved_rates(
        &self,
        owner: AccountId,
        request: &BatchRequest,
    ) -> Result<(), BatchError> {
        let number = self.find_batch(owner, &request.name).await?;
        let (batch, pricing) =
            (self.fetch_batch(number).await?, self.fetch_batch_pricing(number).await?);
        // A batch without a declared rate has the default one, which binds only its missing jobs.
        let default_rate =
            validate_complete(&batch).is_err().then(|| pricing.parameters.compute_default_rate());
        for (program, &requested) in &request.rates {
            let saved = pricing.get_rates(program).declared.or(default_rate);
            if let Some(saved) = saved.filter(|&saved| saved != requested) {
                let name = request.name.clone();
                return Err(BatchError::OptionConflict { name, option: "rate", saved, requested });
            }
        }
        Ok(())
    }

    async fn create_batch(
        &self,
        signer: &Signer,
        request: &BatchRequest,
        spec: &BatchSpec,
    ) -> Result<BatchNumber, BatchError> {
        try_join_all(request.programs.iter().map(|elf| self.upload_program(signer, elf))).await?;
        let version = self.validate_jobs(request).await?;
        let new_spec = BatchSpec { machine_version: version, ..spec.clone() };
        let action = match !request.rates.is_empty() {
            true => Action::CreateRatedBatch { spec: new_spec, rates: request.rates.clone() },
            false => Action::CreateBatch(new_spec),
        };
        let outcome = self.submit_action(signer, action).await;
        // A concurrent submission may have created the batch first.
        let number = self.find_batch(signer.get_account(), &spec.name).await;
        number.map_err(|error| {
            outcome.map_or_else(BatchError::Write, |_| error.with_saved_write(CREATED_BATCH))
        })
    }

    /// Returns the machine version of the stored programs of `request`.
    async fn validate_jobs(&self, request: &BatchRequest) -> Result<u32, BatchError> {
        let mut version = MachineVersion::V1;
        let (jobs, programs) = (&request.jobs, request.list_program_hashes());
        let records = self.get_rows::<Programs>(&programs).await?.value;
        let latest_keys =
            Vec::from_iter(programs.iter().map(|&program| (program, MACHINE_VERSION)));
        let latest_commitments = self.get_rows::<RetiredCommitments>(&latest_keys).await?.value;
        // Before protocol version 7, and for a few blocks after it, a program has only that of machine 4.
        let mut max_version = MachineVersion::LATEST;
        for ((program, record), latest) in programs.into_iter().zip(records).zip(latest_commitments)
        {
            let record = record.ok_or(BatchError::UnknownProgram(program))?;
            let commitment = latest.unwrap_or(record.commitment);
            version = version.max(commitment.get_machine_version());
            if commitment.get_machine_version() == MachineVersion::V4 {
                max_version = MachineVersion::V4;
            }
            for job in jobs.iter().filter(|job| job.program == program) {
                job.to_machine_config().validate_limits(&commitment).map_err(|error| {
                    BatchError::InvalidBatch(format!("job {:?}: {error}", job.name))
                })?;
            }
        }
        Ok(version.min(max_version) as u32)
    }

    /// Returns, for each job index of `batch`, whether the ledger has that job.
    pub(super) async fn fetch_added_flags(
        &self,
        batch: BatchNumber,
        jobs: &[JobSpec],
    ) -> Result<Vec<bool>, BatchError> {
        let mut is_added = vec![false; jobs.len()];
        if self.fetch_batch(batch).await?.added_count == 0 {
            return Ok(is_added);
        }
        // The smallest rows that list a batch's indexes.
        for ((_, name_hash), index) in self.scan_rows::<JobNames>(&batch).await?.value {
            // The ledger will refuse a job whose index another one has taken.
            is_added[index as usize] = name_hash == hash_job_name(&jobs[index as usize].name);
        }
        Ok(is_added)
    }

    pub(super) async fn add_missing_jobs(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        jobs: &[JobSpec],
        on_progress: &mut impl FnMut(u32),
    ) -> Result<(), BatchError> {
        let is_added = self.fetch_added_flags(batch, jobs).await?;
        let ranges =
            plan_index_ranges(jobs, &self.get_genesis().parameters, signer.external.is_some());
        let (actions, job_counts): (Vec<_>, Vec<_>) = (ranges.into_iter())
            .flat_map(|range| list_missing_ranges(range, &is_added))
            .map(|range| {
                let (first_index, job_count) = (range.start as u32, range.len());
                (Action::AddJobs { batch, first_index, jobs: jobs[range].to_vec() }, job_count)
            })
            .unzip();
        let mut added_count = jobs.len() - job_counts.iter().sum::<usize>();
        let record_chunk = |index: usize| {
            added_count += job_counts[index];
            on_progress(added_count as u32);
        };
        self.submit_chunks(signer, actions, record_chunk).await?;
        validate_complete(&self.fetch_batch(batch).await?)
    }
}

fn validate_same_spec(batch: &Batch, spec: &BatchSpec) -> Result<(), BatchError> {
    // The first submission has chosen the machine version.
    if batch.spec == (BatchSpec { machine_version: batch.spec.machine_version, ..spec.clone() }) {
        return Ok(());
    }
    let field = if batch.spec.verifiers == spec.verifiers { "jobs" } else { "verifiers" };
    Err(BatchError::Conflict { name: spec.name.clone(), field })
}
