//! The migration, on states that the three releases have computed.

mod chain;
mod disputes;
mod invariants;
mod large_states;
mod old_chain;
mod payment_runs;
mod payments;
mod recordings;
mod release_0_6_0;
