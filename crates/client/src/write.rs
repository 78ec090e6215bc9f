//! Writes whose outcome is decided only by proofs.

use crate::{Client, ClientError, Delivery, ExternalSigner, decode_rows, poller::BlockPoller};
use crate::{program::MAX_PENDING_CHUNK_COUNT, send::Redundancy};
use futures::{StreamExt, stream};
use gerdt_types::{
    AccountId, Action, Claim, Expiry, Height, KeyRange, PublicKey, Refusal, Row, SecretKey,
    TraceReference, Transaction, TransactionBody,
    api::MAX_RESEND_INTERVAL_MS,
    get_encoded_length,
    limits::{RECEIPT_RETENTION_BLOCKS, UNINDEXED_CLAIM_COUNT},
    tables::{AccountClaims, Claims, Receipts, Table},
};
use std::{mem::discriminant, sync::OnceLock};

/// Bounds how late an abandoned transaction can take effect.
const TRANSACTION_LIFETIME_BLOCKS: u64 = 600;
/// Blocks before the first resend. Inclusion is normally provable after half as many.
const RESEND_INTERVAL_BLOCKS: u64 = 5;
const BULK_RESEND_INTERVAL_BLOCKS: u64 = 12;
const MIN_BULK_BYTES: usize = 48 << 10;
/// This many calls at a time, of up to [`MAX_REDUNDANT_BYTES`], start with three validators, so that
/// a censoring one costs no resend. Further ones do so only with bulk data on a fast link.
pub(crate) const MAX_REDUNDANT_WRITE_COUNT: usize = 4;
const MAX_REDUNDANT_BYTES: usize = 128 << 10;
/// Blocks within which a state that one validator has executed is normally certified.
const CERTIFICATION_BLOCKS: u64 = 8;

/// A key, and the account that it acts for.
#[derive(Clone, Debug)]
pub struct Signer {
    /// With `external`, it signs only credentials.
    pub key: SecretKey,
    /// Absent when the key acts for itself.
    pub principal: Option<AccountId>,
    pub external: Option<ExternalSigner>,
}

/// The height of the final block that saved a transaction, or why there is none.
pub type WriteOutcome = Result<Height, WriteError>;

/// A transaction is not known to be saved. Submitting the same transaction again is always safe.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    /// Proven: it had no effect and never will.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// Proven: no block up to its expiry height contains it.
    #[error("refused: the transaction expired at height {0} before any block included it")]
    Expired(Height),
    /// It was not sent.
    #[error(transparent)]
    Unsigned(ClientError),
    /// It may have taken effect, or still may.
    #[error("{0} (the outcome is not proven; a retry is safe)")]
    Unknown(UnknownCause),
}

/// Why the client stopped waiting for a proof.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnknownCause {
    /// More than f mempools give this refusal for now. A validator that holds it may still include it.
    #[error("validators do not admit the transaction: {0}")]
    NotAdmitted(Refusal),
    /// Too few validators are configured, or their refusals differ, so this one may be false.
    #[error("a validator does not admit the transaction: {0}")]
    UnconfirmedRefusal(Refusal),
    #[error("the state holds no record of the transaction")]
    NoRecord,
    #[error(transparent)]
    Read(ClientError),
}

impl From<SecretKey> for Signer {
    fn from(key: SecretKey) -> Self {
        Self { key, principal: None, external: None }
    }
}

impl From<ClientError> for WriteError {
    fn from(error: ClientError) -> Self {
        Self::Unknown(UnknownCause::Read(error))
    }
}

impl WriteError {
    /// Returns the reported reason, which may be false. It can only guide a retry or a verified read.
    pub fn get_refusal(&self) -> Option<&Refusal> {
        match self {
            Self::Unknown(UnknownCause::UnconfirmedRefusal(refusal)) => Some(refusal),
            _ => self.get_confirmed_refusal(),
        }
    }

    /// Returns the ledger's reason, if it is proven or identical from f+1 validators.
    pub fn get_confirmed_refusal(&self) -> Option<&Refusal> {
        match self {
            Self::Refused(refusal) | Self::Unknown(UnknownCause::NotAdmitted(refusal)) => {
                Some(refusal)
            }
            _ => None,
        }
    }
}

