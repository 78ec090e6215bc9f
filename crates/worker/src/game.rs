//! Plays one game (D2, D3).
//!
//! Both players send their own hashes of the current interval at the same time, and each derives the
//! next interval from the two dissections. A player signs only hashes that it has computed, so
//! nothing that an opponent or a relay sends can cost its bond.

mod channel;
mod mailbox;
mod outbox;

pub use channel::GameChannel;

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use gerdt_types::game::{Move, Pairing, Refutation, StepAssertion};
use gerdt_types::{Action, Hash, Interval, JobId, Task};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{TaskContext, TaskOutput, WorkerError};

/// Covers the intervals of 500 games on one job.
const MAX_CACHED_DISSECTION_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

type SharedDissection = Arc<OnceCell<Vec<Hash>>>;

/// What the games of one process share.
pub(crate) struct GameResources {
    /// A defender dissects an interval once for all challengers in it.
    dissections: Mutex<LruCache<(JobId, Interval), SharedDissection>>,
    mailboxes: mailbox::Mailboxes,
    outbox: Arc<outbox::Outbox>,
}

impl Default for GameResources {
    fn default() -> Self {
        Self {
            dissections: LruCache::sparse(MAX_CACHED_DISSECTION_COUNT).into(),
            mailboxes: Default::default(),
            outbox: Default::default(),
        }
    }
}

/// Plays `pairing`, pausing for `move_delay` before each move, and returns the refutation of the
/// opponent's claim. If there is none, it waits until the ledger deletes the task.
pub async fn play_game(
    context: &TaskContext,
    pairing: Pairing,
    move_delay: Duration,
) -> Result<TaskOutput, WorkerError> {
    let (mut channel, arity) = (GameChannel::open(context, pairing), context.get_arity());
    let mut interval = pairing.interval;
    let pause = async || {
        if !move_delay.is_zero() {
            tokio::time::sleep(move_delay).await;
        }
    };
    while interval.get_step_count() > 1 {
        pause().await;
        let interior_hashes = context.compute_dissection(interval).await?;
        let own = Move::Dissection { interval, interior_hashes };
        channel.send_move(own.clone());
        interval =
            channel.wait_for_move(|reply| own.find_next_interval(&reply.content, arity)).await;
    }

    pause().await;
    let step = interval.start;
    let run = context.run_move(interval, move |execution, cancellation| {
        let hashes = execution.compute_hashes(&[step, step + 1], cancellation)?;
        Ok((hashes, execution.create_witness(step, cancellation)?))
    });
    let (hashes, witness) = run.await?;
    let own = StepAssertion { step, start_hash: hashes[0], end_hash: hashes[1] };
    channel.send_move(Move::Assertion(own));
    if gerdt_vm::verify_step(&own.start_hash, &witness).ok() != Some(own.end_hash) {
        tracing::warn!(job = %context.job, step, "this worker's own execution of the step is wrong");
        return channel.wait_for_move(|_| None).await;
    }
    let refutation = channel.wait_for_move(|reply| match reply.content {
        Move::Assertion(assertion) if own.contradicts(&assertion) => {
            let (key, signature, witness) = (reply.key, reply.signature, witness.clone());
            Some(Action::Refute(Refutation { key, assertion, signature, witness }.into()))
        }
        _ => None,
    });
    let refutation = refutation.await;
    tracing::info!(job = %context.job, step, "refuting the opponent's assertion");
    Ok(TaskOutput::Action(refutation))
}

impl TaskContext {
    /// Such a move is short, and gains nothing from the scan. Behind the first rounds of other
    /// jobs, all games of a burst would end with its last.
    pub(crate) fn is_later_round_of_only_game(&self, interval: Interval) -> bool {
        let worker = self.signer.key.get_public_key();
        matches!(self.task, Task::Play(pairing) if pairing.interval != interval)
            && !self.runtime.games.mailboxes.has_several_games(worker, self.job)
    }

    async fn compute_dissection(&self, interval: Interval) -> Result<Vec<Hash>, WorkerError> {
        let (arity, dissections) = (self.get_arity(), &self.runtime.games.dissections);
        let cell = dissections.lock().get_or_insert((self.job, interval), Arc::default).clone();
        let compute_hashes = || {
            self.run_move(interval, move |execution, cancellation| {
                execution.compute_dissection(interval, arity, cancellation)
            })
        };
        cell.get_or_try_init(compute_hashes).await.cloned()
    }
}
