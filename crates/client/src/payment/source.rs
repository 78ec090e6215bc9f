//! Reads that a client makes from validators, and an auditor from a bundle of their replies.

use crate::{
    Client, ClientError, ReplyError, Verified, decode_rows, query::WaitCondition,
    read::MIN_TRUNCATED_PAGE_BYTES,
};
use gerdt_types::{
    Batch, BatchNumber, Height, Job, JobId, JobSpec, KeyRange, Row, TableRow,
    api::QueryReply,
    archive::{ArchiveReader, PageReference},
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

    /// Returns live rows of at least the first of `ranges`.
    async fn read_page(
        &mut self,
        ranges: &[KeyRange],
    ) -> Result<Verified<Vec<VerifiedRange>>, Self::Error>;

    /// Returns the pages of the archive of `references`, in order.
    async fn read_archive_pages(
        &mut self,
        references: &[PageReference],
    ) -> Result<Vec<Vec<u8>>, Self::Error>;

    /// Is false for the bundles of the releases that had no archive.
    fn has_archive(&self) -> bool {
        true
    }

    /// Returns the live rows of each of `ranges`.
    async fn read_live_ranges(
        &mut self,
        ranges: &[KeyRange],
    ) -> Result<Verified<Vec<Vec<Row>>>, Self::Error> {
        let (mut ranges, mut rows) = (ranges.to_vec(), vec![Vec::new(); ranges.len()]);
        let (mut complete_count, mut height) = (0, Height::MAX);
        while complete_count < ranges.len() {
            let end = ranges.len().min(complete_count + MAX_QUERY_RANGE_COUNT);
            let reply = self.read_page(&ranges[complete_count..end]).await?;
            height = height.min(reply.height);
            for page in reply.value {
                rows[complete_count].extend(page.rows);
                match page.resume_key {
                    None => complete_count += 1,
                    Some(resume_key) => {
                        ranges[complete_count].start = resume_key;
                        break;
                    }
                }
            }
        }
        Ok(Verified { height, value: rows })
    }

    /// Adds their archived rows to the live `rows` of `ranges`, which the caller has just read. It may omit
    /// those that fail `is_needed`.
    async fn add_archived_rows(
        &mut self,
        ranges: &[KeyRange],
        rows: &mut [Vec<Row>],
        is_needed: impl Fn(&Row) -> bool,
    ) -> Result<(), Self::Error> {
        let mut reader = ArchiveReader::new(ranges, rows);
        let root_ranges = reader.list_root_ranges();
        if root_ranges.is_empty() || !self.has_archive() {
            return Ok(());
        }
        let roots = self.read_live_ranges(&root_ranges).await?.value.concat();
        reader.add_roots(&roots).map_err(ClientError::from)?;
        while let references = reader.take_pending_pages()
            && !references.is_empty()
        {
            for (reference, bytes) in
                references.iter().zip(self.read_archive_pages(&references).await?)
            {
                reader.add_page(reference, &bytes).map_err(ClientError::from)?;
            }
            reader.retain_rows(&is_needed);
        }
        reader.merge_rows(ranges, rows);
        Ok(())
    }

    /// Returns the value at each of `keys`, in order.
    async fn get_rows<T: Table>(
        &mut self,
        keys: &[T::Key],
    ) -> Result<Vec<Option<T::Value>>, Self::Error> {
        let ranges = Vec::from_iter(keys.iter().map(|key| KeyRange::from_key(T::encode_key(key))));
        let mut rows = self.read_live_ranges(&ranges).await?.value;
        self.add_archived_rows(&ranges, &mut rows, |_| true).await?;
        rows.iter().map(|rows| Ok(decode_rows::<T>(rows)?.pop().map(|row| row.1))).collect()
    }

    /// Returns every row whose key starts with `prefix`.
    async fn scan_rows<T: Table>(
        &mut self,
        prefix: &impl KeyPart,
    ) -> Result<Verified<Vec<TableRow<T>>>, Self::Error> {
        let ranges = [T::get_prefix_range(prefix)];
        let Verified { height, mut value } = self.read_live_ranges(&ranges).await?;
        self.add_archived_rows(&ranges, &mut value, |_| true).await?;
        Ok(Verified { height, value: decode_rows::<T>(&value[0])? })
    }

    /// Returns the rows whose keys start with one of the distinct and ascending `prefixes`. It may omit
    /// those that fail `is_needed`, so that it never holds a whole archive in memory.
    async fn scan_prefixes<T: Table>(
        &mut self,
        prefixes: &[impl KeyPart],
        is_needed: impl Fn(&TableRow<T>) -> bool,
    ) -> Result<Vec<TableRow<T>>, Self::Error> {
        let ranges = Vec::from_iter(prefixes.iter().map(T::get_prefix_range));
        let mut rows = self.read_live_ranges(&ranges).await?.value;
        let is_needed = |row: &Row| T::decode_row(row).ok().is_none_or(|row| is_needed(&row));
        self.add_archived_rows(&ranges, &mut rows, is_needed).await?;
        Ok(decode_rows::<T>(&Vec::from_iter(rows.into_iter().flatten()))?)
    }

    /// Returns the jobs that batch `number` has, in order. Payments and evidence read jobs only here.
    async fn read_jobs(
        &mut self,
        number: BatchNumber,
        _: &Batch,
    ) -> Result<Vec<SavedJob>, Self::Error> {
        let jobs = self.scan_rows::<Jobs>(&number).await?.value;
        let specs = self.scan_rows::<JobSpecs>(&number).await?.value;
        Ok(join_jobs(specs, jobs))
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

/// Returns the jobs that both ascending lists have. A submission may add some between their reads.
pub(crate) fn join_jobs(specs: Vec<(JobId, JobSpec)>, jobs: Vec<(JobId, Job)>) -> Vec<SavedJob> {
    let (mut rows, mut specs) = (Vec::with_capacity(jobs.len()), specs.into_iter().peekable());
    for (id, job) in jobs {
        while specs.next_if(|row| row.0 < id).is_some() {}
        rows.extend(specs.next_if(|row| row.0 == id).map(|(_, spec)| (id, (spec, job))));
    }
    rows
}

impl Client {
    /// Returns one page of `ranges`, with a reply that an auditor can verify by itself.
    pub async fn fetch_certified_page(
        &self,
        ranges: &[KeyRange],
    ) -> Result<(QueryReply, Verified<Vec<VerifiedRange>>), ClientError> {
        self.fetch_certified_rows(ranges, 0).await
    }

    /// Like [`Client::fetch_certified_page`], with all rows of the first `complete_count` ranges.
    pub async fn fetch_certified_rows(
        &self,
        ranges: &[KeyRange],
        complete_count: usize,
    ) -> Result<(QueryReply, Verified<Vec<VerifiedRange>>), ClientError> {
        let (shared, mut attempt_count) = (&self.shared, 0);
        let page = loop {
            attempt_count += 1;
            let page =
                self.query_complete_page(ranges, WaitCondition::None, complete_count).await?;
            // A query skips the certificate of a cached header.
            let result = shared.certificates.lock().verifier.verify(&page.reply.finality).map(drop);
            match result {
                Ok(()) => break page,
                Err(error) if attempt_count == MAX_ATTEMPT_COUNT => {
                    let (url, reason) =
                        (self.get_primary_url(), ReplyError::InvalidCertificate(error));
                    let error = ClientError::Unavailable { attempt_count, url, reason };
                    self.record_outage(&error);
                    return Err(error);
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

    async fn read_archive_pages(
        &mut self,
        references: &[PageReference],
    ) -> Result<Vec<Vec<u8>>, ClientError> {
        self.0.download_archive_pages(references).await
    }

    async fn read_live_ranges(
        &mut self,
        ranges: &[KeyRange],
    ) -> Result<Verified<Vec<Vec<Row>>>, ClientError> {
        match ranges {
            [] => Ok(Verified { height: self.0.get_height(), value: Vec::new() }),
            ranges => self.0.read_live_ranges(ranges.to_vec()).await,
        }
    }

    async fn read_jobs(
        &mut self,
        number: BatchNumber,
        batch: &Batch,
    ) -> Result<Vec<SavedJob>, ClientError> {
        Ok(self.0.fetch_saved_jobs(number, batch).await?.value)
    }
}
