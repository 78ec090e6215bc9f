//! The list of a dataset's files, in a layout that a guest can search without parsing it.
//!
//! | Part | Little-endian fields |
//! |---|---|
//! | Header, 32 bytes | `u64 entry_count`, `u64 manifest_bytes`, 16 zeros |
//! | An entry per file, 32 bytes, sorted by path | `u64 offset`, `u64 size_bytes`, `u32 path_offset`, `u32 path_bytes`, `u64 is_text` |
//! | The paths | UTF-8, relative, separated by `/`, without terminators |
//!
//! Directories are implied by the paths. An empty one is an entry whose path ends with `/`.

use std::collections::BTreeMap;

use super::{CHUNK_BYTES, ChunkError, DATASET_BYTES, MAX_CHUNK_COUNT};

/// Maximum number of files and empty directories in a dataset.
pub const MAX_FILE_COUNT: usize = 200_000;
/// Maximum length of a path in a dataset.
pub const MAX_PATH_BYTES: usize = 1024;
/// Maximum size of a manifest.
pub const MAX_MANIFEST_BYTES: usize = 32 << 20;

pub(super) const HEADER_BYTES: usize = 32;
const ENTRY_BYTES: usize = 32;
const MAX_QUOTED_LENGTH: usize = 100;

/// Why files are no dataset, or a dataset has no manifest.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ManifestError {
    #[error("the dataset has more than {MAX_FILE_COUNT} files")]
    TooManyFiles,
    #[error("the dataset's list of files needs {0} bytes, above the limit of {MAX_MANIFEST_BYTES}")]
    TooLarge(usize),
    #[error("the dataset needs more than {MAX_CHUNK_COUNT} chunks of 1 MiB; each file starts one")]
    TooManyChunks,
    #[error(
        "the path {0:?} has more than {MAX_PATH_BYTES} bytes, a zero byte, or a component that is empty, . or .."
    )]
    InvalidPath(String),
    #[error("the path {0:?} names both a file and a directory")]
    Conflict(String),
    #[error("the dataset's manifest is malformed")]
    Malformed,
    #[error(transparent)]
    Chunk(#[from] ChunkError),
}

/// What a manifest says about a file, besides its path and offset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileProperties {
    pub size_bytes: u64,
    /// Whether it is a whole text, which a model may read to its end without a declaration.
    pub is_text: bool,
}

/// A file or an empty directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileEntry {
    pub path: String,
    /// A multiple of [`CHUNK_BYTES`].
    pub offset: u64,
    pub properties: FileProperties,
}

/// The files of a dataset. Their properties determine their offsets, so it has one encoding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    entries: Vec<FileEntry>,
    size_bytes: usize,
}

impl Manifest {
    /// Validates `files` and lays them out in the order of their paths.
    pub fn new(files: BTreeMap<String, FileProperties>) -> Result<Self, ManifestError> {
        let size_bytes =
            HEADER_BYTES + files.keys().map(|path| ENTRY_BYTES + path.len()).sum::<usize>();
        if files.len() > MAX_FILE_COUNT {
            return Err(ManifestError::TooManyFiles);
        } else if size_bytes > MAX_MANIFEST_BYTES {
            return Err(ManifestError::TooLarge(size_bytes));
        }
        for (path, properties) in &files {
            validate_path(path, properties, &files)?;
        }
        let (mut end, mut entries) = (size_bytes as u64, Vec::with_capacity(files.len()));
        for (path, properties) in files {
            let offset = end.next_multiple_of(CHUNK_BYTES);
            end = offset.saturating_add(properties.size_bytes);
            if end > DATASET_BYTES {
                return Err(ManifestError::TooManyChunks);
            }
            entries.push(FileEntry { path, offset, properties });
        }
        Ok(Self { entries, size_bytes })
    }

    /// Returns the entries in the order of their paths and offsets.
    pub fn get_entries(&self) -> &[FileEntry] {
        &self.entries
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes as u64
    }

    pub fn find_entry(&self, path: &str) -> Option<&FileEntry> {
        let index = self.entries.binary_search_by(|entry| entry.path.as_str().cmp(path));
        Some(&self.entries[index.ok()?])
    }

