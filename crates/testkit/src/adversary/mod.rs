//! Misbehaving nodes, built from the honest code and its hooks. They run only on a test network.

mod results;
mod validator;
mod worker;

pub use results::ResultPolicy;
pub use validator::{ReplyPolicy, ValidatorBehavior};
pub use worker::{ClaimPolicy, LiePosition, Strategy, WorkerBehavior, run_adversarial_worker};
