//! `gerdt devnet`

use super::worker;
use crate::context::{Context, block_on, run_until_interrupted};
use anyhow::{Result, ensure};
use gerdt_client::files::load_config;
use gerdt_devnet::{Devnet, DevnetOptions, LOCAL_HOST, NodeRole, authorize_watcher};
use gerdt_types::Role;
use std::{env::current_exe, num::NonZeroUsize, path::PathBuf};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create and start a network on this machine; returns once it accepts batches
    Up(Shape),
    /// Write the files of a network for several machines, each of which then runs `devnet start --host`
    Create {
        #[command(flatten)]
        shape: Shape,
        /// The machines that run validators
        #[arg(long, value_name = "HOST,...", value_delimiter = ',', default_value = LOCAL_HOST)]
        validator_hosts: Vec<String>,
        /// The machines that run executors and watchers
        #[arg(long, value_name = "HOST,...", value_delimiter = ',', default_value = LOCAL_HOST)]
        worker_hosts: Vec<String>,
    },
    /// Start stopped nodes and update devnet.json
    Start {
        #[command(flatten)]
        location: Location,
        /// The name of this machine in `devnet create`
        #[arg(long, default_value = LOCAL_HOST, conflicts_with = "nodes")]
        host: String,
        /// Names such as validator-0 [default: every node of the host]
        #[arg(value_name = "NODE")]
        nodes: Vec<String>,
    },
    /// Stop every node on this machine; the data is kept
    Down(Location),
    /// Authorize a watcher's key, and then run it. `devnet start` cannot wait to authorize it,
    /// because the validators may be on machines that start later
    #[command(hide = true)]
    Watcher {
        /// The client configuration of the watcher's account
        #[arg(long, value_name = "FILE")]
        authorizer: PathBuf,
        #[command(subcommand)]
        command: worker::Command,
    },
}

#[derive(clap::Args)]
pub struct Location {
    /// The directory of the network's keys, configuration, data and logs
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct Shape {
    #[command(flatten)]
    location: Location,
    /// Validator processes
    #[arg(long, value_name = "N", default_value_t = 4)]
    validators: usize,
    /// Executor processes
    #[arg(long, value_name = "N", default_value_t = 4)]
    executors: usize,
    /// Watcher processes, which check the batches submitted with client.toml
    #[arg(long, value_name = "N", default_value_t = 2)]
    watchers: usize,
    /// The jobs that each executor and watcher executes at a time
    #[arg(long, value_name = "N", default_value = "1")]
    worker_threads: NonZeroUsize,
    /// The ISO 4217 code of all amounts
    #[arg(long, value_name = "CODE", default_value = "EUR")]
    currency: String,
    #[cfg(feature = "adversaries")]
    #[command(flatten)]
    scenario: gerdt_testkit::adversary::Scenario,
    #[cfg(not(feature = "adversaries"))]
    #[command(flatten)]
    rules: gerdt_devnet::RuleOptions,
}

impl Shape {
    fn create_devnet(&self, base_options: DevnetOptions) -> Result<Devnet> {
        let options = DevnetOptions {
            validator_count: self.validators,
            executor_count: self.executors,
            watcher_count: self.watchers,
            worker_thread_count: self.worker_threads,
            currency: self.currency.clone(),
            ..base_options
        };
        Ok(self.write_devnet(options)?.detach())
    }

    #[cfg(feature = "adversaries")]
    fn write_devnet(&self, options: DevnetOptions) -> Result<Devnet> {
        let options = self.scenario.configure_options(options)?;
        let mut devnet = Devnet::create(&current_exe()?, &self.location.dir, &options)?;
        self.scenario.configure_nodes(&mut devnet)?;
        Ok(devnet)
    }

    #[cfg(not(feature = "adversaries"))]
    fn write_devnet(&self, mut options: DevnetOptions) -> Result<Devnet> {
        self.rules.configure_parameters(&mut options.parameters);
        Devnet::create(&current_exe()?, &self.location.dir, &options)
    }
}

impl Location {
    fn open_devnet(&self) -> Result<Devnet> {
        Ok(Devnet::open(&current_exe()?, &self.dir)?.detach())
    }
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        let mut devnet;
        match self {
            Self::Up(shape) => {
                devnet = shape.create_devnet(DevnetOptions::default())?.share_height_file();
                if let Err(error) = run_until_interrupted(devnet.start_network()) {
                    devnet.kill_nodes(|_| true)?;
                    return Err(error);
                }
            }
            Self::Create { shape, validator_hosts, worker_hosts } => {
                devnet = shape.create_devnet(DevnetOptions {
                    validator_hosts,
                    worker_hosts,
                    ..Default::default()
                })?;
            }
            Self::Start { location, host, nodes } if nodes.is_empty() => {
                devnet = location.open_devnet()?;
                let has_host = devnet.get_manifest().nodes.iter().any(|node| node.host == host);
                ensure!(has_host, "the devnet has no node on --host {host:?}");
                devnet.start_nodes(|node| node.host == host)?;
            }
            Self::Start { location, nodes, .. } => {
                devnet = location.open_devnet()?;
                nodes.iter().try_for_each(|name| devnet.get_node(name).map(drop))?;
                devnet.start_nodes(|node| nodes.contains(&node.name))?;
            }
            Self::Watcher { authorizer, command } => {
                let config = load_config(context.get_config_path()?)?;
                return block_on(async {
                    authorize_watcher(&authorizer, &config).await?;
                    command.run(context, Role::Watcher).await
                });
            }
            Self::Down(location) => {
                devnet = location.open_devnet()?;
                devnet.kill_nodes(|_| true)?;
            }
        }
        print_devnet(context, &devnet)
    }
}

fn print_devnet(context: &Context, devnet: &Devnet) -> Result<()> {
    context.print_data(devnet.get_manifest(), |stdout| {
        for role in [NodeRole::Validator, NodeRole::Executor, NodeRole::Watcher] {
            let running_count = devnet.list_nodes(role).filter(|node| node.is_running()).count();
            writeln!(
                stdout,
                "{running_count} of {} {role}s running",
                devnet.list_nodes(role).count()
            )?;
        }
        writeln!(stdout, "client configuration: {}", devnet.get_client_config_path().display())
    })
}
