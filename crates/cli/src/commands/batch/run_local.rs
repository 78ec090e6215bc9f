//! `gerdt batch run-local`

use super::{JobsFileArguments, report::print_report};
use crate::{
    context::Context, currency::CurrencyArgument, output::print_message, progress::Progress,
};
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
    #[command(flatten)]
    currency: CurrencyArgument,
}

impl Arguments {
    pub fn run(self, context: &Context) -> Result<()> {
        let currency = self.currency.initialize_format(context)?;
        let options = JobsFileOptions { currency, ..JobsFileOptions::default() };
        let (list, files) = self.input.load_jobs(options, None, true)?;
        match context.json {
            true => print_message(serde_json::json!({ "machine_version": MACHINE_VERSION })),
            false => print_message(format_args!(
                "machine version {MACHINE_VERSION}, as for a new batch; `evidence rerun` checks a stored one"
            )),
        }
        let progress = Progress::new("jobs executed", list.jobs.len() as u64);
        let engine = self.engine.unwrap_or_default();
        let run =
            execute_jobs_with_data(&list, files, MachineVersion::LATEST, engine, move || {
                progress.increment_count()
            })?;
        print_report(context, &run.rows)
    }
}
