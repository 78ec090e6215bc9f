//! The owner's statement of whether a batch is a new event, a retry or a correction.

use super::{LogReader, RowSource, create_job_facts, log::Attempts, source::LiveSource};
use crate::{BatchError, BatchRequest, Client, Signer};
use gerdt_payments::{
    BatchHistory, EventBatches, JobFacts, PaymentError, list_lineage, validate_move,
    validate_repeated_ids, validate_unambiguous,
};
use gerdt_types::{
    AccountId, BatchEvent, BatchNumber, Height, LIVE_ROW_VERSION, LogChange, PaymentEntry,
    hash_jobs, hash_name, normalize_id,
    tables::{FormerEventNames, JobSpecs},
};
use rayon::prelude::*;
use std::collections::HashSet;

/// Stands for a batch that is not submitted yet, and is therefore newer than every other.
const NEW_BATCH: BatchNumber = BatchNumber::MAX;

type Reader<'a, 'b> = LogReader<'a, LiveSource<'b>>;

/// A [`BatchEvent`] with the ids that the owner knows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EventDeclaration {
    Event(String),
    RetryOf(String),
    Corrects(String),
}

impl EventDeclaration {
    /// Combines three options, of which at most one may be present.
    pub fn from_options(
        event: Option<String>,
        retry_of: Option<String>,
        corrects: Option<String>,
    ) -> Option<Self> {
        event.map(Self::Event).or(retry_of.map(Self::RetryOf)).or(corrects.map(Self::Corrects))
    }

    pub(crate) fn validate_name(&self) -> Result<(), String> {
        let Self::Event(name) = self else { return Ok(()) };
        gerdt_types::validate_name("event", name).map_err(|error| error.to_string())
    }
}

impl Client {
    /// Replaces the declaration of `batch`, which its retries and corrections follow, and returns a
    /// height that shows it. `distinct_ids` are batches that the owner states to be other events.
    /// Every error after the write, such as jobs that stay ambiguous, is [`BatchError::DeclarationSaved`].
    pub async fn declare_event(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        declaration: &EventDeclaration,
        distinct_ids: &[String],
    ) -> Result<Height, BatchError> {
        declaration.validate_name().map_err(BatchError::InvalidBatch)?;
        let owner = self.fetch_batch(batch).await?.owner;
        let event = self.convert_declaration(owner, declaration).await?;
        let mut distinct_batches = Vec::new();
        for batch_id in distinct_ids {
            distinct_batches.push(self.find_batch(owner, batch_id).await?);
        }
        let (source, mut attempts) = (&mut LiveSource(self), Attempts::default());
        loop {
            attempts.start_next()?;
            self.wait_for_pending_run(owner).await?;
            let mut reader = LogReader::open(source, self.get_chain_id(), owner).await?;
            let batches = reader.read_event(batch).await?;
            validate_move(&batches, batch, &event, &distinct_batches)?;
            // A batch that stays in its event keeps its keys, so its further ids are paid as before.
            let jobs = match event.get_original().is_some_and(|row| batches.contains_key(&row)) {
                true => Vec::new(),
                false => create_job_facts(&reader.read_jobs(batch).await?),
            };
            self.read_joined_event(&mut reader, &event, &jobs).await?;
            let (event, distinct_batches) = (event.clone(), distinct_batches.clone());
            let change = LogChange::Append(PaymentEntry::Declaration { event, distinct_batches });
            if self.submit_change(signer, batch, reader.sequence, change).await? {
                break;
            }
        }
        let result = async {
            let history = self.fetch_payment_history(owner, batch).await?;
            Ok(validate_unambiguous(&history.list_payments())?)
        };
        result.await.map_err(|cause| BatchError::DeclarationSaved(Box::new(cause)))?;
        Ok(self.get_height())
    }

