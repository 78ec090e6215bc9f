//! Blocks under the frozen rules, the last of which is the activation.

use crate::{Result, recode_value};
use gerdt_legacy::types as old;
use gerdt_types::tables::{ActiveProtocolVersion, Migrations, Table};
use gerdt_types::{
    Block, ChainId, Changes, Genesis, Hash, KeyRange, LIVE_ROW_VERSION, MigrationProgress,
    PROTOCOL_VERSION, PublicKey, Row, Signature, StateRead, StorageError, encode,
};

/// A live state as the frozen rules read it.
pub(crate) struct FrozenState<'a> {
    state: &'a dyn StateRead,
    /// After the activation the row has a version that those rules refuse, so they get their last.
    hides_version: bool,
}

impl<'a> FrozenState<'a> {
    pub fn from_migrating_state(state: &'a dyn StateRead) -> Self {
        Self { state, hides_version: true }
    }
}

impl old::StateRead for FrozenState<'_> {
    fn get_bytes(&self, key: &[u8]) -> Result<Option<Vec<u8>>, old::StorageError> {
        if self.hides_version && key == [ActiveProtocolVersion::ID] {
            return Ok(Some(encode(&old::PROTOCOL_VERSION)));
        }
        self.state.get_bytes(key).map_err(|error| old::StorageError(error.0))
    }

    fn scan_bytes(
        &self,
        old::KeyRange { start, end }: &old::KeyRange,
        max_rows: usize,
    ) -> Result<Vec<Row>, old::StorageError> {
        let range = KeyRange { start: start.clone(), end: end.clone() };
        self.state.scan_bytes(&range, max_rows).map_err(|error| old::StorageError(error.0))
    }
}

pub(crate) fn convert_error(error: old::StorageError) -> StorageError {
    StorageError(error.0)
}

/// Refuses a `state` whose next block has neither frozen nor live rules.
pub fn validate_executable_state(genesis: &Genesis, state: &dyn StateRead) -> Result<()> {
    match genesis.load_protocol_version(state)? {
        old::MIN_EXECUTABLE_PROTOCOL_VERSION.. => Ok(()),
        version => Err(StorageError(format!(
            "the state has protocol version {version}, but this binary executes only versions {} to \
             {PROTOCOL_VERSION}; keep data_dir, run release 0.3.0 on it until version 3 is active, \
             and then upgrade",
            old::MIN_EXECUTABLE_PROTOCOL_VERSION
        ))),
    }
}

/// A block as the releases decode it.
pub struct FrozenBlock(old::Block);

impl FrozenBlock {
    /// Fails if no release could decode `block`.
    pub fn decode(block: &Block) -> Result<Self> {
        let transactions = gerdt_types::decode(&block.encode_transactions())?;
        Ok(Self(old::Block { header: recode_value(&block.header)?, transactions }))
    }

    pub fn find_activated_version(&self) -> Option<u32> {
        self.0.find_activated_version()
    }

    /// Returns the first protocol version whose release can decode every transaction.
    pub fn get_min_protocol_version(&self) -> u32 {
        let actions = self.0.transactions.iter().map(|transaction| &transaction.body.action);
        actions.map(old::Action::get_min_protocol_version).max().unwrap_or(0)
    }

    /// Returns the estimates of release 0.5.0.
    pub fn list_costs_us(&self) -> Vec<u64> {
        self.0.transactions.iter().map(gerdt_legacy::estimate_base_cost_us).collect()
    }

    /// Returns each transaction's signer, identifier and signature.
    pub fn list_signatures(&self, chain_id: &ChainId) -> Vec<(PublicKey, Hash, Signature)> {
        let signatures = self.0.transactions.iter().map(|old::Transaction { body, signature }| {
            let id = body.compute_id(&old::Hash(chain_id.0));
            (PublicKey(body.signer.0), Hash(id.0), Signature(signature.0))
        });
        signatures.collect()
    }
}

/// Returns the version to which `block` ends the frozen rules, if it has no other transaction. A
/// validator of release 0.6.0 proposes version 6, and its block may win.
pub fn find_migration_version(block: &Block) -> Option<u32> {
    let is_live = |version: &u32| (LIVE_ROW_VERSION..=PROTOCOL_VERSION).contains(version);
    block.find_activated_version().filter(is_live).filter(|_| block.transactions.len() == 1)
}

/// The activation block first takes the state to version 5, as release 0.5.0 did.
pub(crate) fn apply_block(
    genesis: &Genesis,
    state: &dyn StateRead,
    block: &Block,
) -> Result<Changes> {
    let (FrozenBlock(mut old_block), mut rows) = (FrozenBlock::decode(block)?, Vec::new());
    if let Some(version) = find_migration_version(block) {
        old_block.transactions[0].body.action =
            old::Action::ActivateProtocol { version: old::PROTOCOL_VERSION };
        rows.push((ActiveProtocolVersion::encode_key(&()), encode(&version)));
        rows.push((Migrations::encode_key(&()), encode(&MigrationProgress::default())));
    } else if let Some(version) = old_block.find_activated_version() {
        gerdt_types::validate_protocol_version(version)?;
    }
    let state = FrozenState { state, hides_version: false };
    let changes = gerdt_legacy::apply_block(&recode_value(genesis)?, &state, &old_block);
    let rows = rows.iter().map(|(key, value)| (&key[..], Some(&value[..])));
    Ok(changes.map_err(convert_error)?.iter().chain(rows).collect())
}

/// Applies the header of `block` under the rules of version 5, if those have work left that no live
/// row could represent.
pub(crate) fn finish_pending_work(
    genesis: &Genesis,
    state: &dyn StateRead,
    block: &Block,
) -> Result<Option<Changes>> {
    let state = FrozenState::from_migrating_state(state);
    if !gerdt_legacy::has_pending_work(&state).map_err(convert_error)? {
        return Ok(None);
    }
    let block = old::Block { header: recode_value(&block.header)?, transactions: Vec::new() };
    let changes = gerdt_legacy::apply_block(&recode_value(genesis)?, &state, &block);
    Ok(Some(changes.map_err(convert_error)?.iter().collect()))
}
