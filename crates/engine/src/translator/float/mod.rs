//! The F and D extensions in translated code.
//!
//! x86 computes the same finite results and raises the same flags as RISC-V. Two differences remain, and
//! both are corrected lazily, only where a register's bits become observable:
//!
//! - RISC-V produces one canonical NaN. A *raw* value may hold any quiet NaN in its place.
//! - RISC-V sets the upper half of a single-precision value. The host leaves it undefined.
//!
//! Most models never compute with a NaN. Their translations have no raw values, and [`nan_checks`] instead.

#[allow(unsafe_code)]
pub mod environment;
pub mod forms;
pub mod load_folding;
pub mod lowering;
pub mod nan_checks;
pub mod selection;
