//! Programs of machine version 3 on a network: lies in floating-point steps, and the largest result.

use crate::disputes::{UNREACHED_BLOCKS, create_network, list_eliminations};
use crate::support::TestNetwork;
use gerdt_client::ReportRow;
use gerdt_testkit::adversary::{ClaimPolicy, LiePosition, Strategy, WorkerBehavior};
use gerdt_types::{Evidence, Parameters};
use gerdt_vm::assembler::*;
use gerdt_vm::layout::v2::{MAX_RESULT_BYTES, PAYOUT_ADDRESS, RESULT_BASE};
use gerdt_vm::{Instruction, Machine, MachineConfig, Program};

const STRIDE: u64 = 1 << 20;
const STEP_LIMIT: u64 = 100_000_000;

/// Returns a program that iterates `x = sqrt(x + i)`, writes each `x` to the result, and pays the last.
fn create_model(result_bytes: u64) -> Vec<u8> {
    // fcvt.d.l fa1, a1; fadd.d fa0, fa0, fa1; fsqrt.d fa0, fa0; fsd fa0, 0(a2)
    let body = [0xd225_f5d3, 0x02b5_7553, 0x5a05_7553, 0x00a6_3027];
    let code = [
        load_immediate(A2, RESULT_BASE),
        load_immediate(A3, result_bytes),
        vec![addi(A1, ZERO, 0)],
        body.into(),
        vec![addi(A2, A2, 8), addi(A1, A1, 8), bltu(A1, A3, -24)],
        load_immediate(A4, PAYOUT_ADDRESS),
        // fcvt.l.d a0, fa0, rtz
        vec![0xc225_1553, sd(A0, A4, 0), sd(A3, A4, 8)],
        exit_program(0),
    ];
    build_extended_elf(&code.concat(), &[])
}

/// Returns the first step from `min_step` on that executes `fsqrt.d`.
fn find_square_root(elf: &[u8], min_step: u64) -> u64 {
    let config = MachineConfig {
        step_limit: STEP_LIMIT,
        memory_bytes: 4096,
        input: vec![],
        data: None,
        arguments: Vec::new(),
        dataset: None,
    };
    let mut machine = Machine::new(Program::from_elf(elf).unwrap().into(), &config, None).unwrap();
    let is_square_root = |instruction: Instruction| instruction.get_mnemonic() == "fsqrt.d";
    let step = (min_step..min_step + 100).find(|&step| {
        machine.run_until(step);
        machine.create_witness().get_instruction().is_some_and(is_square_root)
    });
    step.unwrap()
}

/// Starts `network`, and settles the batch `night` with `job_count` jobs of `elf`.
async fn settle_model(network: &mut TestNetwork, elf: &[u8], job_count: u32) {
    network.devnet.start_network().await.unwrap();
    let rows =
        (0..job_count).map(|index| format!("job-{index},policy,1000,{STEP_LIMIT},{index},4096\n"));
    let text = "job_id,beneficiary,limit,step_limit,input,memory_bytes\n".to_owned()
        + &String::from_iter(rows);
    std::fs::write(network.get_file_path("night.csv"), text).unwrap();
    std::fs::write(network.get_file_path("model.elf"), elf).unwrap();
    network.run_command("batch submit night.csv --program model.elf --batch-id night").await;
    network.run_command("batch wait night").await;
    assert_eq!(
        network.devnet.create_client().unwrap().fetch_batch(0).await.unwrap().spec.machine_version,
        gerdt_vm::MACHINE_VERSION
    );
}

/// Lies about a square root in the tenth segment. Returns the network and that step.
async fn dispute_square_root(parameters: Parameters, strategy: Strategy) -> (TestNetwork, u64) {
    let elf = create_model(16 << 20);
    let step = find_square_root(&elf, 9 * STRIDE + 5000);
    let claim_policy = ClaimPolicy::Lie(LiePosition::Step(step + 1));
    let liar = WorkerBehavior { claim_policy, strategy, ..Default::default() };
    let mut network =
        create_network(Parameters { min_stride_steps: STRIDE, ..parameters }, &[liar]).await;
    settle_model(&mut network, &elf, 1).await;
    // x^2 = x + 2^24 - 8 gives 4096.499.
    let rows: Vec<ReportRow> = network.run_json("batch report night").await;
    assert_eq!(rows[0].payout, Some(gerdt_types::Amount(4096)));
    (network, step)
}

#[tokio::test]
async fn lie_in_a_floating_point_step_loses_by_bisection() {
    let parameters = Parameters { base_game_blocks: UNREACHED_BLOCKS, ..Parameters::for_devnet() };
    let (network, step) = dispute_square_root(parameters, Strategy::default()).await;
    assert_eq!(list_eliminations(&network).await, [Evidence::Step { step }]);
    assert!(network.run_command("job show night job-0").await.contains("`fsqrt.d fa0, fa0`"));
}

#[tokio::test]
async fn lie_in_a_floating_point_step_loses_by_replay() {
    let parameters = Parameters {
        base_game_blocks: 24,
        base_replay_blocks: UNREACHED_BLOCKS,
        ..Parameters::for_devnet()
    };
    let (network, _) = dispute_square_root(parameters, Strategy::Silent).await;
    assert_eq!(list_eliminations(&network).await, [Evidence::SegmentReplay { segment_index: 9 }]);
}

#[tokio::test]
async fn results_of_the_largest_size_are_stored_and_downloaded() {
    let mut network = TestNetwork::create(crate::results::create_options()).await;
    settle_model(&mut network, &create_model(MAX_RESULT_BYTES), 3).await;
    network.wait_until_stored().await;
    network.assert_results("shards").await;
    assert_eq!(network.get_file_path("result.bin").metadata().unwrap().len(), MAX_RESULT_BYTES);
}
