//! Stops a watcher whose key can no longer claim or extend, because its reserves then protect nothing.

use std::convert::Infallible;

use gerdt_client::{Client, Signer, decode_rows};
use gerdt_types::tables::{Authorizations, Enrolments, Table, VerifierBonds};
use gerdt_types::{KeyRefusal, KeyRole, Refusal};

use super::create_poll_interval;
use crate::WorkerError;
use crate::requests::{skip_outage, validate_credential};

/// Returns only an error.
pub(super) async fn poll_authorization(
    client: Client,
    signer: Signer,
) -> Result<Infallible, WorkerError> {
    let mut polls = create_poll_interval(&client);
    loop {
        polls.tick().await;
        match client.validate_with_refresh(|| validate_authorization(&client, &signer)).await {
            Err(WorkerError::Client(error)) => {
                skip_outage::<()>(Err(error))?;
                validate_credential(&client, signer.get_account(), signer.get_public_key()).await?;
            }
            result => result?,
        }
    }
}

async fn validate_authorization(client: &Client, signer: &Signer) -> Result<(), WorkerError> {
    let (account, signer) = (signer.get_account(), signer.get_public_key());
    let key = (account, signer);
    let ranges = vec![
        VerifierBonds::get_prefix_range(&key),
        Enrolments::get_prefix_range(&key),
        Authorizations::get_prefix_range(&key),
    ];
    let rows = client.read_live_ranges(ranges).await?.value;
    let bond = decode_rows::<VerifierBonds>(&rows[0])?.pop();
    let result = if let Some(conviction) = bond.and_then(|(_, bond)| bond.conviction) {
        Err(Refusal::KeyBarred(conviction.job))
    } else if !rows[1].is_empty() {
        Err(KeyRefusal::EnrolledWatcher.into())
    } else if account == signer {
        client.fetch_key_policy(account).await?.validate_roles(signer, &[KeyRole::Admin])
    } else {
        rows[2].first().map(drop).ok_or(Refusal::UnauthorizedWorker { account, signer })
    };
    result.map_err(WorkerError::Unauthorized)
}
