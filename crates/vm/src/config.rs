//! A job's machine parameters, and the initial state that follows from them (C1, C3).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::instruction::register::SP;
use crate::layout::{
    ADDRESS_SPACE_BYTES, ARGUMENT_COUNT_ADDRESS, ARGUMENTS_ADDRESS, DATA_BASE, DATA_LENGTH_ADDRESS,
    HAS_DATA_FILE_ADDRESS, HAS_DATASET_ADDRESS, INPUT_BASE, INPUT_LENGTH_ADDRESS,
    MAX_ARGUMENT_BYTES, MAX_DATA_BYTES, MAX_ELF_BYTES, MAX_IMAGE_END, MAX_INPUT_BYTES,
    MAX_MEMORY_BYTES, PAGE_BYTES, PARAMETERS_BASE, PROGRAM_BASE, RAM_END_ADDRESS,
};
use crate::merkle::{NodeCache, Page, ZERO_PAGE, ZeroMemory, get_level, pad_to_pages};
use crate::{
    Cpu, DataCommitment, DatasetState, Extension, FileEnds, Hash, MachineVersion,
    ProgramCommitment, Status,
};

/// Steps between checkpoints, unless the step limit needs more.
pub const DEFAULT_STRIDE: u64 = 1 << 28;
/// Maximum number of checkpoints in a trace.
pub const MAX_SEGMENT_COUNT: u64 = 1024;

/// Returns the smallest positive stride of at least `min_stride` with `step_limit <= MAX_SEGMENT_COUNT * stride` (C1).
pub fn compute_stride(step_limit: u64, min_stride: u64) -> u64 {
    step_limit.div_ceil(MAX_SEGMENT_COUNT).max(min_stride).max(1)
}

/// Everything that determines an execution, except the program.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    schemars::JsonSchema,
)]
pub struct MachineConfig {
    /// Maximum number of steps; at least 1.
    pub step_limit: u64,
    /// Size of RAM (static data and heap; in machine version 1 also the stack); a multiple of [`PAGE_BYTES`].
    pub memory_bytes: u64,
    #[serde(with = "hex")]
    #[schemars(with = "crate::HexSchema")]
    pub input: Vec<u8>,
    /// The shared read-only data file.
    pub data: Option<DataCommitment>,
    /// The root of the directory tree that the job sees.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dataset: Option<Hash>,
    /// Those that follow the program's name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub arguments: Vec<String>,
}

/// Parameters from which no machine can start.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigError {
    #[error("step_limit is 0, expected at least 1")]
    ZeroStepLimit,
    #[error(
        "memory_bytes is {0}, expected a multiple of {PAGE_BYTES} of at most {MAX_MEMORY_BYTES}"
    )]
    InvalidMemorySize(u64),
    #[error("memory_bytes is {memory_bytes}, but the program's static data needs {static_bytes}")]
    MemoryTooSmall { memory_bytes: u64, static_bytes: u64 },
    #[error("input has {0} bytes, above the limit of {MAX_INPUT_BYTES}")]
    InputTooLarge(u64),
    #[error("shared data has {0} bytes, above the limit of {MAX_DATA_BYTES}")]
    DataTooLarge(u64),
    #[error(
        "code_end is {0:#x}, expected a page boundary at most {MAX_ELF_BYTES} bytes above {PROGRAM_BASE:#x}"
    )]
    InvalidCodeEnd(u64),
    #[error("shared data is {actual:?}, but the job names {expected:?}")]
    DataMismatch { expected: Option<DataCommitment>, actual: Option<DataCommitment> },
    #[error("the dataset is {actual:?}, but the job names {expected:?}")]
    DatasetMismatch { expected: Option<Hash>, actual: Option<Hash> },
    #[error("the arguments have {0} bytes, above the limit of {MAX_ARGUMENT_BYTES}")]
    ArgumentsTooLarge(u64),
    #[error("an argument has a zero byte")]
    ZeroInArgument,
    #[error("a job has a data file or a dataset, but not both")]
    DataAndDataset,
    #[error("only a job of machine version 4 can have arguments or a dataset")]
    RetiredMachine,
}

impl MachineConfig {
    /// Applies the checks of [`compute_initial_hash`] without hashing.
    pub fn validate_limits(&self, program: &ProgramCommitment) -> Result<(), ConfigError> {
        let (memory_bytes, static_bytes) = (self.memory_bytes, program.static_bytes);
        let code_ends = PROGRAM_BASE + PAGE_BYTES..=PROGRAM_BASE + MAX_ELF_BYTES;
        if self.step_limit == 0 {
            Err(ConfigError::ZeroStepLimit)
        } else if memory_bytes > MAX_MEMORY_BYTES || !memory_bytes.is_multiple_of(PAGE_BYTES) {
            Err(ConfigError::InvalidMemorySize(memory_bytes))
        } else if memory_bytes < static_bytes {
            Err(ConfigError::MemoryTooSmall { memory_bytes, static_bytes })
        } else if self.input.len() as u64 > MAX_INPUT_BYTES {
            Err(ConfigError::InputTooLarge(self.input.len() as u64))
        } else if self.get_data_length() > MAX_DATA_BYTES {
            Err(ConfigError::DataTooLarge(self.get_data_length()))
        } else if !code_ends.contains(&program.code_end)
            || !program.code_end.is_multiple_of(PAGE_BYTES)
        {
            Err(ConfigError::InvalidCodeEnd(program.code_end))
        } else {
            self.validate_command(program.get_machine_version())
        }
    }

