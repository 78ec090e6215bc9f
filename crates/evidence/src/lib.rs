//! Evidence bundles: the records of a settled batch, verifiable offline from the genesis.
//!
//! A bundle is the transcript of the replies to a fixed sequence of range queries. It stores no
//! query: the verifier derives each range from the rows before it, with the code that the exporter
//! ran, so a bundle cannot choose what it proves. See `docs/guides/audit.md`.

mod datasets;
mod encoded_list;
mod legacy;
mod model;
mod payment_files;
mod policy;
mod receipt;
mod records;
mod transcript;

pub use datasets::DatasetSummary;
pub use model::{ModelMismatch, ModelSummary};
pub use payment_files::{PaymentChecks, Reconciliation};
pub use policy::{export_policy_evidence, verify_policy_evidence};
pub use receipt::{PayoutReceipt, export_receipt, is_receipt, verify_receipt};
pub use records::{BatchEvidence, EvidenceSummary, JobEvidence, RunEvidence, RunSummary};

use borsh::{BorshDeserialize, BorshSerialize};
use encoded_list::EncodedList;
use futures::FutureExt;
use gerdt_client::{BatchError, Client, ClientError, TransferError};
use gerdt_types::{
    AccountId, ChainId, DecodeError, Genesis, JobStatus,
    api::QueryReply,
    archive::RowProofError,
    certificate::{FinalityError, FinalityProof},
    decode, encode,
    limits::MAX_BUNDLE_BYTES,
    proof::ProofError,
};
use gerdt_vm::SharedData;
use records::read_records;
use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};
use transcript::{Recorder, Replayer};

const MAGIC: &[u8; 15] = b"gerdt evidence\n";
/// The module `legacy` has the reads of the earlier versions. Up to 3 they hold the tables of protocol versions up to 5.
const FORMAT_VERSION: u32 = 5;
/// That of release 0.6.0, the first with the payment log and the archive.
const LOG_FORMAT_VERSION: u32 = 4;
/// That of the bundles of [`export_policy_evidence`].
const POLICY_FORMAT_VERSION: u32 = 1002;
/// That of release 0.6.0.
const FIRST_POLICY_FORMAT_VERSION: u32 = 1001;
/// That of the files of [`export_receipt`].
const RECEIPT_FORMAT_VERSION: u32 = 2001;

