//! A model: an ELF file with its owner's declarations. It is what the ledger stores as a program.
//!
//! Without declarations it is the bare ELF file. Otherwise [`MODEL_MAGIC`] and their borsh encoding precede
//! the file. Either way a model has one encoding, and so one hash.

use std::collections::BTreeSet;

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

/// What the owner allows a model to do, although it would otherwise fail the job.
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
}

/// Why declarations cannot be part of a model.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeclarationError {
    #[error("the model's declarations are malformed, or not in their only encoding")]
    Malformed,
    #[error("the default payout is {0} minor units, above the limit of {MAX_PAYOUT}")]
    PayoutTooLarge(u64),
    #[error("the declared paths need {0} bytes, above the limit of {MAX_IMAGE_BYTES}")]
    TooLarge(usize),
    #[error("the declared path {0:?} is empty, has a zero byte, or starts with / or ./")]
    InvalidPath(String),
}

impl Declarations {
    /// Returns the model that consists of these declarations and `elf`.
    pub fn encode_model(&self, elf: &[u8]) -> Vec<u8> {
        if *self == Self::default() {
            return elf.to_vec();
        }
        [MODEL_MAGIC, &borsh::to_vec(self).expect("writing to a Vec cannot fail"), elf].concat()
    }

    /// Splits an untrusted `model` into its declarations and its ELF file.
    pub fn decode_model(model: &[u8]) -> Result<(Self, &[u8]), DeclarationError> {
        let Some(body) = model.strip_prefix(MODEL_MAGIC) else {
            return Ok((Self::default(), model));
        };
        // The bound keeps the cost of a refusal independent of the model's size.
        let manifest = &body[..body.len().min(4 * MAX_IMAGE_BYTES)];
        let declarations =
            Self::deserialize(&mut &*manifest).map_err(|_| DeclarationError::Malformed)?;
        let prefix = declarations.encode_model(&[]);
        match model.strip_prefix(prefix.as_slice()) {
            Some(elf) if !prefix.is_empty() => Ok((declarations, elf)),
            _ => Err(DeclarationError::Malformed),
        }
    }

    /// Returns the `struct declarations` of `runtime.h`.
    pub(crate) fn encode_image(&self) -> Result<Vec<u8>, DeclarationError> {
        if let Some(payout) = self.default_payout.filter(|payout| *payout > MAX_PAYOUT) {
            return Err(DeclarationError::PayoutTooLarge(payout));
        }
        let mut image = self.default_payout.unwrap_or(NO_PAYOUT).to_le_bytes().to_vec();
        image.push(self.handles_nans.into());
        for (kind, paths) in [(1, &self.optional_paths), (2, &self.read_to_end_paths)] {
            for path in paths {
                validate_path(path)?;
                image.extend([&[kind], path.as_bytes(), &[0]].concat());
            }
        }
        image.push(0);
        match image.len() {
            ..=MAX_IMAGE_BYTES => Ok(image),
            size_bytes => Err(DeclarationError::TooLarge(size_bytes)),
        }
    }
}

/// The runtime compares a path without those prefixes, so a declaration with one would never match.
fn validate_path(path: &str) -> Result<(), DeclarationError> {
    const MAX_QUOTED_LENGTH: usize = 100;
    if path.is_empty() || path.contains('\0') || path.starts_with('/') || path.starts_with("./") {
        return Err(DeclarationError::InvalidPath(path.chars().take(MAX_QUOTED_LENGTH).collect()));
    }
    Ok(())
}
