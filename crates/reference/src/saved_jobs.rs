//! Local execution of jobs whose programs and data are on the ledger.

use crate::compute_output;
use anyhow::{Context as _, Result};
use futures::{StreamExt, TryStreamExt, stream};
use gerdt_client::Client;
use gerdt_engine::{ComputePool, Engine, JobOutput, LoadedProgram, Priority};
use gerdt_types::{BatchNumber, JobSpec};
use gerdt_vm::{JobFiles, MachineVersion, SharedData};
use std::{
    collections::{HashMap, hash_map::Entry},
    num::NonZeroUsize,
    sync::Arc,
};

/// Executes `specs` of `batch` on all cores, and returns what `convert_output` keeps of each, in
/// order. Dropping the future cancels the executions.
pub async fn execute_saved_jobs<T>(
    client: &Client,
    batch: BatchNumber,
    specs: Vec<JobSpec>,
    convert_output: fn(JobOutput) -> Result<T>,
) -> Result<Vec<T>> {
    let Some(job_count) = NonZeroUsize::new(specs.len()) else { return Ok(Vec::new()) };
    let version = MachineVersion::for_batch(client.fetch_batch(batch).await?.spec.machine_version);
    let (mut programs, mut data_files, mut datasets) =
        (HashMap::new(), HashMap::new(), HashMap::new());
    for spec in &specs {
        if let Entry::Vacant(entry) = programs.entry(spec.program) {
            let elf = client.fetch_program(&spec.program).await?;
            entry.insert(LoadedProgram::load_for_version(&elf, version, Engine::default())?);
        }
        if let Some(Entry::Vacant(entry)) = spec.data.map(|data| data_files.entry(data)) {
            let bytes = client.fetch_data(entry.key()).await?;
            entry.insert(Arc::new(SharedData::new(bytes)?));
        }
        if let Some(Entry::Vacant(entry)) = spec.dataset.map(|root| datasets.entry(root)) {
            let dataset = client.open_dataset(*entry.key(), None).await?;
            entry.insert(Arc::new(dataset));
        }
    }
    let thread_count = std::thread::available_parallelism()?.min(job_count);
    let pool = ComputePool::new(thread_count);
    let runs = specs.into_iter().enumerate().map(|(position, spec)| {
        let (program, name) = (programs[&spec.program].clone(), spec.name.clone());
        let data = spec.data.map(|commitment| data_files[&commitment].clone());
        let dataset = spec.dataset.map(|root| datasets[&root].clone());
        let run = pool.run_work(Priority::Urgent([0; 3]), move |cancellation| {
            compute_output(&spec, program, JobFiles { data, dataset }, cancellation)
        });
        async move {
            let output = run.await.and_then(convert_output);
            anyhow::Ok((position, output.with_context(|| format!("job {name:?}"))?))
        }
    });
    let mut rows: Vec<_> =
        stream::iter(runs).buffer_unordered(2 * thread_count.get()).try_collect().await?;
    rows.sort_by_key(|row| row.0);
    Ok(rows.into_iter().map(|row| row.1).collect())
}
