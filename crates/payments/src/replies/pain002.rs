//! ISO 20022 customer payment status reports (pain.002), from version 3 on.

use super::entry::{BankEntry, Money, ReasonInformation, normalize_reference, parse_booking_date};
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
        for transaction in &instruction.transactions {
            let payment_id = normalize_reference(transaction.reference.clone());
            let entry = create_entry(&[transaction, instruction, &group]);
            entries.push(BankEntry { payment_id, message_ids: Vec::new(), ..entry });
        }
        let mut entry = create_file_entry(&[instruction, &group]);
        if entry.answer == Some(BankAnswer::FilePaid)
            && instruction
                .transactions
                .iter()
                .any(|row| normalize_reference(row.reference.clone()).is_none())
        {
            // An exception without an id may be any of the payments.
            entry.answer = Some(BankAnswer::Accepted);
        }
        entries.push(entry);
    }
    // An earlier declaration must not override a status that says paid.
    let date = parse_booking_date(&header.creation_time);
    for entry in &mut entries {
        let is_paid = matches!(entry.answer, Some(BankAnswer::Paid | BankAnswer::FilePaid));
        entry.booking_date = date.filter(|_| is_paid);
    }
    Ok(entries)
}

fn create_file_entry(levels: &[&Status]) -> BankEntry {
    let entry = create_entry(levels);
    let answer = entry.answer.map(|answer| match answer {
        BankAnswer::Paid => BankAnswer::FilePaid,
        answer => answer,
    });
    BankEntry { answer, ..entry }
}

/// Each of `levels` contains the previous one, which inherits a status that it lacks.
fn create_entry(levels: &[&Status]) -> BankEntry {
    let code = levels.iter().find_map(|level| level.code.as_deref()).map(str::trim);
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
        entry.add_reasons(&Vec::from_iter(levels.iter().flat_map(|level| &level.reasons)));
    }
    entry
}
