//! One verified query: failover, hedging and the cross-check for stale replies.

use crate::hedging::{Hedge, HedgePolicy, MAX_PROBE_BYTES};
use crate::progress::ByteCounter;
use crate::{Client, ClientError, ReplyError, height::ChainPosition};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use gerdt_types::{
    Height, KeyRange,
    api::{ErrorReply, QUERY_PATH, Query, QueryReply},
    decode, encode,
    limits::{MAX_QUERY_BYTES, MAX_QUERY_ROW_COUNT},
    proof::VerifiedRange,
};
use std::collections::VecDeque;
use std::time::{Duration, SystemTime};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// How long a validator may be silent before the request also goes to another one.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The minimum duration of a poll that fails or brings no new height.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(500);
/// The duration of a long poll, which bounds how long a Byzantine primary validator can withhold a
/// change.
const POLL_DURATION: Duration = Duration::from_secs(4);
/// The delay before the next attempt grows by this much with each failed one.
const BACKOFF_STEP: Duration = Duration::from_millis(3);
/// Leaves space for the hashes and headers around the rows.
const MAX_REPLY_BYTES: usize = 4 * MAX_QUERY_BYTES;
/// A larger reply is verified on another thread, so that the pages of one read use all cores.
const MAX_INLINE_REPLY_BYTES: usize = 256 << 10;
/// A reply is stale when it is this many blocks old.
const MAX_LAG_BLOCKS: u32 = 10;
/// Validators asked for their height after a stale reply, if a cross-check preceded it within
/// [`FULL_CROSS_CHECK_INTERVAL`]. Otherwise at least f+1 are asked.
const STALE_PROBE_COUNT: usize = 4;
/// Validators among which a new client chooses the fastest as its primary. With three sites, nine
/// clients in ten then use their own (journal/block-pipeline.md).
const NEARBY_PROBE_COUNT: usize = 6;
/// The fresher states on which a failed validation is repeated.
const MAX_REFRESH_COUNT: usize = 3;
/// When the whole ledger lags, every client probes at this interval, and adds to the load.
const STALE_PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// How long a decision waits while every validator that has replied may be faulty.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(4);
/// The period of the cross-check that does not depend on the local clock being right.
const CROSS_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// Above the time between the cross-checks of a client that polls, which repeats small random ones.
const FULL_CROSS_CHECK_INTERVAL: Duration = Duration::from_secs(20);

/// What a validator waits for before it replies.
#[derive(Clone, Copy)]
pub(crate) enum WaitCondition {
    /// Only for the client's own height.
    None,
    /// For a state above this height, for at most this long.
    BlockAfter(Height, Duration),
    /// For a change in the queried ranges above this height, for at most this long.
    ChangeAfter(Height, Duration),
}

/// A verified reply.
pub(crate) struct Page {
    pub height: Height,
    set_index: u32,
    /// The local time minus the timestamp of the certified header.
    pub age: Duration,
    /// The absolute difference between those two times.
    clock_difference: Duration,
    /// A prefix of the requested ranges, empty only if they are.
    pub ranges: Vec<VerifiedRange>,
    /// As received. Its certificate is unchecked if its header was already proven final.
    pub reply: QueryReply,
}

impl Page {
    pub fn get_position(&self) -> ChainPosition {
        ChainPosition { height: self.height, set_index: self.set_index }
    }

    fn validate_completeness(self, expected: usize) -> Result<Self, ReplyError> {
        let actual = self.ranges.iter().take_while(|range| range.resume_key.is_none()).count();
        if actual < expected { Err(ReplyError::Truncated { expected, actual }) } else { Ok(self) }
    }
}

/// Calls `check`, on a blocking thread if its input `is_large`.
async fn run_check<T: Send + 'static>(
    is_large: bool,
    check: impl FnOnce() -> T + Send + 'static,
) -> T {
    if !is_large {
        return check();
    }
    match tokio::task::spawn_blocking(check).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down.
        Err(Err(_)) => std::future::pending().await,
    }
}

