//! Paid extensions of a window (C10).
//!
//! An owner picks the program, so no estimate bounds the time that a watcher needs. A watcher that
//! is still executing therefore buys time. The last extension escalates the job to a whole replay,
//! which bounds both the delay and what the watcher pays, and never favours the standing claim.

use crate::job::JobEntry;
use crate::ledger::{Ledger, Plan, PlanResult, Result, is_planted, require_condition};
use crate::stage::StageEvent;
use gerdt_types::limits::{EXTENSION_WINDOW_FACTOR, MAX_EXTENSION_COUNT};
use gerdt_types::tables::{Batches, JobSpecs};
use gerdt_types::{
    AccountId, Height, Job, JobId, Lane, Refusal, Trace, compute_extension_price, hash_value,
    validate_range,
};
use gerdt_vm::MachineVersion;

impl Ledger<'_> {
    /// Every change of a deadline leaves at least `base_window_blocks`, so a sender whose
    /// `deadline_height` has become obsolete has time to send the next one.
    pub fn plan_extension(
        &self,
        account: AccountId,
        id: JobId,
        deadline_height: Height,
    ) -> PlanResult<'static> {
        let job = self.load_unsettled_job(id)?;
        require_condition(!job.state.is_window_closed(), Refusal::WindowClosed)?;
        let trace_count = u64::from(job.state.leader.is_some());
        validate_range("the number of standing traces", trace_count, 1..=u32::MAX.into())?;
        let current_height = job.record.window_deadline_height.expect("a trace stands");
        let is_obsolete =
            deadline_height < current_height || job.record.extension_count == MAX_EXTENSION_COUNT;
        require_condition(!is_obsolete, Refusal::Duplicate)?;
        validate_range("deadline_height", deadline_height, current_height..=current_height)?;
        let extension_count = job.record.extension_count + 1;
        Ok(plan_extensions_up_to(account, job, extension_count))
    }

    /// Lets only a whole replay settle `job`, whose window is open, and requests that.
    pub fn exhaust_extensions(&mut self, job: &mut JobEntry) {
        job.record.extension_count = MAX_EXTENSION_COUNT;
        job.state.apply_event(StageEvent::ExtensionsExhausted);
        job.record.first_challenge_height.get_or_insert(self.height);
        self.request_job_replay(job);
    }

    /// Returns whether job `id` is of machine version 3, and `trace` of an earlier one.
    pub fn is_outdated_trace(&self, id: JobId, trace: &Trace) -> Result<bool> {
        // No new batch has that version, so a chain that has not been migrated reads no row.
        if self.genesis.protocol_version >= gerdt_types::LIVE_ROW_VERSION
            || trace.terminal_state.has_version_3_tag()
            || self.get_existing_row::<Batches>(&id.batch)?.spec.machine_version != 3
        {
            return Ok(false);
        }
        let program = self.get_existing_row::<JobSpecs>(&id)?.program;
        Ok(self.get_job_commitment(id, &program)?.get_machine_version() == MachineVersion::V3)
    }

    /// Plans a claim that validators may have saved before the migration: release 0.4.0 runs a job of
    /// machine version 3 on version 2. All hashes of `trace` are wrong, so it would lose a bond and
    /// convict nobody. If its outcome differs too, it buys the remaining extensions and the replay.
    pub fn plan_outdated_claim(
        &self,
        account: AccountId,
        job: Box<JobEntry>,
        trace: &Trace,
    ) -> PlanResult<'static> {
        let get_output = |trace: &Trace| {
            let outcome = trace.terminal_state.get_outcome().ok()?;
            Some((outcome.get_payout().ok(), outcome.result_root, outcome.result_bytes))
        };
        let is_challenge = match job.state.get_leading_digest() {
            Some(digest) => get_output(&self.get_trace(job.id, digest)?) != get_output(trace),
            None => false,
        };
        let reason = "it is not of machine version 3, on which the job runs".into();
        require_condition(is_challenge, Refusal::InvalidTrace { reason })?;
        require_condition(job.record.extension_count < MAX_EXTENSION_COUNT, Refusal::Duplicate)?;
        Ok(plan_extensions_up_to(account, job, MAX_EXTENSION_COUNT))
    }
}

/// Charges `account` for the extensions of `job`, which has a standing trace, up to `extension_count`.
fn plan_extensions_up_to(
    account: AccountId,
    mut job: Box<JobEntry>,
    extension_count: u8,
) -> Plan<'static> {
    let (id, current_height) = (job.id, job.record.window_deadline_height.expect("a trace stands"));
    let Job { full_extension_price, extension_count: index, .. } = job.record;
    let price = compute_extension_price(full_extension_price, index..extension_count);
    let plan = Plan::new(move |ledger| {
        ledger.charge_fee(&account, price)?;
        job.record.extension_count = extension_count;
        let block_count = EXTENSION_WINDOW_FACTOR * job.state.admission.base_window_blocks;
        job.extend_window(current_height.max(ledger.height) + block_count);
        if job.record.extension_count < MAX_EXTENSION_COUNT || is_planted!(LastExtensionCloses) {
            job.state.apply_event(StageEvent::WindowExtended);
        } else {
            ledger.exhaust_extensions(&mut job);
        }
        ledger.save_job(job)
    });
    // Every window waits for this lane, also that of a challenged job (T4).
    let conflict_key = Some(hash_value("extension slot", &(id, account)));
    Plan { lane: Lane::Challenge, debit: price, conflict_key, ..plan }
}
