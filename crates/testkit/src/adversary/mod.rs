//! Misbehaving nodes, built from the honest code and its hooks. They run only on a test network.

mod key_changes;
mod results;
mod scenario;
mod sybil;
mod sync;
mod validator;
mod worker;

pub use results::ResultPolicy;
pub use scenario::{Scenario, list_liars, set_censors};
pub use sybil::Sybil;
pub use sync::SyncPolicy;
pub use validator::{ReplyPolicy, ValidatorBehavior, WatermarkPolicy};
pub(crate) use worker::ensure_test_network;
pub use worker::{ClaimPolicy, LiePosition, Strategy, WorkerBehavior, run_adversarial_worker};
