//! The entries of a bank's file, whatever its format.

use super::{camt, pain002};
use gerdt_jobs_file::{Schema, TableError, parse_amount, read_table};
use gerdt_types::{Amount, BankAnswer, Hash, MAX_REASON_BYTES, escape_text, hash_value};
use jiff::{Timestamp, tz::Offset};
use quick_xml::{Reader, events::Event};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// ISO 20022's reasons for refusing a second copy of a message, an instruction or a payment.
const DUPLICATE_CODES: [&str; 8] = ["AM05", "DUPL", "DU01", "DU02", "DU03", "DU04", "DU05", "RF01"];
/// The codes that state no reason.
const UNSPECIFIED_CODES: [&str; 4] = ["NARR", "MS01", "MS02", "MS03"];
const MAX_TEXT_LENGTH: usize = 200;
/// No time zone has a later date than this one.
const LATEST_UTC_OFFSET: Offset = Offset::constant(14);

#[derive(Debug, thiserror::Error)]
pub enum BankFileError {
    #[error("invalid XML: {}", format_text(&.0.to_string()))]
    Xml(#[from] quick_xml::Error),
    #[error("the XML ends before its elements do; get the file again")]
    Truncated,
    #[error("invalid {element} at byte {offset}: {}", format_text(&cause.to_string()))]
    Element { element: String, offset: usize, cause: quick_xml::DeError },
    #[error("expected a pain.002, camt.052, camt.053 or camt.054 message")]
    UnknownMessage,
    #[error("expected ISO 20022 XML, or a table of payment_id and status: {0}")]
    Table(#[from] TableError),
}

/// A parsed file of a bank.
#[derive(Debug)]
pub struct BankFile {
    pub name: String,
    pub digest: Hash,
    pub(super) entries: Vec<BankEntry>,
}

/// One statement of a bank about a payment, or else about a whole file.
#[derive(Clone, Debug, Default)]
pub(super) struct BankEntry {
    pub payment_id: Option<String>,
    /// Each may be the id of the payment's file.
    pub message_ids: Vec<String>,
    /// Absent if the entry says nothing that can be recorded.
    pub answer: Option<BankAnswer>,
    /// Why the answer is absent or unclear, or needs the owner's confirmation.
    pub doubt: Option<&'static str>,
    /// Whether it is a booked or pending debit.
    pub is_debit: bool,
    /// The ways in which the bank states the amount.
    pub amounts: Vec<Money>,
    pub reason: Option<String>,
    pub booking_date: Option<u32>,
    /// `AcctSvcrRef`, which most banks repeat in each report of one booking.
    pub booking_reference: Option<String>,
    /// Whether it is a rejection in a status report, which names a file but not which copy of it.
    pub may_reject_copy: bool,
    /// Whether its reason or text calls the payment a duplicate.
    pub mentions_duplicate: bool,
    /// Whether it states that the bank has accepted a part of its file, or all.
    pub accepts_file: bool,
    /// The bank's own words.
    pub text: String,
}

/// An entry that has changed nothing, or less than it seems to say.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct UnmatchedEntry {
    pub file: String,
    /// The entry's payment id, or else its message id.
    pub reference: Option<String>,
    /// As the bank has written it, with the currency.
    pub stated_amount: Option<String>,
    pub problem: String,
    pub text: String,
}

#[derive(Clone, Debug, Deserialize)]
pub(super) struct Money {
    #[serde(rename = "@Ccy", default)]
    currency: String,
    #[serde(rename = "$text", default)]
    value: String,
}

/// `StsRsnInf` or `RtrInf`.
#[derive(Default, Deserialize)]
pub(super) struct ReasonInformation {
    #[serde(rename = "Rsn", default)]
    reason: Code,
    #[serde(rename = "AddtlInf", default)]
    texts: Vec<String>,
}

#[derive(Default, Deserialize)]
pub(super) struct Code {
    /// Older versions have some codes without an element.
    #[serde(rename = "Cd", alias = "$text")]
    pub standard: Option<String>,
    #[serde(rename = "Prtry")]
    proprietary: Option<String>,
}

impl BankFile {
    pub fn parse(name: String, bytes: &[u8]) -> Result<Self, BankFileError> {
        // Ids, codes and amounts are ASCII, so another 8-bit encoding damages only the bank's remarks.
        let text = &encoding_rs::UTF_8.decode(bytes).0;
        let entries = match text.trim_start().starts_with('<') {
            true => parse_messages(text)?,
            false => parse_table(bytes)?,
        };
        Ok(Self { name, digest: hash_value("bank file", &bytes), entries })
    }

    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }
}

