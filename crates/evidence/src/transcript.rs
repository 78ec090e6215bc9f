//! Range reads that are recorded from validators, or replayed from a bundle.

use crate::{EvidenceError, validate_equal};
use gerdt_client::{Client, RowSource, Verified};
use gerdt_types::{
    Height, KeyRange, api::QueryReply, certificate::FinalityVerifier, proof::VerifiedRange,
};

/// Reads from validators and keeps their replies.
pub(crate) struct Recorder<'a> {
    pub client: &'a Client,
    pub replies: Vec<QueryReply>,
}

/// Verifies the replies that a [`Recorder`] kept, in order.
pub(crate) struct Replayer {
    pub verifier: FinalityVerifier,
    pub replies: std::vec::IntoIter<QueryReply>,
    pub min_height: Height,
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
}
