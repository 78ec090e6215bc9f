//! Account statements.

use crate::{Client, ClientError, Verified};
use gerdt_types::tables::{
    Accounts, ActiveProtocolVersion, BatchNames, Batches, ExecutionFeeTotals, Issuances, Penalties,
    Table, Transfers,
};
use gerdt_types::{AccountId, BatchNumber, KeyRange, Statement};
use std::collections::BTreeMap;

impl Client {
    pub async fn fetch_statement(
        &self,
        account: AccountId,
    ) -> Result<Verified<Statement>, ClientError> {
        let first_batch = self.find_first_open_batch(account).await?;
        // The totals come first, so that they are in one page and thus from one state.
        let ranges = vec![
            Accounts::get_prefix_range(&account),
            ExecutionFeeTotals::get_prefix_range(&account),
            ActiveProtocolVersion::get_prefix_range(&()),
            KeyRange { start: Batches::encode_key(&first_batch), ..Batches::get_prefix_range(&()) },
            BatchNames::get_prefix_range(&account),
            Issuances::get_prefix_range(&account),
            Transfers::get_prefix_range(&account),
            Penalties::get_prefix_range(&account),
        ];
        let Verified { height, value: tables } = self.read_ranges(ranges).await?;
        let state = BTreeMap::from_iter(tables.into_iter().flatten());
        let statement = Statement::load(self.get_genesis(), &state, height, account);
        Ok(Verified {
            height,
            value: statement.map_err(|error| ClientError::IncompatibleState(error.0))?,
        })
    }

    /// Returns a number below which no batch adds to a total of `account`, now or later.
    async fn find_first_open_batch(&self, account: AccountId) -> Result<BatchNumber, ClientError> {
        let version = self.get_row::<ActiveProtocolVersion>(&()).await?.value;
        if version.unwrap_or(self.get_genesis().protocol_version) < 4 {
            return Ok(0);
        }
        let names = self.scan_rows::<BatchNames>(&account).await?.value;
        let numbers = Vec::from_iter(names.into_iter().map(|(_, number)| number));
        let batches = self.get_rows::<Batches>(&numbers).await?.value;
        let open_batches = numbers.iter().zip(batches).filter(|(_, batch)| {
            batch.as_ref().is_none_or(|batch| batch.settled_count < batch.spec.job_count)
        });
        let first_number = open_batches.map(|(number, _)| number).min();
        Ok(first_number.or(numbers.iter().max()).copied().unwrap_or(0))
    }
}
