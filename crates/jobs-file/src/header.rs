//! What each of a file's columns is: read, checked against the currency, or ignored.

use crate::{
    number::resembles_number,
    pandas_index::RANGE_INDEX,
    policies::POLICY_NAME_COLUMNS,
    record::{CellKind, Reading, Record, TableError, create_cell_error, format_value_error},
    units::states_other_unit,
    values::define_pattern,
};
use iso_currency::Currency;
use std::{borrow::Cow, str::FromStr};

/// The columns that hold numbers, which a scale in the heading would change.
pub(crate) const NUMBER_COLUMNS: [&str; 8] = [
    "limit",
    "aggregate_limit",
    "step_limit",
    "expected_steps",
    "memory_bytes",
    "steps",
    "seed",
    "result_bytes",
];
pub(crate) const AMOUNT_COLUMNS: [&str; 2] = ["limit", "aggregate_limit"];
/// If a file lacks one of these, its default changes a payout or the account that pays it.
const PAYOUT_COLUMNS: [&str; 4] = ["aggregate_limit", "payer", "input", "arguments"];
const JOINABLE_COLUMNS: [&str; 3] = ["job_id", "input", "arguments"];
const IGNORE_ADVICE: &str = "name it with --column NAME=HEADING, or if it has no effect on a \
    payout with --ignore-column HEADING (Python: columns, ignore_columns)";

// Its last word shows that a column describes a row, whatever it holds.
define_pattern!(
    DESCRIPTIVE_HEADING,
    r"(?ix)(?:.*[\W_])?(?:remark|note|comment|description|memo|author|name|id|no|nr|ref|reference|code
      |date|year|zone|region|postcode|zip|address|street|city|town|country|phone|e-?mail|index
      |(?:be|an)merkung(?:en)?|kommentare?|notiz(?:en)?|remarque|commentaire|observaciones|nota
      |opmerking(?:en)?|uwagi|примечани[ея]|комментари[йи]|備考|备注)s?\W*
      |(?:policy|claim|account)[\W_]?(?:number|no|id)|unnamed:\x200"
);
define_pattern!(
    CURRENCY_HEADING,
    r"(?i).*(?:currency|ccy|w(?:ä|ae|.)hrung|devise|valuta|moneda).*|(?:.*[\W_])?(?:curr?|crcy|waers)(?:[\W_]*(?:code|cd|key))?\W*"
);
// `Cap per year` is a rate, whatever its last word.
define_pattern!(RATE_HEADING, r"(?i).*[\W_]per[\W_].*");
// `Paid to date` and `Deductible (policy year)` hold amounts, but `Paid date` does not.
define_pattern!(
    AMOUNT_HEADING,
    r"(?i)(?:.*[\W_])?(?:limits?|cap|aggregate|deductible|excess|retention|paid|amount|share)(?:/|[\W_].*[\W_])(?:year|date|zone|region|country)\W*"
);
define_pattern!(
    pub(crate) SCALE,
    r"(?i)(?:.*[\W_])?(?:cents?|pence|percent|pct|thousands?|[mb]illions?|k|ml?n|mio|bn|tsd|[kmt](?:eur|usd|gbp|chf|\p{Sc})|000s?)(?:[\W_].*)?|.*[%％٪‰‱¢￠].*"
);
define_pattern!(CURRENCY_SIGN, r"[\p{Sc}--¤]");

/// The columns of one kind of table.
#[derive(Default)]
pub struct Schema {
    /// The first identifies a row, and the second names whom it is about.
    pub required: &'static [&'static str],
    pub optional: &'static [&'static str],
    /// Optional columns without a default. Their absence does not make an unknown column an error.
    pub supplementary: &'static [&'static str],
    /// Whether a column that is none of these is always an error.
    pub refuses_other_columns: bool,
    /// Further headings, each after the column that it names.
    pub aliases: &'static [(&'static str, &'static str)],
    /// The currency of `limit`. If it is unknown, headings may name any, and cells only EUR.
    pub currency: Option<Currency>,
    pub declarations: ColumnDeclarations,
}

