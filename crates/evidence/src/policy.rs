//! Bundles that prove the statement of one beneficiary or policy.

use crate::{
    Bundle, EvidenceError, MAGIC, POLICY_FORMAT_VERSION, get_body,
    transcript::{Recorder, Replayer},
};
use futures::FutureExt;
use gerdt_client::{Client, read_policy_statement};
use gerdt_payments::PolicyStatement;
use gerdt_types::{AccountId, Genesis, decode, encode, validate_name};

/// Returns the bundle of [`Client::fetch_policy_statement`].
pub async fn export_policy_evidence(
    client: &Client,
    owner: AccountId,
    reference: &str,
    first_batch_id: Option<&str>,
) -> Result<Vec<u8>, EvidenceError> {
    let (mut recorder, chain_id) = (Recorder::new(client), client.get_chain_id());
    read_policy_statement::<_, EvidenceError>(
        &mut recorder,
        chain_id,
        owner,
        reference,
        first_batch_id,
    )
    .await?;
    let (bundle, pages) = recorder.into_bundle(owner, reference, Vec::new());
    Ok(encode(&(MAGIC, POLICY_FORMAT_VERSION, bundle, pages, first_batch_id)))
}

/// Verifies the bundle in `bytes` against `genesis` alone, and returns its statement.
pub fn verify_policy_evidence(
    bytes: &[u8],
    genesis: &Genesis,
) -> Result<PolicyStatement, EvidenceError> {
    let body = get_body(bytes, POLICY_FORMAT_VERSION)?;
    let (mut bundle, pages, first_batch_id): (Bundle, _, Option<String>) = decode(body)?;
    let mut replayer = Replayer::new(genesis, &mut bundle, Some(pages))?;
    let Bundle { chain_id, owner, subject, data_files, .. } = bundle;
    validate_name("the reference", &subject)
        .map_err(|error| EvidenceError::Inconsistent(error.to_string()))?;
    crate::validate_equal("the number of data files", data_files.len(), 0)?;
    let statement = read_policy_statement::<_, EvidenceError>(
        &mut replayer,
        chain_id,
        owner,
        &subject,
        first_batch_id.as_deref(),
    );
    let statement = statement.now_or_never().expect("a Replayer performs no I/O")?;
    replayer.validate_exhausted().map(|()| statement)
}
