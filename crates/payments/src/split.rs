//! The files of a run: one or more for each payer, within the limits of the bank.

use crate::{EventHistory, PaymentExport, RecordedRun, UnitConversion};
use gerdt_types::{AccountDigests, Amount, MAX_RUN_FILE_COUNT, RunFile, RunPayment};
use serde::Serialize;
use std::{fmt, num::NonZeroU32};

/// What a bank accepts in one file. `max_total` has the unit of the file's amounts.
#[derive(Clone, Copy, Debug, Default)]
pub struct FileLimits {
    pub max_payment_count: Option<NonZeroU32>,
    pub max_total: Option<Amount>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SplitError {
    #[error(
        "job {job_id:?} pays {amount}, above the maximum total of a file; hold it, and export it in a \
         run of its own"
    )]
    LargePayment { job_id: String, amount: String },
    #[error("the run needs {0} files, but can have at most {MAX_RUN_FILE_COUNT}; raise the limits")]
    TooManyFiles(usize),
    #[error(
        "the run has {0} payers, but at most {MAX_RUN_FILE_COUNT} files, one for each; hold the jobs of \
         some payers, and release them for a further run"
    )]
    TooManyPayers(usize),
}

impl EventHistory {
    /// Orders the result of [`Self::plan_run`] by payer, and returns at least one file, without accounts.
    pub fn split_run(
        &self,
        payments: &mut [RunPayment],
        limits: FileLimits,
        conversion: &UnitConversion,
    ) -> Result<Vec<RunFile>, SplitError> {
        let get_job = |payment: &RunPayment| {
            self.get_batch().find_job(payment.job_index).expect("a planned payment has a job")
        };
        payments.sort_by_cached_key(|payment| get_job(payment).payer.as_deref());
        let payer_count =
            payments.chunk_by(|left, right| get_job(left).payer == get_job(right).payer).count();
        if payer_count > MAX_RUN_FILE_COUNT {
            return Err(SplitError::TooManyPayers(payer_count));
        }
        let max_count = limits.max_payment_count.map_or(u32::MAX, NonZeroU32::get);
        let max_total = limits.max_total.unwrap_or(Amount(u64::MAX));
        let (mut counts, mut payer, mut total) = (vec![0], None, Amount::ZERO);
        for payment in payments {
            let job = get_job(payment);
            let amount = conversion.convert_amount(job, payment.amount);
            if amount > max_total {
                let amount = conversion.format.run_scoped(|| amount.to_string());
                return Err(SplitError::LargePayment { job_id: job.job_id.clone(), amount });
            }
            let has_other_payer = payer.replace(&job.payer).is_some_and(|row| *row != job.payer);
            if has_other_payer || counts.last() == Some(&max_count) || amount > max_total - total {
                counts.push(0);
                total = Amount::ZERO;
            }
            *counts.last_mut().expect("there is a first file") += 1;
            total += amount;
        }
        if counts.len() > MAX_RUN_FILE_COUNT {
            return Err(SplitError::TooManyFiles(counts.len()));
        }
        let accounts = AccountDigests::default();
        Ok(counts.into_iter().map(|payment_count| RunFile { payment_count, accounts }).collect())
    }

    /// Returns the content of each file of `run`, which is recorded or planned for this batch.
    pub fn create_exports(
        &self,
        run: &RecordedRun,
        conversion: &UnitConversion,
    ) -> Vec<PaymentExport> {
        let mut whole =
            self.create_export(&run.header.name, run.header.timestamp_s, &run.payments, conversion);
        let mut rows = std::mem::take(&mut whole.payments).into_iter();
        // A file omits a payment that rounds to zero.
        let is_listed = |payment: &&RunPayment| {
            let job = self.get_batch().find_job(payment.job_index);
            job.is_some_and(|job| conversion.convert_amount(job, payment.amount) > Amount::ZERO)
        };
        let files = run.list_files(self.chain_id, self.number).into_iter();
        let exports = files.map(|(message_id, range)| {
            let row_count = run.payments[range].iter().filter(is_listed).count();
            PaymentExport {
                message_id,
                payments: rows.by_ref().take(row_count).collect(),
                ..whole.clone()
            }
        });
        exports.collect()
    }
}

impl PaymentExport {
    /// Returns the payer of every payment of the file.
    pub fn get_payer(&self) -> Option<&str> {
        self.payments.first()?.payer.as_deref()
    }
}

/// The control totals of one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FileTotals {
    pub message_id: String,
    pub payer: Option<String>,
    pub payment_count: usize,
    /// With the decimals of the file's amounts.
    pub total: String,
}

impl FileTotals {
    pub fn new(export: &PaymentExport) -> Self {
        Self {
            message_id: export.message_id.clone(),
            payer: export.get_payer().map(str::to_owned),
            payment_count: export.payments.len(),
            total: export.compute_total().to_string(),
        }
    }
}

impl fmt::Display for FileTotals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { message_id, payer, payment_count, total } = self;
        write!(formatter, "{message_id}: {payment_count} payment(s), {total}")?;
        payer.iter().try_for_each(|payer| write!(formatter, ", from {payer}"))
    }
}
