//! `gerdt account show` and `gerdt account statement`

use crate::{context::Context, output::warn_without_quorum};
use anyhow::Result;
use gerdt_client::{Client, DatedEntry, NightRow, Verified, decode_rows};
use gerdt_jobs_file::write_csv;
use gerdt_types::tables::{Accounts, SubmitterAuthorizations, Table, VerifierBonds};
use gerdt_types::{Account, AccountId, Amount, Conviction, Height, Statement, WorkerId};
use serde::Serialize;

#[derive(Serialize)]
struct AccountView {
    account: AccountId,
    height: Height,
    #[serde(flatten)]
    funds: Account,
    /// These two are always zero, and stay for the programs that read them.
    lien: Amount,
    debt: Amount,
    verifier_bonds: Vec<KeyBond>,
    authorized_submitters: Vec<AccountId>,
}

/// The bond of one watcher key, which is part of `bonded`.
#[derive(Serialize)]
struct KeyBond {
    worker: WorkerId,
    amount: Amount,
    conviction: Option<Conviction>,
}

pub async fn print_account(context: &Context, client: &Client, account: AccountId) -> Result<()> {
    let ranges =
        vec![Accounts::get_prefix_range(&account), VerifierBonds::get_prefix_range(&account)];
    let Verified { height, value: rows } = client.read_consistent_ranges(ranges, 2).await?;
    let funds = decode_rows::<Accounts>(&rows[0])?.pop().map(|row| row.1).unwrap_or_default();
    let verifier_bonds = (decode_rows::<VerifierBonds>(&rows[1])?.into_iter())
        .filter(|(_, bond)| bond.amount > Amount::ZERO || bond.conviction.is_some())
        .map(|((_, worker), bond)| KeyBond {
            worker,
            amount: bond.amount,
            conviction: bond.conviction,
        })
        .collect();
    let rows = client.scan_rows::<SubmitterAuthorizations>(&account).await?.value;
    let authorized_submitters = rows.into_iter().map(|((_, submitter), ())| submitter).collect();
    let (lien, debt) = (Amount::ZERO, Amount::ZERO);
    let view =
        AccountView { account, height, funds, lien, debt, verifier_bonds, authorized_submitters };
    context.print_data(&view, |stdout| {
        writeln!(stdout, "account     {account}\nheight      {height}")?;
        let (record, currency) = (&view.funds, &client.get_genesis().currency);
        for (label, amount) in [
            ("balance", record.balance),
            ("bonded", record.bonded),
            ("earnings", record.earnings),
            ("fees paid", record.fees_paid),
            ("penalties", record.penalties),
            ("slashed", record.slashed),
        ] {
writeln!(stdout, "{label:<11} {amount} {currency}")?;
        }
        for KeyBond { worker, amount, conviction } in &view.verifier_bonds {
            match conviction {
                None => writeln!(stdout, "watcher     {worker} bonds {amount} {currency}")?,
                Some(Conviction { job, height, void_claim_count }) => writeln!(
                    stdout,
                    "watcher     {worker} is barred by job {job} at height {height}, with {void_claim_count} void claim(s)"
                )?,
            }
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
    let Verified { height, value: Statement { items, totals } } =
        client.fetch_statement(account).await?;
    let mut rows = client.date_entries(items).await?;
    if has_totals {
        rows.extend(totals.into_iter().map(|entry| DatedEntry::new(entry, None)));
    }
    let records = rows.iter().map(|row| (&row.entry, &row.time, &row.night));
    context.print_data(&rows, |stdout| write_csv(stdout, &DatedEntry::COLUMNS, records))?;
    context.print_height(height);
    warn_without_quorum(client).await;
    Ok(())
}

pub async fn print_nights(context: &Context, client: &Client, account: AccountId) -> Result<()> {
    let Verified { height, value: rows } = client.fetch_nights(account).await?;
    context.print_data(&rows, |stdout| write_csv(stdout, &NightRow::COLUMNS, &rows))?;
    context.print_height(height);
    warn_without_quorum(client).await;
    Ok(())
}
