//! Runs jobs: traces for claims, and hashes, witnesses and states for disputes.
//!
//! Every call blocks and is CPU-bound. `docs/design/engine.md` describes the design.
//!
//! ```
//! use gerdt_engine::workloads::{Kernel, Workload};
//! use gerdt_engine::*;
//!
//! let workload = Workload { kernel: Kernel::Montecarlo, steps: 50_000, seed: 7, result_bytes: 64 };
//! let job = JobDefinition {
//!     program: LoadedProgram::load(workload.get_elf(), Engine::default())?,
//!     config: workload.create_machine_config(),
//!     data: None,
//!     dataset: None,
//!     stride: 10_000,
//! };
//! let execution = Execution::new(job, SnapshotCache::new(64 << 20).into())?;
//! let cancellation = Cancellation::default();
//! let trace = execution.compute_trace(&cancellation)?.trace;
//! let witness = execution.create_witness(9_999, &cancellation)?;
//! let pre_state = execution.compute_hashes(&[9_999], &cancellation)?[0];
//! assert_eq!(gerdt_vm::verify_step(&pre_state, &witness)?, trace.checkpoints[0]);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#[allow(unsafe_code)]
mod address_space;
#[cfg(feature = "forgery")]
mod alteration;
mod cancellation;
mod dissection;
mod error;
mod execution;
#[allow(unsafe_code)]
mod float_mode;
mod host_float;
mod instance;
mod interpreter;
mod listing;
#[allow(unsafe_code)]
mod mapping;
mod memory;
mod partial_snapshot;
mod pool;
mod program;
mod progress;
mod self_test;
mod snapshot;
mod snapshot_cache;
mod spare_memory;
#[cfg_attr(
    not(all(target_arch = "x86_64", target_os = "linux")),
    path = "translator/unsupported.rs"
)]
mod translator;
mod tree_level;
mod undo_log;
pub use gerdt_workloads as workloads;

#[cfg(feature = "forgery")]
pub use alteration::Alteration;
pub use cancellation::Cancellation;
pub use error::EngineError;
pub use execution::{
    Execution, ExecutionCache, JobDefinition, JobOutput, replay_first_segment, replay_segment,
};
pub use pool::{ComputePool, Priority};
pub use program::{Engine, LoadedProgram};
pub use progress::ProgressStore;
pub use self_test::run_self_test;
pub use snapshot_cache::SnapshotCache;
