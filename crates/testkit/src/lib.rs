//! Adversaries, benchmarks and the seeded simulation.

pub mod adversary;
pub mod bench;
pub mod simulation;
