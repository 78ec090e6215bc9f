//! Builds a runner's request from this validator's own state.

use super::assignment::ReplayAssignment;
use super::runner::{Command, Operation, ReplayRequest};
use super::state_storage::StartState;
use crate::Node;
use anyhow::{Context, Result};
use gerdt_types::tables::{Batches, JobSpecs, ProgramChunks, Programs};
use gerdt_types::{StorageError, TableRead};

/// Blocking.
pub fn load_request(
    node: &Node,
    ReplayAssignment { key: (job, _), terms, .. }: ReplayAssignment,
    operation: Operation,
    start_state: StartState,
    niceness: i32,
) -> Result<ReplayRequest> {
    let state = node.get_executed_state();
    let spec = state.get_row::<JobSpecs>(&job)?;
    let spec = spec.with_context(|| format!("job {job} is no longer in the state"))?;
    let batch = state.get_row::<Batches>(&job.batch)?;
    let batch = batch.ok_or_else(|| StorageError(format!("batch {} is missing", job.batch)))?;
    let (program_hash, machine_version) = (spec.program, batch.spec.machine_version);
    let command =
        Command { job, config: spec.to_machine_config(), stride: terms.stride, operation };
    let record = state.get_row::<Programs>(&program_hash)?;
    let record =
        record.ok_or_else(|| StorageError(format!("program {program_hash} is missing")))?;
    let chunks = state.scan_rows::<ProgramChunks>(&(program_hash, record.uploader), usize::MAX)?;
    let elf = Vec::from_iter(chunks.into_iter().flat_map(|(_, bytes)| bytes));
    let data = command.config.data.map(|data| node.load_shared_data(&data)).transpose()?;
    let dataset = command.config.dataset.map(|root| node.load_dataset(root)).transpose()?;
    Ok(ReplayRequest {
        program_hash,
        machine_version,
        elf,
        data,
        dataset,
        command,
        start_state,
        niceness,
    })
}
