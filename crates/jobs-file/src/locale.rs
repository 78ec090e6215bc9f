//! Text inputs whose numbers a program would misread, because they follow a spreadsheet's locale.

use crate::{
    number::{NumberError, parse_integer},
    values::{ValueError, define_pattern},
};

define_pattern!(PLAIN_NUMBER, r"-?[0-9]+(?:\.[0-9]+)?");
define_pattern!(DECIMAL_COMMA, r"[0-9]+,[0-9]+");
define_pattern!(POINT_GROUP, r"[1-9][0-9]{0,2}\.[0-9]{3}");
// No list of numbers with a decimal point has these forms.
define_pattern!(
    GROUPED_NUMBER,
    r"[1-9][0-9]{0,2}(?:(?:(?:,[0-9]{2})*,[0-9]{3})+(?:\.[0-9]+)?|(?:\.[0-9]{3})+(?:\.[0-9]{3}|,[0-9]+))"
);
// Other group separators and other digits. A space counts only before a group with a leading zero.
define_pattern!(
    OTHER_NOTATION,
    r"(?:.*[^\w.])?-?[1-9][0-9]{0,2}(?:[\p{Zs}'’ʼ_\u{66c}--\x20][0-9]{3}|(?: [0-9]{3})* 0[0-9]{2})+\b.*|[-+]?[\d--0-9][\d\u{66b}\u{66c}.,]*"
);
// One number in a format that groups digits by spaces, which shows only from 1000 on.
define_pattern!(SPACE_FORMAT, r"-?[0-9]{1,3}(?: [0-9]{3})*(?:[.,][0-9]+)?(?:\p{Zs}?\p{Sc})?");
// A locale that writes dates with points shows `3.7` as `03. Jul` or `03.07.2027`, and `3.75` as `Mrz 75`.
define_pattern!(DAY_AND_WORD, r"[0-3]?[0-9](?:\. ?|-)[\p{L}\p{M}]{1,9}\.?");
define_pattern!(WORD_AND_YEAR, r"[\p{L}\p{M}]{3,9}(?:\. ?|[- ])[0-9]{2}");
define_pattern!(NUMERIC_DATE, r"[0-3][0-9]\.[01][0-9]\.(?:20)?[0-9]{2}");
define_pattern!(
    MONTH,
    r"(?ix)\P{L}*(?:j[aä]a?nv?|febr?|mrz|m[aä]r|apr|m[aá][ijy]|j[uúū][nl]|a[uv]g|sept?|o[ck]t|n[oó]v|de[csz]|dets
      |sty|lut|kwi|cze|lip|sie|wrz|paź|lis|gru|led|úno|bře|dub|kvě|čv[nc]|srp|zář|říj|pro|ágú|ian|iu[nl]|noi
      |oca|şub|nis|haz|tem|ağu|eyl|eki|kas|ara|sij|velj?|vlj|ožu|tra|svi|kol|ruj|stu|veebr|märts|juu[nl]i
      |янв|фев|мар|апр|май|ию[нл]|авг|се[нп]|окт|но[яе]|дек|січ|лют|бер|кві|тра|чер|лип|сер|вер|жов|лис|гру|яну|ю[нл]и
      |tammi|helmi|maalis|huhti|touko|kesä|heinä|elo|syys|loka|marras|joulu
      |ιαν|φεβ|μαρ|απρ|μαϊ|ιου[νλ]|αυγ|σεπ|οκτ|νοε|δεκ|(?-i:I{1,3}|I?V|VI{1,3}|I?X|XII?))\P{L}*"
);

/// What a file's separator, numeric columns and inputs show about the locale that wrote it.
#[derive(Default)]
pub(crate) struct Locale {
    pub separator: Option<u8>,
    has_decimal_comma: bool,
    has_decimal_point: bool,
    has_space_groups: bool,
    has_plain_input: bool,
    /// Some input is no number in [`SPACE_FORMAT`], so spaces separate values.
    has_list_input: bool,
    /// Some input is neither a number nor has the shape of a date.
    has_text_input: bool,
}

