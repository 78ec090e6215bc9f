//! The funds that a submission needs (B2-B5).
//!
//! Only the limits are escrowed at once. Each `AddJobs` transaction pays its own fees.

use super::order::{list_missing_ranges, plan_index_ranges};
use super::{BatchError, BatchRequest, pricing::Pricing};
use crate::program::{CHUNK_BYTES, ENVELOPE_BYTES};
use crate::{Client, ClientError, EventDeclaration, Signer, UploadPlan, pacing::FEE_DECAY_BLOCKS};

use gerdt_types::data::{DataEncoding, MAX_REGISTERED_COUNT};
use gerdt_types::tables::{Accounts, Programs};
use gerdt_types::{
    Account, AccountId, Action, Amount, BatchEvent, BatchNumber, BatchSpec, JobList, JobSpec,
    LogChange, PaymentAction, PaymentEntry, Refusal, compute_upload_work_bytes, get_encoded_length,
    hash_program, limits::MAX_FEE_MULTIPLIER,
};
use gerdt_types::{MAX_CHUNK_KEY_COUNT, MAX_CHUNK_PAYMENT_COUNT, MAX_RUN_FILE_COUNT};
use gerdt_types::{PAID_KEY_WORK_BYTES, PaidKey, PaymentRun, RunFile, RunPayment};

/// A run indexes each job's id and content, and the latter in a second spelling if that differs.
const JOB_KEY_COUNT: usize = 2;
const MAX_JOB_KEY_COUNT: usize = 3;
/// A validator that lags can repeat the refusal of a late close, or hide its cause.
const MAX_LATE_REFUSAL_COUNT: u32 = 8;

/// The balance that a submission needs, and the balance that the account has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct FundsEstimate {
    pub total_limit: Amount,
    /// Execution, data and transaction fees, at the minimum fee.
    pub total_fees: Amount,
    /// The fees of one run that pays every job of the batch, at the minimum fee.
    pub export_fees: Amount,
    /// A bound on the sum of those two, with transaction fees at their cap.
    pub max_fees: Amount,
    /// The largest bond, and the sum of those that executors post for the jobs.
    pub max_bond: Amount,
    pub total_bond: Amount,
    /// With transaction fees at their minimum.
    pub min_required: Amount,
    /// With transaction fees at their cap.
    pub max_required: Amount,

    pub available: Amount,
}

/// Costs in minor units. They saturate.
#[derive(Default)]
struct Costs {
    fixed: u64,
    transaction_sizes: Vec<usize>,
}

impl Costs {
    /// Returns the costs of adding those of `jobs` that are not `is_added`.
    fn for_missing_jobs(
        pricing: &Pricing,
        jobs: &[JobSpec],
        is_added: &[bool],
        verifier_count: usize,
    ) -> Self {
        let mut costs = Self::default();
        // An external signer has fewer transactions, which cost no more.
        let ranges = plan_index_ranges(jobs, &pricing.genesis_parameters, false).into_iter();
        for range in ranges.flat_map(|range| list_missing_ranges(range, is_added)) {
            let jobs = &jobs[range];
            costs.transaction_sizes.push(get_encoded_length(&JobList(jobs)));
            for job in jobs {
                costs.add_fixed(pricing.compute_job_fees(job, verifier_count));
            }
        }
        costs
    }

    /// Returns the usual costs of a run that pays all of `jobs`, or with `is_bound` the highest.
    fn for_export(pricing: &Pricing, jobs: &[JobSpec], is_bound: bool) -> Self {
        let (mut costs, job_count) = (Self::default(), jobs.len());
        let key_count = job_count * if is_bound { MAX_JOB_KEY_COUNT } else { JOB_KEY_COUNT };
        // Many keys usually share one row of the index.
        let (file_count, row_count) =
            if is_bound { (job_count.min(MAX_RUN_FILE_COUNT), key_count) } else { (1, 0) };
        let policy_count = jobs.iter().filter(|job| job.policy.is_some()).count();
        let chunk_count = (job_count.div_ceil(MAX_CHUNK_PAYMENT_COUNT))
            .max(key_count.div_ceil(MAX_CHUNK_KEY_COUNT))
            .max(1);
        let run_bytes = job_count * size_of::<RunPayment>()
            + key_count * size_of::<PaidKey>()
            + policy_count * size_of::<(PaidKey, u32, Amount)>();
        let header_bytes = size_of::<PaymentRun>() + file_count * size_of::<RunFile>();
        // A barrier precedes the run, and another follows local executions.
        costs.transaction_sizes = vec![run_bytes.div_ceil(chunk_count); chunk_count];
        costs.transaction_sizes.extend([0, 0, header_bytes]);
        let work_bytes = PAID_KEY_WORK_BYTES * (row_count + policy_count) as u64;
        costs.add_fixed(pricing.parameters.compute_work_fee(work_bytes));
        costs
    }

