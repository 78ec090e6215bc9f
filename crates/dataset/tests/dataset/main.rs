//! Tests of datasets on a local disk.

mod digest;
mod directory;
