//! The owner's confirmation of windows that a change of the rules has made late (C6).

use crate::types::{BatchNumber, Hash};

/// A batch whose last window closes later than this needs its owner's confirmation.
pub const MAX_UNCONFIRMED_CLOSE_S: u64 = 24 * 3600;
/// The `reason` of the [`crate::types::Refusal::InvalidJob`], which release 0.4.0 can also decode.
pub const LATE_CLOSE_REASON: &str = "the rules have changed since the batch was created, and its \
    window could not close within a day; repeat the submission with --allow-late-close, \
    which needs release 0.5.0";
/// The key in [`crate::types::tables::RuleChangeHeights`] for a change of the parameters.
pub const ALL_PROGRAMS: Hash = Hash([0; 32]);

/// Returns the id of the owner's transfer to itself that confirms late windows for `batch`.
pub fn format_confirmation_id(batch: BatchNumber) -> String {
    format!("late-close-{batch}")
}
