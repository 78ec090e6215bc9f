//! Proof that a block is final.

use crate::Header;

wire_types! {
    /// A finalization certificate with the headers that lead to it.
    pub struct FinalityProof {
        /// Consecutive headers, oldest first. The certificate signs the last.
        pub headers: Vec<Header>,
        #[serde(with = "hex")]
        pub certificate: Vec<u8>,
    }
}
