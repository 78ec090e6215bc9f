//! `gerdt batch cancel`

use super::BatchArgument;
use crate::context::Context;
use anyhow::{Result, ensure};
use serde_json::json;

pub async fn cancel_batch(argument: BatchArgument, context: &Context) -> Result<()> {
    let signer = context.load_client_config()?.load_signer()?;
    let (client, number) = argument.open_batch(context).await?;
    let (batch_id, batch) = (argument.batch_id, client.fetch_batch(number).await?);
    let (added_count, cancelled_count) =
        (batch.added_count, batch.spec.job_count - batch.added_count);
    ensure!(
        cancelled_count > 0,
        "batch {batch_id} is complete or already cancelled; its {added_count} job(s) cannot be withdrawn"
    );
    let placeholder_count = client.cancel_batch(&signer, number).await?.added_count - added_count;
    let summary = json!({
        "batch_id": batch_id,
        "cancelled_count": cancelled_count,
        "remaining_count": added_count,
        "placeholder_count": placeholder_count,
        "height": client.get_height(),
    });
    context.print_data(&summary, |stdout| {
        writeln!(stdout, "cancelled {cancelled_count} unsubmitted job(s) and released their escrow")?;
        writeln!(stdout, "{added_count} submitted job(s) and {placeholder_count} placeholder(s) of limit 0 still settle")
    })
}
