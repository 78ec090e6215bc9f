//! `gerdt preflight`. It sends no transaction, and leaves no file.

mod machine;
mod network;

use super::enrolment::{is_authorized, is_enroller, load_enroller};
use super::validator::create_replay_command;
use crate::context::Context;
use anyhow::{Result, bail, ensure};
use gerdt_client::files::{load_config, load_genesis, read_consensus_key, read_key};
use gerdt_client::{Client, Signer};
use gerdt_types::tables::{Accounts, ActiveProtocolParameters, VerifierBonds};
use gerdt_types::{AccountId, Amount, PublicKey, Role, ValidatorInfo};
use gerdt_types::{PROTOCOL_VERSION, get_max_machine_version};
use gerdt_validator::{SubprocessRunner, ValidatorConfig, get_next_key_path};
use gerdt_worker::WorkerConfig;
use reqwest::Url;
use serde::Serialize;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;

/// What a worker's dataset cache leaves free.
const MIN_WORKER_DISK_MIB: u32 = 1024;

#[derive(clap::Args)]
pub struct Arguments {
    /// The command that will run --config
    role: NodeRole,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum NodeRole {
    Validator,
    Follower,
    Executor,
    Watcher,
}

/// The result of a check that has not failed.
enum Finding {
    Passed(String),
    Warning(String),
}

#[derive(Serialize)]
struct Check {
    name: &'static str,
    /// `ok`, `warning` or `failed`.
    status: &'static str,
    detail: String,
}

#[derive(Default)]
struct Report(Vec<Check>);

impl Report {
    fn add_check(&mut self, name: &'static str, result: Result<Finding>) {
        let (status, detail) = match result {
            Ok(Finding::Passed(detail)) => ("ok", detail),
            Ok(Finding::Warning(detail)) => ("warning", detail),
            Err(error) => ("failed", format!("{error:#}")),
        };
        self.0.push(Check { name, status, detail });
    }
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (path, mut report) = (context.get_config_path()?, Report::default());
        let result = match self.role {
            NodeRole::Validator | NodeRole::Follower => {
                check_node(&mut report, path, self.role).await
            }
            NodeRole::Executor => check_worker(&mut report, path, Role::Executor).await,
            NodeRole::Watcher => check_worker(&mut report, path, Role::Watcher).await,
        };
        report.add_check(
            "configuration",
            result.map(|()| Finding::Passed(path.display().to_string())),
        );
        context.print_data(&report.0, |stdout| {
            report.0.iter().try_for_each(|Check { name, status, detail }| {
                // A peer chooses parts of some details.
                let detail = detail.replace(gerdt_types::is_unprintable, " ");
                writeln!(stdout, "{status:8}{name:19}{detail}")
            })
        })?;
        let failure_count = report.0.iter().filter(|check| check.status == "failed").count();
        ensure!(failure_count == 0, "{failure_count} check(s) have failed");
        Ok(())
    }
}

/// Fails if the configuration allows no further check.
async fn check_node(report: &mut Report, path: &Path, role: NodeRole) -> Result<()> {
    let config: ValidatorConfig = load_config(path)?;
    let (genesis, operator_key) =
        (load_genesis(&config.genesis)?, read_key(&config.operator_key_file)?);
    gerdt_validator::validate_config(&config, &genesis)?;
    report.add_check("operator_key_file", machine::check_key_mode(&config.operator_key_file));
    report.add_check("rpc_address", machine::check_listener(config.rpc_address));
    if let Some(tls) = &config.tls {
        let result = tls.load_acceptor().and_then(|_| tls.validate_period());
        let detail = "the certificate is current, and the key matches it";
        report.add_check("tls", result.map(|()| Finding::Passed(detail.into())));
    }
    report.add_check(
        "data_dir",
        machine::check_disk(&config.data_dir, config.storage.min_free_disk_mib),
    );
    report.add_check("open files", machine::check_descriptor_limit());
    let public_key = operator_key.get_public_key();
    let (client, has_reply) =
        network::create_client(genesis, &config.bootstrap_urls, None, Some(operator_key.into()))
            .await?;
    if role == NodeRole::Validator {
        report.add_check("consensus_key_file", machine::check_key_mode(&config.consensus_key_file));
        report.add_check("peer_address", machine::check_listener(config.peer_address));
        let runner = SubprocessRunner::new(create_replay_command).await;
        report.add_check(
            "replays",
            runner.map(|_| Finding::Passed("a sandboxed replay runs".into())),
        );
        // Only the validator can open the changes of the set that it has stored.
        let membership = match has_reply || !config.data_dir.join("consensus").exists() {
            true => check_membership(&config, &client, public_key),
            false => Ok(Finding::Warning(
                "not checked, because no validator replies and the set may have changed".into(),
            )),
        };
        report.add_check("membership", membership);
        report.add_check("peers", network::check_peer_ports(&client, public_key).await);
    }
    let own_key = (role == NodeRole::Validator).then_some(public_key);
    network::check_validators(report, &client, own_key).await;
    Ok(())
}

