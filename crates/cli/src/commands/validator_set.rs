//! `gerdt validator-set` (V1-V3)

use super::genesis::validate_fault_tolerance;
use super::{SAVED_APPROVAL_CONTEXT, SAVED_WITHDRAWAL_CONTEXT};
use crate::json_file::{create_json, read_json};
use crate::{context::Context, output::print_message, output::warn_without_quorum};
use anyhow::{Context as _, Result, ensure};
use gerdt_client::{Client, Signer, WriteError, decode_rows, files::read_key};
use gerdt_types::tables::{
    ActiveValidators, HandoverValidators, HandoverWaivers, Handovers, ShardHolders, Table,
    ValidatorApprovals, ValidatorChanges,
};
use gerdt_types::{
    Action, ApprovedValidators, ChainId, Hash, Height, Lane, PublicKey, Refusal, ValidatorInfo,
    ValidatorSet, escape_text, is_unprintable, validate_name,
};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::io::{self, Write};
use std::time::{Duration, Instant};
use std::{collections::BTreeMap, path::PathBuf};

/// How long an approval that is refused as closed waits for the proof of the approved change.
const CERTIFICATION_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the current validators, their approvals and any approved change
    Show,
    /// Write a proposal for the validators to approve; this changes nothing on the ledger
    Propose(ProposeArguments),
    /// Check a proposal, and print what it changes and its digest
    Review {
        /// The proposal
        #[arg(value_name = "FILE")]
        proposal: PathBuf,
        /// Require this validator.json to be included unaltered; repeatable
        #[arg(long = "validator", value_name = "FILE")]
        validators: Vec<PathBuf>,
    },
    /// Approve a proposal as a validator, in place of any earlier approval
    Approve {
        /// The proposal
        #[arg(value_name = "FILE")]
        proposal: PathBuf,
        #[command(flatten)]
        operator: OperatorArgument,
        /// Do not require that the remaining validators hold the stored results, the datasets and the archive
        #[arg(long)]
        allow_data_loss: bool,
    },
    /// Withdraw this validator's approval, unless the change is certain
    Withdraw(OperatorArgument),
}

#[derive(clap::Args)]
pub struct OperatorArgument {
    /// The validator's operator key. Its account pays the fee
    #[arg(long, value_name = "FILE")]
    pub operator_key_file: PathBuf,
}

#[derive(clap::Args)]
pub struct ProposeArguments {
    /// A validator to remove; repeatable. To rotate keys, remove and add the same name
    #[arg(long, value_name = "NAME")]
    remove: Vec<String>,
    /// A validator.json to add; repeatable
    #[arg(long, value_name = "FILE")]
    add: Vec<PathBuf>,
    /// Accept that no validator of the genesis remains, so that every node needs configured URLs
    #[arg(long)]
    replace_genesis_validators: bool,
    /// The file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

/// The file that operators exchange. `chain_id` covers the protocol version.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Proposal {
    chain_id: ChainId,
    /// The index of the set that `validators` replaces.
    set_index: u32,
    validators: ValidatorSet,
    /// Whether the proposer accepts that no validator of the genesis remains.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    replaces_genesis: bool,
}

