//! HTTP requests to validators, and the choice of which validator to ask first.

use crate::{Client, ClientError, ReplyError, progress::record_received_bytes};
use bytes::Bytes;
use gerdt_dns::NameResolver;
use gerdt_types::{
    DecodeError, ValidatorSet,
    api::{BINARY_CONTENT_TYPE, CANCEL_HEADER, CREDENTIAL_HEADER, NodeStatus, STATUS_PATH},
};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use rustix::process::{Resource, getrlimit};
use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::Semaphore;

/// Closes the HTTP/1.1 connections left by a fan-out.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// Result uploads, and idle connections, each get this share of the open file limit.
const DESCRIPTOR_SHARE_DIVISOR: u64 = 4;
const MAX_CONNECTION_COUNT: u64 = 8192;
pub(crate) const HTTPS_PREFIX: &str = "https://";
/// The minimum time between two loads of the root certificates.
const CERTIFICATE_RELOAD_INTERVAL: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_STATUS_BYTES: usize = 64 << 10;
const MAX_ERROR_MESSAGE_CHARS: usize = 300;
/// Exceeds the concurrent writes that one run of censoring leaders delays.
const MAX_PRIMARY_BALANCE: i32 = 256;

/// The base URL of a validator's API.
pub(crate) type RpcUrl = Arc<str>;

pub(crate) struct Transport {
    http: reqwest::Client,
    /// Created on first use, because that loads the system's root certificates, which may be absent.
    https: Mutex<Option<(Instant, reqwest::Client)>>,
    max_idle_count_per_host: usize,
    /// Uploads grow with a worker's leases, and must leave descriptors for its claims and moves.
    pub upload_permits: Semaphore,
    has_configured_urls: bool,
    endpoints: Mutex<Endpoints>,
    #[cfg(any(test, feature = "simulation"))]
    pub simulated_network: std::sync::OnceLock<Arc<crate::simulation::SimulatedNetwork>>,
}

struct Endpoints {
    /// Never empty.
    urls: Vec<RpcUrl>,
    /// The validator that receives every request first. It is random, which spreads the load.
    primary_index: usize,
    /// When it was chosen, or has last delivered a write while `primary_balance` was positive.
    primary_start: Instant,
    /// The writes that it alone has delivered, less those that needed a resend.
    primary_balance: i32,
    /// `urls` in the order in which claims and moves use them. It is stable, to reuse connections.
    job_order: Vec<RpcUrl>,
    job_order_start: Instant,
}

impl Endpoints {
    fn new<'a>(urls: impl IntoIterator<Item = &'a String>) -> Self {
        let urls: Vec<RpcUrl> = urls.into_iter().map(|url| url.as_str().into()).collect();
        let (primary_index, mut job_order) = (rand::random_range(0..urls.len()), urls.clone());
        job_order.shuffle(&mut rand::rng());
        let now = Instant::now();
        Self {
            urls,
            primary_index,
            primary_start: now,
            primary_balance: 0,
            job_order,
            job_order_start: now,
        }
    }

    fn from_validators(validators: &ValidatorSet) -> Self {
        Self::new(validators.0.iter().map(|validator| &validator.rpc_url))
    }
}

impl Transport {
    /// Uses `configured_urls`, or if there are none the URLs of the valid set `validators`.
    pub fn new(configured_urls: &[String], validators: &ValidatorSet) -> Result<Self, ClientError> {
        for url in configured_urls {
            parse_rpc_url(url).map_err(|error| ClientError::InvalidConfig(error.to_string()))?;
        }
        let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let connection_count =
            (descriptor_count / DESCRIPTOR_SHARE_DIVISOR).clamp(1, MAX_CONNECTION_COUNT) as usize;
        let max_idle_count_per_host = connection_count.div_ceil(validators.0.len().max(1));
        let http = configure_client(max_idle_count_per_host)
            .http1_only()
            .tls_certs_only([])
            .build()
            .map_err(|error| ClientError::InvalidConfig(error.to_string()))?;
        let has_configured_urls = !configured_urls.is_empty();
        let endpoints = match has_configured_urls {
            true => Endpoints::new(configured_urls),
            false => Endpoints::from_validators(validators),
        };
        let upload_permits = Semaphore::new(connection_count);
        Ok(Self {
            http,
            https: Mutex::default(),
            max_idle_count_per_host,
            upload_permits,
            has_configured_urls,
            endpoints: endpoints.into(),
            #[cfg(any(test, feature = "simulation"))]
            simulated_network: Default::default(),
        })
    }

