//! From a jobs file with aggregate limits to the bank's return, its repayment and the policy's statement.

use crate::{bank_messages::*, support::*};
use gerdt_devnet::DevnetOptions;
use serde_json::Value;
use std::fs;

#[tokio::test]
async fn a_returned_payment_is_repaid_within_its_limit_and_the_statement_verifies_offline() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let write_file = |name: &str, text: &str| fs::write(network.get_file_path(name), text).unwrap();
    let rows = String::from_iter(
        (1..=6).map(|seed| format!("j{seed},acme,0.10,100000,{seed},P-1,2027,0.15\n")),
    );
    write_file(
        "jobs.csv",
        &format!("job_id,beneficiary,limit,steps,seed,policy_id,period,aggregate_limit\n{rows}"),
    );
    let command = "settle jobs.csv --batch-id night --run-id first --output first.csv";
    assert!(network.run_command(command).await.contains("aggregate limits leave"));
    let text = fs::read_to_string(network.get_file_path("first.csv")).unwrap();
    let rows = Vec::from_iter(text.lines().skip(1).map(|line| Vec::from_iter(line.split(','))));
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row[2])), ["0.10", "0.05"]);

    let bookings = [Booking::Debit(rows[0][5], 10), Booking::Return(rows[1][5], 5, "AC04")];
    write_file("statement.xml", &create_statement(false, &bookings));
    let text = network.run_command("payment reconcile statement.xml").await;
    assert!(
        text.contains("released, for a new run if still owed: 0.05 to acme")
            && text.contains("1 paid"),
        "{text}"
    );
    write_file("other.xml", &create_statement(true, &[Booking::Debit("rent&#27;[2J", 9)]));
    let output =
        network.create_command("payment reconcile other.xml statement.xml").output().await.unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(3));
    assert!(text.contains("unmatched: other.xml: [rent\\u{1b}[2j, 0.09 EUR]"), "{text}");
    assert!(text.contains("add no answer"), "{text}");
    assert!(network.run_command("payment list night").await.contains(",returned,AC04,0.05"));

    let summary: Value =
        network.run_json("payment export night --run-id second --output second.csv").await;
    assert_eq!(summary["total"], "0.05");
    let statement: Value = network.run_json("policy show acme --evidence acme.bin").await;
    assert_eq!(
        ["paid", "unconfirmed", "returned"].map(|name| &statement[name]),
        ["0.10", "0.05", "0.05"]
    );
    assert_eq!(
        network.run_json::<Value>("policy verify acme.bin --genesis genesis.json").await,
        statement
    );
    let text = network.run_command("policy show P-1").await;
    assert!(text.contains("policy P-1, period 2027: 0.15 of 0.15 instructed"), "{text}");
}