impl Signer {
    /// Returns the account that this signer's transactions act for.
    pub fn get_account(&self) -> AccountId {
        self.principal.unwrap_or_else(|| self.get_public_key())
    }

    /// Returns the key that signs transactions.
    pub fn get_public_key(&self) -> PublicKey {
        self.external.as_ref().map_or_else(|| self.key.get_public_key(), |row| row.public_key)
    }
}

impl Client {
    /// Signs `action` with `signer.key` and an expiry relative to [`Client::get_height`], so that it
    /// gets a receipt.
    pub fn sign_action(&self, signer: &Signer, action: Action) -> Transaction {
        let expiry = Some(self.create_expiry());
        Transaction::sign(&self.get_chain_id(), &signer.key, signer.principal, expiry, action)
    }

    fn create_expiry(&self) -> Expiry {
        Expiry { height: self.get_height() + TRANSACTION_LIFETIME_BLOCKS, salt: rand::random() }
    }

    /// Signs and submits `actions`. Each transaction of an external signer is sent once it is signed,
    /// because it could expire before the last one is. After a failure, that signer is not run again.
    pub(crate) async fn sign_and_submit(
        &self,
        signer: &Signer,
        actions: Vec<Action>,
    ) -> Vec<WriteOutcome> {
        let Some(external) = &signer.external else {
            let transactions = actions.into_iter().map(|action| self.sign_action(signer, action));
            return self.submit_transactions(&Vec::from_iter(transactions)).await;
        };
        let failure = &OnceLock::<ClientError>::new();
        let writes = actions.into_iter().map(|action| async move {
            let sign_action = || async {
                let session = external.open_session().await;
                failure.get().cloned().map_or(Ok(()), Err)?;
                // Other transactions may have held the signer for long. An outage must not hold it.
                self.without_outage_policy().fetch_height().await?;
                let (principal, expiry) = (signer.principal, Some(self.create_expiry()));
                let action = action.clone();
                let body =
                    TransactionBody { signer: external.public_key, principal, expiry, action };
                let signature = session.sign_digest(&body.compute_id(&self.get_chain_id())).await?;
                Ok(Transaction { body, signature })
            };
            match self.retry_during_outage(sign_action).await {
                Ok(transaction) => self.submit_transactions(&[transaction]).await.remove(0),
                Err(error) => Err(WriteError::Unsigned(failure.get_or_init(|| error).clone())),
            }
        });
        stream::iter(Vec::from_iter(writes)).buffered(MAX_PENDING_CHUNK_COUNT).collect().await
    }

    /// Signs and submits one action. See [`Client::submit_actions`].
    pub async fn submit_action(&self, signer: &Signer, action: Action) -> WriteOutcome {
        self.submit_actions(signer, vec![action]).await.remove(0)
    }

    /// Saves a transaction that changes only the account's balance. Later reads then show every write
    /// that was final before this call, so a stale state cannot make the caller skip a write.
    pub async fn submit_barrier(&self, signer: &Signer) -> WriteOutcome {
        self.submit_action(signer, Action::Barrier).await
    }

    /// Signs and submits actions, which the ledger may apply in any order.
    ///
    /// Each call creates new transactions. To retry an action that must not happen twice, such as
    /// a transfer, keep the result of [`Client::sign_action`] and submit that again.
    pub async fn submit_actions(&self, signer: &Signer, actions: Vec<Action>) -> Vec<WriteOutcome> {
        if let Err(error) = self.fetch_height().await {
            return vec![Err(error.into()); actions.len()];
        }
        self.sign_and_submit(signer, actions).await
    }

