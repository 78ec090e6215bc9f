//! `gerdt bench`

use crate::context::{Context, run_until_interrupted};
use anyhow::Result;
use gerdt_testkit::bench::{
    BenchReport, JobOptions, catastrophe, chaos, disputes, ledger, night, rejoin, vm,
};
use serde::Serialize;
use serde_json::Value;
use std::io::{self, Write};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Settle a batch and compare the time with the compute floor
    Night(night::NightOptions),
    /// Settle many owners' batches beside adversaries, preemptions and a lost region
    Catastrophe(catastrophe::CatastropheOptions),
    /// Kill and restart one machine's nodes on the schedule of `bench catastrophe --network DIR`
    CatastropheFaults(catastrophe::InjectorOptions),
    /// Time the return of a validator that is far behind, under load and with lying peers
    Rejoin(rejoin::RejoinOptions),
    /// Prepare one machine's validators, before their first start, for `bench rejoin --network DIR --wipe`
    PrepareRejoin(rejoin::SetupOptions),
    /// Print the jobs file that `bench night` generates
    Jobs {
        #[command(flatten)]
        options: JobOptions,
        /// Determines the jobs
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// Offer signed transfers at a fixed rate and measure their finality
    Ledger(ledger::LedgerOptions),
    /// Defend one long job against many sybils, with ordinary jobs beside it
    Flood(disputes::FloodOptions),
    /// Resolve many simultaneous disputes, with ordinary jobs beside them
    Storm(disputes::StormOptions),
    /// Record clients' requests and replies while nodes fail, and check them against each promise
    Chaos(chaos::ChaosOptions),
    /// Compare the engine with native code, and time a defender's hashing
    Vm(vm::VmOptions),
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Jobs { options, seed } => {
                let text = options.generate_csv(seed)?;
                context.print_data(&text, |stdout| stdout.write_all(text.as_bytes()))
            }
            Self::Night(options) => run_benchmark(context, night::run_night(options)),
            Self::Catastrophe(options) => {
                run_benchmark(context, catastrophe::run_catastrophe(options))
            }
            Self::CatastropheFaults(options) => {
                run_until_interrupted(catastrophe::run_injector(options))
            }
            Self::Rejoin(options) => run_benchmark(context, rejoin::run_rejoin(options)),
            Self::PrepareRejoin(options) => rejoin::prepare_host(&options),
            Self::Ledger(options) => run_benchmark(context, ledger::run_ledger(options)),
            Self::Flood(options) => run_benchmark(context, disputes::run_flood(options)),
            Self::Storm(options) => run_benchmark(context, disputes::run_storm(options)),
            Self::Chaos(options) => {
                let report = run_until_interrupted(chaos::run_chaos(options))?;
                print_report(context, &report)?;
                report.ensure_success()
            }
            Self::Vm(options) => {
                let report = run_until_interrupted(vm::run_vm(options))?;
                context.print_data(&report, |stdout| write_vm_figures(stdout, &report.figures))?;
                report.violations.ensure_none()
            }
        }
    }
}

/// Prints the report, and then fails if it shows a broken promise.
fn run_benchmark<F: Serialize>(
    context: &Context,
    benchmark: impl Future<Output = Result<BenchReport<F>>>,
) -> Result<()> {
    let report = run_until_interrupted(benchmark)?;
    print_report(context, &report)?;
    report.violations.ensure_none()
}

fn print_report(context: &Context, report: &impl Serialize) -> Result<()> {
    context.print_data(report, |stdout| write_figures(stdout, "", &serde_json::to_value(report)?))
}

fn write_vm_figures(output: &mut dyn Write, figures: &vm::VmFigures) -> io::Result<()> {
    writeln!(
        output,
        "program            M steps/s  engine_s  native_s  x native  worst  commitments"
    )?;
    for program in &figures.programs {
        let vm::ProgramFigures { name, engine_s, native_s, native_ratio, .. } = program;
        let speed = program.step_count as f64 / engine_s / 1e6;
        write!(output, "{name:<18} {speed:9.0} {engine_s:9.3} {native_s:9.3} {native_ratio:9.2} ")?;
        writeln!(
            output,
            "{:6.2} {:11.1}%",
            program.worst_native_ratio, program.commitment_percent
        )?;
    }
    let mut summary = serde_json::to_value(figures)?;
    summary["programs"] = Value::Array(Vec::new());
    write_figures(output, "", &summary)
}

/// Writes one line per figure, named by its path in the JSON form.
fn write_figures(output: &mut dyn Write, path: &str, value: &Value) -> io::Result<()> {
    let name = path.trim_start_matches('.');
    match value {
        Value::Object(fields) => fields
            .iter()
            .try_for_each(|(key, field)| write_figures(output, &format!("{path}.{key}"), field)),
        Value::Array(items) => items
            .iter()
            .enumerate()
            .try_for_each(|(index, item)| write_figures(output, &format!("{path}.{index}"), item)),
        _ => match value.as_f64().filter(|_| value.is_f64()) {
            Some(number) => writeln!(output, "{name:<40} {number:.3}"),
            None => writeln!(output, "{name:<40} {value}"),
        },
    }
}
