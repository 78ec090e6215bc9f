//! Compares payment files with the payments that an evidence bundle proves.
//!
//! A bank's parser must not see a payment that this one overlooks. So each file is written again
//! from the evidence, with only its accounts and execution date taken from the file, and must then
//! be equal line by line.

use crate::{
    Address, BankAccount, BankDetails, DetailRules, IbanError, Notice, Payment, PaymentExport,
    PaymentFile, PaymentFormat, RunState,
    accounts::{hash_creditors, hash_parties},
    file::{CSV_COLUMNS, NOTICE_COLUMN},
    pain001::{Document, Profile},
};
use gerdt_jobs_file::{Schema, TableError, read_recorded_table};
use gerdt_types::{AccountDigests, Hash};
use jiff::civil::Date;
use quick_xml::{Reader, escape::unescape, events::Event};
use rayon::prelude::*;
use std::{
    collections::{BTreeSet, HashMap},
    io, iter,
};

/// A payment file is not exactly one recorded run.
#[derive(Debug, thiserror::Error)]
pub enum Mismatch {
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
    #[error("run {run_id:?} must not be paid: its state is {state}")]
    Unpayable { run_id: String, state: RunState },
    #[error(
        "the bank has rejected or returned this whole file of run {0:?}, so it must not be sent again"
    )]
    Released(String),
    #[error("no run has the payment {0:?}, or it occurs twice")]
    UnknownPayment(String),
    #[error("the payment of job {job_id:?} is of another file, of run {run_id:?}")]
    OtherRun { job_id: String, run_id: String },
    #[error("the payment of job {job_id:?} in run {run_id:?} is missing")]
    MissingPayment { job_id: String, run_id: String },
    #[error("the account of job {job_id:?} differs from {reference}")]
    OtherAccount { job_id: String, reference: &'static str },
    #[error(
        "the paying account is not the row of the bank details that its payer or --debtor names"
    )]
    OtherDebtor,
    #[error("the file has other accounts than those with which run {0:?} was first written")]
    ChangedAccounts(String),
    #[error(
        "the bundle records no such accounts for run {0:?}; export it again after the run's file"
    )]
    UnrecordedAccounts(String),
    #[error(
        "run {run_id:?} is of an earlier release, which recorded no accounts; pass {option} (Python: \
         bank_details_path, debtor) to check them"
    )]
    UncheckedAccounts { run_id: String, option: &'static str },
    #[error("line {line} is {actual:?}, expected {expected:?}")]
    Line { line: usize, actual: String, expected: String },
    #[error("the file has no payment, but every remaining run has one")]
    Empty,
    #[error("a file of run {0:?} is given twice")]
    RepeatedRun(String),
}

/// One file of a run that a bundle proves.
#[derive(Clone, Debug)]
pub struct ProvenRun {
    pub export: PaymentExport,
    pub origin: RunOrigin,
    /// All its payments are payable again.
    pub is_released: bool,
}

/// What the ledger knows about a run's file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunOrigin {
    Log(AccountDigests, RunState),
    /// Releases 0.4.0 and 0.5.0 recorded no accounts.
    Version4,
    /// Release 0.3.0 also wrote no notice, and did not follow the payment scheme.
    Version3,
}

/// Checks that each file holds every payment of a different one of `runs` once, and nothing else.
///
/// A file's accounts must be those that its run has recorded, and those of `bank_details` and
/// `debtor`. It fails if neither covers an account.
pub struct Reconciler<'a> {
    pub runs: &'a [ProvenRun],
    pub is_test_network: bool,
    pub bank_details: Option<&'a BankDetails>,
    pub debtor: Option<&'a BankAccount>,
    pub reconciled_message_ids: BTreeSet<String>,
}

