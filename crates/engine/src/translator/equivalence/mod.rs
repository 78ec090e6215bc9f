//! Translation validation: proves that the final machine code computes the guest's steps, before it runs.
//!
//! Executors, watchers and validators share the translator, so they would all agree on a miscompiled
//! result. This check shares none of its passes. It decodes the mapped bytes with an independent decoder,
//! and executes them symbolically beside the guest's instructions.
//!
//! The translator supplies a [`Contract`] for each tree, and some [`Hint`]s. Neither is trusted: each
//! contract is assumed at its tree, and proven on every path that leads there. Each path must also have
//! the guest's branch conditions, memory accesses and step count. By induction over the paths of a run,
//! every exit has the guest's memory, pc and live registers, whatever the input.
//! It also comes at most [`MAX_OVERRUN_STEPS`](super::partition::MAX_OVERRUN_STEPS) after the budget's end.

#[cfg(test)]
mod algebra_tests;
mod contract;
mod dead_registers;
mod division;
mod effects;
mod float_terms;
mod guest;
mod guest_extensions;
mod host;
mod host_instructions;
mod host_vectors;
mod jump_table;
mod operations;
mod paths;
mod sums;
mod templates;
mod terms;

use foldhash::HashMap;

pub use self::contract::Contract;
pub use self::dead_registers::find_dead_registers;
pub use self::division::DivisionHint;
use self::guest::GuestCode;
use self::host::HostCode;
use self::paths::{Annotations, Prover};
pub use self::templates::{Template, TemplateKind};
use super::budget::{Pass, WorkBudget};
use super::conventions::Convention;
use super::emitter::MachineCode;
use super::graph::Transfer;
use super::plan::TranslationPlan;
use super::x86::{HostRegister, Label};

/// Keeps the time of all proofs linear. Many paths visit the instructions of one exit.
const WORK_PER_CODE_BYTE: usize = 8;

/// The error is the reason why a proof fails.
type Proof<T = ()> = Result<T, &'static str>;

fn require(condition: bool, reason: &'static str) -> Proof {
    if condition { Ok(()) } else { Err(reason) }
}

/// What the code at some offset is meant to do.
#[derive(Clone, Copy)]
pub enum Hint {
    Division(DivisionHint),
    TableLookup,
    /// An indirect call, or a return to an empty host stack, of the guest address in this register.
    TableCall(HostRegister),
    Template(Template),
    /// It repeats the code at this label.
    Copy(Label),
    /// The trampoline's epilogue, which is the same in every image.
    Exit,
}

/// A failed proof. The code may still be right.
#[derive(Clone, Copy, Debug)]
pub struct Rejection {
    /// `None` for the trampoline.
    pub tree_index: Option<usize>,
    pub reason: &'static str,
}

/// Checks `bytes`, the image of `machine_code` at its final address. It may run only if nothing is rejected.
pub fn list_rejections(
    plan: &TranslationPlan,
    machine_code: &MachineCode,
    bytes: &[u8],
) -> Vec<Rejection> {
    let MachineCode { image, trampoline, frame, contracts } = machine_code;
    let work_budget = WORK_PER_CODE_BYTE * image.code.len() + bytes.len();
    let host_code = HostCode::new(bytes, frame, plan, work_budget);
    let get_address = |label| host_code.get_address(image.get_offset(label));
    let mut starts: Vec<_> =
        contracts.iter().map(|(index, _)| vec![get_address(Label(*index))]).collect();
    // A tree without instructions shares the address of a later one, where paths then end.
    let last_starts: HashMap<_, _> =
        starts.iter().enumerate().map(|(index, addresses)| (addresses[0], index)).collect();
    let standard = *Convention::get_standard(plan.uses_upper_registers);
    let mut annotations = Annotations {
        call_contract: Contract::for_call(standard),
        return_contract: Contract::for_return(standard),
        contracts: last_starts
            .iter()
            .map(|(&address, &index)| (address, &contracts[index].1))
            .collect(),
        hints: HashMap::default(),
    };
    for &(offset, hint) in &image.hints {
        let address = host_code.get_address(offset);
        let Hint::Copy(label) = hint else {
            annotations.hints.insert(address, hint);
            continue;
        };
        if let Some(&index) = last_starts.get(&get_address(label)) {
            starts[index].push(address);
            annotations.contracts.insert(address, &contracts[index].1);
        }
    }
    let stack_bottom = get_address(trampoline.stack_bottom);
    let budget = WorkBudget::new(Pass::Proof, &plan.nodes);
    let mut prover = Prover::new(create_guest_code(plan), host_code, &annotations, budget);
    let trampoline_proof = prover.prove_trampoline(stack_bottom);
    let tree_proofs = (contracts.iter().zip(&starts)).map(|((index, contract), addresses)| {
        (Some(*index), prover.prove_contract(contract, addresses))
    });
    (tree_proofs.chain([(None, trampoline_proof)]))
        .filter_map(|(tree_index, proof)| Some(Rejection { tree_index, reason: proof.err()? }))
        .collect()
}

fn create_guest_code<'a>(plan: &TranslationPlan<'a>) -> GuestCode<'a> {
    let joins = plan.nodes.iter().filter_map(|node| match &node.transfer {
        Transfer::Diamond(diamond) => Some((node.instruction_indices.end - 1, diamond.join_index)),
        _ => None,
    });
    GuestCode {
        code: plan.code,
        register_mask: plan.register_mask,
        bounded_accesses: plan.bounded_accesses.clone(),
        join_indices: joins.collect(),
    }
}
