//! Tests of the engine's public API, with the reference interpreter as the oracle.

mod differential;
mod execution;
mod extensions;
mod games;
mod generator;
mod guests;
mod stock_programs;
mod support;
mod translation;
mod workloads;
