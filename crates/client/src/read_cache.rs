//! Answers the small reads of one operation from the reply to its latest query.
//!
//! Rows are reused only while they are from the highest state that the client has verified. So the cache
//! gives only replies that a lagging validator could give too. See `journal/read-cache.md`.

use crate::{Client, ClientError, height::ChainPosition, query::WaitCondition};
use gerdt_types::{Height, KeyRange, Row, limits::MAX_QUERY_RANGE_COUNT, proof::VerifiedRange};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::time::Instant;

/// Each cached range adds a proof of about 700 bytes to a reply.
const MAX_RANGE_COUNT: usize = 48;
/// A range with more bytes leaves the cache.
const MAX_RANGE_BYTES: usize = 16 << 10;
/// The range of a query that has no other enters the cache if it has at most this many bytes.
const MAX_ADOPTED_BYTES: usize = 1 << 10;

#[derive(Default)]
pub(crate) struct ReadCache {
    /// Each query also requests these.
    ranges: Vec<KeyRange>,
    state: Option<CachedState>,
}

/// Complete ranges of one certified state.
struct CachedState {
    position: ChainPosition,
    timestamp_ms: u64,
    request_time: Instant,
    ranges: Vec<(KeyRange, Vec<Row>)>,
}

/// The rows of a prefix of the requested ranges, from one certified state.
pub(crate) struct StatePage {
    pub height: Height,
    pub timestamp_ms: u64,
    pub ranges: Vec<VerifiedRange>,
}

fn includes_range(outer: &KeyRange, inner: &KeyRange) -> bool {
    let includes_end = |end: &Vec<u8>| inner.end.as_ref().is_some_and(|inner| inner <= end);
    outer.start <= inner.start && outer.end.as_ref().is_none_or(includes_end)
}

pub(crate) fn count_row_bytes(rows: &[Row]) -> usize {
    rows.iter().map(|row| row.0.len() + row.1.len()).sum()
}

impl ReadCache {
    fn add_range(&mut self, range: KeyRange) {
        if self.ranges.len() < MAX_RANGE_COUNT
            && !self.ranges.iter().any(|outer| includes_range(outer, &range))
        {
            self.ranges.push(range);
        }
    }

    /// Stores those `replies` to `request` that are of cached ranges in `state`, which is empty.
    fn store_reply(
        &mut self,
        mut state: CachedState,
        request: Vec<KeyRange>,
        replies: &[VerifiedRange],
    ) {
        for (range, reply) in request.into_iter().zip(replies) {
            let Some(index) = self.ranges.iter().position(|other| *other == range) else {
                continue;
            };
            if count_row_bytes(&reply.rows) > MAX_RANGE_BYTES {
                self.ranges.remove(index);
            } else if reply.resume_key.is_none() {
                state.ranges.push((range, reply.rows.clone()));
            }
        }
        match &mut self.state {
            Some(old) if old.position.height > state.position.height => {}
            Some(old) if old.position == state.position => {
                old.ranges.retain(|old| state.ranges.iter().all(|new| new.0 != old.0));
                old.ranges.extend(state.ranges);
                old.request_time = state.request_time;
            }
            old => *old = Some(state),
        }
    }
}

impl CachedState {
    fn find_page(&self, ranges: &[KeyRange]) -> Option<StatePage> {
        let find_rows = |range: &KeyRange| {
            let (_, rows) = self.ranges.iter().find(|(outer, _)| includes_range(outer, range))?;
            let rows = rows.iter().filter(|row| range.contains(&row.0)).cloned().collect();
            Some(VerifiedRange { rows, resume_key: None })
        };
        let ranges = ranges.iter().map(find_rows).collect::<Option<_>>()?;
        Some(StatePage { height: self.position.height, timestamp_ms: self.timestamp_ms, ranges })
    }
}

impl Client {
    /// Returns a clone whose queries also fetch `ranges` and the small ranges that it has read, so that
    /// most of its reads need no request. It shares the cache of `self`, if that has one.
    ///
    /// Use it for one operation. Its reads can miss the last few blocks, unless it has seen a receipt since.
    pub fn with_read_cache(&self, ranges: impl IntoIterator<Item = KeyRange>) -> Self {
        let cache: Arc<Mutex<ReadCache>> = self.read_cache.clone().unwrap_or_default();
        ranges.into_iter().for_each(|range| cache.lock().add_range(range));
        Self { read_cache: Some(cache), ..self.clone() }
    }

    /// Returns a clone that sends a request for each read.
    pub fn without_read_cache(&self) -> Self {
        Self { read_cache: None, ..self.clone() }
    }

    /// Returns all rows of `ranges`, if the cache has them from a recent state at the client's height.
    pub(crate) async fn find_cached_page(
        &self,
        ranges: &[KeyRange],
    ) -> Result<Option<StatePage>, ClientError> {
        let Some(cache) = &self.read_cache else { return Ok(None) };
        self.refresh_floor().await?;
        let is_current = |state: &&CachedState| {
            state.position == self.shared.floor.get_position()
                && state.request_time.elapsed() < self.get_max_age()
        };
        Ok(cache.lock().state.as_ref().filter(is_current).and_then(|state| state.find_page(ranges)))
    }

    /// Like [`Client::query_complete_page`], through the cache if there is one and no `condition`.
    pub(crate) async fn read_state_page(
        &self,
        ranges: &[KeyRange],
        condition: WaitCondition,
        complete_count: usize,
    ) -> Result<StatePage, ClientError> {
        let cache = self.read_cache.as_ref().filter(|_| matches!(condition, WaitCondition::None));
        let mut request = ranges.to_vec();
        if let Some(cache) = cache {
            if let Some(page) = self.find_cached_page(ranges).await? {
                return Ok(page);
            }
            // They come last, so that a truncated reply lacks only them.
            let cache = cache.lock();
            let further_ranges = cache.ranges.iter().filter(|range| !ranges.contains(range));
            let max_count = MAX_QUERY_RANGE_COUNT.saturating_sub(ranges.len());
            request.extend(further_ranges.take(max_count).cloned());
        }
        let request_time = Instant::now();
        let mut page = self.query_complete_page(&request, condition, complete_count).await?;
        let header = page.reply.finality.headers.last().expect("a verified proof has a header");
        let (position, timestamp_ms) = (page.get_position(), header.timestamp_ms);
        if let Some(mut cache) = cache.map(|cache| cache.lock()) {
            if let [range] = ranges
                && count_row_bytes(&page.ranges[0].rows) <= MAX_ADOPTED_BYTES
            {
                cache.add_range(range.clone());
            }
            let state = CachedState { position, timestamp_ms, request_time, ranges: Vec::new() };
            cache.store_reply(state, request, &page.ranges);
        }
        page.ranges.truncate(ranges.len());
        Ok(StatePage { height: position.height, timestamp_ms, ranges: page.ranges })
    }
}