    fn open_http1_client(&self, rpc_url: &str) -> Result<reqwest::Client, ReplyError> {
        if !rpc_url.starts_with(HTTPS_PREFIX) {
            return Ok(self.http.clone());
        }
        let mut https = self.https.lock();
        let (_, client) = match &mut *https {
            Some(entry) => entry,
            absent => {
                let client = configure_client(self.max_idle_count_per_host).http1_only().build()?;
                absent.insert((Instant::now(), client))
            }
        };
        Ok(client.clone())
    }

    /// After a failed HTTPS connection the root certificates are loaded again, in case they changed.
    async fn send_request(&self, request: RequestBuilder) -> Result<Response, ReplyError> {
        Ok(request.send().await.inspect_err(|error| {
            if error.is_connect() && error.url().is_some_and(|url| url.scheme() == "https") {
                self.https
                    .lock()
                    .take_if(|(load_time, _)| load_time.elapsed() > CERTIFICATE_RELOAD_INTERVAL);
            }
        })?)
    }

    /// Switches to the URLs of a new validator set, unless the URLs are configured.
    pub fn adopt_validators(&self, validators: &ValidatorSet) {
        if !self.has_configured_urls {
            *self.endpoints.lock() = Endpoints::from_validators(validators);
        }
    }

    pub fn get_urls(&self) -> Vec<String> {
        self.endpoints.lock().urls.iter().map(RpcUrl::to_string).collect()
    }

    /// Returns every URL: the primary validator first, the others in random order.
    pub fn choose_order(&self) -> Vec<RpcUrl> {
        let endpoints = self.endpoints.lock();
        let mut order = endpoints.urls.clone();
        order.swap(0, endpoints.primary_index);
        order[1..].shuffle(&mut rand::rng());
        order
    }

    pub fn get_job_order(&self) -> Vec<RpcUrl> {
        self.endpoints.lock().job_order.clone()
    }

    /// Replaces the order for claims and moves, if it is older than `min_age`.
    pub fn shuffle_job_order(&self, min_age: Duration) {
        let mut endpoints = self.endpoints.lock();
        if endpoints.job_order_start.elapsed() > min_age {
            endpoints.job_order.shuffle(&mut rand::rng());
            endpoints.job_order_start = Instant::now();
        }
    }

    /// Moves the primary validator, unless a concurrent request has already moved it from
    /// `old_url`.
    pub fn replace_primary_validator(&self, old_url: &str, new_url: &str) {
        let Endpoints { urls, primary_index, primary_start, primary_balance, .. } =
            &mut *self.endpoints.lock();
        if old_url != new_url
            && *urls[*primary_index] == *old_url
            && let Some(index) = urls.iter().position(|url| **url == *new_url)
        {
            tracing::debug!(old_url, new_url, "failover");
            (*primary_index, *primary_start, *primary_balance) = (index, Instant::now(), 0);
        }
    }

    /// Records whether a write to `url`, alone or with a fast link's copies, was proven without a resend. While most are, a
    /// late one was delayed by leaders, and a random replacement of the primary validator might censor.
    pub fn record_first_attempt(&self, url: &str, is_proven: bool) {
        let Endpoints { urls, primary_index, primary_start, primary_balance, .. } =
            &mut *self.endpoints.lock();
        if *urls[*primary_index] == *url {
            *primary_balance = (*primary_balance + if is_proven { 1 } else { -1 })
                .clamp(-MAX_PRIMARY_BALANCE, MAX_PRIMARY_BALANCE);
            if is_proven && *primary_balance > 0 {
                *primary_start = Instant::now();
            }
        }
    }

    /// Returns how long ago the primary validator was chosen, or [confirmed](Self::record_first_attempt).
    pub fn get_primary_age(&self) -> Duration {
        self.endpoints.lock().primary_start.elapsed()
    }