impl Locale {
    pub fn record_number(&mut self, number: &str) {
        let integer = number.trim_end_matches(|digit: char| digit.is_ascii_digit());
        let mark = integer.chars().next_back().filter(|_| number.len() - integer.len() != 3);
        self.has_decimal_comma |= mark == Some(',') || number.matches('.').count() > 1;
        self.has_decimal_point |= mark == Some('.');
        self.has_space_groups |= number.contains(' ');
    }

    pub fn record_input(&mut self, text: &str) {
        let is_number = PLAIN_NUMBER.is_match(text);
        self.has_plain_input |= is_number;
        self.has_list_input = self.has_list_input || !SPACE_FORMAT.is_match(text);
        self.has_text_input = self.has_text_input || !(is_number || has_date_shape(text));
    }

    fn suggests_decimal_comma(&self) -> bool {
        self.has_decimal_comma || (self.separator == Some(b';') && !self.has_decimal_point)
    }

    pub fn validate_input(&self, text: &str) -> Result<(), ValueError> {
        if PLAIN_NUMBER.is_match(text) && !POINT_GROUP.is_match(text.trim_start_matches('-')) {
            Ok(())
        } else if parse_integer(text) == Err(NumberError::Rounded) {
            Err(ValueError::Rounded)
        } else if self.is_rewritten_date(text) {
            Err(ValueError::Date)
        } else if text.starts_with(['{', '[']) {
            // No spreadsheet localizes the numbers inside JSON.
            Ok(())
        } else {
            let number = self.find_localized_number(text);
            number
                .map_or(Ok(()), |number| Err(ValueError::LocalizedNumber(format!("{number:.60}"))))
        }
    }

    fn is_rewritten_date(&self, text: &str) -> bool {
        // Such a spreadsheet keeps `1000.00` as text, and its default format pads the day.
        let may_rewrite_dates = self.separator == Some(b';')
            || (self.separator != Some(b',') && !self.has_decimal_point)
            || text.starts_with('0')
            || text.find(". ") == Some(2);
        let is_among_numbers = self.has_plain_input && !self.has_text_input;
        match self.suggests_decimal_comma() {
            true => {
                NUMERIC_DATE.is_match(text)
                    || has_date_shape(text)
                        && (is_among_numbers && text.len() > 4 || MONTH.is_match(text))
            }
            false => {
                may_rewrite_dates
                    && text.contains('.')
                    && DAY_AND_WORD.is_match(text)
                    && MONTH.is_match(text)
            }
        }
    }

    fn find_localized_number<'a>(&self, text: &'a str) -> Option<&'a str> {
        let numbers = text.split(|character| !matches!(character, '0'..='9' | '.' | ','));
        let numbers = numbers.map(|number| number.trim_matches(['.', ',']));
        let numbers = Vec::from_iter(numbers.filter(|number| !number.is_empty()));
        // A spreadsheet formats a cell that holds one number, whatever the format of other columns.
        let is_single = numbers.len() == 1;
        let is_point_file =
            self.separator == Some(b',') && self.has_decimal_point && !self.has_decimal_comma;
        let has_point_groups = self.has_decimal_comma || is_single && self.suggests_decimal_comma();
        let has_space_groups = self.has_space_groups
            || !self.has_list_input && (self.has_plain_input || self.suggests_decimal_comma());
        let number = numbers.into_iter().find(|number| {
            GROUPED_NUMBER.is_match(number)
                || (is_single || !is_point_file) && DECIMAL_COMMA.is_match(number)
                || has_point_groups && POINT_GROUP.is_match(number)
        });
        let is_space_grouped = has_space_groups
            && SPACE_FORMAT.is_match(text)
            && text.split(' ').nth(1).is_some_and(|group| group.starts_with(char::is_numeric));
        number.or_else(|| (is_space_grouped || OTHER_NOTATION.is_match(text)).then_some(text))
    }
}

fn has_date_shape(text: &str) -> bool {
    DAY_AND_WORD.is_match(text) || WORD_AND_YEAR.is_match(text)
}