impl Client {
    /// Returns what `reason` says about its URL, if no outage would give that reply. A proxy without a
    /// backend can reply like another service, so that counts only before the first height.
    fn describe_misconfiguration(&self, reason: &ReplyError) -> Option<&'static str> {
        const FOREIGN_TEXT: &str = "is no validator of this genesis, nor is any other";
        match reason {
            ReplyError::Status { status: 403, message }
                if serde_json::from_str::<ErrorReply>(message).is_ok() =>
            {
                Some("refuses this client's credential, and no read succeeds at any other")
            }
            ReplyError::InvalidCertificate(_) => Some(FOREIGN_TEXT),
            ReplyError::Status { status: 300..=407, .. } | ReplyError::Malformed(_) => {
                (self.get_height() == 0).then_some(FOREIGN_TEXT)
            }
            _ => None,
        }
    }

    /// Fails if each validator URL gives a reply that no outage would.
    async fn validate_urls(&self) -> Result<(), ClientError> {
        let urls = self.shared.transport.choose_order();
        let probes = urls
            .iter()
            .map(|url| self.attempt_query(url, &[], WaitCondition::None, Duration::ZERO));
        let mut probes = FuturesUnordered::from_iter(probes);
        let (deadline, mut failure) = (Instant::now() + self.shared.timeout, None);
        loop {
            match timeout_at(deadline, probes.next()).await {
                Ok(Some((url, Err(reason)))) => {
                    let Some(text) = self.describe_misconfiguration(&reason) else { return Ok(()) };
                    failure = Some(ClientError::InvalidConfig(format!(
                        "{url} {text} of `validator_urls`: {reason}"
                    )));
                }
                Ok(None) => return failure.map_or(Ok(()), Err),
                _ => return Ok(()),
            }
        }
    }

    /// Calls `validate`, and repeats it after a failure while another validator proves a greater
    /// height. A primary validator that lags by a few blocks lacks another client's recent deposit
    /// or authorization.
    pub async fn validate_with_refresh<E: From<ClientError>, F: Future<Output = Result<(), E>>>(
        &self,
        validate: impl Fn() -> F,
    ) -> Result<(), E> {
        for _ in 0..MAX_REFRESH_COUNT {
            let Err(error) = validate().await else { return Ok(()) };
            if !self.find_height_above(self.get_height()).await? {
                return Err(error);
            }
        }
        validate().await
    }

    /// Returns a verified reply whose height is at least that of every earlier reply.
    pub(crate) async fn query_page(
        &self,
        ranges: &[KeyRange],
        condition: WaitCondition,
    ) -> Result<Page, ClientError> {
        self.query_complete_page(ranges, condition, 0).await
    }

    /// Like [`Client::query_page`], but a reply counts as a failure unless it has all rows of the
    /// first `complete_count` ranges.
    pub(crate) async fn query_complete_page(
        &self,
        ranges: &[KeyRange],
        condition: WaitCondition,
        complete_count: usize,
    ) -> Result<Page, ClientError> {
        Box::pin(self.validate_live_rows(ranges)).await?;
        self.query_any_version(ranges, condition, complete_count).await
    }

    /// Like [`Client::query_complete_page`], but the rows may be of an earlier protocol version.
    pub(crate) async fn query_any_version(
        &self,
        ranges: &[KeyRange],
        condition: WaitCondition,
        complete_count: usize,
    ) -> Result<Page, ClientError> {
        self.refresh_floor().await?;
        self.shared.primary_choice.call_once(|| drop(tokio::spawn(self.clone().choose_primary())));
        let page = self.query_with_retries(ranges, condition, complete_count).await?;
        let height = page.height;
        if self.is_stale(&page) {
            let last_start = *self.shared.last_cross_check.lock();
            let probe_count = match last_start {
                Some(start) if start.elapsed() < FULL_CROSS_CHECK_INTERVAL => STALE_PROBE_COUNT,
                _ => self.get_full_probe_count(),
            };
            if self.schedule_cross_check(STALE_PROBE_INTERVAL)
                && self.cross_check_height(height, probe_count, HEDGE_DELAY).await?
            {
                return self.query_with_retries(ranges, WaitCondition::None, complete_count).await;
            }
        } else if self.schedule_cross_check(CROSS_CHECK_INTERVAL) {
            let (client, threshold) = (self.clone(), height + Height::from(MAX_LAG_BLOCKS));
            tokio::spawn(async move { client.cross_check_height(threshold, 1, HEDGE_DELAY).await });
        }
        Ok(page)
    }

    /// Makes the first of a few validators that proves a recent state the primary validator.
    async fn choose_primary(self) {
        let order = self.shared.transport.choose_order();
        let mut probes: FuturesUnordered<_> = (order.iter().take(NEARBY_PROBE_COUNT))
            .map(|url| self.attempt_query(url, &[], WaitCondition::None, Duration::ZERO))
            .collect();
        let deadline = Instant::now() + HEDGE_DELAY;
        while let Ok(Some((url, result))) = timeout_at(deadline, probes.next()).await {
            if result.is_ok_and(|page| !self.is_stale(&page)) {
                return self.shared.transport.replace_primary_validator(&order[0], url);
            }
        }
    }

    /// Returns whether `page` may be old. A timestamp in the future shows only that a clock is wrong.
    pub(crate) fn is_stale(&self, page: &Page) -> bool {
        page.clock_difference > self.get_max_age()
    }

    pub(crate) fn get_max_age(&self) -> Duration {
        self.get_block_interval() * MAX_LAG_BLOCKS
    }

    /// Returns a number of probes that includes an honest validator.
    fn get_full_probe_count(&self) -> usize {
        STALE_PROBE_COUNT.max(self.get_validators().get_max_faulty_count() + 1)
    }

    /// Adopts the greatest height that other validators prove, unless a reply that lags by more than
    /// `max_lag_blocks` already counts as stale.
    pub async fn enforce_max_lag(&self, max_lag_blocks: u64) -> Result<(), ClientError> {
        if max_lag_blocks < MAX_LAG_BLOCKS.into() {
            self.find_height_above(self.get_height()).await?;
        }
        Ok(())
    }

    /// Returns whether another validator proves a height above `threshold`, and if so adopts it.
    pub(crate) async fn find_height_above(&self, threshold: Height) -> Result<bool, ClientError> {
        self.cross_check_height(threshold, self.get_full_probe_count(), CONFIRMATION_TIMEOUT).await
    }

    /// Returns whether a cross-check is due, and if so records it as started.
    fn schedule_cross_check(&self, min_interval: Duration) -> bool {
        let mut last_start = self.shared.last_cross_check.lock();
        let is_due = last_start.is_none_or(|start| start.elapsed() >= min_interval);
        if is_due {
            *last_start = Some(Instant::now());
        }
        is_due
    }

    /// Asks `probe_count` other validators for their height. The one that proves the greatest above
    /// `threshold` becomes the primary validator. Returns whether any did. It waits for
    /// [`HEDGE_DELAY`], or for `timeout` while at most f have replied, the primary validator included.
    async fn cross_check_height(
        &self,
        threshold: Height,
        probe_count: usize,
        timeout: Duration,
    ) -> Result<bool, ClientError> {
        let order = self.shared.transport.choose_order();
        let start = Instant::now();
        let mut probes: FuturesUnordered<_> = (order[1..].iter().take(probe_count))
            .map(|url| self.attempt_query(url, &[], WaitCondition::None, Duration::ZERO))
            .collect();
        let max_faulty_count = self.get_validators().get_max_faulty_count();
        let (mut best, mut best_height, mut reply_count) = (None, threshold, 0);
        // Faulty validators can reply first, with a height that is only slightly greater.
        while (best.is_none() || reply_count <= max_faulty_count)
            && let deadline =
                start + if reply_count < max_faulty_count { timeout } else { HEDGE_DELAY }
            && let Ok(Some((url, result))) = timeout_at(deadline, probes.next()).await
        {
            let Ok(page) = result else { continue };
            reply_count += 1;
            if page.height > best_height {
                (best, best_height) = (Some((url, page.get_position())), page.height);
            }
        }
        let Some((url, position)) = best else { return Ok(false) };
        self.raise_floor(position).await?;
        self.shared.transport.replace_primary_validator(&order[0], url);
        Ok(true)
    }

    /// Repeats [`Client::query_with_failover`] during an outage through which this client waits.
    async fn query_with_retries(
        &self,
        ranges: &[KeyRange],
        condition: WaitCondition,
        complete_count: usize,
    ) -> Result<Page, ClientError> {
        let attempt = || async {
            let result = self.query_with_failover(ranges, condition, complete_count).await;
            if let Err(ClientError::Unavailable { reason, .. }) = &result
                && self.outage_policy.is_some()
                && self.describe_misconfiguration(reason).is_some()
            {
                self.validate_urls().await?;
                // Some URLs are down, but a quorum may know that the key is revoked.
                if matches!(reason, ReplyError::Status { status: 403, .. })
                    && self.is_credential_revoked().await
                {
                    let reason = format!("validators refuse this client's credential: {reason}");
                    return Err(ClientError::InvalidConfig(reason));
                }
            }
            result
        };
        self.retry_during_outage(attempt).await
    }

    /// Asks the primary validator, then one more validator after each failure or [`HEDGE_DELAY`] of
    /// silence, or as [`HedgePolicy`] allows. The sender of the first verified reply becomes the primary validator.
    async fn query_with_failover(
        &self,
        ranges: &[KeyRange],
        condition: WaitCondition,
        complete_count: usize,
    ) -> Result<Page, ClientError> {
        let transport = &self.shared.transport;
        let order = transport.choose_order();
        let mut next_start = Instant::now();
        let poll_end = match condition {
            WaitCondition::None => next_start,
            WaitCondition::BlockAfter(_, max_wait) | WaitCondition::ChangeAfter(_, max_wait) => {
                next_start + max_wait.min(POLL_DURATION)
            }
        };
        let (counter, mut deadline) = (ByteCounter::default(), poll_end + self.shared.timeout);
        let (mut next_urls, mut failed_urls) =
            (VecDeque::from_iter(order.iter().map(|url| &**url)), Vec::new());
        let recent_counter = ByteCounter::default();
        let mut policy = HedgePolicy::new(recent_counter.clone());
        let mut attempts = FuturesUnordered::new();
        let mut attempt_count = 0;
        let mut failure = (&*order[0], ReplyError::Timeout);
        // Each has its own delay, so that one validator's refusals do not delay the others' attempts.
        let mut retries = FuturesUnordered::new();
        let start_attempt = |url, wait, max_bytes| {
            let attempt = self.attempt_limited_query(url, ranges, condition, wait, max_bytes);
            counter.count_bytes(recent_counter.count_bytes(attempt)).map(|(url, result)| {
                (url, result.and_then(|page| page.validate_completeness(complete_count)))
            })
        };
        while !next_urls.is_empty() || !attempts.is_empty() || !retries.is_empty() {
            tokio::select! {
                biased;
                Some((url, result)) = attempts.next() => match result {
                    Ok(page @ Page { .. }) => {
                        self.raise_floor(page.get_position()).await?;
                        transport.replace_primary_validator(&order[0], url);
                        return Ok(page);
                    }
                    Err(ReplyError::TooLarge { max_bytes: MAX_PROBE_BYTES }) => {
                        policy.record_large_reply();
                        next_urls.push_back(url);
                        attempt_count -= 1;
                    }
                    Err(reason) => {
                        tracing::debug!(%url, %reason, "query failed");
                        if self.shared.retries_refused_reads
                            && matches!(reason, ReplyError::Status { status: 429 | 503, .. } | ReplyError::Behind { .. })
                        {
                            retries.push(sleep(HEDGE_DELAY).map(move |()| url));
                        } else {
                            failed_urls.push(url);
                        }
                        failure = (url, reason);
                        next_start = Instant::now() + BACKOFF_STEP * attempt_count as u32;
                    }
                },
                () = sleep_until(next_start), if !next_urls.is_empty() => {
                    let max_bytes = match policy.choose_hedge(!attempts.is_empty()) {
                        Hedge::Full => MAX_REPLY_BYTES,
                        Hedge::Probe => MAX_PROBE_BYTES,
                        Hedge::None => {
                            next_start = Instant::now() + HEDGE_DELAY;
                            continue;
                        }
                    };
                    let url = next_urls.pop_front().expect("next_urls is not empty");
                    let wait = poll_end.saturating_duration_since(Instant::now());
                    attempts.push(start_attempt(url, wait, max_bytes));
                    attempt_count += 1;
                    next_start = Instant::now() + wait + HEDGE_DELAY;
                }
                () = sleep_until(deadline) => {
                    if !counter.take_progress(self.shared.timeout) {
                        break;
                    }
                    deadline += self.shared.timeout;
                    // The slow reply may be Byzantine, and the others may have recovered.
                    next_urls.extend(failed_urls.drain(..));
                }
                Some(url) = retries.next() => {
                    let wait = poll_end.saturating_duration_since(Instant::now());
                    attempts.push(start_attempt(url, wait, MAX_REPLY_BYTES));
                }
            }
        }
        let (url, reason) = failure;
        Err(ClientError::Unavailable { attempt_count, url: url.to_string(), reason })
    }

    /// Queries one validator, which waits for `condition` for at most `wait`.
    pub(crate) async fn attempt_query<'a>(
        &self,
        url: &'a str,
        ranges: &[KeyRange],
        condition: WaitCondition,
        wait: Duration,
    ) -> (&'a str, Result<Page, ReplyError>) {
        self.attempt_limited_query(url, ranges, condition, wait, MAX_REPLY_BYTES).await
    }

    async fn attempt_limited_query<'a>(
        &self,
        url: &'a str,
        ranges: &[KeyRange],
        condition: WaitCondition,
        wait: Duration,
        max_bytes: usize,
    ) -> (&'a str, Result<Page, ReplyError>) {
        let floor = self.shared.floor.get_position();
        let (min_height, changed_after, wait) = match condition {
            WaitCondition::BlockAfter(height, _) if !wait.is_zero() => (height + 1, None, wait),
            WaitCondition::ChangeAfter(height, _) if !wait.is_zero() => {
                (height + 1, Some(height), wait)
            }
            // An honest validator may be a block behind the one that raised the floor.
            _ => (floor.height, None, 2 * HEDGE_DELAY),
        };
        let query = Query {
            ranges: ranges.to_vec(),
            max_rows: MAX_QUERY_ROW_COUNT as u32,
            min_height: min_height.max(floor.height),
            changed_after,
            wait_ms: wait.as_millis() as u32,
        };
        (url, self.fetch_page(url, &query, floor, max_bytes).await)
    }

    /// Sends `query` to `url` and verifies the reply.
    async fn fetch_page(
        &self,
        url: &str,
        query: &Query,
        floor: ChainPosition,
        max_bytes: usize,
    ) -> Result<Page, ReplyError> {
        let reply = self.post_bytes(url, QUERY_PATH, encode(query).into(), max_bytes).await?;
        let is_large = reply.len() > MAX_INLINE_REPLY_BYTES;
        let QueryReply { finality, proofs } = run_check(is_large, move || decode(&reply)).await?;
        let header = self.verify_finality(url, &finality).await?;
        let (height, ranges) = (header.state.height, &query.ranges);
        if height < floor.height {
            return Err(ReplyError::Behind { height, min_height: floor.height });
        }
        let set_index = header.validator_set_index;
        if set_index < floor.set_index {
            return Err(ReplyError::RetiredValidatorSet { set_index, min_index: floor.set_index });
        }
        if proofs.len() > ranges.len() || proofs.is_empty() != ranges.is_empty() {
            return Err(ReplyError::WrongItemCount {
                expected: ranges.len(),
                actual: proofs.len(),
            });
        }
        let (root, ranges) = (header.state.root, ranges.clone());
        let (ranges, proofs) = run_check(is_large, move || {
            let pages = proofs.iter().zip(&ranges).map(|(proof, range)| proof.verify(&root, range));
            pages.collect::<Result<_, _>>().map(|ranges| (ranges, proofs))
        })
        .await?;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let timestamp = Duration::from_millis(header.timestamp_ms);
        let (age, clock_difference) = (now.saturating_sub(timestamp), now.abs_diff(timestamp));
        let reply = QueryReply { finality, proofs };
        Ok(Page { height, set_index, age, clock_difference, ranges, reply })
    }
}
