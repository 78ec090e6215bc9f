//! The certified validator set changes that lead to the set of a height file.
//!
//! They identify that set, which its index does not: retired keys can certify another sequence of
//! changes. They have their own file because earlier releases share the height file.

use crate::files::get_parent_directory;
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
    /// Absent until the chain has a change, and after a failed append.
    file: Option<File>,
    write_warning: Once,
}

impl ChangeLog {
    pub fn new(height_path: &Path, chain_id: ChainId) -> Self {
        let path = height_path.with_added_extension("validators");
        Self { path, chain_id, file: None, write_warning: Once::new() }
    }

    /// Extends the first `stored_count` records with the rest of `changes`, and returns the records
    /// that `changes` lacks. It fails if the two sequences diverge. A failed write only closes the
    /// file, and the next call repeats it.
    pub fn merge_changes(
        &mut self,
        stored_count: usize,
        changes: &[FinalityProof],
    ) -> io::Result<Vec<FinalityProof>> {
        let path = &self.path;
        let mut file = match self.file.take().map_or_else(|| open_for_update(path), Ok) {
            Ok(file) => file,
            // Earlier releases required a writable height file, but no writable directory.
            Err(error) if !path.exists() => {
                self.log_write_error(&error);
                return Ok(Vec::new());
            }
            Err(error) => return Err(error),
        };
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
            self.file = Some(file);
            return Ok(stored.split_off(changes.len()));
        }
        match self.write_records(&file, end_offset as u64, &changes[stored.len()..]) {
            Ok(()) => self.file = Some(file),
            Err(error) => self.log_write_error(&error),
        }
        Ok(Vec::new())
    }

    pub fn is_open(&self) -> bool {
        self.file.is_some()
    }

    fn write_records(&self, file: &File, offset: u64, changes: &[FinalityProof]) -> io::Result<()> {
        let encode_record = |change| encode(&(change, self.compute_checksum(change)));
        let records = Vec::from_iter(changes.iter().flat_map(encode_record));
        // After a failed write, the height file would count any obsolete record beyond `offset`.
        file.set_len(offset)?;
        file.write_all_at(&records, offset)?;
        file.sync_data()?;
        File::open(get_parent_directory(&self.path))?.sync_all()
    }

    fn log_write_error(&self, error: &io::Error) {
        self.write_warning.call_once(|| {
            tracing::warn!(path = ?self.path, %error, "cannot store the validator set changes");
        });
    }

    /// Distinguishes a record from a torn write and from a record of another chain.
    fn compute_checksum(&self, change: &FinalityProof) -> Hash {
        hash_value("stored validator change", &(self.chain_id, change))
    }
}

pub(crate) fn open_for_update(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}
