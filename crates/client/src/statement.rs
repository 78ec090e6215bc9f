//! Account statements.

use crate::{Client, ClientError, Verified};
use gerdt_types::tables::{
    Accounts, ActiveProtocolVersion, BatchNames, Batches, ExecutionFeeTotals, Issuances, Penalties,
    Table, Transfers,
};
use gerdt_types::{AccountId, BatchNumber, KeyRange, Statement};
use std::collections::BTreeMap;

/// With more open batches, each range spans several.
const MAX_BATCH_RANGE_COUNT: usize = 128;

impl Client {
    pub async fn fetch_statement(
        &self,
        account: AccountId,
    ) -> Result<Verified<Statement>, ClientError> {
        let mut ranges = vec![
            Accounts::get_prefix_range(&account),
            ExecutionFeeTotals::get_prefix_range(&account),
            ActiveProtocolVersion::get_prefix_range(&()),
        ];
        ranges.extend(self.list_batch_ranges(account).await?);
        let total_range_count = ranges.len();
        // These only grow, and each item has its height, so they may come from later states.
        ranges.extend([
            BatchNames::get_prefix_range(&account),
            Issuances::get_prefix_range(&account),
            Transfers::get_prefix_range(&account),
            Penalties::get_prefix_range(&account),
        ]);
        let Verified { height, value: tables } =
            self.read_consistent_ranges(ranges, total_range_count).await?;
        let state = BTreeMap::from_iter(tables.into_iter().flatten());
        let statement = Statement::load(self.get_genesis(), &state, height, account);
        Ok(Verified {
            height,
            value: statement.map_err(|error| ClientError::IncompatibleState(error.0))?,
        })
    }

    /// Returns ranges that hold every batch that adds to a total of `account`, now or later. They
    /// omit the existing batches of other owners, whose number could exceed one reply.
    async fn list_batch_ranges(&self, account: AccountId) -> Result<Vec<KeyRange>, ClientError> {
        let names = self.scan_rows::<BatchNames>(&account).await?.value;
        let mut own_numbers = Vec::from_iter(names.into_iter().map(|(_, number)| number));
        own_numbers.sort_unstable();
        let first_later_number = own_numbers.last().map_or(0, |number| number + 1);
        let mut ranges = Vec::from_iter(own_numbers.iter().map(Batches::get_prefix_range));
        ranges.push(get_tail_range(first_later_number));
        let batches = self.scan_ranges::<Batches>(ranges).await?.value;

        let end_number = batches.last().map_or(0, |(number, _)| number + 1);
        let numbers = Vec::from_iter(batches.into_iter().filter_map(|(number, batch)| {
            let is_open = batch.settled_count < batch.spec.job_count;
            (batch.owner == account && is_open).then_some(number)
        }));
        let groups = numbers.chunks(numbers.len().div_ceil(MAX_BATCH_RANGE_COUNT).max(1));
        let group_ranges = groups.map(|group| KeyRange {
            start: Batches::encode_key(&group[0]),
            ..Batches::get_prefix_range(&group[group.len() - 1])
        });
        Ok(group_ranges.chain([get_tail_range(end_number)]).collect())
    }
}

fn get_tail_range(first_number: BatchNumber) -> KeyRange {
    KeyRange { start: Batches::encode_key(&first_number), ..Batches::get_prefix_range(&()) }
}
