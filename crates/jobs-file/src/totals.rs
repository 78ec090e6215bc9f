//! What shows that a file is whole: the sender's control totals, a totals row and the last cell.

use crate::{number::parse_integer, record::TableError, row::TableRow, values::define_pattern};
use gerdt_types::Amount;

define_pattern!(
    TOTAL_LABEL,
    r"(?ix)(?:(?:.+\x20|sub-?)?(?:totals?|totale|totaal|totalt)|total\x20g[eé]n[eé]ral|sum|summ?a|somme
      |(?:gesamt|zwischen)?(?:summe|ergebnis)|gesamt|razem|celkem|итого?|всего|合計|合计|总计|総計|합계)
      \s*(?:\(.*\)|:.*|(?-i:\x20[A-Z]{3}))?"
);

/// What the sender of a file states about it.
#[derive(Clone, Copy, Debug, Default)]
pub struct ControlTotals {
    pub job_count: Option<u64>,
    pub total_limit: Option<Amount>,
}

/// The totals of the jobs so far.
#[derive(Default)]
pub(crate) struct Totals {
    job_count: u64,
    total_limit: Amount,
    /// The number of limits that are written with decimals.
    decimal_limit_count: u64,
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
        if !has_label && !may_be_total {
            return Ok(false);
        }
        let has_sum = row.parse_amount("limit")? == Some(self.total_limit);
        if has_sum && has_count && (has_label || count.is_empty()) {
            return Ok(true);
        }
        if !has_sum && !has_label {
            return Ok(false);
        }
        Err(row.create_row_error(format!(
            "the row looks like a total, and the {} jobs above it have a total limit of {}; \
             delete it, or if it is a job give it another job_id",
            self.job_count, self.total_limit
        )))
    }

    pub fn add_job(&mut self, row: &TableRow, limit: Amount) -> Result<(), TableError> {
        let has_decimals = row.get_text("limit").contains(['.', ',']);
        let is_last_cell =
            row.header.list_indices("limit").eq([row.record.cells.len().saturating_sub(1)]);
        let breaks_format =
            !has_decimals && self.job_count >= 2 && self.decimal_limit_count == self.job_count;
        if row.record.is_unterminated && is_last_cell && breaks_format {
            return Err(row.create_cell_error(
                "limit",
                "the file may be cut inside this cell, which alone \
                has no decimals and no line ending; if it is whole, add either",
            ));
        }
        self.job_count += 1;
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
