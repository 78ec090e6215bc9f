//! Why consensus cannot start or continue.

use gerdt_types::{ChainId, Height, UnsupportedVersion, ValidatorSetError};
use std::{fmt::Display, net::SocketAddr};

const STORAGE_RECOVERY_ADVICE: &str = "The files are in `consensus/` in the data directory. \
    If the disk is full, free space and restart. If \
    a read fails after a failed write, remount the file system or reboot first. If data is damaged, \
    delete the data directory; the node then recovers from its peers";

/// Returns the remedy for the library's storage error `text`, which is all that a panic conveys.
pub(crate) fn select_recovery_advice(text: &str) -> &'static str {
    match text.contains("Too many open files") {
        true => {
            "Raise the limit on open files (`ulimit -n`, LimitNOFILE or fs.file-max) and restart"
        }
        false => STORAGE_RECOVERY_ADVICE,
    }
}

/// A fatal error of the consensus layer.
#[derive(Debug, thiserror::Error)]
pub enum ConsensusError {
    #[error(transparent)]
    IncompatibleProtocolVersion(#[from] UnsupportedVersion),
    #[error("the data directory has storage version {stored}; this binary supports {supported}")]
    IncompatibleStorageVersion { stored: u32, supported: u32 },
    #[error(
        "the data directory holds chain {stored}, but the genesis is that of chain {configured}"
    )]
    OtherChain { stored: ChainId, configured: ChainId },
    #[error("consensus hooks require a genesis with is_test_network = true")]
    NotTestNetwork,
    #[error("the genesis has epoch_length_blocks = {0}; the minimum is 2")]
    EpochTooShort(u64),
    #[error(transparent)]
    InvalidValidatorSet(#[from] ValidatorSetError),
    #[error("cannot listen for peers on {0}: the address is in use or is not local")]
    Listen(SocketAddr),
    #[error("consensus storage failed: {0}. {advice}", advice = select_recovery_advice(.0))]
    Storage(String),
    #[error("cannot execute the block at height {height}: {error:#}")]
    Application { height: Height, error: anyhow::Error },
    #[error("the {0} task stopped")]
    TaskStopped(&'static str),
}

impl ConsensusError {
    pub(crate) fn from_storage(error: impl Display) -> Self {
        Self::Storage(error.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::io::Errno;

    #[test]
    fn a_lack_of_descriptors_is_no_reason_to_delete_data() {
        for (code, expected) in [(Errno::MFILE, false), (Errno::NFILE, false), (Errno::IO, true)] {
            let text = ConsensusError::from_storage(std::io::Error::from(code)).to_string();
            assert_eq!(text.contains("delete the data directory"), expected, "{text}");
            assert_eq!(text.contains("`consensus/`"), expected, "{text}");
        }
    }
}
