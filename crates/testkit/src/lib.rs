//! Local networks, adversaries and benchmarks.

pub mod adversary;
pub mod bench;
pub mod devnet;
pub mod reference;
pub mod simulation;
