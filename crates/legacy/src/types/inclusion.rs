//! Receipts and watermarks: which deadlines have expired, and what was sent in time (T3, T4).

use crate::types::{
    ChainId, Hash, Height, Lane, PublicKey, SecretKey, Signature, ValidatorSet,
    compute_signing_digest,
};

/// By lane and validator index, the highest end height of that validator's watermarks.
pub type HeightsByLane = [Vec<Height>; Lane::ALL.len()];
/// By lane, the first deadline that has not expired.
pub type InclusionHeights = [Height; Lane::ALL.len()];

wire_types! {
    /// A validator's statement that what it admitted in time no longer waits for a block (T3).
    #[derive(Copy)]
    pub struct Watermark {
        /// The number of validator set changes up to `final_height`.
        pub set_index: u32,
        /// The final block on whose state the validator judged its transactions.
        pub final_height: Height,
        /// By lane: each transaction that the validator admitted below this height is included or
        /// invalid. At most `final_height + 1`; 0 says nothing.
        pub end_heights: [Height; 4],
    }

    /// A validator's promise that it has saved a challenge, and signs no watermark that ends above
    /// `height` until that is included or invalid (T3).
    #[derive(Copy)]
    pub struct PendingReceipt {
        pub validator: PublicKey,
        pub height: Height,
        pub signature: Signature,
    }
}

impl PendingReceipt {
    /// Signs the receipt for the transaction `id`.
    pub fn sign(chain_id: &ChainId, key: &SecretKey, id: &Hash, height: Height) -> Self {
        let signature = key.sign_digest(&Self::compute_digest(chain_id, id, height));
        Self { validator: key.get_public_key(), height, signature }
    }

    /// Returns whether `validator` signed this receipt for the transaction `id`.
    pub fn verify_signature(&self, chain_id: &ChainId, id: &Hash) -> bool {
        let digest = Self::compute_digest(chain_id, id, self.height);
        self.validator.verify_digest(&digest, &self.signature)
    }

    fn compute_digest(chain_id: &ChainId, id: &Hash, height: Height) -> Hash {
        compute_signing_digest("pending receipt", chain_id, &(id, height))
    }
}

impl ValidatorSet {
    /// Returns how many validators must vouch for a deadline before it expires (T4).
    pub fn get_expiry_count(&self, protocol_version: u32) -> usize {
        match protocol_version {
            ..=3 => self.get_max_faulty_count() + 1,
            _ => self.get_quorum_count(),
        }
    }
}

/// Returns, for each lane, the highest height that `expiry_count` validators have reached.
pub fn compute_inclusion_heights(heights: HeightsByLane, expiry_count: usize) -> InclusionHeights {
    heights.map(|mut heights| {
        heights.sort_unstable_by(|left, right| right.cmp(left));
        heights.get(expiry_count - 1).copied().unwrap_or(0)
    })
}
