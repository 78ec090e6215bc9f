//! The preemptions and the lost region of a catastrophe. The seed and the manifest determine them,
//! so every machine injects its own part, and the benchmark knows the live cores of all.

use anyhow::{Result, ensure};
use gerdt_devnet::{Devnet, Node, NodeRole};
use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeSet, convert::Infallible, future::pending, time::Duration};
use tokio::{task::block_in_place, time::Instant};
use tracing::info;

const REGION_COUNT: usize = 4;
/// One in this many honest workers is preempted in each wave.
const PREEMPTION_RATIO: usize = 10;

/// When nodes fail. Times count from the creation of the night's first batch.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct FaultOptions {
    /// Kill a tenth of the honest workers at this interval; 0 for never
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    pub preemption_interval: u32,
    /// Restart preempted workers after this time
    #[arg(long, value_name = "SECONDS", default_value_t = 5)]
    pub preemption_duration: u32,
    /// At this time, kill the last quarter of the validators and of the honest workers for good
    #[arg(long, value_name = "SECONDS")]
    pub lose_region_at: Option<u32>,
}

/// Which nodes are down at each time.
pub struct FaultSchedule {
    options: FaultOptions,
    seed: u64,
    honest_workers: Vec<Node>,
    lost_names: BTreeSet<String>,
}

impl FaultSchedule {
    pub fn new(options: FaultOptions, seed: u64, nodes: &[Node]) -> Result<Self> {
        let FaultOptions { preemption_interval, preemption_duration, .. } = options;
        ensure!(
            preemption_interval == 0 || preemption_duration < preemption_interval,
            "--preemption-duration is {preemption_duration}, expected less than --preemption-interval ({preemption_interval})"
        );
        let list_nodes = |role| nodes.iter().filter(move |node| node.role == role);
        let list_honest_nodes = |role| list_nodes(role).filter(|node| node.behavior.is_none());
        let validator_count = list_nodes(NodeRole::Validator).count();
        let mut lost_names = BTreeSet::new();
        if options.lose_region_at.is_some() {
            let lost_count = validator_count / REGION_COUNT;
            let censor_count = validator_count - list_honest_nodes(NodeRole::Validator).count();
            let max_faulty_count = validator_count.saturating_sub(1) / 3;
            ensure!(
                lost_count + censor_count <= max_faulty_count,
                "the lost region has {lost_count} validators and {censor_count} others censor, but {validator_count} validators tolerate {max_faulty_count}"
            );
            let lost_workers =
                [NodeRole::Executor, NodeRole::Watcher].into_iter().flat_map(|role| {
                    list_honest_nodes(role)
                        .rev()
                        .take(list_honest_nodes(role).count() / REGION_COUNT)
                });
            let lost_validators = list_honest_nodes(NodeRole::Validator).rev().take(lost_count);
            lost_names.extend(lost_validators.chain(lost_workers).map(|node| node.name.clone()));
        }
        let honest_workers =
            list_honest_nodes(NodeRole::Executor).chain(list_honest_nodes(NodeRole::Watcher));
        Ok(Self { options, seed, honest_workers: honest_workers.cloned().collect(), lost_names })
    }

    pub fn list_honest_workers(&self) -> &[Node] {
        &self.honest_workers
    }

    /// Returns the names of the nodes that are down during the second that starts at `time_s`.
    pub fn list_stopped_nodes(&self, time_s: u32) -> BTreeSet<&str> {
        let FaultOptions { preemption_interval, preemption_duration, lose_region_at } =
            self.options;
        let mut names = BTreeSet::new();
        if let Some(wave @ 1..) = time_s.checked_div(preemption_interval)
            && time_s % preemption_interval < preemption_duration
        {
            let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
            rng.set_stream(wave.into());
            let count = self.honest_workers.len().div_ceil(PREEMPTION_RATIO);
            names.extend(self.honest_workers.sample(&mut rng, count).map(|node| &*node.name));
        }
        if lose_region_at.is_some_and(|loss_time_s| loss_time_s <= time_s) {
            names.extend(self.lost_names.iter().map(String::as_str));
        }
        names
    }

    /// Kills and restarts the nodes of `host`, counting from now, until it is cancelled.
    pub async fn inject_faults(&self, devnet: &mut Devnet, host: &str) -> Result<Infallible> {
        let (start, mut earlier_names) = (Instant::now(), BTreeSet::new());
        for time_s in 0..u32::MAX {
            tokio::time::sleep_until(start + Duration::from_secs(time_s.into())).await;
            let names = self.list_stopped_nodes(time_s);
            if names != earlier_names {
                info!("{} nodes are down after {time_s} s", names.len());
                let is_stopped = |node: &Node| names.contains(&*node.name);
                block_in_place(|| {
                    devnet.kill_nodes(|node| node.host == host && is_stopped(node))?;
                    devnet.start_nodes(|node| {
                        node.host == host
                            && earlier_names.contains(&*node.name)
                            && !is_stopped(node)
                    })
                })?;
                earlier_names = names;
            }
        }
        pending().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::PublicKey;

    fn create_nodes(role: NodeRole, count: usize, hostile_count: usize) -> Vec<Node> {
        Vec::from_iter((0..count).map(|index| Node {
            name: format!("{role}-{index}"),
            role,
            pid: None,
            start_time_ticks: None,
            data_dir: Default::default(),
            rpc_url: None,
            host: String::new(),
            account: PublicKey([0; 32]),
            behavior: (index < hostile_count).then_some(serde_json::Value::Null),
        }))
    }

    fn create_schedule(censor_count: usize) -> Result<FaultSchedule> {
        let options = FaultOptions {
            preemption_interval: 20,
            preemption_duration: 5,
            lose_region_at: Some(50),
        };
        let nodes = [
            create_nodes(NodeRole::Validator, 100, censor_count),
            create_nodes(NodeRole::Executor, 50, 10),
            create_nodes(NodeRole::Watcher, 40, 0),
        ];
        FaultSchedule::new(options, 1, &nodes.concat())
    }

    #[test]
    fn waves_end_and_a_region_stays_lost() {
        let schedule = create_schedule(8).unwrap();
        let counts = [0, 19, 20, 24, 25, 40, 49, 50, 119]
            .map(|time_s| schedule.list_stopped_nodes(time_s).len());
        assert_eq!(counts, [0, 0, 8, 8, 0, 8, 0, 45, 45]);
        assert_eq!(schedule.list_stopped_nodes(20), schedule.list_stopped_nodes(24));
        assert_ne!(schedule.list_stopped_nodes(20), schedule.list_stopped_nodes(40));
    }

    #[test]
    fn more_than_f_faulty_validators_are_refused() {
        assert_eq!(
            create_schedule(9).err().unwrap().to_string(),
            "the lost region has 25 validators and 9 others censor, but 100 validators tolerate 33"
        );
    }
}
