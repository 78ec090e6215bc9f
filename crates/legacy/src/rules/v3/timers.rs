//! The timers of version 3, which have one row each, and their migration.

use crate::rules::ledger::{Ledger, Result, get_key_range};
use crate::rules::timers::{Timer, TimerQueue};
use crate::types::tables::{KeyPart, Table};
use crate::types::{Height, StateRead, TableRead, define_tables};

define_tables! {
    Version3Timers = 130: Timer => ();
}

impl KeyPart for Timer {
    fn write_key(&self, output: &mut Vec<u8>) {
        (self.queue as u8, self.height, self.job, self.event).write_key(output);
    }

    fn read_key(input: &mut &[u8]) -> Option<Self> {
        let (queue_index, height, job, event) = <(u8, _, _, _)>::read_key(input)?;
        Some(Self { queue: *TimerQueue::ALL.get(usize::from(queue_index))?, height, job, event })
    }
}

impl Ledger<'_> {
    pub fn list_v3_timers(
        &self,
        queue: TimerQueue,
        end_height: Height,
        max_count: usize,
    ) -> Result<Vec<Timer>> {
        let range = get_key_range::<Version3Timers>(&(queue as u8), &(queue as u8, end_height));
        let rows = self.state.scan_bytes(&range, max_count)?;
        rows.iter().map(|row| Ok(Version3Timers::decode_row(row)?.0)).collect()
    }

    /// Moves every timer to the bitmaps of version 4, which must be the current version.
    pub fn migrate_timers(&mut self) -> Result<()> {
        for (timer, ()) in self.state.scan_rows::<Version3Timers>(&(), usize::MAX)? {
            self.delete_row::<Version3Timers>(&timer);
            self.set_timer(&timer, true)?;
        }
        Ok(())
    }
}
