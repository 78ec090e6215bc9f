//! The instruction that replaces a model by its payout routine, as `execve` would.
//!
//! It is an `ecall` of the runtime with `a7` = [`START_ROUTINE_CALL`]. One step replaces the subtree at
//! address 0 that holds either program's image by the routine's. The memory above it stays, with the job's files.
//! From version 5, that step also zeroes the stack, which would take the runtime two million steps.

use crate::instruction::register::A7;
use crate::layout::{MAX_IMAGE_END, PROGRAM_BASE, v4, v5};
use crate::merkle::get_level;
use crate::step::Stop;
use crate::{Cpu, Hash, MachineVersion, Memory, Status, Trap};

/// The value of `a7` with which the runtime starts the payout routine.
pub const START_ROUTINE_CALL: u64 = 0x4702;

/// What the model's image states about its routine, at [`v4::ROUTINE_ADDRESS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoutineImage {
    /// The size of the subtree that is replaced. It is zero in an image without a routine.
    pub size_bytes: u64,
    pub code_end: u64,
    pub root: Hash,
}

impl RoutineImage {
    pub(crate) fn encode(&self) -> Vec<u8> {
        [&self.size_bytes.to_le_bytes()[..], &self.code_end.to_le_bytes(), &self.root.0].concat()
    }

    /// Returns `None` unless the image names a subtree of itself.
    fn load(memory: &mut impl Memory) -> Option<Self> {
        let words: [u64; 6] =
            std::array::from_fn(|index| memory.load(v4::ROUTINE_ADDRESS + 8 * index as u64, 8));
        let [size_bytes, code_end, root @ ..] = words;
        let root = Hash(root.map(u64::to_le_bytes).as_flattened().try_into().ok()?);
        (size_bytes.is_power_of_two() && (PROGRAM_BASE..=MAX_IMAGE_END).contains(&size_bytes))
            .then_some(Self { size_bytes, code_end, root })
    }

    pub fn get_level(&self) -> u32 {
        get_level(self.size_bytes)
    }
}

impl MachineVersion {
    /// Whether the step that starts the routine zeroes the stack.
    pub fn clears_routine_stack(self) -> bool {
        self >= Self::V5
    }
}

impl Cpu {
    /// Whether the payout routine has replaced the model.
    pub fn runs_routine(&self) -> bool {
        self.get_version() >= MachineVersion::V4
            && self.extension.as_ref().is_some_and(|extension| extension.runs_routine)
    }

    /// Whether an `ecall` of the runtime would start the routine.
    pub(crate) fn has_routine_call(&self) -> bool {
        self.registers[A7 as usize] == START_ROUTINE_CALL
            && self.get_version() >= MachineVersion::V4
    }

    pub(crate) fn enter_routine(&mut self, image: &RoutineImage) {
        (self.code_end, self.get_extension().runs_routine) = (image.code_end, true);
    }
}

/// Takes the step that starts the routine, and returns the next pc. An error changes nothing.
pub(crate) fn start_routine(cpu: &mut Cpu, memory: &mut impl Memory) -> Result<u64, Stop> {
    let image = RoutineImage::load(memory).ok_or(Status::Trapped(Trap::UnsupportedSyscall))?;
    memory.replace_image(&image, cpu.get_version().clears_routine_stack())?;
    cpu.enter_routine(&image);
    Ok(if cpu.get_version() == MachineVersion::V4 { v4::ENTRY } else { v5::ENTRY })
}
