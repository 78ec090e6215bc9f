//! Compares the ledger's outcomes with local execution.

use super::BenchNetwork;
use anyhow::{Result, ensure};
use gerdt_client::{ReportRow, ResultCounts};
use gerdt_types::{Amount, BatchNumber, tables::Claims};
use std::{collections::HashSet, path::Path};

/// Counts of broken promises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Violations {
    /// Settled jobs and payments that differ from local execution, repeated payments, and batches
    /// whose total paid is not the sum of their jobs' payouts.
    pub wrong_payouts: usize,
    /// Jobs that were not settled within the timeout.
    pub stuck_jobs: usize,
    /// Eliminated claims of honest accounts.
    pub honest_bonds_slashed: usize,
    /// Final jobs of a night that are not in its payment files, or whose result is not stored.
    pub undelivered_jobs: usize,
    /// Whether an honest worker paid a lease penalty during a night.
    pub has_honest_fines: bool,
}

/// A row of a payment file in the CSV format.
#[derive(PartialEq, Eq, Hash, serde::Deserialize)]
struct PaymentRow {
    job_id: String,
    beneficiary: String,
    payout: String,
}

impl Violations {
    /// Adds the violations of one batch, whose jobs locally gave `expected_rows`.
    pub async fn check_batch(
        &mut self,
        network: &BenchNetwork,
        number: BatchNumber,
        expected_rows: &[ReportRow],
    ) -> Result<()> {
        let client = &network.client;
        let batch = client.fetch_batch(number).await?;
        let rows = client.fetch_report(number).await?.value;
        self.compare_rows(&rows, expected_rows);
        if batch.settled_count == batch.spec.job_count {
            self.wrong_payouts +=
                usize::from(batch.total_payout != rows.iter().filter_map(|row| row.payout).sum());
        }
        let claims = client.scan_rows::<Claims>(&number).await?.value;
        let retention_blocks = client.get_genesis().parameters.retention_blocks;
        ensure!(
            (rows
                .iter()
                .filter(|row| row.eliminated_claims > 0)
                .filter_map(|row| row.final_height))
            .all(|height| height + retention_blocks > client.get_height()),
            "eliminated claims were pruned before the check: retention_blocks is {retention_blocks}"
        );
        let slashed_claims = claims.iter().filter(|(_, claim)| claim.eliminated_by.is_some());
        self.honest_bonds_slashed += slashed_claims
            .filter(|(_, claim)| network.honest_accounts.contains(&claim.account))
            .count();
        Ok(())
    }

    /// Adds the differences between a batch's payment file and `expected_rows`. Call it after
    /// [`Self::check_batch`], because stuck jobs explain missing payments.
    pub fn check_payment_file(
        &mut self,
        path: Option<&Path>,
        expected_rows: &[ReportRow],
    ) -> Result<()> {
        let expected_payments = expected_rows.iter().filter_map(|row| {
            let payout = row.payout.filter(|payout| *payout > Amount::ZERO)?.to_string();
            Some(PaymentRow {
                job_id: row.job_id.clone(),
                beneficiary: row.beneficiary.clone(),
                payout,
            })
        });
        let mut unpaid_rows = HashSet::<_>::from_iter(expected_payments);
        let reader = path.map(csv::Reader::from_path).transpose()?;
        for row in reader.into_iter().flat_map(csv::Reader::into_deserialize::<PaymentRow>) {
            self.wrong_payouts += usize::from(!unpaid_rows.remove(&row?));
        }
        if self.stuck_jobs == 0 {
            self.undelivered_jobs += unpaid_rows.len();
        }
        Ok(())
    }

    /// Adds the results that are not stored, unless stuck jobs explain them.
    pub fn check_results(&mut self, counts: &ResultCounts) {
        if self.stuck_jobs == 0 {
            self.undelivered_jobs += (counts.pending_count + counts.missing_count) as usize;
        }
    }

    /// Fails unless every count is zero.
    pub fn ensure_none(&self) -> Result<()> {
        ensure!(*self == Self::default(), "a promise was broken: {self:?}");
        Ok(())
    }

    fn compare_rows(&mut self, rows: &[ReportRow], expected_rows: &[ReportRow]) {
        self.stuck_jobs += expected_rows.len().saturating_sub(rows.len());
        self.wrong_payouts += rows.len().saturating_sub(expected_rows.len());
        for (row, expected) in rows.iter().zip(expected_rows) {
            let ReportRow { final_height, verified, eliminated_claims, executions, .. } = *row;
            if final_height.is_none() {
                self.stuck_jobs += 1;
            } else if *row
                != (ReportRow {
                    final_height,
                    verified,
                    eliminated_claims,
                    executions,
                    ..expected.clone()
                })
            {
                self.wrong_payouts += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::{Hash, JobStatus};

    fn create_row() -> ReportRow {
        ReportRow {
            job_id: "job".into(),
            beneficiary: "policy".into(),
            status: JobStatus::Final,
            payout: Some(Amount(5)),
            step_count: Some(9),
            result_root: Some(Hash([1; 32])),
            final_height: Some(7),
            verified: true,
            eliminated_claims: 1,
            executions: None,
            capped: false,
            failure: None,
        }
    }

    #[test]
    fn planted_faults_in_a_payment_file_are_counted() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (lines, expected) in [
            ("job,policy,0.05\n", (0, 0)),
            ("", (0, 1)),
            ("job,policy,0.05\njob,policy,0.05\n", (1, 0)),
            ("job,policy,0.06\n", (1, 1)),
            ("job,other,0.05\n", (1, 1)),
        ] {
            std::fs::write(&file, format!("job_id,beneficiary,payout\n{lines}")).unwrap();
            let mut violations = Violations::default();
            violations.check_payment_file(Some(file.path()), &[create_row()]).unwrap();
            assert_eq!(
                (violations.wrong_payouts, violations.undelivered_jobs),
                expected,
                "{lines}"
            );
        }
    }

    #[test]
    fn planted_faults_are_counted() {
        let row = create_row();
        let local_row =
            ReportRow { final_height: None, verified: false, eliminated_claims: 0, ..row.clone() };
        for (rows, expected) in [
            (vec![row.clone()], (0, 0)),
            (vec![], (0, 1)),
            (vec![row.clone(), row.clone()], (1, 0)),
            (vec![ReportRow { final_height: None, ..row.clone() }], (0, 1)),
            (vec![ReportRow { payout: Some(Amount(6)), ..row.clone() }], (1, 0)),
            (vec![ReportRow { result_root: Some(Hash([2; 32])), ..row.clone() }], (1, 0)),
        ] {
            let mut violations = Violations::default();
            violations.compare_rows(&rows, std::slice::from_ref(&local_row));
            assert_eq!((violations.wrong_payouts, violations.stuck_jobs), expected);
        }
    }
}
