//! The upload of a segment's start state to a member of its replay committee (D5).

use crate::{ChainId, Hash, JobId, PublicKey, ReplayTarget, Signature, compute_signing_digest};
use std::time::Duration;

/// `POST` [`StateChunk`], returns [`StateChunkReply`].
pub const START_STATE_PATH: &str = "/v1/start-state";

const BASE_UPLOAD_TIMEOUT_S: u64 = 10;
const MIN_UPLOAD_BYTES_PER_S: u64 = 4 << 20;

/// The key of a row of [`crate::tables::Replays`].
pub type ReplayKey = (JobId, ReplayTarget);

wire_types! {
    /// A part of an exported state. One without bytes asks whether the validator needs the state.
    pub struct StateChunk {
        pub replay: ReplayKey,
        /// A worker that has the task to supply this state, or a validator's operator key.
        pub supplier: PublicKey,
        /// Signs [`compute_supply_digest`]. The replay's start hash authenticates the bytes.
        pub signature: Signature,
        pub total_bytes: u64,
        pub offset: u64,
        #[serde(with = "hex")]
        #[schemars(with = "gerdt_vm::HexSchema")]
        pub bytes: Vec<u8>,
    }

    /// What a validator expects next from a supplier.
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum StateChunkReply {
        Continue,
        /// It may need the state, but cannot receive it now.
        Busy,
        /// It needs nothing more from this supplier.
        Done,
    }
}

/// Returns the digest that a supplier signs. It names the `recipient`, so that one validator
/// cannot use up the supplier's only attempt at another.
pub fn compute_supply_digest(
    chain_id: &ChainId,
    replay: &ReplayKey,
    recipient: &PublicKey,
) -> Hash {
    compute_signing_digest("start state", chain_id, &(replay, recipient))
}

/// Returns the time from the first chunk within which an upload must complete.
pub fn compute_upload_timeout(total_bytes: u64) -> Duration {
    Duration::from_secs(BASE_UPLOAD_TIMEOUT_S + total_bytes / MIN_UPLOAD_BYTES_PER_S)
}
