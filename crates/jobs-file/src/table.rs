//! CSV tables: finding the header and the separator, and naming the position of an error.

use crate::number::resembles_number;
use csv::{ByteRecord, ReaderBuilder};
use encoding_rs_io::DecodeReaderBytesBuilder;
use iso_currency::Currency;
use regex::bytes::Regex;
use serde::Serialize;
use std::{
    borrow::Cow,
    collections::{BTreeMap, HashMap, VecDeque},
    fmt::Display,
    io::{self, Read, Write},
    sync::LazyLock,
};

const SEPARATORS: [u8; 4] = *b",;\t|";
/// The header must start within this many bytes.
const HEADER_SEARCH_BYTES: u64 = 16 << 10;

/// A title or a total has fewer cells than a row, which has at least three required columns.
const MIN_ROW_CELL_COUNT: usize = 3;

/// The required columns that hold numbers.
const NUMBER_COLUMNS: [&str; 2] = ["limit", "step_limit"];
/// The columns whose values a scale in the heading would change.
const QUANTITY_COLUMNS: [&str; 6] =
    ["limit", "step_limit", "expected_steps", "memory_bytes", "steps", "result_bytes"];
static CURRENCY_SIGN: LazyLock<regex::Regex> =
    LazyLock::new(|| regex::Regex::new(r"[\p{Sc}--¤]").expect("valid pattern"));
/// Bytes that are different signs in two encodings occur twice.
const LEGACY_CURRENCY_SIGNS: &[(&[u8], char)] = &[
    // Windows-1252.
    (b"\x80", '€'),
    (b"\xa3", '£'),
    (b"\xa5", '¥'),
    // Windows-1251, ISO 8859-15 and Mac OS Roman.
    (b"\x88", '€'),
    (b"\xa4", '€'),
    (b"\xdb", '€'),
    // The DOS code pages 437, 850 and 858.
    (b"\x9c", '£'),
    (b"\xd5", '€'),
    (b"\x9d", '¥'),
    // Windows-1255, Windows-1258 and Windows-874.
    (b"\xa4", '₪'),
    (b"\xfe", '₫'),
    (b"\xdf", '฿'),
    // Shift-JIS.
    (b"\x81\x8f", '￥'),
    (b"\x81\x90", '＄'),
    (b"\x81\x92", '￡'),
    // EUC-JP.
    (b"\xa1\xef", '￥'),
    (b"\xa1\xf0", '＄'),
    // GB 18030, which includes GBK.
    (b"\xa2\xe3", '€'),
    (b"\xa3\xa4", '￥'),
    (b"\xa1\xe7", '＄'),
    // EUC-KR.
    (b"\xa3\xdc", '￦'),
    (b"\xa3\xa4", '＄'),
    (b"\xa2\xe6", '€'),
    // Code page 950.
    (b"\xa3\xe1", '€'),
];
/// A title such as `Total: 1,250,000.00 EUR`, whose only commas group digits.
static LABELLED_AMOUNT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^[^,]+: [^0-9,]*[1-9][0-9]{0,2}(?:,[0-9]{3})+(?:\.[0-9]+)?[^0-9,]*,*$")
        .expect("valid pattern")
});

