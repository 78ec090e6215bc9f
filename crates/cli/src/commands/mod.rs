//! One module per command. Doc comments on variants and arguments are the help text.

mod account;
#[cfg(feature = "adversaries")]
mod adversary;
pub mod batch;
#[cfg(feature = "adversaries")]
mod bench;
mod dashboard;
mod dataset;
#[cfg(feature = "adversaries")]
mod demo;
mod devnet;
mod enrolment;
mod events;
mod evidence;
mod follower;
mod genesis;
mod help_markdown;
mod job;
mod key;
mod model;
mod monitor;
mod payment;
mod policy;
mod preflight;
mod receipt;
mod result;
mod rules;
mod sdk;
mod settle;
mod status;
mod validator;
mod validator_set;
mod vm;
mod watch;
mod worker;
mod worker_metrics;

pub use watch::UncoveredSettlements;

use crate::context::{Context, block_on, block_on_threads};
use crate::process::{disable_core_dumps, exit_on_panic, exit_on_signal};
use anyhow::Result;
use gerdt_types::Role;

/// Precedes the error of a read that follows an operator's approval.
const SAVED_APPROVAL_CONTEXT: &str = "the approval is saved, but its status could not be read";
const SAVED_WITHDRAWAL_CONTEXT: &str = "the withdrawal is saved, but its status could not be read";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Settle a small batch on a temporary network with a lying executor
    #[cfg(feature = "adversaries")]
    Demo(demo::Arguments),
    /// Run a test network of real processes
    #[command(subcommand)]
    Devnet(devnet::Command),
    /// Measure a scenario on real processes and check every answer
    #[command(subcommand)]
    #[cfg(feature = "adversaries")]
    Bench(bench::Command),
    /// Show the certified height and whether blocks are becoming final
    Status(status::Arguments),
    /// Submit a file of jobs, wait for them and write the payment file; safe to interrupt and repeat
    #[command(after_help = settle::EXIT_STATUSES)]
    Settle(Box<settle::Arguments>),
    /// Submit, follow and report batches of jobs
    #[command(subcommand)]
    Batch(batch::Command),
    /// Inspect one job, or pay for its replay
    #[command(subcommand)]
    Job(job::Command),
    /// Download the bytes of a job's result
    #[command(subcommand)]
    Result(result::Command),
    /// Upload and download directories that jobs read
    #[command(subcommand)]
    Dataset(dataset::Command),
    /// Export, approve, hold and release payments
    #[command(subcommand)]
    Payment(payment::Command),
    /// Show and prove what one beneficiary is owed and has been paid
    #[command(subcommand)]
    Policy(policy::Command),
    /// Export the proofs of a settled batch, and verify them offline
    #[command(subcommand)]
    Evidence(evidence::Command),
    /// Print docs/reference/cli.md
    #[command(hide = true)]
    HelpMarkdown,
    /// Run guest programs without a network
    #[command(subcommand)]
    Vm(vm::Command),
    /// Compile a model in C; needs Debian's gcc-riscv64-linux-gnu
    Cc(sdk::CompilerArguments),
    /// Compile a model in C++; needs Debian's g++-riscv64-linux-gnu
    #[command(name = "c++")]
    Cpp(sdk::CompilerArguments),
    /// Compile a model in Fortran; needs Debian's gfortran-riscv64-linux-gnu
    Fortran(sdk::CompilerArguments),
    /// Write the SDK's headers and compiler scripts to a directory, for CMake, clang or a native build
    Sdk(sdk::Arguments),
    /// Order blocks and serve proofs
    #[command(subcommand)]
    Validator(validator::Command),
    /// Execute final blocks and serve proofs, without voting
    #[command(subcommand)]
    Follower(follower::Command),
    /// Execute leased jobs, claim their results and defend them
    #[command(subcommand)]
    Executor(worker::Command),
    /// Check the executors' claims and challenge wrong ones
    #[command(subcommand)]
    Watcher(worker::Command),
    /// Check chosen batches or beneficiaries without being their verifier; takes a worker's --config
    Watch(watch::Arguments),
    /// Check a node's configuration, keys, disk, limits, peers and clock before it starts
    Preflight(preflight::Arguments),
    /// Generate keys and configurations
    #[command(subcommand)]
    Key(key::Command),
    /// Create and verify the genesis of a chain
    #[command(subcommand)]
    Genesis(genesis::Command),
    /// Add and remove validators and rotate their keys
    #[command(subcommand)]
    ValidatorSet(validator_set::Command),
    /// Change parameters, programs' caps and default owners by the validators' approval
    #[command(subcommand)]
    Rules(rules::Command),
    /// Manage an account's funds, keys and workers
    #[command(subcommand)]
    Account(account::Command),
    /// Fund a separate account for bonds, which limits what workers can lose
    #[command(subcommand)]
    Bond(account::BondCommand),
    /// Serve verified Prometheus metrics of the chain and of the configured owner's batches
    Monitor(monitor::Arguments),
    /// Serve a web page and a JSON API of batches, payments and accounts, from verified data
    Dashboard(dashboard::Arguments),
    /// Print or post what has happened: batch settled, cut-off at risk, fraud proven, quorum lost
    Events(events::Arguments),
}

