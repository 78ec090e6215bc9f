//! The thread's floating-point mode, which any library in the process may have changed.
//!
//! One that is linked with `-ffast-math` flushes subnormal numbers to zero from the moment it is loaded.

#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
use std::arch::asm;

/// While it exists, the thread rounds to nearest, keeps subnormal numbers and masks all exceptions.
pub(crate) struct DefaultFloatMode {
    previous_mode: u64,
}

impl DefaultFloatMode {
    pub fn enter() -> Self {
        const DEFAULT_MODE: u64 = if cfg!(target_arch = "x86_64") { 0x1f80 } else { 0 };
        Self { previous_mode: replace_mode(DEFAULT_MODE) }
    }
}

impl Drop for DefaultFloatMode {
    fn drop(&mut self) {
        replace_mode(self.previous_mode);
    }
}

#[cfg(target_arch = "x86_64")]
fn replace_mode(mode: u64) -> u64 {
    let mut previous_mode = 0;
    // SAFETY: Both pointers are valid, and `mode` is the one that Rust requires or the thread's own.
    unsafe { asm!("stmxcsr [{}]", "ldmxcsr [{}]", in(reg) &mut previous_mode, in(reg) &mode) };
    previous_mode
}

#[cfg(target_arch = "aarch64")]
fn replace_mode(mode: u64) -> u64 {
    let previous_mode;
    // SAFETY: `mode` is the one that Rust requires or the thread's own.
    unsafe { asm!("mrs {}, fpcr", "msr fpcr, {}", out(reg) previous_mode, in(reg) mode) };
    previous_mode
}

/// Other processors keep the thread's mode.
#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
fn replace_mode(mode: u64) -> u64 {
    mode
}