/// A date, a period, a version, or a year that is not also a round amount.
static TITLE_VALUE: LazyLock<Regex> = LazyLock::new(|| {
    let (day, year, mark) = ("[0-3]?[0-9]", "(?:19|20)?[0-9]{2}", r"(?:[-/]|\. ?)");
    let dates = [
        format!("[0-9]{{4}}{mark}{day}{mark}{day}"),
        format!("{day}{mark}{day}{mark}{year}"),
        format!(r"{day}(?:{mark}| )\p{{L}}{{3,}}(?:{mark}| ){year}"),
        format!(r"\p{{L}}{{3,}}\.? {day},? {year}"),
    ];
    let (date, time) = (dates.join("|"), "(?:[ T][0-9]{1,2}:[0-9]{2}[-+0-9:. A-Z]*)?");
    let period = r"Q[1-4]|(?:FY ?|\p{L}{3,}\.? )?(?:19|20)(?:[0-9][1-9]|[1-46-9]0)";
    Regex::new(&format!("^(?:(?:{date}){time}|{period}|v[0-9][0-9.]*)$")).expect("valid pattern")
});
/// A number whose dots mark decimals or digit groups, unlike those of a date.
static PLAIN_NUMBER: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^[0-9]+(?:\.[0-9]+|(?:\.[0-9]{3})*)$").expect("valid pattern"));
/// Two cells and their separator that also read as one number with digit groups.
static GROUPED_NUMBER: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^[1-9][0-9]{0,2},[0-9]{3}(?:\.[0-9]+)?$").expect("valid pattern")
});
/// Two cells and their separator that also read as one number with a decimal comma.
static DECIMAL_COMMA_NUMBER: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^-?[0-9]+(?:[.\s][0-9]{3})*,[0-9]{1,2}$").expect("valid pattern")
});
/// A `limit`, a comma and a cell that also read as one amount. Any word can be a currency or a scale.
static SPLIT_LIMIT: LazyLock<Regex> = LazyLock::new(|| {
    let grouped = r"[0-9]{1,3},(?:[0-9]{3}[^0-9]|\s000\b)";
    let number = r"[0-9]+(?:[.\s'’_][0-9]{3})*,[0-9]{1,3}(?:\.[0-9]+)?";
    let scientific = "[0-9],[0-9]+[eE][-+]?[0-9]";
    // After a limit of 100 or more, four digits and any other word are a postcode and a town.
    let scale = r"(?i:k|m|mn|mln|mio|mrd|bn|tsd|thousand|mill?|[mb]ill?[ij][oa]\w+)\b";
    let decimals = r",[0-9]{4,}[\s(\p{Sc}]*";
    let scaled = format!(r"[0-9]{{1,2}}{decimals}\p{{L}}|[0-9]{{1,3}}{decimals}{scale}");
    Regex::new(&format!(r"^(?:{grouped}|{scientific}|{scaled}|{number}[-./:]*(?:[^-./:0-9]|$))"))
        .expect("valid pattern")
});
/// A [`SPLIT_LIMIT`] that is a whole amount and a rate, because no notation makes it one number.
static LIMIT_AND_RATE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^[0-9]{4,},(?:[1-9]?[0-9]\.[0-9]+|(?:[1-9][0-9]*|0)\s*[%‰])")
        .expect("valid pattern")
});
/// A [`SPLIT_LIMIT`] that is a whole amount and a list of numbers, a date, a UUID, a label such
/// as `2027Q1` or `2027 M&A`, or a Dutch postcode with its town.
static LIMIT_AND_TEXT: LazyLock<Regex> = LazyLock::new(|| {
    let list = r"[0-9.]+(?: +[-+]?[0-9.]+(?:e[-+]?[0-9]+)?){2,}$";
    let months = "jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|\
        sep(?:t|tember)?|oct(?:ober)?|(?:nov|dec)(?:ember)?";
    let date = format!(r"[0-3]?[0-9]\.? (?:{months})\.? [0-9]{{2}}");
    let (uuid, pair) = ("[0-9a-f]{8}-(?:[0-9]{4}|[0-9]*[a-f])", "[0-9]{4,},[0-9.]+ [0-9.]+$");
    let label = r"[0-9]{4,} ?(?:[hqtw][0-9]|[a-z]&[a-z])";
    let postcode = r"(?-i:[0-9]{3},[1-9][0-9]{3} ?[A-Z]{2} +(?:['A-Z][a-z]|[A-Z]\p{L}{4}))";
    Regex::new(&format!("(?i)^(?:[0-9]+,(?:{list}|{date}|{uuid}|{label})|{pair}|{postcode})"))
        .expect("valid pattern")
});
/// A `limit` and a cell that also read as cents padded to four decimals, as SQL prints money.
static PADDED_LIMIT: LazyLock<Regex> =
    LazyLock::new(|| Regex::new("^[0-9]+,[0-9]{2}00$").expect("valid pattern"));
/// Two cells that also read as one name, such as `Acme,Ltd`.
static SPLIT_WORDS: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\p{L}\.?[,;|]\p{L}").expect("valid pattern"));
/// An `input` that only another number can continue.
static NUMBER_LIST: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^(?:[-+.\s]|[0-9][eE]?)*$").expect("valid pattern"));
/// A cell that can be the rest of an `input`, such as `-6.9`, `75 m` or `depth=2]`.
static INPUT_SUFFIX: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(?:\w+[=:])?[-+]?[0-9]*\.?[0-9]+(?:[^-0-9./:]|$)").expect("valid pattern")
});
const ROW_ABOVE_HEADER: &str =
    "the row is above the header; move the header to the top, or delete the row if it is a title";
const SPLIT_VALUE: &str = "the value may continue in the next cell, because the row has more cells \
    than there are headings; quote the value, or remove the trailing separators";

/// Space for the largest input in hexadecimal, and for columns that are ignored.
const MAX_LINE_BYTES: usize = 1 << 20;

/// A CSV file was rejected. Lines and columns count from 1.
#[derive(Debug, thiserror::Error)]
pub enum TableError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("no header row; expected the columns {0}")]
    MissingHeader(String),
    #[error("line {line}: {reason}")]
    Header { line: u64, reason: String },
    #[error("column {name}: {reason}")]
    Column { name: &'static str, reason: String },
    #[error("line {line}: {reason}")]
    Row { line: u64, reason: String },
    #[error("line {line}, column {column} ({name}): {reason}")]
    Cell { line: u64, column: usize, name: String, reason: String },
}

/// The columns of one kind of table.
pub struct Schema {
    pub required: &'static [&'static str],
    pub optional: &'static [&'static str],
    /// Optional columns without a default. Their absence does not make an unknown column an error.
    pub supplementary: &'static [&'static str],
    /// If present, the heading of `limit` may have no other currency's sign.
    pub currency: Option<Currency>,
}

