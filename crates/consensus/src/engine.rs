//! Assembles the Simplex engine of one epoch.

use crate::archive::{FETCH_RETRY_DELAY, FETCH_TIMEOUT, IO_BUFFER_BYTES, VIEW_RETENTION};
use crate::archive::{Marshal, create_page_cache};
use crate::automaton::{Automaton, BlockRules};
use crate::collectors::CollectorOutbox;
use crate::committee::{Certificate, Committee, PeerKey};
use crate::guard::outbox::{CertificateInbox, VoteOutbox};
use crate::hooks::{ConsensusHooks, broadcast_vote};
use crate::leader_monitor::LeaderMonitor;
use crate::network::{ConnectionCheck, MAILBOX_SIZE, Oracle, Sender};
use crate::observer::{ObservedReporter, Observer};
use crate::parent_chain::ParentChain;
use crate::timeouts::{TimeoutScale, ViewTimeouts};
use crate::vote_journal::get_vote_partition;
use crate::{Application, Runtime, handle::SharedState, pacer::Pacer, wire::Digest};
use crate::{scheme::Scheme, wrapped_context::WrappedContext};
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::{marshal::standard::Inline, types::Epoch};
use commonware_cryptography::certificate::Scheme as _;
use commonware_p2p::utils::mux::{SubReceiver, SubSender};
use commonware_p2p::{Recipients, Sender as _};
use commonware_parallel::Sequential;
use commonware_runtime::Handle;
use commonware_utils::NZDuration;
use std::{sync::Arc, time::Duration};

/// [`LeaderMonitor`] replaces the library's rule for silent leaders. The library still skips a
/// leader that declines, or that has sent nothing since the engine started.
const INACTIVITY_TIMEOUT: Duration = Duration::from_hours(1);

pub(crate) type EpochChannel<E> = (SubSender<Sender<E>>, SubReceiver<PeerKey>);

/// What the engines of all epochs have in common.
pub(crate) struct EngineFactory<A> {
    pub application: Arc<A>,
    pub shared: Arc<SharedState>,
    pub marshal: Marshal,
    pub oracle: Oracle,
    pub hooks: Arc<dyn ConsensusHooks>,
    pub timeouts: ViewTimeouts,
    pub timeout_scale: Arc<TimeoutScale>,
    pub is_connected: ConnectionCheck,
}

/// What is specific to the engine of one epoch.
pub(crate) struct EngineConfig<E: Runtime> {
    pub epoch: u64,
    pub committee: Arc<Committee>,
    pub scheme: Scheme,
    pub floor: Floor<Scheme, Digest>,
    pub highest_certificate: Option<Certificate>,
    pub parent_chain: Arc<ParentChain>,
    /// For votes, certificates and certificate requests.
    pub channels: [EpochChannel<E>; 3],
}

