//! Local networks, adversaries and benchmarks.
