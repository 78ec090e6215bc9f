//! The columns that bound what a policy is paid in one period.

use crate::{jobs::parse_id, record::TableError, row::TableRow};
use gerdt_types::{Amount, PolicyLimit, normalize_id};
use std::collections::HashMap;

/// They are read only in a file that has `aggregate_limit`. In another, a `period` may be a model's input.
pub(crate) const POLICY_NAME_COLUMNS: [&str; 2] = ["policy_id", "period"];

/// The limit and the first line of each normalized policy id and period.
#[derive(Default)]
pub(crate) struct PolicyLimits(HashMap<[String; 2], (Option<Amount>, u64)>);

impl PolicyLimits {
    /// The rows of one policy and period must agree, so that no empty cell lifts its limit.
    pub fn parse_policy(&mut self, row: &TableRow) -> Result<Option<Box<PolicyLimit>>, TableError> {
        let limit = row.parse_amount("aggregate_limit")?;
        let names = POLICY_NAME_COLUMNS.map(|name| normalize_id(&row.get_text(name)));
        if !names[0].is_empty() {
            let (first_limit, line) = *self.0.entry(names).or_insert((limit, row.record.line));
            if first_limit != limit {
                let reason = format!("line {line} gives this policy and period another limit");
                return Err(row.create_cell_error("aggregate_limit", reason));
            }
        }
        match limit {
            None => Ok(None),
            Some(Amount::ZERO) => Err(row.create_cell_error(
                "aggregate_limit",
                "0 may mean no limit or no payment; leave the cell empty, or set `limit` to 0",
            )),
            Some(aggregate_limit) => Ok(Some(Box::new(PolicyLimit {
                policy_id: parse_id(row, "policy_id")?,
                period: parse_id(row, "period")?,
                aggregate_limit,
            }))),
        }
    }
}
