//! Activation of a protocol version (U2, U4).

use crate::ledger::{Ledger, Result};
use gerdt_types::tables::{ActiveProtocolVersion, Version4Heights};
use gerdt_types::validate_protocol_version;

impl Ledger<'_> {
    /// Ends a block that names `version`. The block itself has run under the earlier rules.
    pub fn activate_protocol(&mut self, version: u32) -> Result<()> {
        if version > self.protocol_version {
            validate_protocol_version(version)?;
            self.put_row::<ActiveProtocolVersion>(&(), &version);
            self.restart_watermarks(&self.validators.clone())?;
            self.protocol_version = version;
            self.put_row::<Version4Heights>(&(), &(self.height + 1));
            self.migrate_timers()?;
            self.migrate_payouts()?;
            self.migrate_scheduler()?;
            self.migrate_version_3_games()?;
            self.queue_version_3_runs()?;
            self.start_result_migration();
        }
        Ok(())
    }
}
