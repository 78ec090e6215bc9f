//! Reads and proofs on one immutable version of a tree.

use std::{fmt, sync::Arc};

use gerdt_types::Hash;
use gerdt_types::{
    Changes, KeyRange, Row, StateRead, StorageError,
    proof::{ProofNode, RangeProof, compute_value_hash},
};

use crate::{
    StoreError,
    branch::{hash_nodes, split_nodes},
    builder::build_tree,
    error::Result,
    node::{Content, Node, Tree, find_critical_bit, get_root, get_row_bytes},
    pages::{PageReader, split_rows},
    prefetch::prefetch_slice,
    rows::{find_row, list_rows},
    update::apply_changes,
};

/// The state at one height. It is cheap to clone and stays readable across later commits.
///
/// Once the store has taken a newer checkpoint, an old snapshot keeps up to twice
/// [`StoreConfig::dirty_bytes`](crate::StoreConfig) of memory and its deleted segment files alive.
#[derive(Clone)]
pub struct Snapshot {
    pub(crate) height: u64,
    pub(crate) tree: Tree,
    pub(crate) pages: Arc<PageReader>,
}

/// Changes with the state that they produce, which is not durable yet.
#[derive(Clone)]
pub struct PreparedCommit {
    parent_root: Hash,
    changes: Arc<Changes>,
    state: Snapshot,
}

impl PreparedCommit {
    pub fn get_changes(&self) -> &Arc<Changes> {
        &self.changes
    }

    pub fn get_state(&self) -> &Snapshot {
        &self.state
    }

    /// Returns whether this was prepared on the rows and the checkpoint of `parent`. A state from an
    /// earlier checkpoint keeps that one's nodes in memory, and may refer to deleted segments.
    pub fn is_based_on(&self, parent: &Snapshot) -> bool {
        self.parent_root == parent.get_root() && Arc::ptr_eq(&self.state.pages, &parent.pages)
    }
}

impl Snapshot {
    /// Computes in memory the state at `height` that `changes` produce from this one.
    pub fn prepare_commit(
        &self,
        height: u64,
        changes: Arc<Changes>,
    ) -> std::result::Result<PreparedCommit, StoreError> {
        let tree = apply_changes(&self.pages, &self.tree, &changes)?;
        let state = Self { height, tree, pages: self.pages.clone() };
        Ok(PreparedCommit { parent_root: self.get_root(), changes, state })
    }

    /// Returns the height of the commit, or 0 if there has been none.
    pub fn get_height(&self) -> u64 {
        self.height
    }

    /// Returns the state root, which depends only on the rows.
    pub fn get_root(&self) -> Hash {
        get_root(&self.tree)
    }

    /// Returns the encoded size of all rows.
    pub fn get_size_bytes(&self) -> u64 {
        get_row_bytes(&self.tree)
    }

    /// Returns whether the state has no rows, as before the genesis commit.
    pub fn is_empty(&self) -> bool {
        self.tree.is_none()
    }

    /// Proves the first rows of `range`. It stops after the row that reaches `max_rows`, or
    /// `max_bytes` of keys and values, so a range that has rows always yields at least one.
    pub fn prove_range(
        &self,
        range: &KeyRange,
        max_rows: usize,
        max_bytes: usize,
    ) -> std::result::Result<RangeProof, StorageError> {
        let mut prover = Prover {
            pages: &self.pages,
            range,
            remaining_rows: max_rows,
            remaining_bytes: max_bytes,
            is_finished: false,
            nodes: Vec::new(),
        };
        if let Some(root) = &self.tree {
            prover.prove_subtree(root)?;
        }
        Ok(RangeProof { nodes: prover.nodes })
    }

    fn find_value(&self, mut content: &Content, key: &[u8]) -> Result<Option<Vec<u8>>> {
        loop {
            let child = match content {
                Content::Rows(bytes) => {
                    return Ok(find_row(bytes, key).map(|row| row.value.to_vec()));
                }
                Content::Branch(branch) => branch.find_child(key),
            };
            content = match child.get_content() {
                Some(content) => content,
                None => return self.load_value(child, key),
            };
        }
    }

    fn load_value(&self, node: &Node, key: &[u8]) -> Result<Option<Vec<u8>>> {
        match node.shares_prefix(key) {
            true => self.find_value(&*self.pages.load_content(node)?, key),
            false => Ok(None),
        }
    }

    fn collect_rows(
        &self,
        node: &Node,
        range: &KeyRange,
        max_rows: usize,
        rows: &mut Vec<Row>,
    ) -> Result<()> {
        let key = node.get_first_key();
        let is_before_range = key < &range.start[..] && !node.shares_prefix(&range.start);
        if is_before_range {
            return Ok(());
        }
        self.collect_content(&*self.pages.load_content(node)?, range, max_rows, rows)
    }

