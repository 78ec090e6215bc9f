//! Decides which requests count as an account's, apart from the others of their address.

use super::connections::ConnectionTable;
use gerdt_store::Snapshot;
use gerdt_types::api::Credential;
use gerdt_types::tables::{Accounts, Authorizations};
use gerdt_types::{AccountId, ChainId, Genesis, Hash, PublicKey, StorageError, TableRead};
use hyper::header::HeaderValue;
use std::{collections::HashSet, net::IpAddr, sync::Arc, time::Duration};

/// A level of the tree in which siblings share capacity equally: addresses, their accounts, and
/// each account's audiences.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum GroupKey {
    Address(IpAddr),
    /// `None` stands for the requests without a credential.
    Account(Option<AccountId>),
    Audience(Hash),
}

/// Returns the path from an address to the group of `credential`.
pub(super) fn list_group_keys(credential: &Credential) -> [GroupKey; 2] {
    [GroupKey::Account(Some(credential.account)), GroupKey::Audience(credential.audience)]
}

pub(super) struct CredentialVerifier {
    genesis: Arc<Genesis>,
    chain_id: ChainId,
    get_state: Box<dyn Fn() -> Snapshot + Send + Sync>,
}

impl CredentialVerifier {
    pub fn new(
        genesis: Arc<Genesis>,
        get_state: impl Fn() -> Snapshot + Send + Sync + 'static,
    ) -> Self {
        Self { chain_id: genesis.compute_chain_id(), genesis, get_state: Box::new(get_state) }
    }

    /// Returns the credential in `header` if it counts. `last_verified` is the connection's last one
    /// with a valid signature, which is not verified again.
    pub fn verify_header(
        &self,
        header: &HeaderValue,
        last_verified: &mut Option<Credential>,
    ) -> Option<Credential> {
        if last_verified.is_none_or(|credential| credential.format_header() != *header) {
            *last_verified = Credential::verify_header(&self.chain_id, header.as_bytes());
        }
        // The request's own reads report a storage error.
        last_verified.filter(|credential| {
            self.is_eligible(credential.account, credential.signer).unwrap_or(false)
        })
    }

    /// Removes the ineligible credentials from `table` once per block interval. One `min_bond` could
    /// otherwise move through many accounts, whose connections would all keep their groups.
    pub async fn recheck_credentials(self: Arc<Self>, table: ConnectionTable) {
        let interval = Duration::from_millis(self.genesis.parameters.block_interval_ms);
        loop {
            tokio::time::sleep(interval).await;
            let mut ineligible_signers = HashSet::new();
            for (account, signer) in table.list_signers() {
                if matches!(self.is_eligible(account, signer), Ok(false)) {
                    ineligible_signers.insert((account, signer));
                }
                tokio::task::consume_budget().await;
            }
            table.remove_credentials(&ineligible_signers);
        }
    }

    /// Keys are free, so an account must hold, or have paid as fees, enough for a challenge.
    fn is_eligible(&self, account: AccountId, signer: PublicKey) -> Result<bool, StorageError> {
        let state = (self.get_state)();
        let Some(record) = state.get_row::<Accounts>(&account)? else { return Ok(false) };
        let total = (record.balance + record.bonded).0.saturating_add(record.fees_paid.0);
        Ok(total >= self.genesis.load_parameters(&state)?.1.min_bond.0
            && (account == signer
                || state.get_row::<Authorizations>(&(account, signer))?.is_some()))
    }
}
