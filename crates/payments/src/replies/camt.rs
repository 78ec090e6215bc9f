//! The entries of ISO 20022 account reports, statements and notifications (camt.052, 053 and 054),
//! from version 2 on.

use super::entry::{BankEntry, Money, normalize_reference, parse_booking_date};
use super::reason::{Code, ReasonInformation};
use gerdt_types::BankAnswer;
use serde::Deserialize;

/// The sub-families of a returned credit transfer.
const RETURN_CODES: [&str; 2] = ["RRTN", "ARET"];
/// That of a transfer that the bank has cancelled.
const REVERSAL_CODES: [&str; 1] = ["RPCR"];
/// Those of a bank's fees, which may have the reference of a payment.
const CHARGE_CODES: [&str; 5] = ["CHRG", "FEES", "COMM", "COME", "COMT"];

/// An entry, or one of its transactions.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Booking {
    #[serde(rename = "Refs")]
    references: References,
    #[serde(rename = "Amt")]
    amount: Option<Money>,
    #[serde(rename = "CdtDbtInd")]
    direction: Option<String>,
    #[serde(rename = "RvslInd")]
    is_reversal: bool,
    #[serde(rename = "Sts")]
    status: Code,
    #[serde(rename = "BookgDt")]
    booking_date: DateChoice,
    /// A pending entry often has no other date.
    #[serde(rename = "ValDt")]
    value_date: DateChoice,
    #[serde(rename = "AcctSvcrRef")]
    entry_reference: Option<String>,
    #[serde(rename = "BkTxCd")]
    transaction_code: TransactionCode,
    #[serde(rename = "AmtDtls")]
    amounts: AmountDetails,
    #[serde(rename = "NtryDtls")]
    details: Vec<Details>,
    #[serde(rename = "RtrInf")]
    return_information: Option<ReasonInformation>,
    #[serde(rename = "AddtlNtryInf", alias = "AddtlTxInf")]
    text: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Details {
    #[serde(rename = "Btch")]
    batch: References,
    #[serde(rename = "TxDtls")]
    transactions: Vec<Booking>,
}

#[derive(Default, Deserialize)]
struct DateChoice {
    #[serde(rename = "Dt", alias = "DtTm")]
    text: Option<String>,
}

/// Those of a transaction or of a batch.
#[derive(Default, Deserialize)]
struct References {
    #[serde(rename = "MsgId")]
    message_id: Option<String>,
    #[serde(rename = "PmtInfId")]
    instruction_id: Option<String>,
    #[serde(rename = "EndToEndId")]
    payment_id: Option<String>,
    #[serde(rename = "AcctSvcrRef")]
    entry_reference: Option<String>,
    #[serde(rename = "TtlAmt")]
    total: Option<Money>,
}

/// `BkTxCd`, or the domain or family in it.
#[derive(Default, Deserialize)]
struct TransactionCode {
    #[serde(rename = "Domn", alias = "Fmly")]
    child: Option<Box<TransactionCode>>,
    #[serde(rename = "SubFmlyCd")]
    sub_family: Option<String>,
}

#[derive(Default, Deserialize)]
struct AmountDetails {
    #[serde(rename = "InstdAmt")]
    instructed: Option<DetailedAmount>,
    #[serde(rename = "TxAmt")]
    transacted: Option<DetailedAmount>,
}

#[derive(Deserialize)]
struct DetailedAmount {
    #[serde(rename = "Amt")]
    amount: Money,
}

/// `text` is an `Ntry` element.
pub(super) fn list_entries(text: &str) -> Result<Vec<BankEntry>, quick_xml::DeError> {
    let mut entries = Vec::with_capacity(1);
    let mut entry: Booking = quick_xml::de::from_str(text)?;
    let (mut details, no_transaction) = (std::mem::take(&mut entry.details), [Booking::default()]);
    if details.is_empty() {
        details.push(Details::default());
    }
    // Some banks give a batch and its transactions an element each.
    if let [header, list] = &mut details[..]
        && header.transactions.is_empty()
        && !list.transactions.is_empty()
        && (&list.batch.message_id, &list.batch.instruction_id) == (&None, &None)
    {
        header.transactions = std::mem::take(&mut list.transactions);
        details.pop();
    }
    for Details { batch, transactions } in &details {
        let transactions =
            if transactions.is_empty() { &no_transaction } else { &transactions[..] };
        for transaction in transactions {
            let mut row = create_entry(&entry, batch, transaction);
            row.amounts.extend(transaction.list_amounts());
            if transactions.len() == 1 {
                row.amounts.extend(entry.list_amounts().filter(|_| details.len() == 1));
                row.amounts.extend(batch.total.clone());
            }
            entries.push(row);
        }
    }
    if let [first, others @ ..] = &mut entries[..]
        && !others.is_empty()
    {
        let is_debit = entry.direction.as_deref().map(str::trim) == Some("DBIT");
        first.collective_booking = entry.amount.map(|amount| (others.len() + 1, amount, is_debit));
    }
    Ok(entries)
}

