//! The readers of a chaos run: verifying clients, and raw probes of each honest validator.

use super::history::{Observation, ObservedClaim, ObservedHeader, ObservedWindow};
use super::load::{Load, MAX_CALL_TIMEOUT, POLL_INTERVAL, RecordingClient, select_validator};
use anyhow::{Context, Result};
use gerdt_client::{Client, ClientOptions, TransferError, Verified};
use gerdt_devnet::Node;
use gerdt_types::api::{
    NodeStatus, QUERY_PATH, Query, QueryReply, STATUS_PATH, VALIDATOR_CHANGES_PATH,
};
use gerdt_types::certificate::{FinalityProof, FinalityVerifier};
use gerdt_types::tables::{Accounts, Claims, Jobs, Table};
use gerdt_types::{AccountId, Amount, Height, JobId};
use std::sync::{Arc, atomic::Ordering};
use std::{io, time::Duration};
use tokio::time::sleep;

/// Above the 2 s for which a lagging validator waits before it replies with a stale state.
const RESTARTING_CLIENT_TIMEOUT: Duration = Duration::from_millis(2500);
/// The recipients in one read.
const BALANCE_COUNT: usize = 24;

impl RecordingClient {
    /// Reads until it is cancelled.
    pub async fn read_continuously(self) -> Result<()> {
        loop {
            self.read_sample().await;
        }
    }

    /// Like [`Self::read_continuously`], but restarts with another validator each time, so that
    /// only the height file keeps its heights in order.
    pub async fn read_with_restarts(mut self) -> Result<()> {
        let directory = tempfile::tempdir()?;
        for validator in self.load.validators.iter().cycle() {
            let height_file = Some(directory.path().join("client.height"));
            let options = ClientOptions {
                height_file,
                timeout: RESTARTING_CLIENT_TIMEOUT,
                ..select_validator(validator)
            };
            self.client = Client::new(self.load.genesis.clone(), options)?;
            self.read_sample().await;
        }
        Ok(())
    }

