//! The faults of a chaos run, which its seed and the shape of the network determine.

use super::proxy::{Endpoint, Links};
use rand::{
    RngExt,
    seq::{IteratorRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeSet, ops::Range, time::Duration};

const MAX_OVERLAPPING_FAULT_COUNT: usize = 3;

/// What happens to the nodes of a [`Fault`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL, and a restart when the fault ends.
    Kill,
    /// SIGSTOP, which leaves sockets open.
    Pause,
    /// They exchange nothing with the other validators.
    Partition,
    /// They send to the other validators but receive nothing from them.
    OneWayPartition,
    /// Their HTTP API takes requests, but no reply arrives.
    LostReplies,
    /// Like `Kill`, and their data directories are deleted.
    Wipe,
    /// Their data directories are copied when the fault starts and restored when it ends.
    Rollback,
}

#[derive(Clone, Copy)]
enum Target {
    /// 1 to f validators.
    Minority,
    /// More than f validators, but not all.
    BlockingSet,
    AllValidators,
    /// As many honest validators as f leaves beside the Byzantine ones.
    FaultBudget,
    Workers,
    AllNodes,
}

/// Drawn without replacement, so that a run of a few minutes has each.
const FAULT_TEMPLATES: [(FaultKind, Target); 15] = [
    (FaultKind::Kill, Target::Minority),
    (FaultKind::Kill, Target::BlockingSet),
    (FaultKind::Kill, Target::AllValidators),
    (FaultKind::Kill, Target::Workers),
    (FaultKind::Kill, Target::AllNodes),
    (FaultKind::Pause, Target::Minority),
    (FaultKind::Pause, Target::BlockingSet),
    (FaultKind::Pause, Target::Workers),
    (FaultKind::Partition, Target::Minority),
    (FaultKind::Partition, Target::BlockingSet),
    (FaultKind::OneWayPartition, Target::Minority),
    (FaultKind::LostReplies, Target::BlockingSet),
    (FaultKind::Wipe, Target::FaultBudget),
    (FaultKind::Wipe, Target::Workers),
    (FaultKind::Rollback, Target::FaultBudget),
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    pub kind: FaultKind,
    /// Indexes into the manifest, which lists the validators first.
    pub nodes: BTreeSet<usize>,
}

/// The faults that are in force for `duration`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Phase {
    pub faults: Vec<Fault>,
    pub duration: Duration,
}

/// The node counts of a network. The first validators are the Byzantine ones.
#[derive(Clone, Copy)]
pub struct Topology {
    pub byzantine_count: usize,
    pub max_faulty_count: usize,
    pub validator_count: usize,
    pub node_count: usize,
}

impl Phase {
    /// Returns the nodes under a fault of one of `kinds`.
    pub fn select_nodes(&self, kinds: &[FaultKind]) -> BTreeSet<usize> {
        let faults = self.faults.iter().filter(|fault| kinds.contains(&fault.kind));
        faults.flat_map(|fault| fault.nodes.clone()).collect()
    }

    pub fn list_cut_links(&self, topology: Topology) -> Links {
        let mut links = Links::new();
        for Fault { kind, nodes } in &self.faults {
            let others = (0..topology.validator_count).filter(|index| !nodes.contains(index));
            for inside in nodes.iter().copied().map(Endpoint::Validator) {
                let inbound = others.clone().map(|index| (Endpoint::Validator(index), inside));
                match kind {
                    FaultKind::Partition => {
                        links.extend(inbound.flat_map(|link| [link, (link.1, link.0)]))
                    }
                    FaultKind::OneWayPartition => links.extend(inbound),
                    FaultKind::LostReplies => links.extend([(inside, Endpoint::ApiClients)]),
                    _ => {}
                }
            }
        }
        links
    }

    /// Returns whether a quorum of validators is running on the same side of every partition.
    pub fn allows_quorum(&self, topology: Topology) -> bool {
        let stopped = self.select_nodes(&[FaultKind::Kill, FaultKind::Wipe, FaultKind::Pause]);
        let partitions = self.faults.iter().filter(|fault| fault.kind == FaultKind::Partition);
        let mut sides: Vec<Vec<_>> = (0..topology.validator_count)
            .filter(|index| !stopped.contains(index))
            .map(|index| partitions.clone().map(|fault| fault.nodes.contains(&index)).collect())
            .collect();
        sides.sort();
        let quorum_count = topology.validator_count - topology.max_faulty_count;
        sides.chunk_by(PartialEq::eq).any(|group| group.len() >= quorum_count)
    }
}

/// An endless sequence of rounds.
pub struct Schedule {
    topology: Topology,
    rng: ChaCha8Rng,
    templates: Vec<(FaultKind, Target)>,
}

impl Schedule {
    pub fn new(topology: Topology, rng: ChaCha8Rng) -> Self {
        Self { topology, rng, templates: Vec::new() }
    }

    /// Returns phases that start some faults one by one, and then end them in a random order.
    pub fn generate_round(&mut self) -> Vec<Phase> {
        let Topology { byzantine_count, max_faulty_count, validator_count, node_count } =
            self.topology;
        let budget_nodes = self.choose_nodes(
            byzantine_count..validator_count,
            1,
            max_faulty_count - byzantine_count,
        );
        let (mut faults, mut phases) = (Vec::new(), Vec::new());
        let fault_count = self.rng.random_range(1..=MAX_OVERLAPPING_FAULT_COUNT);
        while faults.len() < fault_count {
            let (kind, target) = self.draw_template();
            let nodes = match target {
                Target::Minority => self.choose_nodes(0..validator_count, 1, max_faulty_count),
                Target::BlockingSet => {
                    self.choose_nodes(0..validator_count, max_faulty_count + 1, validator_count - 1)
                }
                Target::AllValidators => (0..validator_count).collect(),
                Target::FaultBudget => budget_nodes.clone(),
                Target::Workers => {
                    self.choose_nodes(validator_count..node_count, 1, node_count - validator_count)
                }
                Target::AllNodes => (0..node_count).collect(),
            };
            if !nodes.is_empty() {
                faults.push(Fault { kind, nodes });
                phases.push(self.create_phase(&faults));
            }
        }
        faults.shuffle(&mut self.rng);
        while faults.pop().is_some() {
            phases.push(self.create_phase(&faults));
        }
        phases
    }

    fn draw_template(&mut self) -> (FaultKind, Target) {
        if self.templates.is_empty() {
            self.templates = FAULT_TEMPLATES.into();
        }
        self.templates.swap_remove(self.rng.random_range(0..self.templates.len()))
    }

    fn choose_nodes(
        &mut self,
        candidates: Range<usize>,
        min_count: usize,
        max_count: usize,
    ) -> BTreeSet<usize> {
        let count = self.rng.random_range(min_count.min(max_count)..=max_count);
        candidates.sample(&mut self.rng, count).into_iter().collect()
    }

    /// Short phases interrupt a recovery, and long ones outlast the timeouts of sockets and leases.
    fn create_phase(&mut self, faults: &[Fault]) -> Phase {
        let max_duration_ms = match self.rng.random_range(0..12) {
            _ if faults.is_empty() => 10_000,
            0 => 25_000,
            1..4 => 800,
            _ => 4000,
        };
        let duration = Duration::from_millis(self.rng.random_range(0..max_duration_ms));
        Phase { faults: faults.to_vec(), duration }
    }
}
