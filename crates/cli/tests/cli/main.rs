//! Tests of the `gerdt` executable on networks of real processes.

mod abort;
mod accounts;
mod acknowledgements;
mod archive;
#[path = "../../../payments/tests/payments/bank_messages.rs"]
mod bank_messages;
mod bank_replies;
mod batches;
mod browser;
mod byzantine;
mod catastrophe;
mod chaos;
mod clocks;
mod compose;
mod currencies;
mod dashboard;
mod data_uploads;
mod datasets;
mod demo;
mod devnet;
mod disputes;
mod enrolment;
mod evidence;
mod first_night;
mod floating_point;
mod follower;
mod handover;
mod https;
mod limits;
#[allow(dead_code, reason = "the client's tests use the rest")]
#[path = "../../../client/tests/client/mock.rs"]
mod mock;
mod monitoring;
mod outage;
mod output_faults;
mod own_model;
mod payments;
mod preemption;
mod rejoin;
mod released_payments;
mod replays;
mod result_runs;
mod results;
mod rules;
mod scheduling;
mod settle;
mod settle_outages;
mod settlement;
mod support;
mod upgrade;
mod uploads;
mod validator_set;
mod version_skew;
mod vm;
mod watch_restarts;
mod watch_threads;
