//! Reads and writes of the payment log. The crate `gerdt-payments` has the rules.

mod cache;
mod content_payers;
mod decisions;
mod declarations;
mod history;
mod index;
mod limits;
mod log;
mod policies;
mod policy_payments;
mod source;
mod statement_jobs;

pub use cache::HistoryCache;
pub use decisions::DecisionSummary;
pub use declarations::EventDeclaration;
pub use history::{LogReader, create_job_facts};
pub use index::RunLocation;
pub use log::Attempts;
pub use policies::{StatementBuilder, read_policy_statement};
pub(crate) use source::join_jobs;
pub use source::{LiveSource, RowSource, SavedJob};

use crate::{BatchError, Client, ClientError, batch::validate_complete, query::WaitCondition};
use gerdt_payments::{EventHistory, JobFacts, Overpayment, Payment, RecordedRun};
use gerdt_types::{AccountId, BatchEvent, BatchNumber};

impl Client {
    /// Returns the payment of every job of a batch, in order. A partial batch is an error, unless
    /// it has a run, which release 0.4.0 could record.
    pub async fn fetch_payments(&self, number: BatchNumber) -> Result<Vec<Payment>, BatchError> {
        let batch = self.fetch_batch(number).await?;
        let history = self.fetch_payment_history(batch.owner, number).await?;
        if history.get_batch().runs.is_empty() {
            validate_complete(&batch)?;
        }
        Ok(history.list_payments())
    }

    /// Returns what the batch's event has overpaid under the keys of its jobs.
    pub async fn fetch_overpayments(
        &self,
        number: BatchNumber,
    ) -> Result<Vec<Overpayment>, ClientError> {
        let owner = self.fetch_batch(number).await?.owner;
        Ok(self.fetch_payment_history(owner, number).await?.list_overpayments())
    }

    /// Returns the rows from which the payments of the batch `number` of `owner` follow.
    pub async fn fetch_payment_history(
        &self,
        owner: AccountId,
        number: BatchNumber,
    ) -> Result<EventHistory, ClientError> {
        let client = self.with_payment_cache(owner, number);
        let source = &mut LiveSource(&client);
        let mut reader = LogReader::open(source, self.get_chain_id(), owner).await?;
        let jobs = create_job_facts(&reader.read_jobs(number).await?);
        reader.read_history(number, jobs).await
    }

    /// Like [`Client::fetch_payment_history`], for a caller that has read the batch's `jobs`.
    /// It reuses the lookups of `previous`, an earlier history of those jobs.
    pub async fn fetch_history_of_jobs(
        &self,
        owner: AccountId,
        number: BatchNumber,
        jobs: Vec<JobFacts>,
        previous: Option<EventHistory>,
    ) -> Result<EventHistory, ClientError> {
        let source = &mut LiveSource(self);
        let mut reader = LogReader::open(source, self.get_chain_id(), owner).await?;
        reader.update_history(number, jobs, previous).await
    }

    /// See [`LogReader::add_current_limits`].
    pub async fn add_current_limits(
        &self,
        owner: AccountId,
        history: &mut EventHistory,
    ) -> Result<(), ClientError> {
        let source = &mut LiveSource(self);
        LogReader::open(source, self.get_chain_id(), owner).await?.add_current_limits(history).await
    }

    /// Returns the run named `run_id` without its payments, if it is complete.
    pub async fn fetch_payment_run(
        &self,
        owner: AccountId,
        number: BatchNumber,
        run_id: &str,
    ) -> Result<Option<RecordedRun>, ClientError> {
        let source = &mut LiveSource(self);
        let mut reader = LogReader::open(source, self.get_chain_id(), owner).await?;
        Ok(reader.read_entries(number).await?.find_run(run_id).cloned())
    }

    /// Returns the first attempt of which batch `number` is a declared retry, or else `number`.
    pub async fn find_first_attempt(
        &self,
        mut number: BatchNumber,
    ) -> Result<BatchNumber, ClientError> {
        let (owner, source) = (self.fetch_batch(number).await?.owner, &mut LiveSource(self));
        let mut reader = LogReader::open(source, self.get_chain_id(), owner).await?;
        while let Some(BatchEvent::RetryOf(original)) =
            reader.read_entries(number).await?.declaration
            && original < number
        {
            number = original;
        }
        Ok(number)
    }

    /// Returns the Unix time of the latest certified header, which no single clock decides.
    pub async fn fetch_timestamp_s(&self) -> Result<u64, ClientError> {
        Ok(self.read_state_page(&[], WaitCondition::None, 0).await?.timestamp_ms / 1000)
    }
}
