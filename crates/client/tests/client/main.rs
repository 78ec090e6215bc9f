//! The client against validators that lie. They serve a real ledger and store over loopback HTTP.

mod approvals;
mod archive;
mod balances;
#[path = "../../../payments/tests/payments/bank_messages.rs"]
mod bank_messages;
mod bank_replies;
mod batches;
mod chunk_window;
mod copies;
mod declarations;
mod downloads;
mod erasure_coder;
mod evidence;
mod exchange;
mod exports;
mod forged_runs;
mod funds;
mod fuzzing;
mod height_file;
mod heights;
mod late_close;
mod mock;
#[path = "../../../payments/tests/payments/model_bank.rs"]
mod model_bank;
mod outages;
mod payment_nights;
mod payout_units;
mod policies;
mod proofs;
mod random_declarations;
mod read_cache;
mod receipts;
mod run_files;
mod saved_writes;
mod settle;
mod slow_links;
mod split_runs;
mod uploads;
mod validator_changes;
mod verifiers;
mod withdrawals;
mod writes;
