//! The verifier that clients use, against certificates that the consensus library made.

use crate::cluster::{create_genesis, create_validator_set, run_cluster};
use blst::min_sig::{AggregatePublicKey, PublicKey};
use bytes::Bytes;
use commonware_codec::{DecodeExt, EncodeFixed};
use commonware_consensus::simplex::scheme::Namespace;
use commonware_consensus::simplex::types::{Proposal, Subject};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::bls12381::primitives::{group::Private, ops, variant::MinSig};
use commonware_cryptography::{blake3::Digest, certificate::Subject as _};
use gerdt_consensus::simulation::SimulatedIdentity;
use gerdt_types::certificate::*;
use gerdt_types::{Block, Genesis, Hash, Header, ValidatorInfo, ValidatorSetError};

/// Values of several bytes exercise the variable-length integers of the signed message.
fn create_header() -> Header {
    Header { height: 7, epoch: 300, view: 70_000, ..Block::create_genesis(&Hash([1; 32])).header }
}

/// Aggregates the library's votes of the first `signer_count` validators on [`create_header`].
fn sign_with_library(
    genesis: &Genesis,
    signer_count: u8,
    create_subject: fn(&Proposal<Digest>) -> Subject<'_, Digest>,
) -> FinalityProof {
    let header = create_header();
    let round = Round::new(Epoch::new(header.epoch), View::new(header.view));
    let proposal =
        Proposal::new(round, View::new(header.view - 1), Digest(header.compute_hash().0));
    let subject = create_subject(&proposal);
    let namespace = Namespace::new(&create_vote_namespace(&genesis.compute_chain_id()));
    let votes = (0..signer_count).map(|index| {
        let scalar = SimulatedIdentity(index).create_consensus_key().to_scalar();
        let key = Private::decode(Bytes::copy_from_slice(&scalar)).unwrap();
        ops::sign_message::<MinSig>(&key, subject.namespace(&namespace), &subject.message())
    });
    let certificate = Certificate {
        view: header.view,
        parent_view: header.view - 1,
        signer_bitmap: create_signer_bitmap(genesis.validators.0.len(), 0..signer_count.into()),
        signature: votes.reduce(|sum, vote| sum + &vote).unwrap().encode_fixed(),
    };
    FinalityProof { headers: vec![header], certificate }
}

fn create_finalization(genesis: &Genesis, signer_count: u8) -> FinalityProof {
    sign_with_library(genesis, signer_count, |proposal| Subject::Finalize { proposal })
}

const INVALID_SIGNATURE: FinalityError = FinalityError::InvalidSignature { height: 7 };

#[test]
fn the_proofs_of_a_running_cluster_verify() {
    run_cluster(1, create_genesis(10, 4), async |cluster| {
        cluster.wait_for_blocks(9).await;
        let verifier = FinalityVerifier::new(&cluster.genesis).unwrap();
        for (header, proof) in cluster.nodes[0].application.0.lock().executed.values() {
            assert_eq!(verifier.verify(proof.as_ref().unwrap()), Ok(header));
        }
    });
}

#[test]
fn only_a_quorum_of_finalize_votes_on_this_chain_verifies() {
    let genesis = create_genesis(10, 1000);
    let verifier = FinalityVerifier::new(&genesis).unwrap();
    let proof = create_finalization(&genesis, 7);
    assert_eq!(verifier.verify(&proof), Ok(&create_header()));
    let keys = Vec::from_iter((0..7).map(|index| SimulatedIdentity(index).create_consensus_key()));
    assert_eq!(FinalityProof::sign(&genesis, vec![create_header()], &keys), proof);

    let notarization = sign_with_library(&genesis, 10, |proposal| Subject::Notarize { proposal });
    let nullification =
        sign_with_library(&genesis, 10, |proposal| Subject::Nullify { round: proposal.round });
    let other_genesis = Genesis { chain_name: "other".into(), ..genesis.clone() };
    for proof in [notarization, nullification, create_finalization(&other_genesis, 10)] {
        assert_eq!(verifier.verify(&proof), Err(INVALID_SIGNATURE));
    }
    let expected = FinalityError::NoQuorum { signer_count: 6, quorum_count: 7 };
    assert_eq!(verifier.verify(&create_finalization(&genesis, 6)), Err(expected));
}

