//! ISO 20022 customer credit transfer initiation (pain.001.001.09).

use crate::{
    BankAccount, Notice, Payment, PaymentFile,
    scheme::{MAX_REMITTANCE_LENGTH, convert_text},
};
use gerdt_types::AmountFormat;
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use quick_xml::{
    Writer,
    events::{BytesComment, BytesDecl, BytesText, Event},
};
use rayon::prelude::*;
use std::{io, mem};

const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:pain.001.001.09";
/// The standard's placeholder for a mandatory identifier that the sender does not have.
const NOT_PROVIDED: &str = "NOTPROVIDED";
/// The transfers that one thread renders at a time.
const PART_PAYMENT_COUNT: usize = 1024;

type XmlWriter = Writer<Vec<u8>>;

/// The rules that a file follows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Profile {
    /// Those of the payment scheme.
    Scheme,
    /// Only the schema, as up to release 0.3.0. Audits must still be able to check such files.
    Schema,
}

/// One payment instruction with one transfer per payment.
pub(crate) struct Document<'a> {
    pub file: &'a PaymentFile<'a>,
    pub profile: Profile,
}

impl Document<'_> {
    pub fn render_xml(&self) -> io::Result<Vec<u8>> {
        let PaymentFile { export, execution_date, notice, .. } = self.file;
        if export.payments.is_empty() {
            return Err(io::Error::other("the run has no payment, and pain.001 requires one"));
        }
        let total = export.compute_total();
        if total.0 >= 10u64.pow(18) {
            return Err(io::Error::other(format!(
                "the total is {total}, but pain.001 allows 18 digits"
            )));
        }
        let created_at =
            Timestamp::from_second(export.timestamp_s as i64).map_err(io::Error::other)?;
        let execution_date = execution_date.unwrap_or(TimeZone::UTC.to_datetime(created_at).date());
        let mut xml = Writer::new_with_indent(Vec::new(), ' ', 1);
        xml.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
        if let Some(notice) = notice {
            let comment =
                BytesComment::new(notice.get_text()).expect("a notice has no double hyphen");
            xml.write_event(Event::Comment(comment))?;
        }
        xml.create_element("Document").with_attribute(("xmlns", NAMESPACE)).write_inner_content(
            |xml| {
                write_parent(xml, "CstmrCdtTrfInitn", |xml| {
                    write_parent(xml, "GrpHdr", |xml| self.write_group_header(xml, created_at))?;
                    write_parent(xml, "PmtInf", |xml| self.write_instruction(xml, execution_date))
                })
            },
        )?;
        xml.get_mut().push(b'\n');
        Ok(xml.into_inner())
    }

    /// A preview names no paying account, so that no bank can execute it.
    fn get_debtor(&self) -> Option<BankAccount> {
        let debtor = self.file.debtor.filter(|_| self.file.notice != Some(Notice::Preview));
        debtor.map(|debtor| self.profile.convert_account(debtor))
    }

    fn write_group_header(&self, xml: &mut XmlWriter, created_at: Timestamp) -> io::Result<()> {
        write_text(xml, "MsgId", &self.file.export.message_id)?;
        write_text(xml, "CreDtTm", &created_at.to_string())?;
        self.write_control_totals(xml)?;
        let debtor = self.get_debtor();
        let name = debtor.as_ref().map_or(NOT_PROVIDED, |debtor| &debtor.name);
        write_text(xml, "InitgPty/Nm", self.file.notice.map_or(name, |notice| notice.get_text()))
    }

    fn write_control_totals(&self, xml: &mut XmlWriter) -> io::Result<()> {
        write_text(xml, "NbOfTxs", &self.file.export.payments.len().to_string())?;
        write_text(xml, "CtrlSum", &self.file.export.compute_total().to_string())
    }

    fn write_instruction(&self, xml: &mut XmlWriter, execution_date: Date) -> io::Result<()> {
        let (export, debtor) = (self.file.export, self.get_debtor());
        let is_sepa = self.profile == Profile::Scheme
            && (export.payments.par_iter())
                .all(|payment| self.file.get_transfer(payment).is_some_and(|row| row.is_sepa()));
        write_text(xml, "PmtInfId", &export.message_id)?;
        write_text(xml, "PmtMtd", "TRF")?;
        self.write_control_totals(xml)?;
        if is_sepa {
            write_text(xml, "PmtTpInf/SvcLvl/Cd", "SEPA")?;
        }
        write_text(xml, "ReqdExctnDt/Dt", &execution_date.to_string())?;
        match &debtor {
            Some(debtor) => write_party(xml, "Dbtr", debtor)?,
            None => {
                write_text(xml, "Dbtr/Nm", NOT_PROVIDED)?;
                write_text(xml, "DbtrAcct/Id/Othr/Id", NOT_PROVIDED)?;
            }
        }
        match debtor.and_then(|debtor| debtor.bic) {
            Some(bic) => write_text(xml, "DbtrAgt/FinInstnId/BICFI", &bic)?,
            None => write_text(xml, "DbtrAgt/FinInstnId/Othr/Id", NOT_PROVIDED)?,
        }
        if self.profile == Profile::Scheme {
            write_text(xml, "ChrgBr", if is_sepa { "SLEV" } else { "SHAR" })?;
        }
        // A clone of the emptied writer continues at its indentation.
        let (mut bytes, format) = (mem::take(xml.get_mut()), AmountFormat::get_current());
        let parts = export.payments.par_chunks(PART_PAYMENT_COUNT).map(|payments| {
            let mut xml = xml.clone();
            let write_payment = |payment| {
                write_parent(&mut xml, "CdtTrfTxInf", |xml| self.write_transfer(xml, payment))
            };
            format.run_scoped(|| payments.iter().try_for_each(write_payment))?;
            Ok(xml.into_inner())
        });
        parts.collect::<io::Result<Vec<_>>>()?.into_iter().for_each(|part| bytes.extend(part));
        *xml.get_mut() = bytes;
        Ok(())
    }

    fn write_transfer(&self, xml: &mut XmlWriter, payment: &Payment) -> io::Result<()> {
        write_text(xml, "PmtId/EndToEndId", &payment.payment_id)?;
        write_parent(xml, "Amt", |xml| {
            let element =
                xml.create_element("InstdAmt").with_attribute(("Ccy", &*self.file.export.currency));
            element.write_text_content(BytesText::new(&payment.payout.to_string())).map(drop)
        })?;
        if let Some(creditor) = self.file.get_creditor(payment)? {
            if let Some(bic) = &creditor.bic {
                write_text(xml, "CdtrAgt/FinInstnId/BICFI", bic)?;
            }
            write_party(xml, "Cdtr", &self.profile.convert_account(creditor))?;
        } else {
            // Never as an account identifier: a bank could read a numeric reference as an account.
            write_text(xml, "Cdtr/Nm", &payment.beneficiary)?;
        }
        let remittance = match self.profile {
            Profile::Scheme => &convert_text(&payment.job_id, MAX_REMITTANCE_LENGTH),
            Profile::Schema => &payment.job_id,
        };
        if remittance.is_empty() { Ok(()) } else { write_text(xml, "RmtInf/Ustrd", remittance) }
    }
}

impl Profile {
    /// Returns the account as a file of this profile holds it.
    pub fn convert_account(self, account: &BankAccount) -> BankAccount {
        match self {
            Self::Scheme => account.convert_texts(),
            Self::Schema => BankAccount { address: None, ..account.clone() },
        }
    }
}

/// Writes the element `role` and that of its account.
fn write_party(xml: &mut XmlWriter, role: &str, account: &BankAccount) -> io::Result<()> {
    write_parent(xml, role, |xml| {
        write_text(xml, "Nm", &account.name)?;
        let Some(address) = &account.address else { return Ok(()) };
        write_parent(xml, "PstlAdr", |xml| {
            address.list_fields().try_for_each(|(element, text)| write_text(xml, element, text))
        })
    })?;
    write_text(xml, &format!("{role}Acct/Id/IBAN"), account.iban.as_str())
}

fn write_parent(
    xml: &mut XmlWriter,
    name: &str,
    write_children: impl FnOnce(&mut XmlWriter) -> io::Result<()>,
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
