//! Receipts, which prove the payout of one job and hold no row of another.
//!
//! A receipt opens three rows of one certified state: the batch's name, the job's specification and
//! its settlement. It omits the batch's row, whose totals can reveal the other payouts.

use crate::model::{list_options, validate_job_model};
use crate::records::validate_settlement;
use crate::transcript::create_verifier;
use crate::{EvidenceError, MAGIC, ModelMismatch, RECEIPT_FORMAT_VERSION, get_body};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_client::{BatchError, Client, decode_rows};
use gerdt_types::archive::{ArchivePath, RowProof};
use gerdt_types::certificate::FinalityProof;
use gerdt_types::proof::{RangeProof, VerifiedRange};
use gerdt_types::tables::{ArchiveRoots, BatchNames, JobSpecs, Jobs, Table};
use gerdt_types::{
    AccountId, Amount, ChainId, Genesis, Hash, Height, JobId, JobSpec, JobStatus, KeyRange,
    data::DataName, decode, encode, hash_name, hash_program,
};
use gerdt_vm::Declarations;
use serde::Serialize;

/// What follows [`MAGIC`] and [`RECEIPT_FORMAT_VERSION`].
#[derive(BorshSerialize, BorshDeserialize)]
struct ReceiptFile {
    chain_id: ChainId,
    owner: AccountId,
    batch_id: String,
    job_index: u32,
    validator_changes: Vec<FinalityProof>,
    finality: FinalityProof,
    batch_name: RowProof,
    spec: RowProof,
    job: RowProof,
    /// Unproven. With them, the ELF file and the payout routine give the hash of the job's program.
    declarations: Declarations,
}

/// The verified content of a receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PayoutReceipt {
    pub chain_id: ChainId,
    pub is_test_network: bool,
    pub owner: AccountId,
    pub batch_id: String,
    pub spec: JobSpec,
    /// `Final` or `Failed`.
    pub status: JobStatus,
    pub payout: Amount,
    pub currency: String,
    /// Whether the job's limit has reduced `payout`.
    pub is_capped: bool,
    /// Whether the batch's verifiers have confirmed the outcome (C7).
    pub is_verified: bool,
    /// Why the job has failed, or why its payout is not due.
    pub failure: Option<String>,
    pub settled_height: Height,
    pub step_count: u64,
    pub result_root: Hash,
    /// Like those of a [`crate::ModelSummary`]. Absent until [`Self::prove_declarations`] has the program.
    pub declarations: Option<Vec<String>>,
    #[serde(skip)]
    stated_declarations: Declarations,
}

impl PayoutReceipt {
    /// Sets `declarations` if the given files make up the job's program.
    pub fn prove_declarations(&mut self, elf: Option<&[u8]>, routine: Option<&[u8]>) {
        let Some(elf) = elf else { return };
        let payout_routine = routine.map(<[u8]>::to_vec);
        let model =
            Declarations { payout_routine, ..self.stated_declarations.clone() }.encode_model(elf);
        let model =
            [elf, &model].into_iter().find(|model| hash_program(model) == self.spec.program);
        self.declarations = model.map(list_options);
    }

    /// Like [`crate::BatchEvidence::validate_model`], but takes the bytes of the ELF files.
    pub fn validate_model(
        &self,
        elf: Option<&[u8]>,
        routine: Option<&[u8]>,
        data: Option<DataName>,
    ) -> Result<(), ModelMismatch> {
        let payout_routine = routine.map(<[u8]>::to_vec);
        let declarations = Declarations { payout_routine, ..self.stated_declarations.clone() };
        let routine_hash = routine.map(hash_program);
        let is_model =
            |elf: &&[u8]| hash_program(&declarations.encode_model(elf)) == self.spec.program;
        let file_hashes = (elf.filter(is_model))
            .map_or((self.spec.program, None), |elf| (hash_program(elf), routine_hash));
        validate_job_model(&self.spec, file_hashes, elf.map(hash_program), routine_hash, data)
    }
}

/// Returns whether `bytes` have the format version of a receipt.
pub fn is_receipt(bytes: &[u8]) -> bool {
    get_body(bytes, RECEIPT_FORMAT_VERSION).is_ok()
}

