//! An owner's night, from a list of jobs to its payment files. The commands and the Python package
//! both call it. See `docs/guides/payments.md`.

mod cutoff;
mod datasets;
mod error_kind;
mod export;
mod export_request;
mod file_options;
mod output;
mod reconcile;
mod run_files;
mod second_opinion;
mod settle;
mod submission;
mod summary;
mod votes;

pub use cutoff::{Cutoff, InvalidCutoff};
pub use datasets::{DatasetDownloadError, download_dataset, upload_dataset};
pub use error_kind::{ErrorKind, HasErrorKind};
pub use export::{export_payments, export_with_signer};
pub use export_request::{ExportError, ExportRequest};
pub use file_options::fetch_file_options;
pub use reconcile::{ReconcileError, ReconcileRequest, ReconcileSummary, reconcile_payments};
pub use settle::{
    MissingAccounts, SettleError, SettleEvent, SettleOutcome, SettleRequest, SettleSummary,
    create_waiting_client, settle_batch,
};
pub use submission::{Submission, SubmissionError, SubmissionEvent};
pub use summary::{ExportSummary, FileSummary};
pub use votes::{RunReview, VoteRequest, vote_on_run};
