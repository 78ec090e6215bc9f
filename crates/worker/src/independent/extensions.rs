//! Extends the windows of claimed jobs that this watcher has not executed yet, or whose lie it
//! lacks the bond to challenge (C10).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gerdt_client::{Client, ClientError, Signer, decode_rows};
use gerdt_ledger::{ChainStates, JobStates};
use gerdt_types::limits::MAX_QUERY_RANGE_COUNT;
use gerdt_types::tables::{Accounts, ActiveProtocolVersion, Claims, Table};
use gerdt_types::{Account, AccountId, Action, Amount, JobId, Lane, Parameters, TableRow};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::budget::{Backlog, Budget, SpendingPlan};
use super::challenges::RESEND_INTERVAL;
use crate::{requests::send_actions, view::CHALLENGE_ATTEMPT};

/// Whether the claim on each lie of a [`Backlog`] may be sent.
pub(super) type ClaimPermissions = BTreeMap<JobId, watch::Sender<bool>>;

/// Limits the unexecuted jobs whose extension counts one plan reads, so that a large backlog does
/// not delay the extension of a lie.
const MAX_COUNTED_JOB_COUNT: usize = 128;

pub(super) struct FundingState {
    pub claim_lists: Vec<Vec<TableRow<Claims>>>,
    pub extension_counts: BTreeMap<JobId, u8>,
    /// It has paid for its bonds in `claim_lists` and its extensions in `extension_counts`.
    pub account: Account,
}

/// Reads the claims on each of `claimed_ids`, the extension counts of `counted_ids`, and `account`.
pub(super) async fn fetch_funding_state(
    client: &Client,
    claimed_ids: &[JobId],
    counted_ids: &[JobId],
    account: AccountId,
) -> Result<FundingState, ClientError> {
    let ranges = counted_ids.iter().map(JobStates::get_prefix_range);
    let ranges = ranges.chain(claimed_ids.iter().map(Claims::get_prefix_range));
    let ranges = ranges.chain([Accounts::get_prefix_range(&account)]).collect();
    let rows = client.read_ranges(ranges).await?.value;
    let (state_rows, rows) = rows.split_at(counted_ids.len());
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
        extension_counts: states.iter().map(|(id, row)| (*id, row.get_extension_count())).collect(),
        account: record.unwrap_or_default(),
    })
}

struct SpendingPlanner {
    core_count: u64,
    /// The account's `fees_paid` when this process first read it.
    initial_fees: Option<Amount>,
}

impl SpendingPlanner {
    fn create_budget(
        &mut self,
        account: &Account,
        rules: &Parameters,
        surcharge: Amount,
    ) -> Budget {
        let &Account { balance, fees_paid, .. } = account;
        Budget {
            balance: balance.0,
            new_fees: fees_paid.0.saturating_sub(self.initial_fees.get_or_insert(fees_paid).0),
            min_bond: rules.min_bond,
            // An extension is shorter than 1 KiB.
            extension_fee: (rules.min_fee_per_kib + surcharge).0,
            core_count: self.core_count,
            watch_cores: rules.watch_cores,
        }
    }

    async fn fetch_plan(
        &mut self,
        client: &Client,
        account: AccountId,
        mut backlog: Backlog,
    ) -> Result<SpendingPlan, ClientError> {
        let lie_ids = Vec::from_iter(backlog.lies.iter().map(|lie| lie.id));
        backlog.sort_by_limit();
        let unexecuted_jobs = backlog.unexecuted_jobs.iter().take(MAX_COUNTED_JOB_COUNT);
        let counted_ids =
            Vec::from_iter(backlog.lies.iter().chain(unexecuted_jobs).map(|job| job.id));
        let (version, rules, chain, funding) = tokio::try_join!(
            client.get_row::<ActiveProtocolVersion>(&()),
            client.fetch_parameters(),
            client.get_row::<ChainStates>(&()),
            fetch_funding_state(client, &lie_ids, &counted_ids, account),
        )?;
        if version.value.unwrap_or(client.get_genesis().protocol_version) < 5 {
            return Ok(SpendingPlan::default());
        }
        let claims = funding.claim_lists;
        for job in backlog.lies.iter_mut().chain(&mut backlog.unexecuted_jobs) {
            job.earlier_count =
                *funding.extension_counts.get(&job.id).unwrap_or(&job.earlier_count);
        }
        // A challenge that is newer than the backlog has already lowered the balance.
        let own_claims = claims.iter().flatten().filter(|(_, claim)| claim.account == account);
        let challenged_ids = BTreeSet::from_iter(own_claims.map(|((id, _), _)| id));
        backlog.lies.retain(|lie| !challenged_ids.contains(&lie.id));
        let surcharge = chain.value.unwrap_or_default().fee_surcharges[Lane::Challenge as usize];
        let budget = self.create_budget(&funding.account, &rules, surcharge);
        Ok(budget.plan_spending(backlog))
    }
}

/// Sends the extensions of each backlog to every validator at the pace that T3 requires, and
/// updates its claims' permissions.
pub(super) async fn repeat_extensions(
    client: Client,
    signer: Arc<Signer>,
    core_count: u64,
    mut backlogs: watch::Receiver<(Backlog, ClaimPermissions)>,
) {
    let (mut planner, mut last_counts) =
        (SpendingPlanner { core_count, initial_fees: None }, (0, 0));
    loop {
        let ((backlog, permissions), resend_time) =
            (backlogs.borrow_and_update().clone(), Instant::now() + RESEND_INTERVAL);
        let mut skipped_ids = BTreeSet::from_iter(backlog.unexecuted_jobs.iter().map(|job| job.id));
        if !(backlog.lies.is_empty() && backlog.unexecuted_jobs.is_empty())
            && let Ok(SpendingPlan { deferred_claims, extensions: actions }) =
                planner.fetch_plan(&client, signer.get_account(), backlog).await
        {
            for (id, permission) in permissions {
                permission.send_replace(!deferred_claims.contains(&id));
            }
            actions.iter().filter_map(Action::get_job).for_each(|id| _ = skipped_ids.remove(&id));
            let counts = (actions.len(), skipped_ids.len());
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
#[allow(dead_code, reason = "the client's tests use the rest")]
#[path = "../../../client/tests/client/mock.rs"]
mod mock;

#[cfg(test)]
mod tests {
    use super::{mock::*, *};
    use gerdt_types::{Expiry, Transaction, encode};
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
    fn new_fees_exclude_bonds_withdrawals_and_earlier_fees() {
        let mut planner = SpendingPlanner { core_count: 1, initial_fees: None };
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