    /// Returns the bytes at offset 0 of the dataset.
    pub fn encode(&self) -> Vec<u8> {
        let mut words = vec![self.entries.len() as u64, self.size_bytes as u64, 0, 0];
        let mut path_offset = (HEADER_BYTES + ENTRY_BYTES * self.entries.len()) as u64;
        for FileEntry { path, offset, properties } in &self.entries {
            let path_word = path_offset | (path.len() as u64) << 32;
            words.extend([*offset, properties.size_bytes, path_word, properties.is_text.into()]);
            path_offset += path.len() as u64;
        }
        let paths = self.entries.iter().flat_map(|entry| entry.path.bytes());
        words.into_iter().flat_map(u64::to_le_bytes).chain(paths).collect()
    }

    /// Returns the `manifest_bytes` of an untrusted `header`.
    pub(super) fn decode_size(header: &[u8]) -> Result<usize, ManifestError> {
        let size_bytes = read_word(header, 1).filter(|size| *size <= MAX_MANIFEST_BYTES as u64);
        Ok(size_bytes.ok_or(ManifestError::Malformed)? as usize)
    }

    /// Decodes untrusted `bytes`, which must be the output of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, ManifestError> {
        let read_entry = |index: usize| {
            let [size_bytes, path_word, flags] =
                [1, 2, 3].map(|word| read_word(bytes, 4 * (index + 1) + word));
            let path_bytes = (path_word? >> 32) as usize;
            let path = bytes.get(path_word? as u32 as usize..)?.get(..path_bytes)?;
            let properties = FileProperties { size_bytes: size_bytes?, is_text: flags? != 0 };
            (path_bytes <= MAX_PATH_BYTES).then_some(())?;
            Some((str::from_utf8(path).ok()?.to_owned(), properties))
        };
        let count = read_word(bytes, 0).filter(|count| *count <= MAX_FILE_COUNT as u64);
        let files = count.and_then(|count| (0..count as usize).map(read_entry).collect());
        let manifest = Self::new(files.ok_or(ManifestError::Malformed)?)?;
        if manifest.encode() == bytes { Ok(manifest) } else { Err(ManifestError::Malformed) }
    }
}

fn read_word(bytes: &[u8], index: usize) -> Option<u64> {
    bytes.as_chunks().0.get(index).copied().map(u64::from_le_bytes)
}

fn validate_path(
    path: &str,
    properties: &FileProperties,
    files: &BTreeMap<String, FileProperties>,
) -> Result<(), ManifestError> {
    let quote_path = |path: &str| path.chars().take(MAX_QUOTED_LENGTH).collect();
    let name = path.strip_suffix('/').unwrap_or(path);
    if path.len() > MAX_PATH_BYTES
        || path.contains('\0')
        || name.split('/').any(|component| matches!(component, "" | "." | ".."))
    {
        return Err(ManifestError::InvalidPath(quote_path(path)));
    }
    let mut directories = path.match_indices('/').map(|(index, _)| &path[..index]);
    let is_file = |directory: &&str| {
        files.contains_key(*directory) || (*directory == name && *properties != Default::default())
    };
    directories.find(is_file).map_or(Ok(()), |path| Err(ManifestError::Conflict(quote_path(path))))
}

/// Tells whether a file is a whole text. Its last line must be complete, because that of a truncated
/// text rarely is. Nor is that of a grid whose bytes happen to be letters.
#[derive(Clone, Copy, Debug, Default)]
pub struct TextDetector {
    has_control_byte: bool,
    last_byte: Option<u8>,
}

impl TextDetector {
    /// Takes the file's next `bytes`.
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.has_control_byte = self.has_control_byte
            || bytes.iter().any(|byte| *byte < b' ' && !byte.is_ascii_whitespace());
        self.last_byte = bytes.last().copied().or(self.last_byte);
    }

    pub fn is_whole_text(&self) -> bool {
        !self.has_control_byte && self.last_byte == Some(b'\n')
    }
}
