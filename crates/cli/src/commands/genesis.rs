//! `gerdt genesis`: a ceremony that needs only public files.

use super::batch::parse_rate;
use super::validator_set::{validate_inclusion, validate_members, write_members};
use crate::json_file::{create_json, read_json};
use crate::{context::Context, output::print_message};
use anyhow::{Context as _, Result, ensure};
use gerdt_client::files::load_genesis;
use gerdt_client::files::read_file;
use gerdt_types::{
    AccountId, Amount, AmountFormat, ChainId, Genesis, Hash, PROTOCOL_VERSION, Parameters,
    ValidatorInfo, ValidatorSet, hash_program,
};
use gerdt_vm::{DATA_PATH, Declarations, MAX_ELF_BYTES};
use serde_json::{Map, Value, json};
use std::{collections::BTreeMap, net::SocketAddr, path::PathBuf};

/// A smaller set tolerates no fault.
const MIN_PRODUCTION_VALIDATOR_COUNT: usize = 4;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Assemble a genesis; equal inputs, in any order, give the same file
    Create(CreateArguments),
    /// Check every proof of possession and parameter, and print what the genesis fixes
    Verify(VerifyArguments),
}

#[derive(clap::Args)]
pub struct CreateArguments {
    /// Each party's validator.json
    #[arg(value_name = "VALIDATOR_JSON", required = true)]
    validators: Vec<PathBuf>,
    /// The chain's name
    #[arg(long, value_name = "NAME")]
    chain_name: String,
    /// The ISO 4217 code of all amounts
    #[arg(long, value_name = "CODE")]
    currency: String,
    /// An initial balance; repeatable. Only a quorum of validators can add money later
    #[arg(long = "balance", value_name = "ACCOUNT=AMOUNT", required = true)]
    balances: Vec<String>,
    /// A deviation from the production parameters; repeatable. A production chain must set watch_cores
    #[arg(long = "parameter", value_name = "NAME=VALUE")]
    parameters: Vec<String>,
    /// A program's file or hash, and the rate that its windows may assume; repeatable
    #[arg(long = "cap", value_name = "PROGRAM=STEPS_PER_SECOND", value_parser = parse_cap)]
    caps: Vec<BTreeMap<Hash, u64>>,
    /// Allow adversarial nodes and fewer than 4 validators
    #[arg(long)]
    test_network: bool,
    /// The file to create
    #[arg(long, value_name = "FILE", default_value = "genesis.json")]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct VerifyArguments {
    /// The genesis
    #[arg(value_name = "FILE")]
    genesis: PathBuf,
    /// Require this validator.json to be included unaltered; repeatable
    #[arg(long = "validator", value_name = "FILE")]
    validators: Vec<PathBuf>,
    /// Require the chain id that the other parties have
    #[arg(long, value_name = "HASH")]
    chain_id: Option<ChainId>,
    /// Accept a test network
    #[arg(long)]
    test_network: bool,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        let genesis = match self {
            Self::Create(arguments) => arguments.create_genesis()?,
            Self::Verify(arguments) => arguments.verify_genesis()?,
        };
        print_summary(context, &genesis)
    }
}

impl CreateArguments {
    fn create_genesis(self) -> Result<Genesis> {
        AmountFormat::for_currency(&self.currency)?.initialize_process();
        let mut validators: Vec<ValidatorInfo> =
            self.validators.iter().map(|path| read_json(path)).collect::<Result<_>>()?;
        validators.sort_by(|left, right| left.name.cmp(&right.name));
        let (mut balances, mut parameters) = (BTreeMap::new(), Parameters::default());
        for text in &self.balances {
            add_balance(&mut balances, text).with_context(|| format!("--balance {text:?}"))?;
        }
        for text in &self.parameters {
            set_parameter(&mut parameters, text)
                .with_context(|| format!("--parameter {text:?}"))?;
        }
        let genesis = Genesis {
            protocol_version: PROTOCOL_VERSION,
            program_caps: self.caps.into_iter().flatten().collect(),
            chain_name: self.chain_name,
            is_test_network: self.test_network,
            currency: self.currency,
            validators: ValidatorSet(validators),
            balances,
            parameters,
        };
        validate_genesis(&genesis)?;
        // Validators that share one machine rehearse the ceremony, and get only the warning.
        ensure!(
            genesis.is_test_network
                || genesis.validators.0.iter().all(has_loopback_address)
                || self.parameters.iter().any(|text| text.starts_with("watch_cores=")),
            "pass --parameter watch_cores=N, the cores of the smallest watcher that you rely on: {}",
            describe_default_watch_cores()
        );
        create_json(&self.output, &genesis)?;
        Ok(genesis)
    }
}

impl VerifyArguments {
    fn verify_genesis(self) -> Result<Genesis> {
        let genesis = load_genesis(&self.genesis)?;
        validate_genesis(&genesis)?;
        ensure!(
            self.test_network || !genesis.is_test_network,
            "is_test_network is true; pass --test-network to accept that"
        );
        validate_inclusion("the genesis", &genesis.validators, &self.validators)?;
        let actual = genesis.compute_chain_id();
        let expected = self.chain_id.unwrap_or(actual);
        ensure!(actual == expected, "the chain id is {actual}, expected {expected}");
        Ok(genesis)
    }
}

fn has_loopback_address(validator: &ValidatorInfo) -> bool {
    validator.peer_address.parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback())
}

