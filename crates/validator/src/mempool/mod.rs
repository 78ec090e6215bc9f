//! Transactions that wait for a block: admission, selection and dissemination (T2, T3, B3).
//!
//! Only a valid transaction occupies memory, so invalid traffic displaces nothing and holds no
//! window open. A transaction leaves with the block that includes or invalidates it.

mod checker;
mod forward;
mod message;
mod pool;
mod queue;
mod read_set;
mod receive;
mod resync;
mod revalidation;
mod saved;
mod selection;
#[cfg(test)]
mod tests;
mod throttle;

pub(crate) use selection::Selection;

use crate::preview::Preview;
use crate::signatures::{SignedDigest, to_signed_digest, verify_each_signature};
use crate::{Node, ValidatorHooks};
use checker::{Checker, PoolChecker, PoolStates};
use gerdt_consensus::{PeerReceiver, PeerSender, Runtime};
use gerdt_store::{Snapshot, Store};
use gerdt_types::api::{Admission, LaneStatus, MAX_RESEND_INTERVAL_MS};
use gerdt_types::{ChainId, Genesis, Hash, JobId, Lane, Refusal, StorageError, Transaction};
use parking_lot::Mutex;
use pool::Pool;
use read_set::RecordingState;
use saved::SavedChallenges;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use throttle::Throttle;
use tokio::sync::Notify;

/// The mempool's clock. It advances about once per block interval, even while the chain is halted.
type Tick = u64;

/// The memory limit of each lane. The `dispute` lane holds a move of each of 70,000 games.
const LANE_CAPACITY_BYTES: [usize; 4] = [32 << 20, 32 << 20, 96 << 20, 32 << 20];
/// The order in which lanes appear in a block and receive its spare space. Transfers come last, so
/// that they cannot take the funds of a claim in the same block.
const LANE_PRIORITY: [Lane; 4] = [Lane::Claim, Lane::Challenge, Lane::Dispute, Lane::General];
const MIN_TICK_INTERVAL_MS: u64 = 100;

/// Where a transaction came from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// A client or this node. The transaction is forwarded at once, and saved if it is a challenge.
    Client,
    /// Another validator. The transaction is forwarded only when it is overdue.
    Peer,
}

/// The pending transactions of one validator. All methods block.
pub(crate) struct Mempool {
    preview: Arc<Preview>,
    genesis: Arc<Genesis>,
    chain_id: ChainId,
    hooks: Arc<dyn ValidatorHooks>,
    tick_interval: Duration,
    contents: Mutex<Contents>,
    saved: SavedChallenges,
    /// Signals that `submitted_ids` is not empty.
    submission_signal: Notify,
}

struct Contents {
    /// The state on which every entry's lane is current.
    state: Snapshot,
    pool: Pool,
    throttle: Throttle,
    /// Clients' transactions that have not been forwarded yet.
    submitted_ids: Vec<Hash>,
}

impl Mempool {
    pub fn new(
        genesis: Arc<Genesis>,
        store: Arc<Store>,
        preview: Arc<Preview>,
        hooks: Arc<dyn ValidatorHooks>,
    ) -> Result<Self, StorageError> {
        let (state, pool) = (store.get_snapshot(), Pool::new(LANE_CAPACITY_BYTES));
        let interval_ms = genesis.parameters.block_interval_ms.max(MIN_TICK_INTERVAL_MS);
        let throttle = Throttle::new(interval_ms);
        Ok(Self {
            preview,
            chain_id: genesis.compute_chain_id(),
            tick_interval: Duration::from_millis(interval_ms),
            genesis,
            hooks,
            contents: Mutex::new(Contents { state, pool, throttle, submitted_ids: Vec::new() }),
            saved: SavedChallenges::load(store)?,
            submission_signal: Notify::new(),
        })
    }