impl<A: Application> EngineFactory<A> {
    pub fn start_engine<E: Runtime>(&self, context: E, config: EngineConfig<E>) -> Handle<()> {
        let EngineConfig {
            epoch,
            committee,
            scheme,
            floor,
            highest_certificate,
            parent_chain,
            channels,
        } = config;
        let pacer = Arc::new(Pacer::new(self.shared.block_interval, context.current()));
        let rules = BlockRules {
            application: self.application.clone(),
            shared: self.shared.clone(),
            committee: committee.clone(),
            marshal: self.marshal.clone(),
            pacer: pacer.clone(),
            permission: scheme.permission,
            hooks: self.hooks.clone(),
        };
        let automaton = Inline::new(
            context.child("automaton"),
            Automaton(rules.into()),
            self.marshal.clone(),
            self.shared.create_epocher(),
        );
        let [(mut vote_sender, vote_receiver), (mut certificate_sender, receiver), requests] =
            channels;
        let (hooks, signer) = (self.hooks.clone(), scheme.clone());
        let collector_outbox = CollectorOutbox::new(
            self.shared.clone(),
            epoch,
            committee.clone(),
            self.is_connected.clone(),
            move |peers, vote| broadcast_vote(&mut vote_sender, &signer, &*hooks, peers, vote),
            move |encoding| drop(certificate_sender.send(Recipients::All, encoding, true)),
        );
        let (timer_outbox, released_votes) = (collector_outbox.clone(), collector_outbox.clone());
        context
            .child("deferrals")
            .spawn(|clock| async move { timer_outbox.run_timer(&clock).await });
        let outbox =
            VoteOutbox::new(committee.clone(), move |vote| released_votes.publish_vote(vote));
        let monitor = self.start_monitor(&context, epoch, committee.clone(), outbox.clone());
        let observer = Observer {
            context: context.child("observer"),
            shared: self.shared.clone(),
            committee: committee.clone(),
            pacer,
            parent_chain,
            timeout_scale: self.timeout_scale.clone(),
        };
        let simplex_config = simplex::Config {
            scheme,
            elector: committee.create_leader_order(epoch),
            blocker: self.oracle.clone(),
            automaton: automaton.clone(),
            relay: automaton.clone(),
            reporter: ObservedReporter { observer: observer.into(), monitor, inner: automaton },
            // Detects a conflicting vote that arrives after the view's certificate.
            track_historical_votes: true,
            strategy: Sequential,
            partition: get_vote_partition(epoch),
            mailbox_size: MAILBOX_SIZE,
            epoch: Epoch::new(epoch),
            floor,
            replay_buffer: IO_BUFFER_BYTES,
            write_buffer: IO_BUFFER_BYTES,
            page_cache: create_page_cache(),
            leader_timeout: self.timeouts.leader,
            certification_timeout: self.timeouts.certification,
            timeout_retry: self.timeouts.nullify_retry,
            view_retention: VIEW_RETENTION,
            skip: SkipPolicy::Enabled {
                timeout: self.timeouts.certification + INACTIVITY_TIMEOUT,
                budget: SkipBudget::Participants,
            },
            fetch_timeout: NZDuration!(FETCH_TIMEOUT),
            fetch_retry_delay: FETCH_RETRY_DELAY,
            forward: ForwardPolicy::Disabled,
        };
        let context = WrappedContext { inner: context, interceptor: self.timeout_scale.clone() };
        let engine = simplex::Engine::new(context, simplex_config);

        let first_message = highest_certificate.map(|value| (self.shared.local_key.clone(), value));
        let take_activity_message = Box::new(self.create_activity_source(epoch, &committee));
        let inbox = CertificateInbox {
            receiver,
            outbox: outbox.clone(),
            first_message,
            take_activity_message,
        };
        engine.start(
            (outbox.into_sender(), vote_receiver),
            (collector_outbox.into_sender(), inbox),
            requests,
        )
    }

    /// Yields a certificate of `epoch` for each peer that is disconnected when the first one exists.
    /// The library would otherwise skip such a leader as silent just after it has connected.
    fn create_activity_source(
        &self,
        epoch: u64,
        committee: &Committee,
    ) -> impl FnMut() -> Option<(PeerKey, Certificate)> + Send + use<A> {
        let (shared, is_connected) = (self.shared.clone(), self.is_connected.clone());
        let mut peers = Vec::from_iter(committee.verifier.participants().iter().cloned());
        move || {
            peers.last()?;
            let certificate = shared.tip.lock().get_certificates(epoch).pop()?;
            peers.retain(|peer| *peer != shared.local_key && !is_connected(peer));
            Some((peers.pop()?, certificate))
        }
    }

    fn start_monitor(
        &self,
        context: &impl Runtime,
        epoch: u64,
        committee: Arc<Committee>,
        outbox: VoteOutbox,
    ) -> Arc<LeaderMonitor> {
        let monitor = Arc::new(LeaderMonitor {
            epoch,
            committee,
            local_key: self.shared.local_key.clone(),
            timeout_scale: self.timeout_scale.clone(),
            is_connected: self.is_connected.clone(),
            outbox,
            views: Default::default(),
        });
        let task_monitor = monitor.clone();
        context
            .child("leader_monitor")
            .spawn(|clock| async move { task_monitor.run_checks(&clock).await });
        monitor
    }
}
