//! Tests of the `gerdt` executable on networks of real processes.

mod demo;
mod devnet;
mod settlement;
mod support;
