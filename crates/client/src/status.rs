//! The state of the network as a whole.

use crate::{
    Client, ClientError, ReplyError,
    query::{Page, RETRY_DELAY, WaitCondition},
};
use futures::{StreamExt, future, stream::FuturesUnordered};
use gerdt_types::tables::{ActiveProtocolVersion, LaneHeights};
use gerdt_types::{ChainId, Height, Lane, ValidatorInfo, ValidatorSet, compute_inclusion_heights};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// The ledger has no quorum if no block follows a stale one for this long.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(4);
/// A lane is stalled if its inclusion height lags by this much more than one turn of every leader.
const MAX_INCLUSION_LAG_BLOCKS: u64 = 64;

/// The result of [`Client::fetch_status`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct NetworkStatus {
    pub chain_name: String,
    pub chain_id: ChainId,
    /// The active protocol version, which may be later than this binary's.
    pub protocol_version: u32,
    /// Whether blocks are still converting the state of an earlier version.
    pub is_migrating: bool,
    /// The height of the latest certified state.
    pub height: Height,
    /// The age of the latest final block by the local clock, and at least the time for which this
    /// client has seen no later one.
    pub block_age_s: f64,
    /// Whether blocks are becoming final.
    pub has_quorum: bool,
    /// For each lane on which deadlines wait, the blocks by which they expire late (T4).
    pub inclusion_lag_blocks: BTreeMap<Lane, u64>,
    /// The lanes that lag so far that their windows or leases do not expire.
    pub stalled_lanes: Vec<Lane>,
    pub validator_count: usize,
    pub quorum_count: usize,
    /// The validator that replied.
    pub validator_url: String,
}

/// The result of probing one validator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, schemars::JsonSchema)]
pub struct ValidatorHealth {
    pub name: String,
    /// The height that it proved with a certificate.
    pub height: Option<Height>,
    /// Its own, unverified report.
    pub is_voting: Option<bool>,
    /// Why it did not prove this client's height.
    pub error: Option<String>,
}

impl Client {
    /// Asks every validator of the current set, at its `rpc_url`, to prove this client's height.
    pub async fn probe_validators(&self) -> Vec<ValidatorHealth> {
        let validators = self.get_validators().0.into_iter();
        future::join_all(validators.map(|info| self.probe_validator(info))).await
    }

    async fn probe_validator(&self, info: ValidatorInfo) -> ValidatorHealth {
        let query = self.attempt_query(&info.rpc_url, &[], WaitCondition::None, Duration::ZERO);
        let (reply, status) =
            tokio::join!(timeout(PROBE_TIMEOUT, query), self.fetch_node_status_from(&info.rpc_url));
        let result = reply.map_or(Err(ReplyError::Timeout), |(_, page)| Ok(page?.height));
        ValidatorHealth {
            name: info.name,
            height: match result {
                Ok(height) | Err(ReplyError::Behind { height, .. }) => Some(height),
                Err(_) => None,
            },
            is_voting: status.ok().map(|status| status.is_voting),
            error: result.err().map(|error| error.to_string()),
        }
    }

    /// Fails unless the client has a recent state, or a quorum of validators replies. A validator that
    /// is cut off serves its last state while windows close. Those of a halted ledger pause (T1).
    pub async fn validate_connection(&self) -> Result<(), ClientError> {
        if !self.is_stale(&self.query_page(&[], WaitCondition::None).await?) {
            return Ok(());
        }
        let validators = self.get_validators();
        let quorum_count = validators.get_quorum_count();
        let (reply_count, latest_page) = self.survey_validators(validators).await;
        if let Some((url, page)) = latest_page.filter(|(_, page)| page.height > self.get_height()) {
            self.raise_floor(page.get_position()).await?;
            self.shared.transport.replace_primary_validator(&self.get_primary_url(), &url);
            if !self.is_stale(&page) {
                return Ok(());
            }
        }
        if reply_count >= quorum_count {
            return Ok(());
        }
        let elapsed_s = self.shared.floor.get_age().as_secs();
        Err(ClientError::NoQuorum { height: self.get_height(), elapsed_s, quorum_count })
    }

    /// Returns the number of `validators` that reply, up to a quorum, and their highest state.
    async fn survey_validators(&self, validators: ValidatorSet) -> (usize, Option<(String, Page)>) {
        let quorum_count = validators.get_quorum_count();
        let url_lists = self.list_independent_urls(validators, quorum_count);
        let mut probes = FuturesUnordered::new();
        for (index, urls) in url_lists.iter().enumerate() {
            probes.extend(urls.iter().map(|url| async move {
                (index, self.attempt_query(url, &[], WaitCondition::None, Duration::ZERO).await)
            }));
        }
        let (mut counts, mut pages) = ([0; 2], Vec::new());
        let deadline = Instant::now() + QUORUM_TIMEOUT;
        while !counts.contains(&quorum_count)
            && let Ok(Some((index, (url, result)))) = timeout_at(deadline, probes.next()).await
        {
            counts[index] += usize::from(matches!(result, Ok(_) | Err(ReplyError::Behind { .. })));
            pages.extend(result.map(|page| (url.to_owned(), page)));
        }
        (counts[0].max(counts[1]), pages.into_iter().max_by_key(|(_, page)| page.height))
    }

