//! The limit on a result under version 3, which has only machine version 1.

use crate::rules::ledger::Ledger;
use crate::types::Refusal;
use crate::vm::{Status, TerminalState, layout::v1::MAX_RESULT_BYTES};

impl Ledger<'_> {
    /// Call it before any other check of `state`. The reason is part of a receipt, so it never changes.
    pub fn validate_v3_result_length(&self, state: &TerminalState) -> Result<(), Refusal> {
        let &TerminalState { status, result_bytes, .. } = state;
        if self.protocol_version < 4 && status == Status::Halted && result_bytes > MAX_RESULT_BYTES
        {
            let reason =
                format!("result_bytes is {result_bytes}, above the limit of {MAX_RESULT_BYTES}");
            return Err(Refusal::InvalidTrace { reason });
        }
        Ok(())
    }
}
