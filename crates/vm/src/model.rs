//! A model: an ELF file with its owner's declarations. It is what the ledger stores as a program.
//!
//! Without declarations it is the bare ELF file. Otherwise [`MODEL_MAGIC`], their borsh encoding and that of
//! the payout routine precede the file. Either way a model has one encoding, and so one hash.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::MAX_PAYOUT;
use crate::layout::{v2, v4};

/// No ELF file starts with this.
const MODEL_MAGIC: &[u8] = b"GERDTMDL";
/// The size of the declarations in the program's image.
const MAX_IMAGE_BYTES: usize = (v2::PROGRAM_HEADERS_ADDRESS - v4::DECLARATIONS_ADDRESS) as usize;
/// Stands for an absent default payout in the image. See `NO_PAYOUT` in `runtime.h`.
const NO_PAYOUT: u64 = 1 << 63 | 1;

/// The path at which a job finds its batch's data file.
pub const DATA_PATH: &str = "data";

/// How the owner runs a model, and what it may do although that would otherwise fail the job.
///
/// In a path, `*` matches any text. A directory's path matches everything in it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Declarations {
    /// The minor units that a job pays if it sets no payout.
    pub default_payout: Option<u64>,
    /// Whether the model may compute, compare and convert NaNs.
    pub handles_nans: bool,
    /// The paths that the model may look for although they are absent.
    pub optional_paths: BTreeSet<String>,
    /// The files that the model reads until a read reports their end.
    pub read_to_end_paths: BTreeSet<String>,
    /// The files that form the result, as a tar archive. Without any, the result is standard output.
    pub output_paths: BTreeSet<String>,
    pub environment: BTreeMap<String, String>,
    /// The ELF file of the program that runs after the model, and sets the payout.
    #[borsh(skip)]
    pub payout_routine: Option<Vec<u8>>,
}

/// Why declarations cannot be part of a model.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeclarationError {
    #[error("the model's declarations are malformed, or not in their only encoding")]
    Malformed,
    #[error("the default payout is {0} minor units, above the limit of {MAX_PAYOUT}")]
    PayoutTooLarge(u64),
    #[error(
        "the declared paths and the environment need {0} bytes, above the limit of {MAX_IMAGE_BYTES}"
    )]
    TooLarge(usize),
    #[error(
        "the declared path {0:?} has a zero byte, starts or ends with /, or has a component that is empty, . or .."
    )]
    InvalidPath(String),
    #[error("the environment variable {0:?} has an empty name, = in its name, or a zero byte")]
    InvalidVariable(String),
}

impl Declarations {
    /// Returns the model that consists of these declarations and `elf`.
    pub fn encode_model(&self, elf: &[u8]) -> Vec<u8> {
        if *self == Self::default() {
            return elf.to_vec();
        }
        let prefix = borsh::to_vec(&(self, &self.payout_routine));
        [MODEL_MAGIC, &prefix.expect("writing to a Vec cannot fail"), elf].concat()
    }

    /// Splits an untrusted `model` into its declarations and its ELF file.
    pub fn decode_model(model: &[u8]) -> Result<(Self, &[u8]), DeclarationError> {
        let Some(body) = model.strip_prefix(MODEL_MAGIC) else {
            return Ok((Self::default(), model));
        };
        // The bound keeps the cost of a refusal independent of the model's size.
        let manifest = &body[..body.len().min(4 * MAX_IMAGE_BYTES)];
        let mut remainder = manifest;
        let mut declarations =
            Self::deserialize(&mut remainder).map_err(|_| DeclarationError::Malformed)?;
        declarations.payout_routine =
            BorshDeserialize::deserialize(&mut &body[manifest.len() - remainder.len()..])
                .map_err(|_| DeclarationError::Malformed)?;
        let prefix = declarations.encode_model(&[]);
        match model.strip_prefix(prefix.as_slice()) {
            Some(elf) if !prefix.is_empty() => Ok((declarations, elf)),
            _ => Err(DeclarationError::Malformed),
        }
    }

    /// Whether one of `read_to_end_paths` matches [`DATA_PATH`].
    pub fn reads_data_to_end(&self) -> bool {
        self.read_to_end_paths.iter().any(|pattern| matches_pattern(pattern, DATA_PATH))
    }

    /// Returns the `struct declarations` of `runtime.h`.
    pub(crate) fn encode_image(&self) -> Result<Vec<u8>, DeclarationError> {
        if let Some(payout) = self.default_payout.filter(|payout| *payout > MAX_PAYOUT) {
            return Err(DeclarationError::PayoutTooLarge(payout));
        }
        let mut image = self.default_payout.unwrap_or(NO_PAYOUT).to_le_bytes().to_vec();
        image.extend([self.handles_nans, self.reads_data_to_end()].map(u8::from));
        for (kind, paths) in
            [(1, &self.optional_paths), (2, &self.read_to_end_paths), (3, &self.output_paths)]
        {
            for path in paths {
                validate_path(path)?;
                image.extend([&[kind], path.as_bytes(), &[0]].concat());
            }
        }
        for (name, value) in &self.environment {
            let variable = format!("{name}={value}");
            if name.is_empty() || name.contains('=') || variable.contains('\0') {
                return Err(DeclarationError::InvalidVariable(quote_text(name)));
            }
            image.extend([&[4], variable.as_bytes(), &[0]].concat());
        }
        image.push(0);
        match image.len() {
            ..=MAX_IMAGE_BYTES => Ok(image),
            size_bytes => Err(DeclarationError::TooLarge(size_bytes)),
        }
    }
}

/// Whether `pattern`, in which `*` matches any text, matches all of `name`.
fn matches_pattern(pattern: &str, name: &str) -> bool {
    let Some((prefixes, suffix)) = pattern.rsplit_once('*') else { return pattern == name };
    let mut parts = prefixes.split('*');
    let remainder = parts.next().and_then(|prefix| name.strip_prefix(prefix));
    (remainder.and_then(|text| parts.try_fold(text, |text, part| Some(text.split_once(part)?.1))))
        .is_some_and(|text| text.ends_with(suffix))
}

/// The runtime compares normalized paths, so any other declaration would never match.
fn validate_path(path: &str) -> Result<(), DeclarationError> {
    if path.contains('\0') || path.split('/').any(|component| matches!(component, "" | "." | ".."))
    {
        return Err(DeclarationError::InvalidPath(quote_text(path)));
    }
    Ok(())
}

fn quote_text(text: &str) -> String {
    const MAX_QUOTED_LENGTH: usize = 100;
    text.chars().take(MAX_QUOTED_LENGTH).collect()
}
