//! The state during one block, with typed reads and writes. The other modules add the rules.

use crate::overlay::Overlay;

use crate::schema::{ChainState, ChainStates};
use crate::version::ProtocolVersion;
use borsh::BorshSerialize;
use gerdt_types::tables::{GraceEndHeights, KeyPart, Table};
use gerdt_types::{
    Amount, ChainId, Changes, Genesis, Hash, Height, KeyRange, Lane, Parameters, Refusal, Row,
    StateRead, StorageError, TableRead, TableRow, ValidatorSet, decode, encode, storage,
};
use std::{borrow::Cow, cell::Cell};

pub type Result<T, E = StorageError> = std::result::Result<T, E>;

/// Why an action has no [`Plan`].
pub enum PlanError {
    Refused(Refusal),
    Storage(StorageError),
}

impl From<Refusal> for PlanError {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<StorageError> for PlanError {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

/// Returns whether a test has planted the named fault. Outside tests it is the constant false.
macro_rules! is_planted {
    ($fault:ident) => {{
        #[cfg(test)]
        let is_planted = crate::tests::Fault::$fault.is_planted();
        #[cfg(not(test))]
        let is_planted = false;
        is_planted
    }};
}
pub(crate) use is_planted;

/// Returns `refusal` unless `condition` holds.
pub fn require_condition(condition: bool, refusal: Refusal) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(refusal) }
}

type Effect<'t> = Box<dyn FnOnce(&mut Ledger) -> Result<()> + 't>;

/// A valid action that has not been applied yet.
pub struct Plan<'t> {
    pub lane: Lane,
    /// What `effect` takes from the account's balance. It excludes the fee.
    pub debit: Amount,
    /// Whether a job's owner has paid the fee in advance (B3).
    pub is_prepaid: bool,
    /// What the action pays for beyond its size, at the minimum fee (B3).
    pub work_bytes: u64,
    /// Equal for actions of which only one can apply. Defaults to the transaction's identifier.
    pub conflict_key: Option<Hash>,
    pub effect: Effect<'t>,
}

pub type PlanResult<'t> = Result<Plan<'t>, PlanError>;

impl<'t> Plan<'t> {
    /// Creates a plan in the general lane that takes no funds.
    pub fn new(effect: impl FnOnce(&mut Ledger) -> Result<()> + 't) -> Self {
        let effect = Box::new(effect);
        Self {
            lane: Lane::General,
            debit: Amount::ZERO,
            is_prepaid: false,
            work_bytes: 0,
            conflict_key: None,
            effect,
        }
    }
}

/// The state while the block at `height` is applied.
pub struct Ledger<'a> {
    pub genesis: &'a Genesis,
    pub version: ProtocolVersion,
    /// The end of the grace period after an upgrade (U6), or 0.
    pub grace_end_height: Height,
    pub rules: Parameters,
    pub validators: Cow<'a, ValidatorSet>,
    /// The number of validator set changes so far.
    pub set_index: u32,
    pub height: Height,
    pub chain: ChainState,
    /// The row of that name, decoded once for all acknowledgements of the block.
    pub shard_holders: std::cell::OnceCell<Vec<storage::ShardHolder>>,
    /// Hashing the genesis is slow, so it is done at most once per block.
    pub chain_id: std::cell::OnceCell<ChainId>,
    pub state: Overlay<'a>,
    /// Reused by every typed read and write.
    key_buffer: Cell<Vec<u8>>,
}

impl<'a> Ledger<'a> {
    pub fn new(genesis: &'a Genesis, state: &'a dyn StateRead, height: Height) -> Result<Self> {
        let (set_index, validators) = genesis.load_validators(state)?;
        Ok(Self {
            genesis,
            version: ProtocolVersion(genesis.load_protocol_version(state)?),
            grace_end_height: state.get_row::<GraceEndHeights>(&())?.unwrap_or(0),
            rules: genesis.load_parameters(state)?.1,
            validators,
            set_index,
            height,
            chain: state.get_row::<ChainStates>(&())?.unwrap_or_default(),

            shard_holders: Default::default(),
            chain_id: Default::default(),
            state: Overlay::new(state),
            key_buffer: Cell::default(),
        })
    }

