//! What a batch's jobs are owed, and the files that pay it. It does no I/O: callers pass proven rows.
//!
//! `docs/guides/payments.md` has the rules, and `journal/payment-log.md` their reasons.

mod accounts;
mod balance;
mod bank;
mod copies;
mod current_limits;
mod decisions;
mod error;
mod event;
mod file;
mod history;
mod iban;
mod job;
mod keys;
mod limit_excesses;
mod paid_policies;
mod pain001;
mod policy;
mod policy_statement;
mod questions;
mod reconciliation;
mod recorded_run;
mod replies;
mod review;
mod run;
mod scheme;
mod shared_policies;
mod similar_ids;
mod split;
mod statement;
mod states;
mod unit;
mod validation;

pub use bank::{Address, BankAccount, BankDetails, DetailRules, MissingAccount};
pub use copies::COMPLETE_RUN_KEY;
pub use current_limits::{LimitSettings, PolicyParties, PolicyRows};
pub use decisions::{DecisionEffects, DuePayment, JobSelection};
pub use error::{PaymentError, Question};
pub use event::{EventBatches, has_event_name, list_lineage, validate_move, validate_repeated_ids};
pub use file::{Notice, PaymentFile, PaymentFormat};
pub use history::{BatchHistory, EventHistory, JobDecision, RecordedRun, SHARED_LIMIT_MARKER};
pub use iban::{Iban, IbanError};
pub use job::{JobFacts, JobOutcome, derive_policy_key, get_uncapped_payout};
pub use limit_excesses::{LimitUse, PaymentLocator, compute_limit_excesses};
pub use paid_policies::{InheritingJob, PaidPolicy};
pub use policy_statement::{
    InstructedPayment, LimitUsage, PolicyJob, PolicyStatement, PolicyTotals,
};
pub use reconciliation::{Mismatch, ProvenRun, Reconciler, RunOrigin};
pub use recorded_run::RunState;
pub use replies::{
    BankFile, BankFileError, BankState, BankStatus, Matcher, PaymentLocation, UnmatchedEntry,
};
pub use review::{IndexRows, RunFindings};
pub use run::{PaymentExport, derive_message_id, derive_payment_id};
pub use scheme::{SchemeViolation, validate_debtor_agent, validate_party};
pub use shared_policies::{PolicyPayer, PolicyPayment, SharingPayers};
pub use split::{FileLimits, FileTotals, SplitError};
pub use statement::PayerStatement;
pub use states::{OpenReason, Overpayment, Payment, PaymentState, validate_unambiguous};
pub use unit::{UnitConversion, UnitError};
pub use validation::{RejectedPayments, RunStage};
