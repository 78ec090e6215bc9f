//! What only protocol version 4 needs: its rules that version 5 replaced, and the migration of its
//! rows. They must compute the states of release 0.4.0, so they never change.

pub mod matching;
mod scheduler_migration;
