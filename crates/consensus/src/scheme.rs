//! The library's BLS multisignature scheme, signing only what a [`VotePermission`] allows.
//!
//! Filtering outgoing messages would not suffice: the engine also aggregates its own votes into
//! the certificates that it sends.

use crate::vote_permission::{VoteKind, VotePermission};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::{scheme::Namespace, types::Subject};
use commonware_cryptography::certificate::bls12381_multisig::{Certificate, Generic};
use commonware_cryptography::certificate::{self, AssemblyError, Attestation, Membership};
use commonware_cryptography::certificate::{Verification, Verifier};
use commonware_cryptography::{Digest, bls12381::primitives::variant};
use commonware_parallel::Strategy;
use commonware_utils::{N3f1, iter::NonEmpty, ordered::Set};
use rand::CryptoRng;

pub(crate) type PeerKey = commonware_cryptography::ed25519::PublicKey;
pub(crate) type Multisig = Generic<PeerKey, variant::MinSig, Namespace>;

#[derive(Clone, Debug)]
pub(crate) struct Scheme {
    /// Shared, because the engine clones its scheme for every view.
    pub multisig: std::sync::Arc<Multisig>,
    pub permission: VotePermission,
}

impl Verifier for Scheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = PeerKey;
    type Certificate = Certificate<variant::MinSig>;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        certificate: &Self::Certificate,
        _: &impl Strategy,
    ) -> bool {
        self.multisig.verify_certificate::<Self, _>(rng, subject, certificate)
    }

    fn is_batchable() -> bool {
        Multisig::is_batchable()
    }

    fn max_certificate_size(participant_count: u32) -> usize {
        Multisig::max_certificate_size(participant_count)
    }

    fn certificate_codec_config(&self) -> usize {
        self.multisig.certificate_codec_config()
    }

    fn certificate_codec_config_unbounded() -> usize {
        Multisig::certificate_codec_config_unbounded()
    }
}

impl certificate::Scheme for Scheme {
    type Signature = <variant::MinSig as variant::Variant>::Signature;

    fn me(&self) -> Option<Membership> {
        self.multisig.signer_index().map(Membership::Signer)
    }

    fn participants(&self) -> &Set<PeerKey> {
        self.multisig.participants()
    }

    fn sign<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        let kind = match subject {
            Subject::Notarize { .. } => VoteKind::Notarize,
            Subject::Nullify { .. } => VoteKind::Nullify,
            Subject::Finalize { .. } => VoteKind::Finalize,
        };
        self.permission
            .allows_vote(kind, subject.view().get())
            .then(|| self.multisig.sign(subject))?
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        _: &mut R,
        subject: Subject<'_, D>,
        attestation: &Attestation<Self>,
        _: &impl Strategy,
    ) -> bool {
        self.multisig.verify_attestation(subject, attestation)
    }

    fn verify_attestations<R: CryptoRng, D: Digest, I>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        attestations: I,
        strategy: &impl Strategy,
    ) -> Verification<Self>
    where
        I: IntoIterator<Item = Attestation<Self>, IntoIter: Send>,
    {
        self.multisig.verify_attestations(rng, subject, attestations, strategy)
    }

    fn optimistic_assemble<'a, R: CryptoRng, D: Digest, I, J>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Self::Certificate, Verification<Self>>
    where
        I: IntoIterator<Item = Attestation<Self>, IntoIter: ExactSizeIterator + Send>,
        J: IntoIterator<Item = &'a Attestation<Self>, IntoIter: Send>,
    {
        certificate::optimistic_assemble::<Self, _, D, _, _>(
            self, rng, subject, pending, verified, strategy,
        )
    }

    fn assemble<I: Iterator<Item = Attestation<Self>> + Send>(
        &self,
        attestations: NonEmpty<I>,
        _: &impl Strategy,
    ) -> Result<Self::Certificate, AssemblyError> {
        self.multisig.assemble::<Self, _>(attestations)
    }

    fn is_attributable() -> bool {
        Multisig::is_attributable()
    }
}
