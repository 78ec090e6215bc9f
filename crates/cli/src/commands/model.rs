//! The arguments that go with a program: its data file or directory, and its owner's declarations.

use anyhow::{Context as _, Result, ensure};
use gerdt_client::files::read_file;
use gerdt_dataset::{
    LISTING_NAME, MAX_LISTING_BYTES, Sha256Digest, find_listed_digest, validate_digest,
};
use gerdt_sample::{build_migrated_model, build_model};
use gerdt_types::Genesis;
use gerdt_vm::{DATA_PATH, Declarations, JobFiles, MAX_DATA_BYTES, MAX_ELF_BYTES, SharedData};
use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

/// The command must have an argument `program`.
#[derive(clap::Args, Default)]
pub struct ModelArguments {
    /// A directory that every job sees read-only as its working directory, or one file of up to 256 MiB that it reads as `data`
    #[arg(long, value_name = "PATH", requires = "program")]
    data: Option<PathBuf>,
    /// The provider's digest of a --data file [default: that in a SHA256SUMS beside it]
    #[arg(long, value_name = "HEX", requires = "data")]
    data_sha256: Option<Sha256Digest>,
    /// Submit --data to a production chain without its provider's digest
    #[arg(long, requires = "data", conflicts_with = "data_sha256")]
    no_data_digest: bool,
    /// Run without a data file although the program refers to one
    #[arg(long, requires = "program", conflicts_with = "data")]
    no_data: bool,
    /// Declare that a job which sets no payout pays this amount, instead of failing
    #[arg(long, value_name = "AMOUNT", requires = "program")]
    default_payout: Option<String>,
    /// Declare that the program may compute, compare and convert NaNs
    #[arg(long, requires = "program")]
    handles_nans: bool,
    /// Declare that the program may look for this file although it is absent; repeatable
    #[arg(long = "optional-path", value_name = "PATH", requires = "program")]
    optional_paths: Vec<String>,
    /// Declare that the program expects to meet the end of this file, as is assumed for a text that ends with a line break; repeatable
    #[arg(long = "read-to-end", value_name = "PATH", requires = "program")]
    read_to_end_paths: Vec<String>,
    /// Put this file or directory, which the job writes, into its result instead of standard output; * matches any text; repeatable
    #[arg(long = "output-file", value_name = "PATH", requires = "program")]
    output_paths: Vec<String>,
    /// Give every job this environment variable, which is public; repeatable
    #[arg(long = "env", value_name = "NAME=VALUE", requires = "program", value_parser = parse_variable)]
    environment: Vec<(String, String)>,
    /// A second program that runs after the first, reads its files, and sets the payout
    #[arg(long, value_name = "ELF", requires = "program")]
    payout_routine: Option<PathBuf>,
}

impl ModelArguments {
    /// Reads --data and checks its digests. `genesis` is absent for a local run.
    pub fn load_files(&self, genesis: Option<&Genesis>) -> Result<JobFiles> {
        let Some(path) = &self.data else { return Ok(JobFiles::default()) };
        if path.is_dir() {
            ensure!(
                self.data_sha256.is_none(),
                "--data-sha256 is for one file; put a {LISTING_NAME} into the directory"
            );
            let directory = super::dataset::scan_directory(path)?;
            directory.validate_publication(self.no_data_digest, genesis)?;
            return Ok(JobFiles { data: None, dataset: Some(directory.into_dataset().into()) });
        }
        let data = load_data_file(path)?;
        let expected = match self.data_sha256 {
            None => read_listed_digest(path)?,
            digest => digest,
        };
        validate_digest(&data, expected, self.no_data_digest, genesis)
            .with_context(|| path.display().to_string())?;
        Ok(Some(data).into())
    }

    /// Returns the model of the ELF file at `path`. The process must have its amount format by now.
    pub fn load_model(&self, path: &Path, files: &JobFiles) -> Result<Vec<u8>> {
        build_model(
            &read_file(path, MAX_ELF_BYTES)?,
            self.load_declarations()?,
            files.data.as_deref(),
        )
        .with_context(|| format!("cannot load {}", path.display()))
    }

    /// Like [`Self::load_model`], for a batch that was created before the chain's migration.
    pub fn load_migrated_model(&self, path: &Path) -> Result<Vec<u8>> {
        Ok(build_migrated_model(&read_file(path, MAX_ELF_BYTES)?, self.load_declarations()?))
    }

    fn load_declarations(&self) -> Result<Declarations> {
        let default_payout =
            self.default_payout.as_deref().map(gerdt_jobs_file::parse_amount).transpose();
        let optional_paths = self.optional_paths.iter().cloned();
        Ok(Declarations {
            default_payout: default_payout.context("--default-payout")?.map(|amount| amount.0),
            handles_nans: self.handles_nans,
            optional_paths: optional_paths.chain(self.no_data.then(|| DATA_PATH.into())).collect(),
            read_to_end_paths: self.read_to_end_paths.iter().cloned().collect(),
            output_paths: self.output_paths.iter().cloned().collect(),
            environment: self.environment.iter().cloned().collect(),
            payout_routine: self
                .payout_routine
                .as_deref()
                .map(|path| read_file(path, MAX_ELF_BYTES))
                .transpose()?,
        })
    }
}

fn parse_variable(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    Ok((name.into(), value.into()))
}

/// Returns the digest of the file at `path` in the provider's list, if there is one that names it.
fn read_listed_digest(path: &Path) -> Result<Option<Sha256Digest>> {
    let listing_path = path.with_file_name(LISTING_NAME);
    if !listing_path.exists() {
        return Ok(None);
    }
    let listing = read_file(&listing_path, MAX_LISTING_BYTES)?;
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    find_listed_digest(&String::from_utf8_lossy(&listing), &name)
        .with_context(|| listing_path.display().to_string())
}

/// Reads and hashes the shared data file at `path`.
pub fn load_data_file(path: &Path) -> Result<Arc<SharedData>> {
    Ok(SharedData::new(read_file(path, MAX_DATA_BYTES)?)?.into())
}
