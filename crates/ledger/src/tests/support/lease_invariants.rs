//! The scheduler's sums and indexes, checked against the jobs and workers.

use super::*;
use crate::ledger::Ledger;
use crate::scheduler::{EXECUTOR_RUN, LeaseStage, check_order::CheckOrder, queues::QueueClass};
use crate::schema::{
    ExcludedWorkers, ExecutorScans, JobQueues, LendingLeases, RankWaits, RankedWorkers, ShareLoads,
    Shares, UncheckedClaims,
};
use std::collections::{BTreeMap, BTreeSet};

impl TestChain {
    /// Returns, by account, the bonds that executors' leases have locked.
    pub fn sum_lease_bonds(&self) -> BTreeMap<AccountId, Amount> {
        let mut sums = BTreeMap::new();
        for (_, state) in self.list_job_states() {
            for held in &state.schedule.runs[EXECUTOR_RUN].leases {
                *sums.entry(held.lease.account).or_default() += state.terms.bond;
            }
        }
        sums
    }

    pub fn assert_lease_invariants(&self, unsettled: &BTreeSet<JobId>) {
        let (mut outstanding_ms, mut urgent_ms) = (BTreeMap::new(), BTreeMap::new());
        let mut slots = BTreeMap::<WorkerId, Vec<(AccountId, u64, u64, bool)>>::new();
        let mut loads = BTreeMap::<_, (u64, u64)>::new();
        let mut task_keys = BTreeSet::new();
        for (id, state) in self.list_job_states() {
            let schedule = &state.schedule;
            if unsettled.contains(&id) {
                *outstanding_ms.entry(schedule.owner).or_default() += state.admission.check_ms;
                if schedule.priority > 0 {
                    *urgent_ms.entry(schedule.owner).or_default() += state.admission.check_ms;
                }
            }
            for (run_index, held) in schedule.list_leases() {
                let Lease { worker, account, .. } = held.lease;
                assert!(
                    schedule.runs[run_index].is_needed
                        && schedule.runs[run_index].leases.len() <= 4
                );
                assert!(task_keys.insert((worker, id, TaskKey::Execute)), "two leases of job {id}");
                if run_index == EXECUTOR_RUN {
                    assert!(!state.is_verifier(account), "a verifier executes job {id}");
                    assert!(state.leader.is_none() && held.stage != LeaseStage::Executed);
                }
                if held.stage != LeaseStage::Executed {
                    let is_late = held.stage.lends_core();
                    let slot =
                        (schedule.owner, schedule.declared_ms, state.terms.run_steps, is_late);
                    let load =
                        loads.entry((schedule.runs[run_index].pool, schedule.owner)).or_default();
                    *load = (load.0 + 1, load.1 + held.load_ms);
                    slots.entry(worker).or_default().push(slot);
                }
            }
        }
        assert_eq!(self.list_rows::<OutstandingWork>(&()), Vec::from_iter(outstanding_ms));
        assert_eq!(self.list_rows::<UrgentWork>(&()), Vec::from_iter(urgent_ms));
        let rows = self.list_rows::<ShareLoads>(&()).into_iter();
        assert!(rows.map(|(id, load)| (id, (load.lease_count, load.total_ms))).eq(loads));
        let keys = self.list_rows::<Tasks>(&()).into_iter().map(|(key, _)| key);
        assert!(keys.filter(|key| key.2 == TaskKey::Execute).eq(task_keys));
        for (id, state) in self.list_rows::<WorkerStates>(&()) {
            let (record, slots) =
                (self.get_row::<Workers>(&id), slots.remove(&id).unwrap_or_default());
            assert_eq!(record.used_slot_count as usize, slots.len());
            assert_eq!(state.backlog_ms, slots.iter().map(|slot| slot.1).sum::<u64>());
            assert_eq!(record.backlog_steps, slots.iter().map(|slot| slot.2).sum::<u64>());
            let late_slots = slots.iter().filter(|slot| slot.3);
            assert_eq!(state.late_count as usize, late_slots.clone().count());
            assert_eq!(state.late_backlog_ms, late_slots.clone().map(|slot| slot.1).sum::<u64>());
            for (owner, load) in state.owner_loads {
                let late_count = late_slots.clone().filter(|slot| slot.0 == owner).count();
                assert!(load.late_count as usize <= late_count);
                assert!(
                    load.lease_count as usize
                        <= slots.iter().filter(|slot| slot.0 == owner).count()
                );
            }
        }
        assert!(slots.is_empty(), "unregistered workers occupy slots");
        let shares =
            Vec::from_iter(self.list_rows::<Shares>(&()).into_iter().map(|((_, id), _)| id));
        let share_ids = BTreeSet::from_iter(&shares);
        assert_eq!(share_ids.len(), shares.len(), "a share is in both tiers");
        assert!(
            self.list_rows::<JobQueues>(&()).iter().all(|(((id, _), _), _)| share_ids.contains(id))
        );
        for ((worker, owner), _) in self.list_rows::<LendingLeases>(&()) {
            let states =
                self.list_job_states().into_iter().filter(|row| row.1.schedule.owner == owner);
            let mut leases =
                states.filter_map(|(_, state)| state.schedule.find_worker_lease(worker));
            assert!(leases.any(|(_, held)| held.stage.lends_core()), "no lease lends a core");
        }
        assert!(self.list_rows::<RankWaits>(&()).iter().all(|((id, _), _)| share_ids.contains(id)));
        assert!(self.list_rows::<ExecutorScans>(&()).iter().all(|(id, _)| share_ids.contains(id)));
        for ((_, id), ()) in self.list_rows::<ExcludedWorkers>(&()) {
            assert!(self.get_row::<WorkerStates>(&id).is_excluded);
        }
        self.assert_unchecked_claims();
        self.assert_worker_ranks();
    }

    /// S8: exactly the untrusted claims that wait among the ordinary jobs of a queue are indexed.
    fn assert_unchecked_claims(&self) {
        let mut expected = BTreeSet::new();
        for (((_, (rank, batch, _)), page_index), bitmap) in self.list_rows::<JobQueues>(&()) {
            for id in bitmap.list_indexes(page_index).map(|index| JobId { batch, index }) {
                if QueueClass::Ordinary.has_rank(rank)
                    && self.get_job_state(id).schedule.check_order == CheckOrder::Untrusted
                {
                    expected.insert((self.get_row::<Jobs>(&id).lease.unwrap().account, id));
                }
            }
        }
        let pages = self.list_rows::<UncheckedClaims>(&()).into_iter();
        let actual = pages.flat_map(|(((account, batch), page_index), bitmap)| {
            bitmap.list_indexes(page_index).map(move |index| (account, JobId { batch, index }))
        });
        assert_eq!(BTreeSet::from_iter(actual), expected);
    }

    pub fn assert_worker_ranks(&self) {
        let ledger = Ledger::new(&self.genesis, &self.state, self.height).unwrap();
        let mut rank_rows = Vec::new();
        for (id, _) in self.list_rows::<Workers>(&()) {
            let worker = ledger.load_worker(id).unwrap().unwrap();
            if let Some(rank) = ledger.compute_worker_rank(&worker) {
                let keys = worker.list_groups().into_iter().map(|group| (group, rank, id));
                rank_rows.extend(keys.map(|key| (RankedWorkers::encode_key(&key), Vec::new())));
            }
        }
        rank_rows.sort();
        let range = RankedWorkers::get_prefix_range(&());
        assert_eq!(self.state.scan_bytes(&range, usize::MAX).unwrap(), rank_rows);
    }
}
