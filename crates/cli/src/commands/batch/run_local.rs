//! `gerdt batch run-local`

use super::{JobsFileArguments, report::print_report};
use crate::{context::Context, currency::CurrencyArgument, progress::Progress};
use anyhow::Result;
use gerdt_engine::Engine;
use gerdt_jobs_file::JobsFileOptions;
use gerdt_reference::execute_jobs_with_data;
use gerdt_vm::{MACHINE_VERSION, MachineVersion};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    input: JobsFileArguments,
    /// The execution engine, such as `interpreter`; the default is the fastest available
    #[arg(long)]
    engine: Option<Engine>,
    /// Run RV64GC programs on this machine version, 2 or 3; a batch from before protocol version 5 has 2
    #[arg(long, value_name = "VERSION", default_value_t = MACHINE_VERSION)]
    #[arg(value_parser = clap::value_parser!(u32).range(2..=i64::from(MACHINE_VERSION)))]
    machine_version: u32,
    #[command(flatten)]
    currency: CurrencyArgument,
}

impl Arguments {
    pub fn run(self, context: &Context) -> Result<()> {
        let currency = self.currency.initialize_format(context)?;
        let options = JobsFileOptions { currency, ..JobsFileOptions::default() };
        let (list, data) = self.input.load_jobs(options, true)?;
        let progress = Progress::new("jobs executed", list.jobs.len() as u64);
        let version = MachineVersion::for_batch(self.machine_version);
        let engine = self.engine.unwrap_or_default();
        let run = execute_jobs_with_data(&list, data, version, engine, move || {
            progress.increment_count()
        })?;
        print_report(context, &run.rows)
    }
}
