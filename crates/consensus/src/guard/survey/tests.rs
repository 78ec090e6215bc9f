//! A forged reply that raised the tip would keep an honest validator from voting.

use super::*;
use crate::committee::Certificate;
use crate::test_votes::{create_finalization, create_proposal, create_shared_state};
use commonware_consensus::Viewable;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// Returns whether a reply with `encoding` counts in a survey of epoch 0, and the view of `tip`.
fn deliver_reply(tip: &mut Tip, committee: &Committee, encoding: &[u8]) -> (bool, Option<u64>) {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let is_counted = add_reply(tip, rng, committee, 0, vec![encoding.to_vec()]).is_some();
    (is_counted, tip.certificate.as_ref().map(|certificate| certificate.view().get()))
}

#[test]
fn a_forged_reply_neither_counts_nor_raises_the_tip() {
    let [committee, other_chain] =
        ["a", "b"].map(|name| create_shared_state(name).get_committee(0));
    let mut tip = Tip::default();
    let mut deliver_certificate =
        |certificate: Certificate| deliver_reply(&mut tip, &committee, &certificate.encode());
    assert_eq!(deliver_certificate(create_finalization(&committee, 0, 5)), (true, Some(5)));

    let Certificate::Finalization(mut altered) = create_finalization(&committee, 0, 5) else {
        unreachable!()
    };
    altered.proposal = create_proposal(0, u64::MAX, 1);
    for forged in [
        Certificate::Finalization(altered),
        create_finalization(&committee, 1, 9),
        create_finalization(&other_chain, 0, 9),
    ] {
        assert_eq!(deliver_certificate(forged), (false, Some(5)));
    }
    assert_eq!(deliver_certificate(create_finalization(&committee, 0, 2)), (true, Some(5)));
    assert_eq!(deliver_certificate(create_finalization(&committee, 0, 9)), (true, Some(9)));
}

#[test]
fn fuzzed_replies_never_raise_the_tip() {
    let committee = create_shared_state("a").get_committee(0);
    gerdt_fuzz::fuzz_decoder(1000, &[create_finalization(&committee, 0, 5).encode()], |bytes| {
        assert_eq!(deliver_reply(&mut Tip::default(), &committee, bytes), (false, None));
        committee.decode_certificate(bytes.to_vec().into()).is_some()
    });
}
