//! Paid extensions of a window (C10).
//!
//! An owner picks the program, so no estimate bounds the time that a watcher needs. A watcher that
//! is still executing therefore buys time. The last extension escalates the job to a whole replay,
//! which bounds both the delay and what the watcher pays, and never favours the standing claim.

use crate::ledger::{Ledger, Plan, PlanResult, is_planted, require_condition};
use crate::stage::StageEvent;
use gerdt_types::limits::{EXTENSION_WINDOW_FACTOR, MAX_EXTENSION_COUNT};
use gerdt_types::{
    AccountId, Height, Job, JobId, Lane, Refusal, compute_extension_price, hash_value,
    validate_range,
};

impl Ledger<'_> {
    /// Every change of a deadline leaves at least `base_window_blocks`, so a sender whose
    /// `deadline_height` has become obsolete has time to send the next one.
    pub fn plan_extension(
        &self,
        account: AccountId,
        id: JobId,
        deadline_height: Height,
    ) -> PlanResult<'static> {
        let mut job = self.load_unsettled_job(id)?;
        require_condition(!job.state.is_window_closed(), Refusal::WindowClosed)?;
        let trace_count = u64::from(job.state.leader.is_some());
        validate_range("the number of standing traces", trace_count, 1..=u32::MAX.into())?;
        let current_height = job.record.window_deadline_height.expect("a trace stands");
        let is_obsolete =
            deadline_height < current_height || job.record.extension_count == MAX_EXTENSION_COUNT;
        require_condition(!is_obsolete, Refusal::Duplicate)?;
        validate_range("deadline_height", deadline_height, current_height..=current_height)?;
        let Job { full_extension_price, extension_count: index, .. } = job.record;
        let price = compute_extension_price(full_extension_price, index..index + 1);
        let plan = Plan::new(move |ledger| {
            ledger.charge_fee(&account, price)?;
            job.record.extension_count += 1;
            let block_count = EXTENSION_WINDOW_FACTOR * job.state.admission.base_window_blocks;
            job.extend_window(current_height.max(ledger.height) + block_count);
            if job.record.extension_count < MAX_EXTENSION_COUNT || is_planted!(LastExtensionCloses)
            {
                job.state.apply_event(StageEvent::WindowExtended);
            } else {
                job.state.apply_event(StageEvent::ExtensionsExhausted);
                job.record.first_challenge_height.get_or_insert(ledger.height);
                ledger.request_job_replay(&mut job);
            }
            ledger.save_job(job)
        });
        // Every window waits for this lane, also that of a challenged job (T4).
        let conflict_key = Some(hash_value("extension slot", &(id, account)));
        Ok(Plan { lane: Lane::Challenge, debit: price, conflict_key, ..plan })
    }
}
