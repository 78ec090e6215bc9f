//! The faults that a scenario injects.

use super::{cluster::Cluster, machine::Backup};
use std::time::Duration;

const MAX_FAULT_DURATION_MS: u64 = 4000;
const REJOIN_TIMEOUT: Duration = Duration::from_secs(15);
/// Enough for connections to move and for each validator to lead a view.
const MIN_PARTITION_DURATION: Duration = Duration::from_secs(4);
/// Enough for a twin that was cut off to reconnect, catch up and finalize blocks on its own side.
const MIN_TWIN_PARTITION_DURATION: Duration = Duration::from_secs(12);
const LONG_ISOLATION_DURATION: Duration = Duration::from_secs(35);
const CLOCK_OFFSETS_MS: [i64; 5] = [-3_600_000, -50_000, 0, 50_000, 3_600_000];

/// A kind of fault. Those that lose synced data need a faulty validator that is not a twin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Kills one process.
    Crash,
    /// One machine loses power, which tears its unsynced writes.
    PowerLoss,
    /// All machines lose power just after the client has verified a receipt.
    TotalPowerLoss,
    /// Splits the network in two, with twins on opposite sides. Some machines reach both sides.
    Partition,
    /// Cuts one machine off for so long that it returns through a state sync.
    LongIsolation,
    /// One machine runs out of space for its votes and blocks, or for its state.
    FullDisk,
    /// Flips bits in one of a machine's consensus files.
    DamagedDisk,
    /// Just after a vote, a machine restarts on an earlier copy of its data directory.
    OldDisk,
    /// Just after a vote, a machine restarts on an empty data directory.
    EmptyDisk,
    /// Steps the wall clock of one machine or of all. No repair corrects it.
    ClockStep,
}

/// Injects `fault`, runs for a random time, and usually repairs all faults.
pub(super) async fn inject_fault(cluster: &mut Cluster, fault: Fault) {
    let machine_count = cluster.machines.len();
    let index = match fault {
        Fault::DamagedDisk | Fault::OldDisk | Fault::EmptyDisk => cluster.amnesic_indices.clone(),
        _ => 0..machine_count,
    };
    let index = cluster.sample_index(index);
    let seed = cluster.simulation.sample_range(0..u64::MAX);

    match fault {
        Fault::Crash => cluster.machines[index].host.kill_process(),
        Fault::PowerLoss => cluster.machines[index].cut_power(seed),
        Fault::TotalPowerLoss => {
            cluster.repair_machines(0..machine_count);
            cluster.wait_for_receipt().await;
            cluster.machines.iter_mut().for_each(|machine| machine.cut_power(seed));
        }
        Fault::Partition => partition_network(cluster).await,
        Fault::LongIsolation => {
            cluster.repair_machines(0..machine_count);
            cluster.machines[index].host.set_partition_mask(0);
            cluster.run_until(LONG_ISOLATION_DURATION, |_| false).await;
        }
        Fault::FullDisk => {
            let machine = &mut cluster.machines[index];
            machine.is_disk_full = true;
            match seed % 8 {
                write_count @ 0..4 => machine.fill_store_disk(write_count),
                _ => machine.host.fill_disk(),
            }
        }
        Fault::ClockStep => {
            let offset_ms = CLOCK_OFFSETS_MS[cluster.sample_index(0..CLOCK_OFFSETS_MS.len())];
            let indices = if seed.is_multiple_of(2) { index..index + 1 } else { 0..machine_count };
            for machine in &cluster.machines[indices] {
                machine.host.set_clock_offset_ms(offset_ms);
            }
        }
        Fault::DamagedDisk => damage_file(cluster, index),
        Fault::OldDisk => roll_back(cluster, index, cluster.machines[index].create_backup()).await,
        Fault::EmptyDisk => roll_back(cluster, index, Backup::default()).await,
    }
    run_for_random_time(cluster).await;
    if cluster.sample_index(0..4) > 0 {
        cluster.repair_machines(0..machine_count);
        run_for_random_time(cluster).await;
    }
}

