//! Block ordering with commonware Simplex. No other crate of a validator names that library.
//!
//! A validator creates a [`Consensus`], opens its own peer channels, takes a [`ConsensusHandle`]
//! and then calls [`Consensus::run`] with its [`Application`].
//!
//! ```text
//!  peers <-> network <-> Simplex engine (one per epoch) -> automaton -> Application::propose, verify
//!               ^                 | certificates
//!               |                 v
//!               +----------> block archive (marshal) -> delivery -> Application::finalize
//! ```
//!
//! An engine starts only after the voting guard (`guard`) has learned which votes are safe.
//!
//! Clock, disk, sockets and tasks all come from a [`Runtime`], so the same code runs on Tokio and
//! in a seeded simulation.

mod application;
mod archive;
mod automaton;
mod block_relay;
mod broadcast_sender;
mod collectors;
mod committee;
mod delivery;
mod disk_probe;
mod engine;
mod epoch_router;
mod epochs;
mod error;
mod follower;
mod guard;
mod handle;
mod hooks;
mod leader_monitor;
mod membership;
mod monotonic_context;
mod network;
mod network_time;
mod node;
mod observer;
mod pacer;
mod parent_chain;
mod peer_channel;
mod peer_set;
pub mod runtime;
mod scheme;
mod segmented_socket;
pub mod simulation;
mod stall_monitor;
mod status;
#[cfg(test)]
mod test_votes;
mod timeouts;
mod tip;
mod vote_journal;
mod vote_permission;
mod wire;
mod wrapped_context;

pub use application::{Application, Payload};
pub use error::ConsensusError;
pub use follower::FollowerState;
pub use handle::ConsensusHandle;
pub use hooks::{ConsensusHooks, PublishedVote};
pub use network::MAX_PEER_MESSAGE_BYTES;
pub use network_time::{MAX_CLOCK_OFFSET_MS, describe_clock_offset};
pub use node::{Consensus, ConsensusConfig, DEFAULT_RETAINED_BLOCK_COUNT};
pub use peer_channel::{PeerMessage, PeerReceiver, PeerSender};
pub use runtime::Runtime;
pub use status::{ConsensusStatus, Equivocation, VotingState};
pub use vote_permission::VoteKind;
