//! Machines, programs and checks that several test modules use.

pub use gerdt_fuzz::run_seeds;
use gerdt_vm::layout::v1::{PAYOUT_ADDRESS, RESULT_BASE};
use gerdt_vm::{assembler::*, layout::*, *};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

pub const MEMORY_BYTES: u64 = 1 << 20;
/// Start of RAM for a program of at most 1,024 instructions.
pub const RAM_START: u64 = PROGRAM_BASE + PAGE_BYTES;
pub const RAM_END: u64 = RAM_START + MEMORY_BYTES;

pub const EDGE_VALUES: [u64; 20] = [
    0,
    1,
    2,
    31,
    32,
    63,
    64,
    0x80,
    0x7fff_ffff,
    0x8000_0000,
    0xffff_ffff,
    1 << 32,
    i64::MAX as u64,
    1 << 63,
    i32::MIN as u64,
    -7i64 as u64,
    u64::MAX - 1,
    u64::MAX,
    0x0123_4567_89ab_cdef,
    0xfedc_ba98_7654_3210,
];

pub fn create_config() -> MachineConfig {
    MachineConfig {
        step_limit: 10_000_000,
        memory_bytes: MEMORY_BYTES,
        input: vec![],
        data: None,
        arguments: Vec::new(),
        dataset: None,
    }
}

pub fn load_machine(elf: &[u8], config: &MachineConfig) -> Machine {
    Machine::new(Program::from_elf(elf).unwrap().into(), config, None).unwrap()
}

pub fn create_machine(code: &[u32]) -> Machine {
    load_machine(&build_elf(code, &[0xa5; 600]), &create_config())
}

pub fn store_constant(address: u64, value: u64) -> Vec<u32> {
    [load_immediate(T0, address), load_immediate(T1, value), vec![sd(T1, T0, 0)]].concat()
}

/// A program that erases its first leaf of static data, writes to every writable region and halts.
pub fn create_sample_code() -> Vec<u32> {
    [
        load_immediate(T0, RAM_START),
        (0..32).map(|index| sd(ZERO, T0, 8 * index)).collect(),
        store_constant(RAM_END - PAGE_BYTES - 3, u64::MAX),
        store_constant(RESULT_BASE, u64::from_le_bytes(*b"flood!!!")),
        store_constant(PAYOUT_ADDRESS + 8, 5),
        store_constant(PAYOUT_ADDRESS, 1234),
        exit_program(0),
    ]
    .concat()
}

/// Executes one step, and asserts that its witness gives the same post-state.
pub fn check_step(machine: &mut Machine) -> Witness {
    let (pre_state, witness) = (machine.compute_hash(), machine.create_witness());
    machine.run_steps(1);
    assert_eq!(verify_step(&pre_state, &witness), Ok(machine.compute_hash()), "{machine:?}");
    assert!(borsh::object_length(&witness).unwrap() as u64 <= MAX_WITNESS_BYTES);
    witness
}

/// Applies [`check_step`] up to the terminal state, and once to that state.
pub fn check_all_steps(machine: &mut Machine) -> Outcome {
    while machine.get_cpu().status == Status::Running {
        check_step(machine);
    }
    let terminal_state = machine.get_terminal_state().unwrap();
    check_step(machine);
    assert_eq!(machine.compute_hash(), terminal_state.compute_hash());
    terminal_state.get_outcome().unwrap()
}

/// Applies one to three mutations to the first `prefix_bytes` of `original`.
pub fn mutate_bytes(rng: &mut ChaCha8Rng, original: &[u8], prefix_bytes: usize) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..rng.random_range(1..=3) {
        let offset = rng.random_range(0..=prefix_bytes.min(bytes.len()) - 8);
        match rng.random_range(0..3) {
            0 => bytes[offset] ^= 1 << rng.random_range(0..8),
            1 => bytes[offset] = rng.random(),
            _ => bytes[offset & !7..][..8]
                .copy_from_slice(&EDGE_VALUES.choose(rng).unwrap().to_le_bytes()),
        }
    }
    if rng.random_ratio(1, 10) {
        bytes.resize(rng.random_range(0..bytes.len() + 300), 1);
    }
    bytes
}
