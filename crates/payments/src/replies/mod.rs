//! A bank's answers: its files, their match with the runs, and each payment's status.
//!
//! The log only collects answers, and a status is a function of their set. So neither the order nor
//! the number of imports matters. `journal/bank-replies.md` has the reasons.

mod camt;
mod entry;
mod matching;
mod pain002;
mod reason;
mod status;
mod table;

pub use entry::{BankFile, BankFileError, UnmatchedEntry};
pub use matching::{Matcher, PaymentLocation};
pub use status::{BankState, BankStatus};
