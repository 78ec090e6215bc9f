//! ISO 20022 customer payment status reports (pain.002), from version 3 on.

use super::entry::{BankEntry, Money, normalize_reference, parse_booking_date};
use super::reason::ReasonInformation;
use gerdt_types::BankAnswer;
use serde::Deserialize;

#[derive(Deserialize)]
struct Report {
    #[serde(rename = "GrpHdr", default)]
    header: Header,
    #[serde(rename = "OrgnlGrpInfAndSts")]
    group: Status,
    #[serde(rename = "OrgnlPmtInfAndSts", default)]
    instructions: Vec<Status>,
}

#[derive(Default, Deserialize)]
struct Header {
    #[serde(rename = "CreDtTm", default)]
    creation_time: String,
}

/// That of a message, of an instruction in it, or of a transaction in that.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Status {
    #[serde(rename = "OrgnlMsgId", alias = "OrgnlPmtInfId", alias = "OrgnlEndToEndId")]
    reference: Option<String>,
    #[serde(rename = "OrgnlMsgNmId")]
    message_name: String,
    #[serde(rename = "OrgnlNbOfTxs")]
    payment_count: String,
    #[serde(rename = "GrpSts", alias = "PmtInfSts", alias = "TxSts")]
    code: Option<String>,
    #[serde(rename = "StsRsnInf")]
    reasons: Vec<ReasonInformation>,
    #[serde(rename = "TxInfAndSts")]
    transactions: Vec<Status>,
    #[serde(rename = "OrgnlTxRef")]
    original: OriginalTransaction,
}

#[derive(Default, Deserialize)]
struct OriginalTransaction {
    #[serde(rename = "Amt", default)]
    amount: OriginalAmount,
}

#[derive(Default, Deserialize)]
struct OriginalAmount {
    #[serde(rename = "InstdAmt")]
    instructed: Option<Money>,
}

/// `text` is a `CstmrPmtStsRpt` element.
pub(super) fn list_entries(text: &str) -> Result<Vec<BankEntry>, quick_xml::DeError> {
    let mut entries = Vec::with_capacity(1);
    let Report { header, group, instructions } = quick_xml::de::from_str(text)?;
    if instructions.is_empty() {
        entries.push(create_file_entry(&[&group]));
    }
    for instruction in &instructions {
        let transactions = instruction.transactions.iter();
        entries.extend(transactions.map(|row| create_payment_entry([row, instruction, &group])));
        entries.push(create_instruction_entry(instruction, &group));
    }
    let date = parse_booking_date(&header.creation_time);
    let name = group.message_name.trim().to_ascii_lowercase();
    let is_about_request = ["camt.", "pain.007"].iter().any(|prefix| name.starts_with(prefix));
    for entry in &mut entries {
        // A file's acceptance omits its rejected payments, and a duplicate's says nothing new.
        let is_own_acceptance = entry.payment_id.is_some() && entry.accepts_file;
        entry.booking_date =
            date.filter(|_| entry.answer != Some(BankAnswer::Accepted) || is_own_acceptance);
        if is_about_request {
            entry.answer = None;
            entry.doubt = Some("it answers a request for a cancellation, not a payment file");
        }
    }
    Ok(entries)
}

impl Status {
    fn get_code(&self) -> Option<&str> {
        self.code.as_deref().map(str::trim)
    }
}

fn create_payment_entry(levels: [&Status; 3]) -> BankEntry {
    let ([transaction, ..], mut entry) = (levels, create_entry(&levels));
    entry.payment_id = normalize_reference(transaction.reference.clone());
    entry.message_ids.clear();
    let is_partial = levels.iter().find_map(|level| level.get_code()) == Some("PART");
    let has_only_reason = transaction.code.is_none() && !transaction.reasons.is_empty();
    if !entry.may_reject_copy && (is_partial || has_only_reason) {
        entry.answer = Some(BankAnswer::UnclearRejection);
        entry.doubt = Some("the report lists it without a status");
        entry.add_reasons(&Vec::from_iter(&transaction.reasons), &[]);
    }
    entry
}

/// Returns the status of the payments that `instruction` does not list.
fn create_instruction_entry(instruction: &Status, group: &Status) -> BankEntry {
    let mut entry = create_file_entry(&[instruction, group]);
    let instruction_id = normalize_reference(instruction.reference.clone());
    if group.get_code() == Some("PART") && !instruction.transactions.is_empty() {
        // A file has one instruction, so any other status of that is only about the listed payments.
        return BankEntry { message_ids: entry.message_ids, ..create_file_entry(&[group]) };
    }
    // A bank that splits a file gives each part an id and a status of its own.
    if entry.answer != Some(BankAnswer::Accepted)
        && instruction.get_code().is_some_and(|code| Some(code) != group.get_code())
        && entry.payment_count.is_none()
        && let Some(id) = instruction_id
    {
        entry.message_ids = vec![id];
    }
    let lacks_id = |row: &Status| normalize_reference(row.reference.clone()).is_none();
    if entry.answer == Some(BankAnswer::FilePaid) && instruction.transactions.iter().any(lacks_id) {
        // An exception without an id may be any of the payments.
        entry.answer = Some(BankAnswer::Accepted);
    }
    entry
}

fn create_file_entry(levels: &[&Status]) -> BankEntry {
    let entry = create_entry(levels);
    let answer = entry.answer.map(|answer| match answer {
        BankAnswer::Paid => BankAnswer::FilePaid,
        answer => answer,
    });
    let source = levels.iter().find(|level| level.code.is_some());
    let payment_count =
        source.and_then(|level| level.payment_count.trim().parse().ok()).filter(|&count| count > 0);
    BankEntry { answer, payment_count, ..entry }
}

/// Each of `levels` contains the previous one, which inherits a status that it lacks.
fn create_entry(levels: &[&Status]) -> BankEntry {
    let code = levels.iter().find_map(|level| level.get_code());
    let answer = match code {
        Some("ACSC" | "ACCC") => BankAnswer::Paid,
        Some("RJCT" | "CANC") => BankAnswer::Rejected,
        _ => BankAnswer::Accepted,
    };
    let references = levels.iter().filter_map(|level| normalize_reference(level.reference.clone()));
    let mut entry = BankEntry {
        message_ids: references.collect(),
        answer: Some(answer),
        amounts: Vec::from_iter(levels[0].original.amount.instructed.clone()),
        may_reject_copy: answer == BankAnswer::Rejected,
        accepts_file: code.is_some_and(|code| code == "PART" || code.starts_with("AC")),
        ..BankEntry::default()
    };
    if answer == BankAnswer::Rejected {
        entry.add_reasons(&Vec::from_iter(levels.iter().flat_map(|level| &level.reasons)), &[]);
    }
    entry
}
