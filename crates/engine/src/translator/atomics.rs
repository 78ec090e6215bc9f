//! Converts the A extension to loads and stores. The guest has one thread.

use gerdt_vm::instruction::{AtomicOperation, Condition, Operation};

use super::ir::{Expression, Sum, Value};
use super::simplifier::Builder;

impl Builder {
    /// Completes an atomic instruction that has loaded `old` from `address`, and returns the value of `rd`.
    pub fn add_atomic(
        &mut self,
        operation: AtomicOperation,
        byte_count: u8,
        address: Sum,
        old: Value,
        [base, source]: [Value; 2],
    ) -> Value {
        let (source, mut result) = (self.add_extension(source, byte_count, true), old);
        let mut select_extreme = |condition, left, right| {
            let comparison = self.create_comparison(condition, old, source);
            self.add_selection(comparison, left, right)
        };
        let new = match operation {
            AtomicOperation::Min => select_extreme(Condition::Lt, old, source),
            AtomicOperation::Max => select_extreme(Condition::Lt, source, old),
            AtomicOperation::Minu => select_extreme(Condition::Ltu, old, source),
            AtomicOperation::Maxu => select_extreme(Condition::Ltu, source, old),
            AtomicOperation::Swap => source,
            AtomicOperation::Add if byte_count == 4 => {
                self.add_operation(Operation::Addw, [old, source], None)
            }
            AtomicOperation::Add => self.add_operation(Operation::Add, [old, source], None),
            AtomicOperation::Xor => self.add_operation(Operation::Xor, [old, source], None),
            AtomicOperation::And => self.add_operation(Operation::And, [old, source], None),
            AtomicOperation::Or => self.add_operation(Operation::Or, [old, source], None),
            AtomicOperation::Lr => {
                let reservation = self.add_extension(base, 4, false);
                self.add_value(Expression::ExchangeReservation(reservation));
                return old;
            }
            // A failure stores the old value, because it needs a writable address too.
            AtomicOperation::Sc => {
                let (expected, zero) = (self.add_extension(base, 4, false), self.add_constant(0));
                let reservation = self.add_value(Expression::ExchangeReservation(zero));
                let is_reserved = self.create_comparison(Condition::Eq, reservation, expected);
                result = self.add_value(Expression::Flag(!is_reserved));
                self.add_selection(is_reserved, source, old)
            }
        };
        self.add_store(address, byte_count, new);
        result
    }
}
