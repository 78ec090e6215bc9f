//! Tests of the store through its public API.

mod durability;
mod fixtures;
mod model;
mod proofs;
mod staging;