    pub fn into_changes(mut self) -> Changes {
        self.put_row::<ChainStates>(&(), &self.chain.clone());
        self.state.into_changes()
    }

    pub fn read_row<T: Table>(&self, key: &T::Key) -> Result<Option<Cow<'_, [u8]>>> {
        with_encoded_key::<T, _>(&self.key_buffer, key, |key| self.state.read_bytes(key))
    }

    pub fn get_row<T: Table>(&self, key: &T::Key) -> Result<Option<T::Value>> {
        Ok(self.read_row::<T>(key)?.as_deref().map(decode).transpose()?)
    }

    pub fn has_row<T: Table>(&self, key: &T::Key) -> Result<bool> {
        Ok(self.read_row::<T>(key)?.is_some())
    }

    /// Reads a row that another row refers to. Only a damaged store lacks it.
    pub fn get_existing_row<T: Table>(&self, key: &T::Key) -> Result<T::Value> {
        self.get_row::<T>(key)?
            .ok_or_else(|| StorageError(format!("row {:02x?} is missing", T::encode_key(key))))
    }

    pub fn get_first_row<T: Table>(&self, prefix: &impl KeyPart) -> Result<Option<TableRow<T>>> {
        Ok(self.state.scan_rows::<T>(prefix, 1)?.pop())
    }

    pub fn put_row<T: Table>(&mut self, key: &T::Key, value: &T::Value) {
        self.set_row::<T>(key, Some(value));
    }

    pub fn delete_row<T: Table>(&mut self, key: &T::Key) {
        self.set_row::<T>(key, None);
    }

    pub fn set_row<T: Table>(&mut self, key: &T::Key, value: Option<&T::Value>) {
        self.write_row::<T>(key, value);
    }

    /// Like [`Self::set_row`], for a borrowed form of the value that has the same encoding.
    pub fn write_row<T: Table>(&mut self, key: &T::Key, value: Option<&impl BorshSerialize>) {
        let append_value = value.map(|value| {
            |buffer: &mut Vec<u8>| value.serialize(buffer).expect("writing to a Vec cannot fail")
        });
        with_encoded_key::<T, _>(&self.key_buffer, key, |key| {
            self.state.write_with(key, append_value)
        });
    }

    /// Returns the encoding of a row that this block has written, for a change of equal length.
    pub fn find_written_row<T: Table>(&mut self, key: &T::Key) -> Option<&mut [u8]> {
        with_encoded_key::<T, _>(&self.key_buffer, key, |key| self.state.find_written_value(key))
    }

    /// Inserts an absent row or deletes a present one. Two calls in one block cancel each other.
    pub fn toggle_row<T: Table<Value = ()>>(&mut self, key: &T::Key, exists: bool) {
        with_encoded_key::<T, _>(&self.key_buffer, key, |key| self.state.toggle_key(key, exists));
    }

    /// Writes a row unless it has this value. Every write wakes the clients that follow its key.
    pub fn ensure_row<T: Table>(&mut self, key: &T::Key, value: &T::Value) -> Result<()> {
        if self.read_row::<T>(key)?.is_none_or(|old| old != encode(value)) {
            self.put_row::<T>(key, value);
        }
        Ok(())
    }

    pub fn delete_rows(&mut self, rows: Vec<Row>) {
        rows.into_iter().for_each(|(key, _)| self.state.write_bytes(&key, None));
    }
}

#[inline]
fn with_encoded_key<T: Table, R>(
    buffer: &Cell<Vec<u8>>,
    key: &T::Key,
    use_key: impl FnOnce(&[u8]) -> R,
) -> R {
    let mut bytes = buffer.take();
    bytes.clear();
    bytes.push(T::ID);
    key.write_key(&mut bytes);
    let output = use_key(&bytes);
    buffer.set(bytes);
    output
}

pub fn encode_row<T: Table>(key: &T::Key, value: &T::Value) -> Row {
    (T::encode_key(key), encode(value))
}

/// Returns the keys of `T` from the prefix `start` up to but excluding the prefix `end`.
pub fn get_key_range<T: Table>(start: &impl KeyPart, end: &impl KeyPart) -> KeyRange {
    KeyRange { start: T::get_prefix_range(start).start, end: Some(T::get_prefix_range(end).start) }
}
