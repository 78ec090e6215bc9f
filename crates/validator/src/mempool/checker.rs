//! Asks the ledger whether a transaction is valid, and for its lane, turn and cost.

use super::pool::Verdict;
use super::read_set::RecordingState;
use gerdt_ledger::BlockExecutor;
use gerdt_types::tables::Accounts;
use gerdt_types::{Amount, Genesis, Hash, Refusal, StorageError, TableRead, Transaction};

/// Judges transactions as candidates for the block after one state.
pub struct Checker<'a> {
    state: &'a RecordingState,
    executor: BlockExecutor<'a>,
}

impl<'a> Checker<'a> {
    pub fn new(genesis: &'a Genesis, state: &'a RecordingState) -> Result<Self, StorageError> {
        let height = state.snapshot.get_height() + 1;
        Ok(Self { state, executor: BlockExecutor::new(genesis, state, height)? })
    }

    pub fn check_transaction(
        &self,
        transaction: &Transaction,
        id: &Hash,
    ) -> Result<Result<Verdict, Refusal>, StorageError> {
        self.state.take_reads();
        let classification = match self.executor.check_transaction(transaction, id)? {
            Ok(classification) => classification,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let funds = classification.reserved_funds;
        let account = match funds {
            Amount::ZERO => None,
            _ => self.state.get_row::<Accounts>(&transaction.body.get_account())?,
        };
        Ok(Ok(Verdict {
            lane: classification.lane,
            turn: classification.conflict_key,
            funds,
            balance: account.unwrap_or_default().balance,
            reads: self.state.take_reads(),
            cost_us: self.executor.estimate_cost_us(transaction, classification.lane)?,
        }))
    }
}

/// The states on which the pool's transactions are judged.
pub struct PoolStates {
    pub executed: RecordingState,
    /// The state after the latest applied proposal, if that is not executed yet.
    pub proposed: Option<RecordingState>,
}

/// Judges transactions on the executed state, and a move whose turn it lacks on the proposed one.
pub struct PoolChecker<'a> {
    executed: Checker<'a>,
    proposed: Option<Checker<'a>>,
}

impl<'a> PoolChecker<'a> {
    pub fn new(genesis: &'a Genesis, states: &'a PoolStates) -> Result<Self, StorageError> {
        let create_checker = |state| Checker::new(genesis, state);
        let proposed = states.proposed.as_ref().map(create_checker).transpose()?;
        Ok(Self { executed: create_checker(&states.executed)?, proposed })
    }

    pub fn check_transaction(
        &self,
        transaction: &Transaction,
        id: &Hash,
    ) -> Result<Result<Verdict, Refusal>, StorageError> {
        // Most moves are valid on the proposed state, so it is tried first. Its refusal does not
        // count, because the proposal may be orphaned.
        if let Some(proposed) = self.proposed.as_ref().filter(|_| transaction.body.action.is_move())
            && let Ok(verdict) = proposed.check_transaction(transaction, id)?
        {
            return Ok(Ok(verdict));
        }
        self.executed.check_transaction(transaction, id)
    }
}
