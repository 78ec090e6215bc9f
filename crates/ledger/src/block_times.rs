//! The times of heights, which outlive the blocks, and accounts' totals by night. No rule reads them.

use crate::ledger::{Ledger, Result};
use gerdt_types::tables::{
    Accounts, Batches, BlockTimes, DisputeEvents, Jobs, KeyPart, NightOpenings, Table,
};
use gerdt_types::{AccountId, Header, LifetimeTotals, NightOpening, get_night_number};

impl Ledger<'_> {
    /// Dates every row of a statement and of a job's history. An idle block leaves no row.
    pub fn record_block_time(&mut self, header: &Header) {
        let table_ids = [Accounts::ID, Batches::ID, Jobs::ID, DisputeEvents::ID];
        if table_ids.into_iter().any(|id| self.state.has_writes(id)) {
            self.put_row::<BlockTimes>(&header.height, &header.timestamp_ms);
        }
    }

    /// Costs one read per account that the block has written, and one row per account and night.
    pub fn record_night_openings(&mut self, header: &Header) -> Result<()> {
        let night = get_night_number(header.timestamp_ms);
        let keys = self.state.list_written_keys(Accounts::ID);
        for id in Vec::from_iter(keys.filter_map(|key| AccountId::read_key(&mut &key[1..]))) {
            if self.has_row::<NightOpenings>(&(id, night))? {
                continue;
            }
            let totals = LifetimeTotals::load(self.state.get_base(), &id)?;
            if totals != LifetimeTotals::load(&self.state, &id)? {
                let opening = NightOpening { height: header.height, totals };
                self.put_row::<NightOpenings>(&(id, night), &opening);
            }
        }
        Ok(())
    }
}
