//! `gerdt rules` (V5)

use super::batch::{JobsFileArguments, parse_rate};
use super::genesis::{list_parameters, set_parameter};
use super::model::ModelArguments;
use super::validator_set::{OperatorArgument, group_approvals, write_approvals};
use super::{SAVED_APPROVAL_CONTEXT, SAVED_WITHDRAWAL_CONTEXT};
use crate::json_file::{create_json, read_json};
use crate::{context::Context, output::warn_without_quorum};
use anyhow::{Context as _, Result, bail, ensure};
use gerdt_client::{Client, Signer, decode_rows, files::read_key};
use gerdt_jobs_file::JobsFileOptions;
use gerdt_sample::measure_programs;
use gerdt_types::tables::{
    ActiveParameters, ActiveProtocolParameters, DefaultOwners, ProgramCaps, RuleApprovals, Table,
};
use gerdt_types::{
    AccountId, Action, ChainId, Hash, Height, Parameters, ProtocolParameters, RuleChange,
};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::{collections::BTreeMap, io, path::PathBuf};

/// The share of the measured rate that is proposed, so that slower validators can approve it.
const PROPOSED_CAP_SHARE: f64 = 0.7;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the current parameters, caps and default owners, and the pending approvals
    Show,
    /// Write a proposal for the validators to approve; this changes nothing on the ledger
    Propose(ProposeArguments),
    /// Check a proposal, and print what it changes and its digest
    Review {
        /// The proposal
        #[arg(value_name = "FILE")]
        proposal: PathBuf,
    },
    /// Approve a proposal as a validator. To raise a program's cap, it first measures the program
    Approve {
        /// The proposal
        #[arg(value_name = "FILE")]
        proposal: PathBuf,
        #[command(flatten)]
        operator: OperatorArgument,
        #[command(flatten)]
        sample: SampleArguments,
    },
    /// Withdraw this validator's approval, unless a quorum has been reached
    Withdraw(OperatorArgument),
}

/// The jobs on which a program is measured.
#[derive(clap::Args)]
pub struct SampleArguments {
    /// Typical jobs of the program whose cap changes, as for `batch submit`
    #[arg(long, value_name = "JOBS_CSV")]
    jobs: Option<PathBuf>,
    /// The program of --jobs
    #[arg(long, value_name = "ELF", requires = "jobs")]
    program: Option<PathBuf>,
    #[command(flatten)]
    model: ModelArguments,
}

#[derive(clap::Args)]
pub struct ProposeArguments {
    /// A new value of a parameter; repeatable
    #[arg(long = "parameter", value_name = "NAME=VALUE")]
    parameters: Vec<String>,
    #[command(flatten)]
    sample: SampleArguments,
    /// The cap of the program of --jobs [default: 0.7 times its measured rate]
    #[arg(long, value_name = "STEPS_PER_SECOND", value_parser = parse_rate, requires = "jobs")]
    cap: Option<u64>,
    /// A program, by its hash, whose cap returns to steps_per_block; repeatable
    #[arg(long, value_name = "HASH")]
    remove_cap: Vec<Hash>,
    /// An account that the executors without an `owners` list start to serve; repeatable
    #[arg(long, value_name = "ACCOUNT")]
    add_owner: Vec<AccountId>,
    /// An account that they stop serving; repeatable
    #[arg(long, value_name = "ACCOUNT")]
    remove_owner: Vec<AccountId>,
    /// The file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

/// The file that operators exchange.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Proposal {
    chain_id: ChainId,
    change: RuleChange,
}

#[derive(Serialize)]
struct Rules {
    height: Height,
    /// The number of changes so far.
    index: u32,
    parameters: Parameters,
    protocol_parameters: ProtocolParameters,
    program_caps: BTreeMap<Hash, u64>,
    /// The changes to the genesis's default owners.
    default_owners: BTreeMap<AccountId, bool>,
    /// The names of the approving validators, by the digest of the proposal.
    approvals: BTreeMap<Hash, Vec<String>>,
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.create_operator_client(match &self {
            Self::Approve { operator, .. } | Self::Withdraw(operator) => {
                Some(&operator.operator_key_file)
            }
            Self::Show | Self::Propose(_) | Self::Review { .. } => None,
        })?;
        let current = Rules::fetch(&client).await?;
        let saved_context = match self {
            Self::Withdraw(_) => SAVED_WITHDRAWAL_CONTEXT,
            _ => SAVED_APPROVAL_CONTEXT,
        };
        let (operator, change) = match self {
            Self::Show => {
                warn_without_quorum(&client).await;
                return current.print_status(context, &client);
            }
            Self::Propose(arguments) => {
                let proposal = arguments.create_proposal(&client, &current)?;
                return current.print_difference(context, &proposal.change);
            }
            Self::Review { proposal } => {
                let proposal = current.validate_proposal(&client, read_json(&proposal)?)?;
                return current.print_difference(context, &proposal.change);
            }
            Self::Approve { proposal, operator, sample } => {
                let change = current.validate_proposal(&client, read_json(&proposal)?)?.change;
                current.validate_caps(
                    &change,
                    &sample.measure_rates(&client.get_genesis().currency, &current.parameters)?,
                )?;
                (operator, change)
            }
            Self::Withdraw(operator) => (operator, current.create_empty_change()),
        };
        let signer = Signer::from(read_key(&operator.operator_key_file)?);
        let outcome = client.submit_action(&signer, Action::ApproveRules(change.into())).await;
        outcome.with_context(|| format!("operator {}", signer.get_account()))?;
        Rules::fetch(&client).await.context(saved_context)?.print_status(context, &client)
    }
}

