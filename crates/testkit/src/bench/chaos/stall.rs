//! Describes what a chaos run is waiting for, so that a hang names its client, job and node.

use super::history::read_time_ms;
use super::load::Load;
use gerdt_client::Client;
use gerdt_types::tables::{Jobs, Tasks, Workers};
use std::{convert::Infallible, time::Duration};
use tokio::time::{sleep, timeout};

/// A client that has had no reply for this long is stalled. It is also the period of the report.
const STALL_DURATION: Duration = Duration::from_secs(60);
const READ_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_ROW_COUNT: usize = 10;

impl Load {
    /// Logs [`Self::describe_stall`] periodically, for the case that the run is killed.
    pub async fn log_stalls(&self, client: &Client) -> Infallible {
        loop {
            sleep(STALL_DURATION).await;
            tracing::warn!("still waiting:\n{}", self.describe_stall(client).await);
        }
    }

    /// Returns one line for each stalled client, each validator, and the first unfinished rows.
    pub async fn describe_stall(&self, client: &Client) -> String {
        let min_end_ms = read_time_ms() - STALL_DURATION.as_millis() as u64;
        let mut lines = Vec::new();
        for name in self.list_live_clients() {
            let events = self.history.list_client_events(&name);
            if !events.iter().any(|event| event.reply.is_ok() && event.end_ms >= min_end_ms) {
                let call = events.last().map(|event| (&event.request, event.reply.as_ref().err()));
                lines.push(format!("client {name:?}: last call and error {call:?}"));
            }
        }
        for node in &self.validators {
            let status = timeout(READ_TIMEOUT, self.fetch_status(node)).await;
            let status = status
                .unwrap_or_else(|error| Err(error.into()))
                .map(|status| (status.is_voting, status.executed_height, status.components));
            lines.push(format!(
                "{}: is_voting, executed_height and components {status:?}",
                node.name
            ));
        }
        let rows = timeout(READ_TIMEOUT, describe_unfinished_rows(client)).await;
        match rows.unwrap_or_else(|error| Err(error.into())) {
            Ok(rows) => lines.extend(rows),
            Err(error) => lines.push(format!("cannot read the ledger: {error}")),
        }
        lines.join("\n")
    }
}

async fn describe_unfinished_rows(client: &Client) -> anyhow::Result<Vec<String>> {
    fn describe_rows(rows: impl Iterator<Item: std::fmt::Debug>) -> Vec<String> {
        rows.take(MAX_ROW_COUNT).map(|row| format!("{row:?}")).collect()
    }
    let (jobs, tasks, workers) = tokio::try_join!(
        client.scan_rows::<Jobs>(&()),
        client.scan_rows::<Tasks>(&()),
        client.scan_rows::<Workers>(&())
    )?;
    let sections = [
        vec![format!("unfinished jobs, tasks and workers at height {}:", jobs.height)],
        describe_rows(jobs.value.iter().filter(|(_, job)| !job.has_ended())),
        describe_rows(tasks.value.iter()),
        describe_rows(
            workers.value.iter().filter(|(_, row)| row.is_suspended || row.used_slot_count > 0),
        ),
    ];
    Ok(sections.concat())
}
