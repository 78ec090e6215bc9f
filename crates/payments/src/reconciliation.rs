//! Compares payment files with the payments that an evidence bundle proves.
//!
//! A bank's parser must not see a payment that this one overlooks. So each file is written again
//! from the evidence, with only its accounts and execution date taken from the file, and must then
//! be equal line by line.

use crate::unit::{PayoutUnit, UnitError, validate_run_unit};
use crate::{
    Address, BankAccount, BankDetails, IbanError, Notice, PaymentFile, PaymentFormat,
    bank::parse_account,
    pain001::{Document, Profile},
    payments::{CSV_COLUMNS, NOTICE_COLUMN},
};
use gerdt_client::{
    BatchEvidence, Payment,
    files::{FileError, read_text},
};
use gerdt_jobs_file::{Schema, TableError, read_table};
use jiff::civil::Date;
use quick_xml::{Reader, escape::unescape, events::Event};
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    io, iter,
    path::PathBuf,
};

/// Far above what an export writes for a payment, or for a file's header.
const MAX_BYTES_PER_PAYMENT: u64 = 16 << 10;

/// A payment file is not exactly one recorded run.
#[derive(Debug, thiserror::Error)]
enum Mismatch {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Table(#[from] TableError),
    #[error(transparent)]
    Xml(#[from] quick_xml::Error),
    #[error("invalid execution date: {0}")]
    Date(#[from] jiff::Error),
    #[error("invalid IBAN: {0}")]
    Iban(#[from] IbanError),
    #[error("expected an unedited CSV or pain.001 file of a payment export")]
    UnknownFormat,
    #[error("the file is a preview, not a recorded run")]
    Preview,
    #[error("no run has the payment {0:?}, or it occurs twice")]
    UnknownPayment(String),
    #[error("the payment of job {job_id:?} is of another run, {run_id:?}")]
    OtherRun { job_id: String, run_id: String },
    #[error("the payment of job {job_id:?} in run {run_id:?} is missing")]
    MissingPayment { job_id: String, run_id: String },
    #[error("the account of job {job_id:?} differs from {reference}")]
    OtherAccount { job_id: String, reference: &'static str },
    #[error("the paying account is not in the bank details")]
    UnknownDebtor,
    #[error("line {line} is {actual:?}, expected {expected:?}")]
    Line { line: usize, actual: String, expected: String },
    #[error("the file has no payment, but every remaining run has one")]
    Empty,
    #[error("run {0:?} is in two files")]
    RepeatedRun(String),
    #[error(transparent)]
    Unit(#[from] UnitError),
}

/// The runs whose payment files agree with the evidence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Reconciliation {
    /// The file names no account, or only those of the bank details.
    pub reconciled_run_ids: BTreeSet<String>,
    /// The file names accounts, and there were no bank details to check them against.
    pub unchecked_account_run_ids: BTreeSet<String>,
}

/// Checks that each file holds every payment of a different run once and nothing else.
/// Accounts are not on the ledger: they must equal `bank_details`, or without those
/// be the same for all of a beneficiary's payments in one file.
pub fn reconcile_payments(
    paths: &[PathBuf],
    evidence: &BatchEvidence,
    bank_details: Option<&BankDetails>,
) -> Result<Reconciliation, FileError> {
    reconcile_converted_payments(paths, evidence, bank_details, None)
}

/// Like [`reconcile_payments`], for `evidence` converted by `unit`, which each file's run must record.
pub fn reconcile_converted_payments(
    paths: &[PathBuf],
    evidence: &BatchEvidence,
    bank_details: Option<&BankDetails>,
    unit: Option<PayoutUnit>,
) -> Result<Reconciliation, FileError> {
    let (mut run_ids, mut reconciliation) = (BTreeSet::new(), Reconciliation::default());
    let mut runs = Vec::from_iter(&evidence.summary.runs);
    // An empty file names no run, so those with `unit` come first.
    runs.sort_by_key(|run| validate_run_unit(evidence, &run.run_id, unit).is_err());
    let mut empty_runs = runs.into_iter().filter(|run| run.payment_count == 0);
    let max_bytes = (evidence.payments.len() as u64 + 1) * MAX_BYTES_PER_PAYMENT;
    let mut reconcile_file = |text: &str| {
        let text = text.strip_prefix('\u{feff}').unwrap_or(text);
        let matcher = &mut RunMatcher::new(evidence, bank_details);
        let header = text.lines().next().map(|line| line.trim_end_matches(",notice"));
        let run_id = match header {
            _ if Notice::find_in_file(text) == Some(Notice::Preview) => Err(Mismatch::Preview)?,
            Some(line) if line.starts_with("<?xml") => reconcile_pain001(text, matcher)?,
            Some(line) if line.split(',').eq(CSV_COLUMNS) => {
                let run_id = match match_csv_rows(text, matcher) {
                    Err(Mismatch::Empty) => {
                        empty_runs.next().ok_or(Mismatch::Empty)?.run_id.clone()
                    }
                    result => result?,
                };
                compare_csv(text, matcher, &run_id)?;
                run_id
            }
            _ => return Err(Mismatch::UnknownFormat),
        };
        validate_run_unit(evidence, &run_id, unit)?;
        match bank_details.is_none() && matcher.has_account {
            true => reconciliation.unchecked_account_run_ids.insert(run_id.clone()),
            false => reconciliation.reconciled_run_ids.insert(run_id.clone()),
        };
        run_ids.replace(run_id).map_or(Ok(()), |run_id| Err(Mismatch::RepeatedRun(run_id)))
    };
    for path in paths {
        reconcile_file(&read_text(path, max_bytes)?)
            .map_err(|mismatch| FileError::new(path, mismatch))?;
    }
    Ok(reconciliation)
}

/// Matches the payments of one file to those of one run.
struct RunMatcher<'a> {
    evidence: &'a BatchEvidence,
    /// Exported payments and their runs, by `payment_id`.
    unmatched: BTreeMap<&'a str, (&'a Payment, &'a String)>,
    run_id: Option<&'a String>,
    bank_details: Option<&'a BankDetails>,
    /// Decides the form of an account in the file.
    profile: Profile,
    /// The account of each beneficiary's first payment in the file.
    accounts: HashMap<&'a str, Option<BankAccount>>,
    has_account: bool,
}

impl<'a> RunMatcher<'a> {
    fn new(evidence: &'a BatchEvidence, bank_details: Option<&'a BankDetails>) -> Self {
        let unmatched = (evidence.payments.iter())
            .filter_map(|payment| Some((&*payment.payment_id, (payment, payment.run_id.as_ref()?))))
            .collect();
        Self {
            evidence,
            unmatched,
            run_id: None,
            bank_details,
            profile: Profile::Schema,
            accounts: HashMap::new(),
            has_account: false,
        }
    }

    fn match_payment(
        &mut self,
        payment_id: &str,
        account: Option<BankAccount>,
    ) -> Result<(&'a Payment, &'a String), Mismatch> {
        let (payment, run_id) = (self.unmatched.remove(payment_id))
            .ok_or_else(|| Mismatch::UnknownPayment(format!("{payment_id:.60}")))?;
        let job_id = payment.job_id.clone();
        if *self.run_id.get_or_insert(run_id) != run_id {
            return Err(Mismatch::OtherRun { job_id, run_id: run_id.clone() });
        }
        self.has_account |= account.is_some();
        let first = self.accounts.entry(&payment.beneficiary).or_insert_with(|| account.clone());
        let (expected, reference) = match self.bank_details {
            Some(details) => {
                let account = details.get_account(&payment.beneficiary);
                (account.map(|row| Some(self.profile.convert_account(row))), "the bank details")
            }
            None => (Ok(first.clone()), "that of its beneficiary's first payment"),
        };
        if expected != Ok(account) {
            return Err(Mismatch::OtherAccount { job_id, reference });
        }
        Ok((payment, run_id))
    }

    fn match_debtor(&mut self, account: &BankAccount) -> Result<(), Mismatch> {
        self.has_account = true;
        let is_known = |details: &BankDetails| {
            details.0.values().any(|row| self.profile.convert_account(row) == *account)
        };
        self.bank_details.is_none_or(is_known).then_some(()).ok_or(Mismatch::UnknownDebtor)
    }

    /// Returns the accounts of the matched payments.
    fn take_accounts(&mut self) -> BankDetails {
        let accounts = (self.accounts.drain())
            .filter_map(|(beneficiary, account)| Some((beneficiary.to_owned(), account?)));
        BankDetails(accounts.collect())
    }

    /// Returns whether release 0.3.0 can have written the file of the run.
    fn is_version_3_run(&self, run_id: &str) -> bool {
        let BatchEvidence { runs, version_3_run_count, .. } = self.evidence;
        runs[..*version_3_run_count].iter().any(|(_, run)| run.name == run_id)
    }

    /// Returns the notice that the file `text` of a run must have. Release 0.3.0 wrote none.
    fn get_expected_notice(&self, text: &str, run_id: &str) -> Option<Notice> {
        let has_notice = Notice::find_in_file(text).is_some()
            || text.lines().next().is_some_and(|line| line.ends_with(NOTICE_COLUMN));
        (self.evidence.is_test_network && (has_notice || !self.is_version_3_run(run_id)))
            .then_some(Notice::TestNetwork)
    }

    /// Returns the run's id if all of its payments are matched.
    fn validate_complete(&self) -> Result<String, Mismatch> {
        let run_id = self.run_id.ok_or(Mismatch::Empty)?.clone();
        match self.unmatched.values().find(|(_, id)| **id == run_id) {
            Some((payment, _)) => {
                Err(Mismatch::MissingPayment { job_id: payment.job_id.clone(), run_id })
            }
            None => Ok(run_id),
        }
    }
}

fn match_csv_rows(text: &str, matcher: &mut RunMatcher) -> Result<String, Mismatch> {
    let currency = &matcher.evidence.summary.currency;
    let schema = Schema {
        required: &CSV_COLUMNS,
        optional: &[],
        supplementary: &[NOTICE_COLUMN],
        ..Schema::default()
    };
    read_table(text.as_bytes(), &schema, |row| {
        let has_account = row.parse_optional("iban", str::parse::<String>)?.is_some();
        let account = has_account.then(|| parse_account(row)).transpose()?;
        let payment_id: String = row.parse_required("payment_id", str::parse)?;
        let (payment, run_id) = (matcher.match_payment(&payment_id, account))
            .map_err(|mismatch| row.create_row_error(mismatch))?;
        for (column, expected) in [
            ("job_id", &payment.job_id),
            ("beneficiary", &payment.beneficiary),
            ("payout", &payment.payout.to_string()),
            ("currency", currency),
            ("run_id", run_id),
        ] {
            row.parse_required(column, |text| {
                (text == expected).then_some(()).ok_or_else(|| format!("expected {expected:?}"))
            })?;
        }
        Ok(())
    })?;
    matcher.validate_complete()
}

fn compare_csv(text: &str, matcher: &mut RunMatcher, run_id: &str) -> Result<(), Mismatch> {
    let export = &matcher.evidence.create_export(run_id).expect("the evidence has this run");
    let (accounts, notice) = (matcher.take_accounts(), matcher.get_expected_notice(text, run_id));
    let bank_details = matcher.has_account.then_some(&accounts);
    let file = PaymentFile { export, bank_details, debtor: None, execution_date: None, notice };
    compare_lines(text, &String::from_utf8_lossy(&file.render_bytes(PaymentFormat::Csv)?))
}

fn reconcile_pain001(text: &str, matcher: &mut RunMatcher) -> Result<String, Mismatch> {
    let LocalFields { execution_date, debtor, creditors } = parse_local_fields(text)?;
    if text.contains("<ChrgBr>") {
        matcher.profile = Profile::Scheme;
    }
    for (payment_id, creditor) in creditors {
        matcher.match_payment(&payment_id, creditor.into_account()?)?;
    }
    let run_id = matcher.validate_complete()?;
    if !matcher.is_version_3_run(&run_id) {
        matcher.profile = Profile::Scheme;
    }
    let export = matcher.evidence.create_export(&run_id).expect("a payment names this run");
    let (bank_details, debtor) = (matcher.take_accounts(), debtor.into_account()?);
    debtor.iter().try_for_each(|account| matcher.match_debtor(account))?;
    let (bank_details, debtor) = (debtor.is_some().then_some(&bank_details), debtor.as_ref());
    let mut expected = Vec::new();
    let notice = matcher.get_expected_notice(text, &run_id);
    let file = PaymentFile { export: &export, bank_details, debtor, execution_date, notice };
    Document { file: &file, profile: matcher.profile }.write_xml(&mut expected)?;
    compare_lines(text, &String::from_utf8_lossy(&expected))?;
    Ok(run_id)
}

fn compare_lines(actual: &str, expected: &str) -> Result<(), Mismatch> {
    let [actual, expected] =
        [actual, expected].map(|text| text.lines().map(Some).chain(iter::once(None)));
    let difference = (1..).zip(actual.zip(expected)).find(|(_, (left, right))| left != right);
    let Some((line, (actual, expected))) = difference else { return Ok(()) };
    let [actual, expected] =
        [actual, expected].map(|text| format!("{:.200}", text.unwrap_or("the end of the file")));
    Err(Mismatch::Line { line, actual, expected })
}

/// The fields of a pain.001 file that the ledger does not determine.
#[derive(Default)]
struct LocalFields {
    execution_date: Option<Date>,
    debtor: Party,
    /// Each with its `payment_id`.
    creditors: Vec<(String, Party)>,
}

#[derive(Default)]
struct Party {
    name: String,
    iban: Option<String>,
    bic: Option<String>,
    address: Option<Address>,
}

impl Party {
    fn into_account(self) -> Result<Option<BankAccount>, Mismatch> {
        let Self { name, iban, bic, address } = self;
        iban.map(|iban| Ok(BankAccount { name, iban: iban.parse()?, bic, address })).transpose()
    }
}

/// Ignores the structure of `text`, which the comparison with the regenerated file checks.
fn parse_local_fields(text: &str) -> Result<LocalFields, Mismatch> {
    let (mut reader, mut fields) = (Reader::from_str(text), LocalFields::default());
    loop {
        let element = match reader.read_event()? {
            Event::Start(element) => element,
            Event::Eof => return Ok(fields),
            _ => continue,
        };
        let mut read_text = || -> quick_xml::Result<_> {
            Ok(unescape(&reader.read_text(element.name())?)?.into_owned())
        };
        let party = fields.creditors.last_mut().map_or(&mut fields.debtor, |(_, party)| party);
        match element.name().0 {
            "Nm" => party.name = read_text()?,
            "IBAN" => party.iban = Some(read_text()?),
            "BICFI" => party.bic = Some(read_text()?),
            "StrtNm" => party.address.get_or_insert_default().street = Some(read_text()?),
            "PstCd" => party.address.get_or_insert_default().postcode = Some(read_text()?),
            "TwnNm" => party.address.get_or_insert_default().town = read_text()?,
            "Ctry" => party.address.get_or_insert_default().country = read_text()?,
            "Dt" => fields.execution_date = Some(read_text()?.parse()?),
            "EndToEndId" => fields.creditors.push((read_text()?, Party::default())),
            _ => {}
        }
    }
}
