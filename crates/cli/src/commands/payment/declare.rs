//! `gerdt payment declare`, and the options that it shares with `gerdt batch submit`.

use crate::{commands::batch::BatchArgument, context::Context};
use anyhow::{Context as _, Result};
use gerdt_client::EventDeclaration;
use serde_json::json;

#[derive(clap::Args)]
#[group(multiple = false)]
pub struct EventArguments {
    /// The event that the batch pays for. A job id is paid once per event
    #[arg(long, value_name = "NAME")]
    event: Option<String>,
    /// The batch that this one repeats. What that one or a retry of it has paid is not paid again
    #[arg(long, value_name = "ID")]
    retry_of: Option<String>,
    /// The batch whose payouts this one replaces. Its runs pay the differences
    #[arg(long, value_name = "ID")]
    corrects: Option<String>,
}

#[derive(clap::Args)]
pub struct DeclareArguments {
    #[command(flatten)]
    batch: BatchArgument,
    #[command(flatten)]
    event: EventArguments,
    /// A batch that is another event than this one and its retries, so both may pay a job. Repeatable
    #[arg(long, value_name = "ID")]
    distinct_from: Vec<String>,
}

impl EventArguments {
    pub fn into_declaration(self) -> Option<EventDeclaration> {
        EventDeclaration::from_options(self.event, self.retry_of, self.corrects)
    }
}

impl DeclareArguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let declaration =
            self.event.into_declaration().context("pass --event, --retry-of or --corrects")?;
        let signer = context.load_client_config()?.load_signer()?;
        let (client, number) = self.batch.open_batch(context).await?;
        let height =
            client.declare_event(&signer, number, &declaration, &self.distinct_from).await?;
        let batch_id = self.batch.batch_id;
        context.print_data(&json!({ "batch_id": batch_id, "height": height }), |stdout| {
            writeln!(stdout, "the event of batch {batch_id} is saved at height {height}")
        })
    }
}
