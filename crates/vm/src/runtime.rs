//! What the host reads from the runtime of machine version 2, whose source is in `guests/runtime`.

use syscalls::riscv64::Sysno;

use crate::layout::{PAGE_BYTES, v2};
use crate::{Cpu, MachineVersion, MemoryTree};

/// Address of the number of bytes written to standard error (`u64`).
const STANDARD_ERROR_LENGTH_ADDRESS: u64 = v2::PAYOUT_ADDRESS + 16;
/// Start and size of the ring buffer that holds the last of them.
const STANDARD_ERROR_BASE: u64 = v2::PAYOUT_ADDRESS + (64 << 10);
const STANDARD_ERROR_BYTES: u64 = 64 << 10;

/// Describes the `code` of a [`crate::Trap::Runtime`]: a `failure_reason` of `runtime.h` above a 32-bit detail.
pub(crate) fn describe_failure(code: u64) -> String {
    let detail = code as u32;
    let call_name =
        Sysno::new(detail as usize).map_or(detail.to_string(), |call| call.name().into());
    match (code >> 32, detail) {
        (0, _) => format!("unsupported system call {call_name}"),
        (1, _) => format!("unsupported arguments to system call {call_name}"),
        (2, _) => "access to a file other than data and payout_minor_units".into(),
        (3, _) => "the program opens the file data, but the job has none; pass --data".into(),
        (4, _) => "write to standard input or to the file data".into(),
        (5, _) => format!("out of memory for a further {detail} MiB; raise memory_bytes"),
        (6, 6) => "aborted (signal 6)".into(),
        (6, _) => format!("signal {detail}"),
        (7, _) => "payout_minor_units does not hold one finite decimal number".into(),
        (8, _) => "payout_minor_units is rounded, such as 8.73457e+06; print every digit".into(),
        _ => format!("runtime failure {code:#x}"),
    }
}

/// Returns the last 64 KiB that the program has written to standard error.
pub fn read_standard_error(cpu: &Cpu, tree: &impl MemoryTree) -> Vec<u8> {
    if cpu.get_version() == MachineVersion::V1 {
        return Vec::new();
    }
    let read_byte = |address| tree.get_page(address / PAGE_BYTES)[(address % PAGE_BYTES) as usize];
    let length = u64::from_le_bytes(std::array::from_fn(|index| {
        read_byte(STANDARD_ERROR_LENGTH_ADDRESS + index as u64)
    }));
    let offsets = length.saturating_sub(STANDARD_ERROR_BYTES)..length;
    offsets.map(|offset| read_byte(STANDARD_ERROR_BASE + offset % STANDARD_ERROR_BYTES)).collect()
}
