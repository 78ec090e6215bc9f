//! The replay service: it executes disputed segments and jobs, and attests what it saw (D5-D7).
//!
//! The service mirrors the `Replays` table. Each row that this validator has not attested gets
//! one task, which is cancelled when the row disappears. Nothing is stored, so a restart resumes
//! from the table. See `docs/design/replays.md`.

mod assignment;
mod inbox;
mod queue;
mod request;
mod routes;
mod runner;
mod slots;
mod state_storage;
mod subprocess;
mod task;

pub use runner::{InlineRunner, ReplayOutput, ReplayRequest, ReplayRunner};
pub use subprocess::{SubprocessRunner, serve_replay_requests};

use crate::{CertifiedState, Node, RunningNode};
use assignment::ReplayAssignment;
use gerdt_client::Client;
use gerdt_consensus::runtime::{Runtime, run_blocking};
use gerdt_types::tables::{ActiveValidators, Replays, Table};
use gerdt_types::{StateRead, StorageError};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::{num::NonZeroUsize, path::PathBuf, sync::Arc};
use tokio::sync::Semaphore;

/// Memory for start states that are being received or wait for a core.
const INBOX_CAPACITY_BYTES: u32 = 128 << 20;
/// Memory for verified start states that are kept for other committee members.
const RELAY_CAPACITY_BYTES: usize = 64 << 20;
const SCAN_PAGE_ROW_COUNT: usize = 1024;

/// What the replay tasks of one validator share.
struct ReplayService<E> {
    context: E,
    node: Node,
    client: Client,
    runner: Arc<dyn ReplayRunner>,
    slots: slots::Slots,
    inbox: Arc<inbox::Inbox>,
    relay_budget: Semaphore,
    counters: Mutex<BTreeMap<&'static str, u64>>,
}

/// The running tasks by state key, and the height of the state that they mirror.
#[derive(Default)]
struct TaskSet {
    /// Each task with its start height.
    tasks: BTreeMap<Vec<u8>, (u64, task::TaskHandle)>,
    height: Option<u64>,
}

impl RunningNode {
    /// Starts the replay service, which executes up to `slot_count` replays per class on `runner`.
    /// Start states that do not fit in memory go to unnamed files in `file_directory`, and leave
    /// `min_free_bytes` of its disk free.
    pub fn start_replays(
        &mut self,
        context: &impl Runtime,
        runner: Arc<dyn ReplayRunner>,
        slot_count: NonZeroUsize,
        file_directory: PathBuf,
        min_free_bytes: u64,
    ) -> anyhow::Result<()> {
        let (node, inbox) = (
            self.node.clone(),
            inbox::Inbox::new(INBOX_CAPACITY_BYTES, file_directory, min_free_bytes),
        );
        let routes = routes::create_routes(node.clone(), inbox.clone());
        self.service_routes = std::mem::take(&mut self.service_routes).merge(routes);
        let client = node.create_client()?;
        context.child("replays").spawn(move |context| async move {
            let service = Arc::new(ReplayService {
                context,
                node,
                client,
                runner,
                slots: slots::Slots::new(slot_count.get()),
                inbox,
                relay_budget: Semaphore::new(RELAY_CAPACITY_BYTES),
                counters: Mutex::default(),
            });
            service.node.wait_until_live().await;
            service.node.report_fault(service.serve_replays().await);
        });
        Ok(())
    }
}

impl<E: Runtime> ReplayService<E> {
    /// Serves replays until a storage fault.
    async fn serve_replays(self: &Arc<Self>) -> StorageError {
        let (states, mut set) = (self.node.subscribe_certified_state(), TaskSet::default());
        loop {
            // A state is certified while a later block is executed.
            let next_height = self.node.get_executed_state().get_height() + 1;
            let state =
                states.borrow().clone().filter(|state| Some(state.get_height()) > set.height);
            if let Some(state) = state {
                let service = self.clone();
                set = match run_blocking(&self.context, move || service.update_tasks(set, &state))
                    .await
                {
                    Ok(set) => set,
                    Err(error) => return error,
                };
                self.publish_status(set.tasks.len());
            }
            self.node.wait_for_execution(next_height).await;
        }
    }

    fn update_tasks(
        self: &Arc<Self>,
        mut set: TaskSet,
        state: &CertifiedState,
    ) -> Result<TaskSet, StorageError> {
        let genesis = self.node.get_genesis();
        let operator = self.node.get_operator_key().get_public_key();
        for key in list_changed_keys(&set, state)? {
            let Some(value) = state.snapshot.get_bytes(&key)? else {
                set.tasks.remove(&key);
                continue;
            };
            let row = (key, value);
            // A change of the validator set can promote a backup that is still waiting (V4).
            let old_start_height = set.tasks.get(&row.0).map_or(u64::MAX, |task| task.0);
            if old_start_height > state.get_height()
                && let Some(assignment) = ReplayAssignment::derive(
                    genesis,
                    &operator,
                    &state.snapshot,
                    Replays::decode_row(&row)?,
                )?
                && assignment.start_height < old_start_height
            {
                let task = task::spawn_task(self.clone(), assignment);
                set.tasks.insert(row.0, (assignment.start_height, task));
            }
        }
        self.inbox.advance_to(state.get_height());
        set.height = Some(state.get_height());
        Ok(set)
    }

    fn add_to_counter(&self, name: &'static str, amount: u64) {
        *self.counters.lock().entry(name).or_default() += amount;
    }

    fn publish_status(&self, pending_count: usize) {
        let mut counters = self.counters.lock();
        counters.insert("pending_replays", pending_count as u64);
        let pairs = Vec::from_iter(counters.iter().map(|(name, value)| format!("{name}={value}")));
        self.node.update_component_states(|states| {
            states.replay_counters =
                counters.iter().map(|(&name, &value)| (name.into(), value)).collect();
        });
        self.node.set_component_status("replay", pairs.join(" "));
    }
}

/// Returns every key of the table that may differ between `state` and what `set` mirrors.
fn list_changed_keys(
    set: &TaskSet,
    state: &CertifiedState,
) -> Result<BTreeSet<Vec<u8>>, StorageError> {
    let mut range = Replays::get_prefix_range(&());
    // A new validator set changes the committee of every replay (V4).
    let set_range = ActiveValidators::get_prefix_range(&());
    let height = set.height.filter(|&height| {
        state.list_changed_keys(&set_range, height).is_some_and(|mut keys| keys.next().is_none())
    });
    if let Some(keys) = height.and_then(|height| state.list_changed_keys(&range, height)) {
        return Ok(keys.map(<[u8]>::to_vec).collect());
    }
    let mut keys = BTreeSet::from_iter(set.tasks.keys().cloned());
    loop {
        let rows = state.snapshot.scan_bytes(&range, SCAN_PAGE_ROW_COUNT)?;
        let Some((last_key, _)) = rows.last() else { return Ok(keys) };
        range.start = [last_key.as_slice(), &[0]].concat();
        keys.extend(rows.into_iter().map(|(key, _)| key));
    }
}

#[cfg(test)]
mod tests;
