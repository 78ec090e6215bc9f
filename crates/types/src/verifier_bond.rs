//! The bond with which a verifier's watcher key backs all of its claims (W1-W4).

use crate::{Amount, Height, JobId};

wire_types! {
    /// The bond of one key of a verifier. The row stays for good.
    #[derive(Copy, Default)]
    pub struct VerifierBond {
        /// Part of the account's bonded funds. Zero once it has returned, or the key is barred.
        pub amount: Amount,
        /// The first height at which the key can register for free after a deregistration.
        pub free_registration_height: Height,

        pub conviction: Option<Conviction>,
    }

    /// The elimination that has barred a verifier's key (W2).
    #[derive(Copy)]
    pub struct Conviction {
        pub job: JobId,
        pub height: Height,
        /// The key's other claims that have been removed from their jobs so far (W3).
        pub void_claim_count: u64,
    }
}
