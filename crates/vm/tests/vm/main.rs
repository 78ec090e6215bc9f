//! Tests of the machine through its public API.
//!
//! `--include-ignored` adds the tests that need qemu-riscv64, riscv64-unknown-elf-gcc, clang and lld.
//! `GERDT_FUZZ_SCALE=50` runs 50 times the fuzzing seeds.

mod abi;
mod batch_hashing;
mod conformance;
mod dataset;
mod extensions;
mod fabricated_states;
mod fixtures;
mod formats;
mod loader;
mod opcode_programs;
mod released_programs;
mod toolchain;
mod transfer;
mod version_2;
mod version_3;
mod version_4;
mod version_5;
mod witness;
