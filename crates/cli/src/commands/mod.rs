//! One module per command. Doc comments on variants and arguments are the help text.

mod batch;
mod bench;
mod demo;
mod devnet;
mod help_markdown;
mod job;
mod payment;
mod result;
mod status;
mod validator;
mod vm;
mod worker;

use crate::context::{Context, block_on, run_until_interrupted};
use anyhow::Result;
use gerdt_types::Role;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Settle a small batch on a temporary network with a lying executor
    Demo(demo::Arguments),
    /// Run a test network of real processes
    #[command(subcommand)]
    Devnet(devnet::Command),
    /// Measure a scenario on real processes and check every answer
    #[command(subcommand)]
    Bench(bench::Command),
    /// Show the certified height and whether blocks are becoming final
    Status(status::Arguments),
    /// Submit, follow and report batches of jobs
    #[command(subcommand)]
    Batch(batch::Command),
    /// Inspect one job
    #[command(subcommand)]
    Job(job::Command),
    /// Download the bytes of a job's result
    #[command(subcommand)]
    Result(result::Command),
    /// Export, hold and release payments
    #[command(subcommand)]
    Payment(payment::Command),
    /// Print docs/cli.md
    #[command(hide = true)]
    HelpMarkdown,
    /// Run guest programs without a network
    #[command(subcommand)]
    Vm(vm::Command),
    /// Order blocks and serve proofs
    #[command(subcommand)]
    Validator(validator::Command),
    /// Execute leased jobs, claim their results and defend them
    #[command(subcommand)]
    Executor(worker::Command),
    /// Check the executors' claims and challenge wrong ones
    #[command(subcommand)]
    Watcher(worker::Command),
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Demo(arguments) => run_until_interrupted(arguments.run(context)),
            Self::Devnet(command) => command.run(context),
            Self::Bench(command) => command.run(context),
            Self::Status(arguments) => block_on(arguments.run(context)),
            Self::Batch(command) => command.run(context),
            Self::Vm(vm::Command::Run(arguments)) => arguments.run(),
            Self::Validator(command) => command.run(context),
            Self::Executor(command) => block_on(command.run(context, Role::Executor)),
            Self::Watcher(command) => block_on(command.run(context, Role::Watcher)),
            Self::Result(command) => block_on(command.run(context)),
            Self::Payment(command) => block_on(command.run(context)),
            Self::HelpMarkdown => help_markdown::print_reference(),
            Self::Job(command) => block_on(command.run(context)),
        }
    }
}
