//! The faults of a chaos run, which its seed and the shape of the network determine.

use super::proxy::{Endpoint, Links};
use rand::{
    RngExt,
    seq::{IteratorRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeSet, ops::Range, time::Duration};

const MAX_OVERLAPPING_FAULT_COUNT: usize = 3;
/// One round in this many, starting with the first, is [`Schedule::create_combined_round`].
const COMBINED_ROUND_PERIOD: usize = 8;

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

impl FaultKind {
    /// Returns whether its nodes are impaired while it is in force, rather than after its end.
    pub(super) fn is_outage(self) -> bool {
        self != Self::Rollback
    }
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
    AllWatchers,
    AllNodes,
}

/// A fault with its minimum duration in seconds.
type Template = (FaultKind, Target, u64);

/// These outlast the retained blocks, so a validator that has a state must sync a newer one. The
/// first pass over the templates omits them, because one would fill a short run.
const LONG_TEMPLATES: [Template; 2] =
    [(FaultKind::Partition, Target::Minority, 55), (FaultKind::Rollback, Target::FaultBudget, 55)];

/// Drawn without replacement, so that a run of three minutes has about each once.
const TEMPLATES: [Template; 16] = [
    // This outlasts a window, so lies stand unchallenged at its end.
    (FaultKind::Kill, Target::AllWatchers, 10),
    (FaultKind::Kill, Target::Minority, 0),
    (FaultKind::Kill, Target::BlockingSet, 0),
    (FaultKind::Kill, Target::AllValidators, 0),
    (FaultKind::Kill, Target::Workers, 0),
    (FaultKind::Kill, Target::AllNodes, 0),
    (FaultKind::Pause, Target::Minority, 0),
    (FaultKind::Pause, Target::BlockingSet, 0),
    (FaultKind::Pause, Target::Workers, 0),
    (FaultKind::Partition, Target::Minority, 0),
    (FaultKind::Partition, Target::BlockingSet, 0),
    (FaultKind::OneWayPartition, Target::Minority, 0),
    (FaultKind::LostReplies, Target::BlockingSet, 0),
    (FaultKind::Wipe, Target::FaultBudget, 0),
    (FaultKind::Wipe, Target::Workers, 0),
    (FaultKind::Rollback, Target::FaultBudget, 0),
];

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Fault {
    pub kind: FaultKind,
    /// Indexes into the manifest, which lists the validators first.
    pub nodes: BTreeSet<usize>,
}

/// A state of the load for which a phase waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    /// An approved validator set change awaits the end of the epoch.
    PendingChange,
    NoPendingChange,
    Dispute,
    Storm,
}

/// The faults that are in force for `duration`, and then until `trigger`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Phase {
    pub faults: Vec<Fault>,
    pub duration: Duration,
    pub trigger: Option<Trigger>,
}

/// The node counts of a network. The first validators are the Byzantine ones. The last one is
/// the *spare*, which leaves and joins the validator set without changing f.
#[derive(Clone, Copy)]
pub struct Topology {
    pub byzantine_count: usize,
    pub max_faulty_count: usize,
    pub validator_count: usize,
    /// The last nodes.
    pub watcher_count: usize,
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

    /// Returns whether a quorum of the set with or without the spare validator is running on the
    /// same side of every partition. A quorum with the spare contains one without it.
    pub fn allows_quorum(&self, topology: Topology) -> bool {
        let stopped = self.select_nodes(&[FaultKind::Kill, FaultKind::Wipe, FaultKind::Pause]);
        let partitions = self.faults.iter().filter(|fault| fault.kind == FaultKind::Partition);
        let permanent_count = topology.get_spare_index();
        let mut sides: Vec<Vec<_>> = (0..permanent_count)
            .filter(|index| !stopped.contains(index))
            .map(|index| partitions.clone().map(|fault| fault.nodes.contains(&index)).collect())
            .collect();
        sides.sort();
        let quorum_count = permanent_count - topology.max_faulty_count;
        sides.chunk_by(PartialEq::eq).any(|group| group.len() >= quorum_count)
    }
}

impl Topology {
    pub fn get_spare_index(self) -> usize {
        self.validator_count - 1
    }
}

/// An endless sequence of rounds.
pub struct Schedule {
    topology: Topology,
    rng: ChaCha8Rng,
    templates: Vec<Template>,
    round_count: usize,
}

