//! The client configuration file.

use crate::{
    Client, ClientError, ClientOptions, ExternalSigner, Signer,
    files::{self, ConfigFile, FileError},
};
use gerdt_types::{AccountId, SecretKey};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};

/// The content of `client.toml`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    pub genesis: PathBuf,
    /// Reading needs no key. With `signer`, this one signs only credentials.
    pub key_file: Option<PathBuf>,
    /// The account that the key acts for. The default is the key's own.
    pub account: Option<AccountId>,
    pub signer: Option<ExternalSigner>,
    /// The account whose batches are read. The default is the key's account.
    pub batch_owner: Option<AccountId>,
    /// The verifiers of new batches. The default is the key's account.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub verifiers: Vec<AccountId>,
    /// Replaces the URLs in the genesis.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub validator_urls: Vec<String>,
    /// Stores the highest verified height. See [`ClientConfig::load`] for the default.
    pub height_file: Option<PathBuf>,
}

impl ConfigFile for ClientConfig {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        let optional_paths = self.key_file.iter_mut().chain(&mut self.height_file);
        let directory = self.signer.as_mut().map(|signer| &mut signer.directory);
        optional_paths.chain(directory).chain([&mut self.genesis]).collect()
    }
}

impl ClientConfig {
    /// Loads the file at `path`. `height_file` defaults to `path` with the extension `height`.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = files::load_config(path)?;
        config.height_file.get_or_insert_with(|| path.with_extension("height"));
        Ok(config)
    }

    /// Creates a client. This sends no request.
    pub fn create_client(&self) -> Result<Client, ClientError> {
        let options = ClientOptions {
            validator_urls: self.validator_urls.clone(),
            retries_refused_reads: true,
            // Reading needs no key, and a command that signs reports why it cannot load one.
            credential_signer: self.load_signer().ok().filter(|_| self.key_file.is_some()),
            ..(self.height_file.clone())
                .map_or_else(ClientOptions::from_genesis, ClientOptions::from_height_file)
        };
        Client::new(files::load_genesis(&self.genesis)?, options)
    }

    /// Reads `key_file`. It does not run the command of `signer`.
    pub fn load_signer(&self) -> Result<Signer, ClientError> {
        let key = match (&self.key_file, &self.signer) {
            (Some(path), _) => files::read_key(path)?,
            (None, Some(_)) => SecretKey::generate(),
            (None, None) => Err(ClientError::InvalidConfig(
                "key_file is required to sign transactions, unless there is a [signer]".into(),
            ))?,
        };
        Ok(Signer { key, principal: self.account, external: self.signer.clone() })
    }

    /// Returns `verifiers`, or else the account of `signer`.
    pub fn resolve_verifiers(&self, signer: &Signer) -> Vec<AccountId> {
        if self.verifiers.is_empty() { vec![signer.get_account()] } else { self.verifiers.clone() }
    }

    /// Returns `batch_owner`, or else the account that the key acts for.
    pub fn resolve_batch_owner(&self) -> Result<AccountId, ClientError> {
        match (self.batch_owner.or(self.account), &self.key_file, &self.signer) {
            (Some(owner), ..) => Ok(owner),
            (None, None, None) => Err(ClientError::InvalidConfig(
                "batch_owner or key_file is required to find a batch".into(),
            )),
            _ => Ok(self.load_signer()?.get_account()),
        }
    }
}
