//! Keeps a client from reading the rows of a chain that has not finished its upgrade.

use crate::query::WaitCondition;
use crate::{Client, ClientError, decode_rows};
use gerdt_types::tables::{ActiveProtocolVersion, LaneHeights, Migrations, Table};
use gerdt_types::{ChainPhase, KeyRange, LIVE_ROW_VERSION};
use std::sync::atomic::Ordering;

/// The tables that every version has in one layout, which suffice for the status.
const STATUS_TABLE_IDS: [u8; 3] = [ActiveProtocolVersion::ID, LaneHeights::ID, Migrations::ID];

impl Client {
    /// Returns the rules that the next block follows.
    pub async fn fetch_phase(&self) -> Result<ChainPhase, ClientError> {
        let ranges =
            [ActiveProtocolVersion::get_prefix_range(&()), Migrations::get_prefix_range(&())];
        let page = self.query_any_version(&ranges, WaitCondition::None, ranges.len()).await?;
        let version = decode_rows::<ActiveProtocolVersion>(&page.ranges[0].rows)?.pop();
        let progress = decode_rows::<Migrations>(&page.ranges[1].rows)?.pop();
        Ok(match version.map_or(self.get_genesis().protocol_version, |row| row.1) {
            version @ ..LIVE_ROW_VERSION => ChainPhase::Frozen(version),
            _ => progress.map_or(ChainPhase::Live, |row| ChainPhase::Migrating(row.1)),
        })
    }

    /// Fails unless `ranges` have the live layout. Heights never fall, so one proof is enough.
    pub(crate) async fn validate_live_rows(&self, ranges: &[KeyRange]) -> Result<(), ClientError> {
        let is_status = |range: &KeyRange| STATUS_TABLE_IDS.iter().any(|id| range.start == [*id]);
        if self.shared.is_live.load(Ordering::Relaxed) || ranges.iter().all(is_status) {
            return Ok(());
        }
        let validate_phase = || async {
            match self.fetch_phase().await? {
                ChainPhase::Frozen(version) => Err(ClientError::OldProtocol(version)),
                ChainPhase::Migrating(_) => Err(ClientError::Migrating),
                ChainPhase::Live => Ok(()),
            }
        };
        self.retry_during_outage(|| self.validate_with_refresh(validate_phase)).await?;
        self.shared.is_live.store(true, Ordering::Relaxed);
        Ok(())
    }
}
