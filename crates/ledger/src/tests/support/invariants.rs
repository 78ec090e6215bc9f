//! What must hold after every block.

use super::*;
use crate::scheduler::{
    Pool, RunStage,
    index::{Slot, WorkerGroup},
};
use crate::schema::*;

use std::collections::{BTreeMap, BTreeSet};

impl TestChain {
    pub fn assert_invariants(&self) {
        crate::audit_supply(&self.genesis, &self.state).unwrap();
        let jobs = self.list_rows::<Jobs>(&());
        let unsettled: BTreeSet<_> =
            jobs.iter().filter(|(_, job)| !job.has_ended()).map(|(id, _)| *id).collect();
        self.assert_escrow(&unsettled);
        self.assert_slots();
        self.assert_scheduler_loads(&unsettled);
        jobs.iter().for_each(|(id, job)| self.assert_verifiers_cover_result(*id, job));
        let states = self.list_job_states();
        if states.iter().all(|(id, state)| unsettled.contains(id) || state.review.is_none()) {
            self.assert_bonds(&unsettled);
            self.assert_liens(&unsettled);
            self.assert_confirmation_bonds(&unsettled);
            self.assert_no_orphan_rows(&unsettled);
            for (id, _) in states {
                self.assert_run_claims(id);
                let claims = self.list_rows::<Claims>(&id);
                // A job that is leased again after its pruning has a state but no claims (R8).
                if claims.is_empty() && !unsettled.contains(&id) {
                    continue;
                }
                let count =
                    claims.iter().filter(|(_, claim)| claim.eliminated_by.is_some()).count();
                assert_eq!(self.get_row::<Jobs>(&id).eliminated_claim_count as usize, count);
            }
        }
    }

    /// R8: each verifier of a final result has a stored encoding of it, unless a deadline is
    /// scheduled. Under version 3 it has any encoding, or a run that will create one.
    fn assert_verifiers_cover_result(&self, id: JobId, job: &Job) {
        let Some(settlement) = &job.settlement else { return };
        let retention_blocks = self.genesis.parameters.result_retention_blocks;
        let end_height = settlement.height + retention_blocks;
        if settlement.outcome.result_bytes == 0 {
            return assert_eq!(self.find_row::<ResultRuns>(&id), None);
        }
        let runs = self.find_job_state(id).map_or(Vec::new(), |state| state.runs);
        let open_runs = runs.iter().filter(|run| run.stage != RunStage::Idle);
        let pools = Vec::from_iter(open_runs.map(|run| run.pool));
        assert!(!pools.contains(&Pool::Executors));
        assert_eq!(self.find_row::<ResultRuns>(&id).is_none(), pools.is_empty());

        let mut deadlines = self.list_rows::<ResultDeadlines>(&()).into_iter();
        if deadlines.any(|(((_, batch), page_index), bitmap)| {
            batch == id.batch && bitmap.list_indexes(page_index).any(|index| index == id.index)
        }) {
            return;
        }
        let mut pools = Vec::new();
        for ((_, number), ()) in self.list_rows::<JobEncodings>(&id) {
            let encoding = self.get_row::<Encodings>(&number);
            if encoding.stored_height.is_some() {
                let accounts = encoding.uploaders.iter().map(|uploader| uploader.account);
                pools.extend(accounts.map(Pool::Watchers));
            }
        }
        // The result of a lie cannot be computed.
        if self.height > end_height || settlement.outcome.payout != PAYOUT.0 {
            return;
        }
        for verifier in self.get_row::<Batches>(&id.batch).spec.verifiers {
            assert!(
                pools.contains(&Pool::Watchers(verifier)),
                "verifier {verifier} has neither an encoding nor a run of final job {id}"
            );
        }
    }

    /// The claims whose rows the ledger does not read are what the job's state says.
    fn assert_run_claims(&self, id: JobId) {
        let ledger = crate::ledger::Ledger::new(&self.genesis, &self.state, self.height).unwrap();
        let job = ledger.load_job(id).unwrap();
        for ((_, index), claim) in self.list_rows::<Claims>(&id) {
            if let Some(account) = job.find_run_account(index) {
                // `assert_liens` checks the bond of a confirmation that has posted none.
                let has_lien = job.state.is_verifier(account) && claim.bond == Amount::ZERO;
                assert!(claim.bond == job.state.terms.bond || has_lien);
                assert_eq!(claim.account, account);
                assert_eq!(Some(claim.trace_digest), job.state.get_leading_digest());
                assert_eq!((claim.game, claim.eliminated_by), (None, None));
            }
        }
    }