impl<'a> Reconciler<'a> {
    /// Returns the run whose file is `text`.
    pub fn reconcile_file(&mut self, text: &str) -> Result<&'a ProvenRun, Mismatch> {
        let text = text.strip_prefix('\u{feff}').unwrap_or(text);
        let run = match text.lines().next().map(|line| line.trim_end_matches(",notice")) {
            _ if Notice::find_in_file(text) == Some(Notice::Preview) => Err(Mismatch::Preview)?,
            Some(line) if line.starts_with("<?xml") => self.reconcile_pain001(text)?,
            Some(line) if line.split(',').eq(CSV_COLUMNS) => self.reconcile_csv(text)?,
            _ => return Err(Mismatch::UnknownFormat),
        };
        let PaymentExport { run_id, message_id, .. } = &run.export;
        match run.origin {
            RunOrigin::Log(_, state @ (RunState::NeedsApproval | RunState::Cancelled)) => {
                Err(Mismatch::Unpayable { run_id: run_id.clone(), state })
            }
            _ if run.is_released => Err(Mismatch::Released(run_id.clone())),
            _ if self.reconciled_message_ids.insert(message_id.clone()) => Ok(run),
            _ => Err(Mismatch::RepeatedRun(run_id.clone())),
        }
    }

    fn reconcile_csv(&self, text: &str) -> Result<&'a ProvenRun, Mismatch> {
        let mut matcher = RunMatcher::new(self, Profile::Schema);
        match_csv_rows(text, &mut matcher)?;
        // An empty file names no run.
        let is_unused = |run: &&ProvenRun| {
            run.export.payments.is_empty()
                && !self.reconciled_message_ids.contains(&run.export.message_id)
        };
        let unused_run = self.runs.iter().filter(is_unused).min_by_key(|run| {
            matches!(run.origin, RunOrigin::Log(_, RunState::NeedsApproval | RunState::Cancelled))
        });
        let run = matcher.find_complete_run()?.or(unused_run);
        let (run, accounts) = (run.ok_or(Mismatch::Empty)?, matcher.take_accounts());
        let bank_details = Some(&accounts).filter(|details| !details.accounts.is_empty());
        let (export, notice) = (&run.export, self.get_expected_notice(text, run));
        let file = PaymentFile { export, bank_details, debtor: None, execution_date: None, notice };
        compare_lines(text, &String::from_utf8_lossy(&file.render_bytes(PaymentFormat::Csv)?))?;
        if bank_details.is_some() {
            let digest = hash_creditors(list_creditors(run, &accounts));
            self.validate_accounts(run, digest, |recorded| recorded.creditors)?;
        }
        Ok(run)
    }

    fn reconcile_pain001(&self, text: &str) -> Result<&'a ProvenRun, Mismatch> {
        let LocalFields { execution_date, debtor, creditors } = parse_local_fields(text)?;
        let profile = if text.contains("<ChrgBr>") { Profile::Scheme } else { Profile::Schema };
        let mut matcher = RunMatcher::new(self, profile);
        for (payment_id, creditor) in creditors {
            matcher.match_payment(&payment_id, creditor.into_account()?)?;
        }
        let run = matcher.find_complete_run()?.ok_or(Mismatch::Empty)?;
        let profile = if run.origin == RunOrigin::Version3 { profile } else { Profile::Scheme };
        let (accounts, debtor) = (matcher.take_accounts(), debtor.into_account()?);
        let (bank_details, debtor) = (debtor.is_some().then_some(&accounts), debtor.as_ref());
        let notice = self.get_expected_notice(text, run);
        let file =
            PaymentFile { export: &run.export, bank_details, debtor, execution_date, notice };
        let expected = Document { file: &file, profile }.render_xml()?;
        compare_lines(text, &String::from_utf8_lossy(&expected))?;
        let is_logged = matches!(run.origin, RunOrigin::Log(..));
        if debtor.is_some() || is_logged {
            let parties = Vec::from_iter(debtor.into_iter().chain(list_creditors(run, &accounts)));
            let digest = hash_parties(parties.into_par_iter().cloned());
            self.validate_accounts(run, digest, |recorded| recorded.parties)?;
        }
        let expected_debtor = match self.bank_details.zip(run.export.get_payer()) {
            Some((details, payer)) => {
                Some(details.get_account(payer).or(Err(Mismatch::OtherDebtor))?)
            }
            None => self.debtor,
        };
        match expected_debtor.map(|account| profile.convert_account(account)) {
            Some(expected) if debtor != Some(&expected) => Err(Mismatch::OtherDebtor),
            None if debtor.is_some() && !is_logged => Err(Mismatch::UncheckedAccounts {
                run_id: run.export.run_id.clone(),
                option: "--debtor",
            }),
            _ => Ok(run),
        }
    }

    /// Checks the `digest` of a file's accounts. [`RunMatcher`] has compared them with the bank details.
    fn validate_accounts(
        &self,
        run: &ProvenRun,
        digest: Hash,
        select_digest: fn(AccountDigests) -> Option<Hash>,
    ) -> Result<(), Mismatch> {
        let run_id = run.export.run_id.clone();
        match run.origin {
            RunOrigin::Log(accounts, _) => match select_digest(accounts) {
                Some(recorded) if recorded == digest => Ok(()),
                Some(_) => Err(Mismatch::ChangedAccounts(run_id)),
                None => Err(Mismatch::UnrecordedAccounts(run_id)),
            },
            _ if self.bank_details.is_some() => Ok(()),
            _ => Err(Mismatch::UncheckedAccounts { run_id, option: "--bank-details" }),
        }
    }

    /// Returns the notice that the file `text` of `run` must have.
    fn get_expected_notice(&self, text: &str, run: &ProvenRun) -> Option<Notice> {
        let has_notice = Notice::find_in_file(text).is_some()
            || text.lines().next().is_some_and(|line| line.ends_with(NOTICE_COLUMN));
        (self.is_test_network && (has_notice || run.origin != RunOrigin::Version3))
            .then_some(Notice::TestNetwork)
    }
}

