//! The reasons for which the ledger refuses a transaction.

use crate::Amount;

wire_types! {
    /// Why a transaction had no effect.
    #[derive(thiserror::Error)]
    #[serde(rename_all = "snake_case")]
    pub enum Refusal {
        #[error("the signature is invalid for this chain")]
        InvalidSignature,
        #[error("the action has already been applied")]
        Duplicate,
        #[error("the action needs {required}, but the balance is {available}")]
        InsufficientFunds { required: Amount, available: Amount },
    }
}
