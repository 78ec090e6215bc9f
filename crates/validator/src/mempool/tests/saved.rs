//! Challenges whose sender dies after their admission.

use super::*;

impl TestChain {
    /// Creates a chain on which the lease holder has claimed the first two jobs.
    fn with_claims(lane_capacity_bytes: usize) -> Self {
        let chain = Self::new().set_capacity(lane_capacity_bytes);
        chain.execute_block((0..2).map(|index| chain.sign_claim(LEASE_HOLDER, index)).collect());
        chain
    }

    /// Runs a tick after a resync with peers that have lost the same transactions.
    pub fn finish_resync(&self) {
        self.get_mempool().contents.lock().pool.lane_syncs.fill(LaneSync::Synced);
        self.get_mempool().restore_challenges().unwrap();
    }
}

#[test]
fn an_admitted_challenge_survives_a_power_loss() {
    let chain = TestChain::with_claims(1 << 20);
    let challenges = [0, 1].map(|job_index| chain.sign_claim(2, job_index));
    // A peer's copy arrives first, so the client's is answered without any check.
    chain.get_mempool().admit_transactions(challenges[..1].to_vec(), Origin::Peer).unwrap();
    for challenge in &challenges {
        assert_eq!(chain.admit_transaction(challenge), Admission::Pending);
    }

    let chain = chain.restart_after_power_loss();
    chain.finish_resync();
    let Selection { transactions, drained } = chain.select_transactions(&[]);
    assert_eq!((transactions.len(), drained), (2, [true; 4]));
    assert!(challenges.iter().all(|challenge| transactions.contains(challenge)));

    // The next write deletes the rows of the included challenges.
    chain.execute_block(transactions);
    chain.finish_resync();
    chain.admit_transaction(&chain.sign_claim(3, 0));
    let range = KeyRange::from_prefix(b"challenge/".to_vec());
    assert_eq!(chain.writer.store.scan_local(&range, 10).unwrap().len(), 1);
}

#[test]
fn an_evicted_challenge_holds_the_watermark_until_it_is_included() {
    let chain = TestChain::with_claims(200_000);
    chain.execute_block((0..2).map(|job_index| chain.sign_claim(10, job_index)).collect());
    // The honest challenge is the newest on the flooded job, so one on another job evicts it.
    let honest_challenge = chain.sign_claim(2, 0);
    let flood = (11..15).map(|account_index| chain.sign_claim(account_index, 0));
    for challenge in flood.chain([honest_challenge.clone(), chain.sign_claim(11, 1)]) {
        assert_eq!(chain.admit_transaction(&challenge), Admission::Pending);
    }

    let get_end_height = || chain.compute_end_heights()[Lane::Dispute as usize];
    let held_height = get_end_height();
    for has_capacity in [false, true] {
        chain.finish_resync();
        let transactions = chain.select_transactions(&[]).transactions;
        assert_eq!(transactions.contains(&honest_challenge), has_capacity);
        assert_eq!(get_end_height(), held_height);
        chain.execute_block(transactions);
    }
    chain.finish_resync();
    assert!(get_end_height() > held_height);
}
