//! Records what clients send and receive while nodes fail under load, heals the network, and
//! checks the history against the promises of docs/reference/guarantees.md.

mod audits;
mod bank_files;
mod batches;
mod checker;
mod clocks;
mod coverage;
mod history;
mod injector;
mod irregular_batches;
mod load;
mod membership;
mod outsider;
mod proxy;
mod reads;
mod rule_changes;
mod schedule;
mod second_owner;
mod stall;
#[cfg(test)]
mod tests;
mod upgrade;
mod writes;

pub use checker::{Check, Failure};
pub use coverage::Coverage;
pub use schedule::FaultKind;

use super::{BenchNetwork, BenchReport, NetworkOptions};
use crate::adversary::{
    ReplyPolicy, ResultPolicy, Strategy, SyncPolicy, ValidatorBehavior, WatermarkPolicy,
    WorkerBehavior,
};
use anyhow::{Context, Result, ensure};
use gerdt_client::ClientOptions;
use gerdt_devnet::{Devnet, DevnetOptions, Node, NodeRole};
use gerdt_types::Parameters;
use history::{Event, Observation, read_time_ms};
use injector::Injector;
use load::{Load, join_tasks, select_validator};
use proxy::Proxies;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use schedule::{Phase, Topology};
use std::collections::BTreeMap;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::{fs::File, sync::Arc, time::Duration};
use tokio::{
    task::JoinSet,
    time::{Instant, timeout},
};
use tracing::info;

const LIAR_STRATEGIES: [Strategy; 3] = [Strategy::Play, Strategy::Silent, Strategy::Stall];
const RESULT_POLICIES: [ResultPolicy; 2] = [ResultPolicy::Withhold, ResultPolicy::Corrupt];
const HONEST_EXECUTOR_COUNT: usize = 2;
const TRANSFER_CLIENT_COUNT: usize = 16;
/// Of each: exporters, readers with failover, and downloaders.
const CLIENT_COUNT: usize = 2;

/// The options of `bench chaos`.
#[derive(Clone, Debug, clap::Args)]
pub struct ChaosOptions {
    #[command(flatten)]
    pub network: NetworkOptions,
    /// The duration of the load and the faults. With --network, no fault is injected
    #[arg(long, value_name = "SECONDS", default_value_t = 180, value_parser = clap::value_parser!(u32).range(1..))]
    pub duration: u32,
    /// Byzantine validators. The rest of f may lose their data directories [default: f / 2]
    #[arg(long, value_name = "N", conflicts_with = "network")]
    pub byzantine_validators: Option<usize>,
    /// Jobs in each batch that sybils do not attack
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub job_count: u32,
    /// Fail if no block is final for this long while at most f validators are faulty
    #[arg(long, value_name = "SECONDS", default_value_t = 20, conflicts_with = "network")]
    pub max_block_gap: u32,
    /// Delete settled jobs' claims and results after this many blocks [default: not within a run]
    #[arg(long, value_name = "N", conflicts_with = "network")]
    pub retention_blocks: Option<u64>,
    /// Let windows wait this many blocks for verifiers, and name one that checks nothing
    #[arg(long, value_name = "N", conflicts_with = "network")]
    pub verification_blocks: Option<u64>,
    /// Start the chain with this `gerdt` executable of an earlier release, and upgrade it during a batch
    #[arg(long, value_name = "FILE", conflicts_with = "network")]
    pub upgrade_from: Option<PathBuf>,
    /// Write every request, reply and fault to this file, as one JSON object per line
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
}

/// What `bench chaos` did and found.
#[derive(Debug, serde::Serialize)]
pub struct ChaosFigures {
    pub failed_checks: BTreeMap<Check, Failure>,
    /// From the end of the faults until every honest validator had served the final state.
    pub recovery_s: f64,
    pub final_height: u64,
    /// The longest time without a new block while at most f validators were faulty.
    pub max_block_gap_s: Option<f64>,
    pub fault_counts: BTreeMap<FaultKind, usize>,
    /// Steps of one node's wall clock. With `--network` there are none.
    pub clock_step_count: usize,
    /// The `--behavior` of each Byzantine validator.
    pub byzantine_behaviors: Vec<serde_json::Value>,
    pub coverage: Coverage,
    /// Events by kind. `unknown` counts the calls that failed or were cancelled.
    pub event_counts: BTreeMap<&'static str, usize>,
}

impl BenchReport<ChaosFigures> {
    /// Fails if a promise was broken, with the command that repeats the load and the faults.
    pub fn ensure_success(&self) -> Result<()> {
        let checks: Vec<_> = self.figures.failed_checks.keys().collect();
        ensure!(
            checks.is_empty() && self.violations.ensure_none().is_ok(),
            "a promise was broken: {checks:?}, {:?}; replay with: {}",
            self.violations,
            std::env::args_os()
                .map(|argument| argument.display().to_string())
                .collect::<Vec<_>>()
                .join(" ")
        );
        Ok(())
    }
}

