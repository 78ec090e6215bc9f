//! The read-only data file that the jobs of a batch share.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{fmt, fs::File, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::dataset::Dataset;
use crate::layout::{DATA_BASE, MAX_DATA_BYTES};
use crate::merkle::{MemoryTree, NodeCache, Page, ZeroMemory, get_region_page, pad_to_pages};
use crate::{ConfigError, Hash};

/// Identifies a data file.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    schemars::JsonSchema,
)]
pub struct DataCommitment {
    /// Root of the zero-padded data region. Files that differ only in trailing zeros share it.
    pub root: Hash,
    pub length_bytes: u64,
}

/// What the jobs of a batch read besides their inputs: a data file, a dataset, or neither.
#[derive(Clone, Debug, Default)]
pub struct JobFiles {
    pub data: Option<Arc<SharedData>>,
    pub dataset: Option<Arc<Dataset>>,
}

impl JobFiles {
    pub fn get_data_commitment(&self) -> Option<DataCommitment> {
        self.data.as_deref().map(SharedData::get_commitment)
    }

    pub fn get_dataset_root(&self) -> Option<Hash> {
        self.dataset.as_deref().map(Dataset::get_root)
    }
}

impl From<Option<Arc<SharedData>>> for JobFiles {
    fn from(data: Option<Arc<SharedData>>) -> Self {
        Self { data, dataset: None }
    }
}

/// A data file with its Merkle nodes, hashed once for all jobs.
pub struct SharedData {
    padded_bytes: Vec<u8>,
    length_bytes: u64,
    nodes: NodeCache,
    /// The copy that an engine maps into its guests. It is freed with this value.
    host_file: Mutex<Option<Arc<File>>>,
}

impl SharedData {
    /// Hashes `bytes`, of which there may be at most [`MAX_DATA_BYTES`].
    pub fn new(bytes: Vec<u8>) -> Result<Self, ConfigError> {
        let length_bytes = bytes.len() as u64;
        if length_bytes > MAX_DATA_BYTES {
            return Err(ConfigError::DataTooLarge(length_bytes));
        }
        let padded_bytes = pad_to_pages(bytes);
        let nodes = NodeCache::from_bytes(DATA_BASE, &padded_bytes);
        Ok(Self { padded_bytes, length_bytes, nodes, host_file: Mutex::default() })
    }

    /// Returns the value by which a job names this file.
    pub fn get_commitment(&self) -> DataCommitment {
        DataCommitment {
            root: self.nodes.get_region_root(DATA_BASE, MAX_DATA_BYTES),
            length_bytes: self.length_bytes,
        }
    }

    /// Returns the file's content.
    pub fn get_bytes(&self) -> &[u8] {
        &self.padded_bytes[..self.length_bytes as usize]
    }

    /// Returns the host's file with this content, which `create_file` creates unless one is open.
    pub fn open_host_file(
        &self,
        create_file: impl FnOnce(&[u8]) -> io::Result<File>,
    ) -> io::Result<Arc<File>> {
        match &mut *self.lock_host_file() {
            Some(file) => Ok(file.clone()),
            slot => Ok(slot.insert(create_file(self.get_bytes())?.into()).clone()),
        }
    }

    /// Frees the host's file once no guest maps it.
    pub fn close_host_file(&self) {
        *self.lock_host_file() = None;
    }

    fn lock_host_file(&self) -> MutexGuard<'_, Option<Arc<File>>> {
        self.host_file.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A memory that holds only the file, at [`DATA_BASE`].
impl MemoryTree for SharedData {
    fn get_page(&self, page_index: u64) -> &Page {
        get_region_page(DATA_BASE, &self.padded_bytes, page_index)
    }

    fn get_node(&self, level: u32, index: u64) -> Hash {
        self.nodes.get_node(level, index, &ZeroMemory)
    }
}

impl fmt::Debug for SharedData {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("SharedData").field(&self.get_commitment()).finish()
    }
}
