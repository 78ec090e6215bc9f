//! The owner's answer to whether a batch that reuses paid job ids is a retry or a new event.

use super::{Payment, PaymentState};
use crate::{BatchError, BatchRequest, Client, Signer};
use gerdt_types::{
    AccountId, Action, Amount, BatchEvent, BatchNumber, Height, JobSpec, PaidMatch,
    PaymentDecision, Refusal, hash_name,
    tables::{BatchEvents, EventBatchCounts, JobSpecs},
};
use std::collections::{BTreeSet, HashMap};

/// What a batch is, for its jobs whose id and beneficiary the owner has paid before.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EventDeclaration {
    /// Each job is paid once among the batches that name this event.
    Event(String),
    /// The batch repeats the one with this id.
    RetryOf(String),
}

impl EventDeclaration {
    /// Combines two options, of which at most one may be present.
    pub fn from_options(event: Option<String>, retry_of: Option<String>) -> Option<Self> {
        event.map(Self::Event).or(retry_of.map(Self::RetryOf))
    }

    pub(crate) fn validate_name(&self) -> Result<(), String> {
        let Self::Event(name) = self else { return Ok(()) };
        gerdt_types::validate_name("event", name).map_err(|error| error.to_string())
    }
}

/// Fails if one of `payments` is [`PaymentState::Ambiguous`].
pub fn validate_unambiguous(payments: &[Payment]) -> Result<(), BatchError> {
    let mut ambiguous = payments.iter().filter(|payment| payment.state == PaymentState::Ambiguous);
    let Some(Payment { job_id, paid_in_batch, .. }) = ambiguous.next().cloned() else {
        return Ok(());
    };
    let (job_count, paid_in_batch) = (1 + ambiguous.count(), paid_in_batch.unwrap_or_default());
    Err(BatchError::AmbiguousJobs { job_count, job_id, paid_in_batch })
}

impl Client {
    /// Returns the first attempt of which `batch` is a declared retry, or else `batch`.
    pub async fn find_first_attempt(
        &self,
        mut batch: BatchNumber,
    ) -> Result<BatchNumber, crate::ClientError> {
        while let Some(row) = self.get_row::<BatchEvents>(&batch).await?.value
            && let BatchEvent::RetryOf(original) = row.declaration
            && original < batch
        {
            batch = original;
        }
        Ok(batch)
    }

    /// Like [`Client::declare_distinct_event`], without any `distinct_ids`.
    pub async fn declare_event(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        declaration: &EventDeclaration,
    ) -> Result<Height, BatchError> {
        self.declare_distinct_event(signer, batch, declaration, &[]).await
    }

    /// Declares the event of `batch` and its retries, in place of an earlier declaration, and returns
    /// a height that shows it. `distinct_ids` are batches that the owner states to be other events.
    /// [`BatchError::UnconfirmedSeparation`] lists those that it lacks, and saves nothing. Every
    /// error after the write, such as jobs that stay ambiguous, is [`BatchError::DeclarationSaved`].
    pub async fn declare_distinct_event(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        declaration: &EventDeclaration,
        distinct_ids: &[String],
    ) -> Result<Height, BatchError> {
        declaration.validate_name().map_err(BatchError::InvalidBatch)?;
        let (owner, observed_height) =
            (signer.get_account(), self.fetch_barrier_height(signer).await?);
        let event = self.convert_declaration(owner, declaration).await?;
        self.validate_current_name(owner, &event).await?;
        let separation = self.plan_separation(owner, batch, &event, distinct_ids).await?;
        // Even an unchanged declaration is written: it invalidates every one that is still pending.
        let action = Action::DeclareLateEvent { batch, event, observed_height, separation };
        self.submit_action(signer, action).await?;
        match self.release_ambiguous_jobs(signer, batch).await {
            // An incomplete batch has no run that could have excluded a job.
            Ok(()) | Err(BatchError::Incomplete { .. }) => Ok(self.get_height()),
            Err(cause) => Err(BatchError::DeclarationSaved(Box::new(cause))),
        }
    }

    async fn release_ambiguous_jobs(
        &self,
        signer: &Signer,
        batch: BatchNumber,
    ) -> Result<(), BatchError> {
        // A run has excluded the jobs that are still ambiguous. They were payable before that, so
        // each is verified or already accepted unverified.
        let is_ambiguous = |payment: &Payment| payment.state == PaymentState::Ambiguous;
        let decision = PaymentDecision::ReleaseUnverified;
        if self.decide_selected(signer, batch, is_ambiguous, decision).await?.payment_count > 0 {
            validate_unambiguous(&self.fetch_payments_with_jobs(batch, &mut Vec::new()).await?)?;
        }
        Ok(())
    }

    /// Declares the event of a batch that is being submitted, unless it has one.
    pub(crate) async fn declare_submitted_event(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        declaration: &EventDeclaration,
    ) -> Result<(), BatchError> {
        let find_event = || self.find_undeclared_event(signer.get_account(), batch, declaration);
        let Some(event) = find_event().await? else { return Ok(()) };
        // It replaces no declaration, but an earlier or concurrent call may have made the same.
        let action = Action::DeclareEvent { batch, event, observed_height: 0 };
        let Err(error) = self.submit_action(signer, action).await else { return Ok(()) };
        find_event().await?.map_or(Ok(()), |_| Err(error.into()))
    }

