//! Tests of the consensus layer with a minimal application, mostly in the seeded simulation.

mod certificates;
mod cluster;
mod ordering;
mod test_application;
mod tokio_runtime;
