//! One level of the Merkle tree, in several consecutive states at once.
//!
//! Hashing state by state leaves SIMD lanes empty near the root, and visits the memory in random
//! order. Here each level of all states is one batch in address order.

use gerdt_vm::Hash;
use gerdt_vm::merkle::{Leaf, hash_leaves, hash_nodes};

/// Names the value that node `index` has from the state `age` back to the node's next version.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Version {
    pub index: u32,
    /// 0 is the latest state.
    pub age: u32,
}

/// Some nodes of `level`. Each has a version of age 0.
#[derive(Default)]
pub(crate) struct TreeLevel {
    pub level: u32,
    /// In ascending order.
    versions: Vec<Version>,
    hashes: Vec<[u8; 32]>,
}

impl TreeLevel {
    /// Creates level 0 from the ascending `versions` and their `leaves`.
    pub fn from_versions(versions: Vec<Version>, leaves: &[&Leaf]) -> Self {
        let mut hashes = vec![[0; 32]; versions.len()];
        hash_leaves(leaves, &mut hashes);
        Self { level: 0, versions, hashes }
    }

    /// Creates level 0 of a single state from `leaves`, whose indices ascend.
    pub fn from_leaves<'a>(leaves: impl Iterator<Item = (u32, &'a Leaf)>) -> Self {
        let (versions, leaves): (_, Vec<_>) =
            leaves.map(|(index, leaf)| (Version { index, age: 0 }, leaf)).unzip();
        Self::from_versions(versions, &leaves)
    }

    /// Appends `other`, whose nodes lie to the right of these on the same level.
    pub fn append_nodes(&mut self, other: Self) {
        self.level = other.level;
        self.versions.extend(other.versions);
        self.hashes.extend(other.hashes);
    }

    /// Returns the value of node `index` in the state `age`.
    pub fn find_node(&self, index: u32, age: u32) -> Option<Hash> {
        let end = self.versions.partition_point(|version| *version <= Version { index, age });
        (self.versions[..end].last()?.index == index).then(|| Hash(self.hashes[end - 1]))
    }

    /// Computes the level above. `get_sibling` returns a missing node, which is equal in all
    /// states, by level and index.
    pub fn compute_parents(&self, get_sibling: impl Fn(u32, u32) -> Hash) -> Self {
        let mut parents = ParentInputs {
            versions: Vec::with_capacity(self.versions.len()),
            child_pairs: Vec::with_capacity(self.versions.len()),
        };
        let mut nodes = self.list_nodes().peekable();
        while let Some(node) = nodes.next() {
            let sibling_index = node.0[0].index ^ 1;
            if let Some(right) = nodes.next_if(|next| next.0[0].index == sibling_index) {
                parents.merge_children(node, right);
                continue;
            }
            let sibling: Node = (
                &[Version { index: sibling_index, age: 0 }],
                &[get_sibling(self.level, sibling_index).0],
            );
            match sibling_index % 2 {
                0 => parents.merge_children(sibling, node),
                _ => parents.merge_children(node, sibling),
            }
        }
        let inputs = parents.child_pairs.as_flattened().as_flattened().as_chunks().0;
        let mut hashes = vec![[0; 32]; inputs.len()];
        hash_nodes(&Vec::from_iter(inputs), &mut hashes);
        Self { level: self.level + 1, versions: parents.versions, hashes }
    }

    fn list_nodes(&self) -> impl Iterator<Item = Node<'_>> {
        let mut start = 0;
        self.versions.chunk_by(|left, right| left.index == right.index).map(move |versions| {
            start += versions.len();
            (versions, &self.hashes[start - versions.len()..start])
        })
    }
}

/// All versions of one node, and their hashes.
type Node<'a> = (&'a [Version], &'a [[u8; 32]]);

struct ParentInputs {
    versions: Vec<Version>,
    child_pairs: Vec<[[u8; 32]; 2]>,
}

impl ParentInputs {
    /// Adds a version of the parent for each age at which `left` or `right` has one.
    #[inline(always)]
    fn merge_children(&mut self, left: Node, right: Node) {
        let index = left.0[0].index / 2;
        let (mut left_offset, mut right_offset, mut age) = (0, 0, 0);
        while age < u32::MAX {
            self.versions.push(Version { index, age });
            self.child_pairs.push([left.1[left_offset], right.1[right_offset]]);
            let [left_age, right_age] =
                [left.0.get(left_offset + 1), right.0.get(right_offset + 1)]
                    .map(|next| next.map_or(u32::MAX, |version| version.age));
            age = left_age.min(right_age);
            left_offset += usize::from(left_age == age);
            right_offset += usize::from(right_age == age);
        }
    }
}