    /// Returns what a submission has yet to declare for `batch`, and fails if the batch has another
    /// declaration. An equal event is not enough, because only a retry follows its original.
    pub(crate) async fn find_undeclared_event(
        &self,
        owner: AccountId,
        batch: BatchNumber,
        declaration: &EventDeclaration,
    ) -> Result<Option<BatchEvent>, BatchError> {
        if !self.is_version_5_active().await? {
            return Err(BatchError::UnsupportedEvent);
        }
        let event = self.convert_declaration(owner, declaration).await?;
        match self.get_row::<BatchEvents>(&batch).await?.value {
            None => self.validate_current_name(owner, &event).await.map(|()| Some(event)),
            Some(row) if row.declaration == event => Ok(None),
            Some(_) => Err(BatchError::EventConflict(self.fetch_batch(batch).await?.spec.name)),
        }
    }

    /// Refuses a new batch whose jobs will be ambiguous whatever their payouts.
    pub(crate) async fn validate_submitted_event(
        &self,
        owner: AccountId,
        request: &BatchRequest,
    ) -> Result<(), BatchError> {
        if !self.is_version_5_active().await? {
            return request.event.as_ref().map_or(Ok(()), |_| Err(BatchError::UnsupportedEvent));
        }
        let event = match &request.event {
            Some(declaration) => Some(
                self.resolve_event(&self.convert_declaration(owner, declaration).await?).await?,
            ),
            None => None,
        };
        let original = match event {
            Some(ref event @ BatchEvent::Named(_)) => {
                return self.validate_current_name(owner, event).await;
            }
            Some(BatchEvent::RetryOf(original)) => Some(original),
            None => None,
        };
        let keys = Vec::from_iter(request.jobs.iter().flat_map(|job| {
            // The event key does not depend on the payout.
            let event_key =
                original.map(|batch| job.compute_payment_keys(Amount::ZERO, batch, None).event);
            [job.compute_name_key()].into_iter().chain(event_key).map(|key| (owner, key))
        }));
        let rows = self.fetch_paid_jobs(&keys).await?;
        let rows = rows.chunks(1 + usize::from(event.is_some())).zip(&request.jobs);
        let candidates = Vec::from_iter(rows.filter_map(|(rows, job)| {
            let event_row = rows.get(1).copied().flatten();
            let found = PaidMatch::classify_job(None, [None, event_row, rows[0]])?;
            found.is_ambiguous.then_some((found.paid_job, job))
        }));
        let ids = Vec::from_iter(BTreeSet::from_iter(candidates.iter().map(|(id, _)| *id)));
        let specs = HashMap::<_, _>::from_iter(self.read_job_rows::<JobSpecs>(&ids).await?);
        let get_content = |spec: &JobSpec| (spec.compute_fingerprint(), spec.program);
        let changed = Vec::from_iter(
            candidates
                .iter()
                .filter(|(id, job)| specs.get(id).map(get_content) != Some(get_content(job))),
        );
        let Some((id, job)) = changed.iter().min_by_key(|(id, _)| *id) else { return Ok(()) };
        let (job_count, job_id) = (changed.len(), job.name.clone());
        let paid_in_batch = self.fetch_batch(id.batch).await?.spec.name;
        Err(BatchError::AmbiguousJobs { job_count, job_id, paid_in_batch })
    }

    /// Refuses a former name as the ledger would, before any other check or fee.
    async fn validate_current_name(
        &self,
        owner: AccountId,
        event: &BatchEvent,
    ) -> Result<(), BatchError> {
        if let BatchEvent::Named(name) = event
            && self.get_row::<EventBatchCounts>(&(owner, hash_name(name))).await?.value == Some(0)
        {
            return Err(BatchError::InvalidBatch(
                Refusal::FormerEventName(name.clone()).to_string(),
            ));
        }
        Ok(())
    }

    async fn convert_declaration(
        &self,
        owner: AccountId,
        declaration: &EventDeclaration,
    ) -> Result<BatchEvent, BatchError> {
        Ok(match declaration {
            EventDeclaration::Event(name) => BatchEvent::Named(name.clone()),
            EventDeclaration::RetryOf(id) => {
                BatchEvent::RetryOf(self.find_original(owner, id).await?)
            }
        })
    }

    /// A submission declares its event before its first job, so until then the event is unknown.
    async fn find_original(&self, owner: AccountId, id: &str) -> Result<BatchNumber, BatchError> {
        let batch = self.find_batch(owner, id).await?;
        let validate_state = || async {
            if self.fetch_batch(batch).await?.added_count > 0
                || self.get_row::<BatchEvents>(&batch).await?.value.is_some()
            {
                return Ok(());
            }
            Err(BatchError::InvalidBatch(format!(
                "--retry-of (Python: retry_of) names {id:?}, whose submission has saved neither a \
                 job nor an event; pass that submission's --event or --retry-of instead, if it had one"
            )))
        };
        self.validate_with_refresh(validate_state).await?;
        Ok(batch)
    }

    /// Returns what the ledger stores for `event`: a retry has the event of its original.
    pub(super) async fn resolve_event(&self, event: &BatchEvent) -> Result<BatchEvent, BatchError> {
        let BatchEvent::RetryOf(original) = event else { return Ok(event.clone()) };
        let row = self.get_row::<BatchEvents>(original).await?.value;
        Ok(row.map_or_else(|| event.clone(), |row| row.event))
    }
}
