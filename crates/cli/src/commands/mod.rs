//! One module per command. Doc comments on variants and arguments are the help text.

mod batch;
mod job;
mod status;
mod validator;
mod vm;
mod worker;

use crate::context::{Context, block_on};
use anyhow::Result;
use gerdt_types::Role;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the certified height and whether blocks are becoming final
    Status(status::Arguments),
    /// Submit, follow and report batches of jobs
    #[command(subcommand)]
    Batch(batch::Command),
    /// Inspect one job
    #[command(subcommand)]
    Job(job::Command),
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
            Self::Status(arguments) => block_on(arguments.run(context)),
            Self::Batch(command) => command.run(context),
            Self::Vm(vm::Command::Run(arguments)) => arguments.run(),
            Self::Validator(command) => command.run(context),
            Self::Executor(command) => block_on(command.run(context, Role::Executor)),
            Self::Watcher(command) => block_on(command.run(context, Role::Watcher)),
            Self::Job(command) => block_on(command.run(context)),
        }
    }
}
