//! Range reads that are recorded from validators, or replayed from a bundle.

use super::{EvidenceError, validate_equal};
use crate::{Client, Verified, decode_rows, query::WaitCondition, read::MIN_TRUNCATED_PAGE_BYTES};
use gerdt_types::{
    Height, KeyRange, TableRow,
    api::QueryReply,
    certificate::FinalityVerifier,
    get_encoded_length,
    proof::VerifiedRange,
    tables::{KeyPart, Table},
};

/// Each retry asks a random validator, which is Byzantine with a probability below 1/3.
const MAX_RETRY_COUNT: usize = 20;

/// A source of verified rows whose heights never decrease.
pub(super) trait PageSource {
    async fn read_page(
        &mut self,
        range: &KeyRange,
    ) -> Result<Verified<VerifiedRange>, EvidenceError>;

    /// Returns every row whose key starts with `prefix`.
    async fn scan_rows<T: Table>(
        &mut self,
        prefix: &impl KeyPart,
    ) -> Result<Verified<Vec<TableRow<T>>>, EvidenceError> {
        let mut range = T::get_prefix_range(prefix);
        let Verified { height, value: mut page } = self.read_page(&range).await?;
        let mut rows = decode_rows::<T>(&page.rows)?;
        while let Some(resume_key) = page.resume_key {
            range.start = resume_key;
            page = self.read_page(&range).await?.value;
            rows.extend(decode_rows::<T>(&page.rows)?);
        }
        Ok(Verified { height, value: rows })
    }
}

/// Reads from validators and keeps their replies.
pub(super) struct Recorder<'a> {
    pub client: &'a Client,
    pub replies: Vec<QueryReply>,
}

/// Verifies the replies that a [`Recorder`] kept, in order.
pub(super) struct Replayer {
    pub verifier: FinalityVerifier,
    pub replies: std::vec::IntoIter<QueryReply>,
    pub min_height: Height,
}

impl PageSource for Recorder<'_> {
    async fn read_page(
        &mut self,
        range: &KeyRange,
    ) -> Result<Verified<VerifiedRange>, EvidenceError> {
        let (shared, ranges) = (&self.client.shared, std::slice::from_ref(range));
        let mut retry_count = 0;
        let mut page = loop {
            let page = self.client.query_page(ranges, WaitCondition::None).await?;
            // The client skips the certificate of a cached header, but an auditor will check it.
            let result = shared.certificates.lock().verifier.verify(&page.reply.finality).map(drop);
            match result {
                Ok(()) => break page,
                Err(error) if retry_count == MAX_RETRY_COUNT => return Err(error.into()),
                Err(_) => shared.transport.rotate_primary_validator(),
            }
            retry_count += 1;
        };
        let value = page.ranges.remove(0);
        if value.resume_key.is_some() && get_encoded_length(&page.reply) < MIN_TRUNCATED_PAGE_BYTES
        {
            shared.transport.rotate_primary_validator();
        }
        self.replies.push(page.reply);
        Ok(Verified { height: page.height, value })
    }
}

impl PageSource for Replayer {
    async fn read_page(
        &mut self,
        range: &KeyRange,
    ) -> Result<Verified<VerifiedRange>, EvidenceError> {
        let QueryReply { finality, proofs } = self.replies.next().ok_or_else(|| {
            let start = hex::encode(&range.start);
            EvidenceError::Inconsistent(format!("the rows from key {start} are missing"))
        })?;
        let state = self.verifier.verify(&finality)?.state;
        let (height, min_height) = (state.height, self.min_height);
        // An older state could lack a hold, and so add a payment to a run.
        if height < min_height {
            let reason = format!("a reply at height {height} follows one at height {min_height}");
            return Err(EvidenceError::Inconsistent(reason));
        }
        self.min_height = height;
        validate_equal("the number of proofs in a reply", proofs.len(), 1)?;
        Ok(Verified { height, value: proofs[0].verify(&state.root, range)? })
    }
}
