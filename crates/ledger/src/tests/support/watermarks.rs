//! The watermarks of a [`TestChain`]'s validators (T3).

use super::TestChain;
use crate::{apply_block, has_deadline_between};
use gerdt_types::{
    Action, Height, InclusionHeights, Signature, Transaction, TransactionBody, Watermark,
};

impl TestChain {
    /// Returns what the validator at `index` signs on the state before the open block.
    pub fn create_watermark(&self, index: usize, end_heights: InclusionHeights) -> Transaction {
        let (set_index, validators) = self.genesis.load_validators(&self.state).unwrap();
        let action =
            Action::Watermark(Watermark { set_index, final_height: self.height - 1, end_heights });
        let signer = validators.0[index].operator_key;
        let body = TransactionBody { signer, principal: None, expiry: None, action };
        Transaction { body, signature: Signature([0; 64]) }
    }

    /// Returns the watermarks of validators that each vouch for all earlier heights in `drained`.
    pub fn create_watermarks(
        &self,
        indexes: impl IntoIterator<Item = usize>,
        drained: [bool; 4],
    ) -> Vec<Transaction> {
        let end_heights = drained.map(|is_drained| self.height * Height::from(is_drained));
        indexes.into_iter().map(|index| self.create_watermark(index, end_heights)).collect()
    }

    /// Returns what a quorum sends for the `drained` lanes if a deadline awaits it. The watermarks
    /// take a block to arrive, so a deadline d expires in block d + 2.
    pub fn create_due_watermarks(&self, drained: [bool; 4]) -> Vec<Transaction> {
        let end_heights = drained.map(|is_drained| (self.height - 1) * Height::from(is_drained));
        if !has_deadline_between(&self.state, &[0; 4], &end_heights).unwrap() {
            return Vec::new();
        }
        let quorum_count = self.genesis.load_validators(&self.state).unwrap().1.get_quorum_count();
        (0..quorum_count).map(|index| self.create_watermark(index, end_heights)).collect()
    }

    /// Ends the open block with no watermarks but those in `transactions`.
    pub fn end_block_with(&mut self, transactions: Vec<Transaction>) {
        let block = self.create_block(self.get_proposer(), [false; 4], transactions);
        self.commit_block(apply_block(&self.genesis, &self.state, &block).unwrap());
    }

    /// Ends the open block with a watermark for every lane from each of `indexes`.
    pub fn end_vouched_block(&mut self, indexes: impl IntoIterator<Item = usize>) {
        self.end_block_with(self.create_watermarks(indexes, [true; 4]));
    }
}
