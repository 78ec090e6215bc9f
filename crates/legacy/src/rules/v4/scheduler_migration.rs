//! Moves the scheduler's rows from version 4 to version 5.

use crate::rules::ledger::{Ledger, Result};
use crate::rules::scheduler::{Pool, index::WorkerGroup};
use crate::rules::schema::WaitingOwners;
use crate::types::{Amount, TableRead, tables::Workers};

impl Ledger<'_> {
    /// Sums each account's deposits, and visits the queues that version 4 left without a timer.
    pub fn migrate_version_4_scheduler(&mut self) -> Result<()> {
        for (_, worker) in self.state.scan_rows::<Workers>(&(), usize::MAX)? {
            self.change_deposits(&worker.account, Amount::ZERO, worker.deposit)?;
        }
        for ((group, owner), ()) in self.state.scan_rows::<WaitingOwners>(&(), usize::MAX)? {
            let pool = match group {
                WorkerGroup::Watchers(verifier) => Pool::Watchers(verifier),
                _ => Pool::Executors,
            };
            self.changed_shares.insert((pool, owner));
        }
        Ok(())
    }
}
