//! Tests of the store through its public API.

mod checkpoints;
mod durability;
mod file_system;
mod fixtures;
mod fuzzing;
mod model;
mod proofs;
mod staging;
