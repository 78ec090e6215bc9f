//! The text form of a batch's plan.

use gerdt_client::{BatchPlan, Bottleneck, FundsEstimate, PlannedRate};
use jiff::{SignedDuration, Timestamp};
use std::io::{self, Write};

pub fn write_plan(output: &mut dyn Write, plan: &BatchPlan, currency: &str) -> io::Result<()> {
    let FundsEstimate { total_limit, total_fees, max_bond, total_bond, .. } = plan.funds;
    let FundsEstimate { min_required, max_required, available, export_fees, max_fees, .. } =
        plan.funds;
    writeln!(output, "jobs    {}, {} on one core", plan.job_count, format_duration(plan.work_s))?;
    writeln!(output, "machine version {}", plan.machine_version)?;
    for &PlannedRate { program, rate, cap } in &plan.rates {
        write!(output, "rate    {:.2e} steps/s for program {program}", rate as f64)?;
        match cap < rate {
            true => writeln!(output, "; windows assume its cap, {:.2e}", cap as f64)?,
            false => writeln!(output)?,
        }
    }
    writeln!(output, "escrow  {total_limit} {currency}, of a balance of {available}")?;
    writeln!(
        output,
        "fees    {total_fees} {currency}, and about {export_fees} for the export; at most {max_fees} in all if others fill the blocks"
    )?;
    writeln!(
        output,
        "bonds   up to {max_bond} {currency} a job and {total_bond} in all, from the executors"
    )?;
    let cause = match plan.limited_by {
        Bottleneck::Window => "the window of the longest job",
        Bottleneck::ExecutorCores => "the executors' cores",
        Bottleneck::VerifierCores => "a verifier's cores",

        Bottleneck::WatchCores => "the chain parameter watch_cores",
    };
    write!(output, "finish  in about {}", format_duration(plan.duration_s))?;
    if let Ok(time) =
        Timestamp::now().checked_add(SignedDuration::from_secs(plan.duration_s as i64))
    {
        write!(output, " ({})", time.strftime("%Y-%m-%d %H:%M UTC"))?;
    }
    writeln!(output, ", limited by {cause}")?;
    if plan.late_close.is_some() {
        writeln!(output, "warning: a close over a day away needs --allow-late-close")?;
    }
    if plan.executor_core_count == 0 {
        writeln!(
            output,
            "warning: no executor is active that is independent of the verifiers, serves this account and runs this machine version"
        )?;
    }
    if !plan.is_default_owner {
        writeln!(
            output,
            "warning: only executors that list this account in `owners` run its jobs; validators can change that with `gerdt rules propose --add-owner`"
        )?;
    }
    if available < max_required {
        writeln!(
            output,
            "warning: the batch needs {min_required}, or up to {max_required} if congestion raises the fees; a balance of {available} could then run out before the last job"
        )?;
    }
    Ok(())
}

fn format_duration(duration_s: f64) -> String {
    match duration_s {
        ..120.0 => format!("{duration_s:.1} s"),
        ..7200.0 => format!("{:.1} min", duration_s / 60.0),
        _ => format!("{:.1} h", duration_s / 3600.0),
    }
}
