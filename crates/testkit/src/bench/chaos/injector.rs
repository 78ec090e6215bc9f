//! Applies a schedule of faults to the processes, links and data directories of a devnet.

use super::coverage::MIN_ATTACK_SIZE;
use super::history::{Observation, read_time_ms};
use super::load::{Load, POLL_INTERVAL};
use super::proxy::Proxies;
use super::schedule::{FaultKind, Phase, Schedule, Topology, Trigger};
use anyhow::Result;
use gerdt_devnet::{Devnet, Signal};
use std::collections::{BTreeMap, BTreeSet};
use std::{fs, path::Path, pin::pin, sync::atomic::Ordering, time::Duration};
use tokio::time::{sleep, timeout, timeout_at};

const CLIENT_NAME: &str = "injector";
const BACKUP_DIRECTORY: &str = "backup";
/// A phase is recorded from this long after its signals, which the kernel delivers asynchronously.
const SIGNAL_DELAY: Duration = Duration::from_millis(200);
/// A phase's own faults can prevent its trigger.
const TRIGGER_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Injector<'a> {
    pub devnet: &'a mut Devnet,
    pub proxies: &'a Proxies,
    pub load: &'a Load,
    pub topology: Topology,
    pub recovery_timeout: Duration,
}

impl Injector<'_> {
    /// Injects faults until the load ends, heals them all, and returns their counts.
    pub async fn inject_faults(&mut self) -> Result<BTreeMap<FaultKind, usize>> {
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
                    .await?
            {
                break;
            }
            let load = self.load;
            for phase in round.into_iter().take_while(|_| load.is_active()) {
                for fault in phase.faults.iter().filter(|fault| !current.faults.contains(fault)) {
                    *counts.entry(fault.kind).or_default() += 1;
                }
                self.change_phase(&current, &phase, None)?;
                let has_healthy_quorum = self.has_healthy_quorum(&phase);
                let record = record_phase(load, &phase, self.topology, has_healthy_quorum);
                self.run_in_phase(&phase, record).await?;
                current = phase;
            }
        }
        self.change_phase(&current, &Phase::default(), None)?;
        Ok(counts)
    }

    /// Runs `task` while `phase` is in force, and restarts the spare validator on request.
    pub async fn run_in_phase<T>(
        &mut self,
        phase: &Phase,
        task: impl Future<Output = T>,
    ) -> Result<T> {
        let mut task = pin!(task);
        loop {
            tokio::select! {
                output = &mut task => return Ok(output),
                () = self.load.restart_request.notified() => {
                    self.change_phase(phase, phase, Some(self.topology.get_spare_index()))?;
                }
            }
        }
    }

    async fn wait_for_recovery(&mut self, validators: BTreeSet<usize>) -> Result<bool> {
        let load = self.load;
        // This records the exits of the last phase.
        self.change_phase(&Phase::default(), &Phase::default(), None)?;
        for index in validators {
            let (node, start_ms) = (&load.validators[index], read_time_ms());
            let recovery = timeout(self.recovery_timeout, load.wait_for_recovery(node, 0));
            if self.run_in_phase(&Phase::default(), recovery).await?.is_err() {
                load.history.record_event(
                    &node.name,
                    "recovery",
                    start_ms,
                    Ok(Observation::Timeout),
                );
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn has_healthy_quorum(&self, phase: &Phase) -> bool {
        let Topology { byzantine_count, max_faulty_count, .. } = self.topology;
        let recovering = self.load.recovering_validators.lock();
        let faulty_validators = self.load.validators.iter().enumerate().filter(|(index, node)| {
            *index < byzantine_count
                || phase
                    .faults
                    .iter()
                    .any(|fault| fault.kind.is_outage() && fault.nodes.contains(index))
                || recovering.contains(&node.account)
        });
        faulty_validators.count() <= max_faulty_count
    }

    fn change_phase(
        &mut self,
        previous: &Phase,
        next: &Phase,
        restarted_node: Option<usize>,
    ) -> Result<()> {
        let nodes = self.devnet.get_manifest().nodes.clone();
        let select_nodes = |kinds: &[_]| [previous, next].map(|phase| phase.select_nodes(kinds));
        let [was_down, is_down] = select_nodes(&[FaultKind::Kill, FaultKind::Wipe]);
        let [had_backup, has_backup] = select_nodes(&[FaultKind::Rollback]);
        let contains_name = |indexes: &BTreeSet<usize>, name: &str| {
            indexes.iter().any(|index| nodes[*index].name == name)
        };
        self.load.record_exits(nodes.iter().filter(|node| !contains_name(&was_down, &node.name)));

        self.proxies.set_cut_links(next.list_cut_links(self.topology));
        let mut killed = &is_down | &(&had_backup ^ &has_backup);
        killed.extend(restarted_node);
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
        let damaged = &next.select_nodes(&[FaultKind::Wipe]) | &(&had_backup - &has_backup);
        (self.load.recovering_validators.lock())
            .extend(damaged.iter().map(|index| nodes[*index].account));
        for (validator, node) in nodes[..self.topology.validator_count].iter().enumerate() {
            if !node.is_running() {
                let restart = Ok(Observation::Restart { validator });
                self.load.history.record_event(&node.name, "process", read_time_ms(), restart);
            }
        }
        self.devnet.start_nodes(|node| !contains_name(&is_down, &node.name))?;
        let paused = next.select_nodes(&[FaultKind::Pause]);
        for (index, node) in self.devnet.get_manifest().nodes.iter().enumerate() {
            node.send_signal(if paused.contains(&index) { Signal::STOP } else { Signal::CONT });
        }
        Ok(())
    }
}

async fn record_phase(load: &Load, phase: &Phase, topology: Topology, has_healthy_quorum: bool) {
    let (Phase { faults, duration, trigger }, allows_quorum) =
        (phase.clone(), phase.allows_quorum(topology));
    tracing::info!(
        allows_quorum,
        has_healthy_quorum,
        ?trigger,
        "faults for {duration:.1?}: {faults:?}"
    );
    sleep(SIGNAL_DELAY).await;
    let start_ms = read_time_ms();
    let wait_for_end = async {
        sleep(duration).await;
        timeout(TRIGGER_TIMEOUT, wait_for_trigger(load, trigger?)).await.ok()
    };
    timeout_at(load.end_time, wait_for_end).await.ok();
    let observation = Observation::Faults { allows_quorum, has_healthy_quorum, faults };
    load.history.record_event(CLIENT_NAME, "inject faults", start_ms, Ok(observation));
}

async fn wait_for_trigger(load: &Load, trigger: Trigger) {
    let count_disputes = || load.dispute_counts.lock().values().sum::<usize>();
    while !match trigger {
        Trigger::PendingChange => load.is_change_pending.load(Ordering::Relaxed),
        Trigger::NoPendingChange => !load.is_change_pending.load(Ordering::Relaxed),
        Trigger::Dispute => count_disputes() > 0,
        // With a margin for the disputes that end while a validator starts.
        Trigger::Storm => count_disputes() >= MIN_ATTACK_SIZE * 3 / 2,
    } {
        sleep(POLL_INTERVAL).await;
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