    #[inline]
    pub(crate) fn collect_content(
        &self,
        content: &Content,
        range: &KeyRange,
        max_rows: usize,
        rows: &mut Vec<Row>,
    ) -> Result<()> {
        match content {
            Content::Rows(bytes) => {
                prefetch_slice(bytes);
                let matches = list_rows(bytes)
                    .skip_while(|row| row.key < &range.start[..])
                    .take_while(|row| !is_after_range(row.key, range))
                    .take(max_rows - rows.len());
                rows.extend(matches.map(|row| (row.key.to_vec(), row.value.to_vec())));
            }
            Content::Branch(branch) => {
                let children = &branch.children;
                prefetch_slice(children);
                let start_index =
                    children[1..].partition_point(|next| next.get_first_key() <= &range.start[..]);
                for child in &children[start_index..] {
                    if rows.len() >= max_rows || is_after_range(child.get_first_key(), range) {
                        break;
                    }
                    self.collect_rows(child, range, max_rows, rows)?;
                }
            }
        }
        Ok(())
    }
}

impl StateRead for Snapshot {
    fn get_bytes(&self, key: &[u8]) -> std::result::Result<Option<Vec<u8>>, StorageError> {
        Ok(self.tree.as_ref().map_or(Ok(None), |root| self.load_value(root, key))?)
    }

    fn scan_bytes(
        &self,
        range: &KeyRange,
        max_rows: usize,
    ) -> std::result::Result<Vec<Row>, StorageError> {
        let mut rows = Vec::new();
        if let Some(root) = &self.tree {
            self.collect_rows(root, range, max_rows, &mut rows)?;
        }
        Ok(rows)
    }
}

impl fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Snapshot {{ height: {}, root: {} }}", self.height, self.get_root())
    }
}

fn is_after_range(key: &[u8], range: &KeyRange) -> bool {
    range.end.as_deref().is_some_and(|end| key >= end)
}

/// Reveals consecutive leaves, starting at the last one whose key is at most `range.start`.
struct Prover<'a> {
    pages: &'a PageReader,
    range: &'a KeyRange,
    remaining_rows: usize,
    remaining_bytes: usize,
    is_finished: bool,
    nodes: Vec<ProofNode>,
}

impl Prover<'_> {
    fn prove_subtree(&mut self, node: &Node) -> Result<()> {
        match &*self.pages.load_content(node)? {
            Content::Rows(bytes) => self.prove_rows(bytes),
            Content::Branch(branch) => {
                prefetch_slice(&branch.children);
                self.prove_nodes(&branch.children)?;
            }
        }
        Ok(())
    }

    /// Like [`Self::prove_subtree`], for the subtree that the adjacent `nodes` form.
    fn prove_nodes(&mut self, nodes: &[Node]) -> Result<()> {
        if self.is_finished {
            self.nodes.push(ProofNode::Pruned(hash_nodes(nodes)));
            return Ok(());
        }
        if let [node] = nodes {
            return self.prove_subtree(node);
        }
        let [left, right] = split_nodes(nodes);
        if right[0].get_first_key() > &self.range.start[..] {
            self.prove_nodes(left)?;
        } else {
            self.nodes.push(ProofNode::Pruned(hash_nodes(left)));
        }
        self.prove_nodes(right)?;
        self.nodes.push(ProofNode::Branch);
        Ok(())
    }

    /// Like [`Self::prove_subtree`], for the subtree of the rows that `bytes` encodes.
    fn prove_rows(&mut self, bytes: &[u8]) {
        let mut rows = list_rows(bytes);
        let Some(first) = rows.next().filter(|_| !self.is_finished) else {
            return self.prune_rows(bytes);
        };
        let Some(last) = rows.last() else {
            return self.reveal_leaf(first.key.to_vec(), first.value);
        };
        let [left, right] = split_rows(bytes, find_critical_bit(first.key, last.key));
        if list_rows(right).next().is_some_and(|row| row.key > &self.range.start[..]) {
            self.prove_rows(left);
        } else {
            self.prune_rows(left);
        }
        self.prove_rows(right);
        self.nodes.push(ProofNode::Branch);
    }

    fn prune_rows(&mut self, bytes: &[u8]) {
        self.nodes.push(ProofNode::Pruned(get_root(&build_tree(bytes))));
    }

    fn reveal_leaf(&mut self, key: Vec<u8>, value: &[u8]) {
        self.is_finished = is_after_range(&key, self.range);
        if self.is_finished || key < self.range.start {
            self.nodes.push(ProofNode::Neighbor { key, value_hash: compute_value_hash(value) });
            return;
        }
        self.remaining_rows = self.remaining_rows.saturating_sub(1);
        self.remaining_bytes = self.remaining_bytes.saturating_sub(key.len() + value.len());
        let is_last_possible_key =
            self.range.end.as_ref().is_some_and(|end| end.strip_suffix(&[0]) == Some(&key));
        self.is_finished =
            self.remaining_rows == 0 || self.remaining_bytes == 0 || is_last_possible_key;
        self.nodes.push(ProofNode::Row { key, value: value.to_vec() });
    }
}
