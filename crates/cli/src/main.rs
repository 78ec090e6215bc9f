//! The `gerdt` command. Data goes to stdout; progress, logs and errors go to stderr.

mod commands;
mod context;
mod output;
mod progress;

use clap::Parser;
use context::Context;
use std::process::ExitCode;

/// Settles heavy deterministic computations on a Byzantine fault tolerant ledger.
#[derive(Parser)]
#[command(name = "gerdt", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten, next_help_heading = "Global options")]
    context: Context,
}

fn main() -> ExitCode {
    let Cli { command, context } = Cli::parse();
    output::initialize_logging(context.json);
    match command.run(&context) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output::print_message(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}
