//! Typed and paginated reads, and long polls.

use crate::{
    Client, ClientError, LiveSource, RowSource,
    query::{RETRY_DELAY, WaitCondition},
    read_cache::count_row_bytes,
};
use futures::{StreamExt, TryStreamExt, stream};
use gerdt_types::{
    Height, KeyRange, Row, TableRow,
    limits::MAX_QUERY_RANGE_COUNT,
    tables::{KeyPart, Table},
};
use std::{collections::VecDeque, marker::PhantomData, time::Duration};

/// An honest validator truncates a reply only at its size limits, which are normally above this.
pub(crate) const MIN_TRUNCATED_PAGE_BYTES: usize = 1 << 20;

/// The requests in flight for a read of more than [`MAX_QUERY_RANGE_COUNT`] ranges.
const CONCURRENT_REQUEST_COUNT: usize = 8;

/// A value proven against a finalization certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T> {
    /// The height of the state that was read. Some pages of a long read may come from later states.
    pub height: Height,
    pub value: T,
}

/// Follows the rows of several key ranges. Created by [`Client::watch_ranges`].
pub struct RangeWatch {
    client: Client,
    ranges: Vec<KeyRange>,
    last_height: Option<Height>,
}

/// Follows rows of table `T`. Created by [`Client::watch_rows`].
pub struct Watch<T>(RangeWatch, PhantomData<fn() -> T>);

/// Decodes the rows of one range returned by [`Client::read_ranges`].
pub fn decode_rows<T: Table>(rows: &[Row]) -> Result<Vec<TableRow<T>>, ClientError> {
    let mut decoded_rows = Vec::with_capacity(rows.len());
    for row in rows {
        decoded_rows.push(T::decode_row(row)?);
    }
    Ok(decoded_rows)
}

/// Awaits `reads`, `request_count` at a time, and concatenates their items. The height is the lowest.
pub(crate) async fn read_concurrently<T>(
    reads: Vec<impl Future<Output = Result<Verified<Vec<T>>, ClientError>>>,
    request_count: usize,
) -> Result<Verified<Vec<T>>, ClientError> {
    let read_count = reads.len();
    let mut replies = stream::iter(reads).buffered(request_count);
    let mut items = Verified { height: Height::MAX, value: Vec::new() };
    while let Some(reply) = replies.try_next().await? {
        items.height = items.height.min(reply.height);
        if items.value.is_empty() {
            // Pages are mostly equally long, and the growth of a large list would copy it.
            items.value.reserve(reply.value.len() * read_count);
        }
        items.value.extend(reply.value);
    }
    Ok(items)
}

impl Client {
    /// Returns the height of the latest certified state.
    pub async fn fetch_height(&self) -> Result<Height, ClientError> {
        Ok(self.read_state_page(&[], WaitCondition::None, 0).await?.height)
    }

    /// Returns the value at `key`, or `None` if its absence is proven.
    pub async fn get_row<T: Table>(
        &self,
        key: &T::Key,
    ) -> Result<Verified<Option<T::Value>>, ClientError> {
        let Verified { height, mut value } = self.get_rows::<T>(std::slice::from_ref(key)).await?;
        Ok(Verified { height, value: value.pop().flatten() })
    }

    /// Returns a row that another certified row refers to, and that therefore exists.
    pub(crate) async fn get_required_row<T: Table>(
        &self,
        key: &T::Key,
    ) -> Result<T::Value, ClientError> {
        LiveSource(self).get_required_row::<T>(key).await
    }

    /// Returns the value at each of `keys`, in order.
    pub async fn get_rows<T: Table>(
        &self,
        keys: &[T::Key],
    ) -> Result<Verified<Vec<Option<T::Value>>>, ClientError> {
        let ranges = keys.iter().map(|key| KeyRange::from_key(T::encode_key(key))).collect();
        let Verified { height, value } = self.read_ranges(ranges).await?;
        let decode_value = |rows: &Vec<Row>| Ok(decode_rows::<T>(rows)?.pop().map(|row| row.1));
        let value = value.iter().map(decode_value).collect::<Result<_, ClientError>>()?;
        Ok(Verified { height, value })
    }

    /// Returns every row whose key starts with `prefix`; `&()` selects the whole table.
    pub async fn scan_rows<T: Table>(
        &self,
        prefix: &impl KeyPart,
    ) -> Result<Verified<Vec<TableRow<T>>>, ClientError> {
        self.scan_ranges::<T>(vec![T::get_prefix_range(prefix)]).await
    }

    pub(crate) async fn scan_ranges<T: Table>(
        &self,
        ranges: Vec<KeyRange>,
    ) -> Result<Verified<Vec<TableRow<T>>>, ClientError> {
        let Verified { height, value } = self.read_ranges(ranges).await?;
        let rows = value.iter().flatten().map(T::decode_row);
        Ok(Verified { height, value: rows.collect::<Result<_, _>>()? })
    }

