//! Keeps the pool's verdicts current as blocks execute.
//!
//! A verdict depends on the height, on its account's balance and on the rows that the ledger read.
//! All three are compared after every block. What else can change it, such as a lane's fee, is
//! found by checking the oldest entries of each lane, because only those can delay a deadline.

use super::budget::{MAX_UNPAID_WORK_US, RefusalBudget};
use super::checker::Checker;
use super::pool::{Entry, TransactionPool};
use super::read_set::RecordingState;
use super::read_set::WriteSet;
use super::saved::is_challenge;
use super::{Contents, Mempool};
use gerdt_store::Snapshot;
use gerdt_types::tables::{Accounts, Table};
use gerdt_types::{Block, Changes, Hash, Height, Lane, StorageError};
use std::collections::BTreeMap;

/// The reads per lane and block for entries without a job that turn out to be still valid. A batch's
/// row changes in most blocks, and its pending `AddJobs` would otherwise all be checked each time.
const MAX_DEFERRABLE_READ_COUNT: usize = 8192;
/// Most transactions of the `general` lane are included within this many blocks, and a leader checks
/// them anyway. No deadline waits for that lane (journal/submission-order.md). A group of claims waits
/// too: its worker's row changes in every block, and the oldest entry of a lane is always checked.
const GENERAL_CHECK_DELAY_BLOCKS: u64 = 8;

impl Mempool {
    /// Moves to `new_state`, which `block` has produced by writing `changes`.
    pub fn record_execution(
        &self,
        block: &Block,
        changes: &Changes,
        new_state: Snapshot,
    ) -> Result<(), StorageError> {
        let included_ids = self.compute_ids(&block.transactions);
        let contents = &mut *self.contents.lock();
        contents.watermarks.record_execution(block.header.height, &included_ids);
        if block.header.next_validators.is_some() {
            // Receipts of the old set may not bind a quorum of the new one, so senders must repeat.
            Lane::ALL.into_iter().for_each(|lane| contents.pool.record_loss(lane));
        }
        for id in &included_ids {
            contents.pool.remove_entry(id);
        }
        // The ledger reads the validator set and the version once per block, so no read set has them.
        if block.header.next_validators.is_some() || block.find_activated_version().is_some() {
            return self.check_all_entries(contents, new_state);
        }
        contents.state = new_state;
        let Contents { state, pool, .. } = contents;
        if pool.is_empty() {
            return Ok(());
        }
        let checked_state = RecordingState::new(state.clone());
        let checker = Checker::new(&self.genesis, &checked_state)?;
        let stale_ids = pool.mark_stale_entries(state.get_height(), &WriteSet::new(changes));
        let mut verdicts = Vec::new();
        let mut read_counts = [0; Lane::ALL.len()];
        let mut budgets: [RefusalBudget; Lane::ALL.len()] = Default::default();
        for id in stale_ids {
            let entry = pool.get_entry(&id).expect("only this loop removes a stale entry");
            let (lane, is_deferrable) = (entry.verdict.lane, entry.is_deferrable());
            let (read_count, budget) =
                (&mut read_counts[lane as usize], &mut budgets[lane as usize]);
            // As in a full lane, a flood displaces only itself. Senders repeat what is still valid.
            if lane == Lane::General && budget.is_group_exhausted(entry) {
                pool.remove_entry(&id);
                pool.record_loss(lane);
                continue;
            }
            if !budget.allows_check(entry)
                || (is_deferrable && *read_count >= MAX_DEFERRABLE_READ_COUNT)
            {
                continue;
            }
            match budget.check_entry(&checker, entry)? {
                Some(verdict) => {
                    *read_count += usize::from(is_deferrable) * verdict.reads.get_read_count();
                    verdicts.push((id, verdict));
                }
                None => _ = pool.remove_entry(&id),
            }
        }
        remove_unfunded_entries(pool, changes)?;
        verdicts.into_iter().for_each(|(id, verdict)| pool.update_verdict(&id, Some(verdict)));
        Lane::ALL.into_iter().try_for_each(|lane| remove_invalid_prefix(pool, &checker, lane))
    }

    /// Moves to `new_state`, which may be any number of blocks ahead.
    pub fn replace_state(&self, new_state: Snapshot) -> Result<(), StorageError> {
        self.check_all_entries(&mut self.contents.lock(), new_state)
    }

