//! The `gerdt` command. Data goes to stdout; progress, logs and errors go to stderr.

mod allocator;
mod commands;
mod context;
mod currency;
mod exit_status;
mod json_file;
mod log_writer;
mod metrics_server;
mod output;
mod output_files;
mod process;
mod progress;
mod stderr;

use clap::Parser;
use context::Context;
use exit_status::{PARTIAL_STATUS, StatusError};
use std::process::ExitCode;

/// Settles heavy deterministic computations on a Byzantine fault tolerant ledger.
#[derive(Parser)]
#[command(name = "gerdt", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten, next_help_heading = "Global options")]
    context: Context,
    /// Exit when stdin closes, which ties a node to the process that started it
    #[arg(long, global = true, hide = true)]
    exit_on_stdin_eof: bool,
}

fn main() -> ExitCode {
    let Cli { command, context, exit_on_stdin_eof } = Cli::parse();
    if exit_on_stdin_eof {
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(1)
        });
    }
    process::raise_descriptor_limit();
    process::exit_on_damaged_input();
    output::initialize_logging(context.json);
    match command.run(&context) {
        Ok(()) => {
            stderr::write_final_line(&[]);
            ExitCode::SUCCESS
        }
        Err(error) => {
            output::print_fatal_error(format_args!("{error:#}"));
            match error.downcast_ref::<StatusError>() {
                Some(error) => error.status.into(),
                None if error.is::<commands::UncoveredSettlements>() => PARTIAL_STATUS.into(),
                None => ExitCode::FAILURE,
            }
        }
    }
}
