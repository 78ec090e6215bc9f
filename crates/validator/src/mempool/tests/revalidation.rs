//! Entries that a block invalidates without including them.

use super::*;

const SYBIL_INDEXES: std::ops::Range<u8> = 10..40;
/// A key that acts for each of [`SYBIL_INDEXES`].
const WORKER_INDEX: u8 = 5;

impl TestChain {
    /// Creates a chain with a claim on job 0, and a backlog of transfers that stay valid.
    fn with_backlog() -> Self {
        let chain = Self::new();
        chain.execute_block(vec![chain.sign_claim(LEASE_HOLDER, 0)]);
        let transfers = (0..5000).map(|salt| sign_transfer(&chain.genesis, 3, salt, Amount(1)));
        chain.get_mempool().admit_transactions(transfers.collect(), Origin::Peer).unwrap();
        chain
    }

    pub fn sign_challenge(
        &self,
        account_index: u8,
        key_index: u8,
        expiry: Option<Expiry>,
    ) -> Transaction {
        let action = self.sign_claim(account_index, 0).body.action;
        let principal = Some(get_account_key(account_index).get_public_key());
        let (chain_id, key) = (self.genesis.compute_chain_id(), get_account_key(key_index));
        Transaction::sign(&chain_id, &key, principal, expiry, action)
    }

    fn sign_authorizations(&self, is_authorized: bool) -> Vec<Transaction> {
        let worker = get_account_key(WORKER_INDEX).get_public_key();
        let action = Action::AuthorizeWorker { worker, is_authorized };
        SYBIL_INDEXES.map(|index| sign_action(&self.genesis, index, 0, action.clone())).collect()
    }

    pub fn get_next_expiry(&self) -> Option<Expiry> {
        Some(Expiry { height: self.writer.executed_state.borrow().get_height() + 1, salt: 0 })
    }

    /// Asserts that `block` removes all of `challenges`, but not an older and valid one.
    fn assert_block_removes(
        &self,
        challenges: impl Iterator<Item = Transaction>,
        block: Vec<Transaction>,
    ) {
        for challenge in [self.sign_claim(2, 0)].into_iter().chain(challenges) {
            assert_eq!(self.admit_transaction(&challenge), Admission::Pending);
        }
        self.execute_block(block);
        assert_eq!(self.get_transaction_counts(), [0, 1, 0, 5000]);
    }
}

#[test]
fn challenges_leave_with_the_block_at_their_expiry_height() {
    let chain = TestChain::with_backlog();
    let expiry = chain.get_next_expiry();
    let challenges = SYBIL_INDEXES.map(|index| chain.sign_challenge(index, index, expiry));
    chain.assert_block_removes(challenges, Vec::new());
}

#[test]
fn challenges_leave_with_the_block_that_takes_their_funds() {
    let chain = TestChain::with_backlog();
    let amount = INITIAL_BALANCE - Amount::from_units(1);
    let withdrawals = SYBIL_INDEXES.map(|index| sign_transfer(&chain.genesis, index, 0, amount));
    let challenges = SYBIL_INDEXES.map(|index| chain.sign_claim(index, 0));
    chain.assert_block_removes(challenges, withdrawals.collect());
}

#[test]
fn challenges_leave_with_the_block_that_revokes_their_key() {
    let chain = TestChain::with_backlog();
    chain.execute_block(chain.sign_authorizations(true));
    let challenges = SYBIL_INDEXES.map(|index| chain.sign_challenge(index, WORKER_INDEX, None));
    chain.assert_block_removes(challenges, chain.sign_authorizations(false));
}

#[test]
fn a_challenge_keeps_its_funds_before_an_older_transfer() {
    let chain = TestChain::with_backlog();
    let half = Amount(INITIAL_BALANCE.0 / 2);
    let transfer = sign_transfer(&chain.genesis, 2, 0, half - Amount::from_units(1));
    assert_eq!(chain.admit_transaction(&transfer), Admission::Pending);
    chain.assert_block_removes([].into_iter(), vec![sign_transfer(&chain.genesis, 2, 1, half)]);
}

#[test]
fn the_oldest_entries_leave_although_no_row_that_they_read_has_changed() {
    let chain = TestChain::with_backlog();
    chain.insert_invalid_moves(100);
    chain.assert_block_removes([].into_iter(), Vec::new());
}

#[test]
fn a_general_transaction_leaves_8_blocks_after_the_one_that_takes_its_name() {
    let chain = TestChain::with_backlog();
    let [pending, included] = [1, 2].map(|cents| {
        let action = Action::NamedTransfer {
            name: "rent".into(),
            recipient: RECIPIENT,
            amount: Amount(cents),
        };
        sign_action(&chain.genesis, 4, 0, action)
    });
    assert_eq!(chain.admit_transaction(&pending), Admission::Pending);
    chain.execute_block(vec![included]);
    (0..8).for_each(|_| chain.execute_block(Vec::new()));
    assert_eq!(chain.get_transaction_counts(), [0, 0, 0, 5000]);
}
