//! A chain that an earlier release has started. The run takes it over in the middle of its upgrade.

use anyhow::{Context, Result, ensure};
use gerdt_client::{Client, ReportRow, files};
use gerdt_devnet::{Devnet, DevnetOptions, NodeRole};
use gerdt_types::{AccountId, PROTOCOL_VERSION, Parameters, tables::ActiveProtocolVersion};
use rand::{RngExt, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use std::path::Path;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const BATCH_ID: &str = "before-the-upgrade";
const JOB_COUNT: usize = 200;
const LIAR_COUNT: usize = 3;
/// The time that the chain runs with each mix of releases.
const UPGRADE_INTERVAL: Duration = Duration::from_secs(2);
/// A devnet's migration has ended by then.
const MAX_KILL_DELAY_MS: u64 = 6000;
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(120);

/// The batch that was under way during the upgrade.
pub struct OldBatch {
    /// What the release computes locally.
    expected_rows: Vec<serde_json::Value>,
}

/// Runs `old_binary` in `directory`, and returns its output.
async fn run_release(old_binary: &Path, directory: &Path, arguments: &str) -> Result<Vec<u8>> {
    let mut command = tokio::process::Command::new(old_binary);
    command.args(arguments.split(' ')).current_dir(directory).env("GERDT_CONFIG", "client.toml");
    let output =
        command.output().await.with_context(|| format!("cannot run {}", old_binary.display()))?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`{} {arguments}` failed: {stderr}", old_binary.display());
    Ok(output.stdout)
}

impl OldBatch {
    /// Starts a devnet of `shape` with `old_binary`, and upgrades a quorum of its validators during a
    /// batch with liars. Kills every node at a random time after the activation.
    pub async fn start_upgrade(
        old_binary: &Path,
        directory: &Path,
        shape: &DevnetOptions,
        rng: &mut ChaCha8Rng,
    ) -> Result<Self> {
        let old_binary = &std::path::absolute(old_binary)?;
        let DevnetOptions { validator_count, executor_count, .. } = shape;
        let creation = format!(
            "devnet create --dir . --validators {validator_count} --executors {executor_count} \
             --lying-executors {LIAR_COUNT}"
        );
        std::fs::create_dir_all(directory)?;
        run_release(old_binary, directory, &creation).await?;
        // The nodes exit when this handle, or the one below, is dropped.
        let mut old_devnet = Devnet::open(old_binary, directory)?;
        apply_shape(&old_devnet, directory, shape)?;
        old_devnet.start_nodes(|node| node.role == NodeRole::Validator)?;
        let client = old_devnet.create_client()?;
        let get_phase = async || client.fetch_phase().await.ok();
        wait_until("the first block", async || get_phase().await.is_some()).await?;
        for node in old_devnet.list_nodes(NodeRole::Watcher) {
            let key = files::read_key(&node.get_file_path("node.key"))?.get_public_key();
            run_release(old_binary, directory, &format!("account authorize-worker {key}")).await?;
        }
        old_devnet.start_nodes(|_| true)?;
        sleep(UPGRADE_INTERVAL).await;

        let mut jobs = "job_id,beneficiary,limit,steps,seed,kernel,result_bytes\n".to_owned();
        for index in 0..JOB_COUNT {
            let seed: u32 = rng.random();
            jobs +=
                &format!("old-{index},holder-{index},250000.00,100000000,{seed},montecarlo,5000\n");
        }
        std::fs::write(directory.join("old.csv"), jobs)?;
        let rows = run_release(old_binary, directory, "batch run-local old.csv --json").await?;
        run_release(old_binary, directory, &format!("batch submit old.csv --batch-id {BATCH_ID}"))
            .await?;

        let mut devnet = Devnet::open(&std::env::current_exe()?, directory)?;
        let mut names =
            Vec::from_iter(devnet.list_nodes(NodeRole::Validator).map(|node| node.name.clone()));
        names.shuffle(rng);
        for name in &names[..client.get_genesis().validators.get_quorum_count()] {
            sleep(UPGRADE_INTERVAL).await;
            old_devnet.kill_nodes(|node| node.name == *name)?;
            devnet.start_nodes(|node| node.name == *name)?;
        }
        let is_activated = async || {
            let version = client.get_row::<ActiveProtocolVersion>(&()).await;
            version.is_ok_and(|version| version.value == Some(PROTOCOL_VERSION))
        };
        wait_until("the activation", is_activated).await?;
        sleep(Duration::from_millis(rng.random_range(0..MAX_KILL_DELAY_MS))).await;
        devnet.kill_nodes(|_| true)?;
        old_devnet.kill_nodes(|_| true)?;
        Ok(Self { expected_rows: serde_json::from_slice(&rows)? })
    }

    /// Requires the release's own outcome of each job.
    pub async fn validate_outcomes(&self, client: &Client, owner: AccountId) -> Result<()> {
        let number = client.find_batch(owner, BATCH_ID).await?;
        let rows: Vec<ReportRow> = client.fetch_report(number).await?.value;
        ensure!(rows.len() == JOB_COUNT, "batch {BATCH_ID} has {} of {JOB_COUNT} jobs", rows.len());
        for (row, expected) in rows.iter().zip(&self.expected_rows) {
            let actual = serde_json::to_value(row)?;
            let fields = ["job_id", "status", "payout", "step_count", "result_root"];
            let is_equal = fields.iter().all(|field| actual[field] == expected[field]);
            ensure!(is_equal, "a job from before the upgrade is {actual}, expected {expected}");
        }
        Ok(())
    }
}

/// Gives the release's devnet the parameters and the block retention of `shape`.
fn apply_shape(devnet: &Devnet, directory: &Path, shape: &DevnetOptions) -> Result<()> {
    let path = directory.join("genesis.json");
    let mut genesis = files::load_genesis(&path)?;
    genesis.parameters =
        Parameters { watch_cores: genesis.parameters.watch_cores, ..shape.parameters };
    files::write_genesis(&path, &genesis)?;
    for path in devnet.list_nodes(NodeRole::Validator).map(|node| node.get_config_path()) {
        // The release refuses the fields that a typed configuration would add.
        let mut config: toml::Table = std::fs::read_to_string(&path)?.parse()?;
        config.insert(
            "retained_block_count".into(),
            i64::try_from(shape.retained_block_count)?.into(),
        );
        std::fs::write(path, config.to_string())?;
    }
    Ok(())
}

async fn wait_until(description: &str, condition: impl AsyncFn() -> bool) -> Result<()> {
    let poll = async {
        while !condition().await {
            sleep(super::load::POLL_INTERVAL).await;
        }
    };
    timeout(ACTIVATION_TIMEOUT, poll)
        .await
        .with_context(|| format!("timeout waiting for {description}"))
}