    /// Sends `transactions` to more and more validators until each outcome is proven (T3).
    ///
    /// The proof is a receipt, or for a claim without an expiry its row. Other transactions
    /// without an expiry leave no record: use [`Client::send_transactions`] for those.
    pub async fn submit_transactions(&self, transactions: &[Transaction]) -> Vec<WriteOutcome> {
        let mut outcomes = vec![None; transactions.len()];
        let cause = match self.resolve_outcomes(transactions, &mut outcomes).await {
            Ok(()) => UnknownCause::NoRecord,
            Err(error) => UnknownCause::Read(error),
        };
        let unknown = Err(WriteError::Unknown(cause));
        let outcomes =
            outcomes.into_iter().map(|outcome| outcome.unwrap_or_else(|| unknown.clone()));
        let outcomes = Vec::from_iter(outcomes);
        // Only the caller knows whether it may sign the action again.
        for error in outcomes.iter().filter_map(|outcome| outcome.as_ref().err()) {
            self.record_outage(error);
        }
        outcomes
    }

    async fn resolve_outcomes(
        &self,
        transactions: &[Transaction],
        outcomes: &mut [Option<WriteOutcome>],
    ) -> Result<(), ClientError> {
        let is_small = get_encoded_length(&transactions) <= MAX_REDUNDANT_BYTES;
        let permit = self.shared.redundant_write_permits.try_acquire().ok().filter(|_| is_small);
        let redundancy = match permit {
            Some(_) => Redundancy::Always,
            None if is_small => Redundancy::OnFastLink,
            None => Redundancy::Never,
        };
        // Claims and moves have their own targets.
        let mut only_target = (permit.is_none()
            && transactions.iter().all(|transaction| !transaction.body.action.concerns_jobs()))
        .then(|| self.get_primary_url());
        let deliveries = self.send_to_validators(transactions, 0, redundancy).await;
        let mut pending: Vec<PendingWrite> =
            (transactions.iter().zip(&mut *outcomes).zip(deliveries))
                .filter_map(|((transaction, outcome), delivery)| {
                    let record_ranges = self.list_record_ranges(transaction)?;
                    Some(PendingWrite {
                        transaction,
                        record_ranges,
                        delivery,
                        duplicate_height: None,
                        outcome,
                    })
                })
                .collect();
        let mut poller = BlockPoller::new(self);
        let start_height = self.remove_decided(&mut pending, &mut poller, 0).await?;
        let (mut height, mut sent_height, mut attempt) = (start_height, start_height, 0);
        while !pending.is_empty() && height <= start_height + RECEIPT_RETENTION_BLOCKS {
            if height >= sent_height + self.get_resend_interval(&pending, attempt) {
                (sent_height, attempt) = (height, attempt + 1);
                if let Some(url) = only_target.take() {
                    self.shared.transport.record_first_attempt(&url, false);
                }
                let copies: Vec<_> =
                    pending.iter().map(|write| write.transaction.clone()).collect();
                let deliveries = self.send_transactions(&copies, attempt).await;
                for (write, delivery) in pending.iter_mut().zip(deliveries) {
                    write.delivery = delivery;
                }
            }
            let resend_height = sent_height + self.get_resend_interval(&pending, attempt);
            let wait_blocks = resend_height.saturating_sub(height).max(1) as u32;
            height = self.remove_decided(&mut pending, &mut poller, wait_blocks).await?;
        }
        drop(pending);
        if let Some(url) = only_target
            && outcomes.iter().all(|outcome| matches!(outcome, Some(Ok(_))))
        {
            self.shared.transport.record_first_attempt(&url, true);
        }
        Ok(())
    }

    /// Backs off with each attempt, and waits longer for bulk data, which queues for block space
    /// and is costly to repeat. Claims and moves keep the pace that T3 relies on.
    fn get_resend_interval(&self, pending: &[PendingWrite], attempt: u32) -> u64 {
        if pending.iter().all(PendingWrite::needs_more_answers) {
            return 0;
        }
        let byte_count: usize =
            pending.iter().map(|write| get_encoded_length(write.transaction)).sum();
        let base_blocks = if byte_count < MIN_BULK_BYTES {
            RESEND_INTERVAL_BLOCKS
        } else {
            BULK_RESEND_INTERVAL_BLOCKS
        };
        let interval_blocks = base_blocks * (u64::from(attempt) + 1);
        if pending.iter().all(|write| write.transaction.body.action.get_job().is_none()) {
            return interval_blocks;
        }
        let block_interval_ms = self.get_genesis().parameters.block_interval_ms.max(1);
        interval_blocks.min(MAX_RESEND_INTERVAL_MS / block_interval_ms)
    }