/// A column of the file.
#[derive(PartialEq)]
enum Column {
    Known(&'static str),
    Ignored,
    /// It has no heading, so its cells must be empty.
    Unnamed,
}

/// A resemblance to a data row that makes a record above the header a row too.
#[derive(PartialEq, Eq, Hash)]
enum RowPattern {
    Id(String),
    Reference(String),
    IdAndReference(String, String),
}

/// A non-empty data row.
pub struct TableRow<'a> {
    pub line: u64,
    pub separator: u8,
    columns: &'a [Column],
    record: &'a ByteRecord,
}

/// Identifies a cell in an error, also after its row has been read.
pub struct CellPosition<'a> {
    line: u64,
    column: usize,
    name: &'a str,
}

impl CellPosition<'_> {
    fn create_error(&self, reason: impl Display) -> TableError {
        // A parser's message may quote the cell without escaping it.
        let reason = reason.to_string().replace(char::is_control, " ");
        TableError::Cell { line: self.line, column: self.column, name: self.name.into(), reason }
    }

    pub fn create_value_error(&self, text: &str, reason: impl Display) -> TableError {
        self.create_error(format!("{:?}: {reason}", format!("{text:.60}")))
    }
}

/// Returns each reading as UTF-8, or as ASCII with no-break spaces and one of
/// [`LEGACY_CURRENCY_SIGNS`].
/// Any other bytes can be a scale: GBK encodes `％` as Windows-1252 does `£¥`.
fn decode_heading(heading: &[u8]) -> Vec<String> {
    if let Ok(text) = str::from_utf8(heading) {
        return vec![text.into()];
    }
    let decode_ascii = |bytes: &[u8]| -> Option<String> {
        bytes
            .iter()
            .map(|&byte| matches!(byte, ..0x80 | 0xa0).then_some(char::from(byte)))
            .collect()
    };
    let readings = LEGACY_CURRENCY_SIGNS.iter().filter_map(|&(bytes, sign)| {
        let index = heading.windows(bytes.len()).position(|window| window == bytes)?;
        let (prefix, suffix) = (&heading[..index], &heading[index + bytes.len()..]);
        Some(format!("{}{sign}{}", decode_ascii(prefix)?, decode_ascii(suffix)?))
    });
    readings.chain(decode_ascii(heading)).collect()
}

/// Returns `text` as UTF-8, because the patterns match no invalid byte. The encoding is unknown, so
/// each non-ASCII byte becomes a letter, except the no-break space, `€` and `‰` of Windows-1252.
fn replace_legacy_bytes(text: &[u8]) -> Cow<'_, [u8]> {
    if str::from_utf8(text).is_ok() {
        return text.into();
    }
    let characters = (0..text.len()).map(|index| match text[index..] {
        [byte @ (0..0x80 | 0xa0), ..] => char::from(byte),
        [0x80, ..] => '€',
        // With a second byte from 0x40 on, it is a Shift-JIS character such as `円`.
        [0x89] | [0x89, 0..0x40, ..] => '‰',
        _ => 'x',
    });
    String::from_iter(characters).into_bytes().into()
}

impl Schema {
    /// Matches `heading` regardless of letter case, spaces and punctuation. A heading that may state
    /// a scale, such as `limit (%)` or `limit (千円)`, is not the column `limit`.
    fn find_column(&self, heading: &[u8]) -> Option<&'static str> {
        fn normalize_name(name: &[u8]) -> impl Iterator<Item = u8> {
            name.iter().filter(|byte| byte.is_ascii_alphanumeric()).map(u8::to_ascii_lowercase)
        }
        let mut names =
            self.required.iter().chain(self.optional).chain(self.supplementary).copied();
        let name = names.find(|name| normalize_name(name.as_bytes()).eq(normalize_name(heading)));
        let is_scale = |character: char| {
            "%％٪‰‱¢￠".contains(character) || !character.is_ascii() && character.is_alphanumeric()
        };
        name.filter(|name| {
            !QUANTITY_COLUMNS.contains(name)
                || decode_heading(heading).iter().any(|text| !text.contains(is_scale))
        })
    }

    fn validate_currency_sign(&self, heading: &[u8]) -> Result<(), String> {
        let Some(currency) = self.currency else { return Ok(()) };
        let find_error = |text: String| {
            let mut signs = CURRENCY_SIGN.find_iter(&text).map(|sign| match sign.as_str() {
                "＄" => "$",
                "￡" => "£",
                "￥" => "¥",
                "￦" => "₩",
                sign => sign,
            });
            let sign = signs.find(|sign| !currency.symbol().symbol.contains(sign))?;
            let code = currency.code();
            Some(format!("column {text:?} has the sign {sign}, but the chain's currency is {code}"))
        };
        // One reading without an error suffices.
        let errors: Option<Vec<_>> = decode_heading(heading).into_iter().map(find_error).collect();
        errors.into_iter().flatten().next().map_or(Ok(()), Err)
    }

    fn is_header(&self, record: &ByteRecord) -> bool {
        record.iter().filter_map(|heading| self.find_column(heading)).count() >= 2
    }

    fn format_columns(&self) -> String {
        format!("{} and optionally {}", self.required.join(", "), self.optional.join(", "))
    }

    /// Ignores unknown columns only if no optional one is absent: a misspelled optional column
    /// would otherwise silently get its default.
    fn parse_header(&self, record: &ByteRecord) -> Result<Vec<Column>, String> {
        let (mut columns, mut unknown_heading) = (Vec::new(), None);
        for heading in record.iter().map(<[u8]>::trim_ascii) {
            columns.push(match self.find_column(heading) {
                Some(name) if columns.contains(&Column::Known(name)) => {
                    return Err(format!("column {name} occurs twice"));
                }
                Some(name @ "limit") => {
                    self.validate_currency_sign(heading).map(|()| Column::Known(name))?
                }
                Some(name) => Column::Known(name),
                None if heading.is_empty() => Column::Unnamed,
                None => {
                    unknown_heading.get_or_insert(String::from_utf8_lossy(heading));
                    Column::Ignored
                }
            });
        }
        let is_absent = |name: &&'static str| !columns.contains(&Column::Known(name));
        let problem = match (self.required.iter().copied().find(is_absent), unknown_heading) {
            (Some(name), _) => format!("missing column {name}"),
            (_, Some(text)) if self.optional.iter().any(is_absent) => {
                format!("unknown column {text:?}")
            }
            _ => return Ok(columns),
        };
        Err(format!("{problem}; expected {}", self.format_columns()))
    }
}