    fn check_all_entries(
        &self,
        Contents { state, pool, .. }: &mut Contents,
        new_state: Snapshot,
    ) -> Result<(), StorageError> {
        *state = new_state;

        let checked_state = RecordingState::new(state.clone());
        let checker = Checker::new(&self.genesis, &checked_state)?;
        let entries = Lane::ALL.into_iter().flat_map(|lane| pool.list_lane_by_age(lane));
        let (mut verdicts, mut lane_work_us) = (Vec::new(), [0; Lane::ALL.len()]);
        for entry @ Entry { transaction, item, verdict, .. } in entries {
            let (work_us, start_us) =
                (&mut lane_work_us[verdict.lane as usize], checker.get_work_us());
            if !entry.is_deferrable() || *work_us < MAX_UNPAID_WORK_US {
                verdicts.push((item.id, checker.check_transaction(transaction, &item.id)?.ok()));
                *work_us += u64::from(entry.is_deferrable()) * (checker.get_work_us() - start_us);
            }
        }
        // Later blocks check the entries that get no verdict here.
        for entry in pool.list_entries_mut() {
            entry.stale_height.get_or_insert(state.get_height());
        }
        // Invalid entries release their funds first.
        verdicts.sort_by_key(|(_, verdict)| verdict.is_some());
        verdicts.into_iter().for_each(|(id, verdict)| pool.update_verdict(&id, verdict));
        Ok(())
    }
}

impl TransactionPool {
    /// Removes the entries that expire with the block at `height`. Returns those that are due for
    /// a check because a block has overwritten their reads: longest stale first, then cheapest.
    fn mark_stale_entries(&mut self, height: Height, writes: &WriteSet) -> Vec<Hash> {
        let (mut expired_ids, mut stale_entries) = (Vec::new(), Vec::new());
        for Entry { transaction, verdict, item, stale_height, .. } in self.list_entries_mut() {
            if transaction.body.expiry.is_some_and(|expiry| expiry.height <= height) {
                expired_ids.push(item.id);
            } else if stale_height.is_some() || verdict.reads.intersects(writes) {
                let rank = (*stale_height.get_or_insert(height), verdict.reads.get_read_count());
                let action = &transaction.body.action;
                let may_wait = (verdict.lane == Lane::General && action.get_job().is_none())
                    || !action.get_members().is_empty();
                if !may_wait || height >= rank.0 + GENERAL_CHECK_DELAY_BLOCKS {
                    stale_entries.push((rank, item.sequence, item.id));
                }
            }
        }
        expired_ids.iter().for_each(|id| _ = self.remove_entry(id));
        stale_entries.sort_unstable();
        stale_entries.into_iter().map(|(.., id)| id).collect()
    }
}

/// Keeps as much of each account's entries as its new balance covers: challenges first, then by age.
fn remove_unfunded_entries(
    pool: &mut TransactionPool,
    changes: &Changes,
) -> Result<(), StorageError> {
    let mut balances = BTreeMap::new();
    for (key, value) in changes.list_range(&Accounts::get_prefix_range(&())) {
        let Some(value) = value else { continue };
        let (id, account) = Accounts::decode_row(&(key.to_vec(), value.to_vec()))?;
        if pool.get_reserved_funds(&id) > account.balance {
            balances.insert(id, account.balance);
        }
    }
    if balances.is_empty() {
        return Ok(());
    }
    let mut entries = Vec::from_iter(
        (pool.list_entries_mut())
            .filter(|entry| balances.contains_key(&entry.transaction.body.get_account())),
    );
    entries.sort_unstable_by_key(|entry| {
        (!is_challenge(&entry.transaction, entry.verdict.lane), entry.item.sequence)
    });
    let mut unfunded_ids = Vec::new();
    for entry in entries {
        let balance = balances.entry(entry.transaction.body.get_account()).or_default();
        match balance.checked_sub(entry.verdict.funds) {
            Some(remainder) => *balance = remainder,
            None => unfunded_ids.push(entry.item.id),
        }
    }
    unfunded_ids.iter().for_each(|id| _ = pool.remove_entry(id));
    Ok(())
}

/// Removes the oldest entries of `lane` up to the first valid one, within a [`RefusalBudget`].
fn remove_invalid_prefix(
    pool: &mut TransactionPool,
    checker: &Checker,
    lane: Lane,
) -> Result<(), StorageError> {
    let mut budget = RefusalBudget::default();
    loop {
        let Some(entry) = pool.list_lane_by_age(lane).next() else { return Ok(()) };
        let id = entry.item.id;
        if !budget.allows_check(entry) || budget.check_entry(checker, entry)?.is_some() {
            return Ok(());
        }
        pool.remove_entry(&id);
    }
}
