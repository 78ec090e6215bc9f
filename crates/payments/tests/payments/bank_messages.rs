//! Writes a bank's messages, as pain.002.001.10 and as camt.053 or camt.054 in version 2 or 8.

// The tests of three crates each use a part.
#![allow(dead_code)]

use gerdt_types::Amount;

const HEADER: &str = "<GrpHdr><MsgId>1</MsgId><CreDtTm>2026-03-01T08:00:00</CreDtTm></GrpHdr>";

/// Returns the element `name` with `status`, which is a code and optionally a reason, such as `RJCT AC04`.
fn format_status(name: &str, status: &str) -> String {
    match status.split_once(' ') {
        Some((code, reason)) => {
            let (reason, text) = reason.split_once(' ').unwrap_or((reason, "none"));
            format!(
                "<{name}>{code}</{name}><StsRsnInf><Rsn><Cd>{reason}</Cd></Rsn><AddtlInf>{text}</AddtlInf></StsRsnInf>"
            )
        }
        None => format!("<{name}>{status}</{name}>"),
    }
}

/// Each of `transactions` is a payment id and its status.
pub fn create_status_report(
    message_id: &str,
    status: &str,
    transactions: &[(&str, &str)],
) -> String {
    let rows = String::from_iter(transactions.iter().map(|(id, status)| {
        let status = format_status("TxSts", status);
        format!("<TxInfAndSts><OrgnlEndToEndId>{id}</OrgnlEndToEndId>{status}</TxInfAndSts>\n")
    }));
    let instruction = match transactions {
        [] => String::new(),
        _ => format!(
            "<OrgnlPmtInfAndSts><OrgnlPmtInfId>{message_id}</OrgnlPmtInfId>{rows}</OrgnlPmtInfAndSts>"
        ),
    };
    format!(
        r#"<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.002.001.10"><CstmrPmtStsRpt>{HEADER}
<OrgnlGrpInfAndSts><OrgnlMsgId>{message_id}</OrgnlMsgId><OrgnlMsgNmId>pain.001.001.09</OrgnlMsgNmId>{}</OrgnlGrpInfAndSts>
{instruction}</CstmrPmtStsRpt></Document>"#,
        format_status("GrpSts", status)
    )
}

/// Returns one file with all of `messages`.
pub fn create_envelope(messages: &[&str]) -> String {
    let documents = messages.iter().map(|text| text.split_once("?>").unwrap().1);
    format!("<Envelope>{}</Envelope>", String::from_iter(documents))
}

/// A booking, with a payment id or a message id and an amount in minor units.
#[derive(Clone, Copy, Debug)]
pub enum Booking<'a> {
    Debit(&'a str, u64),
    BatchDebit(&'a str, u64),
    /// The last field is the reason.
    Return(&'a str, u64, &'a str),
    PendingDebit(&'a str, u64),
    /// A credit that has only `RvslInd`.
    ReversedDebit(&'a str, u64),
    /// A debit with `RvslInd`.
    ReversedReturn(&'a str, u64),
    Charge(&'a str, u64),
}

/// Like [`create_statement`], with `day` of March 2026 as the booking date, and each entry's reference.
pub fn create_dated_statement(
    is_notification: bool,
    day: u8,
    bookings: &[(Booking, Option<usize>)],
) -> String {
    let text = create_statement(is_notification, &Vec::from_iter(bookings.iter().map(|row| row.0)));
    let fields = bookings.iter().map(|(_, reference)| {
        let reference = reference.map(|number| format!("<AcctSvcrRef>R{number}</AcctSvcrRef>"));
        format!("<BookgDt><Dt>2026-03-{day:02}</Dt></BookgDt>{}", reference.unwrap_or_default())
    });
    let parts = text.split_inclusive("</Sts>").zip(fields.chain([String::new()]));
    parts.map(|(part, fields)| format!("{part}{fields}")).collect()
}

/// Returns a camt.053.001.02 statement, or a camt.054.001.08 notification.
pub fn create_statement(is_notification: bool, bookings: &[Booking]) -> String {
    let entries = String::from_iter(bookings.iter().map(|booking| {
        use Booking::*;
        let (Debit(id, amount)
        | BatchDebit(id, amount)
        | Return(id, amount, _)
        | PendingDebit(id, amount)
        | ReversedDebit(id, amount)
        | ReversedReturn(id, amount)
        | Charge(id, amount)) = *booking;
        let amount = format!(r#"<Amt Ccy="EUR">{}</Amt>"#, Amount(amount));
        let references = format!("<Refs><EndToEndId>{id}</EndToEndId></Refs>");
        let amounts = match is_notification {
            true => amount.clone(),
            false => format!("<AmtDtls><TxAmt>{amount}</TxAmt></AmtDtls>"),
        };
        let details = match booking {
            BatchDebit(..) => format!("<Btch><PmtInfId>{id}</PmtInfId></Btch>"),
            Return(_, _, reason) => {
                format!("<TxDtls>{references}{amounts}<RtrInf><Rsn><Cd>{reason}</Cd></Rsn></RtrInf></TxDtls>")
            }
            _ => format!("<TxDtls>{references}{amounts}</TxDtls>"),
        };
        let direction = if matches!(booking, Return(..) | ReversedDebit(..)) { "CRDT" } else { "DBIT" };
        let is_reversal = matches!(booking, ReversedDebit(..) | ReversedReturn(..));
        let reversal = if is_reversal { "<RvslInd>true</RvslInd>" } else { "" };
        let status = if matches!(booking, PendingDebit(..)) { "PDNG" } else { "BOOK" };
        let status = if is_notification { format!("<Cd>{status}</Cd>") } else { status.into() };
        let code = match booking {
            Charge(..) => {
                "<BkTxCd><Domn><Cd>PMNT</Cd><Fmly><Cd>ICDT</Cd><SubFmlyCd>CHRG</SubFmlyCd></Fmly></Domn></BkTxCd>"
            }
            _ => "<BkTxCd/>",
        };
        format!(
            "<Ntry>{amount}<CdtDbtInd>{direction}</CdtDbtInd>{reversal}<Sts>{status}</Sts>{code}<NtryDtls>{details}</NtryDtls></Ntry>\n"
        )
    }));
    let (version, message, report, balance) = match is_notification {
        true => ("054.001.08", "BkToCstmrDbtCdtNtfctn", "Ntfctn", ""),
        false => (
            "053.001.02",
            "BkToCstmrStmt",
            "Stmt",
            r#"<Bal><Tp><CdOrPrtry><Cd>CLBD</Cd></CdOrPrtry></Tp><Amt Ccy="EUR">0</Amt><CdtDbtInd>CRDT</CdtDbtInd><Dt><Dt>2026-03-01</Dt></Dt></Bal>"#,
        ),
    };
    format!(
        r#"<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.{version}"><{message}>{HEADER}
<{report}><Id>1</Id><CreDtTm>2026-03-01T08:00:00</CreDtTm><Acct><Id><IBAN>DE89370400440532013000</IBAN></Id></Acct>{balance}
{entries}</{report}></{message}></Document>"#
    )
}
