//! `gerdt batch cancel`

use super::BatchArgument;
use crate::context::Context;
use anyhow::{Result, ensure};
use gerdt_client::CancelledBatch;

pub async fn cancel_batch(batch: BatchArgument, context: &Context) -> Result<()> {
    let signer = context.load_client_config()?.load_signer()?;
    let (client, number) = batch.open_batch(context).await?;
    let summary = client.cancel_batch(&signer, number).await?;
    let CancelledBatch { cancelled_count, remaining_count, .. } = summary;
    ensure!(
        cancelled_count > 0,
        "the batch is complete or already cancelled; its {remaining_count} job(s) cannot be withdrawn by cancelling; `gerdt batch abort` withdraws those without a claim"
    );
    context.print_data(&summary, |stdout| {
        writeln!(stdout, "cancelled {cancelled_count} job(s) and released their escrow")?;
        writeln!(stdout, "{remaining_count} job(s)  remain")
    })
}
