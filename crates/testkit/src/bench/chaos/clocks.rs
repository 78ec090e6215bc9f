//! Steps wall clocks beside the scheduled faults. No check makes an allowance for them: a step
//! must delay no block and falsify no timestamp.

use super::{load::Load, schedule::Topology};
use anyhow::Result;
use gerdt_devnet::Node;
use rand::{RngExt, seq::IndexedRandom};
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const OFFSETS_S: [i64; 7] = [-86_400, -3600, -50, 0, 50, 3600, 86_400];
const MAX_STEP_INTERVAL_MS: u64 = 4000;

/// Steps the clocks of all workers and of f validators until the load ends, then corrects them.
/// Returns the number of steps.
pub async fn step_clocks(load: &Load, nodes: &[Node], topology: Topology) -> Result<usize> {
    let (mut rng, mut step_count) = (load.create_rng("clocks"), 0);
    let (validators, workers) = nodes.split_at(topology.validator_count);
    let validators = Vec::from_iter(validators.sample(&mut rng, topology.max_faulty_count));
    let groups = [validators, Vec::from_iter(workers)];
    while load.is_active() {
        for group in &groups {
            let Some(node) = group.choose(&mut rng) else { continue };
            let offset_s = OFFSETS_S[rng.random_range(0..OFFSETS_S.len())];
            tracing::debug!(node.name, offset_s, "stepping a clock");
            node.set_clock_offset_s(offset_s)?;
            step_count += 1;
        }
        let interval = Duration::from_millis(rng.random_range(0..MAX_STEP_INTERVAL_MS));
        sleep_until(load.end_time.min(Instant::now() + interval)).await;
    }
    nodes.iter().try_for_each(|node| node.set_clock_offset_s(0))?;
    Ok(step_count)
}
