//! A program prepared for one engine.

use std::sync::Arc;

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
}
