//! Validation of a genesis, and the state at height 0.

use crate::ledger::encode_row;
use gerdt_types::limits::MAX_STEP_LIMIT;
use gerdt_types::tables::{Accounts, ProgramCaps};
use gerdt_types::{
    Account, Amount, Changes, CurrencyError, Genesis, Parameters, PublicKey, Refusal,
    UnsupportedVersion, ValidatorSetError, validate_name, validate_protocol_version,
    validate_range,
};

/// With these maxima no sum of heights and no product of prices overflows.
const MAX_DURATION_BLOCKS: u64 = 1 << 32;
const MAX_PRICE: u64 = 1 << 40;
const MAX_PRICE_MULTIPLIER: u64 = 1000;
/// A dissection of this arity is as large as the largest trace.
const MAX_DISSECTION_ARITY: u64 = 1024;

/// Why no chain can start from a genesis.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error(transparent)]
    WrongProtocolVersion(#[from] UnsupportedVersion),
    #[error(transparent)]
    InvalidCurrency(#[from] CurrencyError),
    #[error(transparent)]
    InvalidValidators(#[from] ValidatorSetError),
    #[error("the balances sum to more than {}", Amount(u64::MAX))]
    SupplyOverflow,
    #[error(transparent)]
    InvalidField(#[from] Refusal),
}

/// Checks everything that nodes and clients assume of `genesis`.
pub fn validate_genesis(genesis: &Genesis) -> Result<(), GenesisError> {
    validate_protocol_version(genesis.protocol_version)?;
    validate_name("chain_name", &genesis.chain_name)?;
    genesis.get_amount_format()?;
    let mut balances = genesis.balances.values().copied();
    balances.try_fold(Amount::ZERO, Amount::checked_add).ok_or(GenesisError::SupplyOverflow)?;
    validate_parameters(&genesis.parameters, genesis.protocol_version)?;
    // The chain id of an earlier genesis would not cover them.
    let max_cap_count = if genesis.protocol_version < 4 { 0 } else { u64::MAX };
    validate_range(
        "the number of program_caps",
        genesis.program_caps.len() as u64,
        0..=max_cap_count,
    )?;
    validate_rates(genesis.program_caps.values())?;
    // Release 0.1.0 accepted such keys, and a genesis never changes.
    if genesis.protocol_version >= 2 {
        genesis.balances.keys().try_for_each(PublicKey::validate_order)?;
        genesis.validators.validate_key_orders()?;
    }
    Ok(genesis.validators.validate()?)
}

pub fn validate_rates<'a>(mut rates: impl Iterator<Item = &'a u64>) -> Result<(), Refusal> {
    rates.try_for_each(|&rate| validate_range("steps_per_second", rate, 1..=MAX_STEP_LIMIT))
}

pub fn validate_parameters(rules: &Parameters, protocol_version: u32) -> Result<(), Refusal> {
    let watch_core_counts = if protocol_version < 4 { 0..=0 } else { 1..=u32::MAX.into() };
    [
        ("block_interval_ms", rules.block_interval_ms, 1..=60_000),
        ("epoch_length_blocks", rules.epoch_length_blocks, 2..=MAX_DURATION_BLOCKS),
        ("steps_per_block", rules.steps_per_block, 1..=MAX_STEP_LIMIT),
        ("min_stride_steps", rules.min_stride_steps, 1..=MAX_STEP_LIMIT),
        ("dissection_arity", rules.dissection_arity.into(), 2..=MAX_DISSECTION_ARITY),
        ("base_lease_blocks", rules.base_lease_blocks, 1..=MAX_DURATION_BLOCKS),
        ("base_window_blocks", rules.base_window_blocks, 1..=MAX_DURATION_BLOCKS),
        ("base_game_blocks", rules.base_game_blocks, 1..=MAX_DURATION_BLOCKS),
        ("base_replay_blocks", rules.base_replay_blocks, 1..=MAX_DURATION_BLOCKS),
        ("verification_blocks", rules.verification_blocks, 1..=MAX_DURATION_BLOCKS),
        ("base_widening_blocks", rules.base_widening_blocks, 0..=MAX_DURATION_BLOCKS),
        ("retention_blocks", rules.retention_blocks, 1..=MAX_DURATION_BLOCKS),
        ("result_retention_blocks", rules.result_retention_blocks, 1..=MAX_DURATION_BLOCKS),
        ("prefetch_steps", rules.prefetch_steps, 0..=MAX_STEP_LIMIT),
        ("min_bond", rules.min_bond.0, 1..=MAX_PRICE),
        ("limit_to_bond_ratio", rules.limit_to_bond_ratio, 1..=u64::MAX),
        ("steps_per_minor_unit", rules.steps_per_minor_unit, 1..=u64::MAX),
        ("replay_price_multiplier", rules.replay_price_multiplier, 1..=MAX_PRICE_MULTIPLIER),
        ("min_fee_per_kib", rules.min_fee_per_kib.0, 1..=MAX_PRICE),
        ("slot_deposit", rules.slot_deposit.0, 1..=MAX_PRICE),
        ("lease_penalty", rules.lease_penalty.0, 1..=rules.slot_deposit.0),
        ("watch_cores", rules.watch_cores, watch_core_counts),
    ]
    .into_iter()
    .try_for_each(|(field, value, range)| validate_range(field, value, range))
}

/// Returns the writes that turn an empty state into the state at height 0.
pub fn create_genesis_changes(genesis: &Genesis) -> Changes {
    let rows = genesis.balances.iter().map(|(account, &balance)| {
        encode_row::<Accounts>(account, &Account { balance, ..Account::default() })
    });
    let caps =
        genesis.program_caps.iter().map(|(program, cap)| encode_row::<ProgramCaps>(program, cap));
    rows.chain(caps).map(|(key, value)| (key, Some(value))).collect()
}