/// What a user states about a file's own headings.
#[derive(Clone, Debug, Default)]
pub struct ColumnDeclarations {
    /// Mappings with one name join their cells, in this order.
    pub mappings: Vec<ColumnMapping>,
    /// The headings of columns that have no effect on a payout. `*` stands for all others.
    pub ignored_headings: Vec<String>,
}

/// Reads the column `name` from the file's column `heading`. Its text form is `NAME=HEADING`.
#[derive(Clone, Debug)]
pub struct ColumnMapping {
    pub name: String,
    pub heading: String,
}

impl FromStr for ColumnMapping {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, heading) = text.split_once('=').ok_or("expected NAME=HEADING")?;
        Ok(Self { name: name.trim().into(), heading: heading.trim().into() })
    }
}

/// Compares regardless of letter case, spaces and punctuation. Other scripts count only if
/// `expected` has them, so `beneficiary (имя)` is `beneficiary`.
fn is_heading(heading: &str, expected: &str) -> bool {
    let normalize_text = |text: &str| {
        let letters = text.chars().filter(|letter| letter.is_alphanumeric());
        let letters = letters.filter(|letter| letter.is_ascii() || !expected.is_ascii());
        String::from_iter(letters).to_lowercase()
    };
    heading == expected
        || !normalize_text(expected).is_empty()
            && normalize_text(heading) == normalize_text(expected)
}