/// A bundle could not be exported, or is invalid.
#[derive(Debug, thiserror::Error)]
pub enum EvidenceError {
    #[error(transparent)]
    Read(#[from] ClientError),
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error(transparent)]
    Transfer(#[from] TransferError),
    #[error("only {settled_count} of {job_count} jobs are settled; wait for the batch")]
    Unsettled { settled_count: u32, job_count: u32 },
    #[error("job {job_id:?} is {status}, so it has no final payout")]
    NoSettlement { job_id: String, status: JobStatus },
    #[error("the file is not an evidence bundle")]
    UnknownFormat,
    #[error("the bundle is about {0}")]
    OtherSubject(&'static str),
    #[error("the bundle has format version {0}; this binary reads versions 1 to {FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    #[error("the bundle is from chain {actual}, but the genesis is of chain {expected}")]
    WrongChain { expected: ChainId, actual: ChainId },
    #[error("invalid evidence: {0}")]
    Malformed(#[from] DecodeError),
    #[error("invalid evidence: {0}")]
    InvalidCertificate(#[from] FinalityError),
    #[error("invalid evidence: {0}")]
    InvalidProof(#[from] ProofError),
    #[error("invalid evidence: {0}")]
    InvalidRowProof(#[from] RowProofError),
    #[error("invalid evidence: {0}")]
    Inconsistent(String),
}

/// What follows [`MAGIC`] and [`FORMAT_VERSION`]. From version 4 on, the pages of the archive that
/// the reads need come next, in the order of their hashes.
#[derive(BorshSerialize, BorshDeserialize)]
struct Bundle {
    chain_id: ChainId,
    owner: AccountId,
    /// The id of the batch, or the reference of the policy.
    subject: String,
    validator_changes: EncodedList<FinalityProof>,
    replies: EncodedList<QueryReply>,
    /// The data files and then the excerpts of the datasets, each in order of first use by a job.
    data_files: EncodedList<Vec<u8>>,
}

/// Returns the bundle of the settled batch that `owner` submitted as `batch_id`.
pub async fn export_evidence(
    client: &Client,
    owner: AccountId,
    batch_id: &str,
) -> Result<Vec<u8>, EvidenceError> {
    let mut recorder = Recorder::new(client);
    let evidence =
        read_records(&mut recorder, client.get_genesis(), owner, batch_id, FORMAT_VERSION).await?;
    let mut data_files = Vec::new();
    for commitment in evidence.list_data_commitments() {
        data_files.push(client.fetch_data(&commitment).await?);
    }
    for root in evidence.list_dataset_roots() {
        data_files.push(datasets::fetch_excerpt(client, root).await?);
    }
    let (bundle, archive_pages) = recorder.into_bundle(owner, batch_id, data_files);
    Ok(encode(&(MAGIC, FORMAT_VERSION, bundle, archive_pages)))
}

/// Reads the bundle at `path`. Of an oversized file or one of another format, it reads only the start.
pub fn read_bundle(path: &Path) -> io::Result<Vec<u8>> {
    let (file, mut bytes) = (File::open(path)?, Vec::new());
    (&file).take(MAGIC.len() as u64).read_to_end(&mut bytes)?;
    if bytes != MAGIC {
        return Err(io::Error::other(EvidenceError::UnknownFormat));
    }
    if file.metadata()?.len() > MAX_BUNDLE_BYTES {
        return Err(io::Error::other(format!("it exceeds the limit of {MAX_BUNDLE_BYTES} bytes")));
    }
    file.take(MAX_BUNDLE_BYTES).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Verifies the bundle in `bytes` against `genesis` alone, and returns its records.
pub fn verify_evidence(bytes: &[u8], genesis: &Genesis) -> Result<BatchEvidence, EvidenceError> {
    let (version, mut bundle, pages) = decode_bundle(bytes)?;
    let mut replayer =
        Replayer::new(genesis, &mut bundle, (version >= LOG_FORMAT_VERSION).then_some(pages))?;
    let (source, owner, batch_id) = (&mut replayer, bundle.owner, &bundle.subject);
    let evidence = match version {
        LOG_FORMAT_VERSION.. => {
            read_records(source, genesis, owner, batch_id, version).now_or_never()
        }
        _ => legacy::read_records(source, genesis, owner, batch_id, version).now_or_never(),
    };
    let mut evidence = evidence.expect("a Replayer performs no I/O")?;
    replayer.validate_exhausted()?;

    let (commitments, roots) = (evidence.list_data_commitments(), evidence.list_dataset_roots());
    validate_equal(
        "the number of data files",
        bundle.data_files.len(),
        commitments.len() + roots.len(),
    )?;
    for (commitment, bytes) in commitments.into_iter().zip(&mut bundle.data_files) {
        let data = SharedData::new(bytes).ok().filter(|data| data.get_commitment() == commitment);
        let reason = format!("data file {} does not match its commitment", commitment.root);
        evidence
            .data_files
            .insert(commitment, data.ok_or(EvidenceError::Inconsistent(reason))?.into());
    }
    for (root, excerpt) in roots.into_iter().zip(bundle.data_files) {
        evidence.add_dataset(root, &excerpt)?;
    }
    for model in &mut evidence.summary.models {
        evidence
            .programs
            .get(&model.program)
            .into_iter()
            .for_each(|row| model.add_declarations(row));
    }
    Ok(evidence)
}

/// Returns the format version of the bundle in `bytes`, and what follows it.
fn split_version(bytes: &[u8]) -> Result<(u32, &[u8]), EvidenceError> {
    let content = bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk);
    let (version, body) = content.ok_or(EvidenceError::UnknownFormat)?;
    Ok((u32::from_le_bytes(*version), body))
}

/// Returns the error for a file of format `version`, where one of another kind is expected.
fn create_subject_error(version: u32) -> EvidenceError {
    EvidenceError::OtherSubject(match version {
        FIRST_POLICY_FORMAT_VERSION..=POLICY_FORMAT_VERSION => "a policy; use `policy verify`",
        RECEIPT_FORMAT_VERSION => {
            "one payout, and proves no batch or payment; use `evidence verify` or `verify_receipt`"
        }
        _ => "a batch; use `evidence verify`",
    })
}

/// Returns what follows the format version in `bytes`, which must be `expected_version`.
fn get_body(bytes: &[u8], expected_version: u32) -> Result<&[u8], EvidenceError> {
    let (version, body) = split_version(bytes)?;
    if version == expected_version { Ok(body) } else { Err(create_subject_error(version)) }
}

fn decode_bundle(bytes: &[u8]) -> Result<(u32, Bundle, EncodedList<Vec<u8>>), EvidenceError> {
    let (version, body) = split_version(bytes)?;
    match version {
        FIRST_POLICY_FORMAT_VERSION..=POLICY_FORMAT_VERSION | RECEIPT_FORMAT_VERSION => {
            Err(create_subject_error(version))
        }
        version @ 1..LOG_FORMAT_VERSION => Ok((version, decode(body)?, EncodedList::default())),
        LOG_FORMAT_VERSION..=FORMAT_VERSION => Ok(decode(&bytes[MAGIC.len()..])?),
        version => Err(EvidenceError::UnsupportedVersion(version)),
    }
}

fn validate_equal<T: PartialEq + std::fmt::Display>(
    name: &str,
    actual: T,
    expected: T,
) -> Result<(), EvidenceError> {
    if actual != expected {
        return Err(EvidenceError::Inconsistent(format!(
            "{name} is {actual}, expected {expected}"
        )));
    }
    Ok(())
}
