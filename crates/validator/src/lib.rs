//! The validator node.
//!
//! ```text
//! clients -> rpc -> mempool <-> the next leaders' mempools
//!    ^                 | application: propose, verify
//!    |                 v
//!    |             consensus -> execution -> store
//!    +------ rpc <- certified state <-+
//! ```
//!
//! [`start_node`] starts everything but the HTTP server on any [`gerdt_consensus::Runtime`] and
//! returns a [`Node`], through which services and tests follow the certified state and submit
//! transactions. [`run_validator`] adds files, Tokio and HTTP. [`run_follower`] runs the same node without consensus.

mod application;
mod archive;
mod block_metrics;
mod bootstrap;
mod certified;
mod changed_keys;
mod config;
mod execution;
#[cfg(test)]
#[path = "../tests/validator/fixture.rs"]
mod fixture;
mod follower;
mod health;
mod hooks;
mod mempool;
mod metrics;
mod next_key;
mod node;
mod process;
mod relay;
mod replay;
mod results;
mod rpc;
mod signatures;
mod speculation;
mod start;
mod sync;
mod upgrade;

pub use certified::CertifiedState;
pub use config::{ValidatorConfig, validate_config};
pub use follower::run_follower;
pub use gerdt_consensus::{MAX_CLOCK_OFFSET_MS, Payload, runtime::describe_panic};
pub use health::{HEALTH_PATH, READINESS_PATH, create_health_routes};
pub use hooks::ValidatorHooks;
pub use metrics::{METRICS_PATH, Metrics};
pub use next_key::get_next_key_path;
pub use node::{Node, Unavailable};
pub use process::{run_validator, run_validator_until};
pub use replay::{
    InlineRunner, ReplayOutput, ReplayRequest, ReplayRunner, SubprocessRunner,
    serve_replay_requests,
};
pub use results::{
    CheckPlanner, HolderPosition, RepairPlan, RepairPlanner, ShardStore, StorageConfig,
};
pub use rpc::{ApiConfig, MIN_DESCRIPTOR_COUNT, TlsConfig, serve_connections};
pub use start::{NodeConfig, RunningNode, start_node};
pub use sync::{MIN_RETAINED_BLOCK_COUNT, Offer, PartId, SyncReply};
