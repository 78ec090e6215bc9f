//! `gerdt batch list`

use crate::{context::Context, output::warn_without_quorum};
use anyhow::Result;
use gerdt_client::{BatchRow, Verified};
use gerdt_jobs_file::write_csv;

pub async fn list_batches(context: &Context) -> Result<()> {
    let config = context.load_client_config()?;
    let client = config.create_client()?;
    let Verified { height, value: rows } =
        client.list_batches(config.resolve_batch_owner()?).await?;
    context.print_data(&rows, |stdout| write_csv(stdout, &BatchRow::COLUMNS, &rows))?;
    context.print_height(height);
    warn_without_quorum(&client).await;
    Ok(())
}
