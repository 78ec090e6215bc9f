//! A job's memory before the first step: a view of its program, input and data that copies only the input.

use std::sync::Arc;

use crate::config::InitialState;
use crate::dataset::Dataset;
use crate::layout::{
    DATA_BASE, INPUT_BASE, LEAF_BYTES, MAX_IMAGE_END, PAGE_BYTES, PARAMETERS_BASE,
};
use crate::merkle::{MemoryTree, Page, get_level, get_region_page};
use crate::{ConfigError, Cpu, DatasetReader, Hash, MachineConfig, Program, SharedData};

/// The immutable base over which an engine keeps the pages that a job has written.
#[derive(Clone, Debug)]
pub struct InitialMemory {
    pub(crate) program: Arc<Program>,
    data: Option<Arc<SharedData>>,
    dataset: Option<Arc<Dataset>>,
    state: InitialState,
}

impl InitialMemory {
    /// Validates `config`, and checks that it names `data` and `dataset`.
    pub fn new(
        program: Arc<Program>,
        config: &MachineConfig,
        data: Option<Arc<SharedData>>,
        dataset: Option<Arc<Dataset>>,
    ) -> Result<Self, ConfigError> {
        let state = InitialState::new(&program.get_commitment(), config)?;
        let actual = data.as_ref().map(|data| data.get_commitment());
        if actual != config.data {
            return Err(ConfigError::DataMismatch { expected: config.data, actual });
        }
        let actual = dataset.as_ref().map(|dataset| dataset.get_root());
        if actual != config.dataset {
            return Err(ConfigError::DatasetMismatch { expected: config.dataset, actual });
        }
        Ok(Self { program, data, dataset, state })
    }

    /// Returns the base and the limits of the same job once its payout routine runs, if it has one.
    pub fn enter_routine(&self) -> Option<Self> {
        let (program, image) = self.program.get_routine()?;
        let mut memory = Self { program: program.clone(), ..self.clone() };
        let image_root = program.get_commitment().image_root;
        memory.state.nodes.update_nodes(get_level(MAX_IMAGE_END), vec![0], vec![image_root], self);
        memory.state.cpu.enter_routine(&image);
        Some(memory)
    }

    /// Whether both have the same program, data file and readable ranges, and so differ only in their input region.
    pub fn has_same_layout(&self, other: &Self) -> bool {
        let [data, other_data] =
            [self, other].map(|memory| memory.data.as_ref().map(|data| data.get_commitment()));
        Arc::ptr_eq(&self.program, &other.program)
            && data == other_data
            && self.get_cpu().ram_end == other.get_cpu().ram_end
            && self.get_cpu().get_file_ends() == other.get_cpu().get_file_ends()
    }

    /// Frees the dataset's chunks. No later reader gets any.
    pub fn close_dataset(&mut self) {
        self.dataset = None;
    }

    pub fn open_dataset(&self) -> DatasetReader {
        DatasetReader::new(self.dataset.clone())
    }

    /// Returns the registers and limits before the first step.
    pub fn get_cpu(&self) -> &Cpu {
        &self.state.cpu
    }
}

impl MemoryTree for InitialMemory {
    fn get_page(&self, page_index: u64) -> &Page {
        match (page_index * PAGE_BYTES, &self.data) {
            (DATA_BASE.., Some(data)) => data.get_page(page_index),
            (PARAMETERS_BASE, _) => &self.state.parameters,
            (INPUT_BASE.., _) => get_region_page(INPUT_BASE, &self.state.input, page_index),
            _ => self.program.get_page(page_index),
        }
    }

    fn get_node(&self, level: u32, index: u64) -> Hash {
        let address = (index << level) * LEAF_BYTES;
        self.state.nodes.find_node(level, index).unwrap_or_else(|| match &self.data {
            Some(data) if address >= DATA_BASE => data.get_node(level, index),
            _ => self.program.get_node(level, index),
        })
    }
}
