//! `gerdt account show` and `gerdt account statement`

use super::funds::{Funds, fetch_funds};
use crate::{context::Context, output::warn_without_quorum};
use anyhow::Result;
use gerdt_client::{Client, Verified};
use gerdt_jobs_file::write_csv;
use gerdt_types::tables::SubmitterAuthorizations;
use gerdt_types::{AccountId, Height, Statement};
use serde::Serialize;

const COLUMNS: [&str; 5] = ["height", "kind", "amount", "reference", "counterparty"];

#[derive(Serialize)]
struct AccountView {
    account: AccountId,
    height: Height,
    #[serde(flatten)]
    funds: Funds,
    authorized_submitters: Vec<AccountId>,
}

pub async fn print_account(context: &Context, client: &Client, account: AccountId) -> Result<()> {
    let Verified { height, value: funds } = fetch_funds(client, account).await?;
    let rows = client.scan_rows::<SubmitterAuthorizations>(&account).await?.value;
    let authorized_submitters = rows.into_iter().map(|((_, submitter), ())| submitter).collect();
    let view = AccountView { account, height, funds, authorized_submitters };
    context.print_data(&view, |stdout| {
        writeln!(stdout, "account     {account}\nheight      {height}")?;
        let Funds { record, lien, debt } = &view.funds;
        for (label, amount) in [
            ("balance", record.balance),
            ("bonded", record.bonded),
            ("earnings", record.earnings),
            ("fees paid", record.fees_paid),
            ("penalties", record.penalties),
            ("slashed", record.slashed),
            ("lien", *lien),
            ("debt", *debt),
        ] {
            writeln!(stdout, "{label:<11} {amount} {}", client.get_genesis().currency)?;
        }
        view.authorized_submitters.iter().try_for_each(|key| writeln!(stdout, "submitter   {key}"))
    })?;
    warn_without_quorum(client).await;
    Ok(())
}

pub async fn print_statement(
    context: &Context,
    client: &Client,
    account: AccountId,
    has_totals: bool,
) -> Result<()> {
    let Verified { height, value: Statement { items: mut rows, totals } } =
        client.fetch_statement(account).await?;
    if has_totals {
        rows.extend(totals);
    }
    context.print_data(&rows, |stdout| write_csv(stdout, &COLUMNS, &rows))?;
    context.print_height(height);
    warn_without_quorum(client).await;
    Ok(())
}
