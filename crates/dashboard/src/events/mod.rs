//! A resumable stream of events about one owner's batches and the network. See
//! `docs/guides/events.md`.
//!
//! Any number of processes detect events and append them to one log. An event's id follows from its
//! cause, so a restart finds in the ledger what it has missed, and logs nothing twice.

mod detector;
mod event;
mod log;
pub(crate) mod routes;
mod webhook;

pub use detector::Detector;
pub use event::{Event, parse_cursor};
pub use log::EventLog;
pub use webhook::Webhook;
