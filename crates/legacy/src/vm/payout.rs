//! What an [`Outcome`] pays, or why its job fails (C2).

use crate::vm::{Outcome, Status, Trap};

/// The largest magnitude of a payout in minor units. A `double` holds every integer up to it.
pub const MAX_PAYOUT: u64 = 1 << 53;

/// What NaN and infinity become when a guest converts them to `int32_t`, `uint32_t` or `uint64_t`.
/// As `int64_t` they exceed [`MAX_PAYOUT`].
const SATURATED_CONVERSIONS: [u64; 3] = [i32::MAX as u64, u32::MAX as u64, u64::MAX];

/// The runtime of machine version 3 puts this above a payout that only looks like a saturated conversion.
const EXACT_PAYOUT_TAG: u64 = 0x4744_5433 << 32;

/// Why a job settles as failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Trapped(Trap),
    #[error("no exit within step_limit {0}")]
    StepLimit(u64),
    #[error("payout is NaN or infinite or has overflowed (bits {0:#x})")]
    InvalidPayout(u64),
}

impl Outcome {
    /// Whether the runtime has marked the payout as exactly 2^31 - 1 or 2^32 - 1 minor units.
    pub fn has_tagged_payout(&self) -> bool {
        SATURATED_CONVERSIONS[..2].contains(&(self.payout ^ EXACT_PAYOUT_TAG))
    }

    /// Returns the uncapped payout in minor units. The guest's value is signed, and a negative one pays 0.
    pub fn get_payout(&self) -> Result<u64, Failure> {
        let (bits, minor_units) = (self.payout, self.payout.cast_signed());
        match self.status {
            Status::Trapped(trap) => Err(Failure::Trapped(trap)),
            Status::StepLimit | Status::Running => Err(Failure::StepLimit(self.step_count)),
            _ if self.has_tagged_payout() => Ok(bits ^ EXACT_PAYOUT_TAG),
            _ if minor_units.unsigned_abs() > MAX_PAYOUT
                || SATURATED_CONVERSIONS.contains(&bits) =>
            {
                Err(Failure::InvalidPayout(bits))
            }
            Status::Halted => Ok(minor_units.max(0).cast_unsigned()),
        }
    }
}
