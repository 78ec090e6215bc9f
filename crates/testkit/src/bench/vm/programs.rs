//! The benchmark programs, each as a guest and as a native executable.

use anyhow::{Context as _, Result, ensure};
use include_dir::{Dir, include_dir};
use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

static GUESTS: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../guests");

/// A program whose input is that of the built-in kernels.
pub struct ProgramPair {
    pub name: String,
    pub elf: Vec<u8>,
    pub native_path: PathBuf,
}

/// Extracts the bundled programs to `directory` and compiles their native counterparts.
pub fn build_bundled_programs(directory: &Path) -> Result<Vec<ProgramPair>> {
    GUESTS.extract(directory)?;
    let files = ["kernels", "benchmarks"]
        .into_iter()
        .filter_map(|name| GUESTS.get_dir(name))
        .flat_map(Dir::files);
    for source in files.map(|file| file.path()).filter(|path| has_extension(path, "c")) {
        let output = Path::new("elf").join(source.file_stem().unwrap_or_default());
        let mut compiler = Command::new("cc");
        compiler.args(["-O2", "-ffp-contract=off", "-Isdk", "sdk/native.c"]);
        compiler.arg(source).args(["-lm", "-o"]).arg(output);
        let status =
            compiler.current_dir(directory).status().context("cannot run the C compiler cc")?;
        ensure!(status.success(), "cc failed on {}: {status}", source.display());
    }
    list_programs(&directory.join("elf"))
}

/// Returns each `NAME.elf` or `NAME.VARIANT.elf` in `directory` for which `NAME` exists.
pub fn list_programs(directory: &Path) -> Result<Vec<ProgramPair>> {
    let mut programs = Vec::new();
    for entry in
        fs::read_dir(directory).with_context(|| format!("cannot list {}", directory.display()))?
    {
        let path = entry?.path();
        let native_path = directory.join(path.file_prefix().unwrap_or_default());
        if has_extension(&path, "elf") && native_path.is_file() {
            let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
            programs.push(ProgramPair { name, elf: fs::read(&path)?, native_path });
        }
    }
    ensure!(
        !programs.is_empty(),
        "{} has no NAME.elf with a native build NAME",
        directory.display()
    );
    programs.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(programs)
}

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension() == Some(extension.as_ref())
}