    fn assert_escrow(&self, unsettled: &BTreeSet<JobId>) {
        for (number, batch) in self.list_rows::<Batches>(&()) {
            let mut expected = self.find_row::<UnallocatedLimits>(&number).unwrap_or_default();
            for id in unsettled.iter().filter(|id| id.batch == number) {
                let spec = self.get_row::<JobSpecs>(id);
                expected += spec.limit + self.get_job_state(*id).terms.execution_fee;
            }
            assert_eq!(batch.escrow, expected);
        }
    }

    fn assert_slots(&self) {
        for (id, worker) in self.list_rows::<Workers>(&()) {
            let tasks = self.list_tasks(id).into_iter();
            let expected =
                tasks.filter(|task| matches!(task, Task::Execute { occupies_slot: true, .. }));
            assert_eq!(worker.used_slot_count as usize, expected.count());
            assert_eq!(worker.used_slot_count == 0, worker.backlog_steps == 0);
        }
    }

    /// Checks the sums and indexes  against the jobs and workers.
    fn assert_scheduler_loads(&self, unsettled: &BTreeSet<JobId>) {
        let (mut outstanding_ms, mut backlogs_ms) = (BTreeMap::new(), BTreeMap::<_, u64>::new());
        let mut leasing_shares = BTreeSet::new();
        for (id, state) in self.list_job_states() {
            let schedule = &state.schedule;
            if unsettled.contains(&id) {
                *outstanding_ms.entry(schedule.owner).or_default() += state.admission.check_ms;
            }
            for Slot { run_index: index, worker, .. } in state.list_slots(schedule) {
                *backlogs_ms.entry(worker).or_default() += schedule.run_ms;
                leasing_shares.insert((state.runs[index].pool, schedule.owner));
                let account = self.get_row::<Workers>(&worker).account;
                assert!(index > 0 || !state.is_verifier(account), "a verifier executes job {id}");
            }
        }
        assert_eq!(self.list_rows::<OutstandingWork>(&()), Vec::from_iter(outstanding_ms));
        let shares = self.list_rows::<Shares>(&()).into_iter().filter(|row| row.1.load_ms > 0);
        assert!(shares.map(|row| row.0).eq(leasing_shares));
        for (id, state) in self.list_rows::<WorkerStates>(&()) {
            assert_eq!(state.backlog_ms, backlogs_ms.remove(&id).unwrap_or_default());
        }
        for (id, ()) in self.list_rows::<FundedPriorities>(&()) {
            assert!(id.0 != Pool::Executors && self.find_row::<ShareWaitStarts>(&id).is_some());
        }
        self.assert_unfunded_loads();
        self.assert_worker_ranks();
    }

    fn assert_unfunded_loads(&self) {
        let mut loads_ms = BTreeMap::<_, u64>::new();
        for ((id, worker), ()) in self.list_rows::<UnfundedLeases>(&()) {
            let state = self.get_job_state(id);
            let late = state.list_late_leases().iter().find(|late| late.lease.worker == worker);
            let (run, load_ms) = match late {
                Some(late) => (&state.runs[usize::from(late.run_index)], 4000),
                None => (
                    state
                        .runs
                        .iter()
                        .find(|run| run.stage.get_slot_owner() == Some(worker))
                        .unwrap(),
                    state.get_schedule().run_ms.clamp(250, 4000),
                ),
            };
            assert!(run.pool != Pool::Executors);
            *loads_ms.entry((run.pool, state.get_schedule().owner)).or_default() += load_ms;
        }
        assert!(
            loads_ms.iter().all(|(id, load_ms)| *load_ms <= self.get_row::<Shares>(id).load_ms)
        );
        assert!(loads_ms == BTreeMap::from_iter(self.list_rows::<UnfundedLoads>(&())));
    }

