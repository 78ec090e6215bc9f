//! BLS keys and their proofs of possession.
//!
//! Without such a proof, a validator could register its own key minus everyone else's and then
//! sign for all of them.

use crate::types::{PublicKey, ValidatorInfo, ValidatorSet, ValidatorSetError, encode, hash_value};
use blst::{BLST_ERROR, blst_scalar, min_sig};
use std::fmt;

const POSSESSION_DOMAIN: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const BATCH_COEFFICIENT_BITS: usize = 128;

/// The BLS secret key that signs a validator's votes. Its `Debug` form shows only the public key.
#[derive(Clone)]
pub struct ConsensusKey {
    seed: [u8; 32],
    key: min_sig::SecretKey,
}

impl ConsensusKey {
    /// Generates a key from a cryptographically secure random seed.
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key = min_sig::SecretKey::key_gen(&seed, &[]).expect("a 32-byte seed is long enough");
        Self { seed, key }
    }

    pub fn to_seed(&self) -> [u8; 32] {
        self.seed
    }

    /// Returns the secret scalar in big-endian form.
    pub fn to_scalar(&self) -> [u8; 32] {
        self.key.to_bytes()
    }

    /// Returns the value of [`ValidatorInfo::consensus_key`].
    pub fn get_public_key(&self) -> Vec<u8> {
        self.key.sk_to_pk().compress().to_vec()
    }

    /// Returns the value of [`ValidatorInfo::proof_of_possession`]. It covers `operator_key`, so
    /// that no other operator can register this key.
    pub fn create_proof_of_possession(&self, operator_key: &PublicKey) -> Vec<u8> {
        let message = encode_possession_message(&self.get_public_key(), operator_key);
        self.sign(&message, POSSESSION_DOMAIN).compress().to_vec()
    }

    pub(super) fn sign(&self, message: &[u8], domain: &[u8]) -> min_sig::Signature {
        self.key.sign(message, domain, &[])
    }
}

impl fmt::Debug for ConsensusKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ConsensusKey(public_key = {})", hex::encode(self.get_public_key()))
    }
}

fn encode_possession_message(consensus_key: &[u8], operator_key: &PublicKey) -> Vec<u8> {
    encode(&("gerdt-possession", consensus_key, operator_key))
}

/// A decoded proof of possession whose points are in their subgroups.
struct PossessionProof {
    key: min_sig::PublicKey,
    message: Vec<u8>,
    signature: min_sig::Signature,
}

impl PossessionProof {
    fn decode(validator: &ValidatorInfo) -> Option<Self> {
        // Only the compressed form is accepted, so equal keys have equal bytes.
        let key = min_sig::PublicKey::uncompress(&validator.consensus_key).ok()?;
        let signature = min_sig::Signature::uncompress(&validator.proof_of_possession).ok()?;
        key.validate().and(signature.validate(true)).ok()?;
        let message = encode_possession_message(&validator.consensus_key, &validator.operator_key);
        Some(Self { key, message, signature })
    }
}

/// Verifies `proofs` with one final exponentiation. The coefficients are hashes of all proofs, so
/// invalid proofs cannot be chosen to cancel.
fn verify_possession_proofs(proofs: &[PossessionProof]) -> bool {
    let transcript: Vec<_> =
        proofs.iter().map(|proof| (&proof.message, proof.signature.compress())).collect();
    let seed = hash_value("possession-batch", &transcript);
    let coefficients: Vec<_> = (0..proofs.len())
        .map(|index| blst_scalar { b: hash_value("possession-coefficient", &(seed, index)).0 })
        .collect();
    let result = min_sig::Signature::verify_multiple_aggregate_signatures(
        &Vec::from_iter(proofs.iter().map(|proof| &proof.message[..])),
        POSSESSION_DOMAIN,
        &Vec::from_iter(proofs.iter().map(|proof| &proof.key)),
        false,
        &Vec::from_iter(proofs.iter().map(|proof| &proof.signature)),
        false,
        &coefficients,
        BATCH_COEFFICIENT_BITS,
    );
    result == BLST_ERROR::BLST_SUCCESS
}

/// Returns the consensus keys of `validators` after verifying every proof of possession.
pub(crate) fn decode_consensus_keys(
    validators: &ValidatorSet,
) -> Result<Vec<min_sig::PublicKey>, ValidatorSetError> {
    let create_error = |index: usize| ValidatorSetError::InvalidProofOfPossession {
        name: validators.0[index].name.clone(),
    };
    let proofs = (validators.0.iter().map(PossessionProof::decode).enumerate())
        .map(|(index, proof)| proof.ok_or_else(|| create_error(index)))
        .collect::<Result<Vec<_>, _>>()?;
    if !verify_possession_proofs(&proofs) {
        let index = proofs.chunks(1).position(|proof| !verify_possession_proofs(proof));
        return Err(create_error(index.expect("a batch of valid proofs is valid")));
    }
    Ok(proofs.into_iter().map(|proof| proof.key).collect())
}
