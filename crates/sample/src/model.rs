//! Joins an ELF file and its owner's declarations.

use gerdt_vm::{DATA_PATH, Declarations, ElfError, MachineVersion, Program, SharedData};

/// Returns the validated model that a new batch stores as its program. If `data` is a whole text,
/// the model is declared to read it to its end.
pub fn build_model(
    elf: &[u8],
    mut declarations: Declarations,
    data: Option<&SharedData>,
) -> Result<Vec<u8>, ElfError> {
    if data.is_some_and(|data| is_whole_text(data.get_bytes())) {
        declarations.read_to_end_paths.insert(DATA_PATH.into());
    }
    let model = declarations.encode_model(elf);
    match Program::compute_commitment(&model, MachineVersion::LATEST)?.get_machine_version() {
        MachineVersion::LATEST => Ok(model),
        _ => Err(ElfError::RetiredMachine),
    }
}

/// The last line must be complete, because that of a truncated text rarely is. Nor is that of a grid
/// whose bytes happen to be letters.
fn is_whole_text(bytes: &[u8]) -> bool {
    bytes.ends_with(b"\n") && bytes.iter().all(|byte| *byte >= b' ' || byte.is_ascii_whitespace())
}
