//! Verification of finality proofs, following validator set changes from the genesis.

use super::{Certificate, FinalityProof, VOTE_DOMAIN};
use crate::{ChainId, Genesis, Header, Height, ValidatorSet, ValidatorSetError};
use blst::{BLST_ERROR, min_sig};
use std::sync::Arc;

/// Why a [`FinalityProof`] was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FinalityError {
    #[error("the finality proof has no header")]
    NoHeader,
    #[error("the header at height {height} does not extend the header before it")]
    BrokenChain { height: Height },
    /// Pass the missing changes to [`FinalityVerifier::add_change`], then verify again.
    #[error("the header names validator set {index}; the latest known set is {latest_index}")]
    UnknownValidatorSet { index: u32, latest_index: usize },
    #[error("the header names validator set {index}, but epoch {epoch} has set {expected_index}")]
    WrongValidatorSet { index: u32, epoch: u64, expected_index: u32 },
    #[error(
        "validator set {index} cannot certify height {height}; its last block is {last_height}"
    )]
    RetiredValidatorSet { index: u32, height: Height, last_height: Height },
    #[error("the signer bitmap does not match a set of {validator_count} validators")]
    MalformedSignerBitmap { validator_count: usize },
    #[error("the certificate has {signer_count} signers; the quorum is {quorum_count}")]
    NoQuorum { signer_count: usize, quorum_count: usize },
    #[error("the signature does not finalize the block at height {height} on this chain")]
    InvalidSignature { height: Height },
    #[error("the block at height {height} does not replace the latest known validator set")]
    NotNextChange { height: Height },
    #[error(transparent)]
    InvalidValidatorSet(#[from] ValidatorSetError),
}

/// Verifies finality proofs against the genesis validators and their certified successors.
#[derive(Clone, Debug)]
pub struct FinalityVerifier {
    chain_id: ChainId,
    /// Indexed by [`Header::validator_set_index`].
    sets: Vec<Arc<VerifiedSet>>,
    changes: Vec<FinalityProof>,
}

#[derive(Debug)]
struct VerifiedSet {
    first_epoch: u64,
    validators: ValidatorSet,
    keys: Vec<min_sig::PublicKey>,
}

impl FinalityVerifier {
    /// Validates the genesis validators, including their proofs of possession.
    pub fn new(genesis: &Genesis) -> Result<Self, ValidatorSetError> {
        let sets = vec![VerifiedSet::new(0, &genesis.validators)?];
        Ok(Self { chain_id: genesis.compute_chain_id(), sets, changes: Vec::new() })
    }

    /// Checks that all headers of `proof` are final, and returns the last.
    pub fn verify<'a>(&self, proof: &'a FinalityProof) -> Result<&'a Header, FinalityError> {
        let header = proof.headers.last().ok_or(FinalityError::NoHeader)?;
        for [parent, child] in proof.headers.array_windows() {
            if child.parent != parent.compute_hash() {
                return Err(FinalityError::BrokenChain { height: child.height });
            }
        }
        let &Header { validator_set_index: index, epoch, .. } = header;
        let set = (self.sets.get(index as usize)).ok_or(FinalityError::UnknownValidatorSet {
            index,
            latest_index: self.changes.len(),
        })?;
        let (expected_index, _) = self.get_epoch_validators(epoch);
        if index != expected_index {
            return Err(FinalityError::WrongValidatorSet { index, epoch, expected_index });
        }
        // The keys of a former set may have leaked, so they prove nothing past its last block.
        let height = header.height.max(header.state.height);
        if let Some(last_header) =
            self.changes.get(index as usize).and_then(|change| change.headers.last())
            && height > last_header.height
        {
            return Err(FinalityError::RetiredValidatorSet {
                index,
                height,
                last_height: last_header.height,
            });
        }
        set.verify_certificate(&self.chain_id, header, &proof.certificate)?;
        Ok(header)
    }

    /// Adopts the [`Header::next_validators`] of `proof`, which the latest known set must have
    /// finalized.
    pub fn add_change(&mut self, mut proof: FinalityProof) -> Result<(), FinalityError> {
        let header = self.verify(&proof)?;
        let validators = (header.next_validators.as_ref())
            .filter(|_| header.validator_set_index as usize == self.changes.len())
            .ok_or(FinalityError::NotNextChange { height: header.height })?;
        self.sets.push(VerifiedSet::new(header.epoch.saturating_add(1), validators)?);
        // Anyone can prepend ancestors, which prove nothing more.
        proof.headers = proof.headers.split_off(proof.headers.len() - 1);
        self.changes.push(proof);
        Ok(())
    }

    /// Returns the proofs that [`Self::add_change`] accepted, oldest first.
    pub fn get_changes(&self) -> &[FinalityProof] {
        &self.changes
    }

    /// Returns the latest known validator set.
    pub fn get_validators(&self) -> &ValidatorSet {
        self.get_epoch_validators(u64::MAX).1
    }

    /// Returns the latest known set that starts at or before `epoch`, with its index.
    pub fn get_epoch_validators(&self, epoch: u64) -> (u32, &ValidatorSet) {
        let index = self.sets.partition_point(|set| set.first_epoch <= epoch) - 1;
        (index as u32, &self.sets[index].validators)
    }
}

impl VerifiedSet {
    fn new(first_epoch: u64, validators: &ValidatorSet) -> Result<Arc<Self>, ValidatorSetError> {
        let keys = validators.decode_keys()?;
        Ok(Arc::new(Self { first_epoch, validators: validators.clone(), keys }))
    }

    fn verify_certificate(
        &self,
        chain_id: &ChainId,
        header: &Header,
        certificate: &Certificate,
    ) -> Result<(), FinalityError> {
        let validator_count = self.keys.len();
        let signer_keys: Vec<_> = (certificate.signer_bitmap.len() == validator_count.div_ceil(8))
            .then(|| certificate.get_signers().map(|index| self.keys.get(index)).collect())
            .flatten()
            .ok_or(FinalityError::MalformedSignerBitmap { validator_count })?;
        let quorum_count = self.validators.get_quorum_count();
        if signer_keys.len() < quorum_count {
            return Err(FinalityError::NoQuorum { signer_count: signer_keys.len(), quorum_count });
        }
        let message = certificate.encode_vote(chain_id, header);
        let result = min_sig::Signature::uncompress(&certificate.signature).map(|signature| {
            signature.fast_aggregate_verify(true, &message, VOTE_DOMAIN, &signer_keys)
        });
        match result {
            Ok(BLST_ERROR::BLST_SUCCESS) => Ok(()),
            _ => Err(FinalityError::InvalidSignature { height: header.height }),
        }
    }
}
