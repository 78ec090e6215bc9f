//! The batches that a declaration separates, which the owner must state to be different events.

use super::PaymentState;
use crate::{BatchError, Client};
use gerdt_types::{
    AccountId, Amount, BatchEvent, BatchNumber, DeclaredEvent, EventSeparation,
    tables::{BatchEvents, BatchNames, JobSpecs, PaymentCutoffs},
};
use std::collections::{BTreeMap, BTreeSet};

type BatchSet = BTreeSet<BatchNumber>;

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
            let payers = &self.find_unnamed_payers(owner, &members).await? - &members;
            unnamed_end_batch = (&payers & &confirmed).last().map_or(0, |number| number + 1);
            required.extend(payers.range(..unnamed_end_batch.max(batch)));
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

    /// Returns, for each job of `batches`, the newest batch without a named event that has paid it.
    async fn find_unnamed_payers(
        &self,
        owner: AccountId,
        batches: &BatchSet,
    ) -> Result<BatchSet, BatchError> {
        let mut keys = BTreeSet::new();
        for &batch in batches {
            for (_, spec) in self.scan_rows::<JobSpecs>(&batch).await?.value {
                keys.insert((owner, spec.compute_payment_keys(Amount::ZERO, batch, None).unnamed));
            }
        }
        self.wait_for_payment_index(owner).await?;
        let rows = self.fetch_paid_jobs(&Vec::from_iter(keys)).await?;
        Ok(rows.into_iter().flatten().map(|job| job.batch).collect())
    }

    /// A first name ends each ambiguity between a moved batch and one with another name. Returns the
    /// latter if either has its name only from an earlier `RetryOf`, which may be wrong.
    async fn find_inherited_conflicts(
        &self,
        owner: AccountId,
        change: &EventChange,
    ) -> Result<BatchSet, BatchError> {
        let others = change.list_others(|event| is_named(event) && *event != change.event);
        let numbers = Vec::from_iter(&others | &change.moved);
        let cutoffs = self.get_rows::<PaymentCutoffs>(&numbers).await?.value;
        let mut conflicts = BatchSet::new();
        for (number, cutoff) in numbers.into_iter().zip(cutoffs) {
            // The exported batches are the owner's whole history.
            if cutoff.is_some() && others.contains(&number) {
                continue;
            }
            for payer in self.find_ambiguous_payers(owner, number).await? {
                for (moved, other) in [(number, payer), (payer, number)] {
                    let is_explicit = moved == change.batch && change.has_own_name(other);
                    if change.moved.contains(&moved) && others.contains(&other) && !is_explicit {
                        conflicts.insert(other);
                    }
                }
            }
        }
        Ok(conflicts)
    }

    /// Returns the batches whose payments make jobs of `batch` ambiguous.
    async fn find_ambiguous_payers(
        &self,
        owner: AccountId,
        batch: BatchNumber,
    ) -> Result<BatchSet, BatchError> {
        let mut payers = BatchSet::new();
        // A partial batch takes no run.
        if crate::batch::validate_complete(&self.fetch_batch(batch).await?).is_ok() {
            let mut payments = self.fetch_payments(batch).await?;
            payments.retain(|payment| payment.state == PaymentState::Ambiguous);
            let ids = BTreeSet::from_iter(payments.into_iter().filter_map(|row| row.paid_in_batch));
            for id in ids {
                payers.insert(self.find_batch(owner, &id).await?);
            }
        }
        Ok(payers)
    }

    async fn fetch_batch_ids(&self, batches: &BatchSet) -> Result<Vec<String>, BatchError> {
        let mut ids = Vec::new();
        for &batch in batches {
            ids.push(self.fetch_batch(batch).await?.spec.name);
        }
        Ok(ids)
    }
}
