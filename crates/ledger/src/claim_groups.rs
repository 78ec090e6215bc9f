//! One transaction for many free claims (C11).
//!
//! A block applies each member as if it were a transaction, and skips the refused ones. Nobody pays for
//! their bytes, so a mempool holds a group only while at least half of it is valid
//! (journal/claim-groups.md).

use crate::claims::{ClaimRequest, compute_claim_slot};
use crate::executor::split_error;
use crate::ledger::{Ledger, Plan, PlanResult, Result, is_planted};
use gerdt_types::limits::MAX_CLAIM_MEMBER_COUNT;
use gerdt_types::{
    AccountId, Amount, ClaimMember, Hash, JobId, Lane, Refusal, TransactionBody, WorkerId,
    get_encoded_length, validate_range,
};

/// The job and the conflict key of a valid member.
pub type MemberKey = (JobId, Hash);

impl Ledger<'_> {
    /// A claim that takes funds or uses another lane needs its own fee, reservation and receipts (T3).
    fn plan_member<'t>(
        &self,
        (account, worker): (AccountId, WorkerId),
        &ClaimMember { job, ref trace, shards }: &'t ClaimMember,
    ) -> PlanResult<'t> {
        let plan = self.plan_claim(ClaimRequest { account, worker, job, trace, shards })?;
        let is_free = plan.lane == Lane::Claim && plan.is_prepaid && plan.debit == Amount::ZERO;
        match is_free || (is_planted!(GroupsTakeChallenges) && plan.lane == Lane::Challenge) {
            true => Ok(plan),
            false => Err(Refusal::UngroupableClaim(job).into()),
        }
    }

    /// A group without a valid member has the refusal of its first one.
    pub fn plan_claim_group<'t>(
        &self,
        body: &TransactionBody,
        members: &'t [ClaimMember],
    ) -> PlanResult<'t> {
        let max_count = MAX_CLAIM_MEMBER_COUNT as u64;
        validate_range("the number of members", members.len() as u64, 1..=max_count)?;
        let unordered_count = members.windows(2).filter(|pair| pair[0].job >= pair[1].job).count();
        validate_range("the number of members out of order", unordered_count as u64, 0..=0)?;
        let (sender, mut members) = ((body.get_account(), body.signer), members.iter());
        let mut first_refusal = None;
        let first_plan = loop {
            let Some(member) = members.next() else {
                return Err(first_refusal.expect("a group has a member"));
            };
            match split_error(self.plan_member(sender, member))? {
                Ok(plan) => break plan,
                Err(refusal) => _ = first_refusal.get_or_insert(refusal.into()),
            }
        };
        let plan = Plan::new(move |ledger| {
            (first_plan.effect)(ledger)?;
            for member in members {
                match split_error(ledger.plan_member(sender, member))? {
                    Ok(plan) => (plan.effect)(ledger)?,
                    Err(_) if is_planted!(GroupEndsAtRefusal) => break,
                    Err(_) => {}
                }
            }
            Ok(())
        });
        Ok(Plan { lane: Lane::Claim, is_prepaid: true, ..plan })
    }

    /// Returns the valid members of `body`, or the refusal of the one with which the others exceed half
    /// of the members' bytes.
    pub fn check_members(&self, body: &TransactionBody) -> Result<Result<Vec<MemberKey>, Refusal>> {
        let members = body.action.get_members();
        let max_refused_bytes = members.iter().map(get_encoded_length).sum::<usize>() / 2;
        let (mut keys, mut refused_bytes) = (Vec::with_capacity(members.len()), 0);
        for member in members {
            match split_error(self.plan_member((body.get_account(), body.signer), member))? {
                Ok(plan) => {
                    let compute_slot = || compute_claim_slot(member.job, body.get_account());
                    keys.push((member.job, plan.conflict_key.unwrap_or_else(compute_slot)))
                }
                Err(refusal) => {
                    refused_bytes += get_encoded_length(member);
                    if refused_bytes > max_refused_bytes {
                        return Ok(Err(refusal));
                    }
                }
            }
        }
        Ok(Ok(keys))
    }
}
