//! No payment of an old run is lost or repeated.

use crate::chain::{TestChain, recode_value};
use gerdt_legacy::types::tables as old;
use gerdt_types::tables::*;
use gerdt_types::*;
use std::collections::BTreeMap;

impl TestChain {
    /// Returns the run and the amount of each paid job.
    pub fn list_payments(&self) -> BTreeMap<JobId, (String, Amount)> {
        let mut payments = BTreeMap::new();
        for (key @ (batch, _), (_, entry)) in self.list_rows::<PaymentEntries>(&()) {
            let PaymentEntry::Run(run) = entry else { continue };
            let chunks = self.list_rows::<RunPayments>(&key);
            assert_eq!(chunks.len(), run.chunk_count as usize);
            let rows = Vec::from_iter(chunks.into_iter().flat_map(|(_, rows)| rows));
            assert_eq!(hash_run_payments(&rows), run.payments_digest);
            for row in rows {
                let id = JobId { batch, index: row.job_index };
                assert_eq!(payments.insert(id, (run.name.clone(), row.amount)), None);
            }
        }
        payments
    }

    /// Compares the log with what release 0.5.0 calls exported in the state `before`.
    pub fn assert_payments(&self, before: &Self) {
        let runs =
            before.list_old_rows::<old::Version3PaymentRuns>().into_iter().map(|row| (row, true));
        let runs = runs
            .chain(before.list_old_rows::<old::PaymentRuns>().into_iter().map(|row| (row, false)));
        let (mut expected, mut run_count) = (BTreeMap::new(), 0);
        for (((batch, _), run), is_version_3) in runs {
            run_count += 1;
            for (id, job) in before.list_old_rows::<old::Jobs>() {
                let height =
                    job.get_payable_height(before.find_old_row::<old::PaymentControls>(&id));
                let Some(height) =
                    height.ok().filter(|&height| id.batch == batch && run.covers_height(height))
                else {
                    continue;
                };
                let is_excluded =
                    before.find_old_row::<old::DuplicatePayments>(&(id, height)).is_some();
                if is_version_3 || !(is_excluded || job.has_failed()) {
                    expected
                        .insert(recode_value(&id), (run.name.clone(), Amount(job.get_payout().0)));
                }
            }
        }
        let actual = self.list_payments();
        assert_eq!(actual, expected);
        let entries = self.list_rows::<PaymentEntries>(&()).into_iter();
        assert_eq!(
            entries.filter(|row| matches!(row.1.1, PaymentEntry::Run(_))).count(),
            run_count
        );
        // The old ledger has built this index by itself.
        for (_, id) in before.list_old_rows::<old::PaidJobs>() {
            assert!(actual.contains_key(&recode_value(&id)), "paid job {id} is in no run");
        }
        for id in actual.keys() {
            let owner = self.find_row::<Batches>(&id.batch).unwrap().owner;
            let facts = gerdt_payments::JobFacts::new(
                id.index,
                &self.find_row::<JobSpecs>(id).unwrap(),
                None,
            );
            let rows = self.list_rows::<PaidKeys>(&(owner, facts.id_key.0));
            assert!(rows.iter().any(|(_, (_, members))| members.contains(&facts.id_key.1)));
        }
    }
}
