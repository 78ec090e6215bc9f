//! An auditor's reads: evidence bundles, the money supply, and the earnings of honest workers.

use super::history::{Observation, ObservedFunds, ObservedStatement};
use super::load::{ConfirmedBatch, RecordingClient};
use anyhow::{Result, ensure};
use gerdt_client::{Verified, decode_rows};
use gerdt_evidence::{export_evidence, verify_evidence};
use gerdt_types::storage::ResultEncoding;
use gerdt_types::{
    Account, AccountId, Amount, KeyRange,
    tables::{Accounts, Batches, Claims, Encodings, JobSpecs, Jobs, Table},
};
use std::{collections::BTreeMap, time::Duration};

const AUDIT_INTERVAL: Duration = Duration::from_secs(1);

impl RecordingClient {
    /// Reads until it is cancelled.
    pub async fn audit_continuously(self) -> Result<()> {
        loop {
            self.record_call("read funds", self.read_funds()).await;
            if let Some(batch) = self.choose_index(self.load.count_batches()) {
                self.record_call("export evidence", self.read_evidence(batch)).await;
            }
            tokio::time::sleep(AUDIT_INTERVAL).await;
        }
    }

    /// Reads what changes with height alone, until it is cancelled.
    pub async fn audit_deadlines(self) -> Result<()> {
        loop {
            self.record_call("read encodings", self.read_oldest_encoding()).await;
            tokio::time::sleep(AUDIT_INTERVAL).await;
        }
    }

    async fn read_oldest_encoding(&self) -> Result<Observation> {
        let Verified { height, mut value } = self.client.scan_rows::<Encodings>(&()).await?;
        value.retain(|row| row.1.get_job().is_some());
        let ids = Vec::from_iter(value.iter().filter_map(|row| row.1.get_job()));
        let jobs = self.client.get_rows::<Jobs>(&ids).await?.value;
        let ages = value.iter().zip(jobs).map(|((_, encoding), job)| {
            let final_height =
                job.and_then(|job| job.settlement).map_or(height, |last| last.height);
            height.saturating_sub(encoding.created_height.max(final_height))
        });
        Ok(Observation::OldestEncoding { age_blocks: ages.max().unwrap_or(0) })
    }

    /// Exports a bundle and verifies it offline, unaltered and with one bit flipped.
    pub async fn read_evidence(&self, batch: usize) -> Result<Observation> {
        let Self { load, client, .. } = self;
        let ConfirmedBatch { owner, name, .. } = load.get_batch(batch);
        let mut bundle = export_evidence(client, owner.get_account(), &name).await?;
        let evidence = match verify_evidence(&bundle, &load.genesis) {
            Ok(evidence) => evidence,
            Err(error) => return Ok(Observation::WrongVerdict(error.to_string())),
        };
        let bit_index = self.choose_index(bundle.len() * 8).expect("a valid bundle is not empty");
        bundle[bit_index / 8] ^= 1 << (bit_index % 8);
        if verify_evidence(&bundle, &load.genesis).is_ok() {
            let reason =
                format!("the bundle of batch {batch} is valid with bit {bit_index} flipped");
            return Ok(Observation::WrongVerdict(reason));
        }
        let rows = evidence.report.into_iter();
        let payments = (evidence.payments.into_iter())
            .filter_map(|payment| Some((payment.run_id?, payment.job_id, payment.payout)));
        let (height, rows, payments) =
            (evidence.summary.height, rows.collect(), payments.collect());
        Ok(Observation::Evidence { batch, height, rows, payments })
    }

    async fn read_funds(&self) -> Result<Observation> {
        let Self { load, client, .. } = self;
        let ranges = [Accounts::ID, Batches::ID, JobSpecs::ID, Jobs::ID]
            .map(|table_id| KeyRange::from_prefix(vec![table_id]));
        let Verified { height, value: tables } = client.read_ranges(ranges.into()).await?;
        ensure!(height == client.get_height(), "the pages are from several states");
        let mut funds = ObservedFunds { height, ..Default::default() };
        let to_signed = |amount: Amount| i128::from(amount.0);
        funds.spent_fees = load.genesis.balances.values().copied().map(to_signed).sum();
        for (id, account) in decode_rows::<Accounts>(&tables[0])? {
            let Account { balance, bonded, slashed, penalties, fees_paid, earnings } = account;
            let amounts = [balance, bonded, slashed, penalties, fees_paid].map(to_signed);
            let net_deposits = amounts.iter().sum::<i128>() - to_signed(earnings);
            funds.spent_fees -= net_deposits;
            funds.earnings += to_signed(earnings);
            funds.slashed += to_signed(slashed);
            // Of the accounts in the genesis, only the submitter takes part in transfers.
            let initial = load.genesis.balances.get(&id).copied().map(to_signed);
            if id != load.submitter.get_account() && initial.is_some_and(|sum| sum != net_deposits)
            {
                funds.unbalanced_accounts.push(id);
            }
        }
        let batches = decode_rows::<Batches>(&tables[1])?;
        let escrows = batches.iter().map(|row| row.1.escrow);
        funds.spent_fees -= escrows.map(to_signed).sum::<i128>();
        // By batch, the limits of its unsettled jobs and the fees of all its jobs.
        let mut liabilities = BTreeMap::<_, (Amount, Amount)>::new();
        let jobs = decode_rows::<Jobs>(&tables[3])?;
        for ((id, spec), (_, job)) in decode_rows::<JobSpecs>(&tables[2])?.iter().zip(jobs) {
            let (limits, fees) = liabilities.entry(id.batch).or_default();
            *limits += if job.has_ended() { Amount::ZERO } else { spec.limit };
            *fees += load.genesis.compute_job_terms(spec).execution_fee;
        }
        for (number, batch) in batches {
            let (limits, fees) = liabilities.remove(&number).unwrap_or_default();
            funds.escrowed_fees += to_signed(fees);
            if batch.added_count == batch.spec.job_count
                && !(limits..=limits + fees).contains(&batch.escrow)
            {
                funds.unbalanced_escrows.push(number);
            }
        }
        Ok(Observation::Funds(funds))
    }

