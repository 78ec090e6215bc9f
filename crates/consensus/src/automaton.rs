//! Builds and verifies blocks: the header rules here, the payload in the [`Application`].

use crate::archive::Marshal;
use crate::committee::{Committee, PeerKey, to_public_key};
use crate::handle::SharedState;
use crate::network_time::{choose_timestamp, is_timestamp_acceptable};
use crate::timeouts::ViewTimeouts;
use crate::wire::{Digest, WireBlock};
use crate::{Application, ConsensusHooks, Payload, Runtime, pacer::Pacer};
use crate::{scheme::Scheme, vote_permission::VotePermission};
use commonware_consensus::{marshal::ancestry::Ancestry, simplex};
use commonware_cryptography::Digested;
use commonware_macros::select;
use futures::StreamExt;
use gerdt_types::{Block, Hash, Header, Height, ValidatorSet, compute_transactions_hash};
use std::{future::pending, pin::pin, sync::Arc, time::Duration};
use tracing::{debug, error, warn};

type ViewContext = simplex::types::Context<Digest, PeerKey>;

pub(crate) struct BlockRules<A> {
    pub application: Arc<A>,
    pub shared: Arc<SharedState>,
    pub committee: Arc<Committee>,
    pub marshal: Marshal,
    pub pacer: Arc<Pacer>,
    pub permission: VotePermission,
    pub hooks: Arc<dyn ConsensusHooks>,
}

impl<A: Application> BlockRules<A> {
    fn get_network_time_ms(&self, context: &impl Runtime) -> u64 {
        self.shared.peer_clocks.get_network_time_ms(&self.committee, context)
    }

    async fn build_block(
        &self,
        context: impl Runtime,
        view: ViewContext,
        ancestry: impl Ancestry<WireBlock>,
    ) -> Option<Digested<WireBlock>> {
        // Declining sends a nullify vote, on which the peers skip the view without a timeout.
        if !self.permission.is_new_view(view.round.view().get())
            || !self.shared.get_status().is_execution_current()
        {
            return None;
        }
        let has_peers = self.committee.validators.0.len() > 1;
        let delay =
            self.pacer.get_proposal_delay(view.parent.0.get(), context.current(), has_peers);
        context.sleep(self.hooks.adjust_proposal_delay(delay)).await;

        let start_ms = self.get_network_time_ms(&context);
        let ancestors = self.collect_ancestors(ancestry).await?;
        let parent = ancestors.last()?.header.clone();
        let Payload { state, drained, transactions } =
            self.build_payload(&context, ancestors.clone()).await?;
        let failed_view_count = view.round.view().get().saturating_sub(view.parent.0.get() + 1);
        let now_ms = self.shared.peer_clocks.get_proposal_time_ms(
            &self.committee,
            &context,
            parent.timestamp_ms,
            failed_view_count,
        );
        let header = Header {
            timestamp_ms: choose_timestamp(parent.timestamp_ms, now_ms),
            state,
            drained,
            transactions_hash: compute_transactions_hash(&transactions),
            next_validators: self
                .get_next_validators(parent.height + 1, state.height, ancestors)
                .await,
            ..self.derive_header(&view, &parent)
        };
        let build_ms = header.timestamp_ms.saturating_sub(start_ms);
        debug!(header.height, header.view, delay_ms = delay.as_millis(), build_ms, "built a block");
        let block = WireBlock::seal(Block::new(header, transactions))
            .inspect_err(|error| error!(%error, "the application built an invalid payload"))
            .ok()?;
        self.store_block(&view, &block).await;
        self.pacer.record_block(view.round.view().get(), {
            let now = context.current();
            now + self.pacer.get_vote_delay(view.parent.0.get(), now)
        });
        Some(block)
    }

    /// Returns the application's payload, or an empty one if that is late while a final block is
    /// still executing. Empty blocks let execution catch up, so they cannot starve transactions.
    async fn build_payload(
        &self,
        context: &impl Runtime,
        ancestors: Vec<Arc<Block>>,
    ) -> Option<Payload> {
        let state = ancestors.last()?.header.state;
        let mut payload = pin!(self.application.propose(ancestors));
        select! {
            payload = &mut payload => return payload,
            _ = context.sleep(ViewTimeouts::new(self.shared.block_interval).payload) => {},
        }
        let status = self.shared.get_status();
        if status.executed_height >= status.finalized_height {
            return payload.await;
        }
        warn!(
            status.executed_height,
            status.finalized_height, "execution lags; proposing an empty block"
        );
        Some(Payload { state, drained: [false; 4], transactions: Vec::new() })
    }