#[derive(Serialize)]
struct Membership {
    height: Height,
    set_index: u32,
    validators: ValidatorSet,
    /// The names of the approving validators, by the digest of the proposed set.
    approvals: BTreeMap<Hash, Vec<String>>,
    approved: Option<ApprovedValidators>,
    /// While `approved` awaits its handover, the remaining validators that have not confirmed it.
    /// Empty once a quorum has waived the confirmations.
    handover_awaits: Option<Vec<String>>,
    /// The lane whose watermarks the handover awaits.
    handover_awaited_lane: Option<Lane>,
    is_handover_waived: bool,
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.create_operator_client(match &self {
            Self::Approve { operator, .. } | Self::Withdraw(operator) => {
                Some(&operator.operator_key_file)
            }
            Self::Show | Self::Propose(_) | Self::Review { .. } => None,
        })?;
        let current = Membership::fetch(&client).await?;
        let saved_context = match self {
            Self::Withdraw(_) => SAVED_WITHDRAWAL_CONTEXT,
            _ => SAVED_APPROVAL_CONTEXT,
        };
        let (operator, validators, allow_data_loss) = match self {
            Self::Show => {
                warn_without_quorum(&client).await;
                return current.print_status(context, &client);
            }
            Self::Propose(arguments) => {
                let proposal = arguments.create_proposal(&client, &current)?;
                current.warn_about_missing_keys(&client, &proposal.validators).await;
                return current.print_difference(context, &proposal.validators);
            }
            Self::Review { proposal, validators } => {
                let proposal = current.validate_proposal(&client, read_json(&proposal)?)?;
                validate_inclusion("the proposal", &proposal.validators, &validators)?;
                current.warn_about_missing_keys(&client, &proposal.validators).await;
                return current.print_difference(context, &proposal.validators);
            }
            Self::Approve { proposal, operator, allow_data_loss } => {
                let next = current.validate_proposal(&client, read_json(&proposal)?)?.validators;
                if !allow_data_loss && current.get_certain_successor().is_none() {
                    let verdict = client.validate_storage_after_change(&current.validators, &next);
                    verdict.await.context("not approved without --allow-data-loss")?;
                }
                (operator, next, allow_data_loss)
            }
            Self::Withdraw(operator) => (operator, current.validators.clone(), false),
        };
        let signer = Signer::from(read_key(&operator.operator_key_file)?);
        current.warn_about_missing_keys(&client, &validators).await;
        let mut read_context = "the change is certain, but its status could not be read";
        if current.get_certain_successor() != Some(&validators) {
            let digest = validators.compute_digest();
            let action = Action::ApproveValidators { set_index: current.set_index, validators };
            let outcome = client.submit_action(&signer, action).await;
            if outcome.is_ok() {
                read_context = saved_context;
            }
            match outcome {
                Ok(_) if allow_data_loss => waive_handover(&client, &signer, digest).await?,
                Ok(_) => {}
                Err(error)
                    if is_surplus_approval(&client, &error, current.set_index, digest).await? => {}
                Err(error) => {
                    return Err(error).context(format!("operator {}", signer.get_account()));
                }
            }
        }
        Membership::fetch(&client).await.context(read_context)?.print_status(context, &client)
    }
}

/// Whether `error` refuses the approval of `digest` because that change has become certain.
async fn is_surplus_approval(
    client: &Client,
    error: &WriteError,
    set_index: u32,
    digest: Hash,
) -> Result<bool> {
    if error.get_refusal() != Some(&Refusal::ApprovalsClosed { set_index }) {
        return Ok(false);
    }
    // A mempool refuses by its executed state, which is certified a few blocks later.
    let block_interval = Duration::from_millis(client.get_genesis().parameters.block_interval_ms);
    let deadline = Instant::now() + CERTIFICATION_TIMEOUT;
    loop {
        let row = client.get_row::<ValidatorChanges>(&set_index).await?;
        if row.value.is_some() || Instant::now() >= deadline {
            return Ok(row
                .value
                .is_some_and(|change| change.validators.compute_digest() == digest));
        }
        tokio::time::sleep(block_interval).await;
    }
}

/// Has no effect once the change is certain.
async fn waive_handover(client: &Client, signer: &Signer, digest: Hash) -> Result<()> {
    const CONTEXT: &str = "the approval stands, but without --allow-data-loss";
    if let Err(error) = client.submit_action(signer, Action::WaiveHandover { digest }).await
        && !matches!(error.get_confirmed_refusal(), Some(Refusal::ApprovalsClosed { .. }))
    {
        return Err(error).context(CONTEXT);
    }
    Ok(())
}

impl ProposeArguments {
    fn create_proposal(&self, client: &Client, current: &Membership) -> Result<Proposal> {
        let mut validators = current.validators.clone();
        for name in &self.remove {
            let index = validators.0.iter().position(|member| member.name == *name);
            validators.0.remove(index.with_context(|| format!("no validator is named {name:?}"))?);
        }
        for path in &self.add {
            validators.0.push(read_json(path)?);
        }
        let proposal = Proposal {
            chain_id: client.get_chain_id(),
            set_index: current.set_index,
            validators,
            replaces_genesis: self.replace_genesis_validators,
        };
        let proposal = current.validate_proposal(client, proposal)?;
        create_json(&self.output, &proposal)?;
        Ok(proposal)
    }
}

