//! Tests of the engine's public API, with the reference interpreter as the oracle.

mod execution;
mod guests;
mod support;
mod workloads;
