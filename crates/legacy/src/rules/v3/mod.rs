//! What only protocol version 3 needs: its rules that version 4 replaced, and the migration of its
//! rows. They must compute the states of release 0.3.0, so they never change.

mod drained_bits;
pub mod games;
mod payments;
mod reassignment;
mod rebalancing;
mod result_limit;
mod result_migration;
mod results;
pub mod scheduler;
mod scheduler_migration;
mod tasks;
pub mod terms;
pub mod timers;
mod upload_deadlines;