impl Schema {
    fn list_names(&self) -> impl Iterator<Item = &'static str> + use<> {
        self.required.iter().chain(self.optional).chain(self.supplementary).copied()
    }

    fn list_mapped_headings(&self, name: &str) -> Vec<&str> {
        let mappings = self.declarations.mappings.iter().filter(|mapping| mapping.name == name);
        mappings.map(|mapping| &*mapping.heading).collect()
    }

    pub(crate) fn validate_declarations(&self) -> Result<(), String> {
        self.declarations.mappings.iter().try_for_each(|ColumnMapping { name, .. }| {
            if !self.list_names().any(|known| known == name) {
                Err(format!("--column {name:?}: expected {}", self.format_columns()))
            } else if self.list_mapped_headings(name).len() > 1
                && !JOINABLE_COLUMNS.contains(&&**name)
            {
                Err(format!(
                    "--column {name} occurs twice; only job_id, input and arguments join columns"
                ))
            } else {
                Ok(())
            }
        })
    }

    fn is_declared_ignored(&self, heading: &str) -> bool {
        self.declarations.ignored_headings.iter().any(|ignored| is_heading(heading, ignored))
    }

    /// Returns whether a declaration ignores column `index` of `header`, or a struct that contains it.
    fn is_column_ignored(&self, header: &Record, index: usize, reading: Reading) -> bool {
        let mut structs = header.structs.iter().filter(|(_, indices)| indices.contains(&index));
        let heading = header.cells[index].get_text();
        // A declaration that is exactly one heading names no other.
        let is_match = |ignored: &String| {
            is_heading(&heading, ignored)
                && (reading == Reading::Recorded
                    || heading == **ignored
                    || header.cells.iter().all(|cell| cell.get_text() != **ignored))
        };
        self.declarations.ignored_headings.iter().any(is_match)
            || structs.any(|(name, _)| self.is_declared_ignored(name))
    }

    /// Refuses a declaration that would ignore a known column, but may mean another heading.
    fn validate_ignored_headings(&self, headings: &[Cow<str>]) -> Result<(), String> {
        let list_symbols = |text: &str| {
            String::from_iter(
                text.matches(|sign: char| sign.is_ascii_punctuation() && !"_-".contains(sign)),
            )
        };
        let declarations = self.declarations.ignored_headings.iter();
        for ignored in declarations.filter(|ignored| !headings.iter().any(|text| text == *ignored))
        {
            let matches = Vec::from_iter(headings.iter().filter(|text| is_heading(text, ignored)));
            let is_doubtful = |text: &&&Cow<str>| {
                self.list_names().any(|name| self.is_own_heading(text, name, Reading::Checked))
                    && (matches.len() > 1 || list_symbols(text) != list_symbols(ignored))
            };
            if let Some(heading) = matches.iter().find(is_doubtful) {
                return Err(format!(
                    "--ignore-column {ignored:?} would also ignore the column {heading:?}; give the exact heading of the column to ignore"
                ));
            }
        }
        Ok(())
    }

    /// Returns whether `heading` is the column `name`, in the absence of a mapping.
    fn is_own_heading(&self, heading: &str, name: &str, reading: Reading) -> bool {
        let code = self.currency.unwrap_or(Currency::EUR).code();
        // A comparison skips a currency sign, which `validate_unit` checks.
        let has_sign = heading.split_whitespace().any(|word| CURRENCY_SIGN.is_match(word));
        let unit = if has_sign { "" } else { code };
        let has_code = reading == Reading::Checked
            && AMOUNT_COLUMNS.contains(&name)
            && [("", code), ("in", code), ("in", unit)]
                .iter()
                .any(|(word, unit)| is_heading(heading, &format!("{name} {word} {unit}")));
        let aliases = self.aliases.iter().filter(|alias| alias.0 == name).map(|alias| alias.1);
        has_code || aliases.chain([name]).any(|own| is_heading(heading, own))
    }

    pub(crate) fn is_header(&self, record: &Record) -> bool {
        self.match_header(record).is_some()
    }

    /// A title such as `Payer,Nord AG,Period,2027` has two known words too, but with their values.
    pub(crate) fn match_header(&self, record: &Record) -> Option<HeaderMatch> {
        let mapped_headings = self.declarations.mappings.iter().map(|mapping| &*mapping.heading);
        let required = Vec::from_iter(mapped_headings.chain(self.required.iter().copied()));
        let known = Vec::from_iter(
            required.iter().copied().chain(self.list_names().map(|name| -> &str { name })),
        );
        let cells = record.cells.iter().filter(|cell| !cell.is_empty());
        let headings = Vec::from_iter(cells.map(|cell| cell.get_text()));
        let count_headings = |names: &[&str]| {
            headings.iter().filter(|text| names.iter().any(|name| is_heading(text, name))).count()
        };
        match count_headings(&required) {
            2.. => Some(HeaderMatch::Table),
            1 if headings.len() >= 2 && count_headings(&known) == headings.len() => {
                Some(HeaderMatch::Summary)
            }
            1 if count_headings(&known) >= 2
                && !headings.iter().any(|heading| resembles_number(heading)) =>
            {
                Some(HeaderMatch::Table)
            }
            _ => None,
        }
    }

    fn format_columns(&self) -> String {
        format!("{} and optionally {}", self.required.join(", "), self.optional.join(", "))
    }

    pub(crate) fn create_missing_header_error(&self) -> TableError {
        TableError::MissingHeader(self.format_columns())
    }

    /// Refuses a heading that states a scale or another currency, such as `limit (千円)`.
    fn validate_unit(&self, name: &str, heading: &[u8]) -> Result<(), String> {
        let is_mapped = !self.list_mapped_headings(name).is_empty();
        let is_amount = AMOUNT_COLUMNS.contains(&name);
        let has_scale = |text: &str| {
            let is_other_script = |letter: char| !letter.is_ascii() && letter.is_alphanumeric();
            let words = list_words(text);
            // Earlier in a heading, as in `M&E limit`, the letter is no unit.
            let has_millions = words.iter().rev().take(2).any(|word| matches!(&**word, "M" | "MM"));
            SCALE.is_match(text)
                || SCALE.is_match(&words.join(" "))
                || has_millions
                || (!is_mapped && text.contains(is_other_script))
        };
        let is_foreign = |text: &str| {
            let words = format!("{text} {}", list_words(text).join(" "));
            let is_other = |currency| {
                names_other_currency(&words, currency) || states_other_unit(text, currency)
            };
            is_amount && self.currency.is_some_and(is_other)
        };
        let readings = decode_heading(heading);
        if readings.iter().any(|text| !has_scale(text) && !is_foreign(text)) {
            return Ok(());
        }
        let unit =
            self.currency.filter(|_| is_amount).map_or("whole units", |currency| currency.code());
        Err(format!(
            "the heading {:?} states a scale or another currency, or is not UTF-8; expected {name} in {unit}",
            String::from_utf8_lossy(heading)
        ))
    }
}

