//! `gerdt account transfer` and `gerdt bond`

use crate::context::Context;
use anyhow::{Result, anyhow, ensure};
use gerdt_client::{Client, Signer, files::read_key};
use gerdt_ledger::ChainStates;
use gerdt_types::{
    Account, AccountId, Action, Amount, Lane, TransferRecord, get_encoded_length, tables::Accounts,
};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct TransferArguments {
    /// The account to credit
    recipient: AccountId,
    /// A decimal amount, such as 1250.50
    amount: String,
    #[command(flatten)]
    id: TransferId,
    /// Allow a recipient that the ledger does not know; funds sent to a mistyped key are lost
    #[arg(long)]
    new_account: bool,
}

#[derive(clap::Subcommand)]
pub enum BondCommand {
    /// Move funds from the configured account to a bond account; safe to interrupt and repeat
    Deposit {
        /// A decimal amount, such as 1250.50
        amount: String,
        #[command(flatten)]
        arguments: BondArguments,
    },
    /// Move unlocked funds from a bond account to the configured one; safe to interrupt and repeat
    Withdraw {
        /// A decimal amount [default: all that no claim or worker locks]
        amount: Option<String>,
        #[command(flatten)]
        arguments: BondArguments,
    },
}

#[derive(clap::Args)]
pub struct BondArguments {
    /// The key of the bond account, for which the workers act
    #[arg(long, value_name = "FILE")]
    bond_key_file: PathBuf,
    #[command(flatten)]
    id: TransferId,
}

#[derive(clap::Args)]
struct TransferId {
    /// A public name of your choice. The ledger applies one transfer per sender and id
    #[arg(long, value_name = "ID")]
    transfer_id: String,
}

impl TransferArguments {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        let (signer, recipient) = (context.load_client_config()?.load_signer()?, self.recipient);
        let amount = self.amount.parse()?;
        ensure!(
            self.new_account || client.get_row::<Accounts>(&recipient).await?.value.is_some(),
            "account {recipient} is not on the ledger: check the key, then pass --new-account"
        );
        self.id.transfer_funds(context, client, &signer, recipient, amount).await
    }
}

impl BondCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let config = context.load_client_config()?;
        let (client, owner) = (config.create_client()?, config.load_signer()?);
        let (Self::Deposit { arguments, .. } | Self::Withdraw { arguments, .. }) = &self;
        let (bond, id) = (Signer::from(read_key(&arguments.bond_key_file)?), &arguments.id);
        let (amount, sender, recipient) = match &self {
            Self::Deposit { amount, .. } => (amount.parse()?, owner, bond),
            Self::Withdraw { amount: Some(amount), .. } => (amount.parse()?, bond, owner),
            Self::Withdraw { amount: None, .. } => {
                (id.fetch_withdrawal_amount(&client, &bond).await?, bond, owner)
            }
        };
        id.transfer_funds(context, &client, &sender, recipient.get_account(), amount).await
    }
}

impl TransferId {
    /// Returns the balance of `sender` less the fee, or on a retry the amount already withdrawn.
    async fn fetch_withdrawal_amount(&self, client: &Client, sender: &Signer) -> Result<Amount> {
        let account = sender.get_account();
        let Account { balance, bonded, .. } =
            client.get_row::<Accounts>(&account).await?.value.unwrap_or_default();
        if let Some(record) = client.fetch_transfer(account, &self.transfer_id).await? {
            return Ok(record.amount);
        }
        let amount = balance.checked_sub(self.fetch_max_fee(client, sender).await?);
        amount.filter(|amount| *amount > Amount::ZERO).ok_or_else(|| {
            anyhow!("nothing to withdraw: the balance is {balance}, and {bonded} is bonded")
        })
    }

    /// Returns the transfer's fee (B3). The surcharge of a full lane may rise before the transfer is
    /// included, so it counts for a whole KiB, which is several times the transfer's length.
    async fn fetch_max_fee(&self, client: &Client, sender: &Signer) -> Result<Amount> {
        let (parameters, chain) =
            tokio::try_join!(client.fetch_parameters(), client.get_row::<ChainStates>(&()))?;
        let (name, recipient) = (self.transfer_id.clone(), sender.get_account());
        let action = Action::NamedTransfer { name, recipient, amount: Amount::ZERO };
        let byte_count = get_encoded_length(&client.sign_action(sender, action)) as u64;
        let surcharge = chain.value.unwrap_or_default().fee_surcharges[Lane::General as usize];
        Ok(Amount((parameters.min_fee_per_kib.0 * byte_count).div_ceil(1024)) + surcharge)
    }

    async fn transfer_funds(
        &self,
        context: &Context,
        client: &Client,
        sender: &Signer,
        recipient: AccountId,
        amount: Amount,
    ) -> Result<()> {
        ensure!(recipient != sender.get_account(), "sender and recipient are both {recipient}");
        let record = client.transfer_funds(sender, &self.transfer_id, recipient, amount).await?;
        let (TransferRecord { name, height, .. }, currency) =
            (&record, &client.get_genesis().currency);
        context.print_data(&record, |stdout| {
            writeln!(
                stdout,
                "transfer {name} moved {amount} {currency} to {recipient} at height {height}"
            )
        })
    }
}
