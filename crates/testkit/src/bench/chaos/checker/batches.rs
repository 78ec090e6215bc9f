//! The checks of cancelled batches, and of which jobs are verified.

use super::super::history::Observation;
use super::{Check, Checker};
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

    /// A job with a verifier settles as verified, because no run reaches the verification deadline.
    /// Any other job does so only by a replay, which needs a second claim (C7, D6).
    pub(super) fn check_verification(&mut self) {
        for (event, reply) in self.list_replies() {
            if let Observation::Report { batch, rows, .. } = reply
                && !self.batches_without_verifier.contains(batch)
            {
                let is_verified = rows.iter().all(|row| row.verified || row.final_height.is_none());
                self.require_condition(Check::Verification, event, is_verified);
            } else if let Observation::Claims { batch, height, claims } = reply
                && self.batches_without_verifier.contains(batch)
            {
                let mut jobs = claims.chunk_by(|left, right| left.job_index == right.job_index);
                let is_unfounded = jobs.any(|claims| {
                    let row = self.find_final_row(*batch, claims[0].job_index as usize);
                    claims.len() == 1
                        && row.is_some_and(|row| row.verified && row.final_height <= Some(*height))
                });
                self.require_condition(Check::Verification, event, !is_unfounded);
            }
        }
    }
}
