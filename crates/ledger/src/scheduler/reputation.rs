//! What an executor's account has done with one owner's jobs.
//!
//! It is kept per owner, because an owner can make any executor late with a false declared time,
//! and can give its own executors final claims. Neither may affect another owner's jobs.

use crate::ledger::{Ledger, Result, is_planted};
use crate::schema::Reputations;
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::{AccountId, Height};

/// Limits the backoff to 63 times the fixed part of a lease's time.
const MAX_HALVING_COUNT: u8 = 7;

/// The owner, and the executor's account.
pub type ReputationId = (AccountId, AccountId);

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Reputation {
    pub halving_count: u8,
    pub halving_height: Height,
    /// The height until which it is trusted, which a final claim sets and a failed lease clears.
    trust_end_height: Height,
}

impl Reputation {
    pub fn is_trusted(&self, height: Height) -> bool {
        height < self.trust_end_height
    }
}

impl Ledger<'_> {
    pub fn get_reputation(&self, id: ReputationId) -> Result<Reputation> {
        Ok(self.get_row::<Reputations>(&id)?.unwrap_or_default())
    }

    /// Returns the leases of the owner that a worker with `slot_count` slots may hold now.
    pub fn compute_allowance(&self, reputation: Reputation, slot_count: u32) -> u32 {
        let count = if is_planted!(LatenessKeepsAllowance) { 0 } else { reputation.halving_count };
        // One preempted machine must not stop its account's others, so the first backoff is zero.
        let backoff_blocks = self.get_base_late_blocks() * ((1 << count.saturating_sub(1)) - 1);
        match self.height < reputation.halving_height + backoff_blocks {
            true => 0,
            false => (slot_count >> count).max(1),
        }
    }

    /// Records a failed lease. One that is late from `start_height` also halves the allowance, unless
    /// that has been halved since: one outage makes many leases late.
    pub(super) fn record_failure(
        &mut self,
        id: ReputationId,
        start_height: Option<Height>,
    ) -> Result<()> {
        self.update_reputation(id, |reputation, height| {
            reputation.trust_end_height = 0;
            if start_height >= Some(reputation.halving_height) {
                reputation.halving_count = (reputation.halving_count + 1).min(MAX_HALVING_COUNT);
                reputation.halving_height = height;
            }
        })
    }

    pub(super) fn double_allowance(&mut self, id: ReputationId) -> Result<()> {
        self.update_reputation(id, |reputation, _| {
            reputation.halving_count = reputation.halving_count.saturating_sub(1)
        })
    }

    /// Trusts the account for one to two verification periods, so that most claims write nothing.
    pub fn record_final_claim(&mut self, id: ReputationId) -> Result<()> {
        let period_blocks = self.rules.verification_blocks;
        self.update_reputation(id, |reputation, height| {
            reputation.trust_end_height = (height / period_blocks + 2) * period_blocks
        })
    }

    fn update_reputation(
        &mut self,
        id: ReputationId,
        update: impl FnOnce(&mut Reputation, Height),
    ) -> Result<()> {
        let old = self.get_reputation(id)?;
        let mut new = old;
        update(&mut new, self.height);
        if new != old {
            self.put_row::<Reputations>(&id, &new);
        }
        Ok(())
    }
}