    /// Returns the client's URLs, and each `rpc_url` if those are fewer than `min_count`. Two URLs may
    /// name one validator, so each list needs its own count.
    pub(crate) fn list_independent_urls(
        &self,
        validators: ValidatorSet,
        min_count: usize,
    ) -> Vec<BTreeSet<String>> {
        let mut url_lists = vec![BTreeSet::from_iter(self.shared.transport.get_urls())];
        if url_lists[0].len() < min_count {
            url_lists.push(validators.0.into_iter().map(|info| info.rpc_url).collect());
        }
        url_lists
    }

    /// Returns the latest state, and whether the height advances. The local clock may be wrong in
    /// either direction, so only a new block shows that.
    async fn observe_progress(&self) -> Result<(Page, bool), ClientError> {
        let first = self.query_page(&[], WaitCondition::None).await?;
        let next = self.wait_for_next_block(&first).await?;
        if next.height > first.height && !self.is_stale(&next) {
            return Ok((next, true));
        }
        // The primary validator may be cut off, or may serve successive states of a halted ledger.
        if !self.find_height_above(next.height).await? && next.height == first.height {
            return Ok((next, false));
        }
        let latest = self.query_page(&[], WaitCondition::None).await?;
        let next = self.wait_for_next_block(&latest).await?;
        let has_quorum =
            next.height > latest.height && (!self.is_stale(&next) || self.confirm_progress().await);
        Ok((next, has_quorum))
    }

    /// Returns whether the heights of f+1 validators advance. Fewer can replay old states.
    async fn confirm_progress(&self) -> bool {
        let validators = self.get_validators();
        let max_faulty_count = validators.get_max_faulty_count();
        let url_lists = self.list_independent_urls(validators, 2 * max_faulty_count + 1);
        let mut confirmations = FuturesUnordered::from_iter(url_lists.iter().map(|urls| {
            let probes =
                FuturesUnordered::from_iter(urls.iter().map(|url| self.wait_for_advance(url)));
            async move { probes.skip(max_faulty_count).next().await }
        }))
        .filter_map(future::ready);
        let confirmation = timeout(self.get_max_age() + QUORUM_TIMEOUT, confirmations.next());
        confirmation.await == Ok(Some(()))
    }

    /// Returns once the validator at `url` has proven one height and then a greater one.
    async fn wait_for_advance(&self, url: &str) {
        let mut condition = WaitCondition::None;
        loop {
            let start = Instant::now();
            match (self.attempt_query(url, &[], condition, QUORUM_TIMEOUT).await.1, condition) {
                (Ok(page), WaitCondition::None) => {
                    condition = WaitCondition::BlockAfter(page.height, QUORUM_TIMEOUT);
                }
                (Ok(page), WaitCondition::BlockAfter(height, _)) if page.height > height => return,
                _ => sleep_until(start + RETRY_DELAY).await,
            }
        }
    }

    /// Returns a state above `page`, or the same state once the next block is overdue.
    async fn wait_for_next_block(&self, page: &Page) -> Result<Page, ClientError> {
        let deadline =
            Instant::now() + self.get_max_age().saturating_sub(page.age) + QUORUM_TIMEOUT;
        loop {
            let start = Instant::now();
            let condition = WaitCondition::BlockAfter(page.height, deadline - start);
            let next = self.query_page(&[], condition).await?;
            if next.height > page.height || Instant::now() >= deadline {
                return Ok(next);
            }
            sleep_until(start + RETRY_DELAY).await;
        }
    }

    /// Returns the certified height and whether it is advancing.
    pub async fn fetch_status(&self) -> Result<NetworkStatus, ClientError> {
        let (page, has_quorum) = self.observe_progress().await?;
        let block_age = page.age.max(self.shared.floor.get_age());
        let activated_version = self.get_row::<ActiveProtocolVersion>(&()).await?.value;
        let lane_heights = self.get_row::<LaneHeights>(&()).await?;
        let validators = self.get_validators();
        let inclusion_heights = compute_inclusion_heights(
            lane_heights.value.unwrap_or_default(),
            validators.get_quorum_count(),
        );
        let lags = [Lane::Claim, Lane::Challenge, Lane::Dispute].map(|lane| {
            (lane, lane_heights.height.saturating_sub(inclusion_heights[lane as usize]))
        });
        let max_lag_blocks = MAX_INCLUSION_LAG_BLOCKS + validators.0.len() as u64;
        let stalled_lags = lags.iter().filter(|(_, lag_blocks)| *lag_blocks > max_lag_blocks);
        Ok(NetworkStatus {
            chain_name: self.get_genesis().chain_name.clone(),
            chain_id: self.get_chain_id(),
            protocol_version: activated_version.unwrap_or(self.get_genesis().protocol_version),
            is_migrating: matches!(
                self.fetch_phase().await?,
                gerdt_types::ChainPhase::Migrating(_)
            ),
            height: page.height,
            block_age_s: block_age.as_secs_f64(),
            has_quorum,
            inclusion_lag_blocks: lags.into(),
            stalled_lanes: stalled_lags.map(|(lane, _)| *lane).collect(),
            validator_count: validators.0.len(),
            quorum_count: validators.get_quorum_count(),
            validator_url: self.get_primary_url(),
        })
    }
}
