//! Executes the instructions of F, D and A and the CSR instructions symbolically.

use gerdt_vm::Program;
use gerdt_vm::float::FloatOperation;
use gerdt_vm::float::flag;
use gerdt_vm::instruction::{
    AtomicOperation, Condition, Csr, CsrInstruction, CsrOperation, FloatInstruction, Operation,
};

use super::effects::Effects;
use super::float_terms::{FloatTerm, count_bits};
use super::terms::{Atom, Bit, Gate, Terms, Word, ZERO, invert_bit};
use super::{Proof, require};
use crate::translator::float::environment::TRAP_REQUEST_SHIFT;

/// Returns the value of `rd`.
pub fn execute_float(
    instruction: FloatInstruction,
    sources: [Word; 3],
    effects: &mut Effects,
    terms: &mut Terms,
) -> Word {
    let FloatInstruction { operation, format, rounding, .. } = instruction;
    let operands = sources.map(|source| match operation {
        FloatOperation::FromInteger(_) | FloatOperation::FromBits | FloatOperation::ToBits => {
            source
        }
        FloatOperation::Convert => terms.unbox_word(source, format.get_other()),
        _ => terms.unbox_word(source, format),
    });
    if terms.checks_nans && instruction.copies_sign() {
        // This comparison raises the invalid flag, and so faults, exactly if the instruction traps.
        let (operation, operands) = (FloatOperation::Lt, [operands[1]; 3]);
        terms.apply_float(FloatTerm { operation, format, rounding, operands }, effects);
    }
    let word = match operation {
        FloatOperation::FromBits => operands[0],
        FloatOperation::ToBits => terms.extend_sign(operands[0], count_bits(format)),
        FloatOperation::CopySign | FloatOperation::CopyNegatedSign | FloatOperation::XorSign => {
            terms.inject_sign(operation, format, operands[0], operands[1])
        }
        _ => terms.apply_float(FloatTerm { operation, format, rounding, operands }, effects),
    };
    if operation.writes_integer() { word } else { terms.box_word(word, format) }
}

/// Returns the value of `rd`, given that of `rs1`.
pub fn execute_csr(
    instruction: CsrInstruction,
    source: Word,
    effects: &mut Effects,
    terms: &mut Terms,
) -> Proof<Word> {
    let CsrInstruction { operation, csr, rd, rs1, immediate } = instruction;
    let (is_write, mask) = (operation == CsrOperation::Write, u64::from(Csr::Fflags.get_mask()));
    let operand = terms.apply_constant(Operation::Or, source, immediate.into());
    let keeps_rounding = csr == Csr::Fflags
        || !is_write && terms.get_mask(operand) <= if csr == Csr::Frm { 0 } else { mask };
    require(keeps_rounding, "the host continues after a change of the rounding mode")?;
    let rounding = terms.read_atom(Atom::Rounding, 3);
    if csr == Csr::Frm {
        return Ok(rounding);
    }
    let flags = if is_write && rd == 0 { ZERO } else { effects.read_flags(terms) };
    if is_write || rs1 != 0 || immediate != 0 {
        let operand = terms.apply_constant(Operation::And, operand, mask);
        let value = match operation {
            CsrOperation::Write => operand,
            CsrOperation::Set => terms.apply_or(flags, operand),
            CsrOperation::CheckedSet => {
                let invalid = terms.apply_constant(Operation::And, operand, flag::INVALID.into());
                let request = terms.apply_constant(Operation::Sll, invalid, TRAP_REQUEST_SHIFT);
                let operand = terms.apply_or(operand, request);
                terms.apply_or(flags, operand)
            }
            CsrOperation::Clear => {
                let kept_mask = terms.apply_constant(Operation::Xor, operand, mask);
                terms.apply_gate(Gate::And, flags, kept_mask)
            }
        };
        effects.write_flags(value, terms);
    }
    let rounding = terms.apply_constant(Operation::Sll, rounding, mask.count_ones().into());
    Ok(if csr == Csr::Fflags { flags } else { terms.apply_or(rounding, flags) })
}

/// Returns the value of `rd`. An `sc` that fails stores the old value, which has the same effect and faults.
pub fn execute_atomic(
    operation: AtomicOperation,
    byte_count: u8,
    [base, source]: [Word; 2],
    is_mirrored: Bit,
    program: &Program,
    effects: &mut Effects,
    terms: &mut Terms,
) -> Word {
    let (address, width) = (terms.linearize_word(base, 32), 8 * u32::from(byte_count));
    let old = effects.load_from_view(address, is_mirrored, byte_count, program, terms);
    let [old, source] = [old, source].map(|word| terms.extend_sign(word, width));
    let (reservation, mut result) = (terms.truncate_word(base, 32), old);
    let mut select_extreme = |condition, left, right| {
        let is_less = terms.test_condition(condition, old, source);
        terms.apply_gate(Gate::Select(is_less), left, right)
    };
    let new = match operation {
        AtomicOperation::Min => select_extreme(Condition::Lt, old, source),
        AtomicOperation::Max => select_extreme(Condition::Lt, source, old),
        AtomicOperation::Minu => select_extreme(Condition::Ltu, old, source),
        AtomicOperation::Maxu => select_extreme(Condition::Ltu, source, old),
        AtomicOperation::Swap => source,
        AtomicOperation::Add if byte_count == 4 => {
            terms.apply_operation(Operation::Addw, old, source)
        }
        AtomicOperation::Add => terms.apply_operation(Operation::Add, old, source),
        AtomicOperation::Xor => terms.apply_operation(Operation::Xor, old, source),
        AtomicOperation::And => terms.apply_operation(Operation::And, old, source),
        AtomicOperation::Or => terms.apply_or(old, source),
        AtomicOperation::Lr => {
            effects.exchange_reservation(reservation, terms);
            return old;
        }
        AtomicOperation::Sc => {
            let reserved = effects.exchange_reservation(ZERO, terms);
            let is_reserved = terms.test_equality(reserved, reservation);
            result = terms.widen_bit(invert_bit(is_reserved));
            terms.apply_gate(Gate::Select(is_reserved), source, old)
        }
    };
    effects.store_word(address, byte_count, new, terms);
    result
}
