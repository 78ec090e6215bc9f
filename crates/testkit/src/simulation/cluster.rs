//! The machines of a scenario, and the client that keeps them under load.

use super::checker::{Checker, RECIPIENT};
use super::machine::{Backup, Machine};
use super::{Report, Scenario, Violation, planted_bugs::SimulationHooks};
use super::{night::Night, shards::list_lost_results};
use gerdt_consensus::simulation::{SimulatedIdentity, Simulation, create_genesis};
use gerdt_store::Snapshot;
use gerdt_types::limits::MAX_TRANSACTION_LIFETIME_BLOCKS;
use gerdt_types::tables::Claims;
use gerdt_types::{Action, Amount, ChainId, Expiry, Hash, SecretKey, TableRead, Transaction};
use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

/// How often the client queries every machine.
const QUERY_INTERVAL: Duration = Duration::from_millis(20);
const QUERIES_PER_SUBMISSION: u32 = 15;
const MAX_PENDING_TRANSFER_COUNT: usize = 8;
/// The time that a connected quorum gets to make progress.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Cluster {
    pub simulation: Simulation,
    /// One per validator, followed by the second machine of each pair of twins.
    pub machines: Vec<Machine>,
    /// The validators that may lose data. They follow the twins and end at f.
    pub amnesic_indices: Range<usize>,
    /// The quorum of validators that neither equivocate nor lose synced data.
    pub correct_indices: Range<usize>,
    checker: Checker,
    night: Option<Night>,
    chain_id: ChainId,
    client_key: SecretKey,
    pending_transfers: BTreeMap<Hash, Transaction>,
    query_count: u32,
}

impl Cluster {
    pub fn start(simulation: Simulation, scenario: &Scenario) -> Self {
        let &Scenario { validator_count, twin_count, planted_bug, .. } = scenario;
        let client_key = SecretKey::from_seed([1; 32]);
        let mut genesis = create_genesis(validator_count, scenario.epoch_length_blocks);
        genesis.balances.insert(client_key.get_public_key(), Amount::from_units(1_000_000));
        genesis.protocol_version = scenario.genesis_version;
        if scenario.genesis_version < 4 {
            genesis.parameters.watch_cores = 0;
        }
        let night = (scenario.job_count > 0)
            .then(|| Night::new(&mut genesis, scenario).expect("the job is valid"));
        let genesis = Arc::new(genesis);
        let hooks = Vec::from_iter(
            (0..validator_count).map(|_| Arc::new(SimulationHooks::new(planted_bug))),
        );
        let machines = (0..validator_count).chain(0..twin_count).map(|index| {
            let config = SimulatedIdentity(index).create_config(genesis.clone());
            let mut machine =
                Machine::new(simulation.create_host(), config, hooks[usize::from(index)].clone());
            machine.stores_results = night.is_some();
            machine
        });
        let faulty_count = genesis.validators.get_max_faulty_count().max(twin_count.into());
        let mut cluster = Self {
            machines: machines.collect(),
            simulation,
            amnesic_indices: twin_count.into()..faulty_count,
            correct_indices: faulty_count..validator_count.into(),
            checker: Checker::new(&genesis),
            night,
            chain_id: genesis.compute_chain_id(),
            client_key,
            pending_transfers: BTreeMap::new(),
            query_count: 0,
        };
        cluster.repair_machines(0..cluster.machines.len());
        cluster
    }

    pub fn sample_index(&self, range: Range<usize>) -> usize {
        self.simulation.sample_range(range.start as u64..range.end as u64) as usize
    }

    /// Reconnects the machines at `indices`, follows the advice for disk faults, and starts them.
    pub fn repair_machines(&mut self, indices: Range<usize>) {
        // A quorum omits at most f correct validators, so it knows the height that f + 1 served.
        let correct_machines = &self.machines[self.correct_indices.clone()];
        let mut heights =
            Vec::from_iter(correct_machines.iter().map(|machine| machine.served_height));
        heights.sort();
        let required_height = heights.into_iter().nth_back(self.correct_indices.start).unwrap_or(0);
        for machine in &mut self.machines[indices] {
            machine.host.set_partition_mask(u32::MAX);
            if machine.is_disk_damaged && machine.host.get_exit_message().is_some() {
                machine.is_disk_damaged = false;
                machine.restore_backup(Backup::default());
            }
            if machine.is_disk_full || !machine.host.is_running() {
                machine.required_height = required_height;
                machine.start_process();
            }
        }
    }

