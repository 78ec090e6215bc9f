//! What an unsettled job is waiting for.

use super::JobDetails;
use crate::{Client, ClientError};
use gerdt_types::{
    AccountId, Amount, Batch, BatchNumber, Height, Job, JobId, JobSpec, JobStatus,
    tables::{Accounts, Claims, ConfirmationBonds, Debts, Replays},
};
use serde::Serialize;
use std::{collections::HashSet, fmt};

/// One condition that keeps a job from settling.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum WaitReason {
    /// No active executor runs its machine version, except those of its verifiers (S1).
    NoExecutor,
    /// Only executors that list its owner may lease it (S6).
    UnlistedOwner,
    Lease {
        bond: Amount,
    },
    Execution {
        account: AccountId,
        expiry_height: Height,
    },
    NoWatcher {
        verifier: AccountId,
    },
    /// The latest machine version of its watchers is below the batch's.
    WatcherVersion {
        verifier: AccountId,
        actual: u32,
        required: u32,
    },
    VerifierFunds {
        verifier: AccountId,
        funds: Amount,
        bond: Amount,
    },
    /// The verifier can confirm the leading trace without the bond, but not challenge it (S8).
    ChallengeFunds {
        verifier: AccountId,
        funds: Amount,
        bond: Amount,
    },
    /// Without that claim, the job settles unverified at `deadline_height` (P9).
    Verification {
        verifier: AccountId,
        deadline_height: Height,
    },
    Dispute,
    Replay,
    Window {
        close_height: Height,
    },
    /// The window has ended, and validators have yet to rule out a pending challenge (T4).
    Closing,
}

impl fmt::Display for WaitReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = match self {
            Self::NoExecutor => {
                "an executor: none that can run it is active, except the verifiers' own".into()
            }
            Self::UnlistedOwner => "an executor that lists the batch's owner in `owners`".into(),
            Self::Lease { bond } => format!("an executor with a free core and a bond of {bond}"),
            Self::Execution { account, expiry_height } => format!(
                "the claim of executor account {account}, whose lease expires at height {expiry_height}"
            ),
            Self::NoWatcher { verifier } => format!("a watcher: verifier {verifier} has none"),
            Self::WatcherVersion { verifier, actual, required } => format!(
                "a watcher of machine version {required}: those of verifier {verifier} run version {actual}"
            ),
            Self::VerifierFunds { verifier, funds, bond } => {
                format!("funds: verifier {verifier} has {funds}, but its bond is {bond}")
            }
            Self::ChallengeFunds { verifier, funds, bond } => format!(
                "funds, only if verifier {verifier} disagrees: it has {funds}, but a challenge needs {bond}"
            ),
            Self::Verification { verifier, deadline_height } => format!(
                "the claim of verifier {verifier}, without which it settles unverified at height {deadline_height}"
            ),
            Self::Dispute => "the end of a dispute between its claims".into(),
            Self::Replay => "the validators' replay of a dispute".into(),
            Self::Window { close_height } => {
                format!("its window, which closes at height {close_height} or later")
            }
            Self::Closing => "the validators' confirmation that no challenge is pending".into(),
        };
        formatter.write_str(&text)
    }
}

impl Client {
    /// Returns the missing workers and funds for which some of `jobs` wait until somebody acts.
    /// [`WaitReason::ChallengeFunds`] delays only a job with a wrong claim.
    pub async fn fetch_shortages(
        &self,
        number: BatchNumber,
        Batch { owner, spec: batch, .. }: &Batch,
        jobs: &[(JobId, &JobSpec, &Job)],
    ) -> Result<Vec<WaitReason>, ClientError> {
        let (pricing, mut reasons) = (self.fetch_batch_pricing(number).await?, Vec::new());
        let find_max_bond = |is_waiting: &(dyn Fn(JobId, &Job) -> bool + Sync)| {
            let waiting_jobs = jobs.iter().filter(|(id, _, job)| is_waiting(*id, job));
            waiting_jobs.map(|(_, spec, _)| pricing.compute_terms(spec).bond).max()
        };
        if let Some(bond) = find_max_bond(&|_, job| job.status == JobStatus::Queued) {
            let executors = self
                .fetch_executor_capacity(*owner, &batch.verifiers, batch.machine_version)
                .await?;
            let accounts =
                self.get_rows::<Accounts>(&Vec::from_iter(executors.accounts)).await?.value;
            let mut funds =
                accounts.into_iter().flatten().map(|account| account.balance + account.bonded);
            if executors.core_count == 0 {
                reasons.push(WaitReason::NoExecutor);
            } else if funds.all(|funds| funds < bond) {
                reasons.push(WaitReason::Lease { bond });
            }
        }
        let is_unchecked = |job: &Job| !job.has_ended() && job.checked_height.is_none();
        if let Some(max_bond) = find_max_bond(&|_, job| is_unchecked(job)) {
            let capacities =
                self.fetch_verifier_capacities(&batch.verifiers, batch.machine_version).await?;
            // `checked_height` does not show which of several verifiers have claimed.
            let mut claims = HashSet::new();
            if capacities.len() > 1
                && capacities
                    .iter()
                    .any(|capacity| capacity.core_count == 0 || capacity.funds < max_bond)
            {
                let rows = self.scan_rows::<Claims>(&number).await?.value;
                claims.extend(rows.into_iter().map(|((id, _), claim)| (id, claim.account)));
            }
            for (&verifier, capacity) in batch.verifiers.iter().zip(capacities) {
                let is_owed =
                    |id, job: &Job| is_unchecked(job) && !claims.contains(&(id, verifier));
                let Some(bond) = find_max_bond(&is_owed) else { continue };
                if capacity.core_count == 0 {
                    reasons.push(WaitReason::NoWatcher { verifier });
                }
                if capacity.funds < bond {
                    let (funds, can_use_lien) =
                        (capacity.funds, self.can_use_lien(verifier).await?);
                    let needs_bond = |id, job: &Job| {
                        // An unfunded challenge leaves no record, except that its job is overdue.
                        let is_overdue = job.status == JobStatus::Claimed
                            && job
                                .window_deadline_height
                                .is_some_and(|end| end < self.get_height());
                        is_owed(id, job)
                            && (!can_use_lien || is_overdue || job.status == JobStatus::Disputed)
                    };
                    reasons.push(match find_max_bond(&needs_bond).filter(|&bond| funds < bond) {
                        Some(bond) => WaitReason::VerifierFunds { verifier, funds, bond },
                        None => WaitReason::ChallengeFunds { verifier, funds, bond },
                    });
                }
            }
        }
        Ok(reasons)
    }

