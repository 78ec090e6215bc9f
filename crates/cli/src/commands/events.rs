//! `gerdt events`.

use crate::context::Context;
use anyhow::{Context as _, Result, bail, ensure};
use gerdt_client::{Client, ClientConfig, files::get_parent_directory};
use gerdt_dashboard::events::{Detector, Event, EventLog, Webhook, parse_cursor};
use gerdt_settlement::Cutoff;
use gerdt_types::AccountId;
use reqwest::Url;
use std::{
    io::{self, BufWriter, Write},
    path::PathBuf,
};

#[derive(clap::Args)]
pub struct EventArguments {
    /// The daily payment cut-off, in UTC. A batch is due at the first one after its submission
    #[arg(long, value_name = "HH:MM", default_value = "06:00", value_parser = parse_daily_cutoff)]
    pub cutoff: jiff::civil::Time,
    /// The file that keeps the events [default: events-CHAIN-OWNER.jsonl, beside the height file]
    #[arg(long, value_name = "FILE")]
    event_log: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Arguments {
    /// Keep running, and wait for new events
    #[arg(long)]
    pub follow: bool,
    /// Start after the event with this cursor [default: at the first event, or where --webhook stopped]
    #[arg(long, value_name = "CURSOR", value_parser = parse_cursor)]
    after: Option<String>,
    /// Post each event to this URL until it accepts it, instead of printing it
    #[arg(long, value_name = "URL", requires = "webhook_secret_file", value_parser = parse_url)]
    webhook: Option<Url>,
    /// The secret that signs the posts: `whsec_` and Base64
    #[arg(long, value_name = "FILE", requires = "webhook")]
    webhook_secret_file: Option<PathBuf>,
    #[command(flatten)]
    events: EventArguments,
}

fn parse_daily_cutoff(text: &str) -> Result<jiff::civil::Time> {
    match text.parse() {
        Ok(Cutoff::TimeOfDay(time)) => Ok(time),
        _ => bail!("expected a time of day in UTC, without a date or zone, such as 06:00"),
    }
}

fn parse_url(text: &str) -> Result<Url> {
    let url = Url::parse(text)?;
    ensure!(["http", "https"].contains(&url.scheme()), "expected http:// or https://");
    Ok(url)
}

impl EventArguments {
    pub fn create_log(&self, config: &ClientConfig, client: &Client, owner: AccountId) -> EventLog {
        let height_file = config.height_file.as_ref().expect("a loaded configuration has one");
        let directory = get_parent_directory(height_file);
        EventLog::new(self.event_log.clone(), directory, client.get_chain_id(), owner)
    }
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let config = context.load_client_config()?;
        let (client, owner) = (config.create_client()?, config.resolve_batch_owner()?);
        let log = self.events.create_log(&config, &client, owner);
        let webhook = self.webhook.zip(self.webhook_secret_file);
        let webhook = webhook.map(|(url, path)| Webhook::new(url, &path, &log)).transpose()?;
        let saved_cursor = webhook.as_ref().map(Webhook::load_cursor).transpose()?.flatten();
        let mut cursor = self.after.or(saved_cursor);
        let detector = Detector::new(client, owner, self.events.cutoff, log.clone()).await;
        // Without validators, the logged events are still delivered before the error.
        let detection = match self.follow {
            true => {
                detector.start_detection();
                Ok(())
            }
            false => detector.detect_once().await,
        };
        loop {
            let events = match self.follow {
                true => log.wait_for_events(cursor).await?,
                false => log.read_events(cursor).await?,
            };
            let Some(last) = events.last() else { return Ok(detection?) };
            cursor = Some(last.cursor.clone());
            if let Some(webhook) = &webhook {
                webhook.deliver_events(&events).await?;
                continue;
            }
            // A slow reader must not stop the detection.
            let is_json = context.json;
            match tokio::task::spawn_blocking(move || print_events(&events, is_json)).await? {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
                result => result.context("cannot write to stdout")?,
            }
        }
    }
}

fn print_events(events: &[Event], is_json: bool) -> io::Result<()> {
    let mut stdout = BufWriter::new(io::stdout().lock());
    for event in events {
        match is_json {
            true => writeln!(stdout, "{}", serde_json::to_string(event)?)?,
            false => writeln!(stdout, "{event}")?,
        }
    }
    stdout.flush()
}
