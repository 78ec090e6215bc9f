//! Bisection to one step (D1-D3).

use super::support::*;
use gerdt_types::game::{Move, MoveKey, Refutation, SignedMove, StepAssertion};
use gerdt_vm::assembler::*;
use gerdt_vm::{Status, TerminalState, Trap};

/// Plays `lie` as defender and as challenger, and asserts that it loses at `step` both times.
#[track_caller]
pub fn assert_lie_loses(chain: &TestChain, truth: &History, lie: &History, step: u64) {
    for (histories, loser_index) in [([lie, truth], 0), ([truth, lie], 1)] {
        let mut chain = chain.clone();
        let players = [
            chain.claim_history(EXECUTOR, histories[0]),
            chain.claim_history(WATCHER, histories[1]),
        ];
        chain.play_games(&players);
        let mut expected = [None; 2];
        expected[loser_index] = Some(Evidence::Step { step });
        assert_eq!(chain.list_eliminations(), expected);
        chain.assert_settles_to(truth);
        assert_eq!(chain.get_account(players[1 - loser_index].account).slashed, Amount::ZERO);
    }
}

fn create_chain(arity: u32, step_count: u64) -> (TestChain, History) {
    let mut genesis = create_genesis(0);
    genesis.parameters.dissection_arity = arity;
    TestChain::with_job(genesis, &create_program(step_count), &[])
}

#[test]
fn lie_is_narrowed_to_one_instruction_and_slashed() {
    let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
    let players = [
        chain.claim_history(EXECUTOR, &truth.forge_run(101, 300, 0)),
        chain.claim_history(WATCHER, &truth),
    ];
    assert_eq!(chain.get_job().status, JobStatus::Disputed);
    let Some((WATCHER, Action::Refute(refutation))) = chain.plan_refutations(&players).pop() else {
        panic!("expected the watcher's refutation")
    };
    chain.apply_action(WATCHER, Action::Refute(refutation.clone()));
    assert!(chain.assert_settles_to(&truth).is_verified);

    let expected = [
        DisputeEventKind::Challenged {
            claim: 1,
            game: Game { defender: 0, interval: Interval { start: 64, end: 128 } },
        },
        DisputeEventKind::StepExecuted {
            step: 100,
            pc: 0x10000 + 400,
            instruction: Some(addi(A2, A2, 1)),
            is_defender_right: false,
        },
        DisputeEventKind::Refuted(refutation),
        DisputeEventKind::Eliminated { claim: 0, evidence: Evidence::Step { step: 100 } },
    ];
    let events = chain.list_rows::<DisputeEvents>(&JOB).into_iter();
    assert_eq!(events.map(|(_, event)| event.kind).collect::<Vec<_>>(), expected);
    // Of the bond of 110, 55 is burned and the replay share of 3 returns to the loser. The
    // verifier gets the other 52 and the execution fee of 1.
    assert_eq!(chain.get_account(EXECUTOR).slashed, Amount::from_units(107));
    assert_eq!(chain.get_account(WATCHER).earnings, Amount::from_units(53));
    assert!(chain.get_row::<Workers>(&EXECUTOR).is_suspended);
}

#[test]
fn lie_at_every_boundary_step_loses() {
    for arity in [2, 16] {
        for step_count in [1, 2, 3, 15, 16, 17, 63, 64, 65, 127, 128, 129, 255, 256, 257] {
            let (chain, truth) = create_chain(arity, step_count);
            for wrong_step in [1, 63, 64, 65, 128, step_count - 1, step_count] {
                if (1..=step_count).contains(&wrong_step) {
                    assert_lie_loses(
                        &chain,
                        &truth,
                        &truth.forge_run(wrong_step, step_count, 0),
                        wrong_step - 1,
                    );
                }
            }
        }
    }
}

