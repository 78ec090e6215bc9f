//! Range reads that are recorded from validators, or replayed from a bundle.

use crate::{Bundle, EvidenceError, encoded_list::EncodedList, validate_equal};
use gerdt_client::{Client, RowSource, Verified};
use gerdt_types::{
    AccountId, ChainId, Genesis, Hash, Height, KeyRange,
    api::QueryReply,
    archive::{PageReference, hash_page},
    certificate::{FinalityError, FinalityProof, FinalityVerifier},
    proof::VerifiedRange,
};
use std::collections::BTreeMap;

/// Reads from validators and keeps their replies.
pub(crate) struct Recorder<'a> {
    client: &'a Client,
    replies: Vec<QueryReply>,
    archive_pages: BTreeMap<Hash, Vec<u8>>,
}

/// Verifies the replies that a [`Recorder`] kept, in order.
pub(crate) struct Replayer {
    verifier: FinalityVerifier,
    replies: EncodedList<QueryReply>,
    min_height: Height,
    /// By hash, each with whether it has been read. The formats of earlier releases have none.
    archive_pages: Option<BTreeMap<Hash, (Vec<u8>, bool)>>,
    page_count: usize,
}

/// Returns the verifier for a file that names the chain `actual`, and has its validator `changes`.
pub(crate) fn create_verifier(
    genesis: &Genesis,
    actual: ChainId,
    changes: impl IntoIterator<Item = FinalityProof>,
) -> Result<FinalityVerifier, EvidenceError> {
    let expected = genesis.compute_chain_id();
    if actual != expected {
        return Err(EvidenceError::WrongChain { expected, actual });
    }
    let mut verifier = FinalityVerifier::new(genesis).map_err(FinalityError::from)?;
    changes.into_iter().try_for_each(|change| verifier.add_change(change))?;
    Ok(verifier)
}

impl<'a> Recorder<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client, replies: Vec::new(), archive_pages: BTreeMap::new() }
    }

    /// Also returns the pages of the archive.
    pub fn into_bundle(
        self,
        owner: AccountId,
        subject: &str,
        data_files: Vec<Vec<u8>>,
    ) -> (Bundle, Vec<Vec<u8>>) {
        let bundle = Bundle {
            chain_id: self.client.get_chain_id(),
            owner,
            subject: subject.to_owned(),
            validator_changes: self.client.get_validator_changes().into_iter().collect(),
            replies: self.replies.into_iter().collect(),
            data_files: data_files.into_iter().collect(),
        };
        (bundle, self.archive_pages.into_values().collect())
    }
}

impl Replayer {
    /// Takes the replies of `bundle`, which must be of the chain of `genesis`.
    pub fn new(
        genesis: &Genesis,
        bundle: &mut Bundle,
        pages: Option<EncodedList<Vec<u8>>>,
    ) -> Result<Self, EvidenceError> {
        let changes = std::mem::take(&mut bundle.validator_changes);
        let verifier = create_verifier(genesis, bundle.chain_id, changes)?;
        let page_count = pages.as_ref().map_or(0, ExactSizeIterator::len);
        // A reply or another page has the hash of each page. This bounds the memory of their index.
        let page_bytes = pages.as_ref().map_or(0, EncodedList::get_byte_count);
        if page_count > (bundle.replies.get_byte_count() + page_bytes) / size_of::<Hash>() {
            let reason = format!("it is too short to refer to its {page_count} archive pages");
            return Err(EvidenceError::Inconsistent(reason));
        }
        let index_page = |bytes: Vec<u8>| (hash_page(&bytes), (bytes, false));
        let archive_pages = pages.map(|pages| pages.map(index_page).collect());
        let replies = std::mem::take(&mut bundle.replies);
        Ok(Self { verifier, replies, min_height: 0, archive_pages, page_count })
    }

    /// Checks that the reads have used every reply and every page.
    pub fn validate_exhausted(&self) -> Result<(), EvidenceError> {
        validate_equal("the number of unused replies", self.replies.len(), 0)?;
        let read_pages = self.archive_pages.iter().flatten().filter(|(_, (_, is_read))| *is_read);
        validate_equal("the number of archive pages", self.page_count, read_pages.count())
    }
}

impl RowSource for Recorder<'_> {
    type Error = EvidenceError;

    async fn read_page(
        &mut self,
        ranges: &[KeyRange],
    ) -> Result<Verified<Vec<VerifiedRange>>, EvidenceError> {
        let (reply, page) = self.client.fetch_certified_page(ranges).await?;
        self.replies.push(reply);
        Ok(page)
    }

    async fn read_archive_pages(
        &mut self,
        references: &[PageReference],
    ) -> Result<Vec<Vec<u8>>, EvidenceError> {
        let mut unread = references.to_vec();
        unread.retain(|reference| !self.archive_pages.contains_key(&reference.hash));
        let pages = self.client.download_archive_pages(&unread).await?;
        self.archive_pages.extend(unread.iter().map(|reference| reference.hash).zip(pages));
        Ok(references.iter().map(|reference| self.archive_pages[&reference.hash].clone()).collect())
    }
}

impl RowSource for Replayer {
    type Error = EvidenceError;

    async fn read_page(
        &mut self,
        ranges: &[KeyRange],
    ) -> Result<Verified<Vec<VerifiedRange>>, EvidenceError> {
        let QueryReply { finality, proofs } = self.replies.next().ok_or_else(|| {
            let start = hex::encode(&ranges[0].start);
            EvidenceError::Inconsistent(format!("the rows from key {start} are missing"))
        })?;
        let state = self.verifier.verify(&finality)?.state;
        let (height, min_height) = (state.height, self.min_height);
        // An older state could lack an entry of the payment log, such as a run.
        if height < min_height {
            let reason = format!("a reply at height {height} follows one at height {min_height}");
            return Err(EvidenceError::Inconsistent(reason));
        }
        self.min_height = height;
        let expected_count = proofs.len().clamp(1, ranges.len());
        validate_equal("the number of proofs in a reply", proofs.len(), expected_count)?;
        let pages =
            proofs.iter().zip(ranges).map(|(proof, range)| proof.verify(&state.root, range));
        Ok(Verified { height, value: pages.collect::<Result<_, _>>()? })
    }

    async fn read_archive_pages(
        &mut self,
        references: &[PageReference],
    ) -> Result<Vec<Vec<u8>>, EvidenceError> {
        let read_page = |PageReference { hash, .. }: &PageReference| {
            let page = self.archive_pages.as_mut().and_then(|pages| pages.get_mut(hash));
            let (bytes, is_read) = page.ok_or_else(|| {
                EvidenceError::Inconsistent(format!("page {hash} of the archive is missing"))
            })?;
            *is_read = true;
            Ok(bytes.clone())
        };
        references.iter().map(read_page).collect()
    }

    fn has_archive(&self) -> bool {
        self.archive_pages.is_some()
    }
}
