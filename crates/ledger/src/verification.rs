//! What the expiry of a job's verification deadline does (C6, C12, W5).

use crate::job::JobEntry;
use crate::ledger::{Ledger, Result, is_planted};
use crate::scheduler::ranks::WorkerGroup;
use crate::schema::{RankedWorkers, WatcherHeights};
use crate::stage::StageEvent;
use gerdt_types::AccountId;

/// A deadline is postponed until this multiple of `verification_blocks`, or of a longer W, after the
/// first claim. Without a maximum, an owner's own verifier could lock executors' bonds for ever.
pub const MAX_VERIFICATION_FACTOR: u64 = 4;
/// One postponement lasts `verification_blocks` over this.
const POSTPONEMENT_DIVISOR: u64 = 8;

impl Ledger<'_> {
    pub fn apply_verification_deadline(&mut self, job: &mut JobEntry) -> Result<()> {
        let stays_open = (self.version.awaits_busy_verifiers()
            && self.postpone_verification(job)?)
            || (self.version.upholds_void_challenges() && self.resolve_void_challenges(job)?);
        if !stays_open {
            job.state.apply_event(StageEvent::VerificationEnded);
        }
        Ok(())
    }

    /// Postpones the deadline if a verifier has not claimed although it runs a watcher, and returns whether
    /// it has done so.
    fn postpone_verification(&self, job: &mut JobEntry) -> Result<bool> {
        let period_blocks = self.rules.verification_blocks.max(job.state.terms.window_blocks);
        let max_height = job.record.first_claim_height.expect("a trace stands")
            + MAX_VERIFICATION_FACTOR * period_blocks;
        if self.height >= max_height && !is_planted!(PostponementNeverEnds) {
            return Ok(false);
        }
        let step_blocks = self.rules.verification_blocks.div_ceil(POSTPONEMENT_DIVISOR);
        for verifier in job.state.verifiers.iter().filter(|verifier| verifier.claim.is_none()) {
            if self.has_running_watcher(verifier.account, step_blocks)? {
                job.record.verification_deadline_height =
                    Some(max_height.min(self.height + step_blocks));
                job.state.apply_event(StageEvent::VerificationPostponed);
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A running watcher is suspended for a few blocks whenever it returns a lease. So one that has
    /// registered within `recent_blocks` counts too.
    fn has_running_watcher(&self, verifier: AccountId, recent_blocks: u64) -> Result<bool> {
        Ok(self.get_first_row::<RankedWorkers>(&WorkerGroup::Watchers(verifier))?.is_some()
            || self
                .get_row::<WatcherHeights>(&verifier)?
                .is_some_and(|height| self.height <= height + recent_blocks))
    }
}
