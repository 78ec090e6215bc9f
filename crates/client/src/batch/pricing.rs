//! The rules in force, from which a client derives the terms of jobs (C9).

use super::BatchError;
use crate::{Client, ClientError, decode_rows};
use gerdt_types::tables::{
    ActiveParameters, ActiveProtocolParameters, DeclaredRates, ProgramCaps, Table,
};
use gerdt_types::{
    Amount, BatchNumber, Hash, JobSpec, JobTerms, Parameters, ProgramRates, ProtocolParameters,
};
use std::collections::BTreeMap;

/// What decides the durations and prices of one batch's jobs.
pub(crate) struct Pricing {
    pub parameters: Parameters,
    pub genesis_parameters: Parameters,
    protocol_parameters: ProtocolParameters,
    quorum_count: usize,
    pub declared_rates: BTreeMap<Hash, u64>,
    caps: BTreeMap<Hash, u64>,
}

impl Pricing {
    pub fn get_rates(&self, program: &Hash) -> ProgramRates {
        let declared = self.declared_rates.get(program).copied();
        ProgramRates { declared, cap: self.caps.get(program).copied() }
    }

    pub fn compute_terms(&self, job: &JobSpec) -> JobTerms {
        self.parameters.compute_job_terms(self.quorum_count, job, self.get_rates(&job.program))
    }

    /// Refuses the costliest of `jobs` if a verifier's bond would not pay for its replay (W1).
    pub fn validate_replay_shares(&self, jobs: &[JobSpec]) -> Result<(), BatchError> {
        let shares = jobs.iter().map(|job| (self.compute_terms(job).replay_share, &job.name));
        match shares.max() {
            Some((replay_share, name))
                if replay_share > self.protocol_parameters.get_max_replay_share() =>
            {
                let (name, verifier_bond) = (name.clone(), self.protocol_parameters.verifier_bond);
                Err(BatchError::ReplayShareTooHigh { name, replay_share, verifier_bond })
            }
            _ => Ok(()),
        }
    }

    pub fn compute_run_ms(&self, job: &JobSpec) -> u64 {
        self.parameters.compute_run_ms(job, self.get_rates(&job.program))
    }

    /// Returns the execution fee and the prepaid claims of `job` (B3, B4).
    pub fn compute_job_fees(&self, job: &JobSpec, verifier_count: usize) -> Amount {
        let claim_fee = self.parameters.compute_claim_fee(job, verifier_count);
        Amount(self.compute_terms(job).execution_fee.0.saturating_add(claim_fee.0))
    }
}

impl Client {
    /// Returns the parameters of the next block, which validators may have changed (V5).
    pub async fn fetch_parameters(&self) -> Result<Parameters, ClientError> {
        let row = self.get_row::<ActiveParameters>(&()).await?.value;
        Ok(row.map_or(self.get_genesis().parameters, |(_, parameters)| parameters))
    }

    /// Returns the pricing of a batch that declares `declared_rates`.
    pub(super) async fn fetch_pricing(
        &self,
        declared_rates: BTreeMap<Hash, u64>,
    ) -> Result<Pricing, ClientError> {
        let ranges = vec![
            ActiveParameters::get_prefix_range(&()),
            ProgramCaps::get_prefix_range(&()),
            ActiveProtocolParameters::get_prefix_range(&()),
        ];
        let (genesis, rows) =
            (self.get_genesis(), self.read_consistent_ranges(ranges, 3).await?.value);
        let parameters = decode_rows::<ActiveParameters>(&rows[0])?.pop().map(|row| row.1.1);
        Ok(Pricing {
            parameters: parameters.unwrap_or(genesis.parameters),
            genesis_parameters: genesis.parameters,
            protocol_parameters: (decode_rows::<ActiveProtocolParameters>(&rows[2])?.pop())
                .map_or_else(|| genesis.compute_protocol_parameters(), |row| row.1),
            quorum_count: self.get_validators().get_quorum_count(),
            declared_rates,
            caps: decode_rows::<ProgramCaps>(&rows[1])?.into_iter().collect(),
        })
    }

    /// Returns the pricing of a batch that is on the ledger.
    pub(crate) async fn fetch_batch_pricing(
        &self,
        batch: BatchNumber,
    ) -> Result<Pricing, ClientError> {
        let rows = self.scan_rows::<DeclaredRates>(&batch).await?.value.into_iter();
        self.fetch_pricing(rows.map(|((_, program), rate)| (program, rate)).collect()).await
    }
}
