//! The guest's `fcsr` while translated code runs, and the routine for its slow paths.
//!
//! MXCSR holds the flags and the rounding mode. Reading it stalls the processor, yet gcc saves and restores
//! the flags around every square root's domain check. So the frame caches them. While that cache is valid,
//! every exception whose flag is clear is unmasked. The first instruction that would change the flags then
//! raises `SIGFPE`, and [`resolve_exception`] invalidates the cache and lets the instruction run masked.
//!
//! If a NaN fails the job, MXCSR's invalid flag means that the guest has trapped. Translated code runs on until
//! its next exit, which discards the state, so the check costs no instruction. The guest's own invalid flag is
//! then beside MXCSR in the frame, because only the routine can change it without a trap.

use std::arch::{asm, naked_asm};
use std::sync::LazyLock;

use gerdt_vm::float::{FloatOperation, Format, Rounding, flag};
use gerdt_vm::instruction::Csr;
use gerdt_vm::{Extension, Instruction, raises_invalid_flag};

use crate::listing::Listing;
use crate::translator::frame::{
    CALL_OPERANDS, CALL_SELECTOR, FLAGS, Frame, LISTING, MXCSR, RESERVATION, ROUNDING, get_offset,
};
use crate::translator::x86::{Location, has_upper_registers};

/// A larger value of [`FLAGS`] marks the cache as invalid, and counts the slow accesses until it is filled again.
pub const MAX_FLAGS: u64 = Csr::Fflags.get_mask() as u64;
/// These accesses take longer than the signal that may follow them.
const INVALID_CACHE: u64 = MAX_FLAGS + 256;
/// A `CsrOperation::CheckedSet` also writes its operand's invalid flag this many bits higher. That value never
/// equals [`FLAGS`], so it always reaches the routine, which traps.
pub const TRAP_REQUEST_SHIFT: u64 = 5;
pub const TRAP_REQUEST: u64 = (flag::INVALID as u64) << TRAP_REQUEST_SHIFT;
const _: () = assert!(TRAP_REQUEST > INVALID_CACHE);
/// The routine's selectors other than the indices of instructions.
pub const READ_FLAGS_CALL: i32 = -1;
pub const WRITE_FLAGS_CALL: i32 = -2;

/// The bit of MXCSR for each bit of `fflags`.
const FLAG_BITS: [u32; 5] = [0x20, 0x10, 0x08, 0x04, 0x01];
const ALL_FLAGS: u32 = 0x3f;
/// RISC-V has no such exception.
const DENORMAL_FLAG: u32 = 0x02;
const MASK_SHIFT: u32 = 7;
const ROUNDING_SHIFT: u32 = 13;
/// The value that Rust code requires: all exceptions masked, and rounding to nearest.
static HOST_MXCSR: u32 = ALL_FLAGS << MASK_SHIFT;

/// Returns the encoding of `rounding` in MXCSR. x86 lacks `NearestAway`.
pub fn encode_rounding(rounding: Rounding) -> u8 {
    [0, 3, 1, 2][rounding as usize]
}

fn decode_flags(mxcsr: u64) -> u8 {
    (0..).zip(FLAG_BITS).map(|(index, bit)| u8::from(mxcsr as u32 & bit != 0) << index).sum()
}

fn encode_mxcsr(flags: u8, rounding: Rounding, is_cached: bool) -> u64 {
    let bits: u32 =
        (0..).zip(FLAG_BITS).map(|(index, bit)| u32::from(flags >> index & 1) * bit).sum();
    let masks = if is_cached { bits | DENORMAL_FLAG } else { ALL_FLAGS };
    (bits | masks << MASK_SHIFT | u32::from(encode_rounding(rounding)) << ROUNDING_SHIFT).into()
}

/// The meaning of the frame's word [`MXCSR`]. Its upper half holds the flags that are not in the register.
#[derive(Clone, Copy)]
struct FloatStatus {
    /// The guest's `fflags`.
    flags: u8,
    has_trapped: bool,
}

impl FloatStatus {
    fn decode_word(word: u64, listing: &Listing) -> Self {
        let flags = decode_flags(word);
        let has_trapped = listing.checks_nans && flags & flag::INVALID != 0;
        Self { flags: flags | (word >> 32) as u8, has_trapped }
    }

    fn encode_word(self, rounding: Rounding, is_cached: bool, listing: &Listing) -> u64 {
        let is_separate = listing.checks_nans && !self.has_trapped;
        let separate_flags = if is_separate { self.flags & flag::INVALID } else { 0 };
        let trap_flag = if self.has_trapped { flag::INVALID } else { 0 };
        encode_mxcsr(self.flags & !separate_flags | trap_flag, rounding, is_cached)
            | u64::from(separate_flags) << 32
    }
}

