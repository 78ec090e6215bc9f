//! The certified validator set changes that lead to the set of a height file.
//!
//! They identify that set, which its index does not: retired keys can certify another sequence of
//! changes. They have their own file because earlier releases share the height file.

use crate::files::{FileError, get_parent_directory};
use borsh::BorshDeserialize;
use gerdt_types::{ChainId, Hash, certificate::FinalityProof, encode, hash_value};
use std::{
    fs::File,
    io::{self, Read, Seek},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Once,
};

/// An append-only file of changes, each followed by a checksum. The height file's lock protects it.
pub(crate) struct ChangeLog {
    pub path: PathBuf,
    chain_id: ChainId,
    /// Absent until the chain has a change.
    file: Option<File>,
    creation_warning: Once,
}

impl ChangeLog {
    pub fn new(height_path: &Path, chain_id: ChainId) -> Self {
        let path = height_path.with_added_extension("validators");
        Self { path, chain_id, file: None, creation_warning: Once::new() }
    }

    /// Extends the first `stored_count` records with the rest of `changes`, and returns the records
    /// that `changes` lacks. It fails if the two sequences diverge.
    pub fn merge_changes(
        &mut self,
        stored_count: usize,
        changes: &[FinalityProof],
    ) -> Result<Vec<FinalityProof>, FileError> {
        let path = &self.path;
        let file = match self.file.take().map_or_else(|| open_for_update(path), Ok) {
            Ok(file) => file,
            // Earlier releases required a writable height file, but no writable directory.
            Err(error) if !path.exists() => {
                self.creation_warning.call_once(|| {
                    tracing::warn!(?path, %error, "cannot store the validator set changes");
                });
                return Ok(Vec::new());
            }
            Err(error) => return Err(FileError::new(path, error)),
        };
        let result = self.merge_records(&file, stored_count, changes);
        self.file = Some(file);
        result.map_err(|error| FileError::new(path, error))
    }

    pub fn is_open(&self) -> bool {
        self.file.is_some()
    }

    fn merge_records(
        &self,
        mut file: &File,
        stored_count: usize,
        changes: &[FinalityProof],
    ) -> io::Result<Vec<FinalityProof>> {
        let mut bytes = Vec::new();
        file.rewind()?;
        file.read_to_end(&mut bytes)?;
        let (mut stored, mut rest, mut end_offset) = (Vec::new(), &bytes[..], 0);
        while stored.len() < stored_count
            && let Ok((change, checksum)) = <(FinalityProof, Hash)>::deserialize(&mut rest)
            && checksum == self.compute_checksum(&change)
        {
            stored.push(change);
            end_offset = bytes.len() - rest.len();
        }
        let mut pairs = stored.iter().zip(changes);
        if let Some(index) = pairs.position(|(old, new)| old.headers.last() != new.headers.last()) {
            return Err(io::Error::other(format!(
                "the keys of validator set {index} have certified another change than the stored one"
            )));
        }
        if changes.len() <= stored.len() {
            return Ok(stored.split_off(changes.len()));
        }
        let encode_record = |change| encode(&(change, self.compute_checksum(change)));
        let records = Vec::from_iter(changes[stored.len()..].iter().flat_map(encode_record));
        file.write_all_at(&records, end_offset as u64)?;
        file.set_len((end_offset + records.len()) as u64)?;
        file.sync_data()?;
        File::open(get_parent_directory(&self.path))?.sync_all()?;
        Ok(Vec::new())
    }

    /// Distinguishes a record from a torn write and from a record of another chain.
    fn compute_checksum(&self, change: &FinalityProof) -> Hash {
        hash_value("stored validator change", &(self.chain_id, change))
    }
}

pub(crate) fn open_for_update(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}
