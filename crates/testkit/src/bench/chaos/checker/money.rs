//! The checks of payment runs, evidence bundles, the money supply and earnings.

use super::super::bank_files::derive_iban;
use super::super::history::{Observation, ObservedStatement, find_header};
use super::{Check, Checker, get_outcome};
use gerdt_types::{Amount, Height, JobStatus, PaymentDecision};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Returns whether `decisions`, in the order of their saving, allow a job's payment in the block at `height`.
fn is_released(decisions: &[(PaymentDecision, Height)], is_verified: bool, height: Height) -> bool {
    match decisions.iter().rfind(|decision| decision.1 < height) {
        Some((PaymentDecision::Hold, _)) => false,
        decision => {
            is_verified || matches!(decision, Some((PaymentDecision::ReleaseUnverified, _)))
        }
    }
}

impl Checker<'_> {
    /// A run never changes. It pays every job that was payable when its export began, and no job
    /// that is not payable in its block. Of the copies of a job, only the first such run pays one.
    pub(super) fn check_payments(&mut self) {
        let (mut first_exports, mut original_batches) = (BTreeSet::new(), BTreeMap::new());
        let (mut runs, mut decisions) = (BTreeMap::new(), BTreeMap::new());
        let aborted_batches =
            BTreeSet::from_iter(self.list_replies().filter_map(|(_, reply)| match *reply {
                Observation::AbortedBatch { batch } => Some(batch),
                _ => None,
            }));
        for (event, reply) in self.list_replies() {
            match *reply {
                Observation::RefusedExport { batch } => {
                    self.require_condition(
                        Check::PaymentRuns,
                        event,
                        aborted_batches.contains(&batch),
                    );
                }
                Observation::Decision { batch, job_index, decision, saved_height } => {
                    let saved: &mut Vec<_> = decisions.entry((batch, job_index)).or_default();
                    saved.extend(saved_height.map(|height| (decision, height)));
                    // Several clients decide, and their calls can end in another order.
                    saved.sort_by_key(|row| row.1);
                }
                Observation::Resubmission { batch, original_batch } => {
                    original_batches.insert(batch, original_batch);
                }
                Observation::PaymentRun {
                    batch,
                    ref run_id,
                    end_height,
                    observed_height,
                    call_height,
                    ref payouts,
                    is_repeat,
                } => {
                    let is_valid = is_repeat
                        || observed_height >= call_height && first_exports.insert((batch, run_id));
                    let run = (end_height, batch, observed_height, payouts);
                    let (first_run, _) = *runs.entry((batch, run_id)).or_insert((run, event));
                    self.require_condition(Check::PaymentRuns, event, run == first_run && is_valid);
                }
                _ => {}
            }
        }
        let (mut runs, mut paid_jobs) = (Vec::from_iter(runs.into_values()), BTreeSet::new());
        runs.sort_by_key(|(run, _)| *run);
        let get_original = |batch: usize| *original_batches.get(&batch).unwrap_or(&batch);
        // Only a released outcome that is wrong can contradict another result of its event.
        for (event, reply) in self.list_replies() {
            let Observation::AmbiguousExport { batch, job_index } = *reply else { continue };
            let expected = &self.expected_rows[&batch][job_index];
            let is_explained = decisions.iter().any(|(&(other, index), saved)| {
                get_original(other) == get_original(batch)
                    && saved.iter().any(|row| row.0 == PaymentDecision::ReleaseUnverified)
                    && self.find_final_row(other, index).is_some_and(|row| {
                        row.job_id == expected.job_id && row.payout != expected.payout
                    })
            });
            self.require_condition(Check::PaymentRuns, event, is_explained);
        }
        // Returns another batch of the event whose hold covers a job in the block at `height`.
        let find_holder = |checker: &Self, batch: usize, job_id: &str, height: Height| {
            let rows = decisions.iter().filter(|((other, index), _)| {
                get_original(*other) == get_original(batch)
                    && checker.expected_rows[other][*index].job_id == job_id
            });
            let latest = rows.filter_map(|((other, _), saved)| {
                Some((*other, *saved.iter().rfind(|row| row.1 < height)?))
            });
            // The job's own decision counts if it is later than every hold.
            let latest =
                latest.filter(|(other, row)| *other == batch || row.0 == PaymentDecision::Hold);
            latest.max_by_key(|(_, row)| row.1).map(|row| row.0).filter(|&other| other != batch)
        };
        let mut exported_batches = BTreeSet::new();
        for ((end_height, batch, observed_height, payouts), event) in runs {
            let original_batch = get_original(batch);
            exported_batches.insert(batch);
            let (mut payouts, mut is_exact) = (payouts.iter().peekable(), true);
            for (job_index, job_id) in
                self.expected_rows[&batch].iter().map(|row| row.job_id.as_str()).enumerate()
            {
                let decisions = decisions.get(&(batch, job_index)).map_or(&[][..], Vec::as_slice);
                // A copy joins the event at an unknown height before its first run.
                let holder = find_holder(self, batch, job_id, end_height);
                let is_held = holder.is_some_and(|other| {
                    other == original_batch || exported_batches.contains(&other)
                });
                let payable_row = self.final_rows.get(&(batch, job_id)).filter(|row| {
                    row.status == JobStatus::Final
                        && row.payout > Some(Amount::ZERO)
                        && row.final_height < Some(end_height)
                        && !is_held
                        && is_released(decisions, row.verified, end_height)
                        && (!aborted_batches.contains(&batch)
                            || decisions.iter().any(|row| row.1 < end_height))
                        && !paid_jobs.contains(&(original_batch, job_id))
                });
                is_exact &= match payouts.next_if(|(id, _)| id == job_id) {
                    Some(&(_, payout)) => {
                        paid_jobs.insert((original_batch, job_id));
                        // A paid job admits no decision. One at `end_height` can precede the run in its block.
                        payable_row.is_some_and(|row| row.payout == Some(payout))
                            && decisions.last().is_none_or(|(_, height)| *height <= end_height)
                    }
                    None => {
                        holder.is_some()
                            || payable_row
                                .is_none_or(|row| row.final_height > Some(observed_height))
                    }
                };
            }
            self.require_condition(Check::PaymentRuns, event, is_exact && payouts.next().is_none());
        }
    }

    /// A file pays exactly its run to the beneficiaries' accounts, and is the same each time. No
    /// two payments have the same id.
    pub(super) fn check_bank_files(&mut self) {
        let (mut runs, mut digests) = (BTreeMap::new(), BTreeMap::new());
        let mut payment_ids = BTreeSet::new();
        for (event, reply) in self.list_replies() {
            if let Observation::PaymentRun { batch, run_id, payouts, .. } = reply {
                runs.insert((batch, run_id), payouts);
            }
            let Observation::BankFile { batch, run_id, digest, counts, totals, transfers } = reply
            else {
                continue;
            };
            let payouts = runs[&(batch, run_id)];
            let expected = payouts.iter().map(|(job_id, payout)| {
                let row = self.expected_rows[batch].iter().find(|row| row.job_id == *job_id);
                (job_id, *payout, row.map(|row| derive_iban(&row.beneficiary)))
            });
            let actual =
                transfers.iter().map(|row| (&row.job_id, row.amount, Some(row.iban.clone())));
            let is_exact = actual.eq(expected)
                && *counts == [payouts.len(); 2]
                && *totals == [payouts.iter().map(|row| row.1).sum::<Amount>(); 2];
            let is_unique = match digests.insert((batch, run_id), digest) {
                Some(earlier) => earlier == digest,
                None => transfers.iter().all(|row| payment_ids.insert(&row.payment_id)),
            };
            self.require_condition(Check::BankFiles, event, is_exact && is_unique);
        }
    }

    /// A bundle has the outcomes that clients saw, and their runs up to its height.
    pub(super) fn check_evidence(&mut self) {
        let (mut exports, mut runs) = (BTreeMap::<_, BTreeMap<_, _>>::new(), BTreeSet::new());
        for (_, reply) in self.list_replies() {
            if let Observation::PaymentRun { batch, run_id, end_height, payouts, .. } = reply
                && runs.insert((batch, run_id))
            {
                let payments = payouts.iter().map(|(id, sum)| (run_id.clone(), id.clone(), *sum));
                exports.entry(batch).or_default().extend(payments.map(|key| (key, end_height)));
            }
        }
        let has_timeout =
            self.list_replies().any(|(_, reply)| matches!(reply, Observation::Timeout));
        for (event, reply) in self.list_replies() {
            let is_wrong_verdict = matches!(reply, Observation::WrongVerdict(_));
            self.require_condition(Check::Evidence, event, !is_wrong_verdict);
            let Observation::Evidence { batch, height, rows, payments } = reply else { continue };
            let has_outcomes = rows.len() == self.expected_rows[batch].len()
                && rows.iter().enumerate().all(|(job_index, row)| {
                    let first = self.final_rows.get(&(*batch, &row.job_id));
                    !self.is_wrong_outcome(*batch, job_index, row)
                        && first.is_none_or(|first| {
                            first.final_height == row.final_height
                                && get_outcome(first) == get_outcome(row)
                        })
                });
            let exported = exports.entry(batch).or_default();
            let expected_payments: BTreeSet<_> = (exported.iter())
                .filter(|(payment, end_height)| {
                    **end_height <= height || payments.contains(payment)
                })
                .map(|(payment, _)| payment.clone())
                .collect();
            // Only a timeout, which fails `Liveness`, leaves the outcome of an export unknown.
            let known_payments = (payments.iter())
                .filter(|payment| !has_timeout || runs.contains(&(batch, &payment.0)));
            let is_equal = has_outcomes && known_payments.eq(&expected_payments);
            self.require_condition(Check::Evidence, event, is_equal);
        }
    }

    pub(super) fn check_funds(&mut self) {
        for (event, reply) in self.list_replies() {
            if let Observation::Funds(funds) = reply {
                // Half of each slashed bond is burned (B2).
                let is_conserved = funds.unbalanced_accounts.is_empty()
                    && (0..=funds.escrowed_fees).contains(&funds.spent_fees)
                    && funds.earnings <= funds.spent_fees + funds.slashed / 2;
                self.require_condition(Check::Conservation, event, is_conserved);
            } else if let Observation::Statement(statement) = reply {
                let ObservedStatement { account, nodes, overdue_uploads, .. } = statement;
                let is_refunded =
                    account.slashed == Amount::ZERO && account.bonded == statement.verifier_bonds;
                self.require_condition(Check::HonestBonds, event, is_refunded);
                let is_paid = account.earnings >= statement.min_earnings
                    && overdue_uploads
                        .iter()
                        .all(|heights| self.count_faulty_blocks(nodes, heights).is_some());
                self.require_condition(Check::HonestFees, event, is_paid);
                let is_unfined = account.penalties == Amount::ZERO;
                self.require_condition(Check::HonestPenalties, event, is_unfined);
            }
        }
    }

    /// Returns the blocks of `heights` during which a fault affected one of `nodes`, or `None` if
    /// no fault did. If the faults are unknown, it returns all of them.
    fn count_faulty_blocks(&self, nodes: &[usize], heights: &Range<Height>) -> Option<u64> {
        let get_height = |time_ms| find_header(self.events, time_ms).map_or(0, |last| last.height);
        let (mut has_phases, mut block_count) = (false, None);
        for (event, reply) in self.list_replies() {
            let Observation::Faults { faults, .. } = reply else { continue };
            has_phases = true;
            if faults.iter().flat_map(|fault| &fault.nodes).any(|index| nodes.contains(index))
                && let Some(count) = (get_height(event.end_ms).min(heights.end))
                    .checked_sub(get_height(event.start_ms).max(heights.start))
            {
                *block_count.get_or_insert(0) += count;
            }
        }
        if has_phases { block_count } else { Some(heights.end - heights.start) }
    }
}
