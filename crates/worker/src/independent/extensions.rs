//! Extends the windows of claimed jobs that this watcher has not executed yet (C10).

use std::{cmp::Reverse, sync::Arc};

use gerdt_client::{Client, ClientError, Signer};
use gerdt_types::tables::{Accounts, ActiveProtocolVersion};
use gerdt_types::{AccountId, Action, Amount, Height, JobId, JobTerms, Parameters};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::challenges::RESEND_INTERVAL;
use crate::{requests::send_actions, view::CHALLENGE_ATTEMPT};

/// The selected jobs that are neither executed nor settled.
#[derive(Clone, Default)]
pub(super) struct Backlog {
    /// The largest bond that a challenge may need.
    pub max_bond: Amount,
    /// Those that have a claim, and at most `base_window_blocks` left.
    pub due_jobs: Vec<DueJob>,
}

#[derive(Clone, Copy)]
pub(super) struct DueJob {
    pub id: JobId,
    pub deadline_height: Height,
    pub limit: Amount,
    pub terms: JobTerms,
    /// The earlier extensions that this process has seen.
    pub earlier_count: u8,
}

/// Decides which extensions this watcher pays for.
struct ExtensionBudget {
    core_count: u64,
    max_balance: Amount,
}

impl ExtensionBudget {
    /// Returns the extensions that `balance` funds, for the highest limits first.
    fn plan_extensions(
        &mut self,
        mut backlog: Backlog,
        rules: &Parameters,
        balance: Amount,
    ) -> Vec<Action> {
        backlog.due_jobs.sort_by_key(|job| (Reverse(job.limit), job.id));
        // With too few cores for its selection, a watcher would pay for every job and never catch up.
        if self.core_count < rules.watch_cores {
            backlog.due_jobs.truncate(self.core_count as usize);
        }
        // The reserve for challenges has a limit, or one job with a large bond would stop all extensions.
        self.max_balance = self.max_balance.max(balance);
        let mut funds = balance.0.saturating_sub(backlog.max_bond.0.min(self.max_balance.0 / 2));
        let actions = backlog.due_jobs.into_iter().filter_map(|job| {
            let price = job.terms.compute_extension_price(rules.min_bond, job.earlier_count);
            funds = funds.checked_sub(price.0)?;
            Some(Action::ExtendWindow { job: job.id, deadline_height: job.deadline_height })
        });
        actions.collect()
    }

    async fn fetch_extensions(
        &mut self,
        client: &Client,
        account: AccountId,
        backlog: Backlog,
    ) -> Result<Vec<Action>, ClientError> {
        let (version, rules, account) = tokio::try_join!(
            client.get_row::<ActiveProtocolVersion>(&()),
            client.fetch_parameters(),
            client.get_row::<Accounts>(&account),
        )?;
        let genesis = client.get_genesis();
        if version.value.unwrap_or(genesis.protocol_version) < 5 {
            return Ok(Vec::new());
        }
        let balance = account.value.unwrap_or_default().balance;
        Ok(self.plan_extensions(backlog, &rules, balance))
    }
}

/// Sends the extensions of each backlog to every validator at the pace that T3 requires.
pub(super) async fn repeat_extensions(
    client: Client,
    signer: Arc<Signer>,
    core_count: u64,
    mut backlogs: watch::Receiver<Backlog>,
) {
    let (mut budget, mut last_counts) =
        (ExtensionBudget { core_count, max_balance: Amount::ZERO }, (0, 0));
    loop {
        let (backlog, resend_time) =
            (backlogs.borrow_and_update().clone(), Instant::now() + RESEND_INTERVAL);
        let due_count = backlog.due_jobs.len();
        if due_count > 0
            && let Ok(actions) =
                budget.fetch_extensions(&client, signer.get_account(), backlog).await
        {
            let counts = (actions.len(), due_count - actions.len());
            if std::mem::replace(&mut last_counts, counts) != counts {
                log_counts(counts);
            }
            let send = send_actions(&client, &signer, actions, CHALLENGE_ATTEMPT);
            if counts.0 > 0 {
                _ = timeout_at(Instant::now() + RESEND_INTERVAL, send).await;
            }
        }
        if let Ok(Err(_)) = timeout_at(resend_time, backlogs.changed()).await {
            return;
        }
    }
}

fn log_counts((extended_count, skipped_count): (usize, usize)) {
    match skipped_count {
        0 => tracing::info!(extended_count, "extending the windows of unchecked jobs"),
        _ => tracing::warn!(
            extended_count,
            skipped_count,
            "cannot extend the windows of unchecked jobs: that needs protocol version 5, funds, \
             and a thread_count of at least watch_cores or the number of these jobs"
        ),
    }
}

#[cfg(test)]
mod tests {
    use gerdt_engine::workloads::Workload;

    use super::*;

    #[test]
    fn extensions_need_enough_cores_and_leave_funds_for_a_challenge() {
        let due_jobs = Vec::from_iter((0..3).map(|index| {
            let (id, limit) = (JobId { batch: 0, index }, Amount(index.into()));
            let spec = Workload::default().create_job_spec("a".into(), "b".into(), limit);
            let terms = Parameters::for_devnet().compute_job_terms(3, &spec, Default::default());
            let terms = JobTerms { replay_share: Amount::ZERO, ..terms };
            DueJob { id, deadline_height: 9, limit, terms, earlier_count: 0 }
        }));
        for (core_count, watch_cores, max_bond, balance, expected) in [
            (2, 2, 100, 1000, &[2, 1, 0][..]),
            (4, 64, 100, 1000, &[2, 1, 0]),
            (2, 64, 100, 1000, &[2, 1]),
            (1, 64, 100, 1000, &[2]),
            (2, 2, 100, 120, &[2, 1]),
            (2, 2, 100, 100, &[]),
            (2, 2, 999, 1000, &[2, 1, 0]),
            (2, 2, 999, 510, &[2]),
        ] {
            let backlog = Backlog { max_bond: Amount(max_bond), due_jobs: due_jobs.clone() };
            let mut budget = ExtensionBudget { core_count, max_balance: Amount(1000) };
            // A first extension costs 10.
            let rules =
                Parameters { watch_cores, min_bond: Amount(2560), ..Parameters::for_devnet() };
            let actions = budget.plan_extensions(backlog, &rules, Amount(balance));
            let indexes = actions.iter().map(|action| action.get_job().unwrap().index);
            assert_eq!(Vec::from_iter(indexes), expected);
        }
    }
}