/// Returns the words of `tiv_usd` or `TivUSD` in upper case.
fn list_words(heading: &str) -> Vec<String> {
    let word = regex::Regex::new(r"\p{Lu}*\p{Ll}+|\p{Lu}+").expect("valid pattern");
    word.find_iter(heading).map(|word| word.as_str().to_uppercase()).collect()
}

/// Returns `heading` as UTF-8, or else each reading in a legacy encoding that adds at most one
/// currency sign to ASCII text. Any other bytes can be a scale.
fn decode_heading(heading: &[u8]) -> Vec<String> {
    const LABELS: &str =
        "cp1252 cp1251 cp1255 cp1258 windows-874 l9 mac sjis euc-jp gb18030 euc-kr big5";
    if let Ok(text) = str::from_utf8(heading) {
        return vec![text.into()];
    }
    let encodings =
        LABELS.split(' ').filter_map(|label| encoding_rs::Encoding::for_label(label.as_bytes()));
    let readings =
        encodings.map(|encoding| encoding.decode_without_bom_handling(heading).0.into_owned());
    // The library lacks the code pages of DOS.
    let dos_reading = String::from_iter(heading.iter().map(|&byte| match byte {
        0x9c => '£',
        0x9d => '¥',
        0xd5 => '€',
        _ => byte.into(),
    }));
    Vec::from_iter(readings.chain([dos_reading]).filter(|text| {
        let signs = text.replace(|letter: char| letter.is_ascii() || letter == '\u{a0}', "");
        signs.is_empty() || CURRENCY_SIGN.is_match(&signs)
    }))
}

/// Returns whether `text` has the sign, or as a word the ISO 4217 code, of another currency.
pub(crate) fn names_other_currency(text: &str, currency: Currency) -> bool {
    let text = text.replace('＄', "$").replace('￡', "£").replace('￥', "¥").replace('￦', "₩");
    let mut signs =
        text.matches(|sign: char| CURRENCY_SIGN.is_match(sign.encode_utf8(&mut [0; 4])));
    // `ALL`, `TOP` and `CHE` are more often words and Switzerland than currencies.
    let words = text
        .split(|letter: char| !letter.is_alphabetic())
        .filter(|&word| !matches!(word, "ALL" | "TOP" | "CHE"));
    signs.any(|sign| !currency.symbol().symbol.contains(sign))
        || words.filter_map(Currency::from_code).any(|code| code != currency)
}

/// What can be below a header.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum HeaderMatch {
    /// It has one required column, and no unknown one that could be another.
    Summary,
    Table,
}

/// What becomes of a column's cells.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Read,
    /// They must name the currency of `limit`.
    Currency,
    /// They are ignored unless they could change an amount.
    Unknown,
    Ignored,
    /// The column has no heading, so they must be empty.
    Unnamed,
}

pub(crate) struct Header<'a> {
    pub schema: &'a Schema,
    pub reading: Reading,
    record: &'a Record,
    pub roles: Vec<Role>,
    /// The name and index of each column that is read.
    columns: Vec<(&'static str, usize)>,
}

