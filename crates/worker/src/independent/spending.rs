//! Spends each job's reserve on its claim or its extensions, and lists the jobs without one.

use std::collections::{BTreeMap, BinaryHeap};
use std::{cmp::Reverse, path::PathBuf, sync::Arc};

use gerdt_client::{Client, ClientError, Signer, decode_rows};
use gerdt_types::limits::MAX_QUERY_RANGE_COUNT;
use gerdt_types::tables::{Accounts, Claims, Table};
use gerdt_types::{
    Account, AccountId, Action, Amount, Claim, Height, JobId, Parameters, TraceReference,
};

use super::challenges::Challenger;
use super::job::{JobProgress, WatchedJob};
use super::reserves::{
    Exposure, Funds, Purpose, Reserves, has_full_reserve, is_covered, update_reserves,
};
use super::status::{Shortage, UncoveredJob};
use super::trace_writer::{StateFile, TraceWriter};

pub(super) struct Spender {
    client: Client,
    signer: Arc<Signer>,
    core_count: usize,
    /// That of the genesis, because a rule change can only raise it.
    base_window_blocks: u64,
    reserves: Reserves,
    reserve_file: StateFile,
    /// At the previous poll.
    balance: Amount,
    challenger: Challenger,
}

impl Spender {
    pub fn start(client: Client, signer: Signer, core_count: usize, reserve_path: PathBuf) -> Self {
        let signer = Arc::new(signer);
        let (reserve_file, reserves) = StateFile::open(reserve_path);
        Self {
            base_window_blocks: client.get_genesis().parameters.base_window_blocks,
            challenger: Challenger::start(client.clone(), signer.clone()),
            client,
            signer,
            core_count,
            reserves: reserves.unwrap_or_default(),
            reserve_file,
            balance: Amount::ZERO,
        }
    }

    /// Acts on `jobs` as they have just been read. Returns those that are uncovered, and the funds
    /// that would cover all.
    pub async fn cover_jobs(
        &mut self,
        jobs: &mut BTreeMap<JobId, WatchedJob>,
        has_unread_jobs: bool,
        writer: &TraceWriter,
    ) -> Result<(Arc<BTreeMap<JobId, UncoveredJob>>, Amount), ClientError> {
        let account_id = self.signer.get_account();
        let changed_jobs = jobs.iter().filter(|(_, job)| {
            job.progress.challenges.claim.is_some()
                || (job.trace.is_some() && job.has_unchecked_claim())
        });
        let ids = Vec::from_iter(changed_jobs.map(|(&id, _)| id));
        let ((claim_lists, account), rules) = tokio::try_join!(
            fetch_claims_and_account(&self.client, &ids, account_id),
            self.client.fetch_parameters()
        )?;
        for (id, claims) in ids.into_iter().zip(claim_lists) {
            jobs.get_mut(&id).expect("it is in `ids`").compare_claims(id, &claims, &self.signer);
        }
        let height = self.client.get_height();
        let earlier_balance = std::mem::replace(&mut self.balance, account.balance);
        let funds = Funds { account, earlier_balance, min_fee_per_kib: rules.min_fee_per_kib };
        let exposures = self.list_exposures(jobs, &rules, height);
        let old_reserves = std::mem::take(&mut self.reserves);
        self.reserves = update_reserves(old_reserves, &exposures, has_unread_jobs, &funds);
        self.reserve_file.save_value(writer, &self.reserves);
        self.spend_reserves(jobs, height);

        let uncovered_jobs = exposures.iter().filter_map(|exposure| {
            let &Exposure { id, has_core, has_lie, is_late, .. } = exposure;
            let job = jobs.get_mut(&id)?;
            let is_delivered = !is_late || job.progress.challenges.has_quorum();
            job.progress.is_covered =
                is_delivered && is_covered(&self.reserves, exposure, job.progress.is_covered);
            let shortage = match (has_full_reserve(&self.reserves, id), has_core) {
                _ if job.progress.is_covered => return None,
                (true, _) => Shortage::Time,
                (false, true) => Shortage::Funds,
                (false, false) => Shortage::Cores,
            };
            let name = job.spec.fields.name.clone();
            let deadline_height = job.progress.deadline_height.borrow().unwrap_or(height);
            Some((id, UncoveredJob { name, shortage, has_lie, deadline_height }))
        });
        Ok((Arc::new(uncovered_jobs.collect()), funds.compute_needed_funds(&exposures)))
    }

