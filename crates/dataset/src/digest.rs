//! The provider's digest of a data file. No rule of the machine can tell every truncated file from a whole one.

use std::{fmt, str::FromStr};

use gerdt_types::Genesis;
use gerdt_vm::SharedData;
use sha2::{Digest, Sha256};

use crate::keys::KeyDetector;

/// The name of a provider's list of digests.
pub const LISTING_NAME: &str = "SHA256SUMS";
/// Maximum size of such a list.
pub const MAX_LISTING_BYTES: u64 = 64 << 20;

/// What `sha256sum` prints for a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sha256Digest(pub(crate) [u8; 32]);

/// Why a data file may not be the one that its provider published.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DigestError {
    #[error("expected a SHA-256 digest of 64 hexadecimal digits")]
    Malformed,
    #[error("line {0} is not a digest and a file name, as sha256sum prints them")]
    MalformedLine(usize),
    #[error("line {0} has another digest for the data file than an earlier line")]
    Conflict(usize),
    #[error(
        "the data file has {length_bytes} bytes and the SHA-256 digest {actual}, expected {expected}; \
         it is truncated, damaged or another file"
    )]
    Mismatch { expected: Sha256Digest, actual: Sha256Digest, length_bytes: usize },
    #[error(
        "a production chain needs the provider's digest of the data file; put its SHA256SUMS beside the \
         file, pass --data-sha256, or waive the check with --no-data-digest (Python: data_sha256, no_data_digest)"
    )]
    Missing,
    #[error("the data file holds a secret key, and it would be public for good; remove the key")]
    SecretKey,
}

impl FromStr for Sha256Digest {
    type Err = DigestError;

    fn from_str(text: &str) -> Result<Self, DigestError> {
        hex::FromHex::from_hex(text).map(Self).map_err(|_| DigestError::Malformed)
    }
}

impl fmt::Display for Sha256Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// Returns the number, file name and digest of each line of `listing`, the output of `sha256sum` with
/// or without `--tag`.
pub fn parse_listing(
    listing: &str,
) -> impl Iterator<Item = Result<(usize, String, Sha256Digest), DigestError>> {
    let lines = (1..).zip(listing.trim_start_matches('\u{feff}').lines());
    lines.filter(|(_, line)| !line.trim().is_empty() && !line.starts_with('#')).map(
        |(line_number, line)| {
            let (digest, name) = parse_line(line).ok_or(DigestError::MalformedLine(line_number))?;
            Ok((line_number, name.trim_start_matches("./").into(), digest))
        },
    )
}

/// Returns the digest of `file_name` in `listing`.
pub fn find_listed_digest(
    listing: &str,
    file_name: &str,
) -> Result<Option<Sha256Digest>, DigestError> {
    let mut result = None;
    for line in parse_listing(listing) {
        let (line_number, name, digest) = line?;
        if name == file_name && *result.get_or_insert(digest) != digest {
            return Err(DigestError::Conflict(line_number));
        }
    }
    Ok(result)
}

fn parse_line(line: &str) -> Option<(Sha256Digest, String)> {
    // A backslash starts the line of a name that has one, or a line break.
    let (is_escaped, line) = line.strip_prefix('\\').map_or((false, line), |line| (true, line));
    let (digest, name) = match line.strip_prefix("SHA256 (") {
        Some(tagged) => tagged.rsplit_once(") = ").map(|(name, digest)| (digest, name))?,
        None => {
            let (digest, name) = line.split_once([' ', '\t'])?;
            (digest, name.strip_prefix([' ', '*']).unwrap_or(name))
        }
    };
    let unescape_part = |part: &str| part.replace("\\n", "\n").replace("\\r", "\r");
    let name = match is_escaped {
        true => Vec::from_iter(name.split("\\\\").map(unescape_part)).join("\\"),
        false => name.into(),
    };
    Some((digest.parse().ok()?, name))
}

/// Checks that `data` has the digest `expected`. The chain of `genesis` needs one unless it is a
/// test network or the owner `waives_digest`, and accepts no file with a key.
pub fn validate_digest(
    data: &SharedData,
    expected: Option<Sha256Digest>,
    waives_digest: bool,
    genesis: Option<&Genesis>,
) -> Result<(), DigestError> {
    let mut key_detector = KeyDetector::default();
    if genesis.is_some() {
        key_detector.append_bytes(data.get_bytes());
    }
    if key_detector.has_key {
        return Err(DigestError::SecretKey);
    }
    let Some(expected) = expected else {
        let is_needed = !waives_digest && genesis.is_some_and(|genesis| !genesis.is_test_network);
        return if is_needed { Err(DigestError::Missing) } else { Ok(()) };
    };
    match Sha256Digest(Sha256::digest(data.get_bytes()).into()) {
        actual if actual == expected => Ok(()),
        actual => {
            Err(DigestError::Mismatch { expected, actual, length_bytes: data.get_bytes().len() })
        }
    }
}
