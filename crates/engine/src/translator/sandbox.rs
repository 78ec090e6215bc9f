//! Bounds checks and write tracking by page protection, which cost translated code no instructions.
//!
//! While a [`Sandbox`] exists, the guest's address space is read-only. The first store to each
//! writable region raises `SIGSEGV`, and the handler records the region and unprotects it.
//! Any other fault in translated code is a guest trap, and the handler redirects it to the fault exit.
//! So is the exception of an invalid division. The handler passes any other `SIGFPE` to [`resolve_exception`].

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize, compiler_fence};
use std::{io, ptr};

use gerdt_vm::layout::v2::OUTPUT_END;
use rustix::mm::{self, MprotectFlags};

use super::float::environment::resolve_exception;
use super::signals::{SignalGuard, delegate_signal};
use crate::address_space::{Protection, RESERVED_BYTES};
use crate::mapping::HUGE_PAGE_BYTES;
use crate::memory::{GuestMemory, WriteDensity};

/// Shorter runs use small regions if their writes are sparse. That splits huge pages, but saves hashing.
const MIN_LONG_RUN_STEPS: u64 = 1 << 22;
const MIN_REGION_BYTES: u64 = 128 << 10;
/// Each region can become a kernel mapping, and a process may have only 65,530 by default.
const MAX_SMALL_REGION_COUNT: u64 = 256;
/// A written region without a written neighbour adds two mappings. This bounds them in the whole process.
const MAX_ISOLATED_REGION_COUNT: usize = 8192;
/// Bounds those of one job that stay writable between its runs, which are not counted.
const MAX_KEPT_ISOLATED_COUNT: usize = 16;
const REGION_COUNT: usize = OUTPUT_END.div_ceil(MIN_REGION_BYTES) as usize;
const READ_WRITE: MprotectFlags = MprotectFlags::READ.union(MprotectFlags::WRITE);
const ARCH_SET_GS: c_int = 0x1001;
/// The `si_code` of both a division by zero and an overflow of the quotient.
const FPE_INTDIV: c_int = 1;

static ISOLATED_REGION_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static ACTIVE_STATE: Cell<*const HandlerState> = const { Cell::new(ptr::null()) };
}

/// What a thread shares with its signal handler.
struct HandlerState {
    base: *mut u8,
    writable_ranges: [Range<u64>; 2],
    region_bytes: u64,
    is_region_written: [AtomicBool; REGION_COUNT],
    /// This thread's part of [`ISOLATED_REGION_COUNT`].
    isolated_region_count: AtomicUsize,
    code_start: AtomicUsize,
    code_end: AtomicUsize,
    fault_exit_address: AtomicUsize,
}

/// Proof that this thread can run translated code on `memory`.
pub struct Sandbox<'a> {
    pub memory: &'a mut GuestMemory,
    state: &'a HandlerState,
}

