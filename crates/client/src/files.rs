//! Genesis, configuration and key files, shared by every kind of node.

use gerdt_payments::{BankDetails, DetailRules};
use gerdt_types::{
    AmountFormat, Genesis, SecretKey, certificate::ConsensusKey, validate_protocol_version,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    fmt::Display,
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
};
use tempfile::{NamedTempFile, PersistError};

/// The prefixes version the key file format, and keep one kind of key from serving as the other.
const SECRET_PREFIX: &str = "gerdt-secret-v1:";
const CONSENSUS_SECRET_PREFIX: &str = "gerdt-consensus-secret-v1:";

/// The limit on a genesis, or another JSON file that operators exchange: about 700,000 balances.
pub const MAX_JSON_BYTES: u64 = 64 << 20;
/// The limit on a configuration or key file.
const MAX_CONFIG_BYTES: u64 = 1 << 20;

/// A file could not be read, parsed or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {reason}", path.display())]
pub struct FileError {
    pub path: PathBuf,
    pub reason: String,
}

impl FileError {
    pub fn new(path: &Path, reason: impl Display) -> Self {
        Self { path: path.to_owned(), reason: reason.to_string() }
    }
}

/// A TOML configuration. Implementors set `#[serde(deny_unknown_fields)]`.
pub trait ConfigFile: DeserializeOwned {
    /// Returns the fields that [`load_config`] resolves against the file's directory.
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf>;
}

/// Loads a TOML configuration. Relative paths in it start at the directory of `path`.
pub fn load_config<T: ConfigFile>(path: &Path) -> Result<T, FileError> {
    let text = read_text(path, MAX_CONFIG_BYTES)?;
    // The library's message quotes the line, which is a secret if `path` is a key file.
    let mut config: T = toml::from_str(&text).map_err(|error| {
        let prefix = text.bytes().take(error.span().map_or(0, |span| span.start));
        let line = 1 + prefix.filter(|&byte| byte == b'\n').count();
        FileError::new(path, format!("line {line}: {}", error.message()))
    })?;
    for field in config.get_paths_mut() {
        *field = get_parent_directory(path).join(&field);
    }
    Ok(config)
}

/// Writes a TOML configuration.
pub fn write_config(path: &Path, config: &impl Serialize) -> Result<(), FileError> {
    let text = toml::to_string(config).map_err(|error| FileError::new(path, error))?;
    fs::write(path, text).map_err(|error| FileError::new(path, error))
}

/// Loads a genesis from JSON, refusing an unsupported protocol version. The first call sets the
/// [`AmountFormat`] of the process, so it must precede any parsing or printing of amounts.
pub fn load_genesis(path: &Path) -> Result<Genesis, FileError> {
    /// Parsed first, because another version may have other fields, and amounts depend on both.
    #[derive(Deserialize)]
    struct Header {
        protocol_version: u32,
        #[serde(default)]
        currency: String,
    }

    let text = read_text(path, MAX_JSON_BYTES)?;
    let Header { protocol_version, currency } =
        serde_json::from_str(&text).map_err(|error| FileError::new(path, error))?;
    validate_protocol_version(protocol_version).map_err(|error| FileError::new(path, error))?;
    let format = AmountFormat::for_chain(protocol_version, &currency)
        .map_err(|error| FileError::new(path, error))?;
    let genesis = (format.run_scoped(|| serde_json::from_str(&text)))
        .map_err(|error| FileError::new(path, format!("invalid genesis in {currency}: {error}")))?;
    format.initialize_process();
    Ok(genesis)
}

/// Writes a genesis as JSON.
pub fn write_genesis(path: &Path, genesis: &Genesis) -> Result<(), FileError> {
    let format = genesis.get_amount_format().map_err(|error| FileError::new(path, error))?;
    let text = format.run_scoped(|| serde_json::to_string_pretty(genesis));
    let text = text.expect("a genesis has only string keys");
    fs::write(path, text + "\n").map_err(|error| FileError::new(path, error))
}

/// The content of a table of bank details. Its path may be a pipe, which can be read only once.
pub struct BankDetailsFile {
    path: PathBuf,
    bytes: Vec<u8>,
}

impl BankDetailsFile {
    /// The limit of every table.
    const MAX_BYTES: u64 = 1 << 30;

    pub fn read(path: &Path) -> Result<Self, FileError> {
        Ok(Self { path: path.to_owned(), bytes: read_file(path, Self::MAX_BYTES)? })
    }

    /// Returns the new content, if the path is a regular file that has changed.
    pub fn read_changed(&self) -> Result<Option<Self>, FileError> {
        let file = self.path.is_file().then(|| Self::read(&self.path)).transpose()?;
        Ok(file.filter(|file| file.bytes != self.bytes))
    }

    pub fn parse_details(&self, rules: DetailRules) -> Result<BankDetails, FileError> {
        BankDetails::read_with_rules(&self.bytes[..], rules)
            .map_err(|error| FileError::new(&self.path, error))
    }
}

