//! `gerdt account`

mod issuance;
mod keys;
mod statement;
mod transfer;
mod workers;

pub use transfer::BondCommand;

use crate::context::Context;
use anyhow::{Result, ensure};
use gerdt_client::Client;
use gerdt_types::tables::{Authorizations, SubmitterAuthorizations, Table};
use gerdt_types::{AccountId, Action, Hash, PublicKey, WorkerId};
use serde_json::json;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the balance, the bonds, and lifetime earnings, fees and penalties
    Show(AccountArgument),
    /// Print every transfer, issuance, slashed bond and lease penalty as CSV
    Statement {
        #[command(flatten)]
        argument: AccountArgument,
        /// End with the totals and funds that reconcile the statement
        #[arg(long)]
        totals: bool,
        /// Print the earnings, fees and slashes of each night instead, from noon to noon in UTC
        #[arg(long, conflicts_with = "totals")]
        by_night: bool,
    },
    /// Move funds to another account; safe to interrupt and repeat
    Transfer(transfer::TransferArguments),
    /// As a validator, approve new money for an account; a quorum of equal approvals credits it
    Issue(issuance::Arguments),
    /// Print the account's keys with their roles, and the proposed changes
    Keys(AccountArgument),
    /// Add, revoke or rotate keys, or require approvals. A change of the approvers becomes a proposal
    ChangeKeys(keys::ChangeArguments),
    /// As an approver, approve a proposed change of keys
    ApproveKeys {
        /// As `account keys` prints it. That of the current keys withdraws your approval
        digest: Hash,
    },
    /// Print each worker's state, capacity and backlog as CSV
    Workers(AccountArgument),
    /// Let worker keys register, claim and move for this account
    AuthorizeWorker(KeyArguments),
    /// Withdraw that right
    RevokeWorker {
        #[command(flatten)]
        workers: KeyArguments,
        /// Revoke a key that still has tasks; its leases then become late
        #[arg(long)]
        force: bool,
    },
    /// Let other accounts name this one as the verifier of their batches
    AuthorizeSubmitter(KeyArguments),
    /// Withdraw that right, for future batches
    RevokeSubmitter(KeyArguments),
}

#[derive(clap::Args)]
pub struct AccountArgument {
    /// The account [default: that of the configured key]
    account: Option<AccountId>,
}

#[derive(clap::Args)]
pub struct KeyArguments {
    /// The keys, as `gerdt key` prints them
    #[arg(value_name = "PUBLIC_KEY", required = true)]
    keys: Vec<PublicKey>,
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = &context.create_operator_client(match &self {
            Self::Issue(arguments) => Some(&arguments.operator_key_file),
            _ => None,
        })?;
        let is_authorized = matches!(self, Self::AuthorizeWorker(_) | Self::AuthorizeSubmitter(_));
        if let Self::RevokeWorker { workers, force: false } = &self {
            validate_drained(client, &workers.keys).await?;
        }
        match self {
            Self::Show(argument) => {
                statement::print_account(context, client, argument.resolve_account(context)?).await
            }
            Self::Statement { argument, by_night: true, .. } => {
                statement::print_nights(context, client, argument.resolve_account(context)?).await
            }
            Self::Statement { argument, totals, .. } => {
                let account = argument.resolve_account(context)?;
                statement::print_statement(context, client, account, totals).await
            }
            Self::Workers(argument) => {
                workers::print_workers(context, client, argument.resolve_account(context)?).await
            }
            Self::Keys(argument) => {
                keys::print_keys(context, client, argument.resolve_account(context)?).await
            }
            Self::ChangeKeys(arguments) => arguments.run(context, client).await,
            Self::ApproveKeys { digest } => keys::approve_keys(context, client, digest).await,
            Self::Issue(arguments) => arguments.run(context, client).await,
            Self::Transfer(arguments) => arguments.run(context, client).await,
            Self::AuthorizeWorker(workers) | Self::RevokeWorker { workers, .. } => {
                let create_action = |worker| Action::AuthorizeWorker { worker, is_authorized };
                workers
                    .update_rights::<Authorizations>(context, client, is_authorized, create_action)
                    .await
            }
            Self::AuthorizeSubmitter(keys) | Self::RevokeSubmitter(keys) => {
                let create_action =
                    |submitter| Action::AuthorizeSubmitter { submitter, is_authorized };
                keys.update_rights::<SubmitterAuthorizations>(
                    context,
                    client,
                    is_authorized,
                    create_action,
                )
                .await
            }
        }
    }
}

impl AccountArgument {
    fn resolve_account(&self, context: &Context) -> Result<AccountId> {
        match self.account {
            Some(account) => Ok(account),
            None => Ok(context.load_client_config()?.load_signer()?.get_account()),
        }
    }
}

impl KeyArguments {
    /// Reports how many rows of `T` changed, so that revoking a mistyped key does not look done.
    async fn update_rights<T: Table<Key = (AccountId, PublicKey)>>(
        self,
        context: &Context,
        client: &Client,
        is_authorized: bool,
        create_action: impl Fn(PublicKey) -> Action,
    ) -> Result<()> {
        let signer = context.load_client_config()?.load_signer()?;
        let changed_count = client
            .update_authorizations::<T>(&signer, &self.keys, is_authorized, create_action)
            .await?;
        let (unchanged_count, height) = (self.keys.len() - changed_count, client.get_height());
        let summary = json!({ "changed_count": changed_count, "unchanged_count": unchanged_count, "height": height });
        let (verb, state) =
            if is_authorized { ("authorized", "already") } else { ("revoked", "not") };
        context.print_data(&summary, |stdout| {
            writeln!(stdout, "{verb} {changed_count} key(s) at height {height}")?;
            if unchanged_count > 0 {
                writeln!(stdout, "{unchanged_count} key(s) were {state} authorized")?;
            }
            Ok(())
        })
    }
}

async fn validate_drained(client: &Client, workers: &[WorkerId]) -> Result<()> {
    for (worker, rows) in workers.iter().zip(client.fetch_task_keys(workers).await?) {
        ensure!(
            rows.is_empty(),
            "worker {worker} has {} task(s): drain it with SIGTERM first, or pass --force",
            rows.len()
        );
    }
    Ok(())
}
