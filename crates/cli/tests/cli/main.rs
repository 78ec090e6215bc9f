//! Tests of the `gerdt` executable on networks of real processes.

mod demo;
mod devnet;
mod results;
mod settlement;
mod support;
