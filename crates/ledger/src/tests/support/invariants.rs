//! What must hold after every block.

use super::*;
use crate::scheduler::Pool;
use crate::schema::*;

use std::collections::{BTreeMap, BTreeSet};

impl TestChain {
    pub fn assert_invariants(&self) {
        crate::audit_supply(&self.genesis, &self.state).unwrap();
        let jobs = self.list_rows::<Jobs>(&());
        let unsettled: BTreeSet<_> =
            jobs.iter().filter(|(_, job)| !job.has_ended()).map(|(id, _)| *id).collect();
        self.assert_escrow(&unsettled);
        self.assert_lease_invariants(&unsettled);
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
        let runs = self.find_job_state(id).map_or(Vec::new(), |state| state.schedule.runs);
        let open_runs = runs.iter().filter(|run| run.is_needed);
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

    fn assert_bonds(&self, unsettled: &BTreeSet<JobId>) {
        let mut expected = self.sum_lease_bonds();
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

    fn assert_no_orphan_rows(&self, unsettled: &BTreeSet<JobId>) {
        let mut ids = BTreeSet::new();
        let task_keys = self.list_rows::<Tasks>(&()).into_iter().map(|(key, _)| key);
        // An upload and a verifier's run may outlast finality (C8, R8).
        let lacks_result_run = |id: &JobId| self.find_row::<ResultRuns>(id).is_none();
        ids.extend(task_keys.filter_map(|(_, id, key)| match key {
            TaskKey::Store => None,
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
