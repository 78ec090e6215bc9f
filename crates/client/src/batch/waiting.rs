//! What an unsettled job is waiting for.

use super::JobDetails;
use crate::{Client, ClientError};
use gerdt_types::{
    AccountId, Amount, Batch, BatchNumber, Height, Job, JobId, JobSpec, JobStatus,
    tables::{Accounts, Claims, Replays},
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
        let unchecked_jobs =
            jobs.iter().filter(|(.., job)| !job.has_ended() && job.checked_height.is_none());
        let unchecked_ids = Vec::from_iter(unchecked_jobs.map(|(id, ..)| *id));
        if unchecked_ids.is_empty() {
            return Ok(reasons);
        }
        let capacities =
            self.fetch_verifier_capacities(&batch.verifiers, batch.machine_version).await?;
        // `checked_height` does not show which of several verifiers have claimed.
        let mut claims = HashSet::new();
        if capacities.len() > 1 && capacities.iter().any(|capacity| capacity.core_count == 0) {
            let rows = self.scan_rows::<Claims>(&number).await?.value.into_iter();
            let standing = rows.filter(|(_, claim)| claim.eliminated_by.is_none());
            claims.extend(standing.map(|((id, _), claim)| (id, claim.account)));
        }
        for (&verifier, capacity) in batch.verifiers.iter().zip(capacities) {
            if capacity.core_count == 0
                && unchecked_ids.iter().any(|&id| !claims.contains(&(id, verifier)))
            {
                reasons.push(WaitReason::NoWatcher { verifier });
            }
        }
        Ok(reasons)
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
        let bond = pricing.compute_terms(spec).bond;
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
        let deadline_height = (job.verification_deadline_height)
            .map(|deadline| deadline.max(job.window_deadline_height.unwrap_or(0)));
        for verifier in batch.verifiers {
            let mut claims = details.claims.values();
            if claims.any(|claim| claim.account == verifier && claim.eliminated_by.is_none())
                || deadline_height.is_some_and(|deadline| deadline <= *height)
            {
                continue;
            }
            let capacity = self.fetch_verifier_capacity(verifier, batch.machine_version).await?;
            reasons.extend(match capacity.max_machine_version {
                None => Some(WaitReason::NoWatcher { verifier }),
                Some(actual) if actual < batch.machine_version => {
                    let required = batch.machine_version;
                    Some(WaitReason::WatcherVersion { verifier, actual, required })
                }
                _ => deadline_height
                    .map(|deadline_height| WaitReason::Verification { verifier, deadline_height }),
            });
        }
        let close_height = job.window_deadline_height.filter(|deadline| deadline > height);
        reasons.extend(close_height.map(|close_height| WaitReason::Window { close_height }));
        Ok(if reasons.is_empty() { vec![WaitReason::Closing] } else { reasons })
    }
}