    /// Waits up to `wait_blocks` for a record, stores the decided outcomes, and returns the height.
    async fn remove_decided(
        &self,
        pending: &mut Vec<PendingWrite<'_>>,
        poller: &mut BlockPoller<'_>,
        wait_blocks: u32,
    ) -> Result<Height, ClientError> {
        let ranges: Vec<_> = pending.iter().flat_map(|write| write.record_ranges.clone()).collect();
        let records =
            poller.read_next_state(&ranges, self.get_block_interval() * wait_blocks).await?;
        let min_count = self.get_validators().get_max_faulty_count() + 1;
        let url_count = self.shared.transport.get_urls().len();
        let mut range_rows = records.value.into_iter();
        let write_rows = Vec::from_iter(
            pending
                .iter()
                .map(|write| Vec::from_iter(range_rows.by_ref().take(write.record_ranges.len()))),
        );
        let claims = self.fetch_claims(pending, &write_rows).await?;
        for ((write, rows), claim) in pending.iter_mut().zip(&write_rows).zip(claims) {
            let outcome = match write.transaction.body.expiry {
                Some(expiry) => self.decide_by_receipt(expiry, records.height, &rows[0])?,
                None => claim.and_then(|claim| decide_by_claim(write.transaction, &claim)),
            };
            *write.outcome = outcome
                .or_else(|| write.decide_by_admissions(min_count, url_count, records.height));
        }
        pending.retain(|write| write.outcome.is_none());
        Ok(records.height)
    }

    /// Returns the ranges in which the ledger records `transaction`. A claim without an expiry is
    /// among its job's first claims, or else its account has an index row.
    fn list_record_ranges(&self, Transaction { body, .. }: &Transaction) -> Option<Vec<KeyRange>> {
        match (body.expiry, &body.action) {
            (Some(expiry), _) => {
                let id = body.compute_id(&self.get_chain_id());
                Some(vec![KeyRange::from_key(Receipts::encode_key(&(expiry.height, id)))])
            }
            (None, &Action::Claim { job, .. }) => {
                let end = Some(Claims::encode_key(&(job, UNINDEXED_CLAIM_COUNT)));
                let index_key = AccountClaims::encode_key(&(job, body.get_account()));
                Some(vec![
                    KeyRange { end, ..Claims::get_prefix_range(&job) },
                    KeyRange::from_key(index_key),
                ])
            }
            (None, _) => None,
        }
    }

    fn decide_by_receipt(
        &self,
        expiry: Expiry,
        read_height: Height,
        rows: &[Row],
    ) -> Result<Option<WriteOutcome>, ClientError> {
        Ok(match decode_rows::<Receipts>(rows)?.pop() {
            Some((_, receipt)) => {
                Some(receipt.refusal.map(WriteError::Refused).map_or(Ok(receipt.height), Err))
            }
            None if read_height < expiry.height => None,
            // The row was read between `read_height` and the client's height.
            None if self.get_height() - expiry.height < RECEIPT_RETENTION_BLOCKS => {
                Some(Err(WriteError::Expired(expiry.height)))
            }
            None => Some(Err(WriteError::Unknown(UnknownCause::NoRecord))),
        })
    }