impl Membership {
    async fn fetch(client: &Client) -> Result<Self> {
        let ranges = vec![
            ActiveValidators::get_prefix_range(&()),
            ValidatorApprovals::get_prefix_range(&()),
            HandoverValidators::get_prefix_range(&()),
            Handovers::get_prefix_range(&()),
            ShardHolders::get_prefix_range(&()),
            HandoverWaivers::get_prefix_range(&()),
        ];
        let reply = client.read_consistent_ranges(ranges, 2).await?;
        let (set_index, validators) = (decode_rows::<ActiveValidators>(&reply.value[0])?.pop())
            .map_or_else(|| (0, client.get_genesis().validators.clone()), |row| row.1);
        let digests = decode_rows::<ValidatorApprovals>(&reply.value[1])?;
        let approvals = group_approvals(&validators, digests);
        let mut approved = client.get_row::<ValidatorChanges>(&set_index).await?.value;
        let mut handover_awaits = None;
        let (mut handover_awaited_lane, mut is_handover_waived) = (None, false);
        if let (None, Some((_, handover))) =
            (&approved, decode_rows::<Handovers>(&reply.value[3])?.pop())
        {
            approved = decode_rows::<HandoverValidators>(&reply.value[2])?.pop().map(|row| row.1);
            let waivers =
                group_approvals(&validators, decode_rows::<HandoverWaivers>(&reply.value[5])?);
            is_handover_waived =
                waivers.get(&handover.digest).map_or(0, Vec::len) >= validators.get_quorum_count();
            handover_awaited_lane = handover.awaited_lane.map(|(lane, _)| lane);
            let holders =
                decode_rows::<ShardHolders>(&reply.value[4])?.into_iter().flat_map(|row| row.1);
            let members = ((0..).zip(holders))
                .filter(|row| !is_handover_waived && handover.awaits_holder(row.0))
                .filter_map(|(_, holder)| validators.find_index(&holder.operator_key));
            handover_awaits =
                Some(members.map(|index| validators.0[usize::from(index)].name.clone()).collect());
        }
        Ok(Self {
            height: reply.height,
            set_index,
            validators,
            approvals,
            approved,
            handover_awaits,
            handover_awaited_lane,
            is_handover_waived,
        })
    }

    /// Returns the approved set, once no approval can change it.
    fn get_certain_successor(&self) -> Option<&ValidatorSet> {
        self.approved
            .as_ref()
            .filter(|_| self.handover_awaits.is_none())
            .map(|change| &change.validators)
    }

    fn validate_proposal(&self, client: &Client, proposal: Proposal) -> Result<Proposal> {
        let (Proposal { chain_id, set_index, validators, .. }, genesis) =
            (&proposal, client.get_genesis());
        ensure!(
            *chain_id == client.get_chain_id(),
            "the proposal is for another chain, {chain_id}"
        );
        ensure!(
            *set_index == self.set_index,
            "the proposal replaces validator set {set_index}, but the current set is {}",
            self.set_index
        );
        ensure!(*validators != self.validators, "the proposal changes nothing");
        validate_members(validators)?;
        validate_fault_tolerance(genesis, validators)?;
        self.validators
            .validate_successor(validators)
            .context("split the change over several epochs")?;
        if !validators.0.iter().any(|member| genesis.validators.has_node(member)) {
            let consequence = "no validator would keep its operator key and addresses from the \
                genesis, so clients and workers would need validator_urls";
            ensure!(
                proposal.replaces_genesis,
                "{consequence}; pass --replace-genesis-validators to propose that"
            );
            print_message(format_args!("warning: {consequence}"));
        }
        Ok(proposal)
    }

    /// Warns of each validator that does not report the consensus key that `next` rotates it to.
    /// The report is unproven, and the validator may be the faulty one, so it refuses nothing.
    async fn warn_about_missing_keys(&self, client: &Client, next: &ValidatorSet) {
        let checks = self.validators.0.iter().map(async |member| {
            let next_key =
                &next.0[usize::from(next.find_index(&member.operator_key)?)].consensus_key;
            if *next_key == member.consensus_key {
                return None;
            }
            let status = client.fetch_node_status_from(&member.rpc_url).await.ok();
            let reported_key = status.and_then(|status| status.get_states().next_consensus_key);
            (reported_key != Some(hex::encode(next_key))).then_some(&member.name)
        });
        for name in futures::future::join_all(checks).await.into_iter().flatten() {
            print_message(format_args!(
                "warning: validator {name:?} does not report its new consensus key, and cannot vote \
                 after the change without it; its operator must copy the key to the path of \
                 consensus_key_file plus \".next\""
            ));
        }
    }

    fn print_difference(&self, context: &Context, next: &ValidatorSet) -> Result<()> {
        let (removed, added) =
            (subtract_sets(&self.validators, next), subtract_sets(next, &self.validators));
        let summary =
            json!({ "digest": next.compute_digest(), "removed": removed, "added": added });
        context.print_data(&summary, |stdout| self.write_difference(stdout, next))
    }

    fn write_difference(&self, output: &mut dyn Write, next: &ValidatorSet) -> io::Result<()> {
        writeln!(output, "digest      {}", next.compute_digest())?;
        write_members(output, "remove", &subtract_sets(&self.validators, next))?;
        write_members(output, "add", &subtract_sets(next, &self.validators))
    }

