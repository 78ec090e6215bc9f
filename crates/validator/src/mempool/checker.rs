//! Asks the ledger whether a transaction is valid, and for its lane, turn and cost.

use super::pool::Verdict;
use super::read_set::RecordingState;
use gerdt_ledger::BlockExecutor;
use gerdt_types::tables::Accounts;
use gerdt_types::{
    Amount, Genesis, Hash, Refusal, StorageError, TableRead, Transaction, get_encoded_length,
};

/// Judges transactions as candidates for the block after one state.
pub struct Checker<'a> {
    state: &'a RecordingState,
    executor: BlockExecutor<'a>,
}

impl<'a> Checker<'a> {
    pub fn new(genesis: &'a Genesis, state: &'a RecordingState) -> Result<Self, StorageError> {
        let height = state.snapshot.get_height() + 1;
        let executor = BlockExecutor::new(genesis, state, height)?;
        state.work_us.set(0);
        Ok(Self { state, executor })
    }

    /// Returns the approximate time of all checks so far, by the rows and bytes that they read.
    pub fn get_work_us(&self) -> u64 {
        self.state.work_us.get()
    }

    pub fn check_transaction(
        &self,
        transaction: &Transaction,
        id: &Hash,
    ) -> Result<Result<Verdict, Refusal>, StorageError> {
        self.state.take_reads();
        self.state.record_work(get_encoded_length(transaction));
        let classification = match self.executor.check_transaction(transaction, id)? {
            Ok(classification) => classification,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let (job, turns) = match self.executor.check_members(transaction)? {
            Ok(keys) if keys.is_empty() => {
                (transaction.body.action.get_job(), vec![classification.conflict_key])
            }
            Ok(keys) => (Some(keys[0].0), keys.into_iter().map(|(_, turn)| turn).collect()),
            Err(refusal) => return Ok(Err(refusal)),
        };
        let funds = classification.reserved_funds;
        let account = match funds {
            Amount::ZERO => None,
            _ => self.state.get_row::<Accounts>(&transaction.body.get_account())?,
        };
        Ok(Ok(Verdict {
            lane: classification.lane,
            job,
            turns,
            funds,
            balance: account.unwrap_or_default().balance,
            reads: self.state.take_reads(),
            cost_us: self.executor.estimate_cost_us(transaction, classification.lane)?,
        }))
    }
}
