//! Range reads that are recorded from validators, or replayed from a bundle.

use super::{EvidenceError, validate_equal};
use crate::{Client, Verified, decode_rows, query::WaitCondition, read::MIN_TRUNCATED_PAGE_BYTES};
use gerdt_types::{
    Height, KeyRange, TableRow,
    api::QueryReply,
    certificate::FinalityVerifier,
    get_encoded_length,
    limits::MAX_QUERY_RANGE_COUNT,
    proof::VerifiedRange,
    tables::{KeyPart, Table},
};
use std::slice;

/// Each retry asks a random validator, which is Byzantine with a probability below 1/3.
const MAX_RETRY_COUNT: usize = 20;

/// A source of verified rows whose heights never decrease.
pub(super) trait PageSource {
    /// Returns the rows of at least the first of `ranges`.
    async fn read_page(
        &mut self,
        ranges: &[KeyRange],
    ) -> Result<Verified<Vec<VerifiedRange>>, EvidenceError>;

    /// Returns the value at each of `keys`, in order.
    async fn get_rows<T: Table>(
        &mut self,
        keys: &[T::Key],
    ) -> Result<Vec<Option<T::Value>>, EvidenceError> {
        let mut values = Vec::with_capacity(keys.len());
        while values.len() < keys.len() {
            let keys = keys[values.len()..].iter().take(MAX_QUERY_RANGE_COUNT);
            let ranges = Vec::from_iter(keys.map(|key| KeyRange::from_key(T::encode_key(key))));
            let pages = self.read_page(&ranges).await?.value.into_iter();
            for page in pages.take_while(|page| page.resume_key.is_none() || !page.rows.is_empty())
            {
                values.push(decode_rows::<T>(&page.rows)?.pop().map(|row| row.1));
            }
        }
        Ok(values)
    }

    /// Returns every row whose key starts with `prefix`.
    async fn scan_rows<T: Table>(
        &mut self,
        prefix: &impl KeyPart,
    ) -> Result<Verified<Vec<TableRow<T>>>, EvidenceError> {
        let mut range = T::get_prefix_range(prefix);
        let Verified { height, mut value } = self.read_page(slice::from_ref(&range)).await?;
        let mut page = value.remove(0);
        let mut rows = decode_rows::<T>(&page.rows)?;
        while let Some(resume_key) = page.resume_key {
            range.start = resume_key;
            page = self.read_page(slice::from_ref(&range)).await?.value.remove(0);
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
        ranges: &[KeyRange],
    ) -> Result<Verified<Vec<VerifiedRange>>, EvidenceError> {
        let shared = &self.client.shared;
        let mut retry_count = 0;
        let page = loop {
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
        let value = page.ranges;
        let is_truncated =
            value.len() < ranges.len() || value.iter().any(|row| row.resume_key.is_some());
        if is_truncated && get_encoded_length(&page.reply) < MIN_TRUNCATED_PAGE_BYTES {
            shared.transport.rotate_primary_validator();
        }
        self.replies.push(page.reply);
        Ok(Verified { height: page.height, value })
    }
}

impl PageSource for Replayer {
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
        // An older state could lack a hold, and so add a payment to a run.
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
