//! Extends the windows of claimed jobs that this watcher has not executed yet, or whose lie it
//! lacks the bond to challenge (C10).

use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, sync::Arc};

use gerdt_client::{Client, ClientError, Signer, decode_rows};
use gerdt_types::tables::{Accounts, ActiveProtocolVersion, Claims, Table};
use gerdt_types::{Account, AccountId, Action, Amount, Height, JobId, JobTerms, Parameters};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::challenges::RESEND_INTERVAL;
use crate::{requests::send_actions, view::CHALLENGE_ATTEMPT};

/// A challenge counts as funded with its bond and this fraction of it for transaction fees.
const FEE_MARGIN_DIVISOR: u64 = 64;

/// What the selected jobs that are not settled need from this watcher's funds.
#[derive(Clone, Default)]
pub(super) struct Backlog {
    /// The largest replay share among the jobs that are neither due nor challenged by this watcher.
    pub max_replay_share: Option<Amount>,
    /// The bonds of the challenges that are not on the ledger yet.
    pub pending_bonds: BTreeMap<JobId, Amount>,
    /// The jobs that are unexecuted or have such a challenge, with a claim and at most
    /// `base_window_blocks` left.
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
    /// The account's `fees_paid` when this process first read it.
    initial_fees: Option<Amount>,
}

impl ExtensionBudget {
    /// Returns the extensions that `balance` funds: of unfunded challenges, and then of unexecuted
    /// jobs, each for the highest limits first.
    fn plan_extensions(
        &mut self,
        Backlog { max_replay_share, pending_bonds, mut due_jobs }: Backlog,
        rules: &Parameters,
        Account { balance, fees_paid, .. }: Account,
    ) -> Vec<Action> {
        due_jobs.sort_by_key(|job| (Reverse(job.limit), job.id));
        let (mut lies, mut unexecuted_jobs): (Vec<_>, Vec<_>) =
            due_jobs.into_iter().partition(|job| pending_bonds.contains_key(&job.id));
        // With too few cores for its selection, a watcher would pay for every job and never catch up.
        if self.core_count < rules.watch_cores {
            unexecuted_jobs.truncate(self.core_count as usize);
        }
        // The reserve pays for all extensions of one later lie, whatever its bond. It has a limit, or one
        // long job would stop all others'. That falls with a withdrawal or a bond, but not with fees.
        let full_price = max_replay_share.map_or(Amount::ZERO, |share| {
            JobTerms::compute_full_extension_price(rules.min_bond, share)
        });
        let new_fees = fees_paid.0.saturating_sub(self.initial_fees.get_or_insert(fees_paid).0);
        let mut reserve = full_price.0.min(balance.0.saturating_add(new_fees) / 2);
        let bonds = pending_bonds.values().map(|bond| bond.0).fold(0, u64::saturating_add);
        let required = bonds.saturating_add(bonds / FEE_MARGIN_DIVISOR);
        if required <= balance.0 {
            lies.clear();
            reserve = reserve.max(required);
        }
        let mut funds = balance.0;
        let jobs = lies.into_iter().map(|job| (job, 0));
        let jobs = jobs.chain(unexecuted_jobs.into_iter().map(|job| (job, reserve)));
        let actions = jobs.filter_map(|(job, reserve)| {
            let price = job.terms.compute_extension_price(rules.min_bond, job.earlier_count);
            funds = funds.checked_sub(price.0).filter(|&rest| rest >= reserve)?;
            Some(Action::ExtendWindow { job: job.id, deadline_height: job.deadline_height })
        });
        actions.collect()
    }

