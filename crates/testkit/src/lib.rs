//! Local networks, adversaries and benchmarks.

#[cfg(feature = "adversaries")]
pub mod adversary;
#[cfg(feature = "adversaries")]
pub mod bench;
pub mod devnet;
#[cfg(feature = "adversaries")]
pub mod simulation;
