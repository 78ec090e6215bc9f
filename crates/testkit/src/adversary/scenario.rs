//! The adversaries and rules that `devnet` and the benchmarks of a night take on the command line.

use super::{ClaimPolicy, ValidatorBehavior, WorkerBehavior};
use anyhow::{Result, ensure};
use gerdt_devnet::{Devnet, DevnetOptions, NodeRole, RuleOptions};

/// Deviations from an honest network with short windows.
#[derive(Clone, Debug, clap::Args)]
pub struct Scenario {
    /// Executors, among --executors, that lie on every job
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub lying_executors: u16,
    /// Make each lying executor continue with a new key whenever the ledger excludes its latest one
    #[arg(long)]
    pub liars_change_keys: bool,
    /// Executors, among --executors, that take leases and never claim
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub hoarding_executors: u16,
    /// Executors, among --executors, that delay each job by half of the shortest lease
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub slow_executors: u16,
    /// Validators that propose empty blocks and sign false watermarks
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub censors: u16,
    #[command(flatten)]
    pub rules: RuleOptions,
}

impl Scenario {
    pub fn count_hostile_executors(&self) -> usize {
        let counts = [self.lying_executors, self.hoarding_executors, self.slow_executors];
        counts.into_iter().map(usize::from).sum()
    }

    /// Checks that `options` has the nodes that the scenario needs, and sets its rules and liars.
    pub fn configure_options(&self, mut options: DevnetOptions) -> Result<DevnetOptions> {
        let DevnetOptions { executor_count, validator_count, .. } = options;
        let adversary_count = self.count_hostile_executors();
        ensure!(
            adversary_count <= executor_count,
            "{adversary_count} executors are to lie, hoard or be slow, but --executors, which includes them, is {executor_count}"
        );
        validate_censor_count(self.censors.into(), validator_count)?;
        options.executor_behaviors = list_liars(self.lying_executors);
        for behavior in &mut options.executor_behaviors {
            behavior["changes_keys"] = self.liars_change_keys.into();
        }
        self.rules.configure_parameters(&mut options.parameters);
        Ok(options)
    }

    /// Sets the behaviours of a devnet created from [`Self::configure_options`].
    pub fn configure_nodes(&self, devnet: &mut Devnet) -> Result<()> {
        let rules = devnet.create_client()?.get_genesis().parameters;
        let execution_delay_ms = rules.base_lease_blocks * rules.block_interval_ms / 2;
        let hoarder = WorkerBehavior { claim_policy: ClaimPolicy::Hoard, ..Default::default() };
        let slow_worker = WorkerBehavior { execution_delay_ms, ..Default::default() };
        let behaviors = std::iter::repeat_n(hoarder, self.hoarding_executors.into())
            .chain(std::iter::repeat_n(slow_worker, self.slow_executors.into()));
        for (index, behavior) in (usize::from(self.lying_executors)..).zip(behaviors) {
            devnet.set_behavior(&format!("{}-{index}", NodeRole::Executor), &behavior)?;
        }
        set_censors(devnet, self.censors.into())?;
        devnet.save_manifest()
    }
}

/// Returns the [`DevnetOptions::executor_behaviors`] of `count` executors that lie on every job.
pub fn list_liars(count: u16) -> Vec<serde_json::Value> {
    (0..count).map(|seed| serde_json::json!(WorkerBehavior::create_liar(seed.into()))).collect()
}

/// Makes the first `censor_count` validators censor every transaction from their next start.
pub fn set_censors(devnet: &mut Devnet, censor_count: usize) -> Result<()> {
    validate_censor_count(censor_count, devnet.list_nodes(NodeRole::Validator).count())?;
    let behavior = ValidatorBehavior::create_censor();
    (0..censor_count).try_for_each(|index| {
        devnet.set_behavior(&format!("{}-{index}", NodeRole::Validator), &behavior)
    })
}

fn validate_censor_count(censor_count: usize, validator_count: usize) -> Result<()> {
    let max_faulty_count = validator_count.saturating_sub(1) / 3;
    ensure!(
        censor_count <= max_faulty_count,
        "--censors is {censor_count}, but {validator_count} validators tolerate {max_faulty_count}"
    );
    Ok(())
}
