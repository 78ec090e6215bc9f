//! Proof that a block is final, verified with `blst` alone.
//!
//! A finalization certificate is the aggregate BLS12-381 signature of n - f validators on
//! (chain, epoch, view, parent view, block hash). Signatures are in G1 and keys in G2. The signed
//! bytes are those of the consensus library's finalize vote; the tests of `gerdt-consensus` pin
//! the two encodings to each other.

mod key;
mod verifier;

pub use key::ConsensusKey;
pub(crate) use key::decode_consensus_keys;
pub use verifier::{FinalityError, FinalityVerifier};

use crate::{ChainId, Genesis, Hash, Header, ValidatorIndex};
use blst::min_sig::AggregateSignature;

const VOTE_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

wire_types! {
    /// A finalization certificate with the headers that lead to it.
    pub struct FinalityProof {
        /// Consecutive headers, oldest first. The certificate signs the last.
        pub headers: Vec<Header>,
        pub certificate: Certificate,
    }

    /// The finalize votes of a quorum. Validators may hold different certificates for one block,
    /// so a certificate is never hashed into the state.
    pub struct Certificate {
        /// Above the header's view when the last block of an epoch was proposed again.
        pub view: u64,
        pub parent_view: u64,
        /// Bit `i % 8` of byte `i / 8` is set when validator `i` signed.
        #[serde(with = "hex")]
        #[schemars(with = "gerdt_vm::HexSchema")]
        pub signer_bitmap: Vec<u8>,
        #[serde(with = "hex")]
        #[schemars(with = "gerdt_vm::HexSchema", length(equal = 96))]
        pub signature: [u8; 48],
    }
}

/// Returns the prefix that binds every vote to `chain_id`.
pub fn create_vote_namespace(chain_id: &ChainId) -> Vec<u8> {
    [b"gerdt-vote-", &chain_id.0[..]].concat()
}

/// Returns the [`Certificate::signer_bitmap`] of `signers`, which are below `validator_count`.
pub fn create_signer_bitmap(
    validator_count: usize,
    signers: impl IntoIterator<Item = ValidatorIndex>,
) -> Vec<u8> {
    let mut bitmap = vec![0; validator_count.div_ceil(8)];
    for index in signers {
        bitmap[usize::from(index / 8)] |= 1 << (index % 8);
    }
    bitmap
}

impl FinalityProof {
    /// Certifies the last of `headers` with `keys`, for tests of code that verifies proofs.
    ///
    /// # Panics
    ///
    /// If `headers` is empty or a key is not in `genesis`.
    pub fn sign(genesis: &Genesis, headers: Vec<Header>, keys: &[ConsensusKey]) -> Self {
        let header = headers.last().expect("headers must not be empty");
        let validators = &genesis.validators.0;
        let signers = keys.iter().map(ConsensusKey::get_public_key).map(|key| {
            let index = validators.iter().position(|validator| validator.consensus_key == key);
            index.expect("every key must be in the genesis") as ValidatorIndex
        });
        let mut certificate = Certificate {
            view: header.view,
            parent_view: header.view.saturating_sub(1),
            signer_bitmap: create_signer_bitmap(validators.len(), signers),
            signature: [0; 48],
        };
        let message = certificate.encode_vote(&genesis.compute_chain_id(), header);
        let votes: Vec<_> = keys.iter().map(|key| key.sign(&message, VOTE_DOMAIN)).collect();
        if let Ok(aggregate) = AggregateSignature::aggregate(&Vec::from_iter(&votes), false) {
            certificate.signature = aggregate.to_signature().compress();
        }
        Self { headers, certificate }
    }
}

impl Certificate {
    /// Returns the indices of the set bits of `signer_bitmap`.
    pub fn get_signers(&self) -> impl Iterator<Item = usize> {
        let bitmap = &self.signer_bitmap;
        (0..bitmap.len() * 8).filter(|index| bitmap[index / 8] >> (index % 8) & 1 == 1)
    }

    /// Returns the bytes that each signer signed.
    fn encode_vote(&self, chain_id: &ChainId, header: &Header) -> Vec<u8> {
        let namespace = [&create_vote_namespace(chain_id)[..], b"_FINALIZE"].concat();
        let mut message = Vec::new();
        append_varint(&mut message, namespace.len() as u64);
        message.extend(namespace);
        for value in [header.epoch, self.view, self.parent_view] {
            append_varint(&mut message, value);
        }
        let Hash(block_hash) = header.compute_hash();
        message.extend(block_hash);
        message
    }
}

/// Appends `value` in unsigned LEB128.
fn append_varint(bytes: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
}