impl<'a> Header<'a> {
    pub fn parse(schema: &'a Schema, record: &'a Record, reading: Reading) -> Result<Self, String> {
        let headings = Vec::from_iter(record.cells.iter().map(|cell| cell.get_text()));
        let mut columns = Vec::new();
        for name in schema.list_names() {
            let mapped_headings = schema.list_mapped_headings(name);
            let has_aggregate_limit = columns.iter().any(|&(name, _)| name == "aggregate_limit");
            if POLICY_NAME_COLUMNS.contains(&name) && !has_aggregate_limit {
                if mapped_headings.is_empty() {
                    continue;
                }
                return Err(format!("--column {name} needs a column aggregate_limit"));
            }
            let is_required = schema.required.contains(&name)
                || POLICY_NAME_COLUMNS.contains(&name)
                || !mapped_headings.is_empty();
            let searches = mapped_headings
                .iter()
                .copied()
                .map(Some)
                .chain(mapped_headings.is_empty().then_some(None));
            for mapped in searches {
                let is_match = |&index: &usize| match mapped {
                    Some(mapped) => is_heading(&headings[index], mapped),
                    None if schema.is_column_ignored(record, index, reading) => false,
                    None => {
                        (decode_heading(&record.cells[index].bytes).iter().map(|text| text.trim()))
                            .chain([&*headings[index]])
                            .any(|heading| schema.is_own_heading(heading, name, reading))
                    }
                };
                let label = mapped.unwrap_or(name).escape_debug();
                match Vec::from_iter((0..headings.len()).filter(is_match))[..] {
                    [index] => columns.push((name, index)),
                    [] if !is_required => {}
                    [] => {
                        return Err(format!(
                            "missing column {label}; expected {}",
                            schema.format_columns()
                        ));
                    }
                    _ => return Err(format!("column {label} occurs twice")),
                }
            }
        }
        let mut header = Self { schema, reading, record, roles: Vec::new(), columns };
        if reading == Reading::Recorded {
            return Ok(header);
        }
        schema.validate_ignored_headings(&headings)?;
        for (name, index) in header.list_columns().filter(|(name, _)| NUMBER_COLUMNS.contains(name))
        {
            schema.validate_unit(name, &record.cells[index].bytes)?;
        }
        let roles =
            headings.iter().enumerate().map(|(index, text)| header.choose_role(index, text));
        header.roles = Result::from_iter(roles)?;
        Ok(header)
    }

    fn choose_role(&self, index: usize, heading: &str) -> Result<Role, String> {
        let schema = self.schema;
        let has_limit = schema.required.contains(&"limit");
        Ok(match heading {
            _ if self.columns.iter().any(|column| column.1 == index) => Role::Read,
            // pandas and R write the row index there, and no shifted value can reach it.
            "" if index == 0 => Role::Ignored,
            "__index_level_0__" => Role::Ignored,
            _ if self.record.cells[index].kind == RANGE_INDEX => Role::Ignored,
            "" => Role::Unnamed,
            _ if schema.is_column_ignored(self.record, index, self.reading) => Role::Ignored,
            _ if schema.refuses_other_columns => {
                let names = Vec::from_iter(schema.list_names()).join(", ");
                return Err(format!(
                    "unknown column {heading:?}; rename it to one of {names}, or delete it if it means none of them"
                ));
            }
            _ if has_limit && CURRENCY_HEADING.is_match(heading) => Role::Currency,
            _ if schema.is_declared_ignored("*") => Role::Ignored,
            _ if let Some(name) = self.find_absent_name(heading) => {
                return Err(format!(
                    "the heading {heading:?} may mean {name}, which the file lacks; {IGNORE_ADVICE}"
                ));
            }
            _ if has_limit
                && AMOUNT_HEADING.is_match(heading)
                && !RATE_HEADING.is_match(heading) =>
            {
                Role::Unknown
            }
            _ if DESCRIPTIVE_HEADING.is_match(heading) && !RATE_HEADING.is_match(heading) => {
                Role::Ignored
            }
            // It may be a misspelling of that column, which would silently get its default.
            _ if schema.optional.iter().any(|name| self.list_indices(name).next().is_none()) => {
                let advice = if has_limit { IGNORE_ADVICE } else { "rename or delete it" };
                return Err(format!(
                    "unknown column {heading:?}; expected {}; {advice}",
                    schema.format_columns()
                ));
            }
            _ if has_limit => Role::Unknown,
            _ => Role::Ignored,
        })
    }