    /// Returns the normalized id of each job that has an aggregate limit, in the event that `declaration` joins.
    pub async fn fetch_limited_job_ids(
        &self,
        owner: AccountId,
        declaration: &EventDeclaration,
    ) -> Result<HashSet<String>, BatchError> {
        let (source, mut ids) = (&mut LiveSource(self), HashSet::new());
        let event = self.convert_declaration(owner, declaration).await?;
        let mut reader = LogReader::open(source, self.get_chain_id(), owner).await?;
        let member = match event.get_original() {
            None => reader.read_declarers(&event).await?.1.first().map(|row| row.0),
            original => original,
        };
        let Some(member) = member else { return Ok(ids) };
        for number in reader.read_event(member).await?.into_keys() {
            let specs = reader.source.scan_rows::<JobSpecs>(&number).await?.value.into_iter();
            ids.extend(
                specs.filter(|row| row.1.policy.is_some()).map(|row| normalize_id(&row.1.name)),
            );
        }
        Ok(ids)
    }

    /// Declares the event of a batch that is being submitted, unless it has one.
    pub(crate) async fn declare_submitted_event(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        request: &BatchRequest,
    ) -> Result<(), BatchError> {
        let (owner, mut attempts) = (signer.get_account(), Attempts::default());
        while request.event.is_some() {
            attempts.start_next()?;
            let Some((sequence, event)) = self.plan_submitted_event(owner, batch, request).await?
            else {
                break;
            };
            self.wait_for_pending_run(owner).await?;
            let entry = PaymentEntry::Declaration { event, distinct_batches: Vec::new() };
            if self.submit_change(signer, batch, sequence, LogChange::Append(entry)).await? {
                break;
            }
        }
        Ok(())
    }

    /// Returns what `request` has yet to declare for its existing `batch`, and after which sequence
    /// number. It fails unless that is the batch's first or current declaration, if it has one.
    pub(crate) async fn plan_submitted_event(
        &self,
        owner: AccountId,
        batch: BatchNumber,
        request: &BatchRequest,
    ) -> Result<Option<(u64, BatchEvent)>, BatchError> {
        let Some(declaration) = &request.event else { return Ok(None) };
        let event = self.convert_declaration(owner, declaration).await?;
        let source = &mut LiveSource(self);
        let mut reader = LogReader::open(source, self.get_chain_id(), owner).await?;
        let BatchHistory { declaration, first_declaration, .. } =
            reader.read_entries(batch).await?;
        match declaration {
            // The command that has submitted a batch stays valid after the answer to a question.
            Some(saved) if saved == event || first_declaration.as_ref() == Some(&event) => {
                return Ok(None);
            }
            Some(_) => return Err(PaymentError::EventConflict(request.name.clone()).into()),
            None => validate_move(&reader.read_event(batch).await?, batch, &event, &[])?,
        }
        let jobs = event.get_original().map_or_else(Vec::new, |_| list_requested_jobs(request));
        self.read_joined_event(&mut reader, &event, &jobs).await?;
        Ok(Some((reader.sequence, event)))
    }

    /// Checks the declaration and the verifiers of `request` against its `batch`, which takes no submission.
    pub async fn validate_saved_options(
        &self,
        batch: BatchNumber,
        request: &BatchRequest,
    ) -> Result<(), BatchError> {
        let (saved, name) = (self.fetch_batch(batch).await?, request.name.clone());
        if HashSet::<_>::from_iter(&saved.spec.verifiers) != HashSet::from_iter(&request.verifiers)
        {
            return Err(BatchError::Conflict { name, field: "verifiers" });
        }
        match self.plan_submitted_event(saved.owner, batch, request).await? {
            Some(_) => Err(PaymentError::EventConflict(name).into()),
            None => Ok(()),
        }
    }

