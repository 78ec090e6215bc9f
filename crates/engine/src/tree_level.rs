//! One level of the Merkle tree, in several consecutive states at once.
//!
//! Hashing state by state leaves SIMD lanes empty near the root, and visits the memory in random
//! order. Here each level of all states is one batch in address order.

use gerdt_vm::Hash;
use gerdt_vm::merkle::{Leaf, hash_leaves, hash_nodes};

/// The end age of a node's oldest version. The latest state has age 0, and earlier ones count up.
const NO_END_AGE: u32 = u32::MAX;

/// Some nodes of `level`, each with its versions from the latest to the oldest.
#[derive(Default)]
pub(crate) struct TreeLevel {
    pub level: u32,
    versions: VersionList,
    /// By version.
    hashes: Vec<[u8; 32]>,
}

/// States which versions belong to which node and state.
#[derive(Default)]
pub(crate) struct VersionList {
    /// Each node's index and first version, in ascending order.
    nodes: Vec<(u32, u32)>,
    /// By version: the age at which the node's next version takes over.
    end_ages: Vec<u32>,
}

impl VersionList {
    /// Adds the latest version of node `index`, which lies to the right of the others.
    pub fn push_node(&mut self, index: u32) {
        self.nodes.push((index, self.end_ages.len() as u32));
        self.end_ages.push(NO_END_AGE);
    }

    /// Adds a version that the last node has from `age` on.
    pub fn push_version(&mut self, age: u32) {
        self.end_ages.pop();
        self.end_ages.extend([age, NO_END_AGE]);
    }
}

impl TreeLevel {
    /// Creates level 0 from the `leaves` of all `versions`.
    pub fn from_versions(versions: VersionList, leaves: &[&Leaf]) -> Self {
        let mut hashes = vec![[0; 32]; versions.end_ages.len()];
        hash_leaves(leaves, &mut hashes);
        Self { level: 0, versions, hashes }
    }

    /// Creates level 0 of a single state from `leaves`, whose indices ascend.
    pub fn from_leaves<'a>(leaves: impl Iterator<Item = (u32, &'a Leaf)>) -> Self {
        let mut versions = VersionList::default();
        let leaves = Vec::from_iter(leaves.map(|(index, leaf)| {
            versions.push_node(index);
            leaf
        }));
        Self::from_versions(versions, &leaves)
    }

    /// Appends `other`, whose nodes lie to the right of these on the same level.
    pub fn append_nodes(&mut self, other: Self) {
        let move_node = |(index, start)| (index, start + self.hashes.len() as u32);
        self.level = other.level;
        self.versions.nodes.extend(other.versions.nodes.into_iter().map(move_node));
        self.versions.end_ages.extend(other.versions.end_ages);
        self.hashes.extend(other.hashes);
    }

    /// Returns the value of node `index` in the state `age`.
    pub fn find_node(&self, index: u32, age: u32) -> Option<Hash> {
        let nodes = &self.versions.nodes;
        let offset = nodes.binary_search_by_key(&index, |node| node.0).ok()?;
        let (end_ages, hashes) = self.get_versions(nodes[offset].1);
        Some(Hash(hashes[end_ages.iter().position(|&end_age| age < end_age)?]))
    }

    /// Computes the level above. `get_sibling` returns a missing node, which is equal in all
    /// states, by level and index.
    pub fn compute_parents(&self, get_sibling: impl Fn(u32, u32) -> Hash) -> Self {
        // A parent has no more versions than its children together.
        let mut end_ages = vec![0; self.hashes.len()];
        let mut child_pairs = vec![[[0; 32]; 2]; self.hashes.len()];
        let (mut nodes, mut version_count) = (Vec::with_capacity(self.versions.nodes.len()), 0);
        for children in self.versions.nodes.chunk_by(|left, right| left.0 ^ right.0 == 1) {
            let (index, first) = (children[0].0, self.get_versions(children[0].1));
            let sibling_hash;
            let second: Versions = match children.get(1) {
                Some(&(_, start)) => self.get_versions(start),
                None => {
                    sibling_hash = [get_sibling(self.level, index ^ 1).0];
                    (&[NO_END_AGE], &sibling_hash)
                }
            };
            nodes.push((index / 2, version_count as u32));
            version_count += merge_versions(
                if index.is_multiple_of(2) { [first, second] } else { [second, first] },
                &mut end_ages[version_count..],
                &mut child_pairs[version_count..],
            );
        }
        end_ages.truncate(version_count);
        let inputs = child_pairs[..version_count].as_flattened().as_flattened().as_chunks().0;
        let mut hashes = vec![[0; 32]; version_count];
        hash_nodes(&Vec::from_iter(inputs), &mut hashes);
        Self { level: self.level + 1, versions: VersionList { nodes, end_ages }, hashes }
    }

    fn get_versions(&self, start: u32) -> Versions<'_> {
        (&self.versions.end_ages[start as usize..], &self.hashes[start as usize..])
    }
}

/// The end ages and hashes from a node's first version on. [`NO_END_AGE`] marks its last.
type Versions<'a> = (&'a [u32], &'a [[u8; 32]]);

/// Writes the versions of the parent of `left` and `right`, and returns their count.
fn merge_versions(
    [left, right]: [Versions; 2],
    end_ages: &mut [u32],
    child_pairs: &mut [[[u8; 32]; 2]],
) -> usize {
    let (mut left_offset, mut right_offset, mut count) = (0, 0, 0);
    loop {
        let (left_age, right_age) = (left.0[left_offset], right.0[right_offset]);
        let end_age = left_age.min(right_age);
        end_ages[count] = end_age;
        child_pairs[count][0] = left.1[left_offset];
        child_pairs[count][1] = right.1[right_offset];
        count += 1;
        if end_age == NO_END_AGE {
            return count;
        }
        left_offset += usize::from(left_age <= right_age);
        right_offset += usize::from(right_age <= left_age);
    }
}
