//! A program prepared for one engine.

use std::{fmt, sync::Arc};

use gerdt_vm::{MachineVersion, Program, ProgramCommitment, layout::PAGE_BYTES};
use serde::{Deserialize, Serialize};

use crate::EngineError;
use crate::interpreter::Interpreter;
use crate::listing::Listing;
use crate::translator::Translator;

/// The size of the listing's, the interpreter's and the translator's tables, as measured.
const BYTES_PER_INSTRUCTION: u64 = 64;

/// How instructions are executed. Every engine computes the same states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Engine {
    /// Compiles the program to x86-64. It needs Linux, BMI2 and FMA.
    Translator,
    /// Runs on every 64-bit processor.
    Interpreter,
}

serde_plain::derive_display_from_serialize!(Engine);
serde_plain::derive_fromstr_from_deserialize!(Engine);

/// The fastest engine that this host supports.
impl Default for Engine {
    fn default() -> Self {
        if Translator::is_supported() { Self::Translator } else { Self::Interpreter }
    }
}

/// A validated and compiled program, shared by all of its jobs.
pub struct LoadedProgram {
    pub(crate) image: Arc<Program>,
    pub(crate) interpreter: Interpreter,
    pub(crate) translator: Option<Translator>,
    pub(crate) routine: Option<Arc<Self>>,
}

impl fmt::Debug for LoadedProgram {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.image.fmt(formatter)
    }
}

impl LoadedProgram {
    /// Loads `elf` as a new batch would run it. A job on the ledger needs [`Self::load_for_version`].
    pub fn load(elf: &[u8], engine: Engine) -> Result<Arc<Self>, EngineError> {
        Self::load_for_version(elf, MachineVersion::LATEST, engine)
    }

    /// Validates the untrusted file `elf` and prepares it for `engine`, in time linear in its size.
    pub fn load_for_version(
        elf: &[u8],
        max_version: MachineVersion,
        engine: Engine,
    ) -> Result<Arc<Self>, EngineError> {
        Self::from_image(Program::load_for_version(elf, max_version)?.into(), engine)
    }

    fn from_image(image: Arc<Program>, engine: Engine) -> Result<Arc<Self>, EngineError> {
        let routine = image
            .get_routine()
            .map(|(image, _)| Self::from_image(image.clone(), engine))
            .transpose()?;
        let listing = Arc::new(Listing::new(&image));
        let interpreter = Interpreter::new(listing.clone());
        let translator = (engine == Engine::Translator)
            .then(|| Translator::new(image.clone(), listing))
            .transpose()?;
        Ok(Arc::new(Self { image, interpreter, translator, routine }))
    }

    /// Returns the approximate memory of the program and its routine, without translations.
    pub fn estimate_size_bytes(&self) -> u64 {
        let listing = &self.interpreter.listing;
        (listing.instructions.len() as u64 * BYTES_PER_INSTRUCTION).max(listing.count_index_bytes())
            + 2 * self.image.get_pages().count() as u64 * PAGE_BYTES
            + self.routine.as_ref().map_or(0, |routine| routine.estimate_size_bytes())
    }

    /// Translates sooner than that pays, so that even a short test reaches all of the translator's passes.
    pub fn translate_eagerly(&self, skips_baseline_tier: bool) {
        self.translator
            .iter()
            .for_each(|translator| translator.translate_eagerly(skips_baseline_tier));
    }

    /// Makes every translated access check both kinds of bounds, as otherwise only many faults do.
    pub fn bound_all_accesses(&self) {
        self.translator.iter().for_each(Translator::bound_all_accesses);
    }

    /// Returns how many translations have failed their equivalence proof. That costs only speed.
    pub fn get_rejection_count(&self) -> u64 {
        self.translator.as_ref().map_or(0, Translator::get_rejection_count)
            + self.routine.as_ref().map_or(0, |routine| routine.get_rejection_count())
    }

    /// Returns the commitment from which c_0 follows.
    pub fn get_commitment(&self) -> ProgramCommitment {
        self.image.get_commitment()
    }

    /// Returns the `memory_bytes` of a job that names none: static data plus 64 MiB of heap and stack.
    pub fn get_default_memory_bytes(&self) -> u64 {
        self.get_commitment().get_default_memory_bytes()
    }
}