    fn add_fixed(&mut self, amount: Amount) {
        self.fixed = self.fixed.saturating_add(amount.0);
    }

    fn add_upload(&mut self, upload: &UploadPlan, pricing: &Pricing) {
        let sizes = upload.list_unregistered_sizes();
        sizes.iter().for_each(|&size| self.add_fixed(pricing.parameters.compute_data_fee(size)));
        // The index has a transaction of its own.
        for group in sizes.chunks(MAX_REGISTERED_COUNT).chain(sizes.get(..1)) {
            self.transaction_sizes.push(group.len() * size_of::<DataEncoding>());
        }
    }

    /// Returns the total if transactions cost `fee_multiplier` times the minimum fee.
    fn compute_total(&self, pricing: &Pricing, fee_multiplier: u64) -> Amount {
        let fee_per_kib = pricing.parameters.min_fee_per_kib.0.saturating_mul(fee_multiplier);
        let compute_fee = |size: &usize| {
            fee_per_kib.saturating_mul((size + ENVELOPE_BYTES) as u64).div_ceil(1024)
        };
        Amount(self.transaction_sizes.iter().map(compute_fee).fold(self.fixed, u64::saturating_add))
    }
}

impl Client {
    /// Checks that `account` can pay for all of `upload`, and returns its fees.
    pub async fn validate_upload_funds(
        &self,
        account: AccountId,
        upload: &UploadPlan,
    ) -> Result<Amount, BatchError> {
        let (pricing, mut costs) =
            (self.fetch_pricing(Default::default()).await?, Costs::default());
        costs.add_upload(upload, &pricing);
        let (required, available) =
            (costs.compute_total(&pricing, 1), self.fetch_account(account).await?.balance);
        if available < required {
            return Err(BatchError::InsufficientFunds { required, available });
        }
        Ok(required)
    }

    /// Sums the limits and every fee of a new batch, with its missing programs and data file.
    /// `exported_jobs` also has the jobs that an earlier submission has added.
    pub(super) async fn estimate_funds(
        &self,
        account: AccountId,
        BatchRequest { jobs, programs, rates, event, .. }: &BatchRequest,
        exported_jobs: &[JobSpec],
        spec: &BatchSpec,
        upload: Option<&UploadPlan>,
    ) -> Result<FundsEstimate, ClientError> {
        let pricing = self.fetch_pricing(rates.clone()).await?;
        let mut costs =
            Costs::for_missing_jobs(&pricing, jobs, &vec![false; jobs.len()], spec.verifiers.len());
        costs.transaction_sizes.push(get_encoded_length(&(spec, rates)));
        if let Some(declaration) = event {
            let event = match declaration {
                EventDeclaration::Event(name) => BatchEvent::Named(name.clone()),
                EventDeclaration::RetryOf(_) | EventDeclaration::Corrects(_) => {
                    BatchEvent::RetryOf(0)
                }
            };
            let change = LogChange::Append(PaymentEntry::Declaration {
                event,
                distinct_batches: Vec::new(),
            });
            let action = Action::from(PaymentAction { batch: 0, previous_sequence: 0, change });
            costs.transaction_sizes.push(get_encoded_length(&action));
        }
        let bonds = jobs.iter().map(|job| pricing.compute_terms(job).bond);
        let max_bond = bonds.clone().max().unwrap_or_default();
        let total_bond = Amount(bonds.map(|bond| bond.0).fold(0, u64::saturating_add));

        let hashes = Vec::from_iter(programs.iter().map(|elf| hash_program(elf)));
        let (Account { balance: available, .. }, records) =
            tokio::try_join!(self.fetch_account(account), self.get_rows::<Programs>(&hashes))?;
        for (elf, record) in programs.iter().zip(records.value) {
            let chunk_count = elf.len().div_ceil(CHUNK_BYTES) as u32;
            for (chunk_index, chunk) in
                (0..).zip(elf.chunks(CHUNK_BYTES)).filter(|_| record.is_none())
            {
                let work_bytes = compute_upload_work_bytes(chunk_index, chunk_count, chunk.len());
                costs.add_fixed(pricing.parameters.compute_work_fee(work_bytes));
                costs.transaction_sizes.push(chunk.len());
            }
        }
        upload.inspect(|upload| costs.add_upload(upload, &pricing));
        let total_fees = costs.compute_total(&pricing, 1);
        let [export, max_export] =
            [false, true].map(|is_bound| Costs::for_export(&pricing, exported_jobs, is_bound));
        let [max_fees, max_export_fees] =
            [&costs, &max_export].map(|costs| costs.compute_total(&pricing, MAX_FEE_MULTIPLIER).0);
        costs.add_fixed(spec.total_limit);

        Ok(FundsEstimate {
            total_limit: spec.total_limit,
            total_fees,
            export_fees: export.compute_total(&pricing, 1),
            max_fees: Amount(max_fees.saturating_add(max_export_fees)),
            max_bond,
            total_bond,
            min_required: costs.compute_total(&pricing, 1),
            max_required: costs.compute_total(&pricing, MAX_FEE_MULTIPLIER),
            available,
        })
    }

