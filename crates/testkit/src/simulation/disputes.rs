//! The lies of the night's executor, and the watcher's refutations.
//!
//! A game's moves need the HTTP server, so the players skip to its last round.

use gerdt_engine::{Alteration, Cancellation, EngineError, Execution};
use gerdt_types::game::{Move, Pairing, Refutation, SignedMove, StepAssertion};
use gerdt_types::{Action, ChainId, JobId, Parameters, SecretKey, Trace};
use gerdt_vm::Witness;

const STRIDE_STEPS: u64 = 32;
/// In the second segment, so a replay has to recompute its start state.
const LIE: Alteration = Alteration { first_wrong_step: STRIDE_STEPS + 5, salt: 0 };
/// With these, the program runs past the lie.
pub(super) const PADDING_STEP_COUNT: usize = STRIDE_STEPS as usize + 8;

/// How the dispute on a job is meant to end. After a fault, a replay can precede a refutation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DisputeKind {
    Undisputed,
    Refutation,
    SegmentReplay,
    JobReplay,
}

impl DisputeKind {
    pub fn derive(job_index: u32) -> Self {
        [Self::Refutation, Self::SegmentReplay, Self::JobReplay, Self::Undisputed]
            [job_index as usize % 4]
    }

    /// A job that declares less than a stride is replayed whole (D6).
    pub fn get_expected_steps(self, step_limit: u64) -> u64 {
        if self == Self::JobReplay { STRIDE_STEPS - 1 } else { step_limit }
    }
}

/// Shortens the stride, G and the committees' wait for a start state.
pub(super) fn configure_parameters(parameters: &mut Parameters) {
    parameters.min_stride_steps = STRIDE_STEPS;
    (parameters.base_game_blocks, parameters.base_widening_blocks) = (10, 4);
}

/// The executor's false trace, with what refutes it.
pub(super) struct Lie {
    pub trace: Trace,
    assertion: StepAssertion,
    witness: Witness,
}

impl Lie {
    pub fn new(execution: &Execution) -> Result<Self, EngineError> {
        let (altered, cancellation) = (execution.derive_altered(LIE), &Cancellation::default());
        let step = LIE.first_wrong_step - 1;
        let hashes = altered.compute_hashes(&[step, step + 1], cancellation)?;
        Ok(Self {
            trace: altered.compute_trace(cancellation)?.trace,
            assertion: StepAssertion { step, start_hash: hashes[0], end_hash: hashes[1] },
            witness: execution.create_witness(step, cancellation)?,
        })
    }

    /// Returns the refutation of the assertion that `liar_key` signs in the watcher's `pairing`.
    pub fn create_refutation(
        &self,
        chain_id: &ChainId,
        liar_key: &SecretKey,
        job: JobId,
        pairing: Pairing,
    ) -> Action {
        let (assertion, witness) = (self.assertion, self.witness.clone());
        let SignedMove { key, signature, .. } = SignedMove::sign(
            chain_id,
            liar_key,
            pairing.get_opponent_key(job),
            Move::Assertion(assertion),
        );
        Action::Refute(Refutation { key, assertion, signature, witness }.into())
    }
}
