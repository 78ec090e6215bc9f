//! Compares payment files with the runs of a bundle.

use crate::{BatchEvidence, RunEvidence};
use gerdt_client::files::{BankDetailsFile, FileError, read_text};
use gerdt_payments::{
    BankDetails, DetailRules, ProvenRun, Reconciler, RunOrigin, UnitConversion, UnitError,
    get_uncapped_payout,
};
use gerdt_types::{Amount, AmountFormat, PayoutUnit};
use serde::Serialize;
use std::{
    collections::{BTreeSet, HashMap},
    path::{Path, PathBuf},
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
    /// Returns the bank details at `path` by each of the rules that may have written the batch's files.
    pub fn load_bank_details(&self, path: &Path) -> Result<Vec<BankDetails>, FileError> {
        let file = BankDetailsFile::read(path)?;
        let has_migrated_run =
            self.runs.iter().any(|row| !matches!(row.run.origin, RunOrigin::Log(..)));
        let rules = [DetailRules::Recorded]
            .into_iter()
            .chain(has_migrated_run.then_some(DetailRules::Migrated));
        let earlier = Vec::from_iter(rules.filter_map(|rules| file.parse_details(rules).ok()));
        match file.parse_details(DetailRules::Current) {
            Err(error) if earlier.is_empty() => Err(error),
            current => Ok(current.into_iter().chain(earlier).collect()),
        }
    }

    /// Checks that each file of `checks` is exactly a different file of a run that may be paid.
    pub fn reconcile_files(&self, checks: &PaymentChecks) -> Result<Reconciliation, FileError> {
        let PaymentChecks { paths, bank_details_path, debtor, conversion } = checks;
        let details = bank_details_path.as_deref().map(|path| self.load_bank_details(path));
        let details = details.transpose()?.unwrap_or_default();
        let accounts = Vec::from_iter(details.iter().map(|details| {
            let debtor = debtor.as_ref().map(|reference| details.get_account(reference));
            debtor.transpose().map(|debtor| (Some(details), debtor))
        }));
        let first_accounts = match bank_details_path {
            Some(path) => accounts[0].clone().map_err(|error| FileError::new(path, error))?,
            None => (None, None),
        };
        let unit = conversion.as_ref().and_then(|conversion| conversion.unit);
        let mut runs = Vec::from_iter(&self.runs);
        // An empty file names no run, so it is matched with one that has `unit`.
        runs.sort_by_key(|run| run.validate_unit(unit).is_err());
        let runs =
            Vec::from_iter(runs.iter().map(|row| self.convert_run(&row.run, conversion.as_ref())));
        let mut reconciler = Reconciler {
            runs: &runs,
            is_test_network: self.is_test_network,
            bank_details: None,
            debtor: None,
            reconciled_message_ids: BTreeSet::new(),
        };
        let format = conversion.as_ref().map_or(AmountFormat::get_current(), |row| row.format);
        let max_bytes = (self.payments.len() as u64 + 1) * MAX_BYTES_PER_PAYMENT;
        for path in paths {
            let text = read_text(path, max_bytes)?;
            let mut reconcile_file = |accounts| {
                (reconciler.bank_details, reconciler.debtor) = accounts;
                format.run_scoped(|| reconciler.reconcile_file(&text))
            };
            let run = reconcile_file(first_accounts).or_else(|mismatch| {
                let mut others = accounts.iter().skip(1).flatten();
                others.find_map(|&accounts| reconcile_file(accounts).ok()).ok_or(mismatch)
            });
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