/// Whether the guest has trapped on a NaN since [`store_environment`].
pub fn has_trapped(frame: &mut Frame, listing: &Listing) -> bool {
    FloatStatus::decode_word(*frame.get_word(MXCSR), listing).has_trapped
}

/// Copies the state that is in no register to `frame`. Returns `None` if MXCSR cannot hold the rounding mode.
pub fn store_environment(
    frame: &mut Frame,
    extension: &Extension,
    listing: &Listing,
) -> Option<()> {
    let rounding = Rounding::from_bits(extension.fcsr >> Csr::Frm.get_mask().trailing_zeros())
        .filter(|&rounding| rounding != Rounding::NearestAway)?;
    let status = FloatStatus { flags: extension.fcsr, has_trapped: false };
    // Each entry would otherwise be followed by slow accesses, or by a signal.
    let is_cached = *frame.get_word(FLAGS) <= MAX_FLAGS;
    *frame.get_word(MXCSR) = status.encode_word(rounding, is_cached, listing);
    if is_cached {
        *frame.get_word(FLAGS) = u64::from(extension.fcsr) & MAX_FLAGS;
    }
    *frame.get_word(ROUNDING) = rounding as u64;
    *frame.get_word(RESERVATION) = extension.reservation;
    Some(())
}

/// Reverses [`store_environment`].
pub fn load_environment(frame: &mut Frame, extension: &mut Extension, listing: &Listing) {
    let flags = FloatStatus::decode_word(*frame.get_word(MXCSR), listing).flags;
    extension.fcsr = extension.fcsr & Csr::Frm.get_mask() | flags;
    extension.reservation = *frame.get_word(RESERVATION);
}

/// Calls `trampoline` with the guest's MXCSR, and returns whether a memory access or a division faulted.
///
/// # Safety
/// `trampoline` is the entry of proven code, `frame` has its layout, and a sandbox is active.
pub unsafe fn call_trampoline(trampoline: *const u8, frame: &mut Frame, listing: &Listing) -> bool {
    *frame.get_word(LISTING) = std::ptr::from_ref(listing).expose_provenance() as u64;
    let is_fault: u64;
    // SAFETY: The trampoline is an `extern "sysv64"` function, so it preserves `r12`.
    unsafe {
        asm!(
            "ldmxcsr [r12 + {mxcsr}]",
            "mov rdi, r12",
            "call rax",
            "stmxcsr [r12 + {mxcsr}]",
            "ldmxcsr [rip + {host_mxcsr}]",
            mxcsr = const get_offset(MXCSR),
            host_mxcsr = sym HOST_MXCSR,
            in("r12") frame.get_base_pointer(),
            inout("rax") trampoline => is_fault,
            clobber_abi("sysv64"),
        );
    }
    is_fault != 0
}

/// Makes an instruction that has raised an unmasked exception repeatable. Returns false if none is unmasked.
///
/// # Safety
/// Only translated code unmasks exceptions, and `base_pointer` is its `rbp`.
pub unsafe fn resolve_exception(mxcsr: &mut u32, base_pointer: *mut u64) -> bool {
    let masks = *mxcsr >> MASK_SHIFT & ALL_FLAGS;
    if masks != ALL_FLAGS {
        // The masks are the flags before the instruction, which may have set others than it does when masked.
        *mxcsr = *mxcsr & !ALL_FLAGS | masks | HOST_MXCSR;
        // SAFETY: The field lies in the frame, which the interrupted code owns.
        unsafe { *base_pointer.byte_offset(get_offset(FLAGS)) = INVALID_CACHE };
    }
    masks != ALL_FLAGS
}

/// Returns the address of a routine that computes what [`CALL_SELECTOR`] names from [`CALL_OPERANDS`], and puts
/// the result in the first of them. It preserves all general registers and the low 8 bytes of each vector register.
pub fn get_routine_address() -> u64 {
    let routine = if has_upper_registers() { call_routine::<32> } else { call_routine::<16> };
    (routine as *const ()).addr() as u64
}