#[test]
fn every_altered_field_of_a_proof_is_rejected() {
    use FinalityError::*;
    type Alteration = fn(&mut FinalityProof);
    const MALFORMED_BITMAP: FinalityError = MalformedSignerBitmap { validator_count: 10 };
    let cases: [(Alteration, FinalityError); 14] = [
        (|proof| proof.headers.clear(), NoHeader),
        (|proof| proof.headers.push(create_header()), BrokenChain { height: 7 }),
        (|proof| proof.headers[0].state.root.0[0] ^= 1, INVALID_SIGNATURE),
        (|proof| proof.headers[0].epoch += 1, INVALID_SIGNATURE),
        (
            |proof| proof.headers[0].next_validators = Some(create_validator_set(0..1)),
            INVALID_SIGNATURE,
        ),
        (
            |proof| proof.headers[0].validator_set_index = 1,
            UnknownValidatorSet { index: 1, latest_index: 0 },
        ),
        (|proof| proof.certificate.view += 1, INVALID_SIGNATURE),
        (|proof| proof.certificate.parent_view -= 1, INVALID_SIGNATURE),
        (|proof| proof.certificate.signer_bitmap[1] = 0b1, INVALID_SIGNATURE),
        (|proof| proof.certificate.signer_bitmap[1] = 0b100, MALFORMED_BITMAP),
        (|proof| proof.certificate.signer_bitmap.push(0), MALFORMED_BITMAP),
        (|proof| proof.certificate.signer_bitmap.truncate(1), MALFORMED_BITMAP),
        (|proof| proof.certificate.signature = [0; 48], INVALID_SIGNATURE),
        // The point at infinity.
        (
            |proof| {
                proof.certificate.signature =
                    std::array::from_fn(|index| if index == 0 { 0xc0 } else { 0 })
            },
            INVALID_SIGNATURE,
        ),
    ];
    let genesis = create_genesis(10, 1000);
    let verifier = FinalityVerifier::new(&genesis).unwrap();
    for (alter_proof, expected) in cases {
        let mut proof = create_finalization(&genesis, 7);
        alter_proof(&mut proof);
        assert_eq!(verifier.verify(&proof), Err(expected));
    }
}

#[test]
fn a_rogue_key_is_refused() {
    // The attacker registers its key minus the others', so that the sum of all keys is its own.
    let mut genesis = create_genesis(4, 1000);
    let [honest_validators @ .., attacker] = &mut genesis.validators.0[..] else { unreachable!() };
    let decode_key = |validator: &ValidatorInfo| {
        AggregatePublicKey::from_public_key(
            &PublicKey::uncompress(&validator.consensus_key).unwrap(),
        )
    };
    let mut rogue_key = decode_key(attacker);
    honest_validators.iter().for_each(|validator| rogue_key.sub_aggregate(&decode_key(validator)));
    attacker.consensus_key = rogue_key.to_public_key().compress().to_vec();

    let expected = ValidatorSetError::InvalidProofOfPossession { name: "validator-3".into() };
    assert_eq!(FinalityVerifier::new(&genesis).unwrap_err(), expected);
    let message = run_cluster(2, genesis, async |cluster| cluster.wait_for_exit(0).await);
    assert_eq!(message, expected.to_string());
}

#[test]
fn malformed_validator_sets_are_refused() {
    type Alteration = fn(&mut Vec<ValidatorInfo>);
    let cases: [(Alteration, &str); 10] = [
        (|set| set.clear(), "the set has 0 validators"),
        (|set| set.resize(129, set[0].clone()), "the set has 129 validators"),
        (|set| set[1].name = "x".repeat(257), "validator 1: name exceeds 256 bytes"),
        (|set| set[1].peer_address = "host".into(), "not of the form host:port"),
        (|set| set[1].peer_address = "-host:1".into(), "not of the form host:port"),
        (|set| set[1].operator_key = set[0].operator_key, "the same operator_key"),
        (|set| set[1].consensus_key = set[0].consensus_key.clone(), "the same consensus_key"),
        (|set| set[1].operator_key.0 = [2; 32], "not an Ed25519 public key"),
        (|set| set[1].consensus_key.truncate(5), "proof_of_possession does not match"),
        (
            |set| set[1].operator_key = set.pop().unwrap().operator_key,
            "proof_of_possession does not match",
        ),
    ];
    for (alter_set, expected) in cases {
        let mut validators = create_validator_set(0..4);
        validators.0[0].peer_address = "node-0.example:9000".into();
        assert_eq!(validators.validate(), Ok(()));
        alter_set(&mut validators.0);
        let message = validators.validate().unwrap_err().to_string();
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
}

#[test]
fn fuzzed_proofs_are_rejected() {
    let genesis = create_genesis(10, 1000);
    let verifier = FinalityVerifier::new(&genesis).unwrap();
    let sample = gerdt_types::encode(&create_finalization(&genesis, 7));
    gerdt_fuzz::fuzz_decoder(2000, &[sample], |bytes| {
        let Ok(proof) = gerdt_types::decode(bytes) else { return false };
        assert!(verifier.verify(&proof).is_err(), "{proof:?}");
        true
    });
}
