//! The highest verified height, below which the client accepts no reply.

use crate::files::FileError;
use gerdt_types::{ChainId, Height};
use parking_lot::Mutex;
use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

/// Versions the height file, whose one line is `FORMAT_TAG chain_id height`.
const FORMAT_TAG: &str = "gerdt-height-v1";

pub(crate) struct HeightFloor {
    height: Mutex<Height>,
    chain_id: ChainId,
    path: Option<PathBuf>,
}

impl HeightFloor {
    pub fn open(chain_id: ChainId, path: Option<PathBuf>) -> Result<Self, FileError> {
        let height = path.as_deref().map_or(Ok(0), |path| merge_height(path, &chain_id, 0))?;
        Ok(Self { height: Mutex::new(height), chain_id, path })
    }

    pub fn get_height(&self) -> Height {
        *self.height.lock()
    }

    /// Records `height` before the caller sees it, so that it survives a kill of the process.
    pub fn raise_to(&self, height: Height) -> Result<(), FileError> {
        let mut current = self.height.lock();
        if height > *current {
            if let Some(path) = &self.path {
                merge_height(path, &self.chain_id, height)?;
            }
            *current = height;
        }
        Ok(())
    }
}

impl Drop for HeightFloor {
    /// Syncs once per process: a sync per block in each of 2,000 workers would saturate a disk.
    fn drop(&mut self) {
        if let Some(path) = &self.path
            && let Err(error) = File::open(path).and_then(|file| file.sync_data())
        {
            tracing::warn!(%error, path = %path.display(), "cannot sync the height file");
        }
    }
}

/// Stores and returns the greater of `height` and the stored height. Processes may share the file.
fn merge_height(path: &Path, chain_id: &ChainId, height: Height) -> Result<Height, FileError> {
    let update_file = || -> io::Result<Height> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.lock()?;
        let stored_height = parse_height(&io::read_to_string(&file)?, chain_id)
            .ok_or_else(|| io::Error::other("not a height file; delete it or set height_file"))?;
        if height > stored_height {
            // The line has a fixed length below one sector, so it is overwritten atomically.
            file.write_all_at(format!("{FORMAT_TAG} {chain_id} {height:020}\n").as_bytes(), 0)?;
        }
        Ok(height.max(stored_height))
    };
    update_file().map_err(|error| FileError::new(path, error))
}

fn parse_height(text: &str, chain_id: &ChainId) -> Option<Height> {
    match text.split_whitespace().collect::<Vec<_>>()[..] {
        [FORMAT_TAG, stored_id, height] if stored_id == chain_id.to_string() => height.parse().ok(),
        [] | [FORMAT_TAG, _, _] => Some(0),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::Hash;

    #[test]
    fn shared_file_keeps_the_maximum_height_of_its_chain() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("client.height");
        let open_floor = |byte| HeightFloor::open(Hash([byte; 32]), Some(path.clone()));
        let (first, second) = (open_floor(1).unwrap(), open_floor(1).unwrap());
        first.raise_to(100).unwrap();
        second.raise_to(9).unwrap();
        assert_eq!(open_floor(1).unwrap().get_height(), 100);
        assert_eq!(open_floor(2).unwrap().get_height(), 0);

        std::fs::write(&path, "unrelated content").unwrap();
        assert!(open_floor(1).is_err());
        assert_eq!(std::fs::read_to_string(&path).unwrap(), "unrelated content");
    }
}