/// Finds the messages at any depth, because banks wrap them in envelopes of their own.
fn parse_messages(text: &str) -> Result<Vec<BankEntry>, BankFileError> {
    let (mut reader, mut elements) = (Reader::from_str(text), Vec::new());
    let (mut depth, mut has_message) = (0usize, false);
    loop {
        let offset = reader.buffer_position() as usize;
        match reader.read_event()? {
            Event::Start(start) => {
                let element = start.local_name().into_inner();
                has_message |= element == "CstmrPmtStsRpt" || element.starts_with("BkToCstmr");
                let list_entries = match element {
                    "CstmrPmtStsRpt" => pain002::list_entries,
                    "Ntry" => camt::list_entries,
                    _ => {
                        depth += 1;
                        continue;
                    }
                };
                reader.read_to_end(start.name())?;
                elements.push((
                    list_entries,
                    element.to_owned(),
                    offset..reader.buffer_position() as usize,
                ));
            }
            Event::End(_) => depth = depth.saturating_sub(1),
            Event::Eof if depth > 0 => return Err(BankFileError::Truncated),
            Event::Eof if has_message => break,
            Event::Eof => return Err(BankFileError::UnknownMessage),
            _ => {}
        }
    }
    let results = elements.into_par_iter().map(|(list_entries, element, range)| {
        let offset = range.start;
        list_entries(&text[range]).map_err(|cause| BankFileError::Element {
            element,
            offset,
            cause,
        })
    });
    // The first error counts, whichever thread finds it.
    let lists: Vec<_> = results.collect::<Vec<_>>().into_iter().collect::<Result<_, _>>()?;
    Ok(lists.into_iter().flatten().collect())
}

/// Reads the answers of a bank that writes no ISO 20022. Its author has confirmed each one.
fn parse_table(bytes: &[u8]) -> Result<Vec<BankEntry>, TableError> {
    let (required, supplementary) =
        (&["payment_id", "status"], &["reason", "booking_date", "kept_amount"]);
    let (schema, mut entries) =
        (Schema { required, supplementary, ..Schema::default() }, Vec::new());
    // A mistyped later date would override every booking before it, and no table could correct it.
    let now = LATEST_UTC_OFFSET.to_datetime(Timestamp::now());
    let today = parse_booking_date(&now.date().to_string());
    read_table(bytes, &schema, |row| {
        let kept_amount = row.parse_optional("kept_amount", parse_amount)?;
        let answer = row.parse_required("status", |text| {
            match (&*text.to_ascii_lowercase(), kept_amount) {
                ("partly_paid", Some(amount)) => Ok(BankAnswer::PartlyPaid(amount)),
                ("partly_paid", None) => Err("it needs a kept_amount"),
                (_, Some(_)) => Err("only partly_paid has a kept_amount"),
                ("paid", _) => Ok(BankAnswer::Paid),
                ("rejected", _) => Ok(BankAnswer::Rejected),
                ("returned", _) => Ok(BankAnswer::Returned),
                ("reinstated", _) => Ok(BankAnswer::Reinstated),
                ("unpaid", _) => Ok(BankAnswer::Unpaid),
                _ => Err("expected paid, rejected, returned, reinstated, unpaid or partly_paid"),
            }
        })?;
        let payment_id = normalize_reference(Some(row.parse_required("payment_id", str::parse)?));
        let reason = row.parse_optional("reason", str::parse::<String>)?;
        let reason = Code { standard: reason, proprietary: None };
        let booking_date = row.parse_optional("booking_date", |text| {
            let date = parse_booking_date(text).filter(|&date| Some(date) <= today);
            date.ok_or("expected today or an earlier date, as YYYY-MM-DD")
        })?;
        if matches!(answer, BankAnswer::Reinstated | BankAnswer::Unpaid | BankAnswer::PartlyPaid(_))
        {
            row.parse_required("status", |_| booking_date.ok_or("it needs a booking_date"))?;
        }
        let mut entry = BankEntry {
            payment_id,
            answer: Some(answer),
            is_debit: answer == BankAnswer::Paid && booking_date.is_some(),
            booking_date,
            // A later table may repeat the rows of an earlier one.
            booking_reference: Some(String::new()),
            ..BankEntry::default()
        };
        entry.add_reasons(&[&ReasonInformation { reason, texts: Vec::new() }]);
        entry.doubt = entry.doubt.filter(|_| answer == BankAnswer::Returned);
        entries.push(entry);
        Ok(())
    })?;
    Ok(entries)
}