#[unsafe(naked)]
unsafe extern "sysv64" fn call_routine<const VECTOR_COUNT: usize>() {
    naked_asm!(
        ".irp register, rax, rcx, rdx, rsi, rdi, r8, r9, r10, r11, rbx",
        "push \\register",
        ".endr",
        "mov rbx, rsp",
        "sub rsp, 8 * {vector_count}",
        "and rsp, -16",
        ".irp index, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31",
        ".if \\index < {vector_count}",
        "vmovsd [rsp + 8 * \\index], xmm\\index",
        ".endif",
        ".endr",
        "stmxcsr [rbp + {mxcsr}]",
        "ldmxcsr [rip + {host_mxcsr}]",
        "mov rdi, rbp",
        "call {execute_call}",
        "ldmxcsr [rbp + {mxcsr}]",
        ".irp index, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31",
        ".if \\index < {vector_count}",
        "vmovsd xmm\\index, [rsp + 8 * \\index]",
        ".endif",
        ".endr",
        "mov rsp, rbx",
        ".irp register, rbx, r11, r10, r9, r8, rdi, rsi, rdx, rcx, rax",
        "pop \\register",
        ".endr",
        "ret",
        mxcsr = const get_offset(MXCSR),
        host_mxcsr = sym HOST_MXCSR,
        vector_count = const VECTOR_COUNT,
        execute_call = sym execute_call,
    )
}

unsafe extern "sysv64" fn execute_call(base_pointer: *mut u64) {
    // SAFETY: Translated code passes its frame, which has these fields, and waits for the return.
    let get_field = |field: Location| unsafe { &mut *base_pointer.byte_offset(get_offset(field)) };
    // SAFETY: `call_trampoline` has stored a reference that outlives the run.
    let listing: &Listing =
        unsafe { &*std::ptr::with_exposed_provenance(*get_field(LISTING) as usize) };
    let FloatStatus { mut flags, mut has_trapped } =
        FloatStatus::decode_word(*get_field(MXCSR), listing);
    let operands = CALL_OPERANDS.map(|field| *get_field(field));
    let host_rounding =
        Rounding::from_bits(*get_field(ROUNDING) as u8).expect("the entry checks the mode");
    match *get_field(CALL_SELECTOR) as i32 {
        READ_FLAGS_CALL => *get_field(CALL_OPERANDS[0]) = flags.into(),
        WRITE_FLAGS_CALL => {
            has_trapped |= operands[0] & TRAP_REQUEST != 0
                || listing.checks_flag_writes && raises_invalid_flag(flags, operands[0] as u8);
            flags = operands[0] as u8;
            // A program that clears flags is about to raise them again.
            if *get_field(FLAGS) <= MAX_FLAGS {
                *get_field(FLAGS) = INVALID_CACHE;
            }
        }
        index => {
            let Instruction::Float(instruction) = listing.instructions[index as usize] else {
                unreachable!("the proof checks the selector {index}");
            };
            let (operation, format) = (instruction.operation, instruction.format);
            let registers = operands.map(|operand| match operation {
                FloatOperation::FromInteger(_) => operand,
                FloatOperation::Convert => format.get_other().box_value(operand),
                _ => format.box_value(operand),
            });
            let (value, raised) = operation.compute_value(
                format,
                registers,
                instruction.rounding.unwrap_or(host_rounding),
            );
            has_trapped |=
                listing.checks_nans && instruction.needs_nan_declaration(registers, raised);
            (*get_field(CALL_OPERANDS[0]), flags) = (value, flags | raised);
        }
    }
    let countdown = get_field(FLAGS).saturating_sub(1);
    let is_cached = countdown <= MAX_FLAGS;
    *get_field(FLAGS) = if is_cached { flags.into() } else { countdown };
    *get_field(MXCSR) =
        FloatStatus { flags, has_trapped }.encode_word(host_rounding, is_cached, listing);
}

pub fn count_fraction_bits(format: Format) -> u8 {
    format.get_canonical_nan().trailing_zeros() as u8 + 1
}

/// Returns the results of `fclass`. An index has the sign, the exponent, the highest bit of the fraction,
/// and whether the fraction is zero.
pub fn get_class_table(format: Format) -> &'static [u16] {
    static TABLES: LazyLock<[Vec<u16>; 2]> = LazyLock::new(|| {
        [Format::Single, Format::Double].map(|format| {
            let fraction_bits = count_fraction_bits(format);
            let classify_entry = |index: u64| {
                let register = format.box_value(index >> 1 << (fraction_bits - 1) | !index & 1);
                FloatOperation::Classify
                    .compute_value(format, [register; 3], Rounding::NearestEven)
                    .0 as u16
            };
            (0..1 << (8 * format.get_byte_count() - fraction_bits + 2))
                .map(classify_entry)
                .collect()
        })
    });
    &TABLES[format as usize]
}
