//! The state of the host process changes no result and stops no job.
#![cfg(all(target_arch = "x86_64", target_os = "linux"))]
#![allow(unsafe_code)]

use std::arch::asm;
use std::process::Command;

use gerdt_engine::{Engine, JobDefinition};
use gerdt_fuzz::riscv::{convert_to_float_access, encode_csr};
use gerdt_vm::assembler::*;
use gerdt_vm::layout::MAX_MEMORY_BYTES;
use rustix::mm::{self, MapFlags, MprotectFlags, ProtFlags};

use crate::differential::{compute_output, create_jobs};
use crate::support::{create_reference, load_program};

fn replace_mxcsr(mxcsr: u32) -> u32 {
    let mut previous = 0;
    // SAFETY: Both pointers are valid, and the test itself computes with no floating-point number.
    unsafe { asm!("stmxcsr [{}]", "ldmxcsr [{}]", in(reg) &mut previous, in(reg) &mxcsr) };
    previous
}

#[test]
fn the_threads_floating_point_mode_changes_no_result_and_is_restored() {
    /// Flush to zero, denormals are zero, and rounding up.
    const ALTERED_MXCSR: u32 = 0xdfc0;
    /// `fadd.d fa0, fa1, fa2` and `fdiv.d fa3, fa3, fa4`.
    const OPERATIONS: [u32; 2] = [0x02c5_f553, 0x1ae6_f6d3];
    let mut code = vec![encode_csr(5, ZERO, 1, 1)];
    for (register, bits) in [(A1, 1), (A2, 2), (A3, 1f64.to_bits()), (A4, 1.001f64.to_bits())] {
        code.extend(load_immediate(T0, bits));
        code.extend([sd(T0, SP, -8), convert_to_float_access(ld(register, SP, -8))]);
    }
    let elf = build_extended_elf(&[&code[..], &OPERATIONS, &[jal(ZERO, -8)]].concat(), &[]);
    for job in create_jobs(&elf, 400_000) {
        let mut reference = create_reference(&elf, &job);
        reference.run_until(u64::MAX);
        let default_mxcsr = replace_mxcsr(ALTERED_MXCSR);
        let output = compute_output(job);
        let final_mxcsr = replace_mxcsr(default_mxcsr);
        assert_eq!(output.cpu, *reference.get_cpu());
        assert_eq!(final_mxcsr & !0x3f, ALTERED_MXCSR);
    }
}

/// Returns true in a process of its own. Otherwise it runs the test `test_name` in one, and returns false.
fn enter_child_process(test_name: &str) -> bool {
    const CHILD_VARIABLE: &str = "GERDT_TEST_IS_CHILD";
    let is_child = std::env::var_os(CHILD_VARIABLE).is_some();
    if !is_child {
        let mut child = Command::new(std::env::current_exe().unwrap());
        let output = child.arg(test_name).env(CHILD_VARIABLE, "1").output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    }
    is_child
}

#[test]
fn a_later_signal_handler_or_a_blocked_signal_stops_no_job() {
    if !enter_child_process("a_later_signal_handler_or_a_blocked_signal_stops_no_job") {
        return;
    }
    let code = [load_immediate(A0, get_data_address(1)), vec![sd(A0, A0, 0), jal(ZERO, -4)]];
    let [job, _] = create_jobs(&build_elf(&code.concat(), &[]), 400_000);
    let expected = compute_output(job.clone()).trace;
    // SAFETY: `abort` is a valid handler, and all-zero bytes are a valid set of signals.
    unsafe {
        let handler = libc::abort as *const () as usize;
        libc::signal(libc::SIGSEGV, handler);
        assert_eq!(compute_output(job.clone()).trace, expected);
        assert_eq!(libc::signal(libc::SIGSEGV, libc::SIG_DFL), handler);

        let mut signals = std::mem::zeroed();
        libc::sigaddset(&mut signals, libc::SIGSEGV);
        libc::pthread_sigmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
        assert_eq!(compute_output(job).trace, expected);
        libc::pthread_sigmask(libc::SIG_BLOCK, std::ptr::null(), &mut signals);
        assert_eq!(libc::sigismember(&signals, libc::SIGSEGV), 1);
    }
}

