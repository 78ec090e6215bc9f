//! `gerdt account keys`, `change-keys` and `approve-keys`

use crate::{context::Context, output::print_message};
use anyhow::{Context as _, Result, bail, ensure};
use gerdt_client::{Client, Signer};
use gerdt_jobs_file::parse_point_amount;
use gerdt_types::{
    AccountId, Action, Amount, Hash, KeyPolicy, KeyProposal, KeyRole, PublicKey,
    tables::{Authorizations, KeyProposals},
};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct ChangeArguments {
    /// Give a key exactly these of the roles admin, submitter, reviewer, approver and enroller; repeatable
    #[arg(long, value_name = "PUBLIC_KEY=ROLE,ROLE", value_parser = parse_grant)]
    grant: Vec<(PublicKey, BTreeSet<KeyRole>)>,
    /// Remove a key, which may be the account's original one; repeatable
    #[arg(long, value_name = "PUBLIC_KEY")]
    revoke: Vec<PublicKey>,
    /// Require this many approvers for each payment run, its cancellation, and any change of the approvers
    #[arg(long, value_name = "COUNT")]
    approval_count: Option<u8>,
    /// The execution and transaction fees that each submitter, reviewer or enroller may cause in a day
    #[arg(long, value_name = "AMOUNT")]
    daily_fee_limit: Option<String>,
    /// Let the proposal also undo whatever an admin changes before it is approved; for a stolen admin key
    #[arg(long)]
    overwrite: bool,
}

#[derive(Serialize)]
struct KeysView {
    account: AccountId,
    digest: Hash,
    #[serde(flatten)]
    policy: KeyPolicy,
    proposals: Vec<ProposalView>,
    /// A change of keys does not revoke them.
    workers: Vec<PublicKey>,
    height: u64,
}

#[derive(Serialize)]
struct ProposalView {
    digest: Hash,
    #[serde(flatten)]
    proposal: KeyProposal,
    approvers: Vec<PublicKey>,
}

fn parse_grant(text: &str) -> Result<(PublicKey, BTreeSet<KeyRole>)> {
    let (key, roles) = text.split_once('=').context("expected PUBLIC_KEY=ROLE,ROLE")?;
    let roles = roles.split_terminator(',').map(|role| serde_json::from_value(role.trim().into()));
    Ok((key.parse()?, roles.collect::<Result<_, _>>()?))
}

impl ChangeArguments {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        let (signer, current) = fetch_current_policy(context, client).await?;
        let (mut policy, own_key) = (current.clone(), signer.get_public_key());
        for key in &self.revoke {
            ensure!(policy.keys.remove(key).is_some(), "{key} is not a key of the account");
            ensure!(
                self.grant.iter().all(|row| row.0 != *key),
                "{key} is both granted and revoked"
            );
        }
        policy.keys.extend(self.grant);
        policy.approval_count = self.approval_count.unwrap_or(policy.approval_count);
        match self.daily_fee_limit {
            Some(text) => {
                policy.daily_fee_limit =
                    parse_point_amount(&text).context("invalid --daily-fee-limit")?
            }
            None => ensure!(
                policy.daily_fee_limit > Amount::ZERO
                    || policy
                        .keys
                        .keys()
                        .all(|key| current.limits_fees(key) || !policy.limits_fees(key)),
                "pass --daily-fee-limit, because a stolen submitter's key could pay the whole balance to an \
                 executor as fees; `batch submit --dry-run` prints the fees of a night"
            ),
        }
        policy.validate()?;
        let action = if current.has_role(&own_key, KeyRole::Admin)
            && current.allows_admin_change(&policy)
        {
            // The successor thereby proves that somebody has its secret.
            ensure!(
                policy.has_role(&own_key, KeyRole::Admin),
                "an admin cannot remove its own role; grant it to the new key, and revoke this key with that one"
            );
            Action::SetKeys { previous_digest: current.compute_digest(), policy: policy.clone() }
        } else {
            let previous_digest = (!self.overwrite).then(|| current.compute_digest());
            Action::ApproveKeys(KeyProposal { previous_digest, policy: policy.clone() })
        };
        submit_change(context, client, &signer, &current, action).await?;
        if usize::from(policy.approval_count) == policy.list_keys(KeyRole::Approver).count().max(1)
        {
            print_message(
                "warning: every approver is needed, so one lost key would stop all payments for good",
            );
        }
        Ok(())
    }
}

