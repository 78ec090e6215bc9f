//! Tests of the `gerdt` executable on networks of real processes.

mod accounts;
mod batches;
mod browser;
mod byzantine;
mod chaos;
mod clocks;
mod dashboard;
mod deferral;
mod demo;
mod devnet;
mod disputes;
mod evidence;
mod monitoring;
mod outage;
mod payments;
mod rejoin;
mod replays;
mod result_runs;
mod results;
mod settlement;
mod support;
mod upgrade;
mod uploads;
mod validator_set;
mod version_skew;
mod vm;