    pub(super) async fn fetch_account(&self, account: AccountId) -> Result<Account, ClientError> {
        Ok(self.get_row::<Accounts>(&account).await?.value.unwrap_or_default())
    }

    /// Adds the missing `jobs` to `batch`. It waits out a shortage that ends by itself: a fee above
    /// the minimum, or bonds that return when their jobs settle.
    pub(super) async fn add_jobs_as_funds_allow(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        request: &BatchRequest,
        allows_late_close: bool,
        on_progress: &mut impl FnMut(u32),
    ) -> Result<(), BatchError> {
        let jobs = &request.jobs;
        // The number of added jobs, and the height since which it has not changed.
        let mut stall = None;
        let mut late_refusal_count = 0;
        loop {
            if !allows_late_close {
                self.validate_resumed_close(signer.get_account(), request).await?;
            }
            let refused_amount = match self.add_missing_jobs(signer, batch, jobs, on_progress).await
            {
                Err(BatchError::Write(error)) => match error.get_refusal() {
                    Some(&Refusal::InsufficientFunds { required, .. }) => required,
                    Some(Refusal::LateClose(_)) if late_refusal_count < MAX_LATE_REFUSAL_COUNT => {
                        late_refusal_count += 1;
                        if allows_late_close {
                            self.submit_action(signer, Action::AllowLateClose { batch }).await?;
                        }
                        tokio::time::sleep(super::RETRY_DELAY).await;
                        continue;
                    }
                    _ => return Err(error.into()),
                },
                result => return result,
            };
            let is_added = self.fetch_added_flags(batch, jobs).await?;
            let Account { balance, bonded, .. } = self.fetch_account(signer.get_account()).await?;
            let added_count = is_added.iter().filter(|&&is_added| is_added).count() as u32;
            // A chunk that was included between the two reads would be charged twice.
            let record = self.fetch_batch(batch).await?;
            if record.added_count != added_count {
                self.validate_not_withdrawn(batch).await?;
                continue;
            }
            let pricing = self.fetch_batch_pricing(batch).await?;
            let costs =
                Costs::for_missing_jobs(&pricing, jobs, &is_added, record.spec.verifiers.len());
            let required = costs.compute_total(&pricing, 1);
            // The refusal is unproven.
            let refused_amount =
                refused_amount.min(costs.compute_total(&pricing, MAX_FEE_MULTIPLIER));
            stall.take_if(|(count, _)| *count != added_count);
            let (_, start_height) = *stall.get_or_insert((added_count, self.get_height()));
            if balance + bonded < required
                || self.get_height() > start_height + compute_max_wait_blocks(&pricing, jobs)
            {
                return Err(BatchError::FundsExhausted {
                    added_count,
                    job_count: jobs.len() as u32,
                    required: required.max(refused_amount),
                    available: balance,
                });
            }
            tracing::warn!(
                "waiting for bonds to return or fees to fall: the next jobs need {refused_amount}, \
                 the balance is {balance}, and {bonded} is bonded"
            );
            tokio::time::sleep(super::RETRY_DELAY).await;
        }
    }
}

/// Returns the blocks within which fees fall and a bond returns, even if its job is disputed (P2).
fn compute_max_wait_blocks(pricing: &Pricing, jobs: &[JobSpec]) -> u64 {
    let durations = jobs.iter().map(|job| {
        let terms = pricing.compute_terms(job);
        terms.window_blocks + terms.game_blocks + terms.replay_blocks
    });
    FEE_DECAY_BLOCKS + durations.max().unwrap_or(0)
}
