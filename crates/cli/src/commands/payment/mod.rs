//! `gerdt payment`

mod control;
mod declare;
mod export;
mod reconcile;
mod vote;

pub use declare::EventArguments;
pub use export::{FileArguments, create_unit_parser, write_export_summary};
pub use reconcile::format_payment;

use super::batch::BatchArgument;
use crate::{
    context::Context,
    output::{print_message, warn_without_quorum},
};
use anyhow::Result;
use gerdt_client::{Payment, validate_complete};
use gerdt_jobs_file::write_csv;
use gerdt_payments::{Overpayment, PayerStatement};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Record a payment run on the ledger and write its file; safe to interrupt and repeat. Exit status 3: it is written, but jobs remain; 7: it needs approval
    Export(export::Arguments),
    /// As an approver, check a run against the ledger and your bank details, and vote for it
    Approve(vote::ApproveArguments),
    /// Vote to cancel a run that was never sent to the bank; its jobs then become payable again
    Cancel(vote::RunArguments),
    /// Record the bank's replies; rejected and returned payments become payable again. Exit status 3: an entry is unmatched or in conflict
    Reconcile(reconcile::Arguments),
    /// Print as CSV what each payer owes for the batch
    Statement(BatchArgument),
    /// Print each job's payment state and run as CSV
    List(BatchArgument),
    /// Print as CSV who has been overpaid for the batch's jobs, by any batch of its event
    Recoverable(BatchArgument),
    /// Keep payments out of future runs, without affecting their finality
    Hold(control::HoldArguments),
    /// Let the next run cover held, unverified or duplicate payments
    Release(control::ReleaseArguments),
    /// State whether a batch that reuses paid job ids is a new event, a retry or a correction
    Declare(declare::DeclareArguments),
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Export(arguments) => arguments.run(context).await,
            Self::Approve(arguments) => arguments.run(context).await,
            Self::Cancel(arguments) => arguments.cancel_run(context).await,
            Self::Reconcile(arguments) => arguments.run(context).await,
            Self::Statement(batch) => list_payments(&batch, context, print_statements).await,
            Self::List(batch) => list_payments(&batch, context, print_payments).await,
            Self::Recoverable(batch) => list_overpayments(&batch, context).await,
            Self::Declare(arguments) => arguments.run(context).await,
            Self::Hold(arguments) => arguments.run(context).await,
            Self::Release(arguments) => arguments.run(context).await,
        }
    }
}

pub fn print_payments(context: &Context, payments: &[Payment]) -> Result<()> {
    context.print_data(&payments, |stdout| write_csv(stdout, &Payment::COLUMNS, payments))
}

pub fn print_statements(context: &Context, payments: &[Payment]) -> Result<()> {
    let rows = PayerStatement::list_statements(payments);
    context.print_data(&rows, |stdout| write_csv(stdout, &PayerStatement::COLUMNS, &rows))
}

async fn list_payments(
    batch: &BatchArgument,
    context: &Context,
    print_rows: fn(&Context, &[Payment]) -> Result<()>,
) -> Result<()> {
    let (client, number) = batch.open_batch(context).await?;
    // Every later read is at this height or above.
    let height = client.get_height();
    let completeness = validate_complete(&client.fetch_batch(number).await?);
    let payments = client.fetch_payments(number).await?;
    if let Err(error) = completeness {
        print_message(format_args!("warning: {error}"));
    }
    print_rows(context, &payments)?;
    context.print_height(height);
    warn_without_quorum(&client).await;
    Ok(())
}

async fn list_overpayments(batch: &BatchArgument, context: &Context) -> Result<()> {
    let (client, number) = batch.open_batch(context).await?;
    let height = client.get_height();
    let rows = client.fetch_overpayments(number).await?;
    context.print_data(&rows, |stdout| write_csv(stdout, &Overpayment::COLUMNS, &rows))?;
    context.print_height(height);
    warn_without_quorum(&client).await;
    Ok(())
}