fn describe_default_watch_cores() -> String {
    let core_count = Parameters::default().watch_cores;
    let day_count = 40_000.0 * 20.0 / core_count as f64 / (24.0 * 60.0);
    format!(
        "with watch_cores = {core_count}, no number of workers makes 40,000 jobs of 20 minutes final \
         in under {day_count:.1} days"
    )
}

fn add_balance(balances: &mut BTreeMap<AccountId, Amount>, text: &str) -> Result<()> {
    let (account, amount) = text.split_once('=').context("expected ACCOUNT=AMOUNT")?;
    let account = account.parse().context("expected an account of 64 hexadecimal digits")?;
    ensure!(balances.insert(account, amount.parse()?).is_none(), "the account occurs twice");
    Ok(())
}

/// A file stands for two programs, because a submission with a text data file adds a declaration.
fn parse_cap(text: &str) -> Result<BTreeMap<Hash, u64>> {
    let (program, rate) = text.rsplit_once('=').context("expected PROGRAM=STEPS_PER_SECOND")?;
    let rate = parse_rate(rate)?;
    if let Ok(hash) = program.parse() {
        return Ok([(hash, rate)].into());
    }
    let elf = read_file(program.as_ref(), MAX_ELF_BYTES)?;
    let declarations =
        Declarations { read_to_end_paths: [DATA_PATH.into()].into(), ..Default::default() };
    Ok([&elf, &declarations.encode_model(&elf)].map(|model| (hash_program(model), rate)).into())
}

pub fn list_parameters(parameters: &impl serde::Serialize) -> Result<Map<String, Value>> {
    Ok(serde_json::from_value(serde_json::to_value(parameters)?)?)
}

pub fn set_parameter<T: serde::Serialize + serde::de::DeserializeOwned>(
    parameters: &mut T,
    text: &str,
) -> Result<()> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    let mut fields = list_parameters(parameters)?;
    let is_integer = fields.get(name).is_some_and(Value::is_number);
    fields
        .insert(name.into(), if is_integer { value.parse::<u64>()?.into() } else { value.into() });
    *parameters = serde_json::from_value(fields.into())?;
    Ok(())
}

fn validate_genesis(genesis: &Genesis) -> Result<()> {
    gerdt_ledger::validate_genesis(genesis)?;
    validate_members(&genesis.validators)?;
    validate_fault_tolerance(genesis, &genesis.validators)
}

/// Refuses a production set that one faulty validator could stop.
pub fn validate_fault_tolerance(genesis: &Genesis, validators: &ValidatorSet) -> Result<()> {
    let count = validators.0.len();
    ensure!(
        genesis.is_test_network || count >= MIN_PRODUCTION_VALIDATOR_COUNT,
        "the validator count is {count}; only a test network may have fewer than {MIN_PRODUCTION_VALIDATOR_COUNT}"
    );
    Ok(())
}

fn print_summary(context: &Context, genesis: &Genesis) -> Result<()> {
    let Genesis { chain_name, currency, validators, balances, is_test_network, .. } = genesis;
    let (chain_id, defaults) =
        (genesis.compute_chain_id(), list_parameters(&Parameters::default())?);
    let mut deviations = list_parameters(&genesis.parameters)?;
    deviations.retain(|name, value| defaults[name] != *value);
    let unfunded =
        validators.0.iter().filter(|member| !balances.contains_key(&member.operator_key));
    if let count @ 1.. = unfunded.count() {
        print_message(format_args!(
            "warning: {count} operator key(s) have no balance, which approving a validator change needs"
        ));
    }
    // These are no errors, because a party that joins a running chain verifies its old genesis.
    let version = genesis.protocol_version;
    if version < gerdt_types::LIVE_ROW_VERSION {
        print_message(format_args!(
            "warning: this release cannot start a new chain from protocol version {version}"
        ));
    }
    if !is_test_network && !deviations.contains_key("watch_cores") {
        print_message(format_args!("warning: {}", describe_default_watch_cores()));
    }
    if let Err(error) = genesis.validate_minor_unit() {
        print_message(format_args!("warning: {error}"));
    }
    let summary =
        json!({ "chain_id": chain_id, "changed_parameters": deviations, "genesis": genesis });
    context.print_data(&summary, |stdout| {
        let kind = if *is_test_network { "test network" } else { "production" };
        writeln!(stdout, "chain       {chain_name} ({kind})\nchain id    {chain_id}")?;
        writeln!(stdout, "protocol    version {version} (latest {PROTOCOL_VERSION})")?;
        write_members(stdout, "validator", &validators.0)?;
        for (account, amount) in balances {
            writeln!(stdout, "balance     {account}  {amount} {currency}")?;
        }
        for (program, cap) in &genesis.program_caps {
            writeln!(stdout, "cap         {program}  {cap} steps/s")?;
        }
        deviations.iter().try_for_each(|(name, value)| {
            writeln!(stdout, "parameter   {name} = {value} (default {})", defaults[name])
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cap_of_a_file_applies_to_its_model_with_any_data_file() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../guests/elf/flood.elf");
        let (elf, caps) =
            (std::fs::read(path).unwrap(), parse_cap(&format!("{path}=2e9")).unwrap());
        for bytes in ["site 1\n", "site 1"] {
            let data = gerdt_vm::SharedData::new(bytes.into()).unwrap();
            let model =
                gerdt_sample::build_model(&elf, Declarations::default(), Some(&data)).unwrap();
            assert_eq!(caps.get(&hash_program(&model)), Some(&2_000_000_000), "{bytes:?}");
        }
    }
}
