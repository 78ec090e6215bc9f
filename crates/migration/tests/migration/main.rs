//! The migration, on states that the three releases have computed.

mod chain;
mod invariants;
mod payments;
mod recordings;
