//! Predicts where a tree's edges will need each value, so that it is computed or spilled there.

use super::conventions::Convention;
use super::ir::{Edge, Expression, Tree, Value};
use super::x86::{HOST_REGISTER_COUNT, HostRegister};

pub struct Hints {
    /// By value.
    pub registers: Vec<Option<HostRegister>>,
    /// By value: the guest register that it becomes.
    pub slots: Vec<Option<u8>>,
    /// By host register: the values that prefer it, in ascending order.
    claims: [Vec<Value>; HOST_REGISTER_COUNT],
}

impl Hints {
    pub fn new(tree: &Tree, predict_convention: impl Fn(&Edge) -> Convention) -> Self {
        let (mut registers, mut slots) =
            (vec![None; tree.expressions.len()], vec![None; tree.expressions.len()]);
        let mut weights = vec![0.0; tree.expressions.len()];
        for edge in tree.list_edges() {
            let convention =
                if edge.weight > 0.0 { predict_convention(edge) } else { Convention::SLOTS };
            for (register, value) in edge.list_arguments() {
                if edge.weight > weights[value] || slots[value].is_none() {
                    (registers[value], slots[value]) =
                        (convention.registers[register], Some(register as u8));
                    weights[value] = edge.weight;
                }
            }
        }
        // A two-address instruction overwrites its first operand.
        for &value in tree.blocks.iter().flat_map(|block| &block.values).rev() {
            let expression = tree.expressions[value];
            let is_temporary = |&operand: &Value| {
                !matches!(tree.expressions[operand], Expression::Constant(_))
                    && tree.is_float[operand] == tree.is_float[value]
                    && weights[operand] < weights[value] / 2.0
            };
            if !expression.has_effect()
                && let Some(operand) = expression.list_operands().take(2).find(is_temporary)
            {
                (registers[operand], weights[operand]) = (registers[value], weights[value]);
            }
        }
        let mut claims: [Vec<Value>; HOST_REGISTER_COUNT] = [const { Vec::new() }; _];
        for (index, register) in registers.iter().enumerate() {
            register.iter().for_each(|host| claims[usize::from(host.0)].push(Value(index as u16)));
        }
        Self { registers, slots, claims }
    }

    /// Returns the first value after `value` that prefers `register`, or else a value after all others.
    pub fn find_next_claim(&self, register: HostRegister, value: Value) -> Value {
        let claims = &self.claims[usize::from(register.0)];
        *claims.get(claims.partition_point(|&claim| claim <= value)).unwrap_or(&Value(u16::MAX))
    }
}