impl Command {
    fn install_signal_handlers(&self) -> Result<()> {
        match self {
            Self::Validator(_) | Self::Follower(_) | Self::Monitor(_) | Self::Dashboard(_) => {
                exit_on_signal(0)
            }
            Self::Events(events::Arguments { follow: true, .. }) => exit_on_signal(0),
            // These clean up or drain first.
            #[cfg(feature = "adversaries")]
            Self::Demo(_) | Self::Bench(_) => Ok(()),
            Self::Devnet(_) | Self::Executor(_) | Self::Watcher(_) => Ok(()),
            _ if std::process::id() == 1 => exit_on_signal(1),
            _ => Ok(()),
        }
    }

    /// Returns whether this command runs unattended, so that nobody may be reading its logs.
    fn is_daemon(&self) -> bool {
        matches!(
            self,
            Self::Validator(validator::Command::Run { .. })
                | Self::Devnet(devnet::Command::Watcher { .. })
                | Self::Follower(_)
                | Self::Executor(_)
                | Self::Watcher(_)
                | Self::Watch(_)
                | Self::Monitor(_)
                | Self::Dashboard(_)
                | Self::Events(events::Arguments { follow: true, .. })
        )
    }

    pub fn run(self, context: &Context) -> Result<()> {
        self.install_signal_handlers()?;
        // A replay holds no key, and must stay the owner of its files in /proc.
        if !matches!(self, Self::Validator(validator::Command::Replay { .. })) {
            disable_core_dumps()?;
        }
        if self.is_daemon() {
            crate::stderr::start_writer_thread()?;
            exit_on_panic();
        }
        match self {
            #[cfg(feature = "adversaries")]
            Self::Demo(arguments) => crate::context::run_until_interrupted(arguments.run(context)),
            Self::Devnet(command) => command.run(context),
            #[cfg(feature = "adversaries")]
            Self::Bench(command) => command.run(context),
            Self::Status(arguments) => block_on(arguments.run(context)),
            Self::Settle(arguments) => block_on(arguments.run(context)),
            Self::Batch(command) => command.run(context),
            Self::Vm(vm::Command::Run(arguments)) => arguments.run(context),
            Self::Cc(arguments) => arguments.run("gcc"),
            Self::Cpp(arguments) => arguments.run("g++"),
            Self::Fortran(arguments) => arguments.run("gfortran"),
            Self::Sdk(arguments) => arguments.run(),
            Self::Validator(command) => command.run(context),
            Self::Follower(command) => command.run(context),
            Self::Executor(command) => block_on(command.run(context, Role::Executor)),
            Self::Watcher(command) => block_on(command.run(context, Role::Watcher)),
            // On one thread, the files and memory mappings of many short jobs delay every poll.
            Self::Watch(arguments) => {
                block_on_threads(watch::RUNTIME_THREAD_COUNT, arguments.run(context))
            }
            Self::Preflight(arguments) => block_on(arguments.run(context)),
            Self::Key(command) => command.run(context),
            Self::Genesis(command) => command.run(context),
            Self::ValidatorSet(command) => block_on(command.run(context)),
            Self::Rules(command) => block_on(command.run(context)),
            Self::Account(command) => block_on(command.run(context)),
            Self::Bond(command) => block_on(command.run(context)),
            Self::Dashboard(arguments) => {
                block_on_threads(dashboard::RUNTIME_THREAD_COUNT, arguments.run(context))
            }
            Self::Events(arguments) => block_on(arguments.run(context)),
            Self::Monitor(arguments) => block_on(arguments.run(context)),
            Self::Result(command) => block_on(command.run(context)),
            Self::Dataset(command) => block_on(command.run(context)),
            Self::Payment(command) => block_on(command.run(context)),
            Self::Policy(command) => command.run(context),
            Self::Evidence(command) => command.run(context),
            Self::HelpMarkdown => help_markdown::print_reference(),
            Self::Job(command) => block_on(command.run(context)),
        }
    }
}
