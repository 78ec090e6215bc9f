//! The state hash, the terminal state and the result, derived from a [`Cpu`] and its memory.

use crate::hash::{DomainKey, create_domain_key, hash_value};
use crate::layout::*;
use crate::merkle::{
    LeafTree, MemoryTree, NodeCache, ROOT_LEVEL, get_level, get_zero_hash, pad_to_pages,
};
use crate::proof::{LeafProof, PartialMemory};
use crate::{Cpu, Hash, Memory, Status, TerminalState};

const RESULT_KEY: DomainKey = create_domain_key("gerdt machine 1 result");
const RESULT_LEVEL: u32 = get_level(MAX_RESULT_BYTES);

/// Computes the `result_root` that binds exactly the bytes and the length of `result`.
///
/// A `result` above [`MAX_RESULT_BYTES`] gets a root that no execution produces.
pub fn compute_result_root(result: &[u8]) -> Hash {
    let region = pad_to_pages(result[..result.len().min(MAX_RESULT_BYTES as usize)].to_vec());
    let region_root = NodeCache::from_bytes(0, &region).get_region_root(0, MAX_RESULT_BYTES);
    hash_result(region_root, result.len() as u64)
}

fn hash_result(region_root: Hash, result_bytes: u64) -> Hash {
    hash_value(&RESULT_KEY, &(region_root, result_bytes))
}

/// Computes the hash of the state that `cpu` and `tree` form.
pub fn compute_state_hash(cpu: &Cpu, tree: &impl MemoryTree) -> Hash {
    open_tree(tree).compute_state_hash(cpu)
}

/// Returns the preimage of the state hash, unless the machine is running.
pub fn create_terminal_state(cpu: &Cpu, tree: &impl LeafTree) -> Option<TerminalState> {
    open_tree(tree).create_terminal_state(cpu)
}

/// Returns the result's bytes, which are empty unless the machine has halted.
pub fn read_result(cpu: &Cpu, tree: &impl MemoryTree) -> Vec<u8> {
    let result_bytes = create_terminal_state(cpu, tree).map_or(0, |state| state.result_bytes);
    let page_indices = RESULT_BASE / PAGE_BYTES..(RESULT_BASE + result_bytes).div_ceil(PAGE_BYTES);
    let mut result =
        page_indices.map(|index| *tree.get_page(index)).collect::<Vec<_>>().into_flattened();
    result.truncate(result_bytes as usize);
    result
}

fn open_tree(tree: &impl LeafTree) -> PartialMemory<impl FnMut(u64) -> LeafProof> {
    PartialMemory::new(tree.compute_node(ROOT_LEVEL, 0), move |index| LeafProof::new(tree, index))
}

impl<F: FnMut(u64) -> LeafProof> PartialMemory<F> {
    pub fn compute_state_hash(&mut self, cpu: &Cpu) -> Hash {
        match self.create_terminal_state(cpu) {
            Some(state) => state.compute_hash(),
            None => cpu.compute_hash(&self.root),
        }
    }

    fn create_terminal_state(&mut self, cpu: &Cpu) -> Option<TerminalState> {
        let (payout, result_bytes, region_root) = match cpu.status {
            Status::Running => return None,
            Status::Trapped(_) | Status::StepLimit => (0, 0, get_zero_hash(RESULT_LEVEL)),
            Status::Halted => {
                // An oversized length traps at exit, so only an imported, fabricated state has one.
                let result_bytes = self.load(RESULT_LENGTH_ADDRESS, 8).min(MAX_RESULT_BYTES);
                (
                    self.load(PAYOUT_ADDRESS, 8),
                    result_bytes,
                    self.compute_truncated_root(result_bytes),
                )
            }
        };
        Some(TerminalState {
            status: cpu.status,
            step_count: cpu.step_count,
            payout,
            result_root: hash_result(region_root, result_bytes),
            result_bytes,
            machine_hash: cpu.compute_hash(&self.root),
        })
    }

    /// Computes the result region's root as if every byte from offset `result_bytes` on were zero.
    /// One proof suffices: zero the tail of the result's last leaf and every sibling to its right.
    fn compute_truncated_root(&mut self, result_bytes: u64) -> Hash {
        let index = (RESULT_BASE + result_bytes.saturating_sub(1)) / LEAF_BYTES;
        let mut proof = self.get_proof(index).clone();
        proof.bytes[(RESULT_BASE + result_bytes - index * LEAF_BYTES) as usize..].fill(0);
        for level in (0..RESULT_LEVEL).filter(|level| (index >> level).is_multiple_of(2)) {
            proof.siblings[level as usize] = get_zero_hash(level);
        }
        proof.compute_path()[RESULT_LEVEL as usize]
    }
}
