//! Tests of datasets on a local disk.

mod cache;
mod digest;
mod directory;
mod index;
