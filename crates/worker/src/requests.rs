//! The daemon's requests to validators, and which of their failures stop the worker.

use std::{sync::Arc, time::Duration};

use gerdt_client::{
    Client, ClientError, Delivery, Signer, UnknownCause, WriteError, WriteOutcome,
    is_obsolete_refusal,
};
use gerdt_types::{
    AccountId, Action, Height, JobId, JobSpec, PublicKey, Refusal, Registration, Transaction,
    tables::{JobSpecs, WorkerStates},
};

use crate::{Capacity, WorkerError, cpu_time::Corrections};

/// The pause after a failed attempt.
pub const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Logs a network outage and returns `None` for it. Any other error is local and fatal.
pub fn skip_outage<T>(result: Result<T, ClientError>) -> Result<Option<T>, ClientError> {
    match result {
        Err(error @ (ClientError::Unavailable { .. } | ClientError::NoQuorum { .. })) => {
            tracing::warn!(%error, "cannot read the ledger; retrying");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Fails if the outage that `client` has met is the validators' refusal of the revoked key `signer`.
pub async fn validate_credential(
    client: &Client,
    account: AccountId,
    signer: PublicKey,
) -> Result<(), WorkerError> {
    match client.is_credential_revoked().await {
        true => Err(WorkerError::Unauthorized(Refusal::UnauthorizedWorker { account, signer })),
        false => Ok(()),
    }
}

/// Submits `action` as one transaction, through any outage. An abandoned registration would stay
/// valid, and could take effect after the worker has exited.
async fn submit_through_outages(
    client: &Client,
    signer: &Signer,
    action: Action,
) -> Result<WriteOutcome, ClientError> {
    let transactions = [client.sign_action(signer, action)];
    loop {
        match client.submit_transactions(&transactions).await.remove(0) {
            Err(WriteError::Unknown(UnknownCause::Read(error))) => skip_outage::<()>(Err(error))?,
            outcome => return Ok(outcome),
        };
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Returns the height of the registration, or `None` if it has to be tried again.
pub(crate) async fn register_worker(
    client: &Client,
    signer: &Signer,
    Capacity { role, slot_count, core_count, owners }: Capacity,
    machine_version: u32,
    corrections_ms: Corrections,
) -> Result<Option<Height>, WorkerError> {
    let registration =
        Registration { role, slot_count, core_count, machine_version, owners, corrections_ms };
    match submit_through_outages(client, signer, Action::RegisterWorker(registration)).await? {
        Ok(height) => {
            tracing::info!(height, slot_count, machine_version, "registered");
            Ok(Some(height))
        }
        Err(error) => match error.get_confirmed_refusal() {
            Some(
                refusal @ (Refusal::WrongMachineVersion { .. }
                | Refusal::OutOfRange { .. }
                | Refusal::KeyBarred(_)),
            ) => Err(WorkerError::RegistrationRefused(refusal.clone())),
            _ => {
                tracing::warn!(%error, "cannot register; retrying");
                tokio::time::sleep(RETRY_DELAY).await;
                Ok(None)
            }
        },
    }
}

/// Warns if the ledger has excluded the key of `signer` (L5).
pub(crate) async fn log_exclusion(client: &Client, signer: &Signer) {
    let row = client.get_row::<WorkerStates>(&signer.key.get_public_key()).await;
    if row.is_ok_and(|row| row.value.is_some_and(|state| state.is_excluded)) {
        tracing::warn!(
            "a claim of this key was proven wrong, so it gets no lease for a time that each false \
             claim doubles; check this machine, then use a new key"
        );
    }
}

/// Returns the specs of `jobs` that could be read.
pub(crate) async fn fetch_specs(
    client: &Client,
    jobs: Vec<JobId>,
) -> Result<Vec<(JobId, Arc<JobSpec>)>, ClientError> {
    let reply = skip_outage(client.get_rows::<JobSpecs>(&jobs).await)?;
    let rows = jobs.iter().zip(reply.map(|reply| reply.value).unwrap_or_default());
    let specs = Vec::from_iter(rows.filter_map(|(&job, spec)| Some((job, Arc::new(spec?)))));
    if specs.len() < jobs.len() {
        tokio::time::sleep(RETRY_DELAY).await;
    }
    Ok(specs)
}

/// The transaction has no expiry, so each repetition is identical.
pub(crate) fn sign_idempotent_action(
    client: &Client,
    signer: &Signer,
    action: Action,
) -> Transaction {
    Transaction::sign(&client.get_chain_id(), &signer.key, signer.principal, None, action)
}

/// Signs and sends idempotent `actions`. A refusal is unproven, so it is only logged.
pub(crate) async fn send_actions(
    client: &Client,
    signer: &Signer,
    actions: Vec<Action>,
    attempt: u32,
) {
    let sign_action = |action| sign_idempotent_action(client, signer, action);
    let transactions = Vec::from_iter(actions.into_iter().map(sign_action));
    log_refusals(&transactions, &client.send_transactions(&transactions, attempt).await, attempt);
}

fn log_refusals(transactions: &[Transaction], deliveries: &[Delivery], attempt: u32) {
    for (transaction, delivery) in transactions.iter().zip(deliveries) {
        let (0, Some(refusal)) = (delivery.pending_count, delivery.refusals.first()) else {
            continue;
        };
        let job = transaction.body.action.get_job().map(tracing::field::display);
        if attempt == 0 || is_obsolete_refusal(refusal) {
            tracing::debug!(job, attempt, %refusal, "transaction refused");
        } else {
            tracing::warn!(job, attempt, %refusal, "transaction refused");
        }
    }
}