#[test]
fn shorter_and_longer_runs_lose() {
    for step_count in [1, 64, 65, 128, 200] {
        let (chain, truth) = create_chain(2, step_count);
        for claimed_count in [0, 1, 63, 64, 65, 128, 129, 1000] {
            let wrong_step = claimed_count.clamp(1, step_count);
            assert_lie_loses(
                &chain,
                &truth,
                &truth.forge_run(wrong_step, claimed_count, 0),
                wrong_step - 1,
            );
        }
    }
}

#[test]
fn lie_after_the_halt_loses() {
    // The lie's checkpoint at step 128 is the true terminal state, from which it runs on.
    for step_count in [100, 128] {
        let (chain, truth) = create_chain(4, step_count);
        assert_lie_loses(&chain, &truth, &truth.forge_run(129, 190, 0), 128);
    }
}

#[test]
fn right_checkpoints_with_one_wrong_terminal_field_lose() {
    let (chain, truth) = create_chain(16, 300);
    let right = chain.create_trace(&truth).terminal_state;
    let failed = TerminalState { payout: 0, ..right.clone() };
    for (terminal_state, step) in [
        (TerminalState { payout: right.payout + 1, ..right }, 299),
        (TerminalState { payout: u64::MAX, ..right }, 299),
        (TerminalState { step_count: 299, ..right }, 298),
        (TerminalState { step_count: 301, ..right }, 299),
        (TerminalState { result_root: Hash([0; 32]), ..right }, 299),
        (TerminalState { result_bytes: 1, ..right }, 299),
        (TerminalState { machine_hash: Hash([255; 32]), ..right }, 299),
        (TerminalState { status: Status::StepLimit, ..failed }, 299),
        (TerminalState { status: Status::Trapped(Trap::LoadFault), ..failed }, 299),
    ] {
        let lie = truth.forge_outcome(300, terminal_state);
        assert_eq!(chain.create_trace(&lie).checkpoints, chain.create_trace(&truth).checkpoints);
        assert_lie_loses(&chain, &truth, &lie, step);
    }
}

#[test]
fn sentinel_hashes_are_ordinary_wrong_values() {
    let (chain, truth) = create_chain(4, 300);
    for hash in [
        Hash([0; 32]),
        Hash([255; 32]),
        truth.get_hash(0),
        truth.get_hash(99),
        truth.get_hash(192),
        truth.get_hash(300),
    ] {
        // The value is a checkpoint, every later interior hash and the disputed post-state.
        let lie = (100..=128)
            .fold(truth.forge_run(100, 300, 0), |lie, step| lie.replace_hash(step, hash));
        assert_lie_loses(&chain, &truth, &lie, 99);
    }
}

#[test]
fn trace_that_rejoins_the_truth_loses() {
    let (chain, truth) = create_chain(4, 300);
    assert_lie_loses(&chain, &truth, &truth.clone().replace_hash(128, Hash([7; 32])), 127);
}

/// Disputes each step of `code`, as defender and as challenger.
fn dispute_steps(code: &[u32], first_step: u64) {
    let elf = build_elf(code, &[0x80; 512]);
    let spec = JobSpec { memory_bytes: 4096, ..create_job_spec(0, hash_program(&elf), 150) };
    let (chain, truth) = TestChain::with_spec(create_genesis(0), &elf, spec, &[]);
    assert!(first_step < truth.get_step_count());
    for step in first_step..truth.get_step_count() {
        assert_lie_loses(
            &chain,
            &truth,
            &truth.forge_run(step + 1, truth.get_step_count(), 0),
            step,
        );
    }
}

