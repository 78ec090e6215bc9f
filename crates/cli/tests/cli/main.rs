//! Tests of the `gerdt` executable on networks of real processes.

mod batches;
mod demo;
mod devnet;
mod results;
mod payments;
mod settlement;
mod support;
