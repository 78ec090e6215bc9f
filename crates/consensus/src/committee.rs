//! A validator set in the consensus library's terms.
//!
//! The library numbers participants by sorted operator key, while headers and certificates use
//! the order of the [`ValidatorSet`].

use crate::scheme::{Multisig, Scheme};
use crate::{vote_permission::VotePermission, wire::Digest};
use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, EncodeFixed, Read};
use commonware_consensus::simplex;
use commonware_consensus::simplex::elector::{Config, Elector, RoundRobin};
use commonware_consensus::types::{Epoch, Participant, Round, View};
use commonware_cryptography::certificate::Scheme as _;
use commonware_utils::ordered::BiMap;
use gerdt_types::certificate::{self, ConsensusKey, FinalityProof};
use gerdt_types::certificate::{create_signer_bitmap, create_vote_namespace};
use gerdt_types::{ChainId, Header, PublicKey, ValidatorIndex, ValidatorSet, hash_value};
use std::sync::Arc;

pub(crate) use crate::scheme::PeerKey;

pub(crate) type Activity = simplex::types::Activity<Scheme, Digest>;
pub(crate) type Vote = simplex::types::Vote<Scheme, Digest>;
pub(crate) type Certificate = simplex::types::Certificate<Scheme, Digest>;
pub(crate) type Finalization = simplex::types::Finalization<Scheme, Digest>;

/// Decodes a key that `gerdt_types` generated or validated.
pub(crate) fn decode_key<T: Read<Cfg = ()>>(bytes: &[u8]) -> T {
    T::decode(Bytes::copy_from_slice(bytes)).expect("both libraries accept the same keys")
}

pub(crate) fn to_public_key(key: &PeerKey) -> PublicKey {
    PublicKey(key.encode_fixed())
}

/// A validated validator set.
pub(crate) struct Committee {
    chain_id: ChainId,
    /// The value of [`Header::validator_set_index`].
    pub index: u32,
    pub validators: Arc<ValidatorSet>,
    /// Verifies votes and certificates; it cannot sign.
    pub verifier: Arc<Scheme>,
}

impl Committee {
    pub fn new(chain_id: ChainId, index: u32, validators: &ValidatorSet) -> Self {
        let multisig =
            Multisig::verifier(&create_vote_namespace(&chain_id), decode_keys(validators));
        let verifier =
            Scheme { multisig: multisig.into(), permission: VotePermission::Unrestricted };
        Self { chain_id, index, validators: validators.clone().into(), verifier: verifier.into() }
    }

    /// Returns the scheme that signs for `operator_key`, if its key is among `consensus_keys`.
    pub fn create_signer(
        &self,
        operator_key: &PublicKey,
        consensus_keys: &[ConsensusKey],
    ) -> Option<Multisig> {
        let validator = &self.validators.0[usize::from(self.validators.find_index(operator_key)?)];
        let consensus_key =
            consensus_keys.iter().find(|key| validator.consensus_key == key.get_public_key())?;
        let namespace = create_vote_namespace(&self.chain_id);
        let private_key = decode_key(&consensus_key.to_scalar());
        Multisig::signer(&namespace, decode_keys(&self.validators), private_key)
    }

    /// Returns the leader order of `epoch`. Shuffling keeps adjacent faulty validators from
    /// leading consecutive views in every epoch.
    pub fn create_leader_order(&self, epoch: u64) -> RoundRobin {
        RoundRobin::shuffled(&hash_value("leader-order", &(self.chain_id, epoch)).0)
    }

    /// Returns the leaders of the views of `epoch` from `first_view` on.
    pub fn get_leaders(&self, epoch: u64, first_view: u64) -> impl Iterator<Item = PublicKey> {
        self.get_leader_keys(epoch, first_view).map(to_public_key)
    }

    /// Like [`Self::get_leaders`], in the library's terms.
    pub fn get_leader_keys(&self, epoch: u64, first_view: u64) -> impl Iterator<Item = &PeerKey> {
        let participants = self.verifier.participants();
        let elector = Config::<Scheme>::build(self.create_leader_order(epoch), participants);
        (first_view..u64::MAX).map(move |view| {
            let leader = elector.elect(Round::new(Epoch::new(epoch), View::new(view)), ());
            &participants[usize::from(leader)]
        })
    }

