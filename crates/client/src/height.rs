//! The highest verified height and validator set, below which the client accepts no reply.

use crate::files::{FileError, get_parent_directory};
use gerdt_types::{ChainId, Height};
use parking_lot::Mutex;
use std::{
    fs::File,
    io::{self, Read, Seek},
    os::unix::fs::FileExt,
    path::PathBuf,
};

/// Versions the height file, whose one line is `FORMAT_TAG chain_id height set_index`.
const FORMAT_TAG: &str = "gerdt-height-v2";
const MAX_FILE_BYTES: u64 = 512;

/// How far a reply shows the chain to have advanced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ChainPosition {
    pub height: Height,
    /// The certifying validator set. A client starts from the genesis, so without this it would
    /// trust retired keys again after each restart.
    pub set_index: u32,
}

impl ChainPosition {
    fn merge_with(self, other: Self) -> Self {
        Self {
            height: self.height.max(other.height),
            set_index: self.set_index.max(other.set_index),
        }
    }
}

pub(crate) struct HeightFloor {
    position: Mutex<ChainPosition>,
    /// It stays open, so that a later lack of descriptors cannot stop the client.
    file: Option<(HeightFile, File)>,
}

impl HeightFloor {
    pub fn open(file: Option<HeightFile>) -> Result<Self, FileError> {
        let file = file.map(HeightFile::open_handle).transpose()?;
        let position = file
            .as_ref()
            .map(|(file, handle)| file.merge_position(handle, ChainPosition::default()));
        Ok(Self { position: position.transpose()?.unwrap_or_default().into(), file })
    }

    pub fn get_position(&self) -> ChainPosition {
        *self.position.lock()
    }

    /// Stores `position` before the caller sees it.
    pub fn raise_to(&self, position: ChainPosition) -> Result<(), FileError> {
        let mut current = self.position.lock();
        let position = current.merge_with(position);
        if position != *current {
            if let Some((file, handle)) = &self.file {
                file.merge_position(handle, position)?;
            }
            *current = position;
        }
        Ok(())
    }
}

/// A stored [`ChainPosition`]. Processes may share the file.
pub(crate) struct HeightFile {
    pub path: PathBuf,
    pub chain_id: ChainId,
    pub syncs_writes: bool,
}

impl HeightFile {
    fn open_handle(self) -> Result<(Self, File), FileError> {
        let result =
            File::options().read(true).write(true).create(true).truncate(false).open(&self.path);
        result.map_err(|error| FileError::new(&self.path, error)).map(|handle| (self, handle))
    }

    /// Stores and returns the maximum of `position` and the stored position.
    fn merge_position(
        &self,
        mut file: &File,
        position: ChainPosition,
    ) -> Result<ChainPosition, FileError> {
        let Self { path, chain_id, syncs_writes } = self;
        let mut update_file = || -> io::Result<_> {
            file.lock()?;
            file.rewind()?;
            let text = io::read_to_string(file.take(MAX_FILE_BYTES))?;
            let stored = parse_position(&text, chain_id).ok_or_else(|| {
                io::Error::other(format!("not a {FORMAT_TAG} file; delete it or set height_file"))
            })?;
            let merged @ ChainPosition { height, set_index } = stored.merge_with(position);
            if merged != stored {
                // The line has a fixed length below one sector, so it is overwritten atomically.
                let line = format!("{FORMAT_TAG} {chain_id} {height:020} {set_index:010}\n");
                file.write_all_at(line.as_bytes(), 0)?;
            } else {
                // If its last sync failed, the text is only in the page cache, and a sync alone
                // would succeed without writing it.
                file.write_all_at(text.as_bytes(), 0)?;
            }
            if *syncs_writes {
                file.sync_data()?;
                if merged == ChainPosition::default() {
                    File::open(get_parent_directory(path))?.sync_all()?;
                }
            }
            Ok(merged)
        };
        let result = update_file();
        file.unlock().and(result).map_err(|error| FileError::new(path, error))
    }
}

fn parse_position(text: &str, chain_id: &ChainId) -> Option<ChainPosition> {
    // A power loss during the first write can keep the file's new length without its bytes.
    match text.trim_end_matches('\0').split_whitespace().collect::<Vec<_>>()[..] {
        [FORMAT_TAG, stored_id, height, set_index] if stored_id == chain_id.to_string() => {
            Some(ChainPosition { height: height.parse().ok()?, set_index: set_index.parse().ok()? })
        }
        [] | [FORMAT_TAG, _, _, _] => Some(ChainPosition::default()),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::Hash;
    use std::{fs, path::Path};

    const POSITION: ChainPosition = ChainPosition { height: 100, set_index: 2 };

    fn open_floor(path: &Path, chain_byte: u8) -> Result<HeightFloor, FileError> {
        let chain_id = Hash([chain_byte; 32]);
        HeightFloor::open(Some(HeightFile { path: path.into(), chain_id, syncs_writes: true }))
    }

    #[test]
    fn shared_file_keeps_the_maximum_height_of_its_chain() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("client.height");
        let (first, second) = (open_floor(&path, 1).unwrap(), open_floor(&path, 1).unwrap());
        first.raise_to(POSITION).unwrap();
        second.raise_to(ChainPosition { height: 9, set_index: 1 }).unwrap();
        assert_eq!(open_floor(&path, 1).unwrap().get_position(), POSITION);
        assert_eq!(open_floor(&path, 2).unwrap().get_position(), ChainPosition::default());

        fs::write(&path, "unrelated content").unwrap();
        assert!(open_floor(&path, 1).is_err());
        assert_eq!(fs::read_to_string(&path).unwrap(), "unrelated content");
    }

    #[test]
    fn stored_height_is_written_again_before_it_is_used() {
        let file = tempfile::NamedTempFile::new().unwrap();
        open_floor(file.path(), 1).unwrap().raise_to(POSITION).unwrap();
        file.as_file().set_modified(std::time::UNIX_EPOCH).unwrap();
        assert_eq!(open_floor(file.path(), 1).unwrap().get_position(), POSITION);
        assert_ne!(fs::metadata(&file).unwrap().modified().unwrap(), std::time::UNIX_EPOCH);
    }

    #[test]
    fn file_that_a_power_loss_filled_with_zeros_is_reused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let store_position = || open_floor(file.path(), 1).unwrap().raise_to(POSITION).unwrap();
        store_position();
        fs::write(&file, vec![0; fs::read(&file).unwrap().len()]).unwrap();
        store_position();
        assert_eq!(open_floor(file.path(), 1).unwrap().get_position(), POSITION);
    }
}
