//! The pages of the archive on disk, one file each. A page gets its name after its sync.
//!
//! Block execution writes the pages that it seals. `results::archive_repair` copies the others.

#[cfg(test)]
mod tests;

use gerdt_store::{Disk, FileVersion, is_resource_shortage};
use gerdt_types::archive::{PageReference, hash_page};
use gerdt_types::{Hash, StateRead, StorageError, TableRead, tables::ArchiveRoots};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::{io, sync::Arc};

const TEMPORARY_SUFFIX: &str = ".incomplete";

/// The archive of one validator.
pub(crate) struct PageStore {
    disk: Arc<dyn Disk>,
    index: Mutex<PageIndex>,
    /// Held while a file is written.
    write_lock: Mutex<()>,
}

#[derive(Clone, Copy, PartialEq)]
enum PageState {
    Unread,
    /// This process has written this version of the file, or read it intact.
    Verified(FileVersion),
    Unusable,
}

#[derive(Default)]
struct PageIndex {
    pages: BTreeMap<Hash, PageState>,
    /// The pages that are verified, together with everything that they reference.
    complete_hashes: BTreeSet<Hash>,
    damage_count: u64,
}

impl PageIndex {
    fn clear_completeness(&mut self) {
        self.complete_hashes.clear();
        self.damage_count += 1;
    }
}

impl PageStore {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let mut index = PageIndex::default();
        for name in disk.list_files()? {
            match name.parse() {
                Ok(hash) => drop(index.pages.insert(hash, PageState::Unread)),
                Err(_) if name.ends_with(TEMPORARY_SUFFIX) => disk.remove_file(&name)?,
                Err(_) => {}
            }
        }
        // An earlier process may have been killed between a rename and its sync.
        disk.sync()?;
        Ok(Self { disk, index: index.into(), write_lock: Mutex::default() })
    }

    /// Stores `pages` durably.
    pub fn write_pages(&self, pages: &[Vec<u8>]) -> io::Result<()> {
        for bytes in pages {
            let (_guard, hash) = (self.write_lock.lock(), hash_page(bytes));
            let temporary_name = format!("{hash}{TEMPORARY_SUFFIX}");
            let file = self.disk.open_file(&temporary_name)?;
            file.truncate(0)?;
            file.append(bytes)?;
            file.sync_and_evict()?;
            let version = file.get_version()?;
            self.disk.rename_file(&temporary_name, &hash.to_string())?;
            self.disk.sync()?;
            self.index.lock().pages.insert(hash, PageState::Verified(version));
        }
        Ok(())
    }

    /// Returns the page, unless it is absent or unusable. An unusable file stays until a repair
    /// replaces it, because its fault may be temporary, and it may be the last copy.
    pub fn read_page(&self, hash: Hash) -> io::Result<Option<Vec<u8>>> {
        if !self.index.lock().pages.contains_key(&hash) {
            return Ok(None);
        }
        let error = match self.disk.read_versioned_file(&hash.to_string()) {
            Ok((version, bytes)) if hash_page(&bytes) == hash => {
                self.index.lock().pages.insert(hash, PageState::Verified(version));
                return Ok(Some(bytes));
            }
            Err(error) if is_resource_shortage(&error) => return Err(error),
            outcome => outcome.err(),
        };
        let mut index = self.index.lock();
        if index.pages.insert(hash, PageState::Unusable) != Some(PageState::Unusable) {
            tracing::warn!(%hash, ?error, "a page of the archive is unusable and will be repaired");
            index.clear_completeness();
        }
        Ok(None)
    }

    /// Marks as unread each verified page whose file another process has changed or deleted.
    fn check_files(&self) {
        let pages = self.index.lock().pages.clone();
        for (hash, state) in pages {
            if let PageState::Verified(version) = state
                && self.disk.get_file_version(&hash.to_string()).ok() != Some(version)
            {
                let mut index = self.index.lock();
                // A repair may have replaced the file meanwhile.
                if index.pages.get(&hash) == Some(&state) {
                    index.pages.insert(hash, PageState::Unread);
                    index.clear_completeness();
                }
            }
        }
    }

    pub fn list_hashes(&self) -> Vec<Hash> {
        self.index.lock().pages.keys().copied().collect()
    }

    pub fn is_verified(&self, hash: Hash) -> bool {
        matches!(self.index.lock().pages.get(&hash), Some(PageState::Verified(_)))
    }

    /// Returns those of `references` below which a page may be missing.
    pub fn select_incomplete(&self, mut references: Vec<PageReference>) -> Vec<PageReference> {
        let index = self.index.lock();
        references.retain(|reference| !index.complete_hashes.contains(&reference.hash));
        references
    }

    /// Returns the number of pages that have been found unusable or changed.
    pub fn get_damage_count(&self) -> u64 {
        self.index.lock().damage_count
    }

    /// Records that every page below `roots` was verified after [`Self::get_damage_count`] had returned
    /// `damage_count`. Returns false if one has become unusable or has changed since. Blocking.
    pub fn mark_complete(&self, roots: &[PageReference], damage_count: u64) -> bool {
        self.check_files();
        let mut index = self.index.lock();
        let is_undamaged = index.damage_count == damage_count;
        if is_undamaged {
            index.complete_hashes = roots.iter().map(|root| root.hash).collect();
        }
        is_undamaged
    }

    /// Returns whether every page of the archive of `state` is known to be on disk. Blocking.
    pub fn is_complete(&self, state: &dyn StateRead) -> Result<bool, StorageError> {
        self.check_files();
        Ok(self.select_incomplete(list_roots(state)?).is_empty())
    }
}

/// Returns the references from which every page of the archive of `state` is reachable.
pub(crate) fn list_roots(state: &dyn StateRead) -> Result<Vec<PageReference>, StorageError> {
    let rows = state.scan_rows::<ArchiveRoots>(&(), usize::MAX)?;
    Ok(rows.into_iter().flat_map(|(_, references)| references).collect())
}