    /// Returns whether `verifier` can confirm an undisputed trace without the funds for a bond (S8).
    async fn can_use_lien(&self, verifier: AccountId) -> Result<bool, ClientError> {
        Ok(self.get_row::<Debts>(&verifier).await?.value.unwrap_or_default() == Amount::ZERO)
    }

    /// Returns the balance of `verifier` plus the bonds that its challenge can reclaim (S8).
    async fn fetch_challenge_funds(&self, verifier: AccountId) -> Result<Amount, ClientError> {
        let (account, sums, debt) = tokio::try_join!(
            self.fetch_account(verifier),
            self.get_row::<ConfirmationBonds>(&verifier),
            self.get_row::<Debts>(&verifier)
        )?;
        let sums = sums.value.unwrap_or_default();
        Ok(account.balance + sums.get_reclaimable_amount(debt.value.is_some()))
    }

    /// Returns everything that the job of `details` is waiting for, which is nothing once it has ended.
    pub async fn fetch_wait_reasons(
        &self,
        details: &JobDetails,
    ) -> Result<Vec<WaitReason>, ClientError> {
        let JobDetails { id, spec, job, height, .. } = details;
        if job.has_ended() {
            return Ok(Vec::new());
        }
        let (Batch { owner, spec: batch, .. }, pricing) =
            tokio::try_join!(self.fetch_batch(id.batch), self.fetch_batch_pricing(id.batch))?;
        let bond = (details.claims.values().next())
            .map_or_else(|| pricing.compute_terms(spec).bond, |claim| claim.bond);
        let mut reasons = Vec::new();
        match (job.status, job.lease) {
            (JobStatus::Leased, Some(lease)) => reasons.push(WaitReason::Execution {
                account: lease.account,
                expiry_height: lease.deadline_height,
            }),
            (JobStatus::Queued | JobStatus::Leased, _) => {
                let executors = self
                    .fetch_executor_capacity(owner, &batch.verifiers, batch.machine_version)
                    .await?;
                reasons.push(match executors.core_count {
                    0 if !executors.is_default_owner => WaitReason::UnlistedOwner,
                    0 => WaitReason::NoExecutor,
                    _ => WaitReason::Lease { bond },
                });
            }
            (JobStatus::Disputed, _) => {
                let has_replay = !self.scan_rows::<Replays>(id).await?.value.is_empty();
                reasons.push(if has_replay { WaitReason::Replay } else { WaitReason::Dispute });
            }
            _ => {}
        }
        let deadline_height =
            job.first_claim_height.map(|first| first + pricing.parameters.verification_blocks);
        for verifier in batch.verifiers {
            if details.claims.values().any(|claim| claim.account == verifier)
                || deadline_height.is_some_and(|deadline| deadline <= *height)
            {
                continue;
            }
            let (capacity, funds) = tokio::try_join!(
                self.fetch_verifier_capacity(verifier, batch.machine_version),
                self.fetch_challenge_funds(verifier)
            )?;
            let can_use_lien = funds < bond
                && job.status != JobStatus::Disputed
                && self.can_use_lien(verifier).await?;
            reasons.extend(match capacity.max_machine_version {
                None => Some(WaitReason::NoWatcher { verifier }),
                Some(actual) if actual < batch.machine_version => {
                    let required = batch.machine_version;
                    Some(WaitReason::WatcherVersion { verifier, actual, required })
                }
                _ if funds < bond && !can_use_lien => {
                    Some(WaitReason::VerifierFunds { verifier, funds, bond })
                }
                _ => deadline_height
                    .map(|deadline_height| WaitReason::Verification { verifier, deadline_height }),
            });
            if can_use_lien && deadline_height.is_some() {
                reasons.push(WaitReason::ChallengeFunds { verifier, funds, bond });
            }
        }
        let close_height = job.window_deadline_height.filter(|deadline| deadline > height);
        reasons.extend(close_height.map(|close_height| WaitReason::Window { close_height }));
        Ok(if reasons.is_empty() { vec![WaitReason::Closing] } else { reasons })
    }
}
