//! Renders the files of a run with the local bank details.

use crate::{ExportError, ExportRequest, output::PaymentOutput};
use gerdt_client::files::{BankDetailsFile, FileError};
use gerdt_jobs_file::parse_point_amount;
use gerdt_payments::{
    BankAccount, BankDetails, DetailRules, EventHistory, FileLimits, Notice, PaymentExport,
    PaymentFile, PaymentFormat, RecordedRun, RunStage, UnitConversion, validate_debtor_agent,
    validate_party,
};
use gerdt_types::{AccountDigests, Genesis, JobSpec, LIVE_ROW_VERSION, MAX_RUN_FILE_COUNT};
use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Arc,
};

/// Keeps a file's name below the limit of 255 bytes.
const MAX_PAYER_SLUG_LENGTH: usize = 32;

#[derive(Clone)]
pub(crate) struct RunRenderer {
    pub request: Arc<ExportRequest>,
    is_test_network: bool,
    /// Whether the chain may have runs of a release up to 0.5.0.
    pub is_migrated_chain: bool,
    details_file: Option<Arc<BankDetailsFile>>,
    rules: DetailRules,
    bank_details: Option<Arc<BankDetails>>,
    pub conversion: UnitConversion,
    pub limits: FileLimits,
}

/// A file whose content can be rendered.
pub(crate) struct CheckedFile {
    /// Its position among the run's files.
    pub index: usize,
    pub export: PaymentExport,
    pub path: PathBuf,
    pub accounts: AccountDigests,
    notice: Option<Notice>,
    /// Present if it has been rendered ahead.
    pub content: Option<Vec<u8>>,
}

impl RunRenderer {
    pub fn new(genesis: &Genesis, request: &ExportRequest) -> Result<Self, ExportError> {
        request.validate_arguments()?;
        let details_file = request.bank_details_path.as_deref().map(BankDetailsFile::read);
        let details_file = details_file.transpose()?.map(Arc::new);
        let conversion = UnitConversion::new(genesis, request.payout_unit)?;
        let max_total = request.max_file_total.as_deref();
        let max_total =
            conversion.format.run_scoped(|| max_total.map(parse_point_amount).transpose());
        let max_total = max_total.map_err(|error| {
            ExportError::InvalidRequest(format!("the maximum total of a file: {error}"))
        })?;
        let limits = FileLimits { max_payment_count: request.max_file_payments, max_total };
        let renderer = Self {
            request: Arc::new(request.clone()),
            is_test_network: genesis.is_test_network,
            is_migrated_chain: genesis.protocol_version < LIVE_ROW_VERSION,
            details_file,
            rules: DetailRules::Current,
            bank_details: None,
            conversion,
            limits,
        };
        renderer.parse_details()
    }

    /// Reads the bank details again, which their owner may have corrected during a wait.
    pub fn reload_details(&mut self) -> Result<(), ExportError> {
        let Some(file) = &self.details_file else { return Ok(()) };
        if let Some(file) = file.read_changed()? {
            *self = Self { details_file: Some(file.into()), ..self.clone() }.parse_details()?;
        }
        Ok(())
    }

    /// Only the run shows which rules apply, so this accepts what any run of the chain could have.
    fn parse_details(&self) -> Result<Self, ExportError> {
        self.parse_with_rules(DetailRules::Current).or_else(|error| {
            let migrated = self.is_migrated_chain.then_some(DetailRules::Migrated);
            let mut rules = [DetailRules::Recorded].into_iter().chain(migrated);
            rules.find_map(|rules| self.parse_with_rules(rules).ok()).ok_or(error)
        })
    }

    /// Returns a renderer whose bank details are read with `rules`.
    pub fn apply_rules(&self, rules: DetailRules) -> Result<Self, ExportError> {
        if rules == self.rules { Ok(self.clone()) } else { self.parse_with_rules(rules) }
    }

    fn parse_with_rules(&self, rules: DetailRules) -> Result<Self, ExportError> {
        let details = self.details_file.as_ref().map(|file| file.parse_details(rules));
        let renderer =
            Self { rules, bank_details: details.transpose()?.map(Arc::new), ..self.clone() };
        if self.request.debtor.is_some() {
            renderer.find_debtor(None, RunStage::Written)?;
        }
        Ok(renderer)
    }

    /// Returns the account that pays the jobs of `payer`, if the files name one.
    fn find_debtor(
        &self,
        payer: Option<&str>,
        stage: RunStage,
    ) -> Result<Option<&BankAccount>, ExportError> {
        let Some(details) = &self.bank_details else { return Ok(None) };
        let is_pain001 = self.request.format == PaymentFormat::Pain001;
        let Some(reference) = payer.filter(|_| is_pain001).or(self.request.debtor.as_deref())
        else {
            let reason = "pain001 with bank details needs a debtor for jobs without a payer";
            return if is_pain001 {
                Err(ExportError::InvalidRequest(reason.into()))
            } else {
                Ok(None)
            };
        };
        let debtor = details.get_account(reference).map_err(ExportError::MissingDebtor)?;
        if is_pain001 {
            validate_party(debtor).map_err(ExportError::InvalidDebtor)?;
        }
        if is_pain001 && stage != RunStage::Written {
            validate_debtor_agent(debtor).map_err(ExportError::InvalidDebtor)?;
        }
        Ok(Some(debtor))
    }

