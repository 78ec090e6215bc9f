//! Reading successive states, and detection of a ledger that has stopped.

use crate::{
    Client, ClientError, MaybeOutage, Verified,
    query::{RETRY_DELAY, WaitCondition},
};
use gerdt_types::{Height, KeyRange, Row};
use tokio::time::{Duration, Instant, sleep_until};

/// Reads from successive states. If no block has been final for the client's timeout, that is an outage.
pub(crate) struct BlockPoller<'a> {
    client: &'a Client,
    last_height: Option<Height>,
}

impl<'a> BlockPoller<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client, last_height: None }
    }

    /// Reads `ranges` from a state above that of the previous call, once they have changed or
    /// `max_wait` has passed. Proving them at every block would make the load grow with the backlog.
    pub async fn read_next_state(
        &mut self,
        ranges: &[KeyRange],
        max_wait: Duration,
    ) -> Result<Verified<Vec<Vec<Row>>>, ClientError> {
        self.read_after(ranges, |height| WaitCondition::ChangeAfter(height, max_wait)).await
    }

    /// Like [`Self::read_next_state`], whether or not `ranges` have changed.
    pub async fn read_next_block(
        &mut self,
        ranges: &[KeyRange],
    ) -> Result<Verified<Vec<Vec<Row>>>, ClientError> {
        self.read_after(ranges, |height| WaitCondition::BlockAfter(height, Duration::MAX)).await
    }

    async fn read_after(
        &mut self,
        ranges: &[KeyRange],
        create_condition: impl FnOnce(Height) -> WaitCondition,
    ) -> Result<Verified<Vec<Vec<Row>>>, ClientError> {
        if self.last_height.is_none()
            && let Some(page) = self.client.find_cached_page(ranges).await?
        {
            self.last_height = Some(page.height);
            let value = page.ranges.into_iter().map(|range| range.rows).collect();
            return Ok(Verified { height: page.height, value });
        }
        let condition = self.last_height.map_or(WaitCondition::None, create_condition);
        // Each chunk of a bulk write has a poller, so their queries do not refresh the cache.
        let (client, start) = (self.client.without_read_cache(), Instant::now());
        loop {
            let retry_time = Instant::now() + RETRY_DELAY;
            let error = match client.read_pages(ranges.to_vec(), condition, 0).await {
                Ok(reply) if Some(reply.height) > self.last_height => {
                    self.last_height = Some(reply.height);
                    return Ok(reply);
                }
                Ok(reply) => ClientError::NoQuorum {
                    height: reply.height,
                    elapsed_s: start.elapsed().as_secs(),
                    quorum_count: self.client.get_validators().get_quorum_count(),
                },
                Err(error) if error.is_outage() => error,
                Err(error) => return Err(error),
            };
            if start.elapsed() >= self.client.shared.timeout && !self.client.record_outage(&error) {
                return Err(error);
            }
            sleep_until(retry_time).await;
        }
    }
}
