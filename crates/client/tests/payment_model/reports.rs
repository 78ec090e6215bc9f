//! The oracle for lists, statements and evidence.

use crate::{books::*, properties::Verdict, require, scenario::*};
use gerdt_evidence::EvidenceSummary;
use gerdt_payments::{Overpayment, PayerStatement, Payment, PaymentState, PolicyStatement};
use gerdt_types::Amount;
use std::collections::{BTreeMap, BTreeSet};

/// The output of `payment list` and `payment recoverable`.
pub struct BatchReport {
    pub payments: Vec<Payment>,
    pub overpayments: Vec<Overpayment>,
}

fn is_same_number(left: &str, right: &str) -> bool {
    left.trim_start_matches('0') == right.trim_start_matches('0')
}

impl BatchReport {
    fn sum_recoverable(&self, job: &Job, beneficiary: u8) -> u64 {
        let rows = self.overpayments.iter().filter(|row| {
            is_same_number(&row.job_id, &job.format_id())
                && is_same_number(&row.beneficiary, &format_beneficiary(beneficiary))
        });
        rows.map(|row| row.recoverable.0).sum()
    }
}

impl Books {
    pub fn check_payment_list(&self, batch: BatchLabel, payments: &[Payment]) -> Verdict {
        for (attempt, row) in self.list_attempts(batch).zip(payments) {
            let (key, instructed) = (self.get_key(attempt), Amount(self.sum_instructed(attempt)));
            require!(
                row.instructed == instructed,
                Replies,
                "a job has what the bank has not rejected or returned",
                "{attempt} lists {} instead of {instructed}",
                row.instructed
            );
            require!(
                row.state != PaymentState::Payable || !key.is_held(attempt),
                Holds,
                "a held key is not payable",
                "{attempt}"
            );
        }
        Ok(())
    }

    /// `payments` is the list from before the run with `transfers`.
    pub fn check_listed_due(
        &self,
        batch: BatchLabel,
        payments: &[Payment],
        transfers: &[Transfer],
    ) -> Verdict {
        for (attempt, row) in self.list_attempts(batch).zip(payments) {
            let transfer = transfers.iter().find(|transfer| transfer.attempt == attempt.index);
            let amount = Amount(transfer.map_or(0, |transfer| transfer.amount));
            require!(
                row.due == amount,
                Statements,
                "a run pays what the list has as due",
                "{attempt} lists {}",
                row.due
            );
        }
        Ok(())
    }

    pub fn check_recoverable(&self, batch: BatchLabel, report: &BatchReport) -> Verdict {
        for attempt in self.list_attempts(batch) {
            let key = self.get_key(attempt);
            for beneficiary in key.list_beneficiaries() {
                let (listed, sent) =
                    (report.sum_recoverable(&attempt.job, beneficiary), key.sum_sent(beneficiary));
                let owed = key.list_owed(beneficiary);
                let is_explained = |&owed: &u64| {
                    listed.checked_sub(sent.saturating_sub(owed)).is_some_and(|excess| {
                        let is_late = |row: &Transfer| self.may_exceed_limit(row, excess);
                        excess <= key.sum_transfers(beneficiary, is_late).min(owed)
                    })
                };
                require!(
                    owed.iter().any(is_explained),
                    Recoverable,
                    "what was sent beyond what is owed is recoverable",
                    "{attempt} lists {} for {}, who was sent {} and is owed one of {:?}",
                    Amount(listed),
                    format_beneficiary(beneficiary),
                    Amount(sent),
                    Vec::from_iter(owed.iter().map(|&owed| Amount(owed).to_string()))
                );
            }
        }
        Ok(())
    }

    pub fn check_policy_debts(&self, reports: &BTreeMap<BatchLabel, BatchReport>) -> Verdict {
        let sum_debts = |key: &Key| {
            let Attempt { batch, job, .. } = key.attempts[0];
            let beneficiaries = key.list_beneficiaries().into_iter();
            beneficiaries.map(|row| reports[batch].sum_recoverable(job, row)).sum()
        };
        self.check_policy_excesses(sum_debts)?;
        self.check_lowered_limits(sum_debts)
    }

    /// The statements of all batches have each overpayment once, for a payer that has paid it.
    pub fn check_payer_statements(&self, reports: &BTreeMap<BatchLabel, BatchReport>) -> Verdict {
        let mut totals = BTreeMap::<_, Amount>::new();
        for report in reports.values() {
            for row in PayerStatement::list_statements(&report.payments) {
                *totals.entry(row.payer).or_default() += row.recoverable;
            }
        }
        let (mut expected, mut max_amounts) = (Amount::ZERO, BTreeMap::<_, Amount>::new());
        for key in self.list_keys() {
            for beneficiary in key.list_beneficiaries() {
                let Attempt { batch, job, .. } = key.attempts[0];
                let amount = reports[batch].sum_recoverable(job, beneficiary);
                expected += Amount(amount);
                for payer in BTreeSet::from_iter(key.list_transfers().map(|row| &row.payer)) {
                    let paid = key.sum_transfers(beneficiary, |row| row.payer == *payer);
                    *max_amounts.entry(payer.clone()).or_default() += Amount(amount.min(paid));
                }
            }
        }
        let total: Amount = totals.values().copied().sum();
        require!(
            total == expected,
            Statements,
            "the payers' statements have each overpayment once",
            "they have {total}, and `payment recoverable` has {expected}"
        );
        for (payer, total) in totals {
            require!(
                total <= max_amounts.get(&payer).copied().unwrap_or_default(),
                Statements,
                "a payer recovers only what it has paid",
                "{payer:?} has {total}"
            );
        }
        Ok(())
    }