/// Reads an Ed25519 key written by [`write_key`].
pub fn read_key(path: &Path) -> Result<SecretKey, FileError> {
    read_secret(path, SECRET_PREFIX).map(SecretKey::from_seed)
}

/// Writes an Ed25519 key atomically and durably with mode 0600. Fails if `path` exists.
pub fn write_key(path: &Path, key: &SecretKey) -> Result<(), FileError> {
    write_secret(path, SECRET_PREFIX, &key.to_seed())
}

/// Reads a key written by [`write_consensus_key`].
pub fn read_consensus_key(path: &Path) -> Result<ConsensusKey, FileError> {
    read_secret(path, CONSENSUS_SECRET_PREFIX).map(ConsensusKey::from_seed)
}

/// Like [`write_key`], for the key that signs votes.
pub fn write_consensus_key(path: &Path, key: &ConsensusKey) -> Result<(), FileError> {
    write_secret(path, CONSENSUS_SECRET_PREFIX, &key.to_seed())
}

/// Reads a secret written by [`write_secret`]. Errors never quote the file's content.
fn read_secret(path: &Path, prefix: &str) -> Result<[u8; 32], FileError> {
    let text = read_text(path, MAX_CONFIG_BYTES)?;
    let digits = text.trim().strip_prefix(prefix);
    digits.and_then(|digits| hex::FromHex::from_hex(digits).ok()).ok_or_else(|| {
        FileError::new(path, format!("expected {prefix:?} and 64 hexadecimal digits"))
    })
}

fn is_key_file(path: &Path) -> bool {
    let prefixes = [SECRET_PREFIX, CONSENSUS_SECRET_PREFIX];
    read_text(path, MAX_CONFIG_BYTES)
        .is_ok_and(|text| prefixes.iter().any(|prefix| text.trim_start().starts_with(prefix)))
}

fn write_secret(path: &Path, prefix: &str, secret: &[u8; 32]) -> Result<(), FileError> {
    let line = format!("{prefix}{}\n", hex::encode(secret));
    write_atomically(path, |file| file.write_all(line.as_bytes()), NamedTempFile::persist_noclobber)
        .map_err(|error| FileError::new(path, error))
}

/// An output file that appears complete or not at all, with mode 0600.
pub struct AtomicFile<'a> {
    path: &'a Path,
}

impl<'a> AtomicFile<'a> {
    /// Checks that `path` can be written, so that a command fails before it has any effect.
    pub fn create(path: &'a Path) -> Result<Self, FileError> {
        // A rename would replace a device or symbolic link instead of writing through it.
        match path.symlink_metadata() {
            Ok(metadata) if !metadata.is_file() => {
                return Err(FileError::new(path, "it exists and is not a regular file"));
            }
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                return Err(FileError::new(path, error.kind()));
            }
            _ => {}
        }
        // `Path` ignores a trailing `/` or `/.`, but a rename does not.
        let bytes = path.as_os_str().as_encoded_bytes();
        if !path.file_name().is_some_and(|name| bytes.ends_with(name.as_encoded_bytes())) {
            return Err(FileError::new(path, "it does not end in a file name"));
        }
        if is_key_file(path) {
            return Err(FileError::new(path, "it is a key file, which is never overwritten"));
        }
        tempfile::tempfile_in(get_parent_directory(path)).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => FileError::new(path, "its directory does not exist"),
            kind => FileError::new(path, kind),
        })?;
        Ok(Self { path })
    }

    /// Calls `write_content` on a temporary file, syncs it and renames it over the path.
    pub fn commit(
        self,
        write_content: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> Result<(), FileError> {
        write_atomically(self.path, write_content, NamedTempFile::persist)
            .map_err(|error| FileError::new(self.path, error))
    }

    /// Like [`Self::commit`], but keeps an existing file. Returns whether it has written one.
    /// Either way, the path is durable afterwards.
    pub fn commit_new(self, content: &[u8]) -> Result<bool, FileError> {
        let write_content = |file: &mut dyn Write| file.write_all(content);
        match write_atomically(self.path, write_content, NamedTempFile::persist_noclobber) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                sync_parent_directory(self.path).map(|()| false)
            }
            result => result.map(|()| true),
        }
        .map_err(|error| FileError::new(self.path, error))
    }
}

fn write_atomically<'a>(
    path: &'a Path,
    write_content: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    persist_file: fn(NamedTempFile, &'a Path) -> Result<File, PersistError>,
) -> io::Result<()> {
    // `tempfile` creates files with mode 0600.
    let mut writer = io::BufWriter::new(NamedTempFile::new_in(get_parent_directory(path))?);
    write_content(&mut writer)?;
    let file = writer.into_inner()?;
    file.as_file().sync_all()?;
    persist_file(file, path)?;
    sync_parent_directory(path)
}

fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(get_parent_directory(path))?.sync_all()
}