impl TableRow<'_> {
    /// Returns a cell without its outer whitespace. That of an absent column is empty.
    pub fn get_text(&self, name: &str) -> Result<&str, TableError> {
        let Some(position) = self.find_position(name) else { return Ok("") };
        let text = str::from_utf8(&self.record[position.column - 1]).map(str::trim);
        text.map_err(|_| position.create_error("invalid UTF-8; save the file as CSV UTF-8"))
    }

    /// Parses a cell, without its outer whitespace. An empty cell or absent column gives `None`.
    pub fn parse_optional<T, E: Display>(
        &self,
        name: &str,
        parse_text: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<Option<T>, TableError> {
        let Some(position) = self.find_position(name) else { return Ok(None) };
        let text = self.get_text(name)?;
        let value = (!text.is_empty()).then(|| parse_text(text)).transpose();
        value.map_err(|reason| position.create_value_error(text, reason))
    }

    /// Parses a cell of a required column, which must not be empty.
    pub fn parse_required<T, E: Display>(
        &self,
        name: &str,
        parse_text: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<T, TableError> {
        let value = self.parse_optional(name, parse_text)?;
        value.ok_or_else(|| self.create_cell_error(name, "a value is required"))
    }

    pub fn create_row_error(&self, reason: impl Display) -> TableError {
        TableError::Row { line: self.line, reason: reason.to_string() }
    }

    /// Names only the line if the file has no column `name`.
    pub fn create_cell_error(&self, name: &str, reason: impl Display) -> TableError {
        match self.find_position(name) {
            Some(position) => position.create_error(reason),
            None => self.create_row_error(reason),
        }
    }

    pub fn find_position<'n>(&self, name: &'n str) -> Option<CellPosition<'n>> {
        let index = (self.columns.iter())
            .position(|column| matches!(column, Column::Known(known) if *known == name))?;
        Some(CellPosition { line: self.line, column: index + 1, name })
    }

    /// Rejects a record above the header that could be a row. Otherwise it is a title as long as
    /// no row has one of the returned patterns.
    fn validate_title(&self, schema: &Schema) -> Result<Vec<RowPattern>, TableError> {
        self.validate_quotes(schema, 0)?;
        let cells = Vec::from_iter(self.record.iter());
        let text = cells.join(&self.separator);
        let is_group_mark =
            |separator| separator == b',' && LABELLED_AMOUNT.is_match(&replace_legacy_bytes(&text));
        let is_sentence = is_group_mark(self.separator)
            || (!self.has_all_columns(cells.len()) && has_spaced_separators(&cells));
        let is_incomplete_row = !is_sentence && Self::resembles_row(&cells);
        let is_whole_row = (SEPARATORS.into_iter().filter(|&separator| !is_group_mark(separator)))
            .any(|separator| self.has_required_values(schema, &split_cells(&text, separator)));
        if is_whole_row || (is_incomplete_row && !self.resembles_title(schema)) {
            return Err(self.create_row_error(ROW_ABOVE_HEADER));
        }
        let [id, reference, both] = self.compute_patterns(schema);
        let has_reference = !self.get_bytes(schema.required[1]).is_empty();
        Ok(match (is_incomplete_row, has_reference) {
            (true, true) => vec![id, reference],
            (true, false) => vec![id],
            (false, true) => vec![both],
            (false, false) => Vec::new(),
        })
    }

    /// The reference is the second required column with its digits masked, so `policy-17` resembles
    /// `policy-5`. A reference without letters keeps its length.
    fn compute_patterns(&self, schema: &Schema) -> [RowPattern; 3] {
        let text = String::from_utf8_lossy(self.get_bytes(schema.required[1]));
        let mut characters = Vec::from_iter(text.replace(char::is_numeric, "0").chars());
        if text.contains(char::is_alphabetic) {
            characters.dedup_by(|next, previous| [*next, *previous] == ['0'; 2]);
        }
        let (id, reference) = (self.compute_id_pattern(schema), String::from_iter(characters));
        let both = RowPattern::IdAndReference(id.clone(), reference.clone());
        [RowPattern::Id(id), RowPattern::Reference(reference), both]
    }

    /// Returns whether the record has words for the id, no `limit`, and a [`TITLE_VALUE`] in a leading
    /// or required column, as in `Q1 flood,Rhine,2027`.
    fn resembles_title(&self, schema: &Schema) -> bool {
        let (id, limit) = (self.get_bytes(schema.required[0]), self.get_bytes("limit"));
        let has_limit =
            resembles_number(&String::from_utf8_lossy(limit)) && !TITLE_VALUE.is_match(limit);
        let mut values = (schema.required[1..MIN_ROW_CELL_COUNT].iter())
            .map(|name| self.get_bytes(name))
            .chain(self.record.iter().take(MIN_ROW_CELL_COUNT).skip(1).map(<[u8]>::trim_ascii));
        (id.contains(&b' ') || !id.iter().any(u8::is_ascii_digit))
            && !has_limit
            && values.any(|value| TITLE_VALUE.is_match(value))
    }

    /// Reduces each run of digits, capitals or other letters in the first required column to one
    /// character: `Night 12` gives `Aa 0`.
    fn compute_id_pattern(&self, schema: &Schema) -> String {
        let id = String::from_utf8_lossy(self.get_bytes(schema.required[0]));
        let mut classes = Vec::from_iter(id.chars().map(|character| match character {
            _ if character.is_numeric() => '0',
            _ if character.is_uppercase() => 'A',
            _ if character.is_alphabetic() => 'a',
            _ => character,
        }));
        classes.dedup();
        String::from_iter(classes)
    }

    /// Like [`Self::get_text`], for a record that may be short or in another encoding.
    fn get_bytes(&self, name: &str) -> &[u8] {
        let cell =
            self.find_position(name).and_then(|position| self.record.get(position.column - 1));
        cell.unwrap_or_default().trim_ascii()
    }

    /// Rejects a record that spans more than `max_row_count` lines which look like whole rows.
    fn validate_quotes(&self, schema: &Schema, max_row_count: usize) -> Result<(), TableError> {
        if !self.record.as_slice().contains(&b'\n') {
            return Ok(());
        }
        let text = Vec::from_iter(self.record.iter()).join(&self.separator);
        let is_spaced = has_spaced_separators(&Vec::from_iter(self.record.iter()));
        let rows = text.split(|&byte| byte == b'\n').filter(|line| {
            let cells = split_cells(line, self.separator);
            // A remark such as `1993, 1995, 1999`, in a file without spaces after its separators.
            let is_number_list = !is_spaced
                && has_spaced_separators(&cells)
                && cells
                    .iter()
                    .all(|cell| String::from_utf8_lossy(cell).trim().parse::<f64>().is_ok());
            !is_number_list
                && ((self.has_all_columns(cells.len()) && Self::resembles_row(&cells))
                    || (has_spaced_separators(&cells) == is_spaced
                        && self.has_required_values(schema, &cells)))
        });
        if rows.count() > max_row_count {
            return Err(self.create_row_error(
                "a quote opens a cell that takes in the following rows; remove the quote, or write \
                 it as \"\"\"\"",
            ));
        }
        Ok(())
    }

    /// Returns whether `cells` would be a row, although optional ones may be absent.
    fn has_required_values(&self, schema: &Schema, cells: &[&[u8]]) -> bool {
        let (mut number_count, mut has_phrase) = (0, false);
        for name in schema.required {
            let cell = self.find_position(name).and_then(|position| cells.get(position.column - 1));
            let text = String::from_utf8_lossy(cell.map_or(&[], |cell| cell.trim_ascii()));
            let is_number = NUMBER_COLUMNS.contains(name);
            if text.is_empty() || (is_number && !resembles_number(&text)) {
                return false;
            }
            number_count += usize::from(is_number);
            has_phrase |= !is_number && text.contains(' ');
        }
        // `Flood jobs, January 8, 2027` has a number too.
        Self::resembles_row(cells) && (number_count > 1 || !has_phrase)
    }

    fn has_all_columns(&self, cell_count: usize) -> bool {
        self.columns.iter().skip(cell_count).all(|column| *column == Column::Unnamed)
    }

    /// Returns whether `cells` fill several columns, one of them with a number or an IBAN.
    fn resembles_row(cells: &[&[u8]]) -> bool {
        let values = Vec::from_iter(
            (cells.iter().map(|cell| cell.trim_ascii()).filter(|cell| !cell.is_empty()))
                .map(String::from_utf8_lossy),
        );
        values.len() >= MIN_ROW_CELL_COUNT
            && values.iter().any(|text| resembles_number(text) || is_iban(text))
    }

    /// Rejects a truncated row, and a row whose cells an unquoted separator has shifted.
    fn validate_shape(&self, first_row_length: usize) -> Result<(), TableError> {
        let (length, header_length) = (self.record.len(), self.columns.len());
        let has_unnamed_value = self.record.iter().enumerate().any(|(index, cell)| {
            self.columns.get(index).is_none_or(|column| *column == Column::Unnamed)
                && !cell.trim_ascii().is_empty()
        });
        let reason = if has_unnamed_value {
            "a value has no heading; quote values that contain the separator".to_owned()
        } else if !self.has_all_columns(length) {
            format!("the row has {length} cells, but the header has {header_length}")
        } else if length != first_row_length && length.max(first_row_length) > header_length {
            format!("the row has {length} cells, but the first row has {first_row_length}")
        } else {
            return Ok(());
        };
        Err(self.create_row_error(reason))
    }

    /// In a row with more cells than headings, returns a column whose value an unquoted separator
    /// may have split. `source` is the row with its quotes.
    fn find_split_column(
        &self,
        schema: &Schema,
        source: &[u8],
    ) -> Option<(&'static str, SplitKind)> {
        if !self.has_all_columns(self.record.len() - 1) {
            return None;
        }
        let cells = Vec::from_iter(self.record.iter());
        let quoted_flags = find_quoted_cells(&cells, source, self.separator);
        let is_spaced = cells[1..].iter().all(|cell| cell.is_empty() || cell.starts_with(b" "));
        // After a split, the value of each later required column is in the next cell.
        let required = schema.required.iter().filter_map(|name| self.find_position(name));
        let unshifted = required.filter(|position| {
            let text = String::from_utf8_lossy(cells[position.column].trim_ascii());
            text.is_empty() || (NUMBER_COLUMNS.contains(&position.name) && !resembles_number(&text))
        });
        let first_index = unshifted.map(|position| position.column - 1).max().unwrap_or(0);
        let columns = self.columns.iter().enumerate().skip(first_index);
        let splits = columns.filter_map(|(index, column)| {
            let &Column::Known(name) = column else { return None };
            if quoted_flags[index] || quoted_flags[index + 1] || cells[index].starts_with(b"hex:") {
                return None;
            }
            let text = cells[index..index + 2].join(&self.separator);
            let text = &*replace_legacy_bytes(text.trim_ascii());
            let suffix = &*replace_legacy_bytes(cells[index + 1].trim_ascii());
            if suffix.is_empty() || cells[index].trim_ascii().is_empty() {
                return None;
            }
            let is_suffix_ignored = self.columns.get(index + 1) == Some(&Column::Ignored);
            let is_split_limit = name == "limit"
                && self.separator == b','
                && SPLIT_LIMIT.is_match(text)
                && !LIMIT_AND_RATE.is_match(text)
                && !LIMIT_AND_TEXT.is_match(text);
            let is_split_text = || match name {
                "input" => INPUT_SUFFIX.is_match(suffix) || !NUMBER_LIST.is_match(cells[index]),
                "beneficiary" => SPLIT_WORDS.is_match(text),
                _ => false,
            };
            let is_split_number = GROUPED_NUMBER.is_match(text)
                || (name == "input" && DECIMAL_COMMA_NUMBER.is_match(text));
            let is_split_value = is_split_number && name != "job_id";
            let is_padded_limit = name == "limit" && PADDED_LIMIT.is_match(text);
            let kind = if is_split_limit
                || (is_split_number && name == "step_limit")
                || (is_suffix_ignored && (is_split_value || is_padded_limit))
            {
                SplitKind::Number
            } else if is_split_value
                || (is_suffix_ignored && is_split_text())
                || (!is_spaced && cells[index + 1].starts_with(b" "))
            {
                SplitKind::Other
            } else {
                is_split_number.then_some(SplitKind::Id)?
            };
            Some((name, kind))
        });
        splits.max_by_key(|&(_, kind)| kind)
    }
}

