//! Joins an ELF file and its owner's declarations.

use gerdt_vm::dataset::TextDetector;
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
    // A job's paths have no leading ./ and no trailing /, but users and their shells write both.
    for paths in [
        &mut declarations.optional_paths,
        &mut declarations.read_to_end_paths,
        &mut declarations.output_paths,
    ] {
        *paths = paths
            .iter()
            .map(|path| path.trim_start_matches("./").trim_end_matches('/').into())
            .collect();
    }
    let model = declarations.encode_model(elf);
    match Program::compute_commitment(&model, MachineVersion::LATEST)?.get_machine_version() {
        MachineVersion::LATEST => Ok(model),
        _ => Err(ElfError::RetiredMachine),
    }
}

/// Returns the model of a batch that a release before protocol version 6 has created: the bare `elf`.
/// Its machine needed no declaration about the data file. Any other one gives a model that it lacks.
pub fn build_migrated_model(elf: &[u8], mut declarations: Declarations) -> Vec<u8> {
    declarations.optional_paths.remove(DATA_PATH);
    declarations.read_to_end_paths.remove(DATA_PATH);
    declarations.encode_model(elf)
}

fn is_whole_text(bytes: &[u8]) -> bool {
    let mut detector = TextDetector::default();
    detector.append_bytes(bytes);
    detector.is_whole_text()
}
