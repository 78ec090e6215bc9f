//! The crate's error type.

use gerdt_vm::dataset::ChunkError;
use gerdt_vm::{ConfigError, ElfError, Hash, MAX_SEGMENT_COUNT, StateError, StepError};

/// Why the engine gave no answer. A guest's trap is not an error but a terminal state (C2).
#[derive(Debug, thiserror::Error)]
pub enum EngineError {
    #[error("execution was cancelled")]
    Cancelled,
    #[error(transparent)]
    Elf(#[from] ElfError),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Dataset(#[from] ChunkError),
    /// An instance handles this, so no caller gets it.
    #[error("the next step starts the payout routine")]
    RoutineStart,
    #[error(
        "stride {stride} does not cover step_limit {step_limit} in {MAX_SEGMENT_COUNT} segments"
    )]
    InvalidStride { stride: u64, step_limit: u64 },
    #[error(transparent)]
    MalformedState(#[from] StateError),
    #[error("state has hash {actual}, expected start_hash {expected}")]
    WrongStartHash { expected: Hash, actual: Hash },
    #[error(
        "determinism self-test computed digest {actual}, expected {expected}; this host would lose its bonds"
    )]
    SelfTestFailed { expected: Hash, actual: Hash },
    #[error(
        "the translator needs Linux on an x86-64 processor with BMI2 and FMA; use the interpreter"
    )]
    UnsupportedHost,
    #[error("{} ({})", describe_mapping_error(.0), .0.kind())]
    Mapping(#[from] std::io::Error),
}

fn describe_mapping_error(error: &std::io::Error) -> &'static str {
    match error.kind() {
        std::io::ErrorKind::PermissionDenied => {
            "the host denies the translator executable memory; turn off MemoryDenyWriteExecute or \
             the like, or use the engine `interpreter`"
        }
        _ => "cannot map memory (a running job reserves 4 GiB of address space; check ulimit -v)",
    }
}

impl From<StepError> for EngineError {
    fn from(error: StepError) -> Self {
        match error {
            StepError::Dataset(error) => Self::Dataset(error),
            StepError::RoutineStart => Self::RoutineStart,
        }
    }
}

impl EngineError {
    /// Whether the state given to [`crate::replay_segment`] is at fault, rather than the job or the host (D5).
    pub fn is_invalid_state(&self) -> bool {
        matches!(self, Self::MalformedState(_) | Self::WrongStartHash { .. })
    }
}