    /// Moves the primary validator to a random other validator.
    pub fn rotate_primary_validator(&self) {
        if let [old_url, new_url, ..] = &self.choose_order()[..] {
            self.replace_primary_validator(old_url, new_url);
        }
    }
}

impl Client {
    pub(crate) fn create_request(
        &self,
        http: &reqwest::Client,
        method: Method,
        rpc_url: &str,
        path: &str,
    ) -> RequestBuilder {
        let url = format!("{}{path}", rpc_url.trim_end_matches('/'));
        let request = http.request(method, url).header(CANCEL_HEADER, "1");
        match &self.shared.credentials {
            Some(credentials) => request.header(CREDENTIAL_HEADER, credentials.get_header(rpc_url)),
            None => request,
        }
    }

    /// Returns the URL of the validator that currently receives every request first.
    pub fn get_primary_url(&self) -> String {
        let endpoints = self.shared.transport.endpoints.lock();
        endpoints.urls[endpoints.primary_index].to_string()
    }

    /// Returns the primary validator's unverified report about itself, without retry or failover.
    pub async fn fetch_node_status(&self) -> Result<NodeStatus, ReplyError> {
        self.fetch_node_status_from(&self.get_primary_url()).await
    }

    /// Returns the unproven report of the validator at `url` about itself.
    pub async fn fetch_node_status_from(&self, url: &str) -> Result<NodeStatus, ReplyError> {
        let http = self.shared.transport.open_http1_client(url)?;
        let request = self.create_request(&http, Method::GET, url, STATUS_PATH);
        let response = self.shared.transport.send_request(request.timeout(STATUS_TIMEOUT)).await?;
        let body = read_reply(response, MAX_STATUS_BYTES).await?;
        serde_json::from_slice(&body).map_err(|error| DecodeError(error.to_string()).into())
    }

    /// Posts binary `body` to the validator at `rpc_url`, and returns its unverified reply of at
    /// most `max_bytes`. The caller sets the timeout.
    pub async fn post_bytes(
        &self,
        rpc_url: &str,
        path: &str,
        body: Bytes,
        max_bytes: usize,
    ) -> Result<Vec<u8>, ReplyError> {
        #[cfg(any(test, feature = "simulation"))]
        if let Some(network) = self.shared.transport.simulated_network.get() {
            return network.post_bytes(rpc_url, path, body).await;
        }
        let create_request = |http: &reqwest::Client| {
            let request = self.create_request(http, Method::POST, rpc_url, path);
            request.header(reqwest::header::CONTENT_TYPE, BINARY_CONTENT_TYPE).body(body.clone())
        };
        if let Some(connections) = &self.shared.established {
            connections.start_task(&self.shared);
            if let Some(http) = connections.get_client(rpc_url, path) {
                match create_request(&http).send().await {
                    Ok(response) if response.status() != StatusCode::FORBIDDEN => {
                        return read_reply(response, max_bytes).await;
                    }
                    // Every request is safe to repeat.
                    _ => connections.record_failure(rpc_url),
                }
            }
        }
        let request = create_request(&self.shared.transport.open_http1_client(rpc_url)?);
        read_reply(self.shared.transport.send_request(request).await?, max_bytes).await
    }
}

/// A text is not the base URL of a validator's API.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("validator URL {0:?} is not of the form http://host:port or https://host:port")]
pub struct InvalidRpcUrl(String);

/// Parses `text` as the requests to it will, and returns its normal form.
pub fn parse_rpc_url(text: &str) -> Result<String, InvalidRpcUrl> {
    // The parser would skip whitespace and supply missing slashes.
    let has_scheme = text.starts_with("http://") || text.starts_with(HTTPS_PREFIX);
    let is_literal = has_scheme && !text.contains(char::is_whitespace);
    let url = reqwest::Url::parse(text).ok().filter(|url| {
        is_literal && url.port() != Some(0) && url.query().is_none() && url.fragment().is_none()
    });
    url.map(String::from).ok_or_else(|| InvalidRpcUrl(text.to_owned()))
}

struct HostResolver(NameResolver);