    /// Returns the claim that each write's `records` hold or name. The named ones are read together,
    /// because a request for each would take minutes for thousands of claims.
    async fn fetch_claims(
        &self,
        pending: &[PendingWrite<'_>],
        records: &[Vec<Vec<Row>>],
    ) -> Result<Vec<Option<Claim>>, ClientError> {
        let (mut claims, mut indexes, mut keys) =
            (vec![None; pending.len()], Vec::new(), Vec::new());

        for (index, (write, rows)) in pending.iter().zip(records).enumerate() {
            let [claim_rows, index_rows] = &rows[..] else { continue };
            let mut first_claims = decode_rows::<Claims>(claim_rows)?.into_iter().map(|row| row.1);
            claims[index] = first_claims.rfind(|claim| write.is_decided_by(claim));
            if claims[index].is_none()
                && let Some(((job, _), claim_index)) =
                    decode_rows::<AccountClaims>(index_rows)?.pop()
            {
                indexes.push(index);
                keys.push((job, claim_index));
            }
        }
        if !keys.is_empty() {
            for (index, claim) in
                indexes.into_iter().zip(self.get_rows::<Claims>(&keys).await?.value)
            {
                claims[index] = claim.filter(|claim| pending[index].is_decided_by(claim));
            }
        }
        Ok(claims)
    }
}

/// An account has one claim per job (C4), so a claim on another trace excludes `transaction`.
fn decide_by_claim(transaction: &Transaction, claim: &Claim) -> Option<WriteOutcome> {
    let Action::Claim { trace, .. } = &transaction.body.action else { return None };
    let trace_digest = match trace {
        TraceReference::Full(trace) => trace.compute_digest(),
        TraceReference::Digest(digest) => *digest,
    };
    Some(match claim.trace_digest == trace_digest {
        true => Ok(claim.height),
        false => Err(WriteError::Refused(Refusal::Duplicate)),
    })
}

struct PendingWrite<'a> {
    transaction: &'a Transaction,
    record_ranges: Vec<KeyRange>,
    /// The answers to the latest send.
    delivery: Delivery,
    /// The height since which enough validators have given a refusal that awaits certification.
    duplicate_height: Option<Height>,
    outcome: &'a mut Option<WriteOutcome>,
}

impl PendingWrite<'_> {
    /// Another key of a verifier may claim again after `claim` is void or eliminated (W1).
    fn is_decided_by(&self, claim: &Claim) -> bool {
        let body = &self.transaction.body;
        claim.account == body.get_account()
            && (claim.eliminated_by.is_none() || claim.worker == body.signer)
    }

    /// Returns whether too few validators have been asked to know if a refusal is honest.
    fn needs_more_answers(&self) -> bool {
        let Delivery { pending_count, refusals } = &self.delivery;
        *pending_count == 0 && !refusals.is_empty() && self.duplicate_height.is_none()
    }

    /// Stops waiting once `min_count` validators, or all `url_count`, give the same kind of refusal.
    /// Honest ones at different heights can differ in its fields.
    fn decide_by_admissions(
        &mut self,
        min_count: usize,
        url_count: usize,
        height: Height,
    ) -> Option<WriteOutcome> {
        let refusals = &self.delivery.refusals;
        let count_copies =
            |refusal: &&Refusal| refusals.iter().filter(|other| other == refusal).count();
        let candidates = refusals.iter().filter(|candidate| {
            let kinds = refusals.iter().map(discriminant);
            kinds.filter(|kind| *kind == discriminant(*candidate)).count()
                >= min_count.min(url_count)
        });
        let refusal = candidates.max_by_key(count_copies)?;
        // Mempools judge on a later state than the certified one, from which the caller explains a refusal.
        let awaits_certification = match refusal {
            // Either another transaction did the same, or this one's receipt is not certified yet.
            Refusal::Duplicate | Refusal::AlreadyRefused { .. } => true,
            // It follows another sequence number, so it has lost a race, or met a validator that is behind.
            Refusal::Payment(_) => true,
            // A submission has ended before its cancellation.
            Refusal::BatchComplete(_) => true,
            // The number of validators has changed.
            Refusal::OutOfRange { field, .. } => field == "shard_count",
            _ => false,
        };
        if awaits_certification
            && height < *self.duplicate_height.get_or_insert(height) + CERTIFICATION_BLOCKS
        {
            return None;
        }
        Some(Err(WriteError::Unknown(match count_copies(&refusal) >= min_count {
            true => UnknownCause::NotAdmitted(refusal.clone()),
            false => UnknownCause::UnconfirmedRefusal(refusal.clone()),
        })))
    }
}
