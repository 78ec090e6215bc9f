//! Compares payment files with the runs of a bundle.

use crate::{BatchEvidence, RunEvidence};
use gerdt_client::files::{FileError, load_bank_details, read_text};
use gerdt_payments::{ProvenRun, Reconciler, UnitConversion, UnitError, get_uncapped_payout};
use gerdt_types::{Amount, AmountFormat, PayoutUnit};
use serde::Serialize;
use std::{
    collections::{BTreeSet, HashMap},
    path::PathBuf,
};

/// Far above what an export writes for a payment, or for a file's header.
const MAX_BYTES_PER_PAYMENT: u64 = 16 << 10;

/// The auditor's payment files, and what they are checked against besides the bundle.
#[derive(Default)]
pub struct PaymentChecks {
    pub paths: Vec<PathBuf>,
    pub bank_details_path: Option<PathBuf>,
    /// The row of the bank details that holds the paying account.
    pub debtor: Option<String>,
    /// Only for a chain whose amounts are not in the minor unit of its currency.
    pub conversion: Option<UnitConversion>,
}

/// The runs whose payment files agree with the evidence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Reconciliation {
    /// Each of their files was given.
    pub reconciled_run_ids: BTreeSet<String>,
    pub reconciled_message_ids: BTreeSet<String>,
    /// Always empty, because unchecked accounts are an error. Scripts for earlier releases read it.
    pub unchecked_account_run_ids: BTreeSet<String>,
}

impl BatchEvidence {
    /// Checks that each file of `checks` is exactly a different file of a run that may be paid.
    pub fn reconcile_files(&self, checks: &PaymentChecks) -> Result<Reconciliation, FileError> {
        let PaymentChecks { paths, bank_details_path, debtor, conversion } = checks;
        let details = bank_details_path.as_deref().map(|path| Ok((path, load_bank_details(path)?)));
        let details = details.transpose()?;
        let debtor = details.as_ref().zip(debtor.as_ref()).map(|((path, details), reference)| {
            details.get_account(reference).map_err(|error| FileError::new(path, error))
        });
        let unit = conversion.as_ref().and_then(|conversion| conversion.unit);
        let mut runs = Vec::from_iter(&self.runs);
        // An empty file names no run, so it is matched with one that has `unit`.
        runs.sort_by_key(|run| run.validate_unit(unit).is_err());
        let runs =
            Vec::from_iter(runs.iter().map(|row| self.convert_run(&row.run, conversion.as_ref())));
        let mut reconciler = Reconciler {
            runs: &runs,
            is_test_network: self.is_test_network,
            bank_details: details.as_ref().map(|(_, details)| details),
            debtor: debtor.transpose()?,
            reconciled_message_ids: BTreeSet::new(),
        };
        let format = conversion.as_ref().map_or(AmountFormat::get_current(), |row| row.format);
        let max_bytes = (self.payments.len() as u64 + 1) * MAX_BYTES_PER_PAYMENT;
        for path in paths {
            let text = read_text(path, max_bytes)?;
            let run = format.run_scoped(|| reconciler.reconcile_file(&text));
            let run_id = &run.map_err(|mismatch| FileError::new(path, mismatch))?.export.run_id;
            let mut runs = self.runs.iter().filter(|row| row.run.export.run_id == *run_id);
            runs.try_for_each(|run| run.validate_unit(unit))
                .map_err(|error| FileError::new(path, error))?;
        }
        let reconciled_message_ids = reconciler.reconciled_message_ids;
        let runs = self.summary.runs.iter().filter(|run| {
            run.files.iter().all(|file| reconciled_message_ids.contains(&file.message_id))
        });
        let reconciled_run_ids = runs.map(|run| run.run_id.clone()).collect();
        Ok(Reconciliation { reconciled_run_ids, reconciled_message_ids, ..Default::default() })
    }

    /// Returns `run` with the amounts of its file. That omits a payment which rounds to zero.
    fn convert_run(&self, run: &ProvenRun, conversion: Option<&UnitConversion>) -> ProvenRun {
        let mut run = run.clone();
        let Some(conversion) = conversion else { return run };
        let jobs = HashMap::<_, _>::from_iter(self.jobs.iter().map(|job| (&job.spec.name, job)));
        run.export.payments.retain_mut(|payment| {
            let job = jobs[&payment.job_id];
            let payout = job.settlement.as_ref().map_or(0, get_uncapped_payout);
            payment.payout = conversion.convert_payout(payout, job.spec.limit);
            payment.payout > Amount::ZERO
        });
        run
    }
}

impl RunEvidence {
    fn validate_unit(&self, unit: Option<PayoutUnit>) -> Result<(), UnitError> {
        match self.units.contains(&unit) {
            true => Ok(()),
            false => Err(UnitError::RunConflict(self.run.export.run_id.clone())),
        }
    }
}
