use super::*;
use crate::test_votes::{create_proposal, create_shared_state, create_signer};
use crate::timeouts::ViewTimeouts;
use crate::{scheme::Scheme, wire::Digest};
use commonware_consensus::simplex::types::{
    ConflictingFinalize, ConflictingNotarize, Finalize, Notarize, Nullify, NullifyFinalize,
};
use commonware_runtime::{Clock, Runner, deterministic};

/// Returns each kind of evidence against `accused`. `author` signs the second vote of each.
fn create_evidence(accused: &Scheme, author: &Scheme) -> [Activity; 3] {
    let [first, second] = [1, 2].map(|hash_byte| create_proposal(0, 5, hash_byte));
    let nullify = Nullify::sign::<Digest>(accused, first.round).unwrap();
    let mut notarize = Notarize::sign(author, second.clone()).unwrap();
    let mut finalize = Finalize::sign(author, second).unwrap();
    notarize.attestation.signer = nullify.signer();
    finalize.attestation.signer = nullify.signer();
    let first_notarize = Notarize::sign(accused, first.clone()).unwrap();
    let first_finalize = Finalize::sign(accused, first).unwrap();
    [
        Activity::ConflictingNotarize(ConflictingNotarize::new(first_notarize, notarize)),
        Activity::ConflictingFinalize(ConflictingFinalize::new(first_finalize, finalize.clone())),
        Activity::NullifyFinalize(NullifyFinalize::new(nullify, finalize)),
    ]
}

#[test]
fn evidence_counts_only_if_the_accused_signed_both_votes_on_this_chain() {
    deterministic::Runner::default().start(|context| async move {
        let (shared, now) = (Arc::new(create_shared_state("a")), context.current());
        let (committee, interval) = (shared.get_committee(0), shared.block_interval);
        let observer = Observer {
            context,
            shared: shared.clone(),
            committee: committee.clone(),
            pacer: Pacer::new(interval, now).into(),
            parent_chain: Arc::default(),
            timeout_scale: TimeoutScale::new(ViewTimeouts::new(interval).leader, now).into(),
        };
        let accused = create_signer(&committee, 0);
        for (author, expected) in [
            (create_signer(&committee, 1), None),
            (create_signer(&create_shared_state("b").get_committee(0), 0), None),
            (accused.clone(), Some(committee.validators.0[0].operator_key)),
        ] {
            for activity in create_evidence(&accused, &author) {
                shared.update_status(|status| status.equivocations.clear());
                observer.observe_activity(&activity);
                let reported = shared.get_status().equivocations.pop();
                assert_eq!(reported.map(|equivocation| equivocation.validator), expected);
            }
        }
    });
}
