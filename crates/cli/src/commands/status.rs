//! `gerdt status`

use crate::context::Context;
use anyhow::{Context as _, Result, anyhow};
use gerdt_client::NetworkStatus;
use gerdt_types::{Lane, PROTOCOL_VERSION, api::NodeStatus, escape_text};
use serde::Serialize;
use std::io::{self, Write};

#[derive(clap::Args)]
pub struct Arguments {
    /// Ask only this validator, and add its own report, such as its sync progress
    #[arg(long, value_name = "URL")]
    validator: Option<String>,
}

#[derive(Serialize)]
struct StatusView<'a> {
    #[serde(flatten)]
    network: Option<&'a NetworkStatus>,
    #[serde(skip_serializing_if = "Option::is_none")]
    node: Option<NodeStatus>,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let mut config = context.load_client_config()?;
        let Some(url) = self.validator else {
            let network = config.create_client()?.fetch_status().await?;
            return StatusView { network: Some(&network), node: None }.print_status(context);
        };
        config.validator_urls = vec![url.clone()];
        let client = config.create_client()?;
        let node = client.fetch_node_status().await.with_context(|| url.clone())?;
        let network = match node.certified_height {
            Some(_) => client.fetch_status().await.map_err(Into::into),
            None => Err(anyhow!("{url} serves no verified height; its report gives the reason")),
        };
        // The node's report matters most when it cannot prove a height.
        StatusView { network: network.as_ref().ok(), node: Some(node) }.print_status(context)?;
        network.map(drop)
    }
}

impl StatusView<'_> {
    fn print_status(&self, context: &Context) -> Result<()> {
        context.print_data(self, |stdout| {
            self.network.iter().try_for_each(|network| write_network(stdout, network))?;
            self.node.iter().try_for_each(|node| write_node(stdout, node))
        })
    }
}

fn write_network(output: &mut dyn Write, status: &NetworkStatus) -> io::Result<()> {
    let state = match status.stalled_lanes[..] {
        _ if !status.has_quorum => "no quorum",
        _ if status.is_migrating => "migrating the state; windows and transactions wait",
        [] => "finalizing blocks",
        [Lane::Claim] => "finalizing blocks, but leases are not expiring",
        _ if status.stalled_lanes.contains(&Lane::Challenge) => {
            "finalizing blocks, but windows are not closing"
        }
        _ => "finalizing blocks, but the windows of challenged jobs are not closing",
    };
    writeln!(output, "chain       {} ({})", escape_text(&status.chain_name), status.chain_id)?;
    let version = status.protocol_version;
    writeln!(output, "protocol    {version} (this binary supports up to {PROTOCOL_VERSION})")?;
    writeln!(output, "height      {} ({:.1} s old)", status.height, status.block_age_s)?;
    writeln!(output, "state       {state}")?;
    for lane in &status.stalled_lanes {
        let (name, lag_blocks) = (lane.get_name(), status.inclusion_lag_blocks[lane]);
        writeln!(output, "stalled     the {name} lane is {lag_blocks} blocks behind")?;
    }
    writeln!(output, "validators  {} (quorum {})", status.validator_count, status.quorum_count)?;
    writeln!(output, "served by   {}", escape_text(&status.validator_url))
}

fn write_node(output: &mut dyn Write, node: &NodeStatus) -> io::Result<()> {
    writeln!(output, "\nreported by the validator (unverified)")?;
    writeln!(
        output,
        "executed    {} of {} final blocks",
        node.executed_height, node.finalized_height
    )?;
    writeln!(output, "voting      {} (epoch {}, view {})", node.is_voting, node.epoch, node.view)?;
    // A follower holds no shards.
    if node.is_voting {
        let is_complete = node.is_repair_complete(0);
        let storage = if is_complete { "complete" } else { "incomplete; wipe no other validator" };
        writeln!(output, "storage     {storage}")?;
    }
    for lane in &node.lanes {
        let state = if lane.is_synced { "" } else { ", resyncing after a loss" };
        writeln!(
            output,
            "lane        {}: {} pending{state}",
            lane.lane.get_name(),
            lane.transaction_count
        )?;
    }
    node.components.iter().try_for_each(|(name, state)| {
        writeln!(output, "{}", escape_text(&format!("{name:<11} {state}")))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::{Hash, PublicKey};

    #[test]
    fn a_report_cannot_control_the_terminal() {
        let node = NodeStatus {
            protocol_version: PROTOCOL_VERSION,
            chain_id: Hash([0; 32]),
            operator_key: PublicKey([0; 32]),
            certified_height: None,
            executed_height: 0,
            finalized_height: 0,
            epoch: 0,
            view: 0,
            is_voting: false,
            timeout_doubling_count: 0,
            equivocators: Vec::new(),
            lanes: Vec::new(),
            subscriber_count: 0,
            components: [("sync\u{2066}".into(), "\u{202e}enod\n".into())].into(),
            states: None,
        };
        let mut output = Vec::new();
        write_node(&mut output, &node).unwrap();
        let text = String::from_utf8(output).unwrap();
        assert!(text.ends_with("sync\\u{2066}       \\u{202e}enod\\n\n"), "{text:?}");
    }
}
