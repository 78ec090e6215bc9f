//! A program prepared for one engine.

use std::sync::Arc;

use gerdt_vm::layout::{MAX_MEMORY_BYTES, PAGE_BYTES};
use gerdt_vm::{Program, ProgramCommitment};
use serde::{Deserialize, Serialize};

use crate::EngineError;

/// How instructions are executed. Every engine computes the same states; the default is the fastest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Engine {
    /// Runs on every processor.
    #[default]
    Interpreter,
}

serde_plain::derive_display_from_serialize!(Engine);
serde_plain::derive_fromstr_from_deserialize!(Engine);

/// A validated program, shared by all of its jobs.
#[derive(Debug)]
pub struct LoadedProgram {
    pub(crate) image: Arc<Program>,
}

impl LoadedProgram {
    /// Validates the untrusted file `elf` and prepares it for `engine`.
    pub fn load(elf: &[u8], engine: Engine) -> Result<Arc<Self>, EngineError> {
        match engine {
            Engine::Interpreter => Ok(Arc::new(Self { image: Program::from_elf(elf)?.into() })),
        }
    }

    /// Returns the commitment from which c_0 follows.
    pub fn get_commitment(&self) -> ProgramCommitment {
        self.image.get_commitment()
    }

    /// Returns the `memory_bytes` of a job that names none: static data plus 64 MiB of heap and stack.
    pub fn get_default_memory_bytes(&self) -> u64 {
        const DYNAMIC_BYTES: u64 = 64 << 20;
        let static_bytes = self.get_commitment().static_bytes.next_multiple_of(PAGE_BYTES);
        (static_bytes + DYNAMIC_BYTES).min(MAX_MEMORY_BYTES)
    }
}
