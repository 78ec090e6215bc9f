//! Tests of the machine through its public API.

mod abi;
mod batch_hashing;
mod conformance;
mod extensions;
mod fabricated_states;
mod fixtures;
mod formats;
mod loader;
mod opcode_programs;
mod toolchain;
mod transfer;
mod version_2;
mod witness;
