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
        self.assert_storage_indexes();
        jobs.iter().for_each(|(id, job)| self.assert_verifiers_cover_result(*id, job));
        if self.genesis.protocol_version >= 7 {
            jobs.iter().for_each(|(id, job)| self.assert_eliminated_claims_stay(*id, job));
            unsettled.iter().for_each(|id| self.assert_one_encoding_per_account(*id));
        }
        let states = self.list_job_states();
        if states.iter().all(|(id, state)| unsettled.contains(id) || state.review.is_none()) {
            self.assert_bonds(&unsettled);
            self.assert_verifier_bonds(&unsettled);
            self.assert_no_orphan_rows(&unsettled);
            for (id, _) in states {
                let claims = self.list_rows::<Claims>(&id);
                // A job that is leased again after its pruning has a state but no claims (R8).
                if claims.is_empty() && !unsettled.contains(&id) {
                    continue;
                }
                let evidence = claims.iter().filter_map(|(_, claim)| claim.eliminated_by);
                let (void, eliminated): (Vec<_>, Vec<_>) =
                    evidence.partition(|evidence| *evidence == Evidence::KeyBarred);
                let job = self.get_row::<Jobs>(&id);
                assert_eq!(job.eliminated_claim_count as usize, eliminated.len());
                assert_eq!(job.void_claim_count as usize, void.len());
            }
        }
    }

    /// W3: returns whether a verifier that has lost its claim has less than `verification_blocks` from
    /// its key's conviction for another.
    pub fn has_early_deadline(&self) -> bool {
        self.list_rows::<Claims>(&()).into_iter().any(|((id, _), claim)| {
            let (job, key) = (self.get_row::<Jobs>(&id), (claim.account, claim.worker));
            let bond = self.find_row::<VerifierBonds>(&key).filter(|_| claim.bond == Amount::ZERO);
            let conviction = bond.and_then(|bond| bond.conviction);
            conviction.filter(|_| claim.eliminated_by.is_some() && !job.has_ended()).is_some_and(
                |conviction| {
                    let min_height =
                        conviction.height + self.genesis.parameters.verification_blocks;
                    job.verification_deadline_height.is_some_and(|height| height < min_height)
                },
            )
        })
    }

    /// R1: an account has one encoding of an unsettled job, so that one read lists them all.
    fn assert_one_encoding_per_account(&self, id: JobId) {
        let mut accounts = BTreeSet::new();
        for ((_, number), ()) in self.list_rows::<JobEncodings>(&id) {
            for uploader in self.get_row::<Encodings>(&number).uploaders {
                assert!(accounts.insert(uploader.account), "R1: a second encoding of job {id}");
            }
        }
    }

    /// T7: no pruning deletes the record of who lied.
    pub fn assert_eliminated_claims_stay(&self, id: JobId, job: &Job) {
        if job.eliminated_claim_count > 0 {
            assert_eq!(
                self.list_rows::<Claims>(&id).len(),
                job.claim_count as usize,
                "T7: job {id}"
            );
        }
    }

    /// Exactly the unchecked encodings of data and of settled jobs have a check, and each upload task is counted.
    fn assert_storage_indexes(&self) {
        let groups = self.list_rows::<EncodingChecks>(&()).into_iter();
        let checked_numbers = groups.flat_map(|(index, group)| {
            gerdt_types::storage::list_group_members(index, group.pending_bits)
        });
        let rows = self.list_rows::<Encodings>(&()).into_iter().filter(|(_, encoding)| {
            let is_settled = |job| self.get_row::<Jobs>(&job).settlement.is_some();
            encoding.is_unchecked() && encoding.get_job().is_none_or(is_settled)
        });
        assert_eq!(Vec::from_iter(checked_numbers), Vec::from_iter(rows.map(|row| row.0)));
        let rows = self.list_rows::<Encodings>(&()).into_iter();
        let ids = rows.filter_map(|(number, encoding)| {
            Some((gerdt_types::data::DataEncoding::from_row(&encoding)?.compute_id(), number))
        });
        assert_eq!(BTreeMap::from_iter(self.list_rows::<DataEncodings>(&())), ids.collect());
        for (_, number) in self.list_rows::<DataIndexes>(&()) {
            assert!(self.get_row::<Encodings>(&number).is_stored());
        }
        let mut task_counts = BTreeMap::new();
        for ((worker, _, key), _) in self.list_rows::<Tasks>(&()) {
            if key == TaskKey::Store {
                *task_counts.entry(worker).or_default() += 1;
            }
        }
        assert_eq!(self.list_rows::<UploadCounts>(&()), Vec::from_iter(task_counts));
    }

    /// R8: each verifier of a final result has a dispersed encoding of it, unless a deadline is
    /// scheduled.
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
            if encoding.dispersed_height.is_some() {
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
            let key_bonds =
                self.list_rows::<VerifierBonds>(&id).into_iter().map(|(_, bond)| bond.amount);
            assert_eq!(account.bonded, expected.remove(&id).unwrap_or_default() + key_bonds.sum());
            let penalties = self.list_rows::<Penalties>(&id).into_iter();
            let losses = penalties.map(|(_, penalty)| penalty.slashed_bond + penalty.expired_lease);
            assert_eq!(account.slashed + account.penalties, losses.sum());
        }
    }

    /// Each open claim has the job's bond, or is a verifier's and is backed by its key's (W1, W4).
    fn assert_verifier_bonds(&self, unsettled: &BTreeSet<JobId>) {
        let mut expected = BTreeSet::new();
        for &id in unsettled {
            let (state, mut verifier_claims) = (self.get_job_state(id), BTreeMap::new());
            let claims = self.list_rows::<Claims>(&id).into_iter();
            for ((_, index), claim) in claims.filter(|(_, claim)| claim.eliminated_by.is_none()) {
                if state.is_verifier(claim.account) {
                    assert_eq!(verifier_claims.insert(claim.account, index), None);
                }
                if claim.bond != state.terms.bond {
                    assert!(claim.bond == Amount::ZERO && state.is_verifier(claim.account));
                    let key = (claim.account, claim.worker);
                    let bond = self
                        .find_row::<VerifierBonds>(&key)
                        .expect("W4: an open claim has no bond");
                    assert!(
                        bond.amount > Amount::ZERO || self.find_row::<BarredKeys>(&key).is_some()
                    );
                    expected.insert((key, id));
                }
            }
            for verifier in state.verifiers {
                assert_eq!(verifier.claim, verifier_claims.get(&verifier.account).copied());
            }
        }
        let pages = self.list_rows::<VerifierClaims>(&()).into_iter();
        let actual = pages.flat_map(|(((account, worker, batch), page_index), bitmap)| {
            bitmap
                .list_indexes(page_index)
                .map(move |index| ((account, worker), JobId { batch, index }))
        });
        assert_eq!(BTreeSet::from_iter(actual), expected);
        for (((_, worker, batch), page_index), bitmap) in self.list_rows::<ExecutedLeases>(&()) {
            for index in bitmap.list_indexes(page_index) {
                let task =
                    self.find_row::<Tasks>(&(worker, JobId { batch, index }, TaskKey::Execute));
                assert!(
                    matches!(task, Some(Task::Execute { occupies_slot: false, .. })),
                    "{task:?}"
                );
            }
        }
        for (key, bond) in self.list_rows::<VerifierBonds>(&()) {
            let is_in_use = self.find_row::<Workers>(&key.1).is_some()
                || expected.iter().any(|row| row.0 == key)
                || !self.list_rows::<ExecutedLeases>(&key).is_empty();
            assert!(
                is_in_use || bond.amount == Amount::ZERO,
                "W4: an unused bond has not returned"
            );
        }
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
