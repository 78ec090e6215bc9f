//! `gerdt batch report`

use super::BatchArgument;
use crate::{context::Context, output::warn_without_quorum};
use anyhow::Result;
use gerdt_client::ReportRow;
use gerdt_jobs_file::write_csv;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    batch: BatchArgument,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, number) = self.batch.open_batch(context).await?;
        let report = client.fetch_report(number).await?;
        print_report(context, &report.value)?;
        context.print_height(report.height);
        warn_without_quorum(&client).await;
        Ok(())
    }
}

pub fn print_report(context: &Context, rows: &[ReportRow]) -> Result<()> {
    context.print_data(&rows, |stdout| write_csv(stdout, &ReportRow::COLUMNS, rows))
}
