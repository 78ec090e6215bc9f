//! A signer whose key is outside this process, such as in a hardware module.

use crate::ClientError;
use gerdt_types::{Hash, PublicKey, Signature};
use serde::{Deserialize, Serialize};
use std::{io, path::PathBuf, process::Stdio, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    process::Command,
    sync::{Mutex, MutexGuard},
};

/// Long enough to enter a PIN, and shorter than the lifetime of a transaction.
pub(crate) const SIGNING_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_OUTPUT_BYTES: u64 = 1024;

/// A hardware token serves one request at a time.
static SIGNING_LOCK: Mutex<()> = Mutex::const_new(());

/// The `[signer]` table of `client.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExternalSigner {
    pub public_key: PublicKey,
    /// A program and its arguments. It reads 32 bytes from stdin, and writes their Ed25519 signature
    /// to stdout, as 64 bytes or in hexadecimal.
    pub command: Vec<String>,
    /// Its working directory, which is that of the configuration.
    #[serde(skip)]
    pub directory: PathBuf,
}

/// The exclusive use of a signer, for one signature.
pub(crate) struct SigningSession<'a> {
    signer: &'a ExternalSigner,
    _guard: MutexGuard<'static, ()>,
}

impl SigningSession<'_> {
    pub async fn sign_digest(self, digest: &Hash) -> Result<Signature, ClientError> {
        let result = tokio::time::timeout(SIGNING_TIMEOUT, self.signer.run_command(digest)).await;
        let create_timeout = |_| Err(io::Error::other(format!("no result in {SIGNING_TIMEOUT:?}")));
        // The arguments may hold a PIN.
        let program = self.signer.command.first().map_or("", String::as_str);
        result.unwrap_or_else(create_timeout).map_err(|error| {
            ClientError::InvalidConfig(format!("the signer command {program:?} failed: {error}"))
        })
    }
}

impl ExternalSigner {
    /// Waits for the sessions that were requested earlier.
    pub(crate) async fn open_session(&self) -> SigningSession<'_> {
        SigningSession { signer: self, _guard: SIGNING_LOCK.lock().await }
    }

    async fn run_command(&self, digest: &Hash) -> io::Result<Signature> {
        let (program, arguments) =
            self.command.split_first().ok_or_else(|| io::Error::other("it is empty"))?;
        let mut child = (Command::new(program).args(arguments).current_dir(&self.directory))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        // The exit status explains why a command has not read its input.
        let _ = child.stdin.take().expect("stdin is piped").write_all(&digest.0).await;
        let (stdout, mut output) = (child.stdout.take().expect("stdout is piped"), Vec::new());
        stdout.take(MAX_OUTPUT_BYTES).read_to_end(&mut output).await?;
        let status = child.wait().await?;
        if !status.success() {
            return Err(io::Error::other(status.to_string()));
        }
        let bytes = output[..].try_into().or_else(|_| hex::FromHex::from_hex(output.trim_ascii()));
        let signature = bytes.ok().map(Signature);
        signature.filter(|signature| self.public_key.verify_digest(digest, signature)).ok_or_else(
            || {
                let length = output.len();
                io::Error::other(format!(
                    "its {length} bytes of output are no Ed25519 signature by {}",
                    self.public_key
                ))
            },
        )
    }
}
