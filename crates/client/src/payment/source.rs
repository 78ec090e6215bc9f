//! Reads that a client makes from validators, and an auditor from a bundle of their replies.

use crate::{
    Client, ClientError, ReplyError, Verified, decode_rows, query::WaitCondition,
    read::MIN_TRUNCATED_PAGE_BYTES,
};
use gerdt_types::{
    Batch, BatchNumber, Job, JobId, JobSpec, KeyRange, TableRow,
    api::QueryReply,
    get_encoded_length,
    limits::MAX_QUERY_RANGE_COUNT,
    proof::VerifiedRange,
    tables::{JobSpecs, Jobs, KeyPart, Table},
};
use std::slice;

/// Each attempt asks a random validator, which is Byzantine with a probability below 1/3.
const MAX_ATTEMPT_COUNT: usize = 21;

/// A job with its specification and progress.
pub type SavedJob = (JobId, (JobSpec, Job));

/// A source of verified rows whose heights never decrease. The requests of the provided methods are
/// part of the format of every bundle.
#[allow(async_fn_in_trait)]
pub trait RowSource {
    type Error: From<ClientError>;

    /// Returns the rows of at least the first of `ranges`.
    async fn read_page(
        &mut self,
        ranges: &[KeyRange],
    ) -> Result<Verified<Vec<VerifiedRange>>, Self::Error>;

    /// Returns the value at each of `keys`, in order.
    async fn get_rows<T: Table>(
        &mut self,
        keys: &[T::Key],
    ) -> Result<Vec<Option<T::Value>>, Self::Error> {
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
    ) -> Result<Verified<Vec<TableRow<T>>>, Self::Error> {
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

    /// Returns the jobs that batch `number` has, in order. Payments and evidence read jobs only here.
    async fn read_jobs(
        &mut self,
        number: BatchNumber,
        _: &Batch,
    ) -> Result<Vec<SavedJob>, Self::Error> {
        let jobs = self.scan_rows::<Jobs>(&number).await?.value;
        let specs = self.scan_rows::<JobSpecs>(&number).await?.value;
        let mut specs = std::collections::HashMap::<_, _>::from_iter(specs);
        Ok(jobs.into_iter().filter_map(|(id, job)| Some((id, (specs.remove(&id)?, job)))).collect())
    }

    /// Returns a row that another certified row refers to, and that therefore exists.
    async fn get_required_row<T: Table>(&mut self, key: &T::Key) -> Result<T::Value, Self::Error> {
        let value = self.get_rows::<T>(slice::from_ref(key)).await?.remove(0);
        value.ok_or_else(|| {
            let key = hex::encode(T::encode_key(key));
            ClientError::IncompatibleState(format!("the referenced row {key} is absent")).into()
        })
    }
}

impl Client {
    /// Returns one page of `ranges`, with a reply that an auditor can verify by itself.
    pub async fn fetch_certified_page(
        &self,
        ranges: &[KeyRange],
    ) -> Result<(QueryReply, Verified<Vec<VerifiedRange>>), ClientError> {
        let (shared, mut attempt_count) = (&self.shared, 0);
        let page = loop {
            attempt_count += 1;
            let page = self.query_page(ranges, WaitCondition::None).await?;
            // A query skips the certificate of a cached header.
            let result = shared.certificates.lock().verifier.verify(&page.reply.finality).map(drop);
            match result {
                Ok(()) => break page,
                Err(error) if attempt_count == MAX_ATTEMPT_COUNT => {
                    let (url, reason) =
                        (self.get_primary_url(), ReplyError::InvalidCertificate(error));
                    return Err(ClientError::Unavailable { attempt_count, url, reason });
                }
                Err(_) => shared.transport.rotate_primary_validator(),
            }
        };
        let value = page.ranges;
        let is_truncated =
            value.len() < ranges.len() || value.iter().any(|row| row.resume_key.is_some());
        if is_truncated && get_encoded_length(&page.reply) < MIN_TRUNCATED_PAGE_BYTES {
            shared.transport.rotate_primary_validator();
        }
        Ok((page.reply, Verified { height: page.height, value }))
    }
}

/// Reads from validators, with concurrent requests.
pub struct LiveSource<'a>(pub &'a Client);

impl RowSource for LiveSource<'_> {
    type Error = ClientError;

    async fn read_page(
        &mut self,
        ranges: &[KeyRange],
    ) -> Result<Verified<Vec<VerifiedRange>>, ClientError> {
        Ok(self.0.fetch_certified_page(ranges).await?.1)
    }

    async fn get_rows<T: Table>(
        &mut self,
        keys: &[T::Key],
    ) -> Result<Vec<Option<T::Value>>, ClientError> {
        match keys {
            [] => Ok(Vec::new()),
            keys => Ok(self.0.get_rows::<T>(keys).await?.value),
        }
    }

    async fn scan_rows<T: Table>(
        &mut self,
        prefix: &impl KeyPart,
    ) -> Result<Verified<Vec<TableRow<T>>>, ClientError> {
        self.0.scan_rows::<T>(prefix).await
    }

    async fn read_jobs(
        &mut self,
        number: BatchNumber,
        batch: &Batch,
    ) -> Result<Vec<SavedJob>, ClientError> {
        self.0.fetch_saved_jobs(number, batch).await
    }
}
