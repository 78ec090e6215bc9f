//! `gerdt policy`. Only `show` uses the network or a configuration.

use super::{
    evidence::{BundleArguments, warn_of_unproven_holds},
    payment::format_payment,
};
use crate::{
    context::{Context, block_on},
    output::warn_without_quorum,
};
use anyhow::{Context as _, Result};
use gerdt_client::files::AtomicFile;
use gerdt_evidence::{export_policy_evidence, verify_policy_evidence};
use gerdt_payments::{LimitUsage, PolicyJob, PolicyStatement, PolicyTotals};
use gerdt_types::{Amount, PolicyLimit, validate_name};
use std::{
    io::{self, Write},
    path::PathBuf,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print everything that one beneficiary or policy is owed, was paid and has returned, in all batches
    Show(ShowArguments),
    /// Verify offline the bundle of `policy show --evidence`, and print its statement
    Verify(BundleArguments),
}

#[derive(clap::Args)]
pub struct ShowArguments {
    /// A beneficiary or a policy_id
    reference: String,
    /// Omit the batches that were submitted before this one; the command reads every job of the others
    #[arg(long, value_name = "ID")]
    from_batch: Option<String>,
    /// Also write the proofs to this file. It appears complete and verified, or not at all
    #[arg(long, value_name = "FILE")]
    evidence: Option<PathBuf>,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        let statement = match self {
            Self::Show(arguments) => block_on(arguments.fetch_statement(context))?,
            Self::Verify(bundle) => bundle.verify_with(verify_policy_evidence)?,
        };
        warn_of_unproven_holds(statement.has_unproven_holds);
        context.print_data(&statement, |stdout| write_statement(stdout, &statement))
    }
}

impl ShowArguments {
    async fn fetch_statement(self, context: &Context) -> Result<PolicyStatement> {
        let (reference, first_batch_id) = (&self.reference, self.from_batch.as_deref());
        validate_name("the reference", reference)?;
        let config = context.load_client_config()?;
        let (client, owner) = (config.create_client()?, config.resolve_batch_owner()?);
        let statement = match &self.evidence {
            None => client.fetch_policy_statement(owner, reference, first_batch_id).await?,
            Some(path) => {
                let file = AtomicFile::create(path)?;
                let bytes =
                    export_policy_evidence(&client, owner, reference, first_batch_id).await?;
                let statement = verify_policy_evidence(&bytes, client.get_genesis())
                    .context("the exported bundle is invalid")?;
                file.commit(|file| file.write_all(&bytes))?;
                statement
            }
        };
        warn_without_quorum(&client).await;
        Ok(statement)
    }
}

fn write_statement(output: &mut dyn Write, statement: &PolicyStatement) -> io::Result<()> {
    let PolicyStatement { owner, reference, height, jobs, .. } = statement;
    let first_batch = statement.first_batch_id.as_ref().map(|id| format!(" from {id} on"));
    writeln!(
        output,
        "{reference}: {} job(s) in the batches{} of account {owner}, at height {height}",
        jobs.len(),
        first_batch.unwrap_or_default()
    )?;
    for PolicyJob {
        batch_id,
        job_id,
        beneficiary,
        state,
        payout,
        due,
        over_limit,
        recoverable,
        ..
    } in jobs
    {
        write!(
            output,
            "job {job_id} of batch {batch_id}: payout {payout} to {beneficiary}, {state}"
        )?;
        for (amount, label) in
            [(due, "due"), (over_limit, "over the limit"), (recoverable, "recoverable")]
        {
            if *amount > Amount::ZERO {
                write!(output, ", {amount} {label}")?;
            }
        }
        writeln!(output)?;
    }
    for payment in &statement.transfers {
        writeln!(output, "transfer of {}", format_payment(payment))?;
    }
    for LimitUsage { policy, instructed } in &statement.limits {
        let PolicyLimit { policy_id, period, aggregate_limit } = policy;
        writeln!(
            output,
            "policy {policy_id}, period {period}: {instructed} of {aggregate_limit} instructed"
        )?;
    }
    let PolicyTotals {
        owed,
        paid,
        unconfirmed,
        due,
        over_limit,
        recoverable,
        rejected,
        returned,
        pending_count,
    } = &statement.totals;
    writeln!(
        output,
        "owed {owed}: paid {paid}, unconfirmed {unconfirmed}, due {due}, over the limit {over_limit}, \
         recoverable {recoverable}\nrejected {rejected}, returned {returned}; {pending_count} job(s) pending"
    )
}
