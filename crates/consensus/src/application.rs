//! What consensus asks of the replicated state machine.

use gerdt_types::{
    Block, Height, StateCommitment, Transaction, ValidatorSet, certificate::FinalityProof,
};
use std::sync::Arc;

/// The part of a block that the application chooses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payload {
    /// The state after an ancestor, at or above the parent's `state.height`.
    pub state: StateCommitment,
    /// One bit per lane (T3).
    pub drained: [bool; 4],
    /// At most `MAX_BLOCK_BYTES` in total.
    pub transactions: Vec<Transaction>,
}

/// The replicated state machine.
///
/// `ancestors` lists, oldest first, every ancestor above the executed height at the time of the
/// call. It always ends with the parent, even if that is executed or the genesis block, and
/// execution continues meanwhile, so skip the blocks at or below the height of the state in use.
///
/// Consensus neither proposes nor votes while execution is far behind finalization. The
/// application must not limit the number of `ancestors` itself: unfinalized blocks become final
/// only through a new block, so such a limit could halt the chain.
pub trait Application: Send + Sync + 'static {
    /// Returns the height of the last block whose effects are durable; 0 for the genesis state.
    /// When a state sync raises it, at start or later, delivery resumes above the new height.
    fn get_executed_height(&self) -> Height;

    /// Builds the payload of the child of `ancestors`. `None` passes the turn to the next leader
    /// without a timeout. The future may be dropped at any await point.
    ///
    /// If it is late while execution lags, consensus proposes the parent's `state` with no
    /// transactions and clear `drained` bits instead. `verify` must accept that without waiting.
    fn propose(&self, ancestors: Vec<Arc<Block>>) -> impl Future<Output = Option<Payload>> + Send;

    /// Returns whether `block` is valid. `false` must hold on every honest validator; when the
    /// reason is local, such as a state that is not executed yet, wait instead. The future may be
    /// dropped at any await point.
    ///
    /// Consensus has checked the block's size and every header field except `state.root` and
    /// `drained`; in particular, `state.height` is at least the parent's and below `height`.
    fn verify(
        &self,
        block: Arc<Block>,
        ancestors: Vec<Arc<Block>>,
    ) -> impl Future<Output = bool> + Send;

    /// Returns the validator set that was last approved at or below `state_height`, or `None` if
    /// there is none. It takes effect with the next epoch. Consensus asks for an epoch's last
    /// block, with that block's `state.height`, which may not be final yet, and its ancestors. All
    /// honest validators must return the same value, however far they have executed since.
    fn get_approved_validators(
        &self,
        _state_height: Height,
        _ancestors: Vec<Arc<Block>>,
    ) -> impl Future<Output = Option<ValidatorSet>> + Send {
        async { None }
    }

    /// Executes the final block at the executed height + 1, and returns once its effects are
    /// durable. Calls never overlap. An error stops the node.
    ///
    /// `proof` is durable and holds this block's header. It is absent when the block is final only
    /// through a descendant, whose proof a later call brings.
    fn finalize(
        &self,
        block: Arc<Block>,
        proof: Option<FinalityProof>,
    ) -> impl Future<Output = anyhow::Result<()>> + Send;
}