impl Schedule {
    pub fn new(topology: Topology, rng: ChaCha8Rng) -> Self {
        Self { topology, rng, templates: TEMPLATES.into(), round_count: 0 }
    }

    /// Returns phases that start some faults one by one, and then end them in a random order.
    pub fn generate_round(&mut self) -> Vec<Phase> {
        let Topology {
            byzantine_count,
            max_faulty_count,
            validator_count,
            watcher_count,
            node_count,
        } = self.topology;
        let spare_index = self.topology.get_spare_index();
        let budget_nodes =
            self.choose_nodes(byzantine_count..spare_index, 1, max_faulty_count - byzantine_count);
        self.round_count += 1;
        if self.round_count % COMBINED_ROUND_PERIOD == 1 {
            return self.create_combined_round(budget_nodes);
        }
        let (mut faults, mut phases) = (Vec::new(), Vec::new());
        let fault_count = self.rng.random_range(1..=MAX_OVERLAPPING_FAULT_COUNT);
        while faults.len() < fault_count {
            let (kind, target, min_duration_s) = self.draw_template();
            let nodes = match target {
                Target::Minority => self.choose_nodes(0..validator_count, 1, max_faulty_count),
                Target::BlockingSet => {
                    self.choose_nodes(0..spare_index, max_faulty_count + 1, spare_index - 1)
                }
                Target::AllValidators => (0..validator_count).collect(),
                Target::FaultBudget => budget_nodes.clone(),
                Target::Workers => {
                    self.choose_nodes(validator_count..node_count, 1, node_count - validator_count)
                }
                Target::AllWatchers => (node_count - watcher_count..node_count).collect(),
                Target::AllNodes => (0..node_count).collect(),
            };
            if !nodes.is_empty() {
                faults.push(Fault { kind, nodes });
                phases.push(self.create_phase(&faults, min_duration_s));
            }
        }
        faults.shuffle(&mut self.rng);
        while faults.pop().is_some() {
            phases.push(self.create_phase(&faults, 0));
        }
        phases
    }

    /// Returns the combinations that chance seldom gives: a wipe across a validator set change, a
    /// rejoin during a storm, a kill of all validators mid-dispute, and a partition after it.
    fn create_combined_round(&mut self, budget_nodes: BTreeSet<usize>) -> Vec<Phase> {
        let Topology { validator_count, max_faulty_count, .. } = self.topology;
        let minority = self.choose_nodes(0..self.topology.get_spare_index(), 1, max_faulty_count);
        let outage = match budget_nodes.is_empty() {
            true => Fault { kind: FaultKind::Kill, nodes: minority.clone() },
            false => Fault { kind: FaultKind::Wipe, nodes: budget_nodes },
        };
        let kill = Fault { kind: FaultKind::Kill, nodes: (0..validator_count).collect() };
        let phases = [
            (None, 0, Some(Trigger::PendingChange)),
            (Some(outage.clone()), 0, Some(Trigger::NoPendingChange)),
            (Some(outage), 2000, Some(Trigger::Storm)),
            (None, self.rng.random_range(500..6000), Some(Trigger::Dispute)),
            (Some(kill), 0, None),
            (Some(Fault { kind: FaultKind::Partition, nodes: minority }), 10_000, None),
            (None, 0, None),
        ];
        let phases = phases.map(|(fault, duration_ms, trigger)| Phase {
            faults: Vec::from_iter(fault),
            duration: Duration::from_millis(duration_ms),
            trigger,
        });
        phases.into()
    }

    fn draw_template(&mut self) -> Template {
        if self.templates.is_empty() {
            self.templates = [&TEMPLATES[..], &LONG_TEMPLATES].concat();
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
    fn create_phase(&mut self, faults: &[Fault], min_duration_s: u64) -> Phase {
        let max_duration_ms = match self.rng.random_range(0..12) {
            _ if faults.is_empty() => 10_000,
            0 => 25_000,
            1..4 => 800,
            _ => 4000,
        };
        let duration = Duration::from_millis(self.rng.random_range(0..max_duration_ms));
        let duration = duration + Duration::from_secs(min_duration_s);
        Phase { faults: faults.to_vec(), duration, trigger: None }
    }
}