/// Calls `run_guest` with a sandbox, and then marks what it wrote as dirty. It is not reentrant.
/// `step_count` is the length of the run.
pub fn run_sandboxed<T>(
    memory: &mut GuestMemory,
    step_count: u64,
    run_guest: impl FnOnce(&mut Sandbox) -> T,
) -> io::Result<T> {
    let _signals = SignalGuard::new(handle_fault);
    let keeps_protection = memory.keeps_protection && step_count >= MIN_LONG_RUN_STEPS;
    let state = HandlerState {
        base: memory.space.mapping.get_pointer(0),
        writable_ranges: memory.initial.get_cpu().get_writable_ranges(),
        region_bytes: choose_region_bytes(memory, step_count),
        is_region_written: [const { AtomicBool::new(false) }; _],
        isolated_region_count: AtomicUsize::default(),
        code_start: AtomicUsize::default(),
        code_end: AtomicUsize::default(),
        fault_exit_address: AtomicUsize::default(),
    };
    // SAFETY: Neither Rust nor libc uses GS on x86-64 Linux.
    if unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_SET_GS, state.base) } != 0 {
        return Err(io::Error::last_os_error());
    }
    protect_memory(memory, &state, keeps_protection)?;
    ACTIVE_STATE.set(&state);
    compiler_fence(SeqCst);
    let result = run_guest(&mut Sandbox { memory, state: &state });
    let mut protection = Protection {
        writable_ranges: state.writable_ranges.clone(),
        open_regions: BTreeMap::new(),
    };
    for range in &state.writable_ranges {
        let indices = state.get_region_indices(range);
        for index in indices.filter(|&index| state.is_region_written[index as usize].load(Relaxed))
        {
            memory.mark_range_dirty(state.intersect_region(range, index));
            protection
                .open_regions
                .extend(keeps_protection.then(|| (index, memory.get_region_node(index))));
        }
    }
    let regions = &protection.open_regions;
    let isolated_count =
        regions.keys().filter(|&index| !regions.contains_key(&(index + 1))).count();
    memory.space.protection = Some(protection);
    if !keeps_protection || isolated_count > MAX_KEPT_ISOLATED_COUNT {
        memory.space.remove_protection()?;
    }
    Ok(result)
}

/// Makes `memory` read-only. If it `keeps_protection`, the regions that its last run has changed stay writable and
/// count as written: each change of rights interrupts all threads of the process.
fn protect_memory(
    memory: &mut GuestMemory,
    state: &HandlerState,
    keeps_protection: bool,
) -> io::Result<()> {
    let protection = memory.space.protection.take().filter(|_| keeps_protection);
    // SAFETY: `memory` is borrowed exclusively, and the handler completes the host's own stores.
    let protect_range =
        |range| unsafe { memory.space.mapping.protect_range(range, MprotectFlags::READ) };
    let Some(Protection { open_regions, writable_ranges }) = protection else {
        return memory.space.list_readable_ranges().try_for_each(protect_range);
    };
    for (index, hash) in open_regions {
        let ranges = writable_ranges.iter().map(|range| state.intersect_region(range, index));
        // Protecting a region fails if mappings are scarce.
        let is_protected = memory.get_region_node(index) == hash
            && ranges.filter(|range| !range.is_empty()).try_for_each(protect_range).is_ok();
        state.is_region_written[index as usize].store(!is_protected, Relaxed);
    }
    Ok(())
}

impl Sandbox<'_> {
    /// Makes guest faults within `code_addresses` continue at `fault_exit_address`.
    pub(super) fn register_code(
        &mut self,
        code_addresses: Range<usize>,
        fault_exit_address: usize,
    ) {
        self.state.code_start.store(code_addresses.start, Relaxed);
        self.state.code_end.store(code_addresses.end, Relaxed);
        self.state.fault_exit_address.store(fault_exit_address, Relaxed);
    }
}

impl Drop for Sandbox<'_> {
    fn drop(&mut self) {
        compiler_fence(SeqCst);
        ACTIVE_STATE.set(ptr::null());
    }
}

fn choose_region_bytes(memory: &mut GuestMemory, step_count: u64) -> u64 {
    if step_count >= MIN_LONG_RUN_STEPS {
        return HUGE_PAGE_BYTES;
    }
    if memory.write_density != WriteDensity::Sparse {
        memory.write_density = WriteDensity::Measuring;
        return HUGE_PAGE_BYTES;
    }
    let region_bytes = memory.initial.get_cpu().ram_end / MAX_SMALL_REGION_COUNT;
    region_bytes.next_power_of_two().clamp(MIN_REGION_BYTES, HUGE_PAGE_BYTES)
}

impl Drop for HandlerState {
    fn drop(&mut self) {
        ISOLATED_REGION_COUNT.fetch_sub(*self.isolated_region_count.get_mut(), Relaxed);
    }
}

impl HandlerState {
    fn get_region_indices(&self, range: &Range<u64>) -> Range<u64> {
        range.start / self.region_bytes..range.end.div_ceil(self.region_bytes)
    }

