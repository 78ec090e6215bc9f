//! Runs one engine per epoch, always for the epoch of the next block to execute.
//!
//! No engine runs until the validator has caught up. It is silent until then, so its peers skip
//! its turns as leader without a timeout.

use crate::archive::{prepare_proposal_cache, request_finalization};
use crate::committee::to_public_key;
use crate::engine::{EngineConfig, EngineFactory};
use crate::epoch_router::{EpochRouter, UnroutedVotes};
use crate::parent_chain::ParentChain;
use crate::stall_monitor::StallMonitor;
use crate::{Application, ConsensusError, Runtime, VotingState};
use crate::{committee::Activity, membership::Membership, wire::Digest};
use crate::{guard::survey::Surveyor, scheme::Scheme, tip::Tip};
use crate::{vote_journal::get_vote_partition, vote_permission::VotePermission};
use commonware_consensus::{Heightable, Reporter, Viewable};
use commonware_consensus::{marshal::core::DigestFallback, simplex::Floor, types::Height};
use commonware_macros::select;
use std::{sync::Arc, time::Duration};
use tracing::info;

const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// A tip that is not executed within this time is replaced by that of a new survey.
const SURVEY_INTERVAL: Duration = Duration::from_secs(3);

pub(crate) struct EpochRunner<E: Runtime, A> {
    pub context: E,
    pub factory: EngineFactory<A>,
    pub router: EpochRouter<E>,
    pub surveyor: Arc<Surveyor<E>>,
    pub membership: Arc<Membership<E>>,
}

impl<E: Runtime, A: Application> EpochRunner<E, A> {
    pub async fn run(self, mut unrouted_votes: UnroutedVotes) -> Result<(), ConsensusError> {
        let shared = &self.factory.shared;
        // A node that lost its record of changes learns the set of its epoch only from peers.
        let get_position = || {
            let epoch = shared.get_next_block_epoch();
            (epoch, shared.get_committee(epoch).index)
        };
        let mut previous_epoch = get_position().0.checked_sub(1);
        let mut permission = None;
        loop {
            let position @ (epoch, _) = get_position();
            info!(epoch, "entering epoch");
            shared.update_status(|status| (status.epoch, status.view) = (epoch, 1));
            self.membership.update_peers();
            select! {
                _ = shared.wait_until(|| get_position() > position) => {},
                result = self.vote_in_epoch(epoch, &mut permission) => return result,
                _ = self.fetch_epoch_end(epoch, &mut unrouted_votes) => return Ok(()),
            }
            permission = self.get_next_permission(epoch, permission).await;
            // The engine of `epoch` may still have a write in flight, so its votes go next time.
            if get_position().0 > epoch
                && let Some(finished_epoch) = previous_epoch.replace(epoch)
            {
                self.remove_votes(finished_epoch).await?;
            }
        }
    }

    /// Sets `permission` if it is absent, then runs the engine until the future is dropped.
    async fn vote_in_epoch(
        &self,
        epoch: u64,
        permission: &mut Option<VotePermission>,
    ) -> Result<(), ConsensusError> {
        let shared = &self.factory.shared;
        let (committee, operator_key) =
            (shared.get_committee(epoch), to_public_key(&shared.local_key));
        let create_signer =
            || committee.create_signer(&operator_key, &shared.consensus_keys.lock());
        let multisig = loop {
            if let Some(multisig) = create_signer() {
                break multisig;
            }
            self.set_voting_state(VotingState::NotMember);
            // A key that arrives during the epoch needs the current view from a survey.
            *permission = None;
            select! {
                _ = shared.wait_until(|| create_signer().is_some()) => {},
                _ = self.follow_chain(epoch) => {},
            }
        };
        let (granted, tip) = match *permission {
            Some(granted) => (granted, Tip::default()),
            None => self.catch_up(epoch).await,
        };
        *permission = Some(granted);
        let certified_view = tip.certificate.as_ref().map(|value| value.view().get());
        let parent_chain = Arc::<ParentChain>::default();
        let config = EngineConfig {
            epoch,
            committee,
            scheme: Scheme { multisig: multisig.into(), permission: granted },
            floor: match tip.finalization {
                Some(finalization) => Floor::Finalized(finalization),
                None => Floor::Genesis(self.fetch_first_parent(epoch).await),
            },
            highest_certificate: tip.certificate,
            parent_chain: parent_chain.clone(),
            channels: self.router.open_channels(epoch).await?,
        };
        prepare_proposal_cache(&self.factory.marshal, shared, epoch).await;
        let context = self.context.child("engine").with_attribute("epoch", epoch);
        let engine = self.factory.start_engine(context, config);
        let EngineFactory { timeout_scale, is_connected, marshal, .. } = &self.factory;
        let monitor =
            StallMonitor { epoch, shared, surveyor: &self.surveyor, timeout_scale, is_connected };
        let report_state = async {
            if let Some(view) = certified_view {
                select! {
                    _ = parent_chain.restore_blocks(&self.context, marshal, shared, view) => {},
                    _ = monitor.run_checks(&self.context, VotingState::Recovering) => {},
                }
            }
            monitor.run_checks(&self.context, VotingState::Voting).await
        };
        select! {
            _ = engine.abort_on_drop().join() => {},
            _ = report_state => {},
        }
        Ok(())
    }

