//! Bounds the time that one pass over a lane spends on checks for which nobody pays.
//!
//! One transaction can invalidate any number of costly ones without a job. Claims, challenges and
//! moves are exempt: they are always checked, so no invalid entry keeps one out of a block.

use super::checker::Checker;
use super::pool::{Entry, Verdict};
use super::queue::Group;
use gerdt_types::{Lane, StorageError};
use std::collections::HashMap;

/// The limit on [`Checker::get_work_us`] for the refusals of one lane in one pass.
pub const MAX_UNPAID_WORK_US: u64 = 32_768;
/// The second half of that limit is only for groups whose refusals have taken less than this.
const MAX_GROUP_WORK_US: u64 = 256;

/// An unchecked release or return would hold the `claim` watermark, and so every lease deadline.
/// Its refusal reads one lease.
fn is_budgeted(entry: &Entry) -> bool {
    entry.is_deferrable() && entry.verdict.lane != Lane::Claim
}

#[derive(Default)]
pub struct RefusalBudget {
    work_us: u64,
    group_work_us: HashMap<Group, u64>,
}

impl RefusalBudget {
    /// Returns whether the group of `entry` has spent its part of the budget.
    pub fn is_group_exhausted(&self, entry: &Entry) -> bool {
        self.work_us >= MAX_UNPAID_WORK_US / 2
            && is_budgeted(entry)
            && self.group_work_us.get(&entry.item.group) >= Some(&MAX_GROUP_WORK_US)
    }

    pub fn allows_check(&self, entry: &Entry) -> bool {
        !is_budgeted(entry)
            || (self.work_us < MAX_UNPAID_WORK_US && !self.is_group_exhausted(entry))
    }

    /// Returns the verdict on `entry`, or else counts the work of its refusal.
    pub fn check_entry(
        &mut self,
        checker: &Checker,
        entry: &Entry,
    ) -> Result<Option<Verdict>, StorageError> {
        let start_us = checker.get_work_us();
        let verdict = checker.check_transaction(&entry.transaction, &entry.item.id)?.ok();
        if verdict.is_none() && is_budgeted(entry) {
            let work_us = checker.get_work_us() - start_us;
            self.work_us += work_us;
            *self.group_work_us.entry(entry.item.group).or_default() += work_us;
        }
        Ok(verdict)
    }
}
