//! HTTP requests to validators, and the choice of which validator to ask first.

use crate::{Client, ClientError, ReplyError};
use bytes::Bytes;
use gerdt_types::{
    DecodeError,
    api::{BINARY_CONTENT_TYPE, NodeStatus, STATUS_PATH},
};
use rand::seq::SliceRandom;
use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

/// Closes the connections left by a fan-out, so that an idle client holds only one.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_STATUS_BYTES: usize = 64 << 10;
const MAX_ERROR_MESSAGE_CHARS: usize = 300;

pub(crate) struct Transport {
    http: reqwest::Client,
    urls: Vec<String>,
    /// The validator that receives every request first. It is random, which spreads the load.
    home_index: AtomicUsize,
}

impl Transport {
    pub fn new(urls: &[String]) -> Result<Self, ClientError> {
        let is_valid = |url: &str| reqwest::Url::parse(url).is_ok_and(|url| url.scheme() == "http");
        if let Some(url) = urls.iter().find(|url| !is_valid(url)) {
            let reason = format!("validator URL {url:?} does not have the form http://host:port");
            return Err(ClientError::InvalidConfig(reason));
        }
        if urls.is_empty() {
            return Err(ClientError::InvalidConfig("there is no validator URL".into()));
        }
        let http = reqwest::Client::builder()
            .no_proxy()
            // A Byzantine validator must not direct requests at other hosts.
            .redirect(reqwest::redirect::Policy::none())
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .build()
            .map_err(|error| ClientError::InvalidConfig(error.to_string()))?;
        Ok(Self {
            http,
            urls: urls.to_vec(),
            home_index: AtomicUsize::new(rand::random_range(0..urls.len())),
        })
    }

    pub fn get_urls(&self) -> &[String] {
        &self.urls
    }

    fn get_home_index(&self) -> usize {
        self.home_index.load(Ordering::Relaxed)
    }

    /// Returns every validator index: the home first, the others in random order.
    pub fn choose_order(&self) -> Vec<usize> {
        let mut order: Vec<usize> = (0..self.urls.len()).collect();
        order.swap(0, self.get_home_index());
        order[1..].shuffle(&mut rand::rng());
        order
    }

    /// Moves the home, unless a concurrent request has already moved it from `old_index`.
    pub fn replace_home(&self, old_index: usize, new_index: usize) {
        let ordering = Ordering::Relaxed;
        if old_index != new_index
            && self.home_index.compare_exchange(old_index, new_index, ordering, ordering).is_ok()
        {
            tracing::debug!(from = self.urls[old_index], to = self.urls[new_index], "failover");
        }
    }

    /// Moves the home to a random other validator.
    pub fn rotate_home(&self) {
        if let [old_index, new_index, ..] = self.choose_order()[..] {
            self.replace_home(old_index, new_index);
        }
    }
}

impl Client {
    /// Returns the URL of the validator that currently receives every request first.
    pub fn get_home_url(&self) -> String {
        let transport = &self.shared.transport;
        transport.urls[transport.get_home_index()].clone()
    }

    /// Returns the home validator's unverified report about itself, without retry or failover.
    pub async fn fetch_node_status(&self) -> Result<NodeStatus, ReplyError> {
        let request = self.shared.transport.http.get(join_url(&self.get_home_url(), STATUS_PATH));
        let body = read_reply(request.timeout(STATUS_TIMEOUT), MAX_STATUS_BYTES).await?;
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
        let request = self.shared.transport.http.post(join_url(rpc_url, path));
        let request = request.header(reqwest::header::CONTENT_TYPE, BINARY_CONTENT_TYPE);
        read_reply(request.body(body), max_bytes).await
    }
}

fn join_url(rpc_url: &str, path: &str) -> String {
    format!("{}{path}", rpc_url.trim_end_matches('/'))
}

async fn read_reply(
    request: reqwest::RequestBuilder,
    max_bytes: usize,
) -> Result<Vec<u8>, ReplyError> {
    let mut response = request.send().await?;
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > max_bytes {
            return Err(ReplyError::TooLarge { max_bytes });
        }
        body.extend_from_slice(&chunk);
    }
    if response.status().is_success() {
        return Ok(body);
    }
    let message = String::from_utf8_lossy(&body).chars().take(MAX_ERROR_MESSAGE_CHARS).collect();
    Err(ReplyError::Status { status: response.status().as_u16(), message })
}
