//! `gerdt account issue` (B6)

use crate::{commands::SAVED_APPROVAL_CONTEXT, context::Context};
use anyhow::{Context as _, Result, ensure};
use gerdt_client::{Client, Signer, files::read_key};
use gerdt_types::tables::{Accounts, IssuanceApprovals, Issuances};
use gerdt_types::{AccountId, Action, Height, Issuance, hash_name};
use serde::Serialize;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    /// The account to credit; the ledger must know it
    recipient: AccountId,
    /// A decimal amount, such as 1250.50
    amount: String,
    /// A public name on which the validators agree. The ledger applies one issuance per recipient and id
    #[arg(long, value_name = "ID")]
    issuance_id: String,
    /// The validator's operator key. Its account pays the fee
    #[arg(long, value_name = "FILE")]
    pub operator_key_file: PathBuf,
}

#[derive(Serialize)]
struct IssuanceStatus {
    height: Height,
    issued_height: Option<Height>,
    approval_count: usize,
    quorum_count: usize,
}

impl Arguments {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        let Self { recipient, amount, issuance_id: name, operator_key_file } = self;
        let issuance = Issuance { name, recipient, amount: amount.parse()? };
        let signer = Signer::from(read_key(&operator_key_file)?);
        let is_known = client.get_row::<Accounts>(&recipient).await?.value.is_some();
        ensure!(is_known, "account {recipient} is not on the ledger: check the key");
        let outcome =
            client.submit_action(&signer, Action::ApproveIssuance(issuance.clone())).await;
        let status = match (fetch_status(client, &issuance).await, &outcome) {
            (Err(_), Err(error)) => {
                return Err(error.clone()).context(format!("operator {}", signer.get_account()));
            }
            (status, _) => status.context(SAVED_APPROVAL_CONTEXT)?,
        };
        // The other validators may have completed the quorum first.
        if status.issued_height.is_none() {
            outcome.with_context(|| format!("operator {}", signer.get_account()))?;
        }
        let (Issuance { name, amount, .. }, currency) = (&issuance, &client.get_genesis().currency);
        let IssuanceStatus { height, issued_height, approval_count, quorum_count } = status;
        context.print_data(&status, |stdout| {
            write!(stdout, "issuance {name} of {amount} {currency} to {recipient} ")?;
            match issued_height {
                Some(height) => writeln!(stdout, "was credited at height {height}"),
                None => writeln!(
                    stdout,
                    "has {approval_count} of {quorum_count} approvals at height {height}"
                ),
            }
        })
    }
}

async fn fetch_status(client: &Client, issuance: &Issuance) -> Result<IssuanceStatus> {
    let validators = client.get_validators();
    let operators = Vec::from_iter(validators.0.iter().map(|member| member.operator_key));
    let approvals = client.get_rows::<IssuanceApprovals>(&operators).await?.value;
    let digest = Some(issuance.compute_digest());
    let record =
        client.get_row::<Issuances>(&(issuance.recipient, hash_name(&issuance.name))).await?;
    Ok(IssuanceStatus {
        height: record.height,
        issued_height: record.value.filter(|(_, applied)| applied == issuance).map(|row| row.0),
        approval_count: approvals.iter().filter(|&&approval| approval == digest).count(),
        quorum_count: validators.get_quorum_count(),
    })
}