/// What two cells also read as. Each kind is refused in more files than the previous one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SplitKind {
    /// A `job_id` with digit groups. It is refused if the lines differ in length, and no other row
    /// has a number after its `job_id`.
    Id,
    /// Refused if the lines differ in length.
    Other,
    /// Always refused.
    Number,
}

/// Refuses a row that has a second reading, by its [`SplitKind`].
#[derive(Default)]
struct SplitDetector {
    first_error: Option<TableError>,
    /// A spreadsheet pads the header and all rows to one length, and quotes every separator.
    has_unequal_lengths: bool,
    /// By whether the cell after `job_id` has a leading zero.
    id_errors: BTreeMap<bool, TableError>,
    /// The largest key of `id_errors` that a row without a split disproves.
    max_disproved_key: Option<bool>,
}

impl SplitDetector {
    fn validate_row(
        &mut self,
        row: &TableRow,
        schema: &Schema,
        source: &[u8],
    ) -> Result<(), TableError> {
        self.has_unequal_lengths |= row.record.len() != row.columns.len();
        let create_error = |name| row.create_cell_error(name, SPLIT_VALUE);
        let suffix =
            row.find_position("job_id").and_then(|position| row.record.get(position.column));
        let suffix = suffix.unwrap_or_default().trim_ascii();
        let has_leading_zero = matches!(suffix, [b'0', b'0'..=b'9', ..]);
        match row.find_split_column(schema, source) {
            Some((name, SplitKind::Number)) => return Err(create_error(name)),
            Some((name, SplitKind::Other)) => {
                self.first_error.get_or_insert_with(|| create_error(name));
            }
            Some((name, SplitKind::Id)) if self.has_unequal_lengths => {
                self.id_errors.entry(has_leading_zero).or_insert_with(|| create_error(name));
            }
            _ if PLAIN_NUMBER.is_match(suffix) => {
                self.max_disproved_key = self.max_disproved_key.max(Some(has_leading_zero));
            }
            _ => {}
        }
        self.first_error.take_if(|_| self.has_unequal_lengths).map_or(Ok(()), Err)
    }

