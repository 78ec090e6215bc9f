//! Range reads that are recorded from validators, or replayed from a bundle.

use crate::{EvidenceError, validate_equal};
use gerdt_client::{Client, RowSource, Verified};
use gerdt_types::{
    Hash, Height, KeyRange, api::QueryReply, archive::PageReference, certificate::FinalityVerifier,
    proof::VerifiedRange,
};
use std::collections::BTreeMap;

/// Reads from validators and keeps their replies.
pub(crate) struct Recorder<'a> {
    pub client: &'a Client,
    pub replies: Vec<QueryReply>,
    pub archive_pages: BTreeMap<Hash, Vec<u8>>,
}

/// Verifies the replies that a [`Recorder`] kept, in order.
pub(crate) struct Replayer {
    pub verifier: FinalityVerifier,
    pub replies: std::vec::IntoIter<QueryReply>,
    pub min_height: Height,
    /// By hash, each with whether it has been read. The formats of earlier releases have none.
    pub archive_pages: Option<BTreeMap<Hash, (Vec<u8>, bool)>>,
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
