//! Decides whose credentials count, and with which funds.

use super::identity::{Holder, Identity};
use gerdt_store::Snapshot;
use gerdt_types::api::{Credential, UNAUTHORIZED_KEY_TEXT};
use gerdt_types::tables::{Accounts, Authorizations, BatchNames, Batches, KeyPolicies};
use gerdt_types::{AccountId, Amount, ChainId, Genesis, Hash, Height};
use gerdt_types::{PublicKey, StorageError, TableRead};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::HashSet, sync::Arc, time::Duration};

/// The batches whose escrow counts. It bounds the reads for one request of an account without funds.
const MAX_ESCROW_BATCH_COUNT: usize = 256;

/// The `[api]` table of a validator's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// Whether queries, mailboxes and downloads are served without a credential.
    pub public_reads: bool,
    /// The signing keys that need no funds, and whose connections no account displaces.
    pub reserved_keys: Vec<PublicKey>,
    /// The URLs, beside its `rpc_url`, by which clients reach this validator.
    pub other_urls: Vec<String>,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self { public_reads: true, reserved_keys: Vec::new(), other_urls: Vec::new() }
    }
}

/// Why a request is anonymous.
#[derive(Clone, Debug, thiserror::Error)]
pub(super) enum CredentialError {
    #[error("the request has no gerdt-credential header with a valid signature")]
    Invalid,
    #[error("the credential's URL is neither this validator's rpc_url nor in its api.other_urls")]
    OtherAudience,
    #[error("the account {account} {UNAUTHORIZED_KEY_TEXT} {signer}")]
    UnauthorizedKey { account: AccountId, signer: PublicKey },
    #[error(
        "the account's balance, bonds, escrow and paid fees total {total}; min_bond is {min_bond}"
    )]
    InsufficientFunds { total: Amount, min_bond: Amount },
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// The inputs of a check that depend on the state, but not on the credential.
struct ChainRules {
    height: Height,
    min_bond: Amount,
    audiences: Vec<Hash>,
    reserved_keys: HashSet<PublicKey>,
}

pub(super) struct CredentialVerifier {
    genesis: Arc<Genesis>,
    pub chain_id: ChainId,
    operator_key: PublicKey,
    pub config: ApiConfig,
    get_state: Box<dyn Fn() -> Snapshot + Send + Sync>,
    /// Whether that state is recent enough to judge a credential.
    pub is_caught_up: Box<dyn Fn() -> bool + Send + Sync>,
    rules: Mutex<Option<Arc<ChainRules>>>,
}

impl CredentialVerifier {
    pub fn new(
        genesis: Arc<Genesis>,
        operator_key: PublicKey,
        config: ApiConfig,
        get_state: impl Fn() -> Snapshot + Send + Sync + 'static,
        is_caught_up: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        let (chain_id, get_state) = (genesis.compute_chain_id(), Box::new(get_state));
        let (is_caught_up, rules) = (Box::new(is_caught_up), Mutex::default());
        Self { genesis, chain_id, operator_key, config, get_state, is_caught_up, rules }
    }

    pub fn get_block_interval(&self) -> Duration {
        Duration::from_millis(self.genesis.parameters.block_interval_ms)
    }

    /// Returns the identity of `credential`, whose signature the caller has verified.
    pub fn resolve_identity(&self, credential: &Credential) -> Result<Identity, CredentialError> {
        let (state, Credential { account, signer, .. }) = ((self.get_state)(), *credential);
        let rules = self.load_rules(&state)?;
        // A Byzantine validator could otherwise take a watcher's share at every other validator.
        if !rules.audiences.contains(&credential.audience) {
            return Err(CredentialError::OtherAudience);
        }
        if rules.reserved_keys.contains(&signer) {
            let holder = Holder::ReservedKey(signer);
            return Ok(Identity { holder, signer: Some(signer), funds: rules.min_bond });
        }
        let policy = state.get_row::<KeyPolicies>(&account)?;
        let is_listed = policy.map_or(account == signer, |row| row.keys.contains_key(&signer));
        if !is_listed && state.get_row::<Authorizations>(&(account, signer))?.is_none() {
            return Err(CredentialError::UnauthorizedKey { account, signer });
        }
        // Keys are free, so an account must hold, or have paid as fees, enough for a challenge.
        let record = state.get_row::<Accounts>(&account)?.unwrap_or_default();
        let (funds, min_bond) = (record.balance + record.bonded, rules.min_bond);
        let mut total = Amount(funds.0.saturating_add(record.fees_paid.0));
        if total < min_bond {
            for (_, number) in state.scan_rows::<BatchNames>(&account, MAX_ESCROW_BATCH_COUNT)? {
                let escrow = state.get_row::<Batches>(&number)?.map_or(0, |batch| batch.escrow.0);
                total.0 = total.0.saturating_add(escrow);
            }
        }
        if total < min_bond {
            return Err(CredentialError::InsufficientFunds { total, min_bond });
        }
        Ok(Identity { holder: Holder::Account(account), signer: Some(signer), funds })
    }

    fn load_rules(&self, state: &Snapshot) -> Result<Arc<ChainRules>, StorageError> {
        let (mut cached, height) = (self.rules.lock(), state.get_height());
        if let Some(rules) = cached.as_ref().filter(|rules| rules.height >= height) {
            return Ok(rules.clone());
        }
        let validators = &self.genesis.load_validators(state)?.1.0;
        // A client that has not seen a change of the URL still signs for that of the genesis.
        let entries = validators.iter().chain(&self.genesis.validators.0);
        let own_entries = entries.filter(|entry| entry.operator_key == self.operator_key);
        let urls = own_entries.map(|entry| &entry.rpc_url).chain(&self.config.other_urls);
        let operator_keys = validators.iter().map(|entry| entry.operator_key);
        let rules = ChainRules {
            height,
            min_bond: self.genesis.load_parameters(state)?.1.min_bond,
            audiences: urls.map(|url| Credential::compute_audience(url)).collect(),
            reserved_keys: operator_keys.chain(self.config.reserved_keys.clone()).collect(),
        };
        Ok(cached.insert(rules.into()).clone())
    }
}
