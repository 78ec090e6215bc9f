//! The built-in synthetic jobs. Their sources are in `guests/kernels`.

use std::sync::LazyLock;

use gerdt_types::{Amount, Hash, JobSpec, hash_program};
use gerdt_vm::MachineConfig;
use gerdt_vm::layout::{MAX_RESULT_BYTES, v1};
use serde::{Deserialize, Serialize};

/// The default of [`Workload::steps`].
pub const DEFAULT_STEPS: u64 = 100_000_000;
/// The default of [`Workload::result_bytes`].
pub const DEFAULT_RESULT_BYTES: u64 = 2_000_000;

/// Steps that a kernel spends on 8 bytes of result.
const STEPS_PER_RESULT_WORD: u64 = 6;
/// An upper bound on start-up, exit and one iteration of any kernel.
const STEP_LIMIT_SLACK: u64 = 100_000;

/// A built-in program.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Kernel {
    /// Fixed-point shallow water on 8 MiB.
    #[default]
    Stencil,
    /// Unpredictable branches and almost no memory.
    Montecarlo,
    /// Random writes over 16 MiB.
    Scatter,
    /// Floating-point shallow water on 8 MiB.
    Inundation,
}

serde_plain::derive_display_from_serialize!(Kernel);
serde_plain::derive_fromstr_from_deserialize!(Kernel);

/// A committed ELF file of a kernel.
struct Build {
    elf: &'static [u8],
    hash: Hash,
    /// The measured mean cost of one iteration.
    iteration_steps: u64,
}

/// In the order of [`Kernel::ALL`].
static BUILDS: LazyLock<[Build; 4]> = LazyLock::new(|| {
    hash_builds([
        (include_bytes!("../../../guests/elf/stencil.v2.elf"), 53_003),
        (include_bytes!("../../../guests/elf/montecarlo.v2.elf"), 2_080),
        (include_bytes!("../../../guests/elf/scatter.v2.elf"), 17),
        (include_bytes!("../../../guests/elf/inundation.elf"), 42_396),
    ])
});

/// The builds for machine version 1, in the order of [`Kernel::INTEGER`].
static RELEASED_BUILDS: LazyLock<[Build; 3]> = LazyLock::new(|| {
    hash_builds([
        (include_bytes!("../../../guests/elf/stencil.elf"), 48_940),
        (include_bytes!("../../../guests/elf/montecarlo.elf"), 1_947),
        (include_bytes!("../../../guests/elf/scatter.elf"), 17),
    ])
});

fn hash_builds<const COUNT: usize>(files: [(&'static [u8], u64); COUNT]) -> [Build; COUNT] {
    files.map(|(elf, iteration_steps)| Build { elf, hash: hash_program(elf), iteration_steps })
}

/// Returns the built-in ELF files that any of `jobs` runs.
pub fn list_programs(jobs: &[JobSpec]) -> Vec<Vec<u8>> {
    let builds = BUILDS
        .iter()
        .chain(&*RELEASED_BUILDS)
        .filter(|build| jobs.iter().any(|job| job.program == build.hash));
    builds.map(|build| build.elf.to_vec()).collect()
}

impl Kernel {
    /// Every kernel.
    pub const ALL: [Self; 4] = [Self::Stencil, Self::Montecarlo, Self::Scatter, Self::Inundation];
    /// The kernels without floating point.
    pub const INTEGER: [Self; 3] = [Self::Stencil, Self::Montecarlo, Self::Scatter];

    /// Returns the kernel's ELF file.
    pub fn get_elf(self) -> &'static [u8] {
        self.get_build().elf
    }

    /// Returns the hash by which a job names [`Self::get_elf`].
    pub fn get_program_hash(self) -> Hash {
        self.get_build().hash
    }

    fn get_build(self) -> &'static Build {
        &BUILDS[self as usize]
    }

    fn get_memory_bytes(self) -> u64 {
        const STACK_BYTES: u64 = 64 << 10;
        match self {
            Self::Stencil => (8 << 20) + STACK_BYTES,
            Self::Montecarlo => STACK_BYTES,
            Self::Scatter => (16 << 20) + STACK_BYTES,
            Self::Inundation => 9 << 20,
        }
    }
}

/// The parameters of one synthetic job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Workload {
    pub kernel: Kernel,
    /// The approximate length of the run. At least one iteration runs, and the whole result is written.
    pub steps: u64,
    pub seed: u64,
    /// Above [`MAX_RESULT_BYTES`], the job fails.
    pub result_bytes: u64,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            kernel: Kernel::default(),
            steps: DEFAULT_STEPS,
            seed: 0,
            result_bytes: DEFAULT_RESULT_BYTES,
        }
    }
}

impl Workload {
    /// Returns the ELF file that the job runs.
    pub fn get_elf(&self) -> &'static [u8] {
        self.kernel.get_build().elf
    }

    /// Creates the job that runs this workload and pays `beneficiary` at most `limit`.
    pub fn create_job_spec(&self, name: String, beneficiary: String, limit: Amount) -> JobSpec {
        self.create_spec_of_build(self.kernel.get_build(), name, beneficiary, limit)
    }

    /// Like [`Self::create_job_spec`], for a batch of a release before protocol version 6. Those
    /// ran a workload on machine version 1 if its result fitted.
    pub fn create_released_spec(
        &self,
        name: String,
        beneficiary: String,
        limit: Amount,
    ) -> JobSpec {
        let build = RELEASED_BUILDS
            .get(self.kernel as usize)
            .filter(|_| self.result_bytes <= v1::MAX_RESULT_BYTES);
        self.create_spec_of_build(
            build.unwrap_or(self.kernel.get_build()),
            name,
            beneficiary,
            limit,
        )
    }

    /// Returns the workload of a result of [`Self::create_job_spec`].
    pub fn from_job_spec(spec: &JobSpec) -> Option<Self> {
        let kernel = Kernel::ALL.into_iter().find(|row| row.get_program_hash() == spec.program)?;
        let (&[_, seed, result_bytes], []) = spec.input.as_chunks() else { return None };
        let [seed, result_bytes] = [seed, result_bytes].map(u64::from_le_bytes);
        Some(Self { kernel, steps: spec.expected_steps, seed, result_bytes })
    }

    fn create_spec_of_build(
        &self,
        build: &Build,
        name: String,
        beneficiary: String,
        limit: Amount,
    ) -> JobSpec {
        let Build { hash, iteration_steps, .. } = *build;
        let output_steps =
            self.result_bytes.min(MAX_RESULT_BYTES).div_ceil(8) * STEPS_PER_RESULT_WORD;
        let expected_steps = self.steps.max(output_steps + iteration_steps);
        let iteration_count = (expected_steps - output_steps) / iteration_steps;
        JobSpec {
            name,
            beneficiary,
            limit,
            payer: None,
            policy: None,
            priority: 0,
            program: hash,
            expected_steps,
            step_limit: expected_steps.saturating_add(expected_steps / 8 + STEP_LIMIT_SLACK),
            memory_bytes: self.kernel.get_memory_bytes(),
            input: [iteration_count, self.seed, self.result_bytes].map(u64::to_le_bytes).concat(),
            data: None,
            arguments: Vec::new(),
            dataset: None,
        }
    }

    /// Creates the machine parameters of [`Self::create_job_spec`], for a run outside the ledger.
    pub fn create_machine_config(&self) -> MachineConfig {
        self.create_job_spec(String::new(), String::new(), Amount::ZERO).to_machine_config()
    }
}