    /// Checks each path that a new run of `jobs` could take.
    pub fn validate_vacant_paths(&self, jobs: &[JobSpec]) -> Result<(), FileError> {
        let (output_path, limits) = (&self.request.output_path, self.limits);
        let is_split = limits.max_payment_count.is_some() || limits.max_total.is_some();
        let payers = BTreeSet::from_iter(jobs.iter().map(|job| job.payer.as_deref()));
        let max_number =
            if is_split { MAX_RUN_FILE_COUNT } else { payers.len().min(MAX_RUN_FILE_COUNT) };
        let is_numbered = is_split || payers.iter().any(Option::is_some);
        let files = payers.iter().filter(|_| is_numbered).take(MAX_RUN_FILE_COUNT);
        let paths = files.flat_map(|&payer| {
            (1..=max_number).map(move |number| derive_file_path(output_path, number, payer))
        });
        let mut paths = paths.chain([output_path.clone()]).filter(|path| path.exists());
        paths.try_for_each(|path| PaymentOutput::open(&path)?.validate_vacant())
    }

    /// Returns the beneficiary of each of `jobs` that has no account. A missing debtor is an error.
    pub fn list_missing_accounts<'j>(
        &self,
        jobs: &'j [JobSpec],
    ) -> Result<Vec<&'j str>, ExportError> {
        let Some(details) = &self.bank_details else { return Ok(Vec::new()) };
        for payer in BTreeSet::from_iter(jobs.iter().map(|job| job.payer.as_deref())) {
            self.find_debtor(payer, RunStage::Planned)?;
        }
        let beneficiaries = jobs.iter().map(|job| &*job.beneficiary);
        Ok(beneficiaries.filter(|beneficiary| details.get_account(beneficiary).is_err()).collect())
    }

    /// `run` is recorded, or else planned. It omits the files of `skipped_message_ids`.
    pub fn check_files(
        &self,
        history: &EventHistory,
        run: &RecordedRun,
        skipped_message_ids: &BTreeSet<String>,
    ) -> Result<Vec<CheckedFile>, ExportError> {
        let (request, is_recorded) =
            (&self.request, history.get_batch().find_run(&run.header.name).is_some());
        let notice = match request.is_preview() {
            true => Some(Notice::Preview),
            false => self.is_test_network.then_some(Notice::TestNetwork),
        };
        let exports = history.create_exports(run, &self.conversion);
        let is_numbered = exports.len() > 1 || exports[0].get_payer().is_some();
        let exports = exports.into_iter().enumerate();
        let exports =
            exports.filter(|(_, export)| !skipped_message_ids.contains(&export.message_id));
        let files = exports.map(|(index, mut export)| {
            if request.format == PaymentFormat::Pain001 && export.payments.is_empty() {
                return Err(match is_recorded {
                    true => ExportError::EmptyRun(export.run_id),
                    false => ExportError::NoPayableJob,
                });
            }
            if !is_recorded && request.is_preview() {
                export.message_id = "PREVIEW".into();
            }
            let path = match is_numbered {
                true => derive_file_path(&request.output_path, index + 1, export.get_payer()),
                false => request.output_path.clone(),
            };
            let stage = match (is_recorded, self.rules, run.accounts[index].parties) {
                (false, ..) => RunStage::Planned,
                (true, DetailRules::Current, None) => RunStage::Recorded,
                _ => RunStage::Written,
            };
            let file = self.create_file(&export, notice, stage)?;
            file.validate_payments(request.format, stage)?;
            let accounts = file.compute_account_digests(request.format);
            let accounts = accounts.map_err(|error| FileError::new(&path, error))?;
            Ok(CheckedFile { index, export, path, accounts, notice, content: None })
        });
        self.conversion.format.run_scoped(|| files.collect())
    }

    pub fn render_content(&self, file: &CheckedFile) -> Result<Vec<u8>, ExportError> {
        let content = self.create_file(&file.export, file.notice, RunStage::Written)?;
        let bytes = self.conversion.format.run_scoped(|| content.render_bytes(self.request.format));
        Ok(bytes.map_err(|error| FileError::new(&file.path, error))?)
    }

    fn create_file<'f>(
        &'f self,
        export: &'f PaymentExport,
        notice: Option<Notice>,
        stage: RunStage,
    ) -> Result<PaymentFile<'f>, ExportError> {
        Ok(PaymentFile {
            export,
            bank_details: self.bank_details.as_deref(),
            debtor: self.find_debtor(export.get_payer(), stage)?,
            execution_date: self.request.execution_date,
            notice,
        })
    }
}

/// A payer is a user's text, so only its letters and digits enter the name. `number` makes that unique.
fn derive_file_path(output_path: &Path, number: usize, payer: Option<&str>) -> PathBuf {
    let slug = String::from_iter(payer.unwrap_or_default().chars().take(MAX_PAYER_SLUG_LENGTH));
    let mut name = output_path.file_stem().unwrap_or_default().to_owned();
    name.push(format!("-{number:03}"));
    for word in
        slug.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty())
    {
        name.push(format!("-{word}"));
    }
    if let Some(extension) = output_path.extension() {
        name.extend([".".as_ref(), extension]);
    }
    output_path.with_file_name(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payer_cannot_choose_the_directory_or_the_extension_of_its_file() {
        for (output, payer, expected) in [
            ("out/night.1.xml", None, "out/night.1-007.xml"),
            ("payments", Some("Münchener Rück AG"), "payments-007-Münchener-Rück-AG"),
            ("out/a.csv", Some("../../etc/x.sh"), "out/a-007-etc-x-sh.csv"),
            ("a.csv", Some("$(?)"), "a-007.csv"),
        ] {
            assert_eq!(derive_file_path(Path::new(output), 7, payer), Path::new(expected));
        }
    }
}