    /// Makes the region at `region_index` of `range` writable, and returns whether that succeeded.
    /// If mappings are scarce, it does so for all of `range`, which merges its mappings.
    fn unprotect_region(&self, range: &Range<u64>, region_index: u64) -> bool {
        let unprotect_range = |addresses: Range<u64>| {
            let start = self.base.wrapping_add(addresses.start as usize);
            let length = (addresses.end - addresses.start) as usize;
            // SAFETY: The addresses lie in the guest's reservation, and this only adds rights.
            unsafe { mm::mprotect(start.cast(), length, READ_WRITE) }.is_ok()
        };
        let has_written_neighbour = [region_index.wrapping_sub(1), region_index + 1]
            .into_iter()
            .filter_map(|index| self.is_region_written.get(index as usize))
            .any(|is_written| is_written.load(Relaxed));
        let is_within_limit = has_written_neighbour || {
            self.isolated_region_count.fetch_add(1, Relaxed);
            ISOLATED_REGION_COUNT.fetch_add(1, Relaxed) < MAX_ISOLATED_REGION_COUNT
        };
        if is_within_limit && unprotect_range(self.intersect_region(range, region_index)) {
            return true;
        }
        for index in self.get_region_indices(range) {
            self.is_region_written[index as usize].store(true, Relaxed);
        }
        unprotect_range(range.clone())
    }

    fn intersect_region(&self, range: &Range<u64>, region_index: u64) -> Range<u64> {
        let [start, end] = [region_index, region_index + 1]
            .map(|index| (index * self.region_bytes).clamp(range.start, range.end));
        start..end
    }

    /// Returns whether execution can continue after a fault at `host_address`.
    fn resolve_fault(&self, host_address: usize, instruction_pointer: &mut i64) -> bool {
        let address = host_address.wrapping_sub(self.base.addr()) as u64;
        if let Some(range) = self.writable_ranges.iter().find(|range| range.contains(&address))
            && !self.is_region_written[(address / self.region_bytes) as usize].swap(true, Relaxed)
        {
            return self.unprotect_region(range, address / self.region_bytes);
        }
        address < RESERVED_BYTES && self.leave_translated_code(instruction_pointer)
    }

    /// Continues at the fault exit if translated code has faulted, and returns whether it has.
    fn leave_translated_code(&self, instruction_pointer: &mut i64) -> bool {
        let code_addresses = self.code_start.load(Relaxed)..self.code_end.load(Relaxed);
        let is_guest_trap = code_addresses.contains(&(*instruction_pointer as usize));
        if is_guest_trap {
            *instruction_pointer = self.fault_exit_address.load(Relaxed) as i64;
        }
        is_guest_trap
    }
}

unsafe extern "C" fn handle_fault(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: The kernel passes valid pointers, and a non-null state outlives its sandbox.
    unsafe {
        let context = &mut (*context.cast::<libc::ucontext_t>()).uc_mcontext;
        let is_resolved = ACTIVE_STATE.get().as_ref().is_some_and(|state| match signal {
            // A handler from another thread, such as Python's `faulthandler`, has restored this one and
            // raised the signal again. The instruction repeats its fault once both have returned.
            _ if (*info).si_code == libc::SI_TKILL && (*info).si_pid() == libc::getpid() => true,
            libc::SIGFPE if (*info).si_code == FPE_INTDIV => {
                state.leave_translated_code(&mut context.gregs[libc::REG_RIP as usize])
            }
            libc::SIGFPE => {
                let base_pointer = ptr::with_exposed_provenance_mut(
                    context.gregs[libc::REG_RBP as usize] as usize,
                );
                resolve_exception(&mut (*context.fpregs).mxcsr, base_pointer)
            }
            _ => state.resolve_fault(
                (*info).si_addr().addr(),
                &mut context.gregs[libc::REG_RIP as usize],
            ),
        });
        if !is_resolved {
            delegate_signal(signal);
        }
    }
}