impl SampleArguments {
    /// Returns the rate of each program's slowest sampled job on this machine.
    fn measure_rates(self, currency: &str, parameters: &Parameters) -> Result<BTreeMap<Hash, u64>> {
        let Self { jobs: Some(jobs_file), program, model } = self else {
            return Ok(BTreeMap::new());
        };
        let options = JobsFileOptions { currency: Some(currency.into()), ..Default::default() };
        let arguments = JobsFileArguments {
            jobs_file,
            program,
            model,
            allow_zeroed_ids: true,
            ignored_columns: vec!["*".into()],
            ..Default::default()
        };
        let (list, files) = arguments.load_jobs(options, None, false)?;
        let speeds = measure_programs(&list, &files, parameters)?.into_iter();
        Ok(speeds.map(|(program, speed)| (program, speed.min_rate)).collect())
    }
}

impl ProposeArguments {
    fn create_proposal(self, client: &Client, current: &Rules) -> Result<Proposal> {
        let mut change = current.create_change(&self.parameters)?;
        change.program_caps.extend(self.remove_cap.iter().map(|&program| (program, None)));
        for (program, rate) in
            self.sample.measure_rates(&client.get_genesis().currency, &current.parameters)?
        {
            let cap = self.cap.unwrap_or((PROPOSED_CAP_SHARE * rate as f64).ceil() as u64);
            let is_new = change.program_caps.insert(program, Some(cap)).is_none();
            ensure!(is_new, "the cap of program {program} is both set and removed");
        }
        change.default_owners.extend(self.remove_owner.iter().map(|&owner| (owner, false)));
        for owner in self.add_owner {
            ensure!(!self.remove_owner.contains(&owner), "owner {owner} is both added and removed");
            change.default_owners.insert(owner, true);
        }
        let proposal = Proposal { chain_id: client.get_chain_id(), change };
        let proposal = current.validate_proposal(client, proposal)?;
        create_json(&self.output, &proposal)?;
        Ok(proposal)
    }
}

impl Rules {
    async fn fetch(client: &Client) -> Result<Self> {
        let ranges = vec![
            ActiveParameters::get_prefix_range(&()),
            ProgramCaps::get_prefix_range(&()),
            DefaultOwners::get_prefix_range(&()),
            RuleApprovals::get_prefix_range(&()),
            ActiveProtocolParameters::get_prefix_range(&()),
        ];
        let reply = client.read_consistent_ranges(ranges, 5).await?;
        let (index, parameters) = (decode_rows::<ActiveParameters>(&reply.value[0])?.pop())
            .map_or((0, client.get_genesis().parameters), |row| row.1);
        let digests = decode_rows::<RuleApprovals>(&reply.value[3])?;
        let protocol_parameters = (decode_rows::<ActiveProtocolParameters>(&reply.value[4])?.pop())
            .map_or_else(|| client.get_genesis().compute_protocol_parameters(), |row| row.1);
        Ok(Self {
            height: reply.height,
            index,
            parameters,
            protocol_parameters,
            program_caps: decode_rows::<ProgramCaps>(&reply.value[1])?.into_iter().collect(),
            default_owners: decode_rows::<DefaultOwners>(&reply.value[2])?.into_iter().collect(),
            approvals: group_approvals(&client.get_validators(), digests),
        })
    }

    fn create_empty_change(&self) -> RuleChange {
        RuleChange::create_empty(self.index, self.parameters, self.protocol_parameters)
    }

    /// Returns the change that the `--parameter` arguments in `assignments` make.
    fn create_change(&self, assignments: &[String]) -> Result<RuleChange> {
        let mut change = self.create_empty_change();
        let protocol_names = list_parameters(&self.protocol_parameters)?;
        for text in assignments {
            let result = match text.split_once('=') {
                Some((name, _)) if protocol_names.contains_key(name) => {
                    set_parameter(&mut change.protocol_parameters, text)
                }
                _ => set_parameter(&mut change.parameters, text),
            };
            result.with_context(|| format!("--parameter {text:?}"))?;
        }
        Ok(change)
    }

