//! The payment log of each owner. An old run is a range of heights, and a new one a list of payments.

use crate::old_tables::{self as old, IncompleteRuns, OldRun, OrderedRuns};
use crate::steps::{Migrator, decode_rows};
use crate::{Result, recode_value};
use gerdt_legacy::types::{
    BatchEvent as OldEvent, Job as OldJob, JobSpec as OldJobSpec, PaidMatch, PaymentControl,
    PaymentDecision as OldDecision,
};
use gerdt_payments::JobFacts;
use gerdt_types::tables::{
    Batches, DeclaredBatches, FormerEventNames, MigratedRuns, PaidKeys, PaymentEntries,
    PaymentLogs, RunPayments, Table,
};
use gerdt_types::{
    AccountDigests, AccountId, Amount, Batch, BatchEvent, BatchNumber, JobId, JobSpec,
    MAX_CHUNK_PAYMENT_COUNT, PaidKey, PaymentDecision, PaymentEntry, PaymentRun, PaymentSequence,
    PayoutUnit, Row, RunFile, RunPayment, TableRead, hash_name, hash_run_payments, pack_keys,
};
use std::collections::BTreeMap;

impl Migrator<'_> {
    fn append_entry(
        &mut self,
        owner: AccountId,
        batch: BatchNumber,
        entry: PaymentEntry,
    ) -> Result<PaymentSequence> {
        let sequence = self.ledger.get_row::<PaymentLogs>(&owner)?.unwrap_or_default().sequence + 1;
        self.ledger.append_payment_entry(owner, batch, sequence, entry);
        Ok(sequence)
    }

    pub fn append_declaration(&mut self, owner: AccountId, batch: BatchNumber) -> Result<()> {
        let Some(row) = self.parent.get_row::<old::BatchEvents>(&batch)? else { return Ok(()) };
        let event = match row.declaration {
            OldEvent::Named(name) => BatchEvent::Named(name),
            OldEvent::RetryOf(original) => BatchEvent::RetryOf(original),
        };
        self.ledger.put_row::<DeclaredBatches>(&(owner, event.compute_target(), batch), &());
        let entry = PaymentEntry::Declaration { event, distinct_batches: Vec::new() };
        self.append_entry(owner, batch, entry).map(drop)
    }

    /// An old abort held no payment. The jobs' own decisions follow this release.
    pub fn release_aborted_batch(&mut self, number: BatchNumber, batch: &Batch) -> Result<()> {
        let (decision, index_ranges) = (PaymentDecision::Release, vec![(0, batch.end_index)]);
        let entry = PaymentEntry::Decision { decision, is_batch_aborted: true, index_ranges };
        self.append_entry(batch.owner, number, entry).map(drop)
    }

    /// Returns the entry of `run`, which has the payments in `chunks`.
    fn create_run_entry(
        &self,
        number: BatchNumber,
        (run, _): &OldRun,
        chunks: &[Vec<RunPayment>],
    ) -> Result<PaymentEntry> {
        let batch = self.ledger.get_existing_row::<Batches>(&number)?;
        Ok(PaymentEntry::Run(PaymentRun {
            name: run.name.clone(),
            timestamp_s: run.timestamp_s,
            observed_height: run.end_height.saturating_sub(1),
            is_batch_aborted: batch.is_aborted(),
            unit: self.find_payout_unit(batch.owner, number, &run.name)?,
            chunk_count: chunks.len() as u32,
            payments_digest: hash_run_payments(&chunks.concat()),
            files: vec![RunFile {
                payment_count: chunks.iter().map(Vec::len).sum::<usize>() as u32,
                accounts: AccountDigests::default(),
            }],
            needs_approval: false,
        }))
    }

    /// A transfer of `owner` to itself recorded each revision of a run's unit.
    fn find_payout_unit(
        &self,
        owner: AccountId,
        batch: BatchNumber,
        run_id: &str,
    ) -> Result<Option<PayoutUnit>> {
        let (suffix, mut unit) = (hex::encode(&hash_name(run_id).0[..8]), None);
        // Only a chain with another unit than its currency's has read these transfers.
        let revision_count =
            self.ledger.genesis.validate_minor_unit().map_or(MAX_UNIT_REVISION_COUNT, |()| 0);
        for revision in 0..revision_count {
            let key =
                (owner, owner, hash_name(&format!("payout-unit-{batch}-{revision}-{suffix}")));
            unit = match self.parent.get_row::<old::Transfers>(&key)?.map(|row| row.amount.0) {
                Some(1) => Some(PayoutUnit::Hundredths),
                Some(2) => Some(PayoutUnit::Minor),
                _ => break,
            };
        }
        Ok(unit)
    }
}

