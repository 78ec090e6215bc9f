//! The settlement protocol of `docs/reference/protocol.md` as a pure state transition.
//!
//! [`apply_block`] maps a state and a block to the block's writes. [`BlockExecutor`] does the same
//! one transaction at a time, for proposers and the mempool. Callers verify signatures.
//!
//! Three conventions shape the code:
//!
//! - An action is validated by a read-only `plan_` function, which returns its effect as a
//!   closure. A refused transaction therefore has nothing to roll back.
//! - A job's timers, queue entries and execution tasks are a function of its record. Saving the
//!   record writes the difference, so none of them can go stale.
//! - A transaction only records evidence. What follows for a job's many claims is applied by a
//!   review in bounded batches at the end of the block, so no transaction's cost grows with the
//!   number of sybils.

mod abort;
mod account_keys;
mod accounts;
mod approvals;
mod archive;
mod audit;
mod batches;
mod block_times;
mod claim_groups;
mod claims;

mod cost;
mod data;

mod eliminations;
mod enrolment;
mod executor;
mod extensions;
mod games;
mod genesis;
mod handover;
mod job;
mod job_rows;
mod job_sets;
mod lanes;
mod last_games;
mod late_close;
mod ledger;
mod overlay;
mod packed;
mod payments;
mod programs;
mod pruning;
mod replays;
mod result_runs;
mod results;
mod review;
mod rules;
mod scheduler;
mod schema;
mod settlement;
mod shard_holders;
mod stage;
mod supply;
#[cfg(test)]
mod tests;
mod timers;
mod traces;
mod upgrade;
mod verification;
mod verifier_bonds;
mod version;
mod void_challenges;
mod window;

mod validators;
mod withdrawals;
mod workers;

pub use audit::{AuditError, audit_supply};
pub use cost::estimate_base_cost_us;
pub use executor::{BlockExecutor, Classification, apply_block};
pub use genesis::{GenesisError, create_genesis_changes, validate_genesis};
pub use rules::validate_rule_change;
pub use schema::ChainStates;
pub use timers::has_deadline_between;
pub use validators::find_approved_validators;

/// What `gerdt-migration` needs to build live rows with the ledger's own functions.
#[doc(hidden)]
pub mod internals {
    pub use crate::job::{AdmissionTerms, JobEntry, JobState};
    pub use crate::ledger::Ledger;
    pub use crate::packed::Packed;
    pub use crate::review::Challenge;
    pub use crate::schema::*;
    pub use crate::stage::Stage;
    pub use crate::workers::WorkerEntry;
}
