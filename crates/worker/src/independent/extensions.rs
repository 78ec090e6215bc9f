//! Extends the windows of claimed jobs that this watcher has not executed yet, or whose lie it
//! lacks the bond to challenge (C10).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use gerdt_client::{Client, ClientError, Signer, decode_rows};
use gerdt_ledger::{ChainStates, JobStates};
use gerdt_types::limits::{MAX_FEE_MULTIPLIER, MAX_QUERY_RANGE_COUNT};
use gerdt_types::tables::{Accounts, ActiveProtocolVersion, Claims, Table};
use gerdt_types::{Account, AccountId, Amount, JobId, Lane, Parameters, TableRow};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::budget::{Backlog, Budget, SpendingPlan};
use super::challenges::RESEND_INTERVAL;
use super::create_job_ranges;
use super::min_bonds::MinBondCache;
use crate::{requests::send_actions, view::CHALLENGE_ATTEMPT};

/// Whether the claim on each lie of a [`Backlog`] may be sent.
pub(super) type ClaimPermissions = BTreeMap<JobId, watch::Sender<bool>>;

/// An upper bound on the size of an extension, and on that of a claim without its trace.
pub(super) const TRANSACTION_BASE_BYTES: u64 = 256;

pub(super) struct FundingState {
    pub claim_lists: Vec<Vec<TableRow<Claims>>>,
    pub job_states: BTreeMap<JobId, <JobStates as Table>::Value>,
    /// It has paid for its bonds in `claim_lists` and its extensions in `job_states`.
    pub account: Account,
}

impl FundingState {
    /// Replaces the estimates in `backlog` by what the ledger charges (V5).
    fn apply_job_states(&self, backlog: &mut Backlog, current_min_bond: Amount) {
        for job in backlog.lies.iter_mut().chain(&mut backlog.unexecuted_jobs) {
            if let Some(state) = self.job_states.get(&job.id) {
                (job.terms, job.earlier_count) = (state.get_terms(), state.get_extension_count());
                job.min_bond = state.get_min_bond().or(Some(current_min_bond));
            }
        }
    }
}

/// Reads the claims on each of `claimed_ids`, the states of the sorted `counted_ids`, and
/// `account`.
pub(super) async fn fetch_funding_state(
    client: &Client,
    claimed_ids: &[JobId],
    counted_ids: &[JobId],
    account: AccountId,
) -> Result<FundingState, ClientError> {
    let ranges = create_job_ranges::<JobStates>(counted_ids);
    let state_range_count = ranges.len();
    let ranges = ranges.into_iter().chain(claimed_ids.iter().map(Claims::get_prefix_range));
    let ranges = ranges.chain([Accounts::get_prefix_range(&account)]).collect();
    let rows = client.read_ranges(ranges).await?.value;
    let (state_rows, rows) = rows.split_at(state_range_count);
    let states = decode_rows::<JobStates>(&state_rows.concat())?;
    let record = if counted_ids.len() + claimed_ids.len() < MAX_QUERY_RANGE_COUNT {
        decode_rows::<Accounts>(&rows[claimed_ids.len()])?.pop().map(|row| row.1)
    } else {
        // The read was split into concurrent queries, so its account can be older than its other rows.
        client.get_row::<Accounts>(&account).await?.value
    };
    let claims = rows[..claimed_ids.len()].iter().map(|rows| decode_rows::<Claims>(rows));
    Ok(FundingState {
        claim_lists: claims.collect::<Result<_, _>>()?,
        job_states: BTreeMap::from_iter(states),
        account: record.unwrap_or_default(),
    })
}

#[derive(Default)]
struct SpendingPlanner {
    core_count: u64,
    /// The account's `fees_paid` when this process first read it.
    initial_fees: OnceLock<Amount>,
    min_bonds: MinBondCache,
}

