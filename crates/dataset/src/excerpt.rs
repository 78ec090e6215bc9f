//! The part of a dataset that evidence holds: its chunk roots, its manifest and its `SHA256SUMS` files.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::{Hash, decode, encode};
use gerdt_vm::dataset::{
    Chunk, ChunkError, ChunkSource, ChunkTree, Dataset, FileEntry, Manifest, ManifestError,
};

use crate::directory::{collect_digests, get_listing_prefix};
use crate::{Directory, DirectoryError, Sha256Digest};

#[derive(BorshSerialize, BorshDeserialize)]
struct Excerpt {
    chunk_roots: Vec<Hash>,
    /// By index, exactly the chunks that [`DatasetContents::read`] reads.
    chunks: BTreeMap<u32, Vec<u8>>,
}

/// What a dataset's root proves about its files.
pub struct DatasetContents {
    tree: ChunkTree,
    /// Absent if the owner has stored something else in its place.
    pub manifest: Option<Manifest>,
    /// By path, what the dataset's own `SHA256SUMS` files say. Empty if one of them is invalid.
    pub digests: BTreeMap<String, Sha256Digest>,
}

/// Keeps each chunk that passes through it.
struct Recorder {
    source: Arc<Dataset>,
    chunks: Arc<Mutex<BTreeMap<u32, Vec<u8>>>>,
}

impl ChunkSource for Recorder {
    fn read_chunk(&self, index: u32, _root: &Hash) -> Result<Chunk, String> {
        let chunk = self.source.load_chunk(index).map_err(|error| error.reason)?;
        self.chunks.lock().expect("an insertion does not panic").insert(index, chunk.to_vec());
        Ok(Chunk::clone(&chunk))
    }
}

impl ChunkSource for Excerpt {
    fn read_chunk(&self, index: u32, _root: &Hash) -> Result<Chunk, String> {
        let chunk = self.chunks.get(&index).cloned().and_then(Chunk::new);
        chunk.ok_or_else(|| "the excerpt lacks it".into())
    }
}

impl DatasetContents {
    fn read(dataset: &Dataset) -> Result<Self, ChunkError> {
        let manifest = match dataset.read_manifest() {
            Err(ManifestError::Chunk(error)) => return Err(error),
            manifest => manifest.ok(),
        };
        let read_listing = |entry: &FileEntry| {
            let bytes = dataset.read_bytes(entry.offset, entry.properties.size_bytes as usize);
            Ok(bytes.map_err(ManifestError::Chunk)?)
        };
        let digests = match manifest.as_ref().map(|files| collect_digests(files, read_listing)) {
            Some(Err(DirectoryError::Manifest(ManifestError::Chunk(error)))) => return Err(error),
            digests => digests.and_then(Result::ok).unwrap_or_default(),
        };
        Ok(Self { tree: dataset.get_tree().clone(), manifest, digests })
    }

    /// Returns the contents of `source`, and the excerpt that proves them. Blocking.
    fn read_with_excerpt(source: Arc<Dataset>) -> Result<(Self, Vec<u8>), ChunkError> {
        let (tree, chunks) = (source.get_tree().clone(), Arc::<Mutex<_>>::default());
        let chunk_roots = tree.list_chunk_roots();
        let recorder = Recorder { source, chunks: chunks.clone() };
        let contents = Self::read(&Dataset::new(tree, Box::new(recorder)))?;
        let chunks = std::mem::take(&mut *chunks.lock().expect("an insertion does not panic"));
        Ok((contents, encode(&Excerpt { chunk_roots, chunks })))
    }

    /// Returns the excerpt of `dataset`. Blocking.
    pub fn create_excerpt(dataset: Arc<Dataset>) -> Result<Vec<u8>, ChunkError> {
        Ok(Self::read_with_excerpt(dataset)?.1)
    }

    /// Returns what the untrusted `bytes` prove, unless they are not an excerpt of the dataset `root`.
    pub fn verify_excerpt(bytes: &[u8], root: &Hash) -> Option<Self> {
        let excerpt: Excerpt = decode(bytes).ok()?;
        let tree = ChunkTree::new(excerpt.chunk_roots.clone())?;
        let dataset = (tree.get_root() == *root).then(|| Dataset::new(tree, Box::new(excerpt)))?;
        let (contents, expected_bytes) = Self::read_with_excerpt(dataset.into()).ok()?;
        (expected_bytes == bytes).then_some(contents)
    }

    /// Returns the entries of the files, without the `SHA256SUMS` files and empty directories.
    pub fn list_files(&self) -> impl Iterator<Item = &FileEntry> {
        let entries = self.manifest.iter().flat_map(Manifest::get_entries);
        entries
            .filter(|entry| !entry.path.ends_with('/') && get_listing_prefix(&entry.path).is_none())
    }

    /// Returns the dataset, which reads its files under `path` on demand. Only those that a job opens
    /// must be there.
    pub fn open_directory(&self, path: PathBuf) -> Option<Dataset> {
        Some(
            Directory::from_manifest(path, self.manifest.clone()?, self.tree.clone())
                .into_dataset(),
        )
    }
}
