//! The checks of cancelled and aborted batches, and of which jobs are verified.

use super::super::history::Observation;
use super::{Check, Checker};
use gerdt_client::ReportRow;
use gerdt_types::JobStatus;
use std::collections::BTreeMap;

impl Checker<'_> {
    /// A cancelled batch has exactly its saved jobs, and no batch keeps more escrow than its jobs
    /// need (B5).
    pub(super) fn check_cancellations(&mut self) {
        let mut saved_ids = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (_, reply) in self.list_replies() {
            if let Observation::Chunk { number, job_ids } = reply {
                saved_ids.entry(number).or_default().extend(job_ids.clone());
            }
        }
        for (event, reply) in self.list_replies() {
            if let Observation::Cancellation { number, job_ids } = reply {
                let is_equal = job_ids == saved_ids.entry(number).or_default();
                self.require_condition(Check::Cancellations, event, is_equal);
            } else if let Observation::Funds(funds) = reply {
                self.require_condition(Check::Escrows, event, funds.unbalanced_escrows.is_empty());
            }
        }
    }

    /// An abort ends exactly the jobs that had no claim, for good (S7).
    pub(super) fn check_aborts(&mut self) {
        let (mut abort_heights, is_aborted) =
            (BTreeMap::new(), |row: &ReportRow| row.status == JobStatus::Aborted);
        for (event, reply) in self.list_replies() {
            let is_exact = match reply {
                Observation::Submission { batch, height, .. } => {
                    abort_heights.insert(batch, height);
                    continue;
                }
                Observation::Report { batch, height, rows } => {
                    let is_current = abort_heights.get(batch).is_some_and(|first| *first <= height);
                    rows.iter().zip(self.expected_rows[batch]).all(|(row, expected)| {
                        is_aborted(row) == is_aborted(expected) || !(is_current || is_aborted(row))
                    })
                }
                Observation::Claims { batch, claims, .. } => (claims.iter())
                    .all(|claim| !is_aborted(&self.expected_rows[batch][claim.job_index as usize])),
                _ => continue,
            };
            self.require_condition(Check::Aborts, event, is_exact);
        }
    }

    /// A job settles as verified if all its verifiers stand on its trace, or by a replay, which
    /// eliminates a claim (C7, D6). One with verifiers settles otherwise only at their deadline (P9).
    pub(super) fn check_verification(&mut self) {
        for (event, reply) in self.list_replies() {
            if let Observation::Report { batch, rows, .. } = reply {
                let has_waited = rows.iter().enumerate().all(|(job_index, row)| {
                    row.verified
                        || row.final_height.is_none()
                        || self.may_be_unverified(*batch, job_index, row)
                });
                self.require_condition(Check::Verification, event, has_waited);
            } else if let Observation::Claims { batch, height, claims } = reply {
                let mut jobs = claims.chunk_by(|left, right| left.job_index == right.job_index);
                let is_unfounded = jobs.any(|claims| {
                    let (job_index, verifiers) = (claims[0].job_index, self.verifiers[batch]);
                    let has_claim = |account| claims.iter().any(|claim| claim.account == account);
                    let is_checked =
                        !verifiers.is_empty() && verifiers.iter().copied().all(has_claim);
                    let row = self.find_final_row(*batch, job_index as usize);
                    claims.iter().all(|claim| claim.eliminated_by.is_none())
                        && !self.may_be_pruned(*batch, job_index, *height)
                        && row.is_some_and(|row| {
                            row.verified != is_checked && row.final_height <= Some(*height)
                        })
                });
                self.require_condition(Check::Verification, event, !is_unfounded);
            }
        }
    }
}
