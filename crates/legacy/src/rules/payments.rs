//! Payment runs, holds and releases. They record exports and move no money.

use crate::rules::ledger::{Ledger, Plan, PlanError, PlanResult, Result, require_condition};
use crate::rules::run_checks::{TURN_JOB_COUNT, VERSION_4_EXCLUSION_INDEX};
use crate::rules::schema::{
    BatchRetries, DuplicateReleaseHeights, EventChangeHeights, EventJoins, RedundantReleaseHeights,
};
use crate::types::limits::MAX_PAYMENT_CONTROL_COUNT;
use crate::types::tables::{
    BatchEvents, DuplicatePayments, EventBatchCounts, EventFirstBatches, Jobs, PaymentControls,
    PaymentCutoffs, PaymentRuns, PendingPaymentRuns, Version3PaymentRuns,
};
use crate::types::{
    AccountId, BatchEvent, BatchNumber, CheckedRuns, DeclaredEvent, EventSeparation, Height, JobId,
    MAX_RUN_TIMESTAMP_S, PaymentControl, PaymentDecision, PaymentRun, Refusal, TableRead,
    hash_name, hash_value, validate_name, validate_range,
};

/// A run's check reads every job of the batch, and each counts as this many bytes (B3).
/// It pays for whole turns, because a short turn delays other owners as much as a full one.
const JOB_WORK_BYTES: u64 = 32;
/// The most direct and indirect retries that one declaration can update.
pub const MAX_RETRY_COUNT: usize = 256;

fn compute_check_bytes(job_count: u32) -> u64 {
    JOB_WORK_BYTES * u64::from(job_count).max(1).next_multiple_of(TURN_JOB_COUNT as u64)
}

