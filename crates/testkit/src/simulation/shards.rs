//! The result storage of simulated validators. Calls replace its HTTP requests, so a partition
//! does not affect them.

use super::machine::Machine;
use anyhow::Result;
use gerdt_client::decode_result;
use gerdt_consensus::Runtime;
use gerdt_store::{MemoryDisk, Snapshot};
use gerdt_types::storage::{EncodingNumber, ResultEncoding, Shard};
use gerdt_types::{TableRead, tables::Encodings};
use gerdt_validator::{CheckPlanner, HolderPosition, Node, RepairPlanner, ShardStore};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// The result storage of one process.
pub(super) struct ShardService {
    shards: Arc<ShardStore>,
    planner: Mutex<Option<RepairPlanner>>,
    checks: Mutex<CheckPlanner>,
}

impl ShardService {
    pub fn start(context: &impl Runtime, node: Node, disk: MemoryDisk) -> Result<Self> {
        let shards = Arc::new(ShardStore::open(Arc::new(disk))?);
        let service =
            Self { shards: shards.clone(), planner: Mutex::default(), checks: Mutex::default() };
        let block_interval = Duration::from_millis(node.get_genesis().parameters.block_interval_ms);
        context.child("acknowledgement").spawn(move |context| async move {
            loop {
                context.sleep(block_interval).await;
                shards.acknowledge_shards(&node).unwrap_or_else(|error| node.report_fault(error));
            }
        });
        Ok(service)
    }
}

/// Decodes the result of `encoding` from the shards in `stores`, if they suffice.
fn collect_result<'a>(
    stores: impl Iterator<Item = &'a ShardStore>,
    (number, encoding): (EncodingNumber, &ResultEncoding),
) -> Result<Option<Vec<u8>>> {
    let mut shards = BTreeMap::new();
    for store in stores {
        let own_shards = store.read_verified_shards((number, encoding))?.into_iter();
        shards.extend(own_shards.map(|shard| (usize::from(shard.index), shard.bytes)));
    }
    Ok(decode_result(encoding, shards))
}

impl Machine {
    /// Runs `handler` if the validator runs and is a holder. An error stops the validator.
    fn call_service(
        &self,
        handler: impl FnOnce(&ShardService, HolderPosition, &Snapshot) -> Result<()>,
    ) {
        let Some((node, service)) = self.get_node().zip(self.get_shard_service()) else { return };
        let state = node.get_executed_state();
        let call = || match HolderPosition::load(node, &state)? {
            Some(position) => handler(service, position, &state),
            None => Ok(()),
        };
        call().unwrap_or_else(|error| node.report_fault(error));
    }

    pub fn upload_shard(&self, number: EncodingNumber, shard: &Shard) {
        self.call_service(|service, position, state| {
            if let Some(encoding) = state.get_row::<Encodings>(&number)? {
                service.shards.accept_shard(position, (number, &encoding), shard)?;
            }
            Ok(())
        });
    }

    /// Runs one pass of the repair and of the checks, with the shards of the running `peers`.
    pub fn repair_shards(&self, peers: &[Machine]) {
        let Some(node) = self.get_node().filter(|node| node.get_consensus().is_caught_up()) else {
            return;
        };
        self.call_service(|service, position, state| {
            let mut planner = service.planner.lock();
            let planner = planner.get_or_insert_with(|| RepairPlanner::new(position));
            let mut checks = service.checks.lock();
            let mut numbers = planner.plan_pass(&service.shards, state)?.due_numbers;
            numbers.extend(checks.plan_pass(node, position, state)?);
            service.shards.withdraw_lost_shards(node, position, state)?;
            for number in numbers {
                let Some(encoding) = state.get_row::<Encodings>(&number)? else { continue };
                let stores = peers.iter().filter_map(Machine::get_shard_service);
                let stores = stores.map(|peer| &*peer.shards);
                if let Some(result) = collect_result(stores, (number, &encoding))? {
                    let is_valid =
                        service.shards.accept_result(position, (number, &encoding), &result)?;
                    checks.record_verdict(number, is_valid);
                }
            }
            Ok(())
        });
    }
}

/// Returns the encodings that are dispersed in `state`, and that the disks of `machines` could not
/// restore after a power loss now.
pub(super) fn list_lost_results(
    machines: &[Machine],
    state: &Snapshot,
) -> Result<Vec<EncodingNumber>> {
    let disks = machines.iter().map(|machine| machine.copy_durable_shards(state.get_height()));
    let stores: Vec<_> =
        disks.map(|disk| ShardStore::open(Arc::new(disk))).collect::<Result<_, _>>()?;
    let mut numbers = Vec::new();
    for (number, encoding) in state.scan_rows::<Encodings>(&(), usize::MAX)? {
        if encoding.dispersed_height.is_some()
            && collect_result(stores.iter(), (number, &encoding))?.is_none()
        {
            numbers.push(number);
        }
    }
    Ok(numbers)
}