/// Compares the configuration with this validator's entry in the latest set.
fn check_membership(
    config: &ValidatorConfig,
    client: &Client,
    operator_key: PublicKey,
) -> Result<Finding> {
    let (validators, path) = (client.get_validators(), &config.consensus_key_file);
    let keys = [read_consensus_key(path)?]
        .into_iter()
        .chain(read_consensus_key(&get_next_key_path(path)).ok());
    let Some(entry) = validators.0.iter().find(|entry| entry.operator_key == operator_key) else {
        return Ok(Finding::Warning(format!(
            "operator key {operator_key} is not in the validator set"
        )));
    };
    let ValidatorInfo { name, consensus_key, peer_address, rpc_url, .. } = entry;
    let has_key = keys.into_iter().any(|key| key.get_public_key() == *consensus_key);
    ensure!(has_key, "consensus_key_file is not the key of {name} in the validator set");
    // A proxy on this machine may be in between.
    let is_unreachable = |listener: SocketAddr| {
        let is_listener = |address: SocketAddr| address == listener;
        listener.ip().is_loopback()
            && !peer_address.to_socket_addrs().is_ok_and(|mut list| list.any(is_listener))
    };
    Ok(if is_unreachable(config.peer_address) {
        Finding::Warning(format!(
            "peers dial {peer_address}, but peer_address is {}",
            config.peer_address
        ))
    } else if config.rpc_address.ip().is_loopback() && !config.peer_address.ip().is_loopback() {
        Finding::Warning(format!(
            "clients use {rpc_url}, but rpc_address is {}",
            config.rpc_address
        ))
    } else if rpc_url.starts_with("https://") != config.tls.is_some() {
        Finding::Warning(format!("the scheme of {rpc_url} does not match the [tls] table"))
    } else if let Some(tls) = &config.tls
        && let Err(error) = tls.validate_host(Url::parse(rpc_url)?.host_str().unwrap_or(""))
    {
        Finding::Warning(format!("clients use {rpc_url}: {error}"))
    } else {
        Finding::Passed(format!("{name}, at {peer_address} and {rpc_url}"))
    })
}

/// Fails if the configuration allows no further check.
async fn check_worker(report: &mut Report, path: &Path, role: Role) -> Result<()> {
    let config: WorkerConfig = load_config(path)?;
    let (genesis, enroller) = (load_genesis(&config.genesis)?, load_enroller(&config, role)?);
    config.resolve_capacity(role)?;
    let key_path = config.enrolment_key_file.as_ref().unwrap_or(&config.key_file);
    let key = read_key(key_path)?;
    let principal = config.account.filter(|account| *account != key.get_public_key());
    let signer = Signer { key, principal, external: None };
    report.add_check("key", machine::check_key_mode(key_path));
    if let Some(address) = config.metrics_address {
        report.add_check("metrics_address", machine::check_listener(address));
    }
    report.add_check("data_dir", machine::check_disk(&config.data_dir, MIN_WORKER_DISK_MIB));
    report.add_check("open files", machine::check_descriptor_limit());
    let height_file = Some(config.get_height_path()).filter(|path| path.exists());
    let (client, _) =
        network::create_client(genesis, &config.validator_urls, height_file, Some(signer.clone()))
            .await?;
    if network::check_validators(report, &client, None).await {
        report.add_check("protocol", check_protocol(client.fetch_status().await?.protocol_version));
        report
            .add_check("account", check_account(&client, &signer, role, enroller.is_some()).await);
    }
    Ok(())
}

/// The ledger registers only workers of its newest machine version.
fn check_protocol(version: u32) -> Result<Finding> {
    ensure!(
        get_max_machine_version(version) == get_max_machine_version(PROTOCOL_VERSION),
        "the chain is still at protocol version {version}: keep this worker on its release until \
         version {PROTOCOL_VERSION} is active"
    );
    Ok(Finding::Passed(format!("version {version}")))
}

async fn check_account(
    client: &Client,
    signer: &Signer,
    role: Role,
    is_enrolling: bool,
) -> Result<Finding> {
    let (account, key) = (signer.get_account(), signer.get_public_key());
    if is_enrolling && !is_enroller(client, account, key).await? {
        bail!("key {key} does not have the role enroller in account {account}");
    } else if !is_enrolling && key != account && !is_authorized(client, account, key).await? {
        bail!("account {account} has not authorized key {key}");
    }
    let record = client.get_row::<Accounts>(&account).await?.value.unwrap_or_default();
    let funds = record.balance + record.bonded;
    if role == Role::Executor {
        let min_bond = client.fetch_parameters().await?.min_bond;
        ensure!(
            funds >= min_bond,
            "account {account} has {funds}, and a bond takes at least {min_bond}"
        );
    } else {
        validate_verifier_bond(client, (account, key), record.balance).await?;
    }
    Ok(Finding::Passed(format!("the key is authorized, and {account} has {funds}")))
}

/// Refuses a watcher's `key` that is barred, or that has no bond and a `balance` below one (W1, W2).
async fn validate_verifier_bond(
    client: &Client,
    key @ (account, worker): (AccountId, PublicKey),
    balance: Amount,
) -> Result<()> {
    let bond = client.get_row::<VerifierBonds>(&key).await?.value.unwrap_or_default();
    if let Some(conviction) = bond.conviction {
        bail!("key {worker} is barred for its claim on job {}", conviction.job);
    }
    let parameters = client.get_row::<ActiveProtocolParameters>(&()).await?.value;
    let required =
        parameters.unwrap_or(client.get_genesis().compute_protocol_parameters()).verifier_bond;
    let fee = client.fetch_parameters().await?.min_fee_per_kib;
    ensure!(
        bond.amount > Amount::ZERO || balance.0 >= required.0.saturating_add(fee.0),
        "account {account} has a balance of {balance}, but verifier_bond is {required}, and the \
         registration's fee at least {fee}"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_fails_before_the_activation_of_its_protocol() {
        assert!(check_protocol(PROTOCOL_VERSION).is_ok());
        assert!(check_protocol(6).is_err_and(|error| error.to_string().contains("version 6")));
    }
}
