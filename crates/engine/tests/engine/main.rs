//! Tests of the engine's public API, with the reference interpreter as the oracle.
//!
//! ```sh
//! GERDT_SEEDS=0..10000 cargo test -p gerdt-engine corrupted   # flip more bits of machine code
//! GERDT_PROGRAMS=/tmp/programs/tuning cargo test -p gerdt-engine compiled_programs
//! cargo test -p gerdt-engine --test engine -- --ignored stock_programs guests model_rules
//! ```
//!
//! `guests/third_party/build.sh` writes those programs.
//! The `agree` tests also fail on a rejected translation, which would
//! otherwise hide a miscompilation. About one generated program in 3,000 is rejected although its
//! states agree.
//!
//! | Code that the equivalence proof trusts | Tests |
//! |---|---|
//! | The checker | `corrupted_translations_change_no_result`, `random_expressions_keep_their_values` |
//! | Floating point | `every_instruction_agrees_on_edge_operands` |
//! | The decoder and the reference | `every_opcode_matches_qemu` |
//! | The rest | `agree` |

mod absent_bytes;
mod bounded_pointers;
mod command_lines;
mod dataset_reads;
mod differential;
mod execution;
mod extensions;
mod games;
mod generator;
mod guests;
mod host_state;
mod idioms;
mod linux_equivalence;
mod model_rules;
mod sdk;
mod stack_frames;
mod stock_programs;
mod support;
mod translation;
mod violations;
mod workloads;
