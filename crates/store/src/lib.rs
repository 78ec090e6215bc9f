//! The authenticated state tree on disk.
