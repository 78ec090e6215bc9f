//! What shows that a file is whole: the sender's control totals, a totals row and the last cell.

use crate::{number::parse_integer, record::TableError, row::TableRow, values::define_pattern};
use gerdt_types::{Amount, AmountFormat};

define_pattern!(
    TOTAL_LABEL,
    r"(?ix)(?:(?:.+\x20|sub-?)?(?:totals?|totale|totaal|totalt)|total\x20g[eé]n[eé]ral|sum|summ?a|somme
      |(?:gesamt|zwischen)?(?:summe|ergebnis)|gesamt|razem|celkem|итого?|всего|合計|合计|总计|総計|합계)
      \s*(?:\(.*\)|:.*|(?-i:\x20[A-Z]{3}))?"
);
// What pivot tables and summaries call their other rows.
define_pattern!(
    STATISTIC_LABEL,
    r"(?i)all|overall|tou(?:s|tes)|tod[oa]s?|tutt[ieo]|all[at]|kaikki|wszystk(?:ie|o)|все|average|avg|mean|median|min(?:imum)?|max(?:imum)?|count|std|alle|anzahl|durchschnitt|mittelwert|moyenne"
);

/// What the sender of a file states about it.
#[derive(Clone, Copy, Debug, Default)]
pub struct ControlTotals {
    pub job_count: Option<u64>,
    pub total_limit: Option<Amount>,
    /// The user accepts that a production chain gets a file without them.
    pub is_waived: bool,
}

impl ControlTotals {
    /// The message names none of the file's own totals, because a damaged file agrees with those.
    pub(crate) fn validate_presence(self) -> Result<(), TableError> {
        if self.is_waived || (self.job_count.is_some() && self.total_limit.is_some()) {
            return Ok(());
        }
        Err(TableError::File(
            "a production chain needs the sender's control totals, because a file that is cut or \
             has another unit can look valid; pass --expect-job-count and --expect-total-limit, from \
             the sender's books and not from this file, in the chain's plain currency without a \
             scale, or waive the check with --no-control-totals (Python: expect_job_count, \
             expect_total_limit, no_control_totals)"
                .into(),
        ))
    }
}

/// The totals of the jobs so far.
#[derive(Default)]
pub(crate) struct Totals {
    job_count: u64,
    total_limit: Amount,
    /// The number of limits that are written with decimals.
    decimal_limit_count: u64,
    /// The number of jobs with an input or arguments.
    input_count: u64,
}

fn has_input(row: &TableRow) -> bool {
    ["input", "arguments"].iter().any(|name| !row.get_text(name).is_empty())
}

impl Totals {
    /// Returns whether `row` is a correct totals row. One that is wrong, or may be a job, is an error.
    pub fn is_totals_row(&self, row: &TableRow) -> Result<bool, TableError> {
        let [id, beneficiary] = ["job_id", "beneficiary"].map(|name| row.get_text(name));
        let (label, count) =
            if id.is_empty() { (&*beneficiary, "") } else { (&*id, &*beneficiary) };
        let has_label = TOTAL_LABEL.is_match(label);
        let has_count = count.is_empty() || parse_integer(count) == Ok(self.job_count);
        // In any language, a totals row has no number for an id, and no reference for a beneficiary.
        let may_be_total = has_count && self.job_count >= 2 && !label.contains(char::is_numeric);
        // A pivot table repeats its label in each column of the index. So does a job that is named
        // after its beneficiary, but that has an input if every other job has one.
        let repeats_label = self.job_count >= 2
            && id == beneficiary
            && !id.contains(char::is_numeric)
            && (STATISTIC_LABEL.is_match(label)
                || self.input_count == self.job_count && !has_input(row));
        if !has_label && !may_be_total && !repeats_label {
            return Ok(false);
        }
        let has_sum = self.has_sum(row)?;
        if has_sum && has_count && (has_label || count.is_empty()) {
            return Ok(true);
        }
        if !row.is_checked() || !(has_sum || has_label || STATISTIC_LABEL.is_match(label)) {
            return Ok(false);
        }
        Err(row.create_row_error(format!(
            "the row looks like a total, and the {} jobs above it have a total limit of {}; \
             delete it, or if it is a job give it another job_id",
            self.job_count, self.total_limit
        )))
    }

    /// A sum of floats has an error in its last digits, so it counts to the nearest minor unit.
    fn has_sum(&self, row: &TableRow) -> Result<bool, TableError> {
        row.parse_amount("limit").map(|limit| limit == Some(self.total_limit)).or_else(|error| {
            let scale = 10f64.powi(AmountFormat::get_current().decimal_count.into());
            let sum = row.get_text("limit").replace(',', ".").parse::<f64>();
            let is_near =
                sum.is_ok_and(|sum| (sum * scale - self.total_limit.0 as f64).abs() < 0.5);
            if is_near { Ok(true) } else { Err(error) }
        })
    }

    pub fn add_job(&mut self, row: &TableRow, limit: Amount) -> Result<(), TableError> {
        let has_decimals = row.get_text("limit").contains(['.', ',']);
        let is_last_cell =
            row.header.list_indices("limit").eq([row.record.cells.len().saturating_sub(1)]);
        let breaks_format =
            !has_decimals && self.job_count >= 2 && self.decimal_limit_count == self.job_count;
        if row.is_checked() && row.record.is_unterminated && is_last_cell && breaks_format {
            return Err(row.create_cell_error(
                "limit",
                "the file may be cut inside this cell, which alone \
                has no decimals and no line ending; if it is whole, add either",
            ));
        }
        self.job_count += 1;
        self.input_count += u64::from(has_input(row));
        self.decimal_limit_count += u64::from(has_decimals);
        let total = self.total_limit.0.checked_add(limit.0);
        self.total_limit.0 = total.ok_or_else(|| {
            row.create_cell_error("limit", "the sum of the limits exceeds 64 bits")
        })?;
        Ok(())
    }

    pub fn validate_control_totals(&self, expected: ControlTotals) -> Result<(), TableError> {
        let Self { job_count, total_limit, .. } = *self;
        let reason = match (expected.job_count, expected.total_limit) {
            (Some(count), _) if count != job_count => {
                format!(
                    "the file has {job_count} jobs, but --expect-job-count (Python: expect_job_count) is {count}"
                )
            }
            (_, Some(total)) if total != total_limit => {
                format!(
                    "the limits sum to {total_limit}, but --expect-total-limit (Python: expect_total_limit) is {total}"
                )
            }
            _ => return Ok(()),
        };
        Err(TableError::File(reason))
    }
}
