//! False executions, for the lying workers of a test network.

use gerdt_types::{Hash, Trace, hash_value};
use gerdt_vm::{Status, TerminalState};

/// A lie about a run: every state from one step on has a fabricated hash, and the payout is wrong.
///
/// The false trace is well-formed (C3). Its false states have no preimages, so it costs no execution.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Alteration {
    /// The step count of the first wrong state. It is clamped to `1..=step_count`, so `u64::MAX`
    /// alters only the terminal state.
    pub first_wrong_step: u64,
    /// Alterations with different salts give different traces.
    pub salt: u64,
}

impl Alteration {
    /// Returns the false counterpart of the honest `trace`.
    pub fn alter_trace(&self, trace: &Trace, stride: u64) -> Trace {
        let checkpoints = (1..).zip(&trace.checkpoints).map(|(index, &hash)| {
            self.fabricate_hash(index * stride, &trace.terminal_state).unwrap_or(hash)
        });
        Trace {
            checkpoints: checkpoints.collect(),
            terminal_state: self.alter_terminal_state(&trace.terminal_state),
        }
    }

    /// Returns the false hash at `step` of the run that ends in `honest`, or `None` before the lie.
    pub(crate) fn fabricate_hash(&self, step: u64, honest: &TerminalState) -> Option<Hash> {
        if step >= honest.step_count {
            Some(self.alter_terminal_state(honest).compute_hash())
        } else {
            (step >= self.first_wrong_step.max(1)).then(|| self.derive_hash(step))
        }
    }

    fn alter_terminal_state(&self, honest: &TerminalState) -> TerminalState {
        const EXCESS_MINOR_UNITS: u64 = 100_000_000;
        let machine_hash = self.derive_hash(honest.step_count);
        TerminalState {
            status: Status::Halted,
            // A raised payout could be capped to the honest one (C2), so a due payout is denied.
            payout: if honest.payout == 0 { EXCESS_MINOR_UNITS } else { 0 },
            machine_hash,
            ..honest.clone()
        }
    }

    fn derive_hash(&self, step: u64) -> Hash {
        hash_value("alteration", &(self.first_wrong_step, self.salt, step))
    }
}
