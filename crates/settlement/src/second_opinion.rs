//! Local execution of the jobs that too few parties have executed.

use crate::ExportError;
use gerdt_client::{Client, SavedJob};
use gerdt_reference::execute_saved_jobs;
use std::collections::{BTreeMap, BTreeSet};

/// The jobs of one batch that this process has executed, by index.
#[derive(Default)]
pub(crate) struct SecondOpinion {
    pub executed_indexes: BTreeSet<u32>,
    /// The ids of those whose settled outcome differs.
    pub differing_jobs: BTreeMap<u32, String>,
}

impl SecondOpinion {
    /// Executes those of the settled jobs at `indexes` that it has not yet.
    pub async fn execute_jobs(
        &mut self,
        client: &Client,
        jobs: &[SavedJob],
        indexes: &BTreeSet<u32>,
    ) -> Result<(), ExportError> {
        let is_new = |index| indexes.contains(index) && !self.executed_indexes.contains(index);
        let jobs = Vec::from_iter(jobs.iter().filter(|(id, _)| is_new(&id.index)));
        let Some((first, _)) = jobs.first() else { return Ok(()) };
        tracing::info!("executing {} job(s) on this machine", jobs.len());
        let specs = jobs.iter().map(|(_, (spec, _))| spec.clone()).collect();
        let outcomes = execute_saved_jobs(client, first.batch, specs, |output| {
            Ok(output.trace.terminal_state.get_outcome()?)
        });
        let outcomes =
            outcomes.await.map_err(|error| ExportError::Execution(format!("{error:#}")))?;
        for ((id, (spec, job)), outcome) in jobs.into_iter().zip(outcomes) {
            self.executed_indexes.insert(id.index);
            if job.settlement.as_ref().is_some_and(|settlement| settlement.outcome != outcome) {
                self.differing_jobs.insert(id.index, spec.name.clone());
            }
        }
        Ok(())
    }
}
