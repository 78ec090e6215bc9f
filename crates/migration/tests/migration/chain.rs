//! A chain in memory. The ledger checks no signature, so its transactions have none.

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_legacy::types as old;
use gerdt_types::tables::{ActiveProtocolVersion, Replays, Table, Traces};
use gerdt_types::*;
use std::collections::BTreeMap;

pub type State = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Clone)]
pub struct TestChain {
    pub genesis: Genesis,
    pub state: State,
    pub height: Height,
    /// The last value of each row that the ledger has archived.
    archived_rows: State,
}

pub fn recode_value<T: BorshDeserialize>(value: &impl BorshSerialize) -> T {
    decode(&encode(value)).unwrap()
}

pub fn create_transaction(signer: PublicKey, action: Action) -> Transaction {
    let body = TransactionBody { signer, principal: None, expiry: None, action };
    Transaction { body, signature: Signature([0; 64]) }
}

impl TestChain {
    pub fn new(genesis: Genesis) -> Self {
        let changes = gerdt_migration::create_genesis_changes(&genesis).unwrap();
        let mut chain =
            Self { genesis, state: State::new(), height: 0, archived_rows: State::new() };
        chain.commit_changes(&changes);
        if chain.genesis.protocol_version < 3 {
            // Release 0.3.0 has activated version 3 at height 0.
            chain.state.insert(ActiveProtocolVersion::encode_key(&()), encode(&3u32));
            chain.state.insert(vec![200], encode(&1u64));
        }
        chain
    }

    fn commit_changes(&mut self, changes: &Changes) {
        // No recording is large enough for an index page.
        for page in archive::list_new_pages(changes).unwrap() {
            let add_row =
                |key: &[u8], value: &[u8]| _ = self.archived_rows.insert(key.into(), value.into());
            archive::visit_page_rows(&page, add_row).unwrap();
        }
        for (key, value) in changes.iter() {
            match value {
                Some(value) => self.state.insert(key.to_vec(), value.to_vec()),
                None => self.state.remove(key),
            };
        }
    }

    pub fn apply_block(&mut self, block: &Block) -> Changes {
        let changes = gerdt_migration::apply_block(&self.genesis, &self.state, block).unwrap();
        self.commit_changes(&changes);
        self.height = block.header.height;
        changes
    }

    /// Passes `block` through the decoding of consensus.
    pub fn apply_old_block(&mut self, mut block: old::Block) {
        block.header.transactions_hash = old::compute_transactions_hash(&block.transactions);
        self.apply_block(&Block::decode_verified(&encode(&block)).unwrap());
    }

    pub fn create_block(&self, transactions: Vec<Transaction>) -> Block {
        let header = Block::create_genesis(&Hash([0; 32])).header;
        Block::new(Header { height: self.height + 1, ..header }, transactions)
    }

    pub fn apply_transactions(&mut self, transactions: Vec<Transaction>) {
        self.apply_block(&self.create_block(transactions));
    }

    pub fn get_phase(&self) -> ChainPhase {
        self.genesis.load_phase(&self.state).unwrap()
    }

    pub fn list_operator_keys(&self) -> Vec<PublicKey> {
        let (_, validators) = self.genesis.load_validators(&self.state).unwrap();
        validators.0.iter().map(|validator| validator.operator_key).collect()
    }

    /// Activates the live rules. Returns the last state that has only rows of version 5.
    pub fn activate_protocol(&mut self) -> Self {
        let action = Action::ActivateProtocol { version: PROTOCOL_VERSION };
        self.apply_transactions(vec![create_transaction(self.list_operator_keys()[0], action)]);
        loop {
            let previous = self.clone();
            self.apply_transactions(Vec::new());
            if self.get_phase() != previous.get_phase() {
                return previous;
            }
        }
    }

    pub fn finish_migration(&mut self) {
        while self.get_phase() != ChainPhase::Live {
            self.apply_transactions(Vec::new());
        }
    }

    /// Applies a block at `height` in which every validator lets the earlier deadlines expire.
    pub fn expire_deadlines(&mut self, height: Height) {
        let set_index = self.genesis.load_validators(&self.state).unwrap().0;
        let watermark = Watermark { set_index, final_height: height - 1, end_heights: [height; 4] };
        let keys = self.list_operator_keys().into_iter();
        self.height = height - 1;
        self.apply_transactions(
            keys.map(|key| create_transaction(key, Action::Watermark(watermark))).collect(),
        );
    }

    /// Certifies one of the traces of each job that awaits a whole replay.
    pub fn attest_replays(&mut self) {
        let mut transactions = Vec::new();
        for (key @ (job, target), replay) in self.list_rows::<Replays>(&()) {
            // In a random recording more than f validators may have attested something else.
            let replay = Replay { attestations: Vec::new(), ..replay };
            self.state.insert(Replays::encode_key(&key), encode(&replay));
            let trace =
                self.list_rows::<Traces>(&job).pop().filter(|_| target == ReplayTarget::Job);
            if let Some(((_, trace_digest), trace)) = trace {
                let terminal_state = trace.terminal_state.into();
                let action =
                    Action::Attest(ReplayStatement::Job { job, trace_digest, terminal_state });
                let keys = self.list_operator_keys().into_iter();
                transactions.extend(keys.map(|key| create_transaction(key, action.clone())));
            }
        }
        self.apply_transactions(transactions);
    }

    pub fn find_row<T: Table>(&self, key: &T::Key) -> Option<T::Value> {
        self.state.get_row::<T>(key).unwrap().or(self.archived_rows.get_row::<T>(key).unwrap())
    }

    pub fn list_rows<T: Table>(&self, prefix: &impl tables::KeyPart) -> Vec<TableRow<T>> {
        let range = T::get_prefix_range(prefix);
        let rows = [&self.archived_rows, &self.state]
            .map(|rows| rows.scan_bytes(&range, usize::MAX).unwrap());
        State::from_iter(rows.concat()).scan_rows::<T>(prefix, usize::MAX).unwrap()
    }

    /// Reads a whole table with the frozen types.
    pub fn list_old_rows<T: old::tables::Table>(&self) -> Vec<old::TableRow<T>> {
        old::TableRead::scan_rows::<T>(&self.state, &(), usize::MAX).unwrap()
    }

    pub fn find_old_row<T: old::tables::Table>(&self, key: &T::Key) -> Option<T::Value> {
        old::TableRead::get_row::<T>(&self.state, key).unwrap()
    }
}
