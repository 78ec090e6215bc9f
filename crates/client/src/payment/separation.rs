//! The batches that a declaration separates, which the owner must state to be different events.

use super::PaymentState;
use crate::{BatchError, Client};
use gerdt_types::{
    AccountId, Amount, BatchEvent, BatchNumber, DeclaredEvent, EventSeparation, JobFingerprint,
    tables::{BatchEvents, BatchNames, EventFirstBatches, JobSpecs, PaymentCutoffs},
};
use std::collections::{BTreeMap, BTreeSet};

type BatchSet = BTreeSet<BatchNumber>;

/// The name keys of a batch's jobs.
#[derive(Default)]
struct JobKeys {
    paid: BTreeSet<JobFingerprint>,
    /// The jobs that a later run may pay.
    unpaid: BTreeSet<JobFingerprint>,
}

/// The effect of one declaration on the batches of its owner.
struct EventChange {
    batch: BatchNumber,
    /// The new event of `moved`.
    event: BatchEvent,
    /// `batch`, and its direct and indirect retries.
    moved: BatchSet,
    /// Every batch of the owner, before the declaration.
    rows: BTreeMap<BatchNumber, Option<DeclaredEvent>>,
}

impl EventChange {
    fn new(
        batch: BatchNumber,
        event: BatchEvent,
        rows: BTreeMap<BatchNumber, Option<DeclaredEvent>>,
    ) -> Self {
        let (mut moved, mut pending) = (BatchSet::new(), vec![batch]);
        while let Some(original) = pending.pop() {
            if moved.insert(original) {
                pending.extend(rows.iter().filter_map(|(&number, row)| {
                    (row.as_ref()?.declaration == BatchEvent::RetryOf(original)).then_some(number)
                }));
            }
        }
        Self { batch, event, moved, rows }
    }

    fn get_row(&self, batch: BatchNumber) -> Option<&DeclaredEvent> {
        self.rows.get(&batch)?.as_ref()
    }

    fn get_event(&self, batch: BatchNumber) -> BatchEvent {
        self.get_row(batch).map_or(BatchEvent::RetryOf(batch), |row| row.event.clone())
    }

    fn has_own_name(&self, batch: BatchNumber) -> bool {
        self.get_row(batch).is_some_and(|row| is_named(&row.declaration))
    }

    /// Returns the batches outside `moved` whose event satisfies `predicate`.
    fn list_others(&self, predicate: impl Fn(&BatchEvent) -> bool) -> BatchSet {
        let others = self.rows.keys().copied().filter(|number| !self.moved.contains(number));
        others.filter(|&number| predicate(&self.get_event(number))).collect()
    }
}

fn is_named(event: &BatchEvent) -> bool {
    matches!(event, BatchEvent::Named(_))
}