impl SpendingPlanner {
    fn create_budget(&self, account: &Account, rules: &Parameters, surcharge: Amount) -> Budget {
        let &Account { balance, fees_paid, .. } = account;
        Budget {
            balance: balance.0,
            new_fees: fees_paid.0.saturating_sub(self.initial_fees.get_or_init(|| fees_paid).0),
            min_bond: rules.min_bond,
            // An extension is shorter than 1 KiB.
            extension_fee: (rules.min_fee_per_kib + surcharge).0,
            max_extension_fee: (rules.min_fee_per_kib.0
                * MAX_FEE_MULTIPLIER
                * TRANSACTION_BASE_BYTES)
                .div_ceil(1024),
            core_count: self.core_count,
            watch_cores: rules.watch_cores,
        }
    }

    async fn fetch_plan(
        &self,
        client: &Client,
        account: AccountId,
        mut backlog: Backlog,
    ) -> Result<SpendingPlan, ClientError> {
        let lie_ids = Vec::from_iter(backlog.lies.iter().map(|lie| lie.id));
        let mut counted_ids = lie_ids.clone();
        counted_ids.extend(backlog.unexecuted_jobs.iter().map(|job| job.id));
        counted_ids.extend(self.min_bonds.list_unread_jobs(&backlog.admissions));
        counted_ids.sort_unstable();
        counted_ids.dedup();
        let (version, rules, chain, funding) = tokio::try_join!(
            client.get_row::<ActiveProtocolVersion>(&()),
            client.fetch_parameters(),
            client.get_row::<ChainStates>(&()),
            fetch_funding_state(client, &lie_ids, &counted_ids, account),
        )?;
        if version.value.unwrap_or(client.get_genesis().protocol_version) < 5 {
            return Ok(SpendingPlan::default());
        }
        funding.apply_job_states(&mut backlog, rules.min_bond);
        // A job without a stored value is priced by the current one.
        let find_min_bond =
            |id| Some(funding.job_states.get(&id)?.get_min_bond().unwrap_or_default());
        let min_bond =
            rules.min_bond.max(self.min_bonds.update_maximum(&backlog.admissions, find_min_bond));
        let claims = funding.claim_lists;
        // A challenge that is newer than the backlog has already lowered the balance.
        let own_claims = claims.iter().flatten().filter(|(_, claim)| claim.account == account);
        let challenged_ids = BTreeSet::from_iter(own_claims.map(|((id, _), _)| id));
        backlog.lies.retain(|lie| !challenged_ids.contains(&lie.id));
        let surcharge = chain.value.unwrap_or_default().fee_surcharges[Lane::Challenge as usize];
        let budget = Budget { min_bond, ..self.create_budget(&funding.account, &rules, surcharge) };
        Ok(budget.plan_spending(backlog))
    }
}

/// Sends the extensions of each backlog to every validator at the pace that T3 requires, and
/// updates its claims' permissions.
pub(super) async fn repeat_extensions(
    client: Client,
    signer: Arc<Signer>,
    core_count: u64,
    backlogs: watch::Receiver<(Backlog, ClaimPermissions)>,
) {
    let planner = SpendingPlanner { core_count, ..SpendingPlanner::default() };
    let [lies, unexecuted_jobs] = [PlanScope::Lies, PlanScope::UnexecutedJobs]
        .map(|scope| repeat_plans(&client, &signer, &planner, scope, backlogs.clone()));
    tokio::join!(lies, unexecuted_jobs);
}

/// The part of each plan that a loop applies. The lies' part does not depend on the unexecuted
/// jobs, so it does not wait for the extension counts of a large backlog.
#[derive(Clone, Copy)]
enum PlanScope {
    Lies,
    UnexecutedJobs,
}

