//! Turns, reserved funds, the signature cache and overload.

use super::*;

#[test]
fn one_transaction_per_turn_is_pending_and_a_conflict_clears_no_bit() {
    let chain = TestChain::new();
    let claims = [0, 0, 1].map(|trace_seed| chain.sign_trace(LEASE_HOLDER, 0, trace_seed));
    let admissions = claims.each_ref().map(|claim| chain.admit_transaction(claim));
    assert_eq!(admissions, [Admission::Pending, Admission::Pending, Admission::Conflicting]);
    let selection = chain.select_transactions(&[]);
    assert_eq!((&selection.transactions[..], selection.drained), (&claims[..1], [true; 4]));

    // Another leader includes the rival, which invalidates the pending claim.
    chain.execute_block(vec![claims[2].clone()]);
    assert_eq!(chain.get_transaction_counts(), [0; 4]);
}

#[test]
fn funds_stay_reserved_until_the_transaction_leaves_the_pool() {
    let chain = TestChain::new();
    let sign_percentage = |salt, percent| {
        sign_transfer(&chain.genesis, 5, salt, Amount(INITIAL_BALANCE.0 / 100 * percent))
    };
    assert_eq!(chain.admit_transaction(&sign_percentage(0, 70)), Admission::Pending);
    assert_eq!(chain.admit_transaction(&sign_percentage(1, 40)), Admission::Conflicting);

    chain.execute_block(vec![sign_percentage(2, 50)]);
    assert_eq!(chain.get_transaction_counts(), [0; 4]);
    assert_eq!(chain.admit_transaction(&sign_percentage(1, 40)), Admission::Pending);
}

#[test]
fn a_forged_copy_neither_blocks_a_transaction_nor_inherits_its_verification() {
    let chain = TestChain::new();
    let valid = sign_transfer(&chain.genesis, 5, 0, Amount(1));
    let forged = Transaction { signature: Signature([1; 64]), ..valid.clone() };
    let admissions =
        chain.get_mempool().admit_transactions(vec![forged.clone(), valid.clone()], Origin::Client);
    assert_eq!(
        admissions.unwrap(),
        [Admission::Refused(Refusal::InvalidSignature), Admission::Pending]
    );
    let unverified = chain.get_mempool().record_proposal(&[valid, forged.clone()]);
    assert_eq!(unverified.iter().map(|item| item.2).collect::<Vec<_>>(), [forged.signature]);
}

#[test]
fn a_flood_on_one_job_makes_room_for_another() {
    let chain = TestChain::new().set_capacity(200_000);
    chain
        .execute_block((0..2).map(|job_index| chain.sign_claim(LEASE_HOLDER, job_index)).collect());
    // A client's excess would wait on disk instead.
    let admit_copy = |claim| {
        chain.get_mempool().admit_transactions(vec![claim], Origin::Peer).unwrap().remove(0)
    };
    let admissions = Vec::from_iter((10..20).map(|index| admit_copy(chain.sign_claim(index, 0))));
    assert_eq!(admissions[..5], vec![Admission::Pending; 5]);
    assert_eq!(admissions[5..], vec![Admission::Overloaded(Lane::Challenge); 5]);

    let challenge = chain.sign_claim(2, 1);
    assert_eq!(chain.admit_transaction(&challenge), Admission::Pending);
    assert_eq!(admit_copy(chain.sign_claim(20, 0)), Admission::Overloaded(Lane::Challenge));
    let selection = chain.select_transactions(&[]);
    assert_eq!((selection.transactions.len(), &selection.transactions[1]), (5, &challenge));
}

#[test]
fn an_admission_repeats_a_bounded_part_of_its_checks_under_one_lock() {
    let chain = TestChain::new();
    chain.execute_block(vec![chain.sign_claim(LEASE_HOLDER, 0)]);
    let mempool = chain.get_mempool();
    let state = RecordingState::new(mempool.contents.lock().state.clone());
    let checker = Checker::new(&chain.genesis, &state).unwrap();
    let mut admissions = vec![Admission::Conflicting; 30];
    let mut candidates = admissions.iter_mut().zip(10..40).map(|(admission, index)| {
        let challenge = chain.sign_claim(index, 0);
        let id = challenge.body.compute_id(&mempool.chain_id);
        let verdict = checker.check_transaction(&challenge, &id).unwrap().unwrap();
        ((id, challenge, verdict, admission), true)
    });
    let mut insert_candidates = || {
        let (contents, height) = (&mut mempool.contents.lock(), state.snapshot.get_height());
        mempool.insert_candidates(contents, &mut candidates, height, Origin::Peer).unwrap();
        candidates.len()
    };
    chain.execute_block(Vec::new());
    assert!((20..30).contains(&insert_candidates()));
    chain.execute_block(vec![chain.sign_claim(39, 0)]);
    while insert_candidates() > 0 {}
    assert!(matches!(admissions[39 - 10], Admission::Refused(_)));
    assert_eq!(chain.get_transaction_counts(), [0, 0, 29, 0]);
}