    pub fn check_policy_totals(&self, beneficiary: u8, statement: &PolicyStatement) -> Verdict {
        let (totals, name) = (&statement.totals, format_beneficiary(beneficiary));
        let (mut owed_sums, mut instructed, mut sent) = (BTreeSet::from([0]), 0, 0);
        for key in self.list_keys() {
            let amounts = key.list_owed(beneficiary);
            let sums = owed_sums.iter().flat_map(|sum| amounts.iter().map(move |row| sum + row));
            owed_sums = sums.collect();
            instructed += key.sum_instructed(beneficiary);
            sent += key.sum_sent(beneficiary);
        }
        require!(
            [instructed, sent].contains(&(totals.paid + totals.unconfirmed).0),
            Statements,
            "a statement has every transfer",
            "{name} was sent {}: {totals:?}",
            Amount(sent)
        );
        if totals.pending_count > 0 {
            return Ok(());
        }
        require!(
            totals.owed + totals.recoverable
                == totals.paid + totals.unconfirmed + totals.due + totals.over_limit,
            Statements,
            "a statement without a pending job balances",
            "{name}: {totals:?}"
        );
        require!(
            owed_sums.contains(&totals.owed.0),
            Statements,
            "a statement has what is owed",
            "{name} is owed one of {owed_sums:?}: {totals:?}"
        );
        Ok(())
    }

    pub fn check_policy_limits(&self, beneficiary: u8, statement: &PolicyStatement) -> Verdict {
        let keys = self.attempts.iter().filter_map(|attempt| Some(attempt.job.policy?.key));
        for key in BTreeSet::from_iter(keys) {
            let rows = statement.limits.iter().filter(|row| {
                row.policy.policy_id == key.format_id()
                    && row.policy.period == key.period.to_string()
            });
            for row in rows {
                require!(
                    self.list_stated_limits(key, beneficiary)
                        .contains(&row.policy.aggregate_limit.0),
                    Statements,
                    "a statement has the newest limit",
                    "{}: {row:?}",
                    statement.reference
                );
                let min_total = self.sum_policy(key, |transfer| self.is_written(transfer));
                require!(
                    (min_total..=self.sum_possible_policy(key)).contains(&row.instructed.0),
                    Statements,
                    "a statement has what is instructed under each limit",
                    "{} has at least {}: {row:?}",
                    statement.reference,
                    Amount(min_total)
                );
            }
        }
        Ok(())
    }

    /// The `statement` of a policy balances, and gives each job what its beneficiary's among `others` does.
    pub fn check_shared_statement(
        &self,
        statement: &PolicyStatement,
        others: &[PolicyStatement],
    ) -> Verdict {
        let PolicyStatement { reference, totals, .. } = statement;
        for job in &statement.jobs {
            require!(
                others.iter().any(|other| other.jobs.contains(job)),
                Statements,
                "a job has the same amounts in each statement",
                "{reference}: {job:?}"
            );
        }
        // A key with several policies can have its result in one statement, and its payment in another.
        let has_moved_key = self.list_keys().any(|key| {
            let policies = key.attempts.iter().filter_map(|row| row.job.policy);
            BTreeSet::from_iter(policies.map(|row| row.key.id)).len() > 1
        });
        require!(
            totals.pending_count > 0
                || has_moved_key
                || totals.owed + totals.recoverable
                    == totals.paid + totals.unconfirmed + totals.due + totals.over_limit,
            Statements,
            "the statement of a policy balances",
            "{reference}: {totals:?}"
        );
        Ok(())
    }

    /// Another batch's payment may count as covering a payout, or not.
    pub fn check_evidence_totals(&self, batch: BatchLabel, summary: &EvidenceSummary) -> Verdict {
        let (mut min_total, mut max_total) = (0, 0);
        for attempt in self.list_attempts(batch).filter(|row| row.progress == Progress::Settled) {
            let (key, payout) = (self.get_key(attempt), attempt.job.get_payout());
            let sent = self.list_transfers(attempt).filter(|transfer| self.is_written(transfer));
            min_total += payout.saturating_sub(key.sum_instructed(attempt.job.beneficiary));
            max_total += payout.saturating_sub(sent.map(|transfer| transfer.instructed).sum());
        }
        require!(
            (min_total..=max_total).contains(&summary.unexported_payout.0),
            Evidence,
            "evidence states what is in no run",
            "it has {}, expected {} to {}",
            summary.unexported_payout,
            Amount(min_total),
            Amount(max_total)
        );
        Ok(())
    }
}