/// Returns the directory that contains `path`, which is `.` for a bare file name.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Reads the file at `path`. A regular file above `max_bytes` is refused without reading it.
pub fn read_file(path: &Path, max_bytes: u64) -> Result<Vec<u8>, FileError> {
    let read_bytes = || {
        let (file, mut bytes) = (File::open(path)?, Vec::new());
        if file.metadata()?.len() > max_bytes
            || file.take(max_bytes + 1).read_to_end(&mut bytes)? as u64 > max_bytes
        {
            return Err(io::Error::other(format!("it exceeds the limit of {max_bytes} bytes")));
        }
        Ok(bytes)
    };
    read_bytes().map_err(|error: io::Error| FileError::new(path, error))
}

/// Like [`read_file`], for text as editors save it: UTF-8, or UTF-16 with a byte order mark, with
/// any line ending.
pub fn read_text(path: &Path, max_bytes: u64) -> Result<String, FileError> {
    let bytes = read_file(path, max_bytes)?;
    let (text, _, is_invalid) = encoding_rs::UTF_8.decode(&bytes);
    if is_invalid || text.contains('\0') {
        return Err(FileError::new(path, "invalid encoding; save the file as UTF-8"));
    }
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClientConfig;
    use std::os::unix::fs::PermissionsExt;

    #[test]
    fn key_file_is_private_and_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("account.key");
        write_key(&path, &SecretKey::from_seed([1; 32])).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert!(write_key(&path, &SecretKey::generate()).unwrap_err().reason.contains("exists"));
        assert_eq!(read_key(&path).unwrap().to_seed(), [1; 32]);
        assert!(read_consensus_key(&path).unwrap_err().reason.contains(CONSENSUS_SECRET_PREFIX));
    }

    #[test]
    fn config_resolves_paths_and_rejects_unknown_fields() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("client.toml");
        fs::write(&path, "genesis = 'genesis.json'\nkey_file = '/keys/a.key'").unwrap();
        let config: ClientConfig = load_config(&path).unwrap();
        assert_eq!(config.genesis, directory.path().join("genesis.json"));
        assert_eq!(config.key_file, Some("/keys/a.key".into()));

        fs::write(&path, "genesis = 'genesis.json'\nverifier = []").unwrap();
        let error = load_config::<ClientConfig>(&path).unwrap_err();
        assert!(error.reason.contains("unknown field `verifier`"), "{error}");
    }

    #[test]
    fn config_and_key_files_are_read_as_other_editors_save_them() {
        let file = NamedTempFile::new().unwrap();
        let encoders: [fn(&str) -> Vec<u8>; 4] = [
            |text| text.replace('\n', "\r").into(),
            |text| format!("\u{feff}{text}").replace('\n', "\r\n").into(),
            |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
            |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_be_bytes).collect(),
        ];
        for encode_text in encoders {
            fs::write(&file, encode_text("# Köln\ngenesis = '/köln.json'\n")).unwrap();
            let config: ClientConfig = load_config(file.path()).unwrap();
            assert_eq!(config.genesis, Path::new("/köln.json"));
            fs::write(&file, encode_text(&format!("{SECRET_PREFIX}{}\n", "ab".repeat(32))))
                .unwrap();
            assert_eq!(read_key(file.path()).unwrap().to_seed(), [0xab; 32]);
            assert!(is_key_file(file.path()));
        }
        fs::write(&file, b"genesis = 'k\xf6ln.json'").unwrap();
        assert!(load_config::<ClientConfig>(file.path()).unwrap_err().reason.contains("as UTF-8"));
    }

    #[test]
    fn genesis_of_another_version_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, r#"{"protocol_version": 99, "new_field": 1}"#).unwrap();
        assert!(load_genesis(file.path()).unwrap_err().reason.contains("protocol_version is 99"));
    }

    #[test]
    fn key_file_is_neither_quoted_as_a_config_nor_replaced_as_an_output() {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["account.key", "consensus.key"].map(|name| directory.path().join(name));
        write_key(&paths[0], &SecretKey::from_seed([0xab; 32])).unwrap();
        write_consensus_key(&paths[1], &ConsensusKey::from_seed([0xab; 32])).unwrap();
        for path in &paths {
            let reason = load_config::<ClientConfig>(path).unwrap_err().reason;
            assert!(reason.starts_with("line 1: ") && !reason.contains("abab"), "{reason}");
            assert!(AtomicFile::create(path).is_err_and(|error| error.reason.contains("key file")));
        }
    }

    #[test]
    fn an_absent_output_directory_is_named() {
        let path = tempfile::tempdir().unwrap().path().join("payments.csv");
        assert_eq!(AtomicFile::create(&path).err().unwrap().reason, "its directory does not exist");
    }

    #[test]
    fn fuzzed_key_files_are_never_quoted() {
        let file = NamedTempFile::new().unwrap();
        gerdt_fuzz::fuzz_decoder(
            300,
            &[format!("{SECRET_PREFIX}{}\n", "ab".repeat(32))],
            |bytes| {
                fs::write(&file, bytes).unwrap();
                let result = read_key(file.path());
                result
                    .inspect_err(|error| assert!(!error.reason.contains("abab"), "{error}"))
                    .is_ok()
            },
        );
    }
}
