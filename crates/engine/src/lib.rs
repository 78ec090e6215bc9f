//! Job execution with traces and snapshots.
