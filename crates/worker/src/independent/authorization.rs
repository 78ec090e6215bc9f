//! Stops a watcher whose key can no longer claim or extend, because its reserves then protect nothing.

use std::convert::Infallible;

use gerdt_client::{Client, Signer};
use gerdt_types::{KeyRole, Refusal, tables::Authorizations};

use super::create_poll_interval;
use crate::{WorkerError, requests::skip_outage};

/// Returns only an error.
pub(super) async fn poll_authorization(
    client: Client,
    signer: Signer,
) -> Result<Infallible, WorkerError> {
    let mut polls = create_poll_interval(&client);
    loop {
        polls.tick().await;
        match client.validate_with_refresh(|| validate_authorization(&client, &signer)).await {
            Err(WorkerError::Client(error)) => _ = skip_outage::<()>(Err(error))?,
            result => result?,
        }
    }
}

async fn validate_authorization(client: &Client, signer: &Signer) -> Result<(), WorkerError> {
    let (account, signer) = (signer.get_account(), signer.get_public_key());
    let result = if account == signer {
        client.fetch_key_policy(account).await?.validate_roles(signer, &[KeyRole::Admin])
    } else {
        let row = client.get_row::<Authorizations>(&(account, signer)).await?.value;
        row.ok_or(Refusal::UnauthorizedWorker { account, signer })
    };
    result.map_err(WorkerError::Unauthorized)
}