    pub fn assert_worker_ranks(&self) {
        let ledger = crate::ledger::Ledger::new(&self.genesis, &self.state, self.height).unwrap();
        let mut rank_rows = Vec::new();
        for (id, state) in self.list_rows::<WorkerStates>(&()) {
            let worker = self.get_row::<Workers>(&id);
            if let Some(rank) = ledger.compute_worker_rank(&worker, &state) {
                let groups = WorkerGroup::list_groups(&worker, &state).into_iter();
                rank_rows.extend(
                    groups.map(|group| (RankedWorkers::encode_key(&(group, rank, id)), Vec::new())),
                );
            }
        }
        rank_rows.sort();
        let range = RankedWorkers::get_prefix_range(&());
        assert_eq!(self.state.scan_bytes(&range, usize::MAX).unwrap(), rank_rows);
    }

    fn assert_bonds(&self, unsettled: &BTreeSet<JobId>) {
        let mut expected = BTreeMap::<AccountId, Amount>::new();
        for (_, worker) in self.list_rows::<Workers>(&()) {
            *expected.entry(worker.account).or_default() += worker.deposit;
        }
        let deposits = expected.clone().into_iter().filter(|(_, sum)| *sum > Amount::ZERO);
        assert_eq!(self.list_rows::<AccountDeposits>(&()), Vec::from_iter(deposits));
        for (id, state) in self.list_job_states() {
            if let Some(penalty) = state.overrun.and_then(|state| state.held_penalty) {
                assert!(unsettled.contains(&id));
                if penalty.is_bonded {
                    *expected.entry(penalty.account).or_default() += penalty.amount;
                }
            }
            let (schedule, Some(lease)) = (state.schedule, self.get_row::<Jobs>(&id).lease) else {
                continue;
            };
            *expected.entry(lease.account).or_default() += schedule.reserved_bond;
            for late in schedule.late_leases {
                *expected.entry(late.lease.account).or_default() += late.reserved_bond;
            }
        }
        for ((id, _), claim) in self.list_rows::<Claims>(&()) {
            if unsettled.contains(&id) && claim.eliminated_by.is_none() {
                *expected.entry(claim.account).or_default() += claim.bond;
            }
        }
        for (id, account) in self.list_rows::<Accounts>(&()) {
            let reclaimed = self.find_row::<ConfirmationBonds>(&id).unwrap_or_default().reclaimed;
            assert_eq!(account.bonded + reclaimed, expected.remove(&id).unwrap_or_default());
            let penalties = self.list_rows::<Penalties>(&id).into_iter();
            let losses = penalties.map(|(_, penalty)| penalty.slashed_bond + penalty.expired_lease);
            assert_eq!(account.slashed + account.penalties, losses.sum());
        }
    }

    /// S8: the whole bond of every standing claim is posted or under a lien, and no debtor has a balance.
    fn assert_liens(&self, unsettled: &BTreeSet<JobId>) {
        let mut expected = BTreeMap::<AccountId, u128>::new();
        for &id in unsettled {
            for ((_, index), claim) in self.list_rows::<Claims>(&id) {
                let state = self.get_job_state(id);
                if claim.eliminated_by.is_none() && claim.bond != state.terms.bond {
                    assert!(state.is_verifier(claim.account) && index > 0);
                    // Only a later dispute of its job leaves a partial bond. `list_locked_bonds`
                    // has the amount.
                    let job = self.get_row::<Jobs>(&id);
                    assert!(
                        claim.bond == Amount::ZERO
                            || (job.first_challenge_height >= Some(claim.height)
                                || job.eliminated_claim_count > 0)
                                && claim.game.is_none()
                    );
                    *expected.entry(claim.account).or_default() +=
                        u128::from((state.terms.bond - claim.bond).0);
                }
            }
        }
        for (id, sums) in self.list_rows::<ConfirmationBonds>(&()) {
            if sums.reclaimed > Amount::ZERO {
                *expected.entry(id).or_default() += u128::from(sums.reclaimed.0);
            }
        }
        for (_, state) in self.list_job_states() {
            let penalty = state.overrun.and_then(|state| state.held_penalty);
            if let Some(penalty) = penalty.filter(|penalty| !penalty.is_bonded) {
                *expected.entry(penalty.account).or_default() += u128::from(penalty.amount.0);
            }
        }
        assert_eq!(self.list_rows::<Liens>(&()), Vec::from_iter(expected));
        for (id, debt) in self.list_rows::<Debts>(&()) {
            let account = self.get_account(id);
            assert!(account.balance == Amount::ZERO && debt <= account.slashed + account.penalties);
        }
    }