    /// Returns all rows of each range, live or archived, in as many requests as the size limits require.
    pub async fn read_ranges(
        &self,
        ranges: Vec<KeyRange>,
    ) -> Result<Verified<Vec<Vec<Row>>>, ClientError> {
        let mut rows = self.read_live_ranges(ranges.clone()).await?;
        LiveSource(self).add_archived_rows(&ranges, &mut rows.value, |_| true).await?;
        Ok(rows)
    }

    /// Like [`Client::read_ranges`], without the archived rows. An unsettled job has none.
    pub async fn read_live_ranges(
        &self,
        ranges: Vec<KeyRange>,
    ) -> Result<Verified<Vec<Vec<Row>>>, ClientError> {
        if ranges.len() <= MAX_QUERY_RANGE_COUNT {
            return self.read_pages(ranges, WaitCondition::None, 0).await;
        }
        let chunks = Vec::from_iter(ranges.chunks(MAX_QUERY_RANGE_COUNT).map(<[_]>::to_vec));
        let reads =
            chunks.into_iter().map(|ranges| self.read_pages(ranges, WaitCondition::None, 0));
        read_concurrently(reads.collect(), CONCURRENT_REQUEST_COUNT).await
    }

    /// Like [`Client::read_ranges`], but the first `range_count` ranges are all from the state at the
    /// returned height. Figures that are combined need that. Those ranges must fit in one reply.
    pub async fn read_consistent_ranges(
        &self,
        ranges: Vec<KeyRange>,
        range_count: usize,
    ) -> Result<Verified<Vec<Vec<Row>>>, ClientError> {
        let mut rows = self.read_pages(ranges.clone(), WaitCondition::None, range_count).await?;
        LiveSource(self).add_archived_rows(&ranges, &mut rows.value, |_| true).await?;
        Ok(rows)
    }

    /// Reads only live rows. `condition` and `complete_count` apply to the first page.
    pub(crate) async fn read_pages(
        &self,
        mut ranges: Vec<KeyRange>,
        mut condition: WaitCondition,
        mut complete_count: usize,
    ) -> Result<Verified<Vec<Vec<Row>>>, ClientError> {
        let mut rows = vec![Vec::new(); ranges.len()];
        let mut pending: VecDeque<usize> = (0..ranges.len()).collect();
        let mut first_height = None;
        loop {
            let request: Vec<KeyRange> = (pending.iter().take(MAX_QUERY_RANGE_COUNT))
                .map(|&index| ranges[index].clone())
                .collect();
            let unrequested_count = pending.len() - request.len();
            let page = self.read_state_page(&request, condition, complete_count).await?;
            let height = *first_height.get_or_insert(page.height);
            let mut page_bytes = 0;
            for range in page.ranges {
                let index = pending.pop_front().expect("a page has at most the requested ranges");
                page_bytes += count_row_bytes(&range.rows);
                rows[index].extend(range.rows);
                if let Some(resume_key) = range.resume_key {
                    ranges[index].start = resume_key;
                    pending.push_back(index);
                }
            }
            if pending.is_empty() {
                return Ok(Verified { height, value: rows });
            }
            // A Byzantine primary validator could otherwise serve a long list one row per request.
            if pending.len() > unrequested_count && page_bytes < MIN_TRUNCATED_PAGE_BYTES {
                self.shared.transport.rotate_primary_validator();
            }
            (condition, complete_count) = (WaitCondition::None, 0);
        }
    }

    /// Starts to follow the live rows whose key starts with `prefix`.
    pub fn watch_rows<T: Table>(&self, prefix: &impl KeyPart) -> Watch<T> {
        Watch(self.watch_ranges(vec![T::get_prefix_range(prefix)]), PhantomData)
    }

    /// Starts to follow the live rows of `ranges`.
    pub fn watch_ranges(&self, ranges: Vec<KeyRange>) -> RangeWatch {
        RangeWatch { client: self.clone(), ranges, last_height: None }
    }
}

impl RangeWatch {
    /// Returns all current rows of each range: at once on the first call, then when they change
    /// or after a few seconds without a change.
    ///
    /// It delays errors and replies without a new height, so it may be called in a tight loop.
    /// It is cancellation safe.
    pub async fn wait_for_update(&mut self) -> Result<Verified<Vec<Vec<Row>>>, ClientError> {
        let start = tokio::time::Instant::now();
        let condition = self.last_height.map_or(WaitCondition::None, |height| {
            WaitCondition::ChangeAfter(height, Duration::MAX)
        });
        let result = self.client.read_pages(self.ranges.clone(), condition, 0).await;
        match result.as_ref().map(|update| Some(update.height)) {
            Ok(height) if height > self.last_height => self.last_height = height,
            _ => tokio::time::sleep_until(start + RETRY_DELAY).await,
        }
        result
    }
}

impl<T: Table> Watch<T> {
    /// The typed form of [`RangeWatch::wait_for_update`].
    pub async fn wait_for_update(&mut self) -> Result<Verified<Vec<TableRow<T>>>, ClientError> {
        let Verified { height, value } = self.0.wait_for_update().await?;
        Ok(Verified { height, value: decode_rows::<T>(&value[0])? })
    }
}