/// Runs the load and, on a new network, the faults. Then checks the history.
pub async fn run_chaos(options: ChaosOptions) -> Result<BenchReport<ChaosFigures>> {
    let create_file = |path: &Path| {
        File::create(path).with_context(|| format!("cannot create {}", path.display()))
    };
    let history_file = options.history.as_deref().map(create_file).transpose()?;
    let directory = tempfile::TempDir::with_prefix("gerdt-")?;
    let (mut network, proxies, old_batch) = start_network(&options, directory.path()).await?;
    let (start_time, load) = (Instant::now(), Load::new(&network, &options)?);
    let recovery_timeout = Duration::from_secs(options.network.timeout.into());
    let nodes = network.devnet.get_manifest().nodes.clone();
    let topology = Topology {
        byzantine_count: load.validators.len() - load.list_honest_validators().count(),
        max_faulty_count: load.genesis.validators.get_max_faulty_count(),
        validator_count: load.validators.len(),
        watcher_count: network.devnet.list_nodes(NodeRole::Watcher).count(),
        node_count: nodes.len(),
    };
    let mut readers = spawn_readers(&load)?;
    let mut writers = spawn_writers(&load, &mut readers, proxies.is_some()).await?;
    let devnet = &mut network.devnet;
    let injector = (proxies.as_ref()).map(|proxies| Injector {
        devnet,
        proxies,
        load: &load,
        topology,
        recovery_timeout,
    });

    let (mut fault_counts, mut healing_ms, mut stage) = (BTreeMap::new(), 0, "");
    let completion = async {
        tokio::time::sleep_until(load.end_time).await;
        healing_ms = read_time_ms();
        let completion = complete_load(&load, &nodes, &mut writers, &mut stage);
        tokio::select! {
            outcome = timeout(recovery_timeout, completion) => outcome,
            never = load.log_stalls(&network.client) => match never {},
        }
    };
    info!("the load runs for {} s", options.duration);
    let mut clock_step_count = 0;
    let step_clocks = clocks::step_clocks(&load, &nodes, topology);
    let outcome = match injector {
        Some(mut injector) => {
            (fault_counts, clock_step_count) =
                tokio::try_join!(injector.inject_faults(), step_clocks)?;
            injector.run_in_phase(&Phase::default(), completion).await?
        }
        None => completion.await,
    };
    match outcome {
        Ok(result) => result?,
        Err(_) => {
            let request = format!("{stage}\n{}", load.describe_stall(&network.client).await);
            load.history.record_event("auditor", &request, healing_ms, Ok(Observation::Timeout));
            writers.shutdown().await;
        }
    }
    let (elapsed_s, recovery_s) =
        (start_time.elapsed().as_secs_f64(), load.end_time.elapsed().as_secs_f64());
    readers.try_join_next().transpose()?.transpose()?;
    readers.shutdown().await;
    if proxies.is_some() {
        load.record_exits(network.devnet.get_manifest().nodes.iter());
    }
    if let Some(batch) = old_batch {
        batch.validate_outcomes(&network.client, network.submitter.get_account()).await?;
    }

    let events = load.history.take_events();
    history_file.map(|file| write_history(file, &events)).transpose()?;
    let coverage = coverage::measure_coverage(&events, topology);
    let rules = create_rules(&load, &options);
    let failed_checks = checker::check_history(&events, &rules);
    let violations = checker::count_violations(&events, &rules);
    let max_gap_ms = checker::list_block_gaps(&events).iter().map(|(gap_ms, _)| *gap_ms).max();
    let heights = events.iter().filter_map(|event| event.reply.as_ref().ok()?.get_read_height());
    let (final_height, event_counts) = (heights.max().unwrap_or(0), count_events(&events));
    let figures = ChaosFigures {
        failed_checks,
        recovery_s,
        final_height,
        max_block_gap_s: max_gap_ms.map(|gap_ms| gap_ms as f64 / 1000.0),
        fault_counts,
        clock_step_count,
        byzantine_behaviors: load
            .validators
            .iter()
            .filter_map(|node| node.behavior.clone())
            .collect(),
        coverage,
        event_counts,
    };
    Ok(BenchReport { violations, elapsed_s, figures })
}

fn create_rules(load: &Load, options: &ChaosOptions) -> checker::Rules {
    checker::Rules {
        honest_accounts: load.honest_accounts.clone(),
        parameters: load.genesis.parameters,
        max_block_gap_ms: u64::from(options.max_block_gap) * 1000,
    }
}