async fn run_for_random_time(cluster: &mut Cluster) {
    let duration_ms = cluster.simulation.sample_range(0..MAX_FAULT_DURATION_MS);
    cluster.run_until(Duration::from_millis(duration_ms), |_| false).await;
}

async fn partition_network(cluster: &mut Cluster) {
    let validator_count = cluster.correct_indices.end;
    // A peer keeps one connection per key, so a second twin gets a quorum only without the first.
    for (first_index, second_index) in (validator_count..cluster.machines.len()).enumerate() {
        cluster.machines[first_index].host.set_partition_mask(0);
        cluster.repair_machines(second_index..second_index + 1);
    }
    cluster
        .run_until(REJOIN_TIMEOUT, |cluster| {
            let heights = cluster.machines.iter().map(|machine| machine.served_height);
            heights
                .clone()
                .skip(validator_count)
                .all(|height| Some(height) == heights.clone().max())
        })
        .await;

    let (validators, twins) = cluster.machines.split_at(validator_count);
    // With this bit the other validators stay connected, and each sees one twin. Both twins then
    // follow the chain and propose different blocks in the same view.
    let shared_bit = if !twins.is_empty() && cluster.sample_index(0..2) == 0 { 4 } else { 0 };
    for (index, machine) in validators.iter().enumerate() {
        // A fork needs a validator without a twin on each side.
        let side_mask = match index.checked_sub(twins.len()) {
            Some(side @ 0..2) if !twins.is_empty() => 1 << side,
            _ => [1, 1, 2, 2, 3][cluster.sample_index(0..5)],
        };
        let mask = side_mask | shared_bit;
        machine.host.set_partition_mask(if index < twins.len() { 1 } else { mask });
    }
    twins.iter().for_each(|machine| machine.host.set_partition_mask(2));
    let duration =
        if twins.is_empty() { MIN_PARTITION_DURATION } else { MIN_TWIN_PARTITION_DURATION };
    cluster.run_until(duration, |_| false).await;
}

fn damage_file(cluster: &mut Cluster, index: usize) {
    let mut backup = cluster.machines[index].create_backup();
    let files = backup.consensus.0.values_mut().filter(|contents| !contents.is_empty());
    if let Some(contents) = files.min_by_key(|_| cluster.sample_index(0..usize::MAX)) {
        // Most of a short file is padding, so one of the flips is near its start.
        for range in [0..contents.len().min(64), 0..contents.len()] {
            contents[cluster.sample_index(range)] ^= 1 << cluster.sample_index(0..8);
        }
    }
    cluster.machines[index].restore_backup(backup);
    cluster.machines[index].is_disk_damaged = true;
}

/// Restores `backup` just after a vote that only f validators receive. Those are then cut off, so
/// the others stay in that view until the restarted machine votes again.
async fn roll_back(cluster: &mut Cluster, index: usize, backup: Backup) {
    let is_backup_damaged = cluster.machines[index].is_disk_damaged;
    cluster.repair_machines(0..cluster.machines.len());
    let count_votes = |cluster: &Cluster| cluster.machines[index].hooks.votes.get_votes().len();
    let vote_count = count_votes(cluster) + cluster.sample_index(1..16);
    cluster
        .require_progress(|cluster| {
            count_votes(cluster) >= vote_count || !cluster.machines[index].host.is_running()
        })
        .await;

    let faulty_count = cluster.correct_indices.start;
    let recipient_indices = faulty_count..2 * faulty_count;
    let set_masks = |cluster: &Cluster, get_mask: &dyn Fn(usize) -> u32| {
        for (index, machine) in cluster.machines.iter().enumerate() {
            let is_recipient = recipient_indices.contains(&index);
            machine.host.set_partition_mask(if is_recipient { 1 } else { get_mask(index) });
        }
    };
    set_masks(cluster, &|other_index| u32::from(other_index == index));
    cluster.machines[index].restore_backup(backup);
    cluster.machines[index].is_disk_damaged = is_backup_damaged;
    cluster.simulation.sleep(Duration::from_millis(100)).await;
    cluster.repair_machines(index..index + 1);
    set_masks(cluster, &|_| 2);
}
