//! What a follower knows about the validators: their current set, and how far they are.

use crate::Node;
use anyhow::Context;
use futures::{StreamExt, stream::FuturesUnordered};
use gerdt_client::files::AtomicFile;
use gerdt_client::{Client, parse_rpc_url, run_with_idle_timeout};
use gerdt_consensus::{FollowerState, VotingState};
use gerdt_types::api::{QUERY_PATH, Query, QueryReply};
use gerdt_types::certificate::{FinalityProof, FinalityVerifier};
use gerdt_types::limits::MAX_QUERY_BYTES;
use gerdt_types::{Height, decode, encode};
use parking_lot::Mutex;
use std::path::{Path, PathBuf};
use std::{convert::Infallible, time::Duration};
use tokio::time::{Instant, error::Elapsed, sleep_until, timeout, timeout_at};

/// A request fails after this time without progress of its reply.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// Blocks come from one validator at a time, which could otherwise stop the follower with a slow reply.
const REPLY_TIMEOUT: Duration = Duration::from_secs(40);
/// Bounds how long a validator can withhold blocks unnoticed.
const SURVEY_INTERVAL: Duration = Duration::from_secs(2);
/// Without a new final block for this long, plus [`HALT_BLOCKS`], the chain counts as halted.
const HALT_TIMEOUT: Duration = Duration::from_secs(10);
const HALT_BLOCKS: u32 = 10;

/// Returns a follower's state after a survey. Validators without a quorum still reply from their
/// last state, so only a new block proves that the chain runs.
fn compute_state(
    previous: &VotingState,
    reply_count: usize,
    quorum_count: usize,
    (is_halted, is_caught_up): (bool, bool),
) -> VotingState {
    use VotingState::{
        AwaitingBlocks, AwaitingQuorum, CatchingUp, Disconnected, Following, Lagging,
    };
    let has_served = matches!(previous, Following | Lagging | AwaitingBlocks | Disconnected { .. });
    match (reply_count >= quorum_count, has_served) {
        (true, true) if is_halted => AwaitingBlocks,
        (true, true) if is_caught_up => Following,
        (true, true) => Lagging,
        (true, false) => CatchingUp,
        (false, true) => Disconnected { connected_count: reply_count, quorum_count },
        (false, false) => AwaitingQuorum { reply_count, quorum_count },
    }
}

async fn run_request<T>(request: impl Future<Output = T>) -> Result<T, Elapsed> {
    timeout(REPLY_TIMEOUT, run_with_idle_timeout(IDLE_TIMEOUT, request)).await?
}

pub(super) struct Upstream {
    pub node: Node,
    state: FollowerState,
    pub client: Client,
    bootstrap_urls: Vec<String>,
    /// The file of the validator set changes, locked while they are extended.
    changes_path: Mutex<PathBuf>,
    /// The height that the first complete survey has found. Queries wait until it is executed.
    start_height: Mutex<Option<Height>>,
    /// The URLs that have answered the latest survey.
    pub surveyed_urls: Mutex<Vec<String>>,
}

impl Upstream {
    pub fn open(
        node: Node,
        state: FollowerState,
        bootstrap_urls: Vec<String>,
        data_dir: &Path,
    ) -> anyhow::Result<Self> {
        for url in &bootstrap_urls {
            parse_rpc_url(url).context("invalid bootstrap_urls")?;
        }
        let (path, client) = (data_dir.join("validator_changes"), node.create_client()?);
        // Validators supply the changes again, so a missing or damaged file is no error.
        let changes = std::fs::read(&path).ok().and_then(|bytes| decode(&bytes).ok());
        let (changes_path, start_height) = (path.into(), Mutex::default());
        let surveyed_urls = Mutex::default();
        let upstream =
            Self { node, state, client, bootstrap_urls, changes_path, start_height, surveyed_urls };
        upstream.adopt_changes(changes.unwrap_or_default());
        Ok(upstream)
    }