    /// Also returns the number of unexecuted due jobs that get no extension.
    async fn fetch_extensions(
        &mut self,
        client: &Client,
        account: AccountId,
        mut backlog: Backlog,
    ) -> Result<(Vec<Action>, usize), ClientError> {
        let (version, rules, record) = tokio::try_join!(
            client.get_row::<ActiveProtocolVersion>(&()),
            client.fetch_parameters(),
            client.get_row::<Accounts>(&account),
        )?;
        // A challenge that is newer than the backlog has already lowered the balance.
        if !backlog.pending_bonds.is_empty() {
            let ranges = backlog.pending_bonds.keys().map(Claims::get_prefix_range).collect();
            let rows = client.read_ranges(ranges).await?.value.concat();
            let claims = decode_rows::<Claims>(&rows)?.into_iter();
            for ((id, _), _) in claims.filter(|(_, claim)| claim.account == account) {
                backlog.pending_bonds.remove(&id);
                backlog.due_jobs.retain(|job| job.id != id);
            }
        }
        let due_ids = backlog.due_jobs.iter().map(|job| job.id);
        let mut skipped_ids =
            BTreeSet::from_iter(due_ids.filter(|id| !backlog.pending_bonds.contains_key(id)));
        let actions = match version.value.unwrap_or(client.get_genesis().protocol_version) {
            ..5 => Vec::new(),
            _ => self.plan_extensions(backlog, &rules, record.value.unwrap_or_default()),
        };
        actions.iter().filter_map(Action::get_job).for_each(|id| _ = skipped_ids.remove(&id));
        Ok((actions, skipped_ids.len()))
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
        (ExtensionBudget { core_count, initial_fees: None }, (0, 0));
    loop {
        let (backlog, resend_time) =
            (backlogs.borrow_and_update().clone(), Instant::now() + RESEND_INTERVAL);
        if !backlog.due_jobs.is_empty()
            && let Ok((actions, skipped_count)) =
                budget.fetch_extensions(&client, signer.get_account(), backlog).await
        {
            let counts = (actions.len(), skipped_count);
            if counts != (0, 0) && std::mem::replace(&mut last_counts, counts) != counts {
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
        for (core_count, watch_cores, replay_share, pending_bond, balance, expected) in [
            (2, 2, Some(0), None, 10_000, &[2, 1, 0][..]),
            (4, 64, Some(0), None, 10_000, &[2, 1, 0]),
            (2, 64, Some(0), None, 10_000, &[2, 1]),
            (1, 64, Some(0), None, 10_000, &[2]),
            (2, 2, Some(0), None, 2580, &[2, 1]),
            (2, 2, Some(0), None, 2560, &[]),
            (2, 2, None, None, 20, &[2, 1]),
            (2, 2, Some(9999), None, 10_000, &[2, 1, 0]),
            (2, 2, Some(9999), None, 5010, &[2]),
            (2, 2, Some(0), Some(6400), 10_000, &[2, 1]),
            (2, 2, Some(0), Some(6400), 6510, &[2]),
            (1, 64, Some(0), Some(6400), 6400, &[0, 2]),
            (2, 2, Some(0), Some(6400), 10, &[0]),
        ] {
            let pending_bonds = pending_bond.map(|bond| (due_jobs[0].id, Amount(bond)));
            let backlog = Backlog {
                max_replay_share: replay_share.map(Amount),
                pending_bonds: pending_bonds.into_iter().collect(),
                due_jobs: due_jobs.clone(),
            };
            let mut budget = ExtensionBudget { core_count, initial_fees: Some(Amount::ZERO) };
            // A first extension costs 10, and all of a job's cost 2560.
            let rules =
                Parameters { watch_cores, min_bond: Amount(2560), ..Parameters::for_devnet() };
            let (balance, fees_paid) = (Amount(balance), Amount(10_000 - balance));
            let account = Account { balance, fees_paid, ..Account::default() };
            let actions = budget.plan_extensions(backlog, &rules, account);
            let indexes = actions.iter().map(|action| action.get_job().unwrap().index);
            assert_eq!(Vec::from_iter(indexes), expected);
        }

        // A withdrawal or a bond lowers the reserve.
        let backlog =
            Backlog { max_replay_share: Some(Amount(99_999)), due_jobs, ..Backlog::default() };
        let mut budget = ExtensionBudget { core_count: 64, initial_fees: None };
        for balance in [100_000, 40_000].map(Amount) {
            let account =
                Account { balance, bonded: Amount(100_000) - balance, ..Account::default() };
            let actions = budget.plan_extensions(backlog.clone(), &Parameters::default(), account);
            assert_eq!(actions.len(), 3);
        }
    }
}
