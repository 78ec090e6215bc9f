//! Unpacks a result that is an archive of a job's output files.

use anyhow::{Context as _, Result, bail, ensure};
use std::fs::{self, File};
use std::path::{Component, Path, PathBuf};

/// A directory that appears only once it has all its files.
pub struct OutputDirectory {
    path: PathBuf,
    temporary: tempfile::TempDir,
}

impl OutputDirectory {
    /// `path` must be absent or an empty directory, so that no file is replaced or mistaken for an output.
    pub fn create(path: &Path) -> Result<Self> {
        let is_empty = fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none());
        ensure!(
            is_empty || !path.exists(),
            "--output-dir {path:?} exists and is not an empty directory"
        );
        let path = if is_empty { path.canonicalize()? } else { std::path::absolute(path)? };
        let temporary = tempfile::tempdir_in(path.parent().unwrap_or(&path))
            .with_context(|| format!("cannot create --output-dir {path:?}"))?;
        Ok(Self { path, temporary })
    }

    /// Writes the files of the untrusted `result`, and returns how many there are.
    pub fn unpack_result(self, result: &[u8]) -> Result<usize> {
        const MAGIC_OFFSET: usize = 257;
        let is_archive =
            result.get(MAGIC_OFFSET..).is_some_and(|bytes| bytes.starts_with(b"ustar"));
        ensure!(
            is_archive || result == [0; 1024],
            "the result is no archive of files, because the model has no --output-file; use --output instead"
        );
        let root = self.temporary.path().join("files");
        fs::create_dir(&root)?;
        let mut file_count = 0;
        for entry in tar::Archive::new(result).entries()? {
            let mut entry = entry.context("the result's archive is malformed")?;
            let name = entry.path()?.into_owned();
            if !entry.header().entry_type().is_file()
                || !name.components().all(|component| matches!(component, Component::Normal(_)))
            {
                bail!("the result's member {name:?} is not a regular file with a relative path");
            }
            let path = root.join(&name);
            (path.parent().map_or(Ok(()), fs::create_dir_all))
                .and_then(|()| File::create_new(&path))
                .and_then(|mut file| {
                    std::io::copy(&mut entry, &mut file).and_then(|_| file.sync_all())
                })
                .with_context(|| format!("cannot write the output file {name:?}"))?;
            file_count += 1;
        }
        fs::rename(&root, &self.path).with_context(|| format!("cannot create {:?}", self.path))?;
        Ok(file_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tar::EntryType;

    fn create_archive(members: &[(&str, EntryType)]) -> Vec<u8> {
        let mut builder = tar::Builder::new(Vec::new());
        for (name, entry_type) in members {
            let mut header = tar::Header::new_gnu();
            header.as_old_mut().name[..name.len()].copy_from_slice(name.as_bytes());
            header.set_entry_type(*entry_type);
            header.set_size(3);
            header.set_cksum();
            builder.append(&header, &b"abc"[..]).unwrap();
        }
        builder.into_inner().unwrap()
    }

    #[test]
    fn only_regular_files_inside_the_directory_are_unpacked() {
        let parent = tempfile::tempdir().unwrap();
        let (path, absolute) = (parent.path().join("out"), parent.path().join("absolute"));
        let unpack = |result: &[u8]| OutputDirectory::create(&path)?.unpack_result(result);
        let file = ("a/b", EntryType::Regular);
        for member in [
            ("../../escaped", EntryType::Regular),
            (absolute.to_str().unwrap(), EntryType::Regular),
            ("link", EntryType::Symlink),
            ("link", EntryType::Link),
            ("a/b/c", EntryType::Regular),
            file,
        ] {
            assert!(unpack(&create_archive(&[file, member])).is_err(), "{member:?}");
            assert_eq!(fs::read_dir(&parent).unwrap().count(), 0, "{member:?}");
        }
        assert!(unpack(b"4200\n").unwrap_err().to_string().contains("--output-file"));
        assert_eq!(unpack(&create_archive(&[file])).unwrap(), 1);
        assert_eq!(fs::read(path.join("a/b")).unwrap(), b"abc");
        assert!(unpack(&create_archive(&[])).unwrap_err().to_string().contains("not an empty"));
    }
}
