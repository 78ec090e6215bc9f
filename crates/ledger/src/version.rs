//! Every rule that differs between the live protocol versions, as a named predicate.
//!
//! Versions 6 and 7 have the same rows. Under version 6 the ledger must write exactly what release
//! 0.6.0 writes, which `tests/recordings.rs` checks. The version can rise after any block, so a rule of
//! version 7 must hold for rows that version 6 has written, and must not change which rows
//! `job_rows.rs` derives from a stored job.

/// The protocol version that a block follows (U1).
#[derive(Clone, Copy)]
pub struct ProtocolVersion(pub(crate) u32);

impl ProtocolVersion {
    /// U6: the grace period after an upgrade also delays the windows of jobs that are admitted in it.
    pub fn records_grace_period(self) -> bool {
        self.0 >= 7
    }
}