    fn validate_file(mut self) -> Result<(), TableError> {
        self.id_errors.retain(|&key, _| Some(key) > self.max_disproved_key);
        self.id_errors.into_values().next().map_or(Ok(()), Err)
    }
}

/// Returns for each of `cells` whether it starts with a quote in `source`, the record's bytes.
fn find_quoted_cells(cells: &[&[u8]], source: &[u8], separator: u8) -> Vec<bool> {
    let empty_line_count = source.iter().take_while(|&&byte| byte == b'\n').count();
    let mut parts = source[empty_line_count..].split(|&byte| byte == separator).peekable();
    Vec::from_iter(cells.iter().map(|cell| {
        let is_quoted = parts.peek().is_some_and(|part| part.starts_with(b"\""));
        parts.nth(cell.iter().filter(|&&byte| byte == separator).count());
        is_quoted
    }))
}

fn split_cells(line: &[u8], separator: u8) -> Vec<&[u8]> {
    line.split(|&byte| byte == separator).collect()
}

/// Commas in a sentence, as in `January 8, 2027`, are followed by spaces.
fn has_spaced_separators(cells: &[&[u8]]) -> bool {
    cells.iter().skip(1).all(|cell| cell.starts_with(b" "))
}

/// Streams the data rows of `input` to `visit_row`. Titles above the header and empty rows are skipped.
pub fn read_table(
    input: impl Read,
    schema: &Schema,
    mut visit_row: impl FnMut(&TableRow) -> Result<(), TableError>,
) -> Result<(), TableError> {
    let input = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
    let mut input = NewlineNormalizer { input, previous_byte: 0, line_bytes: 0 };
    let mut prefix = Vec::new();
    input.by_ref().take(HEADER_SEARCH_BYTES).read_to_end(&mut prefix)?;
    let has_header = |separator: &u8| {
        let mut records = create_reader(&prefix[..], *separator).into_byte_records().flatten();
        records.any(|record| schema.is_header(&record))
    };
    let separator = SEPARATORS.into_iter().find(has_header);
    let separator = separator.ok_or_else(|| TableError::MissingHeader(schema.format_columns()))?;

    let input = prefix.chain(input).chain(&b"\n\n"[..]);
    let mut reader = create_reader(RecordingReader { input, bytes: VecDeque::new() }, separator);
    let (mut record, mut columns, mut first_row_length) = (ByteRecord::new(), Vec::new(), None);
    let (mut titles, mut title_lines_by_pattern) = (Vec::new(), HashMap::new());
    let mut split_detector = SplitDetector::default();
    while reader.read_byte_record(&mut record).map_err(io::Error::from)? {
        let byte_count =
            reader.position().byte() - record.position().map_or(0, csv::Position::byte);
        let source = Vec::from_iter(reader.get_mut().bytes.drain(..byte_count as usize));
        // The record's own position precedes the empty lines above it, so count back from its end.
        let newline_count = record.as_slice().iter().filter(|&&byte| byte == b'\n').count();
        let start_line = record.position().map_or(1, csv::Position::line);
        let line = start_line.max(reader.position().line() - 1 - newline_count as u64);
        if columns.is_empty() {
            if schema.is_header(&record) {
                columns = schema
                    .parse_header(&record)
                    .map_err(|reason| TableError::Header { line, reason })?;
                for &(line, ref record) in &titles {
                    let title = TableRow { line, separator, columns: &columns, record };
                    for pattern in title.validate_title(schema)? {
                        title_lines_by_pattern.entry(pattern).or_insert(line);
                    }
                }
                TableRow { line, separator, columns: &columns, record: &record }
                    .validate_quotes(schema, 0)?;
            } else {
                titles.push((line, record.clone()));
            }
        } else if !record.as_slice().trim_ascii().is_empty() {
            let row = TableRow { line, separator, columns: &columns, record: &record };
            // An unclosed quote takes in the rest of the file, with the two newlines appended above.
            if record.as_slice().ends_with(b"\n\n") {
                return Err(row.create_row_error("a quote is not closed"));
            }
            row.validate_quotes(schema, 1)?;
            row.validate_shape(*first_row_length.get_or_insert(record.len()))?;
            if !title_lines_by_pattern.is_empty()
                && let Some(&line) = (row.compute_patterns(schema).iter())
                    .find_map(|pattern| title_lines_by_pattern.get(pattern))
            {
                return Err(TableError::Row { line, reason: ROW_ABOVE_HEADER.into() });
            }
            visit_row(&row)?;
            split_detector.validate_row(&row, schema, &source)?;
        }
    }
    split_detector.validate_file()
}