    /// Returns the verdict on the first block of `ancestry`, or `None` if an ancestor is missing.
    async fn verify_block(
        &self,
        context: impl Runtime,
        view: ViewContext,
        mut ancestry: impl Ancestry<WireBlock>,
    ) -> Option<bool> {
        let block = ancestry.next().await?;
        let header = block.inner().get_header();
        let get_age_ms = || self.get_network_time_ms(&context).saturating_sub(header.timestamp_ms);
        let arrival_ms = get_age_ms();
        let parent = ancestry.peek()?.inner().get_block();
        if !self.is_valid_header(&view, header, &parent.header) {
            warn!(header.height, header.proposer, "the proposed header is invalid");
            return Some(false);
        }
        // Other validators may have another network time, so this is only a reason to abstain.
        let now_ms = self.shared.peer_clocks.get_nearest_time_ms(
            &self.committee,
            &context,
            header.timestamp_ms,
        );
        if !is_timestamp_acceptable(header.timestamp_ms, parent.header.timestamp_ms, now_ms) {
            let Header { height, proposer, timestamp_ms, .. } = header;
            warn!(
                height,
                proposer, timestamp_ms, now_ms, "the proposer's clock or this one is wrong"
            );
            return None;
        }
        self.shared.wait_until(|| self.shared.get_status().is_execution_current()).await;
        let ancestors = self.collect_ancestors(ancestry).await?;
        // The application applies the block while it verifies it, so the header must be valid first.
        let next_validators =
            self.get_next_validators(header.height, header.state.height, ancestors.clone()).await;
        // A missed change would keep results pending for an epoch (R11). Others may have executed less,
        // so this is only a reason to abstain. The approval is final, so honest leaders reach it.
        let executed_height = self.application.get_executed_height().min(parent.header.height);
        if header.next_validators.is_none()
            && executed_height > header.state.height
            && self
                .get_next_validators(header.height, executed_height, ancestors.clone())
                .await
                .is_some()
        {
            warn!(
                header.height,
                header.proposer, "the proposed header misses an approved validator change"
            );
            return None;
        }
        if header.next_validators != next_validators
            || !self.application.verify(block.inner().get_block(), ancestors).await
        {
            return Some(false);
        }
        let checked_ms = get_age_ms();
        self.store_block(&view, &block).await;
        let transit_ms = get_age_ms();
        self.pacer.record_transit_time(Duration::from_millis(transit_ms));
        let delay = self.pacer.get_vote_delay(view.parent.0.get(), context.current());
        let (state_lag, delay_ms) = (header.height - header.state.height, delay.as_millis());
        debug!(header.height, header.view, state_lag, ?header.drained, arrival_ms, checked_ms, transit_ms, delay_ms, "verified a block");
        context.sleep(self.hooks.adjust_vote_delay(delay)).await;
        self.pacer.record_block(header.view, context.current());
        Some(true)
    }

    /// Returns a child of `parent` with the fields that the proposer cannot choose.
    fn derive_header(&self, view: &ViewContext, parent: &Header) -> Header {
        Header {
            height: parent.height + 1,
            parent: Hash(view.parent.1.0),
            epoch: view.round.epoch().get(),
            view: view.round.view().get(),
            proposer: self.committee.get_index(&to_public_key(&view.leader)),
            validator_set_index: self.committee.index,
            next_validators: None,
            ..*parent
        }
    }

    fn is_valid_header(&self, view: &ViewContext, header: &Header, parent: &Header) -> bool {
        let &Header { timestamp_ms, state, drained, transactions_hash, .. } = header;
        let derived = self.derive_header(view, parent);
        let next_validators = header.next_validators.clone();
        *header
            == Header {
                timestamp_ms,
                state,
                drained,
                transactions_hash,
                next_validators,
                ..derived
            }
            && (parent.state.height..header.height).contains(&state.height)
    }

    /// Returns [`Header::next_validators`] for a block at `height` that commits to `state_height`.
    async fn get_next_validators(
        &self,
        height: Height,
        state_height: Height,
        ancestors: Vec<Arc<Block>>,
    ) -> Option<ValidatorSet> {
        if height != self.shared.get_last_height(self.shared.get_epoch(height)) {
            return None;
        }
        let validators = self.application.get_approved_validators(state_height, ancestors).await?;
        if validators == *self.committee.validators {
            return None;
        }
        let validity = validators.validate();
        validity.inspect_err(|error| error!(%error, "ignoring the approved validator set")).ok()?;
        Some(validators)
    }

    /// Returns the first block of `ancestry` and its unexecuted ancestors, oldest first.
    async fn collect_ancestors(
        &self,
        mut ancestry: impl Ancestry<WireBlock>,
    ) -> Option<Vec<Arc<Block>>> {
        let mut ancestors = Vec::new();
        loop {
            let block = ancestry.next().await?.inner().get_block();
            let is_oldest = block.header.height <= self.application.get_executed_height() + 1;
            ancestors.push(block);
            if is_oldest {
                ancestors.reverse();
                return Some(ancestors);
            }
        }
    }

    /// Makes `block` durable before the vote for it. The library would store it concurrently, and
    /// a power loss could then leave a notarization whose block nobody has.
    async fn store_block(&self, view: &ViewContext, block: &Digested<WireBlock>) {
        if !self.marshal.verified(view.round, block.clone()).await {
            pending().await
        }
    }
}

/// Adapts [`BlockRules`] to the library's application interface.
pub(crate) struct Automaton<A>(pub Arc<BlockRules<A>>);

impl<A> Clone for Automaton<A> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<E: Runtime, A: Application> commonware_consensus::Application<E> for Automaton<A> {
    type SigningScheme = Scheme;
    type Context = ViewContext;
    type Block = WireBlock;
    type Input = ();

    async fn propose(
        &mut self,
        (context, view): (E, ViewContext),
        ancestry: impl Ancestry<WireBlock>,
        (): (),
    ) -> Option<Digested<WireBlock>> {
        self.0.build_block(context, view, ancestry).await
    }

    async fn verify(
        &mut self,
        (context, view): (E, ViewContext),
        ancestry: impl Ancestry<WireBlock>,
    ) -> bool {
        match self.0.verify_block(context, view, ancestry).await {
            Some(is_valid) => is_valid,
            None => pending().await,
        }
    }
}
