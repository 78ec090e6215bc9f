//! Tests of the consensus layer with a minimal application, mostly in the seeded simulation.

mod certificates;
mod clocks;
mod cluster;
mod collectors;
mod connections;
mod faulty_validators;
mod library;
mod ordering;
mod outages;
mod pruning;
mod storage;
mod test_application;
mod tokio_runtime;
mod validator_changes;
mod voting_guard;
