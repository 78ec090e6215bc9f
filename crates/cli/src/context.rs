//! The options that every command takes.

use crate::output;
use anyhow::{Context as _, Result, bail};
use gerdt_client::{Client, ClientConfig};
use gerdt_types::Height;
use serde::Serialize;
use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};
use tokio::signal::unix::{SignalKind, signal};

#[derive(Clone, clap::Args)]
pub struct Context {
    /// Print data and logs as JSON
    #[arg(long, global = true)]
    pub json: bool,
    /// The configuration file of the client or node
    #[arg(long, global = true, env = "GERDT_CONFIG", hide_env_values = true, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl Context {
    /// Returns the path given by `--config` or `GERDT_CONFIG`.
    pub fn get_config_path(&self) -> Result<&Path> {
        self.config.as_deref().context(
            "no configuration: pass --config FILE or set GERDT_CONFIG \
             (`gerdt devnet up --dir D` writes D/client.toml)",
        )
    }

    pub fn load_client_config(&self) -> Result<ClientConfig> {
        Ok(ClientConfig::load(self.get_config_path()?)?)
    }

    /// The operator's key, if the command has one, replaces the configured one as the credential.
    pub fn create_operator_client(&self, operator_key_file: Option<&Path>) -> Result<Client> {
        let mut config = self.load_client_config()?;
        if let Some(path) = operator_key_file {
            (config.key_file, config.account, config.signer) = (Some(path.into()), None, None);
        }
        Ok(config.create_client()?)
    }

    /// Prints `value` as JSON under `--json`, and otherwise calls `write_text`.
    pub fn print_data(
        &self,
        value: &impl Serialize,
        write_text: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> Result<()> {
        output::write_stdout(|stdout| {
            if !self.json {
                return write_text(stdout);
            }
            serde_json::to_writer_pretty(&mut *stdout, value)?;
            writeln!(stdout)
        })
    }

    /// Prints `url` on its own thread, because a blocked or failing stdout must not stop a server.
    pub fn print_server_url(&self, url: String) {
        let (context, value) = (self.clone(), serde_json::json!({ "url": url }));
        std::thread::spawn(move || context.print_data(&value, |stdout| writeln!(stdout, "{url}")));
    }

    /// Prints the height of a list on stderr, so that stdout stays one CSV table or JSON array.
    pub fn print_height(&self, height: Height) {
        match self.json {
            true => output::print_message(serde_json::json!({ "height": height })),
            false => output::print_message(format_args!("height {height}")),
        }
    }
}

/// Runs `future` on a new runtime with `thread_count` threads.
pub fn block_on_threads(
    thread_count: usize,
    future: impl Future<Output = Result<()>>,
) -> Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(thread_count).enable_all().build()?.block_on(future)
}

/// Runs `future` on a new single-threaded runtime.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}

/// Runs `future` on all cores. SIGINT or SIGTERM drops it, so that its destructors stop the
/// processes and delete the files that it created.
pub fn run_until_interrupted<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            result = future => result,
            _ = interrupt.recv() => bail!("interrupted by SIGINT"),
            _ = terminate.recv() => bail!("interrupted by SIGTERM"),
        }
    });
    runtime.shutdown_background();
    result
}
