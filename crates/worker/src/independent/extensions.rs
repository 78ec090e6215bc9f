//! Extends the windows of claimed jobs that this watcher has not executed yet (C10).

use std::{cmp::Reverse, sync::Arc};

use gerdt_client::{Client, ClientError, Signer};
use gerdt_types::limits::MAX_EXTENSION_COUNT;
use gerdt_types::tables::{Accounts, ActiveParameters, ActiveProtocolVersion};
use gerdt_types::{Action, Amount, Height, JobId, JobTerms};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::challenges::RESEND_INTERVAL;
use crate::{requests::send_actions, view::CHALLENGE_ATTEMPT};

/// The selected jobs that are neither executed nor settled.
#[derive(Clone, Default)]
pub(super) struct Backlog {
    pub job_count: usize,
    /// The largest bond that a challenge may need. No extension spends it.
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
}

impl Backlog {
    /// Returns the extensions that `balance` funds, for the highest limits first.
    ///
    /// A watcher with too few cores for its selection would pay for every job and never catch up,
    /// so it needs `watch_cores` or one for each job.
    fn plan_extensions(
        mut self,
        core_count: u64,
        watch_cores: u64,
        balance: Amount,
    ) -> Vec<Action> {
        if core_count < watch_cores.min(self.job_count as u64) {
            return Vec::new();
        }
        self.due_jobs.sort_by_key(|job| Reverse(job.limit));
        let (mut funds, mut actions) = (balance.0.saturating_sub(self.max_bond.0), Vec::new());
        for DueJob { id, deadline_height, terms, .. } in self.due_jobs {
            let max_price = terms.compute_extension_price(MAX_EXTENSION_COUNT - 1);
            if let Some(remainder) = funds.checked_sub(max_price.0) {
                funds = remainder;
                actions.push(Action::ExtendWindow { job: id, deadline_height });
            }
        }
        actions
    }
}

/// Sends the extensions of each `backlog` to every validator at the pace that T3 requires.
pub(super) async fn repeat_extensions(
    client: Client,
    signer: Arc<Signer>,
    core_count: u64,
    mut backlogs: watch::Receiver<Backlog>,
) {
    let mut was_short = false;
    loop {
        let (backlog, deadline) =
            (backlogs.borrow_and_update().clone(), Instant::now() + RESEND_INTERVAL);
        let due_count = backlog.due_jobs.len();
        if due_count > 0 {
            match fetch_extensions(&client, &signer, core_count, backlog).await {
                Ok(actions) => {
                    let job_count = due_count - actions.len();
                    if !std::mem::replace(&mut was_short, job_count > 0) && was_short {
                        tracing::warn!(
                            job_count,
                            "cannot extend the windows of unchecked jobs: that needs protocol version 5, \
                             funds beyond one bond, and a thread_count of watch_cores or of the backlog"
                        );
                    }
                    if !actions.is_empty() {
                        tracing::info!(
                            job_count = actions.len(),
                            "extending the windows of unchecked jobs"
                        );
                        let send = send_actions(&client, &signer, actions, CHALLENGE_ATTEMPT);
                        _ = timeout_at(Instant::now() + RESEND_INTERVAL, send).await;
                    }
                }
                Err(error) => tracing::warn!(%error, "cannot read the ledger; retrying"),
            }
        }
        if let Ok(Err(_)) = timeout_at(deadline, backlogs.changed()).await {
            return;
        }
    }
}

async fn fetch_extensions(
    client: &Client,
    signer: &Signer,
    core_count: u64,
    backlog: Backlog,
) -> Result<Vec<Action>, ClientError> {
    let (genesis, account) = (client.get_genesis(), signer.get_account());
    let (version, rules, account) = tokio::try_join!(
        client.get_row::<ActiveProtocolVersion>(&()),
        client.get_row::<ActiveParameters>(&()),
        client.get_row::<Accounts>(&account),
    )?;
    if version.value.unwrap_or(genesis.protocol_version) < 5 {
        return Ok(Vec::new());
    }
    let watch_cores = rules.value.map_or(genesis.parameters, |row| row.1).watch_cores;
    Ok(backlog.plan_extensions(core_count, watch_cores, account.value.unwrap_or_default().balance))
}

#[cfg(test)]
mod tests {
    use gerdt_engine::workloads::Workload;
    use gerdt_types::Parameters;

    use super::*;

    #[test]
    fn extensions_need_enough_cores_and_leave_a_bond() {
        let spec = Workload::default().create_job_spec("a".into(), "b".into(), Amount::ZERO);
        let terms = Parameters::default().compute_job_terms(3, &spec, Default::default());
        let terms = JobTerms { bond: Amount(256), ..terms };
        let due_jobs = (0..3).map(|index| {
            let limit = Amount(index.into());
            DueJob { id: JobId { batch: 0, index }, deadline_height: 9, limit, terms }
        });
        let backlog =
            Backlog { job_count: 4, max_bond: Amount(1000), due_jobs: due_jobs.collect() };
        for (core_count, watch_cores, balance, expected) in [
            (2, 2, 2000, &[2, 1, 0][..]),
            (4, 64, 2000, &[2, 1, 0]),
            (3, 64, 2000, &[]),
            (2, 2, 1000 + 2 * 31, &[2, 1]),
            (2, 2, 1000, &[]),
        ] {
            let actions = backlog.clone().plan_extensions(core_count, watch_cores, Amount(balance));
            let indexes = actions.iter().map(|action| action.get_job().unwrap().index);
            assert_eq!(Vec::from_iter(indexes), expected);
        }
    }
}
