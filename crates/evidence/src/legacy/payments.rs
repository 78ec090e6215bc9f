//! The payments of protocol versions up to 5, in which a run is a range of heights.

use super::tables::{
    ActiveProtocolVersion, BatchEvents, Batches, DuplicatePayments, EventFirstBatches, PaidJobs,
    PaymentControls, PaymentRuns, PendingPaymentRuns, RunChecks, Transfers, Version3PaymentRuns,
};
use super::{OldJob, create_format_error, hash_name};
use crate::{EvidenceError, RunEvidence, records::Source, validate_equal};
use gerdt_legacy::types::{self as old, PaidMatch, PaymentExclusion};
use gerdt_payments::{
    Payment, PaymentExport, PaymentState, ProvenRun, RunOrigin, derive_message_id,
    derive_payment_id,
};
use gerdt_types::{AccountId, Amount, BatchNumber, Genesis, Height, JobId, PayoutUnit};
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// The revision whose transfer states that a run is older than the first export with a payout unit.
const UNCONVERTED_REVISION: u32 = u32::MAX;

/// The rows that, with its jobs, decide a batch's payments.
#[derive(Default)]
pub(super) struct PaymentRecords {
    /// The runs are complete up to this height.
    pub height: Height,
    number: BatchNumber,
    /// Oldest first.
    runs: Vec<(old::PaymentRun, RunOrigin)>,
    duplicates: HashMap<(JobId, Height), String>,
    controls: HashMap<JobId, old::PaymentControl>,
    /// Whether the absence of a row in `PaidJobs` proves a job unpaid.
    has_paid_jobs: bool,
    /// The jobs that a lookup has withheld, with the batch that has paid them.
    withheld: HashMap<JobId, (PaymentState, Option<String>)>,
}

impl PaymentRecords {
    pub async fn read_runs(
        source: &mut impl Source,
        genesis: &Genesis,
        number: BatchNumber,
        format_version: u32,
    ) -> Result<Self, EvidenceError> {
        let (mut records, mut checked_height) = (Self { number, ..Self::default() }, None);
        // A run covers payments from the block that records it, but is published only after its check.
        if format_version >= 2 {
            let pending = source.scan_rows::<PendingPaymentRuns>(&number).await?;
            validate_equal("the number of unchecked payment runs", pending.value.len(), 0)?;
            checked_height = Some(pending.height);
        }
        let runs = source.scan_rows::<Version3PaymentRuns>(&number).await?;
        records.height = checked_height.unwrap_or(runs.height);
        records.runs.extend(runs.value.into_iter().map(|(_, run)| (run, RunOrigin::Version3)));
        if format_version >= 2 {
            let runs = source.scan_rows::<PaymentRuns>(&number).await?.value;
            records.runs.extend(runs.into_iter().map(|(_, run)| (run, RunOrigin::Version4)));
            records.duplicates.extend(source.scan_rows::<DuplicatePayments>(&number).await?.value);
        }
        // A later page may hold a newer run without its predecessor.
        records.runs.retain(|(run, _)| run.end_height <= records.height);
        records.runs.sort_by_key(|(run, _)| (run.start_height, run.end_height));
        let mut end_height = 0;
        for (run, _) in &records.runs {
            validate_equal("the start_height of a payment run", run.start_height, end_height)?;
            end_height = run.end_height;
        }
        records.controls.extend(source.scan_rows::<PaymentControls>(&number).await?.value);
        // The ledger marks a batch that has a version 4 run with a control on an index that no job has.
        let has_version_4_run = records.controls.keys().any(|job| job.index == u32::MAX);
        if format_version < 2 && (has_version_4_run || genesis.protocol_version >= 4) {
            return Err(create_format_error(format_version));
        }
        Ok(records)
    }

