//! The rules that `devnet` and `bench night` take on the command line.

use gerdt_types::Parameters;

/// Deviations from short windows and the default retention.
#[derive(Clone, Debug, clap::Args)]
pub struct RuleOptions {
    /// Use the production block interval, leases and windows
    #[arg(long)]
    pub production_rules: bool,
    /// Delete settled jobs' traces and results after this many blocks [default: one and seven days]
    #[arg(long, value_name = "N")]
    pub retention_blocks: Option<u64>,
    /// The cores with which a watcher checks a night [default: 64, or for `bench night` the workers' cores]
    #[arg(long, value_name = "N")]
    pub watch_cores: Option<u64>,
}

impl RuleOptions {
    pub fn configure_parameters(&self, parameters: &mut Parameters) {
        if self.production_rules {
            *parameters = Parameters::default();
        }
        parameters.watch_cores = self.watch_cores.unwrap_or(parameters.watch_cores);
        if let Some(block_count) = self.retention_blocks {
            parameters.retention_blocks = block_count;
            parameters.result_retention_blocks = block_count;
        }
    }
}
