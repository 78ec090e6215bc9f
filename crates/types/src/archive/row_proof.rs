//! The proof of one live or archived row, which reveals no other row of its table.

use super::{PageReference, hash_page, visit_page_rows};
use crate::proof::{ProofError, RangeProof};
use crate::tables::{ArchiveRoots, Table};
use crate::{DecodeError, Hash, KeyRange, decode};
use borsh::{BorshDeserialize, BorshSerialize};

/// Shows that a row has had a value. Use it only for values that never change, because a later
/// row with the same key would replace an archived one (A3).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowProof {
    /// Absent for a live row.
    pub archive_path: Option<ArchivePath>,
    /// Opens the state root, or the `row_root` of the row's page.
    pub row: RangeProof,
}

/// Leads from the state root to the reference of one page.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchivePath {
    /// Proves the table's row of [`ArchiveRoots`].
    pub roots: RangeProof,
    /// The index pages above the page, highest level first.
    pub index_pages: Vec<Vec<u8>>,
}

/// Why a [`RowProof`] is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RowProofError {
    #[error(transparent)]
    Range(#[from] ProofError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the proof has no row with key {}", hex::encode(.0))]
    MissingRow(Vec<u8>),
    #[error("the archive does not reference a page with hash or row_root {0}")]
    UnreferencedPage(Hash),
}

fn verify_value<T: Table>(
    proof: &RangeProof,
    root: &Hash,
    key: &T::Key,
) -> Result<T::Value, RowProofError> {
    let key = T::encode_key(key);
    let row = proof.verify(root, &KeyRange::from_key(key.clone()))?.rows.pop();
    Ok(decode(&row.ok_or(RowProofError::MissingRow(key))?.1)?)
}

impl RowProof {
    /// `proof` opens the state root, and reveals the row at `key`.
    pub fn from_live_row(proof: &RangeProof, key: &[u8]) -> Self {
        Self { archive_path: None, row: proof.prune_to_row(key) }
    }

    /// Returns `None` unless the page `bytes`, to which `path` leads, has a row at `key`.
    pub fn from_page(
        path: ArchivePath,
        bytes: &[u8],
        key: &[u8],
    ) -> Result<Option<Self>, DecodeError> {
        let mut rows = Vec::new();
        visit_page_rows(bytes, |key, value| rows.push((key.to_vec(), value.to_vec())))?;
        Ok(rows.iter().any(|row| row.0 == key).then(|| Self {
            archive_path: Some(path),
            row: RangeProof::from_rows(&rows).prune_to_row(key),
        }))
    }

    /// Returns the value at `key` in the state with the trusted `state_root`, or in its archive.
    pub fn verify<T: Table>(
        &self,
        state_root: &Hash,
        key: &T::Key,
    ) -> Result<T::Value, RowProofError> {
        let Some(ArchivePath { roots, index_pages }) = &self.archive_path else {
            return verify_value::<T>(&self.row, state_root, key);
        };
        let mut references: Vec<PageReference> =
            verify_value::<ArchiveRoots>(roots, state_root, &T::ID)?;
        for bytes in index_pages {
            let hash = hash_page(bytes);
            let reference = references.iter().find(|reference| reference.hash == hash);
            references =
                reference.ok_or(RowProofError::UnreferencedPage(hash))?.list_children(bytes)?;
        }
        let row_root = self.row.compute_root()?;
        if references.iter().all(|reference| reference.row_root != Some(row_root)) {
            return Err(RowProofError::UnreferencedPage(row_root));
        }
        verify_value::<T>(&self.row, &row_root, key)
    }
}
