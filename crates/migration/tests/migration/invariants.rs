//! What must hold between the last old state and the first live one, and from then on.

use crate::chain::{TestChain, recode_value};
use gerdt_ledger::internals::*;
use gerdt_legacy::types::tables as old;
use gerdt_types::tables::*;
use gerdt_types::*;
use std::collections::{BTreeMap, BTreeSet};

/// Checks that each row is of one of these tables, and has its layout. Returns the tables with a row.
macro_rules! decode_tables {
    ($state:expr; $($table:ident)*) => {
        BTreeSet::from_iter($state.iter().map(|(key, value)| match key[0] {
            $(id if id == $table::ID => {
                let row = $table::decode_row(&(key.clone(), value.clone()));
                row.map(|_| stringify!($table)).expect(stringify!($table))
            })*
            id => panic!("table {id} has a row after the migration, but is not listed as live"),
        }))
    };
}

impl TestChain {
    pub fn decode_rows(&self) -> BTreeSet<&'static str> {
        decode_tables!(self.state;
            Accounts Receipts Authorizations Workers AccountWorkers Tasks Programs ProgramChunks
            BatchNames Batches JobNames JobSpecs Jobs Claims AccountClaims Traces DisputeEvents
            Replays SubmitterAuthorizations GameTasks VerifierBonds FallenTraces VerifierClaims
            BarredKeys BlockTimes Encodings JobEncodings EncodingCounts AcknowledgementGroups
            ShardHolders DataFiles Handovers HandoverValidators HandoverWaivers HolderGenerations
            EncodingChecks UploadCounts QueuedUploads ActiveValidators ValidatorApprovals
            ValidatorChanges Transfers Penalties ActiveProtocolVersion ExecutionFeeTotals Issuances
            IssuanceApprovals IssuedTotals ActiveParameters ProgramCaps DefaultOwners DeclaredRates
            OutstandingWork ExecutionCounts JobHeaders RuleChangeHeights Shares RetiredCommitments
            ChainStates LaneHeights Uploads UnallocatedLimits JobStates TraceClaims RivalTraces
            RivalOrder Challenges SegmentRequests WorkerStates JobQueues Timers UploadTimers
            UnpaidFees ResultDeadlines RetentionCursor RetentionTimers
            DeferredTallies RivalExecutions PaymentLogs PaymentEntries RunPayments DeclaredBatches
            PaidKeys MigratedRuns IssuanceProposals NightOpenings Exclusions ExclusionTimers
            GraceEndHeights FormerEventNames ProgramCursor ActiveProtocolParameters
        )
    }

    /// Money is conserved, and exactly the standing claims and the unsettled jobs lock it.
    pub fn assert_funds(&self) {
        gerdt_ledger::audit_supply(&self.genesis, &self.state).unwrap();
        let (mut bonds, mut escrows) = (BTreeMap::<_, Amount>::new(), BTreeMap::<_, Amount>::new());
        for (id, gerdt_ledger::internals::Packed(state)) in self.list_rows::<JobStates>(&()) {
            if !self.find_row::<Jobs>(&id).unwrap().has_ended() {
                *escrows.entry(id.batch).or_default() += state.limit + state.terms.execution_fee;
                for (_, claim) in self.list_rows::<Claims>(&id) {
                    let bond = claim.eliminated_by.map_or(claim.bond, |_| Amount::ZERO);
                    *bonds.entry(claim.account).or_default() += bond;
                }
            }
        }
        for (id, account) in self.list_rows::<Accounts>(&()) {
            assert_eq!(account.bonded, bonds.get(&id).copied().unwrap_or_default(), "{id}");
        }
        for (number, batch) in self.list_rows::<Batches>(&()) {
            let unallocated = self.find_row::<UnallocatedLimits>(&number).unwrap_or_default();
            let expected = unallocated + escrows.get(&number).copied().unwrap_or_default();
            assert_eq!(batch.escrow, expected, "batch {number}");
            assert_eq!(batch.added_count as usize, self.list_rows::<Jobs>(&number).len());
        }
    }

    /// No account has lost funds, and no job its settlement or a claim.
    pub fn assert_preserved(&self, before: &Self) {
        for (id, old) in before.list_old_rows::<old::Accounts>() {
            let new = self.find_row::<Accounts>(&recode_value(&id)).unwrap();
            // Only a fee that version 3 has kept is paid meanwhile.
            assert!((new.balance + new.bonded).0 >= (old.balance + old.bonded).0);
            assert!(new.balance.0 >= old.balance.0, "a saved challenge may need the balance");
            assert_eq!(new.slashed.0, old.slashed.0);
        }
        for (old_id, old) in before.list_old_rows::<old::Jobs>() {
            let Some(new) = self.find_row::<Jobs>(&recode_value(&old_id)) else {
                let name = before.find_old_row::<old::JobSpecs>(&old_id).unwrap().name;
                assert!(name.starts_with("cancelled-"), "job {name} is lost");
                continue;
            };
            assert_eq!(encode(&new.settlement), encode(&old.settlement));
            let old_spec = before.find_old_row::<old::JobSpecs>(&old_id).unwrap();
            let spec = self.find_row::<JobSpecs>(&recode_value(&old_id)).unwrap();
            let find_index = |key| self.find_row::<JobNames>(&(old_id.batch, key));
            let indexes = [hash_name, hash_job_name].map(|hash| find_index(hash(&spec.name)));
            assert_eq!(indexes, [None, Some(old_id.index)]);
            // Otherwise the batch would no longer match its `jobs_digest`, and count as cancelled.
            assert_eq!(hash_jobs([&spec]), hash_value("jobs", &vec![old_spec]));
            assert_eq!((new.claim_count, new.defender), (old.claim_count, old.defender));
            assert!(new.window_deadline_height >= old.window_deadline_height);
        }
        for ((id, index), old) in before.list_old_rows::<old::Claims>() {
            let (id, old): (JobId, Claim) = (recode_value(&id), recode_value(&old));
            let Some(job) = self.find_row::<Jobs>(&id) else { continue };
            let new = self.find_row::<Claims>(&(id, index)).unwrap();
            let is_confirmation = job.status == JobStatus::Claimed && index > 0;
            assert!(new == old || (is_confirmation && new == Claim { bond: Amount::ZERO, ..old }));
        }
        let list_keys = |chain: &Self, id: u8| {
            Vec::from_iter(chain.state.keys().filter(|key| key[0] == id).cloned())
        };
        for id in [Challenges::ID, GameTasks::ID, Encodings::ID, Receipts::ID, Workers::ID] {
            let keys = list_keys(self, id);
            let is_barred = id == Workers::ID && !self.list_rows::<BarredKeys>(&()).is_empty();
            assert!(is_barred || keys == list_keys(before, id), "table {id} has changed its keys");
        }
    }

    /// No window closes within the grace period. Then every claimed job settles without any worker.
    pub fn assert_claimed_jobs_settle(&mut self) {
        let list_claimed = |chain: &Self| {
            let jobs = chain.list_rows::<Jobs>(&()).into_iter();
            Vec::from_iter(jobs.filter(|(_, job)| !job.has_ended() && job.defender.is_some()))
        };
        let get_unsettled_count = |chain: &Self| {
            chain.list_rows::<Jobs>(&()).iter().filter(|(_, job)| !job.has_ended()).count()
        };
        let (parameters, unsettled_count) = (self.genesis.parameters, get_unsettled_count(self));
        let grace_blocks = self.genesis.compute_grace_blocks();
        self.expire_deadlines(self.height + grace_blocks + parameters.base_window_blocks);
        assert_eq!(
            get_unsettled_count(self),
            unsettled_count,
            "a job has settled in the grace period"
        );
        for _ in 0..16 {
            self.expire_deadlines(self.height + (1 << 47));
            self.attest_replays();
            if list_claimed(self).is_empty() {
                break;
            }
        }
        (0..4).for_each(|_| self.expire_deadlines(self.height + (1 << 47)));
        assert_eq!(list_claimed(self), []);
        self.assert_funds();
        assert_eq!(self.list_rows::<VerifierClaims>(&()).len(), 0);
        assert_eq!(self.list_rows::<GameTasks>(&()), []);
    }
}