    /// Reads the heights at which each job of a settled batch was disputed.
    pub async fn read_disputes(&self, batch: usize) -> Result<Observation> {
        let jobs = self.client.scan_rows::<Jobs>(&self.load.get_batch_number(batch)).await?.value;
        let disputes = jobs.iter().filter_map(|(_, job)| {
            let heights = job.first_challenge_height?..job.last_elimination_height?;
            Some((heights, job.eliminated_claim_count))
        });
        Ok(Observation::Disputes(disputes.collect()))
    }

    /// Computes what B2, B4 and R4 owe `account`, whose workers are `nodes`. Every job of the run
    /// must be settled and its result stored.
    pub async fn read_statement(&self, account: AccountId, nodes: &[usize]) -> Result<Observation> {
        let Self { load, client, .. } = self;
        let encodings = client.scan_rows::<Encodings>(&()).await?.value;
        let retention_blocks = load.genesis.parameters.result_retention_blocks;
        let expiry_height = client.get_height().checked_sub(retention_blocks);
        let first_encodings: BTreeMap<_, _> = encodings
            .iter()
            .rev()
            .filter_map(|(_, encoding)| Some((encoding.get_job()?, encoding)))
            .collect();
        // A late upload only delays its fee.
        let may_lose_fee = |encoding: &ResultEncoding| encoding.is_overdue && !encoding.is_stored();
        let mut statement = ObservedStatement { nodes: nodes.into(), ..Default::default() };
        for batch in 0..load.count_batches() {
            let number = load.get_batch_number(batch);
            let jobs = client.fetch_jobs(number).await?.value;
            let claims = client.scan_rows::<Claims>(&number).await?.value;
            for rows in claims.chunk_by(|left, right| left.0.0 == right.0.0) {
                let ((job_id, _), _) = rows[0];
                let (spec, job) = &jobs[load.get_row_index(batch, job_id.index)];
                let (standing, eliminated): (Vec<_>, Vec<_>) =
                    rows.iter().map(|row| &row.1).partition(|claim| claim.eliminated_by.is_none());
                let holds_lease = job.lease.as_ref().is_some_and(|lease| lease.account == account);
                let is_verifier =
                    account == load.submitter.get_account() && load.get_batch(batch).has_verifier;
                let is_first = standing.first().is_some_and(|claim| claim.account == account);
                if !(holds_lease || is_verifier || is_first)
                    || standing.iter().all(|claim| claim.account != account)
                {
                    continue;
                }
                let terms = load.genesis.compute_job_terms(spec);
                let reward = eliminated.iter().map(|claim| claim.bond.0 / 2 - terms.replay_share.0);
                let reward: u64 = reward.sum();
                statement.min_earnings += Amount(reward / standing.len() as u64);
                match first_encodings.get(&job_id) {
                    Some(encoding) if encoding.uploaders[0].account != account => {}
                    Some(encoding) if may_lose_fee(encoding) => (statement.overdue_uploads).push(
                        encoding.created_height..encoding.get_stored_height().unwrap_or(u64::MAX),
                    ),
                    None if !holds_lease || job.first_claim_height <= expiry_height => {}
                    _ => statement.min_earnings += terms.execution_fee,
                }
            }
        }
        for ((_, worker), bond) in
            client.scan_rows::<gerdt_types::tables::VerifierBonds>(&account).await?.value
        {
            if client.get_row::<gerdt_types::tables::Workers>(&worker).await?.value.is_some() {
                statement.verifier_bonds += bond.amount;
            }
        }
        statement.account = client.get_row::<Accounts>(&account).await?.value.unwrap_or_default();
        Ok(Observation::Statement(statement))
    }
}