impl Client {
    /// Fails unless `distinct_ids` has every batch that `declaration` separates from `batch`.
    pub(super) async fn plan_separation(
        &self,
        owner: AccountId,
        batch: BatchNumber,
        declaration: &BatchEvent,
        distinct_ids: &[String],
    ) -> Result<EventSeparation, BatchError> {
        let names = self.scan_rows::<BatchNames>(&owner).await?.value;
        let numbers = Vec::from_iter(names.into_iter().map(|(_, number)| number));
        let rows = self.get_rows::<BatchEvents>(&numbers).await?.value;
        let event = self.resolve_event(declaration).await?;
        let change = EventChange::new(batch, event, numbers.into_iter().zip(rows).collect());
        let members = &change.moved | &change.list_others(|event| *event == change.event);
        let mut confirmed = BatchSet::new();
        for id in distinct_ids {
            let number = self.find_batch(owner, id).await?;
            if members.contains(&number) {
                return Err(BatchError::InvalidBatch(format!(
                    "--distinct-from names {id:?}, which would have the same event; correct the \
                     declaration of {id:?} first"
                )));
            }
            confirmed.insert(number);
        }

        let former_event = change.get_event(batch);
        if let BatchEvent::RetryOf(original) = declaration
            && change.moved.contains(original)
            && former_event != BatchEvent::RetryOf(batch)
        {
            let reason =
                "--retry-of names the batch itself or a retry of it, which already has its event";
            return Err(BatchError::InvalidBatch(reason.into()));
        }
        let is_changed = former_event != change.event;
        let mut required = change.list_others(|event| is_changed && *event == former_event);
        let remaining_batches = Vec::from_iter(required.iter().copied());
        let (mut unnamed_end_batch, mut affected) = (0, &change.moved);
        // A batch without a named event pays no job that any other batch has paid.
        if is_named(&change.event) && (is_changed || !confirmed.is_empty()) {
            let unnamed = change.list_others(|event| !is_named(event));
            let (payers, later_payers) =
                self.find_possible_originals(owner, &members, &unnamed, &confirmed).await?;
            unnamed_end_batch = (&payers & &confirmed).last().map_or(0, |number| number + 1);
            let older_payers = payers.range(..unnamed_end_batch.max(batch));
            // The statement about the newest of them also covers what an older batch pays later.
            let newest_payer = older_payers.clone().next_back().copied().unwrap_or(0);
            required.extend(older_payers.chain(later_payers.range(..newest_payer)));
            // A statement about a payer without a name applies to the whole event.
            if !payers.is_disjoint(&required) {
                affected = &members;
            }
            if !is_named(&former_event) {
                required.extend(self.find_inherited_conflicts(owner, &change).await?);
            }
        }
        if required.is_subset(&confirmed) {
            return Ok(EventSeparation { remaining_batches, unnamed_end_batch });
        }
        Err(BatchError::UnconfirmedSeparation {
            batch_ids: self.fetch_batch_ids(affected).await?,
            other_ids: self.fetch_batch_ids(&(&required - &confirmed)).await?,
        })
    }

    /// Returns each of `unnamed` that has paid a job of `batches`, and each older one that still can.
    /// One of `confirmed` that has a run and is older than a payer counts without a read of its jobs.
    async fn find_possible_originals(
        &self,
        owner: AccountId,
        batches: &BatchSet,
        unnamed: &BatchSet,
        confirmed: &BatchSet,
    ) -> Result<(BatchSet, BatchSet), BatchError> {
        let (mut keys, mut name_keys) = (BTreeSet::new(), BTreeSet::new());
        for &batch in batches {
            for (_, spec) in self.scan_rows::<JobSpecs>(&batch).await?.value {
                let job_keys = spec.compute_payment_keys(Amount::ZERO, batch, None);
                keys.insert((owner, job_keys.unnamed));
                name_keys.insert(job_keys.name);
            }
        }
        self.wait_for_payment_index(owner, super::IndexWait::Always).await?;
        let rows = self.fetch_paid_jobs(&Vec::from_iter(keys)).await?;
        let mut payers = BatchSet::from_iter(rows.into_iter().flatten().map(|job| job.batch));
        // A row has only the newest payer of its job.
        let end_batch = payers.last().copied().unwrap_or(0);
        let candidates = Vec::from_iter((unnamed - &payers).range(..end_batch).copied());
        let cutoffs = self.get_rows::<PaymentCutoffs>(&candidates).await?.value;
        let mut later_payers = BatchSet::new();
        for (batch, cutoff) in candidates.into_iter().zip(cutoffs) {
            if confirmed.contains(&batch) {
                payers.extend(cutoff.map(|_| batch));
                continue;
            }
            let jobs = self.fetch_job_keys(batch, &[]).await?;
            if !jobs.paid.is_disjoint(&name_keys) {
                payers.insert(batch);
            } else if !jobs.unpaid.is_disjoint(&name_keys) {
                later_payers.insert(batch);
            }
        }
        Ok((&payers & unnamed, later_payers))
    }