impl Ledger<'_> {
    /// `observed_height` is absent for the action of versions 3 and 4.
    pub fn plan_payment_run<'t>(
        &self,
        owner: AccountId,
        batch: BatchNumber,
        name: &'t str,
        timestamp_s: u64,
        observed_height: Option<Height>,
    ) -> PlanResult<'t> {
        validate_name("run id", name)?;
        validate_range("timestamp_s", timestamp_s, 0..=MAX_RUN_TIMESTAMP_S)?;
        let job_count = self.get_owned_batch(owner, batch)?.added_count;
        let key = (batch, hash_name(name));
        let is_taken = self.has_row::<Version3PaymentRuns>(&key)?
            || self.has_row::<PendingPaymentRuns>(&key)?
            || self.has_row::<PaymentRuns>(&key)?;
        require_condition(!is_taken, Refusal::Duplicate)?;
        // Under another event, the run could pay a job that its export has seen as a duplicate.
        if let Some(observed_height) = observed_height {
            let change_height = self.get_row::<EventChangeHeights>(&batch)?.unwrap_or_default();
            require_condition(change_height <= observed_height, Refusal::NewerDeclaration(batch))?;
        } else if self.protocol_version >= 5
            && self
                .has_row::<PaymentControls>(&JobId { batch, index: VERSION_4_EXCLUSION_INDEX })?
        {
            // Release 0.4.0 could not write the run's file. It can decode this refusal.
            validate_range("the client's protocol version", 4, 5..=5)?;
        }
        let start_height = self.get_payment_cutoff(batch)?;
        let end_height = observed_height.map_or(self.height, |height| {
            height.saturating_add(1).min(self.height).max(start_height)
        });
        let run = PaymentRun { name: name.to_owned(), start_height, end_height, timestamp_s };
        let plan = if self.protocol_version >= 4 {
            let runs = match observed_height {
                Some(_) => CheckedRuns::Observed(run),
                None => CheckedRuns::New(run),
            };
            let plan = Plan::new(move |ledger| {
                ledger.put_row::<PaymentCutoffs>(&batch, &end_height);
                ledger.put_row::<PendingPaymentRuns>(&key, &());
                ledger.exclude_version_3_readers(batch);
                ledger.queue_run_check(owner, batch, runs)
            });
            Plan { work_bytes: compute_check_bytes(job_count), ..plan }
        } else {
            Plan::new(move |ledger| {
                ledger.put_row::<PaymentCutoffs>(&batch, &end_height);
                ledger.put_row::<Version3PaymentRuns>(&key, &run);
                Ok(())
            })
        };
        Ok(Plan { conflict_key: Some(hash_value("payment run slot", &key)), ..plan })
    }

    pub fn plan_payment_control<'t>(
        &self,
        owner: AccountId,
        batch: BatchNumber,
        job_indexes: &'t [u32],
        decision: PaymentDecision,
        observed_height: Height,
    ) -> PlanResult<'t> {
        let (job_count, max_count) = (job_indexes.len() as u64, MAX_PAYMENT_CONTROL_COUNT as u64);
        validate_range("the number of jobs", job_count, 1..=max_count)?;
        let max_decision = PaymentDecision::ReleaseUnverifiedDuplicate as u64;
        validate_range("decision", decision as u64, 0..=max_decision)?;
        self.get_owned_batch(owner, batch)?;
        let cutoff = self.get_payment_cutoff(batch)?;
        let mut payable_heights = Vec::new();
        for id in job_indexes.iter().map(|&index| JobId { batch, index }) {
            let job = self.get_row::<Jobs>(&id)?.ok_or(Refusal::UnknownJob(id))?;
            let control = self.get_row::<PaymentControls>(&id)?;
            let payable_height = job.get_payable_height(control).ok();
            if let Some(height) = payable_height {
                let is_open =
                    height >= cutoff || self.has_row::<DuplicatePayments>(&(id, height))?;
                require_condition(is_open, Refusal::PaymentExported(id))?;
            }
            let release_height = self.get_row::<RedundantReleaseHeights>(&id)?.unwrap_or_default();
            let has_newer_decision = control.is_some_and(|control| {
                let is_protected = match self.protocol_version {
                    ..5 => control.decision == PaymentDecision::Hold,
                    _ => control.decision != decision,
                };
                is_protected && control.height.max(release_height) > observed_height
            });
            require_condition(
                decision == PaymentDecision::Hold || !has_newer_decision,
                Refusal::NewerHold(id),
            )?;
            // A job that stays payable keeps its height, so that a running export still covers it.
            let kept_height = payable_height.filter(|&height| {
                self.protocol_version >= 5
                    && height >= cutoff
                    && job.get_payable_height(Some(PaymentControl { decision, height })).is_ok()
            });
            let allowed_duplicate = control.is_some_and(|row| row.decision.allows_duplicate());
            payable_heights.push((id, kept_height, allowed_duplicate));
        }
        Ok(Plan::new(move |ledger| {
            let block_height = ledger.height;
            for (id, kept_height, allowed_duplicate) in payable_heights {
                let height = kept_height.unwrap_or(block_height);
                ledger.put_row::<PaymentControls>(&id, &PaymentControl { decision, height });
                if kept_height.is_some() {
                    ledger.put_row::<RedundantReleaseHeights>(&id, &block_height);
                    if decision.allows_duplicate() && !allowed_duplicate {
                        ledger.put_row::<DuplicateReleaseHeights>(&id, &block_height);
                    }
                }
            }
            Ok(())
        }))
    }

    /// A retry takes the event of its original, and every later declaration of that one.
    /// `observed_height` keeps a declaration that arrives late from replacing a newer one.
    ///
    /// Without `separation`, only a new name for a named batch separates the batches of an event,
    /// and an unnamed event changes only at its first original, which all its other batches follow.
    pub fn plan_event_declaration<'t>(
        &self,
        owner: AccountId,
        batch: BatchNumber,
        declaration: &'t BatchEvent,
        observed_height: Height,
        separation: Option<&'t EventSeparation>,
    ) -> PlanResult<'t> {
        self.get_owned_batch(owner, batch)?;
        let inherited = match declaration {
            BatchEvent::Named(name) => {
                validate_name("event", name)?;
                // A former name can mean the renamed event or another one.
                let batch_count = self.get_row::<EventBatchCounts>(&(owner, hash_name(name)))?;
                require_condition(batch_count != Some(0), Refusal::FormerEventName(name.clone()))?;
                None
            }
            BatchEvent::RetryOf(original) => {
                self.get_owned_batch(owner, *original)?;
                self.get_row::<BatchEvents>(original)?
            }
        };
        let event = inherited.map_or_else(|| declaration.clone(), |row| row.event);
        let previous = self.get_row::<BatchEvents>(&batch)?;
        require_condition(
            previous.as_ref().is_none_or(|row| row.height <= observed_height),
            Refusal::NewerDeclaration(batch),
        )?;
        let batches = self.list_batch_with_retries(batch)?;
        let is_consistent = previous.as_ref().is_none_or(|row| match declaration {
            _ if row.event == BatchEvent::RetryOf(batch) => true,
            // A cycle would no longer follow the former original.
            BatchEvent::RetryOf(original) if batches.contains(original) => false,
            _ if separation.is_some() => true,
            BatchEvent::Named(_) => matches!(row.event, BatchEvent::Named(_)),
            BatchEvent::RetryOf(_) => row.event == event,
        });
        require_condition(is_consistent, Refusal::SplitEvent(batch))?;
        let remaining_batches = separation.map_or(&[][..], |row| &row.remaining_batches);
        let remaining_count = remaining_batches.len() as u64;
        validate_range(
            "the number of remaining batches",
            remaining_count,
            0..=MAX_RETRY_COUNT as u64,
        )?;
        let former_event = (previous.as_ref().map(|row| row.event.clone()))
            .filter(|former_event| separation.is_some() && *former_event != event);
        let create_join_key = move |event: &BatchEvent| (owner, hash_value("event", event));
        // `remaining_batches` cannot have a batch that joined after `observed_height`.
        if let Some(key) = former_event.as_ref().map(create_join_key)
            && let Some((height, number)) = self.get_row::<EventJoins>(&key)?
        {
            require_condition(height <= observed_height, Refusal::NewerDeclaration(number))?;
        }
        // What these batches have paid so far belongs to the event too.
        let (mut changed_batches, mut cutoffs, mut work_bytes) = (Vec::new(), Vec::new(), 0);
        for &number in &batches {
            let has_event =
                self.get_row::<BatchEvents>(&number)?.is_some_and(|row| row.event == event);
            changed_batches.extend((!has_event).then_some(number));
            work_bytes += match self.get_row::<PaymentCutoffs>(&number)? {
                Some(end_height) if !has_event => {
                    cutoffs.push((number, end_height, former_event.clone()));
                    compute_check_bytes(self.get_owned_batch(owner, number)?.added_count)
                }
                _ => JOB_WORK_BYTES * u64::from(number != batch),
            };
        }
        // An event's row holds one payer of a job, so another one may have to replace it.
        for &number in remaining_batches {
            let job_count = self.get_owned_batch(owner, number)?.added_count;
            work_bytes += JOB_WORK_BYTES;
            if let Some(end_height) = self.get_row::<PaymentCutoffs>(&number)? {
                cutoffs.push((number, end_height, None));
                work_bytes += compute_check_bytes(job_count);
            }
        }
        let plan = Plan::new(move |ledger| {
            // The retries of `batch` had its event too.
            let changed_count = changed_batches.len() as u32;
            if let Some(key) = previous.as_ref().and_then(|row| row.get_event_key(owner)) {
                let batch_count = ledger.get_existing_row::<EventBatchCounts>(&key)?;
                ledger.put_row::<EventBatchCounts>(&key, &(batch_count - changed_count));
            }
            if let Some(BatchEvent::RetryOf(original)) = previous.map(|row| row.declaration) {
                ledger.delete_row::<BatchRetries>(&(original, batch));
            }
            if let BatchEvent::RetryOf(original) = declaration {
                ledger.put_row::<BatchRetries>(&(*original, batch), &());
            }
            let (declaration, height) = (declaration.clone(), ledger.height);
            let declared = DeclaredEvent { declaration, height, event };
            if let Some(key) = declared.get_event_key(owner) {
                let previous = ledger.get_row::<EventFirstBatches>(&key)?;
                let initial = previous.unwrap_or(if separation.is_some() { 0 } else { batch });
                let first_batch = (changed_batches.iter().copied().fold(initial, u32::min))
                    .max(separation.map_or(0, |row| row.unnamed_end_batch));
                ledger.put_row::<EventFirstBatches>(&key, &first_batch);
                let batch_count = ledger.get_row::<EventBatchCounts>(&key)?.unwrap_or_default();
                ledger.put_row::<EventBatchCounts>(&key, &(batch_count + changed_count));
            }
            ledger.put_row::<BatchEvents>(&batch, &declared);
            for retry in &batches[1..] {
                let DeclaredEvent { declaration, height, .. } =
                    ledger.get_existing_row::<BatchEvents>(retry)?;
                let row = DeclaredEvent { declaration, height, ..declared.clone() };
                ledger.put_row::<BatchEvents>(retry, &row);
            }
            if !changed_batches.is_empty() {
                ledger.put_row::<EventJoins>(&create_join_key(&declared.event), &(height, batch));
            }
            // A duplicate in `remaining_batches` becomes payable when its payer leaves.
            for number in changed_batches.iter().chain(remaining_batches) {
                ledger.put_row::<EventChangeHeights>(number, &height);
            }
            cutoffs.into_iter().try_for_each(|(number, end_height, former_event)| {
                let runs = CheckedRuns::Published { end_height, former_event };
                ledger.queue_run_check(owner, number, runs)
            })
        });
        let work_bytes = work_bytes.max(crate::types::MIN_DECLARATION_WORK_BYTES);
        Ok(Plan { work_bytes, conflict_key: Some(hash_value("event slot", &batch)), ..plan })
    }

    /// Returns `batch`, and then its direct and indirect retries. They may form a cycle.
    fn list_batch_with_retries(&self, batch: BatchNumber) -> Result<Vec<BatchNumber>, PlanError> {
        let (mut batches, mut visited_count) = (vec![batch], 0);
        while let Some(original) = batches.get(visited_count) {
            let rows = self.state.scan_rows::<BatchRetries>(original, MAX_RETRY_COUNT + 2)?;
            batches
                .extend(rows.iter().map(|((_, retry), ())| *retry).filter(|&retry| retry != batch));
            let retry_count = batches.len() as u64 - 1;
            validate_range("the number of retries", retry_count, 0..=MAX_RETRY_COUNT as u64)?;
            visited_count += 1;
        }
        Ok(batches)
    }

    /// Returns the `end_height` of the latest run of `batch`.
    fn get_payment_cutoff(&self, batch: BatchNumber) -> Result<Height> {
        Ok(self.get_row::<PaymentCutoffs>(&batch)?.unwrap_or_default())
    }
}