async fn repeat_plans(
    client: &Client,
    signer: &Signer,
    planner: &SpendingPlanner,
    scope: PlanScope,
    mut backlogs: watch::Receiver<(Backlog, ClaimPermissions)>,
) {
    let mut last_counts = (0, 0);
    loop {
        let ((mut backlog, mut permissions), resend_time) =
            (backlogs.borrow_and_update().clone(), Instant::now() + RESEND_INTERVAL);
        match scope {
            PlanScope::Lies => backlog.unexecuted_jobs.clear(),
            PlanScope::UnexecutedJobs => permissions.clear(),
        }
        let mut skipped_ids = BTreeSet::from_iter(backlog.unexecuted_jobs.iter().map(|job| job.id));
        if !(permissions.is_empty() && skipped_ids.is_empty())
            && let Ok(SpendingPlan { deferred_claims, extensions: mut actions }) =
                planner.fetch_plan(client, signer.get_account(), backlog).await
        {
            for (id, permission) in &permissions {
                permission.send_replace(!deferred_claims.contains(id));
            }
            actions.retain(|action| {
                let id = action.get_job().expect("an extension has a job");
                skipped_ids.remove(&id) || permissions.contains_key(&id)
            });
            let counts = (actions.len(), skipped_ids.len());
            if counts != (0, 0) && std::mem::replace(&mut last_counts, counts) != counts {
                log_counts(counts);
            }
            let send = send_actions(client, signer, actions, CHALLENGE_ATTEMPT);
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
#[allow(dead_code, reason = "the client's tests use the rest")]
#[path = "../../../client/tests/client/mock.rs"]
mod mock;

#[cfg(test)]
mod tests {
    use super::{mock::*, *};
    use gerdt_types::{Action, Expiry, Transaction, encode};
    use std::sync::atomic::{AtomicBool, Ordering};

    #[tokio::test]
    async fn the_balance_is_no_older_than_the_rows_of_a_split_read() {
        let (network, signer) = (Network::start().await, create_signer(0));
        let (client, account) = (network.create_client(), signer.get_account());
        let old_balance = network.get_balance(account);
        {
            let mut chain = network.chain.lock();
            chain.is_stopped = true;
            let (recipient, amount) = (create_signer(1).get_account(), Amount(100));
            let action = Action::NamedTransfer { name: "fees".into(), recipient, amount };
            let expiry = Some(Expiry { height: chain.get_height() + 10, salt: 0 });
            let chain_id = chain.genesis.compute_chain_id();
            chain.mempool.push(Transaction::sign(&chain_id, &signer.key, None, expiry, action));
            chain.produce_block();
        }
        assert!(network.get_balance(account) < old_balance);
        // The first small query reaches the validator one block before the large one.
        let has_replied = AtomicBool::new(false);
        network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
            let is_early = query.ranges.contains(&Accounts::get_prefix_range(&account))
                && !has_replied.swap(true, Ordering::Relaxed);
            encode(&chain.create_reply(chain.get_height() - u64::from(is_early), query))
        })));
        let ids = Vec::from_iter((0..128).map(|index| JobId { batch: 0, index }));
        let funding = fetch_funding_state(&client, &ids, &ids, account).await.unwrap();
        assert_eq!(funding.account.balance, network.get_balance(account));
    }

    #[test]
    fn an_extension_is_within_the_base_size() {
        let (signer, chain_id) = (create_signer(0), create_genesis().compute_chain_id());
        let action = Action::ExtendWindow { job: JobId { batch: 0, index: 0 }, deadline_height: 1 };
        let (principal, expiry) = (Some(signer.get_account()), Some(Expiry { height: 1, salt: 0 }));
        let transaction = Transaction::sign(&chain_id, &signer.key, principal, expiry, action);
        assert!(encode(&transaction).len() as u64 <= TRANSACTION_BASE_BYTES);
    }

    #[test]
    fn new_fees_exclude_bonds_withdrawals_and_earlier_fees() {
        let planner = SpendingPlanner { core_count: 1, ..SpendingPlanner::default() };
        for (balance, bonded, fees_paid, expected) in [
            (100_000, 0, 500, 0),
            (40_000, 60_000, 500, 0),
            (10_000, 60_000, 500, 0),
            (9970, 60_000, 530, 30),
            (9960, 60_000, 540, 40),
        ] {
            let [balance, bonded, fees_paid] = [balance, bonded, fees_paid].map(Amount);
            let account = Account { balance, bonded, fees_paid, ..Account::default() };
            let budget = planner.create_budget(&account, &Parameters::default(), Amount::ZERO);
            assert_eq!((budget.balance, budget.new_fees), (balance.0, expected));
        }
    }
}