    fn spend_reserves(&self, jobs: &mut BTreeMap<JobId, WatchedJob>, height: Height) {
        let (mut actions, mut extension_count) = (Vec::new(), 0);
        for (&id, job) in jobs.iter_mut() {
            let purpose = self.reserves.get(&id).map(|&(purpose, _)| purpose);
            let due_height = job.find_due_deadline(height, self.base_window_blocks);
            let JobProgress { record, comparison, challenges, is_spending, .. } = &mut job.progress;
            let has_bond = purpose.is_some_and(Purpose::is_bond);
            // The extension beside a bond is for a claim that the link has not carried in time.
            let is_claim_delayed =
                challenges.claim.as_ref().is_some_and(|(claim, _)| !claim.has_quorum())
                    && due_height <= Some(height + 2 * self.base_window_blocks / 3);
            let end_count = match purpose {
                Some(Purpose::Extensions(end_count)) => end_count,
                Some(Purpose::Bond(end_count)) if is_claim_delayed => end_count,
                _ => 0,
            };
            let due_height = due_height
                .filter(|_| record.as_ref().is_some_and(|job| job.extension_count < end_count));
            *is_spending = has_bond || due_height.is_some();
            challenges
                .extension
                .take_if(|(deadline_height, _)| Some(*deadline_height) != due_height);
            if let (Some(deadline_height), None) = (due_height, &challenges.extension) {
                actions.push((id, Action::ExtendWindow { job: id, deadline_height }));
                extension_count += 1;
            }
            match job.trace.as_ref().filter(|_| has_bond && comparison.has_lie) {
                None => challenges.claim = None,
                Some(trace) if challenges.claim.is_none() => {
                    let trace = TraceReference::Full(trace.clone().into());
                    actions.push((id, Action::Claim { job: id, trace, shards: None }));
                }
                Some(_) => {}
            }
        }
        if extension_count > 0 {
            tracing::info!(job_count = extension_count, "extending windows");
        }
        self.challenger.queue_actions(jobs, actions);
    }

    /// Returns the exposures of `jobs` by rank.
    ///
    /// Windows assume `watch_cores` threads (C6). With fewer, a job has a core only if the checking
    /// times of the unexecuted jobs before it let it start in time. Otherwise the watcher would pay for
    /// every job and never catch up.
    fn list_exposures(
        &self,
        jobs: &BTreeMap<JobId, WatchedJob>,
        rules: &Parameters,
        height: Height,
    ) -> Vec<Exposure> {
        let mut jobs = Vec::from_iter(jobs);
        jobs.sort_by_key(|(_, job)| job.progress.rank);
        let mut busy_times_ms = BinaryHeap::from(vec![Reverse(0u64); self.core_count]);
        let exposures = jobs.into_iter().filter_map(|(&id, job)| {
            let has_core = job.trace.is_some() || self.core_count as u64 >= rules.watch_cores || {
                let Reverse(busy_ms) =
                    &mut *busy_times_ms.peek_mut().expect("core_count is positive");
                let wait_blocks = *busy_ms / rules.block_interval_ms;
                *busy_ms = busy_ms.saturating_add(job.check_ms);
                wait_blocks <= job.compute_start_height().saturating_sub(height)
            };
            let due_height = job.find_due_deadline(height, self.base_window_blocks);
            let is_late = due_height
                .is_some_and(|due_height| due_height < height + self.base_window_blocks / 2);
            job.create_exposure(id, has_core, is_late)
        });
        exposures.collect()
    }
}

/// Reads the claims on each of `ids`, and an account that has paid for all of its own among them.
async fn fetch_claims_and_account(
    client: &Client,
    ids: &[JobId],
    account: AccountId,
) -> Result<(Vec<Vec<Claim>>, Account), ClientError> {
    let ranges = ids.iter().map(Claims::get_prefix_range);
    let ranges = ranges.chain([Accounts::get_prefix_range(&account)]).collect();
    let rows = client.read_live_ranges(ranges).await?.value;
    let record = match ids.len() < MAX_QUERY_RANGE_COUNT {
        true => decode_rows::<Accounts>(&rows[ids.len()])?.pop().map(|row| row.1),
        // The read was split into concurrent queries, so its account can be older than its claims.
        false => client.get_row::<Accounts>(&account).await?.value,
    };
    let claim_lists = rows[..ids.len()]
        .iter()
        .map(|rows| Ok(decode_rows::<Claims>(rows)?.into_iter().map(|row| row.1).collect()));
    Ok((claim_lists.collect::<Result<_, ClientError>>()?, record.unwrap_or_default()))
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
        let ids = Vec::from_iter(
            (0..MAX_QUERY_RANGE_COUNT as u32).map(|index| JobId { batch: 0, index }),
        );
        let (_, record) = fetch_claims_and_account(&client, &ids, account).await.unwrap();
        assert_eq!(record.balance, network.get_balance(account));
    }
}
