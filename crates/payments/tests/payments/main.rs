//! Payment files as banks read them, and the banks' replies.

mod aborted_jobs;
mod bank_messages;
mod files;
mod model_bank;
mod replies;
mod unclear_replies;
