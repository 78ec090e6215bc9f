//! Real votes and certificates of a simulated validator set, for unit tests.

use crate::committee::{Certificate, Committee, Finalization, decode_key};
use crate::simulation::{SimulatedIdentity, create_genesis};
use crate::{handle::SharedState, wire::Digest};
use crate::{scheme::Scheme, vote_permission::VotePermission};
use commonware_consensus::simplex::types::{Finalize, Proposal};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_parallel::Sequential;
use commonware_utils::iter::NonEmpty;
use gerdt_types::Genesis;

/// Returns the state of the first of four validators.
pub fn create_shared_state(chain_name: &str) -> SharedState {
    let genesis = Genesis { chain_name: chain_name.into(), ..create_genesis(4, 1000) };
    SharedState::new(&genesis, decode_key(&genesis.validators.0[0].operator_key.0)).unwrap()
}

pub fn create_signer(committee: &Committee, index: u8) -> Scheme {
    let identity = SimulatedIdentity(index);
    let operator_key = identity.create_operator_key().get_public_key();
    let multisig = committee.create_signer(&operator_key, &[identity.create_consensus_key()]);
    Scheme { multisig: multisig.unwrap().into(), permission: VotePermission::Unrestricted }
}

pub fn create_proposal(epoch: u64, view: u64, hash_byte: u8) -> Proposal<Digest> {
    let round = Round::new(Epoch::new(epoch), View::new(view));
    Proposal::new(round, View::new(view - 1), Digest([hash_byte; 32]))
}

pub fn create_finalization(committee: &Committee, epoch: u64, view: u64) -> Certificate {
    let votes = [0, 1, 2].map(|index| {
        Finalize::sign(&create_signer(committee, index), create_proposal(epoch, view, 1)).unwrap()
    });
    let votes = NonEmpty::try_new(votes.iter()).unwrap();
    let finalization = Finalization::from_finalizes(&committee.verifier, votes, &Sequential);
    Certificate::Finalization(finalization.unwrap())
}