    /// Looks the unpaid jobs up among those that `owner` has paid in other batches.
    pub async fn read_paid_jobs(
        &mut self,
        source: &mut impl Source,
        genesis: &Genesis,
        owner: AccountId,
        rows: &[OldJob],
    ) -> Result<(), EvidenceError> {
        let version = source.get_rows::<ActiveProtocolVersion>(&[()]).await?.remove(0);
        let version = version.unwrap_or(genesis.protocol_version);
        if version > 5 {
            return Err(create_format_error(3));
        }
        self.has_paid_jobs = version >= 4;
        let event =
            source.get_rows::<BatchEvents>(&[self.number]).await?.remove(0).map(|row| row.event);
        let mut first_batch = None;
        if let Some(old::BatchEvent::Named(name)) = &event {
            first_batch =
                source.get_rows::<EventFirstBatches>(&[(owner, hash_name(name))]).await?[0];
        }
        let jobs =
            Vec::from_iter(rows.iter().filter(
                |(id, _, job)| match self.derive_state(*id, job).0 {
                    PaymentState::Payable => {
                        !self.controls.get(id).is_some_and(|row| row.decision.allows_duplicate())
                    }
                    state => state == PaymentState::Duplicate && version >= 5,
                },
            ));
        let key_count = if version >= 5 { 3 } else { 1 };
        let keys = Vec::from_iter(jobs.iter().flat_map(|(id, spec, job)| {
            let keys = spec.compute_payment_keys(job.get_payout(), id.batch, event.as_ref());
            let keys =
                if version >= 5 { keys.get_lookup_keys(first_batch) } else { [keys.version_4; 3] };
            keys.into_iter().take(key_count).map(|key| (owner, key))
        }));
        if !keys.is_empty() {
            let checks = source.scan_rows::<RunChecks>(&owner).await?.value;
            if checks.iter().any(|(_, check)| check.indexes_published_runs()) {
                self.withheld
                    .extend(jobs.iter().map(|row| (row.0, (PaymentState::Unexported, None))));
                return Ok(());
            }
        }
        let paid_jobs = source.get_rows::<PaidJobs>(&keys).await?;
        let numbers =
            Vec::from_iter(BTreeSet::from_iter(paid_jobs.iter().flatten().map(|job| job.batch)));
        let batches = source.get_rows::<Batches>(&numbers).await?.into_iter().flatten();
        let names =
            BTreeMap::from_iter(numbers.iter().copied().zip(batches.map(|row| row.spec.name)));
        validate_equal("the number of paying batches", names.len(), numbers.len())?;
        for ((id, _, job), rows) in jobs.into_iter().zip(paid_jobs.chunks(key_count)) {
            // A pending run has already indexed the job itself.
            if rows.contains(&Some(old::JobId { batch: id.batch, index: id.index })) {
                continue;
            }
            let excluded_for = self.derive_state(*id, job).1;
            let rows = rows.try_into().unwrap_or([rows[0], None, None]);
            let (state, name) = match PaidMatch::classify_job(first_batch, rows) {
                Some(PaidMatch { paid_job, is_ambiguous: true }) => {
                    (PaymentState::Ambiguous, names.get(&paid_job.batch))
                }
                Some(PaidMatch { paid_job, .. }) => {
                    (PaymentState::Duplicate, excluded_for.or(names.get(&paid_job.batch)))
                }
                // A run excluded it without regard to the event.
                None if first_batch.is_some() && excluded_for.is_some() => {
                    (PaymentState::Ambiguous, excluded_for)
                }
                None => continue,
            };
            self.withheld.insert(*id, (state, name.cloned()));
        }
        Ok(())
    }

    pub fn list_payments(&self, genesis: &Genesis, rows: &[OldJob]) -> Vec<Payment> {
        let chain_id = genesis.compute_chain_id();
        let payments = rows.iter().map(|(id, spec, job)| {
            let (state, name) = match (self.withheld.get(id), self.derive_state(*id, job)) {
                (Some((state, name)), _) => (*state, name.as_ref()),
                (None, (PaymentState::Payable, _)) if !self.has_paid_jobs => {
                    (PaymentState::Unexported, None)
                }
                (None, derived) => derived,
            };
            let (payout, is_exported) =
                (Amount(job.get_payout().0), state == PaymentState::Exported);
            let select_payout = |selected| if state == selected { payout } else { Amount::ZERO };
            Payment {
                bank_reason: None,
                bank_status: None,
                over_limit: Amount::ZERO,
                job_id: spec.name.clone(),
                beneficiary: spec.beneficiary.clone(),
                payout,
                state,
                run_id: name.filter(|_| is_exported).cloned(),
                payment_id: derive_payment_id(chain_id, *id, 0),
                paid_in_batch: name.filter(|_| !is_exported).cloned(),
                instructed: select_payout(PaymentState::Exported),
                due: select_payout(PaymentState::Payable),
                recoverable: Amount::ZERO,
                payer: None,
                executions: None,
                question: None,
                equal_batch_ids: Vec::new(),
                open_reason: None,
                is_open: false,
            }
        });
        payments.collect()
    }

