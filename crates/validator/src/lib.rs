//! The validator node.

mod config;

pub use config::ValidatorConfig;