/// Bounds the reads for one run. An operator has revised a unit by hand.
const MAX_UNIT_REVISION_COUNT: u32 = 64;

pub fn order_runs(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    for row in rows {
        let is_version_3 = row.0[0] == old::Version3PaymentRuns::ID;
        let ((batch, name_hash), run) = match is_version_3 {
            true => old::Version3PaymentRuns::decode_row(row)?,
            false => old::PaymentRuns::decode_row(row)?,
        };
        let key = ((run.end_height, run.start_height), batch, name_hash);
        migrator.ledger.put_row::<OrderedRuns>(&key, &(run, is_version_3));
    }
    Ok(())
}

/// Gives each run its sequence number, oldest first, with an empty first chunk.
pub fn append_runs(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    for ((_, batch, _), run) in decode_rows::<OrderedRuns>(rows)? {
        let owner = migrator.ledger.get_existing_row::<Batches>(&batch)?.owner;
        let sequence =
            migrator.append_entry(owner, batch, migrator.create_run_entry(batch, &run, &[])?)?;
        migrator.ledger.put_row::<RunPayments>(&(batch, sequence, 0), &Vec::new());
        migrator.ledger.put_row::<MigratedRuns>(&(batch, sequence), &run.1);
        migrator.ledger.put_row::<IncompleteRuns>(&(batch, sequence), &run);
    }
    Ok(())
}

/// Writes each run's entry again, now that the step of the jobs has added its payments.
pub fn complete_runs(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    for (key @ (batch, _), run) in decode_rows::<IncompleteRuns>(rows)? {
        let chunks = migrator.parent.scan_rows::<RunPayments>(&key, usize::MAX)?.into_iter();
        let chunks = Vec::from_iter(chunks.map(|(_, payments)| payments));
        let entry = migrator.create_run_entry(batch, &run, &chunks)?;
        migrator.ledger.put_row::<PaymentEntries>(&key, &(run.0.end_height, entry));
    }
    Ok(())
}

pub fn append_decisions(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    let mut ranges = BTreeMap::<_, Vec<(u32, u32)>>::new();
    for (JobId { batch, index }, control) in decode_rows::<old::PaymentControls>(rows)? {
        // The last indexes only kept older releases from reading the batch.
        if index < gerdt_types::limits::MAX_BATCH_JOB_COUNT {
            let index_ranges = ranges.entry((batch, control.decision as u8)).or_default();
            match index_ranges.last_mut() {
                Some((_, end)) if *end == index => *end += 1,
                _ => index_ranges.push((index, index + 1)),
            }
        }
    }
    for ((number, tag), index_ranges) in ranges {
        let batch = migrator.ledger.get_existing_row::<Batches>(&number)?;
        let (decision, is_batch_aborted) = (recode_value(&tag)?, batch.is_aborted());
        let entry = PaymentEntry::Decision { decision, is_batch_aborted, index_ranges };
        migrator.append_entry(batch.owner, number, entry)?;
    }
    Ok(())
}

/// Converts those of `rows` that count no batch for an event name. Only the name's hash is stored, so no
/// row of [`DeclaredBatches`] can be derived.
pub fn keep_former_event_names(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    for row in rows.iter().filter(|(key, _)| key[0] == old::EventBatchCounts::ID) {
        let (key, batch_count) = old::EventBatchCounts::decode_row(row)?;
        if batch_count == 0 && migrator.ledger.version.keeps_former_event_names() {
            migrator.ledger.put_row::<FormerEventNames>(&key, &());
        }
    }
    Ok(())
}

/// The payments that one block finds among the jobs of one batch.
pub struct BatchPayments {
    owner: AccountId,
    number: BatchNumber,
    /// Oldest first.
    runs: Vec<(PaymentSequence, OldRun)>,
    /// The batch's event with its row of `EventFirstBatches`, if it has a name.
    named_event: Option<(OldEvent, BatchNumber)>,
    payments: BTreeMap<PaymentSequence, Vec<RunPayment>>,
    keys: BTreeMap<PaymentSequence, Vec<PaidKey>>,
}

