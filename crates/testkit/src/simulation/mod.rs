//! The shipped validator in a seeded simulation with faulty disks, partitions and twins.
//!
//! Everything except the HTTP server runs: handshakes, consensus, mempool, ledger and store. A
//! client submits transfers throughout, workers may run a `night` with its `shards` and
//! `disputes`, and the `checker` tests every vote, state root and reply.
//! At the end only a quorum is repaired, and it must settle every transfer.
//!
//! The first f validators may be faulty. Some are *twins*, two machines with one key, which
//! equivocate with no adversarial code. The rest of the f suffer amnesia and damaged disks.

mod checker;
mod cluster;
mod disputes;
mod faults;
mod machine;
mod night;
mod planted_bugs;
mod shards;
#[cfg(test)]
mod tests;
mod upgrade;

pub use checker::Violation;
pub use faults::Fault;
pub use planted_bugs::PlantedBug;

use gerdt_consensus::simulation::run_simulation;
use gerdt_types::{Evidence, Hash, Height};
use std::{collections::BTreeMap, time::Duration};

/// Everything that determines a run.
#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub validator_count: u8,
    /// Short epochs make faults coincide with epoch changes.
    pub epoch_length_blocks: u64,
    /// More than f breaks the protocol's assumption, and is a planted bug.
    pub twin_count: u8,
    /// Each injected fault is drawn from these.
    pub faults: &'static [Fault],
    pub fault_count: usize,
    /// The jobs that workers settle and store meanwhile. With 0 there is no result storage.
    pub job_count: usize,
    /// Whether the executor lies on three of four jobs.
    pub has_disputes: bool,
    /// The protocol version of the genesis. If it is an earlier one, each step of the migration gets a fault.
    pub genesis_version: u32,
    pub planted_bug: Option<PlantedBug>,
}

/// The outcome of a [`Scenario`].
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The first instance of each kind of violation.
    pub violations: BTreeMap<Violation, String>,
    /// Each fault with its virtual time.
    pub injected_faults: Vec<(Duration, Fault)>,
    /// Pairs of twins that signed conflicting votes.
    pub equivocating_twin_count: usize,
    pub receipt_count: usize,
    /// What eliminated each claim that has lost.
    pub eliminations: Vec<Evidence>,
    pub state_roots: BTreeMap<Height, Hash>,
}

/// Runs `scenario` in virtual time.
pub fn run_scenario(scenario: &Scenario) -> Report {
    run_simulation(scenario.seed, async |simulation| {
        let mut cluster = cluster::Cluster::start(simulation, scenario);
        let mut injected_faults = upgrade::disturb_migration(&mut cluster, scenario).await;
        cluster.wait_for_receipt().await;
        for _ in 0..scenario.fault_count {
            let fault = scenario.faults[cluster.sample_index(0..scenario.faults.len())];
            injected_faults.push((cluster.simulation.get_elapsed_time(), fault));
            faults::inject_fault(&mut cluster, fault).await;
        }
        cluster.settle_with_quorum().await;
        cluster.complete_night().await;
        cluster.read_back_receipts().await;
        Report { injected_faults, ..cluster.into_report() }
    })
}
