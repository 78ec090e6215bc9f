//! Writes to an owner's payment log. Each names the sequence number that it was derived from.

use crate::external_signer::SIGNING_TIMEOUT;
use crate::{
    BatchError, Client, ClientError, Signer, WriteError, decode_rows, poller::BlockPoller,
};
use gerdt_payments::PaymentError;
use gerdt_types::{
    AccountId, Action, BatchNumber, KeyRefusal, LogChange, PaymentAction, PaymentEntry, PaymentLog,
    PaymentRefusal, PaymentRun, PaymentSequence, Refusal, RunChunk,
    tables::{PaymentLogs, Table},
};

/// Each failed attempt means that another command of the owner has changed the log.
const MAX_ATTEMPT_COUNT: usize = 100;
/// A pending run without a new chunk for this long has probably lost its exporter.
const ABANDONMENT_BLOCKS: u64 = 40;

/// Counts the attempts to derive a change from the log and save it.
#[derive(Default)]
pub struct Attempts(usize);

impl Attempts {
    pub fn start_next(&mut self) -> Result<(), BatchError> {
        self.0 += 1;
        if self.0 > MAX_ATTEMPT_COUNT {
            return Err(PaymentError::Contention(MAX_ATTEMPT_COUNT).into());
        }
        Ok(())
    }
}

impl Client {
    /// Returns the sequence number of `owner`, which every change of its payments raises.
    pub async fn fetch_payment_sequence(
        &self,
        owner: AccountId,
    ) -> Result<PaymentSequence, ClientError> {
        Ok(self.get_row::<PaymentLogs>(&owner).await?.value.unwrap_or_default().sequence)
    }

    /// Waits while the chunks of a run of `owner` arrive. Any other change would discard that run,
    /// so two exporters could otherwise interrupt each other for ever.
    pub async fn wait_for_pending_run(&self, owner: AccountId) -> Result<(), ClientError> {
        self.wait_while_chunks_arrive(owner, |_| ABANDONMENT_BLOCKS).await
    }

    /// Like [`Client::wait_for_pending_run`], for an exporter that has just sent a change. A pending run
    /// other than its own, which would complete as `own_sequence`, has a live exporter, whose signer may be slow.
    pub async fn wait_for_concurrent_run(
        &self,
        owner: AccountId,
        own_sequence: Option<PaymentSequence>,
    ) -> Result<(), ClientError> {
        let signing_blocks = SIGNING_TIMEOUT.div_duration_f64(self.get_block_interval()) as u64;
        let get_max_idle_blocks = |log: &PaymentLog| match own_sequence == Some(log.sequence + 1) {
            true => ABANDONMENT_BLOCKS,
            false => ABANDONMENT_BLOCKS + signing_blocks,
        };
        self.wait_while_chunks_arrive(owner, get_max_idle_blocks).await
    }

    async fn wait_while_chunks_arrive(
        &self,
        owner: AccountId,
        get_max_idle_blocks: impl Fn(&PaymentLog) -> u64,
    ) -> Result<(), ClientError> {
        let (ranges, mut poller) =
            ([PaymentLogs::get_prefix_range(&owner)], BlockPoller::new(self));
        let (mut last_log, mut change_height) = (PaymentLog::default(), 0);
        loop {
            let max_wait = self.get_block_interval() * ABANDONMENT_BLOCKS as u32 / 4;
            let reply = poller.read_next_state(&ranges, max_wait).await?;
            let log = decode_rows::<PaymentLogs>(&reply.value[0])?
                .pop()
                .map(|row| row.1)
                .unwrap_or_default();
            if log != last_log {
                (last_log, change_height) = (log, reply.height);
            }
            if last_log.pending_run.is_none()
                || reply.height >= change_height + get_max_idle_blocks(&last_log)
            {
                return Ok(());
            }
        }
    }

    /// Returns whether `change` is saved. Otherwise the log or the batch has changed since
    /// `previous_sequence` was read, and the caller derives the change again.
    pub async fn submit_change(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        previous_sequence: PaymentSequence,
        change: LogChange,
    ) -> Result<bool, BatchError> {
        let action = Action::from(PaymentAction { batch, previous_sequence, change });
        let outcome = self.submit_action(signer, action).await;
        // The ledger checks roles before the sequence, and the role that a change needs depends on the log.
        if let Err(error) = &outcome
            && let Some(Refusal::Key(KeyRefusal::MissingRole { .. })) = error.get_refusal()
            && self.submit_barrier(signer).await.is_ok()
            && self.fetch_payment_sequence(signer.get_account()).await? != previous_sequence
        {
            return Ok(false);
        }
        classify_outcome(outcome.map(drop))
    }

    /// Saves `entries` of a bank's replies, in any order.
    pub async fn submit_replies(
        &self,
        signer: &Signer,
        previous_sequence: PaymentSequence,
        entries: Vec<(BatchNumber, PaymentEntry)>,
    ) -> Result<(), BatchError> {
        let actions = entries.into_iter().map(|(batch, entry)| {
            Action::from(PaymentAction {
                batch,
                previous_sequence,
                change: LogChange::Append(entry),
            })
        });
        Ok(self.submit_chunks(signer, actions.collect(), drop).await?)
    }

    /// Sends a run with its `chunks`, and returns whether it has started. It is complete only if a
    /// later read finds it.
    pub async fn submit_run(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        previous_sequence: PaymentSequence,
        run: PaymentRun,
        chunks: Vec<RunChunk>,
    ) -> Result<bool, BatchError> {
        let mut chunks = chunks.into_iter();
        let change = LogChange::StartRun { run, first_chunk: chunks.next().unwrap_or_default() };
        if !self.submit_change(signer, batch, previous_sequence, change).await? {
            return Ok(false);
        }
        let actions = (1..).zip(chunks).map(|(chunk_index, chunk)| {
            let change = LogChange::AddChunk { chunk_index, chunk };
            Action::from(PaymentAction { batch, previous_sequence: previous_sequence + 1, change })
        });
        classify_outcome(self.submit_chunks(signer, actions.collect(), drop).await)?;
        Ok(true)
    }
}

fn classify_outcome(outcome: Result<(), WriteError>) -> Result<bool, BatchError> {
    use PaymentRefusal::{BatchAborted, WrongSequence};
    let Err(error) = outcome else { return Ok(true) };
    match error.get_refusal() {
        Some(Refusal::Payment(WrongSequence { .. } | BatchAborted(_))) => Ok(false),
        _ => Err(error.into()),
    }
}
