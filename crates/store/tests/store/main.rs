//! Tests of the store through its public API.

mod checkpoints;
mod durability;
mod fixtures;
mod model;
mod proofs;
mod staging;