/// Writes `header` and `rows`, whose fields are in the header's order.
///
/// Text fields must have passed [`gerdt_types::validate_name`] and
/// [`gerdt_types::validate_csv_name`], which exclude what a spreadsheet evaluates as a formula.
pub fn write_csv(
    output: impl Write,
    header: &[&str],
    rows: impl IntoIterator<Item = impl Serialize>,
) -> io::Result<()> {
    // The library's own conversion hides the error kind, by which callers detect a closed pipe.
    let convert_error = |error: csv::Error| match error.into_kind() {
        csv::ErrorKind::Io(error) => error,
        kind => io::Error::other(format!("{kind:?}")),
    };
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(output);
    writer.write_record(header).map_err(convert_error)?;
    rows.into_iter().try_for_each(|row| writer.serialize(row)).map_err(convert_error)?;
    writer.flush()
}

fn is_iban(text: &str) -> bool {
    let text = text.split_whitespace().collect::<String>().to_ascii_uppercase();
    iban_validation_rs::validate_iban_str(&text).is_ok()
}

fn create_reader<R: Read>(input: R, separator: u8) -> csv::Reader<R> {
    ReaderBuilder::new().delimiter(separator).has_headers(false).flexible(true).from_reader(input)
}

/// Keeps the bytes that it has read, because the CSV reader does not report which cells had quotes.
struct RecordingReader<R> {
    input: R,
    bytes: VecDeque<u8>,
}