    fn validate_command(&self, version: MachineVersion) -> Result<(), ConfigError> {
        let argument_bytes = count_argument_bytes(&self.arguments);
        if argument_bytes > MAX_ARGUMENT_BYTES {
            Err(ConfigError::ArgumentsTooLarge(argument_bytes))
        } else if self.arguments.iter().any(|argument| argument.contains('\0')) {
            Err(ConfigError::ZeroInArgument)
        } else if self.data.is_some() && self.dataset.is_some() {
            Err(ConfigError::DataAndDataset)
        } else if !version.has_datasets() && (argument_bytes > 0 || self.dataset.is_some()) {
            Err(ConfigError::RetiredMachine)
        } else {
            Ok(())
        }
    }

    /// A zero follows the input unless it is empty or fills its region, so that text has a terminator.
    fn compute_file_ends(&self, version: MachineVersion) -> FileEnds {
        let data_alignment = if version < MachineVersion::V4 { PAGE_BYTES } else { 1 };
        let input_bytes = self.input.len() as u64 + u64::from(!self.input.is_empty());
        FileEnds {
            input_end: INPUT_BASE + input_bytes.min(MAX_INPUT_BYTES).next_multiple_of(PAGE_BYTES),
            data_end: DATA_BASE + self.get_data_length().next_multiple_of(data_alignment),
        }
    }

    fn get_data_length(&self) -> u64 {
        self.data.map_or(0, |data| data.length_bytes)
    }
}

/// Returns the size of `arguments` in the guest's memory.
pub fn count_argument_bytes(arguments: &[String]) -> u64 {
    arguments.iter().map(|argument| argument.len() as u64 + 1).sum()
}

/// The part of the initial state that follows from commitments, without the program's or the data's bytes.
#[derive(Clone, Debug)]
pub(crate) struct InitialState {
    pub cpu: Cpu,
    /// The input, padded to whole pages.
    pub input: Vec<u8>,
    pub parameters: Box<Page>,
    /// The pages of the input and the parameters, the image and data roots, and all their ancestors.
    pub nodes: NodeCache,
}

impl InitialState {
    pub fn new(program: &ProgramCommitment, config: &MachineConfig) -> Result<Self, ConfigError> {
        config.validate_limits(program)?;
        let ram_end = program.code_end + config.memory_bytes;
        let mut cpu = Cpu {
            status: Status::Running,
            step_count: 0,
            pc: program.entry,
            registers: [0; 32],
            step_limit: config.step_limit,
            code_end: program.code_end,
            ram_end,
            extension: None,
        };
        match program.get_machine_version() {
            MachineVersion::V1 => cpu.registers[SP as usize] = ram_end,
            MachineVersion::V2 => cpu.extension = Some(Extension::default()),
            version @ (MachineVersion::V3 | MachineVersion::V4 | MachineVersion::V5) => {
                let file_ends = Some(config.compute_file_ends(version));
                let is_version_4 = version >= MachineVersion::V4;
                let is_version_5 = version == MachineVersion::V5;
                let dataset = config.dataset.map(|root| DatasetState::new(root).into());
                cpu.extension = Some(Extension {
                    file_ends,
                    is_version_4,
                    is_version_5,
                    dataset,
                    ..Extension::default()
                });
            }
        }

        let has_data_file =
            program.get_machine_version() >= MachineVersion::V5 && config.get_data_length() > 0;
        let mut parameters = Box::new(ZERO_PAGE);
        for (address, value) in [
            (INPUT_LENGTH_ADDRESS, config.input.len() as u64),
            (DATA_LENGTH_ADDRESS, config.get_data_length()),
            (RAM_END_ADDRESS, ram_end),
            (HAS_DATASET_ADDRESS, config.dataset.is_some().into()),
            (ARGUMENT_COUNT_ADDRESS, config.arguments.len() as u64),
            (HAS_DATA_FILE_ADDRESS, has_data_file.into()),
        ] {
            parameters[(address - PARAMETERS_BASE) as usize..][..8]
                .copy_from_slice(&value.to_le_bytes());
        }
        let arguments = config.arguments.join("\0");
        parameters[(ARGUMENTS_ADDRESS - PARAMETERS_BASE) as usize..][..arguments.len()]
            .copy_from_slice(arguments.as_bytes());
        let input = pad_to_pages(config.input.clone());
        let input_pages = (INPUT_BASE / PAGE_BYTES..).zip(input.as_chunks().0);

        let mut nodes = NodeCache::default();
        nodes.update_pages(
            input_pages.chain([(PARAMETERS_BASE / PAGE_BYTES, &*parameters)]),
            &ZeroMemory,
        );
        nodes.update_nodes(
            get_level(MAX_IMAGE_END),
            vec![0],
            vec![program.image_root],
            &ZeroMemory,
        );
        if let Some(data) = config.data {
            let indices = vec![DATA_BASE / MAX_DATA_BYTES];
            nodes.update_nodes(get_level(MAX_DATA_BYTES), indices, vec![data.root], &ZeroMemory);
        }
        Ok(Self { cpu, input, parameters, nodes })
    }
}

/// Validates `config` and computes c_0, the hash of the state before the first step (C3).
pub fn compute_initial_hash(
    program: &ProgramCommitment,
    config: &MachineConfig,
) -> Result<Hash, ConfigError> {
    let state = InitialState::new(program, config)?;
    Ok(state.cpu.compute_hash(&state.nodes.get_region_root(0, ADDRESS_SPACE_BYTES)))
}