    /// A first name ends each ambiguity between a moved batch and one with another name. Returns the
    /// latter if either has its name only from an earlier `RetryOf`, which may be wrong.
    async fn find_inherited_conflicts(
        &self,
        owner: AccountId,
        change: &EventChange,
    ) -> Result<BatchSet, BatchError> {
        let others = change.list_others(|event| is_named(event) && *event != change.event);
        let (mut moved_jobs, mut conflicts) = (BTreeMap::new(), BatchSet::new());
        let is_explicit = |moved, other| moved == change.batch && change.has_own_name(other);
        let former_event = change.get_event(change.batch);
        let remaining_ids =
            self.fetch_batch_ids(&change.list_others(|event| *event == former_event)).await?;
        for &moved in &change.moved {
            if others.iter().all(|&other| is_explicit(moved, other)) {
                continue;
            }
            let mut jobs = self.fetch_job_keys(moved, &remaining_ids).await?;
            let keys = Vec::from_iter(jobs.unpaid.iter().map(|&key| (owner, key)));
            let rows = keys.iter().zip(self.fetch_paid_jobs(&keys).await?);
            jobs.unpaid = rows.filter_map(|(key, payer)| payer.map(|_| key.1)).collect();
            // `others` may be the owner's whole history, so it is read only for a possible conflict.
            if !jobs.paid.is_empty() || !jobs.unpaid.is_empty() {
                moved_jobs.insert(moved, jobs);
            }
        }
        for other in others {
            if moved_jobs.keys().all(|&moved| is_explicit(moved, other)) {
                continue;
            }
            let key = change.get_row(other).and_then(|row| row.get_event_key(owner));
            let key = key.expect("`other` has a named event");
            let first_batch = self.get_required_row::<EventFirstBatches>(&key).await?;
            let other_jobs = self.fetch_job_keys(other, &[]).await?;
            let has_conflict = moved_jobs.iter().any(|(&moved, jobs)| {
                !is_explicit(moved, other)
                    && (!jobs.unpaid.is_disjoint(&other_jobs.paid)
                        || moved >= first_batch && !jobs.paid.is_disjoint(&other_jobs.unpaid))
            });
            conflicts.extend(has_conflict.then_some(other));
        }
        Ok(conflicts)
    }

    /// A duplicate counts as unpaid if its payer is one of `separated_ids`.
    async fn fetch_job_keys(
        &self,
        batch: BatchNumber,
        separated_ids: &[String],
    ) -> Result<JobKeys, BatchError> {
        let (mut jobs, mut keys) = (Vec::new(), JobKeys::default());
        let payments = match self.fetch_payments_with_jobs(batch, &mut jobs).await {
            // Such a batch has no run.
            Err(BatchError::Incomplete { .. }) => {
                keys.unpaid = self.fetch_name_keys(batch).await?;
                return Ok(keys);
            }
            result => result?,
        };
        for (payment, (spec, _)) in payments.iter().zip(&jobs) {
            use PaymentState::*;
            match payment.state {
                Exported => keys.paid.insert(spec.compute_name_key()),
                NoPayout | Failed | Aborted => continue,
                Duplicate if !payment.paid_in_batch.iter().any(|id| separated_ids.contains(id)) => {
                    continue;
                }
                _ => keys.unpaid.insert(spec.compute_name_key()),
            };
        }
        Ok(keys)
    }

    async fn fetch_name_keys(
        &self,
        batch: BatchNumber,
    ) -> Result<BTreeSet<JobFingerprint>, BatchError> {
        let specs = self.scan_rows::<JobSpecs>(&batch).await?.value;
        Ok(specs.iter().map(|(_, spec)| spec.compute_name_key()).collect())
    }

    async fn fetch_batch_ids(&self, batches: &BatchSet) -> Result<Vec<String>, BatchError> {
        let mut ids = Vec::new();
        for &batch in batches {
            ids.push(self.fetch_batch(batch).await?.spec.name);
        }
        Ok(ids)
    }
}
