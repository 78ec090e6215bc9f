//! Validator set changes: the spare validator leaves, returns and rotates its key, repeatedly.

use super::history::{Observation, read_time_ms};
use super::load::{Load, POLL_INTERVAL, RecordingClient};
use anyhow::{Context, Result};
use gerdt_client::{Signer, Verified, files};
use gerdt_devnet::Node;
use gerdt_types::tables::{ActiveValidators, ValidatorChanges};
use gerdt_types::{Action, ValidatorSet, certificate::ConsensusKey};
use gerdt_validator::{ValidatorConfig, get_next_key_path};
use std::sync::atomic::Ordering;
use tokio::time::sleep;

impl Load {
    pub fn load_operators(&self) -> Result<Vec<Signer>> {
        (self.validators.iter())
            .map(|node| Ok(files::read_key(&load_config(node)?.operator_key_file)?.into()))
            .collect()
    }
}

impl RecordingClient {
    /// Changes the set until the load has ended and `spare` is a member. `rotates_keys` requires
    /// an injector, which restarts `spare`.
    pub async fn change_validators(self, spare: Node, rotates_keys: bool) -> Result<()> {
        let load = &self.load;
        let operators = load.load_operators()?;
        let (mut set_index, mut validators) = self.wait_for_validator_set(0).await.value;
        let index = validators.find_index(&spare.account);
        let index = index.with_context(|| format!("{} is not in the validator set", spare.name))?;
        let mut entry = validators.0[usize::from(index)].clone();
        let key_path = load_config(&spare)?.consensus_key_file;
        let changes = [Change::Remove, Change::Add, Change::RotateKey];
        let mut preloads_key = false;
        for &change in changes[..if rotates_keys { 3 } else { 2 }].iter().cycle() {
            if change != Change::Add && !load.is_active() {
                break;
            }
            let new_key = (change == Change::RotateKey).then(ConsensusKey::generate);
            if let Some(key) = &new_key {
                entry.consensus_key = key.get_public_key();
                entry.proof_of_possession = key.create_proof_of_possession(&spare.account);
                // Both procedures in turn.
                preloads_key = !preloads_key;
                if preloads_key {
                    files::write_consensus_key(&get_next_key_path(&key_path), key)?;
                }
            }
            validators.0.retain(|validator| validator.operator_key != spare.account);
            validators.0.extend((change != Change::Remove).then(|| entry.clone()));
            // Every validator gets another index, which exposes any use of an old one.
            validators.0.rotate_left(1);

            let start_ms = read_time_ms();
            self.approve_validators(&operators, set_index, &validators).await;
            load.is_change_pending.store(true, Ordering::Relaxed);
            if let Some(key) = &new_key
                && !preloads_key
            {
                self.install_key(&spare, key).await?;
            }
            set_index += 1;
            let Verified { height, value: (_, active) } =
                self.wait_for_validator_set(set_index).await;
            if new_key.is_some() && preloads_key {
                std::fs::rename(get_next_key_path(&key_path), &key_path)?;
            }
            load.is_change_pending.store(false, Ordering::Relaxed);
            let reply = Observation::ValidatorChange { change, is_approved: active == validators };
            load.history.record_event(&self.name, "change validators", start_ms, Ok(reply));

            // The manual requires repair to finish between changes.
            for node in load.list_honest_validators() {
                if validators.find_index(&node.account).is_some() {
                    load.wait_for_recovery(node, height).await;
                }
            }
        }
        Ok(())
    }

    /// Replaces the key once `spare` reports that it is retired. A proven read could deadlock:
    /// the block that proves the change may need a vote with the new key.
    async fn install_key(&self, spare: &Node, key: &ConsensusKey) -> Result<()> {
        while !self
            .load
            .fetch_status(spare)
            .await
            .is_ok_and(|status| status.get_states().is_outside_set)
        {
            sleep(POLL_INTERVAL).await;
        }
        let temporary_path = spare.get_file_path("rotated.key");
        files::write_consensus_key(&temporary_path, key)?;
        std::fs::rename(temporary_path, load_config(spare)?.consensus_key_file)?;
        self.load.restart_request.notify_one();
        Ok(())
    }

    async fn approve_validators(&self, operators: &[Signer], set_index: u32, next: &ValidatorSet) {
        let action = Action::ApproveValidators { set_index, validators: next.clone() };
        let read_approval = || self.client.get_row::<ValidatorChanges>(&set_index);
        while !read_approval().await.is_ok_and(|row| row.value.is_some()) {
            // Exactly a quorum, because the ledger may refuse any later approval.
            let current = self.client.get_validators();
            let transactions: Vec<_> = (operators.iter())
                .filter(|signer| current.find_index(&signer.get_account()).is_some())
                .take(current.get_quorum_count())
                .map(|signer| self.client.sign_action(signer, action.clone()))
                .collect();
            self.client.submit_transactions(&transactions).await;
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn wait_for_validator_set(&self, min_index: u32) -> Verified<(u32, ValidatorSet)> {
        loop {
            if let Ok(row) = self.client.get_row::<ActiveValidators>(&()).await {
                let value = row.value.unwrap_or_else(|| (0, self.load.genesis.validators.clone()));
                if value.0 >= min_index {
                    return Verified { height: row.height, value };
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// What a validator set change does to the spare validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Remove,
    Add,
    RotateKey,
}

fn load_config(validator: &Node) -> Result<ValidatorConfig> {
    Ok(files::load_config(&validator.get_config_path())?)
}
