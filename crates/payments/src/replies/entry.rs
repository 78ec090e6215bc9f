//! The entries of a bank's file, whatever its format.

use super::{camt, pain002, table::parse_table};
use gerdt_jobs_file::TableError;
use gerdt_types::{Amount, BankAnswer, Hash, escape_text, hash_value};
use quick_xml::{Reader, events::Event};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

const MAX_TEXT_LENGTH: usize = 200;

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
    /// The entries of each status report, statement or table. No message qualifies another.
    pub(super) messages: Vec<Vec<BankEntry>>,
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
    /// Whether it is a debit that reverses a credit.
    pub reverses_credit: bool,
    /// The number of payments that it is about, if a status report states that.
    pub payment_count: Option<usize>,
    /// On the first transaction of a collective booking: their number, the booked amount, and whether that is a debit.
    pub collective_booking: Option<(usize, Money, bool)>,
    /// The ways in which the bank states the amount.
    pub amounts: Vec<Money>,
    pub reason: Option<String>,
    pub booking_date: Option<u32>,
    /// `AcctSvcrRef`, which most banks repeat in each report of one booking.
    pub booking_reference: Option<String>,
    /// The reference under which release 0.6.0 has recorded the debit, if that is now a placeholder.
    pub former_reference: Option<String>,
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
    /// If absent, the ledger's.
    #[serde(rename = "@Ccy")]
    pub currency: Option<String>,
    #[serde(rename = "$text", default)]
    pub value: String,
}

impl BankFile {
    pub fn parse(name: String, bytes: &[u8]) -> Result<Self, BankFileError> {
        // Ids, codes and amounts are ASCII, so another 8-bit encoding damages only the bank's remarks.
        let text = &encoding_rs::UTF_8.decode(bytes).0;
        let messages = match text.trim_start().starts_with('<') {
            true => parse_messages(text)?,
            false => vec![parse_table(bytes)?],
        };
        Ok(Self { name, digest: hash_value("bank file", &bytes), messages })
    }

    pub fn count_entries(&self) -> usize {
        self.messages.iter().map(Vec::len).sum()
    }
}

/// Finds the messages at any depth, because banks wrap them in envelopes of their own.
fn parse_messages(text: &str) -> Result<Vec<Vec<BankEntry>>, BankFileError> {
    let (mut reader, mut elements) = (Reader::from_str(text), Vec::new());
    let (mut depth, mut message_count) = (0usize, 0);
    loop {
        let offset = reader.buffer_position() as usize;
        match reader.read_event()? {
            Event::Start(start) => {
                let element = start.local_name().into_inner();
                message_count +=
                    usize::from(element == "CstmrPmtStsRpt" || element.starts_with("BkToCstmr"));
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
                    message_count,
                    list_entries,
                    element.to_owned(),
                    offset..reader.buffer_position() as usize,
                ));
            }
            Event::End(_) => depth = depth.saturating_sub(1),
            Event::Eof if depth > 0 => return Err(BankFileError::Truncated),
            Event::Eof if message_count > 0 => break,
            Event::Eof => return Err(BankFileError::UnknownMessage),
            _ => {}
        }
    }
    let results = elements.into_par_iter().map(|(message_number, list_entries, element, range)| {
        let offset = range.start;
        let entries = list_entries(&text[range]);
        (message_number, entries.map_err(|cause| BankFileError::Element { element, offset, cause }))
    });
    let mut messages = vec![Vec::new(); message_count + 1];
    // The first error counts, whichever thread finds it.
    for (message_number, entries) in results.collect::<Vec<_>>() {
        messages[message_number].extend(entries?);
    }
    Ok(messages)
}

/// Returns the date with which `text` starts as the number YYYYMMDD.
pub(super) fn parse_booking_date(text: &str) -> Option<u32> {
    let date: jiff::civil::Date = text.trim().get(.."YYYY-MM-DD".len())?.parse().ok()?;
    date.strftime("%Y%m%d").to_string().parse().ok()
}

/// Some banks change the letter case of a reference, and all have placeholders for a missing one.
pub(super) fn normalize_reference(text: Option<String>) -> Option<String> {
    let text = text?.trim().to_ascii_lowercase();
    let letters = text.replace(|letter: char| !letter.is_alphanumeric(), "");
    let placeholders =
        ["", "na", "none", "nonref", "noref", "notprovided", "notavailable", "null", "unknown"];
    let is_placeholder = placeholders.contains(&letters.trim_start_matches('0'));
    (!is_placeholder).then_some(text)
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
        amount.parse().ok().filter(|_| {
            self.currency.as_ref().is_none_or(|own| own.trim().eq_ignore_ascii_case(currency))
        })
    }
}

impl BankEntry {
    pub fn describe_problem(&self, file: &BankFile, problem: String) -> UnmatchedEntry {
        let reference = self.payment_id.as_ref().or(self.message_ids.first());
        let amount = self.amounts.first();
        UnmatchedEntry {
            file: file.name.clone(),
            reference: reference.map(|text| format_text(text)),
            stated_amount: amount.map(|row| {
                format_text(&format!(
                    "{} {}",
                    row.value.trim(),
                    row.currency.as_deref().unwrap_or_default()
                ))
            }),
            problem,
            text: format_text(&Vec::from_iter(self.text.split_whitespace()).join(" ")),
        }
    }
}