/// Like Python's `faulthandler`, the new handler restores the previous one and raises the signal again.
#[test]
fn a_crash_reporter_that_another_thread_installs_during_a_run_stops_no_job() {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
    static PREVIOUS_ACTION: std::sync::OnceLock<libc::sigaction> = std::sync::OnceLock::new();
    static HAS_REPORTED: AtomicBool = AtomicBool::new(false);
    extern "C" fn report_crash(signal: libc::c_int) {
        HAS_REPORTED.store(true, SeqCst);
        // SAFETY: The process has had this action.
        unsafe {
            libc::sigaction(signal, PREVIOUS_ACTION.get().unwrap(), std::ptr::null_mut());
            libc::raise(signal);
        }
    }
    if !enter_child_process(
        "a_crash_reporter_that_another_thread_installs_during_a_run_stops_no_job",
    ) {
        return;
    }
    // Writes one word every 4 MiB, 100 times, with a delay before each.
    let code = [
        load_immediate(A0, get_data_address(1)),
        load_immediate(A1, 4 << 20),
        vec![addi(A2, ZERO, 100), addi(A3, ZERO, 1000), addi(A3, A3, -1), bne(A3, ZERO, -4)],
        vec![sd(A2, A0, 0), add(A0, A0, A1), addi(A2, A2, -1), bne(A2, ZERO, -24), jal(ZERO, 0)],
    ];
    let elf = build_elf(&code.concat(), &[]);
    let [mut job, _] = create_jobs(&elf, 400_000);
    job.config.memory_bytes = MAX_MEMORY_BYTES / 2;
    let job = JobDefinition { program: load_program(&elf, Engine::default()), ..job };
    let expected = compute_output(job.clone()).trace;
    // SAFETY: All-zero bytes are a valid action, and `report_crash` is async-signal-safe.
    let install_reporter = || unsafe {
        let [mut action, mut current]: [libc::sigaction; 2] = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) =
            (report_crash as *const () as usize, libc::SA_NODEFER | libc::SA_ONSTACK);
        while !HAS_REPORTED.load(SeqCst) {
            libc::sigaction(libc::SIGSEGV, std::ptr::null(), &mut current);
            if ![libc::SIG_DFL, action.sa_sigaction].contains(&current.sa_sigaction) {
                PREVIOUS_ACTION.get_or_init(|| current);
                libc::sigaction(libc::SIGSEGV, &action, std::ptr::null_mut());
                std::thread::sleep(std::time::Duration::from_millis(100));
            }
        }
    };
    // SAFETY: This is the default action.
    unsafe { libc::signal(libc::SIGSEGV, libc::SIG_DFL) };
    std::thread::spawn(install_reporter);
    while Engine::default() == Engine::Translator && !HAS_REPORTED.load(SeqCst) {
        assert_eq!(compute_output(job.clone()).trace, expected);
    }
}

/// Creates mappings until the process may add only about `spare_count`.
fn exhaust_mappings(spare_count: usize) {
    const PAGE_BYTES: usize = 4096;
    let max_count = std::fs::read_to_string("/proc/sys/vm/max_map_count").unwrap();
    let page_count = max_count.trim().parse::<usize>().unwrap().min(1 << 21);
    // SAFETY: Only this function uses the new mapping.
    unsafe {
        let (length, flags) = (page_count * PAGE_BYTES, MapFlags::PRIVATE | MapFlags::NORESERVE);
        let start =
            mm::mmap_anonymous(std::ptr::null_mut(), length, ProtFlags::empty(), flags).unwrap();
        for index in (1..page_count).step_by(2) {
            let page = start.byte_add(index * PAGE_BYTES);
            if mm::mprotect(page, PAGE_BYTES, MprotectFlags::READ).is_err() {
                break;
            }
        }
        mm::munmap(start, spare_count * PAGE_BYTES).unwrap();
    }
}

#[test]
fn sparse_writes_complete_at_the_limit_on_mappings() {
    if !enter_child_process("sparse_writes_complete_at_the_limit_on_mappings") {
        return;
    }
    // Writes one word every 4 MiB, 100 times.
    let code = [
        load_immediate(A0, get_data_address(1)),
        load_immediate(A1, 4 << 20),
        vec![addi(A2, ZERO, 100), sd(A2, A0, 0), add(A0, A0, A1), addi(A2, A2, -1)],
        vec![bne(A2, ZERO, -12), jal(ZERO, 0)],
    ];
    let elf = build_elf(&code.concat(), &[]);
    let [mut job, _] = create_jobs(&elf, 400_000);
    job.config.memory_bytes = MAX_MEMORY_BYTES / 2;
    let mut reference = create_reference(&elf, &job);
    reference.run_until(u64::MAX);
    let job = JobDefinition { program: load_program(&elf, Engine::default()), ..job };
    exhaust_mappings(100);
    assert_eq!(Some(compute_output(job).trace.terminal_state), reference.get_terminal_state());
}
