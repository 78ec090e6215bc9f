//! Authorizations and revocations of worker and submitter keys.

use crate::{Client, Signer, WriteError};
use gerdt_types::{AccountId, Action, PublicKey, tables::Table};

impl Client {
    /// Submits `create_action(key)` for each of `keys` whose row in `T` disagrees with
    /// `is_authorized`, and returns their number.
    pub async fn update_authorizations<T: Table<Key = (AccountId, PublicKey)>>(
        &self,
        signer: &Signer,
        keys: &[PublicKey],
        is_authorized: bool,
        create_action: impl Fn(PublicKey) -> Action,
    ) -> Result<usize, WriteError> {
        let row_keys = Vec::from_iter(keys.iter().map(|&key| (signer.get_account(), key)));
        let list_actions = async || -> Result<Vec<_>, WriteError> {
            let rows = keys.iter().zip(self.get_rows::<T>(&row_keys).await?.value);
            let changes = rows.filter(|(_, row)| row.is_some() != is_authorized);
            Ok(changes.map(|(&key, _)| create_action(key)).collect())
        };
        let mut actions = list_actions().await?;
        // A stale state must not skip a key.
        if actions.len() < keys.len() {
            self.submit_barrier(signer).await?;
            actions = list_actions().await?;
        }
        let outcomes = self.submit_actions(signer, actions).await;
        Ok(outcomes.into_iter().collect::<Result<Vec<_>, _>>()?.len())
    }
}
