//! Certificate checks, cached because one costs more than a millisecond.

use crate::{ClientError, ReplyError};
use gerdt_types::{
    Genesis, Header, ValidatorSet,
    certificate::{FinalityProof, FinalityVerifier},
};
use parking_lot::Mutex;
use std::collections::VecDeque;

const CACHED_HEADER_COUNT: usize = 16;

pub(crate) struct CertificateCache {
    verifier: FinalityVerifier,
    /// Headers that are proven final, newest first.
    final_headers: Mutex<VecDeque<Header>>,
}

impl CertificateCache {
    pub fn new(genesis: &Genesis) -> Result<Self, ClientError> {
        let verifier = FinalityVerifier::new(genesis)
            .map_err(|error| ClientError::InvalidConfig(format!("genesis: {error}")))?;
        Ok(Self { verifier, final_headers: Mutex::default() })
    }

    pub fn get_validators(&self) -> ValidatorSet {
        self.verifier.get_validators().clone()
    }

    /// Returns the last header of `proof` if it is final.
    pub fn verify_finality<'a>(&self, proof: &'a FinalityProof) -> Result<&'a Header, ReplyError> {
        // Held during verification, so that concurrent replies with one header verify it once.
        let mut final_headers = self.final_headers.lock();
        if let Some(header) = proof.headers.last().filter(|header| final_headers.contains(header)) {
            return Ok(header);
        }
        let header = (self.verifier.verify(proof))
            .map_err(|error| ReplyError::InvalidCertificate(error.to_string()))?;
        final_headers.truncate(CACHED_HEADER_COUNT - 1);
        final_headers.push_front(header.clone());
        Ok(header)
    }
}
