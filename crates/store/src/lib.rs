//! The authenticated state tree on disk.
//!
//! The state is an immutable Merkle crit-bit tree (`node`). A commit appends the block's changes
//! to a write-ahead log (`log`) with one `fdatasync` and builds the new tree in memory, sharing
//! all unchanged subtrees, so a [`Snapshot`] is only a root pointer. When enough changes have
//! accumulated, a checkpoint packs the changed subtrees into pages (`checkpoint`) and starts a new
//! log, while commits continue. Pages are read back on demand through a bounded cache (`pages`).
//!
//! Nothing here starts a thread or reads a clock, and all I/O goes through [`Disk`].

mod batch_hash;
mod branch;
mod builder;
mod checkpoint;
mod chunk;
mod disk;
mod error;
mod log;
mod node;
mod pages;
mod prefetch;
mod reader;
mod rows;
mod segments;
mod snapshot;
mod splice;
mod store;
mod update;
mod version;

pub use chunk::{ChunkDescriptor, VerifiedChunk};
pub use disk::{Disk, DiskFile, FileVersion, MemoryDisk, SystemDisk, is_resource_shortage};
pub use error::StoreError;
pub use reader::SnapshotReader;
pub use snapshot::{PreparedCommit, Snapshot};
pub use store::{Store, StoreConfig};
