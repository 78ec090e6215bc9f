//! The checks that ask the validators.

use super::Finding::{self, Passed, Warning};
use super::Report;
use anyhow::{Result, anyhow, ensure};
use futures::future::join_all;
use gerdt_client::{Client, ClientOptions, Signer, parse_rpc_url};
use gerdt_types::{Genesis, LIVE_ROW_VERSION, PROTOCOL_VERSION, PublicKey, ValidatorInfo};
use gerdt_validator::MAX_CLOCK_OFFSET_MS;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};
use tokio::{net::TcpStream, time::timeout};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns a client with the latest set that `height_file`, its validators or `other_urls` prove, and
/// whether any of those URLs has replied.
pub async fn create_client(
    genesis: Genesis,
    other_urls: &[String],
    height_file: Option<PathBuf>,
    credential_signer: Option<Signer>,
) -> Result<(Client, bool)> {
    other_urls.iter().try_for_each(|url| parse_rpc_url(url).map(drop))?;
    let options = ClientOptions {
        requires_height_file: false,
        credential_signer,
        ..height_file.map_or_else(ClientOptions::from_genesis, ClientOptions::from_height_file)
    };
    let client = Client::new(genesis, options)?;
    let validators = client.get_validators();
    let urls = validators.0.iter().map(|entry| &entry.rpc_url).chain(other_urls);
    let updates = urls.map(|url| timeout(PROBE_TIMEOUT, client.update_validators_from(url)));
    let has_reply = join_all(updates).await.iter().any(|result| matches!(result, Ok(Ok(()))));
    Ok((client, has_reply))
}

pub async fn check_peer_ports(client: &Client, own_key: PublicKey) -> Result<Finding> {
    let peers = client.get_validators().0.into_iter().filter(|entry| entry.operator_key != own_key);
    let probes = peers.map(async |ValidatorInfo { name, peer_address, .. }| {
        let result = timeout(PROBE_TIMEOUT, TcpStream::connect(&peer_address)).await;
        (!matches!(result, Ok(Ok(_)))).then(|| format!("{name} at {peer_address}"))
    });
    Ok(match &Vec::from_iter(join_all(probes).await.into_iter().flatten())[..] {
        [] => Passed("every peer_address accepts a connection".into()),
        names => Warning(format!("no connection to {}", names.join(", "))),
    })
}

/// Returns whether the chain can be read. `own_key` is that of a validator, which may be the first to start.
pub async fn check_validators(
    report: &mut Report,
    client: &Client,
    own_key: Option<PublicKey>,
) -> bool {
    let validators = client.get_validators();
    let others =
        Vec::from_iter(validators.0.iter().filter(|entry| Some(entry.operator_key) != own_key));
    let results = join_all(others.iter().map(|entry| probe_validator(client, entry))).await;
    let problems = Vec::from_iter(results.into_iter().filter_map(Result::err));
    let (reply_count, quorum_count) =
        (others.len() - problems.len(), validators.get_quorum_count());
    let mismatch_count = problems.iter().filter(|(is_mismatch, _)| *is_mismatch).count();
    let summary =
        format!("{reply_count} of {} reply, and a quorum is {quorum_count}", others.len());
    let detail = problems.iter().fold(summary, |text, (_, problem)| format!("{text}; {problem}"));
    // Up to f validators can misreport.
    let is_failure = mismatch_count > validators.get_max_faulty_count()
        || (reply_count < quorum_count && own_key.is_none());
    let result = match (is_failure, problems.is_empty()) {
        (true, _) => Err(anyhow!(detail)),
        (false, true) => Ok(Passed(detail)),
        (false, false) => Ok(Warning(detail)),
    };
    report.add_check("validators", result);
    let has_quorum = reply_count >= quorum_count;
    report.add_check("clock", check_clock(client, has_quorum).await);
    has_quorum
}

/// An error says whether the validator has replied with another identity, and what is wrong.
async fn probe_validator(client: &Client, entry: &ValidatorInfo) -> Result<(), (bool, String)> {
    let name = &entry.name;
    let status = client.fetch_node_status_from(&entry.rpc_url).await;
    let status = status.map_err(|error| (false, format!("{name}: {error}")))?;
    let mismatch = if status.chain_id != client.get_chain_id() {
        format!("{name} is on chain {}", status.chain_id)
    } else if status.operator_key != entry.operator_key {
        format!("{name} has operator key {}", status.operator_key)
    } else if !(LIVE_ROW_VERSION..=PROTOCOL_VERSION).contains(&status.protocol_version) {
        return Err((false, format!("{name} runs protocol version {}", status.protocol_version)));
    } else {
        return Ok(());
    };
    Err((true, mismatch))
}

/// Only a new block shows the validators' time.
async fn check_clock(client: &Client, has_quorum: bool) -> Result<Finding> {
    if !has_quorum || !client.fetch_status().await?.has_quorum {
        return Ok(Warning("not checked, because no block is becoming final".into()));
    }
    let (reply, _) = client.fetch_certified_page(&[]).await?;
    let timestamp_ms = reply.finality.headers.last().expect("it is verified").timestamp_ms;
    let offset_ms =
        SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i128 - i128::from(timestamp_ms);
    let direction = if offset_ms < 0 { "behind" } else { "ahead of" };
    let detail = format!("{:.1} s {direction} the latest block", offset_ms.abs() as f64 / 1000.0);
    let max_offset_ms =
        MAX_CLOCK_OFFSET_MS as i128 + i128::from(client.get_genesis().parameters.block_interval_ms);
    ensure!(offset_ms.abs() <= max_offset_ms, "{detail}; synchronize the clock");
    Ok(Passed(detail))
}
