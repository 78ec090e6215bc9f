//! The state hash, the terminal state and the result, derived from a [`Cpu`] and its memory.

use crate::hash::{DomainKey, create_domain_key, hash_value};
use crate::layout::{LEAF_BYTES, MAX_RESULT_BYTES, PAGE_BYTES, v1};
use crate::merkle::{
    LeafTree, MemoryTree, NodeCache, ROOT_LEVEL, get_level, get_zero_hash, pad_to_pages,
};
use crate::proof::{LeafProof, PartialMemory};
use crate::state::{VERSION_3_HASH_TAG, VERSION_5_HASH_TAG};
use crate::{Cpu, Hash, MachineVersion, Memory, Status, TerminalState};

const RESULT_KEY: DomainKey = create_domain_key("gerdt machine 1 result");

/// Returns the size to which a result is padded. It depends on no machine version, and so neither does the root.
fn get_region_bytes(result_bytes: u64) -> u64 {
    if result_bytes <= v1::MAX_RESULT_BYTES { v1::MAX_RESULT_BYTES } else { MAX_RESULT_BYTES }
}

/// Computes the `result_root` that binds exactly the bytes and the length of `result`.
///
/// A `result` above [`MAX_RESULT_BYTES`] gets a root that no execution produces.
pub fn compute_result_root(result: &[u8]) -> Hash {
    let region = pad_to_pages(result[..result.len().min(MAX_RESULT_BYTES as usize)].to_vec());
    let region_root =
        NodeCache::from_bytes(0, &region).get_region_root(0, get_region_bytes(result.len() as u64));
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
    let result_base = cpu.get_version().get_result_base();
    let page_indices = result_base / PAGE_BYTES..(result_base + result_bytes).div_ceil(PAGE_BYTES);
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
        let version = cpu.get_version();
        let (payout, result_bytes, region_root) = match cpu.status {
            Status::Running => return None,
            Status::Trapped(_) | Status::StepLimit => {
                (0, 0, get_zero_hash(get_level(get_region_bytes(0))))
            }
            Status::Halted => {
                // An oversized length traps at exit, so only an imported, fabricated state has one.
                let result_bytes = self
                    .load(version.get_result_length_address(), 8)
                    .min(version.get_max_result_bytes());
                (
                    self.load(version.get_payout_address(), 8),
                    result_bytes,
                    self.compute_truncated_root(version.get_result_base(), result_bytes),
                )
            }
        };
        let mut machine_hash = cpu.compute_hash(&self.root);
        match version {
            MachineVersion::V3 => machine_hash.0[28..].copy_from_slice(&VERSION_3_HASH_TAG),
            MachineVersion::V5 => machine_hash.0[28..].copy_from_slice(&VERSION_5_HASH_TAG),
            _ => {}
        }
        Some(TerminalState {
            status: cpu.status,
            step_count: cpu.step_count,
            payout,
            result_root: hash_result(region_root, result_bytes),
            result_bytes,
            machine_hash,
        })
    }

    /// Computes the result region's root as if every byte from offset `result_bytes` on were zero.
    /// One proof suffices: zero the tail of the result's last leaf and every sibling to its right.
    fn compute_truncated_root(&mut self, result_base: u64, result_bytes: u64) -> Hash {
        let root_level = get_level(get_region_bytes(result_bytes));
        let index = (result_base + result_bytes.saturating_sub(1)) / LEAF_BYTES;
        let mut proof = self.get_proof(index).clone();
        proof.bytes[(result_base + result_bytes - index * LEAF_BYTES) as usize..].fill(0);
        for level in (0..root_level).filter(|level| (index >> level).is_multiple_of(2)) {
            proof.siblings[level as usize] = get_zero_hash(level);
        }
        proof.compute_path()[root_level as usize]
    }
}
