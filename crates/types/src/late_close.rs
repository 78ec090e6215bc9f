//! The owner's confirmation of windows that a change of the rules has made late (C6).

use crate::Hash;

/// A batch whose last window closes later than this needs its owner's confirmation.
pub const MAX_UNCONFIRMED_CLOSE_S: u64 = 24 * 3600;
/// The key in [`crate::tables::RuleChangeHeights`] for a change of the parameters.
pub const ALL_PROGRAMS: Hash = Hash([0; 32]);