impl Resolve for HostResolver {
    fn resolve(&self, name: Name) -> Resolving {
        let resolver = self.0.clone();
        Box::pin(async move {
            let addresses = resolver.resolve_host(name.as_str()).await?.into_iter();
            // The URL's port replaces port 0.
            Ok(Box::new(addresses.map(|address| SocketAddr::new(address, 0))) as Addrs)
        })
    }
}

pub(crate) fn configure_client(max_idle_count_per_host: usize) -> reqwest::ClientBuilder {
    reqwest::Client::builder()
        .no_proxy()
        .dns_resolver(HostResolver(NameResolver::default()))
        // A Byzantine validator must not direct requests at other hosts.
        .redirect(reqwest::redirect::Policy::none())
        .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
        .pool_max_idle_per_host(max_idle_count_per_host)
}

pub(crate) async fn read_reply(
    mut response: Response,
    max_bytes: usize,
) -> Result<Vec<u8>, ReplyError> {
    if response.content_length() > Some(max_bytes as u64) {
        return Err(ReplyError::TooLarge { max_bytes });
    }
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > max_bytes {
            return Err(ReplyError::TooLarge { max_bytes });
        }
        if response.status().is_success() {
            record_received_bytes(chunk.len());
        }
        body.extend_from_slice(&chunk);
    }
    if response.status().is_success() {
        return Ok(body);
    }
    let message = String::from_utf8_lossy(&body).chars().take(MAX_ERROR_MESSAGE_CHARS).collect();
    Err(ReplyError::Status { status: response.status().as_u16(), message })
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::{PublicKey, ValidatorInfo};

    #[test]
    fn a_url_to_which_no_request_can_be_sent_is_refused() {
        for text in ["http://a:1", "https://a", "http://[::1]:7610/", "http://a.example/proxy"] {
            assert!(parse_rpc_url(text).is_ok(), "{text}");
        }
        for suffix in ["a:76010", "a:0", "a:port", "256.0.0.1:1", ":1", "a:1?x", "a:1#x", "a:1 "] {
            assert!(parse_rpc_url(&format!("http://{suffix}")).is_err(), "{suffix}");
        }
        assert!(parse_rpc_url("ftp://a:1").is_err() && parse_rpc_url("a:1").is_err());
    }

    #[test]
    fn a_primary_validator_is_confirmed_only_while_most_first_attempts_succeed() {
        const AGE: Duration = Duration::from_secs(60);
        let urls = ["http://a".to_owned(), "http://b".to_owned()];
        let transport = Transport::new(&urls, &ValidatorSet(Vec::new())).unwrap();
        let is_confirmed = |url: &str, results: &[bool]| {
            let old_start = Instant::now() - AGE;
            transport.endpoints.lock().primary_start = old_start;
            results.iter().for_each(|&is_proven| transport.record_first_attempt(url, is_proven));
            transport.endpoints.lock().primary_start != old_start
        };
        let [primary, other] = transport.choose_order().try_into().unwrap();
        assert!(!is_confirmed(&other, &[true]));
        assert!(!is_confirmed(&primary, &[false, false, true, true]));
        assert!(is_confirmed(&primary, &[true; 1000]));
        assert!(!is_confirmed(&primary, &[false; 100]) && is_confirmed(&primary, &[true]));
        // A censor that has been honest for long cannot stay by delivering a third of the writes.
        is_confirmed(&primary, &[false, false, true].repeat(MAX_PRIMARY_BALANCE as usize));
        assert!(!is_confirmed(&primary, &[true]));
        transport.rotate_primary_validator();
        assert!(is_confirmed(&other, &[true]));
    }

    #[test]
    fn urls_follow_the_validator_set_unless_configured() {
        let create_set = |rpc_url: &str| {
            ValidatorSet(vec![ValidatorInfo {
                name: String::new(),
                operator_key: PublicKey([0; 32]),
                consensus_key: Vec::new(),
                proof_of_possession: Vec::new(),
                peer_address: String::new(),
                rpc_url: rpc_url.into(),
            }])
        };
        for (urls, expected) in [(vec![], "http://new"), (vec!["http://own".into()], "http://own")]
        {
            let transport = Transport::new(&urls, &create_set("http://old")).unwrap();
            transport.adopt_validators(&create_set("http://new"));
            assert_eq!(transport.get_urls(), [expected]);
        }
    }
}
