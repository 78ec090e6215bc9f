//! `gerdt cc`, `gerdt c++`, `gerdt fortran` and `gerdt sdk`: the SDK that is built into the binary.

use anyhow::{Context as _, Result, ensure};
use include_dir::{Dir, include_dir};
use std::os::unix::fs::PermissionsExt as _;
use std::{ffi::OsString, fs, path::Path, path::PathBuf, process::Command};

static SDK: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../guests/sdk");

#[derive(clap::Args)]
pub struct CompilerArguments {
    /// The compiler's own arguments, such as `model.c -o model.elf`
    #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to create
    directory: PathBuf,
}

impl CompilerArguments {
    /// Runs Debian's cross `compiler` with the SDK's options and libraries.
    pub fn run(self, compiler: &str) -> Result<()> {
        let directory = tempfile::tempdir()?;
        extract_sdk(directory.path())?;
        let mut driver = Command::new("bash");
        driver.arg(directory.path().join("compile.sh")).arg(compiler).args(self.arguments);
        let status = driver.status().context("cannot run bash")?;
        ensure!(status.success(), "the compiler has failed ({status})");
        Ok(())
    }
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        let path = &self.directory;
        fs::create_dir(path).with_context(|| format!("cannot create {path:?}"))?;
        extract_sdk(path)
    }
}

fn extract_sdk(directory: &Path) -> Result<()> {
    SDK.extract(directory).with_context(|| format!("cannot write the SDK to {directory:?}"))?;
    for script in SDK.files().filter(|file| file.contents().starts_with(b"#!")) {
        fs::set_permissions(directory.join(script.path()), fs::Permissions::from_mode(0o755))?;
    }
    Ok(())
}
