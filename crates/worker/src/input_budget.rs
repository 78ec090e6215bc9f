//! Bounds the programs, data files and datasets that waiting tasks keep in memory.
//!
//! Small ones are *pinned* within one budget, and any number of tasks share them. A task has any other
//! only under a permit: a lease under one of [`crate::lease_permits`], and a dispute for one move at a time.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use gerdt_types::{Hash, JobSpec};
use gerdt_vm::{DataCommitment, MachineVersion};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

const MAX_PINNED_BYTES: u64 = 192 << 20;
/// Covers the translations of a small program.
const MIN_PINNED_BYTES: u64 = 2 << 20;
/// Its cached chunks.
const DATASET_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum InputKey {
    Program(Hash, MachineVersion),
    Data(DataCommitment),
    Dataset(Hash),
}

/// An input's size, which counts against the budget until the last clone is dropped.
pub(crate) type InputPin = Arc<u64>;
/// Concurrent moves on the same inputs share one.
pub(crate) type MovePermit = Arc<OnceCell<OwnedSemaphorePermit>>;

pub(crate) struct InputBudget {
    pins: Mutex<HashMap<InputKey, Weak<u64>>>,
    move_permits: Mutex<HashMap<Vec<InputKey>, Weak<OnceCell<OwnedSemaphorePermit>>>>,
    semaphore: Arc<Semaphore>,
}

pub(crate) fn list_inputs(spec: &JobSpec, version: MachineVersion) -> Vec<InputKey> {
    let program = InputKey::Program(spec.program, version);
    let keys = [Some(program), spec.data.map(InputKey::Data), spec.dataset.map(InputKey::Dataset)];
    keys.into_iter().flatten().collect()
}

impl InputBudget {
    /// One set of inputs can load while each thread computes a move on another.
    pub fn new(thread_count: usize) -> Self {
        let semaphore = Semaphore::new(thread_count + 1).into();
        Self { pins: Mutex::default(), move_permits: Mutex::default(), semaphore }
    }

    pub fn find_pin(&self, key: &InputKey) -> Option<InputPin> {
        self.pins.lock().get(key)?.upgrade()
    }

    /// Returns `None` if the budget is spent. `get_program_bytes` is called only for a new program.
    pub fn pin_input(
        &self,
        key: InputKey,
        get_program_bytes: impl FnOnce() -> u64,
    ) -> Option<InputPin> {
        let mut pins = self.pins.lock();
        if let Some(pin) = pins.get(&key).and_then(Weak::upgrade) {
            return Some(pin);
        }
        let size_bytes = MIN_PINNED_BYTES.max(match key {
            InputKey::Program(..) => get_program_bytes(),
            InputKey::Data(data) => 2 * data.length_bytes,
            InputKey::Dataset(_) => DATASET_BYTES,
        });
        pins.retain(|_, pin| pin.strong_count() > 0);
        let used_bytes: u64 = pins.values().filter_map(Weak::upgrade).map(|pin| *pin).sum();
        let pin = (used_bytes + size_bytes <= MAX_PINNED_BYTES).then(|| Arc::new(size_bytes))?;
        pins.insert(key, Arc::downgrade(&pin));
        Some(pin)
    }

    /// Waits in order of arrival. While a move on other inputs waits, none joins a granted permit,
    /// so that no stream of moves keeps one for ever.
    pub async fn acquire_move_permit(&self, keys: Vec<InputKey>) -> MovePermit {
        let permit = {
            let mut permits = self.move_permits.lock();
            permits.retain(|_, permit| permit.strong_count() > 0);
            let is_waiting = |permit: &MovePermit| !permit.initialized();
            let has_waiter =
                permits.values().filter_map(Weak::upgrade).any(|cell| is_waiting(&cell));
            let permit = permits.get(&keys).and_then(Weak::upgrade);
            let permit =
                permit.filter(|permit| is_waiting(permit) || !has_waiter).unwrap_or_default();
            permits.insert(keys, Arc::downgrade(&permit));
            permit
        };
        let acquire = async || self.semaphore.clone().acquire_owned().await.expect("it stays open");
        permit.get_or_init(acquire).await;
        permit
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn moves_on_the_same_inputs_share_a_permit_only_while_no_other_waits() {
        let budget = InputBudget::new(1);
        let acquire = |byte| budget.acquire_move_permit(vec![InputKey::Dataset(Hash([byte; 32]))]);
        let mut permits = Vec::from([1, 1, 2].map(|byte| acquire(byte).now_or_never().unwrap()));
        let [mut other, mut later] = [3, 1].map(|byte| acquire(byte).boxed());
        assert!((&mut other).now_or_never().is_none() && (&mut later).now_or_never().is_none());
        permits.drain(..2);
        assert!((&mut later).now_or_never().is_none());
        assert!(other.now_or_never().is_some() && later.now_or_never().is_some());
    }
}