    fn validate_proposal(&self, client: &Client, proposal: Proposal) -> Result<Proposal> {
        let Proposal { chain_id, change } = &proposal;
        ensure!(
            *chain_id == client.get_chain_id(),
            "the proposal is for another chain, {chain_id}"
        );
        ensure!(
            change.index == self.index,
            "the proposal follows {} rule change(s), but the chain has had {}; it is in effect or outdated",
            change.index,
            self.index
        );
        ensure!(*change != self.create_empty_change(), "the proposal changes nothing");
        gerdt_ledger::validate_rule_change(client.get_genesis(), change)?;
        Ok(proposal)
    }

    /// Refuses a raised cap that this machine has not reached. A watcher that is slower than the
    /// cap could miss a window. `steps_per_block` is the cap of every program without its own.
    fn validate_caps(&self, change: &RuleChange, rates: &BTreeMap<Hash, u64>) -> Result<()> {
        let [old_default, new_default] =
            [self.parameters, change.parameters].map(|rules| rules.compute_default_rate());
        let find_old_cap = |program| self.program_caps.get(program).copied();
        let find_new_cap =
            |program| change.program_caps.get(program).map_or(find_old_cap(program), |cap| *cap);
        ensure!(
            new_default <= old_default
                || rates.keys().any(|program| find_new_cap(program).is_none()),
            "the proposal raises steps_per_block; pass --jobs and --program to measure the slowest program without a cap"
        );
        for program in change.program_caps.keys().chain(rates.keys()) {
            let cap = find_new_cap(program).unwrap_or(new_default);
            if cap <= find_old_cap(program).unwrap_or(old_default) {
                continue;
            }
            let Some(&rate) = rates.get(program) else {
                bail!(
                    "the proposal raises the cap of program {program}; pass --jobs and --program to measure it"
                )
            };
            ensure!(
                rate >= cap,
                "program {program} runs at {rate} steps/s on this machine, below the proposed cap of {cap}"
            );
        }
        Ok(())
    }

    fn print_difference(&self, context: &Context, change: &RuleChange) -> Result<()> {
        let (old, mut new) =
            (list_all_parameters(&self.create_empty_change())?, list_all_parameters(change)?);
        new.retain(|name, value| old.get(name) != Some(value));
        let RuleChange { program_caps, default_owners, .. } = change;
        let digest = change.compute_digest();
        let summary = json!({
            "digest": digest,
            "changed_parameters": new,
            "program_caps": program_caps,
            "default_owners": default_owners,
        });
        context.print_data(&summary, |stdout| {
            writeln!(stdout, "digest      {digest}")?;
            for (name, value) in &new {
                writeln!(
                    stdout,
                    "parameter   {name} = {value} (now {})",
                    old.get(name).unwrap_or(&json!(0))
                )?;
            }
            write_entries(
                stdout,
                program_caps.iter().map(|(hash, cap)| (hash, *cap)),
                default_owners,
            )
        })
    }

    fn print_status(&self, context: &Context, client: &Client) -> Result<()> {
        let parameters = list_all_parameters(&self.create_empty_change())?;
        context.print_data(self, |stdout| {
            writeln!(stdout, "changes     {} at height {}", self.index, self.height)?;
            for (name, value) in &parameters {
                writeln!(stdout, "parameter   {name} = {value}")?;
            }
            let caps = self.program_caps.iter().map(|(hash, cap)| (hash, Some(*cap)));
            write_entries(stdout, caps, &self.default_owners)?;
            write_approvals(stdout, &client.get_validators(), &self.approvals)
        })
    }
}

fn list_all_parameters(change: &RuleChange) -> Result<serde_json::Map<String, serde_json::Value>> {
    let mut parameters = list_parameters(&change.parameters)?;
    parameters.extend(list_parameters(&change.protocol_parameters)?);
    Ok(parameters)
}

fn write_entries<'a>(
    output: &mut dyn io::Write,
    caps: impl Iterator<Item = (&'a Hash, Option<u64>)>,
    owners: &BTreeMap<AccountId, bool>,
) -> io::Result<()> {
    for (program, cap) in caps {
        let cap = cap.map_or("removed".into(), |cap| format!("{cap} steps/s"));
        writeln!(output, "cap         {program}  {cap}")?;
    }
    owners.iter().try_for_each(|(owner, is_served)| {
        writeln!(output, "owner       {owner}  {}", if *is_served { "added" } else { "removed" })
    })
}
