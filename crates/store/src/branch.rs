//! Several levels of the binary tree in one allocation.
//!
//! Visiting a node usually misses the processor's cache, and a miss costs more than the hashes
//! between a branch's children. So those are not stored (journal/wide-nodes.md).

use gerdt_types::{Hash, proof::compute_branch_hash};

use crate::{
    node::{NO_CRITICAL_BIT, Node, find_critical_bit, get_bit},
    prefetch::prefetch_slice,
};

/// With this many, an `Arc<Branch>` fills one cache line.
pub const MAX_CHILD_COUNT: usize = 16;

pub struct Branch {
    /// The first bit in which each child's keys differ from the next one's.
    split_bits: [u16; MAX_CHILD_COUNT - 1],
    /// Two or more subtrees in key order.
    pub children: Box<[Node]>,
}

impl Branch {
    pub fn new(children: Vec<Node>) -> Self {
        let mut split_bits = [NO_CRITICAL_BIT; MAX_CHILD_COUNT - 1];
        for (index, pair) in children.windows(2).enumerate() {
            split_bits[index] = find_critical_bit(pair[0].get_first_key(), pair[1].get_first_key());
        }
        Self { split_bits, children: children.into() }
    }

    pub fn get_critical_bit(&self) -> u16 {
        self.split_bits.into_iter().fold(NO_CRITICAL_BIT, u16::min)
    }

    /// Returns the only child that can hold `key`. It reads no other child.
    #[inline]
    pub fn find_child(&self, key: &[u8]) -> &Node {
        // Once `key` goes left at a bit, the greater bits that follow belong to the right side.
        let (mut child_index, mut bit_limit) = (0, NO_CRITICAL_BIT);
        for (index, &bit) in self.split_bits[..self.children.len() - 1].iter().enumerate() {
            if bit < bit_limit {
                (child_index, bit_limit) = std::hint::select_unpredictable(
                    get_bit(key, bit),
                    (index + 1, NO_CRITICAL_BIT),
                    (child_index, bit),
                );
            }
        }
        &self.children[child_index]
    }

    /// Prefetches the reference counters that cloning or dropping the children changes.
    pub fn prefetch_counters(&self) {
        prefetch_slice(&self.children);
        self.children.iter().for_each(Node::prefetch_counter);
    }
}

impl Drop for Branch {
    fn drop(&mut self) {
        self.prefetch_counters();
    }
}

/// Splits two or more adjacent `nodes`, which form a subtree, at its critical bit.
pub fn split_nodes(nodes: &[Node]) -> [&[Node]; 2] {
    let bit = find_critical_bit(nodes[0].get_first_key(), nodes[nodes.len() - 1].get_first_key());
    nodes.split_at(nodes.partition_point(|node| !get_bit(node.get_first_key(), bit))).into()
}

/// Returns the hash of the subtree that the adjacent `nodes` form.
pub fn hash_nodes(nodes: &[Node]) -> Hash {
    if let [node] = nodes {
        return node.summary.hash;
    }
    let [left, right] = split_nodes(nodes).map(hash_nodes);
    compute_branch_hash(&left, &right)
}