/// The digest of the current keys withdraws the signer's approval.
pub async fn approve_keys(context: &Context, client: &Client, digest: Hash) -> Result<()> {
    let (signer, current) = fetch_current_policy(context, client).await?;
    let rows = client.scan_rows::<KeyProposals>(&signer.get_account()).await?.value;
    let withdrawal = KeyProposal { previous_digest: Some(digest), policy: current.clone() };
    let proposal = rows.into_iter().map(|row| row.1).find(|row| row.compute_digest() == digest);
    let Some(proposal) = proposal.or((digest == current.compute_digest()).then_some(withdrawal))
    else {
        bail!("no proposal has the digest {digest}; `gerdt account keys` lists them");
    };
    ensure!(
        !proposal.is_stale(&current),
        "the keys have changed since that proposal; propose the change again"
    );
    submit_change(context, client, &signer, &current, Action::ApproveKeys(proposal)).await
}

/// A change that is derived from a stale state could restore a revoked key.
async fn fetch_current_policy(context: &Context, client: &Client) -> Result<(Signer, KeyPolicy)> {
    let signer = context.load_client_config()?.load_signer()?;
    client.submit_barrier(&signer).await?;
    let policy = client.fetch_key_policy(signer.get_account()).await?;
    Ok((signer, policy))
}

async fn submit_change(
    context: &Context,
    client: &Client,
    signer: &Signer,
    current: &KeyPolicy,
    action: Action,
) -> Result<()> {
    if matches!(action, Action::ApproveKeys(_)) {
        current.validate_voter(signer.get_public_key())?;
    }
    client.submit_action(signer, action).await?;
    let view = print_keys(context, client, signer.get_account()).await;
    view.context("the change or approval is saved, but the keys could not be read")
}

pub async fn print_keys(context: &Context, client: &Client, account: AccountId) -> Result<()> {
    let (policy, mut proposals) = (client.fetch_key_policy(account).await?, BTreeMap::new());
    let rows = client.scan_rows::<KeyProposals>(&account).await?.value.into_iter();
    for ((_, approver), proposal) in rows.filter(|row| !row.1.is_stale(&policy)) {
        let digest = proposal.compute_digest();
        let view = ProposalView { digest, proposal, approvers: Vec::new() };
        proposals.entry(digest).or_insert(view).approvers.push(approver);
    }
    let workers = client.scan_rows::<Authorizations>(&account).await?.value;
    let view = KeysView {
        account,
        digest: policy.compute_digest(),
        policy,
        proposals: proposals.into_values().collect(),
        workers: workers.into_iter().map(|((_, worker), ())| worker).collect(),
        height: client.get_height(),
    };
    context.print_data(&view, |stdout| {
        writeln!(stdout, "keys {} at height {}", view.digest, view.height)?;
        let lines = describe_policy(&view.policy);
        lines.iter().try_for_each(|line| writeln!(stdout, "  {line}"))?;
        view.workers.iter().try_for_each(|worker| writeln!(stdout, "  {worker}  worker"))?;
        for ProposalView { digest, proposal, approvers } in &view.proposals {
            let (count, required) = (approvers.len(), view.policy.approval_count);
            let note = if proposal.previous_digest.is_none() {
                "; it overwrites later changes"
            } else {
                ""
            };
            writeln!(stdout, "proposal {digest}, with {count} of {required} approvals{note}")?;
            let proposed = describe_policy(&proposal.policy);
            for (sign, left, right) in [('-', &lines, &proposed), ('+', &proposed, &lines)] {
                let mut changes = left.iter().filter(|line| !right.contains(line));
                changes.try_for_each(|line| writeln!(stdout, "{sign} {line}"))?;
            }
        }
        Ok(())
    })
}

fn describe_policy(policy: &KeyPolicy) -> Vec<String> {
    let keys = policy.keys.iter().map(|(key, roles)| {
        format!("{key}  {}", Vec::from_iter(roles.iter().map(KeyRole::to_string)).join(","))
    });
    let settings = [
        format!("a run needs {} approval(s)", policy.approval_count),
        format!("a submitter or reviewer may spend {} in fees a day", policy.daily_fee_limit),
    ];
    settings.into_iter().chain(keys).collect()
}
