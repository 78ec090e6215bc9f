//! The `--behavior` option of validators and workers, in builds with the feature `adversaries`.

use anyhow::{Context as _, Result};
use gerdt_testkit::adversary::{ValidatorBehavior, run_adversarial_worker};
use gerdt_types::Role;
use gerdt_validator::ValidatorHooks;
use gerdt_worker::WorkerConfig;
use std::sync::{Arc, atomic::AtomicBool};

pub fn create_validator_hooks(behavior_json: &str) -> Result<Arc<dyn ValidatorHooks>> {
    let behavior: ValidatorBehavior =
        serde_json::from_str(behavior_json).context("invalid --behavior")?;
    Ok(behavior.into_hooks())
}

pub async fn run_worker(
    config: WorkerConfig,
    role: Role,
    behavior_json: &str,
    exits_on_signal: &AtomicBool,
) -> Result<()> {
    let behavior = serde_json::from_str(behavior_json).context("invalid --behavior")?;
    run_adversarial_worker(config, role, behavior, exits_on_signal).await
}