    /// Fetches final blocks without voting, until the future is dropped.
    async fn follow_chain(&self, epoch: u64) {
        loop {
            self.fetch_final_height(&self.survey_peers(epoch).await).await;
            self.context.sleep(REQUEST_INTERVAL).await;
        }
    }

    /// Learns from a quorum which votes are safe, and executes the blocks that it had finalized.
    async fn catch_up(&self, epoch: u64) -> (VotePermission, Tip) {
        let shared = &self.factory.shared;
        self.set_voting_state(VotingState::Starting);
        let mut tip = self.survey_peers(epoch).await;
        let certified_view = tip.certificate.as_ref().map_or(0, |value| value.view().get());
        let permission = match self.factory.hooks.is_voting_guard_enabled() {
            true => VotePermission::AfterSurvey { certified_view },
            false => VotePermission::Unrestricted,
        };
        info!(epoch, certified_view, "learned the current view from a quorum");
        self.set_voting_state(VotingState::CatchingUp);

        let mut first_final_height = None;
        loop {
            if let Some(height) = self.fetch_final_height(&tip).await {
                let required_height = *first_final_height.get_or_insert(height);
                let is_caught_up = || {
                    let status = shared.get_status();
                    status.executed_height >= required_height && status.is_execution_current()
                };
                select! {
                    _ = shared.wait_until(is_caught_up) => return (permission, tip),
                    _ = self.context.sleep(SURVEY_INTERVAL) => {},
                }
            }
            tip = self.survey_peers(epoch).await;
        }
    }

    async fn survey_peers(&self, epoch: u64) -> Tip {
        self.surveyor.survey_peers(self.context.child("survey"), epoch).await
    }

    /// Starts fetching all blocks up to the final one of `tip`, and returns its height if that
    /// block arrives within [`SURVEY_INTERVAL`].
    async fn fetch_final_height(&self, tip: &Tip) -> Option<u64> {
        let Some(finalization) = &tip.finalization else { return Some(0) };
        let mut marshal = self.factory.marshal.clone();
        let _ = marshal.report(Activity::Finalization(finalization.clone()));
        let block =
            marshal.subscribe_by_digest(finalization.proposal.payload, DigestFallback::Wait);
        Some(self.context.timeout(SURVEY_INTERVAL, block).await.ok()?.ok()?.height().get())
    }

    /// Returns the digest of the block on which `epoch` builds.
    async fn fetch_first_parent(&self, epoch: u64) -> Digest {
        let EngineFactory { shared, marshal, .. } = &self.factory;
        let height = epoch.checked_sub(1).map_or(0, |previous| shared.get_last_height(previous));
        loop {
            if let Some((_, digest)) = marshal.get_info(Height::new(height)).await {
                return digest;
            }
            request_finalization(marshal, shared, height);
            self.context.sleep(REQUEST_INTERVAL).await;
        }
    }

    /// Returns the permission for the epoch after `epoch`, if that needs no survey.
    async fn get_next_permission(
        &self,
        epoch: u64,
        permission: Option<VotePermission>,
    ) -> Option<VotePermission> {
        let EngineFactory { shared, marshal, .. } = &self.factory;
        let last_block = marshal.get_block(Height::new(shared.get_last_height(epoch))).await?;
        let last_view = last_block.inner().get_header().view;
        // An engine that did not reach the last view was cut off, and may be epochs behind.
        let is_current =
            shared.get_status().view >= last_view && shared.get_next_block_epoch() == epoch + 1;
        (is_current && permission?.is_new_view(last_view)).then_some(VotePermission::Unrestricted)
    }

    /// Fetches the last block of `epoch`, and so all before it, when a peer is in a later epoch.
    async fn fetch_epoch_end(&self, epoch: u64, unrouted_votes: &mut UnroutedVotes) {
        let EngineFactory { shared, marshal, .. } = &self.factory;
        loop {
            select! {
                _ = self.surveyor.epoch_end_claim.notified() => {},
                vote = unrouted_votes.recv() => match vote {
                    Some((vote_epoch, _)) if vote_epoch > epoch => {}
                    Some(_) => continue,
                    None => return,
                },
            }
            request_finalization(marshal, shared, shared.get_last_height(epoch));
            self.surveyor.broadcast_request(epoch);
            self.context.sleep(REQUEST_INTERVAL).await;
        }
    }

    async fn remove_votes(&self, epoch: u64) -> Result<(), ConsensusError> {
        match self.context.remove(&get_vote_partition(epoch), None).await {
            Ok(()) | Err(commonware_runtime::Error::PartitionMissing(_)) => Ok(()),
            Err(error) => Err(ConsensusError::from_storage(error)),
        }
    }

    fn set_voting_state(&self, state: VotingState) {
        self.factory.shared.update_status(|status| status.voting = state);
    }
}