/// Returns the date with which `text` starts as the number YYYYMMDD.
pub(super) fn parse_booking_date(text: &str) -> Option<u32> {
    let date: jiff::civil::Date = text.trim().get(.."YYYY-MM-DD".len())?.parse().ok()?;
    date.strftime("%Y%m%d").to_string().parse().ok()
}

/// Some banks change the letter case of a reference, and all have placeholders for a missing one.
pub(super) fn normalize_reference(text: Option<String>) -> Option<String> {
    let text = text?.trim().to_ascii_lowercase();
    (!matches!(&*text, "" | "notprovided" | "nonref")).then_some(text)
}

/// Makes a part of a bank's file safe for a terminal.
fn format_text(text: &str) -> String {
    escape_text(&format!("{:.MAX_TEXT_LENGTH$}", text.trim()))
}

impl Money {
    /// Returns the amount if it is in `currency`. The schemas allow five decimals in any currency.
    pub fn parse_amount(&self, currency: &str) -> Option<Amount> {
        let (units, fraction) =
            self.value.trim().split_once('.').unwrap_or((self.value.trim(), ""));
        let amount =
            format!("0{}.{}", units.trim_start_matches('+'), fraction.trim_end_matches('0'));
        amount.parse().ok().filter(|_| self.currency.trim() == currency)
    }
}

impl BankEntry {
    /// Records why the bank has refused or returned the payment. `reasons` start with its own.
    ///
    /// The first copy of a duplicate is paid. Banks also report one in their own words, so a rejection
    /// counts only if it has a standard code.
    pub fn add_reasons(&mut self, reasons: &[&ReasonInformation]) {
        let standard_codes = reasons.iter().filter_map(|row| row.reason.standard.as_deref());
        let proprietary_codes = reasons.iter().filter_map(|row| row.reason.proprietary.as_deref());
        let mut standard_codes = standard_codes.map(str::trim);
        let mut codes = standard_codes.clone().chain(proprietary_codes.map(str::trim));
        let is_duplicate = |code: &&str| DUPLICATE_CODES.contains(&&*code.to_ascii_uppercase());
        let duplicate_code = codes.clone().find(is_duplicate);
        // The code is stored on the ledger, where a bank's free text could publish a name.
        let is_code = |code: &&str| {
            (1..=MAX_REASON_BYTES).contains(&code.len())
                && code.bytes().all(|byte| byte.is_ascii_alphanumeric())
        };
        self.reason = duplicate_code.or(codes.find(is_code)).map(str::to_owned);
        let texts =
            Vec::from_iter(reasons.iter().flat_map(|row| &row.texts).map(|text| text.trim()));
        if !texts.is_empty() {
            self.text = texts.join(" ");
        }
        let is_suspect = duplicate_code.is_some() || self.text.to_lowercase().contains("dupli");
        self.mentions_duplicate = is_suspect;
        match self.answer {
            Some(BankAnswer::Rejected) if duplicate_code.is_some() => {
                self.answer = Some(BankAnswer::Accepted);
            }
            Some(BankAnswer::Rejected)
                if is_suspect || standard_codes.all(|code| UNSPECIFIED_CODES.contains(&code)) =>
            {
                self.doubt = Some("no specific reason code excludes that it rejects a second copy");
            }
            Some(BankAnswer::Returned) if is_suspect => {
                self.answer = Some(BankAnswer::UnclearCredit);
                self.doubt = Some("it returns a duplicate, so another copy may be paid");
            }
            _ => {}
        }
    }

    pub fn describe_problem(&self, file: &BankFile, problem: String) -> UnmatchedEntry {
        let reference = self.payment_id.as_ref().or(self.message_ids.first());
        let amount = self.amounts.first();
        UnmatchedEntry {
            file: file.name.clone(),
            reference: reference.map(|text| format_text(text)),
            stated_amount: amount
                .map(|row| format_text(&format!("{} {}", row.value.trim(), row.currency))),
            problem,
            text: format_text(&Vec::from_iter(self.text.split_whitespace()).join(" ")),
        }
    }
}