fn list_creditors<'a>(
    run: &'a ProvenRun,
    accounts: &'a BankDetails,
) -> impl Iterator<Item = &'a BankAccount> {
    run.export.payments.iter().filter_map(|payment| accounts.get_account(&payment.beneficiary).ok())
}

/// Matches the payments of one file to those of one run.
struct RunMatcher<'a> {
    runs: &'a [ProvenRun],
    /// The payments of `run` by `payment_id`.
    unmatched: HashMap<&'a str, &'a Payment>,
    /// The one that has the file's first payment.
    run: Option<&'a ProvenRun>,
    bank_details: Option<&'a BankDetails>,
    /// Decides the form of an account in the file.
    profile: Profile,
    /// The account of each beneficiary's first payment in the file.
    accounts: HashMap<&'a str, Option<BankAccount>>,
}

impl<'a> RunMatcher<'a> {
    fn new(&Reconciler { runs, bank_details, .. }: &Reconciler<'a>, profile: Profile) -> Self {
        Self {
            runs,
            unmatched: HashMap::new(),
            run: None,
            bank_details,
            profile,
            accounts: HashMap::new(),
        }
    }

    fn match_payment(
        &mut self,
        payment_id: &str,
        account: Option<BankAccount>,
    ) -> Result<(&'a Payment, &'a PaymentExport), Mismatch> {
        let create_unknown = || Mismatch::UnknownPayment(format!("{payment_id:.60}"));
        let find_payment = |run: &'a ProvenRun| {
            Some((run.export.payments.iter().find(|row| row.payment_id == payment_id)?, run))
        };
        let run = match self.run {
            Some(run) => run,
            None => {
                let (_, run) =
                    self.runs.iter().find_map(find_payment).ok_or_else(create_unknown)?;
                self.unmatched
                    .extend(run.export.payments.iter().map(|row| (&*row.payment_id, row)));
                *self.run.insert(run)
            }
        };
        let Some(payment) = self.unmatched.remove(payment_id) else {
            let mut others = self.runs.iter().filter(|other| !std::ptr::eq(*other, run));
            let (payment, other) = others.find_map(find_payment).ok_or_else(create_unknown)?;
            let (job_id, run_id) = (payment.job_id.clone(), other.export.run_id.clone());
            return Err(Mismatch::OtherRun { job_id, run_id });
        };
        let job_id = payment.job_id.clone();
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
        Ok((payment, &run.export))
    }

    /// Returns the accounts of the matched payments.
    fn take_accounts(&mut self) -> BankDetails {
        let accounts = (self.accounts.drain())
            .filter_map(|(beneficiary, account)| Some((beneficiary.to_owned(), account?)));
        BankDetails { accounts: accounts.collect(), rules: DetailRules::Migrated }
    }

    /// Returns the run of the matched payments, and fails if it has others.
    fn find_complete_run(&self) -> Result<Option<&'a ProvenRun>, Mismatch> {
        let Some(run) = self.run else { return Ok(None) };
        match run.export.payments.iter().find(|row| self.unmatched.contains_key(&*row.payment_id)) {
            Some(Payment { job_id, .. }) => Err(Mismatch::MissingPayment {
                job_id: job_id.clone(),
                run_id: run.export.run_id.clone(),
            }),
            None => Ok(Some(run)),
        }
    }
}

fn match_csv_rows(text: &str, matcher: &mut RunMatcher) -> Result<(), Mismatch> {
    let schema = Schema {
        required: &CSV_COLUMNS,
        optional: &[],
        supplementary: &[NOTICE_COLUMN],
        ..Schema::default()
    };
    read_recorded_table(text.as_bytes(), &schema, |row| {
        let has_account = row.parse_optional("iban", str::parse::<String>)?.is_some();
        // The run's digest or the bank details decide whether the account is right.
        let account = has_account.then(|| DetailRules::Migrated.parse_account(row)).transpose()?;
        let payment_id: String = row.parse_required("payment_id", str::parse)?;
        let (payment, export) = (matcher.match_payment(&payment_id, account))
            .map_err(|mismatch| row.create_row_error(mismatch))?;
        for (column, expected) in [
            ("job_id", &payment.job_id),
            ("beneficiary", &payment.beneficiary),
            ("payout", &payment.payout.to_string()),
            ("currency", &export.currency),
            ("run_id", &export.run_id),
        ] {
            row.parse_required(column, |text| {
                (text == expected).then_some(()).ok_or_else(|| format!("expected {expected:?}"))
            })?;
        }
        Ok(())
    })?;
    Ok(())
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
