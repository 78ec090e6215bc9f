//! The records that itemize an account's statement.

use crate::{AccountId, Amount, Height};

wire_types! {
    /// A transfer that its sender has named, so that a retry cannot repeat it.
    pub struct TransferRecord {
        pub name: String,
        pub sender: AccountId,
        pub recipient: AccountId,
        pub amount: Amount,
        pub height: Height,
    }

    /// What an account lost on one job at one height.
    #[derive(Copy, Default)]
    pub struct Penalty {
        /// The bond of an eliminated claim, less any refund (B1, B2).
        pub slashed_bond: Amount,
        /// The penalty for an expired lease (B3).
        pub expired_lease: Amount,
    }
}
