//! `gerdt key`

use super::{batch::add_path_context, validator_set::validate_members};
use crate::{
    context::Context,
    json_file::create_json,
    output::{print_message, write_stdout},
};
use anyhow::{Context as _, Result, ensure};
use gerdt_client::files::{read_key, write_config, write_consensus_key, write_key};
use gerdt_types::certificate::ConsensusKey;
use gerdt_types::{AccountId, Hash, PublicKey, SecretKey, ValidatorInfo, ValidatorSet};
use serde_json::{Value, json};
use std::{
    fs,
    io::{self, Read},
    path::PathBuf,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write new keys and a configuration for one role, and print the public key
    #[command(subcommand)]
    Generate(KeyRole),
    /// Print the public key of an account, worker or operator key
    Show {
        /// The secret key
        #[arg(value_name = "FILE")]
        key_file: PathBuf,
    },
    /// Sign the 32 bytes on stdin, as the `[signer]` command of another user or machine
    Sign {
        /// The secret key
        #[arg(value_name = "FILE")]
        key_file: PathBuf,
    },
}

#[derive(clap::Subcommand)]
pub enum KeyRole {
    /// A key that controls funds: account.key and client.toml
    Account {
        #[command(flatten)]
        output: OutputArguments,
        /// Make it a further key of this account, which `account change-keys` gives its roles
        #[arg(long)]
        account: Option<AccountId>,
    },
    /// An executor's or watcher's key, which cannot move funds: worker.key and worker.toml
    Worker {
        #[command(flatten)]
        output: OutputArguments,
        /// The account that will authorize the key and post its bonds
        #[arg(long)]
        account: AccountId,
    },
    /// The key with which a fleet's executors authorize their own: enrolment.key and worker.toml
    Enrolment {
        #[command(flatten)]
        output: OutputArguments,
        /// The bond account that will give the key the role enroller
        #[arg(long)]
        account: AccountId,
    },
    /// operator.key, consensus.key, validator.toml and the public validator.json
    Validator(ValidatorArguments),
    /// operator.key, which signs only credentials, and follower.toml
    Follower(OutputArguments),
}

#[derive(clap::Args)]
pub struct OutputArguments {
    /// A new or empty directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// Where the genesis is or will be [default: DIRECTORY/genesis.json]
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct ValidatorArguments {
    #[command(flatten)]
    output: OutputArguments,
    /// The validator's unique name
    #[arg(long)]
    name: String,
    /// Where other validators reach this one
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: String,
    /// Where clients and workers reach it, as http://HOST:PORT, or https://HOST:PORT with tls.crt and tls.key in the directory
    #[arg(long, value_name = "URL")]
    rpc_url: String,
    /// Copy this operator key, in order to rotate only the consensus key. Then copy the new
    /// consensus.key to the running validator as consensus.key.next
    #[arg(long, value_name = "FILE")]
    operator_key_file: Option<PathBuf>,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        let public_key = match self {
            Self::Show { key_file } => read_key(&key_file)?.get_public_key(),
            Self::Sign { key_file } => return print_signature(&read_key(&key_file)?),
            Self::Generate(KeyRole::Validator(arguments)) => arguments.generate_files()?,
            Self::Generate(KeyRole::Follower(output)) => {
                let config = json!({ "operator_key_file": "operator.key", "data_dir": "data" });
                output.create_config("follower.toml", config)?;
                output.create_key("operator.key", SecretKey::generate())?
            }
            Self::Generate(KeyRole::Account { output, account }) => {
                let mut config = json!({ "key_file": "account.key" });
                if let Some(account) = account {
                    config["account"] = json!(account);
                }
                output.create_config("client.toml", config)?;
                output.create_key("account.key", SecretKey::generate())?
            }
            Self::Generate(KeyRole::Enrolment { output, account }) => {
                let config = json!({
                    "enrolment_key_file": "enrolment.key",
                    "account": account,
                    "data_dir": "data",
                });
                output.create_config("worker.toml", config)?;
                output.create_key("enrolment.key", SecretKey::generate())?
            }
            Self::Generate(KeyRole::Worker { output, account }) => {
                let config =
                    json!({ "key_file": "worker.key", "account": account, "data_dir": "data" });
                output.create_config("worker.toml", config)?;
                output.create_key("worker.key", SecretKey::generate())?
            }
        };
        context.print_data(&json!({ "public_key": public_key }), |stdout| {
            writeln!(stdout, "{public_key}")
        })
    }
}

fn print_signature(key: &SecretKey) -> Result<()> {
    let mut input = Vec::new();
    io::stdin().take(size_of::<Hash>() as u64 + 1).read_to_end(&mut input)?;
    let digest = Hash(input.try_into().ok().context("expected exactly 32 bytes on stdin")?);
    write_stdout(|stdout| writeln!(stdout, "{}", hex::encode(key.sign_digest(&digest).0)))
}

impl OutputArguments {
    /// Creates the directory with its first file. It has to be empty, so that roles stay apart
    /// and nothing is overwritten.
    fn create_config(&self, file_name: &str, mut config: Value) -> Result<()> {
        let genesis = self.genesis.as_ref().map(std::path::absolute).transpose()?;
        config["genesis"] = serde_json::to_value(genesis.unwrap_or("genesis.json".into()))?;
        add_path_context(&self.directory, || {
            fs::create_dir_all(&self.directory)?;
            ensure!(fs::read_dir(&self.directory)?.next().is_none(), "the directory is not empty");
            Ok(())
        })?;
        Ok(write_config(&self.directory.join(file_name), &config)?)
    }

    fn create_key(&self, file_name: &str, key: SecretKey) -> Result<PublicKey> {
        write_key(&self.directory.join(file_name), &key)?;
        print_message(format_args!("wrote {}; back up its .key files", self.directory.display()));
        Ok(key.get_public_key())
    }
}

impl ValidatorArguments {
    fn generate_files(self) -> Result<PublicKey> {
        let Self { output, name, peer_address, rpc_url, operator_key_file } = self;
        let operator = operator_key_file.as_deref().map(read_key).transpose()?;
        let (operator, consensus) =
            (operator.unwrap_or_else(SecretKey::generate), ConsensusKey::generate());
        let identity = ValidatorInfo {
            name,
            operator_key: operator.get_public_key(),
            consensus_key: consensus.get_public_key(),
            proof_of_possession: consensus.create_proof_of_possession(&operator.get_public_key()),
            peer_address,
            rpc_url,
        };
        validate_members(&ValidatorSet(vec![identity.clone()]))?;
        let mut config = json!({
            "operator_key_file": "operator.key",
            "consensus_key_file": "consensus.key",
            "data_dir": "data",
        });
        if identity.rpc_url.starts_with("https://") {
            config["tls"] = json!({ "certificate_file": "tls.crt", "key_file": "tls.key" });
        }
        output.create_config("validator.toml", config)?;
        write_consensus_key(&output.directory.join("consensus.key"), &consensus)?;
        output.create_key("operator.key", operator)?;
        create_json(&output.directory.join("validator.json"), &identity)?;
        Ok(identity.operator_key)
    }
}
