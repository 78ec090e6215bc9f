//! Requests and replies of a validator's HTTP API.
//!
//! Bodies are JSON, or the canonical encoding when the request's content type is
//! [`BINARY_CONTENT_TYPE`].

use crate::{ChainId, Height, KeyRange, Lane, PublicKey, Refusal, Transaction};
use crate::{certificate::FinalityProof, proof::RangeProof};
use std::collections::BTreeMap;

pub use crate::component_states::ComponentStates;
pub use crate::credential::{CREDENTIAL_HEADER, Credential, UNAUTHORIZED_KEY_TEXT};

/// The header by which a client asks that the end of its stream cancel its request.
pub const CANCEL_HEADER: &str = "gerdt-cancel-on-close";
/// `GET`, returns an empty body. It opens an established connection, and keeps it from being idle.
pub const CONNECTION_PATH: &str = "/v1/connection";

/// Selects the canonical encoding for a request and its reply.
pub const BINARY_CONTENT_TYPE: &str = "application/octet-stream";
/// `POST` [`Query`], returns [`QueryReply`].
pub const QUERY_PATH: &str = "/v1/query";
/// `POST` [`Submission`], returns one [`Admission`] per transaction.
pub const TRANSACTIONS_PATH: &str = "/v1/transactions";
/// `POST` a transaction's identifier. Returns its [`crate::PendingReceipt`], if it is a challenge
/// that the validator has answered with [`Admission::Pending`] and that still waits for a block.
pub const RECEIPT_PATH: &str = "/v1/receipt";
/// `GET`, returns [`NodeStatus`] as JSON.
pub const STATUS_PATH: &str = "/v1/status";
/// `POST` the number of validator set changes already known, as a `u32`. Returns the
/// [`FinalityProof`]s of the next few changes, oldest first; none if there are no more.
pub const VALIDATOR_CHANGES_PATH: &str = "/v1/validator-changes";
/// `POST` consecutive [`FinalityProof`]s of changes, of which the validator adopts those that it
/// lacks. Returns the number of changes that it then knows, as a `u32`.
pub const VALIDATOR_CHANGES_UPLOAD_PATH: &str = "/v1/validator-changes/upload";
/// The size limit of the body of a [`Query`] or [`Submission`].
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// The largest body of any endpoint, which a proxy must allow: a result or shard after an almost full batch.
pub const MAX_BODY_BYTES: usize =
    crate::limits::MAX_RESULT_BYTES as usize + 2 * crate::storage::SHARD_BATCH_BYTES;
/// The part of each body that needs none of a validator's shared memory. It covers a claim with the
/// longest trace, so bulk traffic cannot exclude a claim or a move. The connection limit bounds the sum.
pub const UNMETERED_BYTES: usize = 40 << 10;
/// A sender repeats a claim or move to all validators at least this often until it is included.
/// A validator that lost transactions relies on that before it signs a watermark again (T3).
pub const MAX_RESEND_INTERVAL_MS: u64 = 3000;

wire_types! {
    /// Reads key ranges from one certified state.
    pub struct Query {
        /// With no range, the reply proves only a height.
        pub ranges: Vec<KeyRange>,
        /// Truncates each range.
        pub max_rows: u32,
        /// The validator waits until its certified state has this height.
        pub min_height: Height,
        /// The validator also waits until a key in `ranges` has changed above this height. It may
        /// reply early.
        pub changed_after: Option<Height>,
        /// After this time the validator replies with the state that it has.
        pub wait_ms: u32,
    }

    /// Rows with the proofs that tie them to a finalization certificate.
    pub struct QueryReply {
        /// Its last header commits to the state that `proofs` open.
        pub finality: FinalityProof,
        /// One per range, in order. A reply that reaches a size limit omits trailing ranges.
        #[borsh(deserialize_with = "crate::proof::decode_proofs")]
        pub proofs: Vec<RangeProof>,
    }

    /// Transactions for the mempool.
    pub struct Submission {
        pub transactions: Vec<Transaction>,
        /// The validator judges the transactions on a state of at least this height.
        pub min_height: Height,
    }

    /// One validator's unproven answer to a submitted transaction. It is not a receipt.
    #[serde(rename_all = "snake_case")]
    pub enum Admission {
        Pending,
        Refused(Refusal),
        /// The transaction's lane is full. Send it again.
        Overloaded(Lane),
        /// Another pending transaction takes the same turn or reserves the funds. Send it again
        /// after that one's block.
        Conflicting,
    }

    /// The JSON body of every reply whose HTTP status is not 200.
    pub struct ErrorReply {
        pub error: String,
    }

    /// One validator's unproven report about itself.
    pub struct NodeStatus {
        pub protocol_version: u32,
        pub chain_id: ChainId,
        pub operator_key: PublicKey,
        /// The height of the state that answers queries. Absent while queries are refused.
        pub certified_height: Option<Height>,
        /// The last block whose effects are on this validator's disk.
        pub executed_height: Height,
        /// The highest block that this validator knows to be final.
        pub finalized_height: Height,
        pub epoch: u64,
        pub view: u64,
        pub is_voting: bool,
        /// Above 0 while the network is too slow for the normal view timeouts.
        pub timeout_doubling_count: u32,
        /// The operator keys of validators that this node has seen sign conflicting votes.
        pub equivocators: Vec<PublicKey>,
        pub lanes: Vec<LaneStatus>,
        /// Queries that are waiting for a height or a change.
        pub subscriber_count: u64,
        /// What each component is doing or waiting for, by component name.
        pub components: BTreeMap<String, String>,
        /// Absent from release 0.3.0.
        pub states: Option<ComponentStates>,
    }

    /// One lane of a validator's mempool.
    pub struct LaneStatus {
        pub lane: Lane,
        pub transaction_count: u64,
        /// Memory in use, including each transaction's index entries.
        pub memory_bytes: u64,
        /// False while the validator must not vouch for the lane (T3).
        pub is_synced: bool,
    }
}