/// Returns the receipt of the settled job `job_id`, whatever the state of the batch's other jobs.
pub async fn export_receipt(
    client: &Client,
    owner: AccountId,
    batch_id: &str,
    job_id: &str,
) -> Result<Vec<u8>, EvidenceError> {
    let id = client.find_job(client.find_batch(owner, batch_id).await?, job_id).await?;
    let keys = [
        BatchNames::encode_key(&(owner, hash_name(batch_id))),
        JobSpecs::encode_key(&id),
        ArchiveRoots::encode_key(&JobSpecs::ID),
        Jobs::encode_key(&id),
        ArchiveRoots::encode_key(&Jobs::ID),
    ];
    let ranges = keys.clone().map(KeyRange::from_key);
    let (reply, ranges) = client.fetch_certified_rows(&ranges, keys.len()).await?;
    let rows: [_; 5] = std::array::from_fn(|index| ProvenKey {
        key: &keys[index],
        proof: &reply.proofs[index],
        range: &ranges.value[index],
    });
    let [batch_name, spec, spec_roots, job, job_roots] = rows;
    let create_error = || BatchError::UnknownJob(job_id.to_owned());
    let spec = prove_row(client, spec, spec_roots).await?.ok_or_else(create_error)?;
    let job = prove_row(client, job, job_roots).await?.ok_or_else(create_error)?;
    let header = reply.finality.headers.last().expect("a verified proof has a header");
    let program = spec.verify::<JobSpecs>(&header.state.root, &id)?.program;
    let model = client.fetch_program(&program).await?;
    let file = ReceiptFile {
        chain_id: client.get_chain_id(),
        owner,
        batch_id: batch_id.to_owned(),
        job_index: id.index,
        validator_changes: client.get_validator_changes(),
        finality: FinalityProof { headers: vec![header.clone()], ..reply.finality.clone() },
        batch_name: RowProof::from_live_row(batch_name.proof, batch_name.key),
        spec,
        job,
        declarations: Declarations::decode_model(&model).unwrap_or_default().0,
    };
    let bytes = encode(&(MAGIC, RECEIPT_FORMAT_VERSION, file));
    verify_receipt(&bytes, client.get_genesis()).map(|_| bytes)
}

/// The verified reply for one key of the live state.
struct ProvenKey<'a> {
    key: &'a [u8],
    proof: &'a RangeProof,
    range: &'a VerifiedRange,
}

/// Proves `row` from the live state, or else from the pages below the `roots` of its table.
async fn prove_row(
    client: &Client,
    row: ProvenKey<'_>,
    roots: ProvenKey<'_>,
) -> Result<Option<RowProof>, EvidenceError> {
    if !row.range.rows.is_empty() {
        return Ok(Some(RowProof::from_live_row(row.proof, row.key)));
    }
    let references = decode_rows::<ArchiveRoots>(&roots.range.rows)?.into_iter();
    let mut pending =
        Vec::from_iter(references.flat_map(|row| row.1).map(|page| (page, Vec::new())));
    while let Some((reference, mut index_pages)) = pending.pop() {
        if !(&reference.first_key[..]..=&reference.last_key[..]).contains(&row.key) {
            continue;
        }
        let bytes =
            client.download_archive_pages(std::slice::from_ref(&reference)).await?.remove(0);
        if reference.level > 0 {
            let children = reference.list_children(&bytes)?;
            index_pages.push(bytes);
            pending.extend(children.into_iter().map(|child| (child, index_pages.clone())));
            continue;
        }
        let path = ArchivePath { roots: roots.proof.prune_to_row(roots.key), index_pages };
        if let Some(proof) = RowProof::from_page(path, &bytes, row.key)? {
            return Ok(Some(proof));
        }
    }
    Ok(None)
}

/// Verifies the receipt in `bytes` against `genesis` alone, and returns what it proves.
pub fn verify_receipt(bytes: &[u8], genesis: &Genesis) -> Result<PayoutReceipt, EvidenceError> {
    let file: ReceiptFile = decode(get_body(bytes, RECEIPT_FORMAT_VERSION)?)?;
    let ReceiptFile { chain_id, owner, batch_id, declarations, .. } = file;
    let verifier = create_verifier(genesis, chain_id, file.validator_changes)?;
    let root = &verifier.verify(&file.finality)?.state.root;
    let batch = file.batch_name.verify::<BatchNames>(root, &(owner, hash_name(&batch_id)))?;
    let id = JobId { batch, index: file.job_index };
    // The migration converts both rows in one block, and an earlier row of `Jobs` does not decode.
    let (spec, job) =
        (file.spec.verify::<JobSpecs>(root, &id)?, file.job.verify::<Jobs>(root, &id)?);
    let Some(settlement) = &job.settlement else {
        return Err(EvidenceError::NoSettlement { job_id: spec.name, status: job.status });
    };
    Ok(PayoutReceipt {
        chain_id,
        is_test_network: genesis.is_test_network,
        owner,
        batch_id,
        status: job.status,
        payout: validate_settlement(genesis, &spec, &job)?,
        currency: genesis.currency.clone(),
        is_capped: settlement.is_capped(),
        is_verified: settlement.is_verified,
        failure: settlement.describe_failure(),
        settled_height: settlement.height,
        step_count: settlement.outcome.step_count,
        result_root: settlement.outcome.result_root,
        spec,
        declarations: None,
        stated_declarations: declarations,
    })
}