impl BatchPayments {
    pub fn load(migrator: &Migrator, owner: AccountId, number: BatchNumber) -> Result<Self> {
        let runs = migrator.parent.scan_rows::<IncompleteRuns>(&number, usize::MAX)?.into_iter();
        let runs = runs.map(|((_, sequence), run)| (sequence, run)).collect();
        let mut named_event = None;
        if let Some(row) = migrator.parent.get_row::<old::BatchEvents>(&number)?
            && let OldEvent::Named(name) = &row.event
        {
            let first_batch =
                migrator.get_old_row::<old::EventFirstBatches>(&(owner, hash_name(name)))?;
            named_event = Some((row.event, first_batch));
        }
        Ok(Self {
            owner,
            number,
            runs,
            named_event,
            payments: BTreeMap::new(),
            keys: BTreeMap::new(),
        })
    }

    /// Adds the job `id` to the run that has paid it. Holds it if only the old rules would withhold it.
    pub fn add_job(
        &mut self,
        migrator: &mut Migrator,
        id: JobId,
        (old_spec, job): (&OldJobSpec, &OldJob),
        spec: &JobSpec,
    ) -> Result<()> {
        let control = migrator.parent.get_row::<old::PaymentControls>(&id)?;
        let allows_duplicate = control.is_some_and(|row| row.decision.allows_duplicate());
        let mut is_excluded = false;
        if let Ok(height) = job.get_payable_height(control)
            && let Some(&(sequence, (_, is_version_3))) =
                self.runs.get(self.runs.partition_point(|(_, (run, _))| run.end_height <= height))
        {
            is_excluded =
                migrator.parent.get_row::<old::DuplicatePayments>(&(id, height))?.is_some();
            if is_version_3 || !(is_excluded || job.has_failed()) {
                let amount = Amount(job.get_payout().0);
                let payment =
                    RunPayment { job_index: id.index, amount, is_additional: allows_duplicate };
                self.payments.entry(sequence).or_default().push(payment);
                let JobFacts { id_key, content_key, .. } = JobFacts::new(id.index, spec, None);
                self.keys.entry(sequence).or_default().extend([id_key, content_key]);
                return Ok(());
            }
        }
        let may_pay = !job.has_ended() || job.get_payout().0 > 0;
        if may_pay && !allows_duplicate && self.needs_hold(migrator, old_spec, job, is_excluded)? {
            let hold =
                PaymentControl { decision: OldDecision::Hold, height: migrator.ledger.height };
            migrator.ledger.put_row::<old::PaymentControls>(&id, &hold);
        }
        Ok(())
    }

    /// The live rules ask about every paid id of a batch without a name, and count the payments of
    /// its own event. But they let a name answer for all older batches, which the old ones did not.
    fn needs_hold(
        &self,
        Migrator { parent, .. }: &Migrator,
        spec: &OldJobSpec,
        job: &OldJob,
        is_excluded: bool,
    ) -> Result<bool> {
        let Some((event, first_batch)) = &self.named_event else { return Ok(false) };
        let keys = spec.compute_payment_keys(job.get_payout(), self.number, Some(event));
        let mut rows = [None; 3];
        for (row, key) in rows.iter_mut().zip(keys.get_lookup_keys(Some(*first_batch))) {
            *row = recode_value(&parent.get_row::<old::PaidJobs>(&(self.owner, key))?)?;
        }
        let [_, event_row, _] = rows;
        let has_payer = PaidMatch::classify_job(Some(*first_batch), rows).is_some();
        Ok(event_row.is_none() && (has_payer || is_excluded))
    }

    /// Appends the payments to those that earlier blocks have found.
    pub fn save_chunks(self, migrator: &mut Migrator) -> Result<()> {
        // A reader takes the first run that has a key, so a later run may repeat it.
        for (sequence, mut keys) in self.keys {
            keys.sort_unstable();
            for (first_key, members) in pack_keys(&keys) {
                // Jobs of two blocks can have ids that look the same.
                let key = (self.owner, first_key, sequence);
                let saved = migrator.ledger.get_row::<PaidKeys>(&key)?.unwrap_or_default().1;
                migrator
                    .ledger
                    .put_row::<PaidKeys>(&key, &(self.number, [saved, members].concat()));
            }
        }
        for (sequence, payments) in self.payments {
            let get_key = |chunk_index| (self.number, sequence, chunk_index);
            let mut last_index = 0;
            while migrator.ledger.has_row::<RunPayments>(&get_key(last_index + 1))? {
                last_index += 1;
            }
            let last_chunk =
                migrator.ledger.get_existing_row::<RunPayments>(&get_key(last_index))?;
            let payments = [last_chunk, payments].concat();
            for (index, chunk) in (last_index..).zip(payments.chunks(MAX_CHUNK_PAYMENT_COUNT)) {
                migrator.ledger.put_row::<RunPayments>(&get_key(index), &chunk.to_vec());
            }
        }
        Ok(())
    }
}
