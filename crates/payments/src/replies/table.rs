//! The answers of a bank that writes no ISO 20022, and the owner's declarations.

use super::entry::{BankEntry, Money, normalize_reference, parse_booking_date};
use super::reason::ReasonInformation;
use gerdt_jobs_file::{Schema, TableError, read_table};
use gerdt_types::BankAnswer;
use jiff::{Timestamp, tz::Offset};

/// No time zone has a later date than this one.
const LATEST_UTC_OFFSET: Offset = Offset::constant(14);
/// Those from `job_id` on are not read. They are the payment file's, from which a table can be made.
const SUPPLEMENTARY_COLUMNS: [&str; 13] = [
    "reason",
    "booking_date",
    "kept_amount",
    "amount",
    "currency",
    "payout",
    "job_id",
    "beneficiary",
    "run_id",
    "name",
    "iban",
    "bic",
    "notice",
];

/// The author of a table has confirmed each rejection whose reason mentions no duplicate.
pub(super) fn parse_table(bytes: &[u8]) -> Result<Vec<BankEntry>, TableError> {
    let schema = Schema {
        required: &["payment_id", "status"],
        supplementary: &SUPPLEMENTARY_COLUMNS,
        refuses_other_columns: true,
        aliases: &[("reason", "reason_code")],
        ..Schema::default()
    };
    let mut entries = Vec::new();
    // A mistyped later date would override every booking before it, and no table could correct it.
    let now = LATEST_UTC_OFFSET.to_datetime(Timestamp::now());
    let today = parse_booking_date(&now.date().to_string());
    read_table(bytes, &schema, |row| {
        let kept_amount = row.parse_amount("kept_amount")?;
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
        let currency = row.parse_optional("currency", str::parse::<String>)?;
        let amount = row.parse_amount("amount")?.or(row.parse_amount("payout")?);
        let amount = amount.map(|amount| Money { currency, value: amount.to_string() });
        let booking_date = row.parse_optional_date("booking_date", |text| {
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
            former_reference: Some(String::new()),
            amounts: Vec::from_iter(amount),
            ..BankEntry::default()
        };
        entry.add_reasons(&[&ReasonInformation::from_code(reason)], &[]);
        entries.push(entry);
        Ok(())
    })?;
    Ok(entries)
}