    /// Runs the client until `condition` holds, and returns whether that was within `timeout`.
    pub async fn run_until(
        &mut self,
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> bool {
        let deadline = self.simulation.get_elapsed_time() + timeout;
        while self.simulation.get_elapsed_time() < deadline {
            self.run_client_step();
            if self.simulation.wait_until(QUERY_INTERVAL, || condition(self)).await {
                return true;
            }
        }
        false
    }

    /// Returns at the instant at which the client has verified a new receipt.
    pub async fn wait_for_receipt(&mut self) {
        let receipt_count = self.checker.receipts.len();
        self.require_progress(|cluster| cluster.checker.receipts.len() > receipt_count).await;
    }

    /// Stops the faulty validators, and requires the others to settle every pending transfer.
    pub async fn settle_with_quorum(&mut self) {
        self.run_client_step();
        for (index, machine) in self.machines.iter_mut().enumerate() {
            if !self.correct_indices.contains(&index) {
                machine.host.kill_process();
            }
        }
        self.repair_machines(self.correct_indices.clone());
        let ids = Vec::from_iter(self.pending_transfers.keys().copied());
        self.require_progress(|cluster| {
            ids.iter().all(|id| cluster.checker.receipts.contains_key(id))
        })
        .await;
        self.wait_for_receipt().await;
    }

    /// Requires every job to be paid and stored, and then every correct validator to repair its
    /// shards, so that any f+1 of them restore every result.
    pub async fn complete_night(&mut self) {
        let is_complete = |cluster: &Self| {
            let Some(night) = &cluster.night else { return anyhow::Ok(true) };
            let Some(state) = cluster.get_latest_state() else { return Ok(false) };
            let mut is_complete = night.is_complete(&state)?;
            let machines = &cluster.machines[cluster.correct_indices.clone()];
            for subset in machines.windows(cluster.correct_indices.start + 1) {
                is_complete = is_complete && list_lost_results(subset, &state)?.is_empty();
            }
            Ok(is_complete)
        };
        if self.night.is_some() {
            self.require_progress(|cluster| is_complete(cluster).expect("the disks are readable"))
                .await;
        }
    }

    /// Requires each correct validator to answer from a state that must hold every known receipt.
    ///
    /// It runs after a violation too: a chain that lost blocks first shows as a stale reply, and
    /// the absence of a receipt is provable only once the chain is back at the receipt's height.
    pub async fn read_back_receipts(&mut self) {
        let receipt_heights = self.checker.receipts.values().map(|receipt| receipt.height);
        let Some(receipt_height) = receipt_heights.max() else { return };
        self.machines.iter_mut().for_each(|machine| machine.served_height = 0);
        let is_read_back = |cluster: &Self| {
            let machines = &cluster.machines[cluster.correct_indices.clone()];
            machines.iter().all(|machine| machine.served_height >= receipt_height)
        };
        if !self.run_until(PROGRESS_TIMEOUT, is_read_back).await {
            let description = format!("a correct validator did not serve height {receipt_height}");
            self.checker.record_violation(Violation::NoProgress, description);
        }
    }

    /// Waits for `condition`, unless the run has already failed.
    pub async fn require_progress(&mut self, condition: impl Fn(&Self) -> bool) {
        let is_finished = |cluster: &Self| cluster.checker.has_violation() || condition(cluster);
        if self.run_until(PROGRESS_TIMEOUT, is_finished).await {
            return;
        }
        let nodes = self.machines.iter().map(Machine::get_node);
        let statuses = Vec::from_iter(nodes.map(|node| Some(node?.get_consensus().get_status())));
        self.checker.record_violation(Violation::NoProgress, format!("{statuses:?}"));
    }

    pub fn into_report(mut self) -> Report {
        for index in self.amnesic_indices.start..self.correct_indices.end {
            self.checker.check_votes(index, &self.machines[index]);
        }
        let twins = &self.machines[self.correct_indices.end..];
        let conflicts = twins.iter().filter_map(|machine| machine.hooks.votes.find_conflict());
        let claims =
            self.get_latest_state().map(|state| state.scan_rows::<Claims>(&(), usize::MAX));
        let claims = claims.transpose().expect("a disk in memory is readable").unwrap_or_default();
        Report {
            equivocating_twin_count: conflicts.count(),
            eliminations: claims.into_iter().filter_map(|(_, claim)| claim.eliminated_by).collect(),
            ..self.checker.into_report()
        }
    }

    fn run_client_step(&mut self) {
        for (index, machine) in self.machines.iter_mut().enumerate() {
            self.checker.check_machine(index, machine);
        }
        self.query_count += 1;
        if self.query_count.is_multiple_of(QUERIES_PER_SUBMISSION) {
            self.submit_transfers();
            self.run_night_step().expect("a disk in memory is readable");
        }
    }

    /// Returns the highest executed state of a running validator.
    fn get_latest_state(&self) -> Option<Snapshot> {
        let nodes = self.machines.iter().filter_map(Machine::get_node);
        nodes.map(|node| node.get_executed_state()).max_by_key(Snapshot::get_height)
    }

    fn run_night_step(&mut self) -> anyhow::Result<()> {
        let Some((night, state)) = self.night.as_ref().zip(self.get_latest_state()) else {
            return Ok(());
        };
        self.checker.ignored_ids.extend(night.run_step(&state, &self.machines)?);
        for (violation, job) in night.list_violations(&state)? {
            self.checker.record_violation(violation, format!("job {job}"));
        }
        self.machines.iter().for_each(|machine| machine.repair_shards(&self.machines));
        let numbers = list_lost_results(&self.machines[self.correct_indices.clone()], &state)?;
        if !numbers.is_empty() {
            self.checker.record_violation(Violation::LostResult, format!("encodings {numbers:?}"));
        }
        Ok(())
    }

    /// Sends a new transfer, and again each one that has no receipt, to every validator.
    fn submit_transfers(&mut self) {
        self.pending_transfers.retain(|id, _| !self.checker.receipts.contains_key(id));
        if self.pending_transfers.len() < MAX_PENDING_TRANSFER_COUNT {
            let expiry = Expiry { height: MAX_TRANSACTION_LIFETIME_BLOCKS, salt: self.query_count };
            let action = Action::Transfer { recipient: RECIPIENT, amount: Amount(1) };
            let transfer =
                Transaction::sign(&self.chain_id, &self.client_key, None, Some(expiry), action);
            self.pending_transfers.insert(transfer.body.compute_id(&self.chain_id), transfer);
        }
        for node in self.machines.iter().filter_map(Machine::get_node) {
            let _ = node.submit_transactions(self.pending_transfers.values().cloned().collect());
        }
    }
}
