//! Bundles that prove the statement of one beneficiary or policy.

use crate::{
    Bundle, EvidenceError, FIRST_POLICY_FORMAT_VERSION, MAGIC, POLICY_FORMAT_VERSION,
    create_subject_error, legacy,
    records::validate_live_phase,
    split_version,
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
    validate_live_phase(&mut recorder, client.get_genesis()).await?;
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
    let (version, body) = split_version(bytes)?;
    if !(FIRST_POLICY_FORMAT_VERSION..=POLICY_FORMAT_VERSION).contains(&version) {
        return Err(create_subject_error(version));
    }
    let (mut bundle, pages, first_batch_id): (Bundle, _, Option<String>) = decode(body)?;
    let mut replayer = Replayer::new(genesis, &mut bundle, Some(pages))?;
    let Bundle { chain_id, owner, subject, data_files, .. } = bundle;
    validate_name("the reference", &subject)
        .map_err(|error| EvidenceError::Inconsistent(error.to_string()))?;
    crate::validate_equal("the number of data files", data_files.len(), 0)?;
    let (source, first_batch_id) = (&mut replayer, first_batch_id.as_deref());
    let statement = async {
        if version == FIRST_POLICY_FORMAT_VERSION {
            return legacy::lookups::read_policy_statement(
                source,
                genesis,
                owner,
                &subject,
                first_batch_id,
            )
            .await;
        }
        validate_live_phase(source, genesis).await?;
        read_policy_statement(source, chain_id, owner, &subject, first_batch_id).await
    };
    let statement = statement.now_or_never().expect("a Replayer performs no I/O")?;
    replayer.validate_exhausted().map(|()| statement)
}