impl<R: Read> Read for RecordingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.input.read(buffer)?;
        self.bytes.extend(&buffer[..byte_count]);
        Ok(byte_count)
    }
}

/// Converts CRLF and CR to LF, the only line ending that the CSV reader counts, and bounds each line.
struct NewlineNormalizer<R> {
    input: R,
    previous_byte: u8,
    line_bytes: usize,
}

impl<R: Read> Read for NewlineNormalizer<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let (input_count, mut output_count) = (self.input.read(buffer)?, 0);
            for index in 0..input_count {
                let byte = buffer[index];
                self.line_bytes =
                    if matches!(byte, b'\r' | b'\n') { 0 } else { self.line_bytes + 1 };
                if self.line_bytes > MAX_LINE_BYTES {
                    let reason = format!("a line exceeds the limit of {MAX_LINE_BYTES} bytes");
                    return Err(io::Error::other(reason));
                }
                if (std::mem::replace(&mut self.previous_byte, byte), byte) != (b'\r', b'\n') {
                    buffer[output_count] = if byte == b'\r' { b'\n' } else { byte };
                    output_count += 1;
                }
            }
            if output_count > 0 || input_count == 0 {
                return Ok(output_count);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_legacy_sign_matches_the_currency_of_each_encoding_and_no_other() {
        for (sign, expected_codes) in [
            // Code page 949, GB 18030, and the code pages 950, 437 and 1258.
            (&b"\xa2\xe6"[..], "EUR"),
            (b"\xa2\xe3", "EUR"),
            (b"\xa3\xe1", "EUR"),
            (b"\x9d", "JPY"),
            (b"\xfe", "VND"),
            // GBK and EUC-KR; ISO 8859-15 and Windows-1255.
            (b"\xa3\xa4", "JPY USD"),
            (b"\xa4", "EUR ILS"),
        ] {
            for code in ["EUR", "GBP", "ILS", "JPY", "USD", "VND"] {
                let currency = Currency::from_code(code);
                let schema =
                    Schema { required: &["limit"], optional: &[], supplementary: &[], currency };
                let heading = [b"limit (", sign, b")"].concat();
                let result = schema.parse_header(&ByteRecord::from(vec![heading]));
                assert_eq!(result.is_ok(), expected_codes.contains(code), "{sign:x?} {code}");
            }
        }
    }
}
