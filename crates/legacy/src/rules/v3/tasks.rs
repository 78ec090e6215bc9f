//! The execution tasks of a job under version 3.

use crate::rules::job_rows::DerivedRow;
use crate::rules::ledger::{Ledger, encode_row};
use crate::types::{JobId, Row, TaskKey, tables::Tasks};

impl Ledger<'_> {
    /// Writes the tasks among `old_rows` and `rows`, and removes them from both. A key that has
    /// changed its role or account can have two runs of a job, and so two tasks with one key.
    /// Release 0.3.0 pairs them in the order of the runs, which decides the task that is stored.
    pub fn replace_v3_tasks(
        &mut self,
        id: JobId,
        old_rows: &mut Vec<DerivedRow>,
        rows: &mut Vec<DerivedRow>,
    ) {
        self.replace_rows(extract_tasks(id, old_rows), extract_tasks(id, rows));
    }
}

fn extract_tasks(id: JobId, rows: &mut Vec<DerivedRow>) -> Vec<Row> {
    let mut tasks = Vec::new();
    rows.retain(|row| {
        let &DerivedRow::Task(worker, task) = row else { return true };
        tasks.push(encode_row::<Tasks>(&(worker, id, TaskKey::Execute), &task.into()));
        false
    });
    tasks
}
