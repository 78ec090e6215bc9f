//! The order in which a verifier checks a batch's claims (S1, S8).
//!
//! A lie that is found last adds its game and a new window to the batch's time (journal/night-tail.md).

use super::reputation::ReputationId;
use crate::job::JobEntry;
use crate::ledger::{Ledger, Result};
use crate::schema::{ConvictedAccounts, UncheckedClaims};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::tables::Accounts;
use gerdt_types::{AccountId, Amount, JobId};

/// The claims and accounts that one block visits. A claim moves only once.
pub const CONVICTED_CLAIM_BUDGET: usize = 256;

/// How early a claim is checked, by what the ledger knows of its account.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum CheckOrder {
    Trusted,
    /// Protocol version 6 has this instead of both of the following.
    UntrustedWithoutIndex,
    /// The job is in [`UncheckedClaims`] while it waits for a verifier's lease.
    Untrusted,
    /// The account is not trusted, and has lost a bond or been challenged by a verifier.
    Convicted,
}

impl CheckOrder {
    /// Returns the bits that a job keeps of its order in the queue.
    pub fn get_mask(self) -> u32 {
        match self {
            Self::Trusted => u32::MAX,
            Self::UntrustedWithoutIndex | Self::Untrusted => u32::MAX >> 1,
            Self::Convicted => u32::MAX >> 2,
        }
    }
}

impl Ledger<'_> {
    /// Returns the order of a new claim under an executor's lease.
    pub(super) fn compute_check_order(
        &self,
        id @ (_, account): ReputationId,
    ) -> Result<CheckOrder> {
        Ok(if self.get_reputation(id)?.is_trusted(self.height) {
            CheckOrder::Trusted
        } else if !self.version.checks_convicted_accounts_first() {
            CheckOrder::UntrustedWithoutIndex
        } else if self.get_row::<Accounts>(&account)?.is_some_and(|row| row.slashed > Amount::ZERO)
        {
            CheckOrder::Convicted
        } else {
            CheckOrder::Untrusted
        })
    }

    /// Records that a claim of `account` under an executor's lease is eliminated.
    pub fn record_conviction(&mut self, account: AccountId) {
        if self.version.checks_convicted_accounts_first() {
            self.put_row::<ConvictedAccounts>(&account, &());
        }
    }

    /// Applies a verifier's challenge of `job` like a conviction of its executor, if that defends it.
    /// The order decides no outcome, so it need not wait for the game.
    pub fn suspect_executor(&mut self, job: &JobEntry) {
        if let Some(lease) =
            job.record.lease.filter(|_| job.record.defender == job.state.executor_claim)
        {
            self.record_conviction(lease.account);
        }
    }

    /// Moves the earlier claims of convicted accounts to the front of the verifiers' queues.
    pub(super) fn advance_convicted_claims(&mut self) -> Result<()> {
        let mut remaining_count = CONVICTED_CLAIM_BUDGET;
        while remaining_count > 0
            && let Some((account, ())) = self.get_first_row::<ConvictedAccounts>(&())?
        {
            let Some((((_, batch), page_index), bitmap)) =
                self.get_first_row::<UncheckedClaims>(&account)?
            else {
                self.delete_row::<ConvictedAccounts>(&account);
                remaining_count -= 1;
                continue;
            };
            for index in bitmap.list_indexes(page_index).take(remaining_count) {
                let mut job = self.load_job(JobId { batch, index })?;
                job.state.schedule.check_order = CheckOrder::Convicted;
                self.save_job(job)?;
                remaining_count -= 1;
            }
        }
        Ok(())
    }
}