    /// Returns the library's index of `peer`, if it is a member.
    pub fn find_participant(&self, peer: &PeerKey) -> Option<usize> {
        self.verifier.participants().position(peer)
    }

    /// Decodes a certificate without verifying it.
    pub fn decode_certificate(&self, encoding: Bytes) -> Option<Certificate> {
        Certificate::decode_cfg(encoding, &self.validators.0.len()).ok()
    }

    pub fn get_operator_key(&self, participant: Participant) -> PublicKey {
        to_public_key(&self.verifier.participants()[usize::from(participant)])
    }

    pub fn get_index(&self, member: &PublicKey) -> ValidatorIndex {
        self.validators.find_index(member).expect("every participant is in the validator set")
    }

    /// Converts a verified `finalization` of `header` to the form that clients verify, if this is
    /// the set that `header` names.
    pub fn create_proof(
        &self,
        header: &Header,
        finalization: &Finalization,
    ) -> Option<FinalityProof> {
        if header.validator_set_index != self.index {
            return None;
        }
        let Finalization { proposal, certificate } = finalization;
        let signers = certificate.signers.iter();
        let signers = signers.map(|signer| self.get_index(&self.get_operator_key(signer)));
        let signature = certificate.signature.get().expect("a verified signature decodes");
        let certificate = certificate::Certificate {
            view: proposal.round.view().get(),
            parent_view: proposal.parent.get(),
            signer_bitmap: create_signer_bitmap(self.validators.0.len(), signers),
            signature: signature.encode_fixed(),
        };
        Some(FinalityProof { headers: vec![header.clone()], certificate })
    }
}

fn decode_keys<K: Read<Cfg = ()> + Eq + std::hash::Hash>(
    validators: &ValidatorSet,
) -> BiMap<PeerKey, K> {
    let keys: Vec<_> = (validators.0.iter())
        .map(|member| (decode_key(&member.operator_key.0), decode_key(&member.consensus_key)))
        .collect();
    keys.try_into().expect("a validated set has no duplicate key")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simulation::{SimulatedIdentity, create_validator_set};
    use gerdt_types::{Hash, decode, encode};

    /// An approved set that the library cannot decode would stop every validator.
    #[test]
    fn fuzzed_validator_sets_are_refused_or_usable() {
        let consensus_key = SimulatedIdentity(0).create_consensus_key();
        let mut samples = vec![create_validator_set(0..1); 3];
        // A point of small order, and a non-canonical encoding.
        samples[1].0[0].operator_key = PublicKey([0; 32]);
        samples[2].0[0].operator_key = PublicKey([0xff; 32]);
        gerdt_fuzz::fuzz_decoder(1000, &Vec::from_iter(samples.iter().map(encode)), |bytes| {
            let Ok(mut validators) = decode::<ValidatorSet>(bytes) else { return false };
            for member in &mut validators.0 {
                member.proof_of_possession =
                    consensus_key.create_proof_of_possession(&member.operator_key);
            }
            if validators.validate().is_err() {
                return false;
            }
            let leader = Committee::new(Hash([1; 32]), 0, &validators).get_leaders(0, 1).next();
            assert_eq!(leader, Some(validators.0[0].operator_key));
            true
        });
    }

    #[test]
    fn fuzzed_peer_addresses_are_refused_or_usable() {
        let mut member = SimulatedIdentity(0).create_info();
        let longest = format!("{0}.{0}.{0}.{1}:1", "a".repeat(63), "b".repeat(61));
        gerdt_fuzz::fuzz_decoder(20_000, &["node-0.example:7600", "1.2.3:4", &longest], |bytes| {
            member.peer_address = String::from_utf8_lossy(bytes).into();
            let Some((host, _)) = member.split_dns_address() else { return false };
            assert!(commonware_utils::Hostname::try_from(host).is_ok(), "{host}");
            true
        });
    }
}
