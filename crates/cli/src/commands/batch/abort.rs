//! `gerdt batch abort`

use super::BatchArgument;
use crate::context::Context;
use anyhow::Result;
use gerdt_client::AbortedBatch;

pub async fn abort_batch(batch: BatchArgument, context: &Context) -> Result<()> {
    let signer = context.load_client_config()?.load_signer()?;
    let (client, number) = batch.open_batch(context).await?;
    let summary = client.abort_batch(&signer, number).await?;
    let AbortedBatch { aborted_count, claimed_count, height } = summary;
    context.print_data(&summary, |stdout| {
        writeln!(stdout, "{aborted_count} job(s) are aborted at height {height}")?;
        if claimed_count > 0 {
            write!(stdout, "{claimed_count} job(s) had a claim and settle as usual; ")?;
            writeln!(stdout, "they are held until `payment release --all-finished`, and a result that a run has applied stays in force")?;
        }
        Ok(())
    })
}
