//! Hash formats, recomputed from their specification and pinned. Changing a digest needs a new `MACHINE_VERSION`.

use std::{collections::BTreeMap, sync::Arc};

use gerdt_vm::merkle::{Page, hash_pages};
use gerdt_vm::{assembler::*, layout::*, *};

use crate::fixtures::*;

fn hash_parts(purpose: &str, parts: &[&[u8]]) -> Hash {
    let key = format!("{:\0<32}", format!("gerdt machine 1 {purpose}"));
    blake3::keyed_hash(key.as_bytes().try_into().unwrap(), &parts.concat()).into()
}

/// Computes a subtree's root from a map of address to byte, without the crate's tree code.
fn compute_root(memory: &BTreeMap<u64, u8>, address: u64, byte_count: u64) -> Hash {
    if byte_count == 256 {
        let bytes =
            (address..address + 256).map(|address| memory.get(&address).copied().unwrap_or(0));
        return hash_parts("leaf", &[&bytes.collect::<Vec<u8>>()]);
    }
    let left = compute_root(memory, address, byte_count / 2);
    let is_zero = memory.range(address..address + byte_count).next().is_none();
    let right =
        if is_zero { left } else { compute_root(memory, address + byte_count / 2, byte_count / 2) };
    hash_parts("node", &[&left.0, &right.0])
}

fn create_memory(regions: &[(u64, &[u8])]) -> BTreeMap<u64, u8> {
    regions.iter().flat_map(|(address, bytes)| (*address..).zip(bytes.iter().copied())).collect()
}

fn encode_integers(values: &[u64]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_le_bytes()).collect()
}

fn create_sample_machine() -> Machine {
    let program = Program::from_elf(&build_elf(&create_sample_code(), &[3; 300])).unwrap();
    let data = Arc::new(SharedData::new(vec![7; 9000]).unwrap());
    let config = MachineConfig {
        input: vec![5; 5000],
        data: Some(data.get_commitment()),
        ..create_config()
    };
    Machine::new(program.into(), &config, Some(data)).unwrap()
}

#[test]
fn the_initial_hash_follows_the_specification() {
    let code: Vec<u8> = create_sample_code().into_iter().flat_map(u32::to_le_bytes).collect();
    let memory = create_memory(&[
        (0x1_0000, &code),
        (0x1_1000, &[3; 300]),
        (0x5000_0000, &[5; 5000]),
        (0x5001_0000, &encode_integers(&[5000, 9000, RAM_END])),
        (0x6000_0000, &[7; 9000]),
    ]);
    let mut registers = [0; 32];
    registers[2] = RAM_END;
    let fields =
        [&[0, 0x1_0000][..], &registers, &[create_config().step_limit, RAM_START, RAM_END]]
            .concat();
    let expected = hash_parts(
        "state",
        &[&[0], &encode_integers(&fields), &compute_root(&memory, 0, 1 << 31).0],
    );
    assert_eq!(create_sample_machine().compute_hash(), expected);
}

#[test]
fn the_terminal_hash_follows_the_specification() {
    let mut machine = create_sample_machine();
    machine.run_until(u64::MAX);
    let region_root = compute_root(&create_memory(&[(0, b"flood")]), 0, 4 << 20);
    let length = 5u64.to_le_bytes();
    let result_root = hash_parts("result", &[&region_root.0, &length]);
    let step_count_and_payout = encode_integers(&[create_sample_code().len() as u64, 1234]);
    let machine_hash = machine.get_terminal_state().unwrap().machine_hash;
    let expected = hash_parts(
        "terminal",
        &[&[1], &step_count_and_payout, &result_root.0, &length, &machine_hash.0],
    );
    assert_eq!(machine.compute_hash(), expected);
}

#[test]
fn batched_hashing_equals_keyed_hash_for_every_batch_size() {
    let mut bytes = vec![0; 70 * PAGE_BYTES as usize];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    let pages: Vec<&Page> = bytes.as_chunks().0.iter().collect();
    let memory = create_memory(&[(0, &bytes)]);
    let expected: Vec<Hash> =
        (0..70).map(|index| compute_root(&memory, index * PAGE_BYTES, PAGE_BYTES)).collect();
    for page_count in 0..=pages.len() {
        assert_eq!(hash_pages(&pages[..page_count]), expected[..page_count]);
    }
}

#[test]
fn hashes_witnesses_and_exported_states_match_the_golden_digest() {
    let mut machine = create_sample_machine();
    let mut hasher = blake3::Hasher::new();
    for _ in 0..=create_sample_code().len() {
        let record = (machine.compute_hash(), machine.export_state(), check_step(&mut machine));
        borsh::to_writer(&mut hasher, &record).unwrap();
    }
    assert_eq!(
        hasher.finalize().to_string(),
        "5df2a40b5693a8c6bfd833be344496144b5375a07859e330faf471a3c1eef9d5"
    );
}

#[test]
fn status_encodings_are_pinned() {
    use Trap::*;
    let traps = [
        FetchFault,
        IllegalInstruction,
        LoadFault,
        StoreFault,
        Breakpoint,
        UnsupportedSyscall,
        ResultTooLarge,
    ];
    assert_eq!(borsh::to_vec(&traps).unwrap(), [0, 1, 2, 3, 4, 5, 6]);
    let statuses =
        [Status::Running, Status::Halted, Status::Trapped(ExitCode(9)), Status::StepLimit];
    assert_eq!(borsh::to_vec(&statuses).unwrap(), [0, 1, 2, 7, 9, 0, 0, 0, 0, 0, 0, 0, 3]);
    let expected = r#"["running","halted",{"trapped":{"exit_code":9}},"step_limit"]"#;
    assert_eq!(serde_json::to_string(&statuses).unwrap(), expected);
}

#[test]
fn a_hash_is_exactly_64_hexadecimal_digits() {
    let (hash, text) = (Hash([0xab; 32]), "ab".repeat(32));
    assert_eq!((hash.to_string(), text.parse()), (text.clone(), Ok(hash)));
    assert_eq!(serde_json::to_value(hash).unwrap(), text);
    for text in ["ab".repeat(31), "ab".repeat(33), "é".repeat(32)] {
        assert!(text.parse::<Hash>().is_err());
    }
}