    /// Checks `transactions`, cheapest test first, and keeps the valid ones.
    pub fn admit_transactions(
        &self,
        transactions: Vec<Transaction>,
        origin: Origin,
    ) -> Result<Vec<Admission>, StorageError> {
        let mut admissions = vec![Admission::Pending; transactions.len()];
        let ids = self.compute_ids(&transactions);
        let mut unknown: Vec<_> = ids.into_iter().zip(transactions).zip(&mut admissions).collect();
        let mut has_challenge = false;
        let mut confirm_pending = |pool: &mut Pool, id: &Hash| {
            let entry = pool.get_entry(id).filter(|_| origin == Origin::Client);
            let Some(entry) = entry.filter(|entry| entry.is_challenge()) else {
                return Admission::Pending;
            };
            let lane = entry.verdict.lane;
            if !self.saved.add_challenge(entry) {
                pool.record_loss(lane);
                return Admission::Overloaded(lane);
            }
            has_challenge = true;
            Admission::Pending
        };
        let states = {
            let mut contents = self.contents.lock();
            unknown.retain_mut(|((id, _), admission)| {
                **admission = confirm_pending(&mut contents.pool, id);
                contents.pool.get_entry(id).is_none()
            });
            // A storm has more moves than the lane holds, and peers offer the excess again and
            // again. A move's lane is fixed, so it is refused without reading the state.
            let mut move_bytes = 0;
            unknown.retain_mut(|((id, transaction), admission)| {
                let is_full = transaction.body.action.is_move()
                    && contents.pool.refuse_excess_move(*id, transaction, &mut move_bytes);
                if is_full {
                    **admission = Admission::Overloaded(Lane::Dispute);
                }
                !is_full
            });
            self.get_states(&contents.state)
        };

        let checker = PoolChecker::new(&self.genesis, &states)?;
        let mut candidates = Vec::new();
        for ((id, transaction), admission) in unknown {
            match checker.check_transaction(&transaction, &id)? {
                Ok(verdict) => candidates.push((id, transaction, verdict, admission)),
                Err(refusal) => *admission = Admission::Refused(refusal),
            }
        }
        {
            let pool = &mut self.contents.lock().pool;
            candidates.retain_mut(|(id, transaction, verdict, admission)| {
                let is_full = pool.refuse_if_full(*id, transaction, verdict.lane);
                if is_full {
                    **admission = Admission::Overloaded(verdict.lane);
                }
                !is_full
            });
        }
        let signatures =
            candidates.iter().map(|(id, transaction, ..)| to_signed_digest(*id, transaction));
        let signature_verdicts = verify_each_signature(&Vec::from_iter(signatures));

        let mut contents = self.contents.lock();
        let Contents { state: current_state, pool, submitted_ids, .. } = &mut *contents;
        // A block that executed during the checks above may have changed a verdict.
        let has_advanced = current_state.get_height() != states.executed.snapshot.get_height();
        let new_states = self.get_states(current_state);
        let new_checker =
            has_advanced.then(|| PoolChecker::new(&self.genesis, &new_states)).transpose()?;
        for ((id, transaction, verdict, admission), is_signed) in
            candidates.into_iter().zip(signature_verdicts)
        {
            let verdict = match &new_checker {
                _ if !is_signed => Err(Refusal::InvalidSignature),
                Some(checker) => checker.check_transaction(&transaction, &id)?,
                None => Ok(verdict),
            };
            *admission = match verdict {
                Ok(verdict) if self.hooks.is_censored(&transaction, verdict.lane) => continue,
                Ok(verdict) => pool.admit_transaction(id, transaction, verdict),
                Err(refusal) => Admission::Refused(refusal),
            };
            if origin == Origin::Client && *admission == Admission::Pending {
                submitted_ids.push(id);
                self.submission_signal.notify_one();
                *admission = confirm_pending(pool, &id);
            }
        }
        drop(contents);
        if has_challenge {
            self.saved.write_changes()?;
        }
        Ok(admissions)
    }

    /// Notes that a leader proposed `transactions`, and returns the signatures not yet verified.
    pub fn record_proposal(&self, transactions: &[Transaction]) -> Vec<SignedDigest> {
        let ids = self.compute_ids(transactions);
        let pool = &mut self.contents.lock().pool;
        (ids.into_iter().zip(transactions))
            .filter(|(id, transaction)| !pool.mark_proposed(id, transaction))
            .map(|(id, transaction)| to_signed_digest(id, transaction))
            .collect()
    }

    pub fn get_lane_statuses(&self) -> Vec<LaneStatus> {
        let contents = self.contents.lock();
        Lane::ALL.map(|lane| contents.pool.get_lane_status(lane)).into()
    }

    /// Returns the time within which every sender has repeated a lost transaction, with slack.
    fn get_resend_ticks(&self) -> Tick {
        (2 * MAX_RESEND_INTERVAL_MS).div_ceil(self.tick_interval.as_millis() as u64)
    }

    fn get_states(&self, executed: &Snapshot) -> PoolStates {
        let proposed = self.preview.get_state_above(executed.get_height());
        PoolStates {
            executed: RecordingState::new(executed.clone()),
            proposed: proposed.map(RecordingState::new),
        }
    }

    fn compute_ids(&self, transactions: &[Transaction]) -> Vec<Hash> {
        transactions.iter().map(|transaction| transaction.body.compute_id(&self.chain_id)).collect()
    }
}

/// Starts the tasks that exchange transactions with other validators over `channel`.
pub(crate) fn start_dissemination(
    context: &impl Runtime,
    node: &Node,
    channel: (PeerSender, PeerReceiver),
) {
    let (forwarder_node, sender) = (node.clone(), channel.0.clone());
    context
        .child("forwarder")
        .spawn(|context| forward::run_forwarder(context, forwarder_node, sender));
    let (node, (sender, receiver)) = (node.clone(), channel);
    context
        .child("receiver")
        .spawn(|context| receive::run_receiver(context, node, sender, receiver));
}

fn collect_jobs(transactions: &[Transaction]) -> BTreeSet<JobId> {
    transactions.iter().filter_map(|transaction| transaction.body.action.get_job()).collect()
}
