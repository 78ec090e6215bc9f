//! `gerdt account workers`

use crate::{context::Context, output::warn_without_quorum};
use anyhow::Result;
use gerdt_client::{Client, Verified, WorkerRow};
use gerdt_jobs_file::write_csv;
use gerdt_types::AccountId;

pub async fn print_workers(context: &Context, client: &Client, account: AccountId) -> Result<()> {
    let Verified { height, value: rows } = client.list_workers(account).await?;
    context.print_data(&rows, |stdout| write_csv(stdout, &WorkerRow::COLUMNS, &rows))?;
    context.print_height(height);
    warn_without_quorum(client).await;
    Ok(())
}