    /// Returns `bootstrap_urls`, and then the other validators from an index that depends on this node's key.
    pub fn list_urls(&self) -> Vec<String> {
        let verifier = self.node.get_consensus().get_finality_verifier();
        let members = verifier.get_validators().0.iter();
        let mut urls = Vec::from_iter(members.map(|member| member.rpc_url.clone()));
        let start = usize::from(self.node.get_operator_key().get_public_key().0[0]) % urls.len();
        urls.rotate_left(start);
        urls.retain(|url| !self.bootstrap_urls.contains(url));
        [self.bootstrap_urls.clone(), urls].concat()
    }

    /// Returns the unverified reply of `url`.
    pub async fn post_request<Reply: borsh::BorshDeserialize + borsh::BorshSerialize>(
        &self,
        url: &str,
        path: &str,
        body: Vec<u8>,
        max_bytes: usize,
    ) -> anyhow::Result<Reply> {
        let request = self.client.post_bytes(url, path, body.into(), max_bytes);
        Ok(decode(&run_request(request).await??)?)
    }

    /// Verifies `proof`, and records its height as final. `url` must supply the sets that lead to it.
    pub async fn verify_proof(&self, url: &str, proof: &FinalityProof) -> anyhow::Result<()> {
        let get_verifier = || self.node.get_consensus().get_finality_verifier();
        let known_count = get_verifier().get_changes().len();
        if proof.headers.iter().any(|header| header.validator_set_index as usize > known_count) {
            self.update_validators(url).await?;
        }
        let header = get_verifier().verify(proof)?;
        self.state.update_status(|status| {
            if header.height > status.finalized_height {
                (status.finalized_height, status.epoch, status.view) =
                    (header.height, header.epoch, header.view);
            }
        });
        Ok(())
    }

    async fn update_validators(&self, url: &str) -> anyhow::Result<()> {
        self.client.adopt_position(&self.node.get_consensus().get_finality_verifier(), 0).await?;
        let result = run_request(self.client.update_validators_from(url)).await;
        self.adopt_changes(self.client.get_validator_changes());
        Ok(result??)
    }

    /// Adopts and stores those of `changes`, which start at the genesis, that extend the known ones.
    fn adopt_changes(&self, changes: Vec<FinalityProof>) {
        let path = self.changes_path.lock();
        let mut verifier =
            FinalityVerifier::clone(&self.node.get_consensus().get_finality_verifier());
        let new_changes = changes.into_iter().skip(verifier.get_changes().len());
        if new_changes.map_while(|change| verifier.add_change(change).ok()).count() == 0 {
            return;
        }
        let bytes = encode(&verifier.get_changes());
        match AtomicFile::create(&path).and_then(|file| file.commit(|file| file.write_all(&bytes)))
        {
            Ok(()) => self.state.set_verifier(verifier),
            Err(error) => self.node.report_fault(error),
        }
    }

    /// Keeps the node's status current.
    pub async fn run_surveys(&self) -> Infallible {
        let survey_loop = async {
            let interval_ms = self.client.get_genesis().parameters.block_interval_ms;
            let halt_timeout = HALT_TIMEOUT + Duration::from_millis(interval_ms) * HALT_BLOCKS;
            let (mut final_height, mut block_time) = (0, Instant::now());
            loop {
                let next_start = Instant::now() + SURVEY_INTERVAL;
                let (reply_count, quorum_count) = self.survey_validators().await;
                let height = self.node.get_consensus().get_status().finalized_height;
                if height > final_height {
                    (final_height, block_time) = (height, Instant::now());
                }
                self.record_survey(reply_count, quorum_count, block_time.elapsed() > halt_timeout);
                sleep_until(next_start).await;
            }
        };
        let execution_loop = async {
            loop {
                self.node.wait_for_execution(self.record_execution() + 1).await;
            }
        };
        tokio::select! {
            never = survey_loop => never,
            never = execution_loop => never,
        }
    }

