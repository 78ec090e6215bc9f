//! Steps of the wall clocks of real processes.

use crate::support::{TestNetwork, wait_until};
use gerdt_devnet::{DevnetOptions, Node};
use serde_json::Value;
use std::fs;

async fn wait_for_clock_status(network: &TestNetwork, node: &Node, expected: &str) {
    let arguments = format!("status --validator {}", node.rpc_url.as_ref().unwrap());
    wait_until(expected, async || {
        let status: Value = network.run_json(&arguments).await;
        status["node"]["components"]["clock"].as_str().unwrap().contains(expected)
    })
    .await;
}

#[tokio::test]
async fn jobs_settle_while_clocks_step_and_a_wrong_clock_is_named() {
    let mut network = TestNetwork::create(DevnetOptions::default()).await;
    let nodes = network.devnet.get_manifest().nodes.clone();
    nodes.iter().try_for_each(Node::enable_clock_offset).unwrap();
    network.devnet.start_network().await.unwrap();

    nodes[0].set_clock_offset_s(-120).unwrap();
    wait_for_clock_status(&network, &nodes[0], "s behind the validators' median").await;
    let has_warning = async || {
        fs::read_to_string(nodes[0].get_log_path()).unwrap().contains("the system clock is")
    };
    wait_until("the log names the clock", has_warning).await;

    // A timer on the wall clock would now wait for a day.
    for (batch_id, offset_s) in [("forward", 86_400), ("back", 0)] {
        nodes.iter().try_for_each(|node| node.set_clock_offset_s(offset_s)).unwrap();
        network.submit_jobs(batch_id, 2, 1_000_000).await;
        network.assert_settles_correctly(batch_id).await;
        wait_for_clock_status(&network, &nodes[0], "ok").await;
    }
}