/// Returns the network and, unless it was started elsewhere, its proxies. An earlier release's
/// network is in `upgrade_directory`, unless the options name another.
async fn start_network(
    options: &ChaosOptions,
    upgrade_directory: &Path,
) -> Result<(BenchNetwork, Option<Proxies>, Option<upgrade::OldBatch>)> {
    let NetworkOptions { validators, seed, .. } = options.network;
    let max_faulty_count = validators.saturating_sub(1) / 3;
    let byzantine_count = options.byzantine_validators.unwrap_or(max_faulty_count / 2);
    ensure!(
        byzantine_count <= max_faulty_count,
        "--byzantine-validators is {byzantine_count}, but {validators} validators tolerate {max_faulty_count}"
    );
    let defaults = Parameters::for_devnet();
    let shape = DevnetOptions {
        executor_count: LIAR_STRATEGIES.len() + RESULT_POLICIES.len() + HONEST_EXECUTOR_COUNT,
        // Faults then overlap with epoch changes, escalations, pruning and state sync.
        parameters: Parameters {
            epoch_length_blocks: 64,
            base_game_blocks: 60,
            retention_blocks: options.retention_blocks.unwrap_or(defaults.retention_blocks),
            result_retention_blocks: options
                .retention_blocks
                .unwrap_or(defaults.result_retention_blocks),
            verification_blocks: options
                .verification_blocks
                .unwrap_or(defaults.verification_blocks),
            ..defaults
        },
        retained_block_count: 128,
        ..DevnetOptions::default()
    };
    let (mut proxies, mut rng) = (None, ChaCha8Rng::seed_from_u64(seed));
    let mut configure_nodes = |devnet: &mut Devnet| {
        for (index, strategy) in LIAR_STRATEGIES.into_iter().enumerate() {
            let liar = WorkerBehavior::create_liar(rng.random());
            let behavior = WorkerBehavior { strategy, changes_keys: true, ..liar };
            devnet.set_behavior(&format!("executor-{index}"), &behavior)?;
        }
        for (index, result_policy) in (LIAR_STRATEGIES.len()..).zip(RESULT_POLICIES) {
            let behavior = WorkerBehavior { result_policy, ..Default::default() };
            devnet.set_behavior(&format!("executor-{index}"), &behavior)?;
        }
        for index in 0..byzantine_count {
            let mut behavior = choose_behavior(&mut rng);
            behavior.watermark_policy = match seed.wrapping_add(index as u64) % 3 {
                0 => WatermarkPolicy::Withheld,
                1 => WatermarkPolicy::False,
                _ => WatermarkPolicy::Future,
            };
            devnet.set_behavior(&format!("validator-{index}"), &behavior)?;
        }
        devnet.get_manifest().nodes.iter().try_for_each(Node::enable_clock_offset)?;
        proxies = Some(Proxies::start(devnet)?);
        Ok(())
    };
    let validators = validators + usize::from(!has_spare_validator(validators));
    let (mut network_options, mut old_batch) =
        (NetworkOptions { validators, ..options.network.clone() }, None);
    if let Some(binary) = &options.upgrade_from {
        let directory = options.network.dir.as_deref().unwrap_or(upgrade_directory);
        let shape = DevnetOptions { validator_count: validators, ..shape.clone() };
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        old_batch = Some(upgrade::OldBatch::start_upgrade(binary, directory, &shape, rng).await?);
        let mut devnet = Devnet::open(binary, directory)?;
        configure_nodes(&mut devnet)?;
        devnet.save_manifest()?;
        network_options.network = Some(directory.to_owned());
    }
    let network = BenchNetwork::start(&network_options, shape, configure_nodes).await?;
    Ok((network, proxies, old_batch))
}

/// Returns whether one validator can leave without lowering f.
fn has_spare_validator(validator_count: usize) -> bool {
    validator_count % 3 != 1
}

fn choose_behavior(rng: &mut ChaCha8Rng) -> ValidatorBehavior {
    ValidatorBehavior {
        proposal_delay_ms: rng.random::<bool>().then_some(0),
        equivocates: rng.random(),
        falsifies_replays: true,
        corrupts_stored_bytes: true,
        discards_uploads: rng.random(),
        reply_policy: if rng.random() { ReplyPolicy::Forged } else { ReplyPolicy::Stale },
        sync_policy: SyncPolicy::DISHONEST[rng.random_range(0..SyncPolicy::DISHONEST.len())],
        ..if rng.random() { ValidatorBehavior::create_censor() } else { Default::default() }
    }
}

