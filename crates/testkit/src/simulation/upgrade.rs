//! Faults during the migration of a chain whose genesis has an earlier protocol version.

use super::cluster::Cluster;
use super::machine::{Backup, Machine};
use super::{Fault, Scenario};
use gerdt_types::ChainPhase;
use std::time::Duration;

/// Returns a number that rises with each step, or `None` if the machine is down or its chain is live.
fn find_stage(machine: &Machine) -> Option<u8> {
    let node = machine.get_node()?;
    let phase = node.get_genesis().load_phase(&node.get_executed_state());
    match phase.expect("a disk in memory is readable") {
        ChainPhase::Frozen(_) => Some(0),
        ChainPhase::Migrating(progress) => Some(progress.step_number + 1),
        ChainPhase::Live => None,
    }
}

/// Injects one of the scenario's faults as soon as the last validator has executed each step. An
/// isolated validator stays so until the next other fault.
pub(super) async fn disturb_migration(
    cluster: &mut Cluster,
    scenario: &Scenario,
) -> Vec<(Duration, Fault)> {
    let (mut injected_faults, machine_count) = (Vec::new(), cluster.machines.len());
    if scenario.genesis_version >= gerdt_types::LIVE_ROW_VERSION {
        return injected_faults;
    }
    let is_ready = |cluster: &Cluster| cluster.machines[machine_count - 1].get_node().is_some();
    let get_stage = |cluster: &Cluster| find_stage(&cluster.machines[machine_count - 1]);
    let mut stage = 0;
    loop {
        let has_advanced = |cluster: &Cluster| get_stage(cluster).is_none_or(|next| next > stage);
        cluster.require_progress(|cluster| is_ready(cluster) && has_advanced(cluster)).await;
        let Some(next_stage) = get_stage(cluster).filter(|&next| next > stage) else { break };
        stage = next_stage;
        let fault = scenario.faults[cluster.sample_index(0..scenario.faults.len())];
        injected_faults.push((cluster.simulation.get_elapsed_time(), fault));
        let (index, seed) =
            (cluster.sample_index(0..machine_count), cluster.simulation.sample_range(0..u64::MAX));
        match fault {
            Fault::Crash => cluster.machines[index].host.kill_process(),
            Fault::PowerLoss => cluster.machines[index].cut_power(seed),
            Fault::TotalPowerLoss => {
                cluster.machines.iter_mut().for_each(|machine| machine.cut_power(seed))
            }
            Fault::EmptyDisk => cluster.machines[0].restore_backup(Backup::default()),
            Fault::LongIsolation => {
                cluster.machines[0].host.set_partition_mask(0);
                continue;
            }
            _ => panic!("{fault:?} is not a fault of the migration"),
        }
        cluster.repair_machines(0..machine_count);
    }
    cluster.repair_machines(0..machine_count);
    injected_faults
}
