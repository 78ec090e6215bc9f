# A disk fault in consensus aborted without an error line

**Found by** the tester of halts, a model.

**Symptom.** A failed sync below `data_dir/consensus` ended the validator with SIGABRT and no `error:` line. With core dumps enabled,
the core file held both secret keys.

**Cause.** The consensus library reports disk faults by panicking, and the release profile aborts on a panic.

**Fix.** In every daemon a panic prints one `error:` line and exits with 1. Every command but the replay child sets its core limit to zero
and clears its dumpable flag; the limit alone is ignored when `core_pattern` names a program. The child must stay dumpable to write
its own `oom_score_adj`, and holds no key.

**Cost.** No core files, no backtrace from a daemon's panic, and only root can attach a debugger.

**Test.** `output_faults::a_consensus_disk_fault_ends_with_an_error_line_and_no_core_file`.