#[test]
fn every_opcode_is_disputed_with_edge_operands() {
    let register_operations = [
        add, sll, slt, sltu, xor, srl, or, and, sub, sra, mul, mulh, mulhsu, mulhu, div, divu, rem,
        remu, addw, sllw, srlw, subw, sraw, mulw, divw, divuw, remw, remuw,
    ];
    let body = [
        &register_operations.map(|encode| encode(A3, A1, A2))[..],
        &[addi, slti, sltiu, xori, ori, andi, addiw].map(|encode| encode(A3, A1, -2048)),
        &[slli, srli, srai, slliw, srliw, sraiw].map(|encode| encode(A3, A1, 31)),
        // Offset 255 straddles two Merkle leaves.
        &[sb, sh, sw, sd].map(|encode| encode(A1, A4, 255)),
        &[lb, lh, lw, ld, lbu, lhu, lwu].map(|encode| encode(A3, A4, 255)),
        &[beq, bne, blt, bge, bltu, bgeu].map(|encode| [encode(A1, A2, 8), fence()]).concat(),
        &[lui(A3, 0x80000), jal(A3, 4), auipc(A3, 0), jalr(A3, A3, 9), add(ZERO, A1, A2)],
        &exit_program(0),
    ]
    .concat();
    for (left, right) in [
        (1 << 63, u64::MAX),
        (i32::MIN as u64, u64::MAX),
        (u64::MAX, 0),
        (0, 0),
        (u64::MAX >> 1, 64),
    ] {
        let setup = [
            load_immediate(A1, left),
            load_immediate(A2, right),
            load_immediate(A4, get_data_address(200)),
        ]
        .concat();
        dispute_steps(&[&setup[..], &body].concat(), setup.len() as u64);
    }
}

#[test]
fn every_trap_and_an_endless_loop_are_disputed() {
    let oversized_result = [
        load_immediate(A4, gerdt_vm::MachineVersion::V1.get_result_length_address()),
        vec![sd(A4, A4, 0)],
        exit_program(0),
    ];
    let single_instructions = [
        0,
        ebreak(),
        ecall(),
        ld(A1, ZERO, 0),
        sd(A1, ZERO, 0),
        jalr(ZERO, ZERO, 0),
        jal(ZERO, 2),
        jal(ZERO, 0),
    ];
    single_instructions.iter().for_each(|&instruction| dispute_steps(&[instruction], 0));
    dispute_steps(&exit_program(1), 0);
    dispute_steps(&oversized_result.concat(), 0);
}

#[test]
fn defender_that_loses_on_purpose_eliminates_only_its_own_claim() {
    let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
    chain.claim_history(EXECUTOR, &truth);
    chain.claim_history(WATCHER, &truth);
    let sybil = chain.claim_history(get_sybil(0), &truth.forge_run(120, 300, 0));
    let squatter = Player { account: EXECUTOR, history: truth.forge_run(70, 300, 1) };
    chain.play_games(&[squatter, sybil]);
    assert_eq!(chain.list_eliminations(), [Some(Evidence::Step { step: 69 }), None, None]);

    // The game does not restart against the next defender. The challenge is escalated instead.
    let start_hash = truth.get_hash(64);
    assert_eq!(
        chain.list_tasks(WATCHER),
        [Task::SupplyState { claim: 1, segment_index: 1, start_hash }]
    );
    chain.serve_replays(&truth);
    assert!(chain.assert_settles_to(&truth).is_verified);
    assert_eq!(chain.get_account(EXECUTOR).earnings, Amount::ZERO);
}

#[test]
fn window_reopens_when_the_only_right_claim_loses_on_purpose() {
    let (mut chain, truth) = TestChain::with_default_job(&[]);
    chain.claim_history(EXECUTOR, &truth);
    let sybil = chain.claim_history(get_sybil(0), &truth.forge_run(120, 300, 0));
    chain.advance_blocks(20);
    chain.assert_refused(
        WATCHER,
        create_claim(JOB, &chain.create_trace(&truth)),
        Refusal::WindowClosed,
    );
    chain.play_games(&[
        Player { account: EXECUTOR, history: truth.forge_run(70, 300, 1) },
        sybil.clone(),
    ]);

    let job = chain.get_job();
    assert_eq!(job.window_deadline_height, Some(job.last_elimination_height.unwrap() + 10));
    let watcher = chain.claim_history(WATCHER, &truth);
    chain.play_games(&[sybil, watcher]);
    chain.assert_settles_to(&truth);
}