    /// Downloads results until it is cancelled.
    pub async fn download_continuously(self) -> Result<()> {
        loop {
            if let Some(batch) = self.choose_batch()
                && let Some(job_index) = self.choose_index(self.load.count_jobs(batch))
            {
                let request = format!("download result {batch}/{job_index}");
                self.record_call(&request, self.download_result(batch, job_index)).await;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Reads everything that the run wrote from `validator`, once it serves `min_height`.
    pub async fn audit_validator(self, validator: Node, min_height: Height) -> Result<()> {
        self.load.wait_for_recovery(&validator, min_height).await;
        self.wait_for_height(min_height).await;
        for batch in 0..self.load.count_batches() {
            self.retry_call(&format!("read report {batch}"), || self.read_report(batch)).await;
            self.retry_call(&format!("read claims {batch}"), || self.read_claims(batch)).await;
        }
        for end in
            (1..=self.load.transfer_count.load(Ordering::Relaxed)).rev().step_by(BALANCE_COUNT)
        {
            self.retry_call("read balances", || self.read_recent_balances(end)).await;
        }
        Ok(())
    }

    async fn read_sample(&self) {
        let transfer_count = self.load.transfer_count.load(Ordering::Relaxed);
        for end in self
            .choose_index(transfer_count)
            .map(|index| [index + 1, transfer_count])
            .into_iter()
            .flatten()
        {
            self.record_call("read balances", self.read_recent_balances(end)).await;
        }
        if let Some(batch) = self.choose_batch() {
            self.record_call(&format!("read report {batch}"), self.read_report(batch)).await;
            self.record_call(&format!("read claims {batch}"), self.read_claims(batch)).await;
            self.record_call(&format!("read windows {batch}"), self.read_windows(batch)).await;
        }
        sleep(POLL_INTERVAL).await;
    }

    /// Reads the recipients of the last transfers below index `end`.
    pub async fn read_recent_balances(&self, end: usize) -> Result<Observation> {
        let transfers = end.saturating_sub(BALANCE_COUNT)..end;
        let keys: Vec<_> =
            transfers.clone().map(|index| self.load.compute_recipient(index)).collect();
        let Verified { height, value } = self.client.get_rows::<Accounts>(&keys).await?;
        let amounts = value.iter().map(|row| row.as_ref().map_or(Amount::ZERO, |row| row.balance));
        let balances = transfers.zip(amounts).collect();
        Ok(Observation::Balances { height, max_height: self.client.get_height(), balances })
    }

    async fn read_report(&self, batch: usize) -> Result<Observation> {
        let report = self.client.fetch_report(self.load.get_batch_number(batch)).await?;
        Ok(Observation::Report { batch, height: report.height, rows: report.value })
    }

    async fn read_claims(&self, batch: usize) -> Result<Observation> {
        let rows = self.client.scan_rows::<Claims>(&self.load.get_batch_number(batch)).await?;
        let claims = rows.value.into_iter().map(|((job, claim_index), claim)| ObservedClaim {
            job_index: self.load.get_row_index(batch, job.index) as u32,
            claim_index,
            account: claim.account,
            height: claim.height,
            bond: claim.bond,
            eliminated_by: claim.eliminated_by,
        });
        Ok(Observation::Claims { batch, height: rows.height, claims: claims.collect() })
    }

    pub async fn read_windows(&self, batch: usize) -> Result<Observation> {
        let jobs = self.client.fetch_jobs(self.load.get_batch_number(batch)).await?.value;
        let rules = &self.load.genesis.parameters;
        let windows = jobs.iter().map(|(spec, job)| {
            let run_height = job.added_height + spec.get_run_steps() / rules.steps_per_block;
            let settlement =
                job.settlement.as_ref().filter(|_| job.first_challenge_height.is_none());
            ObservedWindow {
                min_height: run_height.max(job.first_claim_height.unwrap_or(0))
                    + rules.base_window_blocks,
                deadline_height: job.window_deadline_height,
                final_height: settlement.map(|settlement| settlement.height),
            }
        });
        Ok(Observation::Windows { batch, windows: windows.collect() })
    }

    pub async fn download_result(&self, batch: usize, job_index: usize) -> Result<Observation> {
        let job = self.load.get_job_id(batch, job_index);
        let result = self.client.fetch_result(job).await;
        if matches!(result, Err(TransferError::NoEncoding)) && self.has_result_expired(job).await? {
            return Ok(Observation::ExpiredResult);
        }
        let result_root = gerdt_vm::compute_result_root(&result?);
        Ok(Observation::Download { batch, job_index, result_root })
    }

    async fn has_result_expired(&self, job: JobId) -> Result<bool> {
        let Verified { height, value } = self.client.get_row::<Jobs>(&job).await?;
        // This repeats R5, so that a wrong rule in the ledger cannot excuse a lost result.
        let start_height = value.and_then(|job| Some(job.settlement?.height));
        let retention_blocks = self.load.genesis.parameters.result_retention_blocks;
        Ok(start_height.is_some_and(|start_height| height >= start_height + retention_blocks))
    }
}

impl Load {
    /// Records the latest header and the status of `validator` until it is cancelled.
    pub async fn probe_validator(self: Arc<Self>, validator: Node) -> Result<()> {
        let name = format!("probe of {}", validator.name);
        let mut verifier = FinalityVerifier::new(&self.genesis)?;
        let index = self.find_validator(&validator.account);
        loop {
            let read_header = async {
                match self.read_header(&validator, &mut verifier).await {
                    // On another machine, only this shows that its process has ended.
                    Err(error) if is_connection_refused(&error) => {
                        Ok(Observation::Restart { validator: index })
                    }
                    result => result,
                }
            };
            self.history.record_call(&name, "read header", MAX_CALL_TIMEOUT, read_header).await;
            let read_status = async {
                let NodeStatus { equivocators, is_voting, executed_height, .. } =
                    self.fetch_status(&validator).await?;
                if is_voting {
                    self.recovering_validators.lock().remove(&validator.account);
                }
                Ok(Observation::Status {
                    validator: index,
                    equivocators,
                    is_voting,
                    executed_height,
                })
            };
            self.history.record_call(&name, "read status", MAX_CALL_TIMEOUT, read_status).await;
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until `validator` has executed `min_height`, votes, and holds all its shards and data
    /// files. Returns its finalized height.
    pub async fn wait_for_recovery(&self, validator: &Node, min_height: Height) -> Height {
        loop {
            if let Ok(status) = self.fetch_status(validator).await
                && status.is_voting
                && status.executed_height >= min_height
                && status.is_repair_complete(0)
            {
                return status.finalized_height;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn fetch_status(&self, validator: &Node) -> Result<NodeStatus> {
        let request = self.http.get(format_url(validator, STATUS_PATH)?).timeout(MAX_CALL_TIMEOUT);
        Ok(request.send().await?.error_for_status()?.json().await?)
    }

    /// Returns the index in the manifest of the validator with this operator key.
    fn find_validator(&self, key: &AccountId) -> usize {
        let index = self.validators.iter().position(|node| node.account == *key);
        index.expect("the manifest lists every validator")
    }

    async fn read_header(
        &self,
        validator: &Node,
        verifier: &mut FinalityVerifier,
    ) -> Result<Observation> {
        let range = Accounts::get_prefix_range(&self.submitter.get_account());
        let query = Query {
            ranges: vec![range.clone()],
            max_rows: 1,
            min_height: 0,
            changed_after: None,
            wait_ms: 0,
        };
        let response =
            self.http.post(format_url(validator, QUERY_PATH)?).json(&query).send().await?;
        let QueryReply { finality, proofs } = response.error_for_status()?.json().await?;
        let header = finality.headers.last().context("the finality proof has no header")?;
        let mut is_proven = true;
        while is_proven && verifier.get_changes().len() < header.validator_set_index as usize {
            let request = self.http.post(format_url(validator, VALIDATOR_CHANGES_PATH)?);
            let response = request.json(&verifier.get_changes().len()).send().await?;
            let changes: Vec<FinalityProof> = response.error_for_status()?.json().await?;
            is_proven = !changes.is_empty()
                && changes.into_iter().all(|change| verifier.add_change(change).is_ok());
        }
        let members = &verifier.get_epoch_validators(header.epoch).1.0;
        let signers = finality.certificate.get_signers().filter_map(|index| members.get(index));
        Ok(Observation::Header(ObservedHeader {
            validator: self.find_validator(&validator.account),
            state_height: header.state.height,
            height: header.height,
            hash: header.compute_hash(),
            parent: header.parent,
            timestamp_ms: header.timestamp_ms,
            epoch: header.epoch,
            set_index: header.validator_set_index,
            validator_count: members.len(),
            signer_mask: signers.map(|signer| 1 << self.find_validator(&signer.operator_key)).sum(),
            is_proven: is_proven
                && verifier.verify(&finality).is_ok()
                && matches!(&proofs[..], [proof] if proof.verify(&header.state.root, &range).is_ok()),
        }))
    }
}

fn is_connection_refused(error: &anyhow::Error) -> bool {
    let cause = error.root_cause().downcast_ref::<io::Error>();
    cause.is_some_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
}

pub fn format_url(validator: &Node, path: &str) -> Result<String> {
    Ok(validator.rpc_url.clone().with_context(|| format!("{} has no rpc_url", validator.name))?
        + path)
}
