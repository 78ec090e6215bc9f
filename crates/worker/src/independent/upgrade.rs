//! The jobs that an earlier process may have confirmed without saving a verdict.
//!
//! Releases up to 0.4.0 delete a confirmed job's trace and save nothing, so a missed job leaves the
//! same files. Both kinds have settled by the height that `data_dir` had when this release first ran.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_client::Client;
use gerdt_client::files::AtomicFile;
use gerdt_types::{Height, decode, encode};
use gerdt_vm::MachineVersion;

use super::traces::{DIRECTORY_NAME, VERDICT_DIRECTORY_NAME};

/// The settlements of which a `data_dir` may lack the verdicts.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct UnsavedVerdicts {
    max_height: Height,
    /// Whether a later release than 0.4.0 had saved its own verdicts there.
    has_later_verdicts: bool,
}

impl UnsavedVerdicts {
    /// Loads the record in `data_dir`, or else creates it from the height of `client`. Call it before
    /// any client raises the height file of `data_dir`.
    pub fn open(data_dir: &Path, client: &Client) -> Self {
        let directory = data_dir.join(VERDICT_DIRECTORY_NAME);
        let path = directory.join(format!("{}.start", client.get_chain_id()));
        if let Some(saved) = std::fs::read(&path).ok().and_then(|bytes| decode(&bytes).ok()) {
            return saved;
        }
        let has_watched = data_dir.join(DIRECTORY_NAME).exists();
        let max_height = if has_watched { client.get_height() } else { 0 };
        let record = Self { max_height, has_later_verdicts: directory.exists() };
        _ = std::fs::create_dir_all(&directory);
        let result = AtomicFile::create(&path)
            .and_then(|file| file.commit(|output| output.write_all(&encode(&record))));
        if let Err(error) = result {
            tracing::warn!(%error, "cannot save a file in data_dir");
        }
        record
    }

    /// Release 0.4.0 executes no batch of a `version` above 2.
    pub(super) fn includes_job(&self, settlement_height: Height, version: MachineVersion) -> bool {
        settlement_height <= self.max_height
            && (!self.has_later_verdicts || version <= MachineVersion::V2)
    }
}