/// Adds the sybils and a watcher, which run until they are cancelled, to `readers`.
async fn spawn_writers(
    load: &Arc<Load>,
    readers: &mut JoinSet<Result<()>>,
    rotates_keys: bool,
) -> Result<JoinSet<Result<()>>> {
    let create_client = |name: &str| load.create_client(name, ClientOptions::from_genesis());
    let mut tasks = JoinSet::new();
    let submitter = create_client("submitter")?;
    let sybils = submitter.start_sybils(readers).await?;
    tasks.spawn(submitter.submit_batches(sybils));
    tasks.spawn(create_client("irregular submitter")?.submit_irregular_batches());
    tasks.spawn(create_client("controller")?.control_payments());
    tasks.spawn(create_client("rule operators")?.change_rules());
    let create_owner = |name| anyhow::Ok(create_client(name)?.with_signer(&load.second_owner));
    tasks.spawn(create_owner("second owner")?.submit_second_batches());
    readers.spawn(create_owner("second watcher")?.run_watcher());
    let create_outsider = |name| anyhow::Ok(create_client(name)?.with_signer(&load.outsider));
    tasks.spawn(create_outsider("outsider")?.submit_unauthorized_writes());
    tasks.spawn(create_outsider("flooder")?.flood_general_lane());
    if let Some(spare) = load.validators.last()
        && has_spare_validator(load.validators.len())
    {
        tasks.spawn(create_client("operators")?.change_validators(spare.clone(), rotates_keys));
    }
    for index in 0..TRANSFER_CLIENT_COUNT {
        tasks.spawn(create_client(&format!("sender-{index}"))?.submit_transfers());
    }
    for index in 0..CLIENT_COUNT {
        tasks.spawn(create_client(&format!("exporter-{index}"))?.export_payments());
    }
    Ok(tasks)
}

fn spawn_readers(load: &Arc<Load>) -> Result<JoinSet<Result<()>>> {
    let create_client = |name: &str| load.create_client(name, ClientOptions::from_genesis());
    let mut tasks = JoinSet::new();
    tasks.spawn(create_client("restarting reader")?.read_with_restarts());
    tasks.spawn(create_client("continuous auditor")?.audit_continuously());
    tasks.spawn(create_client("deadline auditor")?.audit_deadlines());
    for index in 0..CLIENT_COUNT {
        tasks.spawn(create_client(&format!("reader-{index}"))?.read_continuously());
        tasks.spawn(create_client(&format!("downloader-{index}"))?.download_continuously());
    }
    for node in &load.validators {
        let client =
            load.create_client(&format!("reader of {}", node.name), select_validator(node))?;
        tasks.spawn(client.read_continuously());
    }
    for node in load.list_honest_validators() {
        tasks.spawn(load.clone().probe_validator(node.clone()));
    }
    Ok(tasks)
}

/// Completes all that the load started. `stage` names what it is waiting for.
async fn complete_load(
    load: &Arc<Load>,
    nodes: &[Node],
    tasks: &mut JoinSet<Result<()>>,
    stage: &mut &str,
) -> Result<()> {
    let mut start_stage = |name| {
        info!("waiting for {name}");
        *stage = name;
    };
    start_stage("the outcome of every write");
    join_tasks(tasks).await?;

    start_stage("the settlement, storage, export and download of every job");
    for batch in 0..load.count_batches() {
        let client =
            load.create_client(&format!("owner of batch {batch}"), ClientOptions::from_genesis())?;
        tasks.spawn(client.complete_batch(batch));
    }
    join_tasks(tasks).await?;

    start_stage("every honest validator to vote and hold its shards");
    let mut final_height = 0;
    for node in load.list_honest_validators() {
        final_height = final_height.max(load.wait_for_recovery(node, 0).await);
    }
    start_stage("every honest validator to serve the final state");
    for node in load.list_honest_validators() {
        let client =
            load.create_client(&format!("auditor of {}", node.name), select_validator(node))?;
        tasks.spawn(client.audit_validator(node.clone(), final_height));
    }
    let mut honest_workers = BTreeMap::<_, Vec<_>>::new();
    for (index, node) in nodes.iter().enumerate() {
        if node.role != NodeRole::Validator && node.behavior.is_none() {
            honest_workers.entry(node.account).or_default().push(index);
        }
    }
    let auditor = load.create_client("auditor", ClientOptions::from_genesis())?;
    auditor.wait_for_height(final_height).await;
    for (account, indexes) in honest_workers {
        auditor.retry_call("read statement", || auditor.read_statement(account, &indexes)).await;
    }
    join_tasks(tasks).await?;
    Ok(())
}

fn count_events(events: &[Event]) -> BTreeMap<&'static str, usize> {
    let mut counts = BTreeMap::new();
    for event in events {
        *counts
            .entry(event.reply.as_ref().map_or("unknown", Observation::get_kind))
            .or_default() += 1;
    }
    counts
}

fn write_history(file: File, events: &[Event]) -> Result<()> {
    let mut writer = BufWriter::new(file);
    for event in events {
        writeln!(writer, "{}", serde_json::to_string(event)?)?;
    }
    Ok(writer.flush()?)
}
