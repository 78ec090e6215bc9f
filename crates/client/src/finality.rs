//! Certificate checks, which follow validator set changes from the genesis.

use crate::{Client, ClientError, ReplyError, height::ChainPosition};
use gerdt_types::{
    Genesis, Header, Height, ValidatorSet,
    api::VALIDATOR_CHANGES_PATH,
    certificate::{FinalityError, FinalityProof, FinalityVerifier},
    decode, encode,
    limits::MAX_QUERY_BYTES,
};
use std::collections::VecDeque;

const CACHED_HEADER_COUNT: usize = 16;

/// Verifies each header once, because a check costs more than a millisecond.
pub(crate) struct CertificateCache {
    pub verifier: FinalityVerifier,
    /// Headers that are proven final, newest first.
    final_headers: VecDeque<Header>,
}

impl CertificateCache {
    pub fn new(genesis: &Genesis) -> Result<Self, ClientError> {
        let verifier = FinalityVerifier::new(genesis)
            .map_err(|error| ClientError::InvalidConfig(format!("genesis: {error}")))?;
        Ok(Self { verifier, final_headers: VecDeque::new() })
    }

    fn verify_proof<'a>(&mut self, proof: &'a FinalityProof) -> Result<&'a Header, FinalityError> {
        if let Some(header) = proof.headers.last().filter(|last| self.final_headers.contains(last))
        {
            return Ok(header);
        }
        let header = self.verifier.verify(proof)?;
        self.final_headers.truncate(CACHED_HEADER_COUNT - 1);
        self.final_headers.push_front(header.clone());
        Ok(header)
    }
}

impl Client {
    /// Returns the latest validator set that this client has verified.
    pub fn get_validators(&self) -> ValidatorSet {
        self.shared.certificates.lock().verifier.get_validators().clone()
    }

    /// Returns the validator set changes that this client has verified, oldest first.
    pub fn get_validator_changes(&self) -> Vec<FinalityProof> {
        self.shared.certificates.lock().verifier.get_changes().to_vec()
    }

    /// Adopts every validator set change that the validator at `url` serves, which it does without
    /// a quorum too. The caller sets the timeout.
    pub async fn update_validators_from(&self, url: &str) -> Result<(), ReplyError> {
        let count_changes = || self.shared.certificates.lock().verifier.get_changes().len();
        while self.fetch_validator_changes(url, count_changes()).await? {}
        Ok(())
    }

    /// Adopts the validator set of `verifier` and the final `height`, which the caller has verified.
    pub async fn adopt_position(
        &self,
        verifier: &FinalityVerifier,
        height: Height,
    ) -> Result<(), ClientError> {
        self.update_verifier(|own_verifier| {
            if own_verifier.get_changes().len() < verifier.get_changes().len() {
                own_verifier.clone_from(verifier);
            }
        });
        Ok(self.raise_floor(ChainPosition { height, ..Default::default() }).await?)
    }

    /// Returns the last header of `proof` if it is final. The validator at `url`, which sent the
    /// proof, must supply the set changes that lead to it.
    pub(crate) async fn verify_finality<'a>(
        &self,
        url: &str,
        proof: &'a FinalityProof,
    ) -> Result<&'a Header, ReplyError> {
        // Each iteration adopts a certified change, so the chain's history bounds the loop.
        loop {
            let result = self.shared.certificates.lock().verify_proof(proof);
            if let Err(FinalityError::UnknownValidatorSet { latest_index, .. }) = result
                && self.fetch_validator_changes(url, latest_index).await?
            {
                continue;
            }
            return result.map_err(ReplyError::InvalidCertificate);
        }
    }

    /// Adopts the changes after the first `known_count`, and returns whether `url` had any.
    async fn fetch_validator_changes(
        &self,
        url: &str,
        known_count: usize,
    ) -> Result<bool, ReplyError> {
        let body = encode(&(known_count as u32)).into();
        let reply = self.post_bytes(url, VALIDATOR_CHANGES_PATH, body, 2 * MAX_QUERY_BYTES).await?;
        let changes: Vec<FinalityProof> = decode(&reply)?;
        self.update_verifier(|verifier| {
            // A concurrent request may have adopted some of them.
            for change in changes.into_iter().skip(verifier.get_changes().len() - known_count) {
                verifier.add_change(change).map_err(ReplyError::InvalidCertificate)?;
            }
            Ok(verifier.get_changes().len() > known_count)
        })
    }

    /// Calls `update`, and switches to the URLs of the latest set if it has added a change.
    pub(crate) fn update_verifier<T>(&self, update: impl FnOnce(&mut FinalityVerifier) -> T) -> T {
        let verifier = &mut self.shared.certificates.lock().verifier;
        let old_count = verifier.get_changes().len();
        let result = update(verifier);
        if verifier.get_changes().len() > old_count {
            self.shared.transport.adopt_validators(verifier.get_validators());
        }
        result
    }
}
