//! Standard output, standard error and logging.

use crate::log_writer::{LogWriter, MAX_MESSAGE_BYTES};
use crate::stderr;
use anyhow::{Context, Result};
use std::{
    fmt::Display,
    io::{self, BufWriter, IsTerminal, Write},
};
use tracing_subscriber::EnvFilter;

const DEFAULT_LOG_FILTER: &str = "error,gerdt=info";

/// Sends logs to stderr, filtered by `RUST_LOG`.
pub fn initialize_logging(is_json: bool) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| DEFAULT_LOG_FILTER.into());
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| LogWriter);
    match is_json {
        true => builder.json().init(),
        false => builder.with_ansi(io::stderr().is_terminal()).init(),
    }
}

/// Calls `write_data` on buffered stdout. A reader that closes the pipe early is not an error.
pub fn write_stdout(write_data: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> Result<()> {
    let mut stdout = BufWriter::new(io::stdout().lock());
    match write_data(&mut stdout).and_then(|()| stdout.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to stdout"),
    }
}

/// Prints a line on stderr. Unlike `eprintln!`, it does not panic when stderr is closed.
pub fn print_message(message: impl Display) {
    stderr::write_line(format_line(message).as_bytes());
}

/// Prints the error that ends the process.
pub fn print_fatal_error(error: impl Display) {
    stderr::write_final_line(format_line(format_args!("error: {error}")).as_bytes());
}

fn format_line(message: impl Display) -> String {
    // A message may quote a file or reply of another party, which must not control the terminal.
    let lines = Vec::from_iter(message.to_string().split('\n').map(gerdt_types::escape_text));
    // Space for the log tail of a devnet node, which an error may include.
    gerdt_types::abbreviate_text(&lines.join("\n"), 4 * MAX_MESSAGE_BYTES) + "\n"
}

/// Tells the user that printed data is from a ledger that has stopped.
pub async fn warn_without_quorum(client: &gerdt_client::Client) {
    if let Some(status) = client.fetch_status().await.ok().filter(|status| !status.has_quorum) {
        print_message(format_args!(
            "warning: no quorum: this is the state at height {}, which is {:.0} s old",
            status.height, status.block_age_s
        ));
    }
}
