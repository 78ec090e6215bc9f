//! Identifiers, transactions, blocks, state records and their canonical encoding.
//!
//! Borsh is the canonical encoding: it is what gets hashed, signed and stored. JSON is for people
//! and for the HTTP API.

#[macro_use]
mod encoding;

mod account_keys;
mod amount;
pub mod api;
pub mod archive;
mod block;
pub mod certificate;
mod changes;
mod component_states;
mod credential;
mod currency;
pub mod data;
mod dispute;
pub mod game;
mod genesis;
mod ids;
mod inclusion;
mod job;
mod job_list;
mod keys;
pub mod late_close;
mod limited_list;
pub mod limits;
mod names;
mod night;
mod payment;
mod payout;
pub mod proof;
mod refusal;
mod rules;
mod small_order;
pub mod start_state;
mod state;
mod statement;
pub mod storage;
pub mod tables;
mod terms;
mod text;
mod transaction;
mod validator_change;
mod validator_set;
mod verifier_bond;
mod version;
mod worker;

pub use account_keys::*;
pub use amount::*;
pub use block::*;
pub use changes::*;
pub use currency::{AmountFormat, CurrencyError};
pub use dispute::*;
pub use encoding::*;
pub use genesis::*;
pub use gerdt_vm::Hash;
pub use ids::*;
pub use inclusion::{
    HeightsByLane, InclusionHeights, PendingReceipt, Watermark, compute_inclusion_heights,
};
pub use job::*;
pub use job_list::JobList;
pub use keys::*;
pub use names::*;
pub use night::*;
pub use payment::*;
pub use payout::settle_outcome;
pub use refusal::*;
pub use rules::{ProtocolParameters, RuleChange};
pub use state::*;
pub use statement::*;
pub use terms::*;
pub use text::abbreviate_text;
pub use transaction::*;
pub use validator_change::*;
pub use validator_set::*;
pub use verifier_bond::*;
pub use version::*;
pub use worker::*;