fn create_entry(entry: &Booking, batch: &References, transaction: &Booking) -> BankEntry {
    let levels = [transaction, entry];
    let direction = levels.iter().find_map(|level| level.direction.as_deref()).map(str::trim);
    let is_booked = entry.status.standard.as_deref().map(str::trim) == Some("BOOK");
    let has_code = |codes: &[&str]| levels.iter().any(|level| level.has_sub_family(codes));
    let is_return = transaction.return_information.is_some() || has_code(&RETURN_CODES);
    let is_reversal = levels.iter().any(|level| level.is_reversal) || has_code(&REVERSAL_CODES);
    let (answer, doubt) = match (direction, is_booked) {
        _ if has_code(&CHARGE_CODES) => (None, Some("it is a charge")),
        (Some("DBIT"), _) if is_return || is_reversal => {
            (Some(BankAnswer::UnclearDebit), Some("it reverses a credit"))
        }
        (Some("DBIT"), true) => (Some(BankAnswer::Paid), None),
        (Some("DBIT"), false) => (Some(BankAnswer::Accepted), None),
        (Some("CRDT"), true) if is_return => (Some(BankAnswer::Returned), None),
        (Some("CRDT"), true) => {
            (Some(BankAnswer::UnclearCredit), Some("the credit is not marked as a return"))
        }
        (Some("CRDT"), false) => (None, Some("the credit is not booked yet")),
        _ => (None, Some("it is neither a debit nor a credit")),
    };
    let dates = [&entry.booking_date, &entry.value_date];
    let references = [&transaction.references, batch].into_iter();
    let message_ids = references.flat_map(|row| [&row.instruction_id, &row.message_id]);
    let mut row = BankEntry {
        payment_id: normalize_reference(transaction.references.payment_id.clone()),
        message_ids: message_ids.filter_map(|id| normalize_reference(id.clone())).collect(),
        answer,
        doubt,
        booking_date: dates.iter().find_map(|date| parse_booking_date(date.text.as_deref()?)),
        booking_reference: [&entry.entry_reference, &transaction.references.entry_reference]
            .into_iter()
            .find_map(|text| normalize_reference(text.clone())),
        is_debit: direction == Some("DBIT"),
        reverses_credit: answer == Some(BankAnswer::UnclearDebit),
        ..BankEntry::default()
    };
    let references = [&entry.entry_reference, &transaction.references.entry_reference];
    let mut references =
        references.into_iter().flatten().map(|text| text.trim().to_ascii_lowercase());
    row.former_reference = (references
        .find(|text| !matches!(&**text, "" | "notprovided" | "nonref")))
    .filter(|text| Some(text) != row.booking_reference.as_ref());
    let remarks = Vec::from_iter(levels.iter().filter_map(|level| level.text.as_deref()));
    row.add_reasons(transaction.return_information.as_ref().as_slice(), &remarks);
    row
}

impl Booking {
    fn has_sub_family(&self, sub_families: &[&str]) -> bool {
        let codes =
            std::iter::successors(Some(&self.transaction_code), |code| code.child.as_deref());
        codes
            .filter_map(|code| code.sub_family.as_deref())
            .any(|code| sub_families.contains(&code.trim()))
    }

    /// `Amt` may include charges, or be in the account's currency.
    fn list_amounts(&self) -> impl Iterator<Item = Money> {
        let details = [&self.amounts.transacted, &self.amounts.instructed].into_iter().flatten();
        details.map(|row| &row.amount).chain(&self.amount).cloned()
    }
}
