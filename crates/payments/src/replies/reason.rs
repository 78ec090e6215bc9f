//! Why a bank has refused or returned a payment, and whether that concerns a duplicate.

use super::entry::BankEntry;
use gerdt_types::BankAnswer;
use serde::Deserialize;

/// ISO 20022's reasons for refusing a second copy of a message, an instruction or a payment.
const DUPLICATE_CODES: [&str; 8] = ["AM05", "DUPL", "DU01", "DU02", "DU03", "DU04", "DU05", "RF01"];
/// The codes that state no reason.
const UNSPECIFIED_CODES: [&str; 4] = ["NARR", "MS01", "MS02", "MS03"];
/// Parts of banks' own words for a duplicate, which no name or other reason has. A match can only withhold a release.
const DUPLICATE_STEMS: [&str; 19] = [
    "already ex",
    "already paid",
    "already processed",
    "bereits ausgef",
    "bereits bezahlt",
    "doppelbuch",
    "doppeleinreich",
    "doppelt",
    "doppelzahl",
    "doppio pag",
    "double book",
    "double pay",
    "doublon",
    "dubbel betaal",
    "dubbele betal",
    "dublette",
    "dupli",
    "en double",
    "twice",
];
/// ISO 20022's reasons that have no digit.
const LETTER_CODES: [&str; 20] = [
    "AGNT", "ARDT", "CNOR", "CURR", "CUST", "CUTA", "DNOR", "DUPL", "EMVL", "ERIN", "FOCR", "FRAD",
    "LEGL", "NARR", "NOAS", "NOCM", "NOOR", "RUTA", "TECH", "UPAY",
];
const MAX_CODE_BYTES: usize = 4;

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

impl ReasonInformation {
    pub fn from_code(code: Option<String>) -> Self {
        Self { reason: Code { standard: code, proprietary: None }, texts: Vec::new() }
    }
}

fn is_duplicate_code(text: &str) -> bool {
    DUPLICATE_CODES.iter().any(|code| code.eq_ignore_ascii_case(text))
}

fn mentions_duplicate(text: &str) -> bool {
    let text = text.to_lowercase();
    DUPLICATE_STEMS.iter().any(|stem| text.contains(stem))
        || text.split(|letter: char| !letter.is_alphanumeric()).any(is_duplicate_code)
}

/// A reason is public for good, so it must have a form that no name or account has.
fn is_publishable(code: &str) -> bool {
    LETTER_CODES.iter().any(|known| known.eq_ignore_ascii_case(code))
        || (code.len() <= MAX_CODE_BYTES
            && code.bytes().all(|byte| byte.is_ascii_alphanumeric())
            && code.bytes().any(|byte| byte.is_ascii_digit()))
}

impl BankEntry {
    /// Records `reasons`, which start with the entry's own, and the bank's other `remarks` on it.
    ///
    /// The first copy of a duplicate is paid. Banks also report one in their own words, so a rejection
    /// in a status report counts only if it has a standard code.
    pub fn add_reasons(&mut self, reasons: &[&ReasonInformation], remarks: &[&str]) {
        let standard_codes = reasons.iter().filter_map(|row| row.reason.standard.as_deref());
        let proprietary_codes = reasons.iter().filter_map(|row| row.reason.proprietary.as_deref());
        let mut standard_codes = standard_codes.map(str::trim);
        let codes = standard_codes.clone().chain(proprietary_codes.map(str::trim));
        let duplicate_code = codes.clone().find(|code| is_duplicate_code(code));
        self.reason =
            duplicate_code.or(codes.clone().find(|code| is_publishable(code))).map(str::to_owned);
        let texts = reasons.iter().flat_map(|row| &row.texts).map(String::as_str);
        self.text = Vec::from_iter(texts.chain(remarks.iter().copied())).join(" ");
        self.mentions_duplicate = codes.chain([&*self.text]).any(mentions_duplicate);
        match self.answer {
            Some(BankAnswer::Rejected) if duplicate_code.is_some() => {
                self.answer = Some(BankAnswer::Accepted);
            }
            Some(BankAnswer::Rejected)
                if self.mentions_duplicate
                    || (self.may_reject_copy
                        && standard_codes.all(|code| UNSPECIFIED_CODES.contains(&code))) =>
            {
                self.doubt = Some("no specific reason code excludes that it rejects a second copy");
            }
            Some(BankAnswer::Returned) if self.mentions_duplicate => {
                self.answer = Some(BankAnswer::UnclearCredit);
                self.doubt = Some("it returns a duplicate, so another copy may be paid");
            }
            _ => {}
        }
    }
}
