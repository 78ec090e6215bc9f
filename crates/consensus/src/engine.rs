//! The Simplex engine of one epoch: its timeouts and the observer of its certificates.

use crate::archive::{FETCH_RETRY_DELAY, FETCH_TIMEOUT, IO_BUFFER_BYTES, VIEW_RETENTION};
use crate::archive::{Marshal, create_page_cache};
use crate::automaton::{Automaton, BlockRules};
use crate::committee::{PeerKey, Scheme};
use crate::network::{MAILBOX_SIZE, Oracle, Sender};
use crate::{Application, Runtime, handle::SharedState, pacer::Pacer, wire::Digest};
use commonware_actor::Feedback;
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::{Reporter, Viewable, marshal::standard::Inline, types::Epoch};
use commonware_p2p::utils::mux::{SubReceiver, SubSender};
use commonware_parallel::Sequential;
use commonware_runtime::Handle;
use commonware_utils::NZDuration;
use std::{sync::Arc, time::Duration};

type Activity = simplex::types::Activity<Scheme, Digest>;
pub(crate) type EpochChannel<E> = (SubSender<Sender<E>>, SubReceiver<PeerKey>);

/// The time beyond the block interval within which a leader's proposal must arrive.
const PROPOSAL_MARGIN: Duration = Duration::from_millis(600);

pub(crate) fn get_vote_partition(epoch: u64) -> String {
    format!("votes-{epoch}")
}

/// What the engines of all epochs have in common.
pub(crate) struct EngineFactory<A> {
    pub application: Arc<A>,
    pub shared: Arc<SharedState>,
    pub marshal: Marshal,
    pub oracle: Oracle,
}

impl<A: Application> EngineFactory<A> {
    pub fn start_engine<E: Runtime>(
        &self,
        context: E,
        epoch: u64,
        scheme: Scheme,
        floor: Floor<Scheme, Digest>,
        [votes, certificates, requests]: [EpochChannel<E>; 3],
    ) -> Handle<()> {
        let committee = self.shared.get_committee(epoch);
        let pacer = Arc::new(Pacer::new(self.shared.block_interval, context.current()));
        let rules = BlockRules {
            application: self.application.clone(),
            shared: self.shared.clone(),
            committee: committee.clone(),
            marshal: self.marshal.clone(),
            pacer: pacer.clone(),
        };
        let automaton = Inline::new(
            context.child("automaton"),
            Automaton(rules.into()),
            self.marshal.clone(),
            self.shared.create_epocher(),
        );
        let observer =
            Observer { clock: context.child("observer"), shared: self.shared.clone(), pacer };

        // A silent leader is skipped without waiting once `skip_timeout` has passed. Keeping that
        // below two leader timeouts bounds the delay from any number of simultaneous crashes.
        let leader_timeout = self.shared.block_interval + PROPOSAL_MARGIN;
        let skip_timeout = leader_timeout * 19 / 10;
        let config = simplex::Config {
            scheme,
            elector: committee.create_leader_order(epoch),
            blocker: self.oracle.clone(),
            automaton: automaton.clone(),
            relay: automaton.clone(),
            reporter: ObservedReporter { observer: observer.into(), inner: automaton },
            track_historical_votes: false,
            strategy: Sequential,
            partition: get_vote_partition(epoch),
            mailbox_size: MAILBOX_SIZE,
            epoch: Epoch::new(epoch),
            floor,
            replay_buffer: IO_BUFFER_BYTES,
            write_buffer: IO_BUFFER_BYTES,
            page_cache: create_page_cache(),
            leader_timeout,
            certification_timeout: leader_timeout * 18 / 10,
            timeout_retry: leader_timeout / 2,
            view_retention: VIEW_RETENTION,
            skip: SkipPolicy::Enabled { timeout: skip_timeout, budget: SkipBudget::Participants },
            fetch_timeout: NZDuration!(FETCH_TIMEOUT),
            fetch_retry_delay: FETCH_RETRY_DELAY,
            forward: ForwardPolicy::Disabled,
        };
        simplex::Engine::new(context, config).start(votes, certificates, requests)
    }
}

/// Updates the status and the pacer from the engine's certificates.
struct Observer<E> {
    clock: E,
    shared: Arc<SharedState>,
    pacer: Arc<Pacer>,
}

impl<E: Runtime> Observer<E> {
    fn observe_activity(&self, activity: &Activity) {
        let view = activity.view().get();
        match activity {
            Activity::Notarization(_) | Activity::Finalization(_) => {
                self.pacer.record_block(view, self.clock.current());
            }
            Activity::Nullification(_) => {}
            _ => return,
        }
        self.shared.update_status(|status| status.view = status.view.max(view + 1));
    }
}

struct ObservedReporter<E, R> {
    observer: Arc<Observer<E>>,
    inner: R,
}

impl<E, R: Clone> Clone for ObservedReporter<E, R> {
    fn clone(&self) -> Self {
        Self { observer: self.observer.clone(), inner: self.inner.clone() }
    }
}

impl<E: Runtime, R: Reporter<Activity = Activity>> Reporter for ObservedReporter<E, R> {
    type Activity = Activity;

    fn report(&mut self, activity: Activity) -> Feedback {
        self.observer.observe_activity(&activity);
        self.inner.report(activity)
    }
}