#[test]
fn only_a_false_assertion_that_a_player_signed_eliminates_its_claim() {
    let (mut chain, truth) = TestChain::with_default_job(&[]);
    let lie = truth.forge_run(70, 300, 0);
    chain.claim_history(EXECUTOR, &truth);
    let (key, witness) =
        (MoveKey { job: JOB, claim: 0, opponent: 1 }, truth.get_witness(69).unwrap());
    let [true_assertion, false_assertion] =
        [&truth, &lie].map(|history| history.create_assertion(69));
    // An unchallenged claim cannot be withdrawn in this way.
    let concession = create_refutation(key, EXECUTOR, false_assertion, witness);
    chain.assert_refused(EXECUTOR, concession, Refusal::GameEnded);

    let sybil = chain.claim_history(get_sybil(0), &lie).account;
    let refutation = create_refutation(
        MoveKey { claim: 1, opponent: 0, ..key },
        sybil,
        false_assertion,
        witness,
    );
    for (action, expected) in [
        (create_refutation(key, EXECUTOR, true_assertion, witness), "confirms the assertion"),
        (
            create_refutation(key, EXECUTOR, true_assertion, truth.get_witness(68).unwrap()),
            "witness is invalid",
        ),
        (create_refutation(key, sybil, false_assertion, witness), "signature"),
        (
            create_refutation(MoveKey { claim: 2, ..key }, sybil, false_assertion, witness),
            "no game",
        ),
        (
            create_refutation(MoveKey { opponent: 2, ..key }, EXECUTOR, false_assertion, witness),
            "ended",
        ),
    ] {
        let refusal = chain.submit_action(sybil, action).unwrap_err().to_string();
        assert!(refusal.contains(expected), "{refusal}");
    }
    // Anyone may refute, even without funds, and earns nothing by it.
    chain.apply_action(get_worker(0), refutation.clone());
    chain.assert_refused(EXECUTOR, refutation, Refusal::Duplicate);
    assert_eq!(chain.list_eliminations(), [None, Some(Evidence::Step { step: 69 })]);
    chain.assert_settles_to(&truth);
    assert_eq!(chain.get_account(get_worker(0)), Account::default());
}

#[test]
fn real_signature_counts_only_for_its_assertion_and_while_its_key_is_authorized() {
    let (mut chain, truth) = TestChain::with_default_job(&[]);
    let (lie, secret_key) = (truth.forge_run(70, 300, 0), SecretKey::from_seed([7; 32]));
    let (account, worker) = (get_sybil(0), secret_key.get_public_key());
    chain.claim_history(EXECUTOR, &truth);
    chain.apply_action(account, Action::AuthorizeWorker { worker, is_authorized: true });
    chain
        .submit_worker_action(account, worker, create_claim(JOB, &chain.create_trace(&lie)))
        .unwrap();

    let (key, assertion) = (MoveKey { job: JOB, claim: 1, opponent: 0 }, lie.create_assertion(69));
    let signature =
        SignedMove::sign(&chain.chain_id, &secret_key, key, Move::Assertion(assertion)).signature;
    let witness = truth.get_witness(69).unwrap();
    let create_action = |assertion| {
        Action::Refute(Refutation { key, assertion, signature, witness: witness.clone() }.into())
    };
    let altered = StepAssertion { end_hash: Hash([1; 32]), ..assertion };
    chain.assert_refused(EXECUTOR, create_action(altered), Refusal::InvalidSignature);
    chain.clone().apply_action(EXECUTOR, create_action(assertion));

    chain.apply_action(account, Action::AuthorizeWorker { worker, is_authorized: false });
    let expected = Refusal::UnauthorizedWorker { account, signer: worker };
    chain.assert_refused(EXECUTOR, create_action(assertion), expected);
}