    /// Returns the absent column whose name is among the words of `heading`, as in `payer_id`.
    fn find_absent_name(&self, heading: &str) -> Option<&'static str> {
        let words = format!("_{}_", list_words(heading).join("_")).to_lowercase();
        self.schema.list_names().find(|name| {
            PAYOUT_COLUMNS.contains(name)
                && self.list_indices(name).next().is_none()
                && words.contains(&format!("_{name}_"))
        })
    }

    pub fn list_columns(&self) -> impl Iterator<Item = (&'static str, usize)> {
        self.columns.iter().copied()
    }

    pub fn list_indices(&self, name: &str) -> impl Iterator<Item = usize> {
        self.list_columns().filter(move |column| column.0 == name).map(|column| column.1)
    }

    /// Returns the ignored columns beside a `limit` that no declaration names.
    pub fn list_undeclared_columns(&self) -> impl Iterator<Item = usize> {
        (0..self.roles.len()).filter(|&index| {
            matches!(self.roles[index], Role::Ignored | Role::Unknown)
                && self.schema.required.contains(&"limit")
                && !self.schema.is_column_ignored(self.record, index, self.reading)
        })
    }

    pub fn format_heading(&self, index: usize) -> String {
        format!("{:.60}", self.record.cells[index].get_text())
    }

    /// Returns the number of cells up to the last heading.
    pub fn count_named_cells(&self) -> usize {
        self.roles.iter().rposition(|&role| role != Role::Unnamed).map_or(0, |index| index + 1)
    }

    /// Refuses a value that is not read but could change an amount.
    pub fn validate_other_cells(&self, record: &Record) -> Result<(), TableError> {
        let currency = self.schema.currency.unwrap_or(Currency::EUR);
        for (index, cell) in record.cells.iter().enumerate().filter(|(_, cell)| !cell.is_empty()) {
            let text = cell.get_text();
            let reason = match self.roles.get(index).unwrap_or(&Role::Unnamed) {
                Role::Unnamed if !text.is_empty() => {
                    let reason = format!(
                        "a value has no heading, in column {}; quote values that contain the separator",
                        index + 1
                    );
                    return Err(TableError::Row { line: record.line, reason });
                }
                Role::Currency if let Some(reason) = cell.get_error() => reason.into(),
                Role::Currency
                    if !text.eq_ignore_ascii_case(currency.code())
                        && text != currency.symbol().symbol =>
                {
                    format!("expected {}, the currency of every limit and payout", currency.code())
                }
                Role::Unknown
                    if matches!(cell.kind, CellKind::Unreadable(_))
                        || resembles_number(&text)
                        || is_other_unit(&text, currency) =>
                {
                    format!(
                        "the column is unknown, and the value could change an amount; {IGNORE_ADVICE}"
                    )
                }
                _ => continue,
            };
            let heading = self.format_heading(index);
            return Err(create_cell_error(
                record.line,
                index,
                &heading,
                format_value_error(&text, reason),
            ));
        }
        Ok(())
    }
}

/// Returns whether `text` is at most two words with a scale or another currency.
pub(crate) fn is_other_unit(text: &str, currency: Currency) -> bool {
    text.split_whitespace().count() <= 2
        && (SCALE.is_match(text) || names_other_currency(text, currency))
}
