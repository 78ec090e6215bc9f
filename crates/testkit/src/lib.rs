//! Local networks, adversaries and benchmarks.

pub mod adversary;
