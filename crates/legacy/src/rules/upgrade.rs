//! Activation of a protocol version (U2, U4).

use crate::rules::ledger::{Ledger, Result};
use crate::types::tables::{ActiveProtocolVersion, ResultRuns, Version4Heights, Version5Heights};
use crate::types::{CheckedRuns, TableRead, validate_protocol_version};

impl Ledger<'_> {
    /// Ends a block that names `version`, with the migrations of every version up to it. The block
    /// itself has run under the earlier rules.
    pub fn activate_protocol(&mut self, version: u32) -> Result<()> {
        if version <= self.protocol_version {
            return Ok(());
        }
        validate_protocol_version(version)?;
        self.put_row::<ActiveProtocolVersion>(&(), &version);
        if self.protocol_version < 4 {
            self.migrate_to_version_4(version)?;
        }
        if version >= 5 {
            self.migrate_to_version_5()?;
        }
        Ok(())
    }

    /// Runs under the rules of version 4, also if `target_version` is later.
    fn migrate_to_version_4(&mut self, target_version: u32) -> Result<()> {
        self.restart_watermarks(&self.validators.clone())?;
        self.protocol_version = 4;
        self.put_row::<Version4Heights>(&(), &(self.height + 1));
        self.migrate_timers()?;
        self.migrate_payouts()?;
        self.migrate_scheduler(target_version)?;
        self.migrate_version_3_games()?;
        self.queue_version_3_runs()?;
        self.start_result_migration();
        Ok(())
    }

    /// Starts from a state of version 4. Version 4's sweep of results and checks of payment runs
    /// continue over later blocks, so they may be under way.
    fn migrate_to_version_5(&mut self) -> Result<()> {
        // The height of the timer that ends a settled job's open run depends on the version (R8).
        let result_runs = self.state.scan_rows::<ResultRuns>(&(), usize::MAX)?;
        result_runs.iter().try_for_each(|&(id, ())| self.set_job_rows(id, false))?;
        self.protocol_version = 5;
        result_runs.iter().try_for_each(|&(id, ())| self.set_job_rows(id, true))?;
        self.put_row::<Version5Heights>(&(), &(self.height + 1));
        self.migrate_version_4_scheduler()?;
        self.migrate_eliminated_claims()?;
        self.queue_earlier_runs(|end_height| CheckedRuns::Published {
            end_height,
            former_event: None,
        })?;
        Ok(())
    }
}