    /// Refuses a new batch that contradicts its declaration, or that needs one.
    pub(crate) async fn validate_submitted_event(
        &self,
        owner: AccountId,
        request: &BatchRequest,
    ) -> Result<(), BatchError> {
        let source = &mut LiveSource(self);
        // A named event is checked without its jobs.
        let is_named = matches!(request.event, Some(EventDeclaration::Event(_)));
        let jobs = if is_named { Vec::new() } else { list_requested_jobs(request) };
        let mut reader = LogReader::open(source, self.get_chain_id(), owner).await?;
        let (mut batches, mut batch) = (EventBatches::new(), BatchHistory::default());
        if let Some(declaration) = &request.event {
            let event = self.convert_declaration(owner, declaration).await?;
            batches = self.read_joined_event(&mut reader, &event, &jobs).await?;
            batch.declaration = Some(event);
        }
        batches.insert(NEW_BATCH, batch);
        if gerdt_payments::has_event_name(&batches) || reader.sequence == 0 {
            return Ok(());
        }
        let mut history = reader.read_batches(NEW_BATCH, batches, jobs).await?;
        reader.add_payers(&mut history).await?;
        Ok(history.validate_declared()?)
    }

    /// Checks that a batch of `jobs` can declare `event`. For a retry or correction, it returns the
    /// batches of the original's event.
    async fn read_joined_event(
        &self,
        reader: &mut Reader<'_, '_>,
        event: &BatchEvent,
        jobs: &[JobFacts],
    ) -> Result<EventBatches, BatchError> {
        let original = match *event {
            BatchEvent::Named(ref name) => {
                let (has_former_declarer, declarers) = reader.read_declarers(event).await?;
                if declarers.is_empty()
                    && (has_former_declarer
                        || self.is_migrated_former_name(reader.owner, name).await?)
                {
                    return Err(PaymentError::FormerEventName(name.clone()).into());
                }
                return Ok(EventBatches::new());
            }
            BatchEvent::RetryOf(original) => original,
            BatchEvent::Corrects(original) => {
                let validity = self.get_genesis().validate_minor_unit();
                validity
                    .map(|()| original)
                    .map_err(|error| BatchError::InvalidBatch(error.to_string()))?
            }
        };
        let batches = reader.read_event(original).await?;
        let (mut original_ids, mut is_complete) = (HashSet::new(), true);
        for number in Vec::from_iter(list_lineage(&batches, original)) {
            let specs = Vec::from_iter(
                reader.read_jobs(number).await?.into_iter().map(|(_, (spec, _))| spec),
            );
            is_complete &= hash_jobs(&specs) == self.fetch_batch(number).await?.spec.jobs_digest;
            original_ids.extend(specs.into_iter().map(|spec| spec.name));
        }
        // A submission declares its event before its first job, so until then the event is unknown.
        let BatchHistory { name, declaration, .. } = &batches[&original];
        if original_ids.is_empty() && declaration.is_none() {
            return Err(PaymentError::EmptyOriginal(name.clone()).into());
        }
        validate_repeated_ids(jobs, name, &original_ids, is_complete)?;
        Ok(batches)
    }

    /// Returns whether every batch of `owner` had left the event `name` before the migration.
    async fn is_migrated_former_name(
        &self,
        owner: AccountId,
        name: &str,
    ) -> Result<bool, BatchError> {
        Ok(self.get_genesis().protocol_version < LIVE_ROW_VERSION
            && self.get_row::<FormerEventNames>(&(owner, hash_name(name))).await?.value.is_some())
    }

    async fn convert_declaration(
        &self,
        owner: AccountId,
        declaration: &EventDeclaration,
    ) -> Result<BatchEvent, BatchError> {
        Ok(match declaration {
            EventDeclaration::Event(name) => BatchEvent::Named(name.clone()),
            EventDeclaration::RetryOf(id) => BatchEvent::RetryOf(self.find_batch(owner, id).await?),
            EventDeclaration::Corrects(id) => {
                BatchEvent::Corrects(self.find_batch(owner, id).await?)
            }
        })
    }
}

fn list_requested_jobs(request: &BatchRequest) -> Vec<JobFacts> {
    let jobs = request.jobs.par_iter().enumerate();
    jobs.map(|(index, spec)| JobFacts::new(index as u32, spec, None)).collect()
}