    /// Asks every validator for its latest certificate. A quorum of replies includes an honest one
    /// that has voted for the latest final block. Returns their number, and that of a quorum.
    async fn survey_validators(&self) -> (usize, usize) {
        let (urls, deadline) = (self.list_urls(), Instant::now() + IDLE_TIMEOUT);
        let requests = urls.iter().map(async |url| (url, self.fetch_certificate(url).await));
        let (mut requests, mut replied_urls) = (FuturesUnordered::from_iter(requests), Vec::new());
        let mut last_error = None;
        let counts = loop {
            // A reply may have changed the set.
            let verifier = self.node.get_consensus().get_finality_verifier();
            let members = verifier.get_validators();
            let replied = members.0.iter().filter(|member| replied_urls.contains(&&member.rpc_url));
            let counts = (replied.count(), members.get_quorum_count());
            if counts.0 >= counts.1 {
                break counts;
            }
            match timeout_at(deadline, requests.next()).await {
                Ok(Some((url, Ok(())))) => replied_urls.push(url),
                Ok(Some((url, Err(error)))) => last_error = Some(format!("{url}: {error:#}")),
                _ => {
                    let (reply_count, quorum_count) = counts;
                    tracing::warn!(
                        reply_count,
                        quorum_count,
                        last_error,
                        "too few validators reply"
                    );
                    break counts;
                }
            }
        };
        *self.surveyed_urls.lock() = replied_urls.into_iter().cloned().collect();
        counts
    }

    async fn fetch_certificate(&self, url: &str) -> anyhow::Result<()> {
        let query = Query {
            ranges: Vec::new(),
            max_rows: 1,
            min_height: 0,
            changed_after: None,
            wait_ms: 0,
        };
        let reply = self.post_request(url, QUERY_PATH, encode(&query), MAX_QUERY_BYTES).await;
        if reply.is_err() {
            // A removed validator answers no query, but names its successors.
            self.update_validators(url).await?;
        }
        let QueryReply { finality, .. } = reply?;
        let known_height = self.node.get_consensus().get_status().finalized_height;
        match finality.headers.last() {
            Some(header) if header.height <= known_height => Ok(()),
            _ => self.verify_proof(url, &finality).await,
        }
    }

    fn record_survey(&self, reply_count: usize, quorum_count: usize, is_halted: bool) {
        let progress = (is_halted, self.node.get_consensus().is_caught_up());
        let mut start_height = self.start_height.lock();
        self.state.update_status(|status| {
            status.voting = compute_state(&status.voting, reply_count, quorum_count, progress);
            if status.voting == VotingState::CatchingUp {
                start_height.get_or_insert(status.finalized_height);
            }
        });
        drop(start_height);
        self.record_execution();
        let verifier = self.node.get_consensus().get_finality_verifier();
        let role = match verifier
            .get_validators()
            .find_index(&self.node.get_operator_key().get_public_key())
        {
            Some(_) => {
                "follower whose key is in the validator set; replace it with `validator run`"
            }
            None => "follower",
        };
        self.node.set_component_status("role", role.to_owned());
    }

    /// Returns the executed height.
    fn record_execution(&self) -> Height {
        let (height, start_height) =
            (self.node.get_executed_state().get_height(), *self.start_height.lock());
        self.state.update_status(|status| {
            status.executed_height = height;
            if status.voting == VotingState::CatchingUp
                && start_height.is_some_and(|start| height >= start)
            {
                status.voting = VotingState::Following;
            }
        });
        height
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_without_new_blocks_end_the_readiness_until_the_next_block() {
        let halted = compute_state(&VotingState::Following, 3, 3, (true, true));
        assert_eq!(halted, VotingState::AwaitingBlocks);
        assert_eq!(compute_state(&halted, 3, 3, (false, true)), VotingState::Following);
    }

    #[test]
    fn a_follower_that_has_fallen_behind_does_not_report_following() {
        let behind = compute_state(&VotingState::Following, 3, 3, (false, false));
        assert_eq!(behind, VotingState::Lagging);
        assert_eq!(compute_state(&behind, 3, 3, (false, true)), VotingState::Following);
    }
}