    /// S8: only the bonds of verifiers' confirmations of undisputed jobs are reclaimable.
    fn assert_confirmation_bonds(&self, unsettled: &BTreeSet<JobId>) {
        let mut expected = BTreeMap::<AccountId, Amount>::new();
        for ((id, index), claim) in self.list_rows::<Claims>(&()) {
            if index > 0
                && claim.bond > Amount::ZERO
                && unsettled.contains(&id)
                && self.has_reclaimable_bonds(id)
                && self.get_row::<Batches>(&id.batch).spec.verifiers.contains(&claim.account)
            {
                assert_eq!((claim.game, claim.eliminated_by), (None, None));
                assert_eq!(Some(claim.trace_digest), self.get_job_state(id).get_leading_digest());
                *expected.entry(claim.account).or_default() += claim.bond;
            }
        }
        let rows = self.list_rows::<ConfirmationBonds>(&()).into_iter();
        assert_eq!(
            BTreeMap::from_iter(rows.map(|(id, sums)| (id, sums.posted + sums.reclaimed))),
            expected
        );
    }

    /// S8: after a challenge, that needs a single standing trace and a loser's replay share.
    fn has_reclaimable_bonds(&self, id: JobId) -> bool {
        let state = self.get_job_state(id);
        if self.get_row::<Jobs>(&id).first_challenge_height.is_none() {
            return true;
        }
        let is_resolved = state.admission.is_dispute_resolved;
        let may_be_resolved = state.rival_count == 0
            && state.review.is_none()
            && self.list_rows::<Replays>(&id).is_empty()
            && !state.is_job_replay_requested
            && state.signer_reward >= state.terms.replay_share;
        assert_eq!(is_resolved, may_be_resolved);
        is_resolved
    }

    /// S8: returns the bond that each reclaimable claim of the job `id` keeps if it is locked now.
    pub fn list_locked_bonds(&self, id: JobId) -> Vec<(ClaimIndex, Amount)> {
        let Some(state) = self.find_job_state(id) else { return Vec::new() };
        if self.get_row::<Jobs>(&id).has_ended() || !self.has_reclaimable_bonds(id) {
            return Vec::new();
        }

        let indexes = state.get_verifier_runs().iter().filter_map(|run| run.claim);
        Vec::from_iter(indexes.map(|index| {
            let Claim { account, bond, .. } = self.get_row::<Claims>(&(id, index));
            match self.find_row::<ConfirmationBonds>(&account) {
                Some(sums) if index > 0 => (index, bond.min(sums.posted)),
                _ => (index, bond),
            }
        }))
    }

    /// S8: compares the claims of the job `id` with an earlier result of `list_locked_bonds`.
    pub fn assert_locked_bonds(&self, id: JobId, expected: &[(ClaimIndex, Amount)]) {
        for &(index, bond) in expected {
            if !self.get_row::<Jobs>(&id).has_ended() && !self.has_reclaimable_bonds(id) {
                assert_eq!(self.get_row::<Claims>(&(id, index)).bond, bond);
            }
        }
    }

