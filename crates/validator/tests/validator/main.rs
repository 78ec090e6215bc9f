//! Validators on real sockets and disks, driven through the HTTP API.

mod acknowledgements;
mod api;
mod back_pressure;
mod bootstrap;
mod cluster;
mod downloads;
mod established;
mod fixture;
mod fuzzing;
mod replication;
mod upgrade;
mod watermarks;
