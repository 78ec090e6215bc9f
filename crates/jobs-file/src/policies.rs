//! The columns that bound what a policy is paid in one period.

use crate::{ids::IdParser, record::TableError, row::TableRow};
use gerdt_types::{Amount, PolicyLimit, normalize_id};
use std::collections::HashMap;

/// They are read only in a file that has `aggregate_limit`. In another, a `period` may be a model's input.
pub(crate) const POLICY_NAME_COLUMNS: [&str; 2] = ["policy_id", "period"];

#[derive(Default)]
pub(crate) struct PolicyLimits {
    pub allows_shared_policies: bool,
    /// By normalized policy id and period.
    policies: HashMap<[String; 2], Policy>,
}

/// What the rows of one policy and period state.
struct Policy {
    limit: Option<Amount>,
    line: u64,
    /// The payer and the beneficiary of the first row.
    parties: [String; 2],
    /// Whether a later row has another payer, and whether one has another beneficiary.
    difference_flags: [bool; 2],
}

impl PolicyLimits {
    /// The rows of one policy and period must agree, so that no empty cell lifts its limit.
    /// The ledger keeps one total for a policy id, so two payers' own numbers must differ.
    fn validate_row(&mut self, row: &TableRow, limit: Option<Amount>) -> Result<(), TableError> {
        let names = POLICY_NAME_COLUMNS.map(|name| normalize_id(&row.get_text(name)));
        if names[0].is_empty() {
            return Ok(());
        }
        let parties = ["payer", "beneficiary"].map(|name| row.get_text(name));
        let policy = self.policies.entry(names).or_insert_with(|| Policy {
            limit,
            line: row.record.line,
            parties: parties.clone().map(Into::into),
            difference_flags: [false; 2],
        });
        for (index, flag) in policy.difference_flags.iter_mut().enumerate() {
            *flag |= policy.parties[index] != parties[index];
        }
        let line = policy.line;
        if policy.limit != limit {
            let reason = format!("line {line} gives this policy and period another limit");
            Err(row.create_cell_error("aggregate_limit", reason))
        } else if limit.is_some()
            && policy.difference_flags == [true; 2]
            && !self.allows_shared_policies
        {
            Err(row.create_cell_error("policy_id", format!(
                "since line {line} this policy and period has several payers and beneficiaries, which \
                 would share one aggregate limit; make the id unique across payers, or if they insure \
                 one policy together pass --allow-shared-policies (Python: allow_shared_policies)"
            )))
        } else {
            Ok(())
        }
    }

    pub fn parse_policy(
        &mut self,
        row: &TableRow,
        ids: &mut IdParser,
    ) -> Result<Option<Box<PolicyLimit>>, TableError> {
        let limit = row.parse_amount("aggregate_limit")?;
        if row.is_checked() {
            self.validate_row(row, limit)?;
        }
        match limit {
            None => Ok(None),
            Some(Amount::ZERO) => Err(row.create_cell_error(
                "aggregate_limit",
                "0 may mean no limit or no payment; leave the cell empty, or set `limit` to 0",
            )),
            Some(aggregate_limit) => Ok(Some(Box::new(PolicyLimit {
                policy_id: ids.parse_id(row, "policy_id")?,
                period: ids.parse_id(row, "period")?,
                aggregate_limit,
            }))),
        }
    }
}