    fn print_status(&self, context: &Context, client: &Client) -> Result<()> {
        let Self { height, set_index, validators, .. } = self;
        context.print_data(self, |stdout| {
            writeln!(stdout, "set         {set_index} at height {height}")?;
            write_members(stdout, "validator", &validators.0)?;
            write_approvals(stdout, validators, &self.approvals)?;
            let Some(approved) = &self.approved else { return Ok(()) };
            // An epoch's last header commits to its parent's state at the latest.
            let epoch_length = client.get_genesis().parameters.epoch_length_blocks;
            let start_height = (height.max(&approved.height) + 2).next_multiple_of(epoch_length);
            writeln!(stdout, "approved    expected to take effect at height {start_height}")?;
            if let Some(names) = &self.handover_awaits {
                write!(stdout, "handover    can still delay the change; ")?;
                if self.is_handover_waived {
                    write!(stdout, "confirmations waived")?;
                } else {
                    let names = if names.is_empty() { "none".into() } else { names.join(", ") };
                    write!(stdout, "unconfirmed: {names}")?;
                }
                if let Some(lane) = self.handover_awaited_lane {
                    write!(stdout, "; awaits watermarks of the {} lane", lane.get_name())?;
                }
                writeln!(stdout)?;
            }
            self.write_difference(stdout, &approved.validators)
        })
    }
}

/// Returns the names of the `validators` that approve each digest.
pub fn group_approvals(
    validators: &ValidatorSet,
    digests: Vec<(PublicKey, Hash)>,
) -> BTreeMap<Hash, Vec<String>> {
    let (digests, mut approvals) = (BTreeMap::from_iter(digests), BTreeMap::<_, Vec<_>>::new());
    for member in &validators.0 {
        if let Some(&digest) = digests.get(&member.operator_key) {
            approvals.entry(digest).or_default().push(member.name.clone());
        }
    }
    approvals
}

pub fn write_approvals(
    output: &mut dyn Write,
    validators: &ValidatorSet,
    approvals: &BTreeMap<Hash, Vec<String>>,
) -> io::Result<()> {
    let quorum_count = validators.get_quorum_count();
    approvals.iter().try_for_each(|(digest, names)| {
        let (count, names) = (names.len(), escape_text(&names.join(", ")));
        writeln!(output, "approvals   {count} of {quorum_count} for {digest}: {names}")
    })
}

fn subtract_sets(left: &ValidatorSet, right: &ValidatorSet) -> Vec<ValidatorInfo> {
    left.0.iter().filter(|member| !right.0.contains(member)).cloned().collect()
}

/// Checks what consensus requires of `validators`, and that their names and addresses are usable.
pub fn validate_members(validators: &ValidatorSet) -> Result<()> {
    validators.validate()?;
    validators.validate_key_orders()?;
    let mut addresses = std::collections::BTreeSet::new();
    for ValidatorInfo { name, peer_address, rpc_url, .. } in &validators.0 {
        validate_name("validator name", name)?;
        ensure!(
            !rpc_url.contains(is_unprintable),
            "rpc_url {rpc_url:?} of validator {name:?} has a control character"
        );
        let rpc_url = gerdt_client::parse_rpc_url(rpc_url)
            .map_err(|error| anyhow::anyhow!("rpc_url of validator {name:?}: {error}"))?;
        ensure!(
            peer_address.rsplit(':').next().is_none_or(|port| port.parse() != Ok(0u16)),
            "validator {name:?}: peer_address {peer_address:?} has port 0"
        );
        for address in [peer_address.to_lowercase(), rpc_url] {
            ensure!(
                !addresses.contains(&address),
                "validator {name:?} shares {address} with another"
            );
            addresses.insert(address);
        }
    }
    Ok(())
}

/// Checks that `validators`, the set in `source`, has the entry in each of `paths`.
pub fn validate_inclusion(
    source: &str,
    validators: &ValidatorSet,
    paths: &[PathBuf],
) -> Result<()> {
    for path in paths {
        let is_included = validators.0.contains(&read_json(path)?);
        ensure!(is_included, "{source} omits or alters {}", path.display());
    }
    Ok(())
}

/// Ends each line with a prefix of the consensus key, which is all that a rotation changes.
pub fn write_members(
    output: &mut dyn Write,
    label: &str,
    members: &[ValidatorInfo],
) -> io::Result<()> {
    for ValidatorInfo { name, operator_key, consensus_key, peer_address, rpc_url, .. } in members {
        // The ledger may hold a set that an earlier release approved.
        let [name, rpc_url] = [name, rpc_url].map(|text| escape_text(text));
        write!(output, "{label:<11} {operator_key}  {name}  {peer_address}  {rpc_url}")?;
        writeln!(output, "  consensus key {:.32}", hex::encode(consensus_key))?;
    }
    Ok(())
}