    /// S8: a claim on `trace`, which `self` admits with a debit of `debit`, omits its bond only for lack
    /// of funds. In a dispute, a verifier without a debt reclaims exactly what it lacks. Returns its sum
    /// of reclaimed amounts after such a claim.
    pub fn assert_claim_posts_bond(
        &self,
        account: AccountId,
        job: JobId,
        trace: &TraceReference,
        debit: Amount,
    ) -> Option<Amount> {
        let ledger = crate::ledger::Ledger::new(&self.genesis, &self.state, self.height).unwrap();
        let job = ledger.load_unsettled_job(job).ok()?;
        let bond = job.state.terms.bond;
        if job.find_lease(account).is_some() {
            return None;
        }
        let digest = match trace {
            TraceReference::Full(trace) if ledger.is_outdated_trace(job.id, trace).unwrap() => {
                return None;
            }
            TraceReference::Full(trace) => trace.compute_digest(),
            TraceReference::Digest(digest) => *digest,
        };
        let sums = self.find_row::<ConfirmationBonds>(&account).unwrap_or_default();
        if !job.state.is_verifier(account)
            || job.state.leader.is_none()
            || self.find_row::<Debts>(&account).is_some()
        {
            assert!(debit >= bond);
            return Some(sums.reclaimed);
        }
        let workers = self.list_rows::<Workers>(&()).into_iter().map(|row| row.1);
        let workers = Vec::from_iter(workers.filter(|worker| worker.account == account));
        let has_watcher = workers.iter().any(|worker| worker.role == Role::Watcher);
        let fee_margin = Amount(u64::from(has_watcher) * 1024 * ledger.rules.min_fee_per_kib.0);
        let Account { balance, bonded, .. } = self.get_account(account);
        let is_repeated = job.state.get_leading_digest() == Some(digest);
        if is_repeated && job.state.rival_count == 0 {
            let funds = balance + bonded - workers.iter().map(|worker| worker.deposit).sum();
            let reserve = self.compute_expected_reserve(account, funds);
            assert!(
                debit >= bond || balance < bond + reserve + fee_margin,
                "a balance of {balance} covers a bond of {bond}, a reserve of {reserve} and {fee_margin} for fees"
            );
            return Some(sums.reclaimed);
        }
        let spendable = balance.0.saturating_sub(fee_margin.0);
        let reclaimed = Amount(bond.0.saturating_sub(spendable)).min(sums.posted);
        let fee = match trace {
            TraceReference::Full(trace) if is_repeated => {
                ledger.rules.compute_work_fee(size_of_val(&trace.checkpoints[..]) as u64)
            }
            _ => Amount::ZERO,
        };
        assert_eq!(debit, bond - reclaimed + fee);
        Some(sums.reclaimed + reclaimed)
    }

    /// S8: returns the largest bond that `verifier` has lacked for an unexpired reserve. A listed
    /// job counts while `verifier` can challenge it with `funds`.
    fn compute_expected_reserve(&self, verifier: AccountId, funds: Amount) -> Amount {
        let (amount, end_height, jobs) =
            self.find_row::<VerifierReserves>(&verifier).unwrap_or_default();
        let mut reserves = vec![(amount, end_height)];
        for (id, end_height) in jobs {
            let Some(state) = self.find_job_state(id) else { continue };
            let claims = self.list_rows::<Claims>(&id);
            if !self.get_row::<Jobs>(&id).has_ended()
                && !state.is_window_closed()
                && claims.iter().any(|(_, claim)| claim.eliminated_by.is_none())
                && claims.iter().all(|(_, claim)| claim.account != verifier)
                && state.terms.bond <= funds
            {
                reserves.push((state.terms.bond, end_height));
            }
        }
        reserves.retain(|&(_, end_height)| self.height <= end_height);
        reserves.into_iter().map(|(amount, _)| amount).max().unwrap_or_default()
    }

    fn assert_no_orphan_rows(&self, unsettled: &BTreeSet<JobId>) {
        let mut ids = BTreeSet::new();
        let task_keys = self.list_rows::<Tasks>(&()).into_iter().map(|(key, _)| key);
        // An upload and a verifier's run may outlast finality (C8, R8).
        let lacks_result_run = |id: &JobId| self.find_row::<ResultRuns>(id).is_none();
        ids.extend(task_keys.filter_map(|(_, id, key)| match key {
            TaskKey::Store => None,
            // So may an executor's late lease (S4).
            TaskKey::Execute if self.get_job_state(id).has_late_executor() => None,
            TaskKey::Execute => Some(id).filter(lacks_result_run),
            _ => Some(id),
        }));
        ids.extend(self.list_rows::<GameTasks>(&()).iter().map(|(key, _)| key.1));
        ids.extend(self.list_rows::<Replays>(&()).iter().map(|(key, _)| key.0));
        ids.extend(self.list_rows::<Challenges>(&()).iter().map(|(key, _)| key.0));
        ids.extend(self.list_rows::<SegmentRequests>(&()).iter().map(|(key, _)| key.0));
        ids.extend(self.list_queued_jobs(&()).into_iter().filter(lacks_result_run));
        assert!(ids.is_subset(unsettled), "settled jobs have pending rows: {:?}", &ids - unsettled);
    }
}
