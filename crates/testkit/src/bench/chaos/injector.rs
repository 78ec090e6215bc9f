//! Applies a schedule of faults to the processes, links and data directories of a devnet.

use super::history::{Observation, read_time_ms};
use super::load::Load;
use super::proxy::Proxies;
use super::schedule::{FaultKind, Phase, Schedule, Topology};
use crate::devnet::{Devnet, Signal};
use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet};
use std::{fs, path::Path, time::Duration};
use tokio::time::{Instant, sleep, sleep_until, timeout};

const CLIENT_NAME: &str = "injector";
const BACKUP_DIRECTORY: &str = "backup";
/// A phase is recorded from this long after its signals, which the kernel delivers asynchronously.
const SIGNAL_DELAY: Duration = Duration::from_millis(200);

pub struct Injector<'a> {
    pub devnet: &'a mut Devnet,
    pub proxies: &'a Proxies,
    pub load: &'a Load,
    pub topology: Topology,
    pub recovery_timeout: Duration,
}

impl Injector<'_> {
    /// Injects faults until the load ends, heals them all, and returns their counts.
    pub async fn inject_faults(mut self) -> Result<BTreeMap<FaultKind, usize>> {
        let mut schedule = Schedule::new(self.topology, self.load.create_rng(CLIENT_NAME));
        let (mut current, mut recovering_nodes) = (Phase::default(), BTreeSet::new());
        let mut counts = BTreeMap::new();
        while self.load.is_active() {
            let round = schedule.generate_round();
            let damaged_nodes: BTreeSet<_> = (round.iter())
                .flat_map(|phase| phase.select_nodes(&[FaultKind::Wipe, FaultKind::Rollback]))
                .filter(|index| *index < self.topology.validator_count)
                .collect();
            // A validator that has lost data counts toward f until it has recovered.
            if !damaged_nodes.is_empty()
                && !self
                    .wait_for_recovery(std::mem::replace(&mut recovering_nodes, damaged_nodes))
                    .await
            {
                break;
            }
            for phase in round.into_iter().take_while(|_| self.load.is_active()) {
                for fault in phase.faults.iter().skip(current.faults.len()) {
                    *counts.entry(fault.kind).or_default() += 1;
                }
                self.change_phase(&current, &phase)?;
                self.record_phase(&phase).await;
                current = phase;
            }
        }
        self.change_phase(&current, &Phase::default())?;
        Ok(counts)
    }

    async fn wait_for_recovery(&self, validators: BTreeSet<usize>) -> bool {
        for index in validators {
            let (node, start_ms) = (&self.devnet.get_manifest().nodes[index], read_time_ms());
            if timeout(self.recovery_timeout, self.load.wait_for_recovery(node)).await.is_err() {
                self.load.history.record_event(
                    &node.name,
                    "recovery",
                    start_ms,
                    Ok(Observation::Timeout),
                );
                return false;
            }
        }
        true
    }

    async fn record_phase(&self, phase: &Phase) {
        let (description, allows_quorum) =
            (format!("{:?}", phase.faults), phase.allows_quorum(self.topology));
        tracing::info!(allows_quorum, "faults for {:.1?}: {description}", phase.duration);
        sleep(SIGNAL_DELAY).await;
        let start_ms = read_time_ms();
        sleep_until(self.load.end_time.min(Instant::now() + phase.duration)).await;
        let observation = Observation::Faults { allows_quorum };
        self.load.history.record_event(CLIENT_NAME, &description, start_ms, Ok(observation));
    }

    fn change_phase(&mut self, previous: &Phase, next: &Phase) -> Result<()> {
        let nodes = self.devnet.get_manifest().nodes.clone();
        let select_nodes = |kinds: &[_]| [previous, next].map(|phase| phase.select_nodes(kinds));
        let [was_down, is_down] = select_nodes(&[FaultKind::Kill, FaultKind::Wipe]);
        let [had_backup, has_backup] = select_nodes(&[FaultKind::Rollback]);
        let contains_name = |indexes: &BTreeSet<usize>, name: &str| {
            indexes.iter().any(|index| nodes[*index].name == name)
        };
        self.load.record_exits(nodes.iter().filter(|node| !contains_name(&was_down, &node.name)));

        self.proxies.set_cut_links(next.list_cut_links(self.topology));
        let killed = &is_down | &(&had_backup ^ &has_backup);
        self.devnet.kill_nodes(|node| contains_name(&killed, &node.name))?;
        for node in has_backup.difference(&had_backup).map(|index| &nodes[*index]) {
            copy_directory(&node.data_dir, &node.get_file_path(BACKUP_DIRECTORY))?;
        }
        for node in had_backup.difference(&has_backup).map(|index| &nodes[*index]) {
            fs::remove_dir_all(&node.data_dir)?;
            fs::rename(node.get_file_path(BACKUP_DIRECTORY), &node.data_dir)?;
        }
        for index in next.select_nodes(&[FaultKind::Wipe]) {
            fs::remove_dir_all(&nodes[index].data_dir)?;
            fs::create_dir(&nodes[index].data_dir)?;
        }
        self.devnet.start_nodes(|node| !contains_name(&is_down, &node.name))?;
        let paused = next.select_nodes(&[FaultKind::Pause]);
        for (index, node) in self.devnet.get_manifest().nodes.iter().enumerate() {
            node.send_signal(if paused.contains(&index) { Signal::STOP } else { Signal::CONT });
        }
        Ok(())
    }
}

fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    fs::create_dir(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target_path = target.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target_path)?;
        } else {
            fs::copy(entry.path(), target_path)?;
        }
    }
    Ok(())
}
