//! The durable record of which chain a data directory holds, how its validator set changed, and
//! which validators have equivocated.

use crate::peer_set::PeerSet;
use crate::{ConsensusError, Runtime, committee::PeerKey, handle::SharedState};
use bytes::Bytes;
use commonware_p2p::Blocker;
use commonware_storage::metadata::{Config, Metadata};
use commonware_utils::sequence::U64;
use gerdt_types::certificate::{FinalityProof, FinalityVerifier};
use gerdt_types::{ChainId, decode, encode};
use std::sync::Arc;
use tracing::info;

/// The version of everything that consensus stores. The library's formats are part of it.
pub(crate) const STORAGE_VERSION: u32 = 1;
/// Holds ([`STORAGE_VERSION`], chain id), in every version.
const IDENTITY_KEY: U64 = U64::new(0);
/// Holds the proofs of all known validator set changes.
const CHANGES_KEY: U64 = U64::new(1);
/// Holds the evidence against each equivocator.
const EQUIVOCATIONS_KEY: U64 = U64::new(2);

pub(crate) struct Membership<E: Runtime> {
    shared: Arc<SharedState>,
    /// `None` after a failed write.
    metadata: tokio::sync::Mutex<Option<Metadata<E, U64, Bytes>>>,
    /// The lock orders updates, so that an older validator set never replaces a newer one.
    peers: parking_lot::Mutex<PeerSet>,
}

impl<E: Runtime> Membership<E> {
    /// Checks that the data directory belongs to this chain and version, and loads the changes.
    pub async fn open(
        context: E,
        shared: Arc<SharedState>,
        peers: PeerSet,
    ) -> Result<Self, ConsensusError> {
        let config = Config { partition: "chain".into(), codec_config: (..).into() };
        let mut metadata: Metadata<_, _, Bytes> =
            Metadata::init(context, config).await.map_err(ConsensusError::from_storage)?;
        if let Some(identity) = metadata.get(&IDENTITY_KEY) {
            check_identity(identity, &shared.chain_id)?;
        } else {
            let identity = encode(&(STORAGE_VERSION, shared.chain_id)).into();
            let result = metadata.put_sync(IDENTITY_KEY, identity).await;
            metadata = result.map_err(ConsensusError::from_storage)?;
        }
        if let Some(encoding) = metadata.get(&CHANGES_KEY) {
            let mut verifier = FinalityVerifier::clone(&shared.get_verifier());
            for change in decode::<Vec<_>>(encoding).map_err(ConsensusError::from_storage)? {
                verifier.add_change(change).map_err(ConsensusError::from_storage)?;
            }
            shared.set_verifier(verifier);
        }
        if let Some(encoding) = metadata.get(&EQUIVOCATIONS_KEY) {
            let equivocations = decode(encoding).map_err(ConsensusError::from_storage)?;
            shared.update_status(|status| status.equivocations = equivocations);
        }
        Ok(Self { shared, metadata: Some(metadata).into(), peers: peers.into() })
    }

    /// Stores and adopts `proof` if it proves the next unknown change; otherwise ignores it. A
    /// `sender` of a forged proof is disconnected, which bounds the signature checks it can cause.
    pub async fn add_change(
        &self,
        proof: FinalityProof,
        sender: Option<PeerKey>,
    ) -> Result<(), ConsensusError> {
        let mut slot = self.metadata.lock().await;
        let mut verifier = FinalityVerifier::clone(&self.shared.get_verifier());
        let set_index = proof.headers.last().map(|header| header.validator_set_index as usize);
        // Every peer sends the same change, so repeats are dropped before any signature check.
        if set_index != Some(verifier.get_changes().len()) {
            return Ok(());
        }
        if let Err(error) = verifier.add_change(proof) {
            let sender = sender.ok_or_else(|| ConsensusError::from_storage(&error))?;
            let mut oracle = self.peers.lock().get_oracle();
            commonware_p2p::block!(oracle, sender, %error, "invalid set change");
            return Ok(());
        }
        write_entry(&mut slot, CHANGES_KEY, encode(&verifier.get_changes())).await?;
        info!(validator_count = verifier.get_validators().0.len(), "adopted a new validator set");
        self.shared.set_verifier(verifier);
        self.update_peers();
        Ok(())
    }

    /// Adopts the valid changes that the application supplies, until a write fails.
    pub async fn adopt_supplied_changes(&self) -> Result<(), ConsensusError> {
        loop {
            self.shared.supplied_changes_signal.notified().await;
            let changes = std::mem::take(&mut *self.shared.supplied_changes.lock());
            let mut verifier = FinalityVerifier::clone(&self.shared.get_verifier());
            for change in changes.into_iter().skip(verifier.get_changes().len()) {
                if verifier.add_change(change.clone()).is_err() {
                    break;
                }
                self.add_change(change, None).await?;
            }
        }
    }

    /// Stores each new equivocation, until a write fails.
    pub async fn store_equivocations(&self) -> Result<(), ConsensusError> {
        loop {
            self.shared.equivocation_signal.notified().await;
            let encoding = encode(&self.shared.get_status().equivocations);
            write_entry(&mut *self.metadata.lock().await, EQUIVOCATIONS_KEY, encoding).await?;
        }
    }

    /// Connects to the latest known validators and to those of the previous epoch, who may still
    /// need its last block.
    pub fn update_peers(&self) {
        let peers = self.peers.lock();
        let verifier = self.shared.get_verifier();
        let previous_epoch = self.shared.get_status().epoch.saturating_sub(1);
        let latest = verifier.get_validators();
        let former_members = (verifier.get_epoch_validators(previous_epoch).1.0.iter())
            .filter(|validator| latest.find_index(&validator.operator_key).is_none());
        peers.set_peers(latest.0.iter().chain(former_members));
    }
}

async fn write_entry<E: Runtime>(
    slot: &mut Option<Metadata<E, U64, Bytes>>,
    key: U64,
    value: Vec<u8>,
) -> Result<(), ConsensusError> {
    let metadata = slot.take().ok_or(ConsensusError::TaskStopped("membership"))?;
    *slot = Some(metadata.put_sync(key, value.into()).await.map_err(ConsensusError::from_storage)?);
    Ok(())
}

fn check_identity(identity: &[u8], chain_id: &ChainId) -> Result<(), ConsensusError> {
    match decode::<(u32, ChainId)>(identity).map_err(ConsensusError::from_storage)? {
        (STORAGE_VERSION, stored) if stored == *chain_id => Ok(()),
        (STORAGE_VERSION, stored) => {
            Err(ConsensusError::OtherChain { stored, configured: *chain_id })
        }
        (stored, _) => {
            Err(ConsensusError::IncompatibleStorageVersion { stored, supported: STORAGE_VERSION })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_storage_version_is_refused() {
        let chain_id = gerdt_types::Hash([1; 32]);
        let error = check_identity(&encode(&(2u32, chain_id)), &chain_id).unwrap_err();
        let expected = "the data directory has storage version 2; this binary supports 1";
        assert_eq!(error.to_string(), expected);
    }
}