    /// Returns the runs with their `payments`. A transfer of the owner to itself records each
    /// revision of a run's unit, as 1 for hundredths and 2 for the minor unit.
    pub async fn read_units(
        &self,
        source: &mut impl Source,
        genesis: &Genesis,
        owner: AccountId,
        format_version: u32,
        payments: &[Payment],
    ) -> Result<Vec<RunEvidence>, EvidenceError> {
        let mut runs = Vec::new();
        for (old::PaymentRun { name, timestamp_s, .. }, origin) in &self.runs {
            let mut units = vec![None];
            if format_version >= 3 && genesis.validate_minor_unit().is_err() {
                let suffix = hex::encode(&hash_name(name).0[..8]);
                let create_keys = |revision: u32| {
                    [(
                        owner,
                        owner,
                        hash_name(&format!("payout-unit-{}-{revision}-{suffix}", self.number)),
                    )]
                };
                let marker = source
                    .get_rows::<Transfers>(&create_keys(UNCONVERTED_REVISION))
                    .await?
                    .remove(0);
                for revision in 0.. {
                    let record =
                        source.get_rows::<Transfers>(&create_keys(revision)).await?.remove(0);
                    let Some(record) = record else { break };
                    let codes = [(1, PayoutUnit::Hundredths), (2, PayoutUnit::Minor)].into_iter();
                    units = codes
                        .filter(|row| row.0 == record.amount.0)
                        .map(|row| Some(row.1))
                        .collect();
                    units.extend(marker.as_ref().map(|_| None));
                }
            }
            let export = PaymentExport {
                run_id: name.clone(),
                timestamp_s: *timestamp_s,
                message_id: derive_message_id(genesis.compute_chain_id(), self.number, name, 0),
                currency: genesis.currency.clone(),
                payments: payments
                    .iter()
                    .filter(|row| row.run_id.as_ref() == Some(name))
                    .cloned()
                    .collect(),
            };
            runs.push(RunEvidence {
                run: ProvenRun { export, origin: *origin, is_released: false },
                units,
            });
        }
        Ok(runs)
    }

    /// Returns the state of `job` before its lookup, with the name of an exported job's run, or of
    /// the batch that has paid a duplicate.
    fn derive_state(&self, id: JobId, job: &old::Job) -> (PaymentState, Option<&String>) {
        let height = match job.get_payable_height(self.controls.get(&id).copied()) {
            Ok(height) => height,
            Err(_) if job.status == old::JobStatus::Aborted => {
                return (PaymentState::Aborted, None);
            }
            Err(PaymentExclusion::Unsettled) => return (PaymentState::Unsettled, None),
            Err(PaymentExclusion::NoPayout) => return (PaymentState::NoPayout, None),
            // Under protocol version 3, an export holds the failures that have a payout.
            Err(PaymentExclusion::Held)
                if job.has_failed() && job.settlement.iter().all(|row| row.is_verified) =>
            {
                return (PaymentState::Failed, None);
            }
            Err(PaymentExclusion::Held) => return (PaymentState::Held, None),
            Err(PaymentExclusion::Unverified) => return (PaymentState::Unverified, None),
            Err(PaymentExclusion::Failed) => return (PaymentState::Failed, None),
        };
        let run = self.runs.iter().find(|(run, _)| run.covers_height(height));
        match (run, self.duplicates.get(&(id, height))) {
            (Some((run, RunOrigin::Version3)), _) => (PaymentState::Exported, Some(&run.name)),
            _ if job.has_failed() => (PaymentState::Failed, None),
            (_, Some(batch_name)) => (PaymentState::Duplicate, Some(batch_name)),
            (Some((run, _)), None) => (PaymentState::Exported, Some(&run.name)),
            (None, None) => (PaymentState::Payable, None),
        }
    }
}
