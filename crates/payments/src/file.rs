//! Payment files: their content, their notices, and the CSV format.

use crate::{
    BankAccount, BankDetails, MissingAccount, Payment, PaymentExport,
    pain001::{Document, Profile},
    scheme::Transfer,
};
use gerdt_jobs_file::write_csv;
use jiff::civil::Date;
use rayon::prelude::*;
use std::io;

pub(crate) const CSV_COLUMNS: [&str; 9] =
    ["job_id", "beneficiary", "payout", "currency", "run_id", "payment_id", "name", "iban", "bic"];
/// Follows [`CSV_COLUMNS`] in a file that has a [`Notice`].
pub(crate) const NOTICE_COLUMN: &str = "notice";

/// The format of a payment file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum PaymentFormat {
    Csv,
    /// ISO 20022 pain.001.001.09
    Pain001,
}

/// Marks a file that must not be paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice {
    /// The export recorded no run, so a later run would pay the same jobs.
    Preview,
    TestNetwork,
}

/// The content of a payment file.
pub struct PaymentFile<'a> {
    pub export: &'a PaymentExport,
    /// If present, it must have an account for every payment.
    pub bank_details: Option<&'a BankDetails>,
    /// The paying account.
    pub debtor: Option<&'a BankAccount>,
    /// The default is the UTC date on which the run was recorded.
    pub execution_date: Option<Date>,
    pub notice: Option<Notice>,
}

impl Notice {
    pub fn get_text(self) -> &'static str {
        match self {
            Self::Preview => "PREVIEW - DO NOT PAY",
            Self::TestNetwork => "TEST NETWORK - DO NOT PAY",
        }
    }

    /// Returns the notice of the payment file `text`. Both formats have it in the second line.
    pub fn find_in_file(text: &str) -> Option<Self> {
        let (header, line) = text.lines().zip(text.lines().skip(1)).next()?;
        let notice = match header.strip_suffix(NOTICE_COLUMN) {
            Some(_) => line.rsplit(',').next()?,
            None => line.strip_prefix("<!--")?.strip_suffix("-->")?,
        };
        [Self::Preview, Self::TestNetwork].into_iter().find(|known| known.get_text() == notice)
    }
}

impl PaymentFile<'_> {
    /// Returns the bytes of the file.
    pub fn render_bytes(&self, format: PaymentFormat) -> io::Result<Vec<u8>> {
        match format {
            PaymentFormat::Csv => self.render_csv(),
            PaymentFormat::Pain001 => {
                Document { file: self, profile: Profile::Scheme }.render_xml()
            }
        }
    }

    fn render_csv(&self) -> io::Result<Vec<u8>> {
        let PaymentExport { run_id, currency, payments, .. } = self.export;
        let notice = self.notice.map(Notice::get_text);
        let rows = payments.par_iter().map(|payment| {
            let Payment { job_id, beneficiary, payout, payment_id, .. } = payment;
            let account = self.get_creditor(payment)?;
            let name = account.map(|account| &account.name);
            let iban = account.map(|account| account.iban.as_str());
            let bic = account.and_then(|account| account.bic.as_ref());
            let account = (name, iban, bic);
            Ok((
                job_id,
                beneficiary,
                payout,
                currency,
                run_id,
                payment_id,
                account,
                notice.as_slice(),
            ))
        });
        let header = Vec::from_iter(CSV_COLUMNS.into_iter().chain(notice.and(Some(NOTICE_COLUMN))));
        let mut bytes = Vec::new();
        write_csv(&mut bytes, &header, rows.collect::<io::Result<Vec<_>>>()?)?;
        Ok(bytes)
    }

    pub(crate) fn get_creditor(
        &self,
        payment: &Payment,
    ) -> Result<Option<&BankAccount>, MissingAccount> {
        self.bank_details.map(|details| details.get_account(&payment.beneficiary)).transpose()
    }

    /// Returns `None` unless both accounts are known.
    pub(crate) fn get_transfer(&self, payment: &Payment) -> Option<Transfer<'_>> {
        let (debtor, creditor) = (self.debtor?, self.get_creditor(payment).ok()??);
        Some(Transfer { currency: &self.export.currency, amount: payment.payout, debtor, creditor })
    }
}
