//! Random histories, which then run past every retention.
//!
//! `GERDT_SEED` selects the first seed and `GERDT_SEED_COUNT` their number.

use super::random_blocks::RandomChain;
use super::support::*;
use crate::ledger::Ledger;
use crate::schema::{JobQueues, JobStates};
use crate::timers::TimerEvent;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MAX_DRAIN_BLOCKS: u64 = 100_000;
/// An extended run drains without aborts for this many blocks, and skips heights in the second half.
const ABORT_DELAY_BLOCKS: u64 = 4_000;
const SKIP_INTERVAL_BLOCKS: u64 = 50;

impl TestChain {
    /// Returns a copy in which the derived rows of every job are written or deleted.
    fn set_derived_rows(&self, exists: bool) -> Self {
        let mut ledger = Ledger::new(&self.genesis, &self.state, self.height).unwrap();
        for (id, _) in self.list_rows::<JobStates>(&()) {
            ledger.set_job_rows(id, exists).unwrap();
        }
        let mut copy = self.clone();
        commit_changes(&mut copy.state, ledger.into_changes());
        copy
    }

    fn assert_derived_rows(&self) {
        for (key, expected) in self.set_derived_rows(true).state {
            assert_eq!(self.state.get(&key), Some(&expected), "{key:?} at height {}", self.height);
        }
        let remainder = self.set_derived_rows(false);
        assert!(remainder.list_rows::<JobQueues>(&()).is_empty());
        assert_eq!(remainder.list_rows::<ResultRuns>(&()), []);
        assert!(remainder.list_rows::<Tasks>(&()).iter().all(|row| row.0.2 != TaskKey::Execute));
        for timer in remainder.list_timers() {
            assert!(matches!(timer.event, TimerEvent::Challenge(_)), "a timer is stale");
            assert!(self.find_row::<JobStates>(&timer.job).is_some());
        }
    }

    /// Doubles each parameter that a rule change can alter, and checks the derived rows under it.
    fn assert_rule_changes_keep_derived_rows(&self) {
        let (index, parameters) = self.genesis.load_parameters(&self.state).unwrap();
        let (fields, mut change_count) = (serde_json::to_value(parameters).unwrap(), 0);
        for (name, value) in fields.as_object().unwrap() {
            let mut fields = fields.clone();
            fields[name] = match value.as_u64() {
                Some(number) => (2 * number).into(),
                None => {
                    let amount: Amount = serde_json::from_value(value.clone()).unwrap();
                    serde_json::to_value(amount + amount).unwrap()
                }
            };
            let change = RuleChange::create_empty(
                index,
                serde_json::from_value(fields).unwrap(),
                self.genesis.load_protocol_parameters(&self.state).unwrap(),
            );
            if crate::rules::validate_rule_change(&self.genesis, &change).is_ok() {
                let mut copy = self.clone();
                let row = encode(&(index + 1, change.parameters));
                copy.state.insert(ActiveParameters::encode_key(&()), row);
                assert!(copy.list_job_states() == self.list_job_states(), "{name} changes a job");
                copy.assert_derived_rows();
                copy.assert_worker_ranks();
                change_count += 1;
            }
        }
        assert!(change_count >= 10, "only {change_count} parameters can change");
    }
}

/// `is_extended` adds [`RandomChain::create_additional_transactions`], and delays the aborts.
fn run_history(seed: u64, is_extended: bool) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut genesis = create_genesis(0);
    genesis.parameters.result_retention_blocks = random.random_range(60..300);
    // Every third history starts under version 6.
    let activation_height = seed.is_multiple_of(3).then_some(1 + seed * 7 % 200);
    genesis.protocol_version = activation_height.map_or(PROTOCOL_VERSION, |_| 6);
    let mut random_chain = RandomChain::from_genesis(genesis, seed);
    random_chain.has_false_attestations = false;
    for _ in 0..random.random_range(2..350) {
        let additional_transactions =
            is_extended.then(|| random_chain.create_additional_transactions());
        let (mut block, chain) = (random_chain.create_block(), &mut random_chain.chain);
        block.transactions.splice(0..0, additional_transactions.unwrap_or_default());
        if Some(chain.height) == activation_height {
            block.transactions.push(chain.create_activation(PROTOCOL_VERSION));
        }
        chain.commit_block(crate::apply_block(&chain.genesis, &chain.state, &block).unwrap());
        chain.assert_derived_rows();
        chain.assert_worker_ranks();
        crate::audit_supply(&chain.genesis, &chain.state).unwrap();
    }
    random_chain.chain.assert_rule_changes_keep_derived_rows();
    for index in 0..MAX_DRAIN_BLOCKS {
        if random_chain.chain.list_rows::<JobStates>(&()).is_empty() {
            break;
        }
        let has_aborts = !is_extended || index >= ABORT_DELAY_BLOCKS;
        if !has_aborts && index >= ABORT_DELAY_BLOCKS / 2 && index % SKIP_INTERVAL_BLOCKS == 0 {
            let skip_count = (index - ABORT_DELAY_BLOCKS / 2) / SKIP_INTERVAL_BLOCKS;
            random_chain.chain.height += 1 << (skip_count + 4).min(42);
        }
        random_chain.finish_jobs(has_aborts);
        random_chain.chain.advance_blocks(1);
    }
    let chain = &mut random_chain.chain;
    chain.advance_blocks(2 * chain.genesis.parameters.result_retention_blocks);

    assert_eq!(chain.list_rows::<Replays>(&()), []);
    let states = chain.list_job_states();
    assert_eq!(Vec::from_iter(states.iter().map(|row| chain.get_row::<Jobs>(&row.0))), []);
    chain.assert_derived_rows();
    chain.assert_no_storage_rows();
    chain.assert_invariants();
}

fn run_histories(is_extended: bool) {
    let seed_count = if is_extended { 12 } else { 60 };
    let first_seed = read_setting("GERDT_SEED", 0);
    for seed in first_seed..first_seed + read_setting("GERDT_SEED_COUNT", seed_count) {
        println!("GERDT_SEED={seed}");
        run_history(seed, is_extended);
    }
}

#[test]
fn random_histories_keep_derived_rows_and_drain() {
    run_histories(false);
}

#[test]
fn histories_with_extensions_and_false_attestations_drain() {
    run_histories(true);
}
