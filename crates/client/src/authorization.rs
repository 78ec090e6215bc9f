//! The keys of an account, and its authorizations of workers and submitters.

use crate::{BatchError, Client, ClientError, Signer, Verified, WriteError};
use gerdt_types::{
    AccountId, Action, Amount, KeyPolicy, KeyRole, PublicKey,
    tables::{KeyFees, KeyPolicies, Table},
};

impl Client {
    pub async fn fetch_key_policy(&self, account: AccountId) -> Result<KeyPolicy, ClientError> {
        let policy = self.get_row::<KeyPolicies>(&account).await?.value;
        Ok(policy.unwrap_or_else(|| KeyPolicy::create_initial(account)))
    }

    /// Refuses a `signer` without any of `roles` by a proof. A validator's refusal would prove nothing.
    pub async fn validate_roles(
        &self,
        signer: &Signer,
        roles: &[KeyRole],
    ) -> Result<(), BatchError> {
        let validate_policy = || async {
            let policy = self.fetch_key_policy(signer.get_account()).await?;
            Ok(policy
                .validate_roles(signer.get_public_key(), roles)
                .map_err(WriteError::Refused)?)
        };
        self.validate_with_refresh(validate_policy).await
    }

    /// Refuses a `signer` whose limit would stop it before it has spent `fees`.
    pub async fn validate_key_fees(&self, signer: &Signer, fees: Amount) -> Result<(), BatchError> {
        let (account, key) = (signer.get_account(), signer.get_public_key());
        let policy = self.fetch_key_policy(account).await?;
        if policy.limits_fees(&key) {
            let Verified { height, value } = self.get_row::<KeyFees>(&(account, key)).await?;
            let total =
                value.unwrap_or_default().add_amount(&self.fetch_parameters().await?, height, fees);
            total.validate_limit(&policy).map_err(WriteError::Refused)?;
        }
        Ok(())
    }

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
