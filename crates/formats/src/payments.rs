//! Payment files: CSV, and ISO 20022 customer credit transfer initiation (pain.001.001.09).

use crate::{BankAccount, BankDetails, write_csv};
use gerdt_client::{Payment, PaymentExport};
use iban::IbanLike;
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use quick_xml::{
    Writer,
    events::{BytesDecl, BytesText, Event},
};
use std::io::{self, Write};

pub(crate) const CSV_COLUMNS: [&str; 9] =
    ["job_id", "beneficiary", "payout", "currency", "run_id", "payment_id", "name", "iban", "bic"];
const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:pain.001.001.09";
/// The standard's placeholder for a mandatory identifier that the sender does not have.
const NOT_PROVIDED: &str = "NOTPROVIDED";

/// The content of a payment file.
pub struct PaymentFile<'a> {
    pub export: &'a PaymentExport,
    /// If present, it must have an account for every payment.
    pub bank_details: Option<&'a BankDetails>,
    /// The paying account.
    pub debtor: Option<&'a BankAccount>,
    /// The default is the UTC date on which the run was recorded.
    pub execution_date: Option<Date>,
}

type XmlWriter<'a> = Writer<&'a mut dyn Write>;

impl PaymentFile<'_> {
    /// Writes one row per payment.
    pub fn write_csv(&self, output: &mut dyn Write) -> io::Result<()> {
        let PaymentExport { run, currency, payments, .. } = self.export;
        let rows = payments.iter().map(|payment| {
            let Payment { job_id, beneficiary, payout, payment_id, .. } = payment;
            let account = self.get_creditor(payment)?;
            let name = account.map(|account| &account.name);
            let iban = account.map(|account| account.iban.electronic_str());
            let bic = account.and_then(|account| account.bic.as_ref());
            Ok((job_id, beneficiary, payout, currency, &run.name, payment_id, name, iban, bic))
        });
        write_csv(output, &CSV_COLUMNS, rows.collect::<io::Result<Vec<_>>>()?)
    }

    /// Writes one payment instruction with one transfer per payment. The schema requires at least one.
    pub fn write_pain001(&self, output: &mut dyn Write) -> io::Result<()> {
        if self.export.payments.is_empty() {
            return Err(io::Error::other("the run has no payment, and pain.001 requires one"));
        }
        let total = self.export.compute_total();
        if total.0 >= 10u64.pow(18) {
            return Err(io::Error::other(format!(
                "the total is {total}, but pain.001 allows 18 digits"
            )));
        }
        let created_at =
            Timestamp::from_second(self.export.run.timestamp_s as i64).map_err(io::Error::other)?;
        let execution_date =
            self.execution_date.unwrap_or(TimeZone::UTC.to_datetime(created_at).date());
        let mut xml = Writer::new_with_indent(output, ' ', 1);
        xml.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
        xml.create_element("Document").with_attribute(("xmlns", NAMESPACE)).write_inner_content(
            |xml| {
                write_parent(xml, "CstmrCdtTrfInitn", |xml| {
                    write_parent(xml, "GrpHdr", |xml| self.write_group_header(xml, created_at))?;
                    write_parent(xml, "PmtInf", |xml| self.write_instruction(xml, execution_date))
                })
            },
        )?;
        writeln!(xml.into_inner())
    }

    fn get_creditor(&self, payment: &Payment) -> io::Result<Option<&BankAccount>> {
        Ok(self
            .bank_details
            .map(|details| details.get_account(&payment.beneficiary))
            .transpose()?)
    }

    fn get_debtor_name(&self) -> &str {
        self.debtor.map_or(NOT_PROVIDED, |debtor| &debtor.name)
    }

    fn write_group_header(&self, xml: &mut XmlWriter, created_at: Timestamp) -> io::Result<()> {
        write_text(xml, "MsgId", &self.export.message_id)?;
        write_text(xml, "CreDtTm", &created_at.to_string())?;
        self.write_control_totals(xml)?;
        write_text(xml, "InitgPty/Nm", self.get_debtor_name())
    }

    fn write_control_totals(&self, xml: &mut XmlWriter) -> io::Result<()> {
        write_text(xml, "NbOfTxs", &self.export.payments.len().to_string())?;
        write_text(xml, "CtrlSum", &self.export.compute_total().to_string())
    }

    fn write_instruction(&self, xml: &mut XmlWriter, execution_date: Date) -> io::Result<()> {
        write_text(xml, "PmtInfId", &self.export.message_id)?;
        write_text(xml, "PmtMtd", "TRF")?;
        self.write_control_totals(xml)?;
        write_text(xml, "ReqdExctnDt/Dt", &execution_date.to_string())?;
        write_text(xml, "Dbtr/Nm", self.get_debtor_name())?;
        match self.debtor {
            Some(debtor) => write_text(xml, "DbtrAcct/Id/IBAN", debtor.iban.electronic_str())?,
            None => write_text(xml, "DbtrAcct/Id/Othr/Id", NOT_PROVIDED)?,
        }
        match self.debtor.and_then(|debtor| debtor.bic.as_ref()) {
            Some(bic) => write_text(xml, "DbtrAgt/FinInstnId/BICFI", bic)?,
            None => write_text(xml, "DbtrAgt/FinInstnId/Othr/Id", NOT_PROVIDED)?,
        }
        (self.export.payments.iter()).try_for_each(|payment| {
            write_parent(xml, "CdtTrfTxInf", |xml| self.write_transfer(xml, payment))
        })
    }

    fn write_transfer(&self, xml: &mut XmlWriter, payment: &Payment) -> io::Result<()> {
        write_text(xml, "PmtId/EndToEndId", &payment.payment_id)?;
        write_parent(xml, "Amt", |xml| {
            let element =
                xml.create_element("InstdAmt").with_attribute(("Ccy", &*self.export.currency));
            element.write_text_content(BytesText::new(&payment.payout.to_string())).map(drop)
        })?;
        if let Some(creditor) = self.get_creditor(payment)? {
            if let Some(bic) = &creditor.bic {
                write_text(xml, "CdtrAgt/FinInstnId/BICFI", bic)?;
            }
            write_text(xml, "Cdtr/Nm", &creditor.name)?;
            write_text(xml, "CdtrAcct/Id/IBAN", creditor.iban.electronic_str())?;
        } else {
            // Never as an account identifier: a bank could read a numeric reference as an account.
            write_text(xml, "Cdtr/Nm", &payment.beneficiary)?;
        }
        write_text(xml, "RmtInf/Ustrd", &payment.job_id)
    }
}

fn write_parent<'a>(
    xml: &mut XmlWriter<'a>,
    name: &str,
    write_children: impl FnOnce(&mut XmlWriter<'a>) -> io::Result<()>,
) -> io::Result<()> {
    xml.create_element(name).write_inner_content(write_children).map(drop)
}

/// Writes escaped `text` inside the nested elements of the slash-separated `path`.
fn write_text(xml: &mut XmlWriter, path: &str, text: &str) -> io::Result<()> {
    match path.split_once('/') {
        Some((name, child_path)) => {
            write_parent(xml, name, |xml| write_text(xml, child_path, text))
        }
        None => xml.create_element(path).write_text_content(BytesText::new(text)).map(drop),
    }
}
