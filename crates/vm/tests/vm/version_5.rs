//! What distinguishes the states of machine version 5 from those of version 4.

use gerdt_vm::assembler::*;
use gerdt_vm::layout::v4::RUNTIME_BASE;
use gerdt_vm::{
    COUNT_STEPS_CALL, Declarations, Machine, MachineVersion, Program, StateError,
    create_terminal_state,
};

use crate::fixtures::{check_all_steps, check_step, create_config};

const VERSIONS: [MachineVersion; 2] = [MachineVersion::V4, MachineVersion::V5];

fn create_job(version: MachineVersion, code: &[u32]) -> Machine {
    let declarations = Declarations { default_payout: Some(7), ..Declarations::default() };
    let elf = build_extended_elf(&[code, &exit_program(0)].concat(), &[]);
    let program = Program::load_for_version(&declarations.encode_model(&elf), version).unwrap();
    assert_eq!(program.get_commitment().get_machine_version(), version);
    Machine::new(program.into(), &create_config(), None).unwrap()
}

#[test]
fn only_a_terminal_state_of_version_5_has_its_tag() {
    for version in VERSIONS {
        assert_eq!(MachineVersion::for_batch(version as u32), version);
        let mut machine = create_job(version, &[]);
        assert_eq!(check_all_steps(&mut machine).get_payout(), Ok(7));
        let state = create_terminal_state(machine.get_cpu(), machine.get_memory()).unwrap();
        assert_eq!(state.has_version_5_tag(), version == MachineVersion::V5);
    }
}

#[test]
fn a_job_imports_only_a_state_of_its_own_version() {
    for exporter in VERSIONS {
        let state = create_job(exporter, &[]).export_state();
        for importer in VERSIONS {
            let error = StateError::UnsupportedVersion(exporter as u32);
            let expected = if importer == exporter { Ok(()) } else { Err(error) };
            assert_eq!(create_job(importer, &[]).import_state(&state), expected);
        }
    }
}

#[test]
fn only_the_runtime_of_version_5_counts_steps() {
    /// The `ecall` and the return of `read_dataset_leaves`.
    const CALL_ADDRESS: u64 = RUNTIME_BASE + 0x16;
    let number = load_immediate(A7, COUNT_STEPS_CALL);
    let call = [&number[..], &load_immediate(T0, CALL_ADDRESS), &[jalr(RA, T0, 0)]].concat();
    for version in VERSIONS {
        let mut machine = create_job(version, &[&number[..], &[ecall()]].concat());
        assert!(check_all_steps(&mut machine).get_payout().is_err());

        let mut machine = create_job(version, &call);
        while machine.get_cpu().pc != CALL_ADDRESS {
            check_step(&mut machine);
        }
        let step_count = machine.get_cpu().step_count;
        check_step(&mut machine);
        let is_counted = machine.get_cpu().registers[A0 as usize] == step_count;
        let has_halted = check_all_steps(&mut machine).get_payout().is_ok();
        assert_eq!([is_counted, has_halted], [version == MachineVersion::V5; 2]);
    }
}
