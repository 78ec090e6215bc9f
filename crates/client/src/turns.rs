//! Early notice of a worker's turns. Nothing in this module is proven.

use crate::{Client, ReplyError};
use gerdt_types::api::{TURNS_PATH, TurnHints, TurnQuery};
use gerdt_types::{Height, WorkerId, decode, encode};
use tokio::time::{Duration, Instant, sleep_until, timeout};

const POLL_DURATION: Duration = Duration::from_secs(2);
const MAX_REPLY_BYTES: usize = 64 << 10;
/// The limit on a hint's distance from the verified height, and so on the lifetime of a false one.
const MAX_LEAD_BLOCKS: u64 = 64;

impl Client {
    /// Asks the home for the turns that proposals above `after_height` give to `worker`. Without a
    /// plausible reply, as from a release that lacks the endpoint, it returns `None` after 2 s.
    pub async fn poll_turn_hints(
        &self,
        worker: WorkerId,
        after_height: Height,
    ) -> Option<TurnHints> {
        let (url, poll_end) = (self.get_home_url(), Instant::now() + POLL_DURATION);
        let query = TurnQuery { worker, after_height, wait_ms: POLL_DURATION.as_millis() as u32 };
        let fetch_hints = async {
            let post = self.post_bytes(&url, TURNS_PATH, encode(&query).into(), MAX_REPLY_BYTES);
            let reply = timeout(2 * POLL_DURATION, post).await.map_err(|_| ReplyError::Timeout)?;
            Ok::<TurnHints, ReplyError>(decode(&reply?)?)
        };
        let result = fetch_hints.await;
        let heights = after_height + 1..=self.get_height() + MAX_LEAD_BLOCKS;
        match result {
            Ok(hints) if heights.contains(&hints.height) => return Some(hints),
            Ok(_) => {}
            Err(reason) => tracing::debug!(%url, %reason, "cannot read turn hints"),
        }
        sleep_until(poll_end).await;
        None
    }
}
