//! Zero, empty and maximum values in every field of every transaction. A panic here would stop
//! every validator at the same height.

use super::formats::record_scenario;
use super::support::*;
use serde_json::{Value, json};

/// Returns the extreme values that a field with `value` may be able to hold.
fn list_extremes(value: &Value) -> Vec<Value> {
    match value {
        Value::Number(_) => {
            let numbers =
                [0, 1, 1024, u16::MAX.into(), u32::MAX.into(), limits::MAX_STEP_LIMIT, u64::MAX];
            numbers.map(Value::from).into()
        }
        Value::String(text) => {
            let amounts = [Amount::ZERO, Amount(u64::MAX)].map(|amount| amount.to_string());
            let bytes = [
                String::new(),
                "0".repeat(text.len()),
                "f".repeat(text.len()),
                "f".repeat(1 << 17),
            ];
            amounts.into_iter().chain(bytes).map(Value::from).collect()
        }
        Value::Array(items) => vec![json!([]), items.iter().cycle().take(1024).cloned().collect()],
        Value::Bool(flag) => vec![json!(!flag)],
        Value::Null => vec![
            json!("0".repeat(64)),
            json!({"height": u64::MAX, "salt": u32::MAX}),
            json!({"root": "f".repeat(64), "length_bytes": u64::MAX}),
        ],
        Value::Object(_) => vec![Value::Null],
    }
}

/// Appends the JSON pointer of `value` and of everything in it. Of a list, only the first and last
/// item are visited.
fn collect_pointers(value: &Value, pointer: String, pointers: &mut Vec<String>) {
    let children: Vec<(String, &Value)> = match value {
        Value::Object(fields) => fields.iter().map(|(name, child)| (name.clone(), child)).collect(),
        Value::Array(items) => {
            let ends = items.iter().enumerate().step_by(items.len().max(2) - 1);
            ends.map(|(index, child)| (index.to_string(), child)).collect()
        }
        _ => Vec::new(),
    };
    for (name, child) in children {
        collect_pointers(child, format!("{pointer}/{name}"), pointers);
    }
    pointers.push(pointer);
}

pub fn list_mutations(transaction: &Transaction) -> Vec<Transaction> {
    let (original, mut pointers, mut mutations) = (json!(transaction), Vec::new(), Vec::new());
    collect_pointers(&original["body"], "/body".into(), &mut pointers);
    for pointer in pointers {
        for extreme in list_extremes(original.pointer(&pointer).unwrap()) {
            let mut mutation = original.clone();
            *mutation.pointer_mut(&pointer).unwrap() = extreme;
            mutations.extend(serde_json::from_value::<Transaction>(mutation));
        }
    }
    mutations
}

#[test]
fn extreme_value_in_any_field_breaks_no_invariant() {
    let (mut chain, blocks) = record_scenario();
    let (mut accepted_count, mut refused_count) = (0, 0);
    for (index, transactions) in blocks.iter().enumerate() {
        for mutation in transactions.iter().flat_map(list_mutations) {
            let mut branch = chain.clone();
            branch.end_block(branch.get_proposer(), ALL_DRAINED, vec![mutation.clone()]);
            if chain.check_transaction(&mutation).is_err() {
                refused_count += 1;
                continue;
            }
            // An accepted value can do its harm in any later block.
            accepted_count += 1;
            for transactions in &blocks[index + 1..] {
                branch.end_block(branch.get_proposer(), ALL_DRAINED, transactions.clone());
            }
        }
        chain.end_block(chain.get_proposer(), ALL_DRAINED, transactions.clone());
    }
    assert!(
        accepted_count > 200 && refused_count > 500,
        "{accepted_count} accepted, {refused_count} refused"
    );
}

#[test]
fn largest_jobs_settle_under_the_largest_supply_and_prices() {
    let mut genesis = create_genesis(0);
    genesis.balances.values_mut().for_each(|balance| *balance = Amount(u64::MAX / 3));
    genesis.parameters.steps_per_block = limits::MAX_STEP_LIMIT;
    (genesis.parameters.limit_to_bond_ratio, genesis.parameters.steps_per_minor_unit) = (1, 1);
    let (elf, limit) = (create_program(10), Amount(u64::MAX / 4));
    let spec = JobSpec { limit, ..create_job_spec(0, hash_program(&elf), limits::MAX_STEP_LIMIT) };
    let (mut chain, truth) = TestChain::with_spec(genesis, &elf, spec, &[]);
    let mut lie = chain.create_trace(&truth);
    lie.terminal_state.step_count = limits::MAX_STEP_LIMIT;
    lie.checkpoints = (0..1023).map(|index| hash_value("checkpoint", &index)).collect();
    chain.apply_action(EXECUTOR, create_claim(JOB, &lie));
    chain.claim_history(WATCHER, &truth);
    chain.advance_blocks(43);
    chain.serve_replays(&truth);
    assert_eq!(chain.assert_settles_to(&truth).payout, PAYOUT);
}

#[test]
fn fuzzed_transactions_are_canonical_and_break_no_invariant() {
    let (mut chain, blocks) = record_scenario();
    for transactions in blocks {
        for transaction in &transactions {
            gerdt_fuzz::fuzz_decoder(300, &[encode(transaction)], |bytes| {
                let Ok(mutation) = decode::<Transaction>(bytes) else { return false };
                assert_eq!(encode(&mutation), bytes);
                let from_json: Transaction = serde_json::from_value(json!(mutation)).unwrap();
                assert_eq!(from_json, mutation);
                chain.clone().end_block(chain.get_proposer(), ALL_DRAINED, vec![mutation]);
                true
            });
        }
        chain.end_block(chain.get_proposer(), ALL_DRAINED, transactions);
    }
}
