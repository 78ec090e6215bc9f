//! `gerdt account show` and `gerdt account statement`

use crate::{context::Context, output::warn_without_quorum};
use anyhow::Result;
use gerdt_client::{Client, Verified, decode_rows};
use gerdt_formats::write_csv;
use gerdt_types::tables::{Accounts, Penalties, SubmitterAuthorizations, Table, Transfers};
use gerdt_types::{Account, AccountId, Amount, Height};
use serde::Serialize;

const COLUMNS: [&str; 5] = ["height", "kind", "amount", "reference", "counterparty"];

#[derive(Serialize)]
struct AccountView {
    account: AccountId,
    height: Height,
    #[serde(flatten)]
    funds: Account,
    authorized_submitters: Vec<AccountId>,
}

#[derive(Serialize)]
struct StatementRow {
    height: Height,
    kind: &'static str,
    amount: Amount,
    /// A transfer id, or a job as batch number and index.
    reference: String,
    counterparty: Option<AccountId>,
}

pub async fn print_account(context: &Context, client: &Client, account: AccountId) -> Result<()> {
    let Verified { height, value } = client.get_row::<Accounts>(&account).await?;
    let rows = client.scan_rows::<SubmitterAuthorizations>(&account).await?.value;
    let authorized_submitters = rows.into_iter().map(|((_, submitter), ())| submitter).collect();
    let view =
        AccountView { account, height, funds: value.unwrap_or_default(), authorized_submitters };
    context.print_data(&view, |stdout| {
        writeln!(stdout, "account     {account}\nheight      {height}")?;
        for (label, amount) in [
            ("balance", view.funds.balance),
            ("bonded", view.funds.bonded),
            ("earnings", view.funds.earnings),
            ("fees paid", view.funds.fees_paid),
            ("penalties", view.funds.penalties),
            ("slashed", view.funds.slashed),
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
    // One query reads one state, so the totals agree with the items.
    let ranges = vec![
        Accounts::get_prefix_range(&account),
        Transfers::get_prefix_range(&account),
        Penalties::get_prefix_range(&account),
    ];
    let (Verified { height, value: tables }, mut rows) =
        (client.read_ranges(ranges).await?, Vec::new());
    for (_, transfer) in decode_rows::<Transfers>(&tables[1])? {
        let (kind, counterparty) = match transfer.sender == account {
            true => ("transfer_out", Some(transfer.recipient)),
            false => ("transfer_in", Some(transfer.sender)),
        };
        let (height, amount, reference) = (transfer.height, transfer.amount, transfer.name);
        rows.push(StatementRow { height, kind, amount, reference, counterparty });
    }
    for ((_, height, job), penalty) in decode_rows::<Penalties>(&tables[2])? {
        for (kind, amount) in
            [("slashed_bond", penalty.slashed_bond), ("expired_lease", penalty.expired_lease)]
        {
            let row = StatementRow {
                height,
                kind,
                amount,
                reference: format!("job {job}"),
                counterparty: None,
            };
            rows.extend((amount > Amount::ZERO).then_some(row));
        }
    }
    rows.retain(|row| row.height <= height);
    rows.sort_by_key(|row| row.height);
    if has_totals {
        let funds = decode_rows::<Accounts>(&tables[0])?.pop().map(|row| row.1).unwrap_or_default();
        for (kind, amount) in [
            ("total_earnings", funds.earnings),
            ("total_fees", funds.fees_paid),
            ("bonded", funds.bonded),
            ("balance", funds.balance),
        ] {
            rows.push(StatementRow {
                height,
                kind,
                amount,
                reference: String::new(),
                counterparty: None,
            });
        }
    }
    context.print_data(&rows, |stdout| write_csv(stdout, &COLUMNS, &rows))?;
    context.print_height(height);
    warn_without_quorum(client).await;
    Ok(())
}
