//! Requests and replies of a validator's HTTP API.
//!
//! Bodies are JSON, or the canonical encoding when the request's content type is
//! [`BINARY_CONTENT_TYPE`].

use crate::{Height, KeyRange, Lane, Refusal, Transaction};
use crate::{certificate::FinalityProof, proof::RangeProof};

/// Selects the canonical encoding for a request and its reply.
pub const BINARY_CONTENT_TYPE: &str = "application/octet-stream";
/// `POST` [`Query`], returns [`QueryReply`].
pub const QUERY_PATH: &str = "/v1/query";
/// `POST` [`Submission`], returns one [`Admission`] per transaction.
pub const TRANSACTIONS_PATH: &str = "/v1/transactions";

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
        /// The transaction is valid, but its lane is full. Send it again.
        Overloaded(Lane),
    }
}
