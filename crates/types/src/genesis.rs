//! The genesis, which fixes a chain's validators, funds and rules.

use crate::{AccountId, Amount, ChainId, Hash, ValidatorSet, hash_value};
use std::collections::BTreeMap;

wire_types! {
    /// The root of trust of every node and client.
    #[serde(deny_unknown_fields)]
    pub struct Genesis {
        /// The version of the first block. See [`Genesis::load_protocol_version`] for later ones.
        pub protocol_version: u32,
        pub chain_name: String,
        /// Adversarial behaviour runs only on a chain that sets this.
        pub is_test_network: bool,
        /// ISO 4217 code of all amounts.
        pub currency: String,
        pub validators: ValidatorSet,
        pub balances: BTreeMap<AccountId, Amount>,
        pub parameters: Parameters,
        /// By program, the highest rate in steps per second that its windows assume (C9).
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        pub program_caps: BTreeMap<Hash, u64>,
    }

    /// The tunable rules of a chain. Validators can change most of them (V5).
    #[derive(Copy)]
    #[serde(deny_unknown_fields)]
    pub struct Parameters {
        /// The minimum time between blocks (T1).
        pub block_interval_ms: u64,
        pub epoch_length_blocks: u64,
        /// The rate of a program that has no declared rate, and the cap of one that has no cap (C9).
        pub steps_per_block: u64,
        pub min_stride_steps: u64,
        /// k, the number of parts in a dissection (D2).
        pub dissection_arity: u32,
        /// The part of a lease that does not grow with the job.
        pub base_lease_blocks: u64,
        /// The part of W that does not grow with the job (C6).
        pub base_window_blocks: u64,
        /// The part of G that does not grow with the job (D4).
        pub base_game_blocks: u64,
        /// The part of R that does not grow with the job (D6).
        pub base_replay_blocks: u64,
        /// How long after a job's first claim its window waits for the verifiers (C6).
        pub verification_blocks: u64,
        /// The part of a replay's expected time that does not grow with its steps (D7).
        pub base_widening_blocks: u64,
        /// How long a settled job keeps its claims, traces, games and timeline.
        pub retention_blocks: u64,
        /// How long after its claim validators keep a result's shards (R5).
        pub result_retention_blocks: u64,
        /// The backlog per core from which a worker gets no further lease.
        pub prefetch_steps: u64,
        /// The floor of a bond (B2).
        pub min_bond: Amount,
        /// A bond grows by the job's payout limit over this number (B2).
        pub limit_to_bond_ratio: u64,
        /// The steps of execution that one minor unit buys (B2, B4).
        pub steps_per_minor_unit: u64,
        /// A step costs this many times as much on a validator, whose cores are scarce (B2).
        pub replay_price_multiplier: u64,
        /// The fee for 1,024 transaction bytes in a lane that has capacity (B3).
        pub min_fee_per_kib: Amount,
        /// This and the next have no effect. They stay because the genesis is hashed.
        pub slot_deposit: Amount,
        pub lease_penalty: Amount,
        /// The cores with which an honest watcher checks one owner's jobs (C6). A genesis before
        /// version 4 has none.
        #[serde(default, skip_serializing_if = "is_zero")]
        pub watch_cores: u64,
    }
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}

/// An encoding without a length prefix.
pub(crate) struct RawBytes<'a>(pub &'a [u8]);

impl borsh::BorshSerialize for RawBytes<'_> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(self.0)
    }
}

impl Genesis {
    /// Returns the identifier that every signature on this chain covers.
    pub fn compute_chain_id(&self) -> ChainId {
        let bytes = crate::encode(self);
        // Version 4 appended these fields to the encoding.
        let appended_length = match self.protocol_version {
            ..4 => crate::get_encoded_length(&(self.parameters.watch_cores, &self.program_caps)),
            _ => 0,
        };
        hash_value("genesis", &RawBytes(&bytes[..bytes.len() - appended_length]))
    }
}

impl Default for Parameters {
    /// Returns the production rules.
    fn default() -> Self {
        Self {
            block_interval_ms: 400,
            epoch_length_blocks: 10_000,
            steps_per_block: 200_000_000,
            min_stride_steps: gerdt_vm::DEFAULT_STRIDE,
            dissection_arity: 16,
            base_lease_blocks: 150,
            base_window_blocks: 150,
            base_game_blocks: 300,
            base_replay_blocks: 1500,
            verification_blocks: 216_000,
            base_widening_blocks: 50,
            retention_blocks: 216_000,
            result_retention_blocks: 7 * 216_000,
            prefetch_steps: 20_000_000_000,
            min_bond: Amount::from_units(100),
            limit_to_bond_ratio: 100,
            steps_per_minor_unit: 10_000_000_000,
            replay_price_multiplier: 10,
            min_fee_per_kib: Amount(1),
            slot_deposit: Amount::from_units(10),
            lease_penalty: Amount::from_units(1),
            watch_cores: 64,
        }
    }
}

impl Parameters {
    /// Returns rules with short windows, for local networks.
    pub fn for_devnet() -> Self {
        Self {
            block_interval_ms: 250,
            steps_per_block: 125_000_000,
            prefetch_steps: 10_000_000_000,
            base_lease_blocks: 80,
            base_window_blocks: 12,
            base_game_blocks: 80,
            base_replay_blocks: 30,
            base_widening_blocks: 12,
            ..Self::default()
        }
    }
}
