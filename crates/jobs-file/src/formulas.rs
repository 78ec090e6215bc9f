//! Formulas whose saved results are a library's placeholders.

use crate::{
    record::{TableError, create_cell_error},
    row::TableRow,
};
use std::collections::BTreeMap;

/// A library saves 0 for every formula, and LibreOffice keeps that when it saves the workbook again.
/// For each column that is read and has formulas, this holds its first line while all results are 0.
#[derive(Default)]
pub(crate) struct ZeroFormulas(BTreeMap<(usize, &'static str), Option<u64>>);

impl ZeroFormulas {
    pub fn add_row(&mut self, row: &TableRow) {
        // Most nights have no urgent job.
        for (name, index) in row.header.list_columns().filter(|column| column.0 != "priority") {
            if let Some(cell) = row.record.cells.get(index).filter(|cell| cell.is_formula) {
                let first_line = self.0.entry((index, name)).or_insert(Some(row.record.line));
                first_line.take_if(|_| cell.bytes != b"0");
            }
        }
    }

    pub fn validate_file(self) -> Result<(), TableError> {
        let column = self.0.into_iter().find_map(|(column, line)| Some((column, line?)));
        let Some(((index, name), line)) = column else { return Ok(()) };
        let reason = "every formula of the column has the result 0, which libraries save in place \
            of a result; force a full recalculation (LibreOffice: Data > Calculate > Recalculate \
            Hard), or if 0 is right replace the formulas by their values";
        Err(create_cell_error(line, index, name, reason))
    }
}
