//! Batch verification of transaction signatures.

use gerdt_types::{Hash, PublicKey, Signature, Transaction, verify_signatures};

/// A signer, the identifier that it signed, and the signature.
pub type SignedDigest = (PublicKey, Hash, Signature);

/// Larger batches are hardly faster, and one invalid signature wastes the whole batch.
const BATCH_SIZE: usize = 128;

pub fn to_signed_digest(id: Hash, transaction: &Transaction) -> SignedDigest {
    (transaction.body.signer, id, transaction.signature)
}

/// Returns for each item whether its signature is valid.
pub fn verify_each_signature(items: &[SignedDigest]) -> Vec<bool> {
    let verdicts = items.chunks(BATCH_SIZE).flat_map(|batch| {
        let is_batch_valid = batch.len() > 1 && verify_signatures(batch.iter().copied());
        batch
            .iter()
            .map(move |(key, id, signature)| is_batch_valid || key.verify_digest(id, signature))
    });
    verdicts.collect()
}
