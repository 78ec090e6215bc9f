//! Cuts a state into chunks for state sync, and verifies chunks from untrusted peers.

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::{Hash, KeyRange, limits::MAX_KEY_BYTES};

use crate::{
    Snapshot, StoreError,
    builder::{TreeBuilder, build_tree},
    node::{Body, Content, NO_CRITICAL_BIT, PageLocation, Tree, get_root, get_row_bytes},
    pages::{PageEntry, decode_page, read_page},
    rows::read_row,
    splice::extract_range,
};

/// Identifies the rows of one key range.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkDescriptor {
    pub range: KeyRange,
    /// The root of a state that holds only these rows.
    pub root: Hash,
    /// The length of the exported chunk.
    pub size_bytes: u64,
}

/// Rows that match a [`ChunkDescriptor`].
pub struct VerifiedChunk {
    pub(crate) range: KeyRange,
    pub(crate) tree: Tree,
}

impl ChunkDescriptor {
    fn from_tree(range: KeyRange, tree: &Tree) -> Self {
        Self { range, root: get_root(tree), size_bytes: get_row_bytes(tree) }
    }

    /// Returns the chunk if the untrusted `bytes` are exactly its export.
    pub fn verify_chunk(&self, bytes: &[u8]) -> Option<VerifiedChunk> {
        if bytes.len() as u64 != self.size_bytes {
            return None;
        }
        let (mut remainder, mut last_key) = (bytes, None);
        while !remainder.is_empty() {
            let key = read_row(&mut remainder)?.key;
            // Only sorted keys of limited length bound the depth of the tree that is built next.
            if key.len() > MAX_KEY_BYTES || last_key.replace(key) >= Some(key) {
                return None;
            }
        }
        let tree = build_tree(bytes);
        (get_root(&tree) == self.root).then(|| VerifiedChunk { range: self.range.clone(), tree })
    }
}

impl Snapshot {
    /// Partitions the whole key space into chunks of at most `max_chunk_bytes`, or one row if that
    /// is larger. The result depends only on the rows, and only the tree's upper levels are read.
    pub fn list_chunks(&self, max_chunk_bytes: u64) -> Result<Vec<ChunkDescriptor>, StoreError> {
        let mut chunks = Vec::new();
        let (mut start, mut chunk_bytes, mut subtrees) = (Vec::new(), 0, TreeBuilder::default());
        let mut stack = Vec::from_iter(self.tree.clone());
        while let Some(node) = stack.pop() {
            let row_bytes = node.summary.row_bytes;
            if row_bytes > max_chunk_bytes && node.summary.critical_bit != NO_CRITICAL_BIT {
                stack.extend(self.pages.load_children(&node)?.into_iter().rev());
                continue;
            }
            if chunk_bytes > 0 && chunk_bytes + row_bytes > max_chunk_bytes {
                let end = node.get_first_key().to_vec();
                let range = KeyRange { start, end: Some(end.clone()) };
                chunks.push(ChunkDescriptor::from_tree(range, &subtrees.into_tree()));
                (start, chunk_bytes, subtrees) = (end, 0, TreeBuilder::default());
            }
            chunk_bytes += row_bytes;
            subtrees.push_subtree(node);
        }
        chunks
            .push(ChunkDescriptor::from_tree(KeyRange { start, end: None }, &subtrees.into_tree()));
        Ok(chunks)
    }

    /// Returns the descriptor of the rows in `range`, without reading them.
    pub fn describe_chunk(&self, range: KeyRange) -> Result<ChunkDescriptor, StoreError> {
        let tree = extract_range(&self.pages, &self.tree, &range)?;
        Ok(ChunkDescriptor::from_tree(range, &tree))
    }

    /// Encodes the rows in `range`. It verifies checksums but leaves hashing to the receiver, and
    /// bypasses the cache, so serving a peer evicts nothing that execution needs.
    pub fn export_chunk(&self, range: &KeyRange) -> Result<Vec<u8>, StoreError> {
        let tree = extract_range(&self.pages, &self.tree, range)?;
        let mut bytes = Vec::with_capacity(get_row_bytes(&tree) as usize);
        let mut stack = Vec::from_iter(&tree);
        while let Some(node) = stack.pop() {
            match &node.body {
                Body::Loaded(content) | Body::Retained(_, content) => match content {
                    Content::Branch(branch) => stack.extend(branch.children.iter().rev()),
                    Content::Rows(rows) => bytes.extend_from_slice(rows),
                },
                Body::Stored(location) => self.export_page(location, &mut bytes)?,
            }
        }
        Ok(bytes)
    }

    fn export_page(&self, location: &PageLocation, bytes: &mut Vec<u8>) -> Result<(), StoreError> {
        for entry in decode_page(&read_page(&self.pages.files, location)?, location)? {
            match entry {
                PageEntry::Child(child) => self.export_page(&child.location, bytes)?,
                PageEntry::EncodedRow(row) => bytes.extend_from_slice(row),
            }
        }
        Ok(())
    }
}
