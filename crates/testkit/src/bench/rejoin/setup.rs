//! Prepares a devnet that has not started: lying peers, pruned blocks and a large state.
//!
//! Settling an hour of peak traffic takes an hour. The validators therefore start with a *history*:
//! past nights, or pseudorandom rows in tables that the ledger does not use.

use super::past_nights::write_past_nights;
use crate::adversary::{SyncPolicy, ValidatorBehavior};
use anyhow::{Result, ensure};
use gerdt_client::files;
use gerdt_devnet::{Devnet, LOCAL_HOST, NodeRole};
use gerdt_store::Store;
use gerdt_types::{Changes, Hash};
use gerdt_validator::MIN_RETAINED_BLOCK_COUNT;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::fs;
use std::path::{Path, PathBuf};

/// The key and value lengths of the rows that one settled and checked job leaves.
#[rustfmt::skip]
const JOB_ROW_LENGTHS: [(usize, usize); 15] = [
    (37, 4), (9, 117), (9, 239), (13, 114), (13, 114), (41, 4), (41, 4), (41, 93),
    (9, 228), (17, 0), (19, 0), (9, 207), (45, 0), (45, 0), (17, 0),
];
const FIRST_HISTORY_TABLE_ID: u8 = 240;
const JOBS_PER_HISTORY_BATCH: u32 = 20_000;

/// The options of `bench prepare-rejoin`.
#[derive(Clone, Debug, clap::Args)]
pub struct SetupOptions {
    /// This machine's copy of the directory from `devnet create`
    #[arg(long, value_name = "DIR")]
    pub network: PathBuf,
    /// The name of this machine in `devnet create`
    #[arg(long, default_value = LOCAL_HOST)]
    pub host: String,
    #[command(flatten)]
    pub history: HistoryOptions,
}

/// What the validators start with. Every machine needs the same values.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct HistoryOptions {
    /// Pseudorandom rows to add to the initial live state
    #[arg(long, value_name = "MB", default_value_t = 0)]
    pub history_mb: u32,
    /// Settled and paid nights of the submitter, of which all but seven are archived
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub history_nights: u32,
    /// The jobs of each of those nights
    #[arg(long, value_name = "N", default_value_t = 40_000, requires = "history_nights")]
    pub history_job_count: u32,
}

impl HistoryOptions {
    pub fn has_rows(&self) -> bool {
        self.history_mb > 0 || self.history_nights > 0
    }
}

/// Prepares the validators of one machine for `bench rejoin --network DIR --wipe`.
pub fn prepare_host(options: &SetupOptions) -> Result<()> {
    let mut devnet = Devnet::open(&std::env::current_exe()?, &options.network)?;
    configure_validators(&mut devnet, &options.host, options.history)
}

pub(super) fn configure_validators(
    devnet: &mut Devnet,
    host: &str,
    history: HistoryOptions,
) -> Result<()> {
    let validator_count = devnet.list_nodes(NodeRole::Validator).count();
    ensure!(validator_count >= 4, "--validators is {validator_count}, expected at least 4");
    let nodes =
        Vec::from_iter(devnet.list_nodes(NodeRole::Validator).filter(|node| node.host == host));
    ensure!(!nodes.is_empty(), "the devnet has no validator on --host {host:?}");
    let directories = Vec::from_iter(nodes.iter().map(|node| node.data_dir.clone()));
    for directory in directories.iter().map(|directory| directory.join("state")) {
        ensure!(!directory.exists(), "{} exists, expected a new devnet", directory.display());
    }
    for node in nodes {
        // With the shortest retention the missed blocks are pruned, as they are after an hour.
        set_config_value(
            &node.get_config_path(),
            "retained_block_count",
            MIN_RETAINED_BLOCK_COUNT,
        )?;
    }
    let mut names = vec!["state"];
    if history.history_nights > 0 {
        let genesis = devnet.create_client()?.get_genesis().clone();
        let size = (history.history_nights, history.history_job_count);
        write_past_nights(&directories[0], genesis, devnet.load_submitter()?.get_account(), size)?;
        names.push("archive");
    }
    write_history(&directories[0].join("state"), u64::from(history.history_mb) * 1_000_000)?;
    for (directory, name) in
        directories[1..].iter().flat_map(|path| names.iter().map(move |name| (path, name)))
    {
        clone_directory(&directories[0].join(name), &directory.join(name))?;
    }
    configure_liars(devnet, (validator_count - 1) / 3)
}

/// Lets a few workers hold as many leases as hundreds would.
pub(super) fn maximize_worker_slots(devnet: &Devnet) -> Result<()> {
    let mut workers =
        devnet.list_nodes(NodeRole::Executor).chain(devnet.list_nodes(NodeRole::Watcher));
    workers.try_for_each(|node| set_config_value(&node.get_config_path(), "slot_count", 1024))
}

fn set_config_value(path: &Path, key: &str, value: u64) -> Result<()> {
    let mut config: toml::Table = fs::read_to_string(path)?.parse()?;
    config.insert(key.to_owned(), i64::try_from(value)?.into());
    Ok(files::write_config(path, &config)?)
}

/// Makes `liar_count` of the rejoining validator's peers lie, each in the next way.
fn configure_liars(devnet: &mut Devnet, liar_count: usize) -> Result<()> {
    for (index, sync_policy) in (1..=liar_count).zip(SyncPolicy::DISHONEST.into_iter().cycle()) {
        let name = format!("{}-{index}", NodeRole::Validator);
        let behavior = devnet.get_node(&name)?.behavior.clone().map(serde_json::from_value);
        let behavior = behavior.transpose()?.unwrap_or_default();
        devnet.set_behavior(&name, &ValidatorBehavior { sync_policy, ..behavior })?;
    }
    devnet.save_manifest()
}

/// Creates a store with at least `size_bytes` of rows. A validator adds the genesis rows to them.
fn write_history(directory: &Path, size_bytes: u64) -> Result<()> {
    let (store, mut rng) = (Store::open(directory)?, ChaCha8Rng::seed_from_u64(0));
    for batch in (0u32..).take_while(|_| store.get_snapshot().get_size_bytes() < size_bytes) {
        let mut rows = Vec::new();
        for (table_id, (key_length, value_length)) in
            (FIRST_HISTORY_TABLE_ID..=u8::MAX).zip(JOB_ROW_LENGTHS)
        {
            for index in 0..JOBS_PER_HISTORY_BATCH {
                let prefix = [&[table_id], &batch.to_be_bytes()[..], &index.to_be_bytes()].concat();
                let (mut key, mut value) = (vec![0; key_length], vec![0; value_length]);
                rng.fill_bytes(&mut key);
                rng.fill_bytes(&mut value);
                key[..prefix.len()].copy_from_slice(&prefix);
                rows.push((key, Some(value)));
            }
        }
        store.commit(0, &Changes::from_iter(rows), &Changes::new())?;
    }
    Ok(())
}

/// Copies a store or an archive. Only a store's log and newest segment are ever written, so the other
/// files are hard links.
fn clone_directory(source: &Path, target: &Path) -> Result<()> {
    fs::create_dir_all(target)?;
    let names = fs::read_dir(source)?.map(|entry| Ok(entry?.file_name()));
    let names = names.collect::<Result<Vec<_>>>()?;
    for name in &names {
        let text = name.to_string_lossy();
        if text.parse::<Hash>().is_ok()
            || (text.starts_with("pages-") && Some(name) != names.iter().max())
        {
            fs::hard_link(source.join(name), target.join(name))?;
        } else {
            fs::copy(source.join(name), target.join(name))?;
        }
    }
    Ok(())
}
